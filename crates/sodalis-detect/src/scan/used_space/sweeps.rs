//! ACK and null scans of used space.
//!
//! One such probe looks like a segment of an idle connection. However, every connection has a source port of
//! its own, while a scanner sends all its probes from one.

use foldhash::HashMap;

use crate::address::AddressFamily;
use crate::count::connection_records::{Endpoints, FamilyEndpoints};
use crate::scan::row::Row;

type Target<F> = (<F as AddressFamily>::Address, u16);

/// The targets of the open epoch's bare segments, by host and source port.
#[derive(Default)]
pub struct Sweeps<F: AddressFamily> {
    /// Nearly every source port has only one target, which needs no allocation here.
    first_targets: HashMap<(F::Host, u16), Target<F>>,
    other_targets: HashMap<(F::Host, u16), Vec<Target<F>>>,
    byte_count: usize,
}

impl<F: AddressFamily> Sweeps<F> {
    /// Keeps up to `min_target_count` targets of each source port. Returns `false` if `segment` did not fit
    /// into `byte_limit`.
    pub fn add_segment(
        &mut self,
        segment: FamilyEndpoints<F>,
        min_target_count: usize,
        byte_limit: usize,
    ) -> bool {
        let Endpoints { host, destination, port, source_port } = segment;
        let (key, target) = ((host, source_port), (destination, port));
        match self.first_targets.get(&key) {
            // The other half is left to the ports that have several targets.
            None if self.byte_count >= byte_limit / 2 => return false,
            None => {
                self.first_targets.insert(key, target);
                self.byte_count += 2 * size_of_val(&(key, target));
            }
            Some(first_target) if *first_target == target => {}
            Some(_) if self.byte_count >= byte_limit => return false,
            Some(_) => {
                let targets = self.other_targets.entry(key).or_default();
                if targets.len() + 1 < min_target_count && !targets.contains(&target) {
                    targets.push(target);
                    self.byte_count += 2 * size_of_val(&(key, target, Vec::<()>::new()));
                }
            }
        }
        true
    }

    /// Returns a row for each target of the source ports that have `min_target_count`.
    pub fn list_scan_rows(&self, min_target_count: usize) -> impl Iterator<Item = Row<F>> {
        let scans =
            self.other_targets.iter().filter(move |(_, it)| it.len() + 1 >= min_target_count);
        scans.flat_map(|(key, targets)| {
            let targets = targets.iter().chain(self.first_targets.get(key));
            targets.map(|&(destination, port)| Row::from_syn(key.0, destination, port, 1))
        })
    }

    pub fn retain_hosts(&mut self, is_retained: impl Fn(u64) -> bool) {
        self.other_targets.retain(|&(host, _), _| is_retained(host.into()));
    }
}
