//! The interpreter that runs a circuit on a range of cells, for both backends.

use std::ops::{BitAnd, BitXor, Range};

use sodalis_sketch::SecretBuffer;

use super::{CellMove, Instruction, Operation};
use crate::{InputRange, Job, SecretBits};

/// The operands and the target of an instruction, each with all of its components.
pub(crate) struct GateOperands<'a> {
    pub left: &'a [u64],
    pub right: &'a [u64],
    pub target: &'a mut [u64],
}

impl GateOperands<'_> {
    #[inline(always)]
    pub fn combine_words(self, combine: impl Fn(u64, u64) -> u64) {
        for ((result, &left), &right) in self.target.iter_mut().zip(self.left).zip(self.right) {
            *result = combine(left, right);
        }
    }
}

/// The live wires of a job for the cells of `words`. A register holds its components in sequence.
pub(crate) struct Registers<'a> {
    job: Job<'a>,
    words: Range<usize>,
    component_count: usize,
    values: SecretBuffer<u64>,
}

impl<'a> Registers<'a> {
    pub fn new(job: Job<'a>, words: Range<usize>, component_count: usize) -> Self {
        let length = job.circuit.register_count * component_count * words.len();
        Self { job, words, component_count, values: SecretBuffer::new_zeroed(length) }
    }

    pub fn get_register_mut(&mut self, register: usize) -> &mut [u64] {
        let range = self.locate_register(register);
        &mut self.values[range]
    }

    /// Runs the local instructions of a layer, and passes each AND gate to `evaluate_gate`.
    /// `add_random` receives a stream index and a zeroed register.
    #[inline(always)]
    pub fn run_layer(
        &mut self,
        layer_index: usize,
        mut add_random: impl FnMut(usize, &mut [u64]),
        mut evaluate_gate: impl FnMut(GateOperands),
    ) {
        let circuit = self.job.circuit;
        for &Instruction { operation, target } in &circuit.layers[layer_index].instructions {
            match operation {
                // Three equal components add up to the same bit.
                Operation::Constant(bit) => {
                    self.get_register_mut(target).fill(if bit { u64::MAX } else { 0 });
                }
                Operation::Input(input_index) => self.load_input(input_index, target),
                Operation::Random(stream_index) => {
                    let register = self.get_register_mut(target);
                    register.fill(0);
                    add_random(stream_index, register);
                }
                Operation::Xor(operands) | Operation::OpenXor(operands) => {
                    self.borrow_operands(operands, target).combine_words(BitXor::bitxor);
                }
                Operation::AndPublic(operands) => {
                    self.borrow_operands(operands, target).combine_words(BitAnd::bitand);
                }
                Operation::MoveCells([source], CellMove { shift, mask, spread }) => {
                    let [source, target] = self.borrow_registers([source, target]);
                    for (result, word) in target.iter_mut().zip(source) {
                        *result = (*word >> shift & mask).wrapping_mul(spread);
                    }
                }
                Operation::And([left, right]) | Operation::AndXor([left, right, _]) => {
                    evaluate_gate(self.borrow_operands([left, right], target));
                    if let Operation::AndXor([.., addend]) = operation {
                        let [addend, target] = self.borrow_registers([addend, target]);
                        target.iter_mut().zip(addend).for_each(|(sum, addend)| *sum ^= *addend);
                    }
                }
            }
        }
    }

    /// Copies the circuit's outputs to their range of `outputs`, after the last layer has run.
    pub fn store_outputs(&self, outputs: &mut [SecretBits]) {
        for (output, &register) in outputs.iter_mut().zip(&self.job.circuit.output_registers) {
            let components = self.values[self.locate_register(register)].chunks(self.words.len());
            for (index, component) in components.enumerate() {
                output.get_component_mut(index)[self.words.clone()].copy_from_slice(component);
            }
        }
    }

    fn load_input(&mut self, input_index: usize, target: usize) {
        let (read_input, words) = (self.job.read_input, self.words.clone());
        let components = self.get_register_mut(target).chunks_mut(words.len());
        for (component_index, component) in components.enumerate() {
            read_input(
                InputRange { input_index, component_index, first_word: words.start },
                component,
            );
        }
    }

    fn locate_register(&self, register: usize) -> Range<usize> {
        let length = self.component_count * self.words.len();
        register * length..(register + 1) * length
    }

    fn borrow_operands(&mut self, [left, right]: [usize; 2], target: usize) -> GateOperands<'_> {
        let [left, right, target] = self.borrow_registers([left, right, target]);
        GateOperands { left, right, target }
    }

    fn borrow_registers<const N: usize>(&mut self, registers: [usize; N]) -> [&mut [u64]; N] {
        let ranges = registers.map(|register| self.locate_register(register));
        self.values.get_disjoint_mut(ranges).expect("an instruction's registers are distinct")
    }
}
