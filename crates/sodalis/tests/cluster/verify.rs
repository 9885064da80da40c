//! `sodalis verify` on the ledger of a running cluster.

use serde_json::{Value, json};

use crate::support::{TestCluster, create_command, create_probes};

/// Returns the JSON pointer of every scalar in `value`.
fn list_scalars(value: &Value, pointer: &str) -> Vec<String> {
    let list_children =
        |(key, child): (String, &Value)| list_scalars(child, &format!("{pointer}/{key}"));
    match value {
        Value::Array(items) => {
            (0..).map(|index: usize| index.to_string()).zip(items).flat_map(list_children).collect()
        }
        Value::Object(fields) => {
            fields.keys().cloned().zip(fields.values()).flat_map(list_children).collect()
        }
        _ => vec![pointer.to_owned()],
    }
}

/// Changes `value` as little as possible, so that it is likely to remain well-formed.
fn alter_scalar(value: &mut Value) {
    *value = match &*value {
        Value::Bool(flag) => json!(!flag),
        Value::Number(number) => json!(number.as_u64().unwrap() + 1),
        Value::String(text) => {
            match (text.as_str(), text.find(|character: char| character.is_ascii_digit())) {
                ("published", _) => json!("withheld"),
                ("scan", _) => json!("flood"),
                (_, None) => json!("ssh"),
                (_, Some(index)) => {
                    let digit = if &text[index..=index] == "3" { '4' } else { '3' };
                    json!(format!("{}{digit}{}", &text[..index], &text[index + 1..]))
                }
            }
        }
        other => panic!("{other} is not a scalar"),
    }
}

#[test]
fn verify_rejects_any_altered_removed_or_reordered_entry() {
    let mut cluster = TestCluster::start_processes("");
    let records = [0, 1, 2].map(|index| create_probes(index, "11.0.3.7", 5));
    let epoch = cluster.publish_records(&records).epoch;
    let (first_epoch, last_epoch) = (cluster.consortium.get_genesis().next_epoch, epoch + 2);
    let read_entry = |epoch| {
        serde_json::to_value(cluster.wait_for_result(sodalis_protocol::Epoch(epoch))).unwrap()
    };
    let ledger: Vec<Value> = (first_epoch.0..=last_epoch.0).map(read_entry).collect();
    cluster.stop_all(nix::sys::signal::Signal::SIGKILL);
    let is_accepted = |entries: &[Value]| {
        let lines: String = entries.iter().map(|entry| format!("{entry}\n")).collect();
        std::fs::write(cluster.get_path().join("results.jsonl"), lines).unwrap();
        let arguments =
            format!("verify results.jsonl --consortium consortium.toml --last-epoch {last_epoch}");
        let status =
            create_command(&arguments).current_dir(cluster.get_path()).output().unwrap().status;
        assert!(matches!(status.code(), Some(0 | 1)), "verify ended with {status}");
        status.success()
    };
    assert!(is_accepted(&ledger));

    for index in 0..ledger.len() {
        let mut shortened = ledger.clone();
        shortened.remove(index);
        assert!(!is_accepted(&shortened), "entry {index} is removed");
        let mut reordered = ledger.clone();
        reordered.swap(index, (index + 1) % ledger.len());
        assert!(!is_accepted(&reordered), "entry {index} is swapped with the next");
    }

    let index = (epoch.0 - first_epoch.0) as usize;
    let pointers = list_scalars(&ledger[index], "");
    assert!(pointers.iter().any(|pointer| pointer == "/sources/0/hosts/0"));
    for pointer in pointers {
        let mut altered = ledger.clone();
        alter_scalar(altered[index].pointer_mut(&pointer).unwrap());
        assert!(!is_accepted(&altered), "{pointer} is altered");
    }
    for field in ["sources", "contributors", "intermediate_prefixes"] {
        let mut altered = ledger.clone();
        altered[index][field].as_array_mut().unwrap().remove(0);
        assert!(!is_accepted(&altered), "an element of {field} is removed");
    }
}
