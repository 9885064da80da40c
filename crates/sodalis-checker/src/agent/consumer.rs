//! Records the blocklist of one gateway, as a client downloads it and as its events describe it.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use ipnet::IpNet;
use serde::Deserialize;

use super::Agent;
use crate::cluster::Process;
use crate::history::{Change, Event, ListAnswer, ListView};
use crate::http::HttpClient;

/// The checked fields of an element of `/v1/events`.
#[derive(Deserialize)]
struct GatewayEvent {
    id: u64,
    #[serde(rename = "type")]
    kind: String,
    prefix: Option<IpNet>,
}

#[derive(Deserialize)]
struct Alarm {
    violation: String,
    submission: AlarmSubmission,
}

#[derive(Deserialize)]
struct AlarmSubmission {
    epoch: u64,
}

/// An unreachable gateway is no error in any of its requests.
pub struct Consumer {
    agent: Arc<Agent>,
    member: String,
    client: HttpClient,
    expiry_ms: u64,
    /// The previous answer of `/v1/blocklist`.
    prefixes: Option<BTreeSet<IpNet>>,
    last_event_id: Option<u64>,
}

impl Consumer {
    pub fn new(agent: Arc<Agent>, gateway: &Process, expiry_ms: u64) -> Self {
        let (member, client) = (gateway.name.clone(), HttpClient::new(gateway));
        Self { agent, member, client, expiry_ms, prefixes: None, last_event_id: None }
    }

    pub fn poll_gateway(&mut self) -> Result<()> {
        self.poll_blocklist()?;
        self.poll_events()?;
        self.poll_alarms()
    }

    fn poll_blocklist(&mut self) -> Result<()> {
        let request_ms = self.agent.recorder.get_time_ms();
        let Ok(text) = self.client.fetch_text("/v1/blocklist?format=text") else { return Ok(()) };
        // In a dry run, each entry is a comment.
        let prefixes: BTreeSet<IpNet> =
            text.lines().filter_map(|line| line.trim_start_matches("# ").parse().ok()).collect();
        let is_first = self.prefixes.is_none();
        let previous_prefixes = self.prefixes.take().unwrap_or_default();
        let changes = (prefixes.symmetric_difference(&previous_prefixes))
            .map(|prefix| Change(*prefix, prefixes.contains(prefix), None))
            .collect();
        self.prefixes = Some(prefixes);
        self.record_answer(ListView::Blocklist, request_ms, is_first, changes)
    }

    fn poll_events(&mut self) -> Result<()> {
        let request_ms = self.agent.recorder.get_time_ms();
        let query = self.last_event_id.map(|id| format!("?after={id}")).unwrap_or_default();
        let text = match self.client.fetch_text(&format!("/v1/events{query}")) {
            Ok(text) => text,
            Err(error) if matches!(error.downcast_ref(), Some(ureq::Error::StatusCode(410))) => {
                self.last_event_id = None;
                let (member, time_ms) = (self.member.clone(), self.agent.recorder.get_time_ms());
                return self.agent.recorder.record_event(&Event::LostEvents { member, time_ms });
            }
            Err(_) => return Ok(()),
        };
        let is_first = self.last_event_id.is_none();
        let mut changes = Vec::new();
        for line in text.lines() {
            let event: GatewayEvent =
                serde_json::from_str(line).with_context(|| format!("malformed event {line}"))?;
            self.last_event_id = Some(event.id);
            if let Some(prefix) = event.prefix
                && matches!(event.kind.as_str(), "source_listed" | "source_expired")
            {
                changes.push(Change(prefix, event.kind == "source_listed", Some(event.id)));
            }
        }
        self.record_answer(ListView::Events, request_ms, is_first, changes)
    }

    fn poll_alarms(&self) -> Result<()> {
        let Ok(text) = self.client.fetch_text("/v1/alarms") else { return Ok(()) };
        let alarms: Vec<Alarm> = serde_json::from_str(&text).context("malformed alarms")?;
        alarms.into_iter().try_for_each(|Alarm { violation, submission }| {
            let (member, epoch) = (self.member.clone(), submission.epoch);
            self.agent.recorder.record_event(&Event::Alarm { member, epoch, violation })
        })
    }

    fn record_answer(
        &self,
        view: ListView,
        request_ms: u64,
        is_first: bool,
        changes: Vec<Change>,
    ) -> Result<()> {
        self.agent.recorder.record_event(&Event::ListAnswer(ListAnswer {
            member: self.member.clone(),
            view,
            request_ms,
            time_ms: self.agent.recorder.get_time_ms(),
            expiry_ms: self.expiry_ms,
            is_first,
            changes,
        }))
    }
}
