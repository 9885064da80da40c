//! Dropping the rows of spoofed sources, and recording their noise.

use sodalis_sketch::Family;

use super::{Table, tally_block};
use crate::address::AddressFamily;
use crate::scan::noise::{
    Depth, History, Noise, SOURCES_PER_BLOCK, SOURCES_PER_ZONE, Tally, get_block,
};
use crate::scan::partition::{HOST_RANK_BITS, get_host_rank};
use crate::scan::row::COUNT_SCALE;

/// The IPv4 sources of one partition.
const SOURCE_COUNT: usize = 1 << (HOST_RANK_BITS - 8);
/// The new records from which [`Table::drop_scattered_rows`] keeps a source.
const MIN_RETAINED_RECORD_COUNT: u8 = 3;
/// It handles blocks with up to about one record of noise a source, where a source with more records
/// than this is no noise.
const MAX_NOISE_RECORD_COUNT: u8 = 6;
/// A zone of such a block has fewer records, unless it has noise of its own.
const MAX_ZONE_RECORD_COUNT: u8 = 32;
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

impl<F: AddressFamily> Table<F> {
    /// A quick form of [`Self::drop_noise`] for the IPv4 blocks that are known to be noisy. It
    /// drops the unsorted rows of each source that has few of them, no older row and none of the
    /// `known_hosts`. It sorts nothing, and moves no row that it has handled before.
    pub fn drop_scattered_rows(&mut self, known_hosts: impl Iterator<Item = u64>) {
        let start = self.sorted_count.max(self.filtered_count);
        if F::FAMILY != Family::Ipv4 || !self.has_dropped_noise() || start >= self.rows.len() {
            return;
        }
        let get_rank = |host: u64| (get_host_rank(host as u32) >> 8) as usize % SOURCE_COUNT;
        let mut counts = [0u8; SOURCE_COUNT];
        for row in &self.rows[start..] {
            let count = &mut counts[get_rank(row.get_host())];
            *count =
                count.saturating_add(if u64::from(row.count) == COUNT_SCALE { 1 } else { u8::MAX });
        }
        let mut min_counts = [0; SOURCE_COUNT / SOURCES_PER_BLOCK];
        for (&block, noise) in &mut self.dropped_noise {
            let block_rank = get_rank(block << 16) / SOURCES_PER_BLOCK;
            if let Some(mean) = measure_sparse_noise(&counts.as_chunks().0[block_rank]) {
                *noise += Noise::from_uniform_mean(mean);
                min_counts[block_rank] = MIN_RETAINED_RECORD_COUNT;
            }
        }
        let old_hosts = self.rows[..start].iter().map(|row| row.get_host());
        old_hosts.chain(known_hosts).for_each(|host| counts[get_rank(host)] = u8::MAX);
        let mut retained_count = start;
        for index in start..self.rows.len() {
            let (row, rank) = (self.rows[index], get_rank(self.rows[index].get_host()));
            self.rows[retained_count] = row;
            retained_count += usize::from(counts[rank] >= min_counts[rank / SOURCES_PER_BLOCK]);
        }
        self.rows.truncate(retained_count);
        self.filtered_count = retained_count;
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
            for tally in tallies.iter_mut().filter(|tally| is_known_host(tally.host)) {
                tally.history = History::Known;
            }
            let block = get_block::<F>(tallies[0].host);
            let can_record = dropped_noise.len() < MAX_NOISY_BLOCK_COUNT;
            let mut noise = None;
            if interval != NoiseInterval::Recorded && can_record {
                noise = Noise::estimate_from_probes::<F>(&tallies);
                if let Some(noise) = noise {
                    *dropped_noise.entry(block).or_default() += noise;
                }
            }
            if interval != NoiseInterval::New {
                noise = dropped_noise.get(&block).copied();
            }
            if let Some(noise) = noise {
                noise.mark_probable_noise::<F>(&mut tallies);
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
}

/// Returns the mean of the record `counts` of a block's sources, unless their noise is dense or
/// uneven.
fn measure_sparse_noise(counts: &[u8; SOURCES_PER_BLOCK]) -> Option<f32> {
    let (mut noise_count, mut is_even) = (0, true);
    for zone in counts.as_chunks::<SOURCES_PER_ZONE>().0 {
        let noise_counts =
            zone.iter().map(|&count| if count <= MAX_NOISE_RECORD_COUNT { count } else { 0 });
        noise_count += usize::from(noise_counts.sum::<u8>());
        is_even &= zone.iter().map(|&count| count.min(MAX_NOISE_RECORD_COUNT)).sum::<u8>()
            < MAX_ZONE_RECORD_COUNT;
    }
    (is_even && noise_count <= SOURCES_PER_BLOCK)
        .then_some(noise_count as f32 / SOURCES_PER_BLOCK as f32)
}
