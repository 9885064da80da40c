//! Turns TCP connections and tunnels into authenticated connections.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::Arc;

use rustls::pki_types::CertificateDer;
use rustls::{AlertDescription, CommonState};
use sodalis_base::rpc::Lane;
use sodalis_base::{GroupSet, Party, PerGroup};
use tokio::io::{AsyncRead, AsyncWrite, ReadHalf};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::{TlsAcceptor, TlsConnector, server};

use super::credentials::CurrentCredentials;
use super::frame::{FrameHeader, FrameKind, Purpose, create_protocol_error};
use super::metrics::TransportMetrics;
use super::resolver::Resolver;
use super::socket::Socket;
use super::threads::IoThreads;
use super::verifier::create_configs;
use super::writer::{Outgoing, Pacer};
use super::{Credentials, TrustStore};
use crate::Caller;
use crate::paths::Route;

/// Holds a whole batch of the writer, which then takes one system call.
pub const TLS_WRITE_BUFFER_LENGTH: usize = 256 * 1024;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub type Reader = ReadHalf<Box<dyn Stream>>;
pub type ServerStream = server::TlsStream<Socket>;

/// The state that all connections of a process share.
pub struct Endpoint {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    resolver: Resolver,
    party: Party,
    pub credentials: Arc<CurrentCredentials>,
    pub trust: TrustStore,
    pub metrics: TransportMetrics,
    pub threads: IoThreads,
    pub start_time: Instant,
    pacers: Option<PerGroup<Pacer>>,
}

/// An authenticated connection.
pub struct Connection<S: ?Sized = dyn Stream> {
    pub stream: Box<S>,
    pub remote: Caller,
    pub certificates: Vec<CertificateDer<'static>>,
    /// The other end of the TCP connection, which may be a forwarder.
    pub socket_address: SocketAddr,
}

impl Endpoint {
    pub fn new(
        credentials: &Credentials,
        own_party: Party,
        trust: TrustStore,
        pacing_mbit_per_second: Option<NonZeroU32>,
    ) -> Self {
        let credentials = CurrentCredentials::new(credentials);
        let (client, server) = create_configs(credentials.clone(), &own_party, &trust);
        Self {
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
            resolver: Resolver::new(),
            party: own_party.clone(),
            start_time: Instant::now(),
            credentials,
            trust,
            metrics: TransportMetrics::default(),
            threads: IoThreads::new(own_party),
            pacers: pacing_mbit_per_second
                .map(|rate| PerGroup::from_fn(GroupSet::FOUR, |_| Pacer::new(rate))),
        }
    }

    /// Returns the pacer that all bulk connections to `party` share.
    pub fn find_pacer(&self, party: &Party) -> Option<&Pacer> {
        let Party::Group(group) = party else { return None };
        Some(&self.pacers.as_ref()?[*group])
    }

    #[cfg(test)]
    pub async fn connect_on_route(&self, route: &Route, lane: Lane) -> io::Result<Connection> {
        self.run_handshakes(self.open_socket(route, lane).await?, route, lane).await
    }

    pub async fn run_handshakes(
        &self,
        socket: Socket,
        route: &Route,
        lane: Lane,
    ) -> io::Result<Connection> {
        let address = socket.get_stream().peer_addr()?;
        let mut carrier: Box<dyn Stream> = Box::new(socket);
        for (forwarder, target) in route.forwarders.iter().zip(route.list_hops().skip(1)) {
            let purpose = Purpose::Tunnel(target.clone(), lane);
            carrier = self.start_session(carrier, address, &forwarder.party, purpose).await?.stream;
        }
        self.start_session(carrier, address, &route.peer.party, Purpose::Calls(lane)).await
    }

    pub async fn open_socket(&self, route: &Route, lane: Lane) -> io::Result<Socket> {
        let peer = route.get_first_hop();
        let mut addresses = self.resolver.resolve_peer(peer).await?;
        addresses.retain(|address| self.trust.is_allowed_address(&peer.party, address.ip()));
        if addresses.is_empty() {
            return Err(io::Error::other(format!("outside the networks of {}", peer.party)));
        }
        let socket = Socket::new(TcpStream::connect(&addresses[..]).await?)?;
        socket.enable_keepalive()?;
        configure_socket(&socket, lane, self.find_pacer(&peer.party))?;
        configure_collector_socket(&socket, &peer.party);
        Ok(socket)
    }

    async fn start_session(
        &self,
        carrier: Box<dyn Stream>,
        socket_address: SocketAddr,
        party: &Party,
        purpose: Purpose,
    ) -> io::Result<Connection> {
        let handshake = self.connector.connect(socket_address.ip().into(), carrier);
        let mut stream = handshake.await.map_err(explain_handshake_error)?;
        stream.get_mut().1.set_buffer_limit(Some(TLS_WRITE_BUFFER_LENGTH));
        let (remote, certificates) = self.identify_remote(stream.get_ref().1)?;
        if remote.party != *party {
            return Err(create_protocol_error(format!(
                "the server's certificate belongs to {}, expected {party}",
                remote.party
            )));
        }
        Outgoing::create_frame(FrameKind::Open, 0, &purpose).write_to(&mut stream).await?;
        Ok(Connection { stream: Box::new(stream), remote, certificates, socket_address })
    }

    pub async fn accept_client(
        &self,
        socket: TcpStream,
    ) -> io::Result<(Connection<ServerStream>, Purpose)> {
        let socket_address = socket.peer_addr()?;
        let handshake = self.acceptor.accept(Socket::new(socket)?);
        let mut stream = Box::new(handshake.await.map_err(explain_handshake_error)?);
        stream.get_mut().1.set_buffer_limit(Some(TLS_WRITE_BUFFER_LENGTH));
        let (remote, certificates) = self.identify_remote(stream.get_ref().1)?;
        let header = FrameHeader::read_from(&mut stream).await?;
        if header.kind != FrameKind::Open {
            return Err(header.create_unexpected_error());
        }
        let purpose: Purpose = header.read_value(&mut stream).await?;
        let (Purpose::Calls(lane) | Purpose::Tunnel(_, lane)) = purpose;
        configure_socket(stream.get_ref().0, lane, None)?;
        configure_collector_socket(stream.get_ref().0, &self.party);
        Ok((Connection { stream, remote, certificates, socket_address }, purpose))
    }

    fn identify_remote(
        &self,
        session: &CommonState,
    ) -> io::Result<(Caller, Vec<CertificateDer<'static>>)> {
        // rustls has refused a protocol that this process did not offer.
        let (Some(_), Some(certificates)) = (session.alpn_protocol(), session.peer_certificates())
        else {
            return Err(create_version_error());
        };
        let remote =
            self.trust.identify_certificate(certificates, self.trust.clock.get_unix_time());
        Ok((remote.map_err(create_protocol_error)?, certificates.to_vec()))
    }
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn configure_socket(socket: &Socket, lane: Lane, pacer: Option<&Pacer>) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    super::socket_options::set_options(socket.get_stream(), lane, pacer)?;
    Ok(())
}

/// Only a collector connects to a `server` of a member.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn configure_collector_socket(socket: &Socket, server: &Party) {
    #[cfg(target_os = "linux")]
    if matches!(server, Party::Member(_)) {
        super::socket_options::limit_retransmission_timeout(socket.get_stream());
    }
}

fn explain_handshake_error(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(
            rustls::Error::NoApplicationProtocol
            | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol),
        ) => create_version_error(),
        _ => error,
    }
}

fn create_version_error() -> io::Error {
    create_protocol_error(format!(
        "the peer shares no protocol version with release {}; upgrade the older of the two",
        env!("CARGO_PKG_VERSION")
    ))
}
