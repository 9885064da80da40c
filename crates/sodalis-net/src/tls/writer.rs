//! Splits messages into frames, and interleaves them on a connection.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, IoSlice};
use std::num::NonZeroU32;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::Serialize;
use sodalis_base::rpc::encode_value;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use super::frame::{FrameHeader, FrameKind, HEADER_LENGTH, Head, MAX_PAYLOAD_LENGTH};
use crate::limits::MAX_MESSAGE_BYTES;
use crate::paths::PROBE_PADDING_LENGTH;
use crate::timeouts::WRITE_TIMEOUT;
use crate::{CallError, Message, RateLimiter};

/// A batch ends once it has this many bytes. A new small message waits for at most one batch.
const BATCH_LENGTH: usize = 128 * 1024;
/// A message overtakes those of a larger class. Within a class the order is first in, first out,
/// so that the receiver can start on one shard while the next arrives.
const SIZE_CLASS_LIMITS: [usize; 3] = [16 << 10, 8 << 20, usize::MAX];
const BYTES_PER_MBIT: usize = 125_000;

/// The frames of a message or notice that have not been written yet.
pub struct Outgoing {
    pub call_id: u64,
    first_frame: Option<(FrameKind, Bytes)>,
    parts: VecDeque<Bytes>,
    remaining_length: usize,
    /// Dropped once the last frame is in a batch.
    guard: Option<Box<dyn Send>>,
}

impl Outgoing {
    pub fn create_frame(kind: FrameKind, call_id: u64, payload: &impl Serialize) -> Self {
        Self::from_payload(kind, call_id, encode_value(payload).into())
    }

    /// Returns a `Ping` or `Pong` with [`PROBE_PADDING_LENGTH`] bytes.
    pub fn create_padded_frame(kind: FrameKind, call_id: u64) -> Self {
        Self::from_payload(kind, call_id, Bytes::from_static(&[0; PROBE_PADDING_LENGTH]))
    }

    fn from_payload(kind: FrameKind, call_id: u64, payload: Bytes) -> Self {
        let first_frame = Some((kind, payload));
        Self { call_id, first_frame, parts: VecDeque::new(), remaining_length: 0, guard: None }
    }

    /// Writes the first frame, on a connection that has no [`write_messages`] yet.
    pub async fn write_to(mut self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut batch = Batch::default();
        self.move_next_frame(&mut batch);
        batch.write_to(writer).await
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

/// What a connection has yet to write.
#[derive(Default)]
pub struct SendQueue {
    contents: Mutex<QueueContents>,
    arrival: Notify,
}

#[derive(Default)]
struct QueueContents {
    /// Single frames, which go before all messages.
    notices: VecDeque<Outgoing>,
    /// By size class and call id.
    messages: BTreeMap<(usize, u64), Outgoing>,
}

impl SendQueue {
    pub fn push_notice(&self, notice: Outgoing) {
        assert_eq!(notice.remaining_length, 0, "a notice has one frame");
        self.contents.lock().notices.push_back(notice);
        self.arrival.notify_one();
    }

    pub fn push_message(&self, message: Outgoing) {
        let class = SIZE_CLASS_LIMITS.partition_point(|limit| *limit < message.remaining_length);
        self.contents.lock().messages.insert((class, message.call_id), message);
        self.arrival.notify_one();
    }

    /// Discards the rest of a message. Returns `true` if that was all of it.
    pub fn remove_message(&self, call_id: u64) -> bool {
        let messages = &mut self.contents.lock().messages;
        (0..SIZE_CLASS_LIMITS.len())
            .find_map(|class| messages.remove(&(class, call_id)))
            .is_some_and(|message| message.first_frame.is_some())
    }

    pub fn clear_messages(&self) {
        *self.contents.lock() = QueueContents::default();
    }

    fn take_batch(&self, batch_length: usize) -> Batch {
        let (mut batch, mut contents) = (Batch::default(), self.contents.lock());
        while let Some(mut notice) = contents.notices.pop_front() {
            notice.move_next_frame(&mut batch);
        }
        while batch.length < batch_length
            && let Some(mut entry) = contents.messages.first_entry()
        {
            entry.get_mut().move_next_frame(&mut batch);
            if entry.get().remaining_length == 0 {
                entry.remove();
            }
        }
        batch
    }
}

/// Limits the total rate of several connections. One that is stalled leaves its share to the others.
pub struct Pacer {
    pub bytes_per_second: usize,
    limiter: Mutex<RateLimiter>,
}

impl Pacer {
    pub fn new(mbit_per_second: NonZeroU32) -> Self {
        let bytes_per_second = (mbit_per_second.get() as usize).saturating_mul(BYTES_PER_MBIT);
        let limiter = RateLimiter::new(bytes_per_second as f64, 2.0 * BATCH_LENGTH as f64);
        Self { bytes_per_second, limiter: Mutex::new(limiter) }
    }

    async fn wait_for_capacity(&self, byte_count: usize) {
        let resume_time = self.limiter.lock().charge_amount(byte_count as f64, Instant::now());
        if let Some(resume_time) = resume_time {
            sleep_until(resume_time).await;
        }
    }
}

/// Writes the contents of `queue` until the connection fails.
pub async fn write_messages(
    mut writer: impl AsyncWrite + Unpin,
    queue: &SendQueue,
    pacer: Option<&Pacer>,
    sent_bytes: &Counter,
) -> io::Result<()> {
    // At a low rate, whole batches of all other connections would look like silence on this one.
    let batch_length = pacer.map_or(BATCH_LENGTH, |it| BATCH_LENGTH.min(it.bytes_per_second / 200));
    loop {
        let batch = queue.take_batch(batch_length);
        if batch.length == 0 {
            queue.arrival.notified().await;
            continue;
        }
        if let Some(pacer) = pacer {
            pacer.wait_for_capacity(batch.length).await;
        }
        timeout(WRITE_TIMEOUT, batch.write_to(&mut writer)).await??;
        sent_bytes.inc_by(batch.length as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connections_share_the_rate_of_their_pacer() {
        let (pacer, sent_bytes) = (Pacer::new(80.try_into().unwrap()), Counter::default());
        let write = async |_| {
            let queue = SendQueue::default();
            let message = Message { body: vec![7; 4 << 20].into(), attachments: Vec::new() };
            queue.push_message(Outgoing::create_message(1, "method", message).unwrap());
            write_messages(tokio::io::sink(), &queue, Some(&pacer), &sent_bytes).await
        };
        let writers = futures::future::join_all((0..8).map(write));
        timeout(std::time::Duration::from_secs(1), writers).await.unwrap_err();
        assert!((10_000_000..10_300_000).contains(&sent_bytes.get()), "{}", sent_bytes.get());
    }

    #[tokio::test]
    async fn small_message_overtakes_a_partly_written_large_one() {
        let (writer, mut reader) = tokio::io::duplex(4096);
        let queue: &SendQueue = Box::leak(Box::default());
        tokio::spawn(async { write_messages(writer, queue, None, &Counter::default()).await });
        let send_message = |call_id, length| {
            let message = Message { body: vec![7; length].into(), attachments: Vec::new() };
            queue.push_message(Outgoing::create_message(call_id, "method", message).unwrap());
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
