//! Delivers a submission to the three groups, shard by shard, and collects their receipts.
//!
//! The groups are independent: one slow group delays neither the gateway nor another group.

mod driver;
mod state;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use sodalis_net::{Client, Peer};
use sodalis_protocol::epoch::Roster;
use sodalis_protocol::member_api::{Submit, UploadShard};
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::submission::{Receipt, SubmissionHeader};
use sodalis_protocol::{Consortium, Epoch, GroupId, GroupSet, Party, PerGroup, Signed};
use sodalis_sketch::SplitShard;
use tokio::sync::{mpsc, watch};

use crate::{Submission, SubmissionRecord};
use driver::{Input, UploadDriver};

/// Returns the three groups' endpoints in every version that is not cancelled.
pub fn list_configured_peers(consortium: &Consortium) -> Vec<Peer> {
    list_current_peers(consortium, consortium.get_genesis().next_epoch)
}

/// Returns the three groups' endpoints in `epoch` and later.
pub fn list_current_peers(consortium: &Consortium, epoch: Epoch) -> Vec<Peer> {
    let list_peers = |group| {
        let endpoints = consortium.list_endpoints(group, epoch).into_iter();
        endpoints.map(move |address| Peer { party: Party::Group(group), address })
    };
    GroupSet::THREE.into_iter().flat_map(list_peers).collect()
}

#[derive(Clone)]
pub struct Uploader {
    /// Authenticated as the submitting member.
    pub client: Client,
    pub consortium: Arc<Consortium>,
    /// The roster that each group reported last. Without one, shards wait for the header's poll.
    rosters: Arc<Mutex<PerGroup<Arc<Roster>>>>,
    /// Whether no group that gets more than seeds had the last submission's shards in good time.
    was_slow: Arc<AtomicBool>,
    /// Whether the other group had to wait for its seeds.
    were_seeds_slow: Arc<AtomicBool>,
}

/// Hands the parts of one submission to its upload. No method blocks.
pub struct UploadSender(Vec<mpsc::UnboundedSender<Input>>);

impl UploadSender {
    pub fn send_shard(&mut self, index: usize, shard: SplitShard) {
        self.send_input(Input::Shard(index, Arc::new(shard)));
    }

    /// Completes the submission. Without this call, the shards are delivered and never accepted.
    pub fn send_header(self, header: Signed<SubmissionHeader>) {
        self.send_input(Input::Header(Arc::new(header)));
    }

    /// Sends all shards of `submission`, and its header.
    pub fn send_submission(mut self, submission: &Submission) {
        for index in 0..submission.components.len() {
            self.send_shard(index, submission.get_shard(index));
        }
        self.send_header(submission.header.clone());
    }

    fn send_input(&self, input: Input) {
        // A group's upload may have ended already.
        self.0.iter().for_each(|sender| drop(sender.send(input.clone())));
    }
}

impl Uploader {
    pub fn new(client: Client, consortium: Arc<Consortium>) -> Self {
        Self {
            client,
            consortium,
            rosters: Arc::default(),
            was_slow: Arc::default(),
            were_seeds_slow: Arc::default(),
        }
    }

    /// Routes later shards by `roster`, which must be well formed, and connects to its live nodes.
    pub fn set_roster(&self, group: GroupId, roster: Arc<Roster>) {
        for node in roster.list_live_nodes() {
            let peer = Peer { party: Party::Group(group), address: node.address.clone() };
            self.client.prepare_connection(&peer, UploadShard::LANE);
            self.client.prepare_connection(&peer, Submit::LANE);
        }
        self.rosters.lock()[group] = roster;
    }

    /// Starts an upload for `epoch`. Polling the stream drives it, and the stream ends when all
    /// groups have answered. The caller sets the timeout.
    pub fn start_upload(
        &self,
        epoch: Epoch,
    ) -> (UploadSender, impl Stream<Item = Signed<Receipt>> + Send + use<>) {
        self.start_upload_to_groups(epoch, &GroupSet::THREE)
    }

    /// Like [`Self::start_upload`], to `groups` only.
    pub fn start_upload_to_groups(
        &self,
        epoch: Epoch,
        groups: &[GroupId],
    ) -> (UploadSender, impl Stream<Item = Signed<Receipt>> + Send + use<>) {
        let layout = Arc::new(self.consortium.get_configuration(epoch).create_layout(epoch));
        let delivery = watch::Sender::new(groups.len() < GroupSet::THREE.len());
        let start_driver = |&group| {
            let (sender, inputs) = mpsc::unbounded_channel();
            let driver =
                UploadDriver::new(self.clone(), group, epoch, layout.clone(), delivery.clone());
            (sender, driver.run_upload(inputs))
        };
        let (senders, uploads): (_, FuturesUnordered<_>) = groups.iter().map(start_driver).unzip();
        (UploadSender(senders), uploads.filter_map(std::future::ready))
    }

    /// Uploads until all three groups have answered. The caller sets the timeout.
    pub async fn upload_submission(&self, submission: &Submission) -> SubmissionRecord {
        self.upload_to_groups(submission, &GroupSet::THREE).await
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
