//! One checker for each promise. Each returns the first violation in a [`History`].

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use sodalis_protocol::agreement::Instance;
use sodalis_protocol::ledger::{ChainHead, Manifest, Status};
use sodalis_protocol::submission::Verdict;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Epoch, Gap};

use super::RESULT_TIMEOUT;
use super::history::{Delivery, History};
use super::reports::{compute_reference_findings, list_expected_hosts};

pub type Checker = fn(&History, &Consortium) -> Result<(), String>;

/// The checkers that hold under every tolerated fault.
pub const SAFETY_CHECKERS: [(&str, Checker); 6] = [
    ("P1", check_acknowledged_submissions),
    ("P2", check_contributors),
    ("P3", check_released_sources),
    ("P4", check_withholding),
    ("P5", check_uniqueness),
    ("P6", check_order),
];

macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}

/// A receipt is permanent, and a submission with three receipts is counted unless its epoch fails.
fn check_acknowledged_submissions(
    history: &History,
    consortium: &Consortium,
) -> Result<(), String> {
    if let Some((epoch, member, group)) = history.verdicts.find_conflict() {
        return Err(format!("epoch {epoch}: group {group} gave {member} two different receipts"));
    }
    for ((epoch, member, group), verdicts) in &history.verdicts.0 {
        for contributors in history.manifests.get_values(epoch) {
            let is_consistent =
                contributors.contains_key(member) == (verdicts[0] == Verdict::Accepted);
            ensure!(
                is_consistent,
                "epoch {epoch}: the receipt of group {group} for {member} contradicts the manifest"
            );
        }
    }
    for (epoch, loss) in &history.share_losses {
        ensure!(loss.is_permitted, "epoch {epoch}: a group lost accepted shares");
    }
    for Delivery { entry, .. } in history.list_distinct_results() {
        let Some(manifest) = entry.outcome.get_manifest() else { continue };
        let epoch = entry.epoch;
        for member in history.deliveries.keys() {
            let verdicts = (consortium.get_configuration(epoch).get_groups().into_iter())
                .filter_map(|it| history.verdicts.get_values(&(epoch, member.clone(), it)).first());
            let accepted_count = verdicts.clone().filter(|&&it| it == Verdict::Accepted).count();
            let refused_count = verdicts.count() - accepted_count;
            let is_counted = manifest.contributors.contains_key(member);
            ensure!(
                is_counted || accepted_count < 3,
                "epoch {epoch}: {member} was acknowledged but not counted"
            );
            ensure!(
                !is_counted || refused_count < 2,
                "epoch {epoch}: {member} was refused but counted"
            );
        }
    }
    Ok(())
}

/// The listed members submitted for that epoch, and the result is the merge of exactly their reports.
fn check_contributors(history: &History, consortium: &Consortium) -> Result<(), String> {
    if let Some((epoch, member)) = history.submissions.find_conflict() {
        return Err(format!("epoch {epoch}: {member} sent two different submissions"));
    }
    for Delivery { entry, findings, .. } in history.list_distinct_results() {
        let Some(manifest) = entry.outcome.get_manifest() else { continue };
        let epoch = entry.epoch;
        for (member, id) in &manifest.contributors {
            // A node may have accepted the submission, and crashed before it answered.
            let sent_ids = history.submissions.get_values(&(epoch, member.clone()));
            ensure!(
                sent_ids.iter().all(|sent| sent == id),
                "epoch {epoch}: {member} did not send submission {id}"
            );
        }
        if let Some(findings) = findings
            && !history.has_collectors
        {
            let reference = compute_reference_findings(consortium, manifest);
            ensure!(
                *findings == reference,
                "epoch {epoch}: the result differs from the plaintext merge"
            );
        }
    }
    Ok(())
}

/// Exactly the hosts that `min_reporters` contributors reported are released. Only a partial one may lack votes.
fn check_released_sources(history: &History, consortium: &Consortium) -> Result<(), String> {
    for Delivery { entry, findings, .. } in history.list_distinct_results() {
        let Some((manifest, findings)) = entry.outcome.get_manifest().zip(findings.as_ref()) else {
            continue;
        };
        let hosts = findings.sources.iter().flat_map(|source| &source.hosts);
        let released: BTreeSet<_> = hosts.map(|host| host.addr()).collect();
        let (epoch, contributors) = (entry.epoch, manifest.contributors.keys());
        let min_reporters = consortium.get_configuration(epoch).min_reporters;
        let permitted = list_expected_hosts(contributors.clone(), epoch, min_reporters);
        let false_hosts = Vec::from_iter(released.difference(&permitted));
        ensure!(false_hosts.is_empty(), "epoch {epoch}: {false_hosts:?} are wrongly released");
        let full_contributors =
            contributors.filter(|member| manifest.gaps.get(member) != Some(&Gap::Epoch));
        let required = list_expected_hosts(full_contributors, epoch, min_reporters);
        let missing_hosts = Vec::from_iter(required.difference(&released));
        ensure!(missing_hosts.is_empty(), "epoch {epoch}: {missing_hosts:?} are missing");
        ensure!(
            findings.sources.len() == released.len(),
            "epoch {epoch}: a source has no reported host"
        );
    }
    Ok(())
}

/// Under 5 full contributors, an epoch is withheld and never evaluated; otherwise it is not withheld.
fn check_withholding(history: &History, _: &Consortium) -> Result<(), String> {
    for Delivery { entry, .. } in history.list_distinct_results() {
        let Some(manifest) = entry.outcome.get_manifest() else { continue };
        let (epoch, status, count) = (
            entry.epoch,
            entry.outcome.get_status(),
            manifest.contributors.len() - manifest.list_members_with_gap(Gap::Epoch).len(),
        );
        ensure!(
            (count < 5) == (status == Status::Withheld),
            "epoch {epoch} is {status} with {count} contributors"
        );
        let is_evaluated = !history.computed_bodies.get_values(&epoch).is_empty();
        ensure!(
            count >= 5 || !is_evaluated,
            "epoch {epoch} was evaluated with {count} contributors"
        );
    }
    Ok(())
}

/// Each epoch has one entry and one computed result, and each group makes each statement once.
fn check_uniqueness(history: &History, _: &Consortium) -> Result<(), String> {
    if let Some(epoch) = history.manifests.find_conflict() {
        return Err(format!("epoch {epoch}: two manifests were decided"));
    }
    for (verb, statements) in [("prepared", &history.prepares), ("committed", &history.commits)] {
        if let Some((Instance { epoch, subject }, view, group)) = statements.find_conflict() {
            return Err(format!(
                "epoch {epoch}: group {group} {verb} two values in view {view} of {subject:?}"
            ));
        }
    }
    let conflicts = [
        ("endorsements", history.endorsements.find_conflict()),
        ("entries", history.approvals.find_conflict()),
    ];
    for (statements, conflict) in conflicts {
        if let Some((epoch, group)) = conflict {
            return Err(format!("epoch {epoch}: group {group} signed two {statements}"));
        }
    }
    if let Some(epoch) = history.computed_bodies.find_conflict() {
        return Err(format!("epoch {epoch}: two results were computed"));
    }
    for pair in history.list_distinct_results().windows(2) {
        let epoch = pair[0].entry.epoch;
        ensure!(epoch != pair[1].entry.epoch, "epoch {epoch}: two entries were shown");
    }
    Ok(())
}

/// Every gateway shows one chain of whole results from the first epoch on, none before its close.
fn check_order(history: &History, consortium: &Consortium) -> Result<(), String> {
    for (member, processes) in &history.deliveries {
        for deliveries in processes {
            let mut head = consortium.get_genesis();
            for Delivery { entry, findings, unix_millis } in deliveries {
                let (epoch, expected) = (entry.epoch, head.next_epoch);
                ensure!(epoch == expected, "{member} showed epoch {epoch} in place of {expected}");
                ensure!(
                    entry.previous_hash == head.hash,
                    "epoch {epoch} breaks the chain at {member}"
                );
                let is_published = entry.outcome.get_status() == Status::Published;
                ensure!(
                    is_published == findings.is_some(),
                    "epoch {epoch} has no body at {member}"
                );
                ensure!(
                    *unix_millis >= consortium.get_close_millis(epoch),
                    "epoch {epoch} was final before its close"
                );
                head = ChainHead { next_epoch: epoch + 1, hash: entry.hash };
            }
        }
    }
    Ok(())
}

/// P8: each gateway that is itself healthy shows each of `epochs` within 30 s of its close.
/// Returns those latencies.
pub fn check_latency(
    history: &History,
    consortium: &Consortium,
    epochs: Range<Epoch>,
) -> Result<Vec<Duration>, String> {
    let mut latencies = Vec::new();
    for member in history.list_working_members() {
        let deliveries = history.collect_first_deliveries(member);
        for epoch in (epochs.start.0..epochs.end.0).map(Epoch) {
            let Some(delivery) = deliveries.get(&epoch) else {
                return Err(format!("{member} never showed epoch {epoch}"));
            };
            if !history.disrupted_members.contains(&(epoch, member.clone())) {
                let close_millis = consortium.get_close_millis(epoch);
                let latency =
                    Duration::from_millis(delivery.unix_millis.saturating_sub(close_millis));
                ensure!(
                    latency <= RESULT_TIMEOUT,
                    "{member} showed epoch {epoch} after {latency:?}"
                );
                latencies.push(latency);
            }
        }
    }
    Ok(latencies)
}

/// None of `epochs` fails or leaves out a healthy member.
pub fn check_completeness(history: &History, epochs: Range<Epoch>) -> Result<(), String> {
    let results = history.list_distinct_results().into_iter().map(|delivery| &delivery.entry);
    for entry in results.filter(|entry| epochs.contains(&entry.epoch)) {
        let epoch = entry.epoch;
        let Some(manifest) = entry.outcome.get_manifest() else {
            return Err(format!("epoch {epoch} failed: {:?}", entry.get_failure_reason()));
        };
        check_healthy_members(history, manifest)?;
    }
    Ok(())
}

/// Each epoch fails, or has every healthy member as a full contributor.
pub fn check_no_omission(history: &History) -> Result<(), String> {
    let results = history.list_distinct_results().into_iter();
    let mut manifests = results.filter_map(|delivery| delivery.entry.outcome.get_manifest());
    manifests.try_for_each(|manifest| check_healthy_members(history, manifest))
}

fn check_healthy_members(history: &History, manifest: &Manifest) -> Result<(), String> {
    let epoch = manifest.epoch;
    for member in history.list_working_members() {
        let is_disrupted = history.disrupted_members.contains(&(epoch, member.clone()));
        ensure!(
            is_disrupted || manifest.contributors.contains_key(member),
            "epoch {epoch} leaves out {member}"
        );
        // Every gateway starts during the first epoch.
        let may_be_partial = is_disrupted || epoch == TestConsortium::FIRST_EPOCH;
        ensure!(
            may_be_partial || manifest.gaps.get(member) != Some(&Gap::Epoch),
            "epoch {epoch} marks {member} as partial"
        );
    }
    Ok(())
}

/// Each `window_length` consecutive ones of `epochs` include a published one.
pub fn check_progress(
    history: &History,
    epochs: Range<Epoch>,
    window_length: usize,
) -> Result<(), String> {
    let results = history.list_distinct_results().into_iter().map(|delivery| &delivery.entry);
    let entries: Vec<_> = results.filter(|entry| epochs.contains(&entry.epoch)).collect();
    for window in entries.windows(window_length) {
        ensure!(
            window.iter().any(|entry| entry.outcome.get_status() == Status::Published),
            "none of the {window_length} epochs from {} was published",
            window[0].epoch
        );
    }
    Ok(())
}
