//! AND gates on replicated shares, with a record of them for the proof.
//!
//! Party `i` sends the previous party `w_i = (x_i + x_{i+1})(y_i + y_{i+1}) + m_{i+1}`, where the
//! mask comes from its right key. Both holders of component `i` of the product then compute it
//! as `w_i + x_i y_i + m_i`.

use std::ops::Range;

use sodalis_sketch::SecretBuffer;
use zeroize::Zeroizing;

use crate::circuit::{GateOperands, Registers};
use crate::keys::MaskGenerator;
use crate::message::Message;
use crate::proof::{Group, ProverInput};
use crate::{Circuit, Job, Kernel, MessageKind, SecretBits};

/// One party's evaluation of a job on a range of cells.
pub(super) struct Evaluator<'a> {
    kernel: Kernel,
    circuit: &'a Circuit,
    registers: Registers<'a>,
    /// The number of words in one component of a wire.
    wire_length: usize,
    /// The number of words that earlier layers take in each recorded vector.
    layer_offset: usize,
    /// `[side][component]` of all gates, padded with zeros to whole groups.
    operands: [[SecretBuffer<Group>; 2]; 2],
    /// The next party's gate messages, likewise.
    received: SecretBuffer<Group>,
}

impl<'a> Evaluator<'a> {
    pub fn new(kernel: Kernel, job: Job<'a>, words: Range<usize>) -> Self {
        let wire_length = words.len();
        let group_count =
            (8 * wire_length * job.circuit.count_gates()).div_ceil(size_of::<Group>());
        let allocate_vector = |()| SecretBuffer::new_zeroed(group_count);
        Self {
            kernel,
            circuit: job.circuit,
            registers: Registers::new(job, words, 2),
            wire_length,
            layer_offset: 0,
            operands: [(); 2].map(|()| [(); 2].map(allocate_vector)),
            received: allocate_vector(()),
        }
    }

    pub fn count_groups(&self) -> usize {
        self.received.len()
    }

    /// Returns the payload length of a layer's gate message.
    pub fn get_message_length(&self, layer_index: usize) -> usize {
        8 * self.wire_length * self.circuit.get_gate_registers(layer_index).len()
    }

    /// Runs a layer, and returns its gate message. `masks` is this party's own stream, and `pads`
    /// has a stream for each component of the random bits, except in the first layer.
    pub fn compute_layer(
        &mut self,
        layer_index: usize,
        masks: &MaskGenerator,
        pads: &[MaskGenerator],
    ) -> Message {
        let mut message =
            Message::new_zeroed(MessageKind::Gate, self.get_message_length(layer_index));
        masks.add_masks(layer_index, message.get_payload_mut());
        let length = self.wire_length;
        let mut rows = message.get_payload_mut().as_chunks_mut().0.chunks_exact_mut(length);
        let mut offset = self.layer_offset;
        self.kernel.run(
            #[inline(always)]
            || {
                self.registers.run_layer(
                    layer_index,
                    |stream_index, register| {
                        for (index, component) in register.chunks_mut(length).enumerate() {
                            pads[index]
                                .add_masks(stream_index, bytemuck::cast_slice_mut(component));
                        }
                    },
                    #[inline(always)]
                    |GateOperands { left, right, target }| {
                        let operands = [left, right].map(|wire| wire.split_at(length).into());
                        compute_gate(operands, rows.next().expect("a row for each gate"), target);
                        for (vector, words) in
                            self.operands.as_flattened_mut().iter_mut().zip(operands.as_flattened())
                        {
                            bytemuck::cast_slice_mut(vector)[offset..][..length]
                                .copy_from_slice(words);
                        }
                        offset += length;
                    },
                );
            },
        );
        message
    }

    /// Completes a layer's products with the next party's message `payload` and the previous
    /// party's stream `masks`.
    pub fn complete_gates(&mut self, layer_index: usize, payload: &[u8], masks: &MaskGenerator) {
        // The record holds the masks until each word is replaced by the received one.
        let record = &mut bytemuck::cast_slice_mut(&mut self.received)[8 * self.layer_offset..];
        let record = &mut record[..payload.len()];
        masks.add_masks(layer_index, record);
        let length = self.wire_length;
        let rows = bytemuck::cast_slice_mut::<_, u64>(record)
            .chunks_exact_mut(length)
            .zip(payload.as_chunks().0.chunks_exact(length));
        let gate_registers = self.circuit.get_gate_registers(layer_index);
        self.kernel.run(
            #[inline(always)]
            || {
                for (&register, (record, received)) in gate_registers.iter().zip(rows) {
                    let (first, second) =
                        self.registers.get_register_mut(register).split_at_mut(length);
                    for (((first, second), record), received) in
                        first.iter_mut().zip(second).zip(record).zip(received)
                    {
                        *first ^= *record;
                        *record = u64::from_le_bytes(*received);
                        *second ^= *record;
                    }
                }
            },
        );
        self.layer_offset += payload.len() / 8;
    }

    /// Returns this party's components of the padded values that a layer opens.
    pub fn read_padded_values(&mut self, layer_index: usize) -> [Zeroizing<Vec<u64>>; 2] {
        let (registers, length) =
            (self.circuit.get_opened_registers(layer_index), self.wire_length);
        [0, length].map(|offset| {
            let mut words = Zeroizing::new(Vec::with_capacity(registers.len() * length));
            for &register in registers {
                words.extend(&self.registers.get_register_mut(register)[offset..][..length]);
            }
            words
        })
    }

    /// Replaces both components of a layer's padded values with the opened `words`.
    pub fn write_padded_values(&mut self, layer_index: usize, words: &[u64]) {
        let registers = self.circuit.get_opened_registers(layer_index);
        for (&register, value) in registers.iter().zip(words.chunks(self.wire_length)) {
            let components = self.registers.get_register_mut(register).chunks_mut(value.len());
            components.for_each(|component| component.copy_from_slice(value));
        }
    }

    /// Runs the local instructions that follow the last round, and stores the outputs.
    pub fn finish_outputs(&mut self, outputs: &mut [SecretBits]) {
        self.registers.run_layer(
            self.circuit.get_depth(),
            |_, _| unreachable!("a pad is opened after it is drawn"),
            |_| unreachable!("the last layer has no gates"),
        );
        self.registers.store_outputs(outputs);
    }

    pub fn get_prover_input(&self) -> ProverInput<'_> {
        ProverInput(self.operands.each_ref().map(|[first, second]| [&**first, &**second]))
    }

    /// Returns the left verifier's shares of the next party's operands and products.
    pub fn get_left_shares(&self) -> ([&[Group]; 2], &[Group]) {
        (self.operands.each_ref().map(|[_, second]| &**second), &self.received)
    }

    /// Returns the right verifier's shares of the previous party's operands and products. The
    /// latter are that party's `masks`, which overwrite the left verifier's shares.
    pub fn generate_right_shares(&mut self, masks: &MaskGenerator) -> ([&[Group]; 2], &[Group]) {
        let mut products: &mut [u8] = bytemuck::cast_slice_mut(&mut self.received);
        for layer_index in 0..self.circuit.get_depth() {
            let length = 8 * self.wire_length * self.circuit.get_gate_registers(layer_index).len();
            let layer;
            (layer, products) = products.split_at_mut(length);
            layer.fill(0);
            masks.add_masks(layer_index, layer);
        }
        (self.operands.each_ref().map(|[first, _]| &**first), &self.received)
    }
}

/// Replaces the masks in `row` with the message, and sets `target` to the locally known terms.
#[inline(always)]
fn compute_gate(operands: [[&[u64]; 2]; 2], row: &mut [[u8; 8]], target: &mut [u64]) {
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

#[cfg(test)]
impl Evaluator<'_> {
    /// Flips one product of the layer that was just computed, in `message` and in this party's
    /// own component, as a cheater that keeps its state consistent would.
    pub fn flip_product(&mut self, layer_index: usize, message: &mut Message, bit_index: usize) {
        message.get_payload_mut()[bit_index / 8] ^= 1 << (bit_index % 8);
        let (gate_index, word_index) =
            (bit_index / 64 / self.wire_length, bit_index / 64 % self.wire_length);
        let register = self.circuit.get_gate_registers(layer_index)[gate_index];
        self.registers.get_register_mut(register)[word_index] ^= 1 << (bit_index % 64);
    }
}
