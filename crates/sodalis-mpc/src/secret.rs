//! The values that circuits read and produce.

use std::fmt;

use sodalis_sketch::SecretBuffer;

/// One backend's components of a vector of secret bits, 64 to a word.
///
/// A GF(2)-linear map, such as a selection by public indices, needs no communication: apply it
/// to each component.
pub struct SecretBits {
    bit_count: usize,
    components: Vec<SecretBuffer<u64>>,
}

impl SecretBits {
    pub fn new_zeroed(component_count: usize, bit_count: usize) -> Self {
        let create_component = |_| SecretBuffer::new_zeroed(bit_count.div_ceil(64));
        Self { bit_count, components: (0..component_count).map(create_component).collect() }
    }

    /// Returns `bit_count` bits, of which `write` computes each component from that of `self`.
    pub fn map_components(
        &self,
        bit_count: usize,
        mut write: impl FnMut(&[u64], &mut [u64]),
    ) -> Self {
        let mut result = Self::new_zeroed(self.components.len(), bit_count);
        for (input, output) in self.components.iter().zip(&mut result.components) {
            write(input, output);
        }
        result
    }

    pub fn get_component(&self, component_index: usize) -> &[u64] {
        &self.components[component_index]
    }

    pub fn get_component_mut(&mut self, component_index: usize) -> &mut [u64] {
        &mut self.components[component_index]
    }

    pub(crate) fn list_components_mut(&mut self) -> Vec<&mut [u64]> {
        self.components.iter_mut().map(|component| &mut **component).collect()
    }

    /// Copies `words` to a component from `first_word` on, as far as they fit.
    pub(crate) fn write_words(&mut self, component_index: usize, first_word: usize, words: &[u64]) {
        let target = &mut self.components[component_index][first_word..];
        let length = words.len().min(target.len());
        target[..length].copy_from_slice(&words[..length]);
    }

    /// Appends a component to `words` without the bits past `bit_count`, which may hold the
    /// results of cells that must stay secret.
    pub(crate) fn append_component(&self, component_index: usize, words: &mut Vec<u64>) {
        words.extend_from_slice(&self.components[component_index]);
        let unused_bit_count = self.bit_count.next_multiple_of(64) - self.bit_count;
        if let Some(last_word) = words.last_mut() {
            *last_word &= u64::MAX >> unused_bit_count;
        }
    }
}

impl fmt::Debug for SecretBits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretBits({} bits, <redacted>)", self.bit_count)
    }
}
