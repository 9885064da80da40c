//! `sodalis cluster`: test clusters without traffic.

use std::path::PathBuf;

use anyhow::Context;
use sodalis_protocol::Name;

use crate::local_cluster::{ClusterArguments, ClusterDirectory, ShutdownSignal, Supervisor};

/// The default of `cluster init`, which cannot search other machines for free ports.
const DEFAULT_BASE_PORT: u16 = 7000;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Run a cluster in the foreground until a signal arrives. Creates it unless DIR holds one.
    Up {
        /// The directory of the cluster's keys, configuration, data and logs.
        #[arg(long)]
        dir: PathBuf,
        /// Start only the processes that `cluster init` assigned to this host.
        #[arg(long)]
        host: Option<Name>,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Write the files of a cluster on several machines, with ports from 7000 by default.
    Init {
        /// The directory to create, and then to copy to every machine.
        #[arg(long)]
        dir: PathBuf,
        /// A TOML file with the host lists `a`, `b`, `c`, `gateways` and, optionally, `collectors`.
        /// With --groups 4 it also has the list `d`.
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.action {
        Action::Up { dir, host, cluster: arguments } => {
            let shutdown = ShutdownSignal::register_handlers()?;
            let cluster = if ClusterDirectory::is_cluster(&dir) || host.is_some() {
                let cluster = ClusterDirectory::open_path(&dir)?;
                arguments.check_existing(cluster.get_specification()).with_context(|| {
                    format!("cannot reuse {}; delete it or choose another --dir", dir.display())
                })?;
                cluster
            } else {
                ClusterDirectory::create_on_loopback(&dir, arguments.create_specification()?)?
            };
            let mut supervisor = Supervisor::start_processes(cluster, host.as_ref())?;
            supervisor.wait_until_healthy(&shutdown)?;
            tracing::info!(
                "the cluster is healthy; {} lists its processes",
                dir.join("cluster.json").display()
            );
            supervisor.run_until_signal(&shutdown);
        }
        Action::Init { dir, hosts, mut cluster } => {
            cluster.base_port.get_or_insert(DEFAULT_BASE_PORT);
            ClusterDirectory::create_at_path(
                &dir,
                cluster.create_specification()?,
                &sodalis_host::read_toml_file(&hosts)?,
            )?;
        }
    }
    Ok(())
}
