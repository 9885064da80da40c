//! What travels between a client and a server.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sodalis_protocol::{Name, Party};

const MAX_ERROR_TEXT_LENGTH: usize = 1000;

/// A server to call. The connection fails unless its certificate belongs to `party`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CallError {
    #[error("connection failed: {0}")]
    Connection(String),
    #[error("no response within {0} ms")]
    Timeout(u64),
    #[error("not authorized: {0}")]
    Unauthorized(String),
    /// The request or response is malformed, so a retry gives the same error.
    #[error("invalid message: {0}")]
    Invalid(String),
    /// The server cannot answer now; retry later or on another node.
    #[error("unavailable: {0}")]
    Unavailable(String),
}

impl CallError {
    pub fn from_invalid_request(cause: impl fmt::Display) -> Self {
        Self::Invalid(cause.to_string())
    }

    pub fn from_unavailability(cause: impl fmt::Display) -> Self {
        Self::Unavailable(cause.to_string())
    }

    /// Makes text that crosses the network safe for a log line: short, and on one line.
    pub(crate) fn sanitize_text(mut self) -> Self {
        if let Self::Connection(text)
        | Self::Unauthorized(text)
        | Self::Invalid(text)
        | Self::Unavailable(text) = &mut self
        {
            text.truncate(text.floor_char_boundary(MAX_ERROR_TEXT_LENGTH));
            *text = text.replace(char::is_control, " ");
        }
        self
    }
}
