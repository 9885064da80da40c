//! Every field of a JSON result is covered by its signatures.

use std::sync::Arc;

use serde_json::{Value, json};
use sodalis_protocol::Gap;
use sodalis_protocol::ledger::{EpochResult, Manifest, Outcome, compute_body_hash};
use sodalis_protocol::testing::TestConsortium;
use sodalis_sketch::{Findings, InvalidShard};

fn create_findings() -> Findings {
    let source = json!({
        "prefix": "11.0.113.0/24", "min_members": 3, "kinds": ["scan"], "hosts": ["11.0.113.7/32"],
        "services": ["telnet"], "vectors": [], "min_packets": 1000, "min_destinations": 16,
        "min_ports": 1, "min_flooded_destinations": 0, "host_roles": [["scanner"]],
    });
    Findings {
        sources: vec![serde_json::from_value(source).unwrap()],
        intermediate_prefixes: vec!["11.0.113.0/28".parse().unwrap()],
        invalid_shards: vec![InvalidShard { contributor_index: 2, shard: 0 }],
        ..Findings::default()
    }
}

fn is_valid(test: &TestConsortium, value: &Value) -> bool {
    let result = serde_json::from_value::<EpochResult>(value.clone()).ok();
    let entry = result.and_then(|result| result.into_entry(&test.consortium).ok());
    entry.is_some_and(|entry| {
        test.consortium.get_genesis().advance_to_entry(&entry, &test.consortium).is_ok()
    })
}

/// Returns copies of `value` that each differ from it in one scalar or one element.
fn list_mutations(value: &Value) -> Vec<Value> {
    match value {
        Value::Null => Vec::new(),
        Value::Bool(flag) => vec![json!(!flag)],
        Value::Number(number) => [1, 2].map(|step| json!(number.as_u64().unwrap() + step)).into(),
        Value::String(text) => (text.char_indices())
            .map(|(index, old)| {
                let new = if old == '1' { '2' } else { '1' };
                json!(format!("{}{new}{}", &text[..index], &text[index + 1..]))
            })
            .collect(),
        Value::Array(items) => (0..items.len())
            .flat_map(|index| {
                let replacements = list_mutations(&items[index]).into_iter().map(|new| vec![new]);
                replacements
                    .chain([Vec::new(), vec![items[index].clone(); 2]])
                    .map(move |new| json!([&items[..index], &new, &items[index + 1..]].concat()))
            })
            .collect(),
        Value::Object(fields) => (fields.iter())
            .flat_map(|(key, field)| {
                let mut without_field = fields.clone();
                without_field.remove(key);
                let changed = list_mutations(field).into_iter().map(|new| {
                    let mut fields = fields.clone();
                    fields[key] = new;
                    fields
                });
                // Results of earlier releases lack these fields.
                let is_optional = *field == json!([])
                    && (key.ends_with("_contributors")
                        || ["host_roles", "reflection_ports"].contains(&&**key));
                changed.chain((!is_optional).then_some(without_field)).map(Value::Object)
            })
            .collect(),
    }
}

#[test]
fn result_of_each_status_verifies_and_every_mutation_is_rejected() {
    let test = TestConsortium::new(5);
    let manifest = test.create_manifest(TestConsortium::FIRST_EPOCH);
    let gaps = [(1, Gap::Epoch), (2, Gap::Epoch), (3, Gap::Window)];
    let gaps = gaps.map(|(index, gap)| (TestConsortium::get_member_name(index), gap)).into();
    let partial = Arc::new(Manifest { gaps, ..(*manifest).clone() });
    let body_hash = compute_body_hash(&create_findings().encode_bytes());
    for (outcome, findings) in [
        (Outcome::Published { manifest: manifest.clone(), body_hash }, create_findings()),
        (Outcome::Withheld { manifest }, Findings::default()),
        (Outcome::Published { manifest: partial.clone(), body_hash }, create_findings()),
        (Outcome::Withheld { manifest: partial }, Findings::default()),
        (Outcome::Failed, Findings::default()),
    ] {
        let entry = test.create_entry(test.consortium.get_genesis(), outcome);
        let value =
            serde_json::to_value(EpochResult::new(&entry, findings, &test.consortium)).unwrap();
        assert!(is_valid(&test, &value), "{value}");
        for mutation in list_mutations(&value) {
            assert!(!is_valid(&test, &mutation), "accepted {mutation}\ninstead of {value}");
        }
    }
}
