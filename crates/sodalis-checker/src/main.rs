use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use clap::Parser;
use sodalis_checker::agent::{TrafficOptions, run_agent};
use sodalis_checker::check::check_history;
use sodalis_checker::driver::groups::{GroupOption, create_cluster_files};
use sodalis_checker::driver::host::{HostOptions, run_host};
use sodalis_checker::driver::namespaces::{is_isolated, rerun_isolated};
use sodalis_checker::driver::{RunOptions, run_faults};
use sodalis_checker::history::{Recorder, load_events};

/// Checks a running consortium against its promises, as a client
#[derive(Parser)]
enum Command {
    /// Run a local cluster under load and faults, and check its history
    Run(RunOptions),
    /// Write a cluster for `host`, with 3 voters and 2 non-voters in a, 3 voters in b and d, and 5 in c
    Init {
        /// The binary to test
        #[arg(long, default_value = "target/release/sodalis")]
        sodalis: PathBuf,
        /// The directory to create, and then to copy to every machine
        #[arg(long)]
        dir: PathBuf,
        /// The host lists of `sodalis cluster init`, with one host for each process
        #[arg(long)]
        hosts: PathBuf,
        #[command(flatten)]
        groups: GroupOption,
        /// Options for `sodalis cluster init`
        #[arg(last = true)]
        cluster_arguments: Vec<String>,
    },
    /// Run one machine of a cluster under load and faults. Needs root, and a machine without other work
    Host(HostOptions),
    /// Send traffic to this machine's collectors, and record the answers of its gateways
    Agent {
        /// The directory of a running `sodalis cluster up`
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        traffic: TrafficOptions,
        /// The start of the run in Unix seconds, equal on all machines and after a restart
        #[arg(long)]
        start_time: u64,
        /// The run ends when this file exists
        #[arg(long)]
        stop_file: PathBuf,
        /// The history file to append to
        #[arg(long)]
        output: PathBuf,
    },
    /// Check the merged histories of agents and fault injectors
    Check {
        #[arg(required = true)]
        histories: Vec<PathBuf>,
    },
}

fn main() -> Result<ExitCode> {
    let events = match Command::parse() {
        Command::Run(options) if options.namespaces && !is_isolated() => {
            return Ok(ExitCode::from(u8::from(!rerun_isolated()?.success())));
        }
        Command::Run(options) => run_faults(&options)?,
        Command::Init { sodalis, dir, hosts, groups, cluster_arguments } => {
            create_cluster_files(&sodalis, &hosts, &dir, groups, &cluster_arguments)?;
            return Ok(ExitCode::SUCCESS);
        }
        Command::Host(options) => return run_host(&options).map(|()| ExitCode::SUCCESS),
        Command::Agent { dir, traffic, start_time, stop_file, output } => {
            let recorder = Arc::new(Recorder::open_file(&output)?);
            run_agent(&dir, &traffic, start_time * 1000, &stop_file, recorder)?;
            return Ok(ExitCode::SUCCESS);
        }
        Command::Check { histories } => {
            histories.iter().map(|path| load_events(path)).collect::<Result<Vec<_>>>()?.concat()
        }
    };
    let report = check_history(&events)?;
    println!("{report}");
    Ok(if report.is_success() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
