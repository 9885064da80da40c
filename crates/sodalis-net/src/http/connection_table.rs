//! Limits the number of open connections. At the limit, a new client replaces the connection that
//! has been idle for the longest time, so kept-alive connections cannot lock it out.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// A new client has this long to send its request before it can be evicted.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);
const EVICTION_RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct ConnectionTable {
    slots: Arc<Semaphore>,
    connections: Vec<Weak<Connection>>,
}

/// Holds a slot of the table until it is dropped.
pub struct Connection {
    activity: Mutex<Activity>,
    eviction: Notify,
    _slot: OwnedSemaphorePermit,
}

struct Activity {
    open_request_count: usize,
    /// The time of the admission, or of the last progress in sending a response.
    last_write_time: Instant,
}

/// Protects a connection from eviction until it is dropped.
pub struct OpenRequest(Arc<Connection>);

/// A socket that records its writes in `connection`. The server drops a response's body as soon as
/// it has buffered the last chunk, which the client may need much longer to read.
pub struct TrackedSocket {
    pub socket: TcpStream,
    pub connection: Arc<Connection>,
}

impl ConnectionTable {
    pub fn new(max_connection_count: usize) -> Self {
        Self { slots: Arc::new(Semaphore::new(max_connection_count)), connections: Vec::new() }
    }

    /// Waits only while no connection is idle.
    pub async fn admit_connection(&mut self) -> Arc<Connection> {
        let slot = loop {
            if self.slots.available_permits() == 0 {
                self.evict_idle_connection();
            }
            let acquisition = timeout(EVICTION_RETRY_DELAY, self.slots.clone().acquire_owned());
            if let Ok(Ok(slot)) = acquisition.await {
                break slot;
            }
        };
        let activity = Activity { open_request_count: 0, last_write_time: Instant::now() }.into();
        let connection = Arc::new(Connection { activity, eviction: Notify::new(), _slot: slot });
        self.connections.retain(|connection| connection.strong_count() > 0);
        self.connections.push(Arc::downgrade(&connection));
        connection
    }

    fn evict_idle_connection(&self) {
        let connections = self.connections.iter().filter_map(Weak::upgrade);
        let idle_connections =
            connections.filter_map(|connection| Some((connection.find_idle_start()?, connection)));
        if let Some((idle_start, connection)) = idle_connections.min_by_key(|(start, _)| *start)
            && idle_start.elapsed() >= MIN_IDLE_DURATION
        {
            connection.eviction.notify_one();
        }
    }
}

impl Connection {
    pub fn open_request(self: &Arc<Self>) -> OpenRequest {
        self.activity.lock().open_request_count += 1;
        OpenRequest(self.clone())
    }

    /// Returns once the connection must be closed. A request that has arrived meanwhile prevents that.
    pub async fn wait_for_eviction(&self) {
        self.eviction.notified().await;
        while self.find_idle_start().is_none_or(|start| start.elapsed() < MIN_IDLE_DURATION) {
            self.eviction.notified().await;
        }
    }

    fn find_idle_start(&self) -> Option<Instant> {
        let activity = self.activity.lock();
        (activity.open_request_count == 0).then_some(activity.last_write_time)
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        let mut activity = self.0.activity.lock();
        activity.open_request_count -= 1;
        activity.last_write_time = Instant::now();
    }
}

impl AsyncRead for TrackedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for TrackedSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        if poll.is_ready() {
            self.connection.activity.lock().last_write_time = Instant::now();
        }
        poll
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
