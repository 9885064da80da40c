//! The client's end of one connection: it reads responses, detects silence and reconnects.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use sodalis_base::rpc::Lane;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::call_table::CallTable;
use super::endpoint::{Connection, Endpoint, Reader};
use super::frame::{
    FrameHeader, FrameKind, HEADER_LENGTH, Head, PartialMessage, Status, create_protocol_error,
};
use super::threads::Workload;
use super::writer::{Outgoing, write_messages};
use crate::limits::MAX_MESSAGE_BYTES;
use crate::paths::Route;
use crate::time_budget::run_within_budget;
use crate::timeouts::*;
use crate::{Backoff, CallError, ConnectionFailure, Message};

/// Dropping it closes the connection.
pub struct Link {
    pub calls: Arc<CallTable>,
    _task: AbortOnDropHandle<()>,
}

struct LinkTask {
    endpoint: Arc<Endpoint>,
    route: Route,
    lane: Lane,
    calls: Arc<CallTable>,
}

impl Link {
    pub fn spawn_task(endpoint: Arc<Endpoint>, route: Route, lane: Lane) -> Self {
        // A forwarder can make a tunnel expensive, which must not delay any direct connection.
        let budget = match route.forwarders.first() {
            Some(forwarder) => endpoint.threads.find_budget(&forwarder.party, Workload::Tunnel),
            None => endpoint.threads.find_budget(&route.peer.party, lane.into()),
        };
        let runtime = endpoint.threads.select_runtime(lane.into());
        let calls = Arc::new(CallTable::new(lane));
        let task = LinkTask { endpoint, route, lane, calls: calls.clone() };
        let task = runtime.spawn(async move {
            run_within_budget(budget.as_deref(), task.maintain_connection()).await
        });
        Self { calls, _task: AbortOnDropHandle::new(task) }
    }
}

impl Drop for LinkTask {
    fn drop(&mut self) {
        self.calls.close_table();
    }
}

impl LinkTask {
    async fn maintain_connection(&self) {
        let mut backoff = Backoff::new(MAX_RETRY_DELAY, MAX_RECONNECT_DELAY, rand::random());
        while self.is_in_use() {
            let start_time = Instant::now();
            let Err(error) = self.run_connection().await else { return };
            let address = &self.route.peer.address;
            tracing::debug!(address, forwarders = ?self.route.forwarders, %error, "connection failed");
            self.calls.fail_calls(&CallError::Connection(ConnectionFailure {
                cause: format!("{address}: {error}"),
                was_established: self.route.is_direct()
                    && self.calls.get_socket_address().is_some(),
            }));
            if !self.route.is_direct() {
                return;
            }
            if self.calls.has_frame_since(start_time) {
                backoff.reset_delay();
            }
            let demand = self.calls.connection_demand.notified();
            sleep(MIN_RETRY_DELAY).await;
            if !self.calls.is_used_within(MIN_RETRY_DELAY) {
                let _ = timeout(backoff.draw_delay(), demand).await;
            }
        }
    }

    fn is_in_use(&self) -> bool {
        let is_tunnel = !self.route.is_direct();
        self.calls.is_used_within(if is_tunnel { PATH_STATE_LIFETIME } else { LINK_IDLE_TIMEOUT })
    }

    async fn run_connection(&self) -> io::Result<()> {
        let endpoint = &self.endpoint;
        let open_socket = Box::pin(endpoint.open_socket(&self.route, self.lane));
        let socket = timeout(CONNECT_TIMEOUT, open_socket).await??;
        self.calls.record_handshake_start();
        let is_direct = self.route.is_direct();
        let loss_check = (is_direct && self.lane == Lane::Control)
            .then(|| socket.check_packet_loss(STALLED_PROBE_DURATION));
        // The kernel of a busy server still acknowledges the first message.
        let detect_loss = async {
            if let Some(loss_check) = loss_check
                && loss_check.await
            {
                self.calls.clear_handshake_start();
            }
            std::future::pending().await
        };
        // Boxed, because the handshake's state is several times that of an idle connection.
        let connect = Box::pin(endpoint.run_handshakes(socket, &self.route, self.lane));
        // A busy server would have to repeat the work of a handshake that is abandoned.
        let handshake_timeout = if is_direct { HANDSHAKE_TIMEOUT } else { CONNECT_TIMEOUT };
        let Connection { stream, remote, certificates, socket_address } = tokio::select! {
            biased;
            result = timeout(handshake_timeout, connect) => result??,
            never = detect_loss => never,
        };
        self.calls.record_connection(socket_address);
        let (reader, writer) = tokio::io::split(stream);
        let pacer = endpoint.find_pacer(&remote.party).filter(|_| self.lane == Lane::Bulk);
        tokio::select! {
            () = endpoint.trust.wait_for_revocation(&certificates, &remote) => {
                Err(io::Error::other("the server's certificate is no longer trusted"))
            }
            result = self.detect_silence() => result,
            result = write_messages(writer, &self.calls.queue, pacer, &endpoint.metrics.sent_bytes) => result,
            result = self.read_frames(reader) => result,
        }
    }

    /// Fails if the server stays silent although a frame is due, and returns if the link is idle.
    ///
    /// Intervals are counted instead of timed, so that a pause of this process is not the server's
    /// failure.
    async fn detect_silence(&self) -> io::Result<()> {
        let calls = &self.calls;
        let send_ping = || calls.queue.push_notice(Outgoing::create_frame(FrameKind::Ping, 0, &()));
        let (mut silent_interval_count, mut ping_time) = (0, Instant::now());
        while self.is_in_use() {
            if !calls.is_frame_due() {
                let idle_time = IDLE_PING_INTERVAL.saturating_sub(ping_time.elapsed());
                let _ = timeout(idle_time, calls.frame_demand.notified()).await;
            }
            if silent_interval_count > 1 || ping_time.elapsed() >= IDLE_PING_INTERVAL {
                send_ping();
                ping_time = Instant::now();
            }
            let start_time = Instant::now();
            // All links check at the same instants, so that one wake-up serves them all.
            let phase = (start_time - self.endpoint.start_time).as_nanos()
                % SILENCE_CHECK_INTERVAL.as_nanos();
            sleep_until(start_time + SILENCE_CHECK_INTERVAL - Duration::from_nanos(phase as u64))
                .await;
            let is_silent = calls.is_frame_due() && !calls.has_frame_since(start_time);
            silent_interval_count = if is_silent { silent_interval_count + 1 } else { 0 };
            if SILENCE_CHECK_INTERVAL * silent_interval_count > CONNECTION_SILENCE_TIMEOUT {
                let cause = format!("no answer to heartbeats for {CONNECTION_SILENCE_TIMEOUT:?}");
                return Err(io::Error::new(io::ErrorKind::TimedOut, cause));
            }
        }
        Ok(())
    }

    async fn read_frames(&self, mut reader: Reader) -> io::Result<()> {
        let mut partial_responses = BTreeMap::new();
        loop {
            let header = FrameHeader::read_from(&mut reader).await?;
            self.endpoint.metrics.received_bytes.inc_by((HEADER_LENGTH + header.length) as u64);
            match self.read_frame(&header, &mut reader, &mut partial_responses).await? {
                Some(response) if response.is_complete() => {
                    self.calls.finish_call(header.call_id, Ok(response.into_message()));
                }
                Some(response) => drop(partial_responses.insert(header.call_id, response)),
                None => {}
            }
            self.calls.record_frame();
        }
    }

    /// Returns the response that the frame starts or continues.
    async fn read_frame(
        &self,
        header: &FrameHeader,
        reader: &mut Reader,
        partial_responses: &mut BTreeMap<u64, PartialMessage>,
    ) -> io::Result<Option<PartialMessage>> {
        if header.kind != FrameKind::Data {
            // Only a pending call may occupy memory.
            partial_responses.retain(|call_id, _| self.calls.is_pending(*call_id));
        }
        match header.kind {
            FrameKind::Head => {
                let head: Head<Status> = header.read_value(reader).await?;
                if head.get_message_length() > MAX_MESSAGE_BYTES {
                    let cause = format!("a response exceeds {MAX_MESSAGE_BYTES} bytes");
                    return Err(create_protocol_error(cause));
                }
                match head.subject {
                    _ if !self.calls.is_pending(header.call_id) => {}
                    Ok(()) => return Ok(Some(PartialMessage::new(&head))),
                    Err(error) => self.calls.finish_call(header.call_id, Err(error.into_remote())),
                }
            }
            FrameKind::Data => match partial_responses.remove(&header.call_id) {
                Some(mut response) => {
                    response.read_data(header, reader).await?;
                    return Ok(Some(response));
                }
                None => header.skip_payload(reader).await?,
            },
            FrameKind::Pong => {
                header.skip_payload(reader).await?;
                if header.length > 0 {
                    self.calls.record_padded_pong();
                }
                self.calls.finish_call(header.call_id, Ok(Message::default()));
            }
            FrameKind::Window => self.calls.set_window(header.read_value(reader).await?),
            FrameKind::Open | FrameKind::Ping | FrameKind::Cancel => {
                return Err(header.create_unexpected_error());
            }
        }
        Ok(None)
    }
}
