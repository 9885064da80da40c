//! The circuit for thermometer codes, which the attributes and the activity block share.

use std::ops::Range;

use crate::{CircuitBuilder, Wire};

/// Makes each field a valid thermometer code, by ORing each of its bits into the lower ones.
/// `wires` has the bits of `fields`, in order.
///
/// A member can vote for a level and not for a lower one. Without this step the opened bits could
/// then have gaps, which the published level would not show.
pub(super) fn fill_fields(
    circuit: &mut CircuitBuilder,
    fields: &[Range<usize>],
    mut wires: &mut [Wire],
) {
    for field in fields {
        let levels = wires.split_off_mut(..field.len()).expect("each bit has a wire");
        for index in 0..levels.len() {
            levels[index] = circuit.or_all(&levels[index..]);
        }
    }
}
