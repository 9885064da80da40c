//! One party's evaluation of a job on a range of cells, one layer at a time.
//!
//! For an AND gate, party `i` sends the previous party
//! `w_i = (x_i + x_{i+1})(y_i + y_{i+1}) + m_{i+1}`, where the mask comes from its right key. Both
//! holders of component `i` of the product then compute it as `w_i + x_i y_i + m_i`.

use std::ops::Range;

use crate::circuit::{GateOperands, Registers};
use crate::keys::MaskGenerator;
use crate::{Circuit, Job, SecretBits};

/// The bytes of one word in a message.
pub(super) type MessageWord = [u8; 8];

pub(super) struct Chunk<'a> {
    job_index: usize,
    /// Unique in the session.
    index: usize,
    circuit: &'a Circuit,
    registers: Registers<'a>,
    /// The number of words in one component of a wire.
    wire_length: usize,
    /// The layer that is computed or completed next.
    layer_index: usize,
}

impl<'a> Chunk<'a> {
    pub fn new(job_index: usize, job: Job<'a>, words: Range<usize>, index: usize) -> Self {
        let (circuit, wire_length) = (job.circuit, words.len());
        let registers = Registers::new(job, words, 2);
        Self { job_index, index, circuit, registers, wire_length, layer_index: 0 }
    }

    pub fn has_remaining_rounds(&self) -> bool {
        self.layer_index < self.circuit.get_depth()
    }

    /// Returns the number of words that the current layer adds to a gate message.
    pub fn count_gate_words(&self) -> usize {
        self.wire_length * self.circuit.get_gate_registers(self.layer_index).len()
    }

    /// Returns the number of words that the current layer adds to a padded opening.
    pub fn count_padded_words(&self) -> usize {
        self.wire_length * self.circuit.get_opened_registers(self.layer_index).len()
    }

    /// Runs the current layer. Replaces this party's masks in `message` with the gate message, and
    /// writes the gates' operands to `record`, as `[side][component]`.
    ///
    /// `pads` has a generator for each component of the random bits.
    #[inline(always)]
    pub fn compute_layer(
        &mut self,
        pads: Option<[&MaskGenerator; 2]>,
        message: &mut [MessageWord],
        record: [[&mut [u64]; 2]; 2],
    ) {
        let (length, chunk_index) = (self.wire_length, self.index);
        let mut rows = message.chunks_exact_mut(length);
        let mut record = record.map(|side| side.map(|words| words.chunks_exact_mut(length)));
        self.registers.run_layer(
            self.layer_index,
            |stream_index, register| {
                let pads = pads.expect("random bits wait for the keys");
                for (pads, component) in pads.into_iter().zip(register.chunks_mut(length)) {
                    let bytes = bytemuck::cast_slice_mut(component);
                    pads.add_masks(chunk_index << u32::BITS | stream_index, bytes);
                }
            },
            #[inline(always)]
            |GateOperands { left, right, target }| {
                let operands = [left, right].map(|wire| wire.split_at(length).into());
                compute_gate(operands, rows.next().expect("a row for each gate"), target);
                for (rows, words) in
                    record.as_flattened_mut().iter_mut().zip(operands.as_flattened())
                {
                    rows.next().expect("a row for each gate").copy_from_slice(words);
                }
            },
        );
    }

    /// Appends this party's components of the padded values that the current layer opens.
    pub fn append_padded_values(&mut self, components: [&mut Vec<u64>; 2]) {
        for (index, words) in components.into_iter().enumerate() {
            for &register in self.circuit.get_opened_registers(self.layer_index) {
                let register = self.registers.get_register_mut(register);
                words.extend(&register[index * self.wire_length..][..self.wire_length]);
            }
        }
    }

    /// Completes the current layer and advances to the next. The arguments are the previous party's
    /// masks, the next party's gate message, and the opened padded values.
    #[inline(always)]
    pub fn complete_layer(&mut self, masks: &[u64], received: &[u64], padded_values: &[u64]) {
        let length = self.wire_length;
        let rows = masks.chunks_exact(length).zip(received.chunks_exact(length));
        let gate_registers = self.circuit.get_gate_registers(self.layer_index);
        for (&register, terms) in gate_registers.iter().zip(rows) {
            let components = self.registers.get_register_mut(register).chunks_exact_mut(length);
            for (component, terms) in components.zip(<[_; 2]>::from(terms)) {
                component.iter_mut().zip(terms).for_each(|(word, term)| *word ^= term);
            }
        }
        let opened_registers = self.circuit.get_opened_registers(self.layer_index);
        for (&register, value) in opened_registers.iter().zip(padded_values.chunks_exact(length)) {
            let components = self.registers.get_register_mut(register).chunks_exact_mut(length);
            components.for_each(|component| component.copy_from_slice(value));
        }
        self.layer_index += 1;
    }

    /// Runs the local instructions that follow the last round, and stores the outputs among those
    /// of all jobs.
    pub fn finish_outputs(mut self, outputs: &mut [Vec<SecretBits>]) {
        self.registers.run_layer(
            self.layer_index,
            |_, _| unreachable!("a pad is opened after it is drawn"),
            |_| unreachable!("the last layer has no gates"),
        );
        self.registers.store_outputs(&mut outputs[self.job_index]);
    }
}

/// Replaces the masks in `row` with the message, and sets `target` to the locally known terms.
#[inline(always)]
fn compute_gate(operands: [[&[u64]; 2]; 2], row: &mut [MessageWord], target: &mut [u64]) {
    let length = row.len();
    let [[x0, x1], [y0, y1]] = operands.map(|components| components.map(|words| &words[..length]));
    let (z0, z1) = target[..2 * length].split_at_mut(length);
    for index in 0..length {
        let mask = u64::from_le_bytes(row[index]);
        let sent = (x0[index] ^ x1[index]) & (y0[index] ^ y1[index]) ^ mask;
        row[index] = sent.to_le_bytes();
        z0[index] = x0[index] & y0[index] ^ sent;
        z1[index] = x1[index] & y1[index] ^ mask;
    }
}

/// Selects a product to flip: the layer's index, and a map from its bit count to a bit index.
#[cfg(test)]
pub(super) type GateFault = (usize, fn(usize) -> usize);

#[cfg(test)]
impl Chunk<'_> {
    /// Flips one product of the layer that was just computed, in `message` and in this party's
    /// own component, as a cheater that keeps its state consistent would.
    pub fn flip_product(
        &mut self,
        (layer_index, select_bit): GateFault,
        message: &mut [MessageWord],
    ) {
        if layer_index != self.layer_index {
            return;
        }
        let bit_index = select_bit(64 * message.len());
        message.as_flattened_mut()[bit_index / 8] ^= 1 << (bit_index % 8);
        let (gate_index, word_index) =
            (bit_index / 64 / self.wire_length, bit_index / 64 % self.wire_length);
        let register = self.circuit.get_gate_registers(layer_index)[gate_index];
        self.registers.get_register_mut(register)[word_index] ^= 1 << (bit_index % 64);
    }
}
