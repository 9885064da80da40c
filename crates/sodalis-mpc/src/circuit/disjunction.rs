//! The OR of many bits, with the fewest gates or in the fewest rounds.

use std::collections::VecDeque;

use super::{CircuitBuilder, Goal, Wire};

/// A wide gate of `n` inputs takes `2^n - n - 1` AND gates on its pads.
const MAX_FAN_IN: usize = 4;

/// Returns the number of stages of [`CircuitBuilder::and_in_stages`].
fn count_stages(input_count: usize, last_fan_in: usize) -> u32 {
    match input_count {
        0 | 1 => 0,
        _ => {
            1 + (input_count.div_ceil(last_fan_in) - 1)
                .checked_ilog(MAX_FAN_IN)
                .map_or(0, |log| log + 1)
        }
    }
}

impl CircuitBuilder {
    /// Returns whether any of `wires` is set.
    pub fn or_all(&mut self, wires: &[Wire]) -> Wire {
        let terms = match self.get_goal() {
            Goal::FewestBits => self.or_pairs(wires, 1),
            Goal::FewBits => self.or_pairs(wires, 3),
            Goal::FewRounds | Goal::FewestRounds => wires.to_vec(),
        };
        if self.get_goal() == Goal::FewestRounds
            && let Some(result) = self.or_merged_gates(&terms)
        {
            return result;
        }
        if let [term] = *terms {
            return term;
        }
        let negations = terms.iter().map(|&term| self.negate_wire(term)).collect();
        let is_none_set = self.and_in_stages(negations, MAX_FAN_IN);
        self.negate_wire(is_none_set)
    }

    /// Evaluates the AND gates that yield `terms` in pairs, each with the OR of its results. Returns
    /// `None` if that saves no round. For one term it saves the round of the reports.
    fn or_merged_gates(&mut self, terms: &[Wire]) -> Option<Wire> {
        let gates: Vec<_> =
            terms.iter().map(|&term| self.get_gate_operands(term)).collect::<Option<_>>()?;
        let stage_count = count_stages(gates.len(), MAX_FAN_IN).max(1);
        let saves_stage =
            |&fan_in: &usize| count_stages(gates.len().div_ceil(2), fan_in) < stage_count;
        let last_fan_in = [MAX_FAN_IN, MAX_FAN_IN + 1].into_iter().find(saves_stage)?;
        let negations = gates.chunks(2).map(|pair| self.nor_padded_gates(pair)).collect();
        let is_none_set = self.and_in_stages(negations, last_fan_in);
        Some(self.negate_wire(is_none_set))
    }

    /// ORs the two shallowest of `wires` until at most `max_count` are left.
    fn or_pairs(&mut self, wires: &[Wire], max_count: usize) -> Vec<Wire> {
        let mut pending = VecDeque::from(wires.to_vec());
        pending.make_contiguous().sort_by_key(|&wire| self.get_depth(wire));
        while pending.len() > max_count {
            let result = self.or_wires(pending[0], pending[1]);
            pending.drain(..2);
            let depth = self.get_depth(result);
            pending.insert(pending.partition_point(|&wire| self.get_depth(wire) <= depth), result);
        }
        pending.into()
    }

    /// Builds the fewest stages, each with the narrowest gates that allow that.
    ///
    /// The last stage is a wide gate even for two inputs, since it can share the round in which the
    /// AND gates are verified.
    fn and_in_stages(&mut self, mut wires: Vec<Wire>, last_fan_in: usize) -> Wire {
        while wires.len() > last_fan_in {
            let max_group_count =
                last_fan_in * MAX_FAN_IN.pow(count_stages(wires.len(), last_fan_in) - 2);
            let group_count = max_group_count.min(wires.len().div_ceil(2));
            let get_start = |group| group * wires.len() / group_count;
            let and_group = |group| match wires[get_start(group)..get_start(group + 1)] {
                [left, right] => self.and_wires(left, right),
                ref factors => self.and_wide(factors),
            };
            wires = (0..group_count).map(and_group).collect();
        }
        self.and_wide(&wires)
    }
}
