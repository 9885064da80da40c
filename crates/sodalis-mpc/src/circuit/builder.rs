//! Construction of circuits, with constant folding.

use super::{CellMove, Circuit, Operation, schedule};

/// A pad is drawn this many rounds before it is used, which suffices for products of eight pads.
const PAD_PRODUCT_DEPTH: usize = 3;

/// One bit of a cell. It is valid only in the builder that returned it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wire(usize);

impl Wire {
    pub const ZERO: Self = Self(0);
    pub const ONE: Self = Self(1);
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Node {
    pub operation: Operation,
    /// The number of rounds after which the value exists.
    pub depth: usize,
}

/// What the threshold circuits minimize. The figures are for "at least 3 of 40" products, with
/// the products and the verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Goal {
    /// 79 bits a cell, in 8 rounds.
    FewestBits,
    /// 84 bits in 6 rounds.
    FewBits,
    /// 101 bits in 5 rounds.
    FewRounds,
    /// 175 bits in 4 rounds.
    FewestRounds,
}

/// Records operations. XOR and NOT cost no communication.
#[derive(Debug)]
pub struct CircuitBuilder {
    goal: Goal,
    nodes: Vec<Node>,
    input_count: usize,
}

impl Default for CircuitBuilder {
    fn default() -> Self {
        Self::new(Goal::FewestBits)
    }
}

impl CircuitBuilder {
    pub fn new(goal: Goal) -> Self {
        let nodes = [false, true].map(|bit| Node { operation: Operation::Constant(bit), depth: 0 });
        Self { goal, nodes: nodes.into(), input_count: 0 }
    }

    /// Adds the input with the next index, starting at 0.
    pub fn add_input(&mut self) -> Wire {
        self.input_count += 1;
        self.add_node(Operation::Input(self.input_count - 1))
    }

    pub fn add_inputs(&mut self, input_count: usize) -> Vec<Wire> {
        (0..input_count).map(|_| self.add_input()).collect()
    }

    pub fn xor_wires(&mut self, left: Wire, right: Wire) -> Wire {
        match (left, right) {
            (Wire::ZERO, other) | (other, Wire::ZERO) => other,
            _ if left == right => Wire::ZERO,
            _ => self.add_node(Operation::Xor([left.0, right.0])),
        }
    }

    pub fn and_wires(&mut self, left: Wire, right: Wire) -> Wire {
        match (left, right) {
            (Wire::ZERO, _) | (_, Wire::ZERO) => Wire::ZERO,
            (Wire::ONE, other) | (other, Wire::ONE) => other,
            _ if left == right => left,
            _ => self.add_node(Operation::And([left.0, right.0])),
        }
    }

    pub fn or_wires(&mut self, left: Wire, right: Wire) -> Wire {
        if left == Wire::ONE || right == Wire::ONE {
            return Wire::ONE;
        }
        let sum = self.xor_wires(left, right);
        self.and_xor(left, right, sum)
    }

    pub fn negate_wire(&mut self, wire: Wire) -> Wire {
        self.xor_wires(wire, Wire::ONE)
    }

    /// Compiles the operations on which `outputs` depend. Other inputs are never read.
    pub fn build_circuit(self, outputs: &[Wire]) -> Circuit {
        let output_nodes: Vec<usize> = outputs.iter().map(|wire| wire.0).collect();
        schedule::compile_circuit(&self.nodes, &output_nodes)
    }

    /// Returns `left * right + addend`. `addend` must not be deeper than both factors.
    pub(super) fn and_xor(&mut self, left: Wire, right: Wire, addend: Wire) -> Wire {
        let is_constant = |wire| matches!(wire, Wire::ZERO | Wire::ONE);
        if is_constant(left) || is_constant(right) || left == right || addend == Wire::ZERO {
            let product = self.and_wires(left, right);
            return self.xor_wires(product, addend);
        }
        self.add_node(Operation::AndXor([left.0, right.0, addend.0]))
    }

    /// Returns `wire` XOR a fresh secret pad, which all parties learn, and that pad. A constant
    /// needs none.
    pub(super) fn open_padded(&mut self, wire: Wire) -> (Wire, Wire) {
        if matches!(wire, Wire::ZERO | Wire::ONE) {
            return (wire, Wire::ZERO);
        }
        let pad = self.add_node(Operation::Random(self.nodes.len()));
        self.nodes[pad.0].depth = self.get_depth(wire).saturating_sub(PAD_PRODUCT_DEPTH);
        (self.open_sum(wire, pad), pad)
    }

    /// Returns `wire` XOR `pad`, which all parties learn. `pad` must be secret, uniform and unused.
    pub(crate) fn open_sum(&mut self, wire: Wire, pad: Wire) -> Wire {
        self.add_node(Operation::OpenXor([wire.0, pad.0]))
    }

    pub(crate) fn move_cells(&mut self, wire: Wire, cell_move: CellMove) -> Wire {
        self.add_node(Operation::MoveCells([wire.0], cell_move))
    }

    /// `public` must be a function of padded values from [`Self::open_padded`].
    pub(super) fn and_public(&mut self, wire: Wire, public: Wire) -> Wire {
        match (wire, public) {
            (Wire::ZERO | Wire::ONE, _) | (_, Wire::ZERO | Wire::ONE) => {
                self.and_wires(wire, public)
            }
            _ => self.add_node(Operation::AndPublic([wire.0, public.0])),
        }
    }

    /// Returns the factors and the addend of `wire`, if it is the result of an AND gate.
    pub(super) fn get_gate_operands(&self, wire: Wire) -> Option<[Wire; 3]> {
        match self.nodes[wire.0].operation {
            Operation::And([left, right]) => Some([Wire(left), Wire(right), Wire::ZERO]),
            Operation::AndXor(operands) => Some(operands.map(Wire)),
            _ => None,
        }
    }

    pub(super) fn get_goal(&self) -> Goal {
        self.goal
    }

    pub(super) fn get_depth(&self, wire: Wire) -> usize {
        self.nodes[wire.0].depth
    }

    fn add_node(&mut self, operation: Operation) -> Wire {
        let operand_depths = operation.get_operands().iter().map(|&index| self.nodes[index].depth);
        let depth = operand_depths.max().unwrap_or(0) + usize::from(operation.is_interactive());
        self.nodes.push(Node { operation, depth });
        Wire(self.nodes.len() - 1)
    }
}
