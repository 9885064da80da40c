//! What the measurements share: TLS ends, and a minimal `h2` server and client.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sodalis_base::rpc::{Access, Rpc};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{TlsAcceptor, TlsConnector, rustls};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

pub const TIMEOUT: Duration = Duration::from_secs(10);

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

#[derive(serde::Serialize, serde::Deserialize)]
pub struct Discard;

impl Rpc for Discard {
    const METHOD: &'static str = "experiment.discard.v1";
    const ACCESS: Access = Access::Consortium;
    type Response = ();
}

pub fn run_on_this_thread(work: impl Future<Output = ()>) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work);
}

pub fn get_cpu_time() -> Duration {
    nix::time::ClockId::CLOCK_PROCESS_CPUTIME_ID.now().unwrap().into()
}

pub fn create_tls_ends() -> (TlsConnector, TlsAcceptor) {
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

pub fn zero_buffer(mut buffer: Vec<u8>) {
    buffer.fill(0);
    std::hint::black_box(&buffer);
}

pub async fn serve_h2(stream: Box<dyn Stream>) {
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

pub async fn call_h2(sender: h2::client::SendRequest<Bytes>, payload: Bytes) {
    let request = http::Request::post("https://localhost/experiment.discard.v1")
        .header("content-length", payload.len())
        .header("timeout-ms", 10_000);
    let mut sender = sender.ready().await.unwrap();
    let (response, mut body) = sender.send_request(request.body(()).unwrap(), false).unwrap();
    body.send_data(payload, true).unwrap();
    response.await.unwrap().into_body().data().await.unwrap().unwrap();
}
