//! Sparing the new heavy senders to the other addresses of a flooded prefix.

use foldhash::{HashMap, HashSet};

use crate::address::AddressFamily;
use crate::flood::address_shares::{OrdinaryShares, Shares};
use crate::flood::surges::{HEAVY_FRACTION, SURGE_FRACTION, Surge, VectorSurges};
use crate::scan::row::Row;
use crate::scan::unused_space::table::Table;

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
    /// targets get enough for a flood, and all other addresses together do not. The packets of new
    /// heavy senders show the targets, or else `light_targets` does.
    pub fn find_untargeted_addresses(
        &self,
        surges: &VectorSurges,
        light_targets: &HashMap<u64, [bool; 256]>,
    ) -> HashSet<F::Address> {
        let get_threshold =
            |address| surges.prefixes[&F::get_destination_prefix(address)].get_nominal_threshold();
        let is_target = |address, packets| {
            let targets = light_targets.get(&F::get_destination_prefix(address));
            packets as f64 >= SURGE_FRACTION * get_threshold(address)
                || targets.is_some_and(|targets| targets[usize::from(F::fold_address(address))])
        };
        let mut totals = HashMap::<u64, [f64; 2]>::default();
        for (&address, &packets) in &self.0 {
            totals.entry(F::get_destination_prefix(address)).or_default()
                [usize::from(is_target(address, packets))] += packets as f64;
        }
        let is_untargeted = |&(&address, &packets): &(&F::Address, &u64)| {
            let prefix = F::get_destination_prefix(address);
            let [other_packets, target_packets] = totals[&prefix];
            let min_flood_packets = HEAVY_FRACTION * get_threshold(address);
            !is_target(address, packets)
                && (target_packets >= min_flood_packets || light_targets.contains_key(&prefix))
                && other_packets < min_flood_packets
        };
        self.0.iter().filter(is_untargeted).map(|(&address, _)| address).collect()
    }

    /// Returns [`Surge::find_targets`] for each prefix in which spoofed or light senders could make the
    /// flood. `tables` has the rows of all senders.
    pub fn find_light_targets(
        &self,
        tables: &[Table<F>],
        surges: &VectorSurges,
        ordinary: &OrdinaryShares,
    ) -> HashMap<u64, [bool; 256]> {
        let prefixes = self.0.keys().map(|&address| F::get_destination_prefix(address));
        let mut shares: HashMap<_, _> = (prefixes
            .filter(|prefix| surges.prefixes[prefix].has_light_excess()))
        .map(|prefix| (prefix, Shares::default()))
        .collect();
        if !shares.is_empty() {
            for row in tables.iter().flat_map(Table::get_rows) {
                if let Some(shares) = shares.get_mut(&row.get_destination_prefix()) {
                    shares.add_packets::<F>(row.destination, row.estimated_packets.into());
                }
            }
        }
        let find_targets = |(&prefix, shares)| {
            let surge: &Surge = &surges.prefixes[&prefix];
            let distribute_baseline = |packets| ordinary.distribute_baseline(prefix, packets);
            Some((prefix, surge.find_targets(shares, distribute_baseline)?))
        };
        shares.iter().filter_map(find_targets).collect()
    }
}
