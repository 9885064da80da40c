//! Measures what an epoch of 400 members costs one node, over `h2` and the product's multiplexer.
//!
//! Each member has its own connection. In each epoch it uploads the node's third of a sketch, and
//! then makes six small calls. The node has one thread, whose CPU time is reported.

use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use nix::time::ClockId;
use sodalis_base::rpc::Lane;
use sodalis_base::{GroupId, Party};
use sodalis_net::certificates::{create_authority, issue_certificate};
use sodalis_net::tls::{Credentials, ServerLimits, TlsTransport, TrustStore};
use sodalis_net::{Peer, Request, Router, Transport, bind_listener, raise_descriptor_limit};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use transport_experiment::*;

const MEMBER_COUNT: usize = 400;
const UPLOAD_LENGTH: usize = 900_000;
const SMALL_CALL_COUNT: usize = 6;
const EPOCH_COUNT: u32 = 10;

async fn measure_epochs(server: &tokio::runtime::Handle, call: impl AsyncFn(usize, Bytes)) {
    let read_server_time = async || {
        let time = server.spawn(async { ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap() });
        Duration::from(time.await.unwrap())
    };
    let upload = Bytes::from(vec![7; UPLOAD_LENGTH]);
    let run_epoch = || {
        join_all((0..MEMBER_COUNT).map(async |member| {
            call(member, upload.clone()).await;
            for _ in 0..SMALL_CALL_COUNT {
                call(member, upload.slice(..200)).await;
            }
        }))
    };
    run_epoch().await;
    let (start_time, start_total) = (read_server_time().await, get_cpu_time());
    for _ in 0..EPOCH_COUNT {
        run_epoch().await;
    }
    let node_time = (read_server_time().await - start_time) / EPOCH_COUNT;
    let total_time = (get_cpu_time() - start_total) / EPOCH_COUNT;
    println!("CPU time an epoch: node {node_time:.0?}, members {:.0?}", total_time - node_time);
}

fn main() {
    let is_h2 = std::env::args().nth(1).expect("expected h2 or product") == "h2";
    raise_descriptor_limit().unwrap();
    let group = Party::Group(GroupId::A);
    let members = (0..MEMBER_COUNT).map(|it| Party::Member(format!("m{it}").parse().unwrap()));
    let parties = std::iter::once(group.clone()).chain(members);
    let authorities = Vec::from_iter(parties.map(|party| (party, create_authority().unwrap())));
    let trust = TrustStore::new(authorities.iter().map(|it| (it.0.clone(), &it.1.certificate_pem)));
    let trust = trust.unwrap();
    let transports = Vec::from_iter(authorities.iter().map(|(_, authority)| {
        let issued = issue_certificate(&authority.key_pem, &"process".parse().unwrap()).unwrap();
        let credentials = Credentials::from_pem(&issued.certificate_pem, &issued.key_pem).unwrap();
        TlsTransport::new(&credentials, trust.clone(), None).unwrap()
    }));
    let [node, gateways @ ..] = &*transports.leak() else { unreachable!() };
    let (connector, acceptor) = create_tls_ends();
    let mut router = Router::new(group.clone());
    router.add_route(&(), async |(), _, Discard| Ok(()));

    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        run_on_this_thread(async {
            let listener = bind_listener("listen", ([127, 0, 0, 1], 0).into()).await.unwrap();
            sender
                .send((listener.local_addr().unwrap(), tokio::runtime::Handle::current()))
                .unwrap();
            if !is_h2 {
                match node.serve_router(listener, router, ServerLimits::default()).await {}
            }
            loop {
                let socket = listener.accept().await.unwrap().0;
                socket.set_nodelay(true).unwrap();
                let stream = acceptor.accept(BufReader::with_capacity(128 << 10, socket));
                tokio::spawn(async { serve_h2(Box::new(stream.await.unwrap())).await });
            }
        })
    });
    let (address, server) = receiver.recv().unwrap();
    run_on_this_thread(async {
        if !is_h2 {
            let peer = Peer { party: group, address: address.to_string() };
            let call = async |member: usize, payload| {
                let request = Request::encode_rpc(&Discard, vec![payload], TIMEOUT);
                let request = Request { lane: Lane::Bulk, ..request };
                gateways[member].send_request(&peer, request).await.unwrap();
            };
            return measure_epochs(&server, call).await;
        }
        let mut senders = Vec::new();
        for _ in 0..MEMBER_COUNT {
            let socket = TcpStream::connect(address).await.unwrap();
            socket.set_nodelay(true).unwrap();
            let mut tls = connector.connect("localhost".try_into().unwrap(), socket).await.unwrap();
            tls.get_mut().1.set_buffer_limit(Some(256 << 10));
            let (sender, connection) = h2::client::handshake(tls).await.unwrap();
            tokio::spawn(connection);
            senders.push(sender);
        }
        measure_epochs(&server, async |it, payload| call_h2(senders[it].clone(), payload).await)
            .await;
    });
}
