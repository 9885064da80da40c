//! Accepts connections, and runs their requests within each party's limits.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_base::Party;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::endpoint::{Connection, Endpoint, Reader};
use super::frame::{
    FrameHeader, FrameKind, HEADER_LENGTH, Head, PartialMessage, Status, create_protocol_error,
};
use super::handshakes::{Eviction, HandshakeTable};
use super::limits::{Quota, Reservation, ServerLimits};
use super::writer::{Outgoing, write_messages};
use crate::time_budget::{TimeBudget, run_within_budget};
use crate::{CallError, Caller, Message, Router};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than the interval between an idle client's heartbeats.
const FRAME_TIMEOUT: Duration = Duration::from_secs(40);
/// `accept` fails while the process is out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Reading pauses while a connection has this many unwritten heartbeats and refusals.
const MAX_QUEUED_NOTICES: usize = 256;

struct Server {
    endpoint: Arc<Endpoint>,
    router: Arc<Router>,
    limits: ServerLimits,
    quotas: Mutex<BTreeMap<Party, Arc<Quota>>>,
    time_budgets: Mutex<BTreeMap<Party, Arc<TimeBudget>>>,
}

pub async fn serve_listener(
    endpoint: Arc<Endpoint>,
    listener: TcpListener,
    router: Arc<Router>,
    limits: ServerLimits,
) -> Infallible {
    let (quotas, time_budgets) = Default::default();
    let server = Arc::new(Server { endpoint, router, limits, quotas, time_budgets });
    let mut handshakes = HandshakeTable::new(limits.max_handshakes);
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((socket, address)) => {
                let eviction = handshakes.admit_handshake(address.ip());
                connections.spawn(server.clone().serve_socket(socket, address, eviction));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

impl Server {
    async fn serve_socket(
        self: Arc<Self>,
        socket: TcpStream,
        address: SocketAddr,
        eviction: Eviction,
    ) {
        let admission = tokio::select! {
            admission = self.admit_client(socket) => admission,
            _ = eviction => Err(io::Error::other("too many concurrent handshakes")),
        };
        match admission {
            Ok((connection, _reservation)) => {
                let budget = self.find_time_budget(&connection.remote.party);
                let result =
                    run_within_budget(budget.as_deref(), self.serve_connection(connection)).await;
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

    async fn admit_client(&self, socket: TcpStream) -> io::Result<(Connection, Reservation)> {
        let connection = timeout(HANDSHAKE_TIMEOUT, self.endpoint.accept_client(socket)).await??;
        let party = &connection.remote.party;
        let reservation = (self.get_quota(party).reserve_connection())
            .map_err(|error| io::Error::other(format!("{party}: {error}")))?;
        Ok((connection, reservation))
    }

    fn get_quota(&self, party: &Party) -> Arc<Quota> {
        let limits = match party {
            Party::Member(_) if party != self.router.get_own_party() => self.limits.member,
            _ => self.limits.infrastructure,
        };
        self.quotas.lock().entry(party.clone()).or_insert_with(|| Quota::new(limits)).clone()
    }

    /// The server's own party has no budget.
    fn find_time_budget(&self, party: &Party) -> Option<Arc<TimeBudget>> {
        (party != self.router.get_own_party())
            .then(|| self.time_budgets.lock().entry(party.clone()).or_default().clone())
    }

    async fn serve_connection(&self, connection: Connection) -> io::Result<()> {
        let Connection { reader, writer, remote, certificate } = connection;
        let (responses, queue) = mpsc::unbounded_channel();
        let requests = RequestReader {
            server: self,
            quota: self.get_quota(&remote.party),
            caller: &remote,
            reader,
            responses,
            notice_permits: Arc::new(Semaphore::new(MAX_QUEUED_NOTICES)),
            partial_requests: BTreeMap::new(),
        };
        tokio::select! {
            biased;
            () = self.endpoint.trust.wait_for_revocation(&certificate, &remote) => Ok(()),
            result = write_messages(writer, queue, &self.endpoint.metrics.sent_bytes) => result,
            result = requests.read_requests() => result,
        }
    }
}

struct PartialRequest {
    method: String,
    message: PartialMessage,
    reservation: Reservation,
}

/// The receiving half of one connection.
struct RequestReader<'a> {
    server: &'a Server,
    quota: Arc<Quota>,
    caller: &'a Caller,
    reader: Reader,
    responses: mpsc::UnboundedSender<Outgoing>,
    notice_permits: Arc<Semaphore>,
    partial_requests: BTreeMap<u64, PartialRequest>,
}

impl RequestReader<'_> {
    async fn read_requests(mut self) -> io::Result<()> {
        loop {
            let length = timeout(FRAME_TIMEOUT, self.read_frame()).await??;
            self.server.endpoint.metrics.received_bytes.inc_by(length as u64);
            self.quota.throttle_frame(length).await;
        }
    }

    /// Returns the length of the frame.
    async fn read_frame(&mut self) -> io::Result<usize> {
        let header = FrameHeader::read_from(&mut self.reader).await?;
        match header.kind {
            FrameKind::Heartbeat => self.send_notice(Outgoing::create_heartbeat()).await,
            FrameKind::Head => {
                let head = header.read_head(&mut self.reader).await?;
                self.begin_request(header.call_id, head).await?;
            }
            FrameKind::Data => match self.partial_requests.remove(&header.call_id) {
                Some(mut request) => {
                    request.message.read_data(&header, &mut self.reader).await?;
                    self.dispatch_if_complete(header.call_id, request);
                }
                // The request was refused.
                None => header.skip_payload(&mut self.reader).await?,
            },
        }
        Ok(HEADER_LENGTH + header.length)
    }

    async fn begin_request(&mut self, call_id: u64, head: Head<String>) -> io::Result<()> {
        if self.partial_requests.contains_key(&call_id) {
            return Err(create_protocol_error(format!("call id {call_id} is in use")));
        }
        let admission = (self.server.router.authorize_caller(self.caller, &head.subject))
            .and_then(|()| self.quota.reserve_request(head.get_message_length()));
        match admission {
            Ok(reservation) => {
                let message = PartialMessage::new(&head);
                let request = PartialRequest { method: head.subject, message, reservation };
                self.dispatch_if_complete(call_id, request);
            }
            Err(error) => {
                self.server.endpoint.metrics.refused_requests.inc();
                self.send_notice(create_error_response(call_id, error)).await;
            }
        }
        Ok(())
    }

    /// A handler runs to completion even if its connection closes.
    fn dispatch_if_complete(&mut self, call_id: u64, request: PartialRequest) {
        if !request.message.is_complete() {
            self.partial_requests.insert(call_id, request);
            return;
        }
        let PartialRequest { method, message, mut reservation } = request;
        let router = self.server.router.clone();
        let (caller, responses) = (self.caller.clone(), self.responses.clone());
        let budget = self.server.find_time_budget(&caller.party);
        tokio::spawn(async move {
            let handler = router.handle_request(caller, &method, message.into_message());
            let response = (run_within_budget(budget.as_deref(), handler).await)
                .and_then(|response| Outgoing::create_message(call_id, Status::Ok(()), response))
                .and_then(|response| {
                    reservation.add_response(response.get_remaining_length()).map(|()| response)
                })
                .unwrap_or_else(|error| create_error_response(call_id, error));
            // Fails if the connection has closed.
            let _ = responses.send(response.attach_guard(reservation));
        });
    }

    async fn send_notice(&mut self, notice: Outgoing) {
        let permit = self.notice_permits.clone().acquire_owned().await;
        // The writer outlives this reader.
        let _ = self.responses.send(notice.attach_guard(permit));
    }
}

fn create_error_response(call_id: u64, error: CallError) -> Outgoing {
    Outgoing::create_message(call_id, Status::Err(error.sanitize_text()), Message::default())
        .expect("a sanitized error fits in a frame")
}
