//! This node's knowledge of the silent groups, the delayed epochs and the spare.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_net::timeouts::{
    CONTACT_TIMEOUT, IDLE_REPORT_INTERVAL, PROBE_INTERVAL, REPORT_LIFETIME,
};
use sodalis_protocol::epoch::{ContactDuration, ContactDurations, WorkingInterval};
use sodalis_protocol::liveness::{
    GroupReport, GroupReports, LivenessView, MAX_DELAY_COUNT, find_second_highest,
};
use sodalis_protocol::{Epoch, GroupId, GroupSet};
use tokio::sync::watch;
use tokio::time::Instant;

/// The limit is per group, so that one group's interruptions do not evict the intervals of another.
const MAX_ENDED_INTERVAL_COUNT: usize = 32;

pub struct Liveness {
    /// The leader computes it, and the other nodes follow the leader's.
    view: watch::Sender<Arc<LivenessView>>,
    /// The last report of each other group, with the time of its arrival. Every voter has them.
    pub reports: watch::Sender<BTreeMap<GroupId, (GroupReport, Instant)>>,
    /// The latest epochs that this node finds delayed. A leader also has those of the other nodes.
    pub delays: watch::Sender<BTreeSet<Epoch>>,
    /// Of the last probe that each other group has answered. Only a leader sends probes.
    round_trip_times: Mutex<BTreeMap<GroupId, Duration>>,
    contacts: Mutex<BTreeMap<GroupId, Contact>>,
}

/// The reports of another group since their last gap.
struct Contact {
    start_time: Instant,
    /// Of the first report after this group's last suspicion of the sender.
    working_start_time: Option<Instant>,
    /// Of the first report after the last one that was overdue by the schedule around a close.
    steady_start_time: Instant,
    /// When the next report is overdue.
    expiry_time: Instant,
    /// The latest intervals in which the sender worked before `working_start_time`, also before a gap.
    ended_intervals: VecDeque<Range<Instant>>,
}

impl Contact {
    fn end_working_interval(&mut self) {
        if let Some(start_time) = self.working_start_time.take() {
            self.ended_intervals.truncate(MAX_ENDED_INTERVAL_COUNT - 1);
            self.ended_intervals.push_front(start_time..self.expiry_time.min(Instant::now()));
        }
    }
}

impl Liveness {
    pub fn new(groups: GroupSet) -> Self {
        let (reports, delays, round_trip_times, contacts) = Default::default();
        Self {
            view: watch::Sender::new(Arc::new(LivenessView::new(groups))),
            reports,
            delays,
            round_trip_times,
            contacts,
        }
    }

    pub fn get_view(&self) -> Arc<LivenessView> {
        self.view.borrow().clone()
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<LivenessView>> {
        self.view.subscribe()
    }

    pub fn set_view(&self, view: Arc<LivenessView>) {
        for group in view.own_report.suspected_groups {
            self.contacts.lock().entry(group).and_modify(Contact::end_working_interval);
        }
        self.view.send_if_modified(|known| std::mem::replace(known, view) != *known);
    }

    /// Makes this group report that the evaluation of `epoch` is delayed.
    pub fn report_delay(&self, epoch: Epoch) {
        self.delays.send_if_modified(|epochs| {
            epochs.insert(epoch)
                && (epochs.len() <= MAX_DELAY_COUNT || epochs.pop_first() != Some(epoch))
        });
    }

    pub fn record_round_trip(&self, group: GroupId, duration: Duration) {
        self.round_trip_times.lock().insert(group, duration);
    }

    /// Returns the longest round-trip time to another group that one faulty group cannot have raised.
    pub fn estimate_round_trip_time(&self) -> Duration {
        find_second_highest(self.round_trip_times.lock().values().copied()).unwrap_or_default()
    }

    /// A stall of this node interrupts every contact too.
    pub fn list_contact_durations(&self) -> ContactDurations {
        let contacts = self.contacts.lock();
        let get_millis = |time: Instant| time.elapsed().as_millis() as u64;
        ContactDurations::from_fn(GroupSet::FOUR, |group| {
            let contact = contacts.get(&group).filter(|it| Instant::now() < it.expiry_time);
            contact.map_or_else(ContactDuration::default, |contact| ContactDuration {
                reporting_millis: get_millis(contact.start_time),
                steady_millis: get_millis(contact.steady_start_time),
                working_millis: contact.working_start_time.map_or(0, get_millis),
            })
        })
    }

    pub fn list_ended_intervals(&self) -> Vec<WorkingInterval> {
        let (mut intervals, now) = (Vec::new(), Instant::now());
        let get_age_millis = |time| now.duration_since(time).as_millis() as u64;
        for (&group, contact) in self.contacts.lock().iter_mut() {
            if now >= contact.expiry_time {
                contact.end_working_interval();
            }
            intervals.extend(contact.ended_intervals.iter().map(|it| WorkingInterval {
                group,
                age_millis: get_age_millis(it.end)..get_age_millis(it.start),
            }));
        }
        intervals
    }

    fn extend_contact(&self, group: GroupId, timeout: Duration) {
        let is_suspected = self.get_view().own_report.suspected_groups.contains(&group);
        let (mut contacts, now) = (self.contacts.lock(), Instant::now());
        let contact = contacts.entry(group).or_insert_with(|| Contact {
            start_time: now,
            working_start_time: None,
            steady_start_time: now,
            expiry_time: now,
            ended_intervals: VecDeque::new(),
        });
        let has_gap = now >= contact.expiry_time;
        if has_gap {
            contact.start_time = now;
        }
        if now + (IDLE_REPORT_INTERVAL - PROBE_INTERVAL) >= contact.expiry_time {
            contact.steady_start_time = now;
        }
        if has_gap || is_suspected {
            contact.end_working_interval();
        }
        if !is_suspected {
            contact.working_start_time.get_or_insert(now);
        }
        contact.expiry_time = now + timeout;
    }

    /// The next report of `group` is overdue after `CONTACT_TIMEOUT` and `load_allowance`.
    pub fn add_report(&self, group: GroupId, report: GroupReport, load_allowance: Duration) {
        self.extend_contact(group, CONTACT_TIMEOUT + load_allowance);
        self.reports.send_if_modified(|reports| {
            let previous = reports.insert(group, (report.clone(), Instant::now()));
            previous
                .is_none_or(|(known, time)| known != report || time.elapsed() >= REPORT_LIFETIME)
        });
    }

    pub fn list_current_reports(&self) -> GroupReports {
        let reports = self.reports.borrow();
        let current = reports.iter().filter(|(_, (_, time))| time.elapsed() < REPORT_LIFETIME);
        current.map(|(group, (report, _))| (*group, report.clone())).collect()
    }
}
