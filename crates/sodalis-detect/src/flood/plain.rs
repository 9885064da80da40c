//! The flood rule without baselines: every heavy sender to a destination above the threshold.

use foldhash::HashSet;
use sodalis_sketch::{Family, FlagSet, Prefix, Vector};

use super::classify::Purpose;
use super::noise::visit_sources;
use super::partition::{EpochContext, Partition};
use super::row::{FloodRow, FlowKind, compute_mean_packets, split_by_prefix, sum_samples};
use super::votes::NewVotes;
use crate::address::AddressFamily;
use crate::count::classify::is_session_port;
use crate::scan::row::SaturatingSet;

/// The most samples that a random-port flood sends to one port. More make a stream.
const MAX_SAMPLES_PER_RANDOM_PORT: f32 = 4.0;

/// Returns whether `row` is of a kind of which ordinary traffic has little. Only such rows count
/// without baselines.
#[inline]
pub fn is_plain_row<F: AddressFamily>(row: &FloodRow<F>) -> bool {
    match row.vector {
        Vector::Syn | Vector::Icmp | Vector::IcmpReply | Vector::Fragment => true,
        Vector::Udp | Vector::UdpReflection => {
            row.samples <= MAX_SAMPLES_PER_RANDOM_PORT
                && ![row.source_port, row.port].into_iter().any(is_session_port)
        }
        _ => row.purpose == Purpose::Amplified,
    }
}

/// Votes on the `rows` of `partition`, which are sorted by host. The sources of the `spoofed` vectors
/// would add up in every IPv6 prefix above them, so there only heavy ones count.
pub fn vote_on_rows<F: AddressFamily>(
    rows: &[FloodRow<F>],
    partition: &Partition<F>,
    spoofed: FlagSet<Vector>,
    context: &EpochContext<F>,
) -> NewVotes {
    let EpochContext { rules, surges, excluded_hosts, .. } = context;
    let min_samples = rules.get_direct_min_samples();
    let is_counted = |row: &&FloodRow<F>| {
        surges.by_key.contains_key(&row.get_key()) && !excluded_hosts.contains_host(row.get_host())
    };
    let mut votes = NewVotes::default();
    for vector in FlagSet::from_iter(rows.iter().map(|row| row.vector)).iter_flags() {
        let rows = rows.iter().filter(|row| row.vector == vector).filter(is_counted);
        let rows = Vec::from_iter(rows.copied());
        let (mut counted_rows, mut noisy_prefixes) = (Vec::new(), HashSet::default());
        visit_sources(&rows, &partition.table.dropped_records, |rows, floors| {
            let has_ancestors = F::FAMILY == Family::Ipv6 && !spoofed.contains_flag(vector);
            if sum_samples(rows) < min_samples && !has_ancestors {
                return;
            }
            let is_noisy = floors.measure_rise(min_samples).source_count > 0;
            let is_real = |rows: &[_], floor| !is_noisy || floors.is_reached(rows, floor);
            let hosts = split_by_prefix(rows, 0).filter(|rows| !is_stream(rows));
            let light_rows = hosts.clone().filter(|rows| !is_real(rows, floors.host)).flatten();
            let is_source_real = is_real(&Vec::from_iter(light_rows.copied()), floors.source);
            counted_rows
                .extend(hosts.filter(|it| is_source_real || is_real(it, floors.host)).flatten());
            let [.., subnet_level, host_level] = *F::FAMILY.get_levels() else { return };
            for subnet in split_by_prefix(rows, F::LEVEL_BITS).filter(|_| is_source_real) {
                let mut has_real_host = false;
                for host in split_by_prefix(subnet, 0) {
                    let prefix = Prefix { level: host_level, index: host[0].get_host() };
                    has_real_host |= is_real(host, floors.host) || !noisy_prefixes.insert(prefix);
                }
                if !has_real_host && !is_real(subnet, floors.subnet) {
                    let index = subnet[0].get_host() >> F::LEVEL_BITS;
                    noisy_prefixes.insert(Prefix { level: subnet_level, index });
                }
            }
        });
        votes.add_rows(&counted_rows, |prefix, rows| {
            sum_samples(rows) >= min_samples
                && compute_mean_packets(rows) >= rules.flood_min_source_packets
                && !noisy_prefixes.contains(&prefix)
        });
    }
    votes
}

/// Returns whether the `rows` of one host are UDP that repeats a few ports, or uses only RTP's even ones.
fn is_stream<F: AddressFamily>(rows: &[FloodRow<F>]) -> bool {
    if rows[0].vector != Vector::Udp || rows.iter().any(|row| row.flow_kind == FlowKind::Folded) {
        return false;
    }
    let mut ports = SaturatingSet::default();
    rows.iter().for_each(|row| _ = ports.insert_value(row.port));
    match ports.is_saturated() {
        true => rows.iter().all(|row| row.port % 2 == 0),
        false => sum_samples(rows) > ports.count_values() as f32 * MAX_SAMPLES_PER_RANDOM_PORT,
    }
}
