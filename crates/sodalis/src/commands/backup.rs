//! `sodalis backup`.

use std::cell::Cell;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use serde::Deserialize;
use sodalis_blocklist::{ALLOWLIST_FILE, AllowlistEntry};
use sodalis_gateway::GatewayConfig;
use sodalis_history::{
    PreviousSnapshot, REPLACED_SNAPSHOT_DIRECTORY, SNAPSHOT_FILE, save_snapshot,
};
use sodalis_host::{Host, SystemHost, ignore_not_found, lock_directory, write_durably};
use sodalis_ledger::{Ledger, Omissions, STORED_CONSORTIUM_FILE, VersionStore, extend_history};
use sodalis_net::Peer;
use sodalis_protocol::{Consortium, Epoch, Party};
use ureq::Body;
use ureq::http::Method;

use crate::administration::connection::{Connection, ConnectionArguments};
use crate::administration::group_survey::GroupSurvey;
use crate::administration::pool::fetch_proposals;
use crate::backup::allowlist::copy_allowlist;
use crate::backup::events::{EVENT_FILE, download_events};
use crate::backup::proposals::save_proposals;
use crate::backup::records::{copy_records, fetch_unsaved_records};
use crate::backup::results::import_results;
use crate::backup::tokens::copy_tokens;
use crate::gateway_client::send_request;

const REFUSED_HISTORY_FILE: &str = "consortium.refused.toml";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The backup; an earlier one in this directory is extended
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
}

/// The part of `/v1/status` that shows whether records are in memory only.
#[derive(Deserialize)]
struct GatewayStatus {
    time: jiff::Timestamp,
    problems: Vec<GatewayProblem>,
}

#[derive(Deserialize)]
struct GatewayProblem {
    kind: String,
}

struct Backup {
    config_path: PathBuf,
    connection: Connection,
    output_directory: PathBuf,
    host: Arc<dyn Host>,
}

/// Downloads the results instead of copying files, so the backup is verified and consistent, and
/// cannot contain a share. A part that fails does not keep the others from being saved.
#[tokio::main]
pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let config_path = arguments.connection.find_config_path()?;
    let mut connection = Connection::open_with_config(&config_path)?;
    let output_directory = arguments.output;
    let host = SystemHost::open_directory(&output_directory)?;
    let _lock = lock_directory(&output_directory)?;
    // A damaged history is replaced.
    let saved_history = ignore_not_found(host.get_disk().read_file(STORED_CONSORTIUM_FILE))?;
    if let Some(Ok(saved)) =
        saved_history.map(|it| String::from_utf8_lossy(&it).parse::<Consortium>())
    {
        let describe_failure = || format!("cannot extend {}", output_directory.display());
        connection.merge_history_file(&saved).with_context(describe_failure)?;
    }
    connection.fetch_versions().await?;

    let backup = Backup { config_path, connection, output_directory, host };
    let mut outcomes = Vec::new();
    if backup.is_member() {
        outcomes.push(("allowlist", backup.save_allowlist()));
        let tokens = copy_tokens(&backup.connection.data_directory, &*backup.host.get_disk());
        outcomes.push(("API tokens", tokens));
        outcomes.push(("receipts", backup.save_receipts()));
        outcomes.push(("events", backup.save_events()));
        outcomes.push(("snapshot", backup.save_store()));
    }
    let proposals = fetch_proposals(&backup.connection).await;
    let parent = backup.connection.consortium.get_latest();
    outcomes.push(("proposals", save_proposals(&backup.output_directory, &proposals, parent)));
    outcomes.push(("results", backup.save_results().await));
    let errors = Vec::from_iter(outcomes.into_iter().filter_map(|(part, outcome)| {
        outcome.err().map(|error| format!("cannot save the {part}: {error:#}"))
    }));
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    Ok(())
}

/// A gateway that accepts a connection and then hangs or closes it has data that the backup lacks.
fn is_connection_failure(error: &anyhow::Error) -> bool {
    use ErrorKind::{AddrNotAvailable, ConnectionRefused, HostUnreachable, NetworkUnreachable};
    match error.downcast_ref() {
        Some(ureq::Error::Io(error)) => matches!(
            error.kind(),
            ConnectionRefused | AddrNotAvailable | HostUnreachable | NetworkUnreachable
        ),
        error => matches!(error, Some(ureq::Error::ConnectionFailed)),
    }
}

impl Backup {
    fn query_gateway(&self, path: &str) -> anyhow::Result<Body> {
        send_request(&GatewayConfig::read_file(&self.config_path)?, Method::GET, path, None::<&()>)
    }

    fn is_member(&self) -> bool {
        matches!(self.connection.transport.get_identity().party, Party::Member(_))
    }

    /// Returns whether a query failed because the gateway is stopped, or on another machine.
    fn is_gateway_absent(&self, error: &anyhow::Error) -> bool {
        is_connection_failure(error) || !self.connection.data_directory.exists()
    }

    fn save_allowlist(&self) -> anyhow::Result<()> {
        let data_directory = &self.connection.data_directory;
        let fetch_entries = || -> anyhow::Result<Vec<AllowlistEntry>> {
            Ok(self.query_gateway("/v1/allowlist")?.with_config().read_json()?)
        };
        let disk = self.host.get_disk();
        if copy_allowlist(data_directory, &*disk, || fetch_entries().unwrap_or_default())? {
            println!("{} has the allowlist", self.output_directory.display());
        } else {
            let path = data_directory.join(ALLOWLIST_FILE);
            println!("no allowlist is copied, because {} does not exist", path.display());
        }
        Ok(())
    }

    /// The status comes first, so that a record is either on the disk by then, or known to be unsaved.
    fn save_receipts(&self) -> anyhow::Result<()> {
        let query = |path: &str| Ok(self.query_gateway(path)?.with_config().read_to_vec()?);
        let status = query("/v1/status");
        let copy = copy_records(&self.connection.data_directory, &self.output_directory);
        let status: GatewayStatus = match status {
            Err(error) if self.is_gateway_absent(&error) => return copy,
            status => serde_json::from_slice(&status?)?,
        };
        if status.problems.iter().any(|problem| problem.kind == "disk_failing") {
            let consortium = &self.connection.consortium;
            let retention = GatewayConfig::read_file(&self.config_path)?.retention.get_duration();
            let end_millis = u64::try_from(status.time.as_millisecond())?;
            let start_millis = end_millis.saturating_sub(retention.as_millis() as u64);
            let first_epoch =
                consortium.get_epoch_at(start_millis).max(consortium.get_genesis().next_epoch);
            let epochs = first_epoch..consortium.get_epoch_at(end_millis);
            fetch_unsaved_records(&*self.host.get_disk(), consortium, epochs, query)?;
        }
        copy
    }

    fn save_events(&self) -> anyhow::Result<()> {
        let has_answered = Cell::new(false);
        let open_feed = || {
            self.query_gateway("/v1/events")
                .map(Body::into_reader)
                .inspect(|_| has_answered.set(true))
        };
        match download_events(open_feed, &self.output_directory) {
            Ok(line_count) => {
                if line_count > 0 {
                    println!(
                        "{line_count} lines of {EVENT_FILE} were damaged or missing; it has their events \
                         again if the gateway retains them"
                    );
                }
                println!("{} has the events in {EVENT_FILE}", self.output_directory.display());
            }
            Err(error) if !has_answered.get() && self.is_gateway_absent(&error) => {
                println!("no events are copied: {error:#}");
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn save_store(&self) -> anyhow::Result<()> {
        let config = GatewayConfig::read_file(&self.config_path)?;
        match send_request(&config, Method::POST, "/v1/snapshot", None::<&()>) {
            Ok(snapshot) => {
                let directory = self.output_directory.display();
                match save_snapshot(snapshot.into_reader(), &*self.host.get_disk())? {
                    PreviousSnapshot::Superseded => {
                        println!("{directory} has the database in {SNAPSHOT_FILE}");
                    }
                    PreviousSnapshot::Moved => println!(
                        "{directory} has the database in {SNAPSHOT_FILE}; it does not continue the \
                         previous one, which is in {REPLACED_SNAPSHOT_DIRECTORY}"
                    ),
                    PreviousSnapshot::Kept => println!(
                        "{directory} keeps its {SNAPSHOT_FILE}, because the gateway's database is older"
                    ),
                }
            }
            Err(error) if self.is_gateway_absent(&error) => {
                println!("the database is not copied: {error:#}");
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    async fn save_results(&self) -> anyhow::Result<()> {
        let Self { connection, host, .. } = self;
        let known = &*connection.consortium;
        let history = VersionStore::open_on_host(host.clone(), known.clone())?.get_history();
        extend_history(&history, |saved| saved.create_extension(known.get_versions()))?;
        let get_history = || history.borrow().clone();
        if let Some(accepted) = self.remove_refused_versions(&get_history()).await {
            let previous = history.send_replace(Arc::new(accepted)).encode_file();
            write_durably(&*host.get_disk(), REFUSED_HISTORY_FILE, &[previous.as_bytes()])?;
            println!("the history with a version that no group uses is in {REFUSED_HISTORY_FILE}");
        }
        let save_history = || {
            let history = get_history().encode_file();
            write_durably(&*host.get_disk(), STORED_CONSORTIUM_FILE, &[history.as_bytes()])
        };
        let ledger = Ledger::open_on_host(host.clone(), history.clone()).await?;
        save_history()?;
        let changes = history.subscribe();
        let download = self.download_results(&ledger).await;
        if changes.has_changed()? {
            save_history()?;
        }
        let end_epoch = download.as_ref().map_or(Epoch(u64::MAX), |end_epoch| *end_epoch);
        if self.is_member() {
            match self.import_from_gateway(&ledger, &get_history(), end_epoch).await {
                Err(error) if !self.is_gateway_absent(&error) => return download.and(Err(error)),
                _ => {}
            }
        }
        let directory = self.output_directory.display();
        download.with_context(|| {
            format!("{directory} ends before epoch {}", ledger.get_next_saved_epoch())
        })?;
        let Omissions { gaps, bodiless_epochs } = ledger.list_omissions(end_epoch).await?;
        for (part, ranges) in [("results", gaps), ("findings", bodiless_epochs)] {
            for Range { start, end } in ranges {
                println!("no group retains the {part} of epochs {start} to {}", end.0 - 1);
            }
        }
        println!("{directory} has the results before epoch {end_epoch}");
        Ok(())
    }

    /// Returns `history` without the versions that release 0.3.0 saved and its groups then refused, if it
    /// has any. Unless most groups answer, the history of the local process decides.
    async fn remove_refused_versions(&self, history: &Consortium) -> Option<Consortium> {
        let (connection, versions) = (&self.connection, history.get_versions());
        if history.has_recorded_version() || versions.len() == 1 {
            return None;
        }
        let survey = GroupSurvey::query_groups(connection).await;
        let reported = Vec::from_iter(survey.list_statuses().map(|it| it.1.configuration_version));
        let accepted_version = if reported.len() >= history.get_latest().get_quorums().failure {
            reported.into_iter().max()?
        } else {
            let is_local = connection.data_directory.join(STORED_CONSORTIUM_FILE).exists();
            is_local.then(|| connection.consortium.get_latest().version)?
        };
        let (accepted, refused) = versions.split_at_checked(accepted_version as usize)?;
        refused.first().and_then(|_| Consortium::new(accepted.to_vec()).ok())
    }

    /// Takes from the gateway whatever `ledger` lacks before `end_epoch`.
    async fn import_from_gateway(
        &self,
        ledger: &Ledger,
        history: &Consortium,
        end_epoch: Epoch,
    ) -> anyhow::Result<()> {
        let Omissions { gaps, bodiless_epochs } = ledger.list_omissions(end_epoch).await?;
        let later_epochs = ledger.get_head().next_epoch..end_epoch;
        for epochs in gaps.into_iter().chain(bodiless_epochs).chain([later_epochs]) {
            let query = |path: &str| Ok(self.query_gateway(path)?.into_reader());
            import_results(ledger, history, epochs, query).await?;
        }
        Ok(())
    }

    /// Returns the end of the groups' ledger.
    async fn download_results(&self, ledger: &Ledger) -> anyhow::Result<Epoch> {
        let connection = &self.connection;
        let survey = GroupSurvey::query_groups(connection).await;
        let (mut peers, mut heads) = (Vec::new(), Vec::new());
        for (peer, status) in survey.list_statuses() {
            let addresses = status.roster.list_live_nodes().map(|node| node.address.clone());
            let others = addresses.filter(|address| *address != peer.address);
            peers.extend(others.map(|address| Peer { address, ..peer.clone() }));
            peers.push(peer.clone());
            heads.push(status.head.next_epoch);
        }
        heads.sort();
        // The second latest, so that no single group decides where the backup ends.
        let end_epoch = *heads.get(heads.len().saturating_sub(2)).context("no group answers")?;
        ledger.download_until(end_epoch, connection.client.clone(), peers).await?;
        Ok(end_epoch)
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::time::Duration;

    use super::*;

    #[test]
    fn hung_gateway_is_not_taken_for_a_stopped_one() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let query_port = |port: u16, timeout| {
            let request = ureq::get(format!("http://127.0.0.1:{port}")).config().proxy(None);
            request
                .timeout_global(timeout)
                .build()
                .call()
                .context("no gateway answers")
                .unwrap_err()
        };
        let port = listener.local_addr().unwrap().port();
        assert!(!is_connection_failure(&query_port(port, Some(Duration::from_millis(100)))));
        // No socket can listen on this port.
        assert!(is_connection_failure(&query_port(0, None)));
    }
}
