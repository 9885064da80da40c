//! Each release's ledger entries with gaps keep their signatures. See `fixtures/README.md`.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use sodalis_protocol::config::SignedConfiguration;
use sodalis_protocol::ledger::{Entry, Outcome};
use sodalis_protocol::rpc::{decode_value, encode_value};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Digest, Gap, Gaps};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");
const ABANDONED_FILE: &str = "abandoned-version.toml";
const RECORDED_FILE: &str = "recorded-version.toml";

fn create_gaps(partial_count: usize) -> Gaps {
    let get_gap = |index| if index < partial_count { Gap::Epoch } else { Gap::Window };
    (0..6).map(|index| (TestConsortium::get_member_name(index), get_gap(index))).collect()
}

#[test]
fn entries_with_gaps_of_every_release_that_has_them_verify() {
    let paths = fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path());
    let releases: Vec<_> = paths.filter(|path| path.is_dir() && !path.ends_with("0.1.0")).collect();
    assert!(!releases.is_empty());
    for directory in releases.iter().map(|release| release.join("ledger")) {
        let consortium: Consortium =
            fs::read_to_string(directory.join("consortium.toml")).unwrap().parse().unwrap();
        for (name, partial_count) in [("published-entry", 1), ("withheld-entry", 5)] {
            let entry: Entry = decode_value(&fs::read(directory.join(name)).unwrap()).unwrap();
            entry.verify_signatures(&consortium).unwrap();
            assert_eq!(entry.outcome.get_manifest().unwrap().gaps, create_gaps(partial_count));
        }
    }
}

#[test]
fn history_with_an_abandoned_version_of_every_release_that_has_one_opens() {
    let releases = fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path());
    let paths = releases.map(|release| release.join("ledger").join(ABANDONED_FILE));
    let texts = Vec::from_iter(paths.filter_map(|path| fs::read_to_string(path).ok()));
    assert!(!texts.is_empty());
    for history in texts.iter().map(|text| text.parse::<Consortium>().unwrap()) {
        assert!(history.list_effective_versions().map(|it| it.version).eq([1, 3]));
    }
}

#[test]
fn recorded_version_of_every_release_that_has_one_verifies() {
    let releases = fs::read_dir(FIXTURES).unwrap().map(|it| it.unwrap().path().join("ledger"));
    let directories = Vec::from_iter(releases.filter(|it| it.join(RECORDED_FILE).exists()));
    assert!(!directories.is_empty());
    for directory in directories {
        let history: Consortium =
            fs::read_to_string(directory.join(RECORDED_FILE)).unwrap().parse().unwrap();
        let entry = decode_value(&fs::read(directory.join("version-entry")).unwrap()).unwrap();
        assert_eq!(history.get_versions().last().unwrap().find_entry(), Some(entry));
    }
}

fn create_abandoning_history(first: &Consortium) -> Consortium {
    let abandoned = first.get_latest().create_successor(TestConsortium::FIRST_EPOCH + 1);
    let mut next = abandoned.create_successor(abandoned.first_epoch);
    next.base_version = Some(1);
    let abandoned =
        SignedConfiguration { signatures: None, configuration: abandoned, record: None };
    first.create_extension(&[abandoned, TestConsortium::sign_configuration(next)]).unwrap()
}

#[test]
#[ignore = "writes this version's fixture, unless it exists"]
fn write_fixture() {
    let directory = Path::new(FIXTURES).join(env!("CARGO_PKG_VERSION")).join("ledger");
    if directory.exists() {
        return;
    }
    let keys = TestConsortium::new(6);
    let create_manifest = |partial_count| {
        let mut manifest = keys.create_manifest(TestConsortium::FIRST_EPOCH);
        Arc::make_mut(&mut manifest).gaps = create_gaps(partial_count);
        manifest
    };
    let published = Outcome::Published { manifest: create_manifest(1), body_hash: Digest([3; 32]) };
    let withheld = Outcome::Withheld { manifest: create_manifest(5) };
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join("consortium.toml"), keys.consortium.encode_file()).unwrap();
    let history = create_abandoning_history(&keys.consortium);
    fs::write(directory.join(ABANDONED_FILE), history.encode_file()).unwrap();
    let successor = history.get_latest().create_successor(TestConsortium::FIRST_EPOCH + 20);
    let history =
        TestConsortium { consortium: history.into() }.record_version(successor).consortium;
    fs::write(directory.join(RECORDED_FILE), history.encode_file()).unwrap();
    let entry = history.get_versions().last().unwrap().find_entry().unwrap();
    fs::write(directory.join("version-entry"), encode_value(&entry)).unwrap();
    for (name, outcome) in [("published-entry", published), ("withheld-entry", withheld)] {
        let entry = keys.create_entry(keys.consortium.get_genesis(), outcome);
        fs::write(directory.join(name), encode_value(&entry)).unwrap();
    }
}
