//! A response body that many clients share. It is rendered once if it is small enough to keep, and
//! otherwise for each client while it is sent: 2M entries take 600 MB in JSON.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{AppendHeaders, IntoResponse, Response};
use bytes::Bytes;
use tokio::sync::{Semaphore, oneshot};

use super::budget::{Budget, Charged};
use super::error::ApiResult;
use super::streaming::{BodySender, stream_response};

/// Holds 2M IPv4 entries in the format `text`.
pub const MAX_BUFFERED_BYTES: usize = 40 << 20;
const CHUNK_BYTES: usize = 64 << 10;

/// Bounds the threads that render for a client. Further clients wait.
static RENDERING_THREADS: Semaphore = Semaphore::const_new(8);

type WriteBody = dyn Fn(&mut BufWriter<&mut dyn Write>) -> io::Result<()> + Send + Sync;

pub type SharedRendering = Arc<Charged<Rendering>>;

pub struct Rendering {
    content: Content,
    /// The memory that it holds.
    pub byte_count: usize,
    pub headers: Vec<(&'static str, String)>,
}

struct BufferOwner(SharedRendering);

enum Content {
    Buffered(Vec<u8>),
    Streamed(Box<WriteBody>),
}

struct LimitedBuffer(Vec<u8>);

/// Sends a body from a blocking thread.
struct BodyWriter(BodySender);

impl Rendering {
    /// `write_body` must write the same bytes each time. It holds `source_bytes` of memory.
    pub fn new(
        source_bytes: usize,
        write_body: impl Fn(&mut BufWriter<&mut dyn Write>) -> io::Result<()> + Send + Sync + 'static,
    ) -> Self {
        let mut buffer = LimitedBuffer(Vec::new());
        let (byte_count, content) = match write_in_chunks(&mut buffer, &write_body) {
            Ok(()) => (buffer.0.len(), Content::Buffered(buffer.0)),
            Err(_) => (source_bytes, Content::Streamed(Box::new(write_body))),
        };
        Self { content, byte_count, headers: Vec::new() }
    }

    pub fn charge_budget(self, budget: &Budget) -> ApiResult<SharedRendering> {
        let byte_count = self.byte_count;
        budget.charge_value(self, byte_count)
    }

    /// Returns the body, unless it is too large to keep.
    pub fn find_bytes(&self) -> Option<&[u8]> {
        match &self.content {
            Content::Buffered(bytes) => Some(bytes),
            Content::Streamed(_) => None,
        }
    }
}

impl Charged<Rendering> {
    pub fn create_response(self: Arc<Self>, content_type: &'static str) -> Response {
        let headers = AppendHeaders(self.value.headers.clone());
        if self.value.find_bytes().is_some() {
            let body = Body::from(Bytes::from_owner(BufferOwner(self)));
            return ([(CONTENT_TYPE, content_type)], headers, body).into_response();
        }
        let response = stream_response(content_type, |body| async move {
            let _permit = RENDERING_THREADS.acquire().await?;
            send_from_thread(body, move |output| match &self.value.content {
                Content::Buffered(bytes) => Ok(output.write_all(bytes)?),
                Content::Streamed(write_body) => Ok(write_body(output)?),
            })
            .await
        });
        (headers, response).into_response()
    }
}

impl AsRef<[u8]> for BufferOwner {
    fn as_ref(&self) -> &[u8] {
        self.0.value.find_bytes().unwrap_or_default()
    }
}

/// Runs `write_body` on a thread of its own, because a slow client must not occupy the small
/// blocking pool.
pub async fn send_from_thread(
    body: BodySender,
    write_body: impl FnOnce(&mut BufWriter<&mut dyn Write>) -> anyhow::Result<()> + Send + 'static,
) -> anyhow::Result<()> {
    let (sender, outcome) = oneshot::channel();
    let send_body = move || _ = sender.send(write_in_chunks(&mut BodyWriter(body), write_body));
    std::thread::Builder::new().spawn(send_body)?;
    outcome.await?
}

fn write_in_chunks<E: From<io::Error>>(
    output: &mut dyn Write,
    write_body: impl FnOnce(&mut BufWriter<&mut dyn Write>) -> Result<(), E>,
) -> Result<(), E> {
    let mut output = BufWriter::with_capacity(CHUNK_BYTES, output);
    write_body(&mut output)?;
    Ok(output.flush()?)
}

impl Write for LimitedBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(&bytes[..bytes.len().min(MAX_BUFFERED_BYTES - self.0.len())])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Write for BodyWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        futures::executor::block_on(self.0.send_bytes(Bytes::copy_from_slice(bytes)))?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
