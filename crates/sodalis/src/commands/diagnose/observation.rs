//! What a running gateway shows about each stage, through its HTTP API.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use jiff::Timestamp;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use sodalis_blocklist::BlocklistSummary;
use sodalis_collector::{CollectorHealth, ListenerHealth};
use sodalis_flow::{ExporterCounters, ExporterHealth};
use sodalis_gateway::{EpochSummary, GatewayConfig};
use sodalis_protocol::{Epoch, GroupId, Name};
use sodalis_submitter::SubmissionRecord;
use ureq::http::Method;

use crate::gateway_client::send_request;

/// The time within which a result is promised.
const RESULT_DEADLINE_SECONDS: u64 = 30;
/// Collectors report their counters once a second.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(1500);

pub struct Observation {
    pub status: Status,
    /// The exporters' counters shortly before `status`.
    pub earlier_counters: ExporterCounters,
    /// The member's submission for the newest of `status.epochs`, or why there is none.
    pub submission: Result<SubmissionRecord, String>,
}

/// A part of `/v1/status`.
#[derive(Deserialize)]
pub struct Status {
    pub member: Name,
    pub time: Timestamp,
    pub epoch_seconds: u64,
    pub members: Vec<Name>,
    pub groups: BTreeMap<GroupId, Group>,
    pub problems: Vec<Problem>,
    pub epochs: Vec<EpochSummary>,
    pub blocklist: Option<BlocklistSummary>,
    pub blocklist_warning: Option<String>,
    pub blocklist_outputs: Vec<Output>,
    pub webhooks: Vec<Webhook>,
    pub intake: Intake,
    pub detection_warnings: Vec<String>,
}

#[derive(Deserialize)]
pub struct Group {
    pub is_reachable: bool,
    pub error: Option<String>,
}

#[derive(Deserialize)]
pub struct Problem {
    pub kind: String,
    pub message: String,
    pub is_critical: bool,
}

#[derive(Deserialize)]
pub struct Output {
    pub path: PathBuf,
    pub updated: Option<Timestamp>,
    pub error: Option<String>,
}

#[derive(Deserialize)]
pub struct Webhook {
    pub name: String,
    pub error: Option<String>,
}

#[derive(Deserialize)]
pub struct Intake {
    pub collectors: Vec<Collector>,
    pub epoch: Option<Epoch>,
    pub evidence: Evidence,
}

#[derive(Deserialize)]
pub struct Collector {
    pub name: Name,
    pub health: CollectorHealth,
}

#[derive(Deserialize)]
pub struct Evidence {
    pub probe_count: u64,
}

impl Observation {
    pub fn query_gateway(config: &GatewayConfig) -> anyhow::Result<Self> {
        let earlier_counters = fetch_json::<Status>(config, "/v1/status")?.sum_counters();
        std::thread::sleep(SAMPLE_INTERVAL);
        let status: Status = fetch_json(config, "/v1/status")?;
        let submission = match status.epochs.last() {
            Some(result) => fetch_json(config, &format!("/v1/submissions/{}", result.epoch)),
            None => Err(anyhow::anyhow!("no epoch is final")),
        };
        Ok(Self {
            status,
            earlier_counters,
            submission: submission.map_err(|it| format!("{it:#}")),
        })
    }
}

fn fetch_json<T: DeserializeOwned>(config: &GatewayConfig, path: &str) -> anyhow::Result<T> {
    Ok(send_request(config, Method::GET, path, None::<&()>)?.with_config().read_json()?)
}

impl Status {
    /// Returns whether the result after that of `epoch` is overdue.
    pub fn is_outdated(&self, epoch: Epoch) -> bool {
        let lag = self.intake.epoch.map_or(0, |closed| closed.0.saturating_sub(epoch.0 + 1));
        lag.saturating_mul(self.epoch_seconds) >= RESULT_DEADLINE_SECONDS
    }

    pub fn list_listeners(&self) -> impl Iterator<Item = &ListenerHealth> {
        self.intake.collectors.iter().flat_map(|collector| &collector.health.listeners)
    }

    pub fn list_exporters(&self) -> impl Iterator<Item = &ExporterHealth> {
        self.list_listeners().flat_map(|listener| &listener.exporters)
    }

    /// Returns the totals of the listed exporters.
    pub fn sum_counters(&self) -> ExporterCounters {
        let mut totals = ExporterCounters::default();
        for exporter in self.list_exporters() {
            totals.add_increase(&ExporterCounters::default(), &exporter.counters);
        }
        totals
    }
}
