//! Hourly and daily totals of the results, by port, service, vector and AS.
//!
//! The newest epochs are in memory, and are stored in the transaction of each segment of the address
//! history. So both continue at the same epoch after a restart, unless a corrupt file has lost history.

mod blocks;
mod merge;
mod query;
mod repair;
mod subject;

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use foldhash::HashMap;
use parking_lot::Mutex;
use redb::{ReadableTable, WriteTransaction};
use sodalis_blocklist::{Enrichment, Origin};
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;
use sodalis_sketch::{Activity, Flag, Service, Source, Vector};

pub use self::blocks::Step;
use self::blocks::{Row, add_rows, remove_periods_before};
pub(crate) use self::merge::merge_totals;
pub use self::query::{Point, Ranking, RankingOrder, RankingRow, Series};
pub(crate) use self::repair::repair_totals;
pub use self::subject::{Dimension, Subject, Totals};
use crate::database::Database;
use crate::tables::{AS_NAMES, METADATA, TREND_BLOCKS, read_metadata, write_metadata};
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
}

/// The epochs that the file lacks.
#[derive(Clone, Default)]
struct PendingTotals {
    end_epoch: Epoch,
    /// In order of subject, by the hours since 1970.
    rows_by_hour: BTreeMap<u32, Vec<Row>>,
    as_names: BTreeMap<u32, &'static str>,
}

impl Trends {
    pub(crate) fn new(database: Arc<Database>, timing: Timing) -> Self {
        let (pending, loaded_end_epoch, skips_empty_results) = Default::default();
        Self { database, timing, pending, loaded_end_epoch, skips_empty_results }
    }

    /// Discards the pending totals, and continues after the stored ones.
    pub(crate) fn load_end_epoch(&self) -> Result<()> {
        self.discard_pending_totals();
        let (end_epoch, uncertain_end) = self.database.read_snapshot(|it| {
            Ok((read_end_epoch(&it.open_table(METADATA)?)?, read_metadata(it, UNCERTAIN_END_KEY)?))
        })?;
        *self.loaded_end_epoch.lock() = end_epoch;
        *self.skips_empty_results.lock() = Some(end_epoch) == uncertain_end;
        Ok(())
    }

    pub(crate) fn discard_pending_totals(&self) {
        *self.pending.lock() = Arc::default();
    }

    /// Adds an epoch to the hour in which it starts. Each must be added once, in order.
    pub(crate) fn add_epoch(&self, update: &EpochUpdate) {
        let EpochFindings::Published { sources, activity, enrichment, .. } = update.findings else {
            return;
        };
        if update.epoch < *self.loaded_end_epoch.lock() {
            return;
        }
        let mut is_skipped = self.skips_empty_results.lock();
        *is_skipped &= sources.is_empty();
        if *is_skipped {
            return;
        }
        let (rows, as_names) = count_findings(sources, activity, enrichment);
        let hour = self.timing.get_start_millis(update.epoch) / 1000 / HOUR_SECONDS as u64;
        let mut pending = self.pending.lock();
        let pending = Arc::make_mut(&mut pending);
        merge_sorted(
            pending.rows_by_hour.entry(hour as u32).or_default(),
            rows,
            Totals::add_totals,
        );
        pending.as_names.extend(as_names);
        pending.end_epoch = update.epoch + 1;
    }

    /// Also deletes the periods beyond the retention.
    pub(crate) fn write_pending_totals(&self, transaction: &WriteTransaction) -> Result<()> {
        let pending = self.pending.lock().clone();
        // A commit that has reported an error may have stored them already.
        if read_end_epoch(&transaction.open_table(METADATA)?)? >= pending.end_epoch {
            return Ok(());
        }
        write_metadata(transaction, END_EPOCH_KEY, &pending.end_epoch)?;
        let mut blocks = transaction.open_table(TREND_BLOCKS)?;
        for (&hour, rows) in &pending.rows_by_hour {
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
        let peak_packets_per_second = rates.get(&subject).copied().unwrap_or(0);
        (
            subject,
            Totals { epochs: 1, releases: count, peak_sources: count, peak_packets_per_second },
        )
    }));
    rows.sort_unstable_by_key(|row| row.0);
    (rows, as_names)
}
