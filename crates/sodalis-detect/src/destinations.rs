//! Deciding which destination prefixes are flooded.

use foldhash::{HashMap, HashSet};
use sodalis_sketch::{Flag, Prefix, Vector};

use crate::address::AddressFamily;
use crate::evidence::FloodedDestination;
use crate::long_flows::EpochShare;
use crate::row::{COUNT_SCALE, Row};
use crate::settings::{Rules, Structure};

const PORT_BITMAP_BITS: usize = 2048;

/// The traffic of each vector to each destination /24 or /48 in the open epoch.
#[derive(Default)]
pub struct Destinations {
    totals: HashMap<(u64, Vector), Total>,
}

#[derive(Default)]
struct Total {
    estimated_packets: u64,
    /// Sampled packets, times [`COUNT_SCALE`].
    count: u64,
    /// Whether some of the records are probes too.
    has_probes: bool,
    /// Only for [`Vector::Udp`].
    port_spread: Option<Box<PortSpread>>,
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
    /// Adds `share`. At the memory limit, drops the lighter half of the totals and returns its size.
    #[inline(always)]
    pub fn add_share<F: AddressFamily>(
        &mut self,
        share: &EpochShare<F>,
        is_probe: bool,
        rules: &Rules,
    ) -> usize {
        let &EpochShare { vector, ref row, estimated_packets, .. } = share;
        let total = self.totals.entry((row.get_destination_prefix(), vector)).or_default();
        total.estimated_packets = total.estimated_packets.saturating_add(estimated_packets);
        total.count += u64::from(row.count);
        total.has_probes |= is_probe;
        if vector == Vector::Udp {
            let port_spread = total.port_spread.get_or_insert_default();
            port_spread.add_record(row.port, F::fold_address(row.destination));
        }
        let byte_count = self.totals.len() * (2 * size_of::<Total>() + size_of::<PortSpread>());
        if byte_count > rules.get_budget_bytes(Structure::Destinations) {
            return self.drop_lighter_half();
        }
        0
    }

    #[cold]
    fn drop_lighter_half(&mut self) -> usize {
        let mut ranks: Vec<_> =
            self.totals.iter().map(|(key, total)| (total.estimated_packets, *key)).collect();
        let dropped_count = ranks.len() / 2;
        let median = *ranks.select_nth_unstable(dropped_count).1;
        self.totals.retain(|key, total| (total.estimated_packets, *key) >= median);
        dropped_count
    }

    /// Returns whether some records of the `flooded` prefixes are probes too.
    pub fn has_probes(&self, flooded: &FloodedPrefixes) -> bool {
        Vector::ALL.iter().zip(&flooded.0).any(|(&vector, prefixes)| {
            let mut totals =
                prefixes.iter().filter_map(|&prefix| self.totals.get(&(prefix, vector)));
            totals.any(|total| total.has_probes)
        })
    }

    /// Returns the floods so far, in no particular order.
    pub fn list_floods<F: AddressFamily>(&self, rules: &Rules) -> Vec<FloodedDestination> {
        // At a high sampling interval, a few sampled packets would reach the rate by chance.
        let min_count = u64::from(rules.flood_min_sampled_packets) * COUNT_SCALE;
        let candidates = self.totals.iter().filter(|(_, total)| total.count >= min_count);
        let floods = candidates.filter_map(|(&(index, vector), total)| {
            let prefix = Prefix { level: F::SOURCE_LEVEL, index }.to_network();
            let is_flooded = total.estimated_packets >= rules.get_flood_min_packets(prefix)
                && total.port_spread.as_ref().is_none_or(|spread| spread.is_random());
            let packets_per_second = total.estimated_packets / u64::from(rules.epoch_seconds);
            is_flooded.then_some(FloodedDestination { prefix, vector, packets_per_second })
        });
        floods.collect()
    }
}

/// The leading bits of the flooded destination prefixes, by vector.
pub struct FloodedPrefixes([HashSet<u64>; Vector::ALL.len()]);

impl FloodedPrefixes {
    pub fn new(floods: &[FloodedDestination]) -> Self {
        let mut sets: [HashSet<u64>; _] = Default::default();
        for flood in floods {
            let prefix = Prefix::from_network(flood.prefix);
            sets[flood.vector.get_index()].extend(prefix.map(|prefix| prefix.index));
        }
        Self(sets)
    }

    pub fn has_vector(&self, vector: Vector) -> bool {
        !self.0[vector.get_index()].is_empty()
    }

    #[inline]
    pub fn contains_row<F: AddressFamily>(&self, vector: Vector, row: &Row<F>) -> bool {
        self.0[vector.get_index()].contains(&row.get_destination_prefix())
    }
}
