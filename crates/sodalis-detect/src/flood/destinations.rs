//! The traffic of each vector to each destination prefix in one epoch.

use foldhash::{HashMap, HashSet};
use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use sodalis_sketch::{Flag, Vector};

use crate::address::AddressFamily;
use crate::count::counter::FamilyObservation;
use crate::flood::long_flows::EpochShare;
use crate::scan::row::Row;
use crate::scan::sorting::prefetch_line;
use crate::settings::{Rules, Structure};

const PORT_BITMAP_BITS: usize = 2048;

/// The leading bits of a /24 or /48, and a vector.
pub type DestinationKey = (u64, Vector);

/// Estimated packets of three classes, each with a baseline of its own: to used space, to used space
/// with [`crate::count::counter::Observation::needs_baseline`], and to unused space.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Packets(pub [f64; 3]);

impl Packets {
    pub fn sum_all(self) -> f64 {
        self.0.iter().sum()
    }

    pub fn sum_used(self) -> f64 {
        self.0[0] + self.0[1]
    }

    /// Returns the packets that count without baselines too.
    pub fn sum_plain(self) -> f64 {
        self.0[0] + self.0[2]
    }

    pub fn scale_by(self, factor: f64) -> Self {
        Self(self.0.map(|packets| packets * factor))
    }

    pub fn add_packets(self, other: Self) -> Self {
        Self(std::array::from_fn(|class| self.0[class] + other.0[class]))
    }

    /// Removes `packets` from the classes, in proportion to their sizes.
    pub fn remove_packets(self, packets: f64) -> Self {
        self.scale_by((1.0 - packets / self.sum_all().max(1.0)).max(0.0))
    }

    pub fn select_maximum(self, other: Self) -> Self {
        Self(std::array::from_fn(|class| self.0[class].max(other.0[class])))
    }

    pub fn subtract_baseline(self, baseline: Self) -> Self {
        Self(std::array::from_fn(|class| self.0[class] - baseline.0[class]))
    }
}

#[derive(Default)]
pub struct Destinations {
    totals: IndexMap<DestinationKey, Total, foldhash::fast::RandomState>,
    /// By [`Self::find_hint`], the index in `totals` of a key with that hash, or any other value.
    /// It spares most records the map's lookup, and allows a prefetch.
    index_hints: Vec<u32>,
    /// The estimated packets of the initial records that arrived in the epoch.
    initial_packets: HashMap<DestinationKey, f64>,
    /// The totals that were dropped at the memory limit.
    pub dropped_count: usize,
}

#[derive(Default)]
pub struct Total {
    /// By the classes of [`Packets`].
    estimated_packets: [u64; 3],
    /// Sampled packets, times [`crate::scan::row::COUNT_SCALE`].
    pub count: u64,
    /// Whether some of the records are probes of unused space too.
    pub has_probes: bool,
    /// Only for [`Vector::Udp`] without baselines. It depends on ordinary traffic, which a prober
    /// could measure by diluting it.
    port_spread: Option<Box<PortSpread>>,
}

impl Total {
    pub fn get_packets(&self) -> Packets {
        Packets(self.estimated_packets.map(|packets| packets as f64))
    }

    pub fn has_repeated_ports(&self) -> bool {
        self.port_spread.as_ref().is_some_and(|spread| !spread.is_random())
    }
}

/// The destination ports and addresses of UDP records, as bitmaps for linear counting.
#[derive(Default)]
struct PortSpread {
    record_count: u64,
    ports: [u64; PORT_BITMAP_BITS / 64],
    addresses: [u64; 4],
}

impl PortSpread {
    fn add_record(&mut self, port: u16, folded_address: u8) {
        // Two rounds, because one multiplication maps runs of ports more evenly than at random.
        let hash = u32::from(port).wrapping_mul(0x9e37_79b1);
        let hash = (hash ^ hash >> 15).wrapping_mul(0x85eb_ca6b);
        let port_bit = (hash >> (32 - PORT_BITMAP_BITS.ilog2())) as usize;
        self.record_count += 1;
        self.ports[port_bit / 64] |= 1 << (port_bit % 64);
        self.addresses[usize::from(folded_address) / 64] |= 1 << (folded_address % 64);
    }

    /// Returns whether nearly every record has a port of its own, and each address has several.
    /// Media streams repeat their ports, or have about one port for each address.
    fn is_random(&self) -> bool {
        let count_ones = |words: &[u64]| words.iter().map(|word| word.count_ones()).sum::<u32>();
        let bit_count = PORT_BITMAP_BITS as f64;
        let port_count = -bit_count * (1.0 - f64::from(count_ones(&self.ports)) / bit_count).ln();
        port_count >= 0.75 * bit_count.min(self.record_count as f64)
            && port_count >= 2.0 * f64::from(count_ones(&self.addresses))
    }
}

impl Destinations {
    #[inline(always)]
    fn find_hint(&self, (prefix, vector): DestinationKey) -> usize {
        let hash = (prefix ^ (vector as u64) << 48).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from(hash) * self.index_hints.len() as u128) >> 64) as usize
    }

    /// Returns the entry that `key` probably has.
    #[inline(always)]
    fn guess_entry(&self, key: DestinationKey) -> Option<(usize, &DestinationKey)> {
        let index = *self.index_hints.get(self.find_hint(key))? as usize;
        Some((index, self.totals.get_index(index)?.0))
    }

    /// Loads the totals of `observations` into the cache. Each pass overlaps its misses.
    #[inline(always)]
    pub fn prefetch_totals<F: AddressFamily>(&self, observations: &[FamilyObservation<F>]) {
        let get_prefix = |it: &FamilyObservation<F>| F::get_destination_prefix(it.destination);
        // Observations that start and end at one destination are probably a flood.
        if observations.first().map(get_prefix) == observations.last().map(get_prefix) {
            return;
        }
        let keys = observations.iter().filter_map(|it| Some((get_prefix(it), it.get_vector()?)));
        for key in keys.clone() {
            prefetch_line(self.index_hints.as_ptr().wrapping_add(self.find_hint(key)));
        }
        for (_, key) in keys.filter_map(|key| self.guess_entry(key)) {
            // An entry spans two cache lines.
            prefetch_line(key);
            prefetch_line(std::ptr::from_ref(key).wrapping_byte_add(63));
        }
    }

    #[inline(never)]
    fn find_or_insert_key(&mut self, key: DestinationKey) -> usize {
        let entry = self.totals.entry(key);
        let index = entry.index();
        entry.or_default();
        if self.index_hints.len() < 2 * self.totals.len() {
            self.index_hints = vec![0; (2 * self.totals.len()).next_power_of_two()];
        }
        let hint = self.find_hint(key);
        self.index_hints[hint] = index as u32;
        index
    }

    /// Returns the most totals that fit the memory limit.
    pub fn get_max_count(rules: &Rules) -> usize {
        let spread_bytes = if rules.has_baselines() { 0 } else { size_of::<PortSpread>() };
        rules.get_budget_bytes(Structure::Destinations)
            / (2 * size_of::<(DestinationKey, Total)>() + spread_bytes)
    }

    /// Adds the `share` of `observation`. Above `max_count` totals, drops the lighter half.
    #[inline(always)]
    pub fn add_share<F: AddressFamily>(
        &mut self,
        observation: &FamilyObservation<F>,
        share: &EpochShare<F>,
        max_count: usize,
        rules: &Rules,
    ) {
        let &EpochShare { vector, ref row, estimated_packets, .. } = share;
        let key = (row.get_destination_prefix(), vector);
        let guess = self.guess_entry(key).filter(|guess| *guess.1 == key).map(|guess| guess.0);
        let index = guess.unwrap_or_else(|| self.find_or_insert_key(key));
        let total = &mut self.totals[index];
        let class = if observation.has_unused_destination() {
            2
        } else {
            usize::from(observation.needs_baseline())
        };
        total.estimated_packets[class] =
            total.estimated_packets[class].saturating_add(estimated_packets);
        total.has_probes |= observation.is_unused_space_probe();
        if vector == Vector::Udp && !rules.has_baselines() {
            let port_spread = total.port_spread.get_or_insert_default();
            port_spread.add_record(row.port, F::fold_address(row.destination));
        }
        total.count += u64::from(row.count);
        if self.totals.len() > max_count {
            self.drop_lighter_half();
        }
    }

    /// Adds the totals of `other`, without their ports.
    pub fn merge_totals(&mut self, other: &Self, rules: &Rules) {
        self.dropped_count += other.dropped_count;
        for (key, added) in other.list_totals() {
            let total = self.totals.entry(key).or_default();
            total.estimated_packets = std::array::from_fn(|class| {
                total.estimated_packets[class].saturating_add(added.estimated_packets[class])
            });
            total.count += added.count;
        }
        if self.totals.len() > Self::get_max_count(rules) {
            self.drop_lighter_half();
        }
    }

    /// Marks `share`, which has been added, as that of an initial record.
    pub fn add_initial_share<F: AddressFamily>(&mut self, share: &EpochShare<F>) {
        let key = (share.row.get_destination_prefix(), share.vector);
        if let Some(packets) = self.initial_packets.get_mut(&key) {
            *packets += share.estimated_packets as f64;
        } else if self.totals.contains_key(&key) {
            self.initial_packets.insert(key, share.estimated_packets as f64);
        }
    }

    pub fn get_initial_packets(&self, key: DestinationKey) -> f64 {
        self.initial_packets.get(&key).copied().unwrap_or_default()
    }

    pub fn contains_key(&self, key: DestinationKey) -> bool {
        self.totals.contains_key(&key)
    }

    #[cold]
    fn drop_lighter_half(&mut self) {
        let mut ranks: Vec<_> = self
            .totals
            .iter()
            .map(|(key, total)| (total.get_packets().sum_all() as u64, *key))
            .collect();
        let dropped_count = ranks.len() / 2;
        let median = *ranks.select_nth_unstable(dropped_count).1;
        self.totals.retain(|key, total| (total.get_packets().sum_all() as u64, *key) >= median);
        self.initial_packets.retain(|key, _| self.totals.contains_key(key));
        self.dropped_count += dropped_count;
    }

    pub fn list_totals(&self) -> impl Iterator<Item = (DestinationKey, &Total)> {
        self.totals.iter().map(|(&key, total)| (key, total))
    }

    pub fn list_packets(&self) -> impl Iterator<Item = (DestinationKey, Packets)> {
        self.list_totals().map(|(key, total)| (key, total.get_packets()))
    }

    pub fn get_packets(&self, key: DestinationKey) -> Packets {
        self.totals.get(&key).map(Total::get_packets).unwrap_or_default()
    }
}

/// The leading bits of some destination prefixes, by vector.
#[derive(Clone, Default)]
pub struct DestinationSet([HashSet<u64>; Vector::ALL.len()]);

impl DestinationSet {
    pub fn insert_keys(&mut self, keys: impl Iterator<Item = DestinationKey>) {
        keys.for_each(|(prefix, vector)| _ = self.0[vector.get_index()].insert(prefix));
    }

    pub fn has_vector(&self, vector: Vector) -> bool {
        !self.0[vector.get_index()].is_empty()
    }

    #[inline]
    pub fn contains_row<F: AddressFamily>(&self, vector: Vector, row: &Row<F>) -> bool {
        self.0[vector.get_index()].contains(&row.get_destination_prefix())
    }
}

impl FromIterator<DestinationKey> for DestinationSet {
    fn from_iter<I: IntoIterator<Item = DestinationKey>>(keys: I) -> Self {
        let mut set = Self::default();
        set.insert_keys(keys.into_iter());
        set
    }
}
