//! The request and the response of every procedure, and the messages that travel inside them.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use ciborium::Value;
use serde::de::DeserializeOwned;
use sodalis_collector::link::{CollectorState, PushCounts};
use sodalis_net::catalog::{TreeDecoder, decode_tree, list_procedures};
use sodalis_protocol::epoch::{GroupState, Record};
use sodalis_protocol::release::{KnownReleases, ReportRelease};
use sodalis_simulation::cluster::{Cluster, ClusterOptions, ClusterShape};
use sodalis_simulation::world::run_simulation;
use stats_alloc::Region;

use crate::fixtures::read_latest_text;

/// serde preallocates up to 1 MiB for each open sequence.
const MAX_PREALLOCATED_BYTES: usize = 16 << 20;
const MAX_BYTES_PER_INPUT_BYTE: usize = 4096;

/// By the kind of message, as in `fixtures/RELEASE/messages`.
pub static DECODERS: LazyLock<BTreeMap<String, TreeDecoder>> = LazyLock::new(|| {
    // Each process adds the procedures that it serves to the catalog.
    run_simulation(0, async |world| {
        let options = ClusterOptions { has_collectors: true, ..ClusterOptions::default() };
        let _cluster = Cluster::start_with_capacity(&world, ClusterShape::SMALLEST, options);
        tokio::time::sleep(Duration::from_secs(1)).await;
    });
    let nested: [(_, TreeDecoder); _] = [
        ("collector counts", decode_tree::<PushCounts>),
        ("collector state", decode_tree::<CollectorState>),
        ("consortium.list_releases.v1 response", decode_tree::<KnownReleases>),
        ("consortium.report_release.v1 request", decode_tree::<ReportRelease>),
        ("raft records", decode_tree::<Vec<Record>>),
        ("raft state", decode_tree::<GroupState>),
    ];
    let mut decoders = BTreeMap::from(nested.map(|(kind, decoder)| (kind.to_owned(), decoder)));
    for (method, [request, response]) in list_procedures() {
        decoders.insert(format!("{method} request"), request);
        decoders.insert(format!("{method} response"), response);
    }
    decoders
});

/// The first byte of a seed is the index of its decoder.
pub fn list_seeds() -> Vec<Vec<u8>> {
    let convert_line = |line: &str| {
        let message: serde_json::Value = serde_json::from_str(line).unwrap();
        let index = DECODERS.keys().position(|kind| message["kind"] == **kind)?;
        Some([vec![index as u8], hex::decode(message["bytes"].as_str()?).unwrap()].concat())
    };
    read_latest_text("messages/messages.jsonl").lines().filter_map(convert_line).collect()
}

pub fn decode_by_kind(input: &[u8]) {
    let Some((&index, bytes)) = input.split_first() else { return };
    let Some((kind, decode)) = DECODERS.iter().nth(index.into()) else { return };
    let region = Region::new(crate::ALLOCATOR);
    _ = decode(bytes);
    let byte_count = region.change().bytes_allocated;
    assert!(
        byte_count <= MAX_PREALLOCATED_BYTES + MAX_BYTES_PER_INPUT_BYTE * bytes.len(),
        "{kind}: {} bytes allocated {byte_count} bytes",
        bytes.len()
    );
}

/// Returns every `T` that is part of a recorded message.
pub fn list_recorded_values<T: DeserializeOwned>() -> Vec<T> {
    let decode_seed = |seed: Vec<u8>| DECODERS.values().nth(seed[0].into())?(&seed[1..]).ok();
    let mut nodes = Vec::from_iter(list_seeds().into_iter().filter_map(decode_seed));
    let mut values = Vec::new();
    while let Some(node) = nodes.pop() {
        values.extend(node.deserialized().ok());
        match node {
            Value::Array(items) => nodes.extend(items),
            Value::Map(fields) => nodes.extend(fields.into_iter().map(|(_, value)| value)),
            _ => {}
        }
    }
    values
}
