//! Accepts HTTP connections, with limits on their number, buffers and idle time.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::ConnectInfo;
use axum::serve::Listener;
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tower_layer::Layer;

/// Further clients wait in the listen queue.
pub(super) const MAX_CONNECTION_COUNT: usize = 512;
/// The limit of a request's head, and of the unsent bytes that a connection buffers.
const MAX_BUFFER_BYTES: usize = 32 << 10;
/// Without a limit, the kernel grows each stalled connection's buffer to 4 MiB.
const SOCKET_BUFFER_BYTES: usize = 128 << 10;
/// A client that sends no request, or reads nothing of a response, for this long is disconnected.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) async fn accept_connections(mut listener: TcpListener, router: Router) -> Infallible {
    let slots = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(STALL_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES);
    loop {
        let slot = slots.clone().acquire_owned().await;
        let (socket, client_address) = Listener::accept(&mut listener).await;
        if configure_socket(&socket).is_err() {
            continue;
        }
        let service = Extension(ConnectInfo(client_address)).layer(router.clone());
        let connection =
            builder.serve_connection(TokioIo::new(socket), TowerToHyperService::new(service));
        tokio::spawn(async move { drop((connection.await, slot)) });
    }
}

fn configure_socket(socket: &TcpStream) -> std::io::Result<()> {
    // An event must not wait for the acknowledgement of the previous chunk.
    socket.set_nodelay(true)?;
    // The timeout also applies while the client's receive window is closed.
    #[cfg(target_os = "linux")]
    SockRef::from(socket).set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
    SockRef::from(socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)
}
