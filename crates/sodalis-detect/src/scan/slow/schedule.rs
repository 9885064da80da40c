//! The epochs in which the members vote on each source's slow scans.

use sodalis_protocol::Epoch;
use sodalis_protocol::config::LayoutKey;

use crate::address::AddressFamily;

/// Gives each /24 or /48 a *phase* below `epoch_count`. Its *turns* are the epochs with that remainder.
/// All members must agree on it, so it uses no library hash that may change.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Schedule {
    seed: u64,
    /// The length of the window, or 0 while the rule is off.
    pub epoch_count: u32,
}

impl Schedule {
    #[must_use]
    pub fn with_layout_key(self, key: &LayoutKey) -> Self {
        let [seed, ..]: [[u8; 8]; 4] =
            bytemuck::cast(blake3::derive_key("sodalis slow scan phases v1", &key.0));
        Self { seed: u64::from_le_bytes(seed), ..self }
    }

    #[inline]
    pub fn get_phase<F: AddressFamily>(self, host: u64) -> u32 {
        let mix = |bits: u64| (bits ^ bits >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
        let hash =
            mix(mix(F::get_source(host) ^ self.seed).wrapping_add(self.seed.rotate_left(32)));
        (((mix(hash) >> 32) * u64::from(self.epoch_count)) >> 32) as u32
    }

    /// Returns the phase of the sources whose turn is `epoch`.
    pub fn get_due_phase(self, epoch: Epoch) -> u32 {
        (epoch.0 % u64::from(self.epoch_count)) as u32
    }

    /// Returns the low bits of a number that grows by one at each turn of `host`. Its probes of epochs
    /// with the same number are judged together.
    #[inline]
    pub fn get_window_number<F: AddressFamily>(self, host: u64, epoch: Epoch) -> u8 {
        let offset = self.epoch_count - self.get_phase::<F>(host);
        ((epoch.0 + u64::from(offset)) / u64::from(self.epoch_count)) as u8
    }
}
