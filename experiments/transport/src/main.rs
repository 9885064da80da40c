//! Measures the CPU time of a call over plain TCP, bare TLS, `h2` and the product's multiplexer.
//!
//! Client and server each have one thread, and talk over loopback. Every server receives a request
//! into one buffer, zeroes it as the product does, and sends a short response.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use futures::future::join_all;
use sodalis_base::rpc::{Access, Rpc};
use sodalis_base::{GroupId, Party};
use sodalis_net::certificates::{create_authority, issue_certificate};
use sodalis_net::tls::{Credentials, ServerLimits, TlsTransport, TrustStore};
use sodalis_net::{Client, Peer, Router};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, rustls};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TIMEOUT: Duration = Duration::from_secs(10);
/// The bytes of a request, the number of calls, and how many of them run at once.
const WORKLOADS: [(usize, usize, usize); 4] =
    [(200, 40_000, 1), (200, 160_000, 16), (200_000, 5_000, 1), (2_000_000, 500, 1)];

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

#[derive(serde::Serialize, serde::Deserialize)]
struct Discard;

impl Rpc for Discard {
    const METHOD: &'static str = "experiment.discard.v1";
    const ACCESS: Access = Access::Consortium;
    type Response = ();
}

fn run_on_this_thread(work: impl Future<Output = ()>) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work);
}

fn get_cpu_time() -> Duration {
    nix::time::ClockId::CLOCK_PROCESS_CPUTIME_ID.now().unwrap().into()
}

fn create_tls_ends() -> (TlsConnector, TlsAcceptor) {
    let issued = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(issued.cert.der().clone()).unwrap();
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider.cipher_suites =
        vec![rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
    let client = rustls::ClientConfig::builder_with_provider(provider.clone().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots);
    let key = issued.signing_key.serialize_der().try_into().unwrap();
    let server = rustls::ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![issued.cert.der().clone()], key);
    (Arc::new(client.with_no_client_auth()).into(), Arc::new(server.unwrap()).into())
}

fn zero_buffer(mut buffer: Vec<u8>) {
    buffer.fill(0);
    std::hint::black_box(&buffer);
}

async fn serve_length_prefixed(mut stream: Box<dyn Stream>) {
    while let Ok(length) = stream.read_u32().await {
        let mut buffer = Vec::with_capacity(length as usize).limit(length as usize - 4);
        while buffer.has_remaining_mut() {
            stream.read_buf(&mut buffer).await.unwrap();
        }
        zero_buffer(buffer.into_inner());
        stream.write_u8(0).await.unwrap();
        stream.flush().await.unwrap();
    }
}

async fn serve_h2(stream: Box<dyn Stream>) {
    let mut builder = h2::server::Builder::new();
    builder.initial_window_size(16 << 20).initial_connection_window_size(64 << 20);
    let mut connection =
        builder.max_frame_size(64 << 10).handshake::<_, Bytes>(stream).await.unwrap();
    while let Some(Ok((request, mut responder))) = connection.accept().await {
        tokio::spawn(async move {
            let length = request.headers()["content-length"].to_str().unwrap().parse().unwrap();
            let (mut body, mut buffer) = (request.into_body(), Vec::with_capacity(length));
            while let Some(Ok(chunk)) = body.data().await {
                buffer.extend_from_slice(&chunk);
                body.flow_control().release_capacity(chunk.len()).unwrap();
            }
            zero_buffer(buffer);
            let mut response = responder.send_response(http::Response::new(()), false).unwrap();
            response.send_data(Bytes::from_static(&[0]), true).unwrap();
        });
    }
}

async fn call_h2(sender: h2::client::SendRequest<Bytes>, payload: Bytes) {
    let request = http::Request::post("https://localhost/experiment.discard.v1")
        .header("content-length", payload.len())
        .header("timeout-ms", 10_000);
    let mut sender = sender.ready().await.unwrap();
    let (response, mut body) = sender.send_request(request.body(()).unwrap(), false).unwrap();
    body.send_data(payload, true).unwrap();
    response.await.unwrap().into_body().data().await.unwrap().unwrap();
}

async fn measure_calls(mode: &str, call: impl AsyncFn(Bytes)) {
    print!("{mode:8}");
    for (length, call_count, concurrency) in WORKLOADS {
        let mut payload = vec![7; length];
        payload[..4].copy_from_slice(&(length as u32).to_be_bytes());
        let (payload, start_time) = (Bytes::from(payload), get_cpu_time());
        join_all((0..concurrency).map(async |_| {
            for _ in 0..call_count / concurrency {
                call(payload.clone()).await;
            }
        }))
        .await;
        let micros = (get_cpu_time() - start_time).as_secs_f64() * 1e6 / call_count as f64;
        print!(" | {length} B x {concurrency}: {micros:7.1} us");
    }
    println!();
}

fn main() {
    let mode: &str = std::env::args().nth(1).expect("expected tcp, tls, h2 or product").leak();
    let (connector, acceptor) = create_tls_ends();
    let (party, authority) = (Party::Group(GroupId::A), create_authority().unwrap());
    let [client_transport, server_transport] = ["a1", "a2"].map(|name| {
        let issued = issue_certificate(&authority.key_pem, &name.parse().unwrap()).unwrap();
        let credentials = Credentials::from_pem(&issued.certificate_pem, &issued.key_pem).unwrap();
        let trust = TrustStore::new([(party.clone(), &authority.certificate_pem)]).unwrap();
        TlsTransport::new(&credentials, trust, None).unwrap()
    });
    let mut router = Router::new(party.clone());
    router.add_route(&(), async |(), _, Discard| Ok(()));

    let (address_sender, address) = mpsc::channel();
    let server = async move {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        address_sender.send(listener.local_addr().unwrap()).unwrap();
        if mode == "product" {
            match server_transport.serve_router(listener, router, ServerLimits::default()).await {}
        }
        let socket = listener.accept().await.unwrap().0;
        socket.set_nodelay(true).unwrap();
        let socket = BufReader::with_capacity(64 << 10, socket);
        if mode == "tcp" {
            return serve_length_prefixed(Box::new(socket)).await;
        }
        let stream = Box::new(acceptor.accept(socket).await.unwrap());
        if mode == "h2" { serve_h2(stream).await } else { serve_length_prefixed(stream).await }
    };
    std::thread::spawn(|| run_on_this_thread(server));

    let address = address.recv().unwrap();
    run_on_this_thread(async {
        if mode == "product" {
            let (client, peer) =
                (Client::new(client_transport), Peer { party, address: address.to_string() });
            return measure_calls(mode, async |payload| {
                client
                    .call_with_attachments(&peer, &Discard, vec![payload], TIMEOUT)
                    .await
                    .unwrap();
            })
            .await;
        }
        let socket = TcpStream::connect(address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let mut stream: Box<dyn Stream> = Box::new(BufReader::with_capacity(64 << 10, socket));
        if mode != "tcp" {
            let mut tls = connector.connect("localhost".try_into().unwrap(), stream).await.unwrap();
            tls.get_mut().1.set_buffer_limit(Some(256 << 10));
            stream = Box::new(tls);
        }
        if mode == "h2" {
            let (sender, connection) = h2::client::handshake(stream).await.unwrap();
            tokio::spawn(connection);
            return measure_calls(mode, async |payload| {
                tokio::time::timeout(TIMEOUT, call_h2(sender.clone(), payload)).await.unwrap();
            })
            .await;
        }
        let stream = tokio::sync::Mutex::new(stream);
        measure_calls(mode, async |payload| {
            let mut stream = stream.lock().await;
            stream.write_all(&payload).await.unwrap();
            stream.flush().await.unwrap();
            stream.read_u8().await.unwrap();
        })
        .await;
    });
}
