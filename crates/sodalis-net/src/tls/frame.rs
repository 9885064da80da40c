//! The wire format inside TLS, and its reader.
//!
//! A connection carries concurrent calls. A message is a `Head` frame, then `Data` frames that
//! hold the concatenation of its parts: the body and the attachments. Frames of different calls
//! interleave. Each frame starts with its kind (1 byte), call id (8) and payload length (4), in
//! big-endian order.

use std::borrow::Cow;
use std::io;

use bytes::{Buf, BufMut, Bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sodalis_base::rpc::{Lane, decode_value};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::task::coop::consume_budget;

use super::threads::Workload;
use crate::paths::PROBE_PADDING_LENGTH;
use crate::{CallError, Message, Peer};

pub const HEADER_LENGTH: usize = 13;
/// With its header, a frame fills four TLS records.
pub const MAX_PAYLOAD_LENGTH: usize = 64 * 1024 - HEADER_LENGTH;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FrameKind {
    Head = 1,
    Data = 2,
    /// The client's first frame, with the connection's [`Purpose`].
    Open = 3,
    /// The server's first frame, with its [`Window`].
    Window = 4,
    /// Asks the server for a `Pong` with the same call id and length of padding.
    Ping = 5,
    Pong = 6,
    /// Tells the server to drop a request, its handler and its response.
    Cancel = 7,
}

#[derive(Serialize, Deserialize)]
pub enum Purpose {
    Calls(Lane),
    /// All further bytes, in both directions, belong to a connection to that peer.
    Tunnel(Peer, Lane),
}

impl Purpose {
    pub fn get_workload(&self) -> Workload {
        match self {
            Self::Calls(lane) => (*lane).into(),
            Self::Tunnel(..) => Workload::Tunnel,
        }
    }
}

/// The unanswered requests that a client may have on one connection.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Window {
    pub call_count: usize,
    pub byte_count: usize,
}

#[derive(Serialize, Deserialize)]
pub struct RequestSubject {
    pub method: Cow<'static, str>,
    /// The time until the caller's deadline. It is relative, so that no clock matters.
    pub timeout_ms: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct FrameHeader {
    pub kind: FrameKind,
    pub call_id: u64,
    pub length: usize,
}

/// The payload of a `Head` frame. `subject` is a [`RequestSubject`] or a response's [`Status`].
#[derive(Serialize, Deserialize)]
pub struct Head<T> {
    pub subject: T,
    pub part_lengths: Vec<u32>,
}

pub type Status = Result<(), CallError>;

pub fn create_protocol_error(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

impl FrameHeader {
    pub fn encode_into(&self, output: &mut impl BufMut) {
        output.put_u8(self.kind as u8);
        output.put_u64(self.call_id);
        output.put_u32(self.length as u32);
    }

    pub async fn read_from(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        consume_budget().await;
        let mut bytes = [0; HEADER_LENGTH];
        reader.read_exact(&mut bytes).await?;
        let mut fields = &bytes[..];
        let (kind, call_id, length) =
            (fields.get_u8(), fields.get_u64(), fields.get_u32() as usize);
        let kind = match (kind, length) {
            (1, 1..=MAX_PAYLOAD_LENGTH) => FrameKind::Head,
            (2, 1..=MAX_PAYLOAD_LENGTH) => FrameKind::Data,
            (3, 1..=MAX_PAYLOAD_LENGTH) => FrameKind::Open,
            (4, 1..=MAX_PAYLOAD_LENGTH) => FrameKind::Window,
            (5, 0 | PROBE_PADDING_LENGTH) => FrameKind::Ping,
            (6, 0 | PROBE_PADDING_LENGTH) => FrameKind::Pong,
            (7, 0) => FrameKind::Cancel,
            _ => {
                let cause = format!("invalid frame of kind {kind} and length {length}");
                return Err(create_protocol_error(cause));
            }
        };
        Ok(Self { kind, call_id, length })
    }

    pub fn create_unexpected_error(&self) -> io::Error {
        create_protocol_error(format!("unexpected frame of kind {:?}", self.kind))
    }

    /// Appends the payload to `buffer`.
    async fn read_payload(
        &self,
        reader: &mut (impl AsyncRead + Unpin),
        buffer: &mut Vec<u8>,
    ) -> io::Result<()> {
        let mut buffer = buffer.limit(self.length);
        while buffer.has_remaining_mut() {
            // Bounds the duration of a poll, however small the buffered frames or TLS records are.
            consume_budget().await;
            if reader.read_buf(&mut buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    pub async fn skip_payload(&self, reader: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        self.read_payload(reader, &mut Vec::with_capacity(self.length)).await
    }

    pub async fn read_value<T: DeserializeOwned>(
        &self,
        reader: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<T> {
        let mut payload = Vec::with_capacity(self.length);
        self.read_payload(reader, &mut payload).await?;
        decode_value(&payload).map_err(create_protocol_error)
    }
}

impl<T> Head<T> {
    pub fn get_message_length(&self) -> usize {
        self.part_lengths.iter().fold(0, |sum, &length| sum.saturating_add(length as usize))
    }
}

/// A message whose `Data` frames are still arriving. All parts share one allocation.
pub struct PartialMessage {
    part_lengths: Vec<u32>,
    missing_length: usize,
    buffer: ReceiveBuffer,
}

/// Zeroized when dropped, because a message may hold shares.
struct ReceiveBuffer(Vec<u8>);

impl AsRef<[u8]> for ReceiveBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for ReceiveBuffer {
    /// `Zeroize` would write one byte at a time.
    fn drop(&mut self) {
        self.0.fill(0);
        zeroize::optimization_barrier(self.0.as_slice());
    }
}

impl PartialMessage {
    /// Allocates the whole message. The caller has checked its length.
    pub fn new<T>(head: &Head<T>) -> Self {
        let length = head.get_message_length();
        let part_lengths = head.part_lengths.clone();
        Self {
            part_lengths,
            missing_length: length,
            buffer: ReceiveBuffer(Vec::with_capacity(length)),
        }
    }

    pub async fn read_data(
        &mut self,
        header: &FrameHeader,
        reader: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<()> {
        self.missing_length = (self.missing_length.checked_sub(header.length))
            .ok_or_else(|| create_protocol_error("a message is longer than its head declares"))?;
        header.read_payload(reader, &mut self.buffer.0).await
    }

    pub fn is_complete(&self) -> bool {
        self.missing_length == 0
    }

    pub fn into_message(self) -> Message {
        let mut buffer = Bytes::from_owner(self.buffer);
        let mut parts = self.part_lengths.iter().map(|&length| buffer.split_to(length as usize));
        Message { body: parts.next().unwrap_or_default(), attachments: parts.collect() }
    }
}
