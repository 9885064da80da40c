//! Telling the traffic that was running before its exporter was first heard from new traffic.
//!
//! A *feed* is the records of one exporter, counted with one address space. In its *warm-up*,
//! the feed's traffic is learned as ordinary. A record is *initial* if it began before that ended.

use std::collections::BTreeSet;
use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use foldhash::{HashMap, HashSet};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_flow::ExporterId;
use sodalis_protocol::Epoch;

use crate::settings::{MIN_WARM_UP_EPOCHS, Rules};

/// A feed gets another warm-up after it has been silent for this long.
pub const MAX_SILENCE_SECONDS: u64 = 1800;
/// An exporter sends each of its flows within this time.
const MAX_EXPORT_INTERVAL_SECONDS: u32 = 65;
/// The epochs from which a new feed shows how often it exports. One export can span two.
const MIN_PEER_EPOCH_COUNT: u32 = 3;
/// Further feeds get no warm-up.
pub const MAX_FEED_COUNT: usize = 1 << 16;
/// The bit of [`FeedRun::feed`] that is set if the records state their sampling interval.
const HAS_INTERVAL: u64 = 1;

/// Whether a member has received any of an epoch's records, and whether it has lost any.
#[derive(Clone, Copy, Default)]
pub struct Coverage {
    pub has_records: bool,
    pub has_loss: bool,
}

/// Consecutive observations of one feed.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct FeedRun {
    pub feed: u64,
    /// Of IPv4 and of IPv6.
    pub observation_counts: [u32; 2],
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
        FeedRun { feed, observation_counts: [0; 2] }
    }

    /// Attributes the latest `observation_counts` to the exporter.
    pub fn add_run(
        &mut self,
        runs: &mut Vec<FeedRun>,
        has_interval: bool,
        observation_counts: [u32; 2],
    ) {
        let feed = self.get_feed_id() | u64::from(has_interval);
        if let Some(last) = runs.last_mut().filter(|last| last.feed == feed) {
            let counts = last.observation_counts;
            last.observation_counts =
                [0, 1].map(|family| counts[family].saturating_add(observation_counts[family]));
            return;
        }
        if runs.is_empty() {
            self.recorded_feeds.clear();
        }
        if self.recorded_feeds.insert(feed) || observation_counts != [0, 0] {
            runs.push(FeedRun { feed, observation_counts });
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Feed {
    /// The closed epochs since its first record.
    age: u32,
    /// The `age` at which its warm-up ends. A loss of initial records raises it.
    warm_age: u32,
    /// The epochs between the end of its warm-up and such a loss. A lost initial record began at least that long before
    /// its arrival, so no more recent record is the next one of its flow.
    #[serde(skip)]
    lossless_epoch_count: u32,
    has_interval: bool,
    /// The last closed epoch with a record of it, or `None` if the open epoch has one.
    last_epoch: Option<Epoch>,
    #[serde(skip)]
    pauses: Pauses,
}

/// The epochs without a record of one feed.
#[derive(Clone, Copy, Default)]
struct Pauses {
    observed_count: u32,
    /// The part of `observed_count` from before a restart, whose pauses are unknown.
    restored_count: u32,
    /// The length of the current pause, and of the longest one that was no outage.
    length: u32,
    usual_length: u32,
    /// The epochs for which its flows are still returning after an outage.
    return_count: u32,
    /// Its `observed_count` before that outage, less a warm-up. Younger feeds began during the outage.
    outage_count: u32,
    /// Whether such a feed is still active. If none is, the traffic has only moved there and back.
    has_new_peer: bool,
    /// After an unusual pause that was too short for an outage: its `observed_count` at the pause's start and end.
    short_pause: Option<[u32; 2]>,
}

/// States that a feed has just returned from an outage.
#[derive(Clone, Copy)]
pub struct FeedReturn {
    /// Whether an active feed began meanwhile, whose warm-up may have taken this one for replaced.
    pub has_new_peer: bool,
}

impl Pauses {
    /// It is `max_interval` unless the feed has been observed for `min_count` epochs before its current pause.
    fn get_export_interval(&self, min_count: u32, max_interval: u32) -> u32 {
        let known_count =
            self.observed_count.saturating_sub(self.length).saturating_sub(self.restored_count);
        if known_count >= min_count { self.usual_length + 1 } else { max_interval }
    }

    /// Returns the length of the current pause, if it was an outage. An exporter with a new source port gets
    /// its feed back within three export intervals.
    fn end_pause(&mut self, max_interval: u32) -> Option<u32> {
        let interval = self.get_export_interval(max_interval, max_interval);
        let length = std::mem::take(&mut self.length);
        if length > 3 * interval {
            return Some(length);
        }
        if length > self.usual_length {
            self.short_pause = Some([self.observed_count - length, self.observed_count]);
        }
        self.usual_length = self.usual_length.max(length).min(max_interval);
        None
    }

    fn close_epoch(&mut self, is_silent: bool, max_interval: u32) {
        self.observed_count = self.observed_count.saturating_add(1);
        self.length += u32::from(is_silent);
        self.return_count = self.return_count.saturating_sub(1);
        self.short_pause.take_if(|[_, end]| self.observed_count - *end > max_interval);
    }
}

impl Feed {
    fn count_warm_epochs(&self) -> u32 {
        self.age.saturating_add(1).saturating_sub(self.warm_age).max(self.lossless_epoch_count)
    }
}

/// The feeds of a member.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Feeds {
    feeds: HashMap<u64, Feed>,
    /// The last epoch with any record.
    last_epoch: Option<Epoch>,
}

impl Feeds {
    /// Records the feed of `run`. Returns the epochs from the end of its warm-up to the end of the open
    /// epoch, which is 0 during the warm-up.
    pub fn add_run(&mut self, run: &FeedRun, rules: &Rules) -> u32 {
        let (key, has_interval) = (run.feed & !HAS_INTERVAL, run.feed & HAS_INTERVAL != 0);
        if self.feeds.len() >= MAX_FEED_COUNT && !self.feeds.contains_key(&key) {
            return u32::MAX;
        }
        let new_feed = Feed {
            age: 0,
            warm_age: MIN_WARM_UP_EPOCHS,
            lossless_epoch_count: 0,
            has_interval,
            last_epoch: None,
            pauses: Pauses::default(),
        };
        let feed = self.feeds.entry(key).or_insert(new_feed);
        // Until now its rates were too low by the interval.
        if has_interval && !feed.has_interval {
            *feed = new_feed;
        }
        feed.last_epoch = None;
        let max_interval = MAX_EXPORT_INTERVAL_SECONDS.div_ceil(rules.epoch_seconds);
        let (warm_count, observed_count) = (feed.count_warm_epochs(), feed.pauses.observed_count);
        if let Some(length) = feed.pauses.end_pause(max_interval) {
            let max_count = observed_count.min(length + MIN_WARM_UP_EPOCHS);
            let has_new_peer = self.feeds.values().any(|it| it.pauses.observed_count < max_count);
            self.feeds.entry(key).and_modify(|it| {
                it.pauses = Pauses {
                    return_count: max_interval,
                    outage_count: observed_count - max_count,
                    has_new_peer,
                    ..it.pauses
                };
            });
        }
        warm_count
    }

    /// Continues the pauses that the feeds had when they were saved.
    pub fn restore_pauses(&mut self) {
        for Feed { age, last_epoch, pauses, .. } in self.feeds.values_mut() {
            let length =
                self.last_epoch.zip(*last_epoch).map_or(0, |(a, b)| a.0.saturating_sub(b.0));
            let length = length.min((*age).into()) as u32;
            *pauses =
                Pauses { observed_count: *age, restored_count: *age, length, ..Pauses::default() };
        }
    }

    pub fn find_return(&self, run: &FeedRun) -> Option<FeedReturn> {
        let Pauses { return_count, has_new_peer, .. } =
            self.feeds.get(&(run.feed & !HAS_INTERVAL))?.pauses;
        (return_count > 0).then_some(FeedReturn { has_new_peer })
    }

    /// Takes a short pause for an outage if a feed that began during it has a record in the open epoch, and the
    /// pause ended in an earlier one. After a change of the source port, that feed would have ended with the pause.
    fn confirm_short_pauses(&mut self, max_interval: u32) {
        let active_feeds = self.feeds.values().filter(|feed| feed.last_epoch.is_none());
        let active_counts = BTreeSet::from_iter(active_feeds.map(|it| it.pauses.observed_count));
        for Feed { pauses, .. } in self.feeds.values_mut() {
            let observed_count = pauses.observed_count;
            let is_outage = |&mut [start, end]: &mut [u32; 2]| {
                let max_count = (observed_count - start + MIN_WARM_UP_EPOCHS).min(observed_count);
                end < observed_count
                    && active_counts.range(observed_count - end..max_count).next().is_some()
            };
            if let Some([start, _]) = pauses.short_pause.take_if(is_outage) {
                (pauses.return_count, pauses.has_new_peer) = (max_interval + 1, true);
                pauses.outage_count = start.saturating_sub(MIN_WARM_UP_EPOCHS);
            }
        }
    }

    fn update_new_peers(&mut self, max_interval: u32) {
        let pauses = self.feeds.values().map(|feed| &feed.pauses);
        let active = pauses
            .filter(|it| it.length <= it.get_export_interval(MIN_PEER_EPOCH_COUNT, max_interval));
        let min_count = active.map(|it| it.observed_count).min();
        for Feed { pauses, .. } in self.feeds.values_mut() {
            pauses.has_new_peer =
                min_count.is_some_and(|it| it < pauses.observed_count - pauses.outage_count);
        }
    }

    /// Returns the same as [`Self::add_run`] for the [`FeedRun::feed`] `id`, if that feed is known and has counted at the same scale.
    pub fn find_warm_epoch_count(&self, id: u64) -> Option<u32> {
        let feed = self.feeds.get(&(id & !HAS_INTERVAL))?;
        (feed.has_interval || id & HAS_INTERVAL == 0).then(|| feed.count_warm_epochs())
    }

    /// Returns whether the warm-up of any feed covers the open epoch. An epoch without records does
    /// not count: it hides no flood, and does not advance a warm-up. A loss does not prolong this public
    /// mark, because it has its own mark and may depend on the traffic.
    pub fn has_warm_up(&self, rules: &Rules) -> bool {
        self.feeds.values().any(|feed| feed.age < MIN_WARM_UP_EPOCHS + rules.added_warm_up_epochs)
            && self.feeds.values().any(|feed| feed.last_epoch.is_none())
    }

    /// Returns the last epoch with any record.
    pub fn get_last_epoch(&self) -> Option<Epoch> {
        self.last_epoch
    }

    /// Forgets the feeds whose last record is too long before `epoch`, so that they get another warm-up.
    pub fn expire_feeds(&mut self, epoch: Epoch, rules: &Rules) {
        self.feeds.retain(|_, feed| {
            let silent_epochs = feed.last_epoch.map_or(0, |last| epoch.0.abs_diff(last.0));
            silent_epochs.saturating_mul(rules.epoch_seconds.into()) <= MAX_SILENCE_SECONDS
        });
    }

    /// Returns whether records may have been lost: `epoch` is partial, or the member has had no record
    /// for longer than any exporter waits between two exports.
    pub fn close_epoch(&mut self, epoch: Epoch, coverage: Coverage, rules: &Rules) -> bool {
        let elapsed_epochs = self.last_epoch.map_or(1, |last| epoch.0.wrapping_sub(last.0));
        let has_loss = coverage.has_loss || elapsed_epochs > rules.bucket_count.into();
        self.expire_feeds(epoch, rules);
        if coverage.has_records || coverage.has_loss {
            self.last_epoch = Some(epoch);
        }
        let max_interval = MAX_EXPORT_INTERVAL_SECONDS.div_ceil(rules.epoch_seconds);
        self.confirm_short_pauses(max_interval);
        for feed in self.feeds.values_mut() {
            feed.pauses.close_epoch(feed.last_epoch.is_some(), max_interval);
            feed.last_epoch.get_or_insert(epoch);
            let lossless_epoch_count = feed.age.saturating_sub(feed.warm_age);
            let added_age = if feed.age > 0 && !has_loss { elapsed_epochs as u32 } else { 1 };
            feed.age = feed.age.saturating_add(added_age * u32::from(coverage.has_records));
            // The first record of a long flow may be among the lost ones, so its next one is initial.
            if has_loss && feed.age <= rules.bucket_count {
                feed.warm_age = feed.warm_age.max(feed.age + 1);
                feed.lossless_epoch_count = feed.lossless_epoch_count.max(lossless_epoch_count);
            }
        }
        self.update_new_peers(max_interval);
        has_loss
    }
}
