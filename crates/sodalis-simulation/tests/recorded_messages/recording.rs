//! Collects a message for each field and variant that occurs in a few scenarios.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use sodalis_aggregator::{ChangeNodes, FoundGroup, ListDegradedPaths, ProposeCheckpoint};
use sodalis_collector::link::PushCounts;
use sodalis_collector::{CollectorHealth, ListenerHealth};
use sodalis_detect::Counter;
use sodalis_flow::{ExporterHealth, FlowRecord, Rejections};
use sodalis_net::catalog::TreeDecoder;
use sodalis_protocol::config::{Approvals, ListApprovingMembers, ListProposals};
use sodalis_protocol::epoch::GetTimeline;
use sodalis_protocol::release::{KnownReleases, ListReleases, Release, ReportRelease};
use sodalis_protocol::rpc::{Rpc, encode_message};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Epoch, GroupId, GroupSet};
use sodalis_simulation::cluster::configuration_change::run_configuration_change;
use sodalis_simulation::cluster::group_faults::{GROUP_LOSSES, run_group_faults, run_maintenance};
use sodalis_simulation::cluster::scenarios::{self, start_cluster};
use sodalis_simulation::faults::Fault;
use sodalis_simulation::run_seeds;
use sodalis_simulation::world::World;
use tokio::time::sleep;

use super::trees::{collect_paths, convert_tree, find_bytes};
use super::{
    COLLECTOR_COUNTS, COLLECTOR_STATE, RAFT_RECORDS, RAFT_STATE, RecordedMessage, format_kind,
};

const SCENARIO_COUNT: u64 = 8;
/// Enough epochs for a group to purge its log, so that an empty node gets a snapshot.
const SNAPSHOT_DURATION: Duration = Duration::from_secs(400);

struct Recorder {
    decoders: BTreeMap<String, TreeDecoder>,
    /// The paths that the messages so far have shown, and those messages.
    recorded: Mutex<(BTreeSet<String>, Vec<RecordedMessage>)>,
}

impl Recorder {
    fn add_message(&self, kind: &str, bytes: &[u8]) {
        let decoded = self.decoders[kind](bytes).unwrap();
        let (tree, mut paths) = (convert_tree(&decoded), BTreeSet::new());
        collect_paths(&tree, kind, &mut paths);
        let mut recorded = self.recorded.lock();
        if !paths.is_subset(&recorded.0) {
            recorded.0.extend(paths);
            recorded.1.push(RecordedMessage { kind: kind.to_owned(), tree, bytes: bytes.to_vec() });
        }
        drop(recorded);
        let (name, nested_kind, offset) = match kind.split(".v").next().unwrap() {
            "raft.append" => ("Normal", RAFT_RECORDS, 0),
            "raft.install_snapshot" => ("state", RAFT_STATE, 0),
            "intake.heartbeat" => ("state", COLLECTOR_STATE, 2),
            _ => return,
        };
        for nested in find_bytes(&decoded, name) {
            // A padded message starts with its length.
            let length = nested[..offset]
                .try_into()
                .map_or(nested.len(), |it| u16::from_le_bytes(it).into());
            self.add_message(nested_kind, &nested[offset..][..length]);
        }
    }

    fn add_call<R: Rpc>(&self, request: R, response: R::Response) {
        self.add_message(&format_kind(R::METHOD, false), &encode_message(&request));
        self.add_message(&format_kind(R::METHOD, true), &encode_message(&response));
    }
}

pub fn record_messages(decoders: &BTreeMap<String, TreeDecoder>) -> Vec<RecordedMessage> {
    let recorder = Arc::new(Recorder { decoders: decoders.clone(), recorded: Mutex::default() });
    let reports = run_seeds(0..SCENARIO_COUNT, async |world| {
        let recorder = recorder.clone();
        world.set_groups(GroupSet::FOUR);
        world.set_interceptor(move |envelope, message| {
            recorder
                .add_message(&format_kind(envelope.method, envelope.is_response), &message.body);
            Duration::ZERO
        });
        match world.get_seed() {
            0 => run_operator_commands(world).await,
            1 => run_configuration_change(world).await,
            2 => run_group_faults(world, GROUP_LOSSES).await,
            3 => run_maintenance(world).await,
            4 => scenarios::run_gateway_faults(world).await,
            5 => scenarios::run_partitions(world).await,
            6 => scenarios::run_outage(world, Duration::from_secs(60)).await,
            _ => run_recovery(world).await,
        }
    });
    assert!(reports.iter().all(|report| !report.violations.contains(&"panic".to_owned())));
    let release = Release::get_own();
    recorder.add_call(ReportRelease { release }, ());
    let members = [(TestConsortium::get_member_name(0), release)].into();
    recorder.add_call(ListReleases, KnownReleases { node: release, members });
    recorder.add_message(COLLECTOR_COUNTS, &encode_message(&create_counts()));
    let mut messages = std::mem::take(&mut recorder.recorded.lock().1);
    messages.sort_by(|left, right| left.kind.cmp(&right.kind));
    messages
}

/// Also makes a node install a snapshot.
async fn run_operator_commands(world: World) {
    let cluster = start_cluster(&world).await;
    sleep(SNAPSHOT_DURATION).await;
    Fault::EmptyDisk.inject_into(&cluster.nodes[GroupId::B][1], Duration::from_secs(15)).await;
    sleep(Duration::from_secs(30)).await;
    for group in GroupSet::FOUR {
        cluster.call_as_operator(group, GetTimeline).await.unwrap();
    }
    let group = GroupId::A;
    let voters = cluster.nodes[group].iter().take(3).map(|node| node.identity.name.clone());
    cluster.call_as_operator(group, ChangeNodes::SetVoters(voters.collect())).await.unwrap();
    cluster.call_as_operator(group, FoundGroup).await.ok();
    cluster.call_as_operator(group, ListDegradedPaths).await.unwrap();
    cluster.call_as_operator(group, ListProposals::default()).await.unwrap();
    let approvals = Approvals::from_history(&TestConsortium::new(5).consortium);
    cluster.call_as_operator(group, ListApprovingMembers(approvals)).await.unwrap();
}

async fn run_recovery(world: World) {
    let cluster = start_cluster(&world).await;
    sleep(Duration::from_secs(40)).await;
    let nodes = cluster.nodes.iter_values().flatten();
    join_all(nodes.map(|node| Fault::EmptyDisk.inject_into(node, Duration::from_secs(30)))).await;
    cluster.recover_ledger(&GroupSet::FOUR, ProposeCheckpoint::default()).await;
    sleep(Duration::from_secs(30)).await;
}

/// A frame's payload is a part of a stream, so this message is not taken from a scenario.
fn create_counts() -> PushCounts {
    let space = ["10.0.0.0/16".parse().unwrap()];
    let mut counter = Counter::new(&space, &space);
    counter.add_records(&[FlowRecord {
        src_addr: [11, 0, 0, 1].into(),
        dst_addr: [10, 0, 0, 1].into(),
        protocol: Some(6),
        tcp_flags: Some(2),
        ..FlowRecord::EMPTY
    }]);
    let listener = ListenerHealth {
        address: ([0; 4], 2055).into(),
        requested_buffer_bytes: 2,
        granted_buffer_bytes: 1,
        kernel_drops: Some(3),
        rejections: Rejections { datagrams: 4, last_source: Some([192, 0, 2, 9].into()) },
        forward_failures: 5,
        exporters: vec![ExporterHealth::new([192, 0, 2, 1].into())],
        other_exporters: Some(Default::default()),
    };
    let release = Some(Release::get_own());
    let mut message = PushCounts::default();
    message.batches.push((Epoch(7), counter.take_counts()));
    message.health =
        Some(CollectorHealth { listeners: vec![listener], release, ..Default::default() });
    message
}
