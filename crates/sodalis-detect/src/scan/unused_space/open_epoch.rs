//! The probes of one address family that accumulate during an epoch, within a memory limit.

use sodalis_sketch::Parallelism;

use crate::address::AddressFamily;
use crate::scan::partition::{count_rows, create_partitions, get_partition};
use crate::scan::row::Row;
use crate::scan::unused_space::scan_rule::ScanOutcome;
use crate::scan::unused_space::shrink::{Loss, RuleTables, ShrinkStep, list_shrink_steps};
use crate::scan::unused_space::table::{NoiseInterval, Table};
use crate::scan::unused_space::window::Window;
use crate::settings::{Rules, Structure};

/// What shrinking the tables depends on.
#[derive(Clone, Copy)]
pub struct ShrinkContext<'a, F: AddressFamily> {
    pub windows: &'a [Window<F>],
    pub rules: &'a Rules,
    pub parallelism: Parallelism,
}

pub struct OpenEpoch<F: AddressFamily> {
    /// One table for each partition.
    pub probes: Vec<Table<F>>,
    pub probe_count: u64,
    /// The rows that were dropped at the memory limit.
    pub dropped_entry_count: usize,
    /// Whether some of them were known to carry votes.
    pub has_dropped_votes: bool,
    /// The outcome of the scan rule for the leading rows of `probes`.
    pub scan_outcome: Option<ScanOutcome<F>>,
    row_count: usize,
    max_row_count: usize,
    has_shrunk: bool,
    pub is_prepared: bool,
}

impl<F: AddressFamily> OpenEpoch<F> {
    pub fn new(rules: &Rules) -> Self {
        Self {
            probes: create_partitions::<F, _>(),
            probe_count: 0,
            dropped_entry_count: 0,
            has_dropped_votes: false,
            scan_outcome: None,
            row_count: 0,
            max_row_count: rules.count_fitting::<Row<F>>(Structure::Rows),
            has_shrunk: false,
            is_prepared: false,
        }
    }

    #[inline(always)]
    pub fn add_probe(&mut self, row: Row<F>) {
        self.probes[get_partition::<F>(row.get_host())].add_row(row);
        self.probe_count += 1;
        self.row_count += 1;
    }

    pub fn retain_hosts(&mut self, is_retained: impl Fn(u64) -> bool) {
        self.probes.iter_mut().for_each(|table| table.retain_rows(|it| is_retained(it.get_host())));
        self.row_count = count_rows(&self.probes);
    }

    /// Gives a large table that is not partitioned the capacity for all rows. Doubling would exceed that,
    /// and leave as much again in freed blocks.
    pub fn reserve_rows(&mut self) {
        if let [table] = &mut self.probes[..]
            && table.count_rows() >= self.max_row_count / 4
        {
            table.reserve_capacity(self.max_row_count);
        }
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.row_count >= self.max_row_count
    }

    /// Shrinks the tables if they have reached the memory limit in this epoch, so that the close has
    /// few rows and waits for no shrink.
    pub fn prepare_close(&mut self, context: ShrinkContext<F>) {
        if self.has_shrunk || self.is_prepared {
            self.apply_step(|it| it.drop_scattered_rows(), Loss::Nothing, context);
        }
        if !self.is_prepared {
            // The memory limit is not the cause, so the rows are not counted as dropped.
            self.apply_step(|it| it.drop_noise(NoiseInterval::Whole), Loss::Nothing, context);
        }
        // Once detail is lost, a further shrink costs nothing.
        let divisor = if self.has_dropped_votes { 3 } else { 2 };
        if self.has_shrunk && self.row_count > self.max_row_count / divisor {
            self.shrink_tables(context);
        }
    }

    /// Halves the rows by the least harmful steps that suffice.
    #[cold]
    pub fn shrink_tables(&mut self, context: ShrinkContext<F>) {
        (self.has_shrunk, self.scan_outcome) = (true, None);
        self.probes.iter_mut().for_each(Table::release_capacity);
        for (loss, step) in list_shrink_steps::<F>() {
            self.apply_step(step, loss, context);
            if self.row_count <= self.max_row_count / 2 {
                return;
            }
        }
    }

    fn apply_step(&mut self, step: ShrinkStep<F>, loss: Loss, context: ShrinkContext<F>) {
        let ShrinkContext { windows, rules, parallelism } = context;
        let old_row_count = self.row_count;
        step(RuleTables {
            tables: &mut self.probes,
            max_row_count: self.max_row_count / 2,
            windows,
            rules,
            parallelism: parallelism.limit_to_elements(old_row_count),
        });
        self.row_count = count_rows(&self.probes);
        if loss != Loss::Nothing {
            self.dropped_entry_count += old_row_count - self.row_count;
        }
        self.has_dropped_votes |= loss == Loss::Votes && self.row_count < old_row_count;
    }
}
