//! The [`Transport`] of a real process: multiplexed calls over TCP and mutual TLS 1.3.
//!
//! Every group and member has its own certificate authority, and a certificate belongs to the
//! party whose authority issued it. Host names play no part. A client keeps one connection for
//! each [route](crate::paths::Route) and lane.

mod call_table;
mod credentials;
mod endpoint;
mod forwarding;
mod frame;
mod handshakes;
mod link;
mod links;
mod metrics;
mod probe_padding;
mod requests;
mod resolver;
mod server;
mod socket;
#[cfg(target_os = "linux")]
mod socket_options;
#[cfg(test)]
mod tests;
mod threads;
mod trust;
mod trust_clock;
mod verifier;
mod writer;

use std::convert::Infallible;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use sodalis_base::Party;
use sodalis_base::trust::{TrustSet, TrustSource};
use tokio::net::TcpListener;
use tokio::sync::watch;

pub use credentials::Credentials;
use endpoint::Endpoint;
use links::TlsLinks;
use metrics::DegradedPathCounts;
use server::Server;
use threads::Workload;
pub use trust::{TrustError, TrustStore};
pub use trust_clock::TrustClock;

pub use crate::limits::{PartyLimits, ServerLimits};
use crate::paths::PathSelector;
use crate::{CallError, Caller, Message, Peer, Request, Router, TimeBudget, Transport};

#[derive(Debug, PartialEq, thiserror::Error)]
#[error(
    "this process's certificate has expired by its clock; correct the clock, or renew the certificate"
)]
pub struct ExpiredCertificate;

pub struct TlsTransport {
    endpoint: Arc<Endpoint>,
    links: Arc<TlsLinks>,
    paths: Arc<PathSelector>,
    identity: Caller,
    expiry_seconds: Gauge,
}

impl TlsTransport {
    /// Fails if no authority in `trust` issued the certificate in `credentials`, or it has expired.
    /// `pacing_mbit_per_second` limits the sending rate to each group, over all connections.
    pub fn new(
        credentials: &Credentials,
        trust: TrustStore,
        pacing_mbit_per_second: Option<NonZeroU32>,
    ) -> Result<Arc<Self>, TrustError> {
        let identity =
            trust.identify_certificate(&credentials.0.cert, trust.clock.get_unix_time())?;
        Self::with_identity(credentials, identity, trust, pacing_mbit_per_second)
    }

    /// Assumes that the certificate belongs to `party`, for a process whose `trust` does not have
    /// its own authority yet. Peers verify the certificate as usual.
    pub fn with_assumed_party(
        credentials: &Credentials,
        party: Party,
        trust: TrustStore,
    ) -> Result<Arc<Self>, TrustError> {
        let identity = Caller { party, name: credentials.parse_name()? };
        Self::with_identity(credentials, identity, trust, None)
    }

    /// Returns the owner of this process's certificate by the authorities that are trusted now.
    pub fn identify_own_certificate(&self) -> Result<Caller, TrustError> {
        self.endpoint.trust.identify_certificate(
            &self.endpoint.credentials.0.lock().cert,
            self.get_clock().get_unix_time(),
        )
    }

    fn with_identity(
        credentials: &Credentials,
        identity: Caller,
        trust: TrustStore,
        pacing_mbit_per_second: Option<NonZeroU32>,
    ) -> Result<Arc<Self>, TrustError> {
        let expiry_seconds = Gauge::default();
        expiry_seconds.set(trust::parse_expiry_seconds(&credentials.0.cert[0])?);
        let party = identity.party.clone();
        let endpoint = Arc::new(Endpoint::new(credentials, party, trust, pacing_mbit_per_second));
        let links = Arc::new(TlsLinks { endpoint: endpoint.clone(), links: Mutex::default() });
        let paths = PathSelector::new(links.clone());
        Ok(Arc::new(Self { endpoint, links, paths, identity, expiry_seconds }))
    }

    /// Presents `credentials` in later handshakes, and returns whether they are new. New ones must
    /// have this process's identity by `trust`. Connections stay open while their certificate is valid.
    pub fn renew_credentials(
        &self,
        credentials: &Credentials,
        trust: &TrustStore,
    ) -> anyhow::Result<bool> {
        let (current, certificate) = (&self.endpoint.credentials.0, &credentials.0.cert[0]);
        if current.lock().cert[0] == *certificate {
            return Ok(false);
        }
        let owner =
            trust.identify_certificate(&credentials.0.cert, self.get_clock().get_unix_time())?;
        let Caller { party, name } = &self.identity;
        anyhow::ensure!(owner == self.identity, "it does not belong to {name} of {party}");
        self.expiry_seconds.set(trust::parse_expiry_seconds(certificate)?);
        *current.lock() = credentials.0.clone();
        Ok(true)
    }

    /// Runs handshakes, tunnels, and the bulk and long-poll lanes with their handlers on
    /// `thread_count` new threads, and the members' control lanes on one more. The groups' control
    /// lanes stay on the current runtime, where they then wait for none of them. Call it once, before
    /// the first connection.
    pub fn start_bulk_threads(&self, thread_count: usize) -> std::io::Result<()> {
        self.endpoint.threads.start_bulk_threads(thread_count)
    }

    /// Reads the credentials in `key_directory`, and trusts the authorities of `consortium`.
    pub fn open_with_keys(
        key_directory: &Path,
        consortium: watch::Receiver<Arc<impl TrustSource>>,
        pacing_mbit_per_second: Option<NonZeroU32>,
    ) -> anyhow::Result<Arc<Self>> {
        let path = key_directory.join(Credentials::CERTIFICATE_FILE);
        Self::new(
            &Credentials::load_directory(key_directory)?,
            TrustStore::follow_consortium(consortium),
            pacing_mbit_per_second,
        )
        .with_context(|| format!("cannot use {}", path.display()))
    }

    /// Ignores each authority for whose party and PEM certificate `is_trusted` is false at the time
    /// of a handshake. Call it once, before the first connection.
    pub fn restrict_authorities(
        &self,
        is_trusted: impl Fn(&Party, &str) -> bool + Send + Sync + 'static,
    ) {
        self.endpoint.trust.restrict_authorities(Box::new(is_trusted));
    }

    /// Also trusts the current authorities and networks of `source`. Call it at most once.
    pub fn add_trust_source(&self, source: watch::Receiver<TrustSet>) {
        self.endpoint.trust.add_source(source);
    }

    /// Returns this process as its peers see it.
    pub fn get_identity(&self) -> &Caller {
        &self.identity
    }

    /// Fails unless this process's certificate belongs to `party`.
    pub fn check_party(&self, party: &Party) -> anyhow::Result<()> {
        let (file, owner) = (Credentials::CERTIFICATE_FILE, &self.identity.party);
        anyhow::ensure!(owner == party, "{file} in key_directory belongs to {owner}, not {party}");
        Ok(())
    }

    /// Returns the Unix time at which this process's certificate expires.
    pub fn get_expiry_seconds(&self) -> i64 {
        self.expiry_seconds.get()
    }

    pub fn get_clock(&self) -> &TrustClock {
        &self.endpoint.trust.clock
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let (name, help) = ("certificate_expiry_timestamp_seconds", "When the certificate expires");
        registry.register(name, help, self.expiry_seconds.clone());
        self.endpoint.metrics.register_counters(registry);
        let help = "Paths to nodes that are tunnelled, slow or down";
        registry.register("network_degraded_paths", help, DegradedPathCounts(self.paths.clone()));
    }

    /// Serves `router` on `listener`. Dropping the future closes all accepted connections.
    pub fn serve_router(
        &self,
        listener: TcpListener,
        mut router: Router,
        limits: ServerLimits,
    ) -> impl Future<Output = Infallible> + Send + use<> {
        if matches!(self.identity.party, Party::Group(_)) {
            self.paths.add_routes(&mut router);
        }
        let (endpoint, links, paths) =
            (self.endpoint.clone(), self.links.clone(), self.paths.clone());
        let shared_descriptors = server::create_descriptor_pool(&limits);
        let quotas = Mutex::default();
        let server = Server { endpoint, links, paths, router, limits, quotas, shared_descriptors };
        Arc::new(server).serve_listener(listener)
    }
}

#[async_trait::async_trait]
impl Transport for TlsTransport {
    async fn send_request(&self, peer: &Peer, request: Request) -> Result<Message, CallError> {
        tracing::trace!(method = request.method, address = peer.address, "sending a request");
        self.paths.send_request(peer, request).await
    }

    async fn wait_for_member_thread(&self) {
        self.endpoint.threads.wait_for_member_thread().await;
    }

    fn find_path_selector(&self) -> Option<&PathSelector> {
        Some(&self.paths)
    }

    fn find_trust_clock(&self) -> Option<&TrustClock> {
        Some(self.get_clock())
    }

    fn check_expiry(&self) -> Result<(), ExpiredCertificate> {
        let is_valid =
            self.get_clock().get_unix_time().as_secs() as i64 <= self.get_expiry_seconds();
        is_valid.then_some(()).ok_or(ExpiredCertificate)
    }

    fn draw_jitter_seed(&self) -> u64 {
        rand::random()
    }

    fn find_time_budget(&self, party: &Party) -> Option<Arc<TimeBudget>> {
        self.endpoint.threads.find_budget(party, Workload::Control)
    }
}
