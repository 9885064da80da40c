//! The client's end of one connection: it multiplexes calls, detects silence and reconnects.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_base::rpc::Lane;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::endpoint::{Connection, Endpoint, Reader};
use super::frame::{
    FrameHeader, FrameKind, HEADER_LENGTH, MAX_MESSAGE_BYTES, PartialMessage, Status,
    create_protocol_error,
};
use super::writer::{Outgoing, write_messages};
use crate::time_budget::{TimeBudget, run_within_budget};
use crate::{CallError, Message, Peer};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// After a failure, the next call waits this long for a new connection.
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
/// After a failure, the link reconnects after this long even without a call.
const BACKGROUND_RECONNECT_DELAY: Duration = Duration::from_secs(2);
/// A link without calls for this long closes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// Heartbeats start once a call has waited this long without any frame from the server.
const MAX_SILENCE: Duration = Duration::from_millis(750);
/// They also start after this long without a request, or the server would close the connection.
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(30);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// A count instead of a duration, so that a pause of this process is not the server's failure.
const MAX_UNANSWERED_HEARTBEATS: u32 = 4;

type Reply = oneshot::Sender<Result<Message, CallError>>;

pub struct Call {
    pub method: &'static str,
    pub request: Message,
    pub reply: Reply,
}

pub struct Link {
    endpoint: Arc<Endpoint>,
    peer: Peer,
    lane: Lane,
    calls: mpsc::UnboundedReceiver<Call>,
    /// A call that arrived while there was no connection.
    waiting_call: Option<Call>,
    last_call_time: Instant,
}

/// What the tasks of one connection share.
struct CallTable {
    lane: Lane,
    replies: Mutex<BTreeMap<u64, Reply>>,
    times: Mutex<ActivityTimes>,
    /// Signals that the next heartbeat may be due at another time.
    change: Notify,
}

struct ActivityTimes {
    last_request: Instant,
    last_response: Instant,
    /// When `replies` last stopped being empty.
    first_pending_call: Instant,
}

impl Link {
    /// Starts a link, which ends when it is idle or the returned sender is dropped.
    pub fn spawn_task(
        endpoint: Arc<Endpoint>,
        peer: Peer,
        lane: Lane,
        budget: Option<Arc<TimeBudget>>,
    ) -> mpsc::UnboundedSender<Call> {
        let (sender, calls) = mpsc::unbounded_channel();
        let last_call_time = Instant::now();
        let link = Self { endpoint, peer, lane, calls, waiting_call: None, last_call_time };
        tokio::spawn(async move {
            run_within_budget(budget.as_deref(), link.maintain_connection()).await
        });
        sender
    }

    async fn maintain_connection(mut self) {
        while self.last_call_time.elapsed() < IDLE_TIMEOUT {
            let table = CallTable::new(self.lane);
            let Err(error) = self.run_connection(&table).await else { return };
            tracing::debug!(address = self.peer.address, %error, "connection failed");

            let error = CallError::Connection(format!("{}: {error}", self.peer.address));
            let queued = std::iter::from_fn(|| self.calls.try_recv().ok());
            let unsent = self.waiting_call.take().into_iter().chain(queued).map(|call| call.reply);
            for reply in table.replies.into_inner().into_values().chain(unsent) {
                let _ = reply.send(Err(error.clone()));
            }

            sleep(MIN_RECONNECT_DELAY).await;
            match timeout(BACKGROUND_RECONNECT_DELAY, self.calls.recv()).await {
                Ok(None) => return,
                Ok(call) => (self.waiting_call, self.last_call_time) = (call, Instant::now()),
                Err(_) => {}
            }
        }
    }

    async fn run_connection(&mut self, table: &CallTable) -> io::Result<()> {
        let endpoint = self.endpoint.clone();
        let Connection { reader, writer, remote, certificate } =
            timeout(CONNECT_TIMEOUT, endpoint.connect_to_peer(&self.peer)).await??;
        let (requests, queue) = mpsc::unbounded_channel();
        tokio::select! {
            biased;
            () = endpoint.trust.wait_for_revocation(&certificate, &remote) => {
                Err(io::Error::other("the server's certificate is no longer trusted"))
            }
            () = self.forward_calls(table, &requests) => Ok(()),
            error = table.detect_silence(&requests) => Err(error),
            result = write_messages(writer, queue, &endpoint.metrics.sent_bytes) => result,
            result = table.read_responses(reader, &endpoint) => result,
        }
    }

    async fn forward_calls(
        &mut self,
        table: &CallTable,
        requests: &mpsc::UnboundedSender<Outgoing>,
    ) {
        for call_id in 0.. {
            let call = match self.waiting_call.take() {
                Some(call) => call,
                None => match timeout(IDLE_TIMEOUT, self.calls.recv()).await {
                    Ok(Some(call)) => call,
                    Ok(None) | Err(_) => return,
                },
            };
            self.last_call_time = Instant::now();
            match Outgoing::create_message(call_id, call.method, call.request) {
                Ok(_) if call.reply.is_closed() => {}
                Ok(request) => {
                    table.start_call(call_id, call.reply);
                    let _ = requests.send(request);
                }
                Err(error) => drop(call.reply.send(Err(error))),
            }
        }
    }
}

impl CallTable {
    fn new(lane: Lane) -> Self {
        let now = Instant::now();
        let times =
            ActivityTimes { last_request: now, last_response: now, first_pending_call: now };
        Self { lane, replies: Mutex::default(), times: Mutex::new(times), change: Notify::new() }
    }

    fn start_call(&self, call_id: u64, reply: Reply) {
        let (mut replies, mut times) = (self.replies.lock(), self.times.lock());
        times.last_request = Instant::now();
        if replies.is_empty() {
            times.first_pending_call = times.last_request;
        }
        if replies.is_empty() || self.lane == Lane::LongPoll {
            self.change.notify_one();
        }
        replies.insert(call_id, reply);
    }

    fn compute_heartbeat_time(&self) -> Instant {
        let (replies, times) = (self.replies.lock(), self.times.lock());
        let is_response_due = match self.lane {
            Lane::Control | Lane::Bulk => !replies.is_empty(),
            // Its caller abandons a long poll that is overdue.
            Lane::LongPoll => replies.values().any(Reply::is_closed),
        };
        let idle_time = times.last_request + MAX_REQUEST_INTERVAL;
        let silence_time = times.last_response.max(times.first_pending_call) + MAX_SILENCE;
        if is_response_due { idle_time.min(silence_time) } else { idle_time }
    }

    /// Sends heartbeats while the server is silent, and returns if it does not answer them.
    async fn detect_silence(&self, requests: &mpsc::UnboundedSender<Outgoing>) -> io::Error {
        loop {
            let heartbeat_time = self.compute_heartbeat_time();
            if Instant::now() < heartbeat_time {
                let _ = timeout_at(heartbeat_time, self.change.notified()).await;
            } else if let Err(error) = self.send_heartbeats(requests).await {
                return error;
            }
        }
    }

    /// Sends heartbeats until any frame arrives.
    async fn send_heartbeats(&self, requests: &mpsc::UnboundedSender<Outgoing>) -> io::Result<()> {
        let start_time = Instant::now();
        self.times.lock().last_request = start_time;
        self.replies.lock().retain(|_, reply| !reply.is_closed());
        for _ in 0..MAX_UNANSWERED_HEARTBEATS {
            let _ = requests.send(Outgoing::create_heartbeat());
            sleep(HEARTBEAT_INTERVAL).await;
            if self.times.lock().last_response >= start_time {
                return Ok(());
            }
        }
        let duration = HEARTBEAT_INTERVAL * MAX_UNANSWERED_HEARTBEATS;
        let cause = format!("no answer to heartbeats for {duration:?}");
        Err(io::Error::new(io::ErrorKind::TimedOut, cause))
    }

    async fn read_responses(&self, mut reader: Reader, endpoint: &Endpoint) -> io::Result<()> {
        let mut partial_responses = BTreeMap::new();
        loop {
            let header = FrameHeader::read_from(&mut reader).await?;
            self.times.lock().last_response = Instant::now();
            endpoint.metrics.received_bytes.inc_by((HEADER_LENGTH + header.length) as u64);
            let response = match header.kind {
                FrameKind::Heartbeat => continue,
                FrameKind::Head => {
                    let head = header.read_head::<Status>(&mut reader).await?;
                    if head.get_message_length() > MAX_MESSAGE_BYTES {
                        let cause = format!("a response exceeds {MAX_MESSAGE_BYTES} bytes");
                        return Err(create_protocol_error(cause));
                    }
                    if let Err(error) = head.subject {
                        self.finish_call(header.call_id, Err(error.sanitize_text()));
                        continue;
                    }
                    // Only a pending call may occupy memory.
                    let replies = self.replies.lock();
                    partial_responses.retain(|call_id, _| replies.contains_key(call_id));
                    if !replies.contains_key(&header.call_id) {
                        continue;
                    }
                    PartialMessage::new(&head)
                }
                FrameKind::Data => {
                    let Some(mut response) = partial_responses.remove(&header.call_id) else {
                        header.skip_payload(&mut reader).await?;
                        continue;
                    };
                    PartialMessage::read_data(&mut response, &header, &mut reader).await?;
                    response
                }
            };
            if response.is_complete() {
                self.finish_call(header.call_id, Ok(response.into_message()));
            } else {
                partial_responses.insert(header.call_id, response);
            }
        }
    }

    fn finish_call(&self, call_id: u64, result: Result<Message, CallError>) {
        let mut replies = self.replies.lock();
        if let Some(reply) = replies.remove(&call_id) {
            // Fails if the caller has abandoned the call.
            let _ = reply.send(result);
        }
        if replies.is_empty() {
            self.change.notify_one();
        }
    }
}
