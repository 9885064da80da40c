//! The traffic model: what each member observes of each site in each epoch.

use serde::{Deserialize, Serialize};

use crate::member::Member;
use crate::random::Key;
use crate::scenario::{Cohort, Reach};
use crate::site::{Behavior, MAX_HOST_COUNT, Observation, Site, Target, Vector};
use crate::{FlowRecord, Format, MAX_MEMBER_COUNT, Scenario, sources};

const DEFAULT_MIN_REPORTERS: usize = 3;
/// The default scan threshold, in probe records.
pub(crate) const SCAN_MIN_PROBES: u32 = 5;
pub(crate) const SCAN_MIN_SERVICE_ADDRESSES: u32 = 3;
/// The default number of distinct targets of a scan.
pub(crate) const SCAN_MIN_TARGETS: u32 = 5;
/// The default rate below which a sender is a bystander of a flood.
pub(crate) const FLOOD_MIN_SOURCE_PACKETS_PER_SECOND: u32 = 100;
/// The default time for which a flood's samples add up, and its votes are held.
const FLOOD_WINDOW_SECONDS: u32 = 60;
/// A new vote for records of this duration is held a sixth longer.
const MIN_LONG_RECORD_SECONDS: u64 = 15;
/// The default flood threshold of a direct source, in sampled packets.
pub(crate) const FLOOD_MIN_PACKETS: u32 = 10;
/// The probes and the sampled flood packets from which a source stands out in a spoofed flood.
const MIN_PROBES_IN_NOISE: u32 = 50;
const MIN_PACKETS_IN_NOISE: u32 = 100;
/// The default scan window.
pub(crate) const SCAN_WINDOW_SECONDS: u32 = 600;
/// The rate of an attack's private source: four times the default flood threshold of a destination.
/// Its first record may be spread over two epochs, and one of them still exceeds every noisy threshold.
const ATTACK_PACKETS_PER_SECOND: u32 = 400_000;
/// The time after which no record belongs to a warm-up, even if faults have prolonged that.
const MAX_WARM_UP_SECONDS: u64 = 240;
const ATTACK_DURATION_EPOCHS: u64 = 6;
/// Keeps a scan of one address's ports below the flood threshold, even in 1-second epochs.
const MAX_EXTRA_VERTICAL_PROBES: u32 = 8;
const MAX_EPOCH_SECONDS: u32 = 600;

/// Everything that determines the traffic and its ground truth.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrafficParameters {
    pub seed: u64,
    pub scenario: Scenario,
    pub member_count: usize,
    pub epoch_seconds: u32,
    /// The first epoch with traffic. Scan windows are empty before it.
    pub first_epoch: u64,
    /// The mean rate of a member, which ordinary records fill up.
    pub records_per_second: u64,
    /// The export formats, which the members take in turn.
    pub formats: Vec<Format>,
    /// Omits long flows and sources below the threshold, and keeps floods constant, so that no report
    /// depends on an earlier epoch. Use it where gateways restart or miss epochs.
    pub is_stateless: bool,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ParameterError {
    #[error("member_count is {0}, expected 1 to {MAX_MEMBER_COUNT}")]
    MemberCount(usize),
    #[error("epoch_seconds is {0}, expected 1 to {MAX_EPOCH_SECONDS}")]
    EpochSeconds(u32),
    #[error("formats is empty, expected at least one export format")]
    NoFormat,
}

/// A cohort, and its range of the prefix indices of its address family.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Population {
    pub cohort: Cohort,
    first_index: u32,
    key: Key,
}

/// Synthetic traffic. Each member's records of each epoch are a pure function of the parameters.
#[derive(Debug)]
pub struct Traffic {
    pub(crate) parameters: TrafficParameters,
    pub(crate) members: Vec<Member>,
    pub(crate) populations: Vec<Population>,
    pub(crate) address_key: Key,
    /// The consortium's threshold, which only the ground truth depends on.
    pub(crate) min_reporters: usize,
    /// The sites of IPv4 and of IPv6. The members' private attack sources have the next indices.
    site_counts: [u32; 2],
    attack_key: Key,
}

impl Traffic {
    pub fn new(parameters: TrafficParameters) -> Result<Self, ParameterError> {
        if !(1..=MAX_MEMBER_COUNT).contains(&parameters.member_count) {
            return Err(ParameterError::MemberCount(parameters.member_count));
        }
        if !(1..=MAX_EPOCH_SECONDS).contains(&parameters.epoch_seconds) {
            return Err(ParameterError::EpochSeconds(parameters.epoch_seconds));
        }
        if parameters.formats.is_empty() {
            return Err(ParameterError::NoFormat);
        }
        let members = Member::create_all(&parameters);
        let key = Key(parameters.seed);
        let mut next_indices = [0; 2];
        let cohorts =
            parameters.scenario.list_cohorts(members.iter().map(|member| member.visibility));
        let has_slow_scanners =
            !parameters.is_stateless && parameters.scenario != Scenario::SpoofedUnused;
        let populations = (cohorts.into_iter().zip(2..))
            .filter(|(cohort, _)| has_slow_scanners || !cohort.behavior.depends_on_scan_window())
            .map(|(cohort, key_index)| {
                let next_index = &mut next_indices[usize::from(cohort.is_ipv6)];
                let first_index = std::mem::replace(next_index, *next_index + cohort.site_count);
                Population { cohort, first_index, key: key.derive_key(key_index) }
            })
            .collect();
        Ok(Self {
            parameters,
            members,
            populations,
            address_key: key.derive_key(0),
            min_reporters: DEFAULT_MIN_REPORTERS,
            site_counts: next_indices,
            attack_key: key.derive_key(1),
        })
    }

    /// Makes the ground truth release what `min_reporters` members report, instead of 3.
    #[must_use]
    pub fn with_min_reporters(self, min_reporters: usize) -> Self {
        assert!(min_reporters > 0, "min_reporters is 0, which would release every prefix");
        Self { min_reporters, ..self }
    }

    pub fn get_parameters(&self) -> &TrafficParameters {
        &self.parameters
    }

    pub(crate) fn get_epoch_millis(&self) -> u32 {
        self.parameters.epoch_seconds * 1000
    }

    /// Returns the lowest IPv4 prefix index that no modelled source uses.
    pub(crate) fn get_first_unused_index(&self) -> u32 {
        self.site_counts[0] + self.members.len() as u32
    }

    pub(crate) fn get_site(&self, population: &Population, rank: u32) -> Site {
        let Cohort { is_ipv6, behavior, .. } = population.cohort;
        Site {
            prefix: sources::get_prefix(self.address_key, is_ipv6, population.first_index + rank),
            behavior,
            key: population.key.derive_key(rank.into()),
        }
    }

    /// Returns what `member` observes in `epoch` of the site at `rank`. A flood is observed
    /// only in the epochs of its exports.
    #[inline]
    pub(crate) fn observe_site(
        &self,
        population: &Population,
        rank: u32,
        member: &Member,
        mut epoch: u64,
    ) -> Option<Observation> {
        let Cohort { behavior, reach, .. } = population.cohort;
        if let Behavior::Flooder(_) = behavior {
            epoch = self.find_flood_epoch(member, epoch)?;
        }
        let intensity = match reach {
            Reach::Zipf { head } => head * member.visibility / f64::from(rank + 1),
            Reach::Uniform(probability) => probability,
            Reach::Member(index) => f64::from(index == member.index),
        };
        let member_key =
            population.key.derive_key(rank.into()).derive_key(16 + member.index as u64);
        let key = member_key.derive_key(epoch);
        // A slow scanner keeps to the same members.
        let presence_key = if behavior == Behavior::SlowScanner { member_key } else { key };
        if !presence_key.draw_bernoulli(intensity) {
            return None;
        }
        let draw = |index, bound| key.derive_key(index).draw_below(bound);
        let has_noisy_probes = self.parameters.scenario == Scenario::SpoofedUnused;
        let min_probes = if has_noisy_probes { MIN_PROBES_IN_NOISE } else { SCAN_MIN_PROBES };
        let mut observation = Observation::default();
        let counts = &mut observation.packet_counts;
        match behavior {
            Behavior::Scanner => {
                let site = self.get_site(population, rank);
                let host_count = 1 + site.key.derive_key(3).draw_below(5).saturating_sub(2);
                let is_vertical = site.get_target() == Target::PortRange;
                let max_extra_probes =
                    if is_vertical { MAX_EXTRA_VERTICAL_PROBES } else { u32::MAX };
                counts[0] = min_probes + draw(0, 4) + max_extra_probes.min(intensity as u32);
                // Several hosts with 50 ports each would exceed the sketch's capacity for ports.
                let host_count = if is_vertical && has_noisy_probes { 1 } else { host_count };
                for index in 1..host_count {
                    counts[index as usize] = draw(index.into(), 2) * min_probes;
                }
                observation.has_second_target =
                    !is_vertical && rank.is_multiple_of(8) && draw(3, 2) == 0;
            }
            Behavior::Bot => counts[0] = min_probes + draw(0, 2),
            Behavior::SlowScanner => {
                let host_count = 1 + rank as usize % MAX_HOST_COUNT;
                (0..host_count).for_each(|index| counts[index] = draw(index as u64, 3));
            }
            Behavior::SubthresholdScanner => {
                let period =
                    u64::from(SCAN_WINDOW_SECONDS.div_ceil(self.parameters.epoch_seconds)) + 2;
                let has_service_port = self.get_site(population, rank).has_service_port();
                let threshold =
                    if has_service_port { SCAN_MIN_SERVICE_ADDRESSES } else { SCAN_MIN_PROBES };
                counts[0] = u32::from(u64::from(rank) % period == epoch % period) * (threshold - 1);
            }
            Behavior::BackscatterVictim => counts[0] = 4 * SCAN_MIN_PROBES + draw(0, 8),
            Behavior::ContentServer => counts[0] = 2 * self.parameters.epoch_seconds + draw(0, 8),
            Behavior::Flooder(vector) if self.is_under_attack(member, vector, epoch) => {
                let is_spoofed = self.parameters.scenario.is_spoofed();
                let minimum = if is_spoofed { MIN_PACKETS_IN_NOISE } else { FLOOD_MIN_PACKETS };
                observation.has_record_per_packet =
                    is_spoofed && vector == Vector::Syn && member.active_timeout_epochs == 1;
                // A warm-up would learn such a sender as ordinary.
                let seconds = epoch.saturating_sub(self.parameters.first_epoch)
                    * u64::from(self.parameters.epoch_seconds);
                let is_subthreshold = vector.is_direct()
                    && !is_spoofed
                    && seconds >= MAX_WARM_UP_SECONDS
                    && draw(0, 8) == 0;
                counts[0] = if is_subthreshold {
                    FLOOD_MIN_PACKETS - 1
                } else {
                    minimum + draw(1, 4) * intensity as u32
                };
            }
            Behavior::Flooder(_) => {}
        }
        (observation.get_packet_count() > 0).then_some(observation)
    }

    /// Returns the epoch number that determines the floods of `epoch`, if `member` exports any then.
    pub(crate) fn find_flood_epoch(&self, member: &Member, epoch: u64) -> Option<u64> {
        (epoch - self.parameters.first_epoch)
            .is_multiple_of(member.active_timeout_epochs)
            .then_some(if self.parameters.is_stateless { 0 } else { epoch })
    }

    /// Returns the epochs with traffic in the flood window of `epoch`, newest first.
    pub(crate) fn list_flood_window(&self, epoch: u64) -> impl Iterator<Item = u64> {
        let epoch_count = FLOOD_WINDOW_SECONDS.div_ceil(self.parameters.epoch_seconds);
        (self.parameters.first_epoch..=epoch).rev().take(epoch_count as usize)
    }

    /// Returns the earlier epochs whose flood votes `member` still holds in `epoch` if they were new, newest first.
    pub(crate) fn list_extended_hold(
        &self,
        member: &Member,
        epoch: u64,
    ) -> impl Iterator<Item = u64> {
        let TrafficParameters { first_epoch, epoch_seconds, .. } = self.parameters;
        let epoch_count = FLOOD_WINDOW_SECONDS.div_ceil(epoch_seconds) as usize;
        let has_long_records = member.active_timeout_epochs > 1
            && member.active_timeout_epochs * u64::from(epoch_seconds) >= MIN_LONG_RECORD_SECONDS;
        let added_count = if has_long_records { epoch_count / 6 } else { 0 };
        (first_epoch..=epoch).rev().skip(epoch_count).take(added_count)
    }

    pub(crate) fn is_under_attack(
        &self,
        member: &Member,
        vector: Vector,
        flood_epoch: u64,
    ) -> bool {
        let scenario = self.parameters.scenario;
        let key = self.attack_key.derive_key(member.index as u64).derive_key(vector as u64);
        (scenario.is_spoofed() && vector == Vector::Syn)
            || key
                .derive_key(flood_epoch / ATTACK_DURATION_EPOCHS)
                .draw_bernoulli(scenario.get_attack_probability())
    }

    /// Appends one of `slice_count` similar parts of the records that the ground truth depends on.
    pub(crate) fn append_evidence(
        &self,
        member: &Member,
        epoch: u64,
        (slice_index, slice_count): (u32, u32),
        output: &mut Vec<FlowRecord>,
    ) {
        let flood_epoch = self.find_flood_epoch(member, epoch);
        for population in &self.populations {
            let Cohort { behavior, reach, site_count, is_ipv6 } = population.cohort;
            match (behavior, reach) {
                (_, Reach::Member(index)) if index != member.index => continue,
                (Behavior::Flooder(_), _) if flood_epoch.is_none() => continue,
                (Behavior::Flooder(vector), _)
                    if slice_index == 0
                        && flood_epoch
                            .is_some_and(|it| self.is_under_attack(member, vector, it)) =>
                {
                    self.append_attack(member, vector, is_ipv6, output);
                }
                _ => {}
            }
            for rank in (slice_index..site_count).step_by(slice_count as usize) {
                if let Some(observation) = self.observe_site(population, rank, member, epoch) {
                    let site = self.get_site(population, rank);
                    site.append_records(observation, member, self.get_epoch_millis(), output);
                }
            }
        }
    }

    /// Appends a flow that floods the victim by itself, from a source that only `member` sees.
    fn append_attack(
        &self,
        member: &Member,
        vector: Vector,
        is_ipv6: bool,
        output: &mut Vec<FlowRecord>,
    ) {
        let first_index = self.site_counts[usize::from(is_ipv6)];
        let prefix =
            sources::get_prefix(self.address_key, is_ipv6, first_index + member.index as u32);
        let site = Site { prefix, behavior: Behavior::Flooder(vector), key: self.attack_key };
        let mut observation = Observation::default();
        observation.packet_counts[0] = ATTACK_PACKETS_PER_SECOND * self.parameters.epoch_seconds
            / u32::from(member.sampling_interval);
        let start = output.len();
        site.append_records(observation, member, self.get_epoch_millis(), output);
        // The fragments of a host with other traffic would count as part of that.
        if vector == Vector::Fragment {
            output[start..].iter_mut().for_each(|record| record.src_addr = site.get_host(2));
        }
    }
}
