//! Telling a server from a reflector of SYN-ACKs: its connections go on to carry data.

use sodalis_sketch::{Parallelism, Vector};

use crate::address::AddressFamily;
use crate::counter::Unaligned;
use crate::partition::{create_partitions, get_partition};
use crate::row::{COUNT_SCALE, Row, sum_counts};
use crate::secret::NoiseKey;
use crate::settings::{Rules, Structure};

/// That of [`sodalis_flow::OmittedRecords::is_sampled`].
const SAMPLING_INTERVAL: usize = 16;
/// One sample may be of a reflector's few real connections.
const MIN_SAMPLE_COUNT: usize = 2;
/// A server has one record of data for at most this many sampled SYN-ACKs. The limit of each host is
/// secret, so that forged SYN-ACKs measure its records only to a factor of 3.
const MAX_SYN_ACKS_PER_RECORD: [f64; 2] = [3.0, 9.0];

/// By partition, the source of one in [`SAMPLING_INTERVAL`] records of servers' data.
pub struct ServerSamples<F: AddressFamily> {
    hosts: Vec<Vec<F::Host>>,
    sample_count: usize,
}

impl<F: AddressFamily> Default for ServerSamples<F> {
    fn default() -> Self {
        Self { hosts: create_partitions::<F, _>(), sample_count: 0 }
    }
}

impl<F: AddressFamily> ServerSamples<F> {
    pub fn add_hosts(&mut self, hosts: &[Unaligned<F::Host>], rules: &Rules) {
        let max_count = rules.get_budget_bytes(Structure::Peers) / size_of::<F::Host>();
        for &Unaligned(host) in hosts.iter().take(max_count.saturating_sub(self.sample_count)) {
            self.hosts[get_partition::<F>(host.into())].push(host);
            self.sample_count += 1;
        }
    }

    pub fn sort_hosts(&mut self, parallelism: Parallelism) {
        let parallelism = parallelism.limit_to_elements(self.sample_count);
        parallelism.map_tasks(self.hosts.iter_mut(), |hosts| hosts.sort_unstable());
    }

    /// Returns whether the host of the SYN-ACK `rows` sent data in proportion. The hosts must be sorted.
    pub fn is_server(&self, rows: &[Row<F>], noise_key: &NoiseKey) -> bool {
        let (host, hosts) = (rows[0].host, &self.hosts[get_partition::<F>(rows[0].get_host())]);
        let sample_count =
            hosts.partition_point(|&it| it <= host) - hosts.partition_point(|&it| it < host);
        if sample_count < MIN_SAMPLE_COUNT {
            return false;
        }
        let [min, max] = MAX_SYN_ACKS_PER_RECORD;
        let max_ratio = min + (max - min) * noise_key.draw_constant(host.into(), Vector::SynAck);
        let record_count = (sample_count * SAMPLING_INTERVAL) as f64;
        (sum_counts(rows) / COUNT_SCALE) as f64 <= max_ratio * record_count
    }
}
