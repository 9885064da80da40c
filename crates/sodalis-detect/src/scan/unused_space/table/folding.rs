//! Folding the rows of a host into fewer.

use super::{Table, count_host_rows};
use crate::address::AddressFamily;
use crate::scan::row::{Row, Spread};
use crate::scan::targets::{Target, TargetSet};

/// What [`Table::fold_rows`] preserves.
#[derive(Clone, Copy, PartialEq)]
pub enum Detail {
    Counts,
    /// Also the [`Spread`] of each host, and so its attribute votes.
    Spread,
    /// Also each of its ports, and so the votes for probed ports.
    Ports,
}

impl<F: AddressFamily> Table<F> {
    /// Folds rows of one host into one another, which preserves all counts and `detail`.
    /// A host's rows still show whether it has `min_target_count` targets.
    pub fn fold_rows(&mut self, detail: Detail, min_target_count: u32) {
        let mut targets = TargetSet::new(min_target_count);
        self.has_folded_rows = true;
        self.has_lost_spread |= detail == Detail::Counts;
        let get_port = |row: &Row<F>| {
            // The ports are permuted, so that the first targets are not those of the lowest ports.
            (detail == Detail::Ports).then_some((row.get_protocol(), row.port.wrapping_mul(0x9e37)))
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
            rows.sort_unstable_by_key(get_port);
            if detail == Detail::Counts {
                let mut row = rows[0];
                rows[1..].iter().for_each(|other| row.add_counts(other));
                row.set_folded_targets(targets.fold_unrepeated_targets(rows));
                rows[0] = row;
                return 1;
            }
            let (mut spread, mut retained_count) = (Spread::default(), 0);
            targets.clear_targets();
            for index in 0..rows.len() {
                let row = rows[index];
                let adds_spread = spread.add_row(&row)
                    | targets.insert_target(Target::from_row(&row))
                    | (row.count_folded_targets() > 0);
                if adds_spread
                    || index == 0
                    || get_port(&row) != get_port(&rows[retained_count - 1])
                {
                    has_port_rows |= !adds_spread && index > 0;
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
}
