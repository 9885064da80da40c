//! Turns what a group receives, stores, logs and exports into the inputs of the statistical tests.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use bytes::Bytes;
use sodalis_mpc::MessageKind;
use sodalis_protocol::member_api::{UploadShards, UploadedShard};
use sodalis_protocol::rpc::encode_message;
use sodalis_protocol::{Digest, Epoch, GroupSet, Party};
use sodalis_sketch::{Layout, open_component};

use super::statistics::{Features, RandomnessTest};
use crate::fixtures::{ReceivedMessage, SEED_RANGE, list_files, list_node_names};
use crate::support::{TestCluster, wait_until};

/// The first upload request of each sender, and the first description of each of its shards.
///
/// Retries and the late slot change which shards share a call, so these tests assume no grouping. The
/// simulation's `upload_calls_have_the_same_shards_and_lengths_whatever_the_traffic` compares it.
#[derive(Default)]
pub struct UploadBaseline {
    /// By sender and whether the call is relayed. Load can cause a relay, which is shorter because its
    /// `roster_generation` is 0.
    requests: BTreeMap<(Party, bool), UploadShards>,
    shards: BTreeMap<(Party, usize), UploadedShard>,
}

impl UploadBaseline {
    /// Asserts that the body of `received`, if it is an upload, has the length that its sender's first
    /// upload would have had with the same shard indexes.
    pub fn assert_request_length(&mut self, received: &ReceivedMessage) {
        let Some(request) = received.decode_request::<UploadShards>() else { return };
        let sender = &received.sender;
        let indexes = Vec::from_iter(request.shards.iter().map(|shard| shard.index));
        let get_first_shard = |shard: &UploadedShard| {
            self.shards.entry((sender.clone(), shard.index)).or_insert(shard.clone()).clone()
        };
        let shards = request.shards.iter().map(get_first_shard).collect();
        let key = (sender.clone(), request.roster_generation == 0);
        let first_request = self.requests.entry(key).or_insert(request).clone();
        assert_eq!(
            received.message.body.len(),
            encode_message(&UploadShards { shards, ..first_request }).len(),
            "request length differs from the baseline: sender={sender}, shards={indexes:?}"
        );
    }
}

/// The attachments that one group has received. They carry all that depends on a secret.
#[derive(Default)]
pub struct ReceivedView {
    /// For each epoch, the attachments' sizes by sender and position in the protocol.
    shapes: Vec<BTreeMap<String, Vec<usize>>>,
    /// By sender and kind of bytes.
    tests: BTreeMap<(Party, String), RandomnessTest>,
    /// A sender may repeat a request.
    request_ids: BTreeSet<(Party, Digest)>,
    upload_baseline: UploadBaseline,
}

impl ReceivedView {
    pub fn add_epoch(&mut self, epoch: Epoch, layout: &Layout, messages: &[ReceivedMessage]) {
        let mut shape = BTreeMap::new();
        for received @ ReceivedMessage { sender, method, message, .. } in messages {
            let position = format!("{sender}: {method}");
            let deliveries = received.list_deliveries();
            for (delivery, payload) in
                deliveries.iter().filter(|(it, _)| it.session_id.shard_id.epoch == epoch)
            {
                let (shard, sequence_number) =
                    (delivery.session_id.shard_id.shard, delivery.sequence_number);
                shape.insert(
                    format!("{position} {} {shard} {sequence_number}", delivery.session_id.triple),
                    vec![payload.len()],
                );
                if self.request_ids.insert((sender.clone(), Digest::hash_value("id", delivery))) {
                    self.add_engine_message(sender, payload);
                }
            }
            if !deliveries.is_empty() {
                continue;
            }
            self.upload_baseline.assert_request_length(received);
            let shards = received.list_shards();
            // The gateway of m01 uploads late, at times that follow the wall clock.
            for (_, shard, blobs) in
                shards.iter().filter(|it| it.0 == epoch && sender.to_string() != "member m01")
            {
                let id = Digest::hash_value("id", &shard.descriptor);
                if self.request_ids.insert((sender.clone(), id)) {
                    self.add_components(sender, layout, shard.index, blobs);
                }
                shape.insert(
                    format!("{position} {}", shard.index),
                    blobs.iter().map(Bytes::len).collect(),
                );
            }
            if shards.is_empty() && !message.attachments.is_empty() {
                shape.insert(position, message.attachments.iter().map(Bytes::len).collect());
            }
        }
        self.shapes.push(shape);
    }

    fn add_engine_message(&mut self, sender: &Party, payload: &[u8]) {
        let kind = MessageKind::parse_header(payload).unwrap();
        let public_length = match kind {
            // The context digest precedes the keys.
            MessageKind::Setup => 1 + 32,
            // These follow from the result and the recipient's own components.
            MessageKind::Opening | MessageKind::OpeningDigest => return,
            // Shard ids and the manifest's digest are public.
            MessageKind::Announcement => return,
            _ => 1,
        };
        self.add_bytes(sender, &format!("{kind:?}"), &payload[public_length..]);
    }

    fn add_components(&mut self, sender: &Party, layout: &Layout, shard: usize, blobs: &[Bytes]) {
        let mut sum = vec![0; layout.get_shard_size(shard)];
        for blob in blobs {
            let kind = if blob.len() == SEED_RANGE.end { "seeds" } else { "explicit components" };
            self.add_bytes(sender, "salts", &blob[1..SEED_RANGE.start]);
            self.add_bytes(sender, kind, &blob[SEED_RANGE.start..]);
            let mut expanded = vec![0; sum.len()];
            open_component(layout, shard, blob).unwrap().read_bytes(0, &mut expanded);
            sum.iter_mut().zip(expanded).for_each(|(sum, byte)| *sum ^= byte);
        }
        // This is the sketch under the one mask that the group lacks.
        self.add_bytes(sender, "sums of components", &sum);
    }

    fn add_bytes(&mut self, sender: &Party, kind: &str, bytes: &[u8]) {
        self.tests.entry((sender.clone(), kind.to_owned())).or_default().add_bytes(bytes);
    }

    pub fn count_positions(&self) -> usize {
        self.shapes[0].len()
    }

    /// Returns the positions whose sizes, or whose presence, differ between epochs.
    pub fn list_varying_sizes(&self) -> Vec<String> {
        let positions: BTreeSet<_> = self.shapes.iter().flat_map(BTreeMap::keys).collect();
        let is_varying = |position: &&String| {
            self.shapes.iter().any(|shape| shape.get(*position) != self.shapes[0].get(*position))
        };
        positions.into_iter().filter(is_varying).cloned().collect()
    }

    /// Returns the senders of bytes that fail the [`RandomnessTest`].
    pub fn list_biased_senders(&self) -> Vec<String> {
        let failed = self.tests.iter().filter(|(_, test)| test.is_failed());
        let mut senders: Vec<_> = failed.map(|((sender, _), _)| sender.to_string()).collect();
        senders.dedup();
        senders
    }
}

/// Returns the bytes in each directory of every node.
pub fn measure_disks(cluster: &TestCluster) -> Features {
    let mut features = Features::new();
    for name in GroupSet::THREE.into_iter().flat_map(list_node_names) {
        for path in list_files(&cluster.get_process(&name).data_dir) {
            let size = path.metadata().map_or(0, |metadata| metadata.len());
            *features.entry(path.parent().unwrap().display().to_string()).or_default() +=
                size as f64;
        }
    }
    features
}

/// Returns every metric of every node, and how often each word is in their logs.
pub fn measure_monitoring(cluster: &TestCluster) -> Features {
    let mut features = Features::new();
    for name in GroupSet::THREE.into_iter().flat_map(list_node_names) {
        let metrics =
            wait_until("the node serves metrics", || cluster.fetch_text(&name, "/metrics"));
        for line in metrics.lines().filter(|line| !line.starts_with('#')) {
            let (series, value) = line.rsplit_once(' ').unwrap();
            let value = Some(value.parse::<f64>().unwrap()).filter(|value| !value.is_nan());
            features.extend(value.map(|value| (format!("{name}: {series}"), value)));
        }
        let log = fs::read_to_string(cluster.get_process_path(&name, "log")).unwrap();
        // The first word of a line is its time.
        for word in log.lines().flat_map(|line| line.split(' ').skip(1)) {
            *features.entry(format!("log: {word}")).or_default() += 1.0;
        }
    }
    features
}

/// Returns each of `current`, and its change since `previous`.
pub fn add_changes(current: &Features, previous: &Features) -> Features {
    let changes = current.iter().map(|(name, value)| {
        (format!("change of {name}"), value - previous.get(name).unwrap_or(&0.0))
    });
    changes.chain(current.clone()).collect()
}
