//! The case in which an outage may lose shares although no disk is lost.
//!
//! Until its receipts, a submission is only in the memory of two nodes of each group, and its gateway
//! sends it again if both are lost. Any two groups can repair the third.

use std::collections::BTreeSet;

use super::excuses::is_epoch_protected;
use super::run::Run;
use super::schedule::{get_group_name, is_overlapping};
use crate::history::{Fault, FaultKind, Progress};

/// The time after the close by which a timely upload has reached every group.
const UPLOAD_END_MS: u64 = 500;
/// The time after the close by which a timely upload is acknowledged.
const ACKNOWLEDGEMENT_MS: u64 = 1250;

/// Whether `epoch` failed as `lost_shares` in an outage, after a gateway became unavailable between
/// its upload and its acknowledgement, while two groups lost or lacked its shares.
pub fn is_unacknowledged_loss(run: &Run, epoch: u64) -> bool {
    let close_ms = run.get_close_ms(epoch);
    let window_ms = run.get_upload_ms(epoch)..=close_ms + ACKNOWLEDGEMENT_MS;
    let node_faults = run
        .schedule
        .node_faults
        .iter()
        .filter(|fault| is_unavailable(fault) && is_overlapping(fault, &window_ms));
    let losing_groups: BTreeSet<_> = node_faults.map(|fault| get_group_name(fault)).collect();
    let is_cause = |fault: &&Fault| {
        let mut answers = run.submissions.get(&(epoch, &fault.process)).into_iter().flatten();
        // A contributor is in two seals, so its interrupted upload misses at most one group.
        let lacking_group_count = usize::from(fault.start_ms <= close_ms + UPLOAD_END_MS);
        is_unavailable(fault)
            && window_ms.contains(&fault.start_ms)
            && answers.all(|answer| !answer.has_reached(Progress::Secured))
            && losing_groups.len() + lacking_group_count >= 2
    };
    run.entries.get(&epoch).is_some_and(|variants| variants[0].1.has_lost_shares())
        && !is_epoch_protected(run, epoch)
        && run.schedule.gateway_faults.iter().any(is_cause)
}

fn is_unavailable(fault: &Fault) -> bool {
    use FaultKind::{ClockJump, FullDisk, GroupPartition};
    !fault.kind.slows_process() && !matches!(fault.kind, ClockJump | FullDisk | GroupPartition)
}
