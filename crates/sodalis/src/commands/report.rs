//! `sodalis report`.

use std::path::PathBuf;

use anyhow::Context;
use jiff::Timestamp;
use serde::de::DeserializeOwned;
use sodalis_gateway::GatewayConfig;
use sodalis_history::{Ranking, Series};
use ureq::http::Method;

use crate::gateway_client::{GatewayArguments, send_request};
use crate::report::{Report, Section, Table};

const ROW_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// The start: a time with an offset, a UTC date, Unix seconds, or an age such as 30d
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = check_time)]
    since: String,
    /// The end, in the same syntax [default: now]
    #[arg(long, value_name = "TIME", value_parser = check_time)]
    until: Option<String>,
    /// The HTML file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    gateway: GatewayArguments,
}

/// The text is passed on, so that an age refers to the gateway's clock.
fn check_time(text: &str) -> anyhow::Result<String> {
    sodalis_host::parse_time(text, Timestamp::now()).map(|_| text.to_owned())
}

pub fn run_command(Arguments { since, until, output, gateway }: Arguments) -> anyhow::Result<()> {
    fn fetch_json<T: DeserializeOwned>(config: &GatewayConfig, path: String) -> anyhow::Result<T> {
        Ok(send_request(config, Method::GET, &path, None::<&()>)?.with_config().read_json()?)
    }
    let config = GatewayConfig::read_file(gateway.get_config_path())?;
    let period = serde_urlencoded::to_string([("since", Some(since)), ("until", until)])?;
    let total: Series = fetch_json(&config, format!("/v1/trends?{period}"))?;
    // Every part gets the same whole hours or days.
    let period = format!("since={}&until={}", total.since, total.until);
    anyhow::ensure!(
        total.points.iter().any(|point| point.published_epochs > 0),
        "the gateway has no published result from {} to {}",
        total.since,
        total.until
    );
    let fetch_table = |parameter: &str, order: &str| {
        let path =
            format!("/v1/trends/top?by={parameter}&order={order}&limit={ROW_COUNT}&{period}");
        let ranking: Ranking = fetch_json(&config, path)?;
        let paths =
            ranking.rows.iter().map(|row| format!("/v1/trends?{parameter}={}&{period}", row.key));
        let series = paths.map(|path| fetch_json(&config, path)).collect::<anyhow::Result<_>>()?;
        anyhow::Ok(Table { ranking, series })
    };
    let sections = ["service", "vector", "asn", "port"].into_iter().map(|parameter| {
        let largest = fetch_table(parameter, "total")?;
        Ok(Section { largest, rising: fetch_table(parameter, "increase")? })
    });
    let sections = sections.collect::<anyhow::Result<_>>()?;
    let report = Report { member: config.member.to_string(), total, sections };
    std::fs::write(&output, report.render_html())
        .with_context(|| format!("cannot write {}", output.display()))
}
