//! P2: a result marks each contributor whose scan window a fault has shortened, and no other.

use super::report::{Promise, Report};
use super::run::Run;
use crate::history::FaultKind;

pub fn check_window_gaps(run: &Run, report: &mut Report) {
    for entry in run.list_entries() {
        let epoch = entry.epoch;
        for member in entry.contributors.iter().filter(|name| entry.is_unmarked_contributor(name)) {
            if let Some(loss_epoch) = find_loss_in_window(run, member, epoch) {
                let description =
                    format!("{member} lost records of epoch {loss_epoch}, but has no window gap");
                report.add_violation(Promise::Contributors, epoch, description);
            }
        }
        for member in &entry.window_gap_contributors {
            if !entry.is_full_contributor(member) || !may_have_gap(run, member, epoch) {
                let description =
                    format!("{member} has a window gap, but is no full contributor with a fault");
                report.add_violation(Promise::Contributors, epoch, description);
            }
        }
    }
}

/// Returns an earlier epoch of the window in which `member` was partial, or had a process end.
fn find_loss_in_window(run: &Run, member: &String, epoch: u64) -> Option<u64> {
    let epoch_ms = run.workload.epoch_ms;
    let epochs =
        (epoch + 1).saturating_sub(run.consortium.scan_window_ms.div_ceil(epoch_ms))..epoch;
    let partial_epochs = (run.entries.range(epochs.clone()))
        .filter(|(_, variants)| variants[0].1.partial_contributors.contains(member))
        .map(|(epoch, _)| *epoch);
    let exit_epochs = (run.schedule.list_member_faults(member, 0..=u64::MAX))
        .filter(|fault| fault.kind.stops_process() && fault.kind != FaultKind::Pause)
        .map(|fault| fault.start_ms / epoch_ms);
    partial_epochs.chain(exit_epochs).find(|epoch| epochs.contains(epoch))
}

/// Whether the cluster's start, a fault of `member` or an outage with wrong clocks is recent.
fn may_have_gap(run: &Run, member: &str, epoch: u64) -> bool {
    // The scan window, and a vote lifetime that is no longer than it.
    let start_ms =
        (epoch * run.workload.epoch_ms).saturating_sub(2 * run.consortium.scan_window_ms);
    let interval_ms = start_ms..=*run.get_lifetime_ms(epoch).end();
    run.get_close_ms(*run.epochs.start()) >= start_ms
        || run.schedule.list_member_faults(member, interval_ms.clone()).next().is_some()
        || run.schedule.has_clock_outage(&interval_ms)
}
