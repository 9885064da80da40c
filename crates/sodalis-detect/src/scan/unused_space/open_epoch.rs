//! The state of one address family that accumulates during an epoch, within a memory limit.

use sodalis_sketch::{Flag, Parallelism, Vector};

use crate::address::AddressFamily;
use crate::count::counter::FamilyObservation;
use crate::flood::destinations::{DestinationSet, Destinations};
use crate::flood::long_flows::EpochShare;
use crate::flood::rotation::Rotation;
use crate::scan::partition::{count_rows, create_partitions, get_partition};
use crate::scan::row::Row;
use crate::scan::unused_space::scan_rule::ScanOutcome;
use crate::scan::unused_space::shrink::{
    Loss, RuleTables, ShrinkStep, drop_all_noise, drop_scattered_rows, list_shrink_steps,
};
use crate::scan::unused_space::table::Table;
use crate::scan::unused_space::window::Window;
use crate::settings::Rules;

/// What shrinking the tables depends on.
#[derive(Clone, Copy)]
pub struct ShrinkContext<'a, F: AddressFamily> {
    /// The destinations that may turn out to be flooded.
    pub surging: &'a DestinationSet,
    pub windows: &'a [Window<F>],
    pub rules: &'a Rules,
    pub parallelism: Parallelism,
}

pub struct OpenEpoch<F: AddressFamily> {
    /// One table for each partition.
    pub probes: Vec<Table<F>>,
    /// The tables of each vector. They lack the rows that `probes` shares with them.
    pub floods: [Vec<Table<F>>; Vector::ALL.len()],
    pub destinations: Destinations,
    /// The initial records that are heavy by themselves.
    pub initial_rows: Vec<(Vector, Row<F>)>,
    pub probe_count: u64,
    /// The rows and long flows that were dropped at the memory limit.
    pub dropped_entry_count: usize,
    /// Whether some of them were known to carry votes.
    pub has_dropped_votes: bool,
    /// The outcome of the scan rule for the leading rows of `probes`.
    pub scan_outcome: Option<ScanOutcome<F>>,
    pub rotation: Rotation,
    row_count: usize,
    max_row_count: usize,
    max_destination_count: usize,
    has_shrunk: bool,
    pub is_prepared: bool,
}

impl<F: AddressFamily> OpenEpoch<F> {
    pub fn new(rotation: Rotation, rules: &Rules) -> Self {
        Self {
            probes: create_partitions::<F, _>(),
            floods: std::array::from_fn(|_| create_partitions::<F, _>()),
            destinations: Destinations::default(),
            initial_rows: Vec::new(),
            probe_count: 0,
            dropped_entry_count: 0,
            has_dropped_votes: false,
            scan_outcome: None,
            rotation,
            row_count: 0,
            max_row_count: rules.get_max_row_count::<F>(),
            max_destination_count: Destinations::get_max_count(rules),
            has_shrunk: false,
            is_prepared: false,
        }
    }

    /// Adds `observation` as a probe if `is_probe`, and `flood_share` as its flood packets. A source
    /// that is not reportable only adds to its destination's rate. `surged` are the previous epoch's
    /// surges.
    #[inline(always)]
    pub fn add_observation(
        &mut self,
        observation: &FamilyObservation<F>,
        is_probe: bool,
        flood_share: Option<&EpochShare<F>>,
        is_reportable: bool,
        surged: &DestinationSet,
        rules: &Rules,
    ) {
        if let Some(share) = flood_share {
            self.destinations.add_share(observation, share, self.max_destination_count, rules);
        }
        if !is_reportable {
            return;
        }
        let partition = get_partition::<F>(observation.host.into());
        let mut shared_vector = None;
        if is_probe {
            let (mut row, estimated_packets) =
                (Row::from_probe(observation), observation.estimate_packets());
            row.set_shared(flood_share.is_some_and(|share| {
                (share.row.count, share.estimated_packets) == (row.count, estimated_packets)
                    && !share.row.may_be_answer()
            }));
            shared_vector = row.get_shared_vector();
            self.probes[partition].add_row(row);
            self.probe_count += 1;
            self.row_count += 1;
        }
        if let Some(share) = flood_share.filter(|_| shared_vector.is_none()) {
            if observation.needs_baseline()
                && !self.rotation.admit_record(share.row.get_source())
                && !surged.contains_row(share.vector, &share.row)
                && !surged.contains_row(Vector::Fragment, &share.row)
            {
                return;
            }
            self.floods[share.vector.get_index()][partition].add_row(share.row);
            self.row_count += 1;
        }
    }

    pub fn retain_hosts(&mut self, is_retained: impl Fn(u64) -> bool) {
        let filter_table = |table: &mut Table<F>| {
            table.retain_rows(|row| is_retained(row.get_host()));
            table.count_rows()
        };
        self.row_count = self.list_rules().flat_map(|(_, tables)| tables).map(filter_table).sum();
    }

    /// Gives a large table that is not partitioned the capacity for all rows. Doubling would exceed that,
    /// and leave as much again in freed blocks.
    pub fn reserve_rows(&mut self) {
        let max_row_count = self.max_row_count;
        if F::PARTITION_COUNT == 1 {
            let tables = self.list_rules().flat_map(|(_, tables)| tables);
            for table in tables.filter(|table| table.count_rows() >= max_row_count / 4) {
                table.reserve_capacity(max_row_count);
            }
        }
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.row_count >= self.max_row_count
    }

    pub fn is_quarter_full(&self) -> bool {
        self.row_count >= self.max_row_count / 4
    }

    /// Sorts the flood tables that the close will read. If the tables have reached the memory limit
    /// in this epoch, first shrinks them, so that the close has few rows and waits for no shrink.
    pub fn prepare_close(&mut self, context: ShrinkContext<F>) {
        if self.has_shrunk || self.is_prepared {
            self.apply_step(drop_scattered_rows, Loss::Nothing, context);
        }
        if !self.is_prepared {
            // The memory limit is not the cause, so the rows are not counted as dropped.
            self.apply_step(drop_all_noise, Loss::Nothing, context);
        }
        // Once detail is lost, a further shrink costs nothing.
        let divisor = if self.has_dropped_votes { 3 } else { 2 };
        if self.has_shrunk && self.row_count > self.max_row_count / divisor {
            self.shrink_tables(context);
        }
        for (vector, tables) in self.list_rules() {
            if vector.is_some_and(|vector| context.surging.has_vector(vector)) {
                let parallelism = context.parallelism.limit_to_elements(count_rows(tables));
                parallelism.map_tasks(tables.iter_mut(), Table::sort_rows);
            }
        }
    }

    /// Returns the tables of each rule, with its vector or `None` for the scan rule.
    fn list_rules(&mut self) -> impl Iterator<Item = (Option<Vector>, &mut Vec<Table<F>>)> {
        let floods = Vector::ALL.iter().copied().map(Some).zip(&mut self.floods);
        floods.chain([(None, &mut self.probes)])
    }

    /// Halves the rows by the least harmful steps that suffice.
    #[cold]
    pub fn shrink_tables(&mut self, context: ShrinkContext<F>) {
        (self.has_shrunk, self.scan_outcome) = (true, None);
        self.list_rules().flat_map(|(_, tables)| tables).for_each(Table::release_capacity);
        for (loss, step) in list_shrink_steps::<F>() {
            self.apply_step(step, loss, context);
            if self.row_count <= self.max_row_count / 2 {
                return;
            }
        }
    }

    fn apply_step(&mut self, step: ShrinkStep<F>, loss: Loss, context: ShrinkContext<F>) {
        let ShrinkContext { surging, windows, rules, parallelism } = context;
        let (old_row_count, target_row_count) = (self.row_count, self.max_row_count / 2);
        let shrink_rule = |(vector, tables): (_, &mut Vec<Table<F>>)| {
            let row_count = count_rows(tables);
            // A small rule would free little memory, so it stays exact.
            if loss == Loss::Nothing || row_count >= target_row_count / 64 {
                step(RuleTables {
                    tables,
                    vector,
                    max_row_count: row_count * target_row_count / old_row_count.max(1),
                    flooded: surging,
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
