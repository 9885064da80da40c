//! What each member reports, and the results that must follow from it.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use sodalis_collector::intake::ClosedEpoch;
use sodalis_gateway::ReportSource;
use sodalis_mpc::merge_plaintext;
use sodalis_protocol::ledger::Manifest;
use sodalis_protocol::{Consortium, Epoch, Name};
use sodalis_sketch::{Attributes, Findings, Kind, Measure, Report, build_sketch};

const IPV4_HOST_COUNT: u8 = 20;
const IPV6_HOST_COUNT: u16 = 2;

/// Returns the hosts that `member` reports, each in its own source prefix.
///
/// A member reports 40% of the epoch's hosts. Most hosts are then one vote away from the threshold,
/// so a lost, doubled or misplaced submission changes the result.
pub fn list_reported_hosts(member: &Name, epoch: Epoch) -> Vec<IpAddr> {
    let epoch_tag = epoch.0 as u8;
    let ipv4_hosts = (0..IPV4_HOST_COUNT)
        .map(|index| Ipv4Addr::new(11, epoch_tag % 16, index, epoch_tag).into());
    let ipv6_hosts = (0..IPV6_HOST_COUNT)
        .map(|index| Ipv6Addr::new(0x2a00, epoch_tag.into(), index, 0, 0, 0, 0, 0).into());
    let is_reported = |host: &IpAddr| {
        let mut hasher = DefaultHasher::new();
        (member, epoch, host).hash(&mut hasher);
        hasher.finish() % 100 < 40
    };
    ipv4_hosts.chain(ipv6_hosts).filter(is_reported).collect()
}

fn create_report(members: &[Name], epoch: Epoch) -> Report {
    let attributes =
        Attributes::default().with_kind(Kind::Scan).with_measure(Measure::Packets, 1000);
    let mut report = Report::default();
    for host in members.iter().flat_map(|member| list_reported_hosts(member, epoch)) {
        report.add_host(host, 1, attributes);
    }
    report
}

/// Reports the hosts of these members; an honest gateway has only its own.
pub struct GeneratedReports(pub Vec<Name>);

#[async_trait::async_trait]
impl ReportSource for GeneratedReports {
    async fn close_epoch(&self, epoch: Epoch) -> ClosedEpoch {
        create_report(&self.0, epoch).into()
    }
}

/// Returns the hosts that at least 3 contributors reported, without using the product's code.
pub fn list_expected_hosts(manifest: &Manifest) -> BTreeSet<IpAddr> {
    let members = manifest.contributors.keys();
    let votes: Vec<_> =
        members.flat_map(|member| list_reported_hosts(member, manifest.epoch)).collect();
    let count_votes = |host: &IpAddr| votes.iter().filter(|vote| *vote == host).count();
    votes.iter().copied().filter(|host| count_votes(host) >= 3).collect()
}

/// Returns the plaintext merge of the contributors' sketches.
pub fn compute_reference_findings(consortium: &Consortium, manifest: &Manifest) -> Findings {
    let configuration = consortium.get_configuration(manifest.epoch);
    let layout = configuration.create_layout(manifest.epoch);
    let sketches: Vec<_> = (manifest.contributors.keys())
        .map(|member| {
            build_sketch(&layout, &create_report(std::slice::from_ref(member), manifest.epoch)).0
        })
        .collect();
    merge_plaintext(&layout, &sketches, configuration.min_reporters)
}
