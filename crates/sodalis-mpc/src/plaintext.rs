//! Evaluation in the clear: the reference for [`crate::Session`].

use std::ops::BitAnd;

use crate::circuit::Registers;
use crate::{Backend, Job, MpcError, SecretBits};

/// A backend whose single component is the value itself. It never fails or waits.
#[derive(Clone, Copy, Debug, Default)]
pub struct Plaintext;

impl Backend for Plaintext {
    const COMPONENT_COUNT: usize = 1;

    async fn evaluate(&mut self, jobs: &[Job<'_>]) -> Result<Vec<Vec<SecretBits>>, MpcError> {
        Ok(jobs.iter().map(evaluate_job).collect())
    }

    async fn open(&mut self, values: &[&SecretBits]) -> Result<Vec<Vec<u64>>, MpcError> {
        let copy_value = |value: &&SecretBits| {
            let mut words = Vec::new();
            value.append_component(0, &mut words);
            words
        };
        Ok(values.iter().map(copy_value).collect())
    }
}

fn evaluate_job(job: &Job) -> Vec<SecretBits> {
    let mut outputs = job.allocate_outputs(Plaintext::COMPONENT_COUNT);
    for words in job.split_chunks() {
        let mut registers = Registers::new(*job, words, Plaintext::COMPONENT_COUNT);
        for layer_index in 0..=job.circuit.get_depth() {
            // The outputs do not depend on the pads, which hide nothing here.
            registers.run_layer(layer_index, |_, _| {}, |gate| gate.combine_words(BitAnd::bitand));
        }
        registers.store_outputs(&mut outputs);
    }
    outputs
}
