//! How a collector learns the configuration versions that list its trusted authorities.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use sodalis_ledger::VersionStore;
use sodalis_net::Client;
use sodalis_protocol::Consortium;
use sodalis_protocol::testing::TestConsortium;
use tempfile::TempDir;
use tokio::time::timeout;

use crate::support::*;

fn extend_history(history: &Consortium) -> Consortium {
    let (keys, latest) =
        (TestConsortium { consortium: history.clone().into() }, history.get_latest());
    (*keys.record_version(latest.create_successor(latest.first_epoch + 20)).consortium).clone()
}

fn install_history(path: &Path, history: &Consortium) {
    std::fs::write(path, history.encode_file()).unwrap();
}

fn open_store(gateway: &TestGateway, path: &Path) -> VersionStore {
    let installed = sodalis_host::parse_file(path, str::parse).unwrap();
    VersionStore::open_on_host(gateway.host.clone(), installed).unwrap()
}

async fn follow_files(store: &VersionStore, path: &Path) -> Infallible {
    tokio::join!(store.follow_installed_file(path), store.store_changes()).0
}

#[tokio::test]
async fn collector_takes_versions_from_its_gateway_and_its_file_and_keeps_them() {
    let (gateway, directory) = (TestGateway::start_gateway(), TempDir::new().unwrap());
    let (path, first) = (directory.path().join("c.toml"), gateway.consortium.borrow().clone());
    install_history(&path, &first);
    let reopen_store = || open_store(&gateway, &path);
    let get_version = |it: &VersionStore| it.watch_consortium().borrow().get_latest().version;
    let (store, (uplink, _task)) = (reopen_store(), gateway.connect_uplink().await);
    let (client, peer) = (Client::new(gateway.link.clone()), get_gateway_peer());

    let change_versions = async {
        let second = extend_history(&first);
        gateway.consortium.send_replace(second.clone().into());
        wait_until("version 2 arrives", || get_version(&store) == 2).await;
        wait_until("a restart keeps version 2", || get_version(&reopen_store()) == 2).await;
        install_history(&path, &extend_history(&second));
        wait_until("version 3 is read", || get_version(&store) == 3).await;
    };
    tokio::select! {
        never = uplink.fetch_versions(&client, &peer, &store) => match never {},
        never = follow_files(&store, &path) => match never {},
        () = change_versions => {}
    }
}

#[tokio::test]
async fn collector_takes_no_version_that_the_ledger_has_not_recorded() {
    let (gateway, directory) = (TestGateway::start_gateway(), TempDir::new().unwrap());
    let (path, first) = (directory.path().join("c.toml"), gateway.consortium.borrow().clone());
    install_history(&path, &first);
    let reopen_store = || open_store(&gateway, &path);
    let get_history = |it: &VersionStore| (**it.watch_consortium().borrow()).clone();
    let (store, (uplink, _task)) = (reopen_store(), gateway.connect_uplink().await);
    let (client, peer) = (Client::new(gateway.link.clone()), get_gateway_peer());
    let rival = first.get_latest().create_successor(first.get_latest().first_epoch + 1);
    let signed = first.create_extension(&[TestConsortium::sign_configuration(rival)]);
    install_history(&path, &signed.unwrap());
    timeout(Duration::from_millis(1_500), follow_files(&store, &path)).await.unwrap_err();
    assert_eq!(get_history(&store), *first);

    let record_version = async {
        let second = extend_history(&first);
        gateway.consortium.send_replace(second.clone().into());
        wait_until("version 2 arrives", || get_history(&store) == second).await;
        wait_until("a restart keeps version 2", || get_history(&reopen_store()) == second).await;
    };
    tokio::select! {
        never = uplink.fetch_versions(&client, &peer, &store) => match never {},
        never = follow_files(&store, &path) => match never {},
        () = record_version => {}
    }
}
