//! Hourly and daily totals of the results, by port, service, vector and AS.
//!
//! The newest epochs are in memory, and are stored in the transaction of each segment of the address
//! history. So both continue at the same epoch after a restart, unless a corrupt file has lost history.
//! Until then, the module `epoch_totals` has a copy of each.

mod blocks;
mod epoch_totals;
mod merge;
mod query;
mod repair;
mod subject;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use foldhash::HashMap;
use parking_lot::Mutex;
use redb::{ReadTransaction, ReadableTable, WriteTransaction};
use sodalis_blocklist::{Enrichment, Origin};
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;
use sodalis_sketch::{Activity, Flag, Service, Source, Vector};

pub use self::blocks::Step;
use self::blocks::{Row, add_rows, remove_periods_before};
pub(crate) use self::epoch_totals::is_among_epoch_totals;
use self::epoch_totals::{
    EncodedTotals, EpochTotals, has_epoch_totals, read_epoch_totals, remove_epoch_totals,
};
use self::merge::list_keys;
pub(crate) use self::merge::merge_totals;
pub use self::query::{Point, Ranking, RankingOrder, RankingRow, Series};
use self::repair::find_first_epoch;
pub(crate) use self::repair::repair_totals;
pub use self::subject::{Dimension, Subject, Totals};
use crate::database::Database;
use crate::tables::{AS_NAMES, METADATA, SEQUENCES, TREND_BLOCKS, read_metadata, write_metadata};
use crate::{EpochFindings, EpochUpdate, merge_sorted};

/// Any 13 months have at most 397 days.
const RETAINED_DAY_COUNT: u32 = 400;
const HOUR_SECONDS: i64 = 3600;
/// The first epoch that the stored totals lack.
const END_EPOCH_KEY: &str = "end of trends";
/// While it equals that end, the totals may already include the results without sources that follow it.
const UNCERTAIN_END_KEY: &str = "uncertain end of trends";

pub struct Trends {
    database: Arc<Database>,
    timing: Timing,
    pending: Mutex<Arc<PendingTotals>>,
    /// The end of the stored totals when the address history was loaded, which may end earlier.
    loaded_end_epoch: Mutex<Epoch>,
    /// Set until the first result with sources after an [`UNCERTAIN_END_KEY`].
    skips_empty_results: Mutex<bool>,
    /// Those of the pending results that the file lacks.
    unsaved_totals: Mutex<Vec<EncodedTotals>>,
    /// The hour of the last epoch that followed missing results, or had none itself.
    gap_hour: Mutex<Option<u32>>,
}

/// What one [`EpochUpdate`] adds.
pub(crate) struct CountedEpochs {
    /// The stored totals of the results that the ledger lacks, and then those of the update's own.
    totals: Vec<EpochTotals>,
    encoded_totals: Option<EncodedTotals>,
    as_names: HashMap<u32, &'static str>,
    gap_hour: Option<u32>,
}

/// The epochs that the file lacks.
#[derive(Clone, Default)]
struct PendingTotals {
    end_epoch: Epoch,
    /// In order of subject, by the hours since 1970.
    rows_by_hour: BTreeMap<u32, Vec<Row>>,
    as_names: BTreeMap<u32, &'static str>,
    /// The hours that may lack earlier results.
    partial_hours: BTreeSet<u32>,
}

impl Trends {
    pub(crate) fn new(database: Arc<Database>, timing: Timing) -> Self {
        let (pending, loaded_end_epoch, skips_empty_results, unsaved_totals, gap_hour) =
            Default::default();
        Self {
            database,
            timing,
            pending,
            loaded_end_epoch,
            skips_empty_results,
            unsaved_totals,
            gap_hour,
        }
    }

    /// Discards the pending totals, and continues after the stored ones.
    pub(crate) fn load_end_epoch(&self) -> Result<()> {
        self.discard_pending_totals();
        self.discard_unsaved_totals();
        (*self.loaded_end_epoch.lock(), *self.skips_empty_results.lock()) =
            self.database.read_snapshot(read_end_and_uncertainty)?;
        Ok(())
    }

    pub(crate) fn discard_pending_totals(&self) {
        *self.pending.lock() = Arc::default();
    }

    /// Follows the commit of [`Self::write_unsaved_totals`].
    pub(crate) fn discard_unsaved_totals(&self) {
        self.unsaved_totals.lock().clear();
    }

    /// Counts the epochs from `first_epoch` to that of `update`, each in the hour in which it starts.
    pub(crate) fn count_epochs(
        &self,
        first_epoch: Epoch,
        update: &EpochUpdate,
    ) -> Result<CountedEpochs> {
        let (epoch, loaded_end_epoch) = (update.epoch, *self.loaded_end_epoch.lock());
        let hour = (self.timing.get_start_millis(epoch) / 1000 / HOUR_SECONDS as u64) as u32;
        let is_unavailable = matches!(update.findings, EpochFindings::Unavailable);
        let missing_epochs = first_epoch.max(loaded_end_epoch)..epoch + u64::from(is_unavailable);
        let gap_hour = (!missing_epochs.is_empty()).then_some(hour);
        let totals = match gap_hour {
            Some(_) => (self.database).read_snapshot(|it| {
                read_epoch_totals(&it.open_table(SEQUENCES)?, missing_epochs)
            })?,
            None => Vec::new(),
        };
        let mut counted =
            CountedEpochs { totals, encoded_totals: None, as_names: HashMap::default(), gap_hour };
        if let EpochFindings::Published { sources, activity, enrichment, .. } = update.findings
            && epoch >= loaded_end_epoch
        {
            let rows;
            (rows, counted.as_names) = count_findings(sources, activity, enrichment);
            let totals = EpochTotals { epoch, hour, rows };
            counted.encoded_totals = Some(totals.encode_row()?);
            counted.totals.push(totals);
        }
        Ok(counted)
    }

    /// Each epoch must be added once, in order.
    pub(crate) fn add_epochs(&self, counted: CountedEpochs) {
        let CountedEpochs { totals, encoded_totals, as_names, gap_hour } = counted;
        self.unsaved_totals.lock().extend(encoded_totals);
        let (mut is_skipped, mut last_gap_hour) =
            (self.skips_empty_results.lock(), self.gap_hour.lock());
        *last_gap_hour = gap_hour.or(*last_gap_hour);
        for totals in totals {
            *is_skipped &= !totals.has_sources();
            if !*is_skipped {
                let mut pending = self.pending.lock();
                let pending = Arc::make_mut(&mut pending);
                let rows = pending.rows_by_hour.entry(totals.hour).or_default();
                merge_sorted(rows, totals.rows, Totals::add_totals);
                pending.as_names.extend(&as_names);
                pending.partial_hours.extend(*last_gap_hour);
                pending.end_epoch = totals.epoch + 1;
            }
        }
    }

    /// Stores the totals of the single results so far, and that of `counted`.
    pub(crate) fn write_unsaved_totals(
        &self,
        counted: Option<&CountedEpochs>,
        transaction: &WriteTransaction,
    ) -> Result<()> {
        let (unsaved, mut table) = (self.unsaved_totals.lock(), transaction.open_table(SEQUENCES)?);
        let newest = counted.and_then(|counted| counted.encoded_totals.as_ref());
        unsaved.iter().chain(newest).try_for_each(|totals| totals.write_row(&mut table))
    }

    /// Also deletes the periods beyond the retention.
    pub(crate) fn write_pending_totals(&self, transaction: &WriteTransaction) -> Result<()> {
        let pending = self.pending.lock().clone();
        // A commit that has reported an error may have stored them already.
        let stored_end_epoch = read_end_epoch(&transaction.open_table(METADATA)?)?;
        if stored_end_epoch >= pending.end_epoch {
            return Ok(());
        }
        write_metadata(transaction, END_EPOCH_KEY, &pending.end_epoch)?;
        let mut blocks = transaction.open_table(TREND_BLOCKS)?;
        let mut sequences = transaction.open_table(SEQUENCES)?;
        for (&hour, rows) in &pending.rows_by_hour {
            let [start_epoch, end_epoch, first_retained_epoch] =
                [hour, hour + 1, get_first_retained_hour(hour)]
                    .map(|hour| find_first_epoch(hour, self.timing));
            let has_lost_blocks = stored_end_epoch > start_epoch
                && blocks.range(list_keys((Step::Hour, hour)))?.next().is_none();
            let is_partial = has_lost_blocks
                || pending.partial_hours.contains(&hour)
                || has_epoch_totals(&sequences, start_epoch..stored_end_epoch)?;
            if !is_partial {
                remove_epoch_totals(&mut sequences, start_epoch..end_epoch.min(pending.end_epoch))?;
            }
            remove_epoch_totals(&mut sequences, Epoch(0)..first_retained_epoch)?;
            for step in [Step::Hour, Step::Day] {
                let get_period = |hour| (step, hour / step.get_hour_count());
                add_rows(&mut blocks, get_period(hour), rows)?;
                remove_periods_before(&mut blocks, get_period(get_first_retained_hour(hour)))?;
            }
        }
        let mut names = transaction.open_table(AS_NAMES)?;
        for (&asn, &name) in &pending.as_names {
            if names.get(asn)?.is_none_or(|stored| stored.value() != name) {
                names.insert(asn, name)?;
            }
        }
        Ok(())
    }
}

/// It is the first of a day, so that a retained day has all its hours.
fn get_first_retained_hour(newest_hour: u32) -> u32 {
    (newest_hour / 24).saturating_sub(RETAINED_DAY_COUNT) * 24
}

pub(crate) fn read_end_epoch(
    metadata: &impl ReadableTable<&'static str, &'static [u8]>,
) -> Result<Epoch> {
    let bytes = metadata.get(END_EPOCH_KEY)?;
    Ok(bytes.map(|bytes| serde_json::from_slice(bytes.value())).transpose()?.unwrap_or_default())
}

/// Returns the end of the totals, and whether it is that of [`UNCERTAIN_END_KEY`].
fn read_end_and_uncertainty(snapshot: &ReadTransaction) -> Result<(Epoch, bool)> {
    let end_epoch = read_end_epoch(&snapshot.open_table(METADATA)?)?;
    Ok((end_epoch, Some(end_epoch) == read_metadata(snapshot, UNCERTAIN_END_KEY)?))
}

/// Returns the rows of one result in order, and the names of its ASes.
fn count_findings(
    sources: &[Source],
    activity: &Activity,
    enrichment: &Enrichment,
) -> (Vec<Row>, HashMap<u32, &'static str>) {
    let mut service_counts = vec![0; Service::ALL.len()];
    let mut vector_counts = vec![0; Vector::ALL.len()];
    for source in sources {
        source.services.iter_flags().for_each(|service| service_counts[service.get_index()] += 1);
        source.vectors.iter_flags().for_each(|vector| vector_counts[vector.get_index()] += 1);
    }
    let services = Service::ALL.iter().map(|&service| service.into()).zip(service_counts);
    let vectors = Vector::ALL.iter().map(|&vector| vector.into()).zip(vector_counts);
    let mut counts = HashMap::from_iter(services.chain(vectors).filter(|&(_, count)| count > 0));
    counts.insert(Subject::ALL_SOURCES, sources.len() as u64);
    let mut as_names = HashMap::default();
    if enrichment.has_asns() {
        let (mut find_origin, mut known_count) = (enrichment.create_lookup(), 0);
        for source in sources {
            if let Some(Origin { asn: Some(asn), as_name, .. }) = find_origin(source.prefix) {
                let count = counts.entry((*asn).into()).or_default();
                as_names.extend(as_name.as_deref().filter(|_| *count == 0).map(|it| (asn.0, it)));
                (*count, known_count) = (*count + 1, known_count + 1);
            }
        }
        counts.insert(Subject::SOURCES_WITH_ASN, known_count);
    }
    let rates = HashMap::from_iter(
        activity.floods.iter().map(|flood| (flood.vector.into(), flood.min_packets_per_second)),
    );
    let ports = activity.probed_ports.iter().map(|&port| port.into());
    let spoofed = activity.spoofed_floods.iter_flags().map(Subject::from);
    for subject in ports.chain(spoofed).chain(rates.keys().copied()) {
        counts.entry(subject).or_default();
    }
    let mut rows = Vec::from_iter(counts.into_iter().map(|(subject, count)| {
        (subject, Totals::from_result(count, rates.get(&subject).copied().unwrap_or(0)))
    }));
    rows.sort_unstable_by_key(|row| row.0);
    (rows, as_names)
}
