//! `sodalis own-sources`.

use std::io;
use std::ops::Range;

use anyhow::Context;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use ureq::http::Method;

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

/// The periods in an export in JSON.
#[derive(Deserialize)]
struct ExportPeriods {
    since: Option<Timestamp>,
    searched: Option<Range<Timestamp>>,
    missing: Vec<Range<Timestamp>>,
}

/// Warns of each period that the export should cover and does not.
fn print_gaps(Arguments { gateway, since, .. }: &Arguments) -> anyhow::Result<()> {
    let query = serde_urlencoded::to_string([("since", since.as_deref()), ("limit", Some("0"))])?;
    let ExportPeriods { since, searched, missing } =
        gateway.call_api(Method::GET, &format!("/v1/own-sources?{query}"), None::<&()>)?;
    match (since, searched) {
        (_, None) => eprintln!("warning: the gateway has no result of this period"),
        (Some(since), Some(Range { start, .. })) if since < start => {
            eprintln!("warning: the history starts at {start}, but --since is {since:.0}")
        }
        _ => {}
    }
    for Range { start, end } in missing {
        eprintln!("warning: the results from {start} to {end} are missing");
    }
    Ok(())
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    print_gaps(&arguments)?;
    let path = format!("/v1/own-sources?{}", serde_urlencoded::to_string(&arguments)?);
    let mut body = arguments.gateway.open_response(&path)?.into_reader();
    match io::copy(&mut body, &mut io::stdout().lock()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.map(drop).context("the export is incomplete"),
    }
}
