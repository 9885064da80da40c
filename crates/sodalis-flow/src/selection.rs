//! Lets a collector decode only the records that it needs, and get the totals of the others.
//!
//! Selection is an optimization: a decoder may return a record that was not selected.

use std::net::IpAddr;
use std::slice::ChunksExact;

/// Chooses records by their [`RecordKey`].
pub trait RecordSelector {
    /// Returns the result of [`RecordKeys::test_keys`].
    fn select_records(&self, keys: &RecordKeys) -> KeyTests;
}

/// Some fields of a record that is no later fragment.
#[derive(Clone, Copy)]
pub struct RecordKey {
    pub protocol: u8,
    pub tcp_flags: u8,
    pub src_port: u16,
    /// The leading 32 bits of the source address, in either family.
    pub src_bits: u32,
    /// Sampled, as in a [`FlowRecord`](crate::FlowRecord).
    pub packets: u32,
    pub bytes: u32,
}

/// The keys of up to 64 encoded records.
pub struct RecordKeys<'a> {
    pub(crate) rows: ChunksExact<'a, u8>,
    /// In the order of the fields of [`RecordKey`].
    pub(crate) offsets: [u16; 6],
}

/// What one pass over [`RecordKeys`] has found.
pub struct KeyTests {
    /// The bits of the keys that meet the predicate, or that have 0 packets and need validation.
    pub(crate) selected: u64,
    /// The packets and bytes of all keys.
    pub(crate) sums: [u64; 2],
}

impl RecordKeys<'_> {
    #[inline(always)]
    pub fn test_keys(&self, predicate: impl Fn(RecordKey) -> bool) -> KeyTests {
        let (mut selected, mut sums) = (0, [0; 2]);
        for row in self.rows.clone().rev() {
            let key = RecordKey::read_row(row, &self.offsets);
            selected = selected << 1 | u64::from(predicate(key) | (key.packets == 0));
            sums = [sums[0] + u64::from(key.packets), sums[1] + u64::from(key.bytes)];
        }
        KeyTests { selected, sums }
    }
}

impl RecordKey {
    #[inline(always)]
    pub(crate) fn read_row(row: &[u8], offsets: &[u16; 6]) -> Self {
        let get_offset = |index: usize| usize::from(offsets[index]);
        Self {
            protocol: row[get_offset(0)],
            tcp_flags: row[get_offset(1)],
            src_port: u16::from_be_bytes(read_bytes(row, get_offset(2))),
            src_bits: u32::from_be_bytes(read_bytes(row, get_offset(3))),
            packets: u32::from_be_bytes(read_bytes(row, get_offset(4))),
            bytes: u32::from_be_bytes(read_bytes(row, get_offset(5))),
        }
    }
}

#[inline(always)]
pub(crate) fn read_bytes<const N: usize>(row: &[u8], offset: usize) -> [u8; N] {
    row[offset..offset + N].try_into().expect("the range has N bytes")
}

/// The records that a decoder has read and not returned.
#[derive(Debug, Default)]
pub struct OmittedRecords {
    pub totals: OmittedTotals,
    /// The sources of the TCP records that meet [`Self::is_sampled`].
    pub tcp_sources: Vec<IpAddr>,
    /// The outbound records that the exporter's filters have removed, which show whom the member's hosts
    /// answer. They are not part of `totals`, and may count a packet more than once.
    pub outbound_records: Vec<crate::FlowRecord>,
}

impl OmittedRecords {
    /// Selects one record in 16 by its own fields, so that the order of the records has no effect.
    #[inline(always)]
    pub fn is_sampled(dst_port: u16, bytes: u32) -> bool {
        (bytes << 16 | u32::from(dst_port)).wrapping_mul(0x9e37_79b1) >> 28 == 0
    }

    pub fn clear_records(&mut self) {
        self.totals = OmittedTotals::default();
        self.tcp_sources.clear();
        self.outbound_records.clear();
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OmittedTotals {
    pub record_count: u64,
    pub(crate) unknown_interval_count: u64,
    /// Multiplied by the sampling intervals.
    pub packets: u128,
    pub bytes: u128,
}

impl OmittedTotals {
    /// Returns whether the sampling interval of any of the records is known.
    pub fn has_intervals(&self) -> bool {
        self.unknown_interval_count < self.record_count
    }
}

/// What a decoder keeps of an exporter's selection between datagrams.
#[derive(Default)]
pub(crate) struct SelectionState {
    /// The datagrams to decode whole, because selection has saved little.
    pub bypass_count: u32,
    /// The selected rows of a set.
    pub rows: Vec<u8>,
}

/// What a protocol decoder needs to omit records.
pub(crate) struct Selection<'a> {
    pub selector: &'a dyn RecordSelector,
    pub omitted: &'a mut OmittedRecords,
    pub settings: &'a crate::ExporterSettings,
    pub state: &'a mut SelectionState,
}
