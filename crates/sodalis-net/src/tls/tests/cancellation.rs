//! Deadlines, cancellation, flow control and the isolation of the control lane.

use futures::poll;

use super::*;
use crate::tls::writer::{Outgoing, SendQueue, write_messages};

async fn wait_for_handler_exit(fixture: &Fixture) {
    timeout(TIMEOUT / 2, fixture.exits.acquire()).await.unwrap().unwrap().forget();
}

#[tokio::test]
async fn cancelled_call_drops_its_handler_and_frees_its_quota() {
    let fixture = Fixture::start_servers(|limits| limits.member.max_in_flight_requests = 1).await;
    let client = fixture.create_client(0);
    fixture.start_blocked_call(&client, 0).await.abort();
    wait_for_handler_exit(&fixture).await;
    fixture.call_echo(&client, 0).await.unwrap();
}

#[tokio::test]
async fn server_drops_a_handler_at_the_deadline_without_a_cancellation() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let (queue, sent_bytes) = (SendQueue::default(), Default::default());
    let subject = frame::RequestSubject { method: Block::METHOD.into(), timeout_ms: 1000 };
    queue.push_message(Outgoing::create_message(1, subject, Message::default()).unwrap());
    let stream = fixture.open_raw_connection().await;
    tokio::select! {
        () = wait_for_handler_exit(&fixture) => {}
        result = write_messages(stream, &queue, None, &sent_bytes) => panic!("{result:?}"),
    }
}

#[tokio::test]
async fn cancelled_or_refused_request_is_not_sent_to_its_end() {
    let fixture =
        Fixture::start_servers(|limits| limits.member.max_bytes_per_second = 4 << 20).await;
    let transport = fixture.create_transport(&get_member(0));
    let (client, sent_bytes) =
        (Client::new(transport.clone()), &transport.endpoint.metrics.sent_bytes);
    let mut call = Box::pin(fixture.call_echo(&client, 30 << 20));
    while sent_bytes.get() == 0 {
        assert!(poll!(&mut call).is_pending());
        tokio::task::yield_now().await;
    }
    drop(call);
    assert!(!fixture.call_echo(&client, 200 << 20).await.unwrap_err().is_retryable());
    fixture.call_echo(&client, 20_000).await.unwrap();
    assert!(sent_bytes.get() < 30 << 20, "{} bytes were sent", sent_bytes.get());
}

#[tokio::test]
async fn calls_beyond_the_window_wait_instead_of_failing() {
    let fixture = Fixture::start_servers(|limits| {
        limits.member.max_in_flight_requests = 8;
        limits.member.max_in_flight_bytes = 100_000;
    })
    .await;
    let (client, peer) = (&fixture.create_client(0), &fixture.peer);
    for length in [0, 40_000] {
        fixture.call_echo(client, length).await.unwrap();
        let calls = (0..50).map(|_| {
            client.call_with_attachments(peer, &Block, vec![vec![0; length].into()], TIMEOUT)
        });
        let release_calls = async {
            for _ in 0..50 {
                timeout(TIMEOUT, fixture.arrivals.acquire()).await.unwrap().unwrap().forget();
                fixture.releases.add_permits(1);
            }
        };
        assert!(tokio::join!(join_all(calls), release_calls).0.iter().all(Result::is_ok));
    }
}

#[tokio::test]
async fn control_call_is_answered_while_the_bulk_thread_is_occupied() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let client = fixture.create_client(0);
    fixture.call_echo(&client, 0).await.unwrap();
    let call_control_lane = async {
        fixture.arrivals.acquire().await.unwrap().forget();
        fixture.call_echo(&client, 0).await.unwrap();
        fixture.releases.add_permits(1);
    };
    tokio::join!(client.call_rpc(&fixture.peer, &OccupyThread, TIMEOUT), call_control_lane)
        .0
        .unwrap();
}

#[tokio::test]
async fn group_is_answered_while_a_member_occupies_the_thread_of_its_control_lane() {
    let fixture = Fixture::start_servers(|_| {}).await;
    let call_as_group = async {
        fixture.arrivals.acquire().await.unwrap().forget();
        let group = Client::new(fixture.create_transport(&FORWARDER));
        fixture.call_echo(&group, 0).await.unwrap();
        fixture.releases.add_permits(1);
    };
    let member = fixture.create_client(0);
    let call_as_member = member.call_rpc(&fixture.peer, &OccupyControlThread, TIMEOUT);

    tokio::join!(call_as_member, call_as_group).0.unwrap();
}
