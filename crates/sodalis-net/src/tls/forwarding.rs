//! The forwarder's part of a tunnel: it copies the bytes of the endpoints' own TLS session.

use std::io;

use sodalis_base::Party;
use sodalis_base::rpc::Lane;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::endpoint::{Stream, configure_socket};
use super::server::{QuotaScope, Server};
use super::socket::Socket;
use super::threads::Workload;
use crate::Peer;
use crate::time_budget::run_within_budget;
use crate::timeouts::{CONNECT_TIMEOUT, FRAME_TIMEOUT, WRITE_TIMEOUT};

const COPY_BUFFER_LENGTH: usize = 64 * 1024;

impl Server {
    pub async fn forward_tunnel(
        &self,
        stream: Box<dyn Stream>,
        caller: &Party,
        target: &Peer,
        lane: Lane,
    ) -> io::Result<()> {
        let socket = timeout(CONNECT_TIMEOUT, self.connect_to_target(target)).await??;
        configure_socket(&socket, lane, None)?;
        let ((from_caller, to_caller), (from_target, to_target)) = (split(stream), split(socket));
        let response_scope = QuotaScope::TunnelResponses(caller.clone());
        tokio::select! {
            result = self.copy_bytes(caller, QuotaScope::OpenedTunnels, from_caller, to_target) => result,
            result = self.copy_bytes(&target.party, response_scope, from_target, to_caller) => result,
        }
    }

    async fn connect_to_target(&self, target: &Peer) -> io::Result<Socket> {
        if !matches!(self.router.get_own_party(), Party::Group(_)) {
            return Err(io::Error::other("only aggregator nodes forward tunnels"));
        }
        self.paths.check_tunnel_target(target).await.map_err(io::Error::other)?;
        // A second lookup of the host name could give an address that has not authenticated itself.
        let address = self.links.find_socket_address(target).ok_or(io::ErrorKind::NotConnected)?;
        Socket::new(TcpStream::connect(address).await?)
    }

    /// Charges the bytes and the time to `sender`, so that neither end can use up the other's quota.
    async fn copy_bytes(
        &self,
        sender: &Party,
        scope: QuotaScope,
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (quota, metrics) = (self.get_quota(sender, scope), &self.endpoint.metrics);
        let copy = async {
            let mut buffer = Vec::with_capacity(COPY_BUFFER_LENGTH);
            while timeout(FRAME_TIMEOUT, reader.read_buf(&mut buffer)).await?? > 0 {
                timeout(WRITE_TIMEOUT, writer.write_all(&buffer)).await??;
                timeout(WRITE_TIMEOUT, writer.flush()).await??;
                metrics.forwarded_bytes.inc_by(buffer.len() as u64);
                quota.throttle_frame(buffer.len()).await;
                buffer.clear();
            }
            Ok(())
        };
        let budget = self.endpoint.threads.find_budget(sender, Workload::Tunnel);
        run_within_budget(budget.as_deref(), copy).await
    }
}
