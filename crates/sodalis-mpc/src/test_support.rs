//! Inputs in the clear and on shares, and a channel that lets a test see and alter messages.

use crate::testing::{MemoryChannel, split_words};
use crate::{
    Backend, Channel, ChannelError, Circuit, CircuitBuilder, Goal, InputRange, Job, MpcError,
    PartyIndex, Plaintext, Session,
};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub const CONTEXT: [u8; 32] = [7; 32];

pub const GOALS: [Goal; 4] = [Goal::FewestBits, Goal::FewBits, Goal::FewRounds, Goal::FewestRounds];

pub fn build_threshold_circuit(vote_count: usize, threshold: usize, goal: Goal) -> Circuit {
    let mut builder = CircuitBuilder::new(goal);
    let votes = builder.add_inputs(vote_count);
    let output = builder.compare_count(&votes, threshold);
    builder.build_circuit(&[output])
}

/// A circuit with its inputs.
pub struct Workload {
    pub circuit: Circuit,
    pub cell_count: usize,
    pub inputs: Vec<Vec<u64>>,
    pub components: Vec<[Vec<u64>; 3]>,
}

impl Workload {
    pub fn new(circuit: Circuit, cell_count: usize, inputs: Vec<Vec<u64>>) -> Self {
        let components = inputs.iter().map(|words| split_words(words)).collect();
        Self { circuit, cell_count, inputs, components }
    }

    /// Returns "at least 3 of `vote_count`" on votes that are set with probability 1/8.
    pub fn generate_random(vote_count: usize, cell_count: usize, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut generate_word = || rng.random::<u64>() & rng.random::<u64>() & rng.random::<u64>();
        let inputs = (0..vote_count)
            .map(|_| (0..cell_count.div_ceil(64)).map(|_| generate_word()).collect())
            .collect();
        Self::new(build_threshold_circuit(vote_count, 3, Goal::FewestBits), cell_count, inputs)
    }

    /// Returns the same function as [`Self::generate_random`], with wide gates.
    pub fn generate_shallow(vote_count: usize, cell_count: usize, seed: u64) -> Self {
        let circuit = build_threshold_circuit(vote_count, 3, Goal::FewestRounds);
        Self { circuit, ..Self::generate_random(vote_count, cell_count, seed) }
    }

    pub fn count_votes(&self, cell: usize) -> usize {
        self.inputs.iter().filter(|words| read_bit(words, cell)).count()
    }

    pub fn read_input(&self, party: Option<PartyIndex>, range: InputRange, words: &mut [u64]) {
        let source = match party {
            None => &self.inputs[range.input_index],
            Some(party) => {
                &self.components[range.input_index][(party.to_usize() + range.component_index) % 3]
            }
        };
        words.copy_from_slice(&source[range.first_word..][..words.len()]);
    }
}

pub fn read_bit(words: &[u64], index: usize) -> bool {
    words[index / 64] >> (index % 64) & 1 == 1
}

/// Evaluates `workloads` together and opens all outputs. `party` is `None` in the clear.
pub async fn evaluate_and_open(
    backend: &mut impl Backend,
    party: Option<PartyIndex>,
    workloads: &[Workload],
) -> Result<Vec<Vec<u64>>, MpcError> {
    let readers: Vec<_> = workloads
        .iter()
        .map(|workload| move |range, words: &mut [u64]| workload.read_input(party, range, words))
        .collect();
    let jobs: Vec<Job> = workloads
        .iter()
        .zip(&readers)
        .map(|(Workload { circuit, cell_count, .. }, read_input)| Job {
            circuit,
            cell_count: *cell_count,
            read_input,
        })
        .collect();
    let outputs = backend.evaluate(&jobs).await?;
    backend.open(&outputs.iter().flatten().collect::<Vec<_>>()).await
}

pub fn evaluate_plaintext(workloads: &[Workload]) -> Vec<Vec<u64>> {
    futures::executor::block_on(evaluate_and_open(&mut Plaintext, None, workloads)).unwrap()
}

pub async fn run_session(
    party: PartyIndex,
    channel: impl Channel,
    workloads: &[Workload],
) -> Result<Vec<Vec<u64>>, MpcError> {
    evaluate_and_open(
        &mut Session::start_on_channel(channel, party, &CONTEXT)?,
        Some(party),
        workloads,
    )
    .await
}

/// Passes each outgoing message, with its recipient, to `intercept`.
pub struct InterceptedChannel<F> {
    pub inner: MemoryChannel,
    pub intercept: F,
}

impl<F: FnMut(PartyIndex, &mut Vec<u8>) + Send> Channel for InterceptedChannel<F> {
    fn send(&mut self, to: PartyIndex, message: Bytes) -> Result<(), ChannelError> {
        let mut message = message.to_vec();
        (self.intercept)(to, &mut message);
        self.inner.send(to, message.into())
    }

    async fn receive(&mut self, from: PartyIndex) -> Result<Bytes, ChannelError> {
        self.inner.receive(from).await
    }
}
