//! Runs a node as a process: opens its files and sockets, and serves until a signal.

use std::sync::Arc;

use prometheus_client::registry::Registry;
use sodalis_consensus::ReplicaConfig;
use sodalis_host::{ReloadSignal, get_compute_thread_count, wait_for_termination};
use sodalis_ledger::{
    FOUNDING_MARKER_FILE, Participant, check_installed_history, replace_refused_history,
};
use sodalis_net::http::{accept_connections, create_monitoring_router};
use sodalis_net::tls::ServerLimits;
use sodalis_net::{Router, bind_listener, raise_descriptor_limit};
use sodalis_protocol::Party;

use crate::{Node, NodeConfig, NodeParameters, voter_lookup};

/// Each receives about 2 GB a second.
const MAX_BULK_THREAD_COUNT: usize = 4;

/// A node of a group of eight needs about this much for an epoch.
const HEAP_MIB_PER_MEMBER: usize = 2;
const MAX_PREFAULTED_HEAP_MIB: usize = 4096;

/// Calls `prefault_heap` once, with the MiB that the first epoch is expected to need.
pub async fn run_node(config: NodeConfig, prefault_heap: fn(usize)) -> anyhow::Result<()> {
    let reload_signal = ReloadSignal::install_handler()?;
    let party = Party::Group(config.group);
    replace_refused_history(&config.consortium, &config.key_directory, &config.data_directory)
        .await?;
    check_installed_history(&config.consortium, &config.key_directory, &config.data_directory)
        .await?;
    let participant = Participant::open_for_party(
        &party,
        &config.consortium,
        &config.key_directory,
        &config.data_directory,
        None,
    )?;
    raise_descriptor_limit()?;
    let member_count = participant.watch_consortium().borrow().get_latest().members.len();
    prefault_heap((member_count * HEAP_MIB_PER_MEMBER).min(MAX_PREFAULTED_HEAP_MIB));
    participant
        .transport
        .start_bulk_threads(get_compute_thread_count().div_ceil(2).min(MAX_BULK_THREAD_COUNT))?;
    let listener = bind_listener("listen", config.listen).await?;
    let http_listener = bind_listener("http_listen", config.http_listen).await?;

    let parameters = NodeParameters {
        host: participant.host.clone(),
        client: participant.create_client(),
        keyring: participant.watch_keyring(),
        consortium: participant.get_history(),
        replica: ReplicaConfig {
            voter_lookup: Some(voter_lookup::create_lookup(&participant, config.group)),
            ..config.create_replica_config()
        },
        retention: config.retention.get_duration(),
    };
    let (mut router, mut registry) = (Router::new(party), Registry::with_prefix("sodalis"));
    participant.register_metrics(&mut registry);
    participant.add_routes(&mut router);
    let node = Arc::new(Node::start_services(parameters, &mut router, &mut registry).await?);
    participant.attach_ledger(node.get_ledger());
    voter_lookup::add_route(&mut router, &node);
    participant.transport.add_trust_source(node.watch_retiring_trust());
    node.get_ledger().set_size_limit(config.max_result_bytes, std::time::Duration::ZERO);
    node.get_ledger().register_metrics(&mut registry);
    let monitored_node = node.clone();
    let monitoring = create_monitoring_router(registry, move || {
        monitored_node.check_health().map_err(|error| error.to_string())
    });
    tracing::info!("node {} of group {} listens on {}", config.name, config.group, config.listen);

    let (founder, marker_path) = (node.clone(), config.key_directory.join(FOUNDING_MARKER_FILE));
    if marker_path.exists() {
        tokio::spawn(async move {
            founder.found_group().await;
            if let Err(error) = std::fs::remove_file(&marker_path) {
                tracing::warn!("cannot remove {}: {error}", marker_path.display());
            }
        });
    }
    let terminate = async {
        wait_for_termination().await?;
        node.shut_down().await;
        Ok(())
    };
    tokio::select! {
        terminated = terminate => terminated,
        Err(error) = participant.check_certificate() => Err(error),
        unsupported = participant.wait_for_unsupported_version() => Err(unsupported.into()),
        never = participant.transport.serve_router(listener, router, ServerLimits::default()) => match never {},
        never = ignore_reloads(reload_signal) => match never {},
        never = participant.follow_changes() => match never {},
        never = accept_connections(http_listener, monitoring) => match never {},
    }
}

async fn ignore_reloads(mut signal: ReloadSignal) -> std::convert::Infallible {
    loop {
        signal.wait_for_request().await;
        tracing::warn!("SIGHUP has no effect: a node reads its own configuration only at a start");
    }
}
