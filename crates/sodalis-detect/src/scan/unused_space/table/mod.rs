//! The rows of one rule and partition, and the ways to shrink them at the memory limit.
//!
//! Rows are sorted by host before they are read, so closing an epoch is a sequential pass in which
//! every prefix is contiguous.

mod folding;
mod spoofing;

use std::mem;

use foldhash::HashMap;

use crate::address::AddressFamily;
use crate::scan::noise::{MIN_NOISE_RECORD_COUNT, Noise, RaisedZones, Tally, get_block};
use crate::scan::row::{COUNT_SCALE, Row, sum_counts};
use crate::scan::sorting::{merge_rows, push_row, sort_rows, take_group};
use crate::scan::unused_space::source_index::SourceIndex;
pub use folding::Detail;
pub use spoofing::NoiseInterval;

/// Unsorted rows are merged once they exceed both this count and an eighth of the sorted rows. An
/// evenly loaded IPv4 partition stays below it, so each of its rows is sorted once.
const MIN_MERGE_ROW_COUNT: usize = 1 << 16;

#[derive(Default)]
pub struct Table<F: AddressFamily> {
    rows: Vec<Row<F>>,
    /// The leading rows that are sorted.
    sorted_count: usize,
    /// The leading rows that [`Self::drop_scattered_rows`] has handled.
    filtered_count: usize,
    /// By block, the noise in the rows that [`Self::drop_noise`] removed.
    dropped_noise: HashMap<u64, Noise>,
    /// The sources that were removed for their low counts.
    pub dropped_source_count: u64,
    /// Whether rows were folded beyond what preserves their [`Spread`](crate::scan::row::Spread).
    pub has_lost_spread: bool,
    /// Whether a row may stand for records to several targets.
    pub has_folded_rows: bool,
    /// Whether the latest fold kept a row only for its port.
    pub has_port_rows: bool,
}

/// The leading rows of a table that [`Table::copy_changed_sources`] has handled.
#[derive(Default)]
pub struct RowCursor {
    pub row_count: usize,
    sorted_count: usize,
    /// Of the sorted rows.
    index: Option<SourceIndex>,
}

impl<F: AddressFamily> Table<F> {
    #[inline(always)]
    pub fn add_row(&mut self, row: Row<F>) {
        push_row(&mut self.rows, row);
        if self.rows.len() - self.sorted_count >= MIN_MERGE_ROW_COUNT.max(self.sorted_count / 8) {
            self.sort_rows();
        }
    }

    /// Frees the capacity that is far above the rows. Otherwise a flood that moves between
    /// partitions would leave its peak in each of them.
    pub fn release_capacity(&mut self) {
        self.rows.shrink_to(2 * self.rows.len());
    }

    pub fn reserve_capacity(&mut self, row_count: usize) {
        self.rows.reserve_exact(row_count.saturating_sub(self.rows.len()));
    }

    pub fn has_dropped_noise(&self) -> bool {
        !self.dropped_noise.is_empty()
    }

    pub fn count_rows(&self) -> usize {
        self.rows.len()
    }

    #[inline(never)]
    pub fn sort_rows(&mut self) {
        if self.sorted_count < self.rows.len() {
            sort_rows(&mut self.rows, self.sorted_count);
            self.sorted_count = self.rows.len();
        }
    }

    /// Calls `visit` with the sorted rows and the tallies of each block.
    pub fn visit_blocks(&self, mut visit: impl FnMut(&[Row<F>], &mut [Tally])) {
        let (mut rows, mut tallies) = (&self.rows[..], Vec::new());
        while let Some(row_count) = tally_block(rows, &mut tallies) {
            visit(&rows[..row_count], &mut tallies);
            rows = &rows[row_count..];
        }
    }

    /// Returns the noise in the block of `tallies` over the whole epoch.
    pub fn estimate_probe_noise(&self, tallies: &[Tally]) -> Option<Noise> {
        let mut noise = Noise::estimate_from_probes::<F>(tallies);
        let dropped_noise = self.dropped_noise.get(&get_block::<F>(tallies.first()?.host));
        if let Some(&dropped_noise) = dropped_noise {
            *noise.get_or_insert_default() += dropped_noise;
        }
        noise
    }

    /// Returns the noise records in the zones where they could reach `threshold`. It stops counting
    /// at [`MIN_NOISE_RECORD_COUNT`].
    pub fn count_noise_records(&self, threshold: u64) -> f64 {
        let (mut zones, mut tallies) = (RaisedZones::default(), Vec::new());
        let mut rows = &self.rows[..];
        while zones.record_count < MIN_NOISE_RECORD_COUNT
            && let Some(row_count) = tally_block(rows, &mut tallies)
        {
            if let Some(noise) = self.estimate_probe_noise(&tallies) {
                zones.merge_zones(noise.measure_raised_zones(threshold));
            }
            rows = &rows[row_count..];
        }
        zones.record_count
    }

    pub fn from_sorted_rows(rows: Vec<Row<F>>) -> Self {
        Self { sorted_count: rows.len(), rows, ..Self::default() }
    }

    pub fn get_rows(&self) -> &[Row<F>] {
        &self.rows
    }

    /// Returns the number of hosts and of sources in the sorted rows.
    pub fn count_hosts_and_sources(&self) -> [usize; 2] {
        let first_count = usize::from(!self.rows.is_empty());
        self.rows.array_windows().fold([first_count; 2], |[host_count, source_count], [a, b]| {
            [
                host_count + usize::from(a.get_host() != b.get_host()),
                source_count + usize::from(a.get_source() != b.get_source()),
            ]
        })
    }

    /// Returns all rows of at least the sources that got rows since the previous call with `cursor`.
    /// It keeps the rows that follow the sorted ones as a second sorted run.
    pub fn copy_changed_sources(&mut self, cursor: &mut RowCursor) -> Self {
        let old_row_count = mem::replace(&mut cursor.row_count, self.rows.len());
        if self.sorted_count != cursor.sorted_count {
            self.sort_rows();
            *cursor = self.create_cursor();
            return Self::from_sorted_rows(self.rows.clone());
        }
        let (old_rows, recent_rows) = self.rows.split_at_mut(self.sorted_count);
        let mut new_rows = recent_rows[old_row_count - old_rows.len()..].to_vec();
        sort_rows(&mut new_rows, 0);
        merge_rows(recent_rows, &new_rows);
        let mut sources = Vec::from_iter(new_rows.iter().map(Row::get_source));
        sources.dedup();
        self.copy_sources(cursor, &sources)
    }

    /// Returns all rows of the ascending `sources`. `cursor` must be after the last row.
    pub fn copy_sources(&self, cursor: &mut RowCursor, sources: &[u64]) -> Self {
        let (old_rows, mut recent_rows) = self.rows.split_at(self.sorted_count);
        let mut changed_rows = Vec::new();
        for &source in sources {
            changed_rows.extend_from_slice(take_group(&mut recent_rows, source, Row::get_source));
        }
        let index = cursor.index.get_or_insert_with(|| SourceIndex::new(old_rows, Row::get_source));
        let mut rows = index.copy_items(old_rows, sources, Row::get_source);
        rows.extend_from_slice(&changed_rows);
        merge_rows(&mut rows, &changed_rows);
        Self::from_sorted_rows(rows)
    }

    /// Returns a cursor after all rows, which must be sorted.
    pub fn create_cursor(&self) -> RowCursor {
        RowCursor { row_count: self.rows.len(), sorted_count: self.sorted_count, index: None }
    }

    pub fn retain_rows(&mut self, is_retained: impl Fn(&mut Row<F>) -> bool) {
        let (mut index, old_sorted_count) = (0, self.sorted_count);
        self.rows.retain_mut(|row| {
            let is_retained = is_retained(row);
            self.sorted_count -= usize::from(!is_retained && index < old_sorted_count);
            index += 1;
            is_retained
        });
        self.filtered_count = 0;
    }

    /// Drops the sources that have a single row of one record, except for known hosts.
    pub fn drop_single_records(&mut self, mut is_known_host: impl FnMut(u64) -> bool) {
        let mut dropped_source_count = 0;
        self.rewrite_groups(count_source_rows, |rows| match rows {
            [row] if u64::from(row.count) <= COUNT_SCALE && !is_known_host(row.get_host()) => {
                dropped_source_count += 1;
                0
            }
            _ => rows.len(),
        });
        self.dropped_source_count += dropped_source_count;
    }

    /// Drops whole sources of `tables`, lowest count first, until at most `max_row_count` rows
    /// remain.
    pub fn drop_lightest_sources(tables: &mut [Self], max_row_count: usize) {
        // The exponent and 4 mantissa bits of the count.
        let get_rank = |rows: &[Row<F>]| ((sum_counts(rows) as f32).to_bits() >> 19) as usize;
        let mut row_counts = vec![0; 1 << 12];
        for table in &mut *tables {
            table.sort_rows();
            for rows in table.rows.chunk_by(|a, b| a.get_source() == b.get_source()) {
                row_counts[get_rank(rows)] += rows.len();
            }
        }
        // Each rank gets what the higher ranks leave of `max_row_count`.
        let mut remaining_count = max_row_count;
        for row_count in row_counts.iter_mut().rev() {
            *row_count = remaining_count.min(*row_count);
            remaining_count -= *row_count;
        }
        for table in tables {
            let mut dropped_source_count = 0;
            table.rewrite_groups(count_source_rows, |rows| {
                let quota = &mut row_counts[get_rank(rows)];
                let retained_count = rows.len().min(*quota);
                *quota -= retained_count;
                dropped_source_count += u64::from(retained_count == 0);
                retained_count
            });
            table.dropped_source_count += dropped_source_count;
        }
    }

    /// Splits the sorted rows into groups whose lengths `count_group_rows` returns. `rewrite` moves
    /// the rows to retain to the start of a group and returns their number.
    fn rewrite_groups(
        &mut self,
        count_group_rows: impl Fn(&[Row<F>]) -> Option<usize>,
        mut rewrite: impl FnMut(&mut [Row<F>]) -> usize,
    ) {
        self.sort_rows();
        // The retained rows from `run_index` on are moved together, once a group has a gap.
        let (mut read_index, mut run_index, mut write_index) = (0, 0, 0);
        while let Some(row_count) = count_group_rows(&self.rows[read_index..]) {
            let retained_end = read_index + rewrite(&mut self.rows[read_index..][..row_count]);
            read_index += row_count;
            if retained_end < read_index || read_index == self.rows.len() {
                if write_index < run_index {
                    self.rows.copy_within(run_index..retained_end, write_index);
                }
                write_index += retained_end - run_index;
                run_index = read_index;
            }
        }
        self.truncate_rows(write_index);
    }

    /// Keeps the first `row_count` rows, which are sorted.
    fn truncate_rows(&mut self, row_count: usize) {
        self.rows.truncate(row_count);
        (self.sorted_count, self.filtered_count) = (row_count, 0);
    }
}

/// Replaces `tallies` by the totals of the hosts in the first block of the sorted `rows`. Returns
/// the number of its rows, or `None` if there are none.
fn tally_block<F: AddressFamily>(rows: &[Row<F>], tallies: &mut Vec<Tally>) -> Option<usize> {
    tallies.clear();
    let block = get_block::<F>(rows.first()?.get_host());
    let mut index = 0;
    while let Some(host) = rows.get(index).map(Row::get_host)
        && get_block::<F>(host) == block
    {
        let (first_index, mut count) = (index, 0);
        while let Some(row) = rows.get(index).filter(|row| row.get_host() == host) {
            count += u64::from(row.count);
            index += 1;
        }
        tallies.push(Tally::new(host, count, first_index as u32..index as u32));
    }
    Some(index)
}

/// Returns the number of leading `rows` with the key of the first, or `None` if there are none.
fn count_leading_rows<F: AddressFamily>(
    rows: &[Row<F>],
    get_key: impl Fn(&Row<F>) -> u64,
) -> Option<usize> {
    let key = get_key(rows.first()?);
    Some(rows.iter().take_while(|row| get_key(row) == key).count())
}

fn count_host_rows<F: AddressFamily>(rows: &[Row<F>]) -> Option<usize> {
    count_leading_rows(rows, Row::get_host)
}

fn count_source_rows<F: AddressFamily>(rows: &[Row<F>]) -> Option<usize> {
    count_leading_rows(rows, Row::get_source)
}
