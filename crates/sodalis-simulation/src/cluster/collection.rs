//! A member's collector process and intake. Only the UDP listener is simulated.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use sodalis_collector::{Assignment, CountSink, Uplink};
use sodalis_detect::{Counts, MemberSettings};
use sodalis_flow::FlowRecord;
use sodalis_gateway::Gateway;
use sodalis_intake::{Intake, IntakeParameters};
use sodalis_ledger::VersionStore;
use sodalis_net::Peer;
use sodalis_protocol::{Epoch, Name, Party};
use tokio::time::sleep;

use super::reports::list_reported_hosts;
use crate::world::{Process, World};

const LISTENER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 2055);
/// When records arrive, after the start of their epoch. Each time brings half of the hosts.
const ARRIVAL_OFFSETS_MS: [u64; 2] = [3_000, 9_700];
const POLL_INTERVAL_MS: u64 = 100;

pub async fn run_collector(process: Arc<Process>, member: Name) {
    let (uplink, client) =
        (Uplink::new(process.clone(), Default::default()), process.create_client());
    let gateway =
        Peer { address: World::get_address(&member), party: Party::Member(member.clone()) };
    process.set_ready(true);
    tokio::join!(
        uplink.send_counts(&client, &gateway),
        receive_records(&process, &member, &uplink)
    );
}

/// Records wait in the socket during a pause, and are lost while there is no process or assignment.
async fn receive_records(process: &Process, member: &Name, uplink: &Uplink) {
    let world = &process.machine.world;
    let (mut read_millis, mut watermark) = (world.get_unix_millis(), None);
    loop {
        process.machine.wait_until_resumed().await;
        let unread_millis = read_millis..world.get_unix_millis();
        read_millis = unread_millis.end;
        let mut sleep_ms = POLL_INTERVAL_MS;
        if let Some((assignment, clock_millis)) = uplink.get_assignment() {
            let timing = assignment.timing;
            let [first, last] =
                [unread_millis.start, read_millis].map(|it| timing.get_epoch_at(it).0);
            for epoch in (first..=last).map(Epoch) {
                for (index, offset_ms) in ARRIVAL_OFFSETS_MS.into_iter().enumerate() {
                    let arrival_millis = timing.get_start_millis(epoch) + offset_ms;
                    if unread_millis.contains(&arrival_millis) {
                        let hosts = list_reported_hosts(member, epoch).into_iter().skip(index);
                        let counts =
                            count_probes(&assignment, hosts.step_by(ARRIVAL_OFFSETS_MS.len()));
                        let age_ms = read_millis - arrival_millis;
                        uplink.push_counts(timing.get_epoch_at(clock_millis - age_ms), counts);
                    }
                }
            }
            let epoch = timing.get_epoch_at(clock_millis);
            if watermark.replace(epoch) != Some(epoch) {
                uplink.advance_watermark(LISTENER, epoch);
            }
            sleep_ms = sleep_ms.min(timing.get_close_millis(epoch) - clock_millis);
        }
        sleep(Duration::from_millis(sleep_ms)).await;
    }
}

/// Each host probes ten unused addresses.
fn count_probes(assignment: &Assignment, hosts: impl Iterator<Item = IpAddr>) -> Counts {
    let mut counter = assignment.create_counter();
    for host in hosts {
        let targets = assignment.unused_space[usize::from(host.is_ipv6())].hosts().skip(1).take(10);
        counter.add_records(&Vec::from_iter(targets.map(|target| FlowRecord {
            src_addr: host,
            dst_addr: target,
            protocol: Some(6),
            src_port: Some(50_000),
            dst_port: Some(23),
            tcp_flags: Some(2),
            packets: Some(1),
            ..FlowRecord::EMPTY
        })));
    }
    counter.take_counts()
}

pub async fn start_intake(
    process: &Arc<Process>,
    versions: &VersionStore,
    gateway: &Gateway,
) -> Intake {
    let parse_prefixes =
        |texts: [&str; 2]| texts.map(|it| it.parse().expect("the prefix is valid")).into();
    let mut router = process.create_router();
    let parameters = IntakeParameters {
        host: process.clone(),
        consortium: versions.watch_consortium(),
        member: MemberSettings {
            address_space: parse_prefixes(["10.0.0.0/16", "2001:db8::/32"]),
            unused_space: parse_prefixes(["10.0.128.0/17", "2001:db8:8000::/33"]),
            ..MemberSettings::default()
        },
        clock: gateway.create_intake_clock(),
    };
    let intake =
        Intake::start_with_parameters(parameters, &mut router).expect("the settings are valid");
    intake.restore_window().await;
    intake.restore_collectors().await;
    process.serve_requests(router);
    intake
}
