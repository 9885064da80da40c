//! Splits messages into frames, and interleaves them on a connection.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, IoSlice};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use prometheus_client::metrics::counter::Counter;
use serde::Serialize;
use sodalis_base::rpc::encode_value;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;

use super::frame::{
    FrameHeader, FrameKind, HEADER_LENGTH, Head, MAX_MESSAGE_BYTES, MAX_PAYLOAD_LENGTH,
};
use crate::{CallError, Message};

/// A batch ends once it has this many bytes. A new small message waits for at most one batch.
const BATCH_LENGTH: usize = 128 * 1024;
/// A peer that accepts no batch for this long is disconnected.
const WRITE_TIMEOUT: Duration = Duration::from_secs(15);

/// The frames of a message or heartbeat that have not been written yet.
pub struct Outgoing {
    call_id: u64,
    first_frame: Option<(FrameKind, Bytes)>,
    parts: VecDeque<Bytes>,
    remaining_length: usize,
    /// Dropped once the last frame is in a batch.
    guard: Option<Box<dyn Send>>,
}

impl Outgoing {
    pub fn create_heartbeat() -> Self {
        let first_frame = Some((FrameKind::Heartbeat, Bytes::new()));
        Self { call_id: 0, first_frame, parts: VecDeque::new(), remaining_length: 0, guard: None }
    }

    pub fn create_message(
        call_id: u64,
        subject: impl Serialize,
        message: Message,
    ) -> Result<Self, CallError> {
        let mut parts = VecDeque::from(message.attachments);
        parts.push_front(message.body);
        let remaining_length = parts.iter().map(Bytes::len).sum();
        let part_lengths = parts.iter().map(|part| part.len() as u32).collect();
        let head = encode_value(&Head { subject, part_lengths });
        if remaining_length > MAX_MESSAGE_BYTES || head.len() > MAX_PAYLOAD_LENGTH {
            return Err(CallError::Invalid(format!(
                "{remaining_length} bytes in {} parts exceed the limit of {MAX_MESSAGE_BYTES} \
                 bytes, or of {MAX_PAYLOAD_LENGTH} bytes for the head",
                parts.len()
            )));
        }
        let first_frame = Some((FrameKind::Head, head.into()));
        Ok(Self { call_id, first_frame, parts, remaining_length, guard: None })
    }

    pub fn get_remaining_length(&self) -> usize {
        self.remaining_length
    }

    pub fn attach_guard(mut self, guard: impl Send + 'static) -> Self {
        self.guard = Some(Box::new(guard));
        self
    }

    fn move_next_frame(&mut self, batch: &mut Batch) {
        if let Some((kind, payload)) = self.first_frame.take() {
            batch.push_header(FrameHeader { kind, call_id: self.call_id, length: payload.len() });
            batch.slices.push(payload);
            return;
        }
        let mut length = self.remaining_length.min(MAX_PAYLOAD_LENGTH);
        self.remaining_length -= length;
        batch.push_header(FrameHeader { kind: FrameKind::Data, call_id: self.call_id, length });
        while let Some(mut part) = self.parts.pop_front() {
            if part.len() > length {
                batch.slices.push(part.split_to(length));
                self.parts.push_front(part);
                break;
            }
            length -= part.len();
            batch.slices.push(part);
        }
    }
}

/// Frames for one vectored write.
#[derive(Default)]
struct Batch {
    slices: Vec<Bytes>,
    length: usize,
    headers: BytesMut,
}

impl Batch {
    fn push_header(&mut self, header: FrameHeader) {
        header.encode_into(&mut self.headers);
        self.slices.push(self.headers.split().freeze());
        self.length += HEADER_LENGTH + header.length;
    }

    async fn write_to(&self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut slices: Vec<_> = self.slices.iter().map(|slice| IoSlice::new(slice)).collect();
        let mut slices = &mut slices[..];
        while !slices.is_empty() {
            match writer.write_vectored(slices).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                length => IoSlice::advance_slices(&mut slices, length),
            }
        }
        writer.flush().await
    }
}

/// Writes the messages of `queue` until it closes. The message with the fewest remaining bytes
/// goes first, so a small one overtakes a large one.
pub async fn write_messages(
    mut writer: impl AsyncWrite + Unpin,
    mut queue: mpsc::UnboundedReceiver<Outgoing>,
    sent_bytes: &Counter,
) -> io::Result<()> {
    let mut pending = BTreeMap::new();
    let mut arrivals = Vec::new();
    let mut arrival_index = 0_u64;
    loop {
        if (pending.is_empty() || !queue.is_empty())
            && queue.recv_many(&mut arrivals, usize::MAX).await == 0
        {
            return Ok(());
        }
        for message in arrivals.drain(..) {
            arrival_index += 1;
            pending.insert((message.remaining_length, arrival_index), message);
        }

        let mut batch = Batch::default();
        while batch.length < BATCH_LENGTH
            && let Some(((_, index), mut message)) = pending.pop_first()
        {
            message.move_next_frame(&mut batch);
            if message.remaining_length > 0 {
                pending.insert((message.remaining_length, index), message);
            }
        }
        tokio::time::timeout(WRITE_TIMEOUT, batch.write_to(&mut writer)).await??;
        sent_bytes.inc_by(batch.length as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn small_message_overtakes_a_partly_written_large_one() {
        let (writer, mut reader) = tokio::io::duplex(4096);
        let (sender, queue) = mpsc::unbounded_channel();
        tokio::spawn(async { write_messages(writer, queue, &Counter::default()).await });
        let send_message = |call_id, length| {
            let message = Message { body: vec![7; length].into(), attachments: Vec::new() };
            sender.send(Outgoing::create_message(call_id, "method", message).unwrap()).unwrap();
        };

        send_message(1, 8 << 20);
        let mut header = FrameHeader::read_from(&mut reader).await.unwrap();
        send_message(2, 100);
        let mut preceding_length = 0;
        while header.call_id == 1 {
            preceding_length += header.length;
            header.skip_payload(&mut reader).await.unwrap();
            header = FrameHeader::read_from(&mut reader).await.unwrap();
        }
        assert!(preceding_length < 2 * BATCH_LENGTH, "{preceding_length} bytes came first");
    }
}
