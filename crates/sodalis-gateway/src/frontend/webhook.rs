//! Delivers events to HTTP endpoints: in order, at least once, and across restarts.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use sodalis_history::{EventCursor, EventType};
use sodalis_protocol::Digest;
use tokio::time::Instant;
use ureq::http::{Uri, header};
use ureq::tls::{RootCerts, TlsConfig};

use super::{EventHeader, Frontend};
use crate::http::ApiToken;
use crate::metrics::add_metric;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// A request takes batches until it has this many bytes, or fewer for a slow receiver. Receivers
/// commonly refuse 1 MB.
const TARGET_REQUEST_BYTES: usize = 512 << 10;

/// One `[[webhooks]]` table of `gateway.toml`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebhookSettings {
    /// It may contain a secret, so only its host is ever shown.
    url: String,
    /// A file with a bearer token for the receiver.
    pub token_file: Option<PathBuf>,
    /// Empty for all types.
    #[serde(default)]
    types: Vec<EventType>,
}

impl std::fmt::Debug for WebhookSettings {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("WebhookSettings(<redacted>)")
    }
}

impl WebhookSettings {
    /// A change of `url` or `types` starts a new cursor. `token_file` tells apart the webhooks among
    /// `all` that have both in common.
    fn compute_cursor_name(&self, all: &[Self]) -> String {
        let key = (&self.url, &self.types);
        let hash = match all.iter().filter(|other| (&other.url, &other.types) == key).count() {
            1 => Digest::hash_value("sodalis webhook v1", &key),
            _ => Digest::hash_value("sodalis webhook with token v1", &(key, &self.token_file)),
        };
        hash.to_string()
    }

    /// Fails unless `url` is valid.
    pub fn parse_host(&self) -> anyhow::Result<String> {
        let url = self
            .url
            .parse::<Uri>()
            .ok()
            .filter(|url| matches!(url.scheme_str(), Some("http" | "https")));
        let host = url.as_ref().and_then(Uri::host).map(str::to_owned);
        host.context("a url in [[webhooks]] is not a URL that starts with http:// or https://")
    }
}

pub struct Webhook {
    receiver: Arc<Receiver>,
    /// Names the cursor in the event log.
    cursor_name: String,
    health: Mutex<WebhookHealth>,
    failing_gauge: Gauge,
}

struct Receiver {
    settings: WebhookSettings,
    token: Option<ApiToken>,
    agent: ureq::Agent,
}

#[derive(Clone, Serialize)]
pub struct WebhookHealth {
    /// Its position in the configuration, and its host.
    name: String,
    /// Why the last delivery failed.
    error: Option<String>,
}

impl Webhook {
    pub fn create_all(
        all_settings: &[WebhookSettings],
        registry: &mut Registry,
    ) -> anyhow::Result<Vec<Self>> {
        let gauges: Family<[(&str, String); 1], Gauge> =
            add_metric(registry, "webhook_failing", "Whether a webhook's last delivery failed");
        let tls = TlsConfig::builder().root_certs(RootCerts::PlatformVerifier).build();
        // A redirect would turn the POST into a GET, whose success would lose the events.
        let config = ureq::Agent::config_builder().max_redirects(0).http_status_as_error(false);
        let agent = config
            .tls_config(tls)
            .proxy(None)
            .timeout_global(Some(REQUEST_TIMEOUT))
            .build()
            .new_agent();
        let create_webhook = |(settings, number): (&WebhookSettings, usize)| {
            let name = format!("{number} ({})", settings.parse_host()?);
            let token = settings.token_file.as_deref().map(ApiToken::read_file).transpose()?;
            Ok(Self {
                receiver: Arc::new(Receiver {
                    settings: settings.clone(),
                    token,
                    agent: agent.clone(),
                }),
                cursor_name: settings.compute_cursor_name(all_settings),
                failing_gauge: gauges.get_or_create_owned(&[("webhook", name.clone())]),
                health: Mutex::new(WebhookHealth { name, error: None }),
            })
        };
        all_settings.iter().zip(1..).map(create_webhook).collect()
    }

    pub fn get_health(&self) -> WebhookHealth {
        self.health.lock().clone()
    }

    pub async fn deliver_events(&self, frontend: &Frontend) -> Infallible {
        let mut backoff = frontend.gateway.client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        let (mut appends, mut cursor) = (frontend.events.watch_last_id(), None);
        let mut target_bytes = TARGET_REQUEST_BYTES;
        loop {
            let start = Instant::now();
            let result = self.deliver_next_events(frontend, &mut cursor, target_bytes).await;
            // The same request would time out again.
            if start.elapsed() >= REQUEST_TIMEOUT {
                target_bytes = target_bytes.div_ceil(4);
            } else if matches!(result, Ok(false)) {
                target_bytes = TARGET_REQUEST_BYTES;
            }
            self.record_error(result.as_ref().err().map(|error| format!("{error:#}")));
            match result {
                Ok(true) => backoff.reset_delay(),
                Ok(false) => drop(appends.changed().await),
                Err(_) => backoff.wait_before_retry().await,
            }
        }
    }

    fn record_error(&self, error: Option<String>) {
        let mut health = self.health.lock();
        if error.is_some() && health.error.is_none() {
            tracing::error!(webhook = health.name, error, "cannot deliver events; retrying");
        }
        self.failing_gauge.set(error.is_some().into());
        health.error = error;
    }

    /// Sends one request, and advances `acknowledged`. Returns `false` at the end of the log.
    async fn deliver_next_events(
        &self,
        frontend: &Frontend,
        acknowledged: &mut Option<EventCursor>,
        target_bytes: usize,
    ) -> anyhow::Result<bool> {
        let (feed, name) = (&frontend.events, self.cursor_name.clone());
        let start = match *acknowledged {
            Some(cursor) => cursor,
            None => feed.use_log(move |log| log.read_cursor(&name)).await?,
        };
        let (mut cursor, mut events, mut has_gap) = (start, String::new(), false);
        let types = &self.receiver.settings.types;
        while events.len() < target_bytes {
            let batch = feed.use_log(move |log| log.read_batch(cursor.after_id)).await?;
            // The stored cursor is as old as the log, so the receiver may have lost events too.
            if batch.loss_id != cursor.loss_id || !cursor.advance_past(&batch) {
                if !feed.is_current() {
                    feed.wait_until_current().await;
                    return Ok(true);
                }
                cursor = EventCursor { loss_id: batch.loss_id, ..EventCursor::default() };
                (events, has_gap) = (String::new(), true);
                continue;
            }
            if batch.lines.is_empty() {
                break;
            }
            for line in batch.lines.lines() {
                if types.is_empty()
                    || types.contains(&serde_json::from_str::<EventHeader>(line)?.event_type)
                {
                    events.extend([if events.is_empty() { "" } else { "," }, line]);
                }
            }
        }
        if cursor == start && !has_gap {
            return Ok(false);
        }
        if has_gap || !events.is_empty() {
            let member = serde_json::to_string(&frontend.gateway.member)?;
            let body =
                format!(r#"{{"member":{member},"compacted":{has_gap},"events":[{events}]}}"#);
            // A thread of its own, because a slow receiver must not occupy the small blocking pool.
            let (receiver, (sender, response)) =
                (self.receiver.clone(), tokio::sync::oneshot::channel());
            std::thread::Builder::new().spawn(move || sender.send(receiver.post_body(body)))?;
            response.await??;
        }
        *acknowledged = Some(cursor);
        let name = self.cursor_name.clone();
        feed.use_log(move |log| log.write_cursor(&name, cursor)).await.map(|()| true)
    }
}

impl Receiver {
    fn post_body(&self, body: String) -> anyhow::Result<()> {
        let mut request = self.agent.post(&self.settings.url).content_type("application/json");
        if let Some(token) = &self.token {
            request = request.header(header::AUTHORIZATION, token.format_authorization());
        }
        let status =
            request.send(body).map_err(|error| anyhow!("the request failed: {error}"))?.status();
        ensure!(status.is_success(), "the receiver answered {status}");
        Ok(())
    }
}
