//! The equations by which a member shows that its root is sparse.
//!
//! A sample of the root is counted by chains of full adders. The member supplies every carry as a
//! witness, so the groups check all adders in one layer of AND gates. The sample derives from the
//! commitments to the root.

use std::ops::Range;

use crate::keystream::Keystream;
use crate::{SecretBuffer, ShardReader};

/// With fewer words of samples, a member could try commitments until a dense root passes.
const MIN_SAMPLE_WORD_COUNT: usize = 224;
/// A root of up to this many words, such as the default one of IPv6, is counted exactly.
const MAX_UNSAMPLED_WORD_COUNT: usize = 768;
/// The rows of a root that are read at once, and stay in the first cache level.
const MAX_RUN_ROW_COUNT: usize = 8;

/// The public sizes of one shard's density check.
#[derive(Clone, Copy, Debug)]
pub struct DensityCheck {
    root_word_count: usize,
    /// The root is a matrix with rows of this length, and one cell of each column is sampled.
    sample_word_count: usize,
    /// A root is invalid if at least this many samples are set.
    limit: usize,
    /// The offset of the witness in a component.
    witness_offset: usize,
}

fn count_sample_words(root_word_count: usize) -> usize {
    let mut sample_word_count = root_word_count;
    while root_word_count > MAX_UNSAMPLED_WORD_COUNT
        && sample_word_count.is_multiple_of(2)
        && sample_word_count >= 2 * MIN_SAMPLE_WORD_COUNT
    {
        sample_word_count /= 2;
    }
    sample_word_count
}

impl DensityCheck {
    /// A member with `vote_capacity` votes fails with a probability below 10^-13.
    pub(crate) fn new(cell_count: usize, vote_capacity: usize, witness_offset: usize) -> Self {
        let root_word_count = cell_count / 64;
        let sample_word_count = count_sample_words(root_word_count);
        let mean = vote_capacity.div_ceil(root_word_count / sample_word_count);
        // 7.5 standard deviations, and an allowance for the skew at a small mean.
        let margin = if sample_word_count < root_word_count {
            (56 * mean).isqrt() + 16
        } else {
            Self::count_spare_votes(cell_count, vote_capacity) + 1
        };
        Self { root_word_count, sample_word_count, limit: mean + margin, witness_offset }
    }

    /// Returns the votes beyond `vote_capacity` of which a member uses a secret part. In a sampled
    /// root they come out of the margin: with all of them, a member fails with less than 10^-6.
    pub(crate) fn count_spare_votes(cell_count: usize, vote_capacity: usize) -> usize {
        let is_sampled = count_sample_words(cell_count / 64) < cell_count / 64;
        vote_capacity / if is_sampled { 16 } else { 7 } / 32 * 32
    }

    /// Returns the number of words in each vector of [`Self::write_equations`].
    pub fn count_equation_words(&self) -> usize {
        self.list_columns().last().map_or(0, |(words, _)| words.end)
    }

    /// Returns the size of the witness in bytes. The last column's carries must be 0, so it has none.
    pub(crate) fn get_witness_size(&self) -> usize {
        8 * self.list_columns().last().map_or(0, |(words, _)| words.start)
    }

    /// Returns the words of the adders of each weight, and the number of adders in a word.
    fn list_columns(&self) -> impl Iterator<Item = (Range<usize>, usize)> + use<> {
        let mut input_count = 64 * self.sample_word_count;
        let mut end = 0;
        (0..self.limit.next_power_of_two().ilog2()).map(move |_| {
            let word_count = input_count.div_ceil(128);
            input_count = if input_count > 64 { 64 * word_count } else { input_count / 2 };
            end += word_count;
            (end - word_count..end, input_count.min(64))
        })
    }

    /// Writes one component of three vectors. The root is valid if `left & right == product`.
    ///
    /// The vectors are affine in the component, so those of three components add up to the shard's.
    /// It is inlined, so that it uses the vector instructions that the caller enables.
    #[inline(always)]
    pub fn write_equations(
        &self,
        sample_seed: &[u8; 32],
        component: &ShardReader,
        [left, right, product]: [&mut [u64]; 3],
    ) {
        let mut witness = SecretBuffer::<u64>::new_zeroed(self.count_equation_words());
        let bytes = &mut bytemuck::cast_slice_mut(&mut witness)[..self.get_witness_size()];
        component.read_bytes(self.witness_offset, bytes);
        let carries = &*witness;
        self.visit_adders(sample_seed, component, |index, [first, second, addend]| {
            (left[index], right[index], product[index]) = (first, second, carries[index] ^ addend);
            carries[index]
        });
    }

    /// Returns the carries that satisfy the equations of `shard`, unless its root is too dense.
    pub(crate) fn compute_witness(&self, sample_seed: &[u8; 32], shard: &[u8]) -> SecretBuffer<u8> {
        let mut witness = SecretBuffer::new_zeroed(self.get_witness_size());
        let carries: &mut [u64] = bytemuck::cast_slice_mut(&mut witness);
        let shard = ShardReader::from_bytes(shard);
        self.visit_adders(sample_seed, &shard, |index, [first, second, addend]| {
            let carry = first & second ^ addend;
            if let Some(word) = carries.get_mut(index) {
                *word = carry;
            }
            carry
        });
        witness
    }

    /// Calls `get_carries` with the index of each word of adders, and with the two factors and the
    /// addend of their carries. The adders add `2^k - limit` to the count, so that the last column
    /// has a carry exactly if the count reaches `limit`.
    #[inline(always)]
    fn visit_adders(
        &self,
        sample_seed: &[u8; 32],
        component: &ShardReader,
        mut get_carries: impl FnMut(usize, [u64; 3]) -> u64,
    ) {
        let mut samples = self.read_samples(sample_seed, component);
        let mut inputs = &mut samples[..self.sample_word_count];
        let offset = self.limit.next_power_of_two() - self.limit;
        for (bit_index, (words, width)) in self.list_columns().enumerate() {
            let (low_half, high_half) = inputs.split_at_mut(words.len());
            let mut sum = (offset as u64 >> bit_index & 1).wrapping_neg();
            for (position, word) in low_half.iter_mut().enumerate() {
                let [left, right] = match width {
                    64 => [*word, high_half.get(position).copied().unwrap_or(0)],
                    _ => [*word, *word >> width].map(|bits| bits & ((1 << width) - 1)),
                };
                let shifts = [1, 2, 4, 8, 16, 32].into_iter();
                let sums = sum ^ shifts.fold(left ^ right, |bits, shift| bits ^ bits << shift);
                sum = (sums >> 63).wrapping_neg();
                // majority(s, left, right) = (s + right)(left + right) + right, where the adder's
                // incoming sum `s` is `sums + left + right`.
                *word = get_carries(words.start + position, [sums ^ left, left ^ right, right]);
            }
            inputs = low_half;
        }
    }

    /// Returns a buffer that starts with the samples. Each random bit halves a column's rows.
    #[inline(always)]
    fn read_samples(&self, sample_seed: &[u8; 32], component: &ShardReader) -> SecretBuffer<u64> {
        let (length, row_count) =
            (self.sample_word_count, self.root_word_count / self.sample_word_count);
        let mut choices = vec![0u64; row_count.ilog2() as usize * length];
        let (key, salt) = sample_seed.split_at(16);
        Keystream::new(key, salt).write_bytes(0, bytemuck::cast_slice_mut(&mut choices));
        // The first choice selects the highest bit of the row index, and the last one the lowest.
        let run_row_count = row_count.min(MAX_RUN_ROW_COUNT);
        let run_count = row_count / run_row_count;
        let (run_choices, row_choices) = choices.split_at(run_count.ilog2() as usize * length);
        let mut rows = SecretBuffer::<u64>::new_zeroed((run_count - 1 + run_row_count) * length);
        for run_index in 0..run_count {
            let run = &mut rows[run_index * length..][..run_row_count * length];
            component.read_bytes(run_index * size_of_val(run), bytemuck::cast_slice_mut(run));
            select_rows(run, row_choices, length);
        }
        select_rows(&mut rows[..run_count * length], run_choices, length);
        rows
    }
}

/// Halves `rows` of `length` words once for each row of `choices`, whose set bits select the upper half.
#[inline(always)]
fn select_rows(mut rows: &mut [u64], choices: &[u64], length: usize) {
    for choices in choices.chunks(length) {
        let (low_rows, high_rows) = rows.split_at_mut(rows.len() / 2);
        for (low_row, high_row) in low_rows.chunks_mut(length).zip(high_rows.chunks(length)) {
            for ((low, high), choice) in low_row.iter_mut().zip(high_row).zip(choices) {
                *low ^= (*low ^ high) & choice;
            }
        }
        rows = low_rows;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::mix_bits;

    fn create_check(cell_count: usize, vote_capacity: usize) -> DensityCheck {
        DensityCheck::new(cell_count, vote_capacity, cell_count / 8)
    }

    /// Returns a root with the bits `cells`, and its witness.
    fn create_shard(check: &DensityCheck, seed: u8, cells: impl Iterator<Item = usize>) -> Vec<u8> {
        let mut root = vec![0; 8 * check.root_word_count];
        cells.for_each(|cell| root[cell / 8] |= 1 << (cell % 8));
        [&root[..], &check.compute_witness(&[seed; 32], &root)].concat()
    }

    fn is_valid(check: &DensityCheck, seed: u8, shard: &[u8]) -> bool {
        let mut vectors = [(); 3].map(|()| vec![0; check.count_equation_words()]);
        let outputs = vectors.each_mut().map(|words| &mut words[..]);
        check.write_equations(&[seed; 32], &ShardReader::from_bytes(shard), outputs);
        let [left, right, product] = vectors;
        (0..left.len()).all(|index| left[index] & right[index] == product[index])
    }

    #[test]
    fn unsampled_root_is_valid_exactly_up_to_its_capacity() {
        for cell_count in [256, 512, 1536, 4096, 45_056] {
            for vote_capacity in [1, 15, 16, cell_count / 13] {
                let check = create_check(cell_count, vote_capacity);
                let mut cells = Vec::from_iter(0..cell_count);
                cells.sort_by_key(|&cell| mix_bits((cell + vote_capacity) as u64));
                let max_count =
                    vote_capacity + DensityCheck::count_spare_votes(cell_count, vote_capacity);
                for count in [0, max_count, max_count + 1, 4 * vote_capacity, cell_count] {
                    let shard = create_shard(&check, 0, cells[..count].iter().copied());
                    let context = format!("{count} of {cell_count}, capacity {vote_capacity}");
                    assert_eq!(is_valid(&check, 0, &shard), count <= max_count, "{context}");
                }
            }
        }
    }

    #[test]
    fn every_bit_of_the_witness_is_checked() {
        let check = create_check(1536, 118);
        for vote_count in [100, 119] {
            let mut shard = create_shard(&check, 0, (0..vote_count).map(|index| 11 * index));
            for bit in 1536..8 * shard.len() {
                shard[bit / 8] ^= 1 << (bit % 8);
                assert!(!is_valid(&check, 0, &shard), "bit {bit} of {vote_count} votes is free");
                shard[bit / 8] ^= 1 << (bit % 8);
            }
        }
    }

    #[test]
    fn sampled_root_passes_at_one_cell_in_13_and_fails_at_one_in_9() {
        const CELL_COUNT: usize = 917_504;
        let check = create_check(CELL_COUNT, CELL_COUNT / 13);
        for (seed, divisor) in (0..40).zip([13, 9].into_iter().cycle()) {
            let count = CELL_COUNT / divisor;
            for (start, stride) in [(0, divisor), (0, 1), (CELL_COUNT - count, 1)] {
                let shard = create_shard(&check, seed, (start..).step_by(stride).take(count));
                assert_eq!(is_valid(&check, seed, &shard), divisor == 13, "seed={seed}");
            }
        }
    }

    /// Returns the probability that a binomial count of the samples is in `counts`. By Hoeffding's
    /// theorem, the tails of independent samples with unequal densities are no heavier.
    fn sum_binomial(check: &DensityCheck, density: f64, counts: Range<usize>) -> f64 {
        let sample_count = 64 * check.sample_word_count;
        let (mut log_term, mut sum) = (sample_count as f64 * (1.0 - density).ln(), 0.0);
        for count in 0..sample_count.min(counts.end) {
            sum += if counts.contains(&count) { log_term.exp() } else { 0.0 };
            let ratio = (sample_count - count) as f64 / (count + 1) as f64;
            log_term += (ratio * density / (1.0 - density)).ln();
        }
        sum
    }

    #[test]
    fn honest_roots_pass_and_no_feasible_search_passes_one_cell_in_8() {
        for cell_count in [57_344, 131_072, 917_504, 1 << 21] {
            for vote_capacity in [1, 32, 512, 2048, cell_count / 256, cell_count / 13] {
                let check = create_check(cell_count, vote_capacity);
                let density = vote_capacity as f64 / cell_count as f64;
                assert!(
                    sum_binomial(&check, density, check.limit..usize::MAX) < 1e-13,
                    "{check:?}"
                );
                let spare_count = DensityCheck::count_spare_votes(cell_count, vote_capacity);
                let density = (vote_capacity + spare_count) as f64 / cell_count as f64;
                assert!(sum_binomial(&check, density, check.limit..usize::MAX) < 1e-6, "{check:?}");
                assert!(sum_binomial(&check, 0.125, 0..check.limit).log2() < -90.0, "{check:?}");
            }
        }
    }
}
