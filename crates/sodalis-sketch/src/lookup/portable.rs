//! The sums of a table's slots, in loops that the compiler vectorizes.

use std::ops::{BitAnd, BitXorAssign, Not, Shl};

use bytemuck::Pod;

use super::Equations;
use crate::ribbon::{Equation, RIBBON_WIDTH, visit_selected};

/// See [`super::read_slots`].
#[inline(always)]
pub(super) fn read_slots(
    slot_bits: usize,
    equations: &Equations,
    table: &[u8],
    output: &mut [u64],
) {
    match slot_bits {
        1 => read_bits(equations, bytemuck::cast_slice(table), output),
        8 => read_integers::<u8>(equations, table, bytemuck::cast_slice_mut(output)),
        16 => read_integers::<u16>(equations, table, bytemuck::cast_slice_mut(output)),
        64 => read_integers::<u64>(equations, table, output),
        256 => read_arrays(equations, table.as_chunks().0, bytemuck::cast_slice_mut(output)),
        _ => unreachable!("no plane has {slot_bits} bits a slot"),
    }
}

#[inline(always)]
fn read_bits(equations: &Equations, table: &[u64], output: &mut [u64]) {
    let batches = equations.starts.chunks(64).zip(equations.low_halves.chunks(64));
    for (((starts, lows), highs), word) in batches.zip(equations.high_halves.chunks(64)).zip(output)
    {
        let (mut masks, mut sums) = ([[0; 64]; 3], [0_u64; 64]);
        for (index, ((start, low), high)) in (0..64).zip(starts.iter().zip(lows).zip(highs)) {
            let shift = start % 64;
            masks[0][index] = low << shift;
            masks[1][index] = high << shift | low >> 1 >> (63 - shift);
            masks[2][index] = high >> 1 >> (63 - shift);
        }
        for (index, &start) in (0..64).zip(starts) {
            let window = &table[start as usize / 64..][..3];
            sums[index] = window[0] & masks[0][index]
                ^ window[1] & masks[1][index]
                ^ window[2] & masks[2][index];
        }
        *word =
            (0..64).fold(0, |bits, index| bits | u64::from(sums[index].count_ones() & 1) << index);
    }
}

/// Flat loops over contiguous arrays compile to vector code; nested loops or a table of masks compile
/// to gathers or to scalar code.
#[inline(always)]
fn read_integers<T>(equations: &Equations, table: &[u8], output: &mut [T])
where
    T: Pod
        + Eq
        + From<u8>
        + BitAnd<Output = T>
        + BitXorAssign
        + Not<Output = T>
        + Shl<usize, Output = T>,
{
    let (size, zero) = (size_of::<T>(), T::zeroed());
    // For each slot of a window, the bit of its coefficient within a word of type `T`.
    let selectors: [T; RIBBON_WIDTH] =
        std::array::from_fn(|slot| T::from(1) << (slot % (8 * size)));
    for (index, value) in output.iter_mut().enumerate().take(equations.starts.len()) {
        let Equation { start, coefficients } = equations.get_equation(index);
        let (mut words, bytes) = ([zero; RIBBON_WIDTH], coefficients.to_le_bytes());
        for (words, bytes) in words.chunks_exact_mut(8 * size).zip(bytes.chunks_exact(size)) {
            words.fill(bytemuck::pod_read_unaligned(bytes));
        }
        for (word, &bit) in words.iter_mut().zip(&selectors) {
            *word = if *word & bit == bit { !zero } else { zero };
        }
        // Otherwise the loads become conditional, which AVX2 cannot vectorize for narrow slots.
        let masks = std::hint::black_box(&words);
        let (window, mut sum) = (&table[start * size..][..RIBBON_WIDTH * size], zero);
        for slot in 0..RIBBON_WIDTH {
            sum ^= bytemuck::pod_read_unaligned::<T>(&window[slot * size..][..size]) & masks[slot];
        }
        *value = sum;
    }
}

#[inline(always)]
fn read_arrays(equations: &Equations, table: &[[u8; 32]], output: &mut [[u8; 32]]) {
    for (index, value) in output.iter_mut().enumerate().take(equations.starts.len()) {
        let (Equation { start, coefficients }, mut sum) = (equations.get_equation(index), [0; 32]);
        visit_selected(
            &table[start..],
            coefficients,
            #[inline(always)]
            |slot| sum.iter_mut().zip(slot).for_each(|(sum, byte)| *sum ^= byte),
        );
        *value = sum;
    }
}
