//! The rows of the flood window for some source blocks, and how they shrink at the memory limit.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::FixedState;

use super::classify::Purpose;
use super::destinations::Surges;
use super::noise::get_block_shift;
use super::row::{FloodRow, FlowKind};
use crate::address::AddressFamily;
use crate::scan::noise::SOURCES_PER_BLOCK;
use crate::settings::Rules;

/// The rows of one host, vector and epoch beyond which rows to one address are folded. The shapes
/// count fewer flows than this.
const MAX_UNFOLDED_ROW_COUNT: usize = 256;
/// The same for the rows of one flow.
const MIN_UNFOLDED_ROW_COUNT: usize = 16;
/// Noise that is spread over more blocks of one table is too sparse to raise a floor.
const MAX_NOISY_BLOCK_COUNT: usize = 1024;
/// The steps of pressure by which the hosts of surging destinations are dropped later than others.
const SURGE_PRIORITY: u32 = 2;

#[derive(Default)]
pub struct FloodTable<F: AddressFamily> {
    /// All rows of the open epoch, and those of earlier ones whose destination surged.
    rows: Vec<FloodRow<F>>,
    /// By block, about how many of the window's records to surging destinations were dropped.
    pub dropped_records: HashMap<u64, f32>,
}

impl<F: AddressFamily> FloodTable<F> {
    #[inline(always)]
    pub fn add_row(&mut self, row: FloodRow<F>) {
        if self.rows.len() == self.rows.capacity() {
            // Doubling would leave much of the memory limit to unused capacity.
            self.rows.reserve_exact(self.rows.len() / 4 + 8);
        }
        crate::scan::sorting::prefetch_line(self.rows.as_ptr_range().end.wrapping_add(4));
        self.rows.push(row);
    }

    pub fn count_rows(&self) -> usize {
        self.rows.len()
    }

    /// Sorts the rows by host, and returns them. It is quick if few are new since the last call.
    pub fn sort_rows(&mut self) -> &[FloodRow<F>] {
        self.rows.sort_by_key(FloodRow::get_host);
        &self.rows
    }

    /// Returns the rows to the destinations of `surges`, sorted by host.
    pub fn select_rows(&self, surges: &Surges) -> Vec<FloodRow<F>> {
        let mut rows = Vec::from_iter(self.rows.iter().copied().filter(|it| surges.covers_row(it)));
        rows.sort_by_key(FloodRow::get_host);
        rows
    }

    /// States that `epoch_count` epochs without records precede the open one.
    pub fn skip_epochs(&mut self, epoch_count: u32, rules: &Rules) {
        self.rows.retain_mut(|row| row.is_current() || age_row(row, epoch_count, rules));
    }

    /// Opens the next epoch. Of the closed one, it keeps the rows to the destinations of `surges`.
    pub fn open_epoch(&mut self, surges: &Surges, rules: &Rules) {
        let old_count = self.rows.len();
        self.rows.retain_mut(|row| {
            (!row.is_current() || surges.covers_row(row)) && age_row(row, 1, rules)
        });
        self.fold_rows(MAX_UNFOLDED_ROW_COUNT);
        self.rows.shrink_to(old_count + old_count / 4);
        let retained_fraction = 1.0 - 1.0 / (2.0 * rules.flood_window_epochs as f32 - 1.0).max(1.0);
        self.dropped_records.retain(|_, count| {
            *count *= retained_fraction;
            *count >= 1.0
        });
    }

    /// Frees memory. Each step of `pressure`, from 1 on, doubles the samples that a host needs to stay,
    /// and folds more rows. Returns the dropped rows to `surges`, and whether a vote may be lost.
    pub fn shrink_rows(
        &mut self,
        pressure: u32,
        surges: &Surges,
        seed: u64,
        rules: &Rules,
    ) -> (usize, bool) {
        let get_cutoff = |pressure: u32| 2_f32.powi(pressure as i32 - 1).floor();
        let cutoffs = [pressure, pressure.saturating_sub(SURGE_PRIORITY)].map(get_cutoff);
        // The samples of hosts and of sources, by hash. Those that share a counter stay until a later
        // call, which has another seed.
        let mut samples = vec![[0_f32; 2]; (2 * self.rows.len()).next_power_of_two().min(1 << 21)];
        let mut block_samples = [0_f32; MAX_NOISY_BLOCK_COUNT];
        let (hasher, mask) = (FixedState::with_seed(seed), samples.len() - 1);
        let get_indices = |row: &FloodRow<F>| {
            let [host, source] =
                [row.get_host(), row.get_source()].map(|it| hasher.hash_one(it) as usize & mask);
            [
                host,
                source,
                (row.get_host() >> get_block_shift::<F>()) as usize % MAX_NOISY_BLOCK_COUNT,
            ]
        };
        for row in &self.rows {
            let [host, source, block] = get_indices(row);
            samples[host][0] += row.samples;
            samples[source][1] += row.samples.min(1.0);
            block_samples[block] += row.samples.min(1.0);
        }
        let (mut dropped_count, mut max_dropped_samples) = (0, 0_f32);
        self.rows.retain(|row| {
            let ([host, source, block], is_surging) = (get_indices(row), surges.covers_row(row));
            let cutoff = cutoffs[usize::from(is_surging)];
            // The light hosts of a source stay if it has far more of them than its neighbours.
            let mean = block_samples[block] / SOURCES_PER_BLOCK as f32;
            let source_cutoff = 2.0 * cutoff + 3.0 * mean + 4.0 * mean.sqrt();
            let is_dropped =
                samples[host][0] <= cutoff && (!is_surging || samples[source][1] <= source_cutoff);
            if is_dropped && is_surging {
                dropped_count += 1;
                max_dropped_samples = max_dropped_samples.max(samples[host][0]);
                let block = row.get_host() >> get_block_shift::<F>();
                let has_room = self.dropped_records.len() < MAX_NOISY_BLOCK_COUNT;
                if has_room || self.dropped_records.contains_key(&block) {
                    *self.dropped_records.entry(block).or_default() += 1.0;
                }
            }
            !is_dropped
        });
        let max_row_count =
            MAX_UNFOLDED_ROW_COUNT.unbounded_shr(2 * pressure.saturating_sub(SURGE_PRIORITY + 1));
        if samples.iter().any(|samples| samples[0] > max_row_count as f32) {
            self.fold_rows(max_row_count.max(1));
        }
        self.rows.shrink_to(self.rows.len() * 2);
        // The shape of these rows depends on the number of their flows.
        let lacks_flows = |row: &FloodRow<F>| {
            row.flow_kind == FlowKind::Folded
                && matches!(row.purpose, Purpose::Segment | Purpose::Datagram)
                && surges.covers_row(row)
        };
        let has_lost_flows =
            max_row_count < MAX_UNFOLDED_ROW_COUNT && self.rows.iter().any(lacks_flows);
        (dropped_count, has_lost_flows || max_dropped_samples >= rules.get_direct_min_samples())
    }

    /// Folds the rows of a host, vector and epoch beyond the first `max_row_count`: those to one
    /// address, then those to one prefix, and at last those to one region.
    fn fold_rows(&mut self, max_row_count: usize) {
        let get_group =
            |row: &FloodRow<F>| (row.get_host(), row.age, row.vector, row.purpose as u8);
        self.sort_rows();
        let hosts = self.rows.chunk_by_mut(|a, b| a.get_host() == b.get_host());
        for rows in hosts.filter(|rows| rows.len() > max_row_count) {
            rows.sort_by_key(|row| (get_group(row), row.get_flow()));
        }
        let mut retained_count = 1;
        self.rows.dedup_by(|row, retained| {
            if get_group(row) != get_group(retained) {
                retained_count = 0;
            }
            let difference = row.get_destination_prefix() ^ retained.get_destination_prefix();
            let is_folded = match retained_count / max_row_count {
                // A light host keeps its records apart, because the noise floor counts them.
                0 => {
                    retained_count >= MIN_UNFOLDED_ROW_COUNT
                        && row.get_flow() == retained.get_flow()
                }
                1..16 => row.get_flow().0 == retained.get_flow().0,
                16..256 => difference == 0,
                _ => difference >> F::REGION_BITS == 0,
            };
            if is_folded {
                retained.fold_row(row);
            }
            retained_count += usize::from(!is_folded);
            is_folded
        });
    }
}

/// Adds `epoch_count` to the age of `row`, and returns whether it is still in the window.
fn age_row<F: AddressFamily>(row: &mut FloodRow<F>, epoch_count: u32, rules: &Rules) -> bool {
    let age = epoch_count.saturating_add(row.age.into());
    row.age = age as u8;
    age < rules.flood_window_epochs
}
