use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use sodalis_base::GroupId;

use super::*;
use crate::testing::Echo;
use crate::{Message, Request, Transport};

const TIMEOUT: Duration = Duration::from_secs(10);

/// A peer's address names its behavior.
#[derive(Default)]
struct MockPeers(Mutex<Vec<String>>);

#[async_trait::async_trait]
impl Transport for MockPeers {
    async fn send_request(&self, peer: &Peer, _: Request) -> Result<Message, CallError> {
        self.0.lock().push(peer.address.clone());
        tokio::time::sleep(Duration::from_millis(20)).await;
        let body = match peer.address.as_str() {
            "healthy" => sodalis_base::rpc::encode_message(&(&peer.party, "")),
            "malformed" => vec![0xff],
            "busy" => return Err(CallError::from_unavailability("busy")),
            "refusing" => return Err(CallError::from_invalid_request("too large")),
            _ => std::future::pending().await,
        };
        Ok(Message { body: body.into(), attachments: Vec::new() })
    }
}

fn create_client() -> (Client, Arc<MockPeers>) {
    let peers = Arc::new(MockPeers::default());
    (Client::new(peers.clone()), peers)
}

async fn call_any(client: &Client, peers: &[(GroupId, &str)]) -> Result<String, CallError> {
    let create_peer = |&(group, address): &(GroupId, &str)| Peer {
        party: Party::Group(group),
        address: address.to_owned(),
    };
    let peers = Vec::from_iter(peers.iter().map(create_peer));
    Ok(client.call_any(&peers, &Echo, Vec::new(), TIMEOUT).await?.peer.address)
}

#[tokio::test(start_paused = true)]
async fn unusable_candidate_is_replaced_and_then_avoided() {
    for unusable in ["silent", "busy", "malformed"] {
        let (client, peers) = create_client();
        for _ in 0..3 {
            let result =
                call_any(&client, &[(GroupId::A, unusable), (GroupId::A, "healthy")]).await;
            assert_eq!(result.unwrap(), "healthy");
        }
        assert_eq!(*peers.0.lock(), [unusable, "healthy", "healthy", "healthy"]);
    }
}

#[tokio::test(start_paused = true)]
async fn refusal_is_final_for_its_own_party_only() {
    let (client, peers) = create_client();
    let candidates = [(GroupId::A, "refusing"), (GroupId::A, "busy"), (GroupId::B, "healthy")];
    assert!(!call_any(&client, &candidates[..2]).await.unwrap_err().is_retryable());
    assert_eq!(*peers.0.lock(), ["refusing"]);
    assert_eq!(call_any(&create_client().0, &candidates).await.unwrap(), "healthy");
}

#[tokio::test(start_paused = true)]
async fn party_with_many_silent_nodes_takes_one_attempt() {
    let (client, peers) = create_client();
    let mut candidates = vec![(GroupId::A, "silent"); 200];
    candidates.push((GroupId::B, "healthy"));
    call_any(&client, &candidates).await.unwrap();
    assert_eq!(*peers.0.lock(), ["silent", "healthy"]);
}

#[tokio::test(start_paused = true)]
async fn retries_do_not_multiply_an_overload() {
    let (client, peers) = create_client();
    let results = join_all((0..1000).map(|_| call_any(&client, &[(GroupId::A, "busy"); 8]))).await;
    assert!(results.iter().all(|result| *result == Err(CallError::from_unavailability("busy"))));
    let retry_count = peers.0.lock().len() - 1000;
    assert!((50..=113).contains(&retry_count), "{retry_count} retries");
}
