//! Three or four groups of simulated nodes, whose members are driven by the test.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use sodalis_aggregator::{Node, NodeParameters};
use sodalis_consensus::{ReplicaConfig, Timeouts};
use sodalis_ledger::{BodyId, GetBody, decompress_body};
use sodalis_mpc::merge_plaintext;
use sodalis_net::{CallError, Client, Message, Peer, Request, Transport};
use sodalis_protocol::epoch::{GroupState, Placement};
use sodalis_protocol::ledger::Entry;
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::submission::Verdict;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Epoch, GroupId, GroupSet, Name, Party};
use sodalis_simulation::world::{Machine, Process, World, run_simulation};
use sodalis_sketch::{Attributes, Findings, Report, Sketch, build_sketch};
use sodalis_submitter::{Submission, Uploader};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

pub const EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
pub const MEMBER_COUNT: usize = 6;
const TIMEOUT: Duration = Duration::from_secs(30);

/// Sees a node's request before it is sent, and may change it or make it fail.
type Interceptor = dyn FnMut(&Machine, &str, &mut Message) -> Result<(), CallError> + Send;

/// Sees the response of a party to a node, and may change it.
type ResponseInterceptor = dyn FnMut(&Party, &str, &mut Message) + Send;

type StartedNode = (Arc<Process>, Weak<Node>);

#[derive(Clone)]
pub struct Cluster {
    pub world: World,
    pub consortium: Arc<Consortium>,
    nodes: Arc<Mutex<Vec<StartedNode>>>,
    interceptor: Arc<Mutex<Box<Interceptor>>>,
    response_interceptor: Arc<Mutex<Box<ResponseInterceptor>>>,
    registries: Arc<Mutex<BTreeMap<String, Weak<Registry>>>>,
}

struct InterceptedTransport(Arc<Process>, Cluster);

#[async_trait::async_trait]
impl Transport for InterceptedTransport {
    async fn send_request(
        &self,
        peer: &Peer,
        Request { lane, method, message: mut request, deadline }: Request,
    ) -> Result<Message, CallError> {
        if !self.0.exited.is_cancelled() {
            (self.1.interceptor.lock())(&self.0.machine, method, &mut request)?;
        }
        let mut response =
            self.0.send_request(peer, Request { lane, method, message: request, deadline }).await?;
        (self.1.response_interceptor.lock())(&peer.party, method, &mut response);
        Ok(response)
    }
}

/// Runs `test` on groups of `node_count` nodes named `a1`, `a2` and so on, from the upload offset
/// of [`EPOCH`].
pub fn run_cluster_test(seed: u64, node_count: usize, test: impl AsyncFnOnce(Cluster)) {
    run_test_with_voters(seed, node_count, 3, test);
}

pub fn run_test_with_voters(
    seed: u64,
    node_count: usize,
    voter_count: usize,
    test: impl AsyncFnOnce(Cluster),
) {
    run_test_with_groups(seed, GroupSet::THREE, node_count, voter_count, test);
}

/// Like [`run_cluster_test`], on four groups of three nodes. Group d is the spare.
pub fn run_four_group_test(seed: u64, test: impl AsyncFnOnce(Cluster)) {
    run_test_with_groups(seed, GroupSet::FOUR, 3, 3, test);
}

fn run_test_with_groups(
    seed: u64,
    groups: GroupSet,
    node_count: usize,
    voter_count: usize,
    test: impl AsyncFnOnce(Cluster),
) {
    let consortium = TestConsortium::with_groups(groups, MEMBER_COUNT, |_| {}).consortium;
    run_test_with_consortium(seed, consortium, node_count, voter_count, test);
}

pub fn run_test_with_consortium(
    seed: u64,
    consortium: Arc<Consortium>,
    node_count: usize,
    voter_count: usize,
    test: impl AsyncFnOnce(Cluster),
) {
    run_simulation(seed, async |world| {
        let cluster = Cluster {
            world: world.clone(),
            consortium: consortium.clone(),
            nodes: Arc::default(),
            registries: Arc::default(),
            response_interceptor: Arc::new(Mutex::new(Box::new(|_, _, _| {}))),
            interceptor: Arc::new(Mutex::new(Box::new(|_, _, _| Ok(())))),
        };
        for group in consortium.get_groups() {
            for number in 1..=node_count {
                let (name, cluster) = (get_node_name(group, number), cluster.clone());
                let program = move |process| cluster.clone().run_node(process, voter_count);
                world.add_machine(Party::Group(group), name, program).start_process();
            }
        }
        for name in consortium.get_latest().members.keys().cloned() {
            world.add_machine(Party::Member(name.clone()), name, |_| pending()).start_process();
        }
        sleep(Duration::from_millis(10_500)).await;
        test(cluster).await;
    });
}

pub fn get_node_name(group: GroupId, number: usize) -> Name {
    format!("{group}{number}").parse().unwrap()
}

impl Cluster {
    async fn run_node(self, process: Arc<Process>, voter_count: usize) {
        let identity = process.machine.identity.clone();
        let Party::Group(group) = identity.party else { unreachable!() };
        let voters = (1..=voter_count).map(|number| get_node_name(group, number));
        let parameters = NodeParameters {
            host: process.clone(),
            client: Client::new(Arc::new(InterceptedTransport(process.clone(), self.clone()))),
            keyring: watch::channel(TestConsortium::get_keyring(&identity.party)).1,
            consortium: watch::Sender::new(self.consortium.clone()),
            replica: ReplicaConfig {
                party: identity.party,
                name: identity.name,
                address: process.machine.address.clone(),
                voters: voters.map(|name| (name.clone(), World::get_address(&name))).collect(),
                voter_lookup: None,
                timeouts: Timeouts::default(),
            },
            retention: Duration::from_secs(3600),
        };
        let (mut router, mut registry) = (process.create_router(), Registry::default());
        let node = Node::start_services(parameters, &mut router, &mut registry).await;
        let registry = Arc::new(registry);
        let name = process.machine.identity.name.to_string();
        self.registries.lock().insert(name, Arc::downgrade(&registry));
        let node = Arc::new(node.unwrap());
        self.nodes.lock().push((process.clone(), Arc::downgrade(&node)));
        process.serve_requests(router);
        process.exited.cancelled().await;
    }

    pub fn read_metric(&self, node: &str, name: &str) -> String {
        let (mut text, registry) = (String::new(), self.registries.lock()[node].upgrade().unwrap());
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        text.lines().find_map(|line| line.strip_prefix(name)).unwrap().trim().to_owned()
    }

    pub fn set_interceptor(
        &self,
        interceptor: impl FnMut(&Machine, &str, &mut Message) -> Result<(), CallError> + Send + 'static,
    ) {
        *self.interceptor.lock() = Box::new(interceptor);
    }

    pub fn set_response_interceptor(
        &self,
        interceptor: impl FnMut(&Party, &str, &mut Message) + Send + 'static,
    ) {
        *self.response_interceptor.lock() = Box::new(interceptor);
    }

    pub fn get_machine(&self, name: &str) -> Arc<Machine> {
        let mut machines = self.world.list_machines().into_iter();
        machines.find(|machine| machine.identity.name.as_str() == name).unwrap()
    }

    fn list_running_nodes(&self) -> Vec<(Arc<Machine>, Arc<Node>)> {
        let nodes = self.nodes.lock();
        let running = nodes.iter().filter(|(process, _)| !process.exited.is_cancelled());
        running
            .filter_map(|(process, node)| Some((process.machine.clone(), node.upgrade()?)))
            .collect()
    }

    pub fn count_share_files(&self, name: &str) -> usize {
        let paths = self.get_machine(name).file_system.lock().list_files();
        paths.iter().filter(|path| path.starts_with("shares/")).count()
    }

    /// Calls the machine `server` from the machine `client`.
    pub async fn call_machine<R: Rpc>(
        &self,
        client: &str,
        server: &str,
        request: &R,
        attachments: Vec<Bytes>,
    ) -> Result<(R::Response, Vec<Bytes>), CallError> {
        let server = self.get_machine(server);
        let peer = Peer { party: server.identity.party.clone(), address: server.address.clone() };
        let client = self.get_machine(client).get_process().unwrap().create_client();
        client.call_with_attachments(&peer, request, attachments, TIMEOUT).await
    }

    /// Member `index` reports hosts `index` to `index + 11`, which span both IPv4 shards.
    fn build_member_sketch(&self, index: usize, epoch: Epoch) -> Sketch {
        let mut report = Report::default();
        for host in index..index + 12 {
            report.add_host([11, 0, host as u8, 7].into(), 1, Attributes::default());
        }
        build_sketch(&self.consortium.get_configuration(epoch).create_layout(epoch), &report).0
    }

    pub fn create_submission(&self, member_index: usize, epoch: Epoch) -> Submission {
        let member = TestConsortium::get_member_name(member_index);
        let keyring = TestConsortium::get_keyring(&Party::Member(member.clone()));
        let sketch = self.build_member_sketch(member_index, epoch);
        Submission::from_sketch(&self.consortium, &keyring, &member, epoch, &sketch).unwrap()
    }

    pub fn create_submissions(&self) -> Vec<Submission> {
        (0..MEMBER_COUNT).map(|index| self.create_submission(index, EPOCH)).collect()
    }

    pub fn create_uploader(&self, submission: &Submission) -> Uploader {
        let process = self.get_machine(submission.header.member.as_str()).get_process().unwrap();
        Uploader::new(process.create_client(), self.consortium.clone())
    }

    /// Uploads `submission` to `group` alone, and expects its acceptance.
    pub async fn upload_until_accepted(&self, submission: &Submission, group: GroupId) {
        let uploader = self.create_uploader(submission);
        let progress = uploader.upload_to_groups_until_certified(submission, &[group]).await;
        assert!(progress.acceptances.contains_key(&group));
    }

    /// Uploads `submission` to `groups` as its gateway would, until they have answered.
    pub fn start_upload(
        &self,
        submission: &Submission,
        groups: &[GroupId],
    ) -> JoinHandle<Vec<Verdict>> {
        let uploader = self.create_uploader(submission);
        let (sender, receipts) = uploader.start_upload_to_groups(submission.header.epoch, groups);
        sender.send_submission(submission);
        tokio::spawn(receipts.map(|receipt| receipt.verdict).collect())
    }

    /// Starts every member's upload to all groups.
    pub fn start_all_uploads(&self) -> Vec<JoinHandle<Vec<Verdict>>> {
        self.create_submissions()
            .iter()
            .map(|it| self.start_upload(it, &self.consortium.get_groups()))
            .collect()
    }

    /// Uploads each of `submissions` to each of `groups`, and expects acceptances.
    pub async fn submit_all(&self, submissions: &[Submission], groups: &[GroupId]) {
        let uploads = join_all(submissions.iter().map(|it| self.start_upload(it, groups)));
        for verdicts in timeout(TIMEOUT, uploads).await.expect("a receipt is missing") {
            assert_eq!(verdicts.unwrap(), vec![Verdict::Accepted; groups.len()]);
        }
    }

    /// Returns the committed state of `group`.
    pub fn get_state(&self, group: GroupId) -> GroupState {
        let mut nodes = self.list_running_nodes().into_iter();
        nodes
            .find(|(machine, _)| machine.identity.party == Party::Group(group))
            .unwrap()
            .1
            .get_state()
    }

    /// Returns the nodes of `group` in the order in which they take `shard` of [`EPOCH`].
    pub fn rank_nodes(&self, group: GroupId, shard: usize) -> Vec<String> {
        let (state, layout) =
            (self.get_state(group), self.consortium.get_latest().create_layout(EPOCH));
        let placement = Placement::new(group, state.get_roster(group), &layout, EPOCH);
        placement.rank_nodes(shard).iter().map(|node| node.name.to_string()).collect()
    }

    /// Returns the entry of [`EPOCH`] once a node has adopted it.
    pub async fn wait_for_entry(&self) -> Entry {
        let find_entry = || {
            let mut states =
                self.list_running_nodes().into_iter().map(|(_, node)| node.get_state());
            states.find_map(|state| Some(state.get_final_epochs().get(&EPOCH)?.entry.clone()))
        };
        self.world.wait_until(TIMEOUT, || find_entry().is_some()).await;
        find_entry().expect("the epoch is not final")
    }

    /// Checks that [`EPOCH`] is published with the plaintext merge of all members, and returns how
    /// long that took.
    pub async fn expect_correct_result(&self) -> Duration {
        let start = Instant::now();
        let entry = self.wait_for_entry().await;
        let duration = start.elapsed();
        let Some(body_id) = BodyId::from_entry(&entry) else {
            panic!("the epoch was not published: {:?}", entry.get_failure_reason());
        };
        let manifest = entry.outcome.get_manifest().unwrap();
        assert_eq!(manifest.contributors.len(), MEMBER_COUNT);

        let sketches: Vec<_> =
            (0..MEMBER_COUNT).map(|index| self.build_member_sketch(index, EPOCH)).collect();
        let layout = self.consortium.get_configuration(EPOCH).create_layout(EPOCH);
        let expected = merge_plaintext(&layout, &sketches, 3);
        assert_eq!(expected.sources.len(), 13);
        assert_eq!(self.fetch_findings(body_id).await, expected);
        duration
    }

    pub async fn fetch_findings(&self, body_id: BodyId) -> Findings {
        sleep(Duration::from_secs(1)).await;
        let (server, _) = self.list_running_nodes().remove(0);
        let request = GetBody(body_id);
        let response =
            self.call_machine("m01", server.identity.name.as_str(), &request, Vec::new());
        let content = decompress_body(response.await.unwrap().1.remove(0)).unwrap();
        Findings::decode_bytes(&content).unwrap()
    }
}

#[track_caller]
pub fn assert_error_contains<T>(result: Result<T, CallError>, expected: &str) {
    let text = result.err().expect("expected an error").to_string();
    assert!(text.contains(expected), "expected {expected:?} in {text:?}");
}
