//! The steps that shrink the tables at the memory limit.

use sodalis_sketch::Parallelism;

use crate::address::AddressFamily;
use crate::scan::unused_space::table::{Detail, NoiseInterval, Table};
use crate::scan::unused_space::window::Window;
use crate::settings::Rules;

/// A flood in which spoofed hosts recur has hit most of the hosts of each source.
const MAX_OUTBREAK_HOSTS_PER_SOURCE: usize = 32;

pub type ShrinkStep<F> = fn(RuleTables<F>);

/// What the rows that a step removes take with them.
#[derive(Clone, Copy, PartialEq)]
pub enum Loss {
    Nothing,
    /// Counts that meet no rule so far, which is most of a spoofed flood.
    Counts,
    /// Votes for ports, attributes or sources.
    Votes,
}

/// Returns the steps, least harmful first.
pub fn list_shrink_steps<F: AddressFamily>() -> [(Loss, ShrinkStep<F>); 8] {
    [
        (Loss::Counts, |rule| rule.drop_scattered_rows()),
        (Loss::Nothing, |rule| rule.fold_rows(Detail::Ports)),
        (Loss::Counts, |rule| rule.drop_noise(NoiseInterval::New)),
        (Loss::Counts, |rule| rule.drop_noise(NoiseInterval::Recorded)),
        // Loses the votes for probed ports beyond 16 of a host.
        (Loss::Votes, |rule| rule.fold_rows(Detail::Spread)),
        // Loses what a source sends more slowly than one record between two shrinks.
        (Loss::Counts, |rule| rule.drop_single_records()),
        // Loses distinct destinations, ports and services.
        (Loss::Votes, |rule| rule.fold_rows(Detail::Counts)),
        (Loss::Votes, |rule| Table::drop_lightest_sources(rule.tables, rule.max_row_count)),
    ]
}

/// The tables of all partitions, and what a step needs to know about them.
pub struct RuleTables<'a, F: AddressFamily> {
    pub tables: &'a mut [Table<F>],
    /// The rows that may remain.
    pub max_row_count: usize,
    pub windows: &'a [Window<F>],
    pub rules: &'a Rules,
    pub parallelism: Parallelism,
}

impl<'a, F: AddressFamily> RuleTables<'a, F> {
    fn fold_rows(self, detail: Detail) {
        let min_target_count = self.rules.scan_min_destinations;
        self.update_tables(|table, _| match detail {
            Detail::Spread if table.has_port_rows => table.fold_rows(detail, min_target_count),
            Detail::Spread => {}
            // The steps up to the loss of the spread were not enough before, so they are skipped.
            _ if table.has_lost_spread => table.fold_rows(Detail::Counts, min_target_count),
            _ => table.fold_rows(detail, min_target_count),
        });
    }

    pub fn drop_scattered_rows(self) {
        if self.has_dropped_noise() {
            self.update_tables(|table, it| table.drop_scattered_rows(it.list_counted_hosts()));
        }
    }

    /// Spares the known hosts. The whole interval applies only once noise has been dropped at the memory limit.
    pub fn drop_noise(self, interval: NoiseInterval) {
        let (rules, is_whole) = (self.rules, interval == NoiseInterval::Whole);
        if self.has_dropped_noise() || !(is_whole || self.has_recurring_hosts()) {
            self.update_tables(|table, it| {
                table.drop_noise(interval, it.create_known_host_test(rules))
            });
        }
    }

    fn drop_single_records(self) {
        let rules = self.rules;
        if self.has_dropped_noise() || !self.has_recurring_hosts() {
            self.update_tables(|table, it| {
                table.drop_single_records(it.create_known_host_test(rules))
            });
        }
    }

    /// Returns whether the rows are those of an outbreak and not of a spoofed flood: one row for
    /// each host would fit, and a source has few hosts. Then a light host is one that has only
    /// begun, and no step may drop it.
    fn has_recurring_hosts(&self) -> bool {
        let counts = self.parallelism.map_tasks(self.tables.iter(), Table::count_hosts_and_sources);
        let [host_count, source_count]: [usize; 2] =
            [0, 1].map(|index| counts.iter().map(|it| it[index]).sum());
        host_count <= self.max_row_count
            && host_count < MAX_OUTBREAK_HOSTS_PER_SOURCE * source_count
    }

    fn has_dropped_noise(&self) -> bool {
        self.tables.iter().any(Table::has_dropped_noise)
    }

    fn update_tables(self, update: impl Fn(&mut Table<F>, &Window<F>) + Sync) {
        let partitions = self.tables.iter_mut().zip(self.windows);
        self.parallelism.map_tasks(partitions, |(table, window)| update(table, window));
    }
}
