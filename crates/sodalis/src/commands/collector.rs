//! `sodalis collector`.

use std::path::PathBuf;

use sodalis_collector::run_collector;

#[derive(clap::Args)]
pub struct Arguments {
    /// The collector's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[tokio::main(worker_threads = 2)]
pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    run_collector(&arguments.config).await
}
