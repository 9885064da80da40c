//! Reasons for which an evaluation stops. No variant contains or depends on a secret.

use crate::{ChannelError, MessageKind, PartyIndex};

/// A party named here is where the fault was observed. Either peer may have caused it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MpcError {
    #[error("the channel to {peer} failed: {cause}")]
    Channel { peer: PartyIndex, cause: ChannelError },
    #[error("expected a {expected:?} message from {peer}, received {received:?}")]
    UnexpectedKind { peer: PartyIndex, expected: MessageKind, received: Option<MessageKind> },
    #[error("the {kind:?} message from {peer} has {received} payload bytes, expected {expected}")]
    UnexpectedLength { peer: PartyIndex, kind: MessageKind, expected: usize, received: usize },
    #[error("{peer} uses another protocol version, layout, batch, manifest or shard")]
    ContextMismatch { peer: PartyIndex },
    #[error("the announcement from {peer} is malformed, or exceeds two inputs a member")]
    InvalidAnnouncement { peer: PartyIndex },
    #[error("a peer started a step in which no party had gates or a new input")]
    EmptyStep,
    #[error("the input events ended before the manifest")]
    MissingManifest,
    #[error("the two verifiers of {prover} hold different challenges or key commitments")]
    TranscriptMismatch { prover: PartyIndex },
    #[error("the proof of the gates of {prover} is invalid")]
    InvalidProof { prover: PartyIndex },
    #[error("the two peers disagree on the opened component")]
    OpeningMismatch,
    #[error("the session was used after an operation failed or was cancelled")]
    SessionAborted,
    #[error(transparent)]
    Component(#[from] sodalis_sketch::ShareError),
}

impl MpcError {
    /// Returns whether a new attempt may succeed. Every other error is a failed check.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Channel { .. } | Self::MissingManifest)
    }
}
