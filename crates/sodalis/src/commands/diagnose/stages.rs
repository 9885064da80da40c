//! The stages that a flow passes, each with its check and its remedies. No I/O.

use serde::Serialize;
use sodalis_flow::{Coverage, ExporterCounters, ExporterHealth};
use sodalis_protocol::ledger::Status as EpochStatus;

use super::observation::Observation;

/// An exporter with the longest usual active timeout sends something within this time.
const MAX_SILENCE_SECONDS: u64 = 120;

#[derive(Serialize)]
pub struct StageReport {
    pub stage: &'static str,
    #[serde(flatten)]
    pub verdict: Verdict,
    pub warnings: Vec<String>,
}

#[derive(Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum Verdict {
    Ok {
        summary: String,
    },
    Failed {
        cause: String,
        remedy: String,
    },
    /// An earlier stage has failed.
    Skipped,
}

impl StageReport {
    pub fn has_failed(&self) -> bool {
        matches!(self.verdict, Verdict::Failed { .. })
    }
}

struct Stage {
    name: &'static str,
    /// Adds its warnings to the list.
    check: fn(&Observation, &mut Vec<String>) -> Verdict,
    /// The kinds of the gateway's own problems that concern the stage.
    problem_kinds: &'static [&'static str],
    /// For a critical one of those problems.
    remedy: &'static str,
}

const GROUP_REMEDY: &str = "run `sodalis status` to see which groups or members are missing, and tell \
                            the operators";

/// A problem that no stage lists belongs to the first.
const STAGES: [Stage; 10] = [
    Stage {
        name: "gateway",
        check: check_gateway,
        problem_kinds: &[],
        remedy: "read `journalctl -u sodalis@gateway`, and check the free space of the data directory",
    },
    Stage {
        name: "collectors",
        check: check_collectors,
        problem_kinds: &["collector_unreachable"],
        remedy: "start each collector, and allow its TCP connections to `collector_listen`",
    },
    Stage { name: "datagrams", check: check_datagrams, problem_kinds: &[], remedy: "" },
    Stage {
        name: "records",
        check: check_records,
        problem_kinds: &["no_flows"],
        remedy: "check the routers' flow records and templates",
    },
    // A gateway closes epochs by the groups' time.
    Stage {
        name: "groups",
        check: check_groups,
        problem_kinds: &["groups_unreachable", "group_missing"],
        remedy: "allow outbound TCP connections to the groups' `endpoints` in consortium.toml, and \
                 run `sodalis config check` to see whether the certificate is valid",
    },
    Stage {
        name: "detection",
        check: check_detection,
        problem_kinds: &["sources_out_of_scope"],
        remedy: "tell the operators",
    },
    Stage {
        name: "submission",
        check: check_submission,
        problem_kinds: &["signing_key_missing", "operator_unapproved", "member_absent"],
        remedy: "run that command; the gateway then continues without a restart",
    },
    Stage {
        name: "results",
        check: check_results,
        problem_kinds: &[
            "catching_up",
            "ledger_stalled",
            "ledger_contradicted",
            "epochs_failing",
            "epochs_withheld",
            "result_awaited",
        ],
        remedy: GROUP_REMEDY,
    },
    Stage {
        name: "blocklist",
        check: check_blocklist,
        problem_kinds: &["root_zone_missing"],
        remedy: "correct the [blocklist] table of gateway.toml",
    },
    Stage { name: "outputs", check: check_outputs, problem_kinds: &[], remedy: "" },
];

/// Checks each stage, up to the first that fails.
pub fn check_stages(observation: anyhow::Result<Observation>) -> Vec<StageReport> {
    let mut has_failed = false;
    let check_next = |stage: &Stage| {
        let mut warnings = Vec::new();
        let verdict = match &observation {
            _ if has_failed => Verdict::Skipped,
            Ok(observation) => stage.check_observation(observation, &mut warnings),
            Err(error) => fail_stage(
                format!("{error:#}"),
                "run this command as root on the gateway's machine; start the gateway with \
                 `systemctl start sodalis@gateway`, and if it exits, read `journalctl -u sodalis@gateway`",
            ),
        };
        has_failed |= matches!(verdict, Verdict::Failed { .. });
        StageReport { stage: stage.name, verdict, warnings }
    };
    STAGES.iter().map(check_next).collect()
}

impl Stage {
    fn check_observation(&self, observation: &Observation, warnings: &mut Vec<String>) -> Verdict {
        let mut verdict = (self.check)(observation, warnings);
        for problem in &observation.status.problems {
            let owner = STAGES.iter().find(|it| it.problem_kinds.contains(&&*problem.kind));
            if owner.unwrap_or(&STAGES[0]).name != self.name {
                continue;
            }
            match verdict {
                Verdict::Ok { .. } if problem.is_critical => {
                    verdict = fail_stage(&problem.message, self.remedy);
                }
                _ => warnings.push(problem.message.clone()),
            }
        }
        verdict
    }
}

fn pass_stage(summary: impl Into<String>) -> Verdict {
    Verdict::Ok { summary: summary.into() }
}

fn fail_stage(cause: impl Into<String>, remedy: impl Into<String>) -> Verdict {
    Verdict::Failed { cause: cause.into(), remedy: remedy.into() }
}

fn join_items(items: impl IntoIterator<Item = impl ToString>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}

fn check_gateway(Observation { status, .. }: &Observation, _: &mut Vec<String>) -> Verdict {
    pass_stage(format!("the gateway of {} answers", status.member))
}

fn check_collectors(Observation { status, .. }: &Observation, _: &mut Vec<String>) -> Verdict {
    if status.intake.collectors.is_empty() {
        return fail_stage(
            "no collector has started or connected",
            "add a [collector] table to gateway.toml, or start a separate collector",
        );
    }
    pass_stage(join_items(status.intake.collectors.iter().map(|collector| &collector.name)))
}

fn check_datagrams(observation: &Observation, warnings: &mut Vec<String>) -> Verdict {
    let status = &observation.status;
    let now_millis = status.time.as_millisecond().unsigned_abs();
    let (active, silent): (Vec<&ExporterHealth>, Vec<_>) =
        status.list_exporters().partition(|it| {
            it.counters.datagrams > 0
                && now_millis.saturating_sub(it.last_arrival_unix_millis)
                    < MAX_SILENCE_SECONDS * 1000
        });
    warnings.extend(silent.iter().map(|it| format!("exporter {} is silent", it.address)));
    if !active.is_empty() {
        let datagram_count = status.sum_counters().datagrams;
        return pass_stage(format!(
            "{datagram_count} datagrams; active exporters: {}",
            active.len()
        ));
    }
    if let Some(source) = status.list_listeners().find_map(|it| it.rejections.last_source) {
        return fail_stage(
            format!("datagrams from {source} are rejected, and no others arrive"),
            format!(
                "if that is your router, add {{ address = \"{source}\" }} to `collector.exporters`"
            ),
        );
    }
    let sockets = join_items(status.list_listeners().map(|listener| listener.address));
    fail_stage(
        format!("no datagram has arrived at {sockets} in the last {MAX_SILENCE_SECONDS} s"),
        "export NetFlow, IPFIX or sFlow to that UDP port, and open it in this machine's firewall",
    )
}

fn check_records(observation: &Observation, warnings: &mut Vec<String>) -> Verdict {
    let status = &observation.status;
    warnings.extend(status.list_listeners().flat_map(|listener| listener.list_warnings()));
    let (totals, mut recent) = (status.sum_counters(), ExporterCounters::default());
    recent.add_increase(&observation.earlier_counters, &totals);
    // Records of the past say nothing about a router whose export has just been changed.
    if let Some(failure) = find_decoding_failure(&recent).or_else(|| find_decoding_failure(&totals))
    {
        return failure;
    }
    let now_millis = status.time.as_millisecond().unsigned_abs();
    let is_recent = |millis: u64| now_millis.saturating_sub(millis) < MAX_SILENCE_SECONDS * 1000;
    let (active, idle): (Vec<&ExporterHealth>, Vec<_>) = (status.list_exporters())
        .filter(|exporter| is_recent(exporter.last_arrival_unix_millis))
        .partition(|exporter| exporter.find_last_record_millis().is_some_and(is_recent));
    warnings.extend(
        idle.iter().map(|it| format!("exporter {} sends datagrams without records", it.address)),
    );
    if active.is_empty() {
        return fail_stage(
            format!(
                "the datagrams of the last {MAX_SILENCE_SECONDS} s contain no flow record with \
                 addresses and packets"
            ),
            "apply the flow monitor or the sampler to the routers' external interfaces",
        );
    }
    match status.list_exporters().map(|exporter| exporter.coverage).max() {
        Some(Coverage::OtherNetworks) => fail_stage(
            "no record is addressed to `address_space`",
            "correct `address_space`, or meter the inbound traffic before any NAT",
        ),
        Some(Coverage::Tunnels) => fail_stage(
            "only tunnels are addressed to `address_space`",
            "meter the traffic after decapsulation",
        ),
        _ => pass_stage(format!("{} flow records", totals.records)),
    }
}

/// Returns the most frequent cause, if `counters` show no record.
fn find_decoding_failure(counters: &ExporterCounters) -> Option<Verdict> {
    let causes = [
        (
            counters.sets_without_template,
            "data arrives without its template",
            "make the routers send their templates at least once a minute",
        ),
        (
            counters.malformed_datagrams,
            "the datagrams are malformed",
            "export NetFlow v5 or v9, IPFIX or sFlow v5, and nothing else, to this port",
        ),
        (
            counters.filtered_records,
            "every record is filtered",
            "correct the exporter's `external_interfaces`, `direction` and `ignored_destinations`",
        ),
    ];
    let (count, cause, remedy) = causes.into_iter().max_by_key(|(count, ..)| *count)?;
    (counters.records == 0 && count > 0).then(|| fail_stage(cause, remedy))
}

fn check_groups(Observation { status, .. }: &Observation, warnings: &mut Vec<String>) -> Verdict {
    let errors = status.groups.iter().filter_map(|(id, group)| Some((id, group.error.as_ref()?)));
    warnings.extend(errors.map(|(id, error)| format!("group {id}: {error}")));
    let reachable = status.groups.iter().filter(|(_, group)| group.is_reachable);
    pass_stage(format!("reachable: {}", join_items(reachable.map(|(id, _)| id))))
}

fn check_detection(
    Observation { status, .. }: &Observation,
    warnings: &mut Vec<String>,
) -> Verdict {
    warnings.extend(status.detection_warnings.iter().cloned());
    let Some(epoch) = status.intake.epoch else {
        return fail_stage("the gateway has not closed an epoch yet", "repeat with `--wait 1m`");
    };
    let probe_count = status.intake.evidence.probe_count;
    if probe_count == 0 {
        warnings.push(
            "the last epoch had no probe; if that lasts, check that `unused_space` is routed to you, and \
             that the routers meter packets before they drop them"
                .to_owned(),
        );
    }
    pass_stage(format!("{probe_count} probes in epoch {epoch}"))
}

fn check_submission(observation: &Observation, warnings: &mut Vec<String>) -> Verdict {
    let Observation { status, submission, .. } = observation;
    if !status.members.contains(&status.member) {
        return fail_stage(
            format!("the configuration version in effect has no member {}", status.member),
            "`sodalis status` shows when the version that adds the member starts",
        );
    }
    // A failed or an old result says nothing about the submission, and fails the next stage.
    let newest = status.epochs.last();
    let Some(result) =
        newest.filter(|it| it.status != EpochStatus::Failed && !status.is_outdated(it.epoch))
    else {
        return pass_stage("no current result shows whether it is counted");
    };
    let (epoch, member) = (result.epoch, &status.member);
    let losses = submission.iter().flat_map(|record| &record.losses);
    let causes = join_items(losses.map(|loss| loss.cause));
    if !result.contributors.contains(member) {
        let cause =
            submission.as_ref().err().map_or("the upload was late or refused", String::as_str);
        return fail_stage(
            format!("epoch {epoch} lacks this member: {cause}"),
            "after a start, repeat with `--wait 1m`; otherwise give the gateway enough CPU time, and \
             set `upload_mbit_per_second` to half of the link's rate",
        );
    }
    if result.partial_contributors.contains(member) {
        return fail_stage(
            format!("epoch {epoch} has only a part of this member's records: {causes}"),
            "after a start, repeat with `--wait 1m`; otherwise act on the warnings of the earlier stages",
        );
    }
    warnings.extend((!causes.is_empty()).then(|| format!("votes may be missing: {causes}")));
    pass_stage(format!("counted in epoch {epoch}"))
}

fn check_results(Observation { status, .. }: &Observation, _: &mut Vec<String>) -> Verdict {
    let Some(result) = status.epochs.last() else {
        return fail_stage("the gateway has received no result yet", GROUP_REMEDY);
    };
    let (epoch, contributor_count) = (result.epoch, result.contributors.len());
    match result.status {
        EpochStatus::Published if status.is_outdated(epoch) => {
            fail_stage(format!("the newest result is that of epoch {epoch}"), GROUP_REMEDY)
        }
        EpochStatus::Published => pass_stage(format!(
            "epoch {epoch} is published, with {contributor_count} of {} members",
            status.members.len()
        )),
        other => fail_stage(format!("epoch {epoch} is {other}"), GROUP_REMEDY),
    }
}

fn check_blocklist(
    Observation { status, .. }: &Observation,
    warnings: &mut Vec<String>,
) -> Verdict {
    warnings.extend(status.blocklist_warning.clone());
    match &status.blocklist {
        None => fail_stage("the gateway is still reading its ledger", "repeat with `--wait 1m`"),
        Some(list) if list.stale => fail_stage(
            "the list is stale, because the newest result is overdue or has too few contributors",
            "lower `blocklist.min_members`, or wait for the absent members",
        ),
        Some(list) => {
            let mode = if list.enforce {
                "enforced"
            } else {
                "a dry run until `blocklist.enforce` is true"
            };
            pass_stage(format!("entries: {}; {mode}", list.entry_count))
        }
    }
}

fn check_outputs(Observation { status, .. }: &Observation, _: &mut Vec<String>) -> Verdict {
    for output in &status.blocklist_outputs {
        if output.error.is_some() || output.updated.is_none() {
            let error = output.error.as_deref().unwrap_or("it has not been written yet");
            return fail_stage(
                format!("{}: {error}", output.path.display()),
                "let the gateway's user write that file, and run the output's command",
            );
        }
    }
    if let Some((name, error)) =
        status.webhooks.iter().find_map(|it| Some((&it.name, it.error.as_ref()?)))
    {
        return fail_stage(
            format!("webhook {name}: {error}"),
            "check its `url` and its token, and that the receiver is running",
        );
    }
    let (file_count, webhook_count) = (status.blocklist_outputs.len(), status.webhooks.len());
    pass_stage(format!("files: {file_count}; webhooks: {webhook_count}"))
}

#[cfg(test)]
mod tests;
