//! Measures the CPU time of a call over plain TCP, bare TLS, `h2` and the product's multiplexer.
//!
//! Client and server each have one thread, and talk over loopback. Every server receives a request
//! into one buffer, zeroes it as the product does, and sends a short response.

use std::sync::mpsc;

use bytes::{BufMut, Bytes};
use futures::future::join_all;
use sodalis_base::{GroupId, Party};
use sodalis_net::certificates::{create_authority, issue_certificate};
use sodalis_net::tls::{Credentials, ServerLimits, TlsTransport, TrustStore};
use sodalis_net::{Client, Peer, Router};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use transport_experiment::*;

/// The bytes of a request, the number of calls, and how many of them run at once.
const WORKLOADS: [(usize, usize, usize); 4] =
    [(200, 40_000, 1), (200, 160_000, 16), (200_000, 5_000, 1), (2_000_000, 500, 1)];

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
