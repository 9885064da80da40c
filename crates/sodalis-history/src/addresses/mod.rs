//! An index of results by address, with one row for each day and released host, /24 or /48.
//!
//! The newest epochs are in memory, and are merged into the file at intervals. The ledger is the
//! write-ahead log: after a restart, or the loss of the file, its results are added again.

mod query;

use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use ipnet::IpNet;
use parking_lot::Mutex;
use redb::{ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize};
use sodalis_blocklist::Evidence;
use sodalis_host::Disk;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;
use sodalis_sketch::Source;

pub(crate) use self::query::widen_to_source;
pub use self::query::{AddressHistory, DailyReleases, PrefixReleases, Releases};
use crate::database::{Database, read_metadata, write_metadata};
use crate::merge_sorted;

const DAY_MILLIS: u64 = 86_400_000;
/// These two limits bound the work that a restart repeats at a few seconds.
const MAX_PENDING_EPOCH_COUNT: u64 = 360;
const MAX_PENDING_RELEASE_COUNT: usize = 20_000_000;
/// Bounds the rows in memory at 100 MB, plus one result.
const MAX_PENDING_ROW_COUNT: usize = 1_500_000;
const EPOCHS_KEY: &str = "epochs";
const MISSING_EPOCHS_KEY: &str = "missing epochs";

/// By UTC day and [`get_bucket`]: the rows in ascending order, in postcard.
const BLOCKS: TableDefinition<(u64, u64), &[u8]> = TableDefinition::new("blocks");

type Row = (IpNet, ReleaseCounts);

/// The epochs that released one prefix.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReleaseCounts {
    pub first_epoch: Epoch,
    pub last_epoch: Epoch,
    pub epoch_count: u32,
    pub evidence: Evidence,
}

impl ReleaseCounts {
    fn merge_newer(&mut self, newer: Self) {
        self.last_epoch = newer.last_epoch;
        self.epoch_count += newer.epoch_count;
        self.evidence = self.evidence.merge_with(newer.evidence);
    }
}

pub struct AddressIndex {
    database: Database,
    timing: Timing,
    retained_epoch_count: u64,
    pending: Mutex<PendingRows>,
}

/// The epochs that the file lacks. All are of one day.
#[derive(Clone, Default)]
struct PendingRows {
    epochs: Range<Epoch>,
    rows: Arc<Vec<Row>>,
    release_count: usize,
    missing_epochs: Vec<Range<Epoch>>,
}

/// What the index has about an address range.
struct IndexedRows {
    epochs: Range<Epoch>,
    /// The parts of `epochs` whose results were no longer available.
    missing_epochs: Vec<Range<Epoch>>,
    rows_by_day: Vec<Vec<Row>>,
}

/// Returns the number of the /16, or the IPv6 /40, of `address`. It rises with the address.
fn get_bucket(address: IpAddr) -> u64 {
    match address {
        IpAddr::V4(address) => u64::from(address.to_bits() >> 16),
        IpAddr::V6(address) => 1 << 40 | (address.to_bits() >> 88) as u64,
    }
}

impl AddressIndex {
    pub fn new(disk: Arc<dyn Disk>, timing: Timing, retention_seconds: u64) -> Self {
        let database = Database::new(disk, "history-v1.redb", |transaction| {
            transaction.open_table(BLOCKS).map(drop)
        });
        let retained_epoch_count = retention_seconds.div_ceil(timing.epoch_seconds);
        Self { database, timing, retained_epoch_count, pending: Mutex::default() }
    }

    /// Discards the epochs in memory, and returns the first epoch that the file lacks.
    pub fn read_next_epoch(&self) -> Result<Epoch> {
        *self.pending.lock() = PendingRows::default();
        self.database.is_replaced.send_replace(false);
        Ok(self.read_stored_epochs()?.end)
    }

    /// Waits until a corrupt file has been replaced. Until [`Self::read_next_epoch`], queries then
    /// fail, and [`Self::add_sources`] has no effect.
    pub async fn wait_for_replacement(&self) {
        self.database.wait_for_replacement().await;
    }

    /// Adds the `sources` of a published `epoch`, which follows all earlier ones. The results of
    /// `missing_epochs`, since the previous call, are no longer available. It has no effect if it
    /// fails. Only one thread may call it.
    pub fn add_sources(
        &self,
        epoch: Epoch,
        sources: &[Source],
        missing_epochs: Option<Range<Epoch>>,
    ) -> Result<()> {
        if *self.database.is_replaced.borrow() {
            return Ok(());
        }
        self.flush_if_due(epoch)?;
        let rows = sources.iter().flat_map(|source| {
            let counts = ReleaseCounts {
                first_epoch: epoch,
                last_epoch: epoch,
                epoch_count: 1,
                evidence: source.into(),
            };
            std::iter::once(&source.prefix)
                .chain(&source.hosts)
                .map(move |&prefix| (prefix, counts))
        });
        let mut pending = self.pending.lock();
        merge_sorted(Arc::make_mut(&mut pending.rows), rows, ReleaseCounts::merge_newer);
        pending.release_count += sources.len();
        pending.missing_epochs.extend(missing_epochs);
        pending.epochs =
            if pending.epochs.is_empty() { epoch } else { pending.epochs.start }..epoch + 1;
        Ok(())
    }

    fn get_day(&self, epoch: Epoch) -> u64 {
        self.timing.get_start_millis(epoch) / DAY_MILLIS
    }

    fn read_stored_epochs(&self) -> Result<Range<Epoch>> {
        self.database.read_snapshot(|transaction| read_metadata(transaction, EPOCHS_KEY))
    }

    /// Merges the pending rows into the file, and deletes the days beyond the retention. Queries
    /// continue meanwhile.
    fn flush_if_due(&self, next_epoch: Epoch) -> Result<()> {
        let PendingRows { epochs, rows, release_count, missing_epochs } =
            self.pending.lock().clone();
        let day = self.get_day(epochs.start);
        // After a restart, the ledger must still have the pending epochs.
        let max_epoch_count = MAX_PENDING_EPOCH_COUNT.min(self.retained_epoch_count / 4);
        let is_due = day != self.get_day(next_epoch)
            || epochs.start + max_epoch_count <= next_epoch
            || release_count > MAX_PENDING_RELEASE_COUNT
            || rows.len() > MAX_PENDING_ROW_COUNT;
        if epochs.is_empty() || !is_due {
            return Ok(());
        }
        let first_day = self.get_day(Epoch(epochs.end.0.saturating_sub(self.retained_epoch_count)));
        let stored = self.read_stored_epochs()?;
        let first_epoch = if stored.is_empty() { epochs.start } else { stored.start };
        let first_epoch = first_epoch.max(self.timing.get_epoch_at(first_day * DAY_MILLIS));
        let mut all_missing: Vec<Range<Epoch>> =
            self.database.read_snapshot(|snapshot| read_metadata(snapshot, MISSING_EPOCHS_KEY))?;
        all_missing.extend(missing_epochs);
        all_missing.retain(|missing| missing.end > first_epoch);
        self.database.commit_change(|transaction| {
            // A new file must not start with these epochs, because the earlier ones would be skipped.
            if *self.database.is_replaced.borrow() {
                return Ok(());
            }
            write_metadata(transaction, MISSING_EPOCHS_KEY, &all_missing)?;
            let mut blocks = transaction.open_table(BLOCKS)?;
            blocks.retain_in(..(first_day, 0), |_, _| false)?;
            let get_key = |(prefix, _): &Row| (day, get_bucket(prefix.addr()));
            for additions in rows.chunk_by(|first, second| get_key(first) == get_key(second)) {
                let key = get_key(&additions[0]);
                let block = blocks.get(key)?.map(|bytes| postcard::from_bytes(bytes.value()));
                let mut block: Vec<Row> = block.transpose()?.unwrap_or_default();
                merge_sorted(&mut block, additions.iter().copied(), ReleaseCounts::merge_newer);
                blocks.insert(key, &*postcard::to_stdvec(&block)?)?;
            }
            write_metadata(transaction, EPOCHS_KEY, &(first_epoch..epochs.end))
        })?;
        *self.pending.lock() = PendingRows::default();
        Ok(())
    }

    fn read_days(&self, range: IpNet) -> Result<IndexedRows> {
        let is_inside = |(prefix, _): &Row| range.contains(prefix);
        let (pending_epochs, pending_missing, pending_rows) = {
            let pending = self.pending.lock();
            let start = pending.rows.partition_point(|(prefix, _)| *prefix < range);
            let rows = pending.rows[start..].iter().copied().take_while(is_inside);
            (pending.epochs.clone(), pending.missing_epochs.clone(), Vec::from_iter(rows))
        };
        self.database.read_for_client(|transaction| {
            let mut epochs: Range<Epoch> = read_metadata(transaction, EPOCHS_KEY)?;
            // A flush may have stored the pending rows since they were copied.
            let mut pending_rows = (pending_epochs.end > epochs.end).then_some(pending_rows);
            let mut missing_epochs: Vec<Range<Epoch>> =
                read_metadata(transaction, MISSING_EPOCHS_KEY)?;
            if pending_rows.is_some() {
                missing_epochs.extend(pending_missing);
                epochs = if epochs.is_empty() {
                    pending_epochs
                } else {
                    epochs.start..pending_epochs.end
                };
            }
            let (blocks, mut days) = (transaction.open_table(BLOCKS)?, Vec::new());
            let last_day = self.get_day(epochs.end.get_previous().unwrap_or_default());
            for day in self.get_day(epochs.start)..=last_day {
                let rows = days.push_mut(Vec::new());
                let [first_key, last_key] =
                    [range.network(), range.broadcast()].map(|a| (day, get_bucket(a)));
                for block in blocks.range(first_key..=last_key)? {
                    let block: Vec<Row> = postcard::from_bytes(block?.1.value())?;
                    rows.extend(block.into_iter().filter(is_inside));
                }
                if let Some(additions) = pending_rows.take_if(|_| day == last_day) {
                    merge_sorted(rows, additions, ReleaseCounts::merge_newer);
                }
            }
            missing_epochs
                .iter_mut()
                .for_each(|missing| missing.start = missing.start.max(epochs.start));
            missing_epochs.retain(|missing| !missing.is_empty());
            Ok(IndexedRows { epochs, missing_epochs, rows_by_day: days })
        })
    }
}
