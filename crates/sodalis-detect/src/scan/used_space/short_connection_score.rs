//! Whether a host's samples of connections to login services are of short or of long ones.

use serde::{Deserialize, Serialize};

use crate::count::classify::LOGIN_PACKETS;

/// What a record with SYN, FIN or RST adds to the score. Any other sample subtracts 1. At 1 in 1,000, the
/// score grows with connections of up to about 100 packets.
const BOUNDARY_SCORE: i32 = 96;
/// The most that a further sample of one connection subtracts.
const MAX_REPETITION_COST: u32 = 32;

/// Positive while the samples are more likely those of short connections.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct ShortConnectionScore(i32);

impl ShortConnectionScore {
    pub fn add_boundary(&mut self) {
        self.0 = self.0.saturating_add(BOUNDARY_SCORE);
    }

    /// Counts `sample_count` samples of one connection, of which `repeated_count` are not its first.
    /// The higher the `sampling_interval`, the fewer short connections are sampled twice.
    pub fn add_samples(&mut self, sample_count: u32, repeated_count: u32, sampling_interval: u32) {
        let repetition_cost = sampling_interval / *LOGIN_PACKETS.end() as u32;
        let cost = repeated_count.saturating_mul(repetition_cost.min(MAX_REPETITION_COST));
        self.0 = self.0.saturating_sub_unsigned(cost.saturating_add(sample_count));
    }

    /// Limits what a closed epoch adds to later ones.
    pub fn limit_score(&mut self) {
        self.0 = self.0.clamp(-2 * BOUNDARY_SCORE, 2 * BOUNDARY_SCORE);
    }

    /// Samples without any boundary are those of long sessions, or of an attack whose boundaries were
    /// not sampled. They do not count.
    pub fn has_short_connections(self) -> bool {
        self.0 > 0
    }
}
