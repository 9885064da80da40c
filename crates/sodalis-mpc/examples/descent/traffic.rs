//! Seeded synthetic reports: members of very different size, and sources of very different reach.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sodalis_sketch::{Attributes, FlagSet, Kind, Measure, Port, Protocol, Report};

pub struct Traffic {
    pub member_count: usize,
    /// Returns the size of the member at an index, among a number of members.
    pub get_member_size: fn(f64, f64) -> f64,
    /// Sources that many members may see. The one of rank `r` reaches a member of size `s` with
    /// probability `s * reach / r`.
    pub shared_source_count: usize,
    pub reach: f64,
    /// Sources that a member of size 1 sees, each drawn uniformly from all /24s.
    pub private_source_count: usize,
    /// Distinct /24s that every member reports with a weight from 5 to 8.
    pub outbreak_source_count: usize,
}

impl Traffic {
    /// From 10,000 to 50,000 /24s a member.
    pub fn create_typical(member_count: usize) -> Self {
        Self {
            member_count,
            get_member_size: |index, count| 0.4 * 5f64.powf(index / (count - 1.0)),
            shared_source_count: 100_000,
            reach: 6_000.0 / member_count as f64,
            // Keeps the number of chance triples small in a large consortium too.
            private_source_count: 1_000_000 / member_count.max(40),
            outbreak_source_count: 0,
        }
    }

    /// Returns the reports lazily; an outbreak's take 72 MB each.
    pub fn draw_reports(&self, seed: u64) -> impl Iterator<Item = Report> {
        let mut rng = StdRng::seed_from_u64(seed);
        let draw_source =
            |rank| if rank % 20 == 19 { draw_ipv6(&mut rng) } else { draw_ipv4(&mut rng) };
        let shared_sources: Vec<IpAddr> = (0..self.shared_source_count).map(draw_source).collect();
        let outbreak = rand::seq::index::sample(&mut rng, 224 << 16, self.outbreak_source_count);
        (0..self.member_count).map(move |member| {
            let size = (self.get_member_size)(member as f64, self.member_count as f64);
            let mut report = Report::default();
            for index in outbreak.iter() {
                let host = Ipv4Addr::from_bits(((index << 8) + index % 251) as u32);
                add_scanner(&mut report, host.into(), rng.random_range(5..9));
            }
            for (rank, &host) in shared_sources.iter().enumerate() {
                let expected_count = size * self.reach / (rank + 1) as f64;
                if rng.random::<f64>() < expected_count {
                    add_scanner(&mut report, host, 5 + (20.0 * expected_count) as u64);
                }
            }
            for _ in 0..(size * self.private_source_count as f64) as usize {
                add_scanner(&mut report, draw_ipv4(&mut rng), 5);
            }
            let ports =
                [22, 23, 80, 443, 445].map(|number| Port { protocol: Protocol::Tcp, number });
            report.activity.probed_ports = ports.map(|port| (port, 1)).into();
            report
        })
    }
}

fn draw_ipv4(rng: &mut StdRng) -> IpAddr {
    Ipv4Addr::from_bits(rng.random_range(0..224 << 24)).into()
}

fn draw_ipv6(rng: &mut StdRng) -> IpAddr {
    let slash_32 = 0x2a00_0000 + rng.random_range(0..500) * 2_003;
    Ipv6Addr::from_bits(slash_32 << 96 | rng.random::<u128>() >> 32).into()
}

fn add_scanner(report: &mut Report, host: IpAddr, probe_count: u64) {
    let attributes = Attributes::default()
        .with_kind(Kind::Scan)
        .with_services(FlagSet::from_bits(2))
        .with_measure(Measure::Packets, 1_000 * probe_count)
        .with_measure(Measure::Destinations, probe_count)
        .with_measure(Measure::Ports, 1);
    report.add_host(host, probe_count, attributes);
}
