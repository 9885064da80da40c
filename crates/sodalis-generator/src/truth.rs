//! The ground truth: the default detection and release rules, applied to the traffic model.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use rayon::prelude::*;

use crate::member::Member;
use crate::scenario::Reach;
use crate::site::{
    Behavior, FIRST_RANGE_PORT, MAX_HOST_COUNT, Observation, SECOND_TARGET, Site, Target, Vector,
};
use crate::traffic::{
    FLOOD_MIN_PACKETS, FLOOD_MIN_SOURCE_PACKETS_PER_SECOND, Population, SCAN_MIN_PROBES,
    SCAN_MIN_SERVICE_ADDRESSES, SCAN_MIN_TARGETS, SCAN_WINDOW_SECONDS,
};
use crate::{Activity, Findings, Flood, Source, Traffic};

/// An epoch with fewer contributors is withheld, and so is one with fewer than `min_reporters`.
const MIN_CONTRIBUTORS: usize = 5;
const MAX_SPREAD_LEVEL: u64 = 16;
const MAX_PACKET_LEVEL: u64 = 100_000_000;
const _: () = assert!(SCAN_MIN_TARGETS >= SCAN_MIN_PROBES, "enough targets imply enough probes");

/// One member's report of a site.
struct Report<'a> {
    member: &'a Member,
    observation: Observation,
}

/// One site in one epoch.
struct SiteEpoch<'a> {
    traffic: &'a Traffic,
    population: &'a Population,
    rank: u32,
    epoch: u64,
}

impl Traffic {
    /// Returns the number of contributors from which an epoch is published.
    pub fn get_min_contributors(&self) -> usize {
        MIN_CONTRIBUTORS.max(self.min_reporters + 1)
    }

    /// Returns what `epoch` releases if exactly the members at the indices `contributors`
    /// contribute, and each has received all of its traffic since `first_epoch`.
    pub fn compute_findings(&self, epoch: u64, contributors: &[usize]) -> Findings {
        if contributors.len() < self.get_min_contributors() || epoch < self.parameters.first_epoch {
            return Findings::default();
        }
        let members: Vec<&Member> =
            contributors.iter().map(|&index| &self.members[index]).collect();
        let is_releasable = |population: &&Population| {
            let cohort = population.cohort;
            !matches!(cohort.reach, Reach::Member(_))
                && !matches!(cohort.behavior, Behavior::BackscatterVictim | Behavior::ContentServer)
        };
        let members = &members;
        let (mut sources, intermediate_prefixes): (Vec<Source>, Vec<Vec<IpNet>>) =
            (self.populations.par_iter())
                .filter(is_releasable)
                .flat_map(|population| {
                    (0..population.cohort.site_count).into_par_iter().filter_map(move |rank| {
                        SiteEpoch { traffic: self, population, rank, epoch }.release_site(members)
                    })
                })
                .unzip();
        sources.par_sort_unstable_by_key(|source| source.prefix);
        let mut intermediate_prefixes = intermediate_prefixes.concat();
        intermediate_prefixes.par_sort_unstable();
        Findings { sources, intermediate_prefixes, activity: self.compute_activity(epoch, members) }
    }

    fn compute_activity(&self, epoch: u64, members: &[&Member]) -> Activity {
        let port_sets: Vec<_> =
            members.par_iter().map(|member| self.list_probed_ports(member, epoch)).collect();
        let mut vote_counts = BTreeMap::<_, usize>::new();
        for port in port_sets.into_iter().flatten() {
            *vote_counts.entry(port).or_default() += 1;
        }
        vote_counts.retain(|_, vote_count| *vote_count >= self.min_reporters);
        let is_released = |&vector: &Vector| {
            has_quorum(members, self.min_reporters, |member| {
                (self.list_flood_window(epoch).filter_map(|it| self.find_flood_epoch(member, it)))
                    .any(|flood_epoch| self.is_under_attack(member, vector, flood_epoch))
            })
        };
        Activity {
            probed_ports: vote_counts
                .into_keys()
                .map(|(protocol, port)| format!("{protocol}/{port}"))
                .collect(),
            reflection_ports: Vector::ALL
                .into_iter()
                .filter(is_released)
                .filter_map(Vector::get_reflection_port)
                .collect(),
            floods: Vector::ALL
                .into_iter()
                .filter(is_released)
                .map(|vector| Flood { vector: vector.get_name().into() })
                .collect(),
        }
    }

    /// Returns the ports that the scan sources which `member` reports have probed in `epoch`.
    fn list_probed_ports(&self, member: &Member, epoch: u64) -> BTreeSet<(&'static str, u16)> {
        let mut ports = BTreeSet::new();
        for population in &self.populations {
            let max_site_count = match (population.cohort.behavior, population.cohort.reach) {
                (_, Reach::Member(index)) if index != member.index => continue,
                // All bots probe the same port.
                (Behavior::Bot, _) => 1,
                (Behavior::Scanner | Behavior::SlowScanner, _) => usize::MAX,
                _ => continue,
            };
            let reports = (0..population.cohort.site_count).filter_map(|rank| {
                Some((
                    rank,
                    SiteEpoch { traffic: self, population, rank, epoch }.find_report(member)?,
                ))
            });
            for (rank, Report { observation, .. }) in reports.take(max_site_count) {
                let second_target = observation.has_second_target.then_some(SECOND_TARGET);
                for target in
                    second_target.into_iter().chain([self.get_site(population, rank).get_target()])
                {
                    let (protocol, first_port, port_count) = match target {
                        Target::Tcp { port, .. } => ("tcp", port, 1),
                        Target::Udp { port, .. } => ("udp", port, 1),
                        Target::PortRange => {
                            ("tcp", FIRST_RANGE_PORT, observation.get_packet_count() as u16)
                        }
                        Target::Echo => continue,
                    };
                    ports
                        .extend((first_port..first_port + port_count).map(|port| (protocol, port)));
                }
            }
        }
        ports
    }
}

impl SiteEpoch<'_> {
    /// Returns the source and its intermediate prefixes, if enough `members` report the site.
    fn release_site(&self, members: &[&Member]) -> Option<(Source, Vec<IpNet>)> {
        let reports: Vec<Report> =
            members.iter().filter_map(|member| self.find_report(member)).collect();
        if reports.len() < self.traffic.min_reporters {
            return None;
        }
        let site = self.traffic.get_site(self.population, self.rank);
        let (ancestor_lengths, subnet_length, host_length): (&[u8], _, _) =
            if self.population.cohort.is_ipv6 { (&[24, 32, 40], 56, 64) } else { (&[], 28, 32) };
        let mut intermediate_prefixes = self.release_children(&site, &reports, subnet_length);
        let get_ancestor = |&length: &u8| IpNet::new_assert(site.prefix.addr(), length).trunc();
        intermediate_prefixes.extend(ancestor_lengths.iter().map(get_ancestor));
        let hosts = self.release_children(&site, &reports, host_length);
        let source =
            create_source(&site, &reports, hosts, members.len(), self.traffic.min_reporters);
        Some((source, intermediate_prefixes))
    }

    #[inline]
    fn find_report<'a>(&self, member: &'a Member) -> Option<Report<'a>> {
        if let Behavior::Flooder(_) = self.population.cohort.behavior {
            // A held vote has the attributes of the last epoch that met the rule.
            let observe = |epoch| self.find_flood_observation(member, epoch);
            let observation =
                self.traffic.list_flood_window(self.epoch).find_map(observe).or_else(|| {
                    let last =
                        self.traffic.list_extended_hold(member, self.epoch).find_map(observe);
                    last.filter(|_| self.has_extended_vote(member, self.epoch))
                })?;
            return Some(Report { member, observation });
        }
        let observation =
            self.traffic.observe_site(self.population, self.rank, member, self.epoch)?;
        Some(Report { member, observation })
            .filter(|report| self.is_reported(report, [true; MAX_HOST_COUNT]))
    }

    /// Returns whether `member` still holds a vote in `epoch` that was new before the flood window.
    fn has_extended_vote(&self, member: &Member, epoch: u64) -> bool {
        let has_vote = |&epoch: &u64| self.find_flood_observation(member, epoch).is_some();
        self.traffic.list_extended_hold(member, epoch).filter(has_vote).any(|epoch| {
            !self.traffic.list_flood_window(epoch).skip(1).any(|it| has_vote(&it))
                && !self.has_extended_vote(member, epoch)
        })
    }

    /// Returns what `member` observes of the site in `epoch`, if its flood window meets the rule then.
    fn find_flood_observation(&self, member: &Member, epoch: u64) -> Option<Observation> {
        let observe = |epoch| self.traffic.observe_site(self.population, self.rank, member, epoch);
        let observation = observe(epoch)?;
        let (mut sample_count, mut first_epoch) = (0, epoch);
        for epoch in self.traffic.list_flood_window(epoch) {
            if let Some(observation) = observe(epoch) {
                sample_count +=
                    u64::from(observation.packet_counts[0]) * member.active_timeout_epochs;
                first_epoch = epoch;
            }
        }
        let seconds = (epoch - first_epoch + member.active_timeout_epochs)
            * u64::from(self.traffic.parameters.epoch_seconds);
        let rate = sample_count * u64::from(member.sampling_interval) / seconds;
        (sample_count >= FLOOD_MIN_PACKETS.into()
            && rate >= FLOOD_MIN_SOURCE_PACKETS_PER_SECOND.into())
        .then_some(observation)
    }

    /// Returns the released prefixes of `length` bits inside `site`, in ascending order.
    fn release_children(&self, site: &Site, reports: &[Report], length: u8) -> Vec<IpNet> {
        let prefixes: [IpNet; MAX_HOST_COUNT] =
            std::array::from_fn(|index| IpNet::new_assert(site.get_host(index), length).trunc());
        let is_released = |child: &IpNet| {
            let host_mask = prefixes.map(|prefix| prefix == *child);
            has_quorum(reports, self.traffic.min_reporters, |report| {
                self.is_reported(report, host_mask)
            })
        };
        BTreeSet::from(prefixes).into_iter().filter(is_released).collect()
    }

    /// Applies the scan or the flood rule to the prefix that holds the hosts in `host_mask`.
    fn is_reported(&self, report: &Report, host_mask: [bool; MAX_HOST_COUNT]) -> bool {
        if let Behavior::Flooder(_) = self.population.cohort.behavior {
            return host_mask[0];
        }
        let scans_service =
            |index: usize| host_mask[index] && self.is_service_scanner(report, index);
        self.has_targets(report, host_mask)
            || self.traffic.get_site(self.population, self.rank).has_service_port()
                && (0..MAX_HOST_COUNT).any(scans_service)
    }

    /// Returns whether the host at `index` has a probe in this epoch, and enough in the window, none of which
    /// repeats a target. Only hosts above the ordinary threshold use a second port.
    fn is_service_scanner(&self, report: &Report, index: usize) -> bool {
        let parameters = &self.traffic.parameters;
        if report.observation.packet_counts[index] == 0 {
            return false;
        }
        let window_epochs = SCAN_WINDOW_SECONDS.div_ceil(parameters.epoch_seconds);
        let epochs = (parameters.first_epoch..=self.epoch).rev().take(window_epochs as usize);
        let targets = epochs
            .filter_map(|epoch| {
                self.traffic.observe_site(self.population, self.rank, report.member, epoch)
            })
            .map(|observation| {
                observation.list_targets(std::array::from_fn(|other| other == index))
            })
            .try_fold(0, |all, targets| (all & targets == 0).then_some(all | targets));
        targets.is_some_and(|targets| targets.count_ones() >= SCAN_MIN_SERVICE_ADDRESSES)
    }

    /// Returns whether the hosts in `host_mask` have a target in this epoch, and enough in the window.
    fn has_targets(&self, report: &Report, host_mask: [bool; MAX_HOST_COUNT]) -> bool {
        let parameters = &self.traffic.parameters;
        let window_epochs = SCAN_WINDOW_SECONDS.div_ceil(parameters.epoch_seconds);
        let mut earlier_epochs =
            (parameters.first_epoch..self.epoch).rev().take(window_epochs as usize - 1);
        let mut targets = report.observation.list_targets(host_mask);
        while (1..SCAN_MIN_TARGETS).contains(&targets.count_ones())
            && let Some(epoch) = earlier_epochs.next()
        {
            let observation =
                self.traffic.observe_site(self.population, self.rank, report.member, epoch);
            targets |= observation.map_or(0, |observation| observation.list_targets(host_mask));
        }
        targets.count_ones() >= SCAN_MIN_TARGETS
    }
}

fn has_quorum<T>(voters: &[T], min_reporters: usize, is_vote: impl Fn(&T) -> bool) -> bool {
    voters.iter().filter(|voter| is_vote(voter)).nth(min_reporters - 1).is_some()
}

/// Returns the highest power of `base`, up to `maximum`, that enough `reports` reach, or 0.
fn get_level(
    reports: &[Report],
    min_reporters: usize,
    base: u64,
    maximum: u64,
    get_value: impl Fn(&Report) -> u64,
) -> u64 {
    std::iter::successors(Some(1), |level| Some(level * base))
        .take_while(|&level| {
            level <= maximum
                && has_quorum(reports, min_reporters, |report| get_value(report) >= level)
        })
        .last()
        .unwrap_or(0)
}

fn get_band(reporter_count: usize, contributor_count: usize, min_reporters: usize) -> usize {
    let upper_bands = std::iter::successors(Some(5), |band| Some(band * 2));
    let limit = reporter_count.min(contributor_count / 2);
    upper_bands.take_while(|&band| band <= limit).fold(min_reporters, usize::max)
}

fn create_source(
    site: &Site,
    reports: &[Report],
    hosts: Vec<IpNet>,
    contributor_count: usize,
    min_reporters: usize,
) -> Source {
    let count_packets = |report: &Report| u64::from(report.observation.get_packet_count());
    let get_spread_level = |get_value: &dyn Fn(&Report) -> u64| {
        get_level(reports, min_reporters, 2, MAX_SPREAD_LEVEL, get_value)
    };
    let role = match site.behavior {
        Behavior::Flooder(vector) if vector.is_direct() => "flooder",
        Behavior::Flooder(_) => "reflector",
        _ => "scanner",
    };
    let mut source = Source {
        host_roles: vec![[role.into()].into(); hosts.len()],
        prefix: site.prefix,
        min_members: get_band(reports.len(), contributor_count, min_reporters),
        hosts,
        min_packets: get_level(reports, min_reporters, 10, MAX_PACKET_LEVEL, |report| {
            count_packets(report) * u64::from(report.member.sampling_interval)
        }),
        ..Source::default()
    };
    if let Behavior::Flooder(vector) = site.behavior {
        source.kinds.insert("flood".into());
        source.vectors.insert(vector.get_name().into());
        source.min_destinations = 1;
        source.min_ports = u64::from(!matches!(vector, Vector::Icmp | Vector::Fragment));
        source.min_flooded_destinations = 1;
        return source;
    }
    let target = site.get_target();
    source.kinds.insert("scan".into());
    source.services.insert(get_service(target).into());
    if has_quorum(reports, min_reporters, |report| report.observation.has_second_target) {
        source.services.insert(get_service(SECOND_TARGET).into());
    }
    (source.min_destinations, source.min_ports) = if target == Target::PortRange {
        (1, get_spread_level(&count_packets))
    } else {
        let count_ports = |report: &Report| {
            u64::from(target != Target::Echo) + u64::from(report.observation.has_second_target)
        };
        (get_spread_level(&count_packets), get_spread_level(&count_ports))
    };
    source
}

fn get_service(target: Target) -> &'static str {
    match target {
        Target::Tcp { service, .. } | Target::Udp { service, .. } => service,
        Target::Echo => "icmp",
        Target::PortRange => "other",
    }
}
