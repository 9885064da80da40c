//! Turns TCP connections into authenticated ones.

use std::io;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::{CertificateDer, UnixTime};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{BufReader, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::frame::create_protocol_error;
use super::metrics::TransportMetrics;
use super::resolver::Resolver;
use super::verifier::{PROTOCOL_NAME, create_configs};
use super::{Credentials, TrustStore};
use crate::{Caller, Peer};

/// Without a buffer, rustls issues a system call for every 4 KiB.
const READ_BUFFER_LENGTH: usize = 64 * 1024;
/// Holds a whole batch of the writer, which then takes one system call.
const TLS_WRITE_BUFFER_LENGTH: usize = 256 * 1024;
/// The kernel finds a dead or restarted machine on an idle connection, without waking a process.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(5))
    .with_interval(Duration::from_secs(1))
    .with_retries(3);

type Stream = TlsStream<BufReader<TcpStream>>;
pub type Reader = ReadHalf<Stream>;

/// The state that all connections of a process share.
pub struct Endpoint {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    resolver: Resolver,
    pub trust: TrustStore,
    pub metrics: TransportMetrics,
    pacing_mbit_per_second: Option<NonZeroU32>,
}

/// An authenticated connection.
pub struct Connection {
    pub reader: Reader,
    pub writer: WriteHalf<Stream>,
    pub remote: Caller,
    pub certificate: CertificateDer<'static>,
}

impl Endpoint {
    pub fn new(
        credentials: &Credentials,
        trust: TrustStore,
        pacing_mbit_per_second: Option<NonZeroU32>,
    ) -> Self {
        let (client, server) = create_configs(credentials, &trust);
        let (connector, acceptor) = (Arc::new(client).into(), Arc::new(server).into());
        Self {
            connector,
            acceptor,
            resolver: Resolver::new(),
            trust,
            metrics: TransportMetrics::default(),
            pacing_mbit_per_second,
        }
    }

    pub async fn connect_to_peer(&self, peer: &Peer) -> io::Result<Connection> {
        let mut addresses = self.resolver.resolve_peer(peer).await?;
        addresses.retain(|address| self.trust.is_allowed_address(&peer.party, address.ip()));
        if addresses.is_empty() {
            return Err(io::Error::other(format!("outside the networks of {}", peer.party)));
        }
        let socket = TcpStream::connect(&addresses[..]).await?;
        SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
        let server_name = socket.peer_addr()?.ip().into();
        let mut stream =
            self.connector.connect(server_name, self.configure_socket(socket)?).await?;
        stream.get_mut().1.set_buffer_limit(Some(TLS_WRITE_BUFFER_LENGTH));
        let connection = self.identify_remote(stream.into())?;
        if connection.remote.party != peer.party {
            return Err(create_protocol_error(format!(
                "the server's certificate belongs to {}, expected {}",
                connection.remote.party, peer.party
            )));
        }
        Ok(connection)
    }

    pub async fn accept_client(&self, socket: TcpStream) -> io::Result<Connection> {
        let mut stream = self.acceptor.accept(self.configure_socket(socket)?).await?;
        stream.get_mut().1.set_buffer_limit(Some(TLS_WRITE_BUFFER_LENGTH));
        self.identify_remote(stream.into())
    }

    fn configure_socket(&self, socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
        socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        {
            // Keeps unsent data in the writer's queue, where a small message can still overtake it.
            SockRef::from(&socket).set_tcp_notsent_lowat(TLS_WRITE_BUFFER_LENGTH as u32)?;
            if let Some(rate) = self.pacing_mbit_per_second {
                super::pacing::set_pacing_rate(&socket, rate)?;
            }
        }
        Ok(BufReader::with_capacity(READ_BUFFER_LENGTH, socket))
    }

    fn identify_remote(&self, stream: Stream) -> io::Result<Connection> {
        let (_, session) = stream.get_ref();
        let (Some(PROTOCOL_NAME), Some([certificate, ..])) =
            (session.alpn_protocol(), session.peer_certificates())
        else {
            let protocol = PROTOCOL_NAME.escape_ascii();
            return Err(create_protocol_error(format!("the peer does not speak {protocol}")));
        };
        let certificate = certificate.clone();
        let remote = (self.trust.identify_certificate(&certificate, UnixTime::now()))
            .map_err(create_protocol_error)?;
        let (reader, writer) = tokio::io::split(stream);
        Ok(Connection { reader, writer, remote, certificate })
    }
}
