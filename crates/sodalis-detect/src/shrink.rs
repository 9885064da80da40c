//! The steps that shrink the tables at the memory limit.

use sodalis_sketch::{Parallelism, Vector};

use crate::address::AddressFamily;
use crate::destinations::FloodedPrefixes;
use crate::row::Row;
use crate::settings::Rules;
use crate::table::{Detail, NoiseInterval, Table};
use crate::window::Window;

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
        (Loss::Nothing, |rule| {
            let detail = if rule.vector.is_none() { Detail::Ports } else { Detail::Spread };
            rule.fold_rows(detail)
        }),
        (Loss::Counts, drop_new_noise),
        (Loss::Counts, |rule| rule.drop_noise(NoiseInterval::Recorded)),
        // Loses the votes for probed ports beyond 16 of a host.
        (Loss::Votes, |rule| rule.fold_port_rows()),
        // Loses the early packets of a flood that reaches its threshold later in the epoch.
        (Loss::Counts, |rule| rule.drop_unflooded_rows()),
        // Loses what a source sends more slowly than one record between two shrinks.
        (Loss::Counts, |rule| rule.drop_single_records()),
        // Loses distinct destinations, ports and services.
        (Loss::Votes, |rule| rule.fold_rows(Detail::Counts)),
        (Loss::Votes, |rule| Table::drop_lightest_sources(rule.tables, rule.max_row_count)),
    ]
}

pub fn drop_new_noise<F: AddressFamily>(rule: RuleTables<F>) {
    rule.drop_noise(NoiseInterval::New);
}

/// The partitions of one rule, and what a step needs to know about them.
pub struct RuleTables<'a, F: AddressFamily> {
    pub tables: &'a mut [Table<F>],
    /// `None` for the scan rule.
    pub vector: Option<Vector>,
    /// The rule's share of the rows that may remain.
    pub max_row_count: usize,
    pub flooded: &'a FloodedPrefixes,
    pub windows: &'a [Window<F>],
    pub rules: &'a Rules,
    pub parallelism: Parallelism,
}

impl<'a, F: AddressFamily> RuleTables<'a, F> {
    fn fold_rows(self, detail: Detail) {
        let is_counted = self.create_counted_row_test();
        self.update_tables(|table, _| table.fold_rows(detail, &is_counted));
    }

    fn fold_port_rows(self) {
        let is_counted = self.create_counted_row_test();
        self.update_tables(|table, _| {
            if table.has_port_rows {
                table.fold_rows(Detail::Spread, &is_counted);
            }
        });
    }

    fn drop_noise(self, interval: NoiseInterval) {
        let (is_scan_rule, rules) = (self.vector.is_none(), self.rules);
        self.update_tables(|table, window| {
            let mut is_known_host = window.create_known_host_test(rules);
            table.drop_noise(interval, |host| is_scan_rule && is_known_host(host));
        });
    }

    fn drop_unflooded_rows(self) {
        let (is_scan_rule, is_counted) = (self.vector.is_none(), self.create_counted_row_test());
        self.update_tables(|table, _| {
            table.retain_rows(|row| {
                let is_counted = is_counted(row);
                if !is_counted {
                    row.set_shared(false);
                }
                is_counted || is_scan_rule
            })
        });
    }

    fn drop_single_records(self) {
        let (is_scan_rule, rules) = (self.vector.is_none(), self.rules);
        self.update_tables(|table, window| {
            let mut is_known_host = window.create_known_host_test(rules);
            table.drop_single_records(|host| is_scan_rule && is_known_host(host));
        });
    }

    /// Returns a predicate for whether a row belongs to no vector, or to a flooded destination.
    fn create_counted_row_test(&self) -> impl Fn(&Row<F>) -> bool + Sync + use<'a, F> {
        let (vector, flooded) = (self.vector, self.flooded);
        move |row| {
            vector
                .or(row.get_shared_vector())
                .is_none_or(|vector| flooded.contains_row(vector, row))
        }
    }

    fn update_tables(self, update: impl Fn(&mut Table<F>, &Window<F>) + Sync) {
        let partitions = self.tables.iter_mut().zip(self.windows);
        self.parallelism.map_tasks(partitions, |(table, window)| update(table, window));
    }
}
