//! ACK and null scans of used space.
//!
//! One such probe looks like a segment of an idle connection. However, every connection has a source port of
//! its own, while a scanner sends all its probes from one.

use foldhash::HashMap;

use super::spoofed_range::RangeFloors;
use crate::address::AddressFamily;
use crate::count::connection_records::{Endpoints, FamilyEndpoints};
use crate::scan::noise::Depth;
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

    /// Returns the hosts and source ports that have `min_target_count` targets, each with the longest prefix to which
    /// those are attributed.
    pub fn list_scans(&self, min_target_count: usize) -> Vec<((F::Host, u16), Depth)> {
        let scans = self.other_targets.iter().filter(|(_, it)| it.len() + 1 >= min_target_count);
        let mut keys = Vec::from_iter(scans.map(|(&key, _)| key));
        keys.sort_unstable_by_key(|&(host, source_port)| (source_port, host));
        let mut depths = Vec::new();
        for keys in keys.chunk_by(|a, b| a.1 == b.1) {
            let mut floors = RangeFloors::new(|host| {
                let key = F::Host::try_from(host).ok().map(|host| (host, keys[0].1));
                key.and_then(|key| self.other_targets.get(&key)).map_or(0, |it| it.len() + 1)
            });
            depths.extend(keys.iter().map(|&key| (key, floors.find_depth::<F>(key.0.into()))));
        }
        depths
    }

    /// Returns a row for each target of the host and source port in `key`.
    pub fn list_rows(&self, key: (F::Host, u16)) -> impl Iterator<Item = Row<F>> {
        let targets = self.other_targets.get(&key).into_iter().flatten();
        let targets = targets.chain(self.first_targets.get(&key));
        targets.map(move |&(destination, port)| Row::from_syn(key.0, destination, port, 1))
    }

    pub fn retain_hosts(&mut self, is_retained: impl Fn(u64) -> bool) {
        self.other_targets.retain(|&(host, _), _| is_retained(host.into()));
    }
}
