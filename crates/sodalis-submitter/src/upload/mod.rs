//! Delivers a submission to the groups, shard by shard, and collects their receipts.
//!
//! The three primaries get the shares, and each returns a signed acceptance. A fourth group, the
//! spare, gets the shares only if a primary is unreachable or its acceptance is late. Every group
//! gets the certificate of the acceptances. One slow group delays neither the gateway nor the
//! transfer to another group.

mod driver;
mod progress;
mod state;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use sodalis_net::{Client, Peer, RateLimiter};
use sodalis_protocol::epoch::Roster;
use sodalis_protocol::liveness::find_second_highest;
use sodalis_protocol::member_api::{Submit, UploadShards};
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::submission::{Receipt, SubmissionHeader};
use sodalis_protocol::{Consortium, Epoch, GroupId, GroupSet, Party, PerGroup, Signed, Triple};
use sodalis_sketch::SplitShard;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::{Submission, SubmissionRecord};
use driver::{Input, UploadDriver};
pub use progress::UploadProgress;

/// Returns the groups' endpoints in every version that is not cancelled.
pub fn list_configured_peers(consortium: &Consortium) -> Vec<Peer> {
    list_current_peers(consortium, consortium.get_genesis().next_epoch)
}

/// Returns the groups' endpoints in `epoch` and later.
pub fn list_current_peers(consortium: &Consortium, epoch: Epoch) -> Vec<Peer> {
    let list_peers = |group| {
        let endpoints = consortium.list_endpoints(group, epoch).into_iter();
        endpoints.map(move |address| Peer { party: Party::Group(group), address })
    };
    consortium.list_groups_from(epoch).into_iter().flat_map(list_peers).collect()
}

#[derive(Clone)]
pub struct Uploader {
    /// Authenticated as the submitting member.
    pub client: Client,
    pub consortium: Arc<Consortium>,
    /// The roster that each group reported last. Without one, shards wait for the header's poll.
    rosters: Arc<Mutex<PerGroup<Arc<Roster>>>>,
    /// For each group, the polls of all uploads that are past their seal deadline.
    overdue_poll_budgets: Arc<Mutex<BTreeMap<GroupId, RateLimiter>>>,
    spare: Arc<Mutex<Option<GroupId>>>,
    unreachable_groups: watch::Sender<GroupSet>,
}

/// Hands the parts of one submission to its upload. No method blocks.
pub struct UploadSender {
    inputs: Vec<mpsc::UnboundedSender<Input>>,
    progress: watch::Receiver<UploadProgress>,
}

impl UploadSender {
    /// Takes `shards` with their indexes. Those for one node share a call, which has no other shards.
    pub fn send_shards(&mut self, shards: impl IntoIterator<Item = (usize, SplitShard)>) {
        let shards = shards.into_iter().map(|(index, shard)| (index, Arc::new(shard)));
        self.send_input(Input::Shards(shards.collect()));
    }

    /// Completes the submission. Without this call, the shards are delivered and never accepted.
    pub fn send_header(self, header: Signed<SubmissionHeader>) {
        self.send_input(Input::Header(Arc::new(header)));
    }

    /// Sends all shards of `submission`, and its header.
    pub fn send_submission(mut self, submission: &Submission) {
        self.send_shards((0..submission.components.len()).map(|it| (it, submission.get_shard(it))));
        self.send_header(submission.header.clone());
    }

    pub fn watch_progress(&self) -> watch::Receiver<UploadProgress> {
        self.progress.clone()
    }

    fn send_input(&self, input: Input) {
        // A group's upload may have ended already.
        self.inputs.iter().for_each(|sender| drop(sender.send(input.clone())));
    }
}

impl Uploader {
    pub fn new(client: Client, consortium: Arc<Consortium>) -> Self {
        Self {
            client,
            consortium,
            rosters: Arc::default(),
            overdue_poll_budgets: Arc::default(),
            spare: Arc::default(),
            unreachable_groups: watch::Sender::default(),
        }
    }

    /// Routes later shards by `roster`, which must be well formed, and connects to its live nodes.
    pub fn set_roster(&self, group: GroupId, roster: Arc<Roster>) {
        for node in roster.list_live_nodes() {
            let peer = Peer { party: Party::Group(group), address: node.address.clone() };
            self.client.prepare_connection(&peer, UploadShards::LANE);
            self.client.prepare_connection(&peer, Submit::LANE);
        }
        self.rosters.lock()[group] = roster;
    }

    /// Sets the spare of later uploads. With `None`, the groups `a`, `b` and `c` are the primaries.
    pub fn set_spare(&self, spare: Option<GroupId>) {
        *self.spare.lock() = spare;
    }

    /// While a primary is unreachable, every upload without a certificate also goes to the spare.
    pub fn set_reachable(&self, group: GroupId, is_reachable: bool) {
        self.unreachable_groups.send_if_modified(|groups| {
            let new_groups = if is_reachable { groups.without(group) } else { groups.with(group) };
            std::mem::replace(groups, new_groups) != new_groups
        });
    }

    /// Returns the groups that get the shares of an upload for `epoch` that starts now.
    pub fn get_primaries(&self, epoch: Epoch) -> Triple {
        let spare = *self.spare.lock();
        let mut triples = self.get_groups(epoch).list_triples();
        triples.find(|triple| Some(triple.get_excluded()) == spare).unwrap_or(Triple::ABC)
    }

    /// Returns the median of the live nodes of the primaries of `epoch`, which no single group can choose.
    pub fn count_primary_nodes(&self, epoch: Epoch) -> usize {
        let (groups, rosters) = (self.get_primaries(epoch).get_groups(), self.rosters.lock());
        let mut counts = groups.map(|group| rosters[group].list_live_nodes().count());
        counts.sort();
        counts[1]
    }

    /// Returns the overload allowance that two groups of `epoch` report, which no single group can choose.
    fn get_common_overload_allowance(&self, epoch: Epoch) -> Duration {
        let groups = self.get_groups(epoch).into_iter();
        find_second_highest(groups.map(|it| self.client.get_overload_allowance(it)))
            .unwrap_or_default()
    }

    fn get_groups(&self, epoch: Epoch) -> GroupSet {
        self.consortium.get_configuration(epoch).get_groups()
    }

    /// Starts an upload for `epoch`. Polling the stream drives it, and the stream ends when all
    /// groups have answered. The caller sets the timeout.
    pub fn start_upload(
        &self,
        epoch: Epoch,
    ) -> (UploadSender, impl Stream<Item = Signed<Receipt>> + Send + use<>) {
        self.start_drivers(epoch, &self.get_groups(epoch), &watch::Sender::default())
    }

    /// Like [`Self::start_upload`], to `groups` only. The others count as unreachable.
    pub fn start_upload_to_groups(
        &self,
        epoch: Epoch,
        groups: &[GroupId],
    ) -> (UploadSender, impl Stream<Item = Signed<Receipt>> + Send + use<>) {
        self.start_drivers(epoch, groups, &watch::Sender::default())
    }

    fn start_drivers(
        &self,
        epoch: Epoch,
        groups: &[GroupId],
        progress: &watch::Sender<UploadProgress>,
    ) -> (UploadSender, impl Stream<Item = Signed<Receipt>> + Send + use<>) {
        let layout = Arc::new(self.consortium.get_configuration(epoch).create_layout(epoch));
        let primaries = self.get_primaries(epoch);
        if primaries.get_groups().iter().any(|it| !groups.contains(it)) {
            progress.send_modify(|progress| progress.schedule_spare_upload(Instant::now()));
        }
        let start_driver = |&group| {
            let (sender, inputs) = mpsc::unbounded_channel();
            let driver = UploadDriver::new(
                self.clone(),
                group,
                epoch,
                layout.clone(),
                primaries,
                progress.clone(),
            );
            (sender, driver.run_upload(inputs))
        };
        let (senders, uploads): (_, FuturesUnordered<_>) = groups.iter().map(start_driver).unzip();
        let sender = UploadSender { inputs: senders, progress: progress.subscribe() };
        (sender, uploads.filter_map(std::future::ready))
    }

    /// Uploads until every group has committed the certificate, or has given its final answer.
    ///
    /// A caller that advances a logical clock waits for this, because receipts follow the seal. The
    /// caller sets the timeout.
    pub async fn upload_until_certified(&self, submission: &Submission) -> UploadProgress {
        let groups = self.get_groups(submission.header.epoch);
        self.upload_to_groups_until_certified(submission, &groups).await
    }

    /// Like [`Self::upload_until_certified`], to `groups` only. If they are too few for a
    /// certificate, it waits for their acceptances.
    pub async fn upload_to_groups_until_certified(
        &self,
        submission: &Submission,
        groups: &[GroupId],
    ) -> UploadProgress {
        let epoch = submission.header.epoch;
        let (progress, mut changes) = watch::channel(UploadProgress::default());
        let (sender, receipts) = self.start_drivers(epoch, groups, &progress);
        sender.send_submission(submission);
        let quorum = self.consortium.get_configuration(epoch).get_quorums().acceptance;
        let groups = groups.iter().copied().collect();
        tokio::select! {
            biased;
            _ = changes.wait_for(|progress| progress.is_settled(groups, quorum)) => {}
            _ = receipts.count() => {}
        }
        progress.borrow().clone()
    }

    /// Uploads until all groups have answered. The caller sets the timeout.
    pub async fn upload_submission(&self, submission: &Submission) -> SubmissionRecord {
        self.upload_to_groups(submission, &self.get_groups(submission.header.epoch)).await
    }

    /// Like [`Self::upload_submission`], to `groups` only.
    pub async fn upload_to_groups(
        &self,
        submission: &Submission,
        groups: &[GroupId],
    ) -> SubmissionRecord {
        let (sender, receipts) = self.start_upload_to_groups(submission.header.epoch, groups);
        sender.send_submission(submission);
        let receipts = receipts.map(|receipt| (receipt.group, receipt)).collect().await;
        SubmissionRecord { receipts, ..SubmissionRecord::new(submission) }
    }
}
