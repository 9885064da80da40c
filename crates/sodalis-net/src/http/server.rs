//! Accepts HTTP connections, with limits on their number, buffers and idle time.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{ConnectInfo, Request};
use axum::http::StatusCode;
use axum::middleware::map_request;
use axum::serve::Listener;
use axum::{Extension, Router};
use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tower_layer::Layer;

use super::connection_table::{ConnectionTable, TrackedSocket};
use crate::listener::get_descriptor_limit;

/// A further client replaces an idle connection, or waits until there is one.
pub const MAX_CONNECTION_COUNT: usize = 2048;
/// The limit of a request's head, and of the unsent bytes that a connection buffers.
const MAX_BUFFER_BYTES: usize = 32 << 10;
/// Without a limit, the kernel grows each stalled connection's buffer to 4 MiB.
const SOCKET_BUFFER_BYTES: usize = 128 << 10;
/// A client that sends no request head, sends nothing of a request body, or reads nothing of a
/// response for this long is disconnected.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// Serves `router`. Its handlers can extract the client's address as [`ConnectInfo`].
pub async fn accept_connections(mut listener: TcpListener, router: Router) -> Infallible {
    let router = router.layer(map_request(async |request: Request| {
        check_head_size(&request).map(|()| request.map(add_body_timeout))
    }));
    // The other half of the descriptors is for peers and files.
    let mut table = ConnectionTable::new(MAX_CONNECTION_COUNT.min(get_descriptor_limit() / 2));
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(STALL_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES);
    loop {
        let (socket, client_address) = Listener::accept(&mut listener).await;
        if configure_socket(&socket).is_err() {
            continue;
        }
        let connection = table.admit_connection().await;
        let routes = Extension(ConnectInfo(client_address)).layer(router.clone());
        let (routes, served_connection) = (TowerToHyperService::new(routes), connection.clone());
        let service = service_fn(move |request| {
            let (open_request, response) = (served_connection.open_request(), routes.call(request));
            // The request stays open until its response's body is dropped.
            let hold_request = move |error: axum::Error| {
                let _open_request = &open_request;
                error
            };
            async { response.await.map(|response| response.map(|body| body.map_err(hold_request))) }
        });
        let socket = TrackedSocket { socket, connection: connection.clone() };
        let serving = builder.serve_connection(TokioIo::new(socket), service);
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = serving => {}
                () = connection.wait_for_eviction() => {}
            }
        });
    }
}

/// Hyper checks its limit only after a read, which may exceed it by half.
fn check_head_size(request: &Request) -> Result<(), StatusCode> {
    let headers = request.headers().iter();
    let byte_count = request.uri().path_and_query().map_or(0, |target| target.as_str().len())
        + headers.map(|(name, value)| name.as_str().len() + value.len()).sum::<usize>();
    match byte_count {
        ..=MAX_BUFFER_BYTES => Ok(()),
        _ => Err(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE),
    }
}

/// Makes a read of `body` fail after [`STALL_TIMEOUT`]. The response then closes the connection.
fn add_body_timeout(body: Body) -> Body {
    if body.is_end_stream() {
        return body;
    }
    Body::from_stream(stream::try_unfold(body.into_data_stream(), |mut chunks| async move {
        let chunk = timeout(STALL_TIMEOUT, chunks.next()).await.map_err(|_| {
            axum::Error::new(format!("received nothing of the body for {STALL_TIMEOUT:?}"))
        })?;
        Ok::<_, axum::Error>(chunk.transpose()?.map(|chunk| (chunk, chunks)))
    }))
}

fn configure_socket(socket: &TcpStream) -> std::io::Result<()> {
    // An event must not wait for the acknowledgement of the previous chunk.
    socket.set_nodelay(true)?;
    // The timeout also applies while the client's receive window is closed.
    #[cfg(target_os = "linux")]
    SockRef::from(socket).set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
    SockRef::from(socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use axum::routing::post;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::{Instant, sleep};

    use super::*;

    const HEAD: &str = "POST / HTTP/1.1\r\nContent-Length: 4\r\n";

    /// Starts a server that returns each request's body.
    async fn start_server() -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let router = Router::new().route("/", post(async |body: String| body));
        tokio::spawn(accept_connections(listener, router));
        // Keeps the paused clock from skipping to a timeout before the sockets are polled.
        tokio::spawn(async {
            loop {
                sleep(Duration::from_millis(10)).await;
            }
        });
        address
    }

    /// Sends `parts`, each followed by half a [`STALL_TIMEOUT`], and reads until the server closes.
    async fn send_parts(address: SocketAddr, parts: &[&str]) -> String {
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        for part in parts {
            socket.write_all(part.as_bytes()).await.unwrap();
            sleep(STALL_TIMEOUT / 2).await;
        }
        let mut response = String::new();
        let read = timeout(2 * STALL_TIMEOUT, socket.read_to_string(&mut response)).await;
        read.expect("the connection is still open").unwrap();
        response
    }

    #[tokio::test(start_paused = true)]
    async fn client_that_stalls_at_any_point_is_disconnected() {
        let address = start_server().await;
        let chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nab";
        for (request, expected) in [
            ("", ""),
            (HEAD, ""),
            (&format!("{HEAD}\r\n"), "nothing of the body for 60s"),
            (&format!("{HEAD}\r\nab"), "nothing of the body for 60s"),
            (chunked, "nothing of the body for 60s"),
            (&format!("{HEAD}\r\nabcd"), "abcd"),
        ] {
            let start_time = Instant::now();
            let response = send_parts(address, &[request]).await;
            assert!(response.ends_with(expected), "{request:?} got {response:?}");
            assert!(start_time.elapsed() >= STALL_TIMEOUT, "{request:?} was closed early");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_body_that_never_stalls_is_served() {
        let parts = [HEAD, "\r\na", "b", "c", "d"];
        assert!(send_parts(start_server().await, &parts).await.ends_with("abcd"));
    }

    #[tokio::test(start_paused = true)]
    async fn head_above_the_limit_is_refused() {
        let address = start_server().await;
        for (padding_bytes, expected_status) in [(32_000, "200"), (32_768, "431"), (45_000, "431")]
        {
            let request = format!("{HEAD}X-Padding: {}\r\n\r\nabcd", "a".repeat(padding_bytes));
            let mut socket = TcpStream::connect(address).await.unwrap();
            socket.write_all(request.as_bytes()).await.unwrap();
            let mut status_line = [0; 12];
            socket.read_exact(&mut status_line).await.unwrap();
            assert_eq!(&status_line[9..], expected_status.as_bytes(), "{padding_bytes} bytes");
        }
    }
}
