//! Calls the HTTP API of the gateway that a configuration file describes.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sodalis_gateway::GatewayConfig;
use sodalis_gateway::http::ApiToken;
use ureq::Body;
use ureq::http::{Method, Request, StatusCode, header};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);

/// The gateway's message in a response with status 404.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct MissingResource(pub String);

#[derive(clap::Args)]
pub struct GatewayArguments {
    /// The configuration file of the running gateway
    #[arg(long, value_name = "FILE", default_value = "/etc/sodalis/gateway.toml", global = true)]
    config: PathBuf,
}

impl GatewayArguments {
    pub fn get_config_path(&self) -> &Path {
        &self.config
    }

    /// Sends `body` as JSON, and returns the decoded response or the gateway's error.
    pub fn call_api<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<&impl Serialize>,
    ) -> anyhow::Result<T> {
        let config = GatewayConfig::read_file(&self.config)?;
        Ok(send_request(&config, method, path, body)?.with_config().read_json()?)
    }

    /// Returns the body of a successful `GET` request.
    pub fn open_response(&self, path: &str) -> anyhow::Result<Body> {
        send_request(&GatewayConfig::read_file(&self.config)?, Method::GET, path, None::<&()>)
    }
}

/// Returns the body of a successful response.
pub fn send_request(
    config: &GatewayConfig,
    method: Method,
    path: &str,
    body: Option<&impl Serialize>,
) -> anyhow::Result<Body> {
    let address = find_local_address(config.http_listen);
    let mut request = Request::builder().method(method).uri(format!("http://{address}{path}"));
    if let Some(token_path) = config.find_token_path() {
        let authorization = ApiToken::read_file(&token_path)?.format_authorization();
        request = request.header(header::AUTHORIZATION, authorization);
    }
    let agent = (ureq::Agent::config_builder().proxy(None).http_status_as_error(false))
        .timeout_global(Some(REQUEST_TIMEOUT))
        .build()
        .new_agent();
    let response = match body {
        Some(body) => {
            let request = request.header(header::CONTENT_TYPE, "application/json");
            agent.run(request.body(serde_json::to_vec(body)?)?)
        }
        None => agent.run(request.body(())?),
    };
    let mut response = response.with_context(|| format!("no gateway answers at {address}"))?;
    if !response.status().is_success() {
        let body: serde_json::Value = response.body_mut().read_json().unwrap_or_default();
        match body["error"].as_str() {
            Some(cause) if response.status() == StatusCode::NOT_FOUND => {
                bail!(MissingResource(cause.to_owned()))
            }
            Some(cause) => bail!("{cause}"),
            None => bail!("{address} answered {}", response.status()),
        }
    }
    Ok(response.into_body())
}

/// Replaces a wildcard address by loopback.
fn find_local_address(mut address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() {
        let is_ipv4 = address.is_ipv4();
        address.set_ip(if is_ipv4 {
            Ipv4Addr::LOCALHOST.into()
        } else {
            Ipv6Addr::LOCALHOST.into()
        });
    }
    address
}
