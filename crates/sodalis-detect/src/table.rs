//! The rows of one rule and partition, and the ways to shrink them at the memory limit.
//!
//! Rows are sorted by host before they are read, so closing an epoch is a sequential pass in which
//! every prefix is contiguous.

use std::mem;

use foldhash::HashMap;
use sodalis_sketch::Vector;

use crate::address::AddressFamily;
use crate::classify::MAX_PACKETS_PER_RANDOM_PORT;
use crate::noise::{Depth, MIN_NOISE_RECORD_COUNT, Noise, RaisedZones, Tally, get_block};
use crate::row::{COUNT_SCALE, Row, SaturatingSet, Spread};
use crate::sorting::{merge_rows, push_row, sort_rows};

/// Unsorted rows are merged once they exceed both this count and an eighth of the sorted rows. An
/// evenly loaded IPv4 partition stays below it, so each of its rows is sorted once.
const MIN_MERGE_ROW_COUNT: usize = 1 << 16;
/// The most blocks whose dropped noise is recorded. IPv4 has 57,344.
const MAX_NOISY_BLOCK_COUNT: usize = 1 << 17;

/// The part of the epoch whose noise sets the floors of [`Table::drop_noise`].
#[derive(Clone, Copy, PartialEq)]
pub enum NoiseInterval {
    /// The time since noise was last recorded. Its noise is estimated and recorded.
    New,
    /// The time until then. A spoofed prefix that once passed the floor of `New` keeps growing and
    /// passes it every time, but not this one.
    Recorded,
    /// Both.
    Whole,
}

/// What [`Table::fold_rows`] preserves.
#[derive(Clone, Copy, PartialEq)]
pub enum Detail {
    Counts,
    /// Also the [`Spread`] of each host, and so its attribute votes.
    Spread,
    /// Also each of its ports, and so the votes for probed ports.
    Ports,
}

#[derive(Default)]
pub struct Table<F: AddressFamily> {
    rows: Vec<Row<F>>,
    /// The leading rows that are sorted.
    sorted_count: usize,
    /// By block, the noise in the rows that [`Self::drop_noise`] removed.
    dropped_noise: HashMap<u64, Noise>,
    /// The sources that were removed for their low counts.
    pub dropped_source_count: u64,
    /// Whether rows were folded beyond what preserves their [`Spread`].
    has_lost_spread: bool,
    /// Whether the latest fold kept a row only for its port.
    pub has_port_rows: bool,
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
    pub fn estimate_noise(&self, tallies: &[Tally]) -> Option<Noise> {
        let dropped_noise = self.dropped_noise.get(&get_block::<F>(tallies.first()?.host));
        let mut noise = Noise::estimate_from_tallies::<F>(tallies);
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
            if let Some(noise) = self.estimate_noise(&tallies) {
                zones.merge_zones(noise.measure_raised_zones(threshold));
            }
            rows = &rows[row_count..];
        }
        zones.record_count
    }

    /// Replaces the sorted rows by `rows`, which are some of them, and frees the others.
    pub fn replace_rows(&mut self, rows: Vec<Row<F>>) {
        (self.sorted_count, self.rows) = (rows.len(), rows);
    }

    pub fn has_shared_rows(&self, vector: Vector) -> bool {
        self.rows.iter().any(|row| row.get_shared_vector() == Some(vector))
    }

    pub fn retain_rows(&mut self, is_retained: impl Fn(&mut Row<F>) -> bool) {
        let (mut index, old_sorted_count) = (0, self.sorted_count);
        self.rows.retain_mut(|row| {
            let is_retained = is_retained(row);
            self.sorted_count -= usize::from(!is_retained && index < old_sorted_count);
            index += 1;
            is_retained
        });
    }

    /// Adds the rows that `other` shares with `vector`, and an upper bound on their dropped noise.
    pub fn copy_shared_rows(&mut self, other: &Self, vector: Vector) {
        self.sort_rows();
        let is_copied = |row: &Row<F>| row.get_shared_vector() == Some(vector);
        let mut rows: Vec<_> = other.rows.iter().copied().filter(is_copied).collect();
        if rows.len() > self.rows.len() {
            mem::swap(&mut rows, &mut self.rows);
        }
        self.rows.reserve_exact(rows.len());
        self.rows.extend_from_slice(&rows);
        merge_rows(&mut self.rows, &rows);
        self.sorted_count = self.rows.len();
        for (&block, &noise) in &other.dropped_noise {
            *self.dropped_noise.entry(block).or_default() += noise;
        }
        self.dropped_source_count += other.dropped_source_count;
        self.has_lost_spread |= other.has_lost_spread;
    }

    /// Drops the hosts that repeat a few ports. They are streams, not a random-port flood.
    pub fn drop_streams(&mut self) {
        if self.has_lost_spread {
            return;
        }
        self.rewrite_groups(count_host_rows, |rows| {
            let mut spread = Spread::default();
            rows.iter().for_each(|row| _ = spread.add_row(row));
            let max_count = spread.ports.count_values() * MAX_PACKETS_PER_RANDOM_PORT * COUNT_SCALE;
            let is_stream = !spread.ports.is_saturated() && sum_counts(rows) > max_count;
            if is_stream { 0 } else { rows.len() }
        });
    }

    /// Folds rows of one host into one another, which preserves all counts and `detail`. Rows for
    /// which `is_counted` is false may yet be discarded by destination prefix, so they are folded
    /// only within one.
    pub fn fold_rows(&mut self, detail: Detail, is_counted: impl Fn(&Row<F>) -> bool) {
        self.has_lost_spread |= detail == Detail::Counts;
        let get_port =
            |row: &Row<F>| (detail == Detail::Ports).then_some((row.get_protocol(), row.port));
        let get_group = |row: &Row<F>| {
            (row.get_shared_vector(), (!is_counted(row)).then(|| row.get_destination_prefix()))
        };
        // In a spoofed flood nearly every host has one row, so runs of those are skipped together.
        let count_group_rows = |rows: &[Row<F>]| match rows
            .windows(2)
            .position(|pair| pair[0].get_host() == pair[1].get_host())
        {
            Some(0) => count_host_rows(rows),
            single_count => single_count.or((!rows.is_empty()).then_some(rows.len())),
        };
        let mut has_port_rows = false;
        self.rewrite_groups(count_group_rows, |rows| {
            if count_host_rows(rows) == Some(1) {
                return rows.len();
            }
            rows.sort_unstable_by_key(|row| (get_group(row), get_port(row)));
            let (mut spread, mut prefixes) = (Spread::default(), SaturatingSet::default());
            let mut retained_count = 0;
            for index in 0..rows.len() {
                let row = rows[index];
                let starts_group =
                    index == 0 || get_group(&row) != get_group(&rows[retained_count - 1]);
                if starts_group {
                    (spread, prefixes) = Default::default();
                }
                let adds_spread = detail != Detail::Counts
                    && spread.add_row(&row) | prefixes.insert_value(row.get_destination_prefix());
                if adds_spread
                    || starts_group
                    || get_port(&row) != get_port(&rows[retained_count - 1])
                {
                    has_port_rows |= !adds_spread && !starts_group;
                    rows[retained_count] = row;
                    retained_count += 1;
                } else {
                    rows[retained_count - 1].add_counts(&row);
                }
            }
            retained_count
        });
        self.has_port_rows = has_port_rows;
    }

    /// Drops the rows that the noise of `interval` explains.
    pub fn drop_noise(
        &mut self,
        interval: NoiseInterval,
        mut is_known_host: impl FnMut(u64) -> bool,
    ) {
        self.sort_rows();
        let Self { rows, dropped_noise, .. } = self;
        let (mut tallies, mut read_index, mut write_index) = (Vec::new(), 0, 0);
        while let Some(row_count) = tally_block(&rows[read_index..], &mut tallies) {
            let block = get_block::<F>(tallies[0].host);
            let can_record = dropped_noise.len() < MAX_NOISY_BLOCK_COUNT;
            let mut noise = None;
            if interval != NoiseInterval::Recorded && can_record {
                noise = Noise::estimate_from_tallies::<F>(&tallies);
                if let Some(noise) = noise {
                    *dropped_noise.entry(block).or_default() += noise;
                }
            }
            if interval != NoiseInterval::New {
                noise = dropped_noise.get(&block).copied();
            }
            if let Some(noise) = noise {
                noise.mark_probable_noise::<F>(&mut tallies, &mut is_known_host);
            }
            let retained = tallies.iter().filter(|tally| tally.depth != Depth::Noise);
            for index in retained.flat_map(Tally::get_row_range) {
                rows[write_index] = rows[read_index + index];
                write_index += 1;
            }
            read_index += row_count;
        }
        self.truncate_rows(write_index);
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
        self.sorted_count = row_count;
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
        let (first_index, mut count, mut record_weight) = (index, 0, 1);
        while let Some(row) = rows.get(index).filter(|row| row.get_host() == host) {
            count += u64::from(row.count);
            record_weight = row.record_weight.max(record_weight);
            index += 1;
        }
        let rows = first_index as u32..index as u32;
        tallies.push(Tally { host, count, rows, record_weight, depth: Depth::Host });
    }
    Some(index)
}

fn sum_counts<F: AddressFamily>(rows: &[Row<F>]) -> u64 {
    rows.iter().map(|row| u64::from(row.count)).sum()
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
