//! This node's knowledge of the silent groups, the delayed epochs and the spare.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_net::timeouts::REPORT_LIFETIME;
use sodalis_protocol::liveness::{
    GroupReport, GroupReports, LivenessView, MAX_DELAY_COUNT, find_second_highest,
};
use sodalis_protocol::{Epoch, GroupId, GroupSet};
use tokio::sync::watch;
use tokio::time::Instant;

pub struct Liveness {
    /// The leader computes it, and the other nodes follow the leader's.
    view: watch::Sender<Arc<LivenessView>>,
    /// The last report of each other group, with the time of its arrival. Every voter has them.
    pub reports: watch::Sender<BTreeMap<GroupId, (GroupReport, Instant)>>,
    /// The latest epochs that this node finds delayed. A leader also has those of the other nodes.
    pub delays: watch::Sender<BTreeSet<Epoch>>,
    /// Of the last probe that each other group has answered. Only a leader sends probes.
    round_trip_times: Mutex<BTreeMap<GroupId, Duration>>,
}

impl Liveness {
    pub fn new(groups: GroupSet) -> Self {
        let (reports, delays, round_trip_times) = Default::default();
        Self {
            view: watch::Sender::new(Arc::new(LivenessView::new(groups))),
            reports,
            delays,
            round_trip_times,
        }
    }

    pub fn get_view(&self) -> Arc<LivenessView> {
        self.view.borrow().clone()
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<LivenessView>> {
        self.view.subscribe()
    }

    pub fn set_view(&self, view: Arc<LivenessView>) {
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

    pub fn add_report(&self, group: GroupId, report: GroupReport) {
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
