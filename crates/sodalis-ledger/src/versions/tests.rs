//! Which versions a gateway or node accepts from the groups.

use sodalis_host::SystemHost;
use sodalis_net::{CallError, Message, Transport};
use sodalis_protocol::Configuration;
use sodalis_protocol::rpc::encode_value;
use sodalis_protocol::testing::TestConsortium;
use tokio::sync::Semaphore;

use super::*;

/// Answers every poll with `version` for `serving_groups`, and with no version for the others.
struct MockGroups {
    version: SignedConfiguration,
    serving_groups: &'static [GroupId],
    /// One permit for each response with `version`.
    responses: Semaphore,
}

#[async_trait::async_trait]
impl Transport for MockGroups {
    async fn send_request(
        &self,
        peer: &Peer,
        _: Lane,
        _: &'static str,
        _: Message,
    ) -> Result<Message, CallError> {
        // Without this, a follower that accepts every response would never yield.
        tokio::task::yield_now().await;
        let is_served = self.serving_groups.iter().any(|&group| peer.party == Party::Group(group));
        self.responses.add_permits(is_served.into());
        let body = encode_value(&is_served.then_some(&self.version)).into();
        Ok(Message { body, attachments: Vec::new() })
    }
}

/// Returns whether the gateway of the first member accepts a version 2 with `change` applied.
async fn check_acceptance(
    serving_groups: &'static [GroupId],
    change: impl FnOnce(&mut Configuration),
) -> bool {
    let consortium = (*TestConsortium::new(5).consortium).clone();
    let mut successor = consortium.get_latest().create_successor(TestConsortium::FIRST_EPOCH + 10);
    change(&mut successor);
    let version = TestConsortium::sign_configuration(successor);
    let groups = Arc::new(MockGroups { version, serving_groups, responses: Semaphore::new(0) });

    let data_directory = tempfile::tempdir().unwrap();
    let host = SystemHost::open_directory(data_directory.path()).unwrap();
    let party = Party::Member(TestConsortium::get_member_name(0));
    let store = VersionStore::open_on_host(host.clone(), party, consortium).unwrap();
    let ledger = Ledger::open_on_host(host, store.watch_consortium()).await.unwrap();
    let client = Client::new(groups.clone());
    tokio::select! {
        never = store.follow_groups(&client, &ledger) => match never {},
        _ = groups.responses.acquire_many(2 * serving_groups.len() as u32) => {}
    }
    store.watch_consortium().borrow().get_latest().version == 2
}

#[tokio::test]
async fn gateway_accepts_a_version_only_once_two_groups_serve_it() {
    assert!(!check_acceptance(&[GroupId::C], |_| {}).await);
    assert!(check_acceptance(&[GroupId::A, GroupId::C], |_| {}).await);
}

#[tokio::test]
async fn gateway_refuses_a_new_authority_for_its_own_member_only() {
    for (member_index, is_accepted) in [(0, false), (1, true)] {
        let add_authority = |successor: &mut Configuration| {
            let member = successor.members.get_mut(&TestConsortium::get_member_name(member_index));
            member.unwrap().authorities.push("another authority".to_owned());
        };
        assert_eq!(check_acceptance(&GroupId::ALL, add_authority).await, is_accepted);
    }
}

/// Serves `version` at `address`, and holds every other poll.
struct MockEndpoint {
    version: SignedConfiguration,
    address: String,
}

#[async_trait::async_trait]
impl Transport for MockEndpoint {
    async fn send_request(
        &self,
        peer: &Peer,
        _: Lane,
        _: &'static str,
        _: Message,
    ) -> Result<Message, CallError> {
        tokio::task::yield_now().await;
        if peer.address != self.address {
            std::future::pending::<()>().await;
        }
        Ok(Message { body: encode_value(&Some(&self.version)).into(), attachments: Vec::new() })
    }
}

#[tokio::test]
async fn node_learns_a_version_from_any_endpoint_of_its_group_before_a_poll_ends() {
    let addresses = ["127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"].map(str::to_owned);
    let mut consortium = (*TestConsortium::new(5).consortium).clone();
    let mut second = consortium.get_latest().create_successor(TestConsortium::FIRST_EPOCH + 10);
    second.groups[GroupId::A].endpoints = addresses.to_vec();
    let third = second.create_successor(TestConsortium::FIRST_EPOCH + 20);
    consortium.append_version(TestConsortium::sign_configuration(second)).unwrap();
    let version = TestConsortium::sign_configuration(third);

    for address in addresses {
        let data_directory = tempfile::tempdir().unwrap();
        let host = SystemHost::open_directory(data_directory.path()).unwrap();
        let party = Party::Group(GroupId::A);
        let store = VersionStore::open_on_host(host.clone(), party, consortium.clone()).unwrap();
        let ledger = Ledger::open_on_host(host, store.watch_consortium()).await.unwrap();
        let client = Client::new(Arc::new(MockEndpoint { version: version.clone(), address }));
        let mut changes = store.watch_consortium();
        tokio::select! {
            never = store.follow_groups(&client, &ledger) => match never {},
            _ = timeout(POLL_DURATION, changes.changed()) => {}
        }
        assert_eq!(changes.borrow().get_latest().version, 3);
    }
}
