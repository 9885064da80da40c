//! What lets a session compute gates before its inputs are final.
//!
//! A verifier's report depends on the operands of any gate for which two parties held different
//! inputs. So the reports are withheld until the caller knows that the inputs are the final ones,
//! and every announcement compares a digest of all inputs so far.

use bytes::Bytes;

use super::Session;
use crate::keys::Key;
use crate::{Channel, MpcError};

impl<C: Channel> Session<C> {
    /// Makes evaluations return unverified outputs, and forbids openings.
    pub(crate) fn withhold_reports(&mut self) {
        self.is_withholding_reports = true;
    }

    /// Makes the next evaluation verify all gates so far, even if it has no jobs.
    pub(crate) fn release_reports(&mut self) {
        self.is_withholding_reports = false;
    }

    /// Forgets the unverified gates, whose outputs must be dropped, and sends fresh keys.
    pub(crate) fn discard_unverified_gates(&mut self) -> Result<(), MpcError> {
        self.reports = Default::default();
        self.peers.replace_keys([Key::generate_random(), Key::generate_random()])
    }

    /// Adds `input_ids` to the context, and to the statements of all later proofs.
    pub(crate) fn bind_inputs(&mut self, input_ids: &[[u8; 32]]) {
        let context = &mut self.peers.context_digest;
        *context = blake3::keyed_hash(context, input_ids.as_flattened()).into();
        for digest in [&mut self.sent_digest, &mut self.received_digest] {
            *digest = blake3::keyed_hash(digest, context).into();
        }
    }

    /// Sends the context digest and `payload` to both peers, in the round of the next gates. No report
    /// or opening follows until both have announced the same digest.
    pub(crate) fn send_announcement(&mut self, payload: &[u8]) -> Result<(), MpcError> {
        self.peers.send_announcement(payload)
    }

    /// Returns the payloads of the next and of the previous party.
    pub(crate) async fn receive_announcements(&mut self) -> Result<[Bytes; 2], MpcError> {
        self.peers.receive_keys().await?;
        Ok(std::mem::take(&mut self.peers.announcements))
    }
}
