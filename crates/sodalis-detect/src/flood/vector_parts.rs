//! Dividing a surge among the vectors of its floods.
//!
//! Reflection on an unknown port adds to the totals of `udp`, and the later fragments of a direct flood to those of
//! `fragment`. Only their senders' other records tell them from a flood of that vector.

use std::collections::BTreeMap;

use foldhash::HashMap;
use sodalis_protocol::Epoch;
use sodalis_sketch::Vector;

use super::buckets::Buckets;
use super::destinations::Surge;
use super::partition::{EpochContext, Partition};
use super::row::FloodRow;
use super::senders::Senders;
use super::traffic_key::TrafficKey;
use crate::address::AddressFamily;
use crate::settings::Rules;

/// The attributed traffic of one surge, by the vector of its votes.
pub type VectorParts = BTreeMap<Vector, Buckets>;

pub fn sum_parts<'a>(parts: impl IntoIterator<Item = &'a Buckets>) -> Buckets {
    let mut total = Buckets::default();
    parts.into_iter().for_each(|part| total.merge_buckets(part));
    total
}

/// For each key of `udp` and source port, the last epoch with an attributed reflector.
pub type ReflectedPorts = HashMap<(TrafficKey, u16), Epoch>;

/// Returns for each key of `udp` the traffic of all new senders from its reflectors' `ports`, which it updates. Most of
/// those senders are too light for a vote. The rows of a reflection that has ended stay for the flood window.
pub fn sum_reflection_ports<F: AddressFamily>(
    ports: &mut ReflectedPorts,
    senders: &[Senders<F>],
    partitions: &[Partition<F>],
    &EpochContext { epoch, rules, surges, parallelism, .. }: &EpochContext<F>,
) -> HashMap<TrafficKey, Buckets> {
    let rows = senders.iter().flat_map(|it| it.rows.iter().zip(&it.is_attributed));
    let is_reflected = |row: &FloodRow<F>| {
        row.vector == Vector::UdpReflection && row.get_key().get_vector() == Some(Vector::Udp)
    };
    let reflected_rows = rows.filter(|&(row, &is_attributed)| is_attributed && is_reflected(row));
    ports.retain(|_, &mut last| rules.is_in_flood_window(last, epoch));
    ports.extend(reflected_rows.map(|(row, _)| ((row.get_key(), row.source_port), epoch)));
    let mut totals = HashMap::<_, Buckets>::default();
    if ports.is_empty() {
        return totals;
    }
    let sum_partition = |partition: &Partition<F>| {
        let mut totals = HashMap::<_, Buckets>::default();
        for row in partition.table.select_rows(surges) {
            if ports.contains_key(&(row.get_key(), row.source_port))
                && !partition
                    .host_rates
                    .get_history(row.get_host(), &[row], false, epoch, rules)
                    .is_established
            {
                for key in [row.get_key(), row.get_key().to_region::<F>()] {
                    row.add_to_buckets(totals.entry(key).or_default());
                }
            }
        }
        totals
    };
    for (key, part) in parallelism.map_tasks(partitions.iter(), sum_partition).iter().flatten() {
        totals.entry(*key).or_default().merge_buckets(part);
    }
    totals
}

/// The floods of one surge.
pub struct SurgeFloods {
    /// The vector that has all of the surge's excess but `excluded`.
    pub main_vector: Vector,
    /// The traffic that is known to have that vector.
    pub main_traffic: Buckets,
    pub excluded: Buckets,
    /// Whether the attributed traffic of other vectors than that of the key leaves no whole threshold.
    pub is_explained: bool,
}

impl SurgeFloods {
    /// `parts` is the attributed traffic among `buckets`, and `reflected` is from [`sum_reflection_ports`]. The
    /// `flooded_vector` of the key exceeds its threshold whatever the suspects add. Other alerts cover `excluded`.
    pub fn from_parts(
        (surge, buckets, excluded): (&Surge, &Buckets, &Buckets),
        flooded_vector: Option<Vector>,
        parts: &VectorParts,
        reflected: Option<&Buckets>,
        rules: &Rules,
    ) -> Option<Self> {
        let get_packets = |part: &Buckets| part.find_peak().packets;
        let get_traffic = |vector| match (parts.get(&vector), reflected) {
            (Some(part), Some(all))
                if vector == Vector::UdpReflection && get_packets(all) > get_packets(part) =>
            {
                Some(all)
            }
            (part, _) => part,
        };
        // The rows of earlier epochs have left the flood window, so those buckets cannot be divided.
        let window_epochs = rules.flood_window_epochs.max(1) as usize;
        let has_recent_arrivals = buckets.list_arrival_indices().any(|index| index < window_epochs);
        let has_others = |main_vector| parts.keys().any(|&vector| vector != main_vector);
        let exclude_others = |main_vector| {
            let others = parts.keys().filter(|&&vector| vector != main_vector);
            let older = (has_others(main_vector) && has_recent_arrivals)
                .then(|| buckets.copy_older_totals(window_epochs));
            sum_parts(
                others.filter_map(|&vector| get_traffic(vector)).chain([excluded]).chain(&older),
            )
        };
        let remaining_vector = flooded_vector.filter(|&vector| {
            let explained =
                buckets.find_peak() - buckets.find_peak_without(&exclude_others(vector));
            !has_others(vector)
                || (has_recent_arrivals
                    && (surge.excess - explained).get_fraction_of(surge.threshold) >= 1.0)
        });
        let heaviest = parts.iter().max_by(|a, b| get_packets(a.1).total_cmp(&get_packets(b.1)));
        let main_vector = remaining_vector.or(heaviest.map(|it| *it.0))?;
        Some(Self {
            main_vector,
            main_traffic: get_traffic(main_vector).cloned().unwrap_or_default(),
            excluded: exclude_others(main_vector),
            is_explained: remaining_vector.is_none(),
        })
    }
}
