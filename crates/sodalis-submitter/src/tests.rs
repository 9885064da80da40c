//! The number of uploads that an overloaded group receives, in virtual time.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_net::{CallError, Client, Message, Peer, Request, Transport};
use sodalis_protocol::member_api::{Submit, SubmitResponse, UploadState};
use sodalis_protocol::rpc::{Rpc, encode_value};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{GroupId, Party};
use sodalis_sketch::Sketch;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{Submission, Uploader, list_configured_peers};

/// The delay of an answer in milliseconds, and whether it is an error.
type Answer = Result<u64, u64>;

/// A group whose nodes all behave alike.
struct MockGroup {
    probe_answer: Answer,
    upload_answer: Answer,
    /// The recipient of each request with shares.
    uploads: Mutex<Vec<Peer>>,
}

#[async_trait::async_trait]
impl Transport for MockGroup {
    async fn send_request(
        &self,
        peer: &Peer,
        Request { method, message, .. }: Request,
    ) -> Result<Message, CallError> {
        let (answer, body) = if method == Submit::METHOD {
            if !message.attachments.is_empty() {
                self.uploads.lock().push(peer.clone());
            }
            (self.upload_answer, encode_value(&SubmitResponse::Expired))
        } else if self.uploads.lock().contains(peer) {
            (self.probe_answer, encode_value(&UploadState::Received { has_leader: true }))
        } else {
            (self.probe_answer, encode_value(&UploadState::Missing))
        };
        let (Ok(delay_millis) | Err(delay_millis)) = answer;
        sleep(Duration::from_millis(delay_millis)).await;
        answer.map_err(|_| CallError::from_unavailability("the node is catching up"))?;
        Ok(Message { body: body.into(), attachments: Vec::new() })
    }
}

/// Returns the number of uploads until an answer or the vote deadline.
async fn count_uploads(probe_answer: Answer, upload_answer: Answer) -> usize {
    let (consortium, epoch) = (TestConsortium::new(5).consortium, TestConsortium::FIRST_EPOCH);
    let member = TestConsortium::get_member_name(0);
    let keyring = TestConsortium::get_keyring(&Party::Member(member.clone()));
    let sketch = Sketch::new(&consortium.get_latest().create_layout(epoch));
    let submission =
        Submission::from_sketch(&consortium, &keyring, &member, epoch, &sketch).unwrap();
    let group = Arc::new(MockGroup { probe_answer, upload_answer, uploads: Mutex::default() });
    let peers = watch::channel(list_configured_peers(&consortium)).1;
    let uploader = Uploader::new(Client::new(group.clone()), consortium, peers);
    let upload = uploader.upload_to_group(&submission, GroupId::A);
    let _ = timeout(Duration::from_secs(20), upload).await;
    group.uploads.lock().len()
}

#[tokio::test(start_paused = true)]
async fn overloaded_group_gets_few_duplicate_uploads() {
    let counts = [
        // No node can serve.
        count_uploads(Err(10), Err(10)).await,
        // Every node answers late, so none is an outlier.
        count_uploads(Ok(700), Ok(8000)).await,
        // Every node has the shares at once, and accepts them after the usual hedge delay.
        count_uploads(Ok(10), Ok(1900)).await,
        // Every node answers probes, and is very slow to store.
        count_uploads(Ok(10), Ok(8000)).await,
        // Every node answers probes, and fails to store. Each of the three gets one copy.
        count_uploads(Ok(10), Err(10)).await,
    ];
    assert_eq!(counts, [1, 1, 1, 2, 3]);
}
