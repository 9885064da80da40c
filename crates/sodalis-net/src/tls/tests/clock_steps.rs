//! Verification after a step of the wall clock.

use futures::FutureExt;
use sodalis_host::get_unix_millis;

use super::*;
use crate::certificates::issue_with_validity;

/// Returns a member's transport, and a server's credentials that have expired by the wall clock.
async fn create_expired_credentials() -> (Arc<TlsTransport>, Credentials) {
    let fixture = Fixture::start_servers(|_| {}).await;
    let (key, name) = (&fixture.authorities[&SERVER].key_pem, "process".parse().unwrap());
    let issued = issue_with_validity(&[key], &name, Duration::ZERO).unwrap();
    // A certificate is valid throughout its last second.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let credentials = Credentials::from_pem(&issued.certificate_pem, &issued.key_pem).unwrap();
    (fixture.create_transport(&get_member(0)), credentials)
}

/// Connects `client` to a server with `credentials`, which has the same clock.
async fn connect_to_server(
    client: &TlsTransport,
    credentials: &Credentials,
) -> std::io::Result<endpoint::Connection> {
    let server = Endpoint::new(credentials, SERVER, client.endpoint.trust.clone(), None);
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let route =
        Route::create_direct(&Peer { party: SERVER, address: listener.local_addr()?.to_string() });
    let accept = async { server.accept_client(listener.accept().await?.0).await };
    tokio::join!(client.endpoint.connect_on_route(&route, Lane::Control), accept).0
}

#[tokio::test]
async fn forward_step_expires_no_certificate_once_consortium_time_refutes_it() {
    let (client, credentials) = create_expired_credentials().await;
    client.get_clock().simulate_step(1);
    assert!(connect_to_server(&client, &credentials).await.is_err());
    client.get_clock().report_offset(-1);
    let endpoint::Connection { certificates, remote, .. } =
        connect_to_server(&client, &credentials).await.unwrap();
    let revocation = client.endpoint.trust.wait_for_revocation(&certificates, &remote);
    assert!(revocation.now_or_never().is_none());
}

#[tokio::test]
async fn forward_step_without_open_connections_expires_no_certificate() {
    let (client, credentials) = create_expired_credentials().await;
    client.get_clock().report_offset(0);
    client.get_clock().simulate_step(1);
    connect_to_server(&client, &credentials).await.unwrap();
}

#[tokio::test]
async fn backward_step_revives_no_certificate() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let client = fixture.create_transport(&get_member(0));
    assert_eq!(client.check_expiry(), Ok(()));
    client.get_clock().report_offset(0);
    client.get_clock().simulate_step(-800);
    assert_eq!(client.check_expiry(), Err(ExpiredCertificate));
    let credentials = issue_credentials(&fixture.authorities[&SERVER]);
    let error = connect_to_server(&client, &credentials).await.err().unwrap();
    assert!(error.to_string().contains("CertExpired"), "{error}");
}

#[tokio::test]
async fn start_with_a_clock_before_the_lower_bound_revives_no_certificate() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let client = fixture.create_transport(&get_member(0));
    let credentials = issue_credentials(&fixture.authorities[&SERVER]);
    connect_to_server(&client, &credentials).await.unwrap();
    Client::new(client.clone()).bound_trust_clock(get_unix_millis() + 800 * 86_400_000);
    for _ in 0..2 {
        let error = connect_to_server(&client, &credentials).await.err().unwrap();
        assert!(error.to_string().contains("CertExpired"), "{error}");
        // The clocks at the start and now still form a majority.
        client.get_clock().report_offset(800);
    }
}

#[tokio::test]
async fn clock_that_is_corrected_before_the_first_handshake_expires_no_certificate() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let client = fixture.create_transport(&get_member(0));
    client.get_clock().simulate_step(-800);
    assert_eq!(client.check_expiry(), Ok(()));
    connect_to_server(&client, &issue_credentials(&fixture.authorities[&SERVER])).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn backward_step_revives_no_authority() {
    struct TimeRecorder(watch::Sender<u64>);

    impl TrustSource for TimeRecorder {
        fn get_trust_set(&self, unix_millis: u64) -> TrustSet {
            self.0.send_replace(unix_millis);
            TrustSet::default()
        }
    }

    let (sender, mut times) = watch::channel(0);
    let trust = TrustStore::follow_consortium(watch::channel(Arc::new(TimeRecorder(sender))).1);
    trust.clock.report_offset(0);
    trust.clock.simulate_step(-2);
    times.mark_unchanged();
    times.changed().await.unwrap();
    assert!(*times.borrow() > get_unix_millis() + 86_400_000);
}
