//! Delivers events to HTTP endpoints: in order, at least once, and across restarts.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use sodalis_history::{EventCursor, EventType};
use sodalis_protocol::Digest;
use tokio::time::sleep;
use ureq::http::{StatusCode, Uri, header};
use ureq::tls::{RootCerts, TlsConfig};

use super::{EventHeader, Frontend};
use crate::Gateway;
use crate::http::ApiToken;
use crate::metrics::add_metric;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// Bounds the effect of a wrong `Retry-After`.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(3600);
/// The size of a request's events, unless the receiver needs less. Receivers commonly refuse 1 MB.
const MAX_REQUEST_BYTES: usize = 512 << 10;
/// A lowered size doubles after this many successful requests in a row.
const SUCCESS_COUNT_PER_INCREASE: u32 = 32;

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

/// Adapts the size of requests to what the receiver accepts.
struct RequestSize {
    max_bytes: usize,
    success_count: u32,
}

struct Refusal {
    cause: String,
    /// Whether a request with fewer events may succeed.
    may_be_too_large: bool,
    retry_after: Duration,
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
        let mut size = RequestSize { max_bytes: MAX_REQUEST_BYTES, success_count: 0 };
        loop {
            let result = self.deliver_next_events(frontend, &mut cursor, &mut size).await;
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

    /// Sends the next events, and advances `acknowledged`. Returns `false` at the end of the log.
    async fn deliver_next_events(
        &self,
        frontend: &Frontend,
        acknowledged: &mut Option<EventCursor>,
        size: &mut RequestSize,
    ) -> anyhow::Result<bool> {
        let (feed, name) = (&frontend.events, self.cursor_name.clone());
        let start = match *acknowledged {
            Some(cursor) => cursor,
            None => feed.use_log(move |log| log.read_cursor(&name)).await?,
        };
        let (mut cursor, mut events, mut has_gap) = (start, Vec::new(), false);
        let types = &self.receiver.settings.types;
        while events.iter().map(String::len).sum::<usize>() < MAX_REQUEST_BYTES {
            let batch = feed.use_log(move |log| log.read_batch(cursor.after_id)).await?;
            // The stored cursor is as old as the log, so the receiver may have lost events too.
            if batch.loss_id != cursor.loss_id || !cursor.advance_past(&batch) {
                if !feed.is_current() {
                    feed.wait_until_current().await;
                    return Ok(true);
                }
                cursor = EventCursor { loss_id: batch.loss_id, ..EventCursor::default() };
                (events, has_gap) = (Vec::new(), true);
                continue;
            }
            if batch.lines.is_empty() {
                break;
            }
            for line in batch.lines.lines() {
                if types.is_empty()
                    || types.contains(&serde_json::from_str::<EventHeader>(line)?.event_type)
                {
                    events.push(line.to_owned());
                }
            }
        }
        if cursor == start && !has_gap {
            return Ok(false);
        }
        self.post_events(&frontend.gateway, &events, has_gap, size).await?;
        *acknowledged = Some(cursor);
        let name = self.cursor_name.clone();
        feed.use_log(move |log| log.write_cursor(&name, cursor)).await.map(|()| true)
    }

    /// Posts `events` in as many requests as `size` requires, and repeats each until it succeeds.
    async fn post_events(
        &self,
        gateway: &Gateway,
        mut events: &[String],
        mut has_gap: bool,
        size: &mut RequestSize,
    ) -> anyhow::Result<()> {
        let mut backoff = gateway.client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        let member = serde_json::to_string(&gateway.member)?;
        while has_gap || !events.is_empty() {
            let (sent, remaining) = events.split_at(size.count_fitting(events));
            let list = sent.join(",");
            let body = format!(r#"{{"member":{member},"compacted":{has_gap},"events":[{list}]}}"#);
            // A thread of its own, because a slow receiver must not occupy the small blocking pool.
            let (receiver, (sender, response)) =
                (self.receiver.clone(), tokio::sync::oneshot::channel());
            std::thread::Builder::new().spawn(move || sender.send(receiver.post_body(body)))?;
            match response.await? {
                Ok(()) => {
                    (events, has_gap) = (remaining, false);
                    size.record_success();
                    backoff.reset_delay();
                    self.record_error(None);
                }
                Err(Refusal { cause, may_be_too_large, retry_after }) => {
                    if may_be_too_large && sent.len() > 1 {
                        *size = RequestSize { max_bytes: list.len() / 4, success_count: 0 };
                        backoff.reset_delay();
                    }
                    self.record_error(Some(cause));
                    sleep(backoff.draw_delay().max(retry_after)).await;
                }
            }
        }
        Ok(())
    }
}

impl RequestSize {
    /// Returns how many of the first `events` fit in one request. The first always does.
    fn count_fitting(&self, events: &[String]) -> usize {
        let mut byte_count = 0;
        let is_fitting = |(index, event): &(usize, &String)| {
            byte_count += event.len() + 1;
            *index == 0 || byte_count <= self.max_bytes
        };
        events.iter().enumerate().take_while(is_fitting).count()
    }

    fn record_success(&mut self) {
        self.success_count += 1;
        if self.success_count == SUCCESS_COUNT_PER_INCREASE {
            *self = Self { max_bytes: MAX_REQUEST_BYTES.min(2 * self.max_bytes), success_count: 0 };
        }
    }
}

impl Receiver {
    fn post_body(&self, body: String) -> Result<(), Refusal> {
        let mut request = self.agent.post(&self.settings.url).content_type("application/json");
        if let Some(token) = &self.token {
            request = request.header(header::AUTHORIZATION, token.format_authorization());
        }
        let response = request.send(body).map_err(|error| Refusal {
            cause: format!("the request failed: {error}"),
            may_be_too_large: match error {
                ureq::Error::Timeout(_) => true,
                // A server may close the connection in the middle of a body that it refuses.
                ureq::Error::Io(error) => error.kind() != ErrorKind::ConnectionRefused,
                _ => false,
            },
            retry_after: Duration::ZERO,
        })?;
        let status = response.status();
        if status.is_success() {
            return Ok(());
        }
        let retry_after = response.headers().get(header::RETRY_AFTER);
        Err(Refusal {
            cause: format!("the receiver answered {status}"),
            may_be_too_large: matches!(
                status,
                StatusCode::PAYLOAD_TOO_LARGE
                    | StatusCode::REQUEST_TIMEOUT
                    | StatusCode::GATEWAY_TIMEOUT
            ),
            retry_after: retry_after
                .and_then(|value| parse_retry_after(value.to_str().ok()?, SystemTime::now()))
                .unwrap_or_default(),
        })
    }
}

/// Parses a number of seconds or a date (RFC 9110, section 10.2.3), and returns the delay from `now`.
fn parse_retry_after(text: &str, now: SystemTime) -> Option<Duration> {
    let parse_date = || httpdate::parse_http_date(text).ok()?.duration_since(now).ok();
    let delay = text.parse().ok().map(Duration::from_secs).or_else(parse_date)?;
    Some(delay.min(MAX_RETRY_AFTER))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_after_is_a_delay_or_a_date() {
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000);
        for (text, expected_seconds) in [
            ("120", Some(120)),
            ("Fri, 15 Jan 2027 08:01:30 GMT", Some(90)),
            ("Fri, 15 Jan 2027 07:00:00 GMT", None),
            ("999999999", Some(3600)),
            ("-1", None),
        ] {
            let expected = expected_seconds.map(Duration::from_secs);
            assert_eq!(parse_retry_after(text, now), expected, "text={text}");
        }
    }
}
