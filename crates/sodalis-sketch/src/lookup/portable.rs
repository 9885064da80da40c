//! The sums of a table's slots, on any processor.

use super::Equations;
use crate::ribbon::{Equation, visit_selected};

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
        8 => read_arrays::<1>(equations, table, output),
        16 => read_arrays::<2>(equations, table, output),
        64 => read_arrays::<8>(equations, table, output),
        256 => read_arrays::<32>(equations, table, output),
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

/// A slot has `SIZE` bytes.
#[inline(always)]
fn read_arrays<const SIZE: usize>(equations: &Equations, table: &[u8], output: &mut [u64]) {
    let table = table.as_chunks::<SIZE>().0;
    let output = bytemuck::cast_slice_mut::<u64, u8>(output).as_chunks_mut().0;
    for (index, value) in output.iter_mut().enumerate().take(equations.starts.len()) {
        let (Equation { start, coefficients }, mut sum) =
            (equations.get_equation(index), [0; SIZE]);
        visit_selected(
            &table[start..],
            coefficients,
            #[inline(always)]
            |slot| sum.iter_mut().zip(slot).for_each(|(sum, byte)| *sum ^= byte),
        );
        *value = sum;
    }
}
