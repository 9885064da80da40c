//! Flow files, streamed in bounded memory.

mod batch;
mod capture;
mod duplicates;
mod format;
mod framing;
mod goflow2;
mod ipfix;
mod lookahead;
mod nfdump;
mod pcap;
mod reassembly;
mod scaling;
mod source;
mod text;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use self::lookahead::Lookahead;
use crate::decoder::TrackedFlows;
use crate::{Decoder, ExporterHealth, ExporterPolicy, FlowRecord};
pub use batch::{BatchDetails, RecordOrigin};
pub use format::FileFormat;
use source::{Input, RecordSource};

const BATCH_RECORD_COUNT: usize = 1024;
const MAX_OUTBOUND_RECORD_COUNT: usize = 1 << 16;
const BUFFER_LENGTH: usize = 128 << 10;

#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    pub path: PathBuf,
    /// Starts with the line, packet or message at which reading stopped.
    pub cause: String,
}

/// Returns whether [`FlowFile::open_path`] recognizes the extension of `path`.
pub fn is_flow_file(path: &Path) -> bool {
    FileFormat::identify_path(path).is_some()
}

struct CountingReader<R> {
    reader: R,
    byte_count: Arc<AtomicU64>,
}

impl<R: Read> Read for CountingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.reader.read(buffer)?;
        self.byte_count.fetch_add(length as u64, Ordering::Relaxed);
        Ok(length)
    }
}

/// The records of one file, in file order. Iteration ends after the first error.
pub struct FlowFile {
    path: PathBuf,
    /// `None` after the end or an error.
    source: Option<Box<dyn RecordSource>>,
    decoder: Decoder,
    /// The units that have been read from `source`.
    unit_count: u64,
    /// Present if the file can be read again for inference.
    rereading_policy: Option<ExporterPolicy>,
    may_hold_templates: bool,
    lookahead: Option<Box<Lookahead>>,
    /// The flows at the start of the file, which a second pass needs again.
    earlier_flows: Option<TrackedFlows>,
    /// An error that is returned once the records before it have been.
    deferred_cause: Option<String>,
    unread_records: std::vec::IntoIter<FlowRecord>,
    read_byte_count: Arc<AtomicU64>,
    total_byte_count: u64,
}

impl FlowFile {
    /// Opens a file, which may be bzip2, gzip or zstd compressed. `policy` supplies the settings of the
    /// exporters that it lists; others are accepted too.
    pub fn open_path(path: &Path, policy: ExporterPolicy) -> Result<Self, FileError> {
        let create_error = |cause| FileError { path: path.into(), cause };
        let (metadata, file) = File::open(path)
            .and_then(|file| Ok((file.metadata()?, file)))
            .map_err(|error| create_error(error.to_string()))?;
        let format = FileFormat::identify_path(path).ok_or_else(|| {
            create_error(
                "unknown file extension, expected .ipfix, .pcap, .pcapng, .csv (nfdump -o csv) \
                 or .jsonl (goflow2), optionally followed by .bz2, .gz or .zst"
                    .into(),
            )
        })?;
        let rereading_policy =
            (policy.allows_inference && metadata.is_file()).then(|| policy.clone());
        let flow_file = Self::from_reader(path, format, file, policy)?;
        Ok(Self { total_byte_count: metadata.len(), rereading_policy, ..flow_file })
    }

    /// Reads from `reader`. Errors name `path`.
    pub fn from_reader(
        path: &Path,
        format: FileFormat,
        reader: impl Read + Send + 'static,
        policy: ExporterPolicy,
    ) -> Result<Self, FileError> {
        let create_error = |cause| FileError { path: path.into(), cause };
        let read_byte_count = Arc::<AtomicU64>::default();
        let input =
            decompress_input(CountingReader { reader, byte_count: read_byte_count.clone() })
                .map_err(|error| create_error(error.to_string()))?;
        let source: Box<dyn RecordSource> = match format {
            FileFormat::Ipfix => Box::new(ipfix::IpfixSource::new(input)),
            FileFormat::Capture => {
                Box::new(capture::CaptureSource::open_input(input).map_err(create_error)?)
            }
            FileFormat::NfdumpCsv => Box::new(nfdump::NfdumpSource::new(input)),
            FileFormat::Goflow2Json => Box::new(goflow2::Goflow2Source::new(input)),
        };
        Ok(Self {
            path: path.into(),
            source: Some(source),
            decoder: Decoder::create_for_file(policy, format),
            unit_count: 0,
            rereading_policy: None,
            may_hold_templates: matches!(format, FileFormat::Ipfix | FileFormat::Capture),
            lookahead: None,
            earlier_flows: None,
            deferred_cause: None,
            unread_records: Vec::new().into_iter(),
            read_byte_count,
            total_byte_count: 0,
        })
    }

    /// Returns the predecessor for the first of `paths`, into which one recording was rotated without
    /// an interruption. It has the flows of `previous`, and the first definitions in all of `paths`.
    pub fn scan_rotated_files(
        paths: &[&Path],
        policy: &ExporterPolicy,
        previous: Option<Self>,
    ) -> Result<Option<Self>, FileError> {
        let Some(first_path) = paths.first() else { return Ok(previous) };
        let unread = Self::open_path(first_path, policy.clone())?;
        if !unread.decoder.shares_definitions() {
            return Ok(previous);
        }
        let mut decoder = Decoder::create_for_file(policy.clone(), FileFormat::Capture);
        decoder.start_lookahead();
        for path in paths {
            let mut scanned = Self { decoder, ..Self::open_path(path, policy.clone())? };
            scanned.skip_units(u64::MAX);
            decoder = scanned.decoder;
        }
        let mut previous = previous.unwrap_or(unread);
        previous.decoder.start_capture(decoder);
        Ok(Some(previous))
    }

    /// Makes this unread file continue the flows of `previous`, which was recorded before it, so
    /// that a running total counts only its increase, and a capture keeps its templates and options.
    pub fn continue_file(&mut self, previous: Self) {
        let flows = previous.decoder.into_tracked_flows();
        self.earlier_flows = self.rereading_policy.is_some().then(|| flows.clone());
        self.decoder.continue_flows(flows);
    }

    /// Returns the Unix milliseconds of the first and the last datagram so far, if the counts of a
    /// later file may depend on their records.
    pub fn find_continuable_span(&self) -> Option<RangeInclusive<u64>> {
        self.decoder.find_continuable_span()
    }

    /// Returns whether the records so far may depend on an earlier file, or a later one's on their flows.
    pub fn needs_continuation(&self) -> bool {
        self.decoder.has_tracked_flows() || self.lookahead.is_some()
    }

    /// Replaces `records` with the next batch. Returns `false` if there are none.
    pub fn read_batch(&mut self, records: &mut Vec<FlowRecord>) -> Result<bool, FileError> {
        self.read_batch_with_details(records, &mut BatchDetails::default())
    }

    /// Also replaces `details`. Must not follow [`Iterator::next`].
    pub fn read_batch_with_details(
        &mut self,
        records: &mut Vec<FlowRecord>,
        details: &mut BatchDetails,
    ) -> Result<bool, FileError> {
        records.clear();
        records.extend(&mut self.unread_records);
        let (first_index, first_unit) = (records.len(), self.unit_count);
        self.fill_batch(records, details);
        if let Some(reopened) = self.reopen_if_needed(first_unit)? {
            *self = reopened;
            records.truncate(first_index);
            self.fill_batch(records, details);
        }
        match self.deferred_cause.take_if(|_| records.is_empty()) {
            Some(cause) => Err(FileError { path: self.path.clone(), cause }),
            None => Ok(!records.is_empty()),
        }
    }

    fn fill_batch(&mut self, records: &mut Vec<FlowRecord>, details: &mut BatchDetails) {
        details.origins.clear();
        details.outbound_records.clear();
        self.decoder.batch_details = Some(std::mem::take(details));
        while records.len() < BATCH_RECORD_COUNT && self.read_unit(records) {
            let details = self.decoder.batch_details.as_mut().expect("the details were set");
            if details.outbound_records.len() >= MAX_OUTBOUND_RECORD_COUNT {
                if !records.is_empty() {
                    break;
                }
                // Outbound records only qualify accepted ones, of which this part of the file has none.
                details.outbound_records.clear();
            }
        }
        *details = self.decoder.batch_details.take().unwrap_or_default();
    }

    /// If data has lacked a definition that a later part of the file may state, returns a reader with a
    /// lookahead, at unit `unit_index`.
    fn reopen_if_needed(&self, unit_index: u64) -> Result<Option<Self>, FileError> {
        let Some(policy) = &self.rereading_policy else { return Ok(None) };
        if !self.may_hold_templates || self.lookahead.is_some() || !self.decoder.lacks_definitions()
        {
            return Ok(None);
        }
        let mut reopened = Self::open_path(&self.path, policy.clone())?;
        if let Some(flows) = &self.earlier_flows {
            reopened.decoder.continue_flows(flows.clone());
        }
        let scanned = Self::open_path(&self.path, policy.clone())?;
        reopened.lookahead = Some(Box::new(Lookahead::new(scanned)));
        reopened.skip_units(unit_index);
        Ok(Some(reopened))
    }

    /// Reads up to unit `unit_index`, or to an error, and discards the records.
    fn skip_units(&mut self, unit_index: u64) {
        let mut records = Vec::new();
        while self.unit_count < unit_index && self.read_unit(&mut records) {
            records.clear();
        }
    }

    /// Appends the records of one unit. Returns `false` at the end of the input or an error.
    fn read_unit(&mut self, records: &mut Vec<FlowRecord>) -> bool {
        let Some(source) = &mut self.source else { return false };
        if let Some(lookahead) = &mut self.lookahead {
            lookahead.supply_definitions(&mut self.decoder, self.unit_count);
        }
        let result = source.read_unit(&mut self.decoder, records);
        self.unit_count += 1;
        if result != Ok(true) {
            (self.source, self.deferred_cause) = (None, result.err());
        }
        self.source.is_some()
    }

    /// Returns the bytes read and the file's length, both before decompression.
    pub fn get_progress(&self) -> (u64, u64) {
        (self.read_byte_count.load(Ordering::Relaxed), self.total_byte_count)
    }

    /// Returns the Unix milliseconds of the first and the last datagram so far, unless the file is text.
    pub fn find_export_span(&self) -> Option<RangeInclusive<u64>> {
        self.decoder.find_export_span().filter(|_| self.may_hold_templates)
    }

    pub fn get_exporter_health(&self) -> Vec<ExporterHealth> {
        self.decoder.get_exporter_health()
    }
}

impl Iterator for FlowFile {
    type Item = Result<FlowRecord, FileError>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.unread_records.as_slice().is_empty() {
            let mut records = Vec::with_capacity(2 * BATCH_RECORD_COUNT);
            if let Err(error) = self.read_batch(&mut records) {
                return Some(Err(error));
            }
            self.unread_records = records.into_iter();
        }
        self.unread_records.next().map(Ok)
    }
}

fn decompress_input(reader: impl Read + Send + 'static) -> io::Result<Input> {
    let mut reader = BufReader::new(reader);
    let reader: Box<dyn Read + Send> = match reader.fill_buf()? {
        [b'B', b'Z', b'h', ..] => Box::new(bzip2::bufread::MultiBzDecoder::new(reader)),
        [0x1f, 0x8b, ..] => Box::new(flate2::bufread::MultiGzDecoder::new(reader)),
        // A frame, or a skippable frame, with which pzstd starts.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            Box::new(zstd::Decoder::with_buffer(reader)?)
        }
        _ => Box::new(reader),
    };
    Ok(BufReader::with_capacity(BUFFER_LENGTH, reader))
}
