//! The signed configuration history.

use ipnet::IpNet;
use sodalis_protocol::config::SignedConfiguration;
use sodalis_protocol::ledger::{AbortReason, Decision, Endorsement};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{
    Configuration, Consortium, GroupId, GroupSet, Keyring, Party, PerGroup, SignatureError,
    SigningKey,
};

const FIRST_RELEASE_HISTORY: &str =
    include_str!("../../../../fixtures/0.1.0/deployment/consortium.toml");

fn create_successor(consortium: &Consortium) -> Configuration {
    consortium.get_latest().create_successor(TestConsortium::FIRST_EPOCH + 10)
}

#[test]
fn file_round_trips_and_any_edit_breaks_the_signatures() {
    let consortium = TestConsortium::new(5).consortium;
    let text = consortium.encode_file();
    assert_eq!(text.parse::<Consortium>().unwrap(), *consortium);
    let edited = text.replace("min_reporters = 3", "min_reporters = 4");
    let error = edited.parse::<Consortium>().unwrap_err().to_string();
    assert!(error.contains("signature of group a is invalid"), "{error}");
}

#[test]
fn version_governs_from_its_first_epoch() {
    let mut consortium = (*TestConsortium::new(5).consortium).clone();
    let successor = Configuration { min_reporters: 4, ..create_successor(&consortium) };
    consortium.append_version(TestConsortium::sign_configuration(successor)).unwrap();
    let get_threshold =
        |offset| consortium.get_configuration(TestConsortium::FIRST_EPOCH + offset).min_reporters;
    assert_eq!([0, 9, 10, 11].map(get_threshold), [3, 3, 4, 4]);
}

#[test]
fn successor_cannot_weaken_promises_or_sign_itself() {
    let mut consortium = (*TestConsortium::new(5).consortium).clone();
    let valid = create_successor(&consortium);
    let mut other_epoch_length = valid.clone();
    other_epoch_length.timing.epoch_seconds = 5;
    let add_networks = |networks: &[&str]| {
        let mut successor = valid.clone();
        successor
            .groups
            .b
            .networks
            .extend(networks.iter().map(|text| text.parse::<IpNet>().unwrap()));
        successor
    };
    for (successor, expected) in [
        (add_networks(&["0.0.0.0/0"]), "networks of group b are larger"),
        (add_networks(&["2.0.0.0/7", "4.0.0.0/7"]), "networks of group b are larger"),
        (add_networks(&["2000::/3"]), "networks of group b are larger"),
        (Configuration { min_reporters: 2, ..valid.clone() }, "min_reporters = 2"),
        (Configuration { min_contributors: 4, ..valid.clone() }, "min_contributors = 4"),
        (Configuration { version: 3, ..valid.clone() }, "expected version 2"),
        (Configuration { previous_hash: Default::default(), ..valid.clone() }, "previous_hash"),
        (
            Configuration { first_epoch: TestConsortium::FIRST_EPOCH, ..valid.clone() },
            "first_epoch",
        ),
        (other_epoch_length, "cannot change"),
    ] {
        let error =
            consortium.append_version(TestConsortium::sign_configuration(successor)).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    let keys = PerGroup::from_fn(GroupSet::THREE, |_| SigningKey::generate_random());
    let mut takeover = valid;
    keys.iter_by_group()
        .for_each(|(group, key)| takeover.groups[group].signing_key = key.get_public_key());
    let signed = SignedConfiguration::sign_locally(
        takeover,
        PerGroup::from_fn(GroupSet::THREE, |group| &keys[group]),
    );
    assert!(consortium.append_version(signed).is_err());
}

#[test]
fn signing_key_file_round_trips_and_debug_is_redacted() {
    let key = SigningKey::generate_random();
    let parsed: SigningKey = key.encode_file().parse().unwrap();
    assert_eq!(parsed.get_public_key(), key.get_public_key());
    assert_eq!(format!("{key:?}"), "SigningKey(<redacted>)");
}

#[test]
fn first_hash_version_keeps_its_signatures_and_admits_no_unsigned_setting() {
    let text = FIRST_RELEASE_HISTORY;
    let consortium: Consortium = text.parse().unwrap();
    assert_eq!(consortium.encode_file(), text);
    let default_count = sodalis_protocol::DetectionSettings::default().scan_min_destinations;
    assert_eq!(consortium.get_latest().detection.scan_min_destinations, default_count);
    assert_eq!(create_successor(&consortium).hash_version, 3);
    let edited = text.replace("scan_min_probes", "scan_min_destinations = 7\nscan_min_probes");
    let error = edited.parse::<Consortium>().unwrap_err().to_string();
    assert!(error.contains("hash_version is 1"), "{error}");
}

#[test]
fn sketch_size_limit_exempts_the_first_hash_version() {
    let consortium: Consortium = FIRST_RELEASE_HISTORY.parse().unwrap();
    let latest = consortium.get_latest();
    let mut successor = latest.create_successor(latest.first_epoch + 10);
    successor.layout.ipv6_row_capacity = 1 << 20;
    let error = successor.check_successor_of(Some(&consortium)).unwrap_err().to_string();
    assert!(error.contains("at most 33554432 bytes"), "{error}");
    successor.hash_version = 1;
    successor.check_successor_of(Some(&consortium)).unwrap();
}

#[test]
fn abandoned_version_is_covered_by_its_successor_and_approves_nothing() {
    let first = TestConsortium::new(5).consortium;
    let (epoch, party) = (TestConsortium::FIRST_EPOCH, Party::Group(GroupId::C));
    let mut handover = first.get_latest().create_successor(epoch + 5);
    handover.replaced_group = Some(GroupId::C);
    handover.groups.c.signing_key = TestConsortium::get_rotated_key(&party).get_public_key();
    let mut next = handover.create_successor(epoch + 9);
    next.groups = first.get_latest().groups.clone();
    let abandoned = SignedConfiguration { signatures: None, configuration: handover, record: None };

    let mut on_abandoned = TestConsortium::sign_configuration(next.clone());
    on_abandoned.signatures.as_mut().unwrap().c =
        TestConsortium::get_rotated_key(&party).sign_digest(next.compute_hash());
    for versions in [vec![abandoned.clone()], vec![abandoned.clone(), on_abandoned]] {
        let error = first.create_extension(&versions).unwrap_err().to_string();
        assert!(error.contains("version 2 has no signatures"), "{error}");
    }
    next.base_version = Some(1);
    let mut versions = [abandoned, TestConsortium::sign_configuration(next)];
    let history = first.create_extension(&versions).unwrap();
    assert_eq!(history.encode_file().parse::<Consortium>().unwrap(), history);
    assert_eq!(history.get_configuration(epoch + 5).version, 1);
    assert_eq!(history.list_signing_keys(&party, epoch), first.list_signing_keys(&party, epoch));
    versions[0].configuration.monitored_prefix_count += 1;
    assert!(first.create_extension(&versions).is_err());
}

#[test]
fn successor_in_a_cancelled_handover_signs_nothing_more() {
    let first = TestConsortium::new(5).consortium;
    let (epoch, group) = (TestConsortium::FIRST_EPOCH, GroupId::C);
    let successor_key = TestConsortium::get_rotated_key(&Party::Group(group));
    let mut handover = first.get_latest().create_successor(epoch + 1000);
    handover.replaced_group = Some(group);
    handover.groups.c.signing_key = successor_key.get_public_key();
    let mut cancellation = handover.create_successor(epoch + 500);
    (cancellation.base_version, cancellation.groups) = (Some(1), first.get_latest().groups.clone());
    let mut signed = TestConsortium::sign_configuration(handover);
    signed.signatures.as_mut().unwrap().c =
        successor_key.sign_digest(signed.configuration.compute_hash());
    let pending = first.create_extension(&[signed]).unwrap();
    let cancelled =
        pending.create_extension(&[TestConsortium::sign_configuration(cancellation)]).unwrap();

    let keyring = Keyring::new([successor_key]);
    let endorsement = Endorsement { epoch, group, decision: Decision::Abort(AbortReason::Timeout) };
    let earlier_endorsement = keyring.sign_statement(endorsement, &pending).unwrap();
    assert_eq!(earlier_endorsement.verify_signature(&cancelled), Ok(()));
    let expected = SignatureError::MissingKey { signer: Party::Group(group), epoch };
    assert_eq!(keyring.sign_statement(endorsement, &cancelled), Err(expected));
}

#[test]
fn second_hash_version_keeps_its_signatures_and_admits_no_fourth_group() {
    let text = include_str!("../../../../fixtures/0.3.0/ledger/consortium.toml");
    let consortium: Consortium = text.parse().unwrap();
    assert_eq!(consortium.encode_file(), text);
    let mut edited = consortium.get_versions()[0].clone();
    let fixture = TestConsortium::with_groups(GroupSet::FOUR, 5, |_| {});
    edited.configuration.groups.d = fixture.consortium.get_latest().groups.d.clone();
    let error = Consortium::new(vec![edited]).unwrap_err().to_string();
    assert!(error.contains("hash_version is 2"), "{error}");
}

#[test]
fn version_of_four_groups_needs_four_signatures() {
    let consortium = TestConsortium::with_groups(GroupSet::FOUR, 5, |_| {}).consortium;
    assert_eq!(consortium.encode_file().parse::<Consortium>().unwrap(), *consortium);
    let mut version = consortium.get_versions()[0].clone();
    version.signatures.as_mut().unwrap().d = None;
    let error = Consortium::new(vec![version]).unwrap_err().to_string();
    assert!(error.contains("expected the signatures of groups a, b, c and d"), "{error}");
}

#[test]
fn unrecorded_version_cannot_change_the_number_of_groups() {
    let [three, four] = [GroupSet::THREE, GroupSet::FOUR]
        .map(|groups| TestConsortium::with_groups(groups, 5, |_| {}).consortium);
    for (history, other) in [(&three, &four), (&four, &three)] {
        let groups = other.get_latest().groups.clone();
        let successor = Configuration { groups, ..create_successor(history) };
        let error = successor.check_successor_of(Some(history)).unwrap_err().to_string();
        assert!(error.contains("unless the ledger records the version"), "{error}");
    }
    let handover = Configuration { replaced_group: Some(GroupId::D), ..create_successor(&three) };
    let error = handover.check_successor_of(Some(&three)).unwrap_err().to_string();
    assert!(error.contains("replaced_group is d, but the groups are a, b and c"), "{error}");
}

#[test]
fn cancelled_handover_keeps_earlier_signatures_valid_and_has_no_other_authority() {
    let (first_epoch, party) = (TestConsortium::FIRST_EPOCH, Party::Group(GroupId::C));
    let first = TestConsortium::new(5).consortium;
    let successor_key = TestConsortium::get_rotated_key(&party);
    let mut handover = first.get_latest().create_successor(first_epoch + 1000);
    handover.replaced_group = Some(GroupId::C);
    handover.groups.c.signing_key = successor_key.get_public_key();
    handover.groups.c.authorities.push("the successor's authority".to_owned());
    let (groups, base_version) = (first.get_latest().groups.clone(), Some(1));
    let cancellation =
        Configuration { groups, base_version, ..handover.create_successor(first_epoch + 10) };
    let mut signed = TestConsortium::sign_configuration(handover);
    signed.signatures.as_mut().unwrap().c =
        successor_key.sign_digest(signed.configuration.compute_hash());
    let history = first.create_extension(&[signed]).unwrap();

    let replaced =
        history.create_extension(&[TestConsortium::sign_configuration(cancellation)]).unwrap();
    assert_eq!(
        replaced.list_signing_keys(&party, first_epoch + 9),
        history.list_signing_keys(&party, first_epoch + 9)
    );
    assert_eq!(
        replaced.list_signing_keys(&party, first_epoch + 10),
        [first.get_latest().groups.c.signing_key]
    );
    assert!(sodalis_base::trust::TrustSource::get_trust_set(&replaced, 0).authorities.is_empty());
}

#[test]
fn endpoints_and_member_count_of_the_governing_version_outlast_a_pending_one() {
    let first = TestConsortium::new(5);
    let old = first.consortium.get_latest();
    let mut new = old.create_successor(old.first_epoch + 16);
    new.groups.a.endpoints = vec!["moved:1".into()];
    new.members.pop_last();
    let second = first.record_version(new.clone()).consortium;
    let both = [&old.groups.a.endpoints[..], &new.groups.a.endpoints].concat();
    assert_eq!(second.list_endpoints(GroupId::A, old.first_epoch), both);
    assert_eq!(second.list_endpoints(GroupId::B, old.first_epoch), old.groups.b.endpoints);
    assert_eq!(second.list_endpoints(GroupId::A, new.first_epoch), ["moved:1"]);
    assert_eq!([old, &new].map(|it| second.get_max_member_count(it.first_epoch)), [5, 4]);
}

/// Only a new proposal needs more contributors than reporters.
#[test]
#[should_panic(expected = "the result would name the reporters of every source")]
fn epoch_with_as_many_contributors_as_min_reporters_is_withheld() {
    let keys = TestConsortium::with_changes(5, |configuration| configuration.min_reporters = 5);
    assert!(
        !keys.create_manifest(TestConsortium::FIRST_EPOCH).is_evaluated(&keys.consortium),
        "the result would name the reporters of every source"
    );
}

#[test]
fn failed_epoch_may_disclose_its_result_among_any_number_of_groups() {
    use sodalis_protocol::ledger::Status::{Failed, Published, Withheld};
    for groups in [GroupSet::THREE, GroupSet::FOUR] {
        let consortium = TestConsortium::with_groups(groups, 5, |_| {}).consortium;
        let actual =
            [Published, Withheld, Failed].map(|it| consortium.get_latest().may_disclose_result(it));
        assert_eq!(actual, [true, false, true], "groups={groups:?}");
    }
}
