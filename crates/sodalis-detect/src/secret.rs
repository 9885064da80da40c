//! The secret noise on the flood thresholds and on limits.

use std::f64::consts::TAU;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;
use sodalis_sketch::Prefix;

#[derive(Clone, Copy)]
pub enum SecretLimit {
    UsedSpaceBytes,
    FloodRows,
    ConnectionCacheBytes,
    SlowWindowBytes,
    SlowPaddingBytes,
    SlowEpochBytes,
    SweepBytes,
    Rates,
    RatesOfOneKind,
    RetainedRates,
}

/// A use of the key whose values are independent of those of its other uses.
#[derive(Clone, Copy)]
pub enum Subkey {
    SourceRates,
    ContactFilters,
}

/// The key from which a member derives its noise. It has no `Debug`.
#[derive(Clone, Serialize, Deserialize)]
pub struct NoiseKey([u8; 32]);

impl NoiseKey {
    pub fn generate_key() -> Self {
        Self(rand::random())
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    pub fn derive_key(&self, subkey: Subkey) -> Self {
        Self(*blake3::keyed_hash(&self.0, &[subkey as u8]).as_bytes())
    }

    /// Returns two independent standard normal values, which are also independent for each pair of arguments.
    pub fn draw_normals(&self, epoch: Epoch, key: u64) -> [f64; 2] {
        let [radius, angle] = self.draw_uniform([epoch.0, key, 0]);
        [f64::cos, f64::sin].map(|project| (-2.0 * radius.ln()).sqrt() * project(TAU * angle))
    }

    /// Returns a value of `range` for `limit`. Ordinary traffic counts towards it, so a prober could
    /// measure that against a known one. A third is constant, so that it cannot be averaged out. The rest
    /// is new at each `time`, because probing with and without the ordinary traffic cancels a constant.
    pub fn draw_varying_limit(&self, limit: SecretLimit, time: u32, range: Range<usize>) -> usize {
        let [[constant, _], [first, second]] = [u64::MAX, time.into()]
            .map(|time| self.draw_uniform([u64::MAX, time, !(limit as u64)]));
        scale_to_range((constant + first + second) / 3.0, range)
    }

    /// Returns a value below 100, which is independent for each pair of arguments.
    pub fn draw_percent(&self, epoch: Epoch, prefix: Prefix) -> u32 {
        (self.draw_words([epoch.0, prefix.index, 1 << 32 | prefix.level as u64])[0] % 100) as u32
    }

    /// Returns uniform words, which are independent for each pair of arguments.
    pub fn draw_host_words(&self, time: u32, host: u64) -> [u64; 4] {
        self.draw_words([time.into(), host, u64::MAX])
    }

    fn draw_words(&self, inputs: [u64; 3]) -> [u64; 4] {
        bytemuck::cast(*blake3::keyed_hash(&self.0, bytemuck::bytes_of(&inputs)).as_bytes())
    }

    fn draw_uniform(&self, inputs: [u64; 3]) -> [f64; 2] {
        let [first, second, ..] = self.draw_words(inputs);
        [first, second].map(|word| ((word >> 11) + 1) as f64 / (1u64 << 53) as f64)
    }
}

fn scale_to_range(fraction: f64, range: Range<usize>) -> usize {
    range.start + (fraction * range.len() as f64) as usize
}
