//! One real gateway, and three groups of three mock nodes that record its uploads.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use sodalis_gateway::{Gateway, GatewayParameters, ReportSource, SubmissionSettings};
use sodalis_host::{Disk, Host, Job};
use sodalis_intake::ClosedEpoch;
use sodalis_ledger::Ledger;
use sodalis_net::CallError;
use sodalis_protocol::epoch::Abstain;
use sodalis_protocol::epoch::{Roster, RosterNode};
use sodalis_protocol::ledger::{Contributors, Manifest, Outcome};
use sodalis_protocol::member_api::{
    Announce, GetGroupStatus, GroupStatus, Submit, SubmitResponse, UploadShards, UploadedShard,
    split_attachments,
};
use sodalis_protocol::rpc::encode_message;
use sodalis_protocol::submission::{Receipt, Verdict, compute_share_context};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Digest, Epoch, Gap, GroupId, GroupSet, Loss, Name, Party, Triple};
use sodalis_simulation::world::{Machine, Process, World};
use sodalis_sketch::{Attributes, Report};
use sodalis_submitter::SubmissionRecord;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::sleep;

pub const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
/// The last slot, in which the header leaves, plus the network's delay.
pub const ON_TIME_MILLIS: Range<i64> = 240..275;
pub const LATE_SLOT_MILLIS: Range<i64> = 1166..1190;

#[derive(Clone, Debug)]
pub struct Upload {
    pub epoch: Epoch,
    pub group: GroupId,
    pub node: Name,
    /// The arrival, in milliseconds after the close.
    pub offset_millis: i64,
    pub submission_id: Digest,
    pub gap: Option<Gap>,
    pub components: Vec<Bytes>,
    pub descriptors: Vec<sodalis_sketch::ShardDescriptor>,
}

#[derive(Clone)]
pub struct ReceivedShard {
    pub group: GroupId,
    pub id: Digest,
    /// The arrival, in milliseconds after the close.
    pub offset_millis: i64,
    pub epoch: Epoch,
    pub index: usize,
    pub descriptor: sodalis_sketch::ShardDescriptor,
    pub blobs: Vec<Bytes>,
}

/// What the size and the recipient of one `UploadShards` request show.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UploadCall {
    pub node: Name,
    pub shard_indexes: Vec<usize>,
    pub body_length: usize,
    pub attachment_lengths: Vec<usize>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Behavior {
    Answer(Verdict),
    /// Accepts after this time.
    Delay(Duration),
    /// Signs an acceptance with another group's key.
    Forge,
    /// Takes shards, and never answers a header.
    Stall,
    /// No longer retains the epoch's verdicts.
    Expire,
    /// Answers each header by demanding all shards again, under a new roster that also lists
    /// nodes of the other groups.
    Redirect,
    /// Answers neither shards nor headers.
    HoldShards,
}

/// What the mocks do, and what they have seen.
#[derive(Default)]
pub struct State {
    /// By node name, or by group name for all its nodes. The default is to accept.
    pub behaviors: BTreeMap<&'static str, Behavior>,
    pub epoch_to_announce: Option<Epoch>,
    /// The time that the close of an epoch takes. The default is zero.
    pub report_delays: BTreeMap<Epoch, Duration>,
    /// The number of hosts in each report besides [`get_reported_host`].
    pub extra_host_count: u16,
    pub losses: BTreeSet<Loss>,
    /// Replaces the gateway's compute runtime.
    pub compute_runtime: Option<Handle>,
    /// The node that its group's roster lists as dead.
    pub dead_node: Option<&'static str>,
    /// Each unfinished blocking job of the gateway holds a reference.
    pub job_reference: Arc<()>,
    pub shards: Vec<ReceivedShard>,
    pub upload_calls: Vec<UploadCall>,
    /// One for each header that arrived, with the shards that it commits to.
    pub uploads: Vec<Upload>,
    pub announcements: Vec<(GroupId, Epoch)>,
    /// Each with its arrival, in milliseconds after the close.
    pub abstentions: Vec<(Epoch, u64)>,
    pub ledgers: Vec<Ledger>,
    /// The epochs whose outcomes the gateway has given its detector.
    pub outcome_epochs: Vec<Epoch>,
    gateway: Option<Arc<Gateway>>,
}

struct GatewayHost {
    process: Arc<Process>,
    compute_runtime: Option<Handle>,
    job_reference: Arc<()>,
}

impl Host for GatewayHost {
    fn get_disk(&self) -> Arc<dyn Disk> {
        self.process.get_disk()
    }

    fn get_unix_millis(&self) -> u64 {
        self.process.get_unix_millis()
    }

    fn generate_public_random(&self) -> u64 {
        self.process.generate_public_random()
    }

    fn get_compute_runtime(&self) -> Handle {
        self.compute_runtime.clone().unwrap_or_else(Handle::current)
    }

    fn spawn_blocking(&self, job: Job) {
        let reference = self.job_reference.clone();
        self.process.spawn_blocking(Box::new(move || {
            job();
            drop(reference);
        }));
    }
}

pub struct Fixture {
    world: World,
    pub keys: TestConsortium,
    pub state: Mutex<State>,
}

/// Returns the host that the gateway's member reports in `epoch`, and in no neighbouring epoch.
pub fn get_reported_host(epoch: Epoch) -> IpAddr {
    [11, 0, epoch.0 as u8, 1].into()
}

#[async_trait::async_trait]
impl ReportSource for Fixture {
    async fn close_epoch(&self, epoch: Epoch) -> ClosedEpoch {
        let delay = self.state.lock().report_delays.get(&epoch).copied().unwrap_or_default();
        sleep(delay).await;
        let mut report = Report::default();
        report.add_host(get_reported_host(epoch), 5, Attributes::default());
        for [high, low] in (0..self.state.lock().extra_host_count).map(u16::to_be_bytes) {
            report.add_host([12, high, low, 1].into(), 5, Attributes::default());
        }
        ClosedEpoch { losses: self.state.lock().losses.clone(), ..report.into() }
    }

    fn record_outcome(&self, epoch: Epoch, _: bool) {
        self.state.lock().outcome_epochs.push(epoch);
    }
}

impl Fixture {
    /// Starts all machines at the start of `FIRST_EPOCH`. `configure` runs before that.
    pub fn start_servers(world: &World, configure: impl FnOnce(&Self)) -> Arc<Self> {
        Self::start_with_keys(world, TestConsortium::new(5), configure)
    }

    pub fn start_with_keys(
        world: &World,
        keys: TestConsortium,
        configure: impl FnOnce(&Self),
    ) -> Arc<Self> {
        let fixture = Arc::new(Self { world: world.clone(), keys, state: Mutex::default() });
        for group in GroupSet::THREE {
            for name in list_node_names(group) {
                let fixture = fixture.clone();
                world.add_machine(Party::Group(group), name, move |process| {
                    fixture.clone().run_node(process, group)
                });
            }
        }
        let (member, shared) = (TestConsortium::get_member_name(0), fixture.clone());
        world.add_machine(Party::Member(member.clone()), member, move |process| {
            shared.clone().run_gateway(process)
        });
        configure(&fixture);
        world.list_machines().iter().for_each(Machine::start_process);
        fixture
    }

    pub fn get_machine(&self, name: &str) -> Arc<Machine> {
        let mut machines = self.world.list_machines().into_iter();
        machines.find(|machine| machine.identity.name.as_str() == name).unwrap()
    }

    pub fn get_gateway(&self) -> Arc<Gateway> {
        self.state.lock().gateway.clone().unwrap()
    }

    pub async fn get_record(&self, epoch: Epoch) -> SubmissionRecord {
        self.get_gateway().find_submission(epoch).await.unwrap().expect("no submission")
    }

    pub fn list_uploads(&self, epoch: Epoch) -> Vec<Upload> {
        self.state.lock().uploads.iter().filter(|upload| upload.epoch == epoch).cloned().collect()
    }

    /// Asserts that each group received one upload for `epoch`, within `expected` after its close.
    #[track_caller]
    pub fn assert_uploaded_at(&self, epoch: Epoch, expected: Range<i64>) {
        let offsets: Vec<_> = self.list_uploads(epoch).iter().map(|u| u.offset_millis).collect();
        assert!(
            offsets.len() == 3 && offsets.iter().all(|offset| expected.contains(offset)),
            "epoch {epoch}: expected 3 uploads at {expected:?} ms, got {offsets:?}"
        );
    }

    /// Asserts that each group received no header for `epoch`, and an abstention within `expected`.
    #[track_caller]
    pub fn assert_abstained_at(&self, epoch: Epoch, expected: Range<u64>) {
        let abstentions = self.state.lock().abstentions.clone().into_iter();
        let offsets: Vec<_> =
            abstentions.filter(|a| a.0 == epoch).map(|(_, offset)| offset).collect();
        assert!(
            offsets.len() == 3 && offsets.iter().all(|offset| expected.contains(offset)),
            "epoch {epoch}: expected 3 abstentions at {expected:?} ms, got {offsets:?}"
        );
        assert_eq!(self.list_uploads(epoch).len(), 0, "epoch={epoch}");
    }

    pub fn has_shares(&self, epoch: Epoch) -> bool {
        self.has_outbox_file(epoch, "shares")
    }

    pub fn has_outbox_file(&self, epoch: Epoch, extension: &str) -> bool {
        let files = self.get_machine("m01").file_system.lock().list_files();
        files.contains(&format!("outbox-v1/{epoch}.{extension}"))
    }

    /// Sleeps until `offset_millis` after the close of `epoch`, in true time.
    pub async fn sleep_until(&self, epoch: Epoch, offset_millis: u64) {
        let unix_millis = self.keys.consortium.get_close_millis(epoch) + offset_millis;
        sleep(Duration::from_millis(unix_millis - self.world.get_unix_millis())).await;
    }

    /// Finalizes the next epoch on all nodes, with the gateway's member as its only contributor
    /// if `submission_id` is given.
    pub async fn finalize_epoch(&self, submission_id: Option<Digest>) {
        let ledgers = self.state.lock().ledgers.clone();
        let head = ledgers[0].get_head();
        let contributors: Contributors =
            submission_id.map(|id| (TestConsortium::get_member_name(0), id)).into_iter().collect();
        let manifest =
            Manifest { contributors, ..(*self.keys.create_manifest(head.next_epoch)).clone() };
        let entry = self.keys.create_entry(head, Outcome::Withheld { manifest: manifest.into() });
        for ledger in ledgers {
            ledger.append_entries(vec![entry.clone()]).await.unwrap();
        }
    }

    async fn run_gateway(self: Arc<Self>, process: Arc<Process>) {
        let identity = process.machine.identity.clone();
        let compute_runtime = self.state.lock().compute_runtime.clone();
        let job_reference = self.state.lock().job_reference.clone();
        let parameters = GatewayParameters {
            client: process.create_client(),
            host: Arc::new(GatewayHost { process, compute_runtime, job_reference }),
            member: identity.name,
            keyring: watch::channel(TestConsortium::get_keyring(&identity.party)).1,
            consortium: watch::Sender::new(self.keys.consortium.clone()),
            settings: SubmissionSettings::default(),
            retention: Duration::from_secs(86_400),
        };
        let gateway =
            Gateway::open_with_parameters(parameters, &mut Registry::default()).await.unwrap();
        self.state.lock().gateway = Some(gateway.clone());
        gateway.run_tasks(self).await;
    }

    async fn run_node(self: Arc<Self>, process: Arc<Process>, group: GroupId) {
        let consortium = watch::Sender::new(self.keys.consortium.clone());
        let ledger = Ledger::open_on_host(process.clone(), consortium).await.unwrap();
        let mut router = process.create_router();
        ledger.add_routes(&mut router);
        self.state.lock().ledgers.push(ledger);
        let node = (self, process.machine.clone(), group);
        router.add_route(&node, async |(fixture, machine, group), _, _: GetGroupStatus| {
            Ok(fixture.create_status(&machine, group))
        });
        router.add_route(&node, async |(fixture, _, group), _, request: Announce| {
            fixture.state.lock().announcements.push((group, request.epoch));
            Ok(())
        });
        router.add_route(&node, async |(fixture, ..), _, Abstain(abstention)| {
            let consortium = &fixture.keys.consortium;
            abstention.verify_signature(consortium).unwrap();
            let offset_millis =
                fixture.world.get_unix_millis() - consortium.get_close_millis(abstention.epoch);
            fixture.state.lock().abstentions.push((abstention.epoch, offset_millis));
            Ok(())
        });
        router.add_route_with_attachments(
            &node,
            async |(fixture, machine, group), caller, request: UploadShards, blobs| {
                fixture.state.lock().upload_calls.push(UploadCall {
                    node: machine.identity.name.clone(),
                    shard_indexes: request.shards.iter().map(|shard| shard.index).collect(),
                    body_length: encode_message(&request).len(),
                    attachment_lengths: blobs.iter().map(Bytes::len).collect(),
                });
                let UploadShards { epoch, shards, .. } = request;
                let context = compute_share_context(&fixture.keys.consortium, epoch, &caller.name);
                let holders = vec![machine.identity.name.clone(); shards.len()];
                let blob_lists =
                    split_attachments(&blobs, shards.len()).unwrap().map(<[_]>::to_vec);
                for (UploadedShard { index, descriptor }, blobs) in
                    shards.into_iter().zip(blob_lists)
                {
                    let id = Digest(descriptor.compute_id(&context, index));
                    let offset_millis = fixture.get_offset_millis(epoch);
                    let shard =
                        ReceivedShard { group, id, offset_millis, epoch, index, descriptor, blobs };
                    fixture.state.lock().shards.push(shard);
                }
                if fixture.find_behavior(&machine, group) == Some(Behavior::HoldShards) {
                    std::future::pending::<()>().await;
                }
                Ok((holders, Vec::new()))
            },
        );
        router.add_route(&node, async |(fixture, machine, group), _, request| {
            fixture.answer_upload(&machine, group, request).await
        });
        process.serve_requests(router);
    }

    fn find_behavior(&self, machine: &Machine, group: GroupId) -> Option<Behavior> {
        let names = [machine.identity.name.to_string(), group.to_string()];
        names.iter().find_map(|name| self.state.lock().behaviors.get(name.as_str()).copied())
    }

    /// Returns a roster whose nodes have the addresses of one node of each group.
    fn create_false_roster(&self, group: GroupId, generation: u64) -> Roster {
        let mut roster = Roster { generation, ..self.create_roster(group) };
        let owners = GroupSet::THREE.into_iter().cycle().skip(generation as usize % 3);
        for (node, owner) in roster.nodes.iter_mut().zip(owners) {
            node.address = self.create_roster(owner).nodes.remove(0).address;
        }
        roster
    }

    fn get_offset_millis(&self, epoch: Epoch) -> i64 {
        self.world.get_unix_millis() as i64 - self.keys.consortium.get_close_millis(epoch) as i64
    }

    fn create_roster(&self, group: GroupId) -> Roster {
        let dead_node = self.state.lock().dead_node;
        let nodes = list_node_names(group).map(|name| RosterNode {
            slow_resource: None,
            address: World::get_address(&name),
            live_since: (dead_node != Some(name.as_str())).then_some(Epoch(0)),
            name,
            is_voter: true,
        });
        let generation = 1 + u64::from(dead_node.is_some());
        Roster { generation, nodes: nodes.collect(), ..Roster::default() }
    }

    fn create_status(&self, machine: &Machine, group: GroupId) -> GroupStatus {
        let clock_offset_millis = machine.conditions.borrow().clock_offset_millis;
        let head = self.state.lock().ledgers[0].get_head();
        GroupStatus {
            unix_millis: self.world.get_unix_millis().saturating_add_signed(clock_offset_millis),
            error_millis: [0; 2],
            is_time_confirmed: true,
            roster: self.create_roster(group),
            leader: list_node_names(group).next(),
            head,
            configuration_version: 1,
            liveness: Default::default(),
            silent_groups: Default::default(),
            is_fenced: false,
            overload_allowance_millis: 0,
            epoch_to_announce: self.state.lock().epoch_to_announce,
        }
    }

    async fn answer_upload(
        &self,
        machine: &Machine,
        group: GroupId,
        Submit { header, roster_generation, .. }: Submit,
    ) -> Result<SubmitResponse, CallError> {
        let roster = self.create_roster(group);
        if roster.generation > roster_generation {
            let roster = Some(roster.into());
            return Ok(SubmitResponse::Pending {
                missing_shards: [].into(),
                roster,
                acceptance: None,
                is_certified: false,
            });
        }
        let (consortium, node) = (&self.keys.consortium, machine.identity.name.clone());
        let (epoch, submission_id) = (header.epoch, header.validate_header(consortium).unwrap());
        let offset_millis = self.get_offset_millis(epoch);
        let find_shard = |id: &Digest| {
            self.state.lock().shards.iter().rfind(|it| (it.group, it.id) == (group, *id)).cloned()
        };
        let shards: Vec<_> = loop {
            match header.shard_ids.iter().map(find_shard).collect() {
                Some(shards) => break shards,
                None => sleep(Duration::from_millis(1)).await,
            }
        };
        self.state.lock().uploads.push(Upload {
            epoch,
            group,
            node,
            offset_millis,
            submission_id,
            gap: header.gap,
            components: shards.iter().flat_map(|shard| shard.blobs.clone()).collect(),
            descriptors: shards.iter().map(|shard| shard.descriptor.clone()).collect(),
        });
        let behavior = self.find_behavior(machine, group);
        let (verdict, signer) = match behavior.unwrap_or(Behavior::Answer(Verdict::Accepted)) {
            Behavior::Answer(verdict) => (verdict, group),
            Behavior::Delay(duration) => {
                sleep(duration).await;
                (Verdict::Accepted, group)
            }
            Behavior::Forge => (Verdict::Accepted, Triple::ABC.get_peers(group)[0]),
            Behavior::Expire => return Ok(SubmitResponse::Expired),
            Behavior::Redirect => {
                let roster = Some(self.create_false_roster(group, roster_generation + 1).into());
                let missing_shards = (0..shards.len()).collect();
                return Ok(SubmitResponse::Pending {
                    missing_shards,
                    roster,
                    acceptance: None,
                    is_certified: false,
                });
            }
            Behavior::Stall | Behavior::HoldShards => std::future::pending().await,
        };
        let member = header.member.clone();
        let receipt = Receipt { epoch, group: signer, member, submission_id, verdict };
        let keyring = TestConsortium::get_keyring(&Party::Group(signer));
        let mut receipt = keyring.sign_statement(receipt, consortium).unwrap();
        receipt.statement.group = group;
        Ok(SubmitResponse::Receipt(receipt))
    }
}

fn list_node_names(group: GroupId) -> impl Iterator<Item = Name> {
    (1..=3).map(move |number| format!("{group}{number}").parse().unwrap())
}
