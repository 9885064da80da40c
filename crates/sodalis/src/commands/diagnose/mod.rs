//! `sodalis diagnose`.

mod observation;
mod stages;

use std::time::{Duration, Instant};

use anyhow::bail;
use serde_json::json;
use sodalis_gateway::GatewayConfig;

use self::observation::Observation;
use self::stages::{StageReport, Verdict, check_stages};
use crate::gateway_client::GatewayArguments;

const MAX_PRINTED_WARNING_COUNT: usize = 10;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    gateway: GatewayArguments,
    /// Repeat for at most this long until every stage works, such as 2m after a start
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = sodalis_host::parse_duration)]
    wait: Duration,
    /// Print the stages as JSON
    #[arg(long)]
    json: bool,
}

/// Exits with an error if a stage fails.
pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let config = GatewayConfig::read_file(arguments.gateway.get_config_path())?;
    let start = Instant::now();
    let (stages, failed_stage) = loop {
        let stages = check_stages(Observation::query_gateway(&config));
        let failed_stage = stages.iter().find(|it| it.has_failed()).map(|it| it.stage);
        if failed_stage.is_none() || start.elapsed() >= arguments.wait {
            break (stages, failed_stage);
        }
        std::thread::sleep(RETRY_INTERVAL);
    };
    if arguments.json {
        println!("{:#}", json!({ "failed_stage": failed_stage, "stages": stages }));
    } else {
        stages.iter().for_each(print_stage);
    }
    match failed_stage {
        Some(stage) => bail!("the first stage that fails is `{stage}`"),
        None => Ok(()),
    }
}

fn print_stage(StageReport { stage, verdict, warnings }: &StageReport) {
    // A text may quote a router or a peer.
    let print_line = |stage: &str, label: &str, text: &str| {
        println!("{stage:<11} {label:<8} {}", text.replace(char::is_control, " "));
    };
    match verdict {
        Verdict::Ok { summary } => print_line(stage, "ok", summary),
        Verdict::Failed { cause, remedy } => {
            print_line(stage, "FAILED", cause);
            print_line("", "remedy", remedy);
        }
        Verdict::Skipped => println!("{stage:<11} skipped"),
    }
    warnings.iter().take(MAX_PRINTED_WARNING_COUNT).for_each(|it| print_line("", "warning", it));
    if let count @ 1.. = warnings.len().saturating_sub(MAX_PRINTED_WARNING_COUNT) {
        print_line("", "warning", &format!("{count} more are in the output of --json"));
    }
}
