//! Posts the member's current alerts to Alertmanager's API.
//!
//! Alertmanager keeps no alert through a restart and expires one that is not repeated, so it gets
//! the state and not the event log. An alert's labels stay the same however the attack changes, so
//! it notifies once.

use std::convert::Infallible;
use std::pin::pin;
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

const FLOOD_ALERT_NAME: &str = "SodalisMemberFlooded";
const API_PATH: &str = "/api/v2/alerts";
/// The alerts are posted after every epoch, and after this long without one.
const MAX_POST_INTERVAL: Duration = Duration::from_secs(30);
/// A firing alert has no `endsAt`, so Alertmanager resolves it after its `resolve_timeout`. It is
/// therefore repeated this often between the epochs.
const REPEAT_INTERVAL: Duration = Duration::from_secs(2);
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
        // An earlier process, or this one before a reload, may have left any alert firing.
        let mut inherited =
            Vec::from_iter(self.list_kinds().map(|it| it.create_alert(context, json!({}))));
        loop {
            if context.own_floods.is_complete() && !inherited.is_empty() {
                self.retain_active_alerts(context, &mut inherited).await;
                posted.append(&mut inherited);
            }
            let firing = self.list_alerts(context);
            let is_not_firing =
                |old: &Value| firing.iter().all(|new| new["labels"] != old["labels"]);
            posted.retain(is_not_firing);
            inherited.retain(is_not_firing);
            // Alertmanager compares this time with its wall clock. A firing alert needs none.
            let end_time = json!(convert_to_timestamp(context.gateway.host.get_unix_millis()));
            for resolved in posted.iter_mut().filter(|alert| alert.get("endsAt").is_none()) {
                resolved["endsAt"] = end_time.clone();
                if resolved["labels"]["alertname"] == FLOOD_ALERT_NAME
                    && context.own_floods.summarize_floods().flows_stopped
                {
                    resolved["annotations"]["summary"] =
                        json!("Flow records have stopped, so the flood may continue");
                }
            }
            posted.extend(firing.iter().cloned());
            let (endpoint, body) = (self.endpoint.clone(), json!(posted).to_string());
            match send_on_thread(move || endpoint.post_body(body)).await {
                Ok(()) => {
                    context.record_error(None);
                    posted = firing;
                    let next_epoch = timeout(MAX_POST_INTERVAL, follower.wait_for_epoch(epoch));
                    epoch = self.repeat_alerts_until(&posted, next_epoch).await.unwrap_or(epoch);
                }
                Err(refusal) => {
                    context.record_error(Some(refusal.cause));
                    sleep(RETRY_DELAY.max(refusal.retry_after)).await;
                }
            }
        }
    }

    /// Stops repeating `alerts` at a refusal, which the next post reports. It cancels no request, because
    /// that one could arrive after the alert's end.
    async fn repeat_alerts_until<T>(&self, alerts: &[Value], end: impl Future<Output = T>) -> T {
        let (mut end, mut is_repeating) = (pin!(end), !alerts.is_empty());
        while is_repeating {
            if let Ok(output) = timeout(REPEAT_INTERVAL, &mut end).await {
                return output;
            }
            let (endpoint, body) = (self.endpoint.clone(), json!(alerts).to_string());
            is_repeating = send_on_thread(move || endpoint.post_body(body)).await.is_ok();
        }
        end.await
    }

    /// Alertmanager would announce the end of an alert that has never fired. If it does not answer, all
    /// `alerts` stay, because one that keeps firing would hide the next flood.
    async fn retain_active_alerts(&self, context: &ReceiverContext<'_>, alerts: &mut Vec<Value>) {
        let (endpoint, filter) =
            (self.endpoint.clone(), format!("member=\"{}\"", context.gateway.member));
        if let Ok(active) = send_on_thread(move || endpoint.fetch_list(("filter", &filter))).await {
            alerts.retain(|alert| active.iter().any(|it| it["labels"] == alert["labels"]));
        }
    }

    fn list_kinds(&self) -> impl Iterator<Item = AlertKind> {
        let has_floods = self.types.iter().any(|&it| it != EventType::OwnSourceListed);
        let has_hosts = self.types.contains(&EventType::OwnSourceListed);
        has_floods
            .then_some(AlertKind::MemberFlooded)
            .into_iter()
            .chain(has_hosts.then_some(AlertKind::OwnPrefixListed))
    }

    fn list_alerts(&self, context: &ReceiverContext) -> Vec<Value> {
        let create_alert = |kind: AlertKind| {
            let annotations = match kind {
                AlertKind::MemberFlooded => describe_floods(&context.own_floods.summarize_floods()),
                AlertKind::OwnPrefixListed => describe_hosts(context.own_sources.count_recent()),
            };
            Some(kind.create_alert(context, annotations?))
        };
        self.list_kinds().filter_map(create_alert).collect()
    }
}

#[derive(Clone, Copy)]
enum AlertKind {
    MemberFlooded,
    OwnPrefixListed,
}

impl AlertKind {
    fn create_alert(self, context: &ReceiverContext, annotations: Value) -> Value {
        let (name, severity) = match self {
            Self::MemberFlooded => (FLOOD_ALERT_NAME, "critical"),
            Self::OwnPrefixListed => ("SodalisOwnPrefixListed", "warning"),
        };
        json!({
            "labels": { "alertname": name, "severity": severity, "member": context.gateway.member },
            "annotations": annotations,
        })
    }
}

fn describe_hosts(host_count: usize) -> Option<Value> {
    let summary = format!(
        "Other members report {host_count} of this member's addresses; run sodalis own-sources"
    );
    (host_count > 0).then(|| json!({ "summary": summary }))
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
