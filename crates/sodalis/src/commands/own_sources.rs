//! `sodalis own-sources`.

use std::io;

use anyhow::Context;
use serde::Serialize;

use crate::gateway_client::GatewayArguments;

#[derive(clap::Args, Serialize)]
pub struct Arguments {
    #[command(flatten)]
    #[serde(skip)]
    gateway: GatewayArguments,
    /// Only hosts that were released since this time, date or age, such as 24h [default: the retention]
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// xarf prints one X-ARF report on each line
    #[arg(long, default_value = "csv", value_parser = ["csv", "json", "xarf"])]
    format: String,
    /// The email address of the reporter in X-ARF reports
    #[arg(long, value_name = "ADDRESS", required_if_eq("format", "xarf"))]
    contact: Option<String>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let path = format!("/v1/own-sources?{}", serde_urlencoded::to_string(&arguments)?);
    let mut body = arguments.gateway.open_response(&path)?.into_reader();
    match io::copy(&mut body, &mut io::stdout().lock()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.map(drop).context("the export is incomplete"),
    }
}
