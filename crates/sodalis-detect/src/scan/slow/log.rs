//! The probes of the slow scan window, in one immutable segment for each epoch.
//!
//! A copy for the disk shares the segments, and the changes between two copies are the new segments.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;

use crate::address::AddressFamily;
use crate::scan::row::{COUNT_SCALE, Row};
use crate::scan::targets::Target;

const IS_SINGLE_PACKET: u64 = 1 << Target::BITS;
const IS_UNSAMPLED: u64 = IS_SINGLE_PACKET << 1;
const FLAG_MASK: u64 = IS_SINGLE_PACKET | IS_UNSAMPLED;
/// The value of the flags if all probes meet [`Row::may_be_reply`]. Other entries have [`IS_UNSAMPLED`] only
/// together with [`IS_SINGLE_PACKET`].
const MAY_BE_REPLY: u64 = IS_UNSAMPLED;
const PROBE_COUNT_SHIFT: u32 = Target::BITS + 2;

/// The probes from one host to one target in one epoch.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(bound = "")]
#[repr(C, packed(4))]
pub struct Entry<F: AddressFamily> {
    pub host: F::Host,
    /// The target, [`IS_SINGLE_PACKET`], [`IS_UNSAMPLED`] and the probe count.
    bits: u64,
}

impl<F: AddressFamily> Entry<F> {
    /// Returns the entry of `rows`, which have one host and target.
    pub fn from_rows(rows: &[Row<F>]) -> Self {
        let probe_count: u64 = rows.iter().map(|row| u64::from(row.count) / COUNT_SCALE).sum();
        let is_single = probe_count == 1 && rows[0].is_single_packet();
        let flags = match is_single {
            _ if rows.iter().all(Row::may_be_reply) => MAY_BE_REPLY,
            true if rows[0].estimated_packets == 1 => IS_SINGLE_PACKET | IS_UNSAMPLED,
            true => IS_SINGLE_PACKET,
            false => 0,
        };
        let bits = probe_count.min(u64::MAX >> PROBE_COUNT_SHIFT) << PROBE_COUNT_SHIFT | flags;
        Self { host: rows[0].host, bits: bits | Target::from_destination(&rows[0]).0 }
    }

    pub fn get_host(&self) -> u64 {
        { self.host }.into()
    }

    pub fn get_target(&self) -> Target {
        Target(self.bits % IS_SINGLE_PACKET)
    }

    pub fn count_probes(&self) -> u64 {
        self.bits >> PROBE_COUNT_SHIFT
    }

    /// Returns whether no retransmission was seen.
    pub fn is_single_packet(&self) -> bool {
        self.bits & IS_SINGLE_PACKET != 0
    }

    /// Returns whether it is a single packet, and sampling cannot have hidden a retransmission.
    pub fn is_unsampled_single_packet(&self) -> bool {
        self.bits & FLAG_MASK == FLAG_MASK
    }

    pub fn may_be_reply(&self) -> bool {
        self.bits & FLAG_MASK == MAY_BE_REPLY
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Segment<F: AddressFamily> {
    pub epoch: Epoch,
    /// Sorted by phase, and then by host.
    pub entries: Arc<[Entry<F>]>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct ProbeLog<F: AddressFamily> {
    /// Oldest first.
    pub segments: VecDeque<Segment<F>>,
    /// The latest epoch of which a probe had no room.
    pub last_incomplete_epoch: Option<Epoch>,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct LogChanges<F: AddressFamily> {
    /// The old segments that are removed, and the following ones that remain.
    removed_count: usize,
    retained_count: usize,
    /// Its segments follow the retained ones.
    appended: ProbeLog<F>,
}

impl<F: AddressFamily> ProbeLog<F> {
    /// Returns the changes since `old`, which is an earlier copy.
    pub fn compute_changes(&self, old: &Self) -> LogChanges<F> {
        let is_same = |a: &Segment<F>, b: &Segment<F>| Arc::ptr_eq(&a.entries, &b.entries);
        let is_removed =
            |it: &&Segment<F>| self.segments.front().is_none_or(|first| !is_same(it, first));
        let removed_count = old.segments.iter().take_while(is_removed).count();
        let pairs = old.segments.range(removed_count..).zip(&self.segments);
        let retained_count = pairs.take_while(|(a, b)| is_same(a, b)).count();
        let segments = self.segments.range(retained_count..).cloned().collect();
        LogChanges { removed_count, retained_count, appended: Self { segments, ..*self } }
    }

    pub fn apply_changes(&mut self, changes: LogChanges<F>) {
        self.segments.drain(..changes.removed_count.min(self.segments.len()));
        self.segments.truncate(changes.retained_count);
        self.segments.extend(changes.appended.segments);
        self.last_incomplete_epoch = changes.appended.last_incomplete_epoch;
    }
}
