//! P4, P5 and P6: the form of each result, its uniqueness, and the order.

use super::report::{Promise, Report};
use super::run::Run;
use crate::cluster::QUORUM;
use crate::history::{Endpoint, Entry, Status};

const MIN_CONTRIBUTORS: usize = 5;

pub fn check_entries(run: &Run, report: &mut Report) {
    for (&epoch, variants) in &run.entries {
        let (first_digest, first) = variants[0];
        for &(digest, entry) in variants {
            check_form(run, entry, report);
            // Only a failed entry's signatures, and what follows from its endorsements, may vary.
            let is_same_failure = first.status == Status::Failed
                && (entry.status, &entry.hash, &entry.previous_hash)
                    == (first.status, &first.hash, &first.previous_hash)
                && (entry.contributors == first.contributors
                    || entry.contributors.is_empty()
                    || first.contributors.is_empty());
            // Any three of four groups may sign a result.
            let is_same_content = run.consortium.get_spare_count() > 0
                && entry.signatures != first.signatures
                && entry.content_digest.is_some()
                && entry.content_digest == first.content_digest;
            if digest != first_digest && !is_same_failure && !is_same_content {
                let description =
                    format!("gateways served the results {first_digest} and {digest}");
                report.add_violation(Promise::Uniqueness, epoch, description);
            }
        }
        if let Some(previous) = run.entries.get(&(epoch - 1))
            && previous[0].1.hash != first.previous_hash
        {
            report.add_violation(Promise::Order, epoch, "previous_hash breaks the chain".into());
        }
    }
}

fn check_form(run: &Run, entry: &Entry, report: &mut Report) {
    let Entry { epoch, status, .. } = *entry;
    let contributor_count =
        entry.contributors.iter().filter(|member| entry.is_full_contributor(member)).count();
    if status != Status::Failed
        && (status == Status::Withheld) != (contributor_count < MIN_CONTRIBUTORS)
    {
        let description = format!("{status:?} with {contributor_count} full contributors");
        report.add_violation(Promise::Withholding, epoch, description);
    }
    let is_empty = entry.sources.is_empty()
        && entry.intermediate_prefixes.is_empty()
        && entry.activity.probed_ports.is_empty();
    if status != Status::Published && !is_empty {
        report.add_violation(Promise::Order, epoch, format!("{status:?}, but published in part"));
    }
    if (status == Status::Failed) != entry.reason.is_some() {
        report.add_violation(
            Promise::Order,
            epoch,
            format!("{status:?} with reason {:?}", entry.reason),
        );
    }
    let signature_count = entry.signatures.len();
    let failure_quorum = QUORUM - 1 + run.consortium.get_spare_count();
    if signature_count < if status == Status::Failed { failure_quorum } else { QUORUM } {
        let description = format!("{status:?} with {signature_count} signatures");
        report.add_violation(Promise::Uniqueness, epoch, description);
    }
}

pub fn check_order(run: &Run, report: &mut Report) {
    let first_epoch = *run.epochs.start();
    for member in &run.workload.members {
        let observations = run.observations.get(member.as_str()).map_or(&[][..], Vec::as_slice);
        for endpoint in [Endpoint::Stream, Endpoint::List] {
            let mut expected_epoch = first_epoch;
            for observation in
                observations.iter().filter(|observation| observation.endpoint == endpoint)
            {
                // A restarted agent follows the stream from the first epoch again.
                let is_restart = observation.epoch == first_epoch
                    && run.stream_starts.contains(&(member, observation.time_ms))
                    && run
                        .schedule
                        .list_gateway_faults(member, 0..=observation.time_ms)
                        .next()
                        .is_some();
                let is_after_expired_epochs = endpoint == Endpoint::List
                    && expected_epoch == first_epoch
                    && (first_epoch..=run.get_first_retained_epoch(observation.time_ms))
                        .contains(&observation.epoch);
                if observation.epoch != expected_epoch && !is_restart && !is_after_expired_epochs {
                    let description =
                        format!("{member} served {} instead on {endpoint:?}", observation.epoch);
                    report.add_violation(Promise::Order, expected_epoch, description);
                }
                expected_epoch = observation.epoch + 1;
            }
            if expected_epoch <= *run.epochs.end() {
                let description = format!("{member} never served it on {endpoint:?}");
                report.add_violation(Promise::Order, expected_epoch, description);
            }
        }
        let mut newest_epoch = 0;
        for observation in observations {
            if observation.endpoint == Endpoint::Latest && observation.epoch < newest_epoch {
                let description =
                    format!("{member} served {} as the latest after it", observation.epoch);
                report.add_violation(Promise::Order, newest_epoch, description);
            }
            newest_epoch = newest_epoch.max(observation.epoch);
        }
    }
}
