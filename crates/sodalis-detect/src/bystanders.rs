//! Sparing the new heavy senders to the other addresses of a flooded prefix.

use foldhash::{HashMap, HashSet};

use crate::address::AddressFamily;
use crate::row::Row;
use crate::surges::{HEAVY_FRACTION, SURGE_FRACTION, VectorSurges};

/// The estimated packets of new heavy senders to each address. Ordinary traffic has no part in them,
/// so no decision on them measures it.
#[derive(Default)]
pub struct AddressPackets<F: AddressFamily>(HashMap<F::Address, u64>);

impl<F: AddressFamily> AddressPackets<F> {
    pub fn from_rows(rows: &[Row<F>]) -> Self {
        let mut packets = Self::default();
        for row in rows {
            *packets.0.entry(row.destination).or_default() += u64::from(row.estimated_packets);
        }
        packets
    }

    pub fn merge_packets(mut self, other: Self) -> Self {
        for (address, packets) in other.0 {
            *self.0.entry(address).or_default() += packets;
        }
        self
    }

    /// Returns the addresses that the floods of `surges` are not aimed at: in their prefix, a few
    /// targets get enough for a flood, and all other addresses together do not.
    pub fn find_untargeted_addresses(&self, surges: &VectorSurges) -> HashSet<F::Address> {
        let get_threshold =
            |address| surges.prefixes[&F::get_destination_prefix(address)].get_nominal_threshold();
        let is_target =
            |address, packets| packets as f64 >= SURGE_FRACTION * get_threshold(address);
        let mut totals = HashMap::<u64, [f64; 2]>::default();
        for (&address, &packets) in &self.0 {
            totals.entry(F::get_destination_prefix(address)).or_default()
                [usize::from(is_target(address, packets))] += packets as f64;
        }
        let is_untargeted = |&(&address, &packets): &(&F::Address, &u64)| {
            let [other_packets, target_packets] = totals[&F::get_destination_prefix(address)];
            let min_flood_packets = HEAVY_FRACTION * get_threshold(address);
            !is_target(address, packets)
                && target_packets >= min_flood_packets
                && other_packets < min_flood_packets
        };
        self.0.iter().filter(is_untargeted).map(|(&address, _)| address).collect()
    }
}
