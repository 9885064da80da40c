//! A node of group B forwards to the fixture's server. The simulation tests the choice of a path.

use std::sync::atomic::{AtomicUsize, Ordering};

use prometheus_client::metrics::counter::Counter;
use tokio::io::{AsyncRead, AsyncWrite};

use super::*;
use crate::paths::{Links, NodeAddress, PROBE_PADDING_LENGTH};
use crate::timeouts::{MIN_RETRY_DELAY, PATH_SILENCE_TIMEOUT, PROBE_PADDING_INTERVAL};
use crate::tls::call_table::CallTable;
use crate::tls::writer::write_messages;

const SECRET: &[u8] = b"the third component of a share";

fn register_node(transport: &TlsTransport, peer: &Peer) {
    let Party::Group(group) = peer.party else { unreachable!() };
    let node = NodeAddress { address: peer.address.clone(), is_forwarder: true };
    transport.paths.set_group_nodes(group, [node]);
}

async fn bind_peer(party: Party) -> (TcpListener, Peer) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, Peer { party, address })
}

async fn start_forwarder(fixture: &Fixture, limits: ServerLimits) -> (Arc<TlsTransport>, Peer) {
    let (transport, (listener, peer)) =
        (fixture.create_transport(&FORWARDER), bind_peer(FORWARDER).await);
    tokio::spawn(transport.serve_router(listener, Router::new(FORWARDER), limits));
    (transport, peer)
}

/// Returns another address of `target`, and every byte that is sent to it.
async fn start_recorder(target: Peer) -> (Peer, Arc<Mutex<Vec<u8>>>) {
    let ((listener, peer), record) = (bind_peer(SERVER).await, Arc::new(Mutex::new(Vec::new())));
    let shared_record = record.clone();
    tokio::spawn(async move {
        loop {
            let (incoming, record) = (listener.accept().await.unwrap().0, record.clone());
            let append = move |bytes: &[u8]| record.lock().extend_from_slice(bytes);
            let mut incoming = tokio_util::io::InspectReader::new(incoming, append);
            let mut outgoing = TcpStream::connect(&target.address).await.unwrap();
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut incoming, &mut outgoing).await
            });
        }
    });
    (peer, shared_record)
}

fn create_tunnel(peer: &Peer, forwarder: &Peer) -> Route {
    Route::create_direct(forwarder).extend_to(peer)
}

#[tokio::test]
async fn tunnel_replaces_a_failed_path_and_its_forwarder_sees_only_ciphertext() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let (target, record) = start_recorder(fixture.peer.clone()).await;
    let (forwarder, forwarder_peer) = start_forwarder(&fixture, ServerLimits::default()).await;
    register_node(&forwarder, &target);
    // Without a network for group A, this client cannot connect to it.
    let networks = [(GroupId::A, Vec::new())].into();
    let trusted = TrustSet { networks, ..TrustSet::clone(&fixture.consortium.borrow()) };
    let trust = TrustStore::follow_consortium(watch::channel(Arc::new(trusted)).1);
    let credentials = issue_credentials(&fixture.authorities[&get_member(0)]);
    let transport = TlsTransport::new(&credentials, trust, None).unwrap();
    register_node(&transport, &target);
    register_node(&transport, &forwarder_peer);

    let (client, attachments) = (Client::new(transport), vec![Bytes::from(SECRET.repeat(50_000))]);
    let answer = client.call_any(&[target], &Echo, attachments.clone(), TIMEOUT).await.unwrap();
    assert!(answer.response.0 == get_member(0) && answer.attachments == attachments);
    assert_eq!(client.list_degraded_paths()[0].forwarder, Some(forwarder_peer));
    assert!(forwarder.endpoint.metrics.forwarded_bytes.get() > attachments[0].len() as u64);
    assert!(record.lock().len() > attachments[0].len());
    assert!(!record.lock().windows(SECRET.len()).any(|window| window == SECRET));
}

#[tokio::test]
async fn tunnel_reaches_only_a_listed_address_that_authenticates_as_its_group() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let (target, record) = start_recorder(fixture.peer.clone()).await;
    let (forwarder, forwarder_peer) = start_forwarder(&fixture, ServerLimits::default()).await;
    let links = fixture.create_transport(&get_member(0)).links.clone();
    links.probe_route(&create_tunnel(&target, &forwarder_peer)).await.unwrap_err();
    assert!(record.lock().is_empty());

    // A faulty group C lists a server that is not its own.
    let foreign_target = Peer { party: Party::Group(GroupId::C), ..target.clone() };
    register_node(&forwarder, &foreign_target);
    links.probe_route(&create_tunnel(&foreign_target, &forwarder_peer)).await.unwrap_err();
    assert_eq!(forwarder.endpoint.metrics.forwarded_bytes.get(), 0);

    register_node(&forwarder, &target);
    links.probe_route(&create_tunnel(&target, &forwarder_peer)).await.unwrap();
}

#[tokio::test]
async fn tunnel_passes_three_forwarders_of_which_only_the_last_knows_its_target() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let (first, first_peer) = start_forwarder(&fixture, ServerLimits::default()).await;
    let (second, second_peer) = start_forwarder(&fixture, ServerLimits::default()).await;
    let (third, third_peer) = start_forwarder(&fixture, ServerLimits::default()).await;
    register_node(&first, &second_peer);
    register_node(&second, &third_peer);
    register_node(&third, &fixture.peer);
    let links = fixture.create_transport(&get_member(0)).links.clone();
    links.probe_route(&create_tunnel(&fixture.peer, &first_peer)).await.unwrap_err();
    let chain =
        create_tunnel(&second_peer, &first_peer).extend_to(&third_peer).extend_to(&fixture.peer);
    links.probe_route(&chain).await.unwrap();
    assert!([first, second, third].iter().all(|it| it.endpoint.metrics.forwarded_bytes.get() > 0));
}

#[tokio::test]
async fn forwarder_cannot_end_the_session_at_its_own_group() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let (impostor, impostor_peer) = start_forwarder(&fixture, ServerLimits::default()).await;
    let (listener, forwarder_peer) = bind_peer(FORWARDER).await;
    tokio::spawn(async move {
        let (mut connection, _) =
            impostor.endpoint.accept_client(listener.accept().await?.0).await?;
        let mut socket = TcpStream::connect(&impostor_peer.address).await?;
        tokio::io::copy_bidirectional(&mut connection.stream, &mut socket).await
    });
    let links = fixture.create_transport(&get_member(0)).links.clone();
    let result = links.probe_route(&create_tunnel(&fixture.peer, &forwarder_peer)).await;
    assert_error_contains(result, "belongs to group b, expected group a");
}

#[tokio::test]
async fn tunnels_have_a_quota_for_each_caller_apart_from_its_calls() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let mut limits = ServerLimits::default();
    limits.member.max_connections = 1;
    let (forwarder, forwarder_peer) = start_forwarder(&fixture, limits).await;
    register_node(&forwarder, &fixture.peer);
    let tunnel = create_tunnel(&fixture.peer, &forwarder_peer);
    let [first, second, other_member] =
        [0, 0, 1].map(|index| fixture.create_transport(&get_member(index)));
    first.links.probe_route(&tunnel).await.unwrap();
    second.links.probe_route(&tunnel).await.unwrap_err();
    second.links.probe_route(&Route::create_direct(&forwarder_peer)).await.unwrap();
    other_member.links.probe_route(&tunnel).await.unwrap();
}

#[tokio::test]
async fn members_share_one_limit_for_tunnels_and_additional_connections() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let limits = ServerLimits { max_shared_descriptors: 2, ..ServerLimits::default() };
    let (forwarder, forwarder_peer) = start_forwarder(&fixture, limits).await;
    register_node(&forwarder, &fixture.peer);
    let (tunnel, direct) =
        (create_tunnel(&fixture.peer, &forwarder_peer), Route::create_direct(&forwarder_peer));
    let first_member = fixture.create_transport(&get_member(0));
    first_member.links.probe_route(&tunnel).await.unwrap();

    let [additional, guaranteed @ ..] = [(); 5].map(|()| fixture.create_transport(&get_member(1)));
    additional.links.probe_route(&tunnel).await.unwrap_err();
    for transport in &guaranteed {
        transport.links.probe_route(&direct).await.unwrap();
    }
    additional.links.probe_route(&direct).await.unwrap_err();
    fixture.create_transport(&SERVER).links.probe_route(&tunnel).await.unwrap();

    additional.links.close_route(&direct);
    first_member.links.close_route(&tunnel);
    let wait_for_tunnel = async {
        while additional.links.probe_route(&tunnel).await.is_err() {
            tokio::time::sleep(MIN_RETRY_DELAY).await;
        }
    };
    timeout(TIMEOUT, wait_for_tunnel).await.expect("the closed tunnel has kept its descriptors");
}

#[tokio::test]
async fn responses_to_one_caller_leave_the_tunnel_quota_of_another() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let mut limits = ServerLimits::default();
    limits.infrastructure.max_frames_per_second = 6;
    let (forwarder, forwarder_peer) = start_forwarder(&fixture, limits).await;
    register_node(&forwarder, &fixture.peer);
    let tunnel = create_tunnel(&fixture.peer, &forwarder_peer);
    let faulty_transports = [(); 60].map(|()| fixture.create_transport(&get_member(0)));
    let probes = faulty_transports.iter().map(|transport| transport.links.probe_route(&tunnel));
    let results = futures::future::join_all(probes).await;
    assert!(results.iter().any(Result::is_err), "the first caller did not exceed the quota");
    fixture.create_transport(&get_member(1)).links.probe_route(&tunnel).await.unwrap();
}

/// Copies bytes until one read exceeds `max_length`. TCP delivers nothing after such a lost packet.
async fn copy_small_packets(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    max_length: &AtomicUsize,
) -> std::io::Result<()> {
    let mut buffer = Vec::with_capacity(1 << 16);
    while reader.read_buf(&mut buffer).await? > 0 {
        if buffer.len() > max_length.load(Ordering::Relaxed) {
            return std::future::pending().await;
        }
        writer.write_all(&buffer).await?;
        buffer.clear();
    }
    Ok(())
}

#[tokio::test]
async fn probe_fails_on_a_path_that_drops_large_packets_in_either_direction() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let check_direction = async |direction_index: usize| {
        let (listener, peer) = bind_peer(SERVER).await;
        let max_lengths = [usize::MAX; 2].map(AtomicUsize::new);
        let run_proxy = async {
            let mut incoming = listener.accept().await?.0;
            let mut outgoing = TcpStream::connect(&fixture.peer.address).await?;
            let ((from_client, to_client), (from_server, to_server)) =
                (incoming.split(), outgoing.split());
            tokio::try_join!(
                copy_small_packets(from_client, to_server, &max_lengths[0]),
                copy_small_packets(from_server, to_client, &max_lengths[1]),
            )
        };
        let probe_path = async {
            let transport = fixture.create_transport(&get_member(direction_index));
            let route = Route::create_direct(&peer);
            Client::new(transport.clone()).call_rpc(&peer, &Echo, TIMEOUT).await.unwrap();
            max_lengths[direction_index].store(1400, Ordering::Relaxed);
            let result = transport.links.probe_route(&route).await;
            assert_error_contains(result, "no answer to heartbeats");
        };
        tokio::select! {
            () = probe_path => {}
            Err(error) = run_proxy => panic!("the proxy failed: {error}"),
        }
    };
    join_all([0, 1].map(check_direction)).await;
}

#[tokio::test(start_paused = true)]
async fn slow_connection_carries_one_padded_probe_in_each_interval() {
    let calls = CallTable::new(Lane::Control);
    let sent_bytes = Counter::default();
    let is_probe_padded = async || {
        let previous_count = sent_bytes.get();
        timeout(PATH_SILENCE_TIMEOUT, calls.send_ping()).await.unwrap_err();
        sent_bytes.get() - previous_count > PROBE_PADDING_LENGTH as u64
    };
    let check_probes = async {
        assert!(is_probe_padded().await);
        assert!(!is_probe_padded().await, "the first probe is unanswered");
        calls.record_padded_pong();
        assert!(!is_probe_padded().await, "the first probe has stalled and passed");
        tokio::time::sleep(PROBE_PADDING_INTERVAL).await;
        assert!(is_probe_padded().await);
        calls.fail_calls(&CallError::Connection("reset".into()));
        assert!(is_probe_padded().await, "the connection is new");
        calls.fail_calls(&CallError::Connection("reset".into()));
        timeout(Duration::from_millis(1), calls.send_ping()).await.unwrap_err();
        calls.record_padded_pong();
        assert!(is_probe_padded().await, "the previous probe has passed without a stall");
    };
    tokio::select! {
        () = check_probes => {}
        result = write_messages(tokio::io::sink(), &calls.queue, None, &sent_bytes) => panic!("{result:?}"),
    }
}

/// Returns another address of `target`, whose path drops its packets of over `max_length` bytes.
async fn start_packet_filter(target: Peer, max_length: usize) -> Peer {
    let (listener, peer) = bind_peer(SERVER).await;
    tokio::spawn(async move {
        loop {
            let mut incoming = listener.accept().await.unwrap().0;
            let mut outgoing = TcpStream::connect(&target.address).await.unwrap();
            tokio::spawn(async move {
                let ((from_client, to_client), (from_server, to_server)) =
                    (incoming.split(), outgoing.split());
                let max_lengths = [usize::MAX, max_length].map(AtomicUsize::new);
                tokio::try_join!(
                    copy_small_packets(from_client, to_server, &max_lengths[0]),
                    copy_small_packets(from_server, to_client, &max_lengths[1]),
                )
            });
        }
    });
    peer
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn handshake_counts_as_a_busy_peer_only_if_the_path_carries_large_packets() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let links = fixture.create_transport(&get_member(0)).links.clone();
    let is_peer_busy = async |max_length: u32| {
        let (listener, peer) = bind_peer(SERVER).await;
        // In classic BPF: load the packet's length, compare it, and drop or keep the packet.
        let filter = [(0x80, 0, 0), (0x25, 1, max_length), (0x06, 0, 0), (0x06, 0, u32::MAX)]
            .map(|(code, skip_count, value)| socket2::SockFilter::new(code, 0, skip_count, value));
        socket2::SockRef::from(&listener).attach_filter(&filter).unwrap();
        let route = Route::create_direct(&peer);
        links.prepare_route(&route, Lane::Control);
        let _socket = listener.accept().await.unwrap();
        for _ in 0..2 {
            tokio::time::sleep(PATH_SILENCE_TIMEOUT).await;
        }
        links.is_in_handshake(&route)
    };
    assert_eq!(join_all([1400, u32::MAX].map(is_peer_busy)).await, [false, true]);
}

/// Known issue: the handshake of a peer without CPU time stalls in the same way.
#[tokio::test]
#[should_panic(expected = "the search for a tunnel waits for the handshake")]
async fn handshake_whose_large_answer_is_dropped_is_not_taken_for_a_busy_peer() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let route = Route::create_direct(&start_packet_filter(fixture.peer.clone(), 576).await);
    let links = fixture.create_transport(&get_member(0)).links.clone();
    links.prepare_route(&route, Lane::Control);
    while !links.is_in_handshake(&route) {
        tokio::time::sleep(MIN_RETRY_DELAY).await;
    }
    tokio::time::sleep(PATH_SILENCE_TIMEOUT).await;
    assert!(!links.is_in_handshake(&route), "the search for a tunnel waits for the handshake");
}

/// Known issue: a probe does not fill a jumbo frame.
#[tokio::test]
#[should_panic(expected = "a probe passes a path that drops jumbo frames")]
async fn probe_fails_on_a_path_that_drops_jumbo_frames() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let route = Route::create_direct(&start_packet_filter(fixture.peer.clone(), 8500).await);
    let result = fixture.create_transport(&get_member(0)).links.probe_route(&route).await;
    assert!(result.is_err(), "a probe passes a path that drops jumbo frames");
}
