//! Postponing the votes for a direct UDP flood while further exports may show that its senders are reflectors.

use foldhash::HashMap;
use sodalis_sketch::Vector;

use super::row::FloodRow;
use crate::address::AddressFamily;

/// What the sources that share a UDP port show in the open epoch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum PortState {
    /// They are still too few for reflectors, but [`super::staggered_exports`] expects enough.
    Growing,
    Reflected,
}

/// By the source port and its target, which is an address or the index of a region.
pub type PortStates = HashMap<(u128, u16), PortState>;

/// A row of a flood, and whether only its source can get a vote for it.
pub type VotedRow<F> = (FloodRow<F>, bool);

/// The rows of one partition whose votes wait. Each is as it was in the epoch of its arrival.
#[derive(Default)]
pub struct PostponedRows<F: AddressFamily>(Vec<VotedRow<F>>);

impl<F: AddressFamily> PostponedRows<F> {
    /// Removes those of the open epoch's `rows` whose port is growing, and adds the earlier ones whose port has stopped
    /// below the count of reflectors, if their host `is_retained`.
    pub fn exchange_rows(
        &mut self,
        rows: &mut Vec<VotedRow<F>>,
        ports: &PortStates,
        is_retained: impl Fn(u64) -> bool,
    ) {
        let find_state = |(row, _): &VotedRow<F>| {
            let region = row.get_destination_prefix() >> F::REGION_BITS;
            let targets = [{ row.destination }.into(), region.into()].into_iter();
            let targets = targets.filter(|_| row.vector == Vector::Udp);
            targets.filter_map(|target| ports.get(&(target, row.source_port)).copied()).max()
        };
        let is_growing = |row: &mut VotedRow<F>| find_state(row) == Some(PortState::Growing);
        self.0.extend(rows.extract_if(.., is_growing).filter(|it| it.0.is_current()));
        let mut due_rows = Vec::from_iter(self.0.extract_if(.., |row| !is_growing(row)));
        due_rows.retain(|it| find_state(it).is_none() && is_retained(it.0.get_host()));
        if !due_rows.is_empty() {
            // These hosts have their votes anyway.
            let current_rows =
                rows.iter().filter(|it| it.0.is_current() && it.0.vector == Vector::Udp);
            let hosts = foldhash::HashSet::from_iter(current_rows.map(|it| it.0.get_host()));
            rows.extend(due_rows.into_iter().filter(|it| !hosts.contains(&it.0.get_host())));
        }
    }
}
