//! Which hosts of a source are slow scanners, given its probes since its previous turn.
//!
//! Over an hour or a day, a client tries more stale addresses than within the scan window. However, it
//! returns to them, and a scanner moves on.

use sodalis_flow::protocol::{TCP, UDP};
use sodalis_protocol::Epoch;
use sodalis_sketch::{Attributes, Kind, Prefix};

use super::log::Entry;
use crate::address::AddressFamily;
use crate::count::classify::{get_service, is_peer_to_peer_port};
use crate::report::evidence::SourceEvidence;
use crate::report::output::{Output, PrefixVote};
use crate::scan::noise::compute_poisson_quantile;
use crate::scan::row::{COUNT_SCALE, SaturatingSet};
use crate::scan::targets::{Target, TargetSet};
use crate::scan::unused_space::service_scan::is_rarely_dialed_service;
use crate::settings::Rules;

/// A later probe of the same target is a retry. An earlier one may be a retransmission, or the record of a
/// second router with an active timeout of 60 s.
const MIN_RETRY_SECONDS: u32 = 90;
/// The retries that make a host a client. A scanner's random targets can give it one.
pub const MIN_RETRY_COUNT: usize = 2;
/// The probability that spoofed probes give a host its vote. At 400 members, at most one window in 1,000
/// then publishes a false host.
const FALSE_VOTE_PROBABILITY: f64 = 3e-7;

/// Returns the epochs after which a probe of the same target is a retry.
pub fn get_retry_delay(rules: &Rules) -> u32 {
    MIN_RETRY_SECONDS.div_ceil(rules.epoch_seconds).min(rules.window_epochs)
}

/// An entry and its epoch.
pub type Probe<F> = (Entry<F>, Epoch);

/// Votes for the slow scanners among the `probes` of one source, which are sorted by host and then by epoch.
pub fn vote_on_source<F: AddressFamily>(probes: &[Probe<F>], rules: &Rules, output: &mut Output) {
    let hosts = probes.chunk_by(|a, b| a.0.get_host() == b.0.get_host());
    let mut scanners = Vec::from_iter(hosts.clone().filter(|probes| is_scan(probes, rules)));
    if scanners.is_empty() {
        return;
    }
    let floor = compute_noise_floor::<F>(hosts.map(sum_probes));
    scanners.retain(|probes| sum_probes(probes) >= floor);
    if scanners.is_empty() {
        return;
    }
    let source_attributes = describe_source(&scanners.concat(), output);
    let [.., host_level] = *F::FAMILY.get_levels() else { return };
    for probes in scanners {
        let host = Prefix { level: host_level, index: probes[0].0.get_host() };
        for &level in F::FAMILY.get_levels() {
            let attributes = match level.is_source() {
                true => source_attributes,
                false => Attributes::default().with_kind(Kind::SlowScan),
            };
            let weight = sum_probes(probes) * COUNT_SCALE;
            output.add_votes(&[PrefixVote::new(host.get_ancestor(level), weight, attributes)]);
        }
    }
}

fn sum_probes<F: AddressFamily>(probes: &[Probe<F>]) -> u64 {
    probes.iter().map(|(entry, _)| entry.count_probes()).sum()
}

/// Returns whether the `probes` of one host meet the thresholds, whatever its neighbours sent.
fn is_scan<F: AddressFamily>(probes: &[Probe<F>], rules: &Rules) -> bool {
    let has_pattern = || {
        let retry_delay = get_retry_delay(rules);
        let retried =
            Vec::from_iter(list_repeated_targets(probes, retry_delay).take(MIN_RETRY_COUNT));
        let mut targets = TargetSet::new(rules.scan_min_destinations);
        for (entry, _) in probes.iter().filter(|it| !retried.contains(&it.0.get_target())) {
            targets
                .insert_latest_target(entry.get_target().randomize_port_if(entry.may_be_reply()));
        }
        targets.is_scan() && (retried.len() < MIN_RETRY_COUNT || rules.scan_min_destinations == 1)
    };
    is_light_scan(probes, rules)
        || (sum_probes(probes) >= rules.scan_min_probes.into() && has_pattern())
}

/// Returns the target of each of `probes` that follows one of the same target by at least `min_delay` epochs.
fn list_repeated_targets<F: AddressFamily>(
    probes: &[Probe<F>],
    min_delay: u32,
) -> impl Iterator<Item = Target> {
    probes.iter().enumerate().filter_map(move |(index, &(entry, epoch))| {
        let first = probes[..index].iter().find(|it| it.0.get_target() == entry.get_target())?;
        (first.1 + min_delay.into() <= epoch).then_some(entry.get_target())
    })
}

/// Returns whether `probes` are single packets to one port of `scan_min_service_addresses` addresses. A
/// port that clients dial needs one more address, and SYNs that certainly had no retransmission.
fn is_light_scan<F: AddressFamily>(probes: &[Probe<F>], rules: &Rules) -> bool {
    let get_service =
        |(entry, _): &Probe<F>| (entry.get_target().get_protocol(), entry.get_target().get_port());
    let service @ (protocol, port) = get_service(&probes[0]);
    let min_count = rules.scan_min_service_addresses as usize;
    let has_addresses = match is_rarely_dialed_service(protocol, port) {
        true => probes.len() >= min_count && probes.iter().all(|it| it.0.is_single_packet()),
        false => {
            (protocol == TCP && !is_peer_to_peer_port(port) && probes.len() > min_count)
                && probes.iter().all(|it| it.0.is_unsampled_single_packet())
        }
    };
    has_addresses
        && probes.iter().all(|probe| get_service(probe) == service)
        && list_repeated_targets(probes, 0).next().is_none()
}

/// Returns the probes from which a host stands out from spoofing, given the `probe_counts` of all hosts of
/// its source. Its neighbouring sources have other turns, so they cannot be compared.
fn compute_noise_floor<F: AddressFamily>(probe_counts: impl Iterator<Item = u64> + Clone) -> u64 {
    let address_count = f64::from(1 << (2 * F::LEVEL_BITS));
    let silent_count = address_count - (probe_counts.clone().count() - 1) as f64;
    if silent_count < address_count / 2.0 {
        return u64::MAX;
    }
    // The mean of a Poisson distribution is both -ln P(X = 0) and P(X = 1) / P(X = 0). Real scanners
    // raise only the first estimate.
    let single_count = probe_counts.filter(|&count| count == 1).count() as f64;
    let max_single_count = single_count + 3.0 * (1.0 + single_count.sqrt());
    let mean = (address_count / silent_count).ln().min(max_single_count / silent_count);
    compute_poisson_quantile(mean, FALSE_VOTE_PROBABILITY)
}

/// Returns the attribute votes for the `probes` of a source's slow scanners, and records its evidence.
fn describe_source<F: AddressFamily>(probes: &[Probe<F>], output: &mut Output) -> Attributes {
    let targets = probes.iter().map(|(entry, _)| entry.get_target());
    let (mut addresses, mut ports) = (SaturatingSet::default(), SaturatingSet::default());
    for target in targets.clone() {
        addresses.insert_value(target.get_address_fingerprint());
        if matches!(target.get_protocol(), TCP | UDP) {
            ports.insert_value(
                u32::from(target.get_protocol()) << 16 | u32::from(target.get_port()),
            );
        }
    }
    let source = Prefix { level: F::SOURCE_LEVEL, index: F::get_source(probes[0].0.get_host()) };
    let attributes = output.add_source_evidence(SourceEvidence {
        prefix: source.to_network(),
        kind: Kind::SlowScan,
        vector: None,
        services: targets.map(|it| get_service(it.get_protocol(), it.get_port())).collect(),
        count: sum_probes(probes),
        // The level is that of one epoch.
        estimated_packets: 1,
        destination_count: addresses.count_values(),
        port_count: ports.count_values(),
    });
    // A result shows the services only with this kind.
    attributes.with_kind(Kind::Scan)
}
