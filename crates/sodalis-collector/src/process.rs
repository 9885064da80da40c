//! A collector as its own process.

use std::convert::Infallible;
use std::path::Path;

use anyhow::Context;
use prometheus_client::registry::Registry;
use sodalis_host::{
    ReloadSignal, SystemHost, list_changed_keys, log_reload, parse_file, parse_private_file,
};
use sodalis_ledger::{VersionStore, follow_certificate, wait_for_unsupported_version};
use sodalis_net::http::{accept_connections, create_health_router, create_monitoring_router};
use sodalis_net::tls::{Credentials, TlsTransport};
use sodalis_net::{Caller, Client, Peer, bind_listener};

use super::{
    ApprovalFollower, Collector, CollectorConfig, CollectorSettings, LinkKey, LinkSettings, Uplink,
    register_health_metrics,
};

/// Runs a collector. Returns only on an error.
pub async fn run_collector(config_path: &Path) -> anyhow::Result<()> {
    let reload_signal = ReloadSignal::install_handler()?;
    let config = CollectorConfig::read_file(config_path)?;
    let host = SystemHost::open_directory(&config.data_directory)?;
    let installed = parse_file(&config.consortium, str::parse)?;
    let versions = VersionStore::open_on_host(host.clone(), installed).with_context(|| {
        format!(
            "cannot use {} with {}",
            config.consortium.display(),
            config.data_directory.display()
        )
    })?;
    let consortium = versions.watch_consortium();
    let transport = TlsTransport::open_with_keys(&config.key_directory, consortium, None)
        .with_context(|| {
            format!(
                "cannot load the keys; if the member has a new authority, replace {} with the \
                 gateway's file",
                config.consortium.display()
            )
        })?;
    let Caller { party, name } = transport.get_identity().clone();
    config.check_party(&party)?;
    let approvals = ApprovalFollower::restrict_transport(
        &transport,
        versions.watch_consortium(),
        &config.consortium,
        &config.key_directory,
    )?;

    let http_listener = bind_listener("http_listen", config.http_listen).await?;
    let key = parse_private_file(&config.key_directory.join(Credentials::KEY_FILE), |text| {
        Ok::<_, Infallible>(LinkKey::from_secret(text.as_bytes()))
    })?;
    let uplink = Uplink::new(host.clone(), LinkSettings { key, ..config.get_link_settings() });
    let collector = Collector::start_listeners(&config.collector, host.clone(), uplink.clone())?;

    let mut registry = Registry::default();
    transport.register_metrics(registry.sub_registry_with_prefix("sodalis"));
    let (metrics_uplink, health_uplink) = (uplink.clone(), uplink.clone());
    register_health_metrics(&mut registry, move || {
        // Any local user can read these metrics. The gateway's have the exporters' counters.
        let mut health = metrics_uplink.get_health();
        health.listeners.iter_mut().for_each(|listener| {
            (listener.exporters, listener.other_exporters) = Default::default()
        });
        vec![(name.clone(), health)]
    });
    let health_client = Client::new(transport.clone());
    let check_health = move || {
        health_client.check_expiry().map_err(|error| error.to_string())?;
        health_uplink.check_connection()
    };
    // The metrics have no access control, and hint at the member's traffic.
    let monitoring = match config.http_listen.ip().is_loopback() {
        true => create_monitoring_router(registry, check_health),
        false => create_health_router(check_health),
    };

    tracing::info!(%party, listen = ?collector.get_addresses(), "collector started");
    let (client, gateway) =
        (Client::new(transport.clone()), Peer { party, address: config.gateway.clone() });
    tokio::select! {
        replaced = uplink.send_counts(&client, &gateway) => Err(replaced.into()),
        unsupported = wait_for_unsupported_version(versions.watch_consortium(), &transport) => Err(unsupported.into()),
        never = uplink.fetch_versions(&client, &gateway, &versions) => match never {},
        never = versions.follow_installed_file(&config.consortium) => match never {},
        never = follow_reloads(reload_signal, config_path, &config, &collector) => match never {},
        never = versions.store_changes() => match never {},
        never = approvals.follow_files(host.clone(), drop) => match never {},
        never = follow_certificate(&*host, &config.key_directory, &transport, versions.watch_consortium()) => match never {},
        never = accept_connections(http_listener, monitoring) => match never {},
    }
}

async fn follow_reloads(
    mut signal: ReloadSignal,
    path: &Path,
    start_config: &CollectorConfig,
    collector: &Collector,
) -> Infallible {
    let reload_config = async || {
        let path = path.to_owned();
        let config =
            tokio::task::spawn_blocking(move || CollectorConfig::read_file(&path)).await??;
        let keys = list_changed_keys(start_config, &config, &CollectorSettings::RELOADABLE_KEYS)?;
        collector.replace_settings(start_config.collector.merge_reloaded(&config.collector)?);
        anyhow::Ok(keys)
    };
    loop {
        signal.wait_for_request().await;
        log_reload(reload_config().await.as_deref());
    }
}
