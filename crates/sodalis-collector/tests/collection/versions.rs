//! How a collector learns the configuration versions that list its trusted authorities.

use std::path::Path;
use std::time::Duration;

use sodalis_collector::VersionFollower;
use sodalis_net::Client;
use sodalis_protocol::Consortium;
use sodalis_protocol::testing::TestConsortium;
use tempfile::TempDir;
use tokio::time::timeout;

use crate::support::*;

fn extend_history(history: &Consortium) -> Consortium {
    let (mut extended, latest) = (history.clone(), history.get_latest());
    let successor = latest.create_successor(latest.first_epoch + 10);
    extended.append_version(TestConsortium::sign_configuration(successor)).unwrap();
    extended
}

fn install_history(path: &Path, history: &Consortium) {
    std::fs::write(path, history.encode_file()).unwrap();
}

#[tokio::test]
async fn collector_takes_versions_from_its_gateway_and_its_file_and_keeps_them() {
    let (gateway, directory) = (TestGateway::start_gateway(), TempDir::new().unwrap());
    let (path, first) = (directory.path().join("c.toml"), gateway.consortium.borrow().clone());
    install_history(&path, &first);
    let open_follower =
        || VersionFollower::open_on_host(gateway.host.clone(), path.clone()).unwrap();
    let get_version = |it: &VersionFollower| it.watch_consortium().borrow().get_latest().version;
    let (follower, (uplink, _task)) = (open_follower(), gateway.connect_uplink().await);
    let (client, peer) = (Client::new(gateway.link.clone()), get_gateway_peer());

    let change_versions = async {
        let second = extend_history(&first);
        gateway.consortium.send_replace(second.clone().into());
        wait_until("version 2 arrives", || get_version(&follower) == 2).await;
        wait_until("a restart keeps version 2", || get_version(&open_follower()) == 2).await;
        install_history(&path, &extend_history(&second));
        wait_until("version 3 is read", || get_version(&follower) == 3).await;
    };
    tokio::select! {
        never = uplink.fetch_versions(&client, &peer, &follower) => match never {},
        never = follower.follow_files() => match never {},
        () = change_versions => {}
    }
}

/// A known issue: a collector has no ledger, so it cannot verify the entry that refuses a version.
#[tokio::test]
#[should_panic(expected = "the collector keeps the refused version")]
async fn collector_withdraws_a_version_with_its_gateway() {
    let (gateway, directory) = (TestGateway::start_gateway(), TempDir::new().unwrap());
    let (path, first) = (directory.path().join("c.toml"), gateway.consortium.borrow().clone());
    install_history(&path, &first);
    let follower = VersionFollower::open_on_host(gateway.host.clone(), path).unwrap();
    let mut history = follower.watch_consortium();
    let (uplink, _task) = gateway.connect_uplink().await;
    let (client, peer) = (Client::new(gateway.link.clone()), get_gateway_peer());

    let withdraw_version = async {
        gateway.consortium.send_replace(extend_history(&first).into());
        wait_until("version 2 arrives", || history.borrow().get_latest().version == 2).await;
        gateway.consortium.send_replace(first.clone());
        let withdrawal = history.wait_for(|history| *history == first);
        let is_withdrawn = timeout(Duration::from_secs(2), withdrawal).await.is_ok();
        assert!(is_withdrawn, "the collector keeps the refused version");
    };
    tokio::select! {
        never = uplink.fetch_versions(&client, &peer, &follower) => match never {},
        () = withdraw_version => {}
    }
}
