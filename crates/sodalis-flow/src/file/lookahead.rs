//! A capture usually starts between two refreshes of the templates and sampling options. The data
//! before the first refresh is decoded with the definitions of that refresh.

use super::{FileError, FlowFile};
use crate::ExporterPolicy;

/// Twice the longest usual default of the refresh interval. A later definition may follow a change
/// of the exporter's configuration.
const MAX_LOOKAHEAD_MILLIS: u64 = 60 * 60_000;

/// Runs at most once for a file, when data lacks its template or its sampling interval.
pub(super) struct Lookahead {
    pub policy: ExporterPolicy,
}

impl Lookahead {
    /// Returns a reader of `file` that knows the first definitions, and is at unit `unit_index`.
    pub fn reopen_file(self, file: &FlowFile, unit_index: u64) -> Result<FlowFile, FileError> {
        let open_file = || {
            let reopened = FlowFile::open_path(&file.path, self.policy.clone())?;
            Ok(FlowFile { lookahead: None, ..reopened })
        };
        let (mut scanned, mut reopened) = (open_file()?, open_file()?);
        let mut records = Vec::new();
        let mut skip_unit = |file: &mut FlowFile| {
            records.clear();
            file.read_unit(&mut records)
        };

        // An error only ends the lookahead: `reopened` reports it at its position.
        scanned.decoder.start_lookahead();
        let mut end_millis = None;
        while skip_unit(&mut scanned) {
            let arrival_millis = scanned.decoder.last_arrival_unix_millis;
            let limit_millis = arrival_millis.saturating_add(MAX_LOOKAHEAD_MILLIS);
            if scanned.unit_count > unit_index
                && arrival_millis > 0
                && arrival_millis > *end_millis.get_or_insert(limit_millis)
            {
                break;
            }
        }
        reopened.decoder.add_first_definitions(scanned.decoder.save_templates());
        while reopened.unit_count < unit_index && skip_unit(&mut reopened) {}
        Ok(reopened)
    }
}
