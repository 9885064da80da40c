//! One module per subcommand.

mod aggregator;
mod allowlist;
mod backup;
mod collector;
mod config;
mod consortium;
mod decode;
mod diagnose;
mod explain;
mod gateway;
mod group;
mod join;
mod keys;
mod own_sources;
mod recovery;
mod reload;
mod report;
mod sample;
mod status;
mod verify;

use sodalis_replay::commands::{evaluate, replay};
use sodalis_testbed::commands::{benchmark, cluster, demo, generate};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run an aggregator node
    Aggregator(aggregator::Arguments),
    /// Measure a cluster under synthetic traffic, and check every answer
    Benchmark(Box<benchmark::Arguments>),
    /// Create and run a test cluster
    Cluster(cluster::Arguments),
    /// Run a local consortium with synthetic traffic, and print its results
    Demo(demo::Arguments),
    /// Write a new member's gateway directory, and check it
    Join(join::Arguments),
    /// Follow the flows through a running gateway, and name the first stage that fails
    Diagnose(diagnose::Arguments),
    /// Show why an address is or is not in a gateway's blocklist
    Explain(explain::Arguments),
    /// Export the hosts in a member's address space that results have released
    OwnSources(own_sources::Arguments),
    /// Write an HTML report on the trends in a gateway's results
    Report(report::Arguments),
    /// Change or list the addresses that a gateway never blocks or reports
    Allowlist(allowlist::Arguments),
    /// Run a member's gateway
    Gateway(gateway::Arguments),
    /// Make a running gateway read its configuration again, without a restart
    Reload(crate::gateway_client::GatewayArguments),
    /// Generate seeded synthetic flows with ground truth
    Generate(generate::Arguments),
    /// Run a collector that sends counts to its member's gateway
    Collector(collector::Arguments),
    /// Print a flow file's records as JSON lines
    Decode(decode::Arguments),
    /// Create, issue and rotate a group's or member's keys
    Keys(keys::Arguments),
    /// Propose, sign and approve versions of the consortium's configuration
    Consortium(consortium::Arguments),
    /// Draw the secret sample of a member's unused space that it monitors
    Sample(sample::Arguments),
    /// Check a configuration file
    #[command(subcommand)]
    Config(config::Arguments),
    /// List and change the nodes of an operator's own group
    Group(group::Arguments),
    /// Save the results and the configuration history
    Backup(backup::Arguments),
    /// Restore nodes, and resume the ledger after a disaster
    Recovery(recovery::Arguments),
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
    /// Write a manual page for each command
    #[command(hide = true)]
    ManualPages { output_directory: std::path::PathBuf },
    /// Show what one member would report from its flow files, without a cluster
    Evaluate(evaluate::Arguments),
    /// Run recorded flows through a local cluster
    Replay(replay::Arguments),
    /// Show group health, releases, epoch lag and late members
    Status(status::Arguments),
    /// Check the signatures, hash chain and order of saved results
    Verify(verify::Arguments),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Collector(arguments) => collector::run_command(arguments),
        Command::Decode(arguments) => decode::run_command(arguments),
        Command::Aggregator(arguments) => aggregator::run_command(arguments),
        Command::Benchmark(arguments) => benchmark::run_command(*arguments),
        Command::Cluster(arguments) => cluster::run_command(arguments),
        Command::Demo(arguments) => demo::run_command(arguments),
        Command::Allowlist(arguments) => allowlist::run_command(arguments),
        Command::Join(arguments) => join::run_command(arguments),
        Command::Diagnose(arguments) => diagnose::run_command(arguments),
        Command::OwnSources(arguments) => own_sources::run_command(arguments),
        Command::Explain(arguments) => explain::run_command(arguments),
        Command::Reload(arguments) => reload::run_command(arguments),
        Command::Report(arguments) => report::run_command(arguments),
        Command::Gateway(arguments) => gateway::run_command(arguments),
        Command::Generate(arguments) => generate::run_command(arguments),
        Command::Keys(arguments) => keys::run_command(arguments),
        Command::Consortium(arguments) => consortium::run_command(arguments),
        Command::Sample(arguments) => sample::run_command(arguments),
        Command::Config(arguments) => config::run_command(arguments),
        Command::Group(arguments) => group::run_command(arguments),
        Command::Backup(arguments) => backup::run_command(arguments),
        Command::Recovery(arguments) => recovery::run_command(arguments),
        Command::Completions { shell } => {
            let mut command = <crate::CommandLine as clap::CommandFactory>::command();
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut command, "sodalis", &mut script);
            print!("{}", String::from_utf8(script)?);
            Ok(())
        }
        Command::ManualPages { output_directory } => {
            let command = <crate::CommandLine as clap::CommandFactory>::command();
            Ok(clap_mangen::generate_to(command, output_directory)?)
        }
        Command::Evaluate(arguments) => evaluate::run_command(arguments),
        Command::Replay(arguments) => replay::run_command(arguments),
        Command::Status(arguments) => status::run_command(arguments),
        Command::Verify(arguments) => verify::run_command(arguments),
    }
}
