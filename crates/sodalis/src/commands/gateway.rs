//! `sodalis gateway`.

use std::path::PathBuf;

use sodalis_gateway::blocklist::withdraw_entries;
use sodalis_gateway::{EXIT_JOB_TIMEOUT, RESTART_EXIT_STATUS, create_gateway_runtime, run_gateway};
use sodalis_host::Termination;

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
        let result = runtime.block_on(withdraw_entries(&arguments.config));
        // A write to a disk that hangs may still block its thread.
        runtime.shutdown_background();
        return result;
    }
    let termination = runtime.block_on(run_gateway(&arguments.config));
    runtime.shutdown_timeout(EXIT_JOB_TIMEOUT);
    if termination? == Termination::Restart {
        std::process::exit(RESTART_EXIT_STATUS.into());
    }
    Ok(())
}
