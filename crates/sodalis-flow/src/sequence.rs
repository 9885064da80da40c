//! Finds lost datagrams by the sequence numbers of each stream. A gap is a loss only if no late
//! datagram has filled it when the caller's epoch closes.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};

use crate::bounded_map::BoundedMap;

const MAX_STREAMS: usize = 16_384;
/// Of all streams. About 6 MiB.
const MAX_GAPS: usize = 1 << 16;
/// A stream that has stepped back, other than by a late or duplicate datagram, shows no loss for this
/// long. Its exporter has restarted, or numbers its datagrams otherwise than its protocol specifies.
const DISORDER_MILLIS: u64 = 60_000;
/// A duplicate is recognized among this many preceding datagrams.
const RECENT_NUMBER_COUNT: usize = 32;
/// An equal datagram after a longer time is no copy by the network.
const MAX_COPY_DELAY_MILLIS: u32 = 1000;
/// A jump past 2^32 is a restart if it is over this many times as long as the new number.
const MIN_RESTART_RATIO: u32 = 1024;
/// A stream counts as reordering for this long after a late datagram.
const REORDERING_MILLIS: u64 = 10 * 60_000;
/// The limits of the time for which a close leaves a gap of a reordering stream to the next close.
const GRACE_LIMITS_MILLIS: [u64; 2] = [50, 1000];

/// Identifies a stream until its next restart or unexplained step back.
type RunId = u64;

#[derive(Clone, Copy, PartialEq)]
enum GapState {
    Open,
    /// Directly after another gap. Every number jumps if a proxy spreads the stream over several
    /// collectors, so it is no loss unless the other gap is filled.
    Consecutive,
    /// Reported, or of an irregular stream. It is kept to recognize a late datagram.
    Closed,
}

#[derive(Clone, Copy)]
struct Gap {
    /// The position after the last missing number.
    end_position: u64,
    state: GapState,
    /// The arrival of the datagram before the gap.
    start_unix_millis: u64,
    /// The arrival of the datagram after the gap.
    end_unix_millis: u64,
    grace_millis: u16,
}

#[derive(Clone, Copy)]
struct RecentDatagram {
    number: u32,
    fingerprint: u32,
    /// The low bits of the Unix time.
    arrival_millis: u32,
    has_copy: bool,
}

#[derive(Default)]
struct Stream {
    run_id: RunId,
    /// The number after the latest datagram in order, if its increment is known.
    expected_number: Option<u32>,
    /// The number of that datagram, extended to 64 bits.
    position: u64,
    arrival_unix_millis: u64,
    has_jumped: bool,
    disorder_end_unix_millis: u64,
    /// Twice the longest delay of a late datagram, until `reordering_end_unix_millis`.
    grace_millis: u16,
    reordering_end_unix_millis: u64,
    /// Whether its numbers have advanced as specified. An exporter that does not number its
    /// datagrams may send equal ones.
    is_numbered: bool,
    /// Whether a number has proved to exclude its datagram's own records. That of softflowd includes
    /// them, so it jumps whenever a datagram has more records than the previous one.
    excludes_own_records: bool,
    recent: [Option<RecentDatagram>; RECENT_NUMBER_COUNT],
    datagram_count: usize,
}

impl Stream {
    fn get_grace_millis(&self, unix_millis: u64) -> u16 {
        if unix_millis < self.reordering_end_unix_millis { self.grace_millis } else { 0 }
    }

    /// Returns the order of `new`, if a recent datagram had its number.
    fn find_repetition(&mut self, new: RecentDatagram) -> Option<Order> {
        let mut order = None;
        for old in self.recent.iter_mut().flatten().filter(|old| old.number == new.number) {
            // A sender that repeats its whole sequence many times generates traffic.
            if self.is_numbered
                && old.fingerprint == new.fingerprint
                && new.arrival_millis.wrapping_sub(old.arrival_millis) <= MAX_COPY_DELAY_MILLIS
                && !std::mem::replace(&mut old.has_copy, true)
            {
                return Some(Order::Copy);
            }
            order = Some(Order::Other);
        }
        order
    }

    fn add_recent_datagram(&mut self, datagram: RecentDatagram) {
        self.recent[self.datagram_count % RECENT_NUMBER_COUNT] = Some(datagram);
        self.datagram_count = self.datagram_count.wrapping_add(1);
    }
}

/// How a datagram relates to the earlier ones of its stream.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Order {
    Consecutive,
    ForwardJump,
    /// The second arrival of a datagram.
    Copy,
    Other,
}

#[derive(Default)]
struct GapTable {
    /// Keyed by the position of the first missing number.
    gaps: BTreeMap<(RunId, u64), Gap>,
    /// The latest start of a confirmed loss that has not been taken.
    loss_start_unix_millis: Option<u64>,
}

impl GapTable {
    fn insert_gap(&mut self, key: (RunId, u64), gap: Gap) {
        if self.gaps.len() >= MAX_GAPS {
            self.gaps.retain(|_, gap| gap.state == GapState::Open);
            if self.gaps.len() >= MAX_GAPS / 2 {
                self.confirm_gaps(u64::MAX);
            }
        }
        self.gaps.insert(key, gap);
    }

    /// Removes `length` numbers at `position` from their gap, or all its later ones if `length` is
    /// unknown. Returns that gap.
    fn fill_gap(&mut self, run_id: RunId, position: u64, length: Option<u32>) -> Option<Gap> {
        let (&key, &gap) = self.gaps.range((run_id, 0)..=(run_id, position)).next_back()?;
        let end_position = length.map_or(gap.end_position, |it| position.saturating_add(it.into()));
        if position >= gap.end_position || end_position > gap.end_position {
            return None;
        }
        self.gaps.remove(&key);
        if key.1 < position {
            self.insert_gap(key, Gap { end_position: position, ..gap });
        }
        if end_position < gap.end_position {
            self.insert_gap((run_id, end_position), gap);
        } else if let Some((_, next)) = self
            .gaps
            .range_mut((run_id, end_position)..)
            .next()
            .filter(|(key, next)| key.0 == run_id && next.state == GapState::Consecutive)
        {
            next.state = GapState::Open;
        }
        Some(gap)
    }

    fn confirm_gaps(&mut self, now_unix_millis: u64) {
        self.gaps.retain(|_, gap| {
            let age_millis = now_unix_millis.saturating_sub(gap.end_unix_millis);
            if gap.state == GapState::Open && age_millis >= gap.grace_millis.into() {
                gap.state = GapState::Closed;
                self.loss_start_unix_millis =
                    self.loss_start_unix_millis.max(Some(gap.start_unix_millis));
            }
            age_millis < DISORDER_MILLIS
        });
    }
}

pub(crate) struct SequenceTable<K> {
    streams: BoundedMap<K, Stream>,
    gaps: GapTable,
    run_count: RunId,
}

impl<K: Hash + Eq> SequenceTable<K> {
    pub fn new() -> Self {
        Self { streams: BoundedMap::new(MAX_STREAMS), gaps: GapTable::default(), run_count: 0 }
    }

    /// `increment` leads from `number` to that of the next datagram, if it is known.
    #[inline]
    pub fn add_datagram(
        &mut self,
        key: K,
        number: u32,
        increment: Option<u32>,
        bytes: &[u8],
        unix_millis: u64,
    ) -> Order {
        let fingerprint = foldhash::fast::FixedState::default().hash_one(bytes) as u32;
        let arrival_millis = unix_millis as u32;
        let datagram = RecentDatagram { number, fingerprint, arrival_millis, has_copy: false };
        let stream = self.streams.get_or_insert_with(key, || {
            self.run_count += 1;
            // The offset leaves room for a step back.
            let position = 1 << 32 | u64::from(number);
            Stream { run_id: self.run_count, position, ..Stream::default() }
        });
        let distance = number.wrapping_sub(stream.position as u32);
        let mut position = stream.position.wrapping_add(distance.into());
        let step = stream.expected_number.map(|expected| number.wrapping_sub(expected) as i32);
        let mut order = if step == Some(0) { Order::Consecutive } else { Order::Other };
        let is_behind = step.unwrap_or(distance as i32) < 0;
        if is_behind {
            position = stream.position.wrapping_add_signed((distance as i32).into());
            if let Some(gap) = self.gaps.fill_gap(stream.run_id, position, increment) {
                let [min_millis, max_millis] = GRACE_LIMITS_MILLIS;
                let delay_millis = unix_millis.saturating_sub(gap.end_unix_millis);
                let grace_millis = delay_millis.saturating_mul(2).clamp(min_millis, max_millis);
                stream.grace_millis = stream.get_grace_millis(unix_millis).max(grace_millis as u16);
                stream.reordering_end_unix_millis = unix_millis.saturating_add(REORDERING_MILLIS);
                stream.has_jumped = false;
                stream.add_recent_datagram(datagram);
                return order;
            }
            if let Some(order) = stream.find_repetition(datagram) {
                return order;
            }
        } else if distance == 0 && stream.find_repetition(datagram) == Some(Order::Copy) {
            // The increment of the original is 0 or unknown.
            return Order::Copy;
        }
        let may_be_own_records = increment.is_some_and(|increment| distance <= increment);
        stream.excludes_own_records |=
            order == Order::Consecutive && increment.is_some() && !may_be_own_records;
        let missing_count = (step.filter(|_| stream.excludes_own_records || !may_be_own_records))
            .map_or(0, |step| step.max(0).unsigned_abs());
        let is_restart = missing_count > number && missing_count / MIN_RESTART_RATIO > number;
        if is_behind || is_restart {
            self.run_count += 1;
            (stream.run_id, position) = (self.run_count, 1 << 32 | u64::from(number));
            stream.disorder_end_unix_millis = unix_millis.saturating_add(DISORDER_MILLIS);
        } else if missing_count > 0 {
            order = Order::ForwardJump;
            let state = match stream.has_jumped {
                _ if unix_millis < stream.disorder_end_unix_millis => GapState::Closed,
                true => GapState::Consecutive,
                false => GapState::Open,
            };
            let gap = Gap {
                end_position: position,
                state,
                start_unix_millis: stream.arrival_unix_millis,
                end_unix_millis: unix_millis,
                grace_millis: stream.get_grace_millis(unix_millis),
            };
            let start_position = position.wrapping_sub(missing_count.into());
            self.gaps.insert_gap((stream.run_id, start_position), gap);
        }
        stream.expected_number = increment.map(|increment| number.wrapping_add(increment));
        (stream.position, stream.arrival_unix_millis) = (position, unix_millis);
        stream.has_jumped = order == Order::ForwardJump;
        stream.is_numbered |= step.is_none_or(|step| step == 0) && distance as i32 > 0;
        stream.add_recent_datagram(datagram);
        order
    }

    /// See [`Decoder::take_loss_start`](crate::Decoder::take_loss_start).
    pub fn take_loss_start(&mut self, now_unix_millis: u64) -> Option<u64> {
        self.gaps.confirm_gaps(now_unix_millis);
        self.gaps.loss_start_unix_millis.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether datagrams of `length` numbers each, starting at `first_number`, show a loss.
    fn has_loss(indexes: &[u32], first_number: u32, length: u32) -> bool {
        let mut table = SequenceTable::new();
        for (millis, index) in (0..).zip(indexes) {
            table.add_datagram(
                (),
                first_number.wrapping_add(index * length),
                Some(length),
                &[],
                millis,
            );
        }
        table.take_loss_start(200_000).is_some()
    }

    #[test]
    fn only_a_jump_in_a_regular_stream_is_a_loss() {
        for (numbers, expected) in [
            (&[1, 2, 4, 5, 9][..], &[20_000, 60_000][..]),
            (&[2, 4, 6, 8], &[0]),
            (&[5, 4, 7, 8, 9, 11], &[80_000]),
        ] {
            let mut table = SequenceTable::new();
            let losses = (0..).zip(numbers).filter_map(|(index, &number)| {
                table.add_datagram((), number, Some(1), &[], 20_000 * index);
                table.take_loss_start(20_000 * index)
            });
            assert_eq!(Vec::from_iter(losses), expected, "numbers={numbers:?}");
        }
    }

    #[test]
    fn any_order_with_duplicates_is_a_loss_only_if_a_datagram_is_missing() {
        const BASE: u32 = 5;
        for code in 0..BASE.pow(7) {
            let middle = Vec::from_iter((0..7).map(|digit| 1 + code / BASE.pow(digit) % BASE));
            let indexes = [&[0], &middle[..], &[BASE + 1]].concat();
            let is_complete = (1..=BASE).all(|index| middle.contains(&index));
            for (first_number, length) in [(7, 1), (u32::MAX - 2, 1), (u32::MAX - 70, 30)] {
                assert_eq!(
                    has_loss(&indexes, first_number, length),
                    !is_complete,
                    "indexes={indexes:?} first_number={first_number}"
                );
            }
        }
    }

    #[test]
    fn numbers_that_include_their_own_records_are_no_loss() {
        // Each datagram has a number and a record count.
        for (datagrams, expected) in [
            (&[(3, 4), (33, 30), (63, 30)][..], false),
            (&[(3, 4), (33, 30), (93, 30)], true),
            (&[(0, 30), (30, 4), (60, 30)], true),
        ] {
            let mut table = SequenceTable::new();
            for &(number, record_count) in datagrams {
                table.add_datagram((), number, Some(record_count), &[], 0);
            }
            assert_eq!(table.take_loss_start(1000).is_some(), expected, "{datagrams:?}");
        }
    }

    #[test]
    fn paths_of_different_delay_are_no_loss() {
        let mut indexes = Vec::from_iter(0..100_000);
        indexes.sort_by_key(|index| index + index % 2 * 5000);
        assert!(!has_loss(&indexes, 0, 30));
        indexes.retain(|&index| index != 50_001);
        assert!(has_loss(&indexes, 0, 30));
    }

    #[test]
    fn restart_is_no_loss_at_any_number() {
        for last_number in [5000, 1 << 31, (1 << 31) + 5, 3 << 30, u32::MAX - 100_000] {
            for numbers in [[0, 1, 2], [1, 0, 2], [30, 31, 32]] {
                let numbers = [&[last_number - 1, last_number], &numbers[..]].concat();
                assert!(!has_loss(&numbers, 0, 1), "numbers={numbers:?}");
            }
        }
        assert!(has_loss(&[u32::MAX - 500, 0, 1], 0, 1));
        assert!(has_loss(&[u32::MAX - 500_000, 500_000], 0, 1));
    }

    #[test]
    fn close_leaves_a_recent_gap_of_a_reordering_stream_to_the_next_close() {
        for (is_reordering, is_late, expected) in [
            (true, true, [false, false]),
            (true, false, [false, true]),
            (false, true, [true, false]),
            (false, false, [true, false]),
        ] {
            let mut table = SequenceTable::new();
            for number in if is_reordering { [1, 3, 2] } else { [1, 2, 3] } {
                table.add_datagram((), number, Some(1), &[], 1000);
            }
            table.add_datagram((), 5, Some(1), &[], 9990);
            let first = table.take_loss_start(10_000);
            for number in [4, 6].into_iter().skip(usize::from(!is_late)) {
                table.add_datagram((), number, Some(1), &[], 10_010);
            }
            let losses = [first, table.take_loss_start(20_000)].map(|start| start.is_some());
            assert_eq!(losses, expected, "is_reordering={is_reordering} is_late={is_late}");
        }
    }

    /// A documented limit: at the close, a lost datagram gives the same input.
    #[test]
    fn first_reordering_across_a_close_counts_as_a_loss() {
        let mut table = SequenceTable::new();
        for number in [1, 2, 4] {
            table.add_datagram((), number, Some(1), &[], 9999);
        }
        let loss_start = table.take_loss_start(10_000);
        table.add_datagram((), 3, Some(1), &[], 10_001);
        assert_eq!(loss_start, Some(9999));
    }

    #[test]
    fn full_gap_table_keeps_its_loss() {
        let mut table = SequenceTable::new();
        for number in (0..6 * MAX_GAPS as u32).filter(|number| number % 3 != 2) {
            table.add_datagram((), number, Some(1), &[], 0);
            assert!(table.gaps.gaps.len() <= MAX_GAPS);
        }
        assert_eq!(table.gaps.loss_start_unix_millis, Some(0));
    }
}
