//! Linear operations on bit vectors. Indices are public; the bits may be secret.

use zeroize::Zeroizing;

use crate::Kernel;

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

/// Writes bit `indices[i]` of `source` to bit `i` of `output`. `source` has whole words.
pub(crate) fn gather_bits(source: &[u8], indices: &[usize], output: &mut [u64]) {
    let words = source.as_chunks().0;
    Kernel::detect_fastest().run_with_features(
        #[inline(always)]
        || {
            for (word, indices) in output.iter_mut().zip(indices.chunks(64)) {
                let mut shifted_words = [0; 64];
                for (shifted, &index) in shifted_words.iter_mut().zip(indices) {
                    *shifted = u64::from_le_bytes(words[index / 64]) >> (index % 64);
                }
                *word = (0..64).fold(0, |bits, index| bits | (shifted_words[index] & 1) << index);
            }
        },
    );
}

/// Concatenates `select_field` of the `words` at the ascending `positions`. Each field has
/// `bit_count` bits, a power of two up to 64.
pub(crate) fn pack_fields(
    words: &[u64],
    positions: &[usize],
    bit_count: usize,
    select_field: impl Fn(u64) -> u64,
    output: &mut [u64],
) {
    Kernel::detect_fastest().run_with_features(
        #[inline(always)]
        || {
            for (output, positions) in output.chunks_mut(bit_count).zip(positions.chunks(64)) {
                let mut fields = [0; 64];
                if positions.get(63) == Some(&(positions[0] + 63)) {
                    for (field, &word) in fields.iter_mut().zip(&words[positions[0]..][..64]) {
                        *field = select_field(word);
                    }
                } else {
                    for (field, &position) in fields.iter_mut().zip(positions) {
                        *field = select_field(words[position]);
                    }
                }
                merge_neighbours::<32>(&mut fields, bit_count);
                merge_neighbours::<16>(&mut fields, 2 * bit_count);
                merge_neighbours::<8>(&mut fields, 4 * bit_count);
                merge_neighbours::<4>(&mut fields, 8 * bit_count);
                merge_neighbours::<2>(&mut fields, 16 * bit_count);
                merge_neighbours::<1>(&mut fields, 32 * bit_count);
                output.copy_from_slice(&fields[..output.len()]);
            }
        },
    );
}

/// Concatenates the first `PAIR_COUNT` pairs of `fields` of `bit_count` bits, unless those are whole words.
#[inline(always)]
fn merge_neighbours<const PAIR_COUNT: usize>(fields: &mut [u64; 64], bit_count: usize) {
    if bit_count < 64 {
        let mut pairs = [0; PAIR_COUNT];
        for (index, pair) in pairs.iter_mut().enumerate() {
            *pair = fields[2 * index] | fields[2 * index + 1] << bit_count;
        }
        fields[..PAIR_COUNT].copy_from_slice(&pairs);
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
    match repeat_count {
        1 => output.copy_from_slice(&source[first_word..][..output.len()]),
        2 => spread_bits::<2>(source, first_word, output),
        4 => spread_bits::<4>(source, first_word, output),
        8 => spread_bits::<8>(source, first_word, output),
        16 => spread_bits::<16>(source, first_word, output),
        32 => spread_bits::<32>(source, first_word, output),
        _ => {
            for (word, word_index) in output.iter_mut().zip(first_word..) {
                let bit_index = (word_index * 64) >> repeat_count.ilog2();
                *word = get_bit(bytemuck::cast_slice(source), bit_index).wrapping_neg();
            }
        }
    }
}

/// [`repeat_bits`] for runs of `RUN_LENGTH` bits within a word.
fn spread_bits<const RUN_LENGTH: usize>(source: &[u64], first_word: usize, output: &mut [u64]) {
    let bit_count = 64 / RUN_LENGTH;
    for (word, word_index) in output.iter_mut().zip(first_word..) {
        let mut bits = source[word_index / RUN_LENGTH] >> (word_index % RUN_LENGTH * bit_count);
        bits &= u64::MAX >> (64 - bit_count);
        // Each step splits every group of adjacent bits, and moves its upper half to that half's run.
        for step in (0..bit_count.ilog2()).rev() {
            let (width, stride) = (1 << step, RUN_LENGTH << step);
            let mask = u64::MAX / ((1 << stride) - 1) * ((1 << width) - 1);
            bits = (bits | bits << (stride - width)) & mask;
        }
        *word = bits.wrapping_mul((1 << RUN_LENGTH) - 1);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packed_fields_are_in_the_order_of_their_positions() {
        let words = Vec::from_iter((0..200).map(|it: u64| it.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        let positions = Vec::from_iter((3..200).filter(|&position| position != 100));
        for bit_count in (0..=6).map(|exponent| 1 << exponent) {
            let mut output = vec![0; (positions.len() * bit_count).div_ceil(64)];
            pack_fields(
                &words,
                &positions,
                bit_count,
                |word| word >> (64 - bit_count),
                &mut output,
            );
            for index in 0..positions.len() * bit_count {
                let source =
                    64 * (positions[index / bit_count] + 1) - bit_count + index % bit_count;
                let expected = get_bit(bytemuck::cast_slice(&words), source);
                let actual = get_bit(bytemuck::cast_slice(&output), index);
                assert_eq!(actual, expected, "bit_count={bit_count} index={index}");
            }
        }
    }

    #[test]
    fn repeated_vector_has_each_bit_in_a_run() {
        let source = [0x9e37_79b9_7f4a_7c15_u64, 0xbf58_476d_1ce4_e5b9];
        for repeat_count in (0..=8).map(|exponent| 1 << exponent) {
            let mut output = vec![0; 2 * repeat_count - 1];
            repeat_bits(&source, repeat_count, 1, &mut output);
            for index in 0..64 * output.len() {
                let expected = get_bit(bytemuck::cast_slice(&source), (64 + index) / repeat_count);
                let actual = get_bit(bytemuck::cast_slice(&output), index);
                assert_eq!(actual, expected, "repeat_count={repeat_count} index={index}");
            }
        }
    }
}
