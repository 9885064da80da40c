//! `/v1/timeline`: a summary of the newest events, for the dashboard. Each request adds the events
//! since the previous one, so it costs nothing while nobody looks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use axum::Json;
use axum::extract::{Query, State};
use ipnet::IpNet;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use sodalis_history::{EventCursor, EventLog, EventType};
use sodalis_sketch::Vector;

use super::api::{Api, wait_for_log};
use super::error::{ApiError, ApiResult};
use super::events::BATCH_COUNT_PER_JOB;

const MAX_SECONDS: i64 = 86_400;
const MAX_INTERVAL_COUNT: i64 = 1440;
const MAX_FLOOD_COUNT: usize = 1000;
const DEFAULT_CHANGE_COUNT: usize = 50;
const MAX_CHANGE_COUNT: usize = 10_000;
const MAX_EXAMPLE_COUNT: usize = 3;

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TimelineQuery {
    seconds: i64,
    step_seconds: i64,
    /// It applies separately to the changes of the blocklist, and to each other type.
    max_changes: usize,
}

impl Default for TimelineQuery {
    fn default() -> Self {
        Self { seconds: 3600, step_seconds: 60, max_changes: DEFAULT_CHANGE_COUNT }
    }
}

#[derive(Serialize)]
pub struct Timeline {
    step_seconds: i64,
    intervals: Vec<Interval>,
    floods: Vec<FloodPeriod>,
    /// The newest first.
    changes: Vec<ChangeGroup>,
    /// The groups of the period that exceed `max_changes`.
    omitted_change_count: usize,
}

#[derive(Serialize)]
struct Interval {
    start: Timestamp,
    listed_count: u64,
    removed_count: u64,
}

/// A period in which this member, or else several members, had floods with `vector`.
#[derive(Clone, Serialize)]
struct FloodPeriod {
    is_own: bool,
    vector: Vector,
    start: Timestamp,
    end: Option<Timestamp>,
    /// Whether the flow records stopped at `end`, so that the flood may have continued.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    flows_stopped: bool,
    /// The floods that have not ended. The member has one for each destination.
    #[serde(skip)]
    ongoing_count: usize,
}

/// The changes of one type that occurred in one second.
#[derive(Clone, Serialize)]
struct ChangeGroup {
    time: Timestamp,
    #[serde(rename = "type")]
    event_type: EventType,
    flows_stopped: bool,
    count: u64,
    examples: Vec<Subject>,
}

#[derive(Clone, Copy, Serialize)]
struct Subject {
    prefix: Option<IpNet>,
    vector: Option<Vector>,
}

/// The fields of an event that the summary uses.
#[derive(Deserialize)]
struct EventFields {
    time: Timestamp,
    occurred: Option<Timestamp>,
    #[serde(rename = "type")]
    event_type: EventType,
    #[serde(alias = "destination")]
    prefix: Option<IpNet>,
    vector: Option<Vector>,
    first_seen: Option<Timestamp>,
    last_seen: Option<Timestamp>,
    #[serde(default)]
    flows_stopped: bool,
}

impl EventFields {
    /// Dates the start of an own flood like the changes in a result: at the close of its first epoch.
    fn find_change_time(&self, epoch_duration: SignedDuration) -> Timestamp {
        let own_time = match self.event_type {
            EventType::OwnFloodStarted => {
                self.first_seen.and_then(|time| time.checked_add(epoch_duration).ok())
            }
            EventType::OwnFloodEnded => self.last_seen,
            _ => self.occurred,
        };
        own_time.unwrap_or(self.time)
    }
}

#[derive(Default)]
pub struct EventSummary {
    cursor: EventCursor,
    /// By Unix second, the numbers of listed and of removed entries.
    counts: BTreeMap<i64, [u64; 2]>,
    floods: VecDeque<FloodPeriod>,
    /// By Unix second, the index of the type, and `flows_stopped`.
    changes: BTreeMap<(Reverse<i64>, usize, bool), ChangeGroup>,
}

impl EventSummary {
    /// Returns `false` at the end of the log.
    fn read_batches(
        &mut self,
        log: &EventLog,
        now: Timestamp,
        epoch_duration: SignedDuration,
    ) -> anyhow::Result<bool> {
        let min_second = now.as_second() - MAX_SECONDS;
        self.counts = self.counts.split_off(&min_second);
        self.changes.split_off(&(Reverse(min_second - 1), 0, false));
        for _ in 0..BATCH_COUNT_PER_JOB {
            let batch = log.read_batch(self.cursor.after_id)?;
            if !self.cursor.advance_past(&batch) {
                *self = Self::default();
                continue;
            }
            let Some(last_line) = batch.lines.lines().next_back() else { return Ok(false) };
            // Of older events, only the start of a flood can still matter.
            let is_recent =
                serde_json::from_str::<EventFields>(last_line)?.time.as_second() >= min_second;
            if is_recent || batch.lines.contains("flood_") {
                for line in batch.lines.lines() {
                    self.add_event(&serde_json::from_str(line)?, epoch_duration);
                }
            }
        }
        Ok(true)
    }

    fn add_event(&mut self, event: &EventFields, epoch_duration: SignedDuration) {
        let &EventFields { event_type, prefix, vector, flows_stopped, .. } = event;
        let time = event.find_change_time(epoch_duration);
        match event_type {
            EventType::SourceListed | EventType::SourceExpired => {
                let index = usize::from(event_type == EventType::SourceExpired);
                self.counts.entry(time.as_second()).or_default()[index] += 1;
            }
            EventType::FloodStarted | EventType::OwnFloodStarted => {
                self.add_flood(event, time, true)
            }
            EventType::FloodEnded | EventType::OwnFloodEnded => self.add_flood(event, time, false),
            EventType::SourceChanged | EventType::OwnSourceListed => {}
        }
        let key = (Reverse(time.as_second()), event_type as usize, flows_stopped);
        let empty = ChangeGroup { time, event_type, flows_stopped, count: 0, examples: Vec::new() };
        let group = self.changes.entry(key).or_insert(empty);
        group.count += 1;
        if group.examples.len() < MAX_EXAMPLE_COUNT {
            group.examples.push(Subject { prefix, vector });
        }
    }

    fn add_flood(&mut self, event: &EventFields, time: Timestamp, is_start: bool) {
        let (Some(vector), is_own) = (event.vector, event.prefix.is_some()) else { return };
        let is_ongoing = |it: &&mut FloodPeriod| {
            (it.is_own, it.vector) == (is_own, vector) && it.ongoing_count > 0
        };
        let start = event.first_seen.unwrap_or(time);
        match (self.floods.iter_mut().rfind(is_ongoing), is_start) {
            (Some(period), true) => {
                (period.start, period.ongoing_count) =
                    (period.start.min(start), period.ongoing_count + 1)
            }
            (Some(period), false) => {
                period.ongoing_count -= 1;
                period.start = period.start.min(start);
                (period.end, period.flows_stopped) =
                    (period.end, period.flows_stopped).max((Some(time), event.flows_stopped));
            }
            (None, true) => {
                self.floods.push_back(FloodPeriod {
                    is_own,
                    vector,
                    start,
                    end: None,
                    flows_stopped: false,
                    ongoing_count: 1,
                });
            }
            (None, false) => {}
        }
        if self.floods.len() > MAX_FLOOD_COUNT {
            let index = self.floods.iter().position(|period| period.ongoing_count == 0);
            self.floods.remove(index.unwrap_or(0));
        }
    }

    /// The last interval contains `now`.
    fn create_timeline(&self, query: &TimelineQuery, now: Timestamp) -> Timeline {
        let &TimelineQuery { seconds, step_seconds, max_changes } = query;
        let end_second = (now.as_second() / step_seconds + 1) * step_seconds;
        let start_second = end_second - seconds;
        let create_interval = |second: i64| {
            let counts = self.counts.range(second..second + step_seconds).map(|(_, it)| it);
            Interval {
                start: Timestamp::from_second(second).unwrap_or_default(),
                listed_count: counts.clone().map(|[listed, _]| listed).sum(),
                removed_count: counts.map(|[_, removed]| removed).sum(),
            }
        };
        let is_recent = |time: Timestamp| time.as_second() >= start_second;
        let floods = self.floods.iter().map(|period| FloodPeriod {
            end: period.end.filter(|_| period.ongoing_count == 0),
            flows_stopped: period.flows_stopped && period.ongoing_count == 0,
            ..*period
        });
        let groups = self.changes.values().take_while(|group| is_recent(group.time));
        let mut counts = [0; EventType::ALL.len()];
        let changes = Vec::from_iter(
            groups
                .clone()
                .filter(|group| {
                    let quota_type = match group.event_type {
                        EventType::SourceChanged | EventType::SourceExpired => {
                            EventType::SourceListed
                        }
                        other => other,
                    };
                    counts[quota_type as usize] += 1;
                    counts[quota_type as usize] <= max_changes
                })
                .cloned(),
        );
        Timeline {
            step_seconds,
            intervals: (start_second..end_second)
                .step_by(step_seconds as usize)
                .map(create_interval)
                .collect(),
            floods: floods.filter(|period| period.end.is_none_or(is_recent)).collect(),
            omitted_change_count: groups.count() - changes.len(),
            changes,
        }
    }
}

pub async fn get_timeline(
    State(api): State<Api>,
    Query(query): Query<TimelineQuery>,
) -> ApiResult<Json<Timeline>> {
    let TimelineQuery { seconds, step_seconds, max_changes } = query;
    if max_changes > MAX_CHANGE_COUNT {
        let cause = format!("max_changes = {max_changes} exceeds {MAX_CHANGE_COUNT}");
        return Err(ApiError::from_invalid_request(cause));
    }
    if !(1..=MAX_SECONDS).contains(&seconds)
        || !(1..=seconds).contains(&step_seconds)
        || seconds % step_seconds != 0
        || seconds / step_seconds > MAX_INTERVAL_COUNT
    {
        return Err(ApiError::from_invalid_request(format!(
            "seconds = {seconds} and step_seconds = {step_seconds}, expected at most {MAX_SECONDS} \
             seconds in 1 to {MAX_INTERVAL_COUNT} whole steps"
        )));
    }
    let feed = &api.views.events;
    wait_for_log(feed).await?;
    let now = api.views.gateway.get_time();
    let timing = api.views.gateway.get_consortium().get_latest().timing;
    let epoch_duration = SignedDuration::from_secs(timing.epoch_seconds as i64);
    loop {
        // The job holds the lock, so a client that disconnects loses none of its progress.
        let mut summary = api.event_summary.clone().lock_owned().await;
        let read = move |log: &EventLog| {
            summary.read_batches(log, now, epoch_duration).map(|has_more| (has_more, summary))
        };
        let (has_more, summary) =
            feed.use_log(read).await.map_err(ApiError::from_unavailability)?;
        if !has_more {
            return Ok(Json(summary.create_timeline(&query, api.views.gateway.get_time())));
        }
    }
}
