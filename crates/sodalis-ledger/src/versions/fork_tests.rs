//! What the group that signs last can do with a version that it withholds.

use sodalis_host::get_unix_millis;
use sodalis_net::{CallError, Message, Request, Transport};
use sodalis_protocol::Configuration;
use sodalis_protocol::epoch::{GroupState, LocalVote, Record};
use sodalis_protocol::ledger::{AbortReason, Entry, Outcome};
use sodalis_protocol::rpc::{Rpc, decode_value, encode_value};
use sodalis_protocol::testing::TestConsortium;
use tokio::time::timeout;

use super::outage_tests::{
    MockGroups, create_history, extend_history, follow_until, get_version, restart_process,
};
use super::*;
use crate::service::MAX_ENTRY_COUNT;
use crate::{BodyOffer, EntryBatch, GetEntries};

const NODE: Party = Party::Group(GroupId::A);

/// Appends withheld entries under `history` up to `epoch`, and returns the one of `epoch` unstored.
async fn fill_ledger(ledger: &Ledger, history: &Consortium, epoch: Epoch) -> Entry {
    let signer = TestConsortium { consortium: Arc::new(history.clone()) };
    loop {
        let head = ledger.get_head();
        let outcome = Outcome::Withheld { manifest: signer.create_manifest(head.next_epoch) };
        let entry = signer.create_entry(head, outcome);
        if entry.epoch == epoch {
            return entry;
        }
        ledger.append_entries(vec![entry]).await.unwrap();
    }
}

#[tokio::test]
async fn node_leaves_an_abandoned_version_that_the_last_signer_has_completed() {
    let first = create_history();
    let completed = extend_history(&first, |it| it.monitored_prefix_count = 6);
    let abandoned = completed.get_latest().clone();
    let mut second = abandoned.create_successor(abandoned.first_epoch);
    (second.base_version, second.monitored_prefix_count) = (Some(1), 7);
    let versions = [
        SignedConfiguration::create_abandoned(abandoned),
        TestConsortium::sign_configuration(second),
    ];
    let expected = first.create_extension(&versions).unwrap();

    for known in [&first, &completed] {
        let (store, ledger, _directory) = restart_process(NODE, known, known).await;
        let next_versions = expected.get_next_versions(known.get_latest().version);
        store.offer_versions(next_versions, Source::TrustedPeers, &ledger).await.unwrap();
        // The last signer serves the abandoned one again.
        store.check_fork(completed.get_versions(), &ledger).await.unwrap();
        store.offer_versions(completed.get_versions(), Source::OtherGroup, &ledger).await.unwrap();
        let history = store.consortium.borrow().clone();
        assert!(history.list_effective_versions().eq(expected.list_effective_versions()));
    }
}

/// Returns two histories with different versions 2.
fn create_fork() -> [Consortium; 2] {
    [6, 7].map(|count| extend_history(&create_history(), |it| it.monitored_prefix_count = count))
}

#[tokio::test]
async fn node_names_a_fork_only_if_the_operators_signed_it() {
    let [own, other] = create_fork();
    let (store, ledger, _directory) = restart_process(NODE, &own, &own).await;
    let signed = other.get_versions()[1].clone();
    let mut edited = signed.clone();
    edited.configuration.monitored_prefix_count += 1;
    let without_base = Configuration { base_version: Some(0), ..signed.configuration.clone() };
    let self_signed = TestConsortium::sign_configuration(without_base);
    let unsigned = SignedConfiguration::create_abandoned(signed.configuration.clone());
    for (version, expected) in
        [(edited, false), (self_signed, false), (unsigned, false), (signed, true)]
    {
        let versions = [version];
        assert_eq!(store.check_fork(&versions, &ledger).await.is_err(), expected);
        assert_eq!(ledger.get_configuration_fork().is_some(), expected);
        store.offer_versions(&versions, Source::TrustedPeers, &ledger).await.unwrap_err();
    }
}

#[tokio::test]
async fn fork_that_one_group_serves_fails_the_health_check_unless_the_ledger_has_decided_it() {
    let [own, other] = create_fork();
    for party in [NODE, Party::Member(TestConsortium::get_member_name(0))] {
        for is_decided in [false, true] {
            let process = restart_process(party.clone(), &own, &own).await;
            fill_ledger(&process.1, &own, own.get_latest().first_epoch + is_decided.into()).await;
            let groups = MockGroups { history: other.clone(), groups: &[GroupId::C] };
            follow_until(&process, groups, |store| {
                store.report.lock().refusal.as_ref().is_some_and(|it| it.contains("has forked"))
            })
            .await;
            assert_eq!(process.1.get_configuration_fork().is_some(), !is_decided, "{party}");
        }
    }
}

#[tokio::test]
async fn node_takes_no_version_from_one_group_while_an_epoch_may_get_a_result_without_it() {
    let set_timing = |it: &mut Configuration| {
        it.timing.epoch_seconds = 3600;
        it.first_epoch = Epoch(it.timing.get_epoch_at(get_unix_millis()).0 - 10);
    };
    let keys = TestConsortium::with_changes(5, set_timing);
    let (first, second) = (&*keys.consortium, extend_history(&keys.consortium, |_| {}));
    let epoch = second.get_latest().first_epoch;
    for (vote, expected) in [
        (None, false),
        (Some(LocalVote::Withhold), false),
        (Some(LocalVote::Abort(AbortReason::Timeout)), true),
    ] {
        let (store, ledger, _directory) = restart_process(NODE, first, first).await;
        fill_ledger(&ledger, first, epoch).await;
        let mut state = GroupState::new(ledger.get_head());
        keys.decide_manifest(&mut state, keys.create_manifest(epoch));
        vote.into_iter().for_each(|vote| state.apply_record(Record::Vote { epoch, vote }));
        ledger.observe_group_state(move || state.clone());
        let offered =
            store.offer_versions(second.get_versions(), Source::OtherGroup, &ledger).await;
        assert_eq!(offered.is_ok(), expected, "vote={vote:?}: {offered:?}");
    }
}

#[tokio::test]
async fn node_with_a_slow_clock_refuses_a_file_that_is_late_by_its_ledger() {
    let first = TestConsortium::with_changes(5, |it| {
        it.first_epoch = it.timing.get_epoch_at(get_unix_millis()) + 1000;
    })
    .consortium;
    let second = extend_history(&first, |_| {});
    for (lead_epoch_count, expected_version) in [(1, 1), (2, 2)] {
        let (store, ledger, _directory) = restart_process(NODE, &first, &first).await;
        fill_ledger(&ledger, &first, Epoch(second.get_latest().first_epoch.0 - lead_epoch_count))
            .await;
        store.offer_installed(&second, &ledger).await;
        assert_eq!(get_version(&store), expected_version);
    }
}

/// Serves `entries`, and `versions` unless it is empty.
struct MockLedger {
    entries: Vec<Entry>,
    versions: Vec<SignedConfiguration>,
}

#[async_trait::async_trait]
impl Transport for MockLedger {
    async fn send_request(&self, _: &Peer, request: Request) -> Result<Message, CallError> {
        if request.method == GetNextVersions::METHOD && !self.versions.is_empty() {
            return Ok(Message {
                body: encode_value(&self.versions).into(),
                attachments: Vec::new(),
            });
        }
        if request.method != GetEntries::METHOD {
            std::future::pending::<()>().await;
        }
        let GetEntries { first_epoch, .. } = decode_value(&request.message.body).unwrap();
        let entries = (self.entries.iter().filter(|entry| entry.epoch >= first_epoch))
            .take(MAX_ENTRY_COUNT)
            .map(|entry| (entry.clone(), BodyOffer::None));
        let next_epoch = self.entries.last().map_or(Epoch(0), |entry| entry.epoch + 1);
        let batch = EntryBatch { entries: entries.collect(), next_epoch };
        Ok(Message { body: encode_value(&batch).into(), attachments: Vec::new() })
    }
}

#[tokio::test]
async fn process_withdraws_a_version_once_the_last_signer_completes_a_result_without_it() {
    let first = create_history();
    let second = extend_history(&first, |_| {});
    for party in [NODE, Party::Member(TestConsortium::get_member_name(0))] {
        let (store, ledger, _directory) = restart_process(party.clone(), &second, &first).await;
        let entry = fill_ledger(&ledger, &first, second.get_latest().first_epoch).await;
        let mut entries = vec![entry.clone()];
        if party == NODE {
            let mut state = GroupState::new(ledger.get_head());
            entries.drain(..).for_each(|entry| state.apply_record(Record::Adopt(entry)));
            ledger.observe_group_state(move || state.clone());
        }
        let client = Client::new(Arc::new(MockLedger { entries, versions: Vec::new() }));
        tokio::select! {
            never = store.follow_groups(&client, &ledger) => match never {},
            waited = timeout(Duration::from_secs(30), ledger.wait_for_epoch(entry.epoch)) => {
                assert!(waited.is_ok(), "{party} keeps the version");
            }
        }
        store
            .offer_versions(second.get_versions(), Source::TrustedPeers, &ledger)
            .await
            .unwrap_err();
        assert_eq!(get_version(&store), 1);
    }
}

#[tokio::test]
async fn refused_file_and_one_group_leave_no_node_with_its_version() {
    let first = create_history();
    let second = extend_history(&first, |_| {});
    for is_stale in [false, true] {
        let (store, ledger, _directory) = restart_process(NODE, &first, &second).await;
        let entries = vec![fill_ledger(&ledger, &first, second.get_latest().first_epoch).await];
        if !is_stale {
            ledger.append_entries(entries.clone()).await.unwrap();
        }
        let offer_version =
            || store.offer_versions(second.get_versions(), Source::OtherGroup, &ledger);
        assert_eq!(offer_version().await.is_ok(), is_stale);
        let client = Client::new(Arc::new(MockLedger { entries, versions: Vec::new() }));
        let catch_up = ledger.wait_for_epoch(second.get_latest().first_epoch);
        tokio::select! {
            never = store.follow_groups(&client, &ledger) => match never {},
            waited = timeout(Duration::from_secs(30), catch_up) => waited.unwrap(),
        }
        offer_version().await.unwrap_err();
        assert_eq!(get_version(&store), 1, "is_stale={is_stale}");
    }
}

#[tokio::test]
async fn process_without_the_signatures_of_an_abandoned_version_follows_a_ledger_that_uses_it() {
    let first = create_history();
    let completed = extend_history(&first, |_| {});
    let abandoned = completed.get_latest().clone();
    let epoch = abandoned.first_epoch;
    let second = Configuration { base_version: Some(1), ..abandoned.create_successor(epoch + 5) };
    let versions = [
        SignedConfiguration::create_abandoned(abandoned),
        TestConsortium::sign_configuration(second),
    ];
    let refused = first.create_extension(&versions).unwrap();
    for party in [NODE, Party::Member(TestConsortium::get_member_name(0))] {
        let (store, ledger, _directory) = restart_process(party.clone(), &refused, &refused).await;
        let entries = vec![fill_ledger(&ledger, &completed, epoch).await];
        let versions = completed.get_next_versions(1).to_vec();
        let client = Client::new(Arc::new(MockLedger { entries, versions }));
        tokio::select! {
            never = store.follow_groups(&client, &ledger) => match never {},
            waited = timeout(Duration::from_secs(30), ledger.wait_for_epoch(epoch)) => {
                assert!(waited.is_ok(), "{party} keeps the refused version");
            }
        }
        assert_eq!(**store.consortium.borrow(), completed);
    }
}

#[tokio::test]
async fn gateway_withdraws_a_refused_key_rotation_after_any_number_of_failed_epochs() {
    let first = create_history();
    let rotated_key = TestConsortium::get_rotated_key(&NODE).get_public_key();
    let second = extend_history(&first, |it| it.groups.a.signing_key = rotated_key);
    let party = Party::Member(TestConsortium::get_member_name(0));
    let (store, ledger, _directory) = restart_process(party, &second, &second).await;
    fill_ledger(&ledger, &first, second.get_latest().first_epoch).await;
    let signer = TestConsortium { consortium: Arc::new(first) };
    let (mut head, mut entries) = (ledger.get_head(), Vec::new());
    for _ in 0..2 * MAX_ENTRY_COUNT + 1 {
        let entry = signer.create_entry(head, Outcome::Failed);
        head = entry.get_head();
        entries.push(entry);
    }
    let outcome = Outcome::Withheld { manifest: signer.create_manifest(head.next_epoch) };
    entries.push(signer.create_entry(head, outcome));
    let client = Client::new(Arc::new(MockLedger { entries, versions: Vec::new() }));
    let mut histories = store.watch_consortium();
    let withdrawal = histories.wait_for(|history| history.get_latest().version == 1);
    tokio::select! {
        never = store.follow_groups(&client, &ledger) => match never {},
        waited = timeout(Duration::from_secs(30), withdrawal) => {
            assert!(waited.is_ok(), "the gateway keeps the refused version");
        }
    }
}
