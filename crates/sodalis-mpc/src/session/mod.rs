//! One party's side of the three-party protocol.

mod announcement;
mod chunk;
mod opening;
mod peers;
mod pipeline;
mod report;
mod segment;
#[cfg(test)]
mod tests;

use crate::keys::Key;
use crate::proof::Prover;
use crate::{Backend, Channel, Job, Kernel, MpcError, PartyIndex, SecretBits};
use peers::Peers;
use pipeline::Pipeline;
use report::Report;

/// A backend on replicated shares, secure with abort against one malicious party.
pub struct Session<C> {
    peers: Peers<C>,
    kernel: Kernel,
    prover: Prover,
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
        let peers = Peers::send_setup(channel, party, context, keys)?;
        Ok(Self {
            kernel: Kernel::detect_fastest(),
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
        })
    }

    /// Replaces the fastest kernel, for tests and benchmarks. The messages do not depend on it.
    pub fn with_kernel(self, kernel: Kernel) -> Self {
        Self { kernel, ..self }
    }

    fn take_index(&mut self) -> usize {
        self.index_count += 1;
        self.index_count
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
        self.begin_operation()?;
        assert!(
            !self.is_withholding_reports && self.reports[0].is_empty(),
            "an opening precedes the verification of its gates"
        );
        let opened = opening::open_values(&mut self.peers, values).await?;
        self.is_aborted = false;
        Ok(opened)
    }
}
