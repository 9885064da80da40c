//! A collector as its own process.

use std::sync::Arc;

use anyhow::{Context, ensure};
use prometheus_client::registry::Registry;
use sodalis_host::{SystemHost, parse_file};
use sodalis_net::http::create_monitoring_router;
use sodalis_net::tls::TlsTransport;
use sodalis_net::{Caller, Client, Peer, bind_listener};
use sodalis_protocol::{Consortium, Party};
use tokio::sync::watch;

use super::{Collector, CollectorConfig, Uplink, register_health_metrics};

/// Runs a collector. Returns only on an error.
pub async fn run_collector(config: CollectorConfig) -> anyhow::Result<()> {
    let consortium: Consortium = parse_file(&config.consortium, str::parse)?;
    let (_consortium_sender, consortium) = watch::channel(Arc::new(consortium));
    let transport = TlsTransport::open_with_keys(&config.key_directory, consortium, None)?;
    let Caller { party, name } = transport.get_identity().clone();
    ensure!(
        matches!(party, Party::Member(_)),
        "the certificate in {} belongs to {party}, expected a member",
        config.key_directory.display()
    );

    let http_listener = bind_listener("http_listen", config.http_listen).await?;
    let host = SystemHost::open_directory(&config.data_directory)?;
    let uplink = Uplink::new(host.clone());
    let collector = Collector::start_listeners(&config.collector, host, uplink.clone())?;

    let mut registry = Registry::default();
    transport.register_metrics(&mut registry);
    let (metrics_uplink, health_uplink) = (uplink.clone(), uplink.clone());
    register_health_metrics(&mut registry, move || {
        // Any local user can read these metrics. The gateway's have the exporters' counters.
        let mut health = metrics_uplink.get_health();
        health.listeners.iter_mut().for_each(|listener| listener.exporters.clear());
        vec![(name.clone(), health)]
    });
    let monitoring = create_monitoring_router(registry, move || health_uplink.check_connection());

    tracing::info!(%party, listen = ?collector.get_addresses(), "collector started");
    let (client, gateway) = (Client::new(transport), Peer { party, address: config.gateway });
    tokio::select! {
        never = uplink.send_counts(&client, &gateway) => match never {},
        result = axum::serve(http_listener, monitoring) => result.context("cannot serve HTTP"),
    }
}
