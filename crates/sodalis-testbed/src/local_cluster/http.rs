//! A blocking client of the roles' HTTP APIs.

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, ensure};
use ureq::{Agent, BodyReader};

/// Returns a client for loopback addresses, which ignores proxy settings.
pub fn create_http_agent(timeout: Duration) -> Agent {
    let builder = Agent::config_builder().proxy(None).http_status_as_error(false);
    builder.timeout_global(Some(timeout)).build().into()
}

/// Returns the body of `path`. Any status but 200 is an error, which quotes the body.
pub fn fetch_text(agent: &Agent, http_addr: SocketAddr, path: &str) -> anyhow::Result<String> {
    let url = format!("http://{http_addr}{path}");
    let mut response = agent.get(&url).call().with_context(|| format!("cannot get {url}"))?;
    let text = response
        .body_mut()
        .with_config()
        .read_to_string()
        .with_context(|| format!("cannot read {url}"))?;
    ensure!(response.status() == 200, "{url} answered {}: {}", response.status(), text.trim_end());
    Ok(text)
}

/// A gateway's server-sent events, each the JSON of one result.
pub struct ResultStream(BufReader<BodyReader<'static>>);

impl ResultStream {
    /// Opens `path` at `first_epoch`. The stream ends with the timeout of `agent`.
    pub fn open_connection(
        agent: &Agent,
        http_addr: SocketAddr,
        path: &str,
        first_epoch: u64,
    ) -> anyhow::Result<Self> {
        let url = format!("http://{http_addr}{path}");
        let request = agent.get(&url).header("Last-Event-ID", first_epoch.saturating_sub(1));
        let response = request.call().with_context(|| format!("cannot get {url}"))?;
        ensure!(response.status() == 200, "{url} answered {}", response.status());
        Ok(Self(BufReader::new(response.into_body().into_reader())))
    }

    /// Blocks until the next result has arrived.
    pub fn read_result(&mut self) -> anyhow::Result<String> {
        loop {
            let mut line = String::new();
            self.0.read_line(&mut line).context("cannot read the result stream")?;
            ensure!(line.ends_with('\n'), "the gateway closed the result stream");
            if let Some(data) = line.strip_prefix("data:") {
                return Ok(data.trim().to_owned());
            }
        }
    }
}
