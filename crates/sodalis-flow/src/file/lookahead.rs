//! A capture usually starts between two refreshes of the templates and sampling options, and so may
//! each exporter in it. The data before the first refresh is decoded with the definitions of that
//! refresh.

use std::collections::VecDeque;

use super::FlowFile;
use crate::Decoder;
use crate::templated::SCANNED_MILLIS;

/// A second reader of a file, which stays ahead of the first once data has lacked its template or
/// its sampling interval.
pub(super) struct Lookahead {
    scanned: FlowFile,
    /// The index and arrival of each scanned unit that starts another second.
    arrivals: VecDeque<(u64, u64)>,
}

impl Lookahead {
    /// `scanned` must be unread.
    pub fn new(mut scanned: FlowFile) -> Self {
        scanned.decoder.start_lookahead();
        Self { scanned, arrivals: VecDeque::new() }
    }

    /// Gives `decoder` the definitions that apply to unit `unit_index`.
    pub fn supply_definitions(&mut self, decoder: &mut Decoder, unit_index: u64) {
        while self.scanned.unit_count <= unit_index && self.scan_unit() {}
        while self.arrivals.get(1).is_some_and(|&(index, _)| index <= unit_index) {
            self.arrivals.pop_front();
        }
        let now_millis = self.arrivals.front().map_or(0, |&(_, millis)| millis);
        let end_millis = now_millis.saturating_add(SCANNED_MILLIS);
        while self.scanned.decoder.last_arrival_unix_millis <= end_millis && self.scan_unit() {}
        decoder.adopt_definitions(&mut self.scanned.decoder, now_millis);
    }

    /// An error only ends the lookahead: the first reader reports it at its position.
    fn scan_unit(&mut self) -> bool {
        let index = self.scanned.unit_count;
        let has_unit = self.scanned.read_unit(&mut Vec::new());
        let millis = self.scanned.decoder.last_arrival_unix_millis;
        if self.arrivals.back().is_none_or(|&(_, last)| last / 1000 != millis / 1000) {
            self.arrivals.push_back((index, millis));
        }
        has_unit
    }
}
