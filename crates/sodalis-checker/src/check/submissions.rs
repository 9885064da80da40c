//! P1 and P2: submissions and receipts against the contributor lists.

use std::collections::BTreeSet;

use super::excuses::{has_unconfirmed_step, may_have_wrong_time, may_lose_shares};
use super::gateway_disk::RecordHistory;
use super::report::{Promise, Report};
use super::run::Run;
use super::unacknowledged::is_unacknowledged_loss;
use crate::cluster::QUORUM;
use crate::history::{Endpoint, Entry, FaultKind, Progress, Status, Submission};

pub fn check_submissions(run: &Run, report: &mut Report) {
    for (&(epoch, member), answers) in &run.submissions {
        let mut add_violation = |promise, problem: &str| {
            report.add_violation(promise, epoch, format!("the submission of {member} {problem}"));
        };
        let acknowledgement = answers.iter().rfind(|answer| answer.has_reached(Progress::Secured));
        let get_history = |progress| RecordHistory::from_answers(run, answers, progress);
        for pair in answers.windows(2) {
            let (earlier, later) = (pair[0], pair[1]);
            let is_valid_change = match earlier.get_progress().zip(later.get_progress()) {
                Some((from, to)) => [Progress::Secured, Progress::Acknowledged]
                    .into_iter()
                    .filter(|&lost| to < lost && lost <= from)
                    .all(|lost| get_history(lost).find_loss_since(earlier, later.time_ms).receipts),
                None => earlier.state == "pending" || earlier.state == later.state,
            };
            if earlier.submission_id != later.submission_id {
                add_violation(Promise::Durability, "changed its id");
            } else if !is_valid_change {
                add_violation(
                    Promise::Durability,
                    &format!("went from {} to {}", earlier.state, later.state),
                );
            }
        }
        let entry = run.entries.get(&epoch).map(|variants| variants[0].1);
        let is_counted = |submission: &Submission| {
            let entry = entry.filter(|entry| entry.status != Status::Failed)?;
            let mut contributions = entry.contributors.iter().zip(&entry.submission_ids);
            Some(contributions.any(|(name, id)| name == member && *id == submission.submission_id))
        };
        for answer in answers.iter().filter(|_| entry.is_some()) {
            let expected_inclusion = match is_counted(answer) {
                Some(true) => "included",
                Some(false) => "excluded",
                None => "epoch_failed",
            };
            if let Some(inclusion) =
                answer.inclusion.as_ref().filter(|text| *text != expected_inclusion)
            {
                add_violation(
                    Promise::Contributors,
                    &format!("is {inclusion}, not {expected_inclusion}"),
                );
            }
        }
        // The other checks of P1 skip a submission that never shows its acknowledgement.
        if let Some(problem) = answers.iter().find_map(|answer| find_wrong_state(run, answer)) {
            add_violation(Promise::Durability, &problem);
        }
        if let Some(submission) = acknowledgement {
            let state = &submission.state;
            if is_missing_on_intact_disk(run, &get_history(Progress::Secured), answers) {
                add_violation(
                    Promise::Durability,
                    &format!("was {state}, but is missing from the final read without a disk loss"),
                );
            }
            if answers.iter().any(|answer| answer.state == "refused") {
                add_violation(Promise::Durability, &format!("was both {state} and refused"));
            }
            if is_counted(submission) == Some(false) {
                add_violation(Promise::Durability, &format!("was {state}, but not counted"));
            }
            if entry.is_some_and(Entry::has_lost_shares)
                && !may_lose_shares(run, epoch)
                && !is_unacknowledged_loss(run, epoch)
            {
                add_violation(
                    Promise::Durability,
                    &format!("was {state}, but its epoch lost shares although a group had a copy"),
                );
            }
        }
        if let Some(submission) = answers.iter().find(|answer| answer.state == "refused") {
            if count_receipts(submission, false) < 2 {
                add_violation(Promise::Contributors, "is refused without 2 refusals");
            }
            if is_counted(submission) == Some(true) {
                add_violation(Promise::Contributors, "was refused, but counted");
            }
        }
        if answers.iter().any(|answer| {
            (1..QUORUM).contains(&count_receipts(answer, true)) && is_counted(answer) == Some(false)
        }) {
            add_violation(Promise::Contributors, "has a receipt, but was not counted");
        }
    }
}

/// Describes how the state of `answer` contradicts its number of receipts, if it does.
fn find_wrong_state(run: &Run, answer: &Submission) -> Option<String> {
    let receipt_count = count_receipts(answer, true);
    let group_count = QUORUM + run.consortium.get_spare_count();
    let expected_state = match receipt_count {
        _ if receipt_count == group_count => "acknowledged",
        QUORUM => "secured",
        _ if answer.state == "acknowledged" => {
            return Some(format!("is acknowledged without {group_count} receipts"));
        }
        _ if answer.state == "secured" => {
            return Some(format!("is secured without {QUORUM} receipts"));
        }
        _ => return None,
    };
    (answer.state != expected_state)
        .then(|| format!("has {receipt_count} receipts, but is not {expected_state}"))
}

/// Whether the final read has no answer, although the gateway's disk must hold the acknowledged
/// record. The agent records no event for a failed request.
fn is_missing_on_intact_disk(run: &Run, history: &RecordHistory, answers: &[&Submission]) -> bool {
    let Some(last_answer) = answers.last() else { return false };
    // The final read follows the list of results. `check_order` reports a missing list.
    let observations = run.observations.get(last_answer.member.as_str()).into_iter().flatten();
    let last_listed = observations.rev().find(|observation| observation.endpoint == Endpoint::List);
    let Some(read_ms) = last_listed.map(|observation| observation.time_ms) else { return false };
    run.epochs.contains(&last_answer.epoch)
        && last_answer.epoch >= run.get_first_retained_epoch(read_ms)
        && last_answer.time_ms < read_ms
        && !history.find_loss_since(last_answer, read_ms).record
}

/// Counts the groups that accepted, or else refused, exactly this submission.
fn count_receipts(submission: &Submission, is_accepted: bool) -> usize {
    let receipts = submission.receipts.iter().filter(|(group, receipt)| {
        let statement = &receipt.statement;
        statement.group == **group
            && statement.epoch == submission.epoch
            && statement.member == submission.member
            && statement.submission_id == submission.submission_id
            && (statement.verdict == "accepted") == is_accepted
    });
    receipts.count()
}

pub fn check_contributors(run: &Run, report: &mut Report) {
    let mut counted_ids = BTreeSet::new();
    for entry in run.list_entries().filter(|entry| entry.status != Status::Failed) {
        let epoch = entry.epoch;
        let distinct_count = entry.contributors.iter().collect::<BTreeSet<_>>().len();
        if distinct_count != entry.contributors.len()
            || distinct_count != entry.submission_ids.len()
        {
            let description = format!(
                "{} submission ids for {:?}",
                entry.submission_ids.len(),
                entry.contributors
            );
            report.add_violation(Promise::Contributors, epoch, description);
        }
        let has_wrong_time = may_have_wrong_time(run, epoch);
        for member in &entry.partial_contributors {
            let mut faults = run.schedule.list_member_faults(member, run.get_lifetime_ms(epoch));
            let is_healthy = faults.all(|fault| fault.kind == FaultKind::FullDisk)
                && !has_wrong_time
                && !has_unconfirmed_step(run, member, epoch);
            if !entry.contributors.contains(member) || is_healthy {
                let description =
                    format!("{member} is partial, but is no contributor with a fault");
                report.add_violation(Promise::Contributors, epoch, description);
            }
        }
        for (member, id) in entry.contributors.iter().zip(&entry.submission_ids) {
            if !counted_ids.insert(id) {
                report.add_violation(
                    Promise::Durability,
                    epoch,
                    format!("submission {id} is counted twice"),
                );
            }
            let is_own_submission = match run.submissions.get(&(epoch, member)) {
                Some(answers) => answers.iter().any(|answer| answer.submission_id == *id),
                // The gateway may have failed before the agent asked.
                None => !run.is_member_healthy(member, epoch),
            };
            if !is_own_submission {
                report.add_violation(
                    Promise::Contributors,
                    epoch,
                    format!("{member} never submitted {id}"),
                );
            }
        }
    }
}
