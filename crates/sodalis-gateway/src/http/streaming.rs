//! Response bodies that are written while they are sent. A result of 1M sources is about 200 MB
//! of JSON, which is never in memory as a whole.

use std::io::{self, BufWriter, Write};
use std::time::Duration;

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

const CHUNK_BYTES: usize = 128 << 10;
const QUEUED_CHUNK_COUNT: usize = 4;
/// A client that reads nothing for this long is disconnected, which frees a thread.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);

/// `None` marks the complete end of a body.
type Chunk = Option<Bytes>;

#[derive(Clone)]
pub struct BodySender(mpsc::Sender<Chunk>);

/// Returns a response whose body `produce` writes. If it fails, the connection is closed without
/// the final chunk, so that a client cannot take a partial body for a complete one.
pub fn stream_response<F>(
    content_type: &'static str,
    produce: impl FnOnce(BodySender) -> F,
) -> Response
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::channel(QUEUED_CHUNK_COUNT);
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
    let headers = [(header::CONTENT_TYPE, content_type), (header::CACHE_CONTROL, "no-store")];
    (headers, Body::from_stream(chunks)).into_response()
}

impl BodySender {
    pub async fn send_bytes(&self, bytes: impl Into<Bytes>) -> io::Result<()> {
        let sent = self.0.send_timeout(Some(bytes.into()), SEND_TIMEOUT).await;
        sent.map_err(|error| io::Error::new(io::ErrorKind::BrokenPipe, error.to_string()))
    }

    /// Runs `write` on a blocking thread, and sends its output.
    pub async fn send_output(
        &self,
        write: impl FnOnce(&mut BufWriter<BodySender>) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let mut writer = BufWriter::with_capacity(CHUNK_BYTES, self.clone());
        tokio::task::spawn_blocking(move || write(&mut writer).and_then(|()| writer.flush()))
            .await?
    }
}

impl Write for BodySender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Handle::current().block_on(self.send_bytes(bytes.to_vec())).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
