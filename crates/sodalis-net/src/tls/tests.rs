//! Real clients and servers on loopback.

mod cancellation;
mod clock_steps;
mod tunnels;

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use sodalis_base::rpc::{Access, Lane, Rpc};
use sodalis_base::trust::TrustSet;
use sodalis_base::{GroupId, Party};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::frame::{FrameHeader, FrameKind};
use super::*;
use crate::Client;
use crate::certificates::{CertificateAndKey, create_authority, issue_certificate};
use crate::paths::Route;
use crate::testing::Echo;

const TIMEOUT: Duration = Duration::from_secs(30);
const SERVER: Party = Party::Group(GroupId::A);
const FORWARDER: Party = Party::Group(GroupId::B);

/// Returns once the test adds a permit to `Fixture::releases`.
#[derive(Serialize, Deserialize)]
struct Block;

impl Rpc for Block {
    const METHOD: &'static str = "test.block.v1";
    const ACCESS: Access = Access::Members;
    type Response = ();
}

/// Like [`Block`], but on the bulk lane, and without yielding its thread.
#[derive(Serialize, Deserialize)]
struct OccupyThread;

impl Rpc for OccupyThread {
    const METHOD: &'static str = "test.occupy_thread.v1";
    const ACCESS: Access = Access::Members;
    const LANE: Lane = Lane::Bulk;
    type Response = ();
}

/// [`OccupyThread`] on the control lane.
#[derive(Serialize, Deserialize)]
struct OccupyControlThread;

impl Rpc for OccupyControlThread {
    const METHOD: &'static str = OccupyThread::METHOD;
    const ACCESS: Access = OccupyThread::ACCESS;
    type Response = ();
}

/// Adds a permit when a handler returns or is dropped.
struct ExitSignal(Arc<Semaphore>);

impl Drop for ExitSignal {
    fn drop(&mut self) {
        self.0.add_permits(1);
    }
}

fn get_member(index: usize) -> Party {
    Party::Member(format!("m{index}").parse().unwrap())
}

fn issue_credentials(authority: &CertificateAndKey) -> Credentials {
    let issued = issue_certificate(&authority.key_pem, &"process".parse().unwrap()).unwrap();
    Credentials::from_pem(&issued.certificate_pem, &issued.key_pem).unwrap()
}

/// A server of group A, in a consortium of two members.
struct Fixture {
    authorities: BTreeMap<Party, CertificateAndKey>,
    consortium: watch::Sender<Arc<TrustSet>>,
    peer: Peer,
    arrivals: Arc<Semaphore>,
    releases: Arc<Semaphore>,
    exits: Arc<Semaphore>,
    server: Option<JoinHandle<Infallible>>,
}

impl Fixture {
    async fn start_servers(change_limits: impl FnOnce(&mut ServerLimits)) -> Self {
        let parties = [SERVER, FORWARDER, get_member(0), get_member(1)];
        let authorities = BTreeMap::from(parties.map(|party| (party, create_authority().unwrap())));
        let pems = authorities.iter().map(|(id, pair)| (id.clone(), pair.certificate_pem.clone()));
        let trusted = TrustSet { authorities: pems.collect(), ..TrustSet::default() };
        let mut fixture = Self {
            authorities,
            consortium: watch::Sender::new(Arc::new(trusted)),
            peer: Peer { party: SERVER, address: "127.0.0.1:0".to_owned() },
            arrivals: Arc::new(Semaphore::new(0)),
            releases: Arc::new(Semaphore::new(0)),
            exits: Arc::new(Semaphore::new(0)),
            server: None,
        };
        let mut limits = ServerLimits::default();
        change_limits(&mut limits);
        fixture.start_server(limits).await;
        fixture
    }

    async fn start_server(&mut self, limits: ServerLimits) {
        let mut router = Router::new(SERVER);
        router.add_route_with_attachments(&(), async |(), caller: Caller, Echo, attachments| {
            Ok(((caller.party, caller.name.to_string()), attachments))
        });
        let semaphores = (self.arrivals.clone(), self.releases.clone(), self.exits.clone());
        router.add_route(&semaphores, |(arrivals, releases, _), _, OccupyThread| async move {
            arrivals.add_permits(1);
            futures::executor::block_on(releases.acquire()).unwrap().forget();
            Ok(())
        });
        router.add_route(&semaphores, |(arrivals, releases, exits), _, Block| async move {
            let _exit_signal = ExitSignal(exits);
            arrivals.add_permits(1);
            releases.acquire().await.unwrap().forget();
            Ok(())
        });
        let listener = TcpListener::bind(&self.peer.address).await.unwrap();
        self.peer.address = listener.local_addr().unwrap().to_string();
        let trust = TrustStore::follow_consortium(self.consortium.subscribe());
        let server =
            TlsTransport::new(&issue_credentials(&self.authorities[&SERVER]), trust, None).unwrap();
        server.start_bulk_threads(1).unwrap();
        self.server = Some(tokio::spawn(server.serve_router(listener, router, limits)));
    }

    /// Returns a transport of `party` that trusts all of `self.authorities`.
    fn create_transport(&self, party: &Party) -> Arc<TlsTransport> {
        let pems = self.authorities.iter().map(|(id, pair)| (id.clone(), &pair.certificate_pem));
        let trust = TrustStore::new(pems).unwrap();
        TlsTransport::new(&issue_credentials(&self.authorities[party]), trust, None).unwrap()
    }

    fn create_client(&self, member_index: usize) -> Client {
        Client::new(self.create_transport(&get_member(member_index)))
    }

    async fn open_raw_connection(&self) -> Box<dyn endpoint::Stream> {
        let (transport, route) =
            (self.create_transport(&get_member(0)), Route::create_direct(&self.peer));
        transport.endpoint.connect_on_route(&route, Lane::Control).await.unwrap().stream
    }

    async fn call_echo(&self, client: &Client, length: usize) -> Result<(), CallError> {
        let attachments = vec![vec![0; length].into()];
        client.call_with_attachments(&self.peer, &Echo, attachments, TIMEOUT).await.map(drop)
    }

    /// Returns once the server is running the call.
    async fn start_blocked_call(
        &self,
        client: &Client,
        length: usize,
    ) -> JoinHandle<Result<(), CallError>> {
        let (client, peer) = (client.clone(), self.peer.clone());
        let call = tokio::spawn(async move {
            let attachments = vec![vec![0; length].into()];
            client.call_with_attachments(&peer, &Block, attachments, TIMEOUT).await.map(drop)
        });
        timeout(TIMEOUT, self.arrivals.acquire()).await.unwrap().unwrap().forget();
        call
    }
}

#[track_caller]
fn assert_error_contains<T>(result: Result<T, impl std::fmt::Display>, expected: &str) {
    let text = format!("{:#}", result.err().expect("expected an error"));
    assert!(text.contains(expected), "expected {expected:?} in {text:?}");
}

#[tokio::test]
async fn concurrent_calls_keep_their_attachments_and_caller() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let transport = fixture.create_transport(&get_member(1));
    let (client, peer) = (&Client::new(transport.clone()), &fixture.peer);
    let length = frame::MAX_PAYLOAD_LENGTH;
    let shapes =
        [vec![], vec![0], vec![length], vec![1, 0, length - 1, 0], vec![3 << 20, 7, length]];
    join_all(shapes.iter().enumerate().map(|(call_index, lengths)| async move {
        let create_part = |&length| (0..length).map(|i| (i % 251 + call_index) as u8).collect();
        let attachments: Vec<Bytes> = lengths.iter().map(create_part).collect();
        let response =
            client.call_with_attachments(peer, &Echo, attachments.clone(), TIMEOUT).await;
        assert!(response.unwrap() == ((get_member(1), "process".to_owned()), attachments));
    }))
    .await;
    let metrics = &transport.endpoint.metrics;
    assert!(metrics.sent_bytes.get() > 3 << 20 && metrics.received_bytes.get() > 3 << 20);
}

#[tokio::test]
async fn client_refuses_a_server_of_another_party() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let peer = Peer { party: Party::Group(GroupId::B), ..fixture.peer.clone() };
    let result = fixture.create_client(0).call_rpc(&peer, &Echo, TIMEOUT).await;
    assert_error_contains(result, "belongs to group a, expected group b");
}

#[tokio::test]
async fn certificates_of_unknown_authorities_are_refused_by_both_ends() {
    let mut fixture = Fixture::start_servers(|_| {}).await;
    fixture.authorities.insert(get_member(0), create_authority().unwrap());
    let result = fixture.call_echo(&fixture.create_client(0), 0).await;
    assert!(matches!(result, Err(CallError::Connection(_))), "{result:?}");

    fixture.authorities.insert(SERVER, create_authority().unwrap());
    assert_error_contains(fixture.call_echo(&fixture.create_client(1), 0).await, "UnknownIssuer");
}

#[tokio::test]
async fn server_of_a_member_completes_only_its_own_handshakes() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let server = fixture.create_transport(&get_member(0));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peer = Peer { party: get_member(0), address: listener.local_addr().unwrap().to_string() };
    let route = Route::create_direct(&peer);
    for party in [get_member(0), get_member(1), SERVER] {
        let client = fixture.create_transport(&party);
        let accept = async { server.endpoint.accept_client(listener.accept().await?.0).await };
        let (accepted, _) =
            tokio::join!(accept, client.endpoint.connect_on_route(&route, Lane::Control));
        if party == peer.party {
            assert_eq!(accepted.unwrap().0.remote.party, party);
        } else {
            assert_error_contains(accepted, "OtherParty");
        }
    }
}

#[tokio::test]
async fn method_is_refused_to_a_party_without_access() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let client = Client::new(fixture.create_transport(&SERVER));
    assert_error_contains(client.call_rpc(&fixture.peer, &Block, TIMEOUT).await, "not authorized");
}

#[tokio::test]
async fn removing_a_member_closes_its_connections_only() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let clients = [0, 1].map(|index| fixture.create_client(index));
    let removed_call = fixture.start_blocked_call(&clients[0], 0).await;
    let remaining_call = fixture.start_blocked_call(&clients[1], 0).await;

    fixture.consortium.send_modify(|consortium| {
        Arc::make_mut(consortium).authorities.retain(|(party, _)| *party != get_member(0));
    });
    assert_error_contains(removed_call.await.unwrap(), "connection failed");
    assert_error_contains(fixture.call_echo(&clients[0], 0).await, "connection failed");
    fixture.releases.add_permits(2);
    remaining_call.await.unwrap().unwrap();
}

#[tokio::test]
async fn oversized_request_is_refused_and_the_connection_stays_usable() {
    let fixture = Fixture::start_servers(|limits| limits.member.max_request_bytes = 100_000).await;
    let client = fixture.create_client(0);
    let pending_call = fixture.start_blocked_call(&client, 0).await;
    assert_error_contains(fixture.call_echo(&client, 100_001).await, "limit of 100000");
    fixture.call_echo(&client, 100_000).await.unwrap();
    fixture.releases.add_permits(1);
    pending_call.await.unwrap().unwrap();
}

#[tokio::test]
async fn in_flight_limits_span_the_connections_of_one_party_only() {
    let fixture = Fixture::start_servers(|limits| {
        limits.member.max_in_flight_requests = 2;
        limits.member.max_in_flight_bytes = 1000;
    })
    .await;
    let [first, second, other_member] = [0, 0, 1].map(|index| fixture.create_client(index));
    let large_call = fixture.start_blocked_call(&first, 900).await;
    assert_error_contains(fixture.call_echo(&second, 200).await, "bytes in flight");
    let small_call = fixture.start_blocked_call(&fixture.create_client(0), 0).await;
    assert_error_contains(fixture.call_echo(&second, 0).await, "requests in flight");
    fixture.call_echo(&other_member, 900).await.unwrap();

    fixture.releases.add_permits(2);
    assert!(join_all([large_call, small_call]).await.iter().all(|call| matches!(call, Ok(Ok(())))));
    fixture.call_echo(&second, 900).await.unwrap();
}

#[tokio::test]
async fn connection_limit_applies_per_party() {
    let fixture = Fixture::start_servers(|limits| limits.member.max_connections = 1).await;
    let [first, second, other_member] = [0, 0, 1].map(|index| fixture.create_client(index));
    fixture.call_echo(&first, 0).await.unwrap();
    assert_error_contains(fixture.call_echo(&second, 0).await, "connection failed");
    fixture.call_echo(&other_member, 0).await.unwrap();
}

#[tokio::test]
async fn idle_unauthenticated_connections_do_not_block_a_member() {
    let fixture = Fixture::start_servers(|limits| limits.max_handshakes = 4).await;
    let mut sockets = Vec::new();
    for _ in 0..20 {
        sockets.push(TcpStream::connect(&fixture.peer.address).await.unwrap());
    }
    fixture.call_echo(&fixture.create_client(0), 0).await.unwrap();
    assert_eq!(sockets[0].read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn malformed_frames_close_only_their_connection() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let encode_frame = |kind, length, payload: &[u8]| {
        let mut bytes = Vec::new();
        FrameHeader { kind, call_id: 1, length }.encode_into(&mut bytes);
        [&bytes, payload].concat()
    };
    let subject = frame::RequestSubject { method: Echo::METHOD.into(), timeout_ms: 1000 };
    let head = frame::Head { subject, part_lengths: vec![0, 2] };
    let head = sodalis_base::rpc::encode_value(&head);
    let head = encode_frame(FrameKind::Head, head.len(), &head);
    let inputs = [
        vec![0xff; frame::HEADER_LENGTH],
        encode_frame(FrameKind::Data, u32::MAX as usize, &[]),
        encode_frame(FrameKind::Head, 2, &[0xff; 2]),
        [head.clone(), encode_frame(FrameKind::Data, 3, &[0; 3])].concat(),
        head.repeat(2),
    ];
    for input in inputs {
        let mut stream = fixture.open_raw_connection().await;
        stream.write_all(&input).await.unwrap();
        // Shorter than the server's timeout for an incomplete frame.
        let read = timeout(Duration::from_secs(15), stream.read_to_end(&mut Vec::new())).await;
        assert!(read.unwrap().is_err(), "{input:?}");
    }
    fixture.call_echo(&fixture.create_client(0), 0).await.unwrap();
}

#[tokio::test]
async fn client_reconnects_after_a_server_restart() {
    let mut fixture = Fixture::start_servers(|_| {}).await;
    let client = fixture.create_client(0);
    let call = fixture.start_blocked_call(&client, 0).await;
    fixture.server.take().unwrap().abort();
    let find_establishment = |error| match error {
        Some(CallError::Connection(failure)) => Some(failure.was_established),
        _ => None,
    };
    assert_eq!(find_establishment(call.await.unwrap().err()), Some(true));
    assert_eq!(find_establishment(fixture.call_echo(&client, 0).await.err()), Some(false));
    fixture.start_server(ServerLimits::default()).await;
    fixture.call_echo(&client, 0).await.unwrap();
}

#[tokio::test]
async fn silent_server_is_detected_and_a_slow_handler_is_not() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let client = fixture.create_client(0);
    let slow_call = fixture.start_blocked_call(&client, 0).await;

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peer = Peer { party: SERVER, address: listener.local_addr().unwrap().to_string() };
    let server = fixture.create_transport(&SERVER);
    let accept = async { server.endpoint.accept_client(listener.accept().await?.0).await };
    let (_connection, result) = tokio::join!(accept, client.call_rpc(&peer, &Echo, TIMEOUT));
    assert_error_contains(result, "no answer to heartbeats");

    fixture.releases.add_permits(1);
    slow_call.await.unwrap().unwrap();
}

#[tokio::test]
async fn silent_server_is_detected_after_an_abandoned_long_poll() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let transport = fixture.create_transport(&get_member(0));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peer = Peer { party: SERVER, address: listener.local_addr().unwrap().to_string() };
    let server = fixture.create_transport(&SERVER);
    let request =
        Request { lane: Lane::LongPoll, ..Request::encode_rpc(&Echo, Vec::new(), TIMEOUT) };
    let poll = || transport.send_request(&peer, request.clone());

    let _connection = tokio::select! {
        _ = poll() => panic!("the long poll ended without a response"),
        connection = async {
            let socket = listener.accept().await.unwrap().0;
            let mut connection = server.endpoint.accept_client(socket).await.unwrap().0;
            connection.stream.read_u8().await.unwrap();
            connection
        } => connection,
    };
    assert_error_contains(timeout(TIMEOUT, poll()).await.unwrap(), "no answer to heartbeats");
}

#[test]
fn key_files_must_be_private_and_match() {
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name: &str, text: &str, mode| {
        fs::write(directory.path().join(name), text).unwrap();
        fs::set_permissions(directory.path().join(name), Permissions::from_mode(mode)).unwrap();
    };
    let authority = create_authority().unwrap();
    let issued = issue_certificate(&authority.key_pem, &"a1".parse().unwrap()).unwrap();
    write_file("tls.pem", &issued.certificate_pem, 0o644);
    write_file("tls.key", &issued.key_pem, 0o640);
    assert_error_contains(Credentials::load_directory(directory.path()), "mode 640");
    write_file("tls.key", &authority.key_pem, 0o600);
    assert_error_contains(Credentials::load_directory(directory.path()), "does not belong");
    write_file("tls.key", &issued.key_pem, 0o600);
    Credentials::load_directory(directory.path()).unwrap();
    for (mode, is_accepted) in [(0o440, true), (0o444, false), (0o460, false)] {
        fs::set_permissions(directory.path().join("tls.key"), Permissions::from_mode(mode))
            .unwrap();
        assert_eq!(Credentials::load_directory(directory.path()).is_ok(), is_accepted, "{mode:o}");
    }
}

#[tokio::test]
async fn links_to_one_party_are_bounded_without_affecting_other_parties() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let transport = fixture.create_transport(&get_member(0));
    let (links, route) = (&transport.links, Route::create_direct(&fixture.peer));
    let kept_link = links.get_link(&route, Lane::Control);
    for index in 0..2 * links::MAX_LINKS_PER_PARTY {
        // An address without a port opens no socket.
        let peer = Peer { party: Party::Group(GroupId::B), address: format!("node{index}") };
        links.get_link(&Route::create_direct(&peer), Lane::Control);
    }
    assert_eq!(links.links.lock().len(), 1 + links::MAX_LINKS_PER_PARTY);
    assert!(Arc::ptr_eq(&links.get_link(&route, Lane::Control), &kept_link));
}

#[tokio::test]
async fn peer_with_the_previous_wire_protocol_is_refused_with_the_cause() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let endpoint = fixture.create_transport(&SERVER).endpoint.clone();
    let (mut old_client, mut old_server) = verifier::create_configs(
        credentials::CurrentCredentials::new(&issue_credentials(&fixture.authorities[&SERVER])),
        &SERVER,
        &endpoint.trust,
    );
    old_client.alpn_protocols = vec![b"sodalis/1".to_vec()];
    old_server.alpn_protocols = old_client.alpn_protocols.clone();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();

    let route = Route::create_direct(&Peer { party: SERVER, address: address.to_string() });
    let accept =
        async { TlsAcceptor::from(Arc::new(old_server)).accept(listener.accept().await?.0).await };
    let (result, _) = tokio::join!(endpoint.connect_on_route(&route, Lane::Control), accept);
    assert_error_contains(result, "shares no protocol version");

    let socket = TcpStream::connect(address).await.unwrap();
    let connect = TlsConnector::from(Arc::new(old_client)).connect(address.ip().into(), socket);
    let (result, _) =
        tokio::join!(endpoint.accept_client(listener.accept().await.unwrap().0), connect);
    assert_error_contains(result, "shares no protocol version");
}

#[tokio::test]
async fn connection_that_was_abandoned_in_the_backlog_gets_no_handshake() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peer = Peer { party: SERVER, address: listener.local_addr().unwrap().to_string() };
    let client = Client::new(fixture.create_transport(&get_member(0)));
    client.prepare_connection(&peer, Lane::Control);
    let mut recorder = listener.accept().await.unwrap().0;
    let mut client_hello = vec![0; 5];
    recorder.read_exact(&mut client_hello).await.unwrap();
    client_hello.resize(5 + usize::from(u16::from_be_bytes([client_hello[3], client_hello[4]])), 0);
    recorder.read_exact(&mut client_hello[5..]).await.unwrap();

    for is_abandoned in [false, true] {
        // The server shares this thread, so it accepts the connection only after these calls.
        let mut socket = std::net::TcpStream::connect(&fixture.peer.address).unwrap();
        std::io::Write::write_all(&mut socket, &client_hello).unwrap();
        if is_abandoned {
            socket.shutdown(std::net::Shutdown::Write).unwrap();
        }
        socket.set_nonblocking(true).unwrap();
        let first_byte = TcpStream::from_std(socket).unwrap().read_u8().await;
        assert_eq!(first_byte.is_err(), is_abandoned, "{first_byte:?}");
    }
}
