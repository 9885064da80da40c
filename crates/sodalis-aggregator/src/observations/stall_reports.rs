//! The last [`ReportStall`] of each member's gateway.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use sodalis_protocol::epoch::ReportStall;
use sodalis_protocol::{Configuration, Epoch, Name};
use tokio::time::Instant;

/// A report's time is disregarded after this many intervals, because the clock may have been set.
const MAX_TIME_AGE_INTERVAL_COUNT: u32 = 5;

#[derive(Default)]
pub struct StallReports(Mutex<BTreeMap<Name, (ReportStall, Instant)>>);

impl StallReports {
    pub fn add_report(&self, member: Name, report: ReportStall) {
        self.0.lock().insert(member, (report, Instant::now()));
    }

    /// Returns the members whose gateway may have results that the groups lack, whose ledger ends
    /// before `next_epoch`. With `needs_upload`, that includes the bodies of earlier results.
    pub fn list_possible_holders(
        &self,
        configuration: &Configuration,
        next_epoch: Epoch,
        needs_upload: bool,
    ) -> Vec<Name> {
        let reports = self.0.lock();
        let may_hold = |member: &&Name| {
            reports.get(*member).is_none_or(|(report, _)| {
                report.next_epoch > next_epoch || (needs_upload && !report.is_ledger_uploaded)
            })
        };
        configuration.members.keys().filter(may_hold).cloned().collect()
    }

    /// Returns the members whose gateway claims to have results from `next_epoch` on.
    pub fn list_longer_ledgers(&self, next_epoch: Epoch) -> Vec<Name> {
        let reports = self.0.lock();
        let longer = reports.iter().filter(|(_, (report, _))| report.next_epoch > next_epoch);
        longer.map(|(member, _)| member.clone()).collect()
    }

    /// Returns the end of the longest ledger that a gateway claims to have.
    pub fn get_longest_ledger_end(&self) -> Epoch {
        self.0.lock().values().map(|(report, _)| report.next_epoch).max().unwrap_or_default()
    }

    /// Returns whether most reporting gateways' clocks have passed `unix_millis`, and they are either
    /// enough for a result or most members.
    pub fn have_clocks_passed(&self, configuration: &Configuration, unix_millis: u64) -> bool {
        let reports = self.0.lock();
        let times = (configuration.members.keys().filter_map(|member| reports.get(member)))
            .filter(|(_, time)| {
                time.elapsed() < ReportStall::INTERVAL * MAX_TIME_AGE_INTERVAL_COUNT
            })
            .map(|(report, time)| {
                report.wall_millis.saturating_add(time.elapsed().as_millis() as u64)
            });
        let passed_count = times.clone().filter(|&millis| millis >= unix_millis).count();
        2 * passed_count > times.count()
            && (passed_count >= configuration.min_contributors
                || 2 * passed_count > configuration.members.len())
    }
}
