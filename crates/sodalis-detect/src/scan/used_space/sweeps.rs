//! ACK and null scans of used space.
//!
//! One such probe looks like a segment of an idle connection. However, every connection has a source port of
//! its own, while a scanner sends all its probes from one.

use std::ops::Range;

use foldhash::HashMap;

use super::spoofed_range::RangeFloors;
use crate::address::AddressFamily;
use crate::count::connection_records::{Endpoints, FamilyEndpoints};
use crate::scan::noise::Depth;
use crate::scan::row::Row;
use crate::secret::{NoiseKey, SecretLimit};

type Target<F> = (<F as AddressFamily>::Address, u16);

/// The targets of the open epoch's bare segments, by host and source port.
#[derive(Default)]
pub struct Sweeps<F: AddressFamily> {
    /// Nearly every source port has only one target, which needs no allocation here.
    first_targets: HashMap<(F::Host, u16), Target<F>>,
    /// All targets of the source ports that have several.
    target_lists: HashMap<(F::Host, u16), Vec<Target<F>>>,
    /// The size of `target_lists`.
    byte_count: usize,
    eviction_count: u32,
}

/// The secret byte limit of [`Sweeps`]. It is new after each eviction, because a prober could otherwise compare
/// two of them, and so count the ordinary segments.
pub struct SweepLimit {
    key: NoiseKey,
    range: Range<usize>,
    clock: u32,
    /// The limit of the last `eviction_count`.
    current: Option<(u32, usize)>,
}

impl SweepLimit {
    pub fn new(key: &NoiseKey, range: Range<usize>, clock: u32) -> Self {
        Self { key: key.clone(), range, clock, current: None }
    }

    pub fn get_bytes(&mut self, eviction_count: u32) -> usize {
        self.current.take_if(|(count, _)| *count != eviction_count);
        let draw_bytes = || {
            let time = self.clock.wrapping_add(eviction_count.reverse_bits());
            let bytes =
                self.key.draw_varying_limit(SecretLimit::SweepBytes, time, self.range.clone());
            (eviction_count, bytes)
        };
        self.current.get_or_insert_with(draw_bytes).1
    }
}

impl<F: AddressFamily> Sweeps<F> {
    /// The tables may be half empty.
    const FIRST_TARGET_BYTES: usize = 2 * size_of::<((F::Host, u16), Target<F>)>();
    const LIST_ENTRY_BYTES: usize = Self::FIRST_TARGET_BYTES + 2 * size_of::<Vec<()>>();

    pub fn get_eviction_count(&self) -> u32 {
        self.eviction_count
    }

    /// Keeps up to `min_target_count` targets of each source port. Returns the number of targets that `byte_limit`
    /// has made it drop.
    ///
    /// At the limit, it forgets the source ports with one target. A sweep is then safe once two of its probes
    /// have arrived between two such evictions.
    pub fn add_segment(
        &mut self,
        segment: FamilyEndpoints<F>,
        min_target_count: usize,
        byte_limit: usize,
    ) -> usize {
        let Endpoints { host, destination, port, source_port } = segment;
        let (key, target) = ((host, source_port), (destination, port));
        // The last quarter is left to `first_targets`, so that evictions stay rare.
        let has_list_room = self.byte_count < byte_limit / 4 * 3;
        if let Some(targets) = self.target_lists.get_mut(&key) {
            let is_new = targets.len() < min_target_count && !targets.contains(&target);
            if is_new && has_list_room {
                targets.push(target);
                self.byte_count += Self::LIST_ENTRY_BYTES;
            }
            return usize::from(is_new && !has_list_room);
        }
        match self.first_targets.get(&key) {
            None => {
                let max_bytes = byte_limit.saturating_sub(self.byte_count).min(byte_limit / 2);
                let is_full = self.first_targets.len() * Self::FIRST_TARGET_BYTES >= max_bytes;
                let evicted_count = if is_full { self.first_targets.drain().len() } else { 0 };
                self.eviction_count += u32::from(is_full);
                self.first_targets.insert(key, target);
                evicted_count
            }
            Some(&first_target) if first_target == target => 0,
            Some(_) if !has_list_room => 1,
            Some(&first_target) => {
                self.target_lists.insert(key, vec![first_target, target]);
                self.byte_count += Self::LIST_ENTRY_BYTES;
                0
            }
        }
    }

    /// Returns the hosts and source ports that have `min_target_count` targets, each with the longest prefix to which
    /// those are attributed.
    pub fn list_scans(&self, min_target_count: usize) -> Vec<((F::Host, u16), Depth)> {
        let scans = self.target_lists.iter().filter(|(_, it)| it.len() >= min_target_count);
        let mut keys = Vec::from_iter(scans.map(|(&key, _)| key));
        keys.sort_unstable_by_key(|&(host, source_port)| (source_port, host));
        let mut depths = Vec::new();
        for keys in keys.chunk_by(|a, b| a.1 == b.1) {
            let mut floors = RangeFloors::new(|host| {
                let key = F::Host::try_from(host).ok().map(|host| (host, keys[0].1));
                key.and_then(|key| self.target_lists.get(&key)).map_or(0, Vec::len)
            });
            depths.extend(keys.iter().map(|&key| (key, floors.find_depth::<F>(key.0.into()))));
        }
        depths
    }

    /// Returns a row for each target of the host and source port in `key`.
    pub fn list_rows(&self, key: (F::Host, u16)) -> impl Iterator<Item = Row<F>> {
        let targets = self.target_lists.get(&key).into_iter().flatten();
        targets.map(move |&(destination, port)| Row::from_syn(key.0, destination, port, 1))
    }

    pub fn retain_hosts(&mut self, is_retained: impl Fn(u64) -> bool) {
        self.target_lists.retain(|&(host, _), _| is_retained(host.into()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_is_new_after_each_eviction() {
        let mut limit = SweepLimit::new(&NoiseKey::from_bytes([1; 32]), 0..1 << 30, 7);
        let bytes = [0, 0, 1, 2].map(|eviction_count| limit.get_bytes(eviction_count));
        assert!(bytes[0] == bytes[1] && bytes[1] != bytes[2] && bytes[2] != bytes[3], "{bytes:?}");
    }
}
