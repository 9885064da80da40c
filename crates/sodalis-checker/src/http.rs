//! An HTTP client for one process.

use std::io::{BufRead, BufReader};
use std::time::Duration;

use anyhow::Result;
use ureq::RequestBuilder;
use ureq::typestate::WithoutBody;

use crate::cluster::Process;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const STREAM_TIMEOUT: Duration = Duration::from_secs(60);

pub struct HttpClient {
    agent: ureq::Agent,
    process: Process,
}

impl HttpClient {
    pub fn new(process: &Process) -> Self {
        let agent = ureq::Agent::config_builder().proxy(None).build().into();
        Self { agent, process: process.clone() }
    }

    /// Fails unless the status is a success.
    pub fn fetch_text(&self, path: &str) -> Result<String> {
        let request = self.create_request(path)?;
        let response = request.config().timeout_global(Some(REQUEST_TIMEOUT)).build().call()?;
        Ok(std::io::read_to_string(response.into_body().into_reader())?)
    }

    /// Posts an empty body, and fails unless the status is a success.
    pub fn post_request(&self, path: &str) -> Result<()> {
        self.process.enter_namespace()?;
        let request = self.agent.post(format!("http://{}{path}", self.process.http_addr));
        request.config().timeout_global(Some(STREAM_TIMEOUT)).build().send_empty()?;
        Ok(())
    }

    /// Opens a long response. Reading fails after `STREAM_TIMEOUT`.
    pub fn open_stream(&self, path: &str, last_event_id: u64) -> Result<impl BufRead + use<>> {
        let request = self.create_request(path)?.header("Last-Event-ID", last_event_id.to_string());
        let response = request.config().timeout_global(Some(STREAM_TIMEOUT)).build().call()?;
        Ok(BufReader::new(response.into_body().into_reader()))
    }

    /// Returns, for each of `names`, the sum of that metric over its labels.
    pub fn fetch_metrics<const N: usize>(&self, names: [&str; N]) -> Result<[u64; N]> {
        let text = self.fetch_text("/metrics")?;
        Ok(names.map(|name| {
            text.lines()
                .filter(|line| line.split(['{', ' ']).next() == Some(name))
                .filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok())
                .sum::<f64>() as u64
        }))
    }

    fn create_request(&self, path: &str) -> Result<RequestBuilder<WithoutBody>> {
        self.process.enter_namespace()?;
        Ok(self.agent.get(format!("http://{}{path}", self.process.http_addr)))
    }
}
