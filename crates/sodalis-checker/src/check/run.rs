//! A history, indexed for the checks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};

use super::schedule::Schedule;
use crate::cluster::UPLOAD_OFFSET_MS;
use crate::history::{Consortium, Endpoint, Entry, Event, Observation, Submission, Traffic};
use crate::workload::Workload;

pub struct Run<'a> {
    pub workload: &'a Workload,
    pub consortium: &'a Consortium,
    pub epochs: RangeInclusive<u64>,
    pub schedule: Schedule<'a>,
    /// Every variant that any gateway served, in the order of the events.
    pub entries: BTreeMap<u64, Vec<(&'a str, &'a Entry)>>,
    /// By member, in the order of time.
    pub observations: BTreeMap<&'a str, Vec<&'a Observation>>,
    /// By epoch and member, in the order of time.
    pub submissions: BTreeMap<(u64, &'a str), Vec<&'a Submission>>,
    /// By epoch and member, one for each collector.
    pub traffic: BTreeMap<(u64, &'a str), Vec<&'a Traffic>>,
    /// By epoch and member, when the result first appeared on the stream.
    pub arrival_times_ms: BTreeMap<(u64, &'a str), u64>,
    /// The member and time of the first streamed result after each start of an agent.
    pub stream_starts: BTreeSet<(&'a str, u64)>,
}

impl<'a> Run<'a> {
    pub fn from_events(events: &'a [Event]) -> Result<Self> {
        let mut starts = events.iter().filter_map(|event| match event {
            Event::Start { workload, consortium, first_epoch } => {
                Some((workload, consortium, *first_epoch))
            }
            _ => None,
        });
        let (workload, consortium, first_epoch) =
            starts.next().context("the history has no start event")?;
        ensure!(
            starts.all(|start| start == (workload, consortium, first_epoch)),
            "the agents differ in their consortium, traffic options or start time"
        );
        let mut run = Self {
            workload,
            consortium,
            epochs: first_epoch..=first_epoch,
            schedule: Schedule::from_events(events, workload, consortium),
            entries: BTreeMap::new(),
            observations: BTreeMap::new(),
            submissions: BTreeMap::new(),
            traffic: BTreeMap::new(),
            arrival_times_ms: BTreeMap::new(),
            stream_starts: BTreeSet::new(),
        };
        let mut last_epochs = BTreeMap::new();
        let mut streamed_members = BTreeSet::new();
        for event in events {
            match event {
                Event::Entry { digest, entry } => {
                    let variants = run.entries.entry(entry.epoch).or_default();
                    if variants.iter().all(|(known_digest, _)| known_digest != digest) {
                        variants.push((digest, entry));
                    }
                }
                Event::Observation(observation) => {
                    run.observations.entry(&observation.member).or_default().push(observation);
                    if observation.endpoint == Endpoint::Stream {
                        let key = (observation.epoch, observation.member.as_str());
                        run.arrival_times_ms.entry(key).or_insert(observation.time_ms);
                        if streamed_members.insert(&observation.member) {
                            run.stream_starts.insert((&observation.member, observation.time_ms));
                        }
                    }
                }
                Event::Submission(submission) => {
                    run.submissions
                        .entry((submission.epoch, &submission.member))
                        .or_default()
                        .push(submission);
                }
                Event::Traffic(traffic) => {
                    run.traffic.entry((traffic.epoch, &traffic.member)).or_default().push(traffic);
                }
                Event::End { member, last_epoch } => {
                    last_epochs.insert(member, *last_epoch);
                }
                Event::Start { .. } => streamed_members.clear(),
                _ => {}
            }
        }
        for Observation { epoch, digest, .. } in run.observations.values().flatten() {
            let mut variants = run.entries.get(epoch).into_iter().flatten();
            ensure!(
                variants.any(|(known_digest, _)| known_digest == digest),
                "no entry event for {digest}"
            );
        }
        let mut last_epoch = u64::MAX;
        for member in &workload.members {
            let epoch =
                last_epochs.get(member).with_context(|| format!("no end event for {member}"))?;
            last_epoch = last_epoch.min(*epoch);
        }
        run.epochs = first_epoch..=last_epoch;
        Ok(run)
    }

    /// Returns the first variant of each epoch of the run that has a result.
    pub fn list_entries(&self) -> impl Iterator<Item = &'a Entry> {
        self.entries.range(self.epochs.clone()).map(|(_, variants)| variants[0].1)
    }

    pub fn get_close_ms(&self, epoch: u64) -> u64 {
        (epoch + 1) * self.workload.epoch_ms
    }

    pub fn get_upload_ms(&self, epoch: u64) -> u64 {
        self.get_close_ms(epoch) + UPLOAD_OFFSET_MS
    }

    /// Returns the first epoch of the run that a gateway must still have at `time_ms`.
    pub fn get_first_retained_epoch(&self, time_ms: u64) -> u64 {
        let start_ms = time_ms.saturating_sub(self.consortium.retention_ms.unwrap_or(u64::MAX));
        start_ms.div_ceil(self.workload.epoch_ms).max(*self.epochs.start())
    }

    /// Returns the time from the epoch's start until its result reached the first gateway.
    pub fn get_lifetime_ms(&self, epoch: u64) -> RangeInclusive<u64> {
        let arrivals = self.arrival_times_ms.range((epoch, "")..(epoch + 1, ""));
        let first_arrival_ms = arrivals.map(|(_, time_ms)| *time_ms).min();
        epoch * self.workload.epoch_ms..=first_arrival_ms.unwrap_or(u64::MAX)
    }

    /// Whether neither the gateway nor a collector of `member` had a fault during the epoch's lifetime.
    pub fn is_member_healthy(&self, member: &str, epoch: u64) -> bool {
        self.schedule.list_member_faults(member, self.get_lifetime_ms(epoch)).next().is_none()
    }

    /// Whether all records of `epoch` were sent to all collectors of `member`, running or not.
    pub fn is_input_complete(&self, member: &str, epoch: u64) -> bool {
        let traffic = self.traffic.get(&(epoch, member)).into_iter().flatten();
        traffic.filter(|traffic| traffic.is_complete).count() == self.workload.collector_count
    }

    /// Whether all edge probes of `epoch` reached the collectors of `member` within it.
    pub fn has_timely_edge_probes(&self, member: &str, epoch: u64) -> bool {
        let traffic = self.traffic.get(&(epoch, member)).into_iter().flatten();
        traffic.filter(|traffic| !traffic.has_late_edge_probes).count()
            == self.workload.collector_count
    }

    /// Whether the scan window of `member` must hold its records of `epoch`.
    pub fn is_window_complete(&self, member: &String, epoch: u64) -> bool {
        let variants = self.entries.get(&epoch);
        self.is_input_complete(member, epoch)
            && (self.is_member_healthy(member, epoch)
                || variants.is_some_and(|variants| variants[0].1.is_full_contributor(member)))
    }
}
