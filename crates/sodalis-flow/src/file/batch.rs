//! The origins of a batch of a file's records.

use crate::{ExporterId, FlowRecord};

/// Where and when a record of a file was exported.
#[derive(Clone, Copy)]
pub struct RecordOrigin {
    pub exporter: ExporterId,
    /// By the exporter's clock or the recorder's.
    pub export_unix_millis: Option<u64>,
}

/// What detection needs beside the records of a batch.
#[derive(Default)]
pub struct BatchDetails {
    /// The origin of each record.
    pub origins: Vec<RecordOrigin>,
    /// See [`crate::OmittedRecords::outbound_records`].
    pub outbound_records: Vec<(FlowRecord, RecordOrigin)>,
}

impl BatchDetails {
    /// Attributes the new ones of `record_count` records to `origin`, and takes its `outbound_records`.
    pub(crate) fn add_origin(
        &mut self,
        origin: RecordOrigin,
        record_count: usize,
        outbound_records: &mut Vec<FlowRecord>,
    ) {
        self.origins.resize(record_count, origin);
        self.outbound_records.extend(outbound_records.drain(..).map(|record| (record, origin)));
    }
}
