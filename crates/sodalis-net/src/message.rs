//! What travels between a client and a server.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_base::rpc::{Lane, Rpc, encode_message};
use sodalis_base::{Name, Party};
use tokio::time::Instant;

/// A request with more goes on the bulk lane, whatever its procedure. This much fits in TCP's
/// initial window, so it needs no extra round trip on a connection that was idle.
const MAX_CONTROL_ATTACHMENT_BYTES: usize = 14_000;
const MAX_ERROR_TEXT_LENGTH: usize = 1000;

/// A server to call. The connection fails unless its certificate belongs to `party`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub party: Party,
    /// `host:port`.
    pub address: String,
}

/// The authenticated origin of a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The party whose certificate authority issued the certificate.
    pub party: Party,
    /// The process name in the certificate, which only `party` vouches for.
    pub name: Name,
}

/// An encoded request or response.
#[derive(Clone, Default)]
pub struct Message {
    pub body: Bytes,
    /// Bulk data, which is sent and received without a copy through the encoder.
    pub attachments: Vec<Bytes>,
}

impl Message {
    pub fn count_bytes(&self) -> usize {
        self.body.len() + count_bytes(&self.attachments)
    }
}

/// An encoded call.
#[derive(Clone)]
pub struct Request {
    pub lane: Lane,
    pub method: &'static str,
    pub message: Message,
    /// When the caller stops waiting. The server then drops the handler.
    pub deadline: Instant,
}

impl Request {
    pub fn encode_rpc<R: Rpc>(request: &R, attachments: Vec<Bytes>, timeout: Duration) -> Self {
        let is_bulk = count_bytes(&attachments) > MAX_CONTROL_ATTACHMENT_BYTES;
        Self {
            lane: if is_bulk { Lane::Bulk } else { R::LANE },
            method: R::METHOD,
            message: Message { body: encode_message(request).into(), attachments },
            deadline: compute_deadline(timeout),
        }
    }
}

/// Saturates at a day, so that `Duration::MAX` is a valid `timeout`.
pub(crate) fn compute_deadline(timeout: Duration) -> Instant {
    Instant::now() + timeout.min(Duration::from_secs(86_400))
}

pub(crate) fn count_bytes(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{cause}")]
pub struct ConnectionFailure {
    pub cause: String,
    /// Whether a direct connection had completed its handshake, and so may have carried the request.
    /// A tunnel's failure may be the forwarder's fault, and does not count.
    pub was_established: bool,
}

impl From<&str> for ConnectionFailure {
    fn from(cause: &str) -> Self {
        Self { cause: cause.to_owned(), was_established: false }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CallError {
    #[error("connection failed: {0}")]
    Connection(ConnectionFailure),
    #[error("no response within {0} ms")]
    Timeout(u64),
    #[error("not authorized: {0}")]
    Unauthorized(String),
    /// The request is malformed or too large, so a retry gives the same error.
    #[error("invalid message: {0}")]
    Invalid(String),
    /// The server cannot answer now; retry later or on another node.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// The response is malformed, too large or fails verification.
    #[error("invalid response: {0}")]
    Misbehaved(String),
}

/// What a caller should do after a [`CallError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorClass {
    /// The same request may succeed later, or on another node.
    Retryable,
    /// No node of that party will accept the request.
    Refused,
    /// The peer has violated the protocol. Only another peer is worth a call.
    PeerMisbehaved,
}

impl CallError {
    pub fn get_class(&self) -> ErrorClass {
        match self {
            Self::Connection(_) | Self::Timeout(_) | Self::Unavailable(_) => ErrorClass::Retryable,
            Self::Unauthorized(_) | Self::Invalid(_) => ErrorClass::Refused,
            Self::Misbehaved(_) => ErrorClass::PeerMisbehaved,
        }
    }

    pub fn is_retryable(&self) -> bool {
        self.get_class() == ErrorClass::Retryable
    }

    pub fn from_misbehavior(cause: impl fmt::Display) -> Self {
        Self::Misbehaved(cause.to_string())
    }

    pub fn from_timeout(timeout: Duration) -> Self {
        Self::Timeout(timeout.as_millis() as u64)
    }

    pub fn from_invalid_request(cause: impl fmt::Display) -> Self {
        Self::Invalid(cause.to_string())
    }

    pub fn from_unavailability(cause: impl fmt::Display) -> Self {
        Self::Unavailable(cause.to_string())
    }

    /// Returns a handler's error as its caller sees it. The text is safe for a log line, and a failure
    /// of the handler's own calls is not taken for one of this connection or this response.
    pub fn into_remote(mut self) -> Self {
        if matches!(self, Self::Connection(_) | Self::Timeout(_) | Self::Misbehaved(_)) {
            self = Self::from_unavailability(self);
        }
        if let Self::Unauthorized(text) | Self::Invalid(text) | Self::Unavailable(text) = &mut self
        {
            text.truncate(text.floor_char_boundary(MAX_ERROR_TEXT_LENGTH));
            *text = text.replace(char::is_control, " ");
        }
        self
    }
}
