//! Hides how many rows a member uses from a prober that fills its table.
//!
//! The prober sees which of its own rows were evicted, and so counts the heavier ones. Each level
//! therefore has spare rows beyond its capacity, for which its candidates compete with a secret
//! number of decoys. A decoy is only a weight: it has no prefix, and is never stored or voted for.
//! See `journal/row-decoys.md`.

use zeroize::Zeroizing;

use super::candidates::Candidate;
use crate::hash::{Hasher, mix_bits, reduce_range};
use crate::layout::FamilyLayout;
use crate::{Family, Layout, Level};

/// The default `scan_min_probes`. Every decoy is heavier, so all of them outrank the cheapest probes.
const MIN_WEIGHT: f64 = 5.0;

/// One member's decoys in one epoch. It has no `Debug`, because both keys are secret.
pub(super) struct Decoys {
    /// Fixes their number and distribution for all epochs, so that neither can be averaged out.
    member_key: Zeroizing<[u8; 32]>,
    /// Draws their shards and weights, which change with each epoch as those of sources do.
    epoch_key: Zeroizing<[u8; 32]>,
}

/// Maps a uniform `hash` to (0, 1].
fn convert_to_fraction(hash: u64) -> f64 {
    ((hash >> 11) + 1) as f64 / (1u64 << 53) as f64
}

impl Decoys {
    pub fn new(member_key: &[u8; 32], layout: &Layout) -> Self {
        let epoch_key = blake3::keyed_hash(member_key, &layout.get_digest());
        Self {
            member_key: Zeroizing::new(*member_key),
            epoch_key: Zeroizing::new(epoch_key.into()),
        }
    }

    /// Returns how many of `candidates`, which exceed the capacity and are sorted by rank, get a
    /// spare row.
    pub fn count_spare_rows(
        &self,
        layout: &FamilyLayout,
        shard_index: usize,
        level: Level,
        candidates: &[Candidate],
    ) -> usize {
        if candidates.is_empty() {
            return 0;
        }
        let mut weights = self.draw_weights(layout, shard_index, level);
        weights.sort_unstable();
        let has_row = |(index, candidate): &(usize, &Candidate)| {
            let lighter_count = weights.partition_point(|&weight| weight <= candidate.weight);
            index + weights.len() - lighter_count < layout.spare_row_count
        };
        candidates.iter().enumerate().take_while(has_row).count()
    }

    /// The weights follow a Pareto distribution with a secret scale and shape.
    fn draw_weights(&self, layout: &FamilyLayout, shard_index: usize, level: Level) -> Vec<u32> {
        let draw_constant = |label| {
            convert_to_fraction(Hasher::new(&self.member_key, level as u64, label).hash_value(0))
        };
        let max_count = layout.spare_row_count * layout.shard_count;
        let decoy_count = draw_constant("count") * max_count as f64;
        // The higher levels of a shared table take their rows first, whatever their weight.
        let unconditional_count = match layout.family {
            Family::Ipv4 => 0,
            Family::Ipv6 => (draw_constant("unconditional") * decoy_count / 2.0) as u64,
        };
        let scale = MIN_WEIGHT * (1.0 + draw_constant("scale"));
        let exponent = 0.5 + draw_constant("shape");
        let hasher = Hasher::new(&self.epoch_key, level as u64, "decoys");
        let draw_weight = |index| {
            let hash = hasher.hash_value(index);
            (reduce_range(hash, layout.shard_count) == shard_index).then(|| {
                let weight = scale / convert_to_fraction(mix_bits(hash)).powf(exponent);
                if index < unconditional_count { u32::MAX } else { weight.ceil() as u32 }
            })
        };
        (0..decoy_count as u64).filter_map(draw_weight).collect()
    }
}
