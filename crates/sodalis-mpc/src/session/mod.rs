//! One party's side of the three-party protocol.

mod announcement;
mod branches;
mod chunk;
mod conditional_opening;
mod linear_merge;
mod opening;
mod peers;
mod pipeline;
mod report;
mod segment;
#[cfg(test)]
mod tests;
mod word_pipeline;

use sodalis_sketch::Parallelism;

use crate::keys::Key;
use crate::linear::CellSupply;
use crate::proof::Prover;
use crate::{Backend, Channel, ConditionalOpening, Job, Kernel, MpcError, PartyIndex, SecretBits};
pub(crate) use branches::BranchChannel;
pub(crate) use linear_merge::CheckJob;
use peers::Peers;
use pipeline::Pipeline;
use report::Report;

/// A backend on replicated shares, secure with abort against one malicious party.
pub struct Session<C> {
    peers: Peers<C>,
    kernel: Kernel,
    parallelism: Parallelism,
    prover: Prover,
    supply: Option<CellSupply>,
    /// Public randomness that no party knew while inputs could still change.
    coin: Option<Key>,
    /// Hash chains over the context and the gate messages sent and received. The context commits to
    /// the inputs, so a prover that supplies one cannot choose it after it knows a challenge.
    sent_digest: [u8; 32],
    received_digest: [u8; 32],
    /// The proofs that are not verified yet, as the left and as the right verifier.
    reports: [Report; 2],
    is_withholding_reports: bool,
    /// The number of chunks, gate messages and segments so far. Each has its own keys or streams.
    index_count: usize,
    /// Set during an operation and cleared by its success, so that nothing follows a failure.
    is_aborted: bool,
    #[cfg(test)]
    gate_fault: Option<chunk::GateFault>,
    #[cfg(test)]
    word_fault: Option<word_pipeline::WordFault>,
}

impl<C: Channel> Session<C> {
    /// Sends fresh keys to both peers, without waiting for theirs.
    ///
    /// `context` identifies the inputs and the computation, and must be equal at all parties.
    pub fn start_on_channel(
        channel: C,
        party: PartyIndex,
        context: &[u8; 32],
    ) -> Result<Self, MpcError> {
        Self::start_with_keys(
            channel,
            party,
            context,
            [Key::generate_random(), Key::generate_random()],
        )
    }

    fn start_with_keys(
        channel: C,
        party: PartyIndex,
        context: &[u8; 32],
        keys: [Key; 2],
    ) -> Result<Self, MpcError> {
        Ok(Self::new(Peers::send_setup(channel, party, context, keys)?))
    }

    fn new(peers: Peers<C>) -> Self {
        Self {
            kernel: Kernel::detect_fastest(),
            parallelism: Parallelism::SEQUENTIAL,
            supply: None,
            coin: None,
            prover: Prover::new(),
            sent_digest: peers.context_digest,
            received_digest: peers.context_digest,
            peers,
            reports: Default::default(),
            is_withholding_reports: false,
            index_count: 0,
            is_aborted: false,
            #[cfg(test)]
            gate_fault: None,
            #[cfg(test)]
            word_fault: None,
        }
    }

    /// Replaces the fastest kernel, for tests and benchmarks. The messages do not depend on it.
    pub fn with_kernel(self, kernel: Kernel) -> Self {
        Self { kernel, ..self }
    }

    /// Lets word gates use several threads. The messages do not depend on it.
    pub fn with_parallelism(self, parallelism: Parallelism) -> Self {
        Self { parallelism, ..self }
    }

    pub(crate) fn get_parallelism(&self) -> Parallelism {
        self.parallelism
    }

    fn take_index(&mut self) -> usize {
        self.index_count += 1;
        self.index_count
    }

    async fn begin_opening(&mut self) -> Result<(), MpcError> {
        self.begin_operation()?;
        assert!(
            !self.is_withholding_reports && self.reports[0].is_empty(),
            "an opening precedes the verification of its gates"
        );
        // Nothing may be sent to peers whose context has not been compared.
        self.peers.receive_keys().await.map(drop)
    }

    fn begin_operation(&mut self) -> Result<(), MpcError> {
        match std::mem::replace(&mut self.is_aborted, true) {
            true => Err(MpcError::SessionAborted),
            false => Ok(()),
        }
    }
}

impl<C: Channel> Backend for Session<C> {
    const COMPONENT_COUNT: usize = 2;

    async fn evaluate(&mut self, jobs: &[Job<'_>]) -> Result<Vec<Vec<SecretBits>>, MpcError> {
        self.begin_operation()?;
        let outputs = Pipeline::new(self, jobs).evaluate_jobs(jobs).await?;
        self.is_aborted = false;
        Ok(outputs)
    }

    async fn open(&mut self, values: &[&SecretBits]) -> Result<Vec<Vec<u64>>, MpcError> {
        self.begin_opening().await?;
        let opening = opening::send_results(&mut self.peers, values)?;
        let opened = opening::split_values(opening.receive_words(&mut self.peers).await?, values);
        self.is_aborted = false;
        Ok(opened)
    }

    async fn open_if_zero(
        &mut self,
        conditions: &[&SecretBits],
        values: &[&SecretBits],
    ) -> Result<ConditionalOpening, MpcError> {
        self.begin_opening().await?;
        let opened = self.open_conditionally(conditions, values).await?;
        self.is_aborted = false;
        Ok(opened)
    }

    fn as_session(&mut self) -> Option<&mut Session<impl Channel>> {
        Some(self)
    }
}
