//! One `[[webhooks]]` table of `gateway.toml`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use sodalis_history::{ConsumerSet, EventType};
use sodalis_protocol::Digest;
use ureq::http::Uri;

use super::template::BodyTemplate;

const OWN_FLOOD_TYPES: [EventType; 2] = [EventType::OwnFloodStarted, EventType::OwnFloodEnded];
const ALERT_TYPES: [EventType; 3] =
    [EventType::OwnFloodStarted, EventType::OwnFloodEnded, EventType::OwnSourceListed];

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebhookSettings {
    /// It may contain a secret, so only its host is ever shown.
    url: String,
    #[serde(default)]
    pub(super) format: Format,
    /// A file with a bearer token for the receiver.
    pub token_file: Option<PathBuf>,
    /// Empty for the default of [`Self::list_types`].
    #[serde(default)]
    types: Vec<EventType>,
    /// The body of a request, in Jinja's syntax.
    template: Option<String>,
    start: Option<Start>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Format {
    #[default]
    Json,
    Alertmanager,
    Syslog,
}

/// The first event of a new receiver.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Start {
    Beginning,
    Now,
}

impl std::fmt::Debug for WebhookSettings {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("WebhookSettings(<redacted>)")
    }
}

impl WebhookSettings {
    pub fn validate_fields(&self) -> anyhow::Result<()> {
        self.parse_url()?;
        ensure!(
            self.template.is_none() || self.format == Format::Json,
            "template needs format = \"json\""
        );
        match self.format {
            Format::Json => {}
            Format::Syslog => ensure!(self.token_file.is_none(), "syslog takes no token_file"),
            Format::Alertmanager => {
                ensure!(
                    self.start.is_none(),
                    "Alertmanager gets the current alerts, so it takes no start"
                );
                ensure!(
                    self.types.iter().all(|event_type| ALERT_TYPES.contains(event_type)),
                    "the only types for Alertmanager are own_flood_started, own_flood_ended and own_source_listed"
                );
            }
        }
        self.compile_template().map(drop)
    }

    pub(super) fn parse_url(&self) -> anyhow::Result<Uri> {
        let ([first, second], hint) = match self.format {
            Format::Syslog => (["tcp", "udp"], ""),
            _ => (["http", "https"], "; a syslog server needs format = \"syslog\""),
        };
        let is_valid = |url: &Uri| {
            url.scheme_str().is_some_and(|scheme| scheme == first || scheme == second)
                && url.host().is_some_and(|host| !host.is_empty())
        };
        let url: Uri = (self.url.parse().ok().filter(is_valid)).with_context(|| {
            format!("url is not a URL that starts with {first}:// or {second}://{hint}")
        })?;
        // `Uri` takes an invalid port for none, which would select the default port.
        let authority = url.authority().map_or("", |it| it.as_str());
        ensure!(
            url.port().is_some() || url.host() == authority.rsplit('@').next(),
            "the port of url is not a number up to 65535"
        );
        Ok(url)
    }

    pub(super) fn compile_template(&self) -> anyhow::Result<Option<BodyTemplate>> {
        let compile = |source: &String| BodyTemplate::compile_source(source, &self.list_types());
        self.template.as_ref().map(compile).transpose()
    }

    /// People read what a template renders, so by default it gets only the member's own floods.
    pub(super) fn list_types(&self) -> Vec<EventType> {
        match (&self.types[..], &self.template) {
            ([], Some(_)) => OWN_FLOOD_TYPES.into(),
            ([], None) => EventType::ALL.into(),
            (types, _) => types.into(),
        }
    }

    pub(super) fn get_start(&self) -> Start {
        self.start.unwrap_or(if self.template.is_some() { Start::Now } else { Start::Beginning })
    }

    /// Returns the webhooks among `all` with this `url` and these `types`. A change of either starts
    /// a new cursor.
    pub(super) fn find_consumer_set(&self, all: &[Self]) -> ConsumerSet {
        let key = (&self.url, &self.types);
        let is_in_set = |it: &&Self| (&it.url, &it.types) == key && it.format == self.format;
        ConsumerSet {
            name: Digest::hash_value("sodalis webhook v1", &key).to_string(),
            consumer_ids: all.iter().filter(is_in_set).map(Self::compute_consumer_id).collect(),
        }
    }

    pub(super) fn compute_consumer_id(&self) -> String {
        let key = (&self.url, &self.types);
        let hash = match &self.template {
            None => Digest::hash_value("sodalis webhook with token v1", &(key, &self.token_file)),
            Some(template) => Digest::hash_value(
                "sodalis webhook with template v1",
                &(key, &self.token_file, template),
            ),
        };
        hash.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contradictory_settings_are_refused_with_their_cause() {
        for (text, expected) in [
            ("url = 'http://host:80800/hook'", "the port of url"),
            ("url = 'tcp://[::1]:65l4'\nformat = 'syslog'", "the port of url"),
            ("url = 'tcp://host:514'", "needs format = \"syslog\""),
            ("url = 'http://host'\nformat = 'syslog'", "starts with tcp:// or udp://"),
            ("url = 'udp://host'\nformat = 'syslog'\ntoken_file = 'a'", "no token_file"),
            ("url = 'udp://host'\nformat = 'syslog'\ntemplate = '{}'", "template needs"),
            ("url = 'http://host'\nformat = 'alertmanager'\nstart = 'now'", "no start"),
            (
                "url = 'http://host'\nformat = 'alertmanager'\ntypes = ['flood_started']",
                "only types",
            ),
            ("url = 'http://host'\ntemplate = '{{ text'", "syntax error"),
            ("url = 'http://host'\ntemplate = '{\"text\": {{ text }}}'", "is not JSON"),
            ("url = 'http://host'\ntemplate = '{\"text\": \"{{ txet }}\"}'", "txet"),
        ] {
            let error = toml::from_str::<WebhookSettings>(text).unwrap().validate_fields();
            let error = format!("{:#}", error.expect_err(text));
            assert!(error.contains(expected), "{text}: {error}");
        }
    }
}
