//! Cuts a collector's messages into frames whose sizes and times do not depend on them. No I/O.
//!
//! One frame leaves in each `COUNT_FRAME_INTERVAL`, padded if there is too little to send. Its size
//! follows only the [`LinkRate`] and the delay of earlier frames, so that it fits a slow link.
//!
//! The messages form one stream, in which each follows its length. None waits for the response to
//! the previous one, so a round trip does not delay a close.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU16;
use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use sodalis_net::timeouts::{COUNT_FRAME_INTERVAL, MAX_FRAME_QUEUE_DELAY};
use sodalis_protocol::Epoch;
use tokio::time::Instant;

use crate::link_rate::{LinkKey, LinkRate};
use crate::messages::PushFrame;
use crate::uplink::MAX_QUEUE_BYTES;

const MIN_FRAME_BYTES: usize = 512;
/// Each round trip without a late frame adds this fraction to the size.
const GROWTH_DIVISOR: usize = 64;
/// One without a queue adds up to this fraction, or doubles the size until a frame is late.
const FAST_GROWTH_DIVISOR: usize = 4;
/// A late frame halves the size. Below the configured one it removes only this fraction, unless the
/// link is slow.
const REDUCTION_DIVISOR: usize = 16;
/// A size that exceeds the link shows only after a round trip, in which it may build this queue.
const MAX_GROWTH_DELAY: Duration = Duration::from_millis(50);
/// A link is slow if it carries less than this share of the configured rate, in any one period.
const MIN_RATE_PERCENT: usize = 80;
const RATE_PERIOD: Duration = Duration::from_secs(1);
/// Bounds the time for which the gateway decodes one message.
const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// A message takes up to this many frames, for which the counts of a close can wait behind it.
const MESSAGE_FRAME_COUNT: usize = 10;
/// What a gateway accepts as one message, and what it buffers behind a gap. A message exceeds
/// `MAX_MESSAGE_BYTES` by less than one batch, which fits in the collector's queue.
const MAX_ASSEMBLED_BYTES: usize = MAX_QUEUE_BYTES + 2 * MAX_MESSAGE_BYTES;
/// The frames that a gateway buffers behind a gap. The collector sends further ones again.
const MAX_BUFFERED_FRAME_COUNT: usize = 4096;
const LENGTH_BYTES: usize = size_of::<u32>();

/// How a collector process uses the link to its gateway.
#[derive(Clone, Copy, Debug)]
pub struct LinkSettings {
    pub mbit_per_second: NonZeroU16,
    pub is_padded: bool,
    pub key: LinkKey,
}

impl Default for LinkSettings {
    fn default() -> Self {
        Self {
            mbit_per_second: const { NonZeroU16::new(40).unwrap() },
            is_padded: true,
            key: LinkKey::default(),
        }
    }
}

/// Identifies a frame that awaits its response.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FrameId {
    sent_at: Instant,
    index: u64,
    /// With the padding, whether or not that was sent.
    byte_count: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct LinkState {
    /// Whether the link has proved too narrow for the current rate, so that no step can clear a backlog.
    pub is_full: bool,
    frame_bytes: usize,
}

impl LinkState {
    /// Returns the bytes that the link carries in `duration`, even if the frames halve.
    pub fn estimate_capacity(self, duration: Duration) -> usize {
        duration.div_duration_f32(COUNT_FRAME_INTERVAL) as usize * self.frame_bytes / 2
    }
}

pub(crate) struct FrameSender {
    instance: u64,
    is_padded: bool,
    frame_bytes: usize,
    rate: LinkRate,
    /// Whether no frame has been late since the size was the minimum, or `rate` was raised.
    is_probing: bool,
    /// The start of the current `RATE_PERIOD`, and the bytes of the frames that were answered in it.
    period: (Instant, usize),
    was_period_slow: bool,
    min_round_trip: Option<Duration>,
    /// Frames from before it do not change the size again.
    reduction_time: Instant,
    /// Frames from before the last failure may have waited in a queue, and do not measure the path.
    failure_time: Instant,
    frame_count: u64,
    /// With the part of the stream that each has.
    unanswered_frames: BTreeMap<FrameId, Range<usize>>,
    /// The stream from `start_offset` on: the messages that the gateway may lack.
    stream: BytesMut,
    start_offset: usize,
    /// The offset at which each of those messages ends.
    end_offsets: VecDeque<usize>,
    next_offset: usize,
    /// The first byte that the gateway lacks, and `frame_count` when that became known.
    received: (usize, u64),
    has_failed: bool,
    /// Whether a frame has been answered since the last one left.
    has_new_response: bool,
}

impl FrameSender {
    pub fn new(instance: u64, settings: LinkSettings) -> Self {
        Self {
            instance,
            is_padded: settings.is_padded,
            frame_bytes: MIN_FRAME_BYTES,
            rate: LinkRate::new(settings.mbit_per_second, settings.key),
            is_probing: true,
            period: (Instant::now(), 0),
            was_period_slow: false,
            min_round_trip: None,
            reduction_time: Instant::now(),
            failure_time: Instant::now(),
            frame_count: 0,
            unanswered_frames: BTreeMap::new(),
            stream: BytesMut::new(),
            start_offset: 0,
            end_offsets: VecDeque::new(),
            next_offset: 0,
            received: (0, 0),
            has_failed: false,
            has_new_response: false,
        }
    }

    /// Returns whether the link carries less than the configured rate.
    pub fn is_link_slow(&self) -> bool {
        self.was_period_slow
    }

    pub fn get_link_state(&self) -> LinkState {
        let is_full = !self.is_probing && self.frame_bytes < self.rate.get_frame_bytes();
        LinkState { is_full, frame_bytes: self.frame_bytes }
    }

    /// Call it in each interval, with the size of what waits for the next message.
    pub fn update_rate(&mut self, queued_bytes: usize) {
        let backlog_bytes = queued_bytes + self.get_end_offset() - self.next_offset;
        // A higher rate is of no use to a link that does not carry the present one.
        if self.frame_bytes == self.rate.get_frame_bytes() {
            self.is_probing |= self.rate.raise_for_backlog(backlog_bytes);
        }
        self.rate.lower_if_due();
        self.frame_bytes = self.frame_bytes.min(self.rate.get_frame_bytes());
        let (duration, byte_count) = (self.period.0.elapsed(), self.period.1);
        if duration >= RATE_PERIOD {
            let frame_count = duration.div_duration_f32(COUNT_FRAME_INTERVAL) as usize;
            let expected_bytes = frame_count * self.rate.get_configured_frame_bytes();
            self.was_period_slow = 100 * byte_count < MIN_RATE_PERCENT * expected_bytes;
            self.period = (Instant::now(), 0);
        }
    }

    /// Returns the size that the next message should have, if the next `frame_count` frames have room for it.
    /// During a fault the counts stay with the caller, which can still discard or reorder them.
    pub fn find_message_budget(&self, frame_count: usize) -> Option<usize> {
        let has_room = self.get_end_offset() - self.next_offset < frame_count * self.frame_bytes;
        (self.stream.is_empty() || has_room && !self.has_failed && !self.is_blocked())
            .then_some(MAX_MESSAGE_BYTES.min(MESSAGE_FRAME_COUNT * self.frame_bytes))
    }

    pub fn start_message(&mut self, message: &[u8]) {
        self.stream.extend_from_slice(&(message.len() as u32).to_le_bytes());
        self.stream.extend_from_slice(message);
        self.end_offsets.push_back(self.get_end_offset());
    }

    /// Returns the frame of this interval of `epoch`, unless the link has a queue that does not move.
    pub fn take_frame(&mut self, epoch: Epoch) -> Option<(FrameId, PushFrame)> {
        if self.is_blocked() {
            return None;
        }
        self.has_new_response = false;
        let (received_offset, _) = self.received;
        if !self.unanswered_frames.values().any(|part| part.contains(&received_offset)) {
            // All has arrived, or a frame was lost, or the gateway has restarted.
            self.next_offset = received_offset;
        }
        let part = self.next_offset..self.get_end_offset().min(self.next_offset + self.frame_bytes);
        let mut payload = self.stream[part.start - self.start_offset..][..part.len()].to_vec();
        if self.is_padded {
            payload.resize(self.frame_bytes, 0);
        }
        let frame = PushFrame {
            instance: self.instance,
            start_offset: (self.start_offset as u64).to_le_bytes(),
            offset: (part.start as u64).to_le_bytes(),
            length: (part.len() as u32).to_le_bytes(),
            padded_length: (self.frame_bytes as u32).to_le_bytes(),
            epoch: epoch.0.to_le_bytes(),
            payload: payload.into(),
        };
        let id = FrameId {
            sent_at: Instant::now(),
            index: self.frame_count,
            byte_count: self.frame_bytes,
        };
        (self.frame_count, self.next_offset) = (self.frame_count + 1, part.end);
        self.unanswered_frames.insert(id, part);
        Some((id, frame))
    }

    /// `response` is `None` if the call failed.
    pub fn handle_response(&mut self, id: FrameId, response: Option<[u8; 8]>) {
        self.unanswered_frames.remove(&id);
        (self.has_failed, self.has_new_response) = (response.is_none(), response.is_some());
        let Some(offset) = response.map(|bytes| u64::from_le_bytes(bytes) as usize) else {
            (self.frame_bytes, self.is_probing) = (MIN_FRAME_BYTES, true);
            self.failure_time = Instant::now();
            return;
        };
        let offset = offset.clamp(self.start_offset, self.get_end_offset());
        // Responses can be reordered. Only that to a later frame shows that the gateway has lost bytes.
        if offset > self.received.0 || offset < self.received.0 && id.index >= self.received.1 {
            self.received = (offset, self.frame_count);
            self.next_offset = self.next_offset.max(offset);
        }
        while let Some(end_offset) = self.end_offsets.pop_front_if(|end| *end <= offset) {
            self.stream.advance(end_offset - std::mem::replace(&mut self.start_offset, end_offset));
        }
        self.period.1 += id.byte_count;
        if id.sent_at >= self.failure_time {
            self.adapt_size(id);
        }
    }

    fn get_end_offset(&self) -> usize {
        self.start_offset + self.stream.len()
    }

    fn adapt_size(&mut self, FrameId { sent_at, byte_count, .. }: FrameId) {
        let round_trip = sent_at.elapsed();
        // The smallest frames build no queue, so their delay is that of the path, which can change.
        let earlier = self.min_round_trip.filter(|_| self.frame_bytes > MIN_FRAME_BYTES);
        let min_round_trip = earlier.map_or(round_trip, |it| it.min(round_trip));
        self.min_round_trip = Some(min_round_trip);
        if round_trip <= self.get_max_round_trip() {
            let divisor = if round_trip > min_round_trip + COUNT_FRAME_INTERVAL {
                GROWTH_DIVISOR
            } else if self.is_probing {
                1
            } else {
                FAST_GROWTH_DIVISOR.max(round_trip.div_duration_f32(MAX_GROWTH_DELAY) as usize)
            };
            let frame_bytes = self.frame_bytes.max(byte_count + byte_count / divisor);
            if sent_at >= self.reduction_time {
                self.frame_bytes = frame_bytes.min(self.rate.get_frame_bytes());
            }
        } else if sent_at >= self.reduction_time {
            // The queue of a raised rate must not leave the link idle, or a flood would make it slow.
            let min_bytes = match self.was_period_slow {
                true => 0,
                false => (self.frame_bytes - self.frame_bytes / REDUCTION_DIVISOR)
                    .min(self.rate.get_configured_frame_bytes()),
            };
            self.frame_bytes = MIN_FRAME_BYTES.max(min_bytes).max(self.frame_bytes / 2);
            self.is_probing = self.frame_bytes == MIN_FRAME_BYTES;
            self.reduction_time = Instant::now();
        }
    }

    fn get_max_round_trip(&self) -> Duration {
        self.min_round_trip.unwrap_or_default() + MAX_FRAME_QUEUE_DELAY
    }

    /// While a frame is late, each response admits one. To wait for all would take a round trip.
    fn is_blocked(&self) -> bool {
        let oldest = self.unanswered_frames.keys().next();
        !self.has_new_response
            && oldest.is_some_and(|id| id.sent_at.elapsed() > self.get_max_round_trip())
    }
}

/// Joins the frames of one collector process, which can arrive twice and in any order.
#[derive(Default)]
pub struct FrameAssembler {
    /// The stream from `start_offset` to its first gap, which is less than a message.
    stream: BytesMut,
    start_offset: u64,
    /// By offset, the parts that follow that gap.
    parts: BTreeMap<u64, Bytes>,
}

impl FrameAssembler {
    /// Returns the offset of the first byte that is missing, and the messages that `frame` completes.
    /// Fails once the next message declares a length above the limit.
    pub fn add_frame(&mut self, frame: &PushFrame) -> anyhow::Result<(u64, Vec<BytesMut>)> {
        let [start_offset, offset] = [frame.start_offset, frame.offset].map(u64::from_le_bytes);
        if start_offset > self.start_offset {
            // An earlier process of the gateway has received the messages before it.
            (self.start_offset, self.stream) = (start_offset, BytesMut::new());
        }
        self.check_message_length()?;
        let length = frame.payload.len().min(u32::from_le_bytes(frame.length) as usize);
        let mut end_offset = self.start_offset.saturating_add(self.stream.len() as u64);
        if length > self.parts.get(&offset).map_or(0, Bytes::len)
            && offset.checked_add(length as u64).is_some()
            && (offset <= end_offset || self.can_buffer(length))
        {
            self.parts.insert(offset, frame.payload.slice(..length));
        }
        while let Some(entry) = self.parts.first_entry().filter(|it| *it.key() <= end_offset) {
            let (offset, part) = entry.remove_entry();
            let new_bytes = part.get((end_offset - offset) as usize..).unwrap_or_default();
            self.stream.extend_from_slice(new_bytes);
            end_offset = end_offset.saturating_add(new_bytes.len() as u64);
        }
        let messages = std::iter::from_fn(|| self.take_message()).collect();
        self.start_offset = end_offset - self.stream.len() as u64;
        Ok((end_offset, messages))
    }

    fn check_message_length(&self) -> anyhow::Result<()> {
        let length = self.stream.first_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes));
        anyhow::ensure!(
            length as usize <= MAX_ASSEMBLED_BYTES,
            "a collector's message of {length} bytes exceeds the limit of {MAX_ASSEMBLED_BYTES}"
        );
        Ok(())
    }

    fn can_buffer(&self, length: usize) -> bool {
        self.parts.len() < MAX_BUFFERED_FRAME_COUNT
            && self.parts.values().map(Bytes::len).sum::<usize>() + length <= MAX_ASSEMBLED_BYTES
    }

    fn take_message(&mut self) -> Option<BytesMut> {
        let (length, rest) = self.stream.split_first_chunk()?;
        let length = rest.get(..u32::from_le_bytes(*length) as usize)?.len();
        self.stream.advance(LENGTH_BYTES);
        Some(self.stream.split_to(length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_frame(start_offset: u64, offset: u64, payload: Bytes) -> PushFrame {
        PushFrame {
            instance: 1,
            start_offset: start_offset.to_le_bytes(),
            offset: offset.to_le_bytes(),
            length: (payload.len() as u32).to_le_bytes(),
            padded_length: [0; 4],
            epoch: [0; 8],
            payload,
        }
    }

    #[test]
    fn oversized_message_is_refused_before_its_contents_are_buffered() {
        let mut assembler = FrameAssembler::default();
        assembler.add_frame(&create_frame(0, 0, vec![0xff; 4].into())).unwrap();
        let error = assembler.add_frame(&create_frame(0, 4, vec![0; 1000].into())).unwrap_err();
        assert!(error.to_string().contains("4294967295 bytes exceeds the limit"), "{error}");
        assert_eq!(assembler.stream.len(), 4);
    }

    #[test]
    fn frames_behind_a_gap_are_limited_and_the_gap_can_still_be_filled() {
        for (length, expected_count) in [(1, MAX_BUFFERED_FRAME_COUNT), (MAX_MESSAGE_BYTES, 18)] {
            let (mut assembler, payload) =
                (FrameAssembler::default(), Bytes::from(vec![0; length]));
            for index in 0..2 * expected_count {
                let frame = create_frame(0, (9 + index * length) as u64, payload.clone());
                assert_eq!(assembler.add_frame(&frame).unwrap().0, 0);
            }
            assert_eq!(assembler.parts.len(), expected_count);
            let (_, messages) =
                assembler.add_frame(&create_frame(0, 0, vec![0; 4].into())).unwrap();
            assert_eq!(messages.len(), 1);
        }
    }

    #[test]
    fn frame_that_ends_after_the_last_offset_is_ignored() {
        let frame = create_frame(u64::MAX, u64::MAX, vec![1; 3].into());
        assert_eq!(FrameAssembler::default().add_frame(&frame).unwrap(), (u64::MAX, Vec::new()));
    }

    #[tokio::test(start_paused = true)]
    async fn late_response_from_before_a_failure_does_not_enlarge_the_frames() {
        let mut sender = FrameSender::new(1, LinkSettings::default());
        while sender.frame_bytes < sender.rate.get_frame_bytes() {
            let (id, _) = sender.take_frame(Epoch(0)).unwrap();
            sender.handle_response(id, Some([0; 8]));
        }
        let [failed, late] = [(); 2].map(|()| sender.take_frame(Epoch(0)).unwrap().0);
        tokio::time::advance(Duration::from_secs(5)).await;
        sender.handle_response(failed, None);
        sender.handle_response(late, Some([0; 8]));
        let mut queued_bytes = 0;
        for _ in 0..100 {
            queued_bytes += sender.take_frame(Epoch(0)).map_or(0, |(_, it)| it.payload.len());
            tokio::time::advance(COUNT_FRAME_INTERVAL).await;
        }
        assert!(queued_bytes <= 10 * MIN_FRAME_BYTES, "queued_bytes={queued_bytes}");
    }

    #[tokio::test(start_paused = true)]
    async fn messages_arrive_once_and_in_order_despite_lost_and_reordered_frames_and_a_restart() {
        let create_message = |index: usize| -> Vec<u8> {
            let length = [50_000, 3, 700, 0, 9000][index % 5];
            (0..length).map(|offset| ((index + offset) % 251) as u8).collect()
        };
        for restart_round in 0..100 {
            let mut sender = FrameSender::new(1, LinkSettings::default());
            let (mut assembler, mut received) = (FrameAssembler::default(), Vec::new());
            let mut messages = (0..15).map(create_message);
            for round in 0..1000 {
                if round == restart_round {
                    // The new process gets the messages again whose responses were lost.
                    received.truncate(15 - messages.len() - sender.end_offsets.len());
                    assembler = FrameAssembler::default();
                }
                let take_frame = |_| {
                    if let Some(message) =
                        sender.find_message_budget(1).and_then(|_| messages.next())
                    {
                        sender.start_message(&message);
                    }
                    sender.take_frame(Epoch(0))
                };
                let frames: Vec<_> = (0..3).filter_map(take_frame).collect();
                for (id, frame) in frames.into_iter().rev() {
                    let (is_request_lost, is_response_lost) =
                        (id.index % 17 == 5, id.index % 7 == 3);
                    let result = (!is_request_lost).then(|| assembler.add_frame(&frame).unwrap());
                    let (offset, completed) = result.unzip();
                    received.extend(completed.into_iter().flatten());
                    sender.handle_response(
                        id,
                        offset.filter(|_| !is_response_lost).map(u64::to_le_bytes),
                    );
                }
            }
            assert!(
                received.iter().map(|it| it.to_vec()).eq((0..15).map(create_message)),
                "restart_round={restart_round}: received {} messages",
                received.len()
            );
            assert!(sender.stream.is_empty(), "restart_round={restart_round}");
        }
    }
}
