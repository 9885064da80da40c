//! Boolean circuits over one cell's inputs.

mod builder;
mod counting;
mod disjunction;
mod registers;
mod schedule;
#[cfg(test)]
mod tests;
mod wide_gates;

pub use builder::{CircuitBuilder, Goal, Wire};
pub(crate) use registers::{GateOperands, Registers};

/// A circuit, compiled to layers of instructions on reusable registers.
#[derive(Debug)]
pub struct Circuit {
    /// One more than the depth. A layer's interactive operations depend only on those of earlier
    /// layers, so they take one round together. The last layer has none.
    layers: Vec<Layer>,
    register_count: usize,
    output_registers: Vec<usize>,
}

#[derive(Debug, Default)]
struct Layer {
    instructions: Vec<Instruction>,
    /// The target register of each AND gate, in the order of the instructions.
    gate_registers: Vec<usize>,
    /// The target register of each `OpenXor`.
    opened_registers: Vec<usize>,
}

/// `target` differs from the operand registers.
#[derive(Clone, Copy, Debug)]
struct Instruction {
    operation: Operation,
    target: usize,
}

/// The operands are node indices in a builder, and registers in an instruction.
#[derive(Clone, Copy, Debug)]
enum Operation {
    Constant(bool),
    Input(usize),
    /// A uniform bit that no party knows, from the key stream of this index.
    Random(usize),
    Xor([usize; 2]),
    And([usize; 2]),
    /// An AND, XORed with a third operand at once, which frees that register a round earlier.
    AndXor([usize; 3]),
    /// An XOR whose result all parties learn. Each of its components is then the value itself.
    OpenXor([usize; 2]),
    /// An AND whose second operand is public.
    AndPublic([usize; 2]),
    MoveCells([usize; 1], CellMove),
}

/// A linear map of each 64 consecutive cells, as a word: `(word >> shift & mask) * spread`. The
/// product must not have carries.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CellMove {
    pub shift: usize,
    pub mask: u64,
    pub spread: u64,
}

impl Operation {
    fn get_operands(&self) -> &[usize] {
        match self {
            Self::Constant(_) | Self::Input(_) | Self::Random(_) => &[],
            Self::Xor(operands)
            | Self::And(operands)
            | Self::OpenXor(operands)
            | Self::AndPublic(operands) => operands,
            Self::AndXor(operands) => operands,
            Self::MoveCells(operands, _) => operands,
        }
    }

    fn is_interactive(&self) -> bool {
        matches!(self, Self::And(_) | Self::AndXor(_) | Self::OpenXor(_))
    }
}

impl Circuit {
    /// Returns the number of AND gates. A party sends one bit for each, per cell.
    pub fn count_gates(&self) -> usize {
        self.layers.iter().map(|layer| layer.gate_registers.len()).sum()
    }

    /// Returns the number of rounds, without verification.
    pub fn get_depth(&self) -> usize {
        self.layers.len() - 1
    }

    pub(crate) fn starts_with_random_bits(&self) -> bool {
        let is_random =
            |instruction: &Instruction| matches!(instruction.operation, Operation::Random(_));
        self.layers[0].instructions.iter().any(is_random)
    }

    pub(crate) fn get_opened_registers(&self, layer_index: usize) -> &[usize] {
        &self.layers[layer_index].opened_registers
    }

    pub(crate) fn count_outputs(&self) -> usize {
        self.output_registers.len()
    }

    pub(crate) fn count_registers(&self) -> usize {
        self.register_count
    }

    pub(crate) fn get_gate_registers(&self, layer_index: usize) -> &[usize] {
        &self.layers[layer_index].gate_registers
    }
}
