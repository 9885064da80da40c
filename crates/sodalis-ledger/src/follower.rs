//! Fills a ledger from peers, with one independent long poll per group, so that no single node or
//! group can delay an entry.

use std::convert::Infallible;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use bytes::Bytes;
use futures::future::select_all;
use parking_lot::Mutex;
use sodalis_net::timeouts::{
    ENTRY_RESPONSE_TIMEOUT, MAX_ENTRY_POLL_DURATION, MAX_RETRY_DELAY, MIN_ENTRY_POLL_DURATION,
    MIN_RETRY_DELAY,
};
use sodalis_net::{CallError, Client, Peer};
use sodalis_protocol::{Epoch, GroupId, GroupSet, Name, Party, PerGroup};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::ledger::GapPolicy;
use crate::service::{MAX_ATTACHED_BYTES, count_content_bytes};
use crate::survey::ResultPart;
use crate::{BodyId, BodyOffer, EntryBatch, GetEntries, Ledger, LedgerError};

/// A peer without news for this many polls may be cut off from its group, and is replaced.
const MAX_EMPTY_POLL_COUNT: u32 = 8;

pub(crate) struct Follower {
    pub ledger: Ledger,
    pub client: Client,
    pub peers: watch::Receiver<Vec<Peer>>,
    /// The member whose gateway this is.
    pub member: Option<Name>,
    /// A backup's polls do not wait; see [`GetEntries::wait_millis`].
    pub is_backup: bool,
    /// Determines this follower's order of the peers.
    ranking_seed: u64,
    pub claims: watch::Sender<PerGroup<GroupClaims>>,
    /// The last head at which a peer's entries left a gap, and when that first happened.
    stalled_head: Mutex<Option<(Epoch, Instant)>>,
    /// The first older body whose download failed and that is still missing, and when it failed.
    pub stalled_body: Mutex<Option<(BodyId, Instant)>>,
}

/// What a group has said about its ledger. None of it is verified.
#[derive(Default)]
pub(crate) struct GroupClaims {
    /// The newest body that was too large to attach.
    pub offer: Option<LargeBodyOffer>,
    /// The epoch of the [`PollBody`](crate::PollBody) whose answer from the group is pending.
    pub polled_epoch: Option<Epoch>,
}

pub(crate) struct LargeBodyOffer {
    pub id: BodyId,
    pub size: u64,
}

#[derive(Debug, thiserror::Error)]
enum PollError {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error("the peer's ledger ends before epoch {0}")]
    Lagging(Epoch),
    #[error("the live nodes have changed, and another peer is selected")]
    Replaced,
}

impl PollError {
    /// Such a response may have been expensive to decode, so the next poll is delayed.
    fn is_invalid_response(&self) -> bool {
        matches!(
            self,
            Self::Call(CallError::Invalid(_) | CallError::Misbehaved(_)) | Self::Ledger(_)
        )
    }
}

impl Ledger {
    /// Fetches and verifies every entry after the head, and every missing body, from `peers`,
    /// which are nodes of the aggregator groups.
    ///
    /// It skips epochs only if no peer has them, and returns to them if one does later.
    pub async fn follow_peers(
        &self,
        client: Client,
        peers: watch::Receiver<Vec<Peer>>,
    ) -> Infallible {
        self.follow_peers_for_member(None, client, peers).await
    }

    /// [`Self::follow_peers`] for a gateway. The positions of the members spread their downloads
    /// of a large body evenly over all nodes.
    pub async fn follow_peers_for_member(
        &self,
        member: Option<Name>,
        client: Client,
        peers: watch::Receiver<Vec<Peer>>,
    ) -> Infallible {
        Follower::new(self, member, client, peers).run_tasks().await
    }
}

impl Follower {
    pub fn new(
        ledger: &Ledger,
        member: Option<Name>,
        client: Client,
        peers: watch::Receiver<Vec<Peer>>,
    ) -> Self {
        Self {
            ledger: ledger.clone(),
            client,
            peers,
            member,
            is_backup: false,
            ranking_seed: ledger.host.generate_public_random(),
            claims: watch::Sender::default(),
            stalled_head: Mutex::default(),
            stalled_body: Mutex::default(),
        }
    }

    pub async fn run_tasks(&self) -> Infallible {
        let polls = GroupSet::FOUR.into_iter().map(|group| Box::pin(self.follow_group(group)));
        tokio::select! {
            biased;
            (never, ..) = select_all(polls) => never,
            never = self.fetch_missing_bodies() => never,
            never = self.ledger.save_continuously() => never,
            never = self.backfill_periodically() => never,
            never = self.restore_lost_results(), if self.member.is_some() => never,
        }
    }

    /// Returns the peer of `group` at `index`, modulo the number of its peers.
    pub(crate) fn select_peer(&self, group: GroupId, index: u64) -> Option<Peer> {
        self.select_among(&self.peers.borrow(), group, index)
    }

    /// Rendezvous hashing spreads the followers over all nodes, and moves few when the nodes change.
    fn select_among(&self, peers: &[Peer], group: GroupId, index: u64) -> Option<Peer> {
        let mut ranking: Vec<_> =
            peers.iter().filter(|peer| peer.party == Party::Group(group)).collect();
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        ranking.sort_by_cached_key(|peer| hasher.hash_one((self.ranking_seed, &peer.address)));
        Some(ranking[index.checked_rem(ranking.len() as u64)? as usize].clone())
    }

    async fn follow_group(&self, group: GroupId) -> Infallible {
        let mut peer_index = 0;
        let mut backoff = self.client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        loop {
            // A version may add the group later.
            let has_nodes =
                |peers: &Vec<Peer>| peers.iter().any(|it| it.party == Party::Group(group));
            drop(self.peers.clone().wait_for(has_nodes).await);
            let mut empty_poll_count = 0;
            while empty_poll_count < MAX_EMPTY_POLL_COUNT
                && let Some(peer) = self.select_peer(group, peer_index)
            {
                let result = self.poll_peer(group, &peer, peer_index).await;
                let has_answered = matches!(result, Ok(_) | Err(PollError::Lagging(_)));
                self.ledger.set_group_level(group, has_answered.then_some(result.is_ok()));
                match result {
                    Ok(true) => {
                        empty_poll_count = 0;
                        backoff.reset_delay();
                    }
                    Ok(false) => {
                        empty_poll_count += 1;
                        sleep(if self.is_backup { MAX_RETRY_DELAY } else { MIN_RETRY_DELAY }).await;
                    }
                    Err(PollError::Replaced) => {}
                    Err(error) => {
                        report_poll_error(&peer, &error);
                        if error.is_invalid_response() {
                            sleep(MAX_RETRY_DELAY).await;
                        }
                        break;
                    }
                }
            }
            peer_index += 1;
            backoff.wait_before_retry().await;
        }
    }

    /// Returns whether the peer delivered entries, and the head has advanced.
    async fn poll_peer(
        &self,
        group: GroupId,
        peer: &Peer,
        peer_index: u64,
    ) -> Result<bool, PollError> {
        let first_epoch = self.ledger.get_head().next_epoch;
        let duration = self.compute_poll_duration(first_epoch);
        let wait_millis = if self.is_backup { 0 } else { duration.as_millis() as u64 };
        let request = GetEntries { first_epoch, wait_millis };
        let timeout = duration + ENTRY_RESPONSE_TIMEOUT;
        let mut peers = self.peers.clone();
        let is_replaced =
            |peers: &Vec<Peer>| self.select_among(peers, group, peer_index).as_ref() != Some(peer);
        let replacement = async { peers.wait_for(is_replaced).await.is_ok() };
        let (batch, attachments) = tokio::select! {
            biased;
            response = self.client.call_with_attachments(peer, &request, vec![], timeout) => {
                response?
            }
            true = replacement => return Err(PollError::Replaced),
        };
        let Some((first_entry, _)) = batch.entries.first() else {
            let is_lagging = batch.next_epoch < first_epoch;
            return if is_lagging { Err(PollError::Lagging(first_epoch)) } else { Ok(false) };
        };
        if first_entry.epoch < first_epoch {
            return Err(CallError::from_invalid_request(format!(
                "an entry precedes epoch {first_epoch}"
            ))
            .into());
        }
        // Attached bodies are hashed outside the time budget of their sender.
        let content_bytes =
            attachments.iter().map(count_content_bytes).fold(0, usize::saturating_add);
        if content_bytes > MAX_ATTACHED_BYTES {
            return Err(CallError::Misbehaved(format!(
                "attached bodies of {content_bytes} bytes exceed the limit of {MAX_ATTACHED_BYTES}"
            ))
            .into());
        }
        let gap_policy = self.choose_gap_policy(first_entry.epoch).await;
        self.record_offer(group, &batch);
        self.import_batch(batch, attachments, gap_policy).await?;
        Ok(self.ledger.get_head().next_epoch > first_epoch)
    }

    /// A wrong wall clock costs only extra polls, or a later change to another peer.
    fn compute_poll_duration(&self, epoch: Epoch) -> Duration {
        (self.compute_time_until_close(epoch) + MIN_ENTRY_POLL_DURATION)
            .min(MAX_ENTRY_POLL_DURATION)
    }

    pub(crate) fn compute_time_until_close(&self, epoch: Epoch) -> Duration {
        let close_millis = self.ledger.storage.consortium.borrow().get_close_millis(epoch);
        Duration::from_millis(close_millis.saturating_sub(self.ledger.host.get_unix_millis()))
    }

    /// Decides whether a batch that starts with the epoch `received` may skip those before it.
    async fn choose_gap_policy(&self, received: Epoch) -> GapPolicy {
        let expected = self.ledger.get_head().next_epoch;
        if received <= expected || self.ledger.get_contradiction().is_some() {
            return GapPolicy::Reject;
        }
        let stall_duration = {
            let mut stalled_head = self.stalled_head.lock();
            stalled_head.take_if(|(epoch, _)| *epoch != expected);
            stalled_head.get_or_insert((expected, Instant::now())).1.elapsed()
        };
        let survey = self.survey_peers(ResultPart::Entry, expected).await;
        if survey.find_unavailable_end(self.ledger.get_groups(), stall_duration) < received
            || self.ledger.get_head().next_epoch != expected
        {
            return GapPolicy::Reject;
        }
        tracing::warn!("no group retains the epochs from {expected} until {received}");
        self.ledger.request_backfill();
        GapPolicy::Allow
    }

    fn record_offer(&self, group: GroupId, batch: &EntryBatch) {
        if let Some((entry, BodyOffer::Available(size))) = batch.entries.last()
            && let Some(id) = BodyId::from_entry(entry)
        {
            let offer = LargeBodyOffer { id, size: *size };
            self.claims.send_modify(|claims| claims[group].offer = Some(offer));
        }
    }

    async fn import_batch(
        &self,
        batch: EntryBatch,
        attachments: Vec<Bytes>,
        gap_policy: GapPolicy,
    ) -> Result<(), LedgerError> {
        let attached = batch.entries.iter().filter(|(_, offer)| *offer == BodyOffer::Attached);
        let attached_ids = attached.filter_map(|(entry, _)| BodyId::from_entry(entry));
        let mut bodies: Vec<_> = attached_ids.zip(attachments).collect();
        let mut entries: Vec<_> = batch.entries.into_iter().map(|(entry, _)| entry).collect();
        // Another group's poll has usually delivered the same.
        entries.retain(|entry| entry.epoch >= self.ledger.get_head().next_epoch);
        bodies.retain(|(id, _)| !self.ledger.storage.bodies.index.borrow().is_available(*id));
        if entries.is_empty() && bodies.is_empty() {
            return Ok(());
        }
        self.ledger
            .run_job(move |storage| storage.import_results(entries, bodies, gap_policy))
            .await
    }
}

fn report_poll_error(peer: &Peer, error: &PollError) {
    let (party, address) = (&peer.party, &peer.address);
    match error {
        PollError::Ledger(LedgerError::Gap { .. })
        | PollError::Call(_)
        | PollError::Lagging(_)
        | PollError::Replaced => tracing::debug!(%party, address, %error, "ledger poll failed"),
        PollError::Ledger(_) => tracing::warn!(%party, address, %error, "cannot append entries"),
    }
}
