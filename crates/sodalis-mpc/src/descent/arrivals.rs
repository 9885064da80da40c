//! Agreement on the inputs that all three parties hold, while shards arrive.
//!
//! The parties advance in steps of one round. In each they announce their new ids, and compute one
//! layer of the root circuit. The ids that all three have announced form the next step's batch.

use std::collections::{BTreeMap, BTreeSet};

use futures::{FutureExt, Stream, StreamExt, stream};
use sodalis_sketch::ShardInput;

use crate::{MpcError, PartyIndex};

/// A member may send a shard in its usual slot and again in the late one.
const MAX_ARRIVALS_PER_MEMBER: usize = 2;

/// Announced in place of a manifest's digest until the manifest is known.
const NO_MANIFEST: [u8; 32] = [0; 32];

pub(super) type InputId = [u8; 32];

/// What one party learns about the inputs of a shard.
#[derive(Clone, Debug)]
pub enum InputEvent {
    /// A shard that the manifest may count. The order and the subset may differ between parties.
    Arrival(ShardInput),
    /// The last event. `inputs` has every contributor's shard, in the order of the committed manifest,
    /// whether or not it has arrived before. `manifest_hash` must depend on all their ids, and
    /// determine `band_contributor_count`, up to half of which the bands are opened.
    Manifest { manifest_hash: [u8; 32], inputs: Vec<ShardInput>, band_contributor_count: usize },
}

/// Delays arrivals, so that those of `member_count` members form `batch_count` equal batches. The
/// manifest is never delayed.
pub(super) fn batch_arrivals(
    events: impl Stream<Item = InputEvent>,
    member_count: usize,
    batch_count: usize,
) -> impl Stream<Item = InputEvent> {
    let (mut batch, mut arrival_count) = (Vec::new(), 0);
    events.flat_map(move |event| {
        arrival_count += 1;
        let is_complete = matches!(event, InputEvent::Manifest { .. })
            || arrival_count * batch_count % member_count < batch_count;
        batch.push(event);
        stream::iter(if is_complete { std::mem::take(&mut batch) } else { Vec::new() })
    })
}

pub(super) struct Manifest {
    /// Covers the manifest's hash and the ids of `inputs`.
    pub digest: [u8; 32],
    pub inputs: Vec<ShardInput>,
    pub band_contributor_count: usize,
}

/// What one party has announced.
#[derive(Default)]
struct Holdings {
    ids: BTreeSet<InputId>,
    manifest_digest: Option<[u8; 32]>,
}

pub(super) struct Arrivals {
    member_count: usize,
    /// This party's inputs that are in no batch.
    pending: BTreeMap<InputId, ShardInput>,
    unannounced_ids: Vec<InputId>,
    batched_ids: BTreeSet<InputId>,
    manifest: Option<Manifest>,
    peers: [(PartyIndex, Holdings); 2],
    /// Whether any party has announced something new in the current step.
    has_news: bool,
}

impl Arrivals {
    pub fn new(party: PartyIndex, member_count: usize) -> Self {
        let peers =
            [party.get_next(), party.get_previous()].map(|peer| (peer, Holdings::default()));
        let (pending, unannounced_ids, batched_ids, manifest, has_news) = Default::default();
        Self { member_count, pending, unannounced_ids, batched_ids, manifest, peers, has_news }
    }

    /// Returns whether the batches have as many inputs as a manifest can have.
    pub fn is_complete(&self) -> bool {
        self.batched_ids.len() == self.member_count
    }

    /// Takes the ready events, and returns the step's announcement. If the step `has_gates`, it does
    /// not wait.
    pub async fn start_step(
        &mut self,
        events: &mut (impl Stream<Item = InputEvent> + Unpin),
        has_gates: bool,
    ) -> Result<Vec<u8>, MpcError> {
        self.has_news = false;
        while self.manifest.is_none() {
            let event = if has_gates || self.has_news || self.is_ahead_of_peers() {
                let Some(event) = events.next().now_or_never() else { break };
                event
            } else {
                events.next().await
            };
            self.add_event(event.ok_or(MpcError::MissingManifest)?);
        }
        let digest = self.manifest.as_ref().map_or(NO_MANIFEST, |manifest| manifest.digest);
        Ok([digest].into_iter().chain(self.unannounced_ids.drain(..)).flatten().collect())
    }

    /// Returns whether only the peers' events can lead to the next batch. At most two parties are
    /// ahead, so a step without gates always waits for an event.
    fn is_ahead_of_peers(&self) -> bool {
        let is_behind = |(_, peer): &(_, Holdings)| {
            peer.manifest_digest.is_none() && peer.ids.iter().all(|id| self.has_input(id))
        };
        !self.pending.is_empty() && !self.is_complete() && self.peers.iter().all(is_behind)
    }

    fn has_input(&self, id: &InputId) -> bool {
        self.pending.contains_key(id) || self.batched_ids.contains(id)
    }

    fn add_event(&mut self, event: InputEvent) {
        match event {
            InputEvent::Arrival(input) => {
                let input_count = self.pending.len() + self.batched_ids.len();
                if self.has_input(&input.id)
                    || input_count == MAX_ARRIVALS_PER_MEMBER * self.member_count
                {
                    return;
                }
                self.unannounced_ids.push(input.id);
                self.pending.insert(input.id, input);
            }
            InputEvent::Manifest { manifest_hash, inputs, band_contributor_count } => {
                let ids: Vec<InputId> = inputs.iter().map(|input| input.id).collect();
                let digest = blake3::keyed_hash(&manifest_hash, ids.as_flattened()).into();
                self.manifest = Some(Manifest { digest, inputs, band_contributor_count });
            }
        }
        self.has_news = true;
    }

    /// Records the announcements of the next and of the previous party.
    pub fn finish_step(
        &mut self,
        announcements: [&[u8]; 2],
        has_gates: bool,
    ) -> Result<(), MpcError> {
        let max_id_count = MAX_ARRIVALS_PER_MEMBER * self.member_count;
        for ((peer, holdings), announcement) in self.peers.iter_mut().zip(announcements) {
            let (digest, ids) = match announcement.as_chunks() {
                ([digest, ids @ ..], []) if holdings.ids.len() + ids.len() <= max_id_count => {
                    (*digest, ids)
                }
                _ => return Err(MpcError::InvalidAnnouncement { peer: *peer }),
            };
            for &id in ids {
                self.has_news |= holdings.ids.insert(id);
            }
            if digest != NO_MANIFEST {
                self.has_news |= holdings.manifest_digest.replace(digest).is_none();
            }
        }
        // This bounds the number of steps that a malicious party can cause.
        if has_gates || self.has_news { Ok(()) } else { Err(MpcError::EmptyStep) }
    }

    /// Returns the manifest once all three parties have announced it.
    pub fn take_agreed_manifest(&mut self) -> Result<Option<Manifest>, MpcError> {
        let Some(manifest) = &self.manifest else { return Ok(None) };
        for (peer, holdings) in &self.peers {
            match holdings.manifest_digest {
                None => return Ok(None),
                Some(digest) if digest == manifest.digest => {}
                Some(_) => return Err(MpcError::ContextMismatch { peer: *peer }),
            }
        }
        Ok(self.manifest.take())
    }

    /// Returns the inputs that all three parties have announced since the last call, ordered by id.
    pub fn take_batch(&mut self) -> Vec<ShardInput> {
        let is_common =
            |id: &InputId, _: &mut _| self.peers.iter().all(|(_, peer)| peer.ids.contains(id));
        let common = self.pending.extract_if(.., is_common).map(|(_, input)| input);
        let batch: Vec<_> = common.take(self.member_count - self.batched_ids.len()).collect();
        self.batched_ids.extend(batch.iter().map(|input| input.id));
        batch
    }
}

#[cfg(test)]
mod tests {
    use futures::channel::mpsc;

    use super::*;

    /// Returns the number of events that are ready after each of 11 arrivals and the manifest.
    fn count_ready_events(batch_count: usize) -> Vec<usize> {
        let (id, table_seed, sample_seed, shares) = Default::default();
        let arrival = InputEvent::Arrival(ShardInput { id, table_seed, sample_seed, shares });
        let manifest = InputEvent::Manifest {
            manifest_hash: [1; 32],
            inputs: Vec::new(),
            band_contributor_count: 0,
        };
        let (sender, events) = mpsc::unbounded();
        let mut events = batch_arrivals(events, 10, batch_count);
        let send_event = |event| {
            sender.unbounded_send(event).unwrap();
            std::iter::from_fn(|| events.next().now_or_never()).count()
        };
        std::iter::repeat_n(arrival, 11).chain([manifest]).map(send_event).collect()
    }

    #[test]
    fn last_member_and_manifest_complete_a_batch() {
        assert_eq!(count_ready_events(4), [0, 0, 3, 0, 2, 0, 0, 3, 0, 2, 0, 2]);
        assert_eq!(count_ready_events(10), [1; 12]);
    }
}
