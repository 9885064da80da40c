//! `sodalis aggregator`.

use std::path::PathBuf;

use anyhow::Context;
use sodalis_aggregator::{NodeConfig, run_node};
use sodalis_host::{get_compute_thread_count, start_compute_threads};
use sodalis_net::timeouts::BLOCKING_THREAD_IDLE_TIMEOUT;
use tokio::runtime::Builder;

/// Raft and the transport then get three times the compute threads' share of a busy core.
const COMPUTE_NICENESS: u8 = 5;
const COMPUTE_THREADS_PER_IO_THREAD: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let config = NodeConfig::read_file(&arguments.config)?;
    start_compute_threads(COMPUTE_NICENESS)
        .context("cannot lower the compute threads' priority")?;
    // Circuits and hashing have their own threads. One thread moves a gigabyte a second over TLS,
    // and each further one adds wake-ups to every small message.
    let thread_count = get_compute_thread_count().div_ceil(COMPUTE_THREADS_PER_IO_THREAD);
    let mut builder = Builder::new_current_thread();
    if thread_count > 1 {
        builder = Builder::new_multi_thread();
        builder.worker_threads(thread_count);
    }
    let runtime = builder.thread_keep_alive(BLOCKING_THREAD_IDLE_TIMEOUT).enable_all().build()?;
    runtime.block_on(run_node(config, crate::allocator::prefault_heap))
}
