//! Members' flow files, sorted into epochs.
//!
//! A record belongs to the epoch of its end time wherever it lies in its file. So every file is
//! first streamed through a counter into a spill file, from which the epochs are then read in order.

mod coverage;
mod inputs;
mod member;
mod progress;
mod rotation;
mod spill;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, ensure};
use jiff::Timestamp;
use rayon::prelude::*;
use sodalis_detect::{Counter, Counts, Detector, EpochReport};
use sodalis_flow::{
    BatchDetails, ExporterHealth, ExporterPolicy, FlowFile, FlowRecord, OmittedRecords,
};
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;

use coverage::FileCoverage;
use inputs::{InitialSilence, Inputs};
pub use member::{MemberDirectory, list_entries, read_detection_settings};
pub use progress::Progress;
use spill::{Extent, SpillFile};

/// Every epoch of the span needs a result, so one wrong timestamp could mean months of work.
const MAX_SPAN_DAYS: u64 = 31;
/// The counts that the reader of one file holds in memory.
const MAX_BUFFERED_BYTES: usize = 4 << 20;

/// The records to use, and how their times are read.
#[derive(Clone, Copy, clap::Args)]
pub struct TimeOptions {
    /// Skip the records that end before TIME, such as 2027-01-06T07:00:00Z.
    #[arg(long, value_name = "TIME")]
    from: Option<Timestamp>,
    /// Skip the records that end at or after TIME.
    #[arg(long, value_name = "TIME")]
    until: Option<Timestamp>,
    /// The routers' inactive timeout, for files without export times. No flood is reported for this long
    /// after such a file's first record, because earlier exports are missing.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    inactive_timeout: u32,
}

impl TimeOptions {
    fn contains_record(&self, record: &FlowRecord) -> bool {
        let millis = i128::from(record.end_unix_millis);
        self.from.is_none_or(|from| millis >= from.as_millisecond().into())
            && self.until.is_none_or(|until| millis < until.as_millisecond().into())
    }
}

/// What one flow file holds.
pub struct RecordedFile {
    pub path: PathBuf,
    pub record_count: u64,
    pub exporters: Vec<ExporterHealth>,
    /// Has a key for every epoch with a record, even if it has no counts.
    epochs: BTreeMap<Epoch, Vec<Extent>>,
    /// See [`FlowFile::find_continuable_span`].
    continuable_span: Option<RangeInclusive<u64>>,
    /// See [`FlowFile::needs_continuation`].
    needs_continuation: bool,
    /// See [`FlowFile::find_export_span`].
    export_span: Option<RangeInclusive<u64>>,
    coverage: FileCoverage,
    silence: Option<InitialSilence>,
    /// `None` if it has no record.
    input_index: Option<u32>,
}

impl RecordedFile {
    /// Describes the faults of the file's exporters.
    pub fn list_warnings(&self) -> Vec<String> {
        let path = self.path.display();
        let warnings = self.exporters.iter().flat_map(|exporter| {
            exporter.list_warnings().into_iter().map(|warning| match exporter.address {
                address if address.is_unspecified() => format!("{path}: {warning}"),
                address => format!("{path}: exporter {address}: {warning}"),
            })
        });
        warnings.chain((self.record_count == 0).then(|| format!("{path}: no record"))).collect()
    }
}

pub struct Recording {
    /// Indexed by member.
    pub files: Vec<Vec<RecordedFile>>,
    /// From the first epoch with a record to the last.
    pub epochs: RangeInclusive<Epoch>,
    /// Indexed by member.
    inputs: Vec<Inputs>,
    spill: SpillFile,
}

impl Recording {
    /// Reads the files of `members` in parallel. The spill file is created in `spill_directory`.
    pub fn read_files(
        members: &[MemberDirectory],
        range: TimeOptions,
        spill_directory: &Path,
    ) -> anyhow::Result<Self> {
        let paths = members.iter().flat_map(|member| &member.flow_files);
        let byte_count = paths.filter_map(|path| path.metadata().ok()).map(|data| data.len()).sum();
        let reader = Reader {
            range,
            spill: SpillFile::create_in_directory(spill_directory)?,
            span: Mutex::default(),
            progress: Progress::start_phase("Reading flow files", byte_count),
        };
        let read_member = |member: &MemberDirectory| -> anyhow::Result<Vec<_>> {
            let read_file = |path: &PathBuf| Ok(reader.read_file(member, path, None)?.0);
            let mut files: Vec<_> =
                member.flow_files.par_iter().map(read_file).collect::<anyhow::Result<_>>()?;
            // Only the first pass shows which files continue the flows of another.
            for indexes in rotation::find_sequences(&files) {
                let mut previous = None;
                for indexes in rotation::split_at_interruptions(&indexes, &files) {
                    let paths = Vec::from_iter(indexes.iter().map(|&it| &*member.flow_files[it]));
                    let policy = create_policy(member);
                    previous = FlowFile::scan_rotated_files(&paths, &policy, previous)?;
                    for (&index, path) in indexes.iter().zip(paths) {
                        reader.progress.add_to_total(path.metadata()?.len());
                        let (recorded, file) = reader.read_file(member, path, previous)?;
                        (files[index], previous) = (recorded, Some(file));
                    }
                }
            }
            Ok(files)
        };
        let mut files: Vec<_> =
            members.par_iter().map(read_member).collect::<anyhow::Result<_>>()?;
        for (member, files) in members.iter().zip(&files) {
            member.warn_about_unused_exporters(files);
        }
        let span = reader.span.into_inner().expect("a panic ends the process");
        let [(first_epoch, _), (last_epoch, _)] = span.with_context(|| {
            let mut lines = vec![match (range.from, range.until) {
                (None, None) => "the flow files hold no record".to_owned(),
                _ => "the flow files hold no record within --from and --until".to_owned(),
            }];
            lines.extend(files.iter().flatten().flat_map(RecordedFile::list_warnings));
            lines.join("\n  ")
        })?;
        let inputs = files.iter_mut().map(|files| Inputs::from_files(files)).collect();
        Ok(Self { files, epochs: first_epoch..=last_epoch, inputs, spill: reader.spill })
    }

    pub fn count_records(&self) -> u64 {
        self.files.iter().flatten().map(|file| file.record_count).sum()
    }

    pub fn count_epochs(&self) -> u64 {
        self.epochs.end().0 - self.epochs.start().0 + 1
    }

    /// Returns the epochs in which some member has a record.
    pub fn list_active_epochs(&self) -> BTreeSet<Epoch> {
        self.files.iter().flatten().flat_map(|file| file.epochs.keys().copied()).collect()
    }

    /// Describes each file that shares no epoch with another member, although other files do.
    pub fn list_time_warnings(&self) -> Vec<String> {
        let mut member_counts = BTreeMap::<Epoch, usize>::new();
        for files in &self.files {
            let epochs: BTreeSet<_> = files.iter().flat_map(|file| file.epochs.keys()).collect();
            epochs.into_iter().for_each(|epoch| *member_counts.entry(*epoch).or_default() += 1);
        }
        let is_shared = |epoch| member_counts[epoch] > 1;
        if !member_counts.keys().any(is_shared) {
            return Vec::new();
        }
        let isolated =
            self.files.iter().flatten().filter(|file| !file.epochs.keys().any(is_shared));
        let describe_file = |file: &RecordedFile| {
            Some(format!(
                "{}: its records, from {}, share no epoch with another member; check the \
                 exporter's clock, and write nfdump's CSV with TZ=UTC",
                file.path.display(),
                format_epoch_start(*file.epochs.keys().next()?)
            ))
        };
        isolated.filter_map(describe_file).collect()
    }

    /// Runs `epoch` through the member's `detector`. Returns `None` if it has no record in `epoch`.
    pub fn detect_epoch(
        &self,
        member_index: usize,
        epoch: Epoch,
        detector: &mut Detector,
    ) -> anyhow::Result<Option<EpochReport>> {
        let (files, inputs) = (&self.files[member_index], &self.inputs[member_index]);
        if !files.iter().any(|file| file.epochs.contains_key(&epoch)) {
            return Ok(None);
        }
        detector.skip_to_epoch(epoch);
        for file in files {
            let Some(input_index) = file.input_index else { continue };
            let extents = file.epochs.get(&epoch).into_iter().flatten();
            let batches = extents.map(|&extent| self.spill.read_counts(extent));
            for counts in batches.chain(inputs.find_empty_counts(file, epoch).map(Ok)) {
                let mut counts = counts?;
                counts.split_feeds(|feed_id| inputs.get_feed_variant(input_index, feed_id, epoch));
                detector.add_counts(&counts);
            }
        }
        Ok(Some(detector.close_epoch(epoch)))
    }
}

/// Returns the start of `epoch` in RFC 3339.
pub fn format_epoch_start(epoch: Epoch) -> String {
    let millis = Timing::default().get_start_millis(epoch);
    let time =
        i64::try_from(millis).ok().and_then(|millis| Timestamp::from_millisecond(millis).ok());
    time.map_or_else(|| format!("{millis} ms after 1970"), |time| time.to_string())
}

fn create_policy(MemberDirectory { exporters, settings, .. }: &MemberDirectory) -> ExporterPolicy {
    ExporterPolicy::new(exporters.clone())
        .with_address_space([&settings.address_space[..], &settings.unused_space].concat())
}

/// The state that the readers of all files share.
struct Reader {
    range: TimeOptions,
    spill: SpillFile,
    /// The first and the last epoch so far, each with a file that has a record in it.
    span: Mutex<Option<[(Epoch, PathBuf); 2]>>,
    progress: Progress,
}

impl Reader {
    /// Reads the file at `path`, which continues the flows of `previous`.
    fn read_file(
        &self,
        member: &MemberDirectory,
        path: &Path,
        previous: Option<FlowFile>,
    ) -> anyhow::Result<(RecordedFile, FlowFile)> {
        let settings = &member.settings;
        let mut file = FlowFile::open_path(path, create_policy(member))?;
        if let Some(previous) = previous {
            file.continue_file(previous);
        }
        let mut counter = Counter::new(&settings.address_space, &settings.unused_space);
        let timing = Timing::default();
        let get_epoch = |record: &FlowRecord| timing.get_epoch_at(record.end_unix_millis);
        let (mut epochs, mut buffered) = (BTreeMap::new(), BTreeMap::<Epoch, Counts>::new());
        let (mut record_count, mut buffered_byte_count, mut read_byte_count) = (0, 0, 0);
        let (mut records, mut details) = (Vec::new(), BatchDetails::default());
        let (mut coverage, mut has_interval) =
            (FileCoverage::new(self.range.inactive_timeout), None);
        // A record counts as if it had arrived in the last millisecond of the epoch of its end.
        let get_arrival_millis = |epoch| timing.get_close_millis(epoch).saturating_sub(1);
        let set_age = |record: &FlowRecord| {
            let age_millis =
                get_arrival_millis(get_epoch(record)).saturating_sub(record.end_unix_millis);
            FlowRecord { age_millis: age_millis as u32, ..*record }
        };
        while file.read_batch_with_details(&mut records, &mut details)? {
            let mut groups = BTreeMap::<_, (Vec<FlowRecord>, OmittedRecords)>::new();
            for (record, origin) in records.iter().zip(&details.origins) {
                if self.range.contains_record(record) {
                    counter.set_exporter(origin.exporter);
                    coverage.add_record(
                        counter.get_feed_id(),
                        record.end_unix_millis,
                        origin.export_unix_millis,
                    );
                    groups
                        .entry((origin.exporter, get_epoch(record)))
                        .or_default()
                        .0
                        .push(set_age(record));
                    record_count += 1;
                    has_interval.get_or_insert(record.sampling_interval.is_some());
                }
            }
            for (record, origin) in &details.outbound_records {
                // An epoch with only such records does not make the member a contributor.
                if let Some((_, omitted)) = groups.get_mut(&(origin.exporter, get_epoch(record))) {
                    omitted.outbound_records.push(set_age(record));
                }
            }
            for ((exporter, epoch), (records, omitted)) in groups {
                if !buffered.contains_key(&epoch) {
                    self.extend_span(epoch, path)?;
                }
                counter.set_exporter(exporter);
                counter.set_arrival(timing.get_epoch_millis() - 1);
                counter.add_selected_records(&records, &omitted);
                buffered_byte_count += counter.get_byte_count();
                buffered.entry(epoch).or_default().merge_counts(counter.take_counts());
            }
            if buffered_byte_count >= MAX_BUFFERED_BYTES {
                self.spill_counts(std::mem::take(&mut buffered), &mut epochs)?;
                buffered_byte_count = 0;
            }
            self.progress.add_completed(file.get_progress().0 - read_byte_count);
            read_byte_count = file.get_progress().0;
        }
        self.spill_counts(buffered, &mut epochs)?;
        let exporters = file.get_exporter_health();
        let (path, continuable_span) = (path.to_owned(), file.find_continuable_span());
        let needs_continuation = file.needs_continuation();
        let mut recorded = RecordedFile {
            path,
            record_count,
            exporters,
            epochs,
            continuable_span,
            needs_continuation,
            export_span: file.find_export_span(),
            coverage,
            silence: None,
            input_index: None,
        };
        recorded.silence =
            has_interval.and_then(|it| InitialSilence::from_file(&recorded, &counter, it));
        Ok((recorded, file))
    }

    fn spill_counts(
        &self,
        buffered: BTreeMap<Epoch, Counts>,
        epochs: &mut BTreeMap<Epoch, Vec<Extent>>,
    ) -> anyhow::Result<()> {
        for (epoch, counts) in buffered {
            let extents = epochs.entry(epoch).or_default();
            if !counts.is_empty() {
                extents.push(self.spill.write_counts(&counts)?);
            }
        }
        Ok(())
    }

    fn extend_span(&self, epoch: Epoch, path: &Path) -> anyhow::Result<()> {
        let mut span = self.span.lock().expect("a panic ends the process");
        let bound = (epoch, path.to_owned());
        let [first, last] = span.get_or_insert_with(|| [bound.clone(), bound.clone()]);
        if epoch < first.0 {
            *first = bound;
        } else if epoch > last.0 {
            *last = bound;
        }
        ensure!(
            last.0.0 - first.0.0 <= MAX_SPAN_DAYS * 86_400 / Timing::default().epoch_seconds,
            "the records span more than {MAX_SPAN_DAYS} days, from {} in {} to {} in {}; if an \
             exporter's clock was wrong, select the valid records with --from and --until",
            format_epoch_start(first.0),
            first.1.display(),
            format_epoch_start(last.0),
            last.1.display(),
        );
        Ok(())
    }
}
