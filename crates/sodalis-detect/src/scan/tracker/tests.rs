//! The work that precedes the close.

use std::net::Ipv4Addr;

use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::TCP;
use sodalis_protocol::DetectionSettings;

use super::*;
use crate::address::Ipv4;
use crate::{Counter, MemberPolicy};

/// Runs `epoch` with one probe from each of `sources`. Returns whether its votes were prepared.
fn run_epoch(
    tracker: &mut Tracker<Ipv4>,
    rules: &Rules,
    epoch: Epoch,
    sources: impl Iterator<Item = Ipv4Addr>,
) -> bool {
    let space = ["198.18.0.0/16".parse().unwrap()];
    let create_probe = |(index, source): (usize, Ipv4Addr)| FlowRecord {
        src_addr: source.into(),
        dst_addr: [198, 18, 0, index as u8].into(),
        protocol: Some(TCP),
        src_port: Some(40_000),
        dst_port: Some(23),
        tcp_flags: Some(0x02),
        packets: Some(1),
        ..FlowRecord::EMPTY
    };
    let mut counter = Counter::new(&space, &space);
    counter.add_records(&Vec::from_iter(sources.enumerate().map(create_probe)));
    tracker.add_counts(&counter.take_counts().ipv4, rules);
    tracker.prepare_close(epoch, rules);
    let is_prepared = tracker.open_epoch.scan_outcome.is_some();
    tracker.close_epoch(epoch, SpoofedFloods::default(), rules, &mut Output::default());
    is_prepared
}

#[test]
fn votes_are_prepared_once_a_spoofed_flood_has_ended() {
    let rules = Rules::new(&DetectionSettings::default(), &MemberPolicy::default(), 10);
    let (mut tracker, epoch) = (Tracker::new(&rules), Epoch(180_000_000));
    let scan = || std::iter::repeat_n(Ipv4Addr::new(11, 0, 0, 7), 10);
    assert!(run_epoch(&mut tracker, &rules, epoch, scan()));
    // An odd multiplier spreads the sources evenly over 45.0.0.0/8.
    let spoof_source =
        |index: u32| Ipv4Addr::from_bits(45 << 24 | index.wrapping_mul(0x9e37_79b1) >> 8);
    run_epoch(&mut tracker, &rules, epoch + 1, (0..200_000).map(spoof_source));
    run_epoch(&mut tracker, &rules, epoch + 2, scan());
    let is_prepared = (3..32).all(|index| run_epoch(&mut tracker, &rules, epoch + index, scan()));
    assert!(is_prepared, "no votes are prepared after the spoofed flood");
}
