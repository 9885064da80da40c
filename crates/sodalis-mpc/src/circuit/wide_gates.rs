//! Functions of a degree above 2, in one round.
//!
//! Each input is opened under a one-time pad. A polynomial in the terms `opened + pad` is then
//! linear in the products of the pads, which earlier rounds have computed.

use super::{CircuitBuilder, Wire};

impl CircuitBuilder {
    /// Returns whether `left * right + addend` is 0 for all of `gates`, one round after the operands.
    /// Two gates take 11 AND gates on their pads.
    pub(super) fn nor_padded_gates(&mut self, gates: &[[Wire; 3]]) -> Wire {
        let negations: Vec<_> = gates.iter().map(|&gate| self.negate_padded_gate(gate)).collect();
        self.multiply_sums(Wire::ONE, &negations)
    }

    /// Returns `left * right + addend + 1` as terms of a public factor and a function of the pads.
    fn negate_padded_gate(&mut self, operands: [Wire; 3]) -> [(Wire, Wire); 4] {
        let [(left, left_pad), (right, right_pad), (addend, addend_pad)] =
            operands.map(|operand| self.open_padded(operand));
        let product = self.and_public(left, right);
        let sum = self.xor_wires(product, addend);
        let (public_term, pad_term) = (self.negate_wire(sum), self.and_wires(left_pad, right_pad));
        let pad_term = self.xor_wires(pad_term, addend_pad);
        [(public_term, Wire::ONE), (left, right_pad), (right, left_pad), (Wire::ONE, pad_term)]
    }

    /// Returns `factor`, which is a function of pads, times each of `sums`.
    fn multiply_sums(&mut self, factor: Wire, sums: &[[(Wire, Wire); 4]]) -> Wire {
        let Some((terms, other_sums)) = sums.split_first() else { return factor };
        terms.iter().fold(Wire::ZERO, |result, &(public, pad)| {
            let factor = self.and_wires(factor, pad);
            let product = self.multiply_sums(factor, other_sums);
            let term = self.and_public(product, public);
            self.xor_wires(result, term)
        })
    }

    /// Returns the product of `factors` one round after them.
    pub(super) fn and_wide(&mut self, factors: &[Wire]) -> Wire {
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
                *term = self.xor_wires(product, term_with_pad);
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
            products.extend(low_products.iter().map(|&low| self.and_wires(low, high_product)));
        }
        products
    }
}
