//! The OR of many bits, with the fewest gates or in the fewest rounds.

use std::collections::VecDeque;

use super::{CircuitBuilder, Goal, Wire};

/// A wide gate of `n` inputs takes `2^n - n - 1` AND gates on its pads.
const MAX_FAN_IN: usize = 4;

impl CircuitBuilder {
    /// Returns whether any of `wires` is set.
    pub(super) fn or_all(&mut self, wires: &[Wire]) -> Wire {
        let max_term_count = match self.get_goal() {
            Goal::FewestBits => 1,
            Goal::Balanced => 3,
            Goal::FewestRounds => usize::MAX,
        };
        let terms = self.or_pairs(wires, max_term_count);
        if let [term] = *terms {
            return term;
        }
        let negations = terms.iter().map(|&term| self.not(term)).collect();
        let is_none_set = self.and_in_stages(negations);
        self.not(is_none_set)
    }

    /// ORs the two shallowest of `wires` until at most `max_count` are left.
    fn or_pairs(&mut self, wires: &[Wire], max_count: usize) -> Vec<Wire> {
        let mut pending = VecDeque::from(wires.to_vec());
        pending.make_contiguous().sort_by_key(|&wire| self.get_depth(wire));
        while pending.len() > max_count {
            let result = self.or(pending[0], pending[1]);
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
    fn and_in_stages(&mut self, mut wires: Vec<Wire>) -> Wire {
        while wires.len() > MAX_FAN_IN {
            let max_group_count = MAX_FAN_IN.pow((wires.len() - 1).ilog(MAX_FAN_IN));
            let group_count = max_group_count.min(wires.len().div_ceil(2));
            let get_start = |group| group * wires.len() / group_count;
            let and_group = |group| match wires[get_start(group)..get_start(group + 1)] {
                [left, right] => self.and(left, right),
                ref factors => self.and_wide(factors),
            };
            wires = (0..group_count).map(and_group).collect();
        }
        self.and_wide(&wires)
    }

    /// Returns the product of `factors` one round after them.
    ///
    /// Each factor is opened under a one-time pad. The product of the terms `opened + pad` is then
    /// linear in the products of the pads, which earlier rounds have computed.
    fn and_wide(&mut self, factors: &[Wire]) -> Wire {
        if factors.len() < 2 {
            return factors.first().copied().unwrap_or(Wire::ONE);
        }
        let (padded_factors, pads): (Vec<Wire>, Vec<Wire>) =
            factors.iter().map(|&factor| self.open_padded(factor)).unzip();
        let mut terms = self.multiply_subsets(&pads);
        for &padded_factor in padded_factors.iter().rev() {
            let terms_with_pad = terms.split_off(terms.len() / 2);
            for (term, term_with_pad) in terms.iter_mut().zip(terms_with_pad) {
                let product = self.and_public(*term, padded_factor);
                *term = self.xor(product, term_with_pad);
            }
        }
        terms[0]
    }

    /// Element `i` of the result is the product of the `wires` at the set bits of `i`.
    fn multiply_subsets(&mut self, wires: &[Wire]) -> Vec<Wire> {
        if let [wire] = *wires {
            return vec![Wire::ONE, wire];
        }
        let (low_wires, high_wires) = wires.split_at(wires.len() / 2);
        let low_products = self.multiply_subsets(low_wires);
        let mut products = Vec::new();
        for high_product in self.multiply_subsets(high_wires) {
            products.extend(low_products.iter().map(|&low| self.and(low, high_product)));
        }
        products
    }
}
