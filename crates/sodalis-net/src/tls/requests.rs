//! The server's end of one connection: it reads requests within their party's limits, and runs
//! their handlers until they finish, expire or are cancelled.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};

use super::endpoint::{Reader, Stream};
use super::frame::{
    FrameHeader, FrameKind, HEADER_LENGTH, Head, PartialMessage, RequestSubject, Status, Window,
    create_protocol_error,
};
use super::server::{QuotaScope, Server};
use super::writer::{Outgoing, SendQueue, write_messages};
use crate::limits::{Quota, Reservation};
use crate::timeouts::{FRAME_TIMEOUT, PROGRESS_NOTICE_INTERVAL};
use crate::{CallError, Caller, Message};

/// Reading pauses while a connection has this many unwritten pongs and refusals.
const MAX_QUEUED_NOTICES: usize = 256;

struct IncomingRequest {
    method: String,
    deadline: Instant,
    message: PartialMessage,
    reservation: Reservation,
}

enum Event {
    Received(u64, IncomingRequest),
    Cancelled(u64),
}

/// The receiving half of one connection.
struct RequestReader<'a> {
    server: &'a Server,
    quota: Arc<Quota>,
    caller: &'a Caller,
    reader: Reader,
    notices: Notices<'a>,
    partial_requests: BTreeMap<u64, IncomingRequest>,
}

/// Frames that the reader itself answers with.
#[derive(Clone)]
struct Notices<'a> {
    queue: &'a SendQueue,
    permits: Arc<Semaphore>,
}

impl Notices<'_> {
    async fn send_notice(&self, notice: Outgoing) {
        let permit = self.permits.clone().acquire_owned().await;
        self.queue.push_notice(notice.attach_guard(permit));
    }
}

impl Server {
    pub async fn serve_calls(&self, stream: Box<dyn Stream>, caller: &Caller) -> io::Result<()> {
        let ((reader, writer), queue) = (tokio::io::split(stream), &SendQueue::default());
        let quota = self.get_quota(&caller.party, QuotaScope::Calls);
        let (call_count, byte_count) = quota.get_connection_window();
        queue.push_notice(Outgoing::create_frame(
            FrameKind::Window,
            0,
            &Window { call_count, byte_count },
        ));
        let notices = Notices { queue, permits: Arc::new(Semaphore::new(MAX_QUEUED_NOTICES)) };
        let partial_requests = BTreeMap::new();
        let requests =
            RequestReader { server: self, quota, caller, reader, notices, partial_requests };
        tokio::select! {
            result = self.run_handlers(requests, queue) => result,
            result = write_messages(writer, queue, None, &self.endpoint.metrics.sent_bytes) => result,
        }
    }

    /// Handlers run in the connection's task, and so share its time budget and end with it.
    async fn run_handlers(
        &self,
        mut requests: RequestReader<'_>,
        queue: &SendQueue,
    ) -> io::Result<()> {
        let caller = requests.caller;
        let mut handlers = FuturesUnordered::new();
        let mut running = BTreeMap::<u64, (AbortHandle, Reservation)>::new();
        loop {
            let mut next_event = pin!(requests.read_event());
            let event = loop {
                tokio::select! {
                    biased;
                    Some(outcome) = handlers.next() => {
                        if let Ok((call_id, result)) = outcome
                            && let Some((_, reservation)) = running.remove(&call_id)
                        {
                            queue.push_message(create_response(call_id, result, reservation));
                        }
                    }
                    event = &mut next_event => break event?,
                }
            };
            match event {
                Event::Received(call_id, request) => {
                    let IncomingRequest { method, deadline, message, reservation } = request;
                    let (handler, abort_handle) = abortable(async move {
                        let message = message.into_message();
                        (
                            call_id,
                            self.router
                                .handle_until(caller.clone(), &method, message, deadline)
                                .await,
                        )
                    });
                    if running.insert(call_id, (abort_handle, reservation)).is_some() {
                        return Err(create_duplicate_error(call_id));
                    }
                    handlers.push(handler);
                }
                Event::Cancelled(call_id) => {
                    running.remove(&call_id).inspect(|(abort_handle, _)| abort_handle.abort());
                    queue.remove_message(call_id);
                }
            }
        }
    }
}

impl RequestReader<'_> {
    async fn read_event(&mut self) -> io::Result<Event> {
        let mut notice_time = None;
        loop {
            let notices = (!self.partial_requests.is_empty()).then(|| self.notices.clone());
            let mut frame = pin!(timeout(FRAME_TIMEOUT, self.read_frame()));
            // The client's pings wait behind its request, so a slow link would look like a dead one.
            let event = loop {
                let Some(notices) = &notices else { break frame.await };
                let time =
                    notice_time.get_or_insert_with(|| Instant::now() + PROGRESS_NOTICE_INTERVAL);
                if let Ok(event) = timeout_at(*time, &mut frame).await {
                    break event;
                }
                notice_time = None;
                notices.send_notice(Outgoing::create_frame(FrameKind::Pong, 0, &())).await;
            };
            if let Some(event) = event?? {
                return Ok(event);
            }
        }
    }

    async fn read_frame(&mut self) -> io::Result<Option<Event>> {
        let header = FrameHeader::read_from(&mut self.reader).await?;
        let (call_id, length) = (header.call_id, HEADER_LENGTH + header.length);
        self.server.endpoint.metrics.received_bytes.inc_by(length as u64);
        self.quota.throttle_frame(length).await;
        let request = match header.kind {
            FrameKind::Head => {
                let head = header.read_value(&mut self.reader).await?;
                self.begin_request(call_id, head).await?
            }
            FrameKind::Data => {
                let mut request = self.partial_requests.remove(&call_id);
                match &mut request {
                    Some(request) => request.message.read_data(&header, &mut self.reader).await?,
                    // The request was refused.
                    None => header.skip_payload(&mut self.reader).await?,
                }
                request
            }
            FrameKind::Ping => {
                header.skip_payload(&mut self.reader).await?;
                let pong = match header.length {
                    0 => Outgoing::create_frame(FrameKind::Pong, call_id, &()),
                    _ => Outgoing::create_padded_frame(FrameKind::Pong, call_id),
                };
                self.notices.send_notice(pong).await;
                None
            }
            FrameKind::Cancel => {
                self.partial_requests.remove(&call_id);
                return Ok(Some(Event::Cancelled(call_id)));
            }
            FrameKind::Open | FrameKind::Window | FrameKind::Pong => {
                return Err(header.create_unexpected_error());
            }
        };
        match request {
            Some(request) if request.message.is_complete() => {
                return Ok(Some(Event::Received(call_id, request)));
            }
            Some(request) => drop(self.partial_requests.insert(call_id, request)),
            None => {}
        }
        Ok(None)
    }

    /// Returns `None` if the request is refused.
    async fn begin_request(
        &mut self,
        call_id: u64,
        head: Head<RequestSubject>,
    ) -> io::Result<Option<IncomingRequest>> {
        if self.partial_requests.contains_key(&call_id) {
            return Err(create_duplicate_error(call_id));
        }
        let admission = (self.server.router.authorize_caller(self.caller, &head.subject.method))
            .and_then(|()| self.quota.reserve_request(head.get_message_length()));
        match admission {
            Ok(reservation) => Ok(Some(IncomingRequest {
                message: PartialMessage::new(&head),
                deadline: Instant::now() + Duration::from_millis(head.subject.timeout_ms.into()),
                method: head.subject.method.into_owned(),
                reservation,
            })),
            Err(error) => {
                self.server.endpoint.metrics.refused_requests.inc();
                self.notices.send_notice(create_error_response(call_id, error)).await;
                Ok(None)
            }
        }
    }
}

fn create_response(
    call_id: u64,
    result: Result<Message, CallError>,
    mut reservation: Reservation,
) -> Outgoing {
    let response = result
        .and_then(|response| Outgoing::create_message(call_id, Status::Ok(()), response))
        .and_then(|it| reservation.add_response(it.get_remaining_length()).map(|()| it))
        .unwrap_or_else(|error| create_error_response(call_id, error));
    response.attach_guard(reservation)
}

fn create_error_response(call_id: u64, error: CallError) -> Outgoing {
    Outgoing::create_message(call_id, Status::Err(error.into_remote()), Message::default())
        .expect("a sanitized error fits in a frame")
}

fn create_duplicate_error(call_id: u64) -> io::Error {
    create_protocol_error(format!("call id {call_id} is in use"))
}
