//! Response bodies that are written while they are sent. A result of 1M sources is about 200 MB
//! of JSON, of which a connection holds a few chunks.

use std::io;
use std::str::FromStr;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::error::{ApiError, ApiResult, RETRY_AFTER_SECONDS};

pub const JSON_LINES: &str = "application/x-ndjson";
pub const SERVER_SENT_EVENTS: &str = "text/event-stream";
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);

/// Sends chunks, and then `None` to mark the complete end of a body.
pub struct BodySender(mpsc::Sender<Option<Bytes>>);

/// Returns a response whose body `produce` writes. If it fails, the connection is closed without
/// the final chunk, so that a client cannot take a partial body for a complete one.
pub fn stream_response<F>(
    content_type: &'static str,
    produce: impl FnOnce(BodySender) -> F,
) -> Response
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::channel(1);
    let production = produce(BodySender(sender.clone()));
    tokio::spawn(async move {
        tokio::select! {
            biased;
            () = sender.closed() => {}
            result = production => match result {
                Ok(()) => drop(sender.send(None).await),
                Err(error) => tracing::warn!("aborting an HTTP response: {error:#}"),
            },
        }
    });
    let chunks = futures::stream::poll_fn(move |context| {
        receiver.poll_recv(context).map(|chunk| match chunk {
            Some(chunk) => chunk.map(Ok),
            None => Some(Err(io::Error::other("the response is incomplete"))),
        })
    });
    // The second header makes nginx pass each chunk on at once.
    let headers = [(header::CONTENT_TYPE.as_str(), content_type), ("x-accel-buffering", "no")];
    (headers, Body::from_stream(chunks)).into_response()
}

impl BodySender {
    pub async fn send_bytes(&self, bytes: impl Into<Bytes>) -> io::Result<()> {
        self.0.send(Some(bytes.into())).await.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    /// Waits for `event`, and meanwhile sends the comments that keep an event stream open.
    pub async fn keep_alive_until<T>(&self, event: impl Future<Output = T>) -> io::Result<T> {
        let mut event = std::pin::pin!(event);
        loop {
            match timeout(KEEP_ALIVE_INTERVAL, &mut event).await {
                Ok(output) => return Ok(output),
                Err(_) => self.send_bytes(":\n\n").await?,
            }
        }
    }
}

/// Middleware that turns status 503 into an empty event stream for a client that asks for one. An
/// `EventSource` reconnects after a stream has ended, but gives up after any status except 200.
pub async fn request_reconnection(request_headers: HeaderMap, response: Response) -> Response {
    let is_event_source =
        request_headers.get(header::ACCEPT).is_some_and(|value| value == SERVER_SENT_EVENTS);
    if !is_event_source || response.status() != StatusCode::SERVICE_UNAVAILABLE {
        return response;
    }
    let error = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default();
    let (error, delay_millis) = (String::from_utf8_lossy(&error), 1000 * RETRY_AFTER_SECONDS);
    let body = format!(": {error}\nretry: {delay_millis}\n\n");
    ([(header::CONTENT_TYPE, SERVER_SENT_EVENTS)], body).into_response()
}

pub fn parse_last_event_id(headers: &HeaderMap) -> ApiResult<Option<u64>> {
    let id = headers.get("last-event-id").map(|value| {
        let id = value.to_str().ok().and_then(|text| u64::from_str(text.trim()).ok());
        id.ok_or_else(|| {
            ApiError::from_invalid_request(format!("Last-Event-ID {value:?} is not a number"))
        })
    });
    id.transpose()
}
