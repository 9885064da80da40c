//! Shrinking the counts of a flood that a collector's link cannot carry.
//!
//! The records to the busiest destinations are sampled again, as if their exporter had a higher sampling
//! interval. Their estimated rates stay the same. Other destinations keep all their records.
//!
//! What exempts a host has no rate, so its loss would list innocent hosts. It has shares of its own, and the
//! detector learns whether contacts are missing.

use std::mem;
use std::ops::Add;

use foldhash::{HashMap, HashSet};
use rand::Rng;

use super::connection_records::FamilyLogin;
use super::counter::{Counts, FamilyCounts, FamilyObservation, TCP_CODE, Unaligned};
use crate::address::AddressFamily;
use crate::flood::feeds::FeedRun;

/// The highest factor on a sampling interval is 2 to the power of this.
const MAX_EXPONENT: usize = 10;
/// Stands for the destination prefix of contacts and of servers' records, which state none.
const UNKNOWN_PREFIX: u64 = u64::MAX;
/// The same for [`FamilyCounts::datagram_contacts`], which must not share the factor of the many connections.
const DATAGRAM_PREFIX: u64 = u64::MAX - 1;
/// Gives the established records to a prefix their own share, so that a flood of another kind leaves them whole.
const ESTABLISHED_BIT: u64 = 1 << 62;
/// The established records that are kept for each SYN. A client needs one for two SYNs.
const CREDITS_PER_SYN: u32 = 2;
/// Bounds the hosts of one family in [`SynCredits`].
const MAX_CREDITED_HOST_COUNT: usize = 100_000;

/// For each family, the hosts whose SYNs were not sampled, and how many of their next established records are
/// therefore not sampled either. Without those, a client would look like a scanner.
#[derive(Default)]
pub struct SynCredits([HashMap<u64, u32>; 2]);

/// One number for each class of counts. The classes differ in what their sampling costs.
#[derive(Clone, Copy, Default, PartialEq, Debug)]
pub struct PerCountClass {
    /// Records whose sampling keeps the estimated rates, and a host's ratio of SYNs to other records.
    pub scalable: usize,
    /// Probes of unused space, which the scan rule cannot scale.
    pub probes: usize,
    /// What can exempt a host from a rule: contacts, servers, and the larger records of logins.
    pub exemptions: usize,
}

impl Add for PerCountClass {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            scalable: self.scalable + other.scalable,
            probes: self.probes + other.probes,
            exemptions: self.exemptions + other.exemptions,
        }
    }
}

impl Counts {
    /// Returns the parts of [`Self::get_byte_count`].
    pub fn count_class_bytes(&self) -> PerCountClass {
        let sizes = count_unscalable_bytes(&self.ipv4) + count_unscalable_bytes(&self.ipv6);
        PerCountClass { scalable: self.get_byte_count() - sizes.probes - sizes.exemptions, ..sizes }
    }

    /// Returns [`Self::get_byte_count`], plus the size of what only the collector needs.
    pub fn count_memory_bytes(&self) -> usize {
        self.get_byte_count()
            + size_of_val(&*self.ipv4.connections.established_pairs)
            + size_of_val(&*self.ipv6.connections.established_pairs)
    }

    /// Shrinks each class by about its divisor. Returns whether it has removed any record.
    pub fn subsample_floods(
        &mut self,
        divisors: PerCountClass,
        credits: &mut SynCredits,
        rng: &mut impl Rng,
    ) -> bool {
        let old_byte_count = self.get_byte_count();
        subsample_family(&mut self.ipv4, &mut self.feed_runs, 0, divisors, credits, rng);
        subsample_family(&mut self.ipv6, &mut self.feed_runs, 1, divisors, credits, rng);
        self.get_byte_count() < old_byte_count
    }
}

/// Returns the bit of the destination `prefix` in a set that may have false positives.
pub(crate) fn get_prefix_bit(prefix: u64) -> u64 {
    // A prime, so that prefixes with a regular stride differ.
    1 << (prefix % 61)
}

/// Without one of its larger records, a session could look like a short connection.
fn is_exemption<F: AddressFamily>(login: &FamilyLogin<F>) -> bool {
    login.sampled_packets > 1
}

fn count_unscalable_bytes<F: AddressFamily>(counts: &FamilyCounts<F>) -> PerCountClass {
    let probe_count = counts.observations.iter().filter(|it| it.is_unused_space_probe()).count();
    let login_count = counts.connections.logins.iter().filter(|it| is_exemption::<F>(it)).count();
    let server_count =
        counts.established_hosts.len().saturating_sub(counts.connections.established_pairs.len());
    PerCountClass {
        scalable: 0,
        probes: probe_count * size_of::<FamilyObservation<F>>(),
        exemptions: login_count * size_of::<FamilyLogin<F>>()
            + server_count * size_of::<F::Host>()
            + size_of_val(&*counts.contacts)
            + size_of_val(&*counts.datagram_contacts),
    }
}

/// `family_index` is that of `counts` in [`FeedRun::observation_counts`].
fn subsample_family<F: AddressFamily>(
    counts: &mut FamilyCounts<F>,
    runs: &mut [FeedRun],
    family_index: usize,
    divisors: PerCountClass,
    credits: &mut SynCredits,
    rng: &mut impl Rng,
) {
    let credits = &mut credits.0[family_index];
    if credits.len() > MAX_CREDITED_HOST_COUNT {
        credits.clear();
    }
    let [scalable, probes, exemptions] = compute_class_factors(counts, divisors);
    let get_prefix = F::get_destination_prefix;
    let mut observations = mem::take(&mut counts.observations).into_iter();
    for run in runs {
        let (mut run_counts, first_index) = (run.observation_counts, counts.observations.len());
        for mut observation in observations.by_ref().take(run_counts[family_index] as usize) {
            let factors = if observation.is_unused_space_probe() { &probes } else { &scalable };
            let factor = factors.get_factor(get_prefix(observation.destination));
            if observation.sampled_packets < factor {
                if !rng.random_ratio(observation.sampled_packets, factor) {
                    continue;
                }
                observation.sampled_packets = 1;
                counts.subsampled_prefix_bits |=
                    get_prefix_bit(get_prefix(observation.destination));
                observation.sampling_interval =
                    observation.sampling_interval.saturating_mul(factor);
            }
            if factor == 1
                && observation.is_used_space_probe()
                && observation.protocol_code == TCP_CODE
            {
                let credit = credits.entry({ observation.host }.into()).or_default();
                *credit = credit.saturating_add(CREDITS_PER_SYN);
            }
            counts.observations.push(observation);
        }
        run_counts[family_index] = (counts.observations.len() - first_index) as u32;
        run.observation_counts = run_counts;
    }

    let mut is_sampled = |factor| factor == 1 || rng.random_ratio(1, factor);
    let connections = &mut counts.connections;
    (connections.bare_segments)
        .retain(|segment| is_sampled(scalable.get_factor(get_prefix(segment.destination))));
    connections.logins.retain(|login| {
        let factors = if is_exemption::<F>(login) { &exemptions } else { &scalable };
        is_sampled(factors.get_factor(get_prefix(login.endpoints.destination)))
    });
    // The hosts of the pairs are a subsequence of `established_hosts`. The others are servers.
    let mut pairs = mem::take(&mut connections.established_pairs).into_iter().peekable();
    let unknown_factor = exemptions.get_factor(UNKNOWN_PREFIX);
    counts.established_hosts.retain(|&Unaligned(host)| {
        let pair = pairs.next_if(|pair| pair.0 == host);
        let factor = pair
            .map_or(unknown_factor, |it| scalable.get_factor(get_prefix(it.1) | ESTABLISHED_BIT));
        let is_kept = is_sampled(factor)
            || credits.get_mut(&host.into()).filter(|it| **it > 0).map(|it| *it -= 1).is_some();
        connections.established_pairs.extend(pair.filter(|_| is_kept));
        is_kept
    });
    counts.has_sampled_contacts[0] |= subsample_contacts(&mut counts.contacts, unknown_factor, rng);
    let datagram_factor = exemptions.get_factor(DATAGRAM_PREFIX);
    counts.has_sampled_contacts[1] |=
        subsample_contacts(&mut counts.datagram_contacts, datagram_factor, rng);
}

/// Removes the duplicates, which costs nothing, and then as many others as `factor` still requires. Returns whether
/// it has removed any of those. The votes must not depend on their part, which would show the member's outbound rate.
fn subsample_contacts(contacts: &mut Vec<Unaligned<u32>>, factor: u32, rng: &mut impl Rng) -> bool {
    if factor == 1 {
        return false;
    }
    let (max_count, mut seen) = (contacts.len() as f64 / f64::from(factor), HashSet::default());
    contacts.retain(|&Unaligned(contact)| seen.insert(contact));
    contacts.retain(|_| rng.random_bool((max_count / seen.len() as f64).min(1.0)));
    contacts.len() < seen.len()
}

/// Returns the factors of the classes, in the order of the fields of [`PerCountClass`].
fn compute_class_factors<F: AddressFamily>(
    counts: &FamilyCounts<F>,
    divisors: PerCountClass,
) -> [Factors; 3] {
    let [mut scalable, mut probes, mut exemptions] = <[PrefixSizes; 3]>::default();
    let (get_prefix, connections) = (F::get_destination_prefix, &counts.connections);
    for it in &counts.observations {
        let sizes = if it.is_unused_space_probe() { &mut probes } else { &mut scalable };
        sizes.add_record(get_prefix(it.destination), size_of_val(it), it.sampled_packets);
    }
    for segment in &connections.bare_segments {
        scalable.add_record(get_prefix(segment.destination), size_of_val(segment), 1);
    }
    for login in &connections.logins {
        let sizes = if is_exemption::<F>(login) { &mut exemptions } else { &mut scalable };
        sizes.add_record(get_prefix(login.endpoints.destination), size_of_val(login), 1);
    }
    for &(host, destination) in &connections.established_pairs {
        scalable.add_record(get_prefix(destination) | ESTABLISHED_BIT, size_of_val(&host), 1);
    }
    let login_bytes = exemptions.count_bytes() as usize;
    let datagram_bytes = size_of_val(&*counts.datagram_contacts);
    let unknown_bytes = count_unscalable_bytes(counts).exemptions - login_bytes - datagram_bytes;
    exemptions.add_record(DATAGRAM_PREFIX, datagram_bytes, 1);
    exemptions.add_record(UNKNOWN_PREFIX, unknown_bytes, 1);
    [
        scalable.compute_factors(divisors.scalable),
        probes.compute_factors(divisors.probes),
        exemptions.compute_factors(divisors.exemptions),
    ]
}

/// For each destination prefix, its expected bytes after sampling by each power of two.
#[derive(Default)]
struct PrefixSizes(HashMap<u64, [f64; MAX_EXPONENT + 1]>);

/// For each destination prefix, the power of two by which its sampling interval rises.
struct Factors(HashMap<u64, u32>);

impl Factors {
    fn get_factor(&self, prefix: u64) -> u32 {
        self.0.get(&prefix).copied().unwrap_or(1)
    }
}

impl PrefixSizes {
    /// The record remains if one of its `packet_count` packets is sampled.
    fn add_record(&mut self, prefix: u64, byte_count: usize, packet_count: u32) {
        let mut sampled_count = f64::from(packet_count);
        for size in self.0.entry(prefix).or_default() {
            *size += byte_count as f64 * sampled_count.min(1.0);
            sampled_count *= 0.5;
        }
    }

    fn count_bytes(&self) -> f64 {
        self.0.values().map(|sizes| sizes[0]).sum()
    }

    /// The prefixes get equal shares of the bytes that remain, and leave what they do not need to the others.
    fn compute_factors(self, divisor: usize) -> Factors {
        if divisor <= 1 {
            return Factors(HashMap::default());
        }
        let mut remaining_bytes = self.count_bytes() / divisor as f64;
        let mut prefixes = Vec::from_iter(self.0);
        prefixes.sort_unstable_by_key(|&(prefix, sizes)| (sizes[0] as u64, prefix));
        let sharer_counts = (1..=prefixes.len()).rev();
        let factors = prefixes.into_iter().zip(sharer_counts).map(|((prefix, sizes), count)| {
            let share = (remaining_bytes / count as f64).min(sizes[0]);
            remaining_bytes -= share;
            (prefix, 1 << sizes.iter().position(|&size| size <= share).unwrap_or(MAX_EXPONENT))
        });
        Factors(factors.collect())
    }
}
