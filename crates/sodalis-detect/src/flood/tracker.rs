//! The flood state of one address family across epochs.

use std::mem;

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;
use sodalis_sketch::Parallelism;

use super::alerts::{Alerts, FloodedSurge, LargeSurges, SpoofedFloods};
use super::attribution::attribute_floods;
use super::buckets::Buckets;
use super::contacts::Contacts;
use super::destinations::{
    Destinations, MAX_ATTRIBUTED_RISE, MAX_UNATTRIBUTED_RISE, SavedBaseline, Surges,
};
use super::feeds::FeedReturn;
use super::light_senders::LightSenders;
use super::partition::{
    EpochContext, PARTITION_COUNT, Partition, get_partition_index, vote_on_senders,
};
use super::plain;
use super::postponed_votes::{PortStates, PostponedRows};
use super::region_levels::RegionLevels;
use super::regions::PrefixExcess;
use super::row::FloodRow;
use super::running_floods::RunningFloods;
use super::senders::Senders;
use super::table::ShrinkContext;
use super::tcp_clients::{SegmentSurges, sum_new_segments};
use super::traffic_key::Destination;
use super::usual_rates::{LearningContext, UsualRates};
use super::vector_parts::{
    ReflectedPorts, SurgeFloods, VectorParts, sum_parts, sum_reflection_ports,
};
use super::votes::{EXTENSION_DIVISOR, HeldVotes, NewVotes};
use crate::address::{AddressFamily, RangeSet, list_excluded_hosts};
use crate::count::counter::FamilyObservation;
use crate::report::output::Output;
use crate::scan::noise::RaisedZones;
use crate::secret::{NoiseKey, SecretLimit};
use crate::settings::{Rules, Structure};

/// The observations that are converted and added together.
const CHUNK_LENGTH: usize = 128;
/// The surges are found again whenever the shrinks have handled this part of the limit on rows. The rows of a flood
/// that has begun since then are dropped like ordinary ones, which no noise floor makes up for.
const SURGE_REFRESH_DIVISOR: usize = 16;

pub struct FloodTracker<F: AddressFamily> {
    excluded_hosts: RangeSet<F::Host>,
    destinations: Destinations,
    partitions: Vec<Partition<F>>,
    /// One element for each partition.
    postponed_rows: Vec<PostponedRows<F>>,
    pub contacts: Contacts,
    /// Those of the counts of each epoch in the flood window, from the open one on.
    pub subsampled_prefix_bits: Vec<u64>,
    alerts: Alerts,
    region_levels: RegionLevels,
    running_floods: RunningFloods,
    /// The last epoch in which reflectors sent from each UDP port.
    reflection_ports: HashMap<u16, Epoch>,
    reflected_ports: ReflectedPorts,
    /// Of the last closed epoch.
    pub spoofed: SpoofedFloods,
    last_epoch: Option<Epoch>,
    /// The surges of `last_epoch`, until [`Self::finish_close`] has handled it.
    unfinished_surges: Option<Surges>,
    shrinker: Shrinker,
    /// The epochs whose votes may lack something that was dropped at the memory limit.
    incomplete_epoch_count: u32,
    /// The records of the open epoch that were too old to count.
    expired_record_count: u64,
    /// The usual rates and held votes that were dropped since the last close.
    dropped_rate_count: usize,
    pub noise_key: NoiseKey,
    pub parallelism: Parallelism,
}

/// The state of shrinking the tables, one at a time, whenever their rows reach the limit.
#[derive(Default)]
struct Shrinker {
    row_count: usize,
    /// Drawn at the epoch's first row.
    max_row_count: Option<usize>,
    /// The shrinks of the open epoch. They visit the partitions in turn.
    shrink_count: usize,
    /// See [`ShrinkContext::pressure`].
    pressure: u32,
    /// The rows that the current round over all partitions has removed.
    round_removed_count: usize,
    /// The rows that were dropped in the open epoch.
    dropped_count: usize,
    surges: Surges,
    /// Those of the last close. The first records of the open epoch are too few to show that they last.
    last_surges: Surges,
    /// See [`super::table::ShrinkOutcome::lost_targets`].
    lost_targets: HashSet<(u64, bool)>,
    /// The rows that the shrinks can handle before `surges` is found again.
    surge_row_budget: usize,
}

/// What a restart keeps.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct SavedTracker<F: AddressFamily> {
    baselines: Vec<SavedBaseline>,
    /// Of the hosts and of the sources in each partition.
    usual_rates: Vec<[UsualRates<F>; 2]>,
}

impl<F: AddressFamily> FloodTracker<F> {
    pub fn new(noise_key: NoiseKey, rules: &Rules) -> Self {
        Self {
            excluded_hosts: list_excluded_hosts::<F>(&rules.allowlist),
            destinations: Destinations::default(),
            partitions: std::iter::repeat_with(Partition::default).take(PARTITION_COUNT).collect(),
            postponed_rows: std::iter::repeat_with(PostponedRows::default)
                .take(PARTITION_COUNT)
                .collect(),
            contacts: Contacts::default(),
            subsampled_prefix_bits: vec![0],
            alerts: Alerts::default(),
            region_levels: RegionLevels::default(),
            running_floods: RunningFloods::default(),
            reflection_ports: HashMap::default(),
            reflected_ports: ReflectedPorts::default(),
            spoofed: SpoofedFloods::default(),
            last_epoch: None,
            unfinished_surges: None,
            shrinker: Shrinker::default(),
            incomplete_epoch_count: 0,
            expired_record_count: 0,
            dropped_rate_count: 0,
            noise_key,
            parallelism: Parallelism::SEQUENTIAL,
        }
    }

    pub fn update_rules(&mut self, old_rules: &Rules, rules: &Rules) {
        self.partitions.iter_mut().for_each(|it| it.table.skip_epochs(0, rules));
        if rules.has_baselines() != old_rules.has_baselines() {
            let (parallelism, last_epoch) = (self.parallelism, self.last_epoch);
            *self = Self { parallelism, last_epoch, ..Self::new(self.noise_key.clone(), rules) };
        } else if rules.allowlist != old_rules.allowlist {
            self.excluded_hosts = list_excluded_hosts::<F>(&rules.allowlist);
            let is_retained = |host| !self.excluded_hosts.contains_host(host);
            self.partitions.iter_mut().for_each(|it| it.held_votes.retain_hosts::<F>(is_retained));
        }
    }

    /// Adds the `observations` of a feed whose warm-up has ended `warm_epoch_count` epochs before the
    /// end of the open epoch, and which has a `feed_return` if it has just had an outage.
    pub fn add_observations(
        &mut self,
        observations: &[FamilyObservation<F>],
        warm_epoch_count: u32,
        feed_return: Option<FeedReturn>,
        rules: &Rules,
    ) {
        self.finish_close(rules);
        let max_row_count =
            self.shrinker.max_row_count.unwrap_or_else(|| self.draw_row_limit(rules));
        self.shrinker.max_row_count = Some(max_row_count);
        let mut rows = Vec::with_capacity(CHUNK_LENGTH);
        let create_row = |it| FloodRow::<F>::from_observation(it, warm_epoch_count, rules);
        for chunk in observations.chunks(CHUNK_LENGTH) {
            rows.clear();
            rows.extend(chunk.iter().filter_map(create_row));
            if rows.len() < chunk.len() {
                let flood_count = chunk.iter().filter(|it| it.get_flood_class().is_some()).count();
                self.expired_record_count += (flood_count - rows.len()) as u64;
            }
            if !rules.has_baselines() {
                rows.retain(plain::is_plain_row);
            }
            if let Some(feed_return) = feed_return {
                rows.iter_mut().for_each(|row| row.set_returning(feed_return));
            }
            self.destinations.add_rows(&rows, rules);
            for row in &rows {
                self.partitions[get_partition_index::<F>(row.get_host())].table.add_row(*row);
            }
            self.shrinker.row_count += rows.len();
            while self.shrinker.row_count > max_row_count {
                self.shrink_next_table(rules);
            }
        }
    }

    /// Ordinary traffic counts towards the limit, so a prober could measure it against a known one.
    fn draw_row_limit(&self, rules: &Rules) -> usize {
        let max_count = rules.count_fitting::<FloodRow<F>>(Structure::FloodRows);
        let time = self.last_epoch.map_or(0, |epoch| epoch.0 as u32);
        self.noise_key.draw_varying_limit(SecretLimit::FloodRows, time, max_count / 4..max_count)
    }

    #[cold]
    fn shrink_next_table(&mut self, rules: &Rules) {
        let epoch = self.last_epoch.map_or(Epoch(0), |last_epoch| last_epoch + 1);
        let row_limit = self.shrinker.max_row_count.unwrap_or_default();
        let shrinker = &mut self.shrinker;
        let index = shrinker.shrink_count % PARTITION_COUNT;
        if index == 0 {
            shrinker.pressure +=
                u32::from(mem::take(&mut shrinker.round_removed_count) <= shrinker.row_count / 4);
        }
        let partition = &mut self.partitions[index];
        let (old_count, noise_key) = (partition.table.count_rows(), &self.noise_key);
        if old_count >= shrinker.surge_row_budget {
            shrinker.surges = self.destinations.find_surges::<F>(epoch, noise_key, rules);
            shrinker.surges.add_prefixes(&shrinker.last_surges);
            shrinker.surge_row_budget = row_limit / SURGE_REFRESH_DIVISOR;
        }
        shrinker.surge_row_budget = shrinker.surge_row_budget.saturating_sub(old_count);
        let [seed, ..] = noise_key.draw_host_words(epoch.0 as u32, shrinker.shrink_count as u64);
        let (pressure, surges) = (shrinker.pressure, &shrinker.surges);
        let outcome =
            partition.table.shrink_rows(ShrinkContext { pressure, surges, seed, row_limit, rules });
        if outcome.may_have_lost_votes {
            self.incomplete_epoch_count = rules.flood_window_epochs.max(1);
        }
        // Before the first close, `epoch` is unknown.
        if rules.has_baselines() && self.last_epoch.is_some() {
            let context = LearningContext { epoch, surges, noise_key, rules };
            self.dropped_rate_count +=
                partition.learn_dropped_rows(outcome.unlearned_rows, context);
        }
        let removed_count = old_count - partition.table.count_rows();
        shrinker.row_count -= removed_count;
        shrinker.round_removed_count += removed_count;
        shrinker.dropped_count += outcome.dropped_count;
        shrinker.lost_targets.extend(outcome.lost_targets);
        shrinker.shrink_count += 1;
    }

    /// Once the limit has been reached in an epoch, this leaves its close few rows to sort.
    fn shrink_all_tables(&mut self, rules: &Rules) {
        if self.shrinker.pressure > 0 {
            // The limit is not the cause of this round, so it does not raise the pressure.
            self.shrinker.round_removed_count = self.shrinker.row_count + 1;
            self.shrinker.surge_row_budget = 0;
            (0..PARTITION_COUNT).for_each(|_| self.shrink_next_table(rules));
            self.shrinker.round_removed_count += self.draw_row_limit(rules);
        }
    }

    /// Does the work on the rows so far that would otherwise delay the close of `epoch`.
    pub fn prepare_close(&mut self, epoch: Epoch, rules: &Rules) {
        self.finish_close(rules);
        self.shrink_all_tables(rules);
        let surges = self.destinations.find_surges::<F>(epoch, &self.noise_key, rules);
        if !surges.by_key.is_empty() {
            let parallelism = self.parallelism.limit_to_elements(self.shrinker.row_count);
            parallelism.map_tasks(self.partitions.iter_mut(), |it| _ = it.table.sort_rows());
        }
    }

    /// States that records of the open epoch, or of earlier ones, are lost.
    pub fn record_loss(&mut self, rules: &Rules) {
        self.destinations.record_loss(rules);
    }

    /// Adds the votes and alerts of `epoch` to `output`. Returns the number of entries that were
    /// dropped at the memory limit.
    pub fn close_epoch(&mut self, epoch: Epoch, rules: &Rules, output: &mut Output) -> usize {
        self.finish_close(rules);
        self.shrink_all_tables(rules);
        self.skip_to_epoch(epoch, rules);
        self.alerts.remove_expired(epoch, rules);
        self.reflection_ports.retain(|_, &mut last| rules.is_in_flood_window(last, epoch));

        let surges = self.destinations.find_surges::<F>(epoch, &self.noise_key, rules);
        let mut lost_targets = self.shrinker.lost_targets.iter();
        if lost_targets.any(|&(prefix, is_tcp)| surges.covers_prefix::<F>(prefix, is_tcp)) {
            self.incomplete_epoch_count =
                self.incomplete_epoch_count.max(rules.flood_window_epochs);
        }
        let new_votes = self.judge_surges(&surges, epoch, rules, output);
        let vote_count =
            self.count_held_votes() + new_votes.iter().map(NewVotes::count_votes).sum::<usize>();
        let tasks = self.partitions.iter_mut().zip(new_votes);
        let parallelism = self.parallelism.limit_to_elements(vote_count);
        for votes in parallelism.map_tasks(tasks, |(partition, mut votes)| {
            partition.held_votes.update_votes(&mut votes, epoch, rules);
            partition.held_votes.list_votes().for_each(|&vote| votes.output.add_votes(&[vote]));
            votes
        }) {
            output.merge_output(votes.output);
            self.reflection_ports.extend(votes.reflection_ports.into_iter().map(|it| (it, epoch)));
        }
        output.report.activity.reflection_ports.extend(self.reflection_ports.keys());
        self.alerts.write_alerts::<F>(epoch, rules, output);
        output.expired_record_count += mem::take(&mut self.expired_record_count);
        self.unfinished_surges = Some(surges);

        let dropped_key_count = mem::take(&mut self.destinations.dropped_count);
        output.report.activity.is_incomplete |=
            dropped_key_count > 0 || self.incomplete_epoch_count > 0;
        self.incomplete_epoch_count = self.incomplete_epoch_count.saturating_sub(1);
        dropped_key_count + self.shrinker.dropped_count + mem::take(&mut self.dropped_rate_count)
    }

    fn count_held_votes(&self) -> usize {
        self.partitions.iter().map(|it| it.held_votes.list_votes().len()).sum()
    }

    fn skip_to_epoch(&mut self, epoch: Epoch, rules: &Rules) {
        let elapsed = self.last_epoch.replace(epoch).map_or(1, |last| epoch.0.wrapping_sub(last.0));
        let skipped_count = u32::try_from(elapsed.wrapping_sub(1)).unwrap_or(u32::MAX);
        if skipped_count > 0 {
            self.destinations.skip_epochs(skipped_count, rules);
            self.partitions.iter_mut().for_each(|it| it.table.skip_epochs(skipped_count, rules));
        }
    }

    /// Decides which of `surges` are floods, and returns the votes of each partition.
    fn judge_surges(
        &mut self,
        surges: &Surges,
        epoch: Epoch,
        rules: &Rules,
        output: &mut Output,
    ) -> Vec<NewVotes> {
        let (contacts, excluded_hosts, partitions) =
            (&self.contacts, &self.excluded_hosts, &self.partitions);
        let row_count = if surges.by_key.is_empty() { 0 } else { self.shrinker.row_count };
        let parallelism = self.parallelism.limit_to_elements(row_count);
        let subsampled_prefix_bits = self.subsampled_prefix_bits.iter().fold(0, |all, it| all | it);
        let context = EpochContext {
            epoch,
            rules,
            surges,
            contacts,
            excluded_hosts,
            subsampled_prefix_bits,
            parallelism,
        };
        let selections = parallelism.map_tasks(partitions.iter(), |partition| {
            let rows = partition.table.select_rows(surges);
            (sum_new_segments(&rows, partition, &context), rows)
        });
        let segments = SegmentSurges::from_segments(selections.iter().map(|it| &it.0), &context);
        let tasks = selections.into_iter().zip(partitions);
        let mut senders = parallelism.map_tasks(tasks, |((_, rows), partition)| {
            Senders::from_rows(&rows, partition, &segments, &context)
        });
        let running = mem::take(&mut self.running_floods);
        let mut large = LargeSurges::from_senders(&senders, &context, &self.destinations, running);
        let mut attributed = HashMap::default();
        let votes = if rules.has_baselines() {
            let mut ports = PortStates::default();
            attributed = attribute_floods(&mut senders, &large.flooded, &mut ports, &context);
            let tasks = senders.iter().zip(&mut self.postponed_rows);
            parallelism.map_tasks(tasks, |(senders, postponed)| {
                vote_on_senders(senders, postponed, &ports, &context)
            })
        } else {
            parallelism.map_tasks(partitions.iter(), |partition| {
                let rows = partition.table.select_rows(surges);
                plain::vote_on_rows(&rows, partition, large.spoofed.get_vectors(), &context)
            })
        };

        let has_alert = |key| large.flooded.contains(&key) || attributed.contains_key(&key);
        let prefix_excess =
            PrefixExcess::compute_by_region(&self.destinations, has_alert, &context);
        large.judge_regions(&prefix_excess, &mut self.region_levels, &context, &self.destinations);
        let LargeSurges { flooded, spoofed, running, .. } = large;
        (self.spoofed, self.running_floods) = (spoofed, running);
        let reflected =
            sum_reflection_ports(&mut self.reflected_ports, &senders, partitions, &context);
        let (no_excess, no_parts) = (Buckets::default(), VectorParts::new());
        for (&key, surge) in &surges.by_key {
            let parts = attributed.get(&key).unwrap_or(&no_parts);
            let excluded = prefix_excess.get(&key).map_or(&no_excess, |it| &it.separate);
            let flooded_vector = key.get_vector().filter(|_| flooded.contains(&key));
            let floods = self.destinations.get_buckets(key).and_then(|buckets| {
                SurgeFloods::from_parts(
                    (surge, buckets, excluded),
                    flooded_vector,
                    parts,
                    reflected.get(&key),
                    rules,
                )
            });
            let Some(floods) = floods else {
                if matches!(key.get_destination(), Destination::Address(..)) {
                    // A baseline that rose faster than its prefix's would make the whole prefix the flood's target.
                    let is_attributed = attributed.contains_key(&key.to_prefix());
                    let max_rise =
                        if is_attributed { MAX_ATTRIBUTED_RISE } else { MAX_UNATTRIBUTED_RISE };
                    self.destinations.limit_rise(key, max_rise, rules);
                }
                continue;
            };
            if floods.is_explained {
                self.spoofed.remove_key(key);
            }
            if surge.initial_packets.is_some() && !parts.is_empty() {
                self.destinations.reject_warm_up(key, &sum_parts(parts.values()));
            }
            let is_spoofed = self.spoofed.contains_key(key);
            let flooded_surge = FloodedSurge { key, surge, floods, parts, is_spoofed };
            self.alerts.add_alerts(flooded_surge, epoch, &self.destinations);
            self.region_levels.record_flood(key, rules);
            let max_rise =
                if parts.is_empty() { MAX_UNATTRIBUTED_RISE } else { MAX_ATTRIBUTED_RISE };
            for key in [key, key.to_region::<F>()] {
                for key in LightSenders::ALL.map(|it| key.to_part(it)).into_iter().chain([key]) {
                    self.destinations.limit_rise(key, max_rise, rules);
                }
            }
        }
        self.contacts.watch_contacts(senders.iter().flat_map(|it| &it.dropped_contacts), rules);
        let unjudged_count: usize = senders.iter().map(|it| it.unjudged_count).sum();
        if unjudged_count > 0 {
            self.incomplete_epoch_count =
                self.incomplete_epoch_count.max(rules.flood_window_epochs.max(1));
            self.shrinker.dropped_count +=
                if self.contacts.is_sampled() { unjudged_count } else { 0 };
        }
        let mut raised = RaisedZones::default();
        senders.iter().for_each(|senders| raised.merge_zones(senders.raised_floors));
        for vector in self.spoofed.get_vectors().iter_flags() {
            output.evidence.add_noise_floor(Some(vector), raised);
        }
        votes
    }

    /// Does the part of the last close that its report does not depend on: learning from the epoch.
    pub fn finish_close(&mut self, rules: &Rules) {
        let (Some(last_surges), Some(epoch)) = (self.unfinished_surges.take(), self.last_epoch)
        else {
            return;
        };
        let surges = &last_surges;
        self.contacts.open_epoch(rules);
        self.subsampled_prefix_bits.truncate(rules.flood_window_epochs as usize);
        self.subsampled_prefix_bits.insert(0, 0);
        let held_count = self.count_held_votes();
        let max_held_count = rules.get_budget_bytes(Structure::HeldVotes) / HeldVotes::VOTE_BYTES;
        for partition in &mut self.partitions {
            if rules.has_baselines() {
                let context = LearningContext { epoch, surges, noise_key: &self.noise_key, rules };
                self.dropped_rate_count += partition.learn_rates(&mut self.destinations, context);
            }
            partition.table.open_epoch(surges, rules);
            let removed_count = match held_count > max_held_count {
                true => partition.held_votes.enforce_limit(max_held_count / PARTITION_COUNT),
                false => 0,
            };
            if removed_count > 0 {
                self.dropped_rate_count += removed_count;
                let window_epochs = rules.flood_window_epochs;
                self.incomplete_epoch_count =
                    (window_epochs + window_epochs / EXTENSION_DIVISOR).saturating_sub(1);
            }
        }
        self.destinations.open_epoch::<F>(rules);
        let row_count = self.partitions.iter().map(|it| it.table.count_rows()).sum();
        self.shrinker = Shrinker { row_count, last_surges, ..Shrinker::default() };
    }

    /// Must follow [`Self::finish_close`].
    pub fn save_state(&self, rules: &Rules) -> SavedTracker<F> {
        let copy_rates = |it: &Partition<F>| [it.host_rates.clone(), it.source_rates.clone()];
        let mut baselines = self.destinations.save_baselines(rules);
        baselines.extend(self.region_levels.save_levels());
        SavedTracker { baselines, usual_rates: self.partitions.iter().map(copy_rates).collect() }
    }

    /// `saved` is as of `epoch`.
    pub fn restore_state(&mut self, mut saved: SavedTracker<F>, epoch: Epoch, rules: &Rules) {
        self.region_levels.restore_levels(&mut saved.baselines, epoch);
        self.contacts.record_restart();
        self.destinations.restore_baselines(saved.baselines, rules);
        for (partition, rates) in self.partitions.iter_mut().zip(saved.usual_rates) {
            [partition.host_rates, partition.source_rates] = rates;
        }
    }
}
