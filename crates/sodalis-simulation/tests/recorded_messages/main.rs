//! Today's types decode the messages that each release has sent, with every value in its field.
//!
//! `docs/internals/compatibility.md` says which changes are allowed.

mod recording;
mod trees;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use sodalis_collector::link::{CollectorState, PushCounts};
use sodalis_net::catalog::{TreeDecoder, decode_tree, list_procedures};
use sodalis_protocol::epoch::{GroupState, Record};
use sodalis_protocol::release::{KnownReleases, ListReleases, ReportRelease};
use sodalis_protocol::rpc::{Rpc, encode_message};
use sodalis_simulation::cluster::{Cluster, ClusterOptions, ClusterShape};
use sodalis_simulation::world::run_simulation;

use self::trees::{convert_tree, find_difference};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");
const MESSAGE_FILE: &str = "messages/messages.jsonl";
/// The kinds of message that travel as bytes inside another one.
const RAFT_RECORDS: &str = "raft records";
const RAFT_STATE: &str = "raft state";
const COLLECTOR_STATE: &str = "collector state";
const COLLECTOR_COUNTS: &str = "collector counts";

#[derive(Serialize, Deserialize)]
struct RecordedMessage {
    /// A method with `request` or `response`, or one of the constants above.
    kind: String,
    /// What the recording release decoded from `bytes`.
    tree: Value,
    #[serde(with = "hex")]
    bytes: Vec<u8>,
}

fn format_kind(method: &str, is_response: bool) -> String {
    format!("{method} {}", if is_response { "response" } else { "request" })
}

/// Returns the decoder of each kind of message.
fn list_decoders() -> BTreeMap<String, TreeDecoder> {
    run_simulation(0, async |world| {
        let options = ClusterOptions { has_collectors: true, ..ClusterOptions::default() };
        let _cluster = Cluster::start_with_capacity(&world, ClusterShape::SMALLEST, options);
        tokio::time::sleep(Duration::from_secs(1)).await;
    });
    let mut procedures = list_procedures();
    // Only a real node serves these.
    procedures.insert(ReportRelease::METHOD, [decode_tree::<ReportRelease>, decode_tree::<()>]);
    procedures
        .insert(ListReleases::METHOD, [decode_tree::<ListReleases>, decode_tree::<KnownReleases>]);
    let mut decoders = BTreeMap::<_, TreeDecoder>::new();
    for (method, [request, response]) in procedures {
        decoders
            .extend([(format_kind(method, false), request), (format_kind(method, true), response)]);
    }
    decoders.insert(RAFT_RECORDS.to_owned(), decode_tree::<Vec<Record>>);
    decoders.insert(RAFT_STATE.to_owned(), decode_tree::<GroupState>);
    decoders.insert(COLLECTOR_STATE.to_owned(), decode_tree::<CollectorState>);
    decoders.insert(COLLECTOR_COUNTS.to_owned(), decode_tree::<PushCounts>);
    decoders
}

fn check_message(message: &RecordedMessage, decoder: Option<&TreeDecoder>) -> Result<(), String> {
    let tree =
        decoder.ok_or("no process serves it")?(&message.bytes).map_err(|it| it.to_string())?;
    find_difference(&message.tree, &convert_tree(&tree)).map_or(Ok(()), Err)
}

#[test]
fn messages_of_every_release_keep_their_meaning() {
    let decoders = list_decoders();
    let releases = fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path());
    let paths = Vec::from_iter(releases.map(|it| it.join(MESSAGE_FILE)).filter(|it| it.exists()));
    assert!(paths.iter().any(|path| path.ends_with(format!("0.4.0/{MESSAGE_FILE}"))));
    for path in paths {
        let mut failures = BTreeMap::new();
        for line in fs::read_to_string(&path).unwrap().lines() {
            let message: RecordedMessage = serde_json::from_str(line).unwrap();
            if let Err(cause) = check_message(&message, decoders.get(&message.kind)) {
                failures.insert(message.kind, cause);
            }
        }
        assert!(
            failures.is_empty(),
            "a change breaks {}: {failures:#?}\nIf that release is unpublished, run \
             `scripts/rewrite-fixtures.sh messages`.",
            path.display()
        );
    }
}

#[test]
fn only_an_appended_field_with_a_default_is_compatible() {
    macro_rules! declare_decoder {
        ($($definition:tt)*) => {{
            #[derive(Serialize, Deserialize)]
            struct Message { $($definition)* }
            decode_tree::<Message> as TreeDecoder
        }};
    }
    #[derive(Serialize, Deserialize)]
    enum Step {
        Prepare,
        Commit,
    }
    #[derive(Serialize, Deserialize)]
    enum ShiftedStep {
        Propose,
        Prepare,
        Commit,
    }
    #[derive(Serialize)]
    struct Original {
        first: u64,
        second: u64,
        step: Step,
    }

    let bytes = encode_message(&Original { first: 1, second: 1, step: Step::Commit });
    let tree =
        convert_tree(&declare_decoder!(first: u64, second: u64, step: Step)(&bytes).unwrap());
    let message = RecordedMessage { kind: String::new(), tree, bytes };
    let appended =
        declare_decoder!(first: u64, second: u64, step: Step, #[serde(default)] last: u8);
    assert_eq!(check_message(&message, Some(&appended)), Ok(()));
    for (index, decoder) in [
        Some(declare_decoder!(first: u64, second: u64, step: Step, last: u8)),
        Some(declare_decoder!(second: u64, first: u64, step: Step)),
        Some(declare_decoder!(first: u64, second: u64)),
        Some(declare_decoder!(first: i64, second: u64, step: Step)),
        Some(declare_decoder!(first: u64, second: u64, step: ShiftedStep)),
        None,
    ]
    .iter()
    .enumerate()
    {
        assert!(check_message(&message, decoder.as_ref()).is_err(), "change {index}");
    }
}

#[test]
#[ignore = "writes this version's fixture, unless it exists"]
fn write_fixture() {
    let path = Path::new(FIXTURES).join(env!("CARGO_PKG_VERSION")).join(MESSAGE_FILE);
    if path.exists() {
        return;
    }
    let decoders = list_decoders();
    let messages = recording::record_messages(&decoders);
    let unrecorded = decoders.keys().filter(|kind| messages.iter().all(|it| it.kind != **kind));
    let lines = messages.iter().map(|message| serde_json::to_string(message).unwrap() + "\n");
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(&path, String::from_iter(lines)).unwrap();
    let unrecorded = String::from_iter(unrecorded.map(|kind| format!("{kind}\n")));
    fs::write(path.with_file_name("unrecorded.txt"), unrecorded).unwrap();
}
