//! A capture usually starts between two refreshes of the templates and sampling options, and so may
//! each exporter in it. The data before the first refresh is decoded with the definitions of that
//! refresh.

use std::collections::VecDeque;

use super::{FileError, FlowFile};
use crate::templated::SCANNED_MILLIS;
use crate::{Decoder, ExporterPolicy};

/// A second reader of a file, which stays ahead of the first once data has lacked its template or
/// its sampling interval.
pub(super) struct Lookahead {
    scanned: FlowFile,
    /// The index and arrival of each scanned unit that starts another second.
    arrivals: VecDeque<(u64, u64)>,
}

impl Lookahead {
    /// Returns a reader of `file` that has a lookahead, and is at unit `unit_index`.
    pub fn reopen_file(
        file: &FlowFile,
        policy: &ExporterPolicy,
        unit_index: u64,
    ) -> Result<FlowFile, FileError> {
        let open_file = || {
            let reopened = FlowFile::open_path(&file.path, policy.clone())?;
            Ok(FlowFile { lookahead_policy: None, ..reopened })
        };
        let (mut scanned, mut reopened) = (open_file()?, open_file()?);
        scanned.decoder.start_lookahead();
        if let Some(flows) = &file.earlier_flows {
            reopened.decoder.continue_flows(flows.clone());
        }
        reopened.lookahead = Some(Box::new(Self { scanned, arrivals: VecDeque::new() }));
        let mut records = Vec::new();
        while reopened.unit_count < unit_index && reopened.read_unit(&mut records) {
            records.clear();
        }
        Ok(reopened)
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
