//! Telling the fragments of a direct flood from those of a reflector.
//!
//! Only a datagram's first fragment has ports. So a source is judged by the other records that its
//! hosts send to the flooded destinations. Their rate is compared with the host's own fragments, and
//! with no threshold, because members that get different rates must agree on the vector.

use foldhash::HashMap;
use sodalis_sketch::{Flag, Vector};

use crate::address::AddressFamily;
use crate::flood::senders::{MAX_FLOW_PORT_COUNT, carries_streams};
use crate::flood::surges::{MIN_CONVERGING_FLOW_COUNT, Surge, VectorSurges};
use crate::scan::partition::get_partition;
use crate::scan::row::{COUNT_SCALE, Row, sum_counts, sum_estimated_packets};
use crate::scan::unused_space::table::Table;

/// ICMP is absent, because its fragments are [`Vector::Icmp`].
const DIRECT_VECTORS: [Vector; 4] = [Vector::Udp, Vector::Gre, Vector::AckRst, Vector::Syn];
/// A datagram has up to 44 later fragments at an MTU of 1,500, and half of all random source ports
/// look like a service's.
const MAX_FRAGMENTS_PER_DIRECT_PACKET: f64 = 128.0;
const MAX_ANSWERS_PER_DIRECT_PACKET: f64 = 8.0;
/// The direct packets that one host of a source may lack by chance, in samples.
const HOST_TOLERANCE_SAMPLES: f64 = 0.5;

/// The rows of a closed epoch, by partition.
#[derive(Clone, Copy)]
pub struct EpochTables<'a, F: AddressFamily> {
    /// By vector. That of the running rule is empty.
    pub floods: &'a [Vec<Table<F>>],
    pub probes: &'a [Table<F>],
}

/// The estimated packets of a host or a source to the flooded destinations.
#[derive(Default)]
struct SenderPackets {
    fragments: f64,
    /// Those that a reflector could have sent.
    answers: f64,
    /// For each of [`DIRECT_VECTORS`].
    direct: [f64; DIRECT_VECTORS.len()],
    /// Added to the sum of `direct`.
    tolerance: f64,
    /// The distinct destination ports of its UDP, up to one more than [`MAX_FLOW_PORT_COUNT`].
    udp_ports: Vec<u16>,
}

impl SenderPackets {
    fn add_udp_port(&mut self, port: u16) {
        if self.udp_ports.len() <= MAX_FLOW_PORT_COUNT && !self.udp_ports.contains(&port) {
            self.udp_ports.push(port);
        }
    }

    /// Returns whether a tunnel could have sent its packets of `vector`.
    fn may_be_flow(&self, vector: Vector) -> bool {
        carries_streams(vector) && self.udp_ports.len() <= MAX_FLOW_PORT_COUNT
    }

    fn is_direct(&self) -> bool {
        let direct = self.direct.iter().sum::<f64>() + self.tolerance;
        self.fragments <= MAX_FRAGMENTS_PER_DIRECT_PACKET * direct
            && self.answers <= MAX_ANSWERS_PER_DIRECT_PACKET * direct
    }

    fn find_direct_vector(&self) -> Option<Vector> {
        let heaviest = self.direct.iter().zip(DIRECT_VECTORS).max_by(|a, b| a.0.total_cmp(b.0));
        heaviest.filter(|(packets, _)| **packets > 0.0 && self.is_direct()).map(|it| it.1)
    }
}

/// Returns the vector of each source of the sorted `fragments` that floods directly. The hosts of a
/// source share one action, so a source with a reflector is omitted. As without fragments, single flows are
/// a direct flood only if several converge.
pub fn find_direct_sources<F: AddressFamily>(
    fragments: &[Row<F>],
    tables: EpochTables<F>,
    surges: &VectorSurges,
) -> HashMap<u64, Vector> {
    let hosts = sum_host_packets(fragments, tables, surges);
    let find_vector = |rows: &[Row<F>]| {
        let mut source = SenderPackets::default();
        for rows in rows.chunk_by(|a, b| a.get_host() == b.get_host()) {
            let host = hosts.get(&rows[0].get_host()).filter(|host| host.is_direct())?;
            source.fragments += host.fragments;
            source.answers += host.answers;
            source.direct = std::array::from_fn(|index| source.direct[index] + host.direct[index]);
            host.udp_ports.iter().for_each(|&port| source.add_udp_port(port));
        }
        let has_converging_sources = |row: &Row<F>| {
            let surge = surges.prefixes.get(&row.get_destination_prefix());
            surge.is_some_and(|surge| surge.attribution.flooder_count >= MIN_CONVERGING_FLOW_COUNT)
        };
        let vector = source.find_direct_vector()?;
        (!source.may_be_flow(vector) || rows.iter().any(has_converging_sources))
            .then_some((rows[0].get_source(), vector))
    };
    fragments.chunk_by(|a, b| a.get_source() == b.get_source()).filter_map(find_vector).collect()
}

fn sum_host_packets<F: AddressFamily>(
    fragments: &[Row<F>],
    tables: EpochTables<F>,
    surges: &VectorSurges,
) -> HashMap<u64, SenderPackets> {
    let (mut hosts, mut partitions) = (HashMap::default(), Vec::new());
    for rows in fragments.chunk_by(|a, b| a.get_host() == b.get_host()) {
        let (host, fragments) = (rows[0].get_host(), sum_estimated_packets(rows) as f64);
        let sample_count = (sum_counts(rows) as f64 / COUNT_SCALE as f64).max(1.0);
        let tolerance = HOST_TOLERANCE_SAMPLES * fragments / sample_count;
        hosts.insert(host, SenderPackets { fragments, tolerance, ..SenderPackets::default() });
        partitions.push(get_partition::<F>(host));
    }
    partitions.sort_unstable();
    partitions.dedup();
    let mut add_row = |row: &Row<F>, vector: Vector, may_be_answer: bool| {
        let Some(host) = hosts.get_mut(&row.get_host()) else { return };
        if !surges.prefixes.get(&row.get_destination_prefix()).is_some_and(Surge::is_flooded) {
            return;
        }
        if vector == Vector::Udp {
            host.add_udp_port(row.port);
        }
        if may_be_answer || vector.is_reflection() {
            host.answers += f64::from(row.estimated_packets);
        } else if let Some(index) = DIRECT_VECTORS.iter().position(|&other| other == vector) {
            host.direct[index] += f64::from(row.estimated_packets);
        }
    };
    for partition in partitions {
        for (&vector, tables) in Vector::ALL.iter().zip(tables.floods) {
            for row in tables.get(partition).map_or(&[][..], Table::get_rows) {
                add_row(row, vector, row.may_be_answer());
            }
        }
        for row in tables.probes[partition].get_rows() {
            row.get_shared_vector().into_iter().for_each(|vector| add_row(row, vector, false));
        }
    }
    hosts
}
