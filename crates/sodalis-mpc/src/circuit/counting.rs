//! Threshold circuits, built from chains of full adders.
//!
//! A full adder costs one AND gate and its sum is linear, so a chain that reduces all bits of
//! one weight takes a single round. Comparing a count of `n` votes takes about `log2(n)` rounds,
//! which is the least for a function of algebraic degree near `n`.

use super::{CircuitBuilder, Goal, Wire};

impl CircuitBuilder {
    /// Returns whether at least `threshold` of `votes` are set.
    ///
    /// For a threshold of 3 and `n` votes, `n` a multiple of 4, [`Goal::FewestBits`] takes the
    /// optimal `n - 1` AND gates.
    pub fn compare_count(&mut self, votes: &[Wire], threshold: usize) -> Wire {
        if threshold == 0 {
            return Wire::ONE;
        }
        // The count reaches `threshold` exactly if adding `offset` overflows `bit_count` bits.
        let bit_count = threshold.next_power_of_two().ilog2();
        let offset = (1 << bit_count) - threshold;
        let mut column = votes.to_vec();
        for bit_index in 0..bit_count {
            if offset >> bit_index & 1 == 1 {
                column.push(Wire::ONE);
            }
            (_, column) = self.add_column(&column);
        }
        self.or_all(&column)
    }

    /// Returns [`Self::compare_count`] for each of `thresholds`. One population count for all
    /// takes the fewest bits.
    pub fn compare_counts(&mut self, votes: &[Wire], thresholds: &[usize]) -> Vec<Wire> {
        if self.get_goal() >= Goal::FewRounds {
            return thresholds
                .iter()
                .map(|&threshold| self.compare_count(votes, threshold))
                .collect();
        }
        let mut count_bits = Vec::new();
        let mut column = votes.to_vec();
        while !column.is_empty() {
            let (sum, carries) = self.add_column(&column);
            count_bits.push(sum);
            column = carries;
        }
        thresholds.iter().map(|&threshold| self.compare_number(&count_bits, threshold)).collect()
    }

    /// Adds bits of equal weight, and returns the sum bit and the carries of twice that weight.
    pub(crate) fn add_column(&mut self, column: &[Wire]) -> (Wire, Vec<Wire>) {
        let Some((&first, rest)) = column.split_first() else { return (Wire::ZERO, Vec::new()) };
        let mut sum = first;
        let mut carries = Vec::new();
        for pair in rest.chunks(2) {
            let (left, right) = (pair[0], pair.get(1).copied().unwrap_or(Wire::ZERO));
            // majority(sum, left, right) = (sum + right)(left + right) + right
            let sum_difference = self.xor_wires(sum, right);
            let left_difference = self.xor_wires(left, right);
            carries.push(self.and_xor(sum_difference, left_difference, right));
            sum = self.xor_wires(sum_difference, left);
        }
        (sum, carries)
    }

    /// Returns whether the little-endian number `bits` is at least `threshold`.
    fn compare_number(&mut self, bits: &[Wire], threshold: usize) -> Wire {
        if threshold >> bits.len() != 0 {
            return Wire::ZERO;
        }
        bits.iter().enumerate().fold(Wire::ONE, |is_low_part_reached, (bit_index, &bit)| {
            if threshold >> bit_index & 1 == 1 {
                self.and_wires(bit, is_low_part_reached)
            } else {
                self.or_wires(bit, is_low_part_reached)
            }
        })
    }
}
