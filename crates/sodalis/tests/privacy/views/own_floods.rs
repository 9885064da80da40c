//! A flood of one member shows in that member's events, and to nobody else.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use sodalis_generator::AddressPlan;
use sodalis_protocol::GroupId;
use sodalis_protocol::member_api::Submit;
use sodalis_protocol::rpc::encode_message;
use sodalis_protocol::submission::SubmissionHeader;
use sodalis_sketch::Activity;

use super::recording::UploadBaseline;
use crate::fixtures::{ProxiedGroup, contains_bytes, list_node_names, read_files};
use crate::support::{TestCluster, create_flood, wait_until};

const FLOODER: &str = "11.1.0.7";
const START_EVENTS_PATH: &str = "/v1/events?type=own_flood_started";

/// The lengths of the requests that one group has received from `m01`.
#[derive(Default)]
struct RequestLengths {
    uploads: UploadBaseline,
    /// Of the components of each shard.
    components: BTreeMap<usize, BTreeSet<Vec<usize>>>,
    headers: BTreeSet<usize>,
}

impl RequestLengths {
    /// Adds the requests since the last call, which must include a whole upload, and not `secret`.
    fn add_requests(&mut self, group: &ProxiedGroup, secret: &str) {
        let (mut shard_indexes, mut has_header) = (BTreeSet::new(), false);
        wait_until("the group has received a whole upload", || {
            let messages = group.take_received_messages();
            for received in messages.iter().filter(|it| it.sender.to_string() == "member m01") {
                assert!(!contains_bytes(&received.message.body, secret.as_bytes()));
                self.uploads.assert_request_length(received);
                for (_, shard, blobs) in received.list_shards() {
                    let lengths = blobs.iter().map(|blob| blob.len()).collect();
                    self.components.entry(shard.index).or_default().insert(lengths);
                    shard_indexes.insert(shard.index);
                }
                if let Some(Submit { header, .. }) = received.decode_request() {
                    // The warm-up of a new exporter is a documented mark.
                    let header = SubmissionHeader { gap: None, ..header.statement.clone() };
                    self.headers.insert(encode_message(&header).len());
                    has_header = true;
                }
            }
            (has_header && shard_indexes.len() == self.components.len()).then_some(())
        });
    }
}

#[test]
fn flood_of_one_member_shows_in_no_request_result_node_or_other_gateway() {
    let mut cluster = TestCluster::start_processes("");
    let group = ProxiedGroup::replace_processes(&mut cluster, GroupId::C);
    // The member's first /24 starts like its whole address space, which is in `consortium.toml`.
    let mut flood = create_flood(0, FLOODER, 200);
    flood[0].dst_addr = AddressPlan::new(0).get_server_address(false, 1);
    let victim = IpNet::new_assert(flood[0].dst_addr, 24).trunc().to_string();
    let victim_octets = victim.trim_end_matches("0/24");
    let mut lengths = RequestLengths::default();
    cluster.wait_for_contributors(5);
    lengths.add_requests(&group, victim_octets);

    let result = cluster.send_continuously(&[("m01", flood)], || {
        wait_until("m01 has the event of its flood", || {
            cluster.fetch_text("m01", START_EVENTS_PATH).filter(|events| events.contains(&victim))
        });
        cluster.wait_for_contributors(5)
    });
    lengths.add_requests(&group, victim_octets);

    assert_eq!((result.sources.len(), &result.activity), (0, &Activity::default()));
    assert_eq!(lengths.headers.len(), 1, "header lengths: {:?}", lengths.headers);
    assert!(lengths.components.values().all(|it| it.len() == 1), "{:?}", lengths.components);
    let fetch_text = |name: &str, path: &str| {
        wait_until(&format!("{name} serves {path}"), || cluster.fetch_text(name, path))
    };
    // The search finds the flood where it must be.
    assert!(fetch_text("m01", "/metrics").contains(victim_octets));
    assert!(!fetch_text("m02", START_EVENTS_PATH).contains(victim_octets));
    // The nodes behind the proxy have no HTTP port.
    let nodes = [GroupId::A, GroupId::B].into_iter().flat_map(list_node_names);
    for name in nodes.chain(["m02".to_owned()]) {
        let mut contents = read_files(&cluster.get_process(&name).data_dir);
        contents.extend(std::fs::read(cluster.get_process_path(&name, "log")).unwrap());
        contents.extend(fetch_text(&name, "/metrics").bytes());
        for secret in [victim_octets, FLOODER] {
            assert!(!contains_bytes(&contents, secret.as_bytes()), "{name} has {secret}");
        }
    }
}
