//! Linear operations on bit vectors. Indices are public; the bits may be secret.

use zeroize::Zeroizing;

#[inline]
pub(crate) fn get_bit(bytes: &[u8], index: usize) -> u64 {
    u64::from(bytes[index / 8] >> (index % 8) & 1)
}

pub(crate) fn list_set_bits(words: &[u64]) -> impl Iterator<Item = usize> {
    words.iter().enumerate().flat_map(|(word_index, &word)| {
        let clear_lowest = |&bits: &u64| Some(bits & bits.wrapping_sub(1));
        std::iter::successors(Some(word), clear_lowest)
            .take_while(|&bits| bits != 0)
            .map(move |bits| word_index * 64 + bits.trailing_zeros() as usize)
    })
}

/// Writes bit `indices[i]` of `source` to bit `i` of `output`.
pub(crate) fn gather_bits(source: &[u8], indices: &[usize], output: &mut [u64]) {
    for (word, indices) in output.iter_mut().zip(indices.chunks(64)) {
        *word = indices.iter().rev().fold(0, |bits, &index| bits << 1 | get_bit(source, index));
    }
}

/// Writes the words from `first_word` on of the vector that has each bit of `source`
/// `repeat_count` times. `repeat_count` is a power of two.
pub(crate) fn repeat_bits(
    source: &[u64],
    repeat_count: usize,
    first_word: usize,
    output: &mut [u64],
) {
    let source = bytemuck::cast_slice(source);
    let run_length = repeat_count.min(64);
    let run = u64::MAX >> (64 - run_length);
    for (word, word_index) in output.iter_mut().zip(first_word..) {
        let first_bit = (word_index * 64) >> repeat_count.ilog2();
        let runs = (0..64 >> run_length.ilog2())
            .map(|index| (get_bit(source, first_bit + index) * run) << (index * run_length));
        *word = runs.fold(0, |bits, run| bits | run);
    }
}

/// Writes `rows`, which have one word each, as 64 columns padded to whole words.
#[inline(always)]
pub(crate) fn transpose_rows(rows: &[u64], output: &mut [u64]) {
    let block_count = rows.len().div_ceil(64);
    let mut block = Zeroizing::new([0; 64]);
    for (block_index, rows) in rows.chunks(64).enumerate() {
        block[rows.len()..].fill(0);
        block[..rows.len()].copy_from_slice(rows);
        transpose_square(&mut block);
        for (column, &word) in block.iter().enumerate() {
            output[column * block_count + block_index] = word;
        }
    }
}

/// Swaps bit `j` of word `i` with bit `i` of word `j`.
#[inline(always)]
pub(crate) fn transpose_square(block: &mut [u64; 64]) {
    swap_quadrants::<32>(block);
    swap_quadrants::<16>(block);
    swap_quadrants::<8>(block);
    swap_quadrants::<4>(block);
    swap_quadrants::<2>(block);
    swap_quadrants::<1>(block);
}

/// Swaps the off-diagonal `SIZE` × `SIZE` quadrants of every square of twice that size.
#[inline(always)]
fn swap_quadrants<const SIZE: usize>(block: &mut [u64; 64]) {
    let mask = u64::MAX / ((1 << SIZE) + 1);
    for rows in block.chunks_exact_mut(2 * SIZE) {
        let (upper_rows, lower_rows) = rows.split_at_mut(SIZE);
        for (upper, lower) in upper_rows.iter_mut().zip(lower_rows) {
            let difference = (*upper >> SIZE ^ *lower) & mask;
            *upper ^= difference << SIZE;
            *lower ^= difference;
        }
    }
}
