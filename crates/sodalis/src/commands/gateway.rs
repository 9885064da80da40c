//! `sodalis gateway`.

use std::path::PathBuf;

use sodalis_gateway::blocklist::withdraw_entries;
use sodalis_gateway::{GatewayConfig, create_gateway_runtime, run_gateway};

#[derive(clap::Args)]
pub struct Arguments {
    /// The gateway's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Empty a stopped gateway's outputs whose entries cannot expire without it, and exit
    #[arg(long)]
    withdraw: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let runtime = create_gateway_runtime()?;
    if arguments.withdraw {
        return runtime.block_on(withdraw_entries(&arguments.config));
    }
    runtime.block_on(run_gateway(GatewayConfig::read_file(&arguments.config)?))
}
