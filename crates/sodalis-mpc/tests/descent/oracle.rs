//! The expected findings, computed from reports without a sketch, a circuit or a capacity.

use std::collections::{BTreeMap, BTreeSet};

use sodalis_sketch::{
    Activity, Attributes, Findings, Flag, FlagSet, Flood, Kind, Level, Measure, Prefix, Report,
    Role, Source, Vector,
};

/// Returns the votes of `report` whose ancestors all have votes too.
fn list_effective_votes(report: &Report) -> BTreeMap<Prefix, Attributes> {
    let mut votes = BTreeMap::new();
    for level in Level::ALL {
        for vote in report.get_votes(level) {
            let prefix = Prefix { level, index: vote.index };
            if level
                .get_parent()
                .is_none_or(|parent| votes.contains_key(&prefix.get_ancestor(parent)))
            {
                *votes.entry(prefix).or_default() |= vote.attributes;
            }
        }
    }
    votes
}

/// Returns the highest of `levels` that `quorum` of `values` reach, or 0.
fn find_level(values: impl Iterator<Item = u64> + Clone, levels: &[u64], quorum: usize) -> u64 {
    let is_reached = |level: &u64| values.clone().filter(|value| value >= level).count() >= quorum;
    levels.iter().copied().rfind(is_reached).unwrap_or(0)
}

fn find_flags<F: Flag>(
    sets: impl Iterator<Item = FlagSet<F>> + Clone,
    quorum: usize,
) -> FlagSet<F> {
    let is_reached =
        |flag: &F| sets.clone().filter(|set| set.contains_flag(*flag)).count() >= quorum;
    F::ALL.iter().copied().filter(is_reached).collect()
}

fn list_roles(vote: &Attributes) -> FlagSet<Role> {
    let scanner = vote.get_kinds().contains_flag(Kind::Scan).then_some(Role::Scanner);
    let slow_scanner = vote.get_kinds().contains_flag(Kind::SlowScan).then_some(Role::SlowScanner);
    vote.get_vectors()
        .iter_flags()
        .map(Vector::get_role)
        .chain(scanner)
        .chain(slow_scanner)
        .collect()
}

pub fn compute_findings(reports: &[Report], quorum: usize) -> Findings {
    let mut tallies: BTreeMap<Prefix, Vec<Attributes>> = BTreeMap::new();
    for (prefix, attributes) in reports.iter().flat_map(list_effective_votes) {
        tallies.entry(prefix).or_default().push(attributes);
    }
    tallies.retain(|_, votes| votes.len() >= quorum);

    let mut sources = BTreeMap::new();
    let mut intermediate_prefixes = BTreeSet::new();
    for (prefix, votes) in &tallies {
        let network = prefix.to_network();
        if prefix.level.is_source() {
            let find_measure = |measure: Measure| {
                let values = votes.iter().map(|vote| vote.get_measure(measure));
                find_level(values, measure.get_thresholds(), quorum)
            };
            let is_band = |band: &usize| *band <= votes.len() && 2 * band <= reports.len();
            let band = [5, 10, 20, 40, 80, 160, 320].into_iter().rfind(is_band).unwrap_or(0);
            let kinds = find_flags(votes.iter().map(|vote| vote.get_kinds()), quorum);
            // Only the role of a host adds this kind.
            let kinds = FlagSet::from_iter(kinds.iter_flags().filter(|&it| it != Kind::SlowScan));
            let list_details = |kind| votes.iter().filter(move |_| kinds.contains_flag(kind));
            let source = Source {
                prefix: network,
                min_members: band.max(quorum) as u16,
                kinds,
                hosts: Vec::new(),
                host_roles: Vec::new(),
                services: find_flags(
                    list_details(Kind::Scan).map(|vote| vote.get_services()),
                    quorum,
                ),
                vectors: find_flags(
                    list_details(Kind::Flood).map(|vote| vote.get_vectors()),
                    quorum,
                ),
                min_packets: find_measure(Measure::Packets).max(1),
                min_destinations: find_measure(Measure::Destinations).max(1),
                min_ports: find_measure(Measure::Ports),
                min_flooded_destinations: find_measure(Measure::FloodedDestinations),
            };
            sources.insert(network, source);
        } else if prefix.level.is_host() {
            let (_, source) = sources.range_mut(..network).next_back().unwrap();
            source.add_host(network, find_flags(votes.iter().map(list_roles), quorum));
        } else {
            intermediate_prefixes.insert(network);
        }
    }
    let activity = compute_activity(reports, quorum);
    Findings {
        sources: sources.into_values().collect(),
        intermediate_prefixes: intermediate_prefixes.into_iter().collect(),
        truncated: activity.incomplete_reports,
        activity,
        ..Findings::default()
    }
}

fn compute_activity(reports: &[Report], quorum: usize) -> Activity {
    let votes = reports.iter().map(|report| &report.activity);
    let mut reporters: BTreeMap<_, BTreeSet<usize>> = BTreeMap::new();
    for (member, activity) in votes.clone().enumerate() {
        for &(port, _) in &activity.probed_ports {
            reporters.entry(port).or_default().insert(member);
        }
    }
    reporters.retain(|_, members| members.len() >= quorum);
    let find_flood = |&vector: &Vector| {
        let rates = votes.clone().filter_map(|activity| activity.flood_rates.get(&vector).copied());
        let levels = [1, 100_000, 1_000_000, 10_000_000, 100_000_000];
        let rate = find_level(rates, &levels, quorum);
        (rate > 0).then_some(Flood { vector, min_packets_per_second: rate })
    };
    let destination_counts = votes.clone().map(|activity| activity.flooded_destination_count);
    let port_counts = votes.clone().map(|activity| activity.probed_port_count);
    let address_counts = votes.clone().map(|activity| activity.probed_address_count);
    let mut reflection_ports =
        BTreeSet::from_iter(votes.clone().flat_map(|activity| activity.reflection_ports.clone()));
    reflection_ports.retain(|port| {
        votes.clone().filter(|activity| activity.reflection_ports.contains(port)).count() >= quorum
    });
    Activity {
        reflection_ports: reflection_ports.into_iter().collect(),
        probed_ports: reporters.into_keys().collect(),
        floods: Vector::ALL.iter().filter_map(find_flood).collect(),
        spoofed_floods: find_flags(votes.clone().map(|activity| activity.spoofed_floods), quorum),
        min_flooded_destinations: find_level(destination_counts, &[1, 4, 16, 64], quorum),
        min_probed_ports: find_level(port_counts, &[1, 16, 256, 4096, 65_536], quorum),
        min_probed_addresses: find_level(address_counts, &[1, 4, 16], quorum),
        incomplete_reports: votes.filter(|activity| activity.is_incomplete).count() >= quorum,
    }
}
