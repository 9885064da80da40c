//! Posts the member's current alerts to Alertmanager's API.
//!
//! Alertmanager keeps no alert through a restart and expires one that is not repeated, so it gets
//! the state and not the event log. An alert's labels stay the same however the attack changes, so
//! it notifies once.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use sodalis_history::EventType;
use sodalis_protocol::Epoch;
use tokio::time::{sleep, timeout};

use super::WebhookSettings;
use super::context::ReceiverContext;
use super::http::HttpEndpoint;
use super::message::send_on_thread;
use super::sentences::{describe_flood, format_rates, join_sentences};
use crate::clock::convert_to_timestamp;
use crate::views::OwnFloodSummary;

const API_PATH: &str = "/api/v2/alerts";
/// The alerts are posted after every epoch, and after this long without one.
const MAX_POST_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(2);

pub struct Alertmanager {
    endpoint: Arc<HttpEndpoint>,
    types: Vec<EventType>,
}

impl Alertmanager {
    pub fn new(settings: &WebhookSettings) -> anyhow::Result<Self> {
        let mut endpoint = HttpEndpoint::new(settings)?;
        if !endpoint.url.path().ends_with(API_PATH) {
            let url = format!("{}{API_PATH}", endpoint.url.to_string().trim_end_matches('/'));
            endpoint.url = url.parse()?;
        }
        Ok(Self { endpoint: Arc::new(endpoint), types: settings.list_types() })
    }

    /// It also posts an empty list, so that a wrong `url` shows before the first flood.
    pub async fn deliver_alerts(&self, context: &ReceiverContext<'_>) -> Infallible {
        let (mut follower, mut epoch) = (context.own_floods.follow_floods(), Epoch::default());
        // The alerts that Alertmanager may consider firing.
        let mut posted = Vec::new();
        loop {
            let firing = self.list_alerts(context);
            posted.retain(|old: &Value| firing.iter().all(|new| new["labels"] != old["labels"]));
            // Alertmanager compares this time with its wall clock. A firing alert needs none.
            let end_time = json!(convert_to_timestamp(context.gateway.host.get_unix_millis()));
            for resolved in posted.iter_mut().filter(|alert| alert.get("endsAt").is_none()) {
                resolved["endsAt"] = end_time.clone();
            }
            posted.extend(firing.iter().cloned());
            let (endpoint, body) = (self.endpoint.clone(), json!(posted).to_string());
            match send_on_thread(move || endpoint.post_body(body)).await {
                Ok(()) => {
                    context.record_error(None);
                    posted = firing;
                    let next_epoch = timeout(MAX_POST_INTERVAL, follower.wait_for_epoch(epoch));
                    epoch = next_epoch.await.unwrap_or(epoch);
                }
                Err(refusal) => {
                    context.record_error(Some(refusal.cause));
                    sleep(RETRY_DELAY.max(refusal.retry_after)).await;
                }
            }
        }
    }

    fn list_alerts(&self, context: &ReceiverContext) -> Vec<Value> {
        let (floods, host_count) =
            (context.own_floods.summarize_floods(), context.own_sources.count_recent());
        let create_alert = |name: &str, severity: &str, annotations: Value| {
            let member = &context.gateway.member;
            json!({
                "labels": { "alertname": name, "severity": severity, "member": member },
                "annotations": annotations,
            })
        };
        let mut alerts = Vec::new();
        if self.types.iter().any(|&it| it != EventType::OwnSourceListed) {
            let annotations = describe_floods(&floods);
            alerts
                .extend(annotations.map(|it| create_alert("SodalisMemberFlooded", "critical", it)));
        }
        if host_count > 0 && self.types.contains(&EventType::OwnSourceListed) {
            let summary = format!(
                "Other members report {host_count} of this member's addresses; run sodalis own-sources"
            );
            let annotations = json!({ "summary": summary });
            alerts.push(create_alert("SodalisOwnPrefixListed", "warning", annotations));
        }
        alerts
    }
}

/// Returns the annotations. The rates are totals, and the other fields describe the heaviest flood.
fn describe_floods(floods: &OwnFloodSummary) -> Option<Value> {
    let OwnFloodSummary { count, packets_per_second, bits_per_second, heaviest, .. } = floods;
    let flood = heaviest.first()?;
    let rates = format_rates(*packets_per_second, *bits_per_second);
    Some(json!({
        "summary": format!("This member is flooded at {rates}"),
        "description": join_sentences(heaviest.iter().map(describe_flood), *count),
        "destination": flood.destination,
        "vector": flood.vector,
        "shared": flood.shared.map_or("unknown".to_owned(), |shared| shared.to_string()),
        "packets_per_second": packets_per_second.to_string(),
        "bits_per_second": bits_per_second.to_string(),
    }))
}
