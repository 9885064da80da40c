//! Exchanges JSON with a URL.

use std::io::ErrorKind;
use std::time::{Duration, SystemTime};

use ureq::http::{StatusCode, Uri, header};
use ureq::tls::{RootCerts, TlsConfig};

use super::WebhookSettings;
use super::message::{REQUEST_TIMEOUT, Refusal};
use crate::http::ApiToken;

/// Bounds the effect of a wrong `Retry-After`.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(3600);

pub struct HttpEndpoint {
    pub url: Uri,
    token: Option<ApiToken>,
    agent: ureq::Agent,
}

impl HttpEndpoint {
    pub fn new(settings: &WebhookSettings) -> anyhow::Result<Self> {
        let tls = TlsConfig::builder().root_certs(RootCerts::PlatformVerifier).build();
        // A redirect would turn the POST into a GET, whose success would lose the events.
        let config = ureq::Agent::config_builder().max_redirects(0).http_status_as_error(false);
        let config = config.tls_config(tls).proxy(None).timeout_global(Some(REQUEST_TIMEOUT));
        Ok(Self {
            url: settings.parse_url()?,
            token: settings.token_file.as_deref().map(ApiToken::read_file).transpose()?,
            agent: config.build().new_agent(),
        })
    }

    fn add_token<T>(&self, request: ureq::RequestBuilder<T>) -> ureq::RequestBuilder<T> {
        match &self.token {
            Some(token) => request.header(header::AUTHORIZATION, token.format_authorization()),
            None => request,
        }
    }

    pub fn fetch_list(&self, query: (&str, &str)) -> Result<Vec<serde_json::Value>, Refusal> {
        let response = self.add_token(self.agent.get(&self.url).query(query.0, query.1)).call();
        response.and_then(|mut it| it.body_mut().read_json()).map_err(Refusal::from_cause)
    }

    pub fn post_body(&self, body: String) -> Result<(), Refusal> {
        let request = self.add_token(self.agent.post(&self.url).content_type("application/json"));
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
