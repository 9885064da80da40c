//! Accepts and authenticates connections, and gives each to its thread.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use sodalis_base::Party;
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::endpoint::{Connection, Endpoint, ServerStream};
use super::frame::Purpose;
use super::handshakes::{Eviction, HandshakeTable};
use super::links::TlsLinks;
use super::threads::Workload;
use crate::Router;
use crate::limits::{Quota, Reservation, ServerLimits};
use crate::listener::get_descriptor_limit;
use crate::paths::PathSelector;
use crate::time_budget::run_within_budget;
use crate::timeouts::{HANDSHAKE_TIMEOUT, MAX_RETRY_DELAY};

/// A member's connections up to this number need no shared descriptor: one for each lane.
const GUARANTEED_CONNECTION_COUNT: usize = 4;
/// A forwarder has a socket to the caller, and one to the target.
const DESCRIPTORS_PER_TUNNEL: u32 = 2;

pub struct Server {
    pub endpoint: Arc<Endpoint>,
    pub links: Arc<TlsLinks>,
    pub paths: Arc<PathSelector>,
    pub router: Router,
    pub limits: ServerLimits,
    pub quotas: Mutex<BTreeMap<(Party, QuotaScope), Arc<Quota>>>,
    /// See [`ServerLimits::max_shared_descriptors`].
    pub shared_descriptors: Arc<Semaphore>,
}

/// The members' tunnels must leave descriptors for files, for the groups and for direct connections.
pub fn create_descriptor_pool(limits: &ServerLimits) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(limits.max_shared_descriptors.min(get_descriptor_limit() / 4)))
}

/// A party has a quota for each scope, so that no other party can use up the one that it needs.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum QuotaScope {
    Calls,
    OpenedTunnels,
    /// What the party sends as the target of this caller's tunnels.
    TunnelResponses(Party),
}

impl Server {
    pub async fn serve_listener(self: Arc<Self>, listener: TcpListener) -> Infallible {
        // Unauthenticated clients must leave descriptors for files and for other connections.
        let capacity = self.limits.max_handshakes.min(get_descriptor_limit() / 4);
        let mut handshakes = HandshakeTable::new(capacity);
        let mut connections = JoinSet::new();
        loop {
            let accepted = listener.accept().await;
            match accepted.and_then(|(socket, address)| Ok((socket.into_std()?, address))) {
                Ok((socket, address)) => {
                    // The source of a tunnel is its forwarder, which therefore pays for the handshake.
                    let eviction = handshakes.admit_handshake(address.ip());
                    let runtime = self.endpoint.threads.select_runtime(Workload::Bulk);
                    connections
                        .spawn_on(self.clone().serve_socket(socket, address, eviction), &runtime);
                }
                Err(error) => {
                    // The process may be out of file descriptors.
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(MAX_RETRY_DELAY / 4).await;
                }
            }
            while connections.try_join_next().is_some() {}
        }
    }

    async fn serve_socket(
        self: Arc<Self>,
        socket: std::net::TcpStream,
        address: SocketAddr,
        eviction: Eviction,
    ) {
        let admission = tokio::select! {
            // Boxed, because the handshake's state is several times that of an idle connection.
            admission = Box::pin(self.admit_client(socket)) => admission,
            _ = eviction => Err(io::Error::other("too many concurrent handshakes")),
        };
        match admission {
            Ok((connection, purpose, _reservation)) => {
                let (caller, workload) = (&connection.remote.party, purpose.get_workload());
                let runtime = self.endpoint.threads.select_server_runtime(caller, workload);
                let task = runtime.spawn(self.serve_connection(connection, purpose));
                let result = AbortOnDropHandle::new(task).await;
                tracing::debug!(%address, ?result, "connection closed");
            }
            Err(error) => {
                // Anyone can cause this, so the log grows only logarithmically.
                let refused_count = self.endpoint.metrics.refused_connections.inc() + 1;
                if refused_count.is_power_of_two() {
                    tracing::warn!(%address, %error, refused_count, "refused a connection");
                }
            }
        }
    }

    async fn admit_client(
        &self,
        socket: std::net::TcpStream,
    ) -> io::Result<(Connection<ServerStream>, Purpose, (Reservation, OwnedSemaphorePermit))> {
        let socket = TcpStream::from_std(socket)?;
        let handshake = async {
            // After a stall of this process, most connections in its backlog have been abandoned.
            if socket.ready(Interest::READABLE).await?.is_read_closed() {
                return Err(io::Error::other("the client closed it before the handshake"));
            }
            self.endpoint.accept_client(socket).await
        };
        let (connection, purpose) = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        let party = &connection.remote.party;
        let scope = match purpose.get_workload() {
            Workload::Tunnel => QuotaScope::OpenedTunnels,
            _ => QuotaScope::Calls,
        };
        let quota = self.get_quota(party, scope.clone());
        let reservation = (quota.reserve_connection())
            .map_err(|error| io::Error::other(format!("{party}: {error}")))?;
        let descriptor_count = match scope {
            _ if matches!(party, Party::Group(_)) || party == self.router.get_own_party() => 0,
            QuotaScope::Calls => (quota.count_connections() > GUARANTEED_CONNECTION_COUNT).into(),
            _ => DESCRIPTORS_PER_TUNNEL,
        };
        let descriptors = self.shared_descriptors.clone().try_acquire_many_owned(descriptor_count);
        let descriptors = descriptors.map_err(|_| {
            io::Error::other(format!(
                "{party}: the members' shared file descriptors are all in use"
            ))
        })?;
        Ok((connection, purpose, (reservation, descriptors)))
    }

    pub fn get_quota(&self, party: &Party, scope: QuotaScope) -> Arc<Quota> {
        let is_tunnel = scope != QuotaScope::Calls;
        let create_quota = || {
            let limits = match is_tunnel {
                true => self.limits.select_tunnel_limits(party),
                false => self.limits.select_call_limits(party, self.router.get_own_party()),
            };
            Quota::new(limits, self.endpoint.trust.share_upload_size())
        };
        self.quotas.lock().entry((party.clone(), scope)).or_insert_with(create_quota).clone()
    }

    async fn serve_connection(
        self: Arc<Self>,
        connection: Connection<ServerStream>,
        purpose: Purpose,
    ) -> io::Result<()> {
        let Connection { mut stream, remote, certificates, .. } = connection;
        stream.get_mut().0.move_to_current_runtime()?;
        let serve = async {
            match purpose {
                Purpose::Calls(lane) => {
                    let budget = self.endpoint.threads.find_budget(&remote.party, lane.into());
                    run_within_budget(budget.as_deref(), self.serve_calls(stream, &remote)).await
                }
                Purpose::Tunnel(target, lane) => {
                    Box::pin(self.forward_tunnel(stream, &remote.party, &target, lane)).await
                }
            }
        };
        tokio::select! {
            biased;
            () = self.endpoint.trust.wait_for_revocation(&certificates, &remote) => Ok(()),
            result = serve => result,
        }
    }
}
