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
        fill_lower_levels(circuit, levels);
    }
}

fn fill_lower_levels(circuit: &mut CircuitBuilder, levels: &mut [Wire]) {
    if levels.len() > 1 {
        let (lower_levels, upper_levels) = levels.split_at_mut(levels.len() / 2);
        fill_lower_levels(circuit, lower_levels);
        fill_lower_levels(circuit, upper_levels);
        lower_levels.iter_mut().for_each(|level| *level = circuit.or(*level, upper_levels[0]));
    }
}
