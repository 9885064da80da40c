//! `sodalis status`.

mod report;
mod text;

use anyhow::ensure;

use self::report::StatusReport;
use crate::administration::connection::{Connection, ConnectionArguments};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Print the status as JSON
    #[arg(long)]
    json: bool,
}

/// Exits with an error unless three groups have a leader and no overdue epoch, and the last final
/// epoch is published.
#[tokio::main]
pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut connection = Connection::open_with_config(&arguments.connection.find_config_path()?)?;
    connection.fetch_versions().await?;
    let report = StatusReport::query_groups(&connection).await;
    match arguments.json {
        true => println!("{}", serde_json::to_string_pretty(&report)?),
        false => text::print_report(&report),
    }
    ensure!(report.is_healthy, "the consortium is not healthy");
    Ok(())
}
