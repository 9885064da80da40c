//! Turns the nodes' liveness and measured speed into the group's next roster.
//!
//! Nodes measure only themselves and their links within the group, so no other party's timing
//! demotes one. See `journal/slow-nodes.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::num::NonZeroU8;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::roster::MAX_WEIGHT_CHANGE_COUNT;
use super::{NodeWeights, Resource, Roster, RosterNode, Stall};
use crate::{Consortium, Epoch, Name};

/// A node is demoted once a probe takes this many times the median of its round.
const DEMOTION_RATIO: u32 = 3;
/// Replaces it for the CPU, whose probes slow each other where nodes share their cores.
const CPU_DEMOTION_PERCENT: u32 = 250;
/// A demoted node returns after this many measurements below two thirds of the limit.
const RECOVERY_MEASUREMENT_COUNT: usize = 3;
/// During an epoch, healthy nodes that probe a slow one can reach this percentage of a limit.
const MARGINAL_PERCENT: u128 = 200;
/// The longest CPU probe on cores that the node has to itself.
const UNCONTENDED_CPU_DURATION: Duration = Duration::from_millis(2);
/// A weight follows the median of this many measurements of the link, and the latest of the CPU.
const HISTORY_LENGTH: usize = 5;
/// Measurements that were due at most this far apart belong to one round.
const ROUND_TOLERANCE_MILLIS: u64 = 700;
/// At most one node in this many is demoted.
pub(super) const DEMOTED_SHARE_DIVISOR: usize = 3;
const MIN_WEIGHT: f64 = 3.0;
const MEDIAN_WEIGHT: f64 = 8.0;
const MAX_WEIGHT: f64 = 10.0;
/// A smaller difference from the committed weight counts as noise.
const MIN_WEIGHT_CHANGE: u8 = 2;
/// New weights apply to the epochs that close at least an epoch's length divided by this later.
const WEIGHT_NOTICE_DIVISOR: u64 = 4;

impl Resource {
    /// Returns the duration of a probe below which no node is demoted, however fast the others are.
    pub fn get_acceptable_duration(self) -> Duration {
        Duration::from_millis(match self {
            Self::LinkDelay => 15,
            // 240 Mbit/s.
            Self::LinkRate => 35,
            Self::Cpu => 6,
            Self::Disk => 100,
        })
    }
}

/// The duration of the probe of each [`Resource`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurement(pub [Duration; Resource::ALL.len()]);

impl Measurement {
    pub fn is_acceptable(&self) -> bool {
        Resource::ALL.iter().all(|&resource| self[resource] <= resource.get_acceptable_duration())
    }

    /// Returns the factor by which the link and disk limits rise if this CPU probe is the median.
    pub fn compute_contention_factor(&self) -> f64 {
        compute_contention_factor(self[Resource::Cpu])
    }
}

impl Index<Resource> for Measurement {
    type Output = Duration;

    fn index(&self, resource: Resource) -> &Duration {
        &self.0[resource as usize]
    }
}

impl IndexMut<Resource> for Measurement {
    fn index_mut(&mut self, resource: Resource) -> &mut Duration {
        &mut self.0[resource as usize]
    }
}

/// The occasion of a measurement. Only the results of one round are comparable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    pub kind: RoundKind,
    /// When the measurement was due, on the group's clock.
    pub unix_millis: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoundKind {
    /// Between epochs.
    Routine,
    /// Between epochs, with a load that shows the node's share of its cores.
    WithCpuLoad,
    /// The same while an epoch is in progress, which makes it too inexact for a weight.
    DuringEpoch,
    /// A demoted node alone measures its links and disk, and repeats its last CPU result.
    Recovery,
}

/// A node's latest measurements, newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpeedHistory {
    latest: Vec<(Round, Measurement)>,
    between_epochs: Vec<Measurement>,
}

impl SpeedHistory {
    pub fn add_measurement(&mut self, round: Round, measurement: Measurement) {
        self.latest.insert(0, (round, measurement));
        self.latest.truncate(RECOVERY_MEASUREMENT_COUNT);
        if matches!(round.kind, RoundKind::Routine | RoundKind::WithCpuLoad) {
            self.between_epochs.insert(0, measurement);
            self.between_epochs.truncate(HISTORY_LENGTH);
        }
    }

    pub fn find_latest(&self) -> Option<Measurement> {
        self.latest.first().map(|(_, measurement)| *measurement)
    }

    /// Returns the largest [`Measurement::compute_contention_factor`] of the latest measurements.
    pub fn compute_contention_factor(&self) -> f64 {
        self.latest.iter().map(|(_, own)| own.compute_contention_factor()).fold(1.0, f64::max)
    }

    fn find_measurement(&self, round: Round) -> Option<Measurement> {
        let is_in_round = |own: &Round| {
            own.kind == round.kind
                && own.unix_millis.abs_diff(round.unix_millis) <= ROUND_TOLERANCE_MILLIS
        };
        self.latest.iter().find(|(own, _)| is_in_round(own)).map(|(_, measurement)| *measurement)
    }
}

/// What a leader knows about one node.
#[derive(Clone, Debug)]
pub struct NodeObservation {
    pub name: Name,
    pub address: String,
    pub is_voter: bool,
    /// `None` until this leader's first probe of the node has ended.
    pub is_live: Option<bool>,
    pub speed: SpeedHistory,
    pub stall: Option<Stall>,
}

impl Roster {
    /// Returns the roster that `observations` call for at `unix_millis`, unless it is this one.
    pub fn plan_successor(
        &self,
        observations: &[NodeObservation],
        consortium: &Consortium,
        unix_millis: u64,
    ) -> Option<Self> {
        let epoch = consortium.get_epoch_at(unix_millis);
        let demotions = self.choose_demotions(observations);
        let nodes = observations.iter().map(|observed| {
            let known = self.find_node(&observed.name);
            let slow_resource = demotions.get(&observed.name).copied();
            // A recovered node gets no shard of a closed epoch.
            let live_since = known
                .filter(|known| known.slow_resource.is_none() || slow_resource.is_some())
                .and_then(|known| known.live_since);
            let live_since = (observed.stall.and_then(|stall| stall.live_since))
                .filter(|_| live_since.is_some())
                .or(live_since);
            let is_live = observed.is_live.unwrap_or(known.is_some_and(RosterNode::is_live));
            RosterNode {
                name: observed.name.clone(),
                address: observed.address.clone(),
                is_voter: observed.is_voter,
                // It is later than `epoch` only if the group's clocks had jumped ahead.
                live_since: is_live.then(|| live_since.map_or(epoch, |since| since.min(epoch))),
                slow_resource,
            }
        });
        let mut successor = self.create_successor(nodes.collect(), unix_millis);
        let notice_millis =
            consortium.get_latest().timing.get_epoch_millis() / WEIGHT_NOTICE_DIVISOR;
        successor.schedule_weights(
            consortium.get_epoch_at(unix_millis.saturating_add(notice_millis)),
            successor.compute_weights(observations),
        );
        (successor.nodes != self.nodes || successor.weights != self.weights).then_some(successor)
    }

    /// Returns the slowest nodes among those over a limit, each with its slowest resource.
    fn choose_demotions(&self, observations: &[NodeObservation]) -> BTreeMap<Name, Resource> {
        let live = observations.iter().filter(|node| node.is_live != Some(false));
        let speeds = Vec::from_iter(live.map(|node| &node.speed));
        let latest_limits =
            compute_limits(speeds.iter().filter_map(|speed| speed.find_latest()), 0);
        let find_round_limits = |round: Round| {
            let measurements = speeds.iter().filter_map(move |speed| speed.find_measurement(round));
            let limits = compute_limits(measurements.clone(), speeds.len());
            (2 * measurements.clone().count() > speeds.len()).then(|| match round.kind {
                RoundKind::DuringEpoch => raise_congested_limits(limits, measurements),
                _ => limits,
            })
        };
        let count_unreported_nodes = |round: Round| {
            let is_unreported = |node: &&NodeObservation| {
                node.is_live != Some(false)
                    && node.speed.find_measurement(round).is_none()
                    && self.find_node(&node.name).is_none_or(|it| it.slow_resource.is_none())
            };
            observations.iter().filter(is_unreported).count()
        };
        let candidates = observations.iter().filter_map(|node| {
            let known_resource = self.find_node(&node.name).and_then(|known| known.slow_resource);
            let (count, limit_percent) = match known_resource {
                Some(_) => (RECOVERY_MEASUREMENT_COUNT, 66),
                None => (1, 100),
            };
            let comparisons = (node.speed.latest.iter().take(count)).filter_map(|&(round, own)| {
                Some((own, find_round_limits(round).or(known_resource.and(Some(latest_limits)))?))
            });
            let comparisons = Vec::from_iter(comparisons);
            let compute_percent = |resource: Resource| {
                let percents = comparisons.iter().map(|(own, limits)| {
                    own[resource].as_micros() * 100 / limits[resource].as_micros()
                });
                percents.max().unwrap_or_default()
            };
            let resource =
                Resource::ALL.into_iter().max_by_key(|&resource| compute_percent(resource))?;
            let is_slow = |resource: &Resource| compute_percent(*resource) > limit_percent;
            let is_unprobed = node.is_live.is_none();
            let cause = (known_resource.filter(|known| is_unprobed || is_slow(known)))
                .or(Some(resource).filter(is_slow))?;
            // The demoted nodes keep their rank, so that two slow nodes do not alternate.
            let rank = compute_percent(resource) * if known_resource.is_some() { 2 } else { 1 };
            // An epoch's load distorts a result, so such a one releases no demoted node.
            let is_provisional = known_resource.is_none()
                && node.speed.latest.first()?.0.kind == RoundKind::DuringEpoch;
            // A node that has just reported is not gone, even if it then missed a probe.
            let is_gone = !is_provisional && node.is_live == Some(false);
            // The slowest node reports last, and its provisional result could not displace this one.
            let reserved_count = match is_provisional && rank < MARGINAL_PERCENT {
                true => count_unreported_nodes(node.speed.latest.first()?.0),
                false => 0,
            };
            let rank = (is_provisional, is_gone, Reverse(rank));
            Some((rank, reserved_count, (node.name.clone(), cause)))
        });
        let mut candidates: Vec<_> = candidates.collect();
        candidates.sort_by_key(|(rank, ..)| *rank);
        let max_count = observations.len() / DEMOTED_SHARE_DIVISOR;
        (candidates.into_iter().enumerate())
            .filter(|(index, (_, reserved_count, _))| index + reserved_count < max_count)
            .map(|(_, (.., demotion))| demotion)
            .collect()
    }

    /// A shard's time follows the slower of its transfer and its computation, which overlap.
    fn compute_weights(&self, observations: &[NodeObservation]) -> NodeWeights {
        let usable = (self.nodes.iter().zip(observations))
            .filter(|(node, observed)| {
                node.is_usable() && observed.stall.is_none_or(|stall| !stall.is_excluded)
            })
            .map(|(_, observed)| observed);
        let find_duration = |node: &NodeObservation, resource: Resource| {
            let history = &node.speed.between_epochs;
            let duration = match resource {
                // Its steal time is already a mean over a whole epoch.
                Resource::Cpu => history.first()?[resource],
                // Healthy links scatter up to three quarters of the acceptable duration.
                _ => find_median(history.iter().map(|own| own[resource]))?
                    .max(resource.get_acceptable_duration() * 3 / 4),
            };
            (history.len() > HISTORY_LENGTH / 2).then_some(duration)
        };
        let medians = [Resource::LinkRate, Resource::Cpu].map(|resource| {
            (resource, find_median(usable.clone().filter_map(|node| find_duration(node, resource))))
        });
        let weights = usable.map(|node| {
            let [transfer, computation] = medians.map(|(resource, median)| {
                let durations = find_duration(node, resource).zip(median);
                durations.map_or(1.0, |(own, median)| own.div_duration_f64(median))
            });
            let weight = MEDIAN_WEIGHT / transfer.max(computation);
            let known = self.weights.values().next_back().and_then(|known| known.get(&node.name));
            let known = known.map_or(MEDIAN_WEIGHT as u8, |known| known.get());
            let weight = weight.clamp(MIN_WEIGHT, MAX_WEIGHT).round() as u8;
            let weight = if weight.abs_diff(known) < MIN_WEIGHT_CHANGE { known } else { weight };
            (node.name.clone(), NonZeroU8::new(weight).expect("weights are at least MIN_WEIGHT"))
        });
        weights.collect()
    }

    fn schedule_weights(&mut self, first_epoch: Epoch, weights: NodeWeights) {
        self.weights.retain(|epoch, _| *epoch < first_epoch);
        if !weights.is_empty() && self.weights.values().next_back() != Some(&weights) {
            self.weights.insert(first_epoch, weights);
        }
        if self.weights.len() > MAX_WEIGHT_CHANGE_COUNT {
            self.weights.pop_first();
        }
    }
}

/// Returns the duration of each probe above which a node is slow compared with `measurements`.
fn compute_limits(
    measurements: impl Iterator<Item = Measurement> + Clone,
    node_count: usize,
) -> Measurement {
    let list_durations = |resource: Resource| measurements.clone().map(move |own| own[resource]);
    // The nodes that got the most CPU time report first, so the others count as the slowest.
    let mut cpu_durations = Vec::from_iter(list_durations(Resource::Cpu));
    let slowest = list_durations(Resource::Cpu).max().unwrap_or_default();
    cpu_durations.resize(node_count.max(cpu_durations.len()), slowest);
    let cpu_median = find_median(cpu_durations.into_iter()).unwrap_or_default();
    // Where most nodes wait for a core, those waits scatter the link and disk probes too.
    let contention = compute_contention_factor(cpu_median) as u32;
    Measurement(Resource::ALL.map(|resource| {
        let acceptable = resource.get_acceptable_duration();
        if resource == Resource::Cpu {
            return acceptable.max(cpu_median.saturating_mul(CPU_DEMOTION_PERCENT) / 100);
        }
        let median = find_median(list_durations(resource)).unwrap_or_default();
        median.saturating_mul(DEMOTION_RATIO).max(acceptable.saturating_mul(contention))
    }))
}

/// Raises both link limits if over two thirds of `measurements` exceed an acceptable link duration.
///
/// A full link's queue lengthens either probe, depending on when it forms. A comparison of one probe with
/// its own median would demote a healthy node, and add its shards to the other full links.
fn raise_congested_limits(
    mut limits: Measurement,
    measurements: impl Iterator<Item = Measurement>,
) -> Measurement {
    const LINK_RESOURCES: [Resource; 2] = [Resource::LinkDelay, Resource::LinkRate];
    let compute_ratio = |own: Measurement| {
        let [delay, rate] =
            LINK_RESOURCES.map(|it| own[it].div_duration_f64(it.get_acceptable_duration()));
        delay.max(rate)
    };
    let mut ratios = Vec::from_iter(measurements.map(compute_ratio));
    ratios.sort_by(f64::total_cmp);
    if let Some(&ratio) = ratios.get(ratios.len().saturating_sub(1) / 3).filter(|&&it| it > 1.0) {
        for resource in LINK_RESOURCES {
            let usual_duration = resource.get_acceptable_duration().mul_f64(ratio);
            limits[resource] = limits[resource].max(usual_duration.saturating_mul(DEMOTION_RATIO));
        }
    }
    limits
}

fn compute_contention_factor(cpu_duration: Duration) -> f64 {
    cpu_duration.div_duration_f64(UNCONTENDED_CPU_DURATION).max(1.0)
}

/// Returns the lower of two middle values, so that one of two nodes can count as slow.
fn find_median(durations: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut durations: Vec<_> = durations.collect();
    durations.sort_unstable();
    durations.get(durations.len().checked_sub(1)? / 2).copied()
}
