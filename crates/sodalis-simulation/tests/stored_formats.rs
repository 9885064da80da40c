//! A cluster resumes from the data directories that each release wrote. See `fixtures/README.md`.
//!
//! The disks were copied during an open epoch, whose submissions are in share files and Raft logs. The
//! last one is still in its gateway's outbox. From 0.4.0 on, that epoch has a decided manifest. Virtual
//! time keeps the fixtures from expiring.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Read;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use prometheus_client::registry::Registry;
use sodalis_aggregator::peer_api::DeliverMessages;
use sodalis_gateway::{Gateway, GatewayParameters, SubmissionSettings};
use sodalis_host::Disk;
use sodalis_protocol::ledger::{EpochResult, Status};
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Epoch, GroupId};
use sodalis_simulation::cluster::{Cluster, ClusterShape};
use sodalis_simulation::faults::Fault;
use sodalis_simulation::world::{Machine, World, run_simulation};
use sodalis_submitter::{Inclusion, SubmissionState};
use tokio::sync::watch;
use tokio::time::sleep;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");
/// The time from the open epoch's close to the copy of the disks. Nodes write shares only
/// `STALLED_EVALUATION_DELAY` after the last upload.
const COPY_OFFSET_MILLIS: u64 = 4_500;
/// Enough epochs for each group to take a Raft snapshot and purge its log.
const HISTORY_DURATION: Duration = Duration::from_secs(1_200);
const COMPRESSION_LEVEL: i32 = 19;
/// Lets the compressor find the other copies of a share.
const COMPRESSION_WINDOW_BITS: u32 = 27;

#[test]
fn cluster_resumes_from_the_fixture_of_every_release() {
    let paths = fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path());
    let releases: Vec<_> = paths.filter(|path| path.is_dir()).collect();
    assert!(!releases.is_empty());
    for release in releases {
        println!("resuming from {}", release.display());
        run_simulation(0, async |world| resume_cluster(&world, &release.join("cluster")).await);
    }
}

async fn resume_cluster(world: &World, directory: &Path) {
    let read_text = |name| fs::read_to_string(directory.join(name)).unwrap();
    let consortium: Arc<Consortium> = Arc::new(read_text("consortium.toml").parse().unwrap());
    let expected: Vec<EpochResult> = read_text("results.jsonl")
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect();
    let is_current_release = directory.ends_with(concat!(env!("CARGO_PKG_VERSION"), "/cluster"));
    let open_epoch = expected.last().unwrap().epoch;
    let cluster = Cluster::create_machines(world, ClusterShape::SMALLEST, consortium.clone());
    read_disks(world, &directory.join("disks.tar.zst"));
    let copy_millis = consortium.get_close_millis(open_epoch) + COPY_OFFSET_MILLIS;
    sleep(Duration::from_millis(copy_millis - world.get_unix_millis())).await;

    world.list_machines().iter().for_each(Machine::start_process);
    cluster.wait_for_result(open_epoch + 2).await;

    // Only the last gateway's disk is in the fixture. The others show the nodes' ledgers.
    for gateway in &cluster.gateways {
        let (name, results) = (&gateway.identity.name, cluster.list_results(gateway));
        assert_eq!(results.len(), expected.len() + 2, "{name}");
        for (found, expected) in results.iter().zip(&expected) {
            // Shares of another release cannot be evaluated.
            let is_abandoned = found.epoch == open_epoch && found.status != Status::Published;
            assert!(
                found == expected || (is_abandoned && !is_current_release),
                "{name}: {found:?}"
            );
        }
        assert_eq!(results.last().unwrap().status, Status::Published, "{name}");
    }
    for machine in world.list_machines() {
        let paths = machine.file_system.lock().list_files();
        assert!(!paths.iter().any(|path| path.ends_with(".corrupt")), "{paths:?}");
    }
    check_receipts(cluster.gateways.last().unwrap(), consortium, expected[0].epoch).await;
}

/// Checks that a second gateway on the disk of `machine` reads the receipts of `epoch`.
async fn check_receipts(machine: &Arc<Machine>, consortium: Arc<Consortium>, epoch: Epoch) {
    let process = machine.get_process().unwrap();
    let parameters = GatewayParameters {
        host: process.clone(),
        client: process.create_client(),
        member: machine.identity.name.clone(),
        keyring: watch::channel(TestConsortium::get_keyring(&machine.identity.party)).1,
        consortium: watch::Sender::new(consortium.clone()),
        settings: SubmissionSettings::default(),
        retention: Duration::MAX,
    };
    let gateway =
        Gateway::open_with_parameters(parameters, &mut Registry::default()).await.unwrap();
    let record = gateway.find_submission(epoch).await.unwrap().unwrap();
    assert_eq!(record.get_state(), SubmissionState::Acknowledged);
    assert_eq!(record.inclusion, Some(Inclusion::Included));
    record.receipts.values().for_each(|receipt| receipt.verify_signature(&consortium).unwrap());
}

fn read_disks(world: &World, path: &Path) {
    let machines = world.list_machines();
    let mut archive = tar::Archive::new(zstd::Decoder::new(File::open(path).unwrap()).unwrap());
    for entry in archive.entries().unwrap() {
        let (mut entry, mut contents) = (entry.unwrap(), Vec::new());
        entry.read_to_end(&mut contents).unwrap();
        let path = entry.path().unwrap();
        let (name, path) = path.to_str().unwrap().split_once('/').unwrap();
        let machine = machines.iter().find(|machine| machine.identity.name.as_str() == name);
        let disk = machine.unwrap().get_disk();
        disk.create_directory(path.rsplit_once('/').unwrap_or_default().0).unwrap();
        disk.write_file(path, &[&contents]).unwrap();
    }
}

fn write_disks<'a>(machines: impl Iterator<Item = &'a Arc<Machine>>, path: &Path) {
    let mut encoder = zstd::Encoder::new(File::create(path).unwrap(), COMPRESSION_LEVEL).unwrap();
    encoder.long_distance_matching(true).unwrap();
    encoder.window_log(COMPRESSION_WINDOW_BITS).unwrap();
    let mut archive = tar::Builder::new(encoder);
    for machine in machines {
        let paths = machine.file_system.lock().list_files();
        for path in paths {
            let contents = machine.get_disk().read_file(&path).unwrap();
            let mut header = tar::Header::new_gnu();
            header.set_size(contents.len() as u64);
            header.set_mode(0o600);
            let path = format!("{}/{path}", machine.identity.name);
            archive.append_data(&mut header, path, &contents[..]).unwrap();
        }
    }
    archive.into_inner().unwrap().finish().unwrap();
}

#[test]
#[ignore = "writes this version's fixture, unless it exists"]
fn write_fixture() {
    let directory = Path::new(FIXTURES).join(env!("CARGO_PKG_VERSION")).join("cluster");
    if !directory.exists() {
        fs::create_dir_all(&directory).unwrap();
        run_simulation(0, async |world| record_cluster(&world, &directory).await);
    }
}

async fn record_cluster(world: &World, directory: &Path) {
    let cluster = Cluster::start_machines(world, ClusterShape::SMALLEST);
    let [first_gateway, .., last_gateway] = &cluster.gateways[..] else { unreachable!() };
    sleep(Duration::from_secs(25)).await;
    let outages = (cluster.nodes[GroupId::C].iter())
        .map(|node| Fault::Kill.inject_into(node, Duration::from_secs(40)));
    join_all(outages).await;
    sleep(Duration::from_secs(20)).await;
    // Withheld epochs have no bodies, which keeps the fixture small.
    Fault::Kill.inject_into(first_gateway, HISTORY_DURATION).await;
    sleep(Duration::from_secs(20)).await;

    cluster.sleep_until_offset(-100).await;
    let open_epoch = cluster.get_current_epoch();
    // The epoch stays open without its gates, and the outbox stays full without its receipts.
    world.set_interceptor(|envelope, _| match envelope.method {
        DeliverMessages::METHOD => Duration::from_secs(60),
        _ => Duration::ZERO,
    });
    cluster.sleep_until_offset(1_000).await;
    let isolation = Duration::from_millis(COPY_OFFSET_MILLIS - 1_000);
    Fault::Isolation.inject_into(last_gateway, isolation).await;
    world.set_interceptor(|_, _| Duration::ZERO);
    let nodes = cluster.nodes.iter_by_group().flat_map(|(_, nodes)| nodes);
    write_disks(nodes.chain([last_gateway]), &directory.join("disks.tar.zst"));

    cluster.wait_for_result(open_epoch).await;
    let results = cluster.list_results(last_gateway);
    let statuses: BTreeSet<_> = results.iter().map(|result| result.status.to_string()).collect();
    assert_eq!((statuses.len(), results.last().unwrap().status), (3, Status::Published));
    let lines = results.iter().map(|result| serde_json::to_string(result).unwrap() + "\n");
    fs::write(directory.join("results.jsonl"), lines.collect::<String>()).unwrap();
    let consortium = TestConsortium::new(cluster.shape.member_count).consortium;
    fs::write(directory.join("consortium.toml"), consortium.encode_file()).unwrap();
}
