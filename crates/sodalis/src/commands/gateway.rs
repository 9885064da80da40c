//! `sodalis gateway`.

use std::path::PathBuf;

use sodalis_member::gateway::blocklist::withdraw_routes;
use sodalis_member::gateway::{GatewayConfig, run_gateway};

#[derive(clap::Args)]
pub struct Arguments {
    /// The gateway's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Withdraw a stopped gateway's BIRD and FlowSpec routes, which have no timeout, and exit
    #[arg(long)]
    withdraw_routes: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    crate::allocator::retain_freed_pages();
    let config = GatewayConfig::read_file(&arguments.config)?;
    let runtime = tokio::runtime::Runtime::new()?;
    if arguments.withdraw_routes {
        return runtime.block_on(withdraw_routes(&config.blocklist));
    }
    runtime.block_on(run_gateway(config))
}
