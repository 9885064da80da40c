//! The calls of one link: their replies, flow control and cancellation.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_base::rpc::Lane;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::frame::{FrameKind, RequestSubject, Window};
use super::probe_padding::ProbePadding;
use super::writer::{Outgoing, SendQueue};
use crate::timeouts::HANDSHAKE_TIMEOUT;
use crate::{CallError, Message, Request};

/// Applies until the server has sent its own.
const INITIAL_WINDOW: Window = Window { call_count: 16, byte_count: 4 << 20 };

type Reply = oneshot::Sender<Result<Message, CallError>>;

/// Shared by the callers and the link's task. It outlives each connection.
pub struct CallTable {
    lane: Lane,
    state: Mutex<State>,
    pub queue: SendQueue,
    /// Signals that a link without a connection is used.
    pub connection_demand: Notify,
    /// Signals that [`Self::is_frame_due`] has become true.
    pub frame_demand: Notify,
}

struct State {
    /// Id 0 is for frames that belong to no call.
    last_call_id: u64,
    calls: BTreeMap<u64, PendingCall>,
    /// Requests that do not fit in `window` yet.
    waiting_requests: BTreeMap<u64, Outgoing>,
    window: Window,
    in_flight: Window,
    socket_address: Option<SocketAddr>,
    /// When the first TCP connection since the last completed handshake was accepted.
    handshake_start_time: Option<Instant>,
    probe_padding: ProbePadding,
    last_use_time: Instant,
    last_frame_time: Option<Instant>,
    is_frame_due: bool,
    is_closed: bool,
}

struct PendingCall {
    reply: Reply,
    /// The bytes that it occupies in the window. `None` for a ping or a waiting request.
    window_bytes: Option<usize>,
}

/// Cancels its call when dropped, unless that has finished.
struct CancelGuard<'a>(&'a CallTable, u64);

impl Drop for CancelGuard<'_> {
    fn drop(&mut self) {
        let Self(table, call_id) = *self;
        let mut state = table.state.lock();
        let Some(call) = state.calls.get(&call_id) else { return };
        if call.window_bytes.is_some() && !table.queue.remove_message(call_id) {
            table.queue.push_notice(Outgoing::create_frame(FrameKind::Cancel, call_id, &()));
        }
        table.remove_call(&mut state, call_id);
        table.expect_frame(&mut state);
    }
}

impl CallTable {
    pub fn new(lane: Lane) -> Self {
        let state = Mutex::new(State {
            last_call_id: 0,
            calls: BTreeMap::new(),
            waiting_requests: BTreeMap::new(),
            window: INITIAL_WINDOW,
            in_flight: Window::default(),
            socket_address: None,
            handshake_start_time: None,
            probe_padding: ProbePadding::default(),
            last_use_time: Instant::now(),
            last_frame_time: None,
            is_frame_due: false,
            is_closed: false,
        });
        let (queue, connection_demand, frame_demand) = Default::default();
        Self { lane, state, queue, connection_demand, frame_demand }
    }

    pub async fn send_request(&self, request: Request) -> Result<Message, CallError> {
        let timeout_ms = (request.deadline - Instant::now()).as_millis() as u32 + 1;
        let subject = RequestSubject { method: request.method.into(), timeout_ms };
        let mut message = Outgoing::create_message(0, subject, request.message)?;
        self.run_call(|state, call_id| {
            message.call_id = call_id;
            state.waiting_requests.insert(call_id, message);
            self.admit_requests(state);
            // The server may hold a long poll. Its caller cancels one that is overdue.
            if !self.lane.is_long_poll() {
                self.expect_frame(state);
            }
        })
        .await
    }

    pub async fn send_ping(&self) -> Result<(), CallError> {
        let start = |state: &mut State, call_id| {
            self.queue.push_notice(match state.probe_padding.start_probe() {
                true => Outgoing::create_padded_frame(FrameKind::Ping, call_id),
                false => Outgoing::create_frame(FrameKind::Ping, call_id, &()),
            });
            self.expect_frame(state);
        };
        self.run_call(start).await.map(drop)
    }

    pub fn record_padded_pong(&self) {
        self.state.lock().probe_padding.record_padded_answer();
    }

    async fn run_call(&self, start: impl FnOnce(&mut State, u64)) -> Result<Message, CallError> {
        let (reply, response) = oneshot::channel();
        let _guard = {
            let mut state = self.state.lock();
            state.last_call_id += 1;
            let (call_id, call) = (state.last_call_id, PendingCall { reply, window_bytes: None });
            if !state.is_closed {
                state.calls.insert(call_id, call);
                start(&mut state, call_id);
            }
            CancelGuard(self, call_id)
        };
        response.await.unwrap_or_else(|_| Err(CallError::Connection("the link has closed".into())))
    }

    fn expect_frame(&self, state: &mut State) {
        if !std::mem::replace(&mut state.is_frame_due, true) {
            self.frame_demand.notify_one();
        }
    }

    /// A request that exceeds the whole window is sent alone.
    fn admit_requests(&self, state: &mut State) {
        while let Some(entry) = state.waiting_requests.first_entry() {
            let length = entry.get().get_remaining_length();
            let Window { call_count, byte_count } = state.in_flight;
            let is_full = call_count >= state.window.call_count
                || byte_count + length > state.window.byte_count;
            if is_full && call_count > 0 {
                return;
            }
            state.in_flight =
                Window { call_count: call_count + 1, byte_count: byte_count + length };
            let call = state.calls.get_mut(entry.key()).expect("a waiting request has a call");
            call.window_bytes = Some(length);
            self.queue.push_message(entry.remove());
        }
    }

    fn remove_call(&self, state: &mut State, call_id: u64) -> Option<Reply> {
        let call = state.calls.remove(&call_id)?;
        state.waiting_requests.remove(&call_id);
        if let Some(length) = call.window_bytes {
            state.in_flight.call_count -= 1;
            state.in_flight.byte_count -= length;
        }
        self.admit_requests(state);
        Some(call.reply)
    }

    /// Also discards the unsent rest of a request that the server has refused.
    pub fn finish_call(&self, call_id: u64, result: Result<Message, CallError>) {
        if let Some(reply) = self.remove_call(&mut self.state.lock(), call_id) {
            self.queue.remove_message(call_id);
            let _ = reply.send(result);
        }
    }

    pub fn set_window(&self, window: Window) {
        let mut state = self.state.lock();
        state.window = window;
        self.admit_requests(&mut state);
    }

    /// Returns whether `call_id` is a request that awaits its response.
    pub fn is_pending(&self, call_id: u64) -> bool {
        self.state.lock().calls.get(&call_id).is_some_and(|call| call.window_bytes.is_some())
    }

    pub fn record_connection(&self, socket_address: SocketAddr) {
        let mut state = self.state.lock();
        (state.socket_address, state.handshake_start_time) = (Some(socket_address), None);
    }

    pub fn record_handshake_start(&self) {
        self.state.lock().handshake_start_time.get_or_insert_with(Instant::now);
    }

    pub fn clear_handshake_start(&self) {
        self.state.lock().handshake_start_time = None;
    }

    pub fn is_in_handshake(&self) -> bool {
        self.state.lock().handshake_start_time.is_some_and(|it| it.elapsed() < HANDSHAKE_TIMEOUT)
    }

    pub fn get_socket_address(&self) -> Option<SocketAddr> {
        self.state.lock().socket_address
    }

    /// Ends all calls after the loss of the connection.
    pub fn fail_calls(&self, error: &CallError) {
        let mut state = self.state.lock();
        self.queue.clear_messages();
        state.waiting_requests.clear();
        (state.window, state.in_flight) = (INITIAL_WINDOW, Window::default());
        (state.socket_address, state.is_frame_due) = (None, false);
        state.probe_padding = ProbePadding::default();
        for call in std::mem::take(&mut state.calls).into_values() {
            let _ = call.reply.send(Err(error.clone()));
        }
    }

    pub fn close_table(&self) {
        self.state.lock().is_closed = true;
        self.fail_calls(&CallError::Connection("the link has closed".into()));
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// Postpones the idle timeout. Returns `false` if the link has closed.
    pub fn record_use(&self) -> bool {
        let mut state = self.state.lock();
        state.last_use_time = Instant::now();
        if state.socket_address.is_none() {
            self.connection_demand.notify_waiters();
        }
        !state.is_closed
    }

    /// Returns whether there is a call, or was one within `duration`.
    pub fn is_used_within(&self, duration: Duration) -> bool {
        let state = self.state.lock();
        !state.calls.is_empty() || state.last_use_time.elapsed() < duration
    }

    /// Call it after the frame has been processed.
    pub fn record_frame(&self) {
        let mut state = self.state.lock();
        state.last_frame_time = Some(Instant::now());
        state.is_frame_due = !self.lane.is_long_poll() && !state.calls.is_empty();
    }

    pub fn has_frame_since(&self, time: Instant) -> bool {
        self.state.lock().last_frame_time >= Some(time)
    }

    /// Returns whether continued silence of the server would be a failure.
    pub fn is_frame_due(&self) -> bool {
        self.state.lock().is_frame_due
    }
}
