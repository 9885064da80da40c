//! Many gateways connect all lanes to one node at once, and then upload 400 MB to it. Meanwhile
//! another node of its group times control calls. Each of the three roles has its own thread.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use sodalis_base::rpc::{Access, Lane, Rpc};
use sodalis_base::{GroupId, Party};
use sodalis_net::certificates::{create_authority, issue_certificate};
use sodalis_net::tls::{Credentials, ServerLimits, TlsTransport, TrustStore};
use sodalis_net::{Peer, Request, Router, Transport, bind_listener, raise_descriptor_limit};
use tokio::runtime::{Builder, Runtime};

static IS_FINISHED: AtomicBool = AtomicBool::new(false);

#[derive(serde::Serialize, serde::Deserialize)]
struct Ping;

impl Rpc for Ping {
    const METHOD: &'static str = "experiment.ping.v1";
    const ACCESS: Access = Access::Consortium;
    type Response = ();
}

fn create_runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().unwrap()
}

fn read_resident_mib() -> usize {
    let fields = std::fs::read_to_string("/proc/self/statm").unwrap();
    fields.split(' ').nth(1).unwrap().parse::<usize>().unwrap() / 256
}

async fn send_ping(transport: &TlsTransport, peer: &Peer, lane: Lane, payload: Bytes) -> bool {
    let request = Request::encode_rpc(&Ping, vec![payload], Duration::from_secs(60));
    transport.send_request(peer, Request { lane, ..request }).await.is_ok()
}

fn main() {
    let [gateway_count, bulk_thread_count]: [usize; 2] =
        [1, 2].map(|index| std::env::args().nth(index).unwrap().parse().unwrap());
    raise_descriptor_limit().unwrap();
    let group = Party::Group(GroupId::A);
    let members =
        (0..gateway_count).map(|index| Party::Member(format!("m{index}").parse().unwrap()));
    let parties = [group.clone(), group.clone()].into_iter().chain(members);
    let authorities = Vec::from_iter(parties.map(|party| (party, create_authority().unwrap())));
    let trust = TrustStore::new(authorities.iter().map(|it| (it.0.clone(), &it.1.certificate_pem)))
        .unwrap();
    let transports = Vec::from_iter(authorities.iter().map(|(_, authority)| {
        let issued = issue_certificate(&authority.key_pem, &"process".parse().unwrap()).unwrap();
        let credentials = Credentials::from_pem(&issued.certificate_pem, &issued.key_pem).unwrap();
        TlsTransport::new(&credentials, trust.clone(), None).unwrap()
    }));
    let [server, other_node, gateways @ ..] = &*transports.leak() else { unreachable!() };

    let (server_runtime, mut router) = (create_runtime(), Router::new(group.clone()));
    router.add_route(&(), async |(), _, Ping| Ok(()));
    let listener =
        server_runtime.block_on(bind_listener("listen", ([127, 0, 0, 1], 0).into())).unwrap();
    let peer = &Peer { party: group, address: listener.local_addr().unwrap().to_string() };
    std::thread::spawn(move || {
        server_runtime.block_on(async {
            if bulk_thread_count > 0 {
                server.start_bulk_threads(bulk_thread_count).unwrap();
            }
            server.serve_router(listener, router, ServerLimits::default()).await
        })
    });

    let (runtime, start_time, start_mib) = (create_runtime(), Instant::now(), read_resident_mib());
    let connections = gateways.iter().flat_map(|gateway| {
        [Lane::Control, Lane::Bulk, Lane::LongPoll]
            .map(|lane| send_ping(gateway, peer, lane, Bytes::new()))
    });
    let success_count =
        runtime.block_on(join_all(connections)).into_iter().filter(|it| *it).count();
    let (duration, mib) = (start_time.elapsed(), read_resident_mib() - start_mib);
    print!("{success_count} connections in {duration:.2?} and {mib} MiB for both ends; ");

    std::thread::scope(|scope| {
        scope.spawn(|| {
            let (runtime, mut latencies) = (create_runtime(), Vec::new());
            while !IS_FINISHED.load(Ordering::Relaxed) {
                let start_time = Instant::now();
                assert!(runtime.block_on(send_ping(other_node, peer, Lane::Control, Bytes::new())));
                latencies.push(start_time.elapsed());
                std::thread::sleep(Duration::from_millis(2));
            }
            latencies.sort();
            let [median, maximum] =
                [latencies.len() / 2, latencies.len() - 1].map(|it| latencies[it]);
            println!("control calls: median {median:.2?}, maximum {maximum:.2?}");
        });
        let payload = Bytes::from(vec![7; 400_000_000 / gateway_count]);
        let uploads = gateways.iter().map(|it| send_ping(it, peer, Lane::Bulk, payload.clone()));
        runtime.block_on(join_all(uploads));
        IS_FINISHED.store(true, Ordering::Relaxed);
    });
}
