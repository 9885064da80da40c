//! Telling the traffic that was running before its exporter was first heard from new traffic.
//!
//! A *feed* is the records of one exporter, counted with one address space. In its *warm-up*, a
//! record is *initial* if earlier epochs could not have shown its traffic.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use foldhash::{HashMap, HashSet};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_flow::{Correction, ExporterId};
use sodalis_protocol::Epoch;

use crate::count::counter::Observation;
use crate::flood::bursts::{MAX_BURST_EPOCHS, count_max_period_epochs};
use crate::flood::flushes::EndTimes;
use crate::settings::Rules;

/// The first epoch with records may be incomplete, and the second is the first whole one.
const MIN_WARM_UP_EPOCHS: u32 = 2;
/// The shortest warm-up of the records for which [`Observation::needs_baseline`] holds.
const MIN_WARM_UP_SECONDS: u32 = 20;
/// The longest active timeout, or time between two exports, that is allowed for.
pub const MAX_EXPORT_INTERVAL_SECONDS: u32 = 120;
/// A flow that is older than its feed has its true rate from this record on, if its deltas keep its start.
const FLOW_START_RECORD_COUNT: u32 = 3;
/// Further feeds get no warm-up.
pub const MAX_FEED_COUNT: usize = 1 << 16;
/// The bit of [`FeedRun::feed`] that is set if the records state their sampling interval.
const HAS_INTERVAL: u64 = 1;

/// How many of an epoch's records a member has received.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coverage {
    Empty,
    /// Its totals are lower bounds.
    Partial,
    Whole,
}

/// Consecutive observations of one feed.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct FeedRun {
    pub feed: u64,
    pub end_times: EndTimes,
    /// Of IPv4 and of IPv6.
    observation_counts: [u32; 2],
}

impl FeedRun {
    /// Replaces the feed by one that is distinct for each value that `get_variant` returns for its ID.
    pub fn split_feed(&mut self, get_variant: impl Fn(u64) -> u64) {
        self.feed ^=
            get_variant(self.feed & !HAS_INTERVAL).wrapping_mul(0xd6e8_feb8_6659_fd93) << 1;
    }
}

/// Returns each of `runs` with the index ranges of its IPv4 and IPv6 observations.
pub fn list_run_ranges(runs: &[FeedRun]) -> impl Iterator<Item = (&FeedRun, [Range<usize>; 2])> {
    runs.iter().scan([0; 2], |ends, run| {
        let (starts, counts) = (*ends, run.observation_counts);
        *ends = [0, 1].map(|family| starts[family] + counts[family] as usize);
        Some((run, [0, 1].map(|family| starts[family]..ends[family])))
    })
}

/// Creates the [`FeedRun`]s of a collector.
pub struct FeedRecorder {
    space_hash: u64,
    exporter_hash: u64,
    /// The feeds that have a run in the pending counts.
    recorded_feeds: HashSet<u64>,
}

impl FeedRecorder {
    pub fn new(address_space: &[IpNet], unused_space: &[IpNet]) -> Self {
        let spaces = [address_space, unused_space].map(|space| IpNet::aggregate(&space.to_vec()));
        let hash = blake3::hash(format!("{spaces:?}").as_bytes());
        let [space_hash, ..]: [u64; 4] = bytemuck::cast(*hash.as_bytes());
        Self { space_hash, exporter_hash: 0, recorded_feeds: HashSet::default() }
    }

    pub fn set_exporter(&mut self, exporter: ExporterId) {
        self.exporter_hash = exporter.0 << 1;
    }

    pub fn get_feed_id(&self) -> u64 {
        (self.space_hash ^ self.exporter_hash) & !HAS_INTERVAL
    }

    pub fn create_empty_run(&self, has_interval: bool) -> FeedRun {
        let feed = self.get_feed_id() | u64::from(has_interval);
        FeedRun { feed, end_times: EndTimes::default(), observation_counts: [0; 2] }
    }

    /// Attributes the latest `observation_counts` to the exporter.
    pub fn add_run(
        &mut self,
        runs: &mut Vec<FeedRun>,
        has_interval: bool,
        observation_counts: [u32; 2],
        end_times: EndTimes,
    ) {
        let feed = self.get_feed_id() | u64::from(has_interval);
        if let Some(last) = runs.last_mut().filter(|last| last.feed == feed) {
            let counts = last.observation_counts;
            last.observation_counts =
                [0, 1].map(|family| counts[family].saturating_add(observation_counts[family]));
            last.end_times = last.end_times.merge_times(end_times);
            return;
        }
        if runs.is_empty() {
            self.recorded_feeds.clear();
        }
        if self.recorded_feeds.insert(feed) || observation_counts != [0, 0] {
            runs.push(FeedRun { feed, end_times, observation_counts });
        }
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Feed {
    /// The whole epochs, and those of periodic silences, since its first record.
    age: u32,
    /// The `age` at the last gap in its warm-up, in which the record of a long flow may have been lost.
    gap_age: u32,
    has_interval: bool,
    /// The last closed epoch with a record of it.
    last_epoch: Option<Epoch>,
    has_open_records: bool,
    /// Whether its traffic is in baselines of a version 2 window. Those lack the UDP streams from server
    /// ports, the records to unused space that need a baseline, and those with a [`Correction`].
    #[serde(skip)]
    is_migrated: bool,
}

fn count_warm_up_epochs(duration_millis: u32, rules: &Rules) -> u32 {
    let seconds = duration_millis.div_ceil(1000).min(MAX_EXPORT_INTERVAL_SECONDS);
    MIN_WARM_UP_EPOCHS + seconds.div_ceil(rules.epoch_seconds)
}

impl Feed {
    pub fn is_initial<Host, Address>(
        &self,
        observation: &Observation<Host, Address>,
        correction: Option<Correction>,
        rules: &Rules,
    ) -> bool {
        let may_be_unlearned = observation.needs_baseline()
            && (observation.has_server_port() || observation.has_unused_destination());
        if self.is_migrated && !may_be_unlearned && correction.is_none() {
            return false;
        }
        let duration_millis = observation.duration_millis;
        self.age < MIN_WARM_UP_EPOCHS
            || (observation.needs_baseline()
                && self.age < MIN_WARM_UP_SECONDS.div_ceil(rules.epoch_seconds))
            || (duration_millis > rules.epoch_seconds.saturating_mul(1000)
                && self.age - self.gap_age < count_warm_up_epochs(duration_millis, rules))
            || (correction == Some(Correction::FlowStart)
                && self.is_warming_up(duration_millis, rules))
    }

    /// Returns whether some records of `duration_millis` are still initial.
    fn is_warming_up(&self, duration_millis: u32, rules: &Rules) -> bool {
        let period_epochs = count_warm_up_epochs(duration_millis, rules) - MIN_WARM_UP_EPOCHS;
        self.age - self.gap_age < MIN_WARM_UP_EPOCHS + FLOW_START_RECORD_COUNT * period_epochs
    }
}

/// The latest runs of a member's epochs with and without records. A silence between short bursts that
/// repeats is no outage.
#[derive(Clone, Copy, Default)]
struct SilenceHistory {
    /// The length of the silence before the last burst, or 0 if that may have been an outage.
    expected_epochs: u64,
    burst_epochs: usize,
    silent_epochs: u64,
}

impl SilenceHistory {
    /// Adds `epoch_count` epochs without a record, and returns whether the silence is still periodic.
    fn add_silence(&mut self, epoch_count: u64) -> bool {
        self.silent_epochs = self.silent_epochs.saturating_add(epoch_count);
        // A period need not be a multiple of the epoch.
        self.has_short_burst()
            && self.expected_epochs > 0
            && self.silent_epochs <= self.expected_epochs + 1
    }

    fn add_whole_epoch(&mut self, rules: &Rules) {
        if self.silent_epochs > 0 {
            let is_period = self.has_short_burst()
                && self.silent_epochs < count_max_period_epochs(rules) as u64;
            let expected_epochs = if is_period { self.silent_epochs } else { 0 };
            *self = Self { expected_epochs, ..Self::default() };
        }
        self.burst_epochs += 1;
    }

    fn has_short_burst(&self) -> bool {
        (1..=MAX_BURST_EPOCHS).contains(&self.burst_epochs)
    }
}

/// The feeds of a member.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Feeds {
    feeds: HashMap<u64, Feed>,
    last_epoch: Option<Epoch>,
    /// The last epoch of restored baselines whose feeds are not known. Until those would be stale, or
    /// every running exporter has had the time to export, each new feed [`Feed::is_migrated`].
    unknown_feeds_epoch: Option<Epoch>,
    #[serde(skip)]
    silences: SilenceHistory,
}

impl Feeds {
    pub fn from_unknown_feeds(last_epoch: Option<Epoch>) -> Self {
        Self { unknown_feeds_epoch: last_epoch, ..Self::default() }
    }

    /// Records the feed of `run`, and returns it if it is in its warm-up.
    pub fn add_run(&mut self, run: &FeedRun, rules: &Rules) -> Option<Feed> {
        let (key, has_interval) = (run.feed & !HAS_INTERVAL, run.feed & HAS_INTERVAL != 0);
        if self.feeds.len() >= MAX_FEED_COUNT && !self.feeds.contains_key(&key) {
            return None;
        }
        let is_migrated = self.unknown_feeds_epoch.is_some();
        let new_feed = Feed { has_interval, is_migrated, ..Feed::default() };
        let feed = self.feeds.entry(key).or_insert(new_feed);
        // Until now its rates were too low by the interval.
        if has_interval && !feed.has_interval {
            *feed = new_feed;
        }
        feed.has_open_records = true;
        feed.is_warming_up(u32::MAX, rules).then_some(*feed)
    }

    /// Returns how many epochs after the last closed one, up to `epoch`, are a periodic silence, or `None`
    /// if records of them may be lost.
    fn advance_to_epoch(&mut self, epoch: Epoch, coverage: Coverage, rules: &Rules) -> Option<u64> {
        let first_epoch = self.last_epoch.replace(epoch).map_or(epoch, |last_epoch| last_epoch + 1);
        if epoch < first_epoch || coverage == Coverage::Partial {
            self.silences = SilenceHistory::default();
            return None;
        }
        let silent_count = epoch.0 - first_epoch.0 + u64::from(coverage == Coverage::Empty);
        let is_periodic = silent_count == 0 || self.silences.add_silence(silent_count);
        if coverage == Coverage::Whole {
            self.silences.add_whole_epoch(rules);
        }
        is_periodic.then_some(silent_count)
    }

    pub fn close_epoch(&mut self, epoch: Epoch, coverage: Coverage, rules: &Rules) {
        let silent_count = self.advance_to_epoch(epoch, coverage, rules);
        let is_stale = |last_epoch: Option<Epoch>| {
            last_epoch.is_some_and(|last_epoch| rules.is_stale(last_epoch, epoch))
        };
        if is_stale(self.unknown_feeds_epoch) {
            self.unknown_feeds_epoch = None;
            self.feeds.retain(|_, feed| feed.last_epoch.is_some());
        }
        self.feeds.retain(|_, feed| !is_stale(feed.last_epoch));
        for feed in self.feeds.values_mut() {
            if std::mem::take(&mut feed.has_open_records) {
                feed.last_epoch = Some(epoch);
            }
            match silent_count {
                None if feed.age < count_warm_up_epochs(u32::MAX, rules) => feed.gap_age = feed.age,
                Some(count) if feed.age >= MIN_WARM_UP_EPOCHS => {
                    feed.age = feed.age.saturating_add(count as u32);
                }
                _ => {}
            }
            feed.age = feed.age.saturating_add((coverage == Coverage::Whole).into());
            if feed.age >= count_warm_up_epochs(u32::MAX, rules) {
                self.unknown_feeds_epoch = None;
            }
        }
    }
}
