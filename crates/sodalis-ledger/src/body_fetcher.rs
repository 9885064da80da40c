//! Downloads the bodies that did not arrive with their entries, from one peer at a time unless
//! that peer fails or is slow. A gateway asks for the next body before its epoch is final.

use std::convert::Infallible;
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use sodalis_net::timeouts::{
    BODY_OFFER_TIMEOUT, BODY_POLL_LEAD_TIME, MAX_ENTRY_POLL_DURATION, MIN_HEDGE_DELAY,
    OLD_BODY_TIMEOUT, RECENT_BODY_TIMEOUT, compute_transfer_allowance,
};
use sodalis_net::{CallError, Client, Peer};
use sodalis_protocol::rpc::Rpc;
use sodalis_protocol::{Epoch, Party, PerGroup};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};

use crate::bodies::BodyIndex;
use crate::compression::hash_content_in_chunks;
use crate::follower::{Follower, GroupClaims};
use crate::survey::{ResultPart, Survey};
use crate::{BodyId, GetBody, PollBody};

/// Bodies this close to the head are fetched independently of the backfill of older ones.
const RECENT_EPOCH_COUNT: u64 = 3;
/// Bounds the effect of a false size on the delays that follow from it.
const MAX_OFFERED_BYTES: u64 = 16 << 20;
/// A node waits for as long as its own group needs to send it a body at this rate.
const BROADCAST_BYTES_PER_MILLISECOND: u64 = 20_000;

/// Every missing body is in one queue, and each queue has its own download.
#[derive(Clone, Copy, PartialEq)]
enum Queue {
    Recent,
    /// The older bodies for which a reader waits.
    Awaited,
    Backlog,
}

impl Follower {
    pub(crate) async fn fetch_missing_bodies(&self) -> Infallible {
        tokio::select! {
            biased;
            never = self.poll_next_bodies(), if self.member.is_some() => never,
            never = self.sweep_bodies(Queue::Recent, Duration::from_millis(100)) => never,
            never = self.sweep_bodies(Queue::Awaited, Duration::from_millis(100)) => never,
            never = self.sweep_bodies(Queue::Backlog, Duration::from_secs(1)) => never,
        }
    }

    /// Makes one attempt an epoch. [`Self::sweep_bodies`] makes the others.
    async fn poll_next_bodies(&self) -> Infallible {
        let mut index = self.ledger.storage.bodies.index.subscribe();
        loop {
            let epoch = self.ledger.get_head().next_epoch;
            let is_complete = |index: &BodyIndex| {
                index.next_epoch > epoch
                    && index.find_reference(epoch).is_none_or(|id| !index.missing.contains(&id))
            };
            let next_entry = self.ledger.wait_for_epoch(epoch + 1);
            let verified = tokio::select! {
                biased;
                () = async { drop(index.wait_for(is_complete).await) } => None,
                () = next_entry => None,
                verified = self.poll_body(epoch) => verified,
            };
            if let Some((id, body)) = verified {
                self.publish_download(id, body).await;
            }
            self.claims.send_modify(|claims| {
                claims.get_groups().into_iter().for_each(|group| claims[group].polled_epoch = None);
            });
            self.ledger.wait_for_epoch(epoch).await;
        }
    }

    async fn poll_body(&self, epoch: Epoch) -> Option<(BodyId, Bytes)> {
        sleep(self.compute_time_until_close(epoch).saturating_sub(BODY_POLL_LEAD_TIME)).await;
        let peer = self.list_body_sources(epoch, 0).into_iter().next()?;
        let Party::Group(group) = peer.party else { return None };
        self.claims.send_modify(|claims| claims[group].polled_epoch = Some(epoch));
        let (request, timeout) =
            (PollBody { epoch }, MAX_ENTRY_POLL_DURATION + RECENT_BODY_TIMEOUT);
        let response = self.client.call_with_attachments(&peer, &request, vec![], timeout).await;
        let body = response.ok()?.1.pop()?;
        self.ledger.wait_for_epoch(epoch).await;
        let id = self.ledger.storage.bodies.index.borrow().find_reference(epoch)?;
        Some((id, verify_body(&self.client, &peer.party, id, body).await.ok()?))
    }

    /// Like [`Self::store_download`], but with write-behind it never waits for the disk. If an old
    /// `body` is evicted from the cache before it is written, the backlog downloads it again.
    async fn publish_download(&self, id: BodyId, body: Bytes) -> bool {
        if !self.ledger.storage.is_write_behind() {
            return self.store_download(id, body).await;
        }
        self.ledger.storage.save_later(vec![(id, body)]);
        true
    }

    /// Returns `false` if writing `body` has failed.
    pub(crate) async fn store_download(&self, id: BodyId, body: Bytes) -> bool {
        let storage = &self.ledger.storage;
        // An older body would be evicted from the cache before it is written.
        if storage.is_write_behind()
            && id.epoch >= get_first_recent_epoch(&storage.bodies.index.borrow())
        {
            storage.save_later(vec![(id, body)]);
            return true;
        }
        let write = self.ledger.run_job(move |storage| storage.write_bodies(&[(id, body)]));
        let log_error =
            |error: &_| tracing::warn!(epoch = id.epoch.0, %error, "cannot store a result body");
        write.await.inspect_err(log_error).is_ok()
    }

    /// Cycles through the missing bodies of `queue`, so that one that no peer delivers does not
    /// block the others.
    async fn sweep_bodies(&self, queue: Queue, retry_delay: Duration) -> Infallible {
        let mut index = self.ledger.storage.bodies.index.subscribe();
        let (mut cursor, mut failure_count) = (None, 0);
        loop {
            let mut next_id = None;
            let search = index.wait_for(|index| {
                next_id = find_missing_body(index, queue, cursor)
                    .or_else(|| find_missing_body(index, queue, None));
                next_id.is_some()
            });
            drop(search.await);
            let Some(id) = next_id else { continue };
            cursor = next_id;
            let arrival =
                async { drop(index.wait_for(|index| !index.missing.contains(&id)).await) };
            let download = async {
                match self.download_body(id, queue, failure_count).await {
                    None if queue != Queue::Recent => self.find_or_expire_body(id).await,
                    body => body,
                }
            };
            let body = tokio::select! {
                biased;
                () = arrival => continue,
                body = download => body,
            };
            let Some(body) = body else {
                failure_count += 1;
                if self.ledger.storage.bodies.index.borrow().missing.contains(&id) {
                    sleep(retry_delay).await;
                }
                continue;
            };
            let is_successful = match queue {
                Queue::Backlog => self.store_download(id, body).await,
                Queue::Recent | Queue::Awaited => self.publish_download(id, body).await,
            };
            // On a full disk, the backlog would be downloaded and evicted without end.
            if !is_successful && queue != Queue::Awaited {
                sleep(retry_delay).await;
            }
        }
    }

    /// Downloads a body from whichever peer has it. If none has, it expires together with the
    /// following ones that no peer has.
    async fn find_or_expire_body(&self, id: BodyId) -> Option<Bytes> {
        let index = &self.ledger.storage.bodies.index;
        let stall_duration = {
            let mut stalled_body = self.stalled_body.lock();
            stalled_body.take_if(|(stalled_id, _)| !index.borrow().missing.contains(stalled_id));
            stalled_body.get_or_insert((id, Instant::now())).1.elapsed()
        };
        let survey = self.survey_peers(ResultPart::Body, id.epoch).await;
        if let Some(body) = self.download_offered_body(id, &survey).await {
            return Some(body);
        }
        let first_recent_epoch = get_first_recent_epoch(&index.borrow());
        let epochs = id.epoch
            ..survey
                .find_unavailable_end(self.ledger.get_groups(), stall_duration)
                .min(first_recent_epoch);
        let mut expired_count = 0;
        if !epochs.is_empty() {
            index.send_modify(|index| expired_count = index.expire_bodies(epochs.clone()));
            tracing::warn!(
                "no group retains the findings of {expired_count} epochs from {} until {}",
                epochs.start,
                epochs.end
            );
        }
        None
    }

    pub(crate) async fn download_offered_body(&self, id: BodyId, survey: &Survey) -> Option<Bytes> {
        let offers = survey.list_offers().into_iter().filter(|(epoch, _)| *epoch == id.epoch);
        let sources = Vec::from_iter(offers.map(|(_, peer)| peer.clone()));
        self.request_from_any(&sources, id, 0, OLD_BODY_TIMEOUT).await
    }

    /// Asks each group at most once.
    async fn download_body(&self, id: BodyId, queue: Queue, failure_count: usize) -> Option<Bytes> {
        let mut sources = self.list_body_sources(id.epoch, failure_count);
        if queue == Queue::Recent {
            let (mut claims, first) = (self.claims.subscribe(), sources.first()?);
            let offer = claims.wait_for(|claims| find_offered_size(claims, first, id).is_some());
            drop(timeout(BODY_OFFER_TIMEOUT, offer).await);
        }
        let find_size = |peer: &Peer| find_offered_size(&self.claims.borrow(), peer, id);
        sources.sort_by_key(|peer| find_size(peer).is_none());
        let size = sources.iter().filter_map(find_size).min().unwrap_or(0).min(MAX_OFFERED_BYTES);
        if self.member.is_none() {
            sleep(Duration::from_millis(size / BROADCAST_BYTES_PER_MILLISECOND)).await;
        }
        // The poll is the first attempt, if its group has the body.
        if let Party::Group(group) = sources.first()?.party {
            let mut claims = self.claims.subscribe();
            let answer = claims.wait_for(|claims| claims[group].polled_epoch != Some(id.epoch));
            let hedge_delay = MIN_HEDGE_DELAY + compute_transfer_allowance(size as usize);
            if timeout(hedge_delay, answer).await.is_err() {
                sources.rotate_left(1);
            }
        }
        let timeout = if queue == Queue::Recent { RECENT_BODY_TIMEOUT } else { OLD_BODY_TIMEOUT };
        self.request_from_any(&sources, id, size as usize, timeout).await
    }

    async fn request_from_any(
        &self,
        sources: &[Peer],
        id: BodyId,
        byte_count: usize,
        timeout: Duration,
    ) -> Option<Bytes> {
        let client = &self.client;
        // No error is retryable here, so that a body that no peer has does not delay the others.
        let attempt = |peer, timeout| {
            request_body(client, peer, id, timeout).map_err(CallError::from_invalid_request)
        };
        let body = client.try_candidates(sources, GetBody::METHOD, byte_count, timeout, attempt);
        body.await.inspect_err(|error| tracing::debug!(%error, "body download failed")).ok()
    }

    /// Returns one node of each group. Consecutive members start at different nodes.
    fn list_body_sources(&self, epoch: Epoch, failure_count: usize) -> Vec<Peer> {
        let consortium = self.ledger.storage.consortium.borrow().clone();
        let mut members = consortium.get_configuration(epoch).members.keys();
        let mut groups = consortium.list_groups_from(epoch).to_vec();
        let group_count = groups.len();
        let position = (members.position(|name| Some(name) == self.member.as_ref()))
            .unwrap_or_else(|| self.ledger.host.generate_public_random() as u32 as usize)
            + failure_count * group_count;

        groups.rotate_left(position % group_count);
        let peers = self.peers.borrow();
        let select_node = |group| {
            let mut nodes = peers.iter().filter(|peer| peer.party == Party::Group(group));
            nodes.nth((position / group_count).checked_rem(nodes.clone().count())?).cloned()
        };
        groups.into_iter().filter_map(select_node).collect()
    }
}

/// Returns the size at which the group of `peer` offered the body, if it did.
fn find_offered_size(claims: &PerGroup<GroupClaims>, peer: &Peer, id: BodyId) -> Option<u64> {
    let Party::Group(group) = peer.party else { return None };
    claims[group].offer.as_ref().filter(|offer| offer.id == id).map(|offer| offer.size)
}

async fn request_body(
    client: &Client,
    peer: Peer,
    id: BodyId,
    timeout: Duration,
) -> Result<Bytes, CallError> {
    let request = GetBody(id);
    let call = client.call_with_attachments(&peer, &request, vec![], timeout);
    verify_body(client, &peer.party, id, call.await?.1.pop().unwrap_or_default()).await
}

/// Returns `body` if it matches `id`. The hashing counts against the time budget of `sender`.
pub async fn verify_body(
    client: &Client,
    sender: &Party,
    id: BodyId,
    body: Bytes,
) -> Result<Bytes, CallError> {
    // The next request waits for this, so on the compute threads it would show their load.
    let check = async move {
        let hash = hash_content_in_chunks(&body, yield_now).await;
        hash.is_ok_and(|hash| hash == id.hash).then_some(body)
    };
    client.run_within_budget(sender, check).await.ok_or_else(|| {
        tracing::warn!(party = %sender, epoch = id.epoch.0, "received a wrong result body");
        CallError::from_invalid_request("the body does not match its hash")
    })
}

fn get_first_recent_epoch(index: &BodyIndex) -> Epoch {
    Epoch(index.next_epoch.0.saturating_sub(RECENT_EPOCH_COUNT))
}

/// Returns whether a body is missing that is old enough to expire if no peer has it.
pub(crate) fn has_backlog(index: &BodyIndex) -> bool {
    index.missing.first().is_some_and(|id| id.epoch < get_first_recent_epoch(index))
}

/// Returns the missing body of `queue` that follows `cursor`. Recent bodies come newest first, and
/// the others oldest first, which is the order in which the peers delete them.
fn find_missing_body(index: &BodyIndex, queue: Queue, cursor: Option<BodyId>) -> Option<BodyId> {
    let first_recent = BodyId::get_lower_bound(get_first_recent_epoch(index));
    let cursor = cursor.map_or(Bound::Unbounded, Bound::Excluded);
    let later_ids = (cursor, Bound::Unbounded);
    let id = match queue {
        Queue::Recent => index.missing.range((Bound::Unbounded, cursor)).next_back(),
        Queue::Awaited => {
            index.awaited.range(later_ids).map(|(id, _)| id).find(|id| index.missing.contains(id))
        }
        Queue::Backlog => index.missing.range(later_ids).find(|id| !index.awaited.contains_key(id)),
    };
    id.copied().filter(|id| (queue == Queue::Recent) == (*id >= first_recent))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use sodalis_net::{Message, Request, TimeBudget, Transport};
    use sodalis_protocol::rpc::encode_message;
    use sodalis_protocol::{Digest, GroupId};

    use super::*;
    use crate::{EntryBatch, GetEntries};

    /// Attaches a false body to every response, at no cost to its budget.
    struct FaultyGroup {
        body: Bytes,
        budget: Arc<TimeBudget>,
    }

    #[async_trait::async_trait]
    impl Transport for FaultyGroup {
        async fn send_request(
            &self,
            _: &Peer,
            Request { method, .. }: Request,
        ) -> Result<Message, CallError> {
            let batch = EntryBatch { entries: Vec::new(), next_epoch: Epoch(0) };
            let body =
                if method == GetEntries::METHOD { encode_message(&batch) } else { Vec::new() };
            Ok(Message { body: body.into(), attachments: vec![self.body.clone()] })
        }

        fn find_time_budget(&self, _: &Party) -> Option<Arc<TimeBudget>> {
            Some(self.budget.clone())
        }
    }

    fn connect_to_faulty_group(body_bytes: usize) -> (Client, Peer) {
        let budget = Arc::new(TimeBudget::create_for_gateway());
        let client =
            Client::new(Arc::new(FaultyGroup { body: vec![0; body_bytes].into(), budget }));
        (client, Peer { party: Party::Group(GroupId::A), address: "a.invalid:7400".to_owned() })
    }

    /// The clock is paused, so it advances only while the hashing is suspended.
    #[tokio::test(start_paused = true)]
    async fn hashing_false_bodies_exhausts_the_budget_of_their_sender() {
        let (client, peer) = connect_to_faulty_group(256 << 20);
        let (id, start) = (BodyId { epoch: Epoch(0), hash: Digest::default() }, Instant::now());
        for _ in 0..4 {
            let error =
                request_body(&client, peer.clone(), id, OLD_BODY_TIMEOUT).await.unwrap_err();
            assert!(error.to_string().contains("does not match its hash"), "{error}");
        }
        assert!(start.elapsed() > Duration::ZERO, "1 GiB was hashed without a suspension");
    }

    #[tokio::test]
    async fn oversized_body_attached_to_a_poll_is_rejected() {
        let (client, peer) = connect_to_faulty_group(1 << 20);
        let request = GetEntries { first_epoch: Epoch(0), wait_millis: 1 };
        let call = client.call_with_attachments(&peer, &request, vec![], OLD_BODY_TIMEOUT);
        let error = call.await.unwrap_err();
        assert!(error.to_string().contains("attachment of 1048576 bytes exceeds"), "{error}");
    }
}
