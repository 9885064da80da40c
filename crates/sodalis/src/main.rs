//! The `sodalis` command line.

mod administration;
mod allocator;
mod backup;
mod commands;
mod gateway_client;
mod report;
mod result_file;

use std::io::{IsTerminal, Write};
use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;
use nix::errno::Errno;
use nix::sys::resource::{Resource, setrlimit};
use nix::sys::signal::Signal;
use tracing_subscriber::EnvFilter;

/// Publishes the sources that scan or flood several members, from their secret-shared reports.
#[derive(Parser)]
#[command(name = "sodalis", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

/// Ends the process when any task panics, so that it cannot stay healthy without that task. A
/// package does not carry the workspace's `panic = "abort"`.
fn abort_on_panic() {
    let print_message = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        exit_on_print_failure(information.payload_as_str().unwrap_or_default());
        print_message(information);
        std::process::abort();
    }));
}

/// Exits if `panic_message` is that of a `println!` or `eprintln!` that could not write. After a
/// closed pipe it exits silently, with the status that a shell reports for `SIGPIPE`. The signal
/// itself stays ignored, because a write to a closed socket raises it too.
fn exit_on_print_failure(panic_message: &str) {
    let Some(cause) = panic_message.strip_prefix("failed printing to ") else { return };
    if cause.ends_with(&std::io::Error::from(Errno::EPIPE).to_string()) {
        std::process::exit(128 + Signal::SIGPIPE as i32);
    }
    let _ = writeln!(std::io::stderr(), "error: cannot write to {cause}");
    std::process::exit(1);
}

fn main() -> ExitCode {
    abort_on_panic();
    let command_line = CommandLine::parse();
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info,openraft=off".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        // Reporting a failed write to stderr would panic, for example on a full disk.
        .log_internal_errors(false)
        .init();
    match disable_core_dumps()
        .and_then(|()| sodalis_testbed::local_cluster::bind_to_supervisor())
        .and_then(|()| commands::run_command(command_line.command))
    {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// A core dump would put keys, shares or a member's counts on disk.
fn disable_core_dumps() -> anyhow::Result<()> {
    setrlimit(Resource::RLIMIT_CORE, 0, 0).context("cannot disable core dumps")
}
