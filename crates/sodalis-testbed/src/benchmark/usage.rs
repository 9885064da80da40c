//! A process's resource use, from `/proc` and from its metrics.

use std::net::SocketAddr;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use ureq::Agent;

use crate::local_cluster::fetch_text;

/// `USER_HZ`, the unit of the times in `/proc`.
const TICKS_PER_SECOND: f64 = 100.0;

/// Counters since the process started, or the difference of two samples.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub sent_bytes: f64,
    pub received_bytes: f64,
    pub written_bytes: f64,
    pub record_count: f64,
    pub dropped_datagram_count: f64,
    pub late_sketch_count: f64,
    /// Not a counter: the peak since the process started.
    pub peak_resident_bytes: f64,
}

impl Usage {
    pub fn sample_process(agent: &Agent, pid: u32, http_addr: SocketAddr) -> anyhow::Result<Self> {
        let read_file = |name: &str| {
            let path = format!("/proc/{pid}/{name}");
            std::fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))
        };
        let stat = read_file("stat")?;
        // User and system time are fields 14 and 15. Field 2, the command, ends with `)`.
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        let ticks: f64 = fields.skip(11).take(2).map(str::parse::<f64>).sum::<Result<_, _>>()?;
        let metrics = fetch_text(agent, http_addr, "/metrics")?;
        // The file is absent from kernels without I/O accounting.
        let io = read_file("io").unwrap_or_default();
        Ok(Self {
            cpu_seconds: ticks / TICKS_PER_SECOND,
            sent_bytes: sum_values(&metrics, "sodalis_network_sent_bytes_total"),
            received_bytes: sum_values(&metrics, "sodalis_network_received_bytes_total"),
            // The kernel cancels the writes of a file that is deleted before it reaches the disk.
            written_bytes: sum_values(&io, "write_bytes:")
                - sum_values(&io, "cancelled_write_bytes:"),
            record_count: sum_values(&metrics, "sodalis_collector_records_total"),
            dropped_datagram_count: sum_values(&metrics, "sodalis_collector_kernel_drops_total"),
            late_sketch_count: sum_values(&metrics, "sodalis_gateway_late_sketches_total"),
            peak_resident_bytes: sum_values(&read_file("status")?, "VmHWM:") * 1024.0,
        })
    }

    pub fn subtract_earlier(&self, earlier: &Self) -> Self {
        Self {
            cpu_seconds: self.cpu_seconds - earlier.cpu_seconds,
            sent_bytes: self.sent_bytes - earlier.sent_bytes,
            received_bytes: self.received_bytes - earlier.received_bytes,
            written_bytes: self.written_bytes - earlier.written_bytes,
            record_count: self.record_count - earlier.record_count,
            dropped_datagram_count: self.dropped_datagram_count - earlier.dropped_datagram_count,
            late_sketch_count: self.late_sketch_count - earlier.late_sketch_count,
            peak_resident_bytes: self.peak_resident_bytes,
        }
    }
}

/// Adds the values of the lines `name value` and `name{labels} value`.
pub(super) fn sum_values(text: &str, name: &str) -> f64 {
    let parse_line = |line: &str| {
        let rest = line.strip_prefix(name).filter(|rest| rest.starts_with(['{', ' ', '\t']))?;
        rest.rsplit('}').next()?.split_whitespace().next()?.parse::<f64>().ok()
    };
    text.lines().filter_map(parse_line).fold(0.0, |sum, value| sum + value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_values_adds_all_label_sets_of_one_name() {
        let text = "# HELP a 9\na{x=\"p q\"} 2\na{x=\"r\"} 3\na_total 7\nVmHWM:\t 12 kB\n";
        assert_eq!(sum_values(text, "a"), 5.0);
        assert_eq!(sum_values(text, "VmHWM:"), 12.0);
    }
}
