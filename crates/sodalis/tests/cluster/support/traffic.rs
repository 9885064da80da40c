//! Hand-written flow records, sent to the gateways over UDP.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use sodalis_generator::{
    AddressPlan, Clock, Exporter, FlowRecord, Format, SystemClock, UdpSink, get_member_name,
};
use sodalis_host::get_unix_millis;
use sodalis_protocol::ledger::EpochResult;

use super::{TestCluster, wait_until};

const SAMPLING_INTERVAL: u16 = 1000;
/// Records are sent this long after an epoch's start.
const SEND_OFFSET_MILLIS: u64 = 150;
const RESEND_INTERVAL: Duration = Duration::from_millis(200);
/// Markers are the /24s of 11.15.0.0/16.
const MARKER_OCTETS: [u8; 2] = [11, 15];

/// Returns `count` Telnet probes from `source` to distinct unused addresses.
pub fn create_probes(member_index: usize, source: &str, count: u16) -> Vec<FlowRecord> {
    let source: IpAddr = source.parse().unwrap();
    let addresses = AddressPlan::new(member_index);
    let create_probe = |index| {
        FlowRecord::new_tcp_syn(source, addresses.get_unused_address(source.is_ipv6(), index), 23)
    };
    (0..count).map(create_probe).collect()
}

/// Returns `packets` sampled packets of NTP amplification from `source` to one of the member's
/// servers. 100 of them in an epoch are a flood.
pub fn create_flood(member_index: usize, source: &str, packets: u32) -> Vec<FlowRecord> {
    let source: IpAddr = source.parse().unwrap();
    let victim = AddressPlan::new(member_index).get_server_address(source.is_ipv6(), 0);
    vec![FlowRecord { packets, ..FlowRecord::new_udp(source, victim, 123, 50_000) }]
}

impl TestCluster {
    /// Sends `records[i]` to the gateway of member `i`, and returns the result of an epoch that
    /// counted them all. There are at least three lists.
    ///
    /// A loaded machine can delay records or a submission, so each member's records lie between
    /// two markers, sources that exactly three members report. The epoch is repeated until it
    /// releases every marker. The returned result omits them.
    pub fn publish_records(&self, records: &[Vec<FlowRecord>]) -> EpochResult {
        let member_count = records.len();
        let create_markers = |member_index: usize, first_marker: usize| {
            (0..3).flat_map(move |offset| {
                let marker = (first_marker + (member_index + offset) % member_count) as u8;
                let source = Ipv4Addr::new(MARKER_OCTETS[0], MARKER_OCTETS[1], marker, 1);
                create_probes(member_index, &source.to_string(), 5)
            })
        };
        wait_until("an epoch counts all records", || {
            let mut result = self.run_epoch(|| {
                for (index, member_records) in records.iter().enumerate() {
                    let marked = create_markers(index, 0)
                        .chain(member_records.iter().copied())
                        .chain(create_markers(index, member_count));
                    self.send_records(&get_member_name(index), &marked.collect::<Vec<_>>());
                }
            });
            let is_marker = |source: &mut sodalis_sketch::Source| matches!(source.prefix.addr(), IpAddr::V4(address) if address.octets().starts_with(&MARKER_OCTETS));
            (result.sources.extract_if(.., is_marker).count() == 2 * member_count).then_some(result)
        })
    }

    /// Calls `send` early in an epoch, and returns that epoch's result. A loaded machine can delay
    /// records, so this is repeated until at least `source_count` sources are released.
    pub fn repeat_until_released(&self, source_count: usize, send: impl Fn()) -> EpochResult {
        wait_until(&format!("an epoch releases {source_count} sources"), || {
            Some(self.run_epoch(&send)).filter(|result| result.sources.len() >= source_count)
        })
    }

    fn run_epoch(&self, send: impl FnOnce()) -> EpochResult {
        let epoch = self.get_current_epoch() + 1;
        SystemClock.wait_until(self.consortium.get_start_millis(epoch) + SEND_OFFSET_MILLIS);
        send();
        self.wait_for_result(epoch)
    }

    /// Runs `task` while each named process receives its records many times an epoch.
    pub fn send_continuously<T: Send>(
        &self,
        records: &[(&str, Vec<FlowRecord>)],
        task: impl FnOnce() -> T + Send,
    ) -> T {
        std::thread::scope(|scope| {
            let task = scope.spawn(task);
            while !task.is_finished() {
                records.iter().for_each(|(name, records)| self.send_records(name, records));
                std::thread::sleep(RESEND_INTERVAL);
            }
            task.join().unwrap()
        })
    }

    /// Sends `records` as IPFIX to the gateway or collector `name`.
    pub fn send_records(&self, name: &str, records: &[FlowRecord]) {
        let sink = UdpSink::open_socket(self.get_process(name).flow_addr.unwrap()).unwrap();
        Exporter::new(sink, Format::Ipfix, SAMPLING_INTERVAL)
            .export_records(records, get_unix_millis())
            .unwrap();
    }
}
