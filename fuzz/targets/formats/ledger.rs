//! Entries with their proofs, checkpoints, configuration versions and result bodies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use serde::Serialize;
use serde::de::DeserializeOwned;
use sodalis_ledger::decompress_body;
use sodalis_protocol::ledger::{Entry, EpochResult};
use sodalis_protocol::recovery::Checkpoint;
use sodalis_protocol::rpc::{decode_value, encode_value};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Configuration, Consortium, GroupSet};
use sodalis_sketch::Findings;

use crate::fixtures::{list_cluster_files, read_all_releases};
use crate::messages::list_recorded_values;

static CONSORTIUM: LazyLock<Arc<Consortium>> =
    LazyLock::new(|| TestConsortium::with_groups(GroupSet::FOUR, 5, |_| {}).consortium);

fn encode_recorded_values<T: Serialize + DeserializeOwned>() -> Vec<Vec<u8>> {
    let seeds = BTreeSet::from_iter(list_recorded_values::<T>().iter().map(encode_value));
    assert!(!seeds.is_empty(), "no message has a {}", std::any::type_name::<T>());
    seeds.into_iter().collect()
}

pub fn list_entry_seeds() -> Vec<Vec<u8>> {
    let stored = ["published", "withheld", "version"]
        .map(|name| read_all_releases(&format!("ledger/{name}-entry")));
    [stored.concat(), encode_recorded_values::<Entry>()].concat()
}

pub fn verify_entry(input: &[u8]) {
    let Ok(entry) = decode_value::<Entry>(input) else { return };
    _ = CONSORTIUM.get_genesis().advance_to_entry(&entry, &CONSORTIUM);
    if entry.verify_signatures(&CONSORTIUM).is_ok() {
        _ = Consortium::clone(&CONSORTIUM).apply_entry(&entry);
        EpochResult::new(&entry, Findings::default(), &CONSORTIUM);
    }
}

pub fn list_checkpoint_seeds() -> Vec<Vec<u8>> {
    encode_recorded_values::<Checkpoint>()
}

pub fn verify_checkpoint(input: &[u8]) {
    let Ok(checkpoint) = decode_value::<Checkpoint>(input) else { return };
    let unix_millis = CONSORTIUM.get_close_millis(TestConsortium::FIRST_EPOCH + 100);
    if checkpoint.verify_contents(unix_millis, &CONSORTIUM).is_ok() {
        _ = checkpoint.check_approvals(&BTreeMap::new(), &CONSORTIUM);
        checkpoint.create_entries(&BTreeMap::new(), &CONSORTIUM).take(3).for_each(drop);
    }
}

pub fn list_configuration_seeds() -> Vec<Vec<u8>> {
    let first = CONSORTIUM.get_latest();
    let mut successor = first.create_successor(first.first_epoch + 100);
    successor.layout = Default::default();
    vec![encode_value(first), encode_value(&successor)]
}

pub fn check_configuration(input: &[u8]) {
    let Ok(configuration) = decode_value::<Configuration>(input) else { return };
    let histories = [None, Some(&**CONSORTIUM)];
    if histories.into_iter().any(|history| configuration.check_successor_of(history).is_ok()) {
        let epoch = configuration.first_epoch;
        configuration.create_layout(epoch);
        configuration.get_first_input_epoch(epoch);
        configuration.timing.get_close_millis(epoch);
    }
}

pub fn list_body_seeds() -> Vec<Vec<u8>> {
    let files =
        list_cluster_files().into_iter().filter(|(path, _)| path.starts_with("a1/ledger/bo"));
    let contents = Vec::from_iter(files.map(|it| decompress_body(it.1.into()).unwrap().to_vec()));
    let frame = zstd::bulk::compress(&contents.concat(), 1).unwrap();
    [contents, vec![frame]].concat()
}

pub fn decode_body(input: &[u8]) {
    let Ok(content) = decompress_body(input.to_vec().into()) else { return };
    _ = Findings::merge_encoded(&[&content, &content]);
    let Ok(findings) = Findings::decode_bytes(&content) else { return };
    assert_eq!(Findings::decode_sources(&content, true).unwrap().sources, findings.sources);
    assert!(Findings::list_new_sources_without_rows(&content, &content).unwrap().is_empty());
    for host in findings.sources.iter().flat_map(|source| &source.hosts).take(3) {
        assert!(Findings::find_encoded_source(&content, *host).unwrap().is_some());
    }
}
