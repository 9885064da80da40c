//! Leaving the ordinary TCP clients of a surging destination unjudged.
//!
//! They send most of a busy server's records. Their verdicts only raise the requirements for a flood of
//! TCP segments, so they have no effect unless new senders have enough segments for such a flood.

use foldhash::{HashMap, HashSet};
use sodalis_sketch::Vector;

use super::buckets::{Buckets, Volume};
use super::classify::Purpose;
use super::partition::{EpochContext, Partition};
use super::row::{FloodRow, compute_mean_packets, split_by_prefix, sum_samples};
use super::senders::{PacketMix, is_initial_sender};
use super::shapes::Shape;
use super::traffic_key::{Destination, TrafficKey};
use super::verdicts::MIN_GROWTH;
use crate::address::AddressFamily;

/// The vectors of TCP segments, and of their later fragments.
const SEGMENT_VECTORS: [Vector; 3] = [Vector::AckRst, Vector::Tcp, Vector::Fragment];

fn get_region<F: AddressFamily>(row: &FloodRow<F>) -> u64 {
    row.get_destination_prefix() >> F::REGION_BITS
}

fn find_segment_region<F: AddressFamily>(key: TrafficKey) -> Option<u64> {
    match (key.to_region::<F>().get_destination(), key.get_vector()?) {
        (Destination::Region(index), vector) => SEGMENT_VECTORS.contains(&vector).then_some(index),
        _ => None,
    }
}

/// Returns for each region the traffic of the hosts in `rows` that may be suspects for their segments.
pub fn sum_new_segments<F: AddressFamily>(
    rows: &[FloodRow<F>],
    partition: &Partition<F>,
    &EpochContext { epoch, rules, .. }: &EpochContext<F>,
) -> HashMap<u64, Buckets> {
    let is_new = |rows: &[FloodRow<F>]| {
        let (host, is_initial) = (rows[0].get_host(), is_initial_sender(rows));
        let history = partition.host_rates.get_history(host, rows, is_initial, epoch, rules);
        history.is_upper_bound || compute_mean_packets(rows) > MIN_GROWTH * history.packets
    };
    let may_be_suspect = |rows: &&[FloodRow<F>]| {
        sum_samples(rows) >= rules.get_direct_min_samples()
            && rows.iter().any(|row| row.purpose == Purpose::Segment)
            && is_new(rows)
            && !PacketMix::from_rows(rows.iter()).carries_data
    };
    let mut traffic = HashMap::<_, Buckets>::default();
    let suspect_rows = split_by_prefix(rows, 0).filter(may_be_suspect).flatten();
    for row in suspect_rows.filter(|row| SEGMENT_VECTORS.contains(&row.vector)) {
        row.add_to_buckets(traffic.entry(get_region(row)).or_default());
    }
    traffic
}

/// The regions whose TCP clients can affect a report.
pub struct SegmentSurges {
    /// Those in which new senders have enough segments for a flood.
    suspect_regions: HashSet<u64>,
    /// Those with a threshold of excess segments, which legitimate senders may explain.
    large_regions: HashSet<u64>,
}

impl SegmentSurges {
    /// `new_segments` has the result of [`sum_new_segments`] for each partition.
    pub fn from_segments<'a, F: AddressFamily>(
        new_segments: impl Iterator<Item = &'a HashMap<u64, Buckets>>,
        &EpochContext { surges, .. }: &EpochContext<F>,
    ) -> Self {
        let mut totals = HashMap::<_, Buckets>::default();
        for (&region, buckets) in new_segments.flatten() {
            totals.entry(region).or_default().merge_buckets(buckets);
        }
        // Many flows are the shape of segments that needs the least.
        let min_load = Shape::ManyFlows.get_requirements(Vector::AckRst).min_load;
        let (mut suspect_regions, mut large_regions) = Default::default();
        for (&key, surge) in &surges.by_key {
            let Some(region) = find_segment_region::<F>(key) else { continue };
            let peak = totals.get(&region).map_or(Volume::ZERO, Buckets::find_peak);
            let is_suspect = peak.get_fraction_of(surge.threshold) >= min_load;
            HashSet::extend(&mut suspect_regions, is_suspect.then_some(region));
            let is_large = surge.excess.get_fraction_of(surge.threshold) >= 1.0;
            HashSet::extend(&mut large_regions, is_large.then_some(region));
        }
        Self { suspect_regions, large_regions }
    }

    /// Returns whether the verdict on the sender of `rows` can affect a vote.
    pub fn needs_verdict<F: AddressFamily>(&self, rows: &[FloodRow<F>]) -> bool {
        has_other_rows(rows, &self.suspect_regions)
    }

    /// Returns whether the senders of `rows` can affect an alert.
    pub fn needs_totals<F: AddressFamily>(&self, rows: &[FloodRow<F>]) -> bool {
        has_other_rows(rows, &self.large_regions)
    }
}

/// Returns whether any of `rows` goes to one of `regions`, or is no part of a TCP connection.
fn has_other_rows<F: AddressFamily>(rows: &[FloodRow<F>], regions: &HashSet<u64>) -> bool {
    rows.iter().any(|row| {
        !matches!(
            (row.purpose, row.vector),
            (Purpose::Segment, _) | (Purpose::Connection, Vector::Tcp)
        ) || regions.contains(&get_region(row))
    })
}

#[cfg(test)]
mod tests {
    use sodalis_flow::FlowRecord;
    use sodalis_flow::protocol::TCP;
    use sodalis_protocol::DetectionSettings;

    use super::*;
    use crate::Counter;
    use crate::address::Ipv4;
    use crate::settings::{MemberPolicy, Rules};

    /// The time of a close grows with the verdicts.
    #[test]
    #[should_panic(expected = "each close judges all clients")]
    fn verdicts_do_not_grow_with_the_clients_beside_new_heavy_senders() {
        let rules = Rules::new(&DetectionSettings::default(), &MemberPolicy::default(), 10);
        let mut counter = Counter::new(&["198.18.0.0/16".parse().unwrap()], &[]);
        counter.add_records(&Vec::from_iter((0..100_000_u32).map(|index| FlowRecord {
            src_addr: ((64 << 24) + (index << 8)).to_be_bytes().into(),
            dst_addr: [198, 18, 1, 1].into(),
            protocol: Some(TCP),
            src_port: Some(40_000),
            dst_port: Some(443),
            tcp_flags: Some(0x10),
            packets: Some(2),
            bytes: Some(104),
            ..FlowRecord::EMPTY
        })));
        let counts = counter.take_counts();
        let create_row = |it| FloodRow::<Ipv4>::from_observation(it, u32::MAX, &rules);
        let rows = Vec::from_iter(counts.ipv4.observations.iter().filter_map(create_row));
        let [alone, beside_suspects] = [None, Some(get_region(&rows[0]))].map(|region| {
            let suspect_regions = HashSet::from_iter(region);
            let surges = SegmentSurges { suspect_regions, large_regions: HashSet::default() };
            rows.chunks(1).filter(|rows| surges.needs_verdict(rows)).count()
        });
        assert_eq!(alone, 0);
        assert!(beside_suspects < rows.len(), "each close judges all clients");
    }
}
