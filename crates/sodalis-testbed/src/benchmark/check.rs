//! Compares a gateway's result with the ground truth.

use anyhow::Context;
use serde::{Deserialize, Serialize};
use sodalis_generator::{Detail, Findings, Scenario, Traffic, get_member_name};
use sodalis_protocol::Digest;
use sodalis_protocol::ledger::Status;

const MAX_QUOTED_DIFFERENCES: usize = 3;

/// The fields of a result apart from its sources.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub epoch: u64,
    pub status: Status,
    pub contributors: Vec<String>,
    pub hash: Digest,
}

/// The outcome of checking one result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verdict {
    pub summary: Summary,
    pub source_count: usize,
    pub difference_count: usize,
    /// The first few differences from the ground truth.
    pub differences: Vec<String>,
}

/// Checks the JSON of a result against the ground truth for the contributors that it lists.
pub fn check_result(traffic: &Traffic, json: &str) -> anyhow::Result<Verdict> {
    #[derive(Deserialize)]
    struct Flags {
        truncated: bool,
        invalid_shards: Vec<serde::de::IgnoredAny>,
    }
    let summary: Summary = serde_json::from_str(json).context("invalid result")?;
    let flags: Flags = serde_json::from_str(json).context("invalid result")?;
    let actual: Findings = serde_json::from_str(json).context("invalid result")?;

    let parameters = traffic.get_parameters();
    let contributors: Vec<usize> = (0..parameters.member_count)
        .filter(|&index| summary.contributors.contains(&get_member_name(index)))
        .collect();
    // Only a result that is marked as truncated may lack detail.
    let detail = if flags.truncated { parameters.scenario.get_detail() } else { Detail::Complete };
    // Spoofed probes may overflow the scan window. Every expected source must still be there.
    let may_be_truncated =
        detail == Detail::Partial || parameters.scenario == Scenario::SpoofedUnused;
    let expected_status = if contributors.len() < traffic.get_min_contributors() {
        Status::Withheld
    } else {
        Status::Published
    };
    let checks = [
        (contributors.len() == summary.contributors.len(), "a contributor is unknown or repeated"),
        (
            [expected_status, Status::Failed].contains(&summary.status),
            "the status does not match the contributors",
        ),
        (flags.invalid_shards.is_empty(), "an honest member's shard is listed as invalid"),
        (!flags.truncated || may_be_truncated, "the result is truncated"),
    ];
    let mut differences: Vec<String> =
        checks.into_iter().filter(|(holds, _)| !holds).map(|(_, cause)| cause.to_owned()).collect();
    let source_differences =
        actual.list_differences(&traffic.compute_findings(summary.epoch, &contributors), detail);
    let difference_count = differences.len() + source_differences.len();
    differences
        .extend(source_differences.iter().take(MAX_QUOTED_DIFFERENCES).map(ToString::to_string));
    Ok(Verdict { summary, source_count: actual.sources.len(), difference_count, differences })
}
