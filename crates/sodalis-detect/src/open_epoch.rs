//! The state of one address family that accumulates during an epoch, within a memory limit.

use sodalis_sketch::{Flag, Parallelism, Vector};

use crate::address::AddressFamily;
use crate::counter::FamilyObservation;
use crate::destinations::{Destinations, FloodedPrefixes};
use crate::long_flows::EpochShare;
use crate::partition::{count_rows, create_partitions, get_partition};
use crate::row::{COUNT_SCALE, Row};
use crate::settings::{Rules, Structure};
use crate::shrink::{Loss, RuleTables, ShrinkStep, drop_new_noise, list_shrink_steps};
use crate::table::Table;
use crate::window::Window;

pub struct OpenEpoch<F: AddressFamily> {
    /// One table for each partition.
    pub probes: Vec<Table<F>>,
    /// The tables of each vector. They lack the rows that `probes` shares with them.
    pub floods: [Vec<Table<F>>; Vector::ALL.len()],
    pub destinations: Destinations,
    pub probe_count: u64,
    /// The rows, destinations and long flows that were dropped at the memory limit.
    pub dropped_entry_count: usize,
    /// Whether some of them were known to carry votes.
    pub has_dropped_votes: bool,
    row_count: usize,
    has_shrunk: bool,
}

impl<F: AddressFamily> OpenEpoch<F> {
    pub fn new() -> Self {
        Self {
            probes: create_partitions::<F, _>(),
            floods: std::array::from_fn(|_| create_partitions::<F, _>()),
            destinations: Destinations::default(),
            probe_count: 0,
            dropped_entry_count: 0,
            has_dropped_votes: false,
            row_count: 0,
            has_shrunk: false,
        }
    }

    /// Adds `observation` as a probe if `is_probe`, and `flood_share` as its flood packets. A source
    /// that is not reportable only adds to its destination's rate.
    #[inline(always)]
    pub fn add_observation(
        &mut self,
        observation: &FamilyObservation<F>,
        is_probe: bool,
        flood_share: Option<&EpochShare<F>>,
        is_reportable: bool,
        rules: &Rules,
    ) {
        if let Some(share) = flood_share {
            self.dropped_entry_count += self.destinations.add_share(share, is_probe, rules);
        }
        if !is_reportable {
            return;
        }
        let partition = get_partition::<F>(observation.host.into());
        let mut shared_vector = None;
        if is_probe {
            let estimated_packets =
                u64::from(observation.sampled_packets) * u64::from(observation.sampling_interval);
            let mut row = Row::new(observation, COUNT_SCALE, estimated_packets);
            row.set_shared(flood_share.is_some_and(|share| {
                (share.row.count, share.estimated_packets) == (row.count, estimated_packets)
            }));
            shared_vector = row.get_shared_vector();
            self.probes[partition].add_row(row);
            self.probe_count += 1;
            self.row_count += 1;
        }
        if let Some(share) = flood_share.filter(|_| shared_vector.is_none()) {
            self.floods[share.vector.get_index()][partition].add_row(share.row);
            self.row_count += 1;
        }
    }

    /// At the memory limit, halves the rows by the least harmful steps that suffice.
    #[inline]
    pub fn enforce_limit(
        &mut self,
        windows: &[Window<F>],
        rules: &Rules,
        parallelism: Parallelism,
    ) {
        if self.row_count >= get_max_row_count::<F>(rules) {
            self.shrink_tables(windows, rules, parallelism);
        }
    }

    /// Sorts the tables that the close will read. If they have reached the memory limit in this
    /// epoch, also shrinks them, so that the close has few rows and waits for no other shrink.
    pub fn prepare_close(
        &mut self,
        windows: &[Window<F>],
        rules: &Rules,
        parallelism: Parallelism,
    ) {
        if self.has_shrunk && self.row_count > get_max_row_count::<F>(rules) / 2 {
            self.shrink_tables(windows, rules, parallelism);
        } else if self.list_rules().any(|(_, tables)| tables.iter().any(Table::has_dropped_noise)) {
            self.apply_step(drop_new_noise, Loss::Counts, windows, rules, parallelism);
        }
        let flooded = FloodedPrefixes::new(&self.destinations.list_floods::<F>(rules));
        for (vector, tables) in self.list_rules() {
            if vector.is_none_or(|vector| flooded.has_vector(vector)) {
                let parallelism = parallelism.limit_to_elements(count_rows(tables));
                parallelism.map_tasks(tables.iter_mut(), Table::sort_rows);
            }
        }
    }

    /// Returns the tables of each rule, with its vector or `None` for the scan rule.
    fn list_rules(&mut self) -> impl Iterator<Item = (Option<Vector>, &mut Vec<Table<F>>)> {
        let floods = Vector::ALL.iter().copied().map(Some).zip(&mut self.floods);
        floods.chain([(None, &mut self.probes)])
    }

    #[cold]
    fn shrink_tables(&mut self, windows: &[Window<F>], rules: &Rules, parallelism: Parallelism) {
        self.has_shrunk = true;
        self.list_rules().flat_map(|(_, tables)| tables).for_each(Table::release_capacity);
        for (loss, step) in list_shrink_steps::<F>() {
            self.apply_step(step, loss, windows, rules, parallelism);
            if self.row_count <= get_max_row_count::<F>(rules) / 2 {
                return;
            }
        }
    }

    fn apply_step(
        &mut self,
        step: ShrinkStep<F>,
        loss: Loss,
        windows: &[Window<F>],
        rules: &Rules,
        parallelism: Parallelism,
    ) {
        let flooded = FloodedPrefixes::new(&self.destinations.list_floods::<F>(rules));
        let (old_row_count, target_row_count) = (self.row_count, get_max_row_count::<F>(rules) / 2);
        let shrink_rule = |(vector, tables): (_, &mut Vec<Table<F>>)| {
            let row_count = count_rows(tables);
            // A small rule would free little memory, so it stays exact.
            if loss == Loss::Nothing || row_count >= target_row_count / 64 {
                step(RuleTables {
                    tables,
                    vector,
                    max_row_count: row_count * target_row_count / old_row_count,
                    flooded: &flooded,
                    windows,
                    rules,
                    parallelism: parallelism.limit_to_elements(row_count),
                });
            }
            count_rows(tables)
        };
        self.row_count = self.list_rules().map(shrink_rule).sum();
        if loss != Loss::Nothing {
            self.dropped_entry_count += old_row_count - self.row_count;
        }
        self.has_dropped_votes |= loss == Loss::Votes && self.row_count < old_row_count;
    }
}

fn get_max_row_count<F: AddressFamily>(rules: &Rules) -> usize {
    rules.get_budget_bytes(Structure::Rows) / size_of::<Row<F>>()
}
