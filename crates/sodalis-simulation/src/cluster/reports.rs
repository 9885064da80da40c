//! What each member reports, and the results that must follow from it.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use sodalis_gateway::ReportSource;
use sodalis_intake::ClosedEpoch;
use sodalis_mpc::merge_plaintext;
use sodalis_protocol::ledger::Manifest;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Epoch, Name};
use sodalis_sketch::{Attributes, Findings, Kind, Measure, Report, build_sketch, get_member_band};

use super::PlantedBug;

const IPV4_HOST_COUNT: u8 = 20;
const IPV6_HOST_COUNT: u16 = 2;

/// Returns the hosts that `member` reports, each in its own source prefix.
///
/// A member reports 40% of the epoch's hosts. Most hosts are then one vote away from the threshold,
/// so a lost, doubled or misplaced submission changes the result. Half of the IPv4 hosts recur in
/// every epoch, so a stale vote does too.
pub fn list_reported_hosts(member: &Name, epoch: Epoch) -> Vec<IpAddr> {
    let epoch_tag = epoch.0 as u8;
    let ipv4_hosts = (0..IPV4_HOST_COUNT)
        .map(|index| Ipv4Addr::new(11, index % 2 * epoch_tag % 16, index, 1).into());
    let ipv6_hosts = (0..IPV6_HOST_COUNT)
        .map(|index| Ipv6Addr::new(0x2a00, epoch_tag.into(), index, 0, 0, 0, 0, 0).into());
    let is_reported = |host: &IpAddr| {
        let mut hasher = DefaultHasher::new();
        (member, epoch, host).hash(&mut hasher);
        hasher.finish() % 100 < 40
    };
    ipv4_hosts.chain(ipv6_hosts).filter(is_reported).collect()
}

fn create_report(hosts: Vec<IpAddr>) -> Report {
    let attributes =
        Attributes::default().with_kind(Kind::Scan).with_measure(Measure::Packets, 1000);
    let mut report = Report::default();
    for host in hosts {
        report.add_host(host, 1, attributes);
    }
    report
}

/// Gives a gateway the hosts of its `member`, in place of an intake.
pub struct GeneratedReports {
    pub member: Name,
    pub bug: Option<PlantedBug>,
}

#[async_trait::async_trait]
impl ReportSource for GeneratedReports {
    async fn close_epoch(&self, epoch: Epoch) -> ClosedEpoch {
        let mut hosts = list_reported_hosts(&self.member, epoch);
        match self.bug {
            None => {}
            Some(PlantedBug::DoubleCount) => {
                hosts.extend(list_reported_hosts(&TestConsortium::get_member_name(1), epoch))
            }
            Some(PlantedBug::StaleVote) => {
                hosts.extend(list_reported_hosts(&self.member, Epoch(epoch.0 - 1)))
            }
            Some(PlantedBug::LostVote) => hosts.clear(),
        }
        create_report(hosts).into()
    }
}

/// Returns the hosts that at least `min_reporters` of `members` reported, without using the product's code.
pub fn list_expected_hosts<'a>(
    members: impl Iterator<Item = &'a Name>,
    epoch: Epoch,
    min_reporters: usize,
) -> BTreeSet<IpAddr> {
    let votes: Vec<_> = members.flat_map(|member| list_reported_hosts(member, epoch)).collect();
    let count_votes = |host: &IpAddr| votes.iter().filter(|vote| *vote == host).count();
    votes.iter().copied().filter(|host| count_votes(host) >= min_reporters).collect()
}

/// Returns the plaintext merge of the contributors' sketches.
pub fn compute_reference_findings(consortium: &Consortium, manifest: &Manifest) -> Findings {
    let configuration = consortium.get_configuration(manifest.epoch);
    let layout = configuration.create_layout(manifest.epoch);
    let sketches: Vec<_> = (manifest.contributors.keys())
        .map(|member| {
            build_sketch(&layout, &create_report(list_reported_hosts(member, manifest.epoch))).0
        })
        .collect();
    let mut findings = merge_plaintext(&layout, &sketches, configuration.min_reporters);
    let contributor_count = manifest.count_band_contributors(consortium);
    for source in &mut findings.sources {
        source.min_members = get_member_band(
            source.min_members.into(),
            contributor_count,
            configuration.min_reporters,
        );
    }
    findings
}
