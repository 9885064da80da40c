//! `sodalis group`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use sodalis_aggregator::{ChangeNodes, FoundGroup, SetMaintenance};
use sodalis_net::CallError;
use sodalis_protocol::{GroupId, Name};
use tokio::time::{Instant, sleep};

use crate::administration::connection::{Connection, ConnectionArguments};
use crate::administration::maintenance::start_maintenance;

/// How long `init` waits for nodes that have just started to elect a leader and catch up.
const START_TIMEOUT: Duration = Duration::from_secs(30);
const START_RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Declare that the consortium is new; never run this after a loss of data
    Init,
    /// List the group's nodes
    List,
    /// Make these running nodes the voters; all others go on without taking part in elections
    SetVoters {
        /// The names of all future voters
        #[arg(required = true)]
        names: Vec<Name>,
    },
    /// Remove a stopped node that does not take part in elections
    Remove {
        /// The node's name
        name: Name,
    },
    /// Prepare for stopping the whole group, in a consortium of four
    #[command(subcommand)]
    Maintenance(Maintenance),
}

#[derive(clap::Subcommand)]
enum Maintenance {
    /// Make this group the spare, and wait until its nodes may be stopped
    Start,
    /// End the maintenance, so that another group can start its own
    End,
}

#[tokio::main]
pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut connection = Connection::open_with_config(&arguments.connection.find_config_path()?)?;
    let group = connection.get_own_group()?;
    // A new consortium has one version, and its other groups may not run yet.
    if !matches!(arguments.action, Action::Init) {
        connection.fetch_versions().await?;
    }
    let request = match arguments.action {
        Action::SetVoters { names } => {
            let voters = BTreeSet::from_iter(names.iter().cloned());
            ensure!(voters.len() == names.len(), "a voter is named twice");
            ChangeNodes::SetVoters(voters)
        }
        Action::Remove { name } => {
            // The call itself accepts an absent node, so that it can be retried.
            let (_, status) = connection.query_group(group).await?;
            ensure!(
                status.roster.find_node(&name).is_some(),
                "group {group} has no node {name}; `group list` shows its nodes"
            );
            ChangeNodes::Remove(name)
        }
        Action::Init => {
            found_group(&connection, group).await?;
            println!("group {group} is initialized");
            return Ok(());
        }
        Action::Maintenance(Maintenance::Start) => {
            return start_maintenance(&connection, group).await;
        }
        Action::Maintenance(Maintenance::End) => {
            return connection.call_group(group, &SetMaintenance(false)).await;
        }
        Action::List => {
            let (_, status) = connection.query_group(group).await?;
            for node in status.roster.nodes {
                let role = match node.is_voter {
                    true if status.leader.as_ref() == Some(&node.name) => "leader",
                    true => "voter",
                    false => "learner",
                };
                let state = if node.is_live() { "live" } else { "down" };
                println!("{:<12} {:<24} {role:<8} {state}", node.name, node.address);
            }
            return Ok(());
        }
    };
    connection.call_group(group, &request).await
}

/// Repeats the call after temporary errors, for `START_TIMEOUT`.
async fn found_group(connection: &Connection, group: GroupId) -> anyhow::Result<()> {
    let deadline = Instant::now() + START_TIMEOUT;
    let is_temporary =
        |error: &anyhow::Error| error.downcast_ref().is_some_and(CallError::is_retryable);
    loop {
        match connection.call_group(group, &FoundGroup).await {
            Err(error) if is_temporary(&error) && Instant::now() < deadline => {}
            result => return result,
        }
        sleep(START_RETRY_INTERVAL).await;
    }
}
