//! Cuts a collector's messages into frames whose sizes and times do not depend on them. No I/O.
//!
//! One frame leaves in each `COUNT_FRAME_INTERVAL`, padded if there is too little to send. Its size
//! follows only the [`LinkRate`] and the delay of earlier frames, so that it fits a slow link.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::time::Duration;

use bytes::Bytes;
use sodalis_net::timeouts::{COUNT_FRAME_INTERVAL, MAX_FRAME_QUEUE_DELAY};
use tokio::time::Instant;

use crate::intake::PushFrame;
use crate::link_rate::LinkRate;

const MIN_FRAME_BYTES: usize = 512;
/// Each frame that is not late adds this fraction to the size.
const GROWTH_DIVISOR: usize = 64;
/// One that crossed the link within its interval adds this fraction, or doubles it until one is late.
const FAST_GROWTH_DIVISOR: usize = 4;
/// A link is slow if it carries less than this share of the configured rate, in any one period.
const MIN_RATE_PERCENT: usize = 80;
const RATE_PERIOD: Duration = Duration::from_secs(1);
/// Bounds the time for which the gateway decodes one message.
const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// A message takes this many frames and round trips. The link idles for one of each between two.
const MESSAGE_FRAME_COUNT: usize = 10;
const MESSAGE_ROUND_TRIP_COUNT: u32 = 4;

/// How a collector process uses the link to its gateway.
#[derive(Clone, Copy, Debug)]
pub struct LinkSettings {
    pub mbit_per_second: NonZeroU16,
    pub is_padded: bool,
}

impl Default for LinkSettings {
    fn default() -> Self {
        Self { mbit_per_second: const { NonZeroU16::new(40).unwrap() }, is_padded: true }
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

pub(crate) struct FrameSender {
    instance: u64,
    is_padded: bool,
    frame_bytes: usize,
    rate: LinkRate,
    /// Whether no frame has been late since the start, a failure or a raise of `rate`.
    is_probing: bool,
    /// The start of the current `RATE_PERIOD`, and the bytes of the frames that were answered in it.
    period: (Instant, usize),
    was_period_slow: bool,
    min_round_trip: Option<Duration>,
    /// Frames from before it do not reduce the size again.
    reduction_time: Instant,
    frame_count: u64,
    /// With the sequence number of the message of which each has a part.
    unanswered_frames: BTreeMap<FrameId, Option<u64>>,
    sequence_number: u64,
    /// Empty once the gateway has all of it.
    message: Bytes,
    next_offset: usize,
    /// How much of `message` the gateway had at its last response.
    received_length: usize,
}

impl FrameSender {
    pub fn new(instance: u64, settings: LinkSettings) -> Self {
        Self {
            instance,
            is_padded: settings.is_padded,
            frame_bytes: MIN_FRAME_BYTES,
            rate: LinkRate::new(settings.mbit_per_second),
            is_probing: true,
            period: (Instant::now(), 0),
            was_period_slow: false,
            min_round_trip: None,
            reduction_time: Instant::now(),
            frame_count: 0,
            unanswered_frames: BTreeMap::new(),
            sequence_number: 0,
            message: Bytes::new(),
            next_offset: 0,
            received_length: 0,
        }
    }

    /// Returns whether the link carries less than the configured rate.
    pub fn is_link_slow(&self) -> bool {
        self.was_period_slow
    }

    /// Call it in each interval, with the size of what waits for the next message.
    pub fn update_rate(&mut self, queued_bytes: usize) {
        let backlog_bytes = queued_bytes + self.message.len() - self.next_offset;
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

    /// Returns the size that the next message should have, once the last one has been delivered.
    pub fn find_message_budget(&self) -> Option<usize> {
        let duration = self.min_round_trip.unwrap_or_default() * MESSAGE_ROUND_TRIP_COUNT;
        let frame_count =
            MESSAGE_FRAME_COUNT + duration.div_duration_f32(COUNT_FRAME_INTERVAL) as usize;
        self.message.is_empty().then_some(MAX_MESSAGE_BYTES.min(frame_count * self.frame_bytes))
    }

    pub fn start_message(&mut self, message: Vec<u8>) {
        self.sequence_number += 1;
        (self.message, self.next_offset, self.received_length) = (message.into(), 0, 0);
    }

    /// Returns the frame of this interval, unless an earlier one is late.
    pub fn take_frame(&mut self) -> Option<(FrameId, PushFrame)> {
        if self.has_late_frame() {
            return None;
        }
        let (sequence_number, length) = (self.sequence_number, self.message.len());
        let is_awaited = self.unanswered_frames.values().any(|it| *it == Some(sequence_number));
        if self.next_offset == length && !is_awaited {
            // A frame was lost, or the gateway has restarted.
            self.next_offset = self.received_length.min(length);
        }
        let offset = self.next_offset;
        self.next_offset = length.min(offset + self.frame_bytes);
        let mut payload = self.message[offset..self.next_offset].to_vec();
        let id = FrameId {
            sent_at: Instant::now(),
            index: self.frame_count,
            byte_count: self.frame_bytes,
        };
        self.frame_count += 1;
        self.unanswered_frames.insert(id, (!payload.is_empty()).then_some(sequence_number));
        if self.is_padded {
            payload.resize(self.frame_bytes, 0);
        }
        let frame = PushFrame {
            instance: self.instance,
            sequence_number: sequence_number.to_le_bytes(),
            message_length: (length as u32).to_le_bytes(),
            offset: (offset as u32).to_le_bytes(),
            payload: payload.into(),
        };
        Some((id, frame))
    }

    /// `response` is `None` if the call failed.
    pub fn handle_response(&mut self, id: FrameId, response: Option<[u8; 4]>) {
        let has_part = self.unanswered_frames.remove(&id) == Some(Some(self.sequence_number));
        let Some(received_length) = response.map(u32::from_le_bytes) else {
            (self.frame_bytes, self.is_probing) = (MIN_FRAME_BYTES, true);
            return;
        };
        if has_part && !self.message.is_empty() {
            self.received_length = received_length as usize;
            if self.received_length >= self.message.len() {
                (self.message, self.next_offset) = (Bytes::new(), 0);
            }
        }
        self.period.1 += id.byte_count;
        self.adapt_size(id);
    }

    fn adapt_size(&mut self, FrameId { sent_at, byte_count, .. }: FrameId) {
        let round_trip = sent_at.elapsed();
        // The smallest frames build no queue, so their delay is that of the path, which can change.
        let earlier = self.min_round_trip.filter(|_| self.frame_bytes > MIN_FRAME_BYTES);
        self.min_round_trip = Some(earlier.map_or(round_trip, |it| it.min(round_trip)));
        if round_trip <= self.get_max_round_trip() {
            self.frame_bytes += self.frame_bytes / GROWTH_DIVISOR;
            if round_trip <= self.min_round_trip.unwrap_or_default() + COUNT_FRAME_INTERVAL {
                let divisor = if self.is_probing { 1 } else { FAST_GROWTH_DIVISOR };
                self.frame_bytes = self.frame_bytes.max(byte_count + byte_count / divisor);
            }
            self.frame_bytes = self.frame_bytes.min(self.rate.get_frame_bytes());
        } else if sent_at >= self.reduction_time {
            self.frame_bytes = MIN_FRAME_BYTES.max(self.frame_bytes / 2);
            (self.is_probing, self.reduction_time) = (false, Instant::now());
        }
    }

    fn get_max_round_trip(&self) -> Duration {
        self.min_round_trip.unwrap_or_default() + MAX_FRAME_QUEUE_DELAY
    }

    fn has_late_frame(&self) -> bool {
        let oldest = self.unanswered_frames.keys().next();
        oldest.is_some_and(|id| id.sent_at.elapsed() > self.get_max_round_trip())
    }
}

/// Joins the frames of one collector process, which can arrive twice and in any order.
#[derive(Default)]
pub(crate) struct FrameAssembler {
    sequence_number: u64,
    /// The leading bytes of that message, or `None` once it has been returned.
    message: Option<Vec<u8>>,
    /// By offset, the parts that follow a gap.
    parts: BTreeMap<usize, Bytes>,
}

impl FrameAssembler {
    /// Returns how many leading bytes of the frame's message have arrived, and once that message.
    pub fn add_frame(&mut self, frame: &PushFrame) -> (u32, Option<Vec<u8>>) {
        let sequence_number = u64::from_le_bytes(frame.sequence_number);
        let [length, offset] = [frame.message_length, frame.offset].map(u32::from_le_bytes);
        if offset >= length {
            return (0, None);
        }
        if sequence_number > self.sequence_number {
            *self = Self { sequence_number, message: Some(Vec::new()), parts: BTreeMap::new() };
        }
        let is_current = sequence_number == self.sequence_number;
        let Some(message) = self.message.as_mut().filter(|_| is_current) else {
            return (length, None);
        };
        let part_length = frame.payload.len().min((length - offset) as usize);
        self.parts.insert(offset as usize, frame.payload.slice(..part_length));
        while let Some(entry) = self.parts.first_entry().filter(|it| *it.key() <= message.len()) {
            let (offset, part) = entry.remove_entry();
            message.extend_from_slice(part.get(message.len() - offset..).unwrap_or_default());
        }
        let received_length = message.len() as u32;
        (received_length, self.message.take_if(|_| received_length >= length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn message_arrives_once_despite_lost_and_reordered_frames_and_a_restart() {
        let message: Vec<u8> = (0..50_000_u32).map(|index| (index % 251) as u8).collect();
        let mut sender = FrameSender::new(1, LinkSettings::default());
        let (mut assembler, mut received) = (FrameAssembler::default(), Vec::new());
        sender.start_message(message.clone());
        for round in 0..400 {
            if round == 10 {
                assembler = FrameAssembler::default();
            }
            let frames: Vec<_> = (0..3).filter_map(|_| sender.take_frame()).collect();
            for (id, frame) in frames.into_iter().rev() {
                let (is_request_lost, is_response_lost) = (id.index % 17 == 5, id.index % 7 == 3);
                let result = (!is_request_lost).then(|| assembler.add_frame(&frame));
                let (length, message) = result.unzip();
                received.extend(message.flatten());
                sender.handle_response(
                    id,
                    length.filter(|_| !is_response_lost).map(u32::to_le_bytes),
                );
            }
        }
        assert!(received == [message], "received {} messages", received.len());
        assert!(sender.find_message_budget().is_some());
    }
}
