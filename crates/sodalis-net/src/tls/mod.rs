//! The [`Transport`] of a real process: multiplexed calls over TCP and mutual TLS 1.3.
//!
//! Every group and member has its own certificate authority, and a certificate belongs to the
//! party whose authority issued it. Host names play no part. A client keeps one connection for
//! each peer and [`Lane`].

mod credentials;
mod endpoint;
mod frame;
mod handshakes;
mod limits;
mod link;
mod metrics;
#[cfg(target_os = "linux")]
mod pacing;
mod resolver;
mod server;
#[cfg(test)]
mod tests;
mod trust;
mod verifier;
mod writer;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use rustls::pki_types::UnixTime;
use sodalis_base::MAX_NODE_COUNT;
use sodalis_base::Party;
use sodalis_base::rpc::Lane;
use sodalis_base::trust::TrustSource;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot, watch};

pub use credentials::Credentials;
use endpoint::Endpoint;
pub use limits::{PartyLimits, ServerLimits};
use link::{Call, Link};
pub use trust::{TrustError, TrustStore};

use crate::{CallError, Caller, Message, Peer, Router, TimeBudget, Transport};

/// Twice the links to the largest group. It bounds the sockets that a group can make this process
/// open by listing ever new addresses.
const MAX_LINKS_PER_PARTY: usize = 6 * MAX_NODE_COUNT;

pub struct TlsTransport {
    endpoint: Arc<Endpoint>,
    identity: Caller,
    expiry_seconds: i64,
    links: Mutex<BTreeMap<(Peer, Lane), mpsc::UnboundedSender<Call>>>,
    /// Shared by all links to one party.
    time_budgets: Mutex<BTreeMap<Party, Arc<TimeBudget>>>,
}

impl TlsTransport {
    /// Fails if no authority in `trust` issued the certificate in `credentials`, or it has expired.
    /// `pacing_mbit_per_second` limits the sending rate of each connection.
    pub fn new(
        credentials: &Credentials,
        trust: TrustStore,
        pacing_mbit_per_second: Option<NonZeroU32>,
    ) -> Result<Arc<Self>, TrustError> {
        let identity = trust.identify_certificate(&credentials.0.cert[0], UnixTime::now())?;
        let (_, certificate) = x509_parser::parse_x509_certificate(&credentials.0.cert[0])
            .map_err(|_| TrustError::InvalidCertificate(webpki::Error::BadDer))?;
        let expiry_seconds = certificate.validity().not_after.timestamp();
        let endpoint = Arc::new(Endpoint::new(credentials, trust, pacing_mbit_per_second));
        let (links, time_budgets) = Default::default();
        Ok(Arc::new(Self { endpoint, identity, expiry_seconds, links, time_budgets }))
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
        self.expiry_seconds
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let (name, help) = ("certificate_expiry_timestamp_seconds", "When the certificate expires");
        registry.register(name, help, ConstGauge::new(self.expiry_seconds));
        self.endpoint.metrics.register_counters(registry);
    }

    /// Serves `router` on `listener`. Dropping the future closes all accepted connections.
    pub fn serve_router(
        &self,
        listener: TcpListener,
        router: Router,
        limits: ServerLimits,
    ) -> impl Future<Output = Infallible> + Send + use<> {
        server::serve_listener(self.endpoint.clone(), listener, Arc::new(router), limits)
    }

    fn get_link(&self, peer: &Peer, lane: Lane) -> mpsc::UnboundedSender<Call> {
        let key = (peer.clone(), lane);
        let mut links = self.links.lock();
        if let Some(link) = links.get(&key).filter(|link| !link.is_closed()) {
            return link.clone();
        }
        links.retain(|_, link| !link.is_closed());
        let is_same_party = |(other, _): &(Peer, Lane)| other.party == peer.party;
        if links.keys().filter(|key| is_same_party(key)).count() >= MAX_LINKS_PER_PARTY {
            links.retain(|key, _| !is_same_party(key));
        }
        let budget = self.find_time_budget(&peer.party);
        let link = Link::spawn_task(self.endpoint.clone(), peer.clone(), lane, budget);
        links.entry(key).or_insert(link).clone()
    }
}

#[async_trait::async_trait]
impl Transport for TlsTransport {
    async fn send_request(
        &self,
        peer: &Peer,
        lane: Lane,
        method: &'static str,
        request: Message,
    ) -> Result<Message, CallError> {
        tracing::trace!(method, address = peer.address, "sending a request");
        let (reply, response) = oneshot::channel();
        // If the link has just ended, the call is dropped and `response` reports it.
        let _ = self.get_link(peer, lane).send(Call { method, request, reply });
        let closed = |_| CallError::Connection(format!("{}: closed while idle", peer.address));
        response.await.map_err(closed)?
    }

    fn prepare_connection(&self, peer: &Peer, lane: Lane) {
        self.get_link(peer, lane);
    }

    fn draw_jitter_seed(&self) -> u64 {
        rand::random()
    }

    /// This process's own party has no budget.
    fn find_time_budget(&self, party: &Party) -> Option<Arc<TimeBudget>> {
        let create_budget = || match self.identity.party {
            Party::Member(_) => Arc::new(TimeBudget::create_for_gateway()),
            Party::Group(_) => Arc::default(),
        };
        (*party != self.identity.party).then(|| {
            self.time_budgets.lock().entry(party.clone()).or_insert_with(create_budget).clone()
        })
    }
}
