//! The interface that the secure and the plaintext evaluation have in common.

use crate::session::BranchChannel;
use crate::{Channel, Job, MpcError, SecretBits, Session};

/// What [`Backend::open_if_zero`] reveals.
#[derive(Debug, PartialEq, Eq)]
pub enum ConditionalOpening {
    /// Every condition is zero.
    Values(Vec<Vec<u64>>),
    /// Some condition is not zero, and the values stay secret.
    Conditions(Vec<Vec<u64>>),
}

/// Evaluates circuits on secret bits. All parties must make the same calls in the same order.
pub trait Backend: Send {
    /// The number of components of each secret that this backend holds.
    const COMPONENT_COUNT: usize;

    /// Returns the outputs of each job, still secret, once every AND gate has been verified.
    ///
    /// The jobs share rounds: each takes its circuit's depth, and one more if the last layer has
    /// AND gates.
    fn evaluate(
        &mut self,
        jobs: &[Job<'_>],
    ) -> impl Future<Output = Result<Vec<Vec<SecretBits>>, MpcError>> + Send;

    /// Reveals `values` to all parties in one round. Bits past each value's length are zero.
    fn open(
        &mut self,
        values: &[&SecretBits],
    ) -> impl Future<Output = Result<Vec<Vec<u64>>, MpcError>> + Send;

    /// Reveals `conditions`, and in the same round `values` if all bits of `conditions` are zero.
    fn open_if_zero(
        &mut self,
        conditions: &[&SecretBits],
        values: &[&SecretBits],
    ) -> impl Future<Output = Result<ConditionalOpening, MpcError>> + Send {
        async {
            let conditions = self.open(conditions).await?;
            Ok(match conditions.iter().flatten().all(|&word| word == 0) {
                true => ConditionalOpening::Values(self.open(values).await?),
                false => ConditionalOpening::Conditions(conditions),
            })
        }
    }

    /// Returns the session, which also has word gates and branches. Any other backend counts votes
    /// with Boolean circuits alone, and so is an exact reference for those.
    fn as_session(&mut self) -> Option<&mut Session<impl Channel>> {
        None::<&mut Session<BranchChannel>>
    }
}
