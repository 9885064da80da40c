//! Senders of each flood vector, and a member with two used /16s.

use std::net::IpAddr;

use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::{Level, Report, Vector};

use crate::traffic::*;

/// The default flood window, for which a vote is held.
pub const WINDOW_EPOCHS: u32 = 6;

pub fn create_member() -> Member {
    let mut settings = create_settings();
    settings.address_space.push(parse_prefix("198.19.0.0/16"));
    Member::new(&DetectionSettings::default(), &settings)
}

/// Replaces `member`, from [`create_member`], by one that restores its window `skipped_count` epochs later.
pub fn restart_member(member: &mut Member, skipped_count: u64) {
    let saved = postcard::to_stdvec(&member.detector.save_window()).unwrap();
    *member = Member { epoch: member.epoch + skipped_count, ..create_member() };
    member.detector.restore_window(postcard::from_bytes(&saved).unwrap()).unwrap();
}

/// Returns one epoch of `packets_per_second`, as one record that is sampled at 1 in 1,000.
pub fn create_traffic(
    vector: Vector,
    source: IpAddr,
    destination: IpAddr,
    packets_per_second: u64,
) -> FlowRecord {
    let packets = packets_per_second / 100;
    let udp = create_udp(source, destination, (40_000, 27_015), packets, 550);
    let tcp = FlowRecord { packets: Some(packets), ..create_syn(source, destination, 443) };
    match vector {
        Vector::Syn => tcp,
        Vector::SynAck => FlowRecord { tcp_flags: Some(SYN | ACK), src_port: Some(443), ..tcp },
        Vector::AckRst => FlowRecord { tcp_flags: Some(ACK), ..tcp },
        Vector::Gre => FlowRecord { protocol: Some(47), ..udp },
        Vector::Dns => FlowRecord { src_port: Some(53), ..udp },
        Vector::Udp => udp,
        _ => panic!("no traffic for {vector}"),
    }
}

/// Returns `count` senders in `first_byte`.0.0.0/8, each of `packets_per_second` to 198.18.1.1.
pub fn create_senders(
    vector: Vector,
    first_byte: u8,
    count: u8,
    packets_per_second: u64,
) -> Vec<FlowRecord> {
    let sources = (0..count).map(|index| IpAddr::from([first_byte, index, 0, 7]));
    let destination = [198, 18, 1, 1].into();
    sources.map(|source| create_traffic(vector, source, destination, packets_per_second)).collect()
}

pub fn create_server_data() -> FlowRecord {
    let server = create_syn(parse_address("11.0.0.1"), parse_address("198.18.0.1"), 50_000);
    FlowRecord { src_port: Some(443), tcp_flags: Some(ACK | PSH), ..server }
}

/// Adds `records` from another exporter than that of [`run_records`].
pub fn add_separate_records(member: &mut Member, records: impl IntoIterator<Item = FlowRecord>) {
    member.counter.set_exporter(parse_address("10.0.0.9"));
    member.add_records(records);
    member.counter.set_exporter(parse_address("0.0.0.0"));
}

/// Runs an epoch of `records` and one record of server data, which keeps the feed from being silent.
pub fn run_records(member: &mut Member, records: impl IntoIterator<Item = FlowRecord>) -> Report {
    member.add_records([create_server_data()]);
    member.run_epoch(records).report
}

pub fn run_idle_epochs(member: &mut Member, epoch_count: u32) {
    (0..epoch_count).for_each(|_| _ = run_records(member, []));
}

/// Returns the IPv4 hosts that `report` votes for.
pub fn list_hosts(report: &Report) -> Vec<String> {
    let hosts = list_votes(report).into_iter().filter(|prefix| prefix.level == Level::V4Slash32);
    hosts.map(|prefix| prefix.to_network().addr().to_string()).collect()
}

/// Returns a member whose warm-up has ended.
pub fn create_idle_member() -> Member {
    let mut member = create_member();
    run_idle_epochs(&mut member, 4);
    member
}
