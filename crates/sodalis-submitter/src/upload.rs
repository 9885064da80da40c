//! Uploads with retries and hedging. Every attempt carries the same bytes.
//!
//! An upload is megabytes, and repeating it adds to the overload that delayed it. So a group gets
//! one submission at a time, and after any delay, shares go only to a node that has just asked for
//! them. See `journal/overload.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use parking_lot::Mutex;
use sodalis_net::{CallError, Client, Peer};
use sodalis_protocol::member_api::{GetReceipt, Submit, SubmitResponse, UploadState};
use sodalis_protocol::submission::{Receipt, SubmissionHeader, find_explicit_component};
use sodalis_protocol::{Consortium, Epoch, GroupId, Party, PerGroup, Signed, Statement};
use sodalis_sketch::SplitShard;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Submission, SubmissionRecord};

const SUBMIT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_ATTEMPTS: usize = 3;
/// While an upload is unanswered, its node is probed. A second upload starts early only if the
/// node is silent, because one to a busy group would add to the congestion.
const PROBE_INTERVAL: Duration = Duration::from_millis(150);
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(300);
/// When a second upload starts although the node answers probes, for example with a stalled disk.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(1200);
/// Added to the hedge delay while the node has the shares and a leader. Its whole group is then
/// probably slow. With the default timing, the hedge still starts 500 ms before the seal deadline.
const RECEIVED_HEDGE_EXTENSION: Duration = Duration::from_millis(800);
/// Bounds how far earlier slow uploads can postpone a hedge.
const MAX_EXPECTED_DURATION: Duration = Duration::from_secs(3);
const RETRY_DELAY_FACTOR: u32 = 4;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_PROBE_RETRY_DELAY: Duration = Duration::from_millis(640);
const MAX_UPLOAD_RETRY_DELAY: Duration = Duration::from_millis(2560);
const FAILURE_COUNT_FOR_WARNING: u32 = 3;

/// The step at which an attempt failed.
enum AttemptError {
    Probe(CallError),
    Upload(CallError),
}

/// The failures of one submission's attempts at one group.
#[derive(Default)]
struct Backoff {
    failed_probe_count: u32,
    failed_upload_count: u32,
}

impl Backoff {
    /// Logs `error`, and returns the delay before the next attempt.
    fn record_failure(&mut self, epoch: Epoch, peer: &Peer, error: AttemptError) -> Duration {
        let (error, failure_count, max_delay) = match error {
            AttemptError::Probe(error) => {
                (error, &mut self.failed_probe_count, MAX_PROBE_RETRY_DELAY)
            }
            AttemptError::Upload(error) => {
                (error, &mut self.failed_upload_count, MAX_UPLOAD_RETRY_DELAY)
            }
        };
        let delay = MIN_RETRY_DELAY * RETRY_DELAY_FACTOR.saturating_pow(*failure_count);
        *failure_count += 1;
        let (epoch, Peer { party, address }, error) = (epoch.0, peer, error.to_string());
        if self.failed_probe_count + self.failed_upload_count == FAILURE_COUNT_FOR_WARNING {
            tracing::warn!(epoch, %party, address, error, "uploads keep failing");
        } else {
            tracing::debug!(epoch, %party, address, error, "upload failed");
        }
        delay.min(max_delay)
    }
}

/// Returns the endpoints that the newest configuration lists for the three groups.
pub fn list_configured_peers(consortium: &Consortium) -> Vec<Peer> {
    let groups = consortium.get_latest().groups.iter_by_group();
    let endpoints = groups.flat_map(|(id, group)| group.endpoints.iter().map(move |e| (id, e)));
    endpoints
        .map(|(id, address)| Peer { party: Party::Group(id), address: address.clone() })
        .collect()
}

/// Takes the parts of one submission. No method blocks.
pub struct UploadSender {
    shards: BTreeMap<usize, SplitShard>,
    submission: oneshot::Sender<(Signed<SubmissionHeader>, BTreeMap<usize, SplitShard>)>,
}

impl UploadSender {
    pub fn send_shard(&mut self, shard_index: usize, shard: SplitShard) {
        self.shards.insert(shard_index, shard);
    }

    pub fn send_header(self, header: Signed<SubmissionHeader>) {
        // An error means that the caller has dropped the stream of receipts.
        let _ = self.submission.send((header, self.shards));
    }
}

#[derive(Clone)]
pub struct Uploader {
    /// Authenticated as the submitting member.
    pub client: Client,
    pub consortium: Arc<Consortium>,
    /// The live nodes of all groups, in the same order for every member.
    pub peers: watch::Receiver<Vec<Peer>>,
    /// A decaying maximum of the duration of each group's successful attempts. The hedging
    /// thresholds rise with it, so that an overloaded group does not get every upload twice.
    expected_durations: Arc<Mutex<PerGroup<Duration>>>,
    /// Held while a submission is uploaded to the group. Waiters are served in order.
    upload_locks: Arc<PerGroup<tokio::sync::Mutex<()>>>,
    overloaded_groups: Arc<Mutex<PerGroup<bool>>>,
}

impl Uploader {
    pub fn new(
        client: Client,
        consortium: Arc<Consortium>,
        peers: watch::Receiver<Vec<Peer>>,
    ) -> Self {
        Self {
            client,
            consortium,
            peers,
            expected_durations: Arc::default(),
            upload_locks: Arc::default(),
            overloaded_groups: Arc::default(),
        }
    }

    /// An overloaded group is asked before each upload, because it may have shed the epoch.
    pub fn set_overloaded(&self, group: GroupId, is_overloaded: bool) {
        self.overloaded_groups.lock()[group] = is_overloaded;
    }

    /// Starts an upload for `epoch`. Polling the stream drives it, and the stream ends when all
    /// groups have answered.
    pub fn start_upload(
        &self,
        epoch: Epoch,
    ) -> (UploadSender, impl Stream<Item = Signed<Receipt>> + Send + use<>) {
        let (sender, receiver) = oneshot::channel();
        let sender = UploadSender { shards: BTreeMap::new(), submission: sender };
        let uploader = self.clone();
        let start_uploads = async move {
            let (header, shards) = receiver.await.ok()?;
            assert_eq!(header.epoch, epoch, "the header belongs to another upload");
            let id = header.compute_digest(&uploader.consortium);
            let components = shards.into_values().map(|shard| shard.blobs).collect();
            let submission = Arc::new(Submission { header, id, components });
            Some(FuturesUnordered::from_iter(GroupId::ALL.map(|group| {
                let (uploader, submission) = (uploader.clone(), submission.clone());
                async move { uploader.upload_to_group(&submission, group).await }
            })))
        };
        let uploads = start_uploads.map(Option::unwrap_or_default).flatten_stream();
        (sender, uploads.filter_map(std::future::ready))
    }

    /// Uploads until all three groups have answered. The caller sets the timeout.
    pub async fn upload_submission(&self, submission: &Submission) -> SubmissionRecord {
        let uploads = GroupId::ALL.map(|group| self.upload_to_group(submission, group));
        let receipts = join_all(uploads).await.into_iter().flatten();
        let receipts = receipts.map(|receipt| (receipt.group, receipt)).collect();
        SubmissionRecord { receipts, ..SubmissionRecord::new(submission) }
    }

    /// Uploads until `group` returns a valid receipt, or `None` because the epoch has expired.
    pub async fn upload_to_group(
        &self,
        submission: &Submission,
        group: GroupId,
    ) -> Option<Signed<Receipt>> {
        let lock = &self.upload_locks[group];
        let is_queued = lock.try_lock().is_err();
        let _guard = lock.lock().await;
        let mut must_probe = is_queued || self.overloaded_groups.lock()[group];
        let mut node_index =
            self.compute_rank(submission, group) + submission.header.epoch.get_path_index();
        let mut busy_peers = Vec::new();
        let mut attempts = FuturesUnordered::new();
        let mut backoff = Backoff::default();
        let mut next_attempt = futures::future::ready(()).boxed();
        loop {
            tokio::select! {
                biased;
                Some((peer, result)) = attempts.next() => {
                    let delay = match result {
                        Ok(receipt) => return receipt,
                        Err(error) => backoff.record_failure(submission.header.epoch, &peer, error),
                    };
                    busy_peers.retain(|busy_peer| *busy_peer != peer);
                    let stall = self.wait_until_stalled(submission, group, busy_peers.clone());
                    next_attempt = join(sleep(delay), stall).map(drop).boxed();
                }
                () = &mut next_attempt => {
                    let Some(peer) = self.select_peer(group, node_index, &busy_peers) else {
                        next_attempt = sleep(PROBE_INTERVAL).boxed();
                        continue;
                    };
                    // A hedge helps only if its node is not as slow as the stalled one.
                    let probe_timeout = must_probe.then(|| {
                        if busy_peers.is_empty() { SUBMIT_TIMEOUT } else { self.get_probe_timeout(group) }
                    });
                    (node_index, must_probe) = (node_index + 1, true);
                    busy_peers.push(peer.clone());
                    next_attempt = self.wait_until_stalled(submission, group, busy_peers.clone()).boxed();
                    attempts.push(async move {
                        let result = self.run_attempt(submission, group, &peer, probe_timeout).await;
                        (peer, result)
                    });
                }
            }
        }
    }

    /// Numbers the members consecutively among those that send `group` their explicit component,
    /// and among those that send it only seeds, so that its nodes receive equal byte counts.
    fn compute_rank(&self, submission: &Submission, group: GroupId) -> usize {
        let (epoch, member) = (submission.header.epoch, &submission.header.member);
        let members = &self.consortium.get_configuration(epoch).members;
        let triple_index = members.range(..member.clone()).count() / 3;
        let mut held_components = [group.get_index(), group.get_next().get_index()];
        held_components.sort_unstable();
        let explicit_component = find_explicit_component(&self.consortium, epoch, member);
        let position = held_components.iter().position(|&held| Some(held) == explicit_component);
        position.map_or(triple_index, |position| 2 * triple_index + position)
    }

    fn select_peer(&self, group: GroupId, node_index: usize, busy_peers: &[Peer]) -> Option<Peer> {
        let peers = self.peers.borrow();
        let mut nodes: Vec<_> = peers.iter().filter(|p| p.party == Party::Group(group)).collect();
        let first_index = node_index.checked_rem(nodes.len())?;
        nodes.rotate_left(first_index);
        let peer = nodes.into_iter().find(|peer| !busy_peers.contains(peer))?;
        (busy_peers.len() < MAX_CONCURRENT_ATTEMPTS).then(|| peer.clone())
    }

    fn get_probe_timeout(&self, group: GroupId) -> Duration {
        MIN_PROBE_TIMEOUT.max(self.expected_durations.lock()[group])
    }

    /// Waits until the newest of the attempts at `busy_peers`, if there is any, needs a hedge. If
    /// the nodes answer probes, only the first attempt gets one.
    async fn wait_until_stalled(
        &self,
        submission: &Submission,
        group: GroupId,
        busy_peers: Vec<Peer>,
    ) {
        let Some(peer) = busy_peers.last() else { return };
        let probe_timeout = self.get_probe_timeout(group) * busy_peers.len() as u32;
        let hedge_delay = match busy_peers.len() {
            1 => MIN_HEDGE_DELAY.max(2 * self.expected_durations.lock()[group]),
            _ => SUBMIT_TIMEOUT,
        };
        let (start_time, mut extension) = (Instant::now(), Duration::ZERO);
        loop {
            let probe = async {
                sleep(PROBE_INTERVAL).await;
                self.probe_node(submission, peer, probe_timeout).await
            };
            extension = match timeout_at(start_time + hedge_delay + extension, probe).await {
                Err(_) | Ok(Err(CallError::Timeout(_) | CallError::Connection(_))) => return,
                Ok(Ok(UploadState::Received { has_leader: true })) => RECEIVED_HEDGE_EXTENSION,
                Ok(_) => Duration::ZERO,
            };
        }
    }

    async fn probe_node(
        &self,
        submission: &Submission,
        peer: &Peer,
        timeout: Duration,
    ) -> Result<UploadState, CallError> {
        let request = GetReceipt { epoch: submission.header.epoch, submission_id: submission.id };
        self.client.call_rpc(peer, &request, timeout).await
    }

    /// Uploads to `peer`. With `probe_timeout`, it is first asked whether it needs the shares.
    async fn run_attempt(
        &self,
        submission: &Submission,
        group: GroupId,
        peer: &Peer,
        probe_timeout: Option<Duration>,
    ) -> Result<Option<Signed<Receipt>>, AttemptError> {
        let state = match probe_timeout {
            Some(timeout) => self.probe_node(submission, peer, timeout).await,
            None => Ok(UploadState::Missing),
        };
        let shares = match state.map_err(AttemptError::Probe)? {
            UploadState::Missing => submission.list_attachments(group),
            UploadState::Received { .. } => Vec::new(),
            UploadState::Answered(response) => {
                return self
                    .check_response(submission, group, response)
                    .map_err(AttemptError::Probe);
            }
        };
        self.submit_to_node(submission, group, peer, shares).await.map_err(AttemptError::Upload)
    }

    async fn submit_to_node(
        &self,
        submission: &Submission,
        group: GroupId,
        peer: &Peer,
        shares: Vec<Bytes>,
    ) -> Result<Option<Signed<Receipt>>, CallError> {
        let (request, start_time) = (Submit { header: submission.header.clone() }, Instant::now());
        let call = self.client.call_with_attachments(peer, &request, shares, SUBMIT_TIMEOUT);
        let receipt = self.check_response(submission, group, call.await?.0)?;
        let expected_duration = &mut self.expected_durations.lock()[group];
        *expected_duration =
            start_time.elapsed().clamp(*expected_duration * 3 / 4, MAX_EXPECTED_DURATION);
        Ok(receipt)
    }

    fn check_response(
        &self,
        submission: &Submission,
        group: GroupId,
        response: SubmitResponse,
    ) -> Result<Option<Signed<Receipt>>, CallError> {
        let SubmitResponse::Receipt(receipt) = response else {
            return Ok(None);
        };
        let expected = Receipt {
            epoch: submission.header.epoch,
            group,
            member: submission.header.member.clone(),
            submission_id: submission.id,
            verdict: receipt.verdict,
        };
        if receipt.statement != expected {
            return Err(CallError::from_invalid_request(
                "the receipt is for another submission or group",
            ));
        }
        receipt.verify_signature(&self.consortium).map_err(CallError::from_invalid_request)?;
        Ok(Some(receipt))
    }
}
