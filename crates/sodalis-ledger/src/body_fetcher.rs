//! Downloads the bodies that did not arrive with their entries, from one peer at a time unless
//! that peer fails or is slow.

use std::convert::Infallible;
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sodalis_net::{CallError, Client, Peer};
use sodalis_protocol::ledger::BodyHasher;
use sodalis_protocol::{Digest, Epoch, GroupId, PerGroup};
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use crate::bodies::BodyIndex;
use crate::follower::{Follower, GroupClaims};
use crate::{BodyId, GetBody};

/// Bodies this close to the head are fetched independently of the backfill of older ones.
const RECENT_EPOCH_COUNT: u64 = 3;
/// How long to wait for the other groups' polls. They may attach the body, and their offers keep
/// all followers from downloading it from the group that finalized first.
const OFFER_WAIT_DURATION: Duration = Duration::from_millis(15);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// Bounds the effect of a false size.
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(4);
/// A download that is slower than this gets a concurrent one from another group.
const MIN_BYTES_PER_MILLISECOND: u64 = 8_000;
/// A false body can have 256 MiB, so its hashing must be suspendable.
const HASH_CHUNK_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq)]
enum Age {
    Recent,
    Old,
}

struct BodySource {
    peer: Peer,
    /// The size that the peer offered.
    size: Option<u64>,
}

impl Follower {
    pub(crate) async fn fetch_missing_bodies(&self) -> Infallible {
        tokio::select! {
            biased;
            never = self.sweep_bodies(Age::Recent, Duration::from_millis(100)) => never,
            never = self.sweep_bodies(Age::Old, Duration::from_secs(1)) => never,
        }
    }

    /// Cycles through the missing bodies of one `age`, newest first, so that one that no peer has
    /// does not block the others.
    async fn sweep_bodies(&self, age: Age, retry_delay: Duration) -> Infallible {
        let mut index = self.ledger.storage.bodies.index.subscribe();
        let mut cursor = None;
        loop {
            let mut next_id = None;
            let search = index.wait_for(|index| {
                next_id = find_missing_body(index, age, cursor)
                    .or_else(|| find_missing_body(index, age, None));
                next_id.is_some()
            });
            drop(search.await);
            let Some(id) = next_id else { continue };
            cursor = next_id;
            let arrival =
                async { drop(index.wait_for(|index| !index.missing.contains(&id)).await) };
            let body = tokio::select! {
                biased;
                () = arrival => continue,
                body = self.download_body(id, age) => body,
            };
            let Some(body) = body else {
                sleep(retry_delay).await;
                continue;
            };
            let write = self.ledger.run_job(move |storage| storage.bodies.write_body(id, &body));
            if let Err(error) = write.await {
                tracing::warn!(epoch = id.epoch.0, %error, "cannot store a result body");
                sleep(retry_delay).await;
            }
        }
    }

    /// Asks each group at most once.
    async fn download_body(&self, id: BodyId, age: Age) -> Option<Bytes> {
        if age == Age::Recent {
            let has_all_offers = |claims: &PerGroup<GroupClaims>| {
                claims
                    .iter_by_group()
                    .all(|(_, claims)| claims.offer.as_ref().is_some_and(|o| o.id == id))
            };
            drop(
                timeout(OFFER_WAIT_DURATION, self.claims.subscribe().wait_for(has_all_offers))
                    .await,
            );
        }
        let mut groups = GroupId::ALL.to_vec();
        groups.rotate_left((self.ledger.host.generate_public_random() % 3) as usize);
        let mut downloads = FuturesUnordered::new();
        loop {
            let source = self.take_next_source(id, &mut groups);
            let is_exhausted = source.is_none();
            // The last download of a recent body must not hold up the next epoch's. If the link is
            // just slow, the backfill gets the body later.
            let mut hedge_delay = if age == Age::Old { DOWNLOAD_TIMEOUT } else { MAX_HEDGE_DELAY };
            if let Some(BodySource { peer, size }) = source {
                hedge_delay = compute_hedge_delay(size, age);
                downloads.push(request_body(&self.client, peer, id));
            }
            match timeout(hedge_delay, downloads.next()).await {
                Ok(Some(Ok(body))) => return Some(body),
                Ok(Some(Err(error))) => tracing::debug!(%error, "body download failed"),
                Ok(None) => return None,
                Err(_) if is_exhausted => return None,
                Err(_) => {}
            }
        }
    }

    /// Removes a group from `groups`, preferably one that offered the body, and returns its peer.
    fn take_next_source(&self, id: BodyId, groups: &mut Vec<GroupId>) -> Option<BodySource> {
        let claims = self.claims.borrow();
        let find_offer = |group: GroupId| claims[group].offer.as_ref().filter(|o| o.id == id);
        groups.sort_by_key(|&group| find_offer(group).is_none());
        while !groups.is_empty() {
            let group = groups.remove(0);
            if let Some(offer) = find_offer(group) {
                return Some(BodySource { peer: offer.peer.clone(), size: Some(offer.size) });
            }
            if let Some(peer) = self.select_peer(group, self.ledger.host.generate_public_random()) {
                return Some(BodySource { peer, size: None });
            }
        }
        None
    }
}

async fn request_body(client: &Client, peer: Peer, id: BodyId) -> Result<Bytes, CallError> {
    let request = GetBody(id);
    let call = client.call_with_attachments(&peer, &request, vec![], DOWNLOAD_TIMEOUT);
    let body = call.await?.1.pop().unwrap_or_default();
    // The next request waits for this, so on the compute threads it would show their load.
    let check = async move {
        let mut hasher = BodyHasher::default();
        for chunk in body.chunks(HASH_CHUNK_BYTES) {
            hasher.add_chunk(chunk);
            yield_now().await;
        }
        (hasher.compute_hash() == id.hash).then_some(body)
    };
    client.run_within_budget(&peer.party, check).await.ok_or_else(|| {
        tracing::warn!(party = %peer.party, epoch = id.epoch.0, "received a wrong result body");
        CallError::from_invalid_request("the body does not match its hash")
    })
}

/// Returns the newest missing body of `age` that precedes `cursor`.
fn find_missing_body(index: &BodyIndex, age: Age, cursor: Option<BodyId>) -> Option<BodyId> {
    let epoch = Epoch(index.next_epoch.0.saturating_sub(RECENT_EPOCH_COUNT));
    let first_recent = BodyId { epoch, hash: Digest::default() };
    let end = match age {
        Age::Recent => cursor,
        Age::Old => Some(cursor.map_or(first_recent, |cursor| cursor.min(first_recent))),
    };
    let range = (Bound::Unbounded, end.map_or(Bound::Unbounded, Bound::Excluded));
    let id = *index.missing.range(range).next_back()?;
    (age == Age::Old || id >= first_recent).then_some(id)
}

fn compute_hedge_delay(size: Option<u64>, age: Age) -> Duration {
    match (size, age) {
        (Some(size), _) => {
            let transfer_time = Duration::from_millis(size / MIN_BYTES_PER_MILLISECOND);
            MAX_HEDGE_DELAY.min(MIN_HEDGE_DELAY + transfer_time)
        }
        (None, Age::Recent) => 2 * MIN_HEDGE_DELAY,
        (None, Age::Old) => MAX_HEDGE_DELAY,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use sodalis_net::{Message, Request, TimeBudget, Transport};
    use sodalis_protocol::Party;
    use sodalis_protocol::rpc::{Rpc, encode_value};
    use tokio::time::Instant;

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
            let body = if method == GetEntries::METHOD { encode_value(&batch) } else { Vec::new() };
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
            let error = request_body(&client, peer.clone(), id).await.unwrap_err();
            assert!(error.to_string().contains("does not match its hash"), "{error}");
        }
        assert!(start.elapsed() > Duration::ZERO, "1 GiB was hashed without a suspension");
    }

    #[tokio::test]
    async fn oversized_body_attached_to_a_poll_is_rejected() {
        let (client, peer) = connect_to_faulty_group(1 << 20);
        let request = GetEntries { first_epoch: Epoch(0), wait_millis: 1 };
        let call = client.call_with_attachments(&peer, &request, vec![], DOWNLOAD_TIMEOUT);
        let error = call.await.unwrap_err();
        assert!(error.to_string().contains("attachment of 1048576 bytes exceeds"), "{error}");
    }
}
