//! Who may call what.

use std::sync::Arc;

use bytes::Bytes;
use sodalis_aggregator::peer_api::FetchShares;
use sodalis_gateway::GatewayConfig;
use sodalis_net::certificates::{create_authority, issue_certificate};
use sodalis_net::tls::{Credentials, TlsTransport, TrustStore};
use sodalis_net::{CallError, Client, Message, Peer, Request, Transport};
use sodalis_protocol::member_api::AdvanceClock;
use sodalis_protocol::rpc::Lane;
use sodalis_protocol::{Consortium, GroupId, Name, Party};
use sodalis_submitter::{Submission, list_configured_peers};

use crate::fixtures::{ProxiedGroup, SteppedCluster, assert_published, open_transport};
use crate::support::{TIMEOUT, TestCluster, wait_until};

/// Processes of group a, of another group, of the member m01 and of another member.
const CALLERS: [&str; 4] = ["a2", "b1", "m01-c1", "m02"];
const OWN_GROUP: &[&str] = &["a2"];
const GROUPS: &[&str] = &["a2", "b1"];
const MEMBERS: &[&str] = &["m01-c1", "m02"];

/// Each method of a node of group a, with the `CALLERS` that reach its handler.
const NODE_METHODS: &[(&str, &[&str])] = &[
    ("consortium.get_next_versions.v2", &CALLERS),
    ("consortium.list_releases.v1", &CALLERS),
    ("consortium.report_release.v1", MEMBERS),
    ("consortium.report_retired_approvals.v1", MEMBERS),
    ("evaluation.deliver.v2", GROUPS),
    ("evaluation.hello.v2", GROUPS),
    ("evaluation.report.v1", OWN_GROUP),
    ("group.advance_clock.v1", &CALLERS),
    ("group.announce.v1", MEMBERS),
    ("group.broadcast_body.v1", OWN_GROUP),
    ("group.get_voted_body.v1", GROUPS),
    ("group.statements.v2", GROUPS),
    ("group.abstain.v1", MEMBERS),
    ("group.timeline.v1", &CALLERS),
    ("group.degraded_paths.v1", &CALLERS),
    ("group.echo.v1", OWN_GROUP),
    ("group.change_nodes.v1", OWN_GROUP),
    ("group.found.v1", OWN_GROUP),
    ("group.follow_liveness.v1", OWN_GROUP),
    ("group.list_own_voters.v1", GROUPS),
    ("group.report.v1", GROUPS),
    ("group.set_maintenance.v1", OWN_GROUP),
    ("group.wall_time.v1", GROUPS),
    ("group.probe.v1", OWN_GROUP),
    ("group.publish_entries.v1", OWN_GROUP),
    ("recovery.begin.v1", OWN_GROUP),
    ("recovery.propose.v1", OWN_GROUP),
    ("recovery.accept.v1", OWN_GROUP),
    ("recovery.apply.v1", OWN_GROUP),
    ("recovery.query.v1", GROUPS),
    ("group.status.v1", &CALLERS),
    ("ledger.get_body.v1", &CALLERS),
    ("ledger.get_entries.v1", &CALLERS),
    ("ledger.get_inventory.v1", &CALLERS),
    ("ledger.get_omissions.v1", MEMBERS),
    ("ledger.poll_body.v1", MEMBERS),
    ("ledger.restore_results.v2", MEMBERS),
    ("ledger.store_body.v1", OWN_GROUP),
    ("paths.probe_target.v1", &CALLERS),
    ("raft.append.v1", OWN_GROUP),
    ("raft.execute.v1", OWN_GROUP),
    ("raft.install_snapshot.v1", OWN_GROUP),
    ("raft.yield_to_rival_group.v1", OWN_GROUP),
    ("raft.query_log.v1", OWN_GROUP),
    ("raft.transfer_leader.v1", OWN_GROUP),
    ("raft.vote.v1", OWN_GROUP),
    ("shares.check.v2", OWN_GROUP),
    ("shares.fetch.v2", GROUPS),
    ("shares.forward.v2", OWN_GROUP),
    ("shares.store_copy.v2", OWN_GROUP),
    ("shares.submit.v2", MEMBERS),
    ("shares.upload.v2", MEMBERS),
];
/// The same for the gateway of m01.
const GATEWAY_METHODS: &[(&str, &[&str])] = &[
    ("intake.push_frame.v1", &["m01-c1"]),
    ("intake.heartbeat.v2", &["m01-c1"]),
    ("intake.assignment.v1", &["m01-c1"]),
    ("intake.versions.v1", &["m01-c1"]),
];

/// Returns a transport that trusts the consortium, with a certificate of an unknown authority.
fn create_stranger(consortium: &Consortium) -> Arc<TlsTransport> {
    let (authority, name) = (create_authority().unwrap(), "m01".parse::<Name>().unwrap());
    let issued = issue_certificate(&authority.key_pem, &name).unwrap();
    let (configuration, member) = (consortium.get_latest(), Party::Member(name.clone()));
    let trust = TrustStore::new([
        (Party::Group(GroupId::A), &configuration.groups.a.authorities[0]),
        (member.clone(), &configuration.members[&name].authorities[0]),
        (member, &authority.certificate_pem),
    ]);
    let credentials = Credentials::from_pem(&issued.certificate_pem, &issued.key_pem).unwrap();
    TlsTransport::new(&credentials, trust.unwrap(), None).unwrap()
}

#[test]
fn each_method_admits_exactly_its_callers() {
    let cluster = TestCluster::start_processes("--collectors-per-member 2");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _context = runtime.enter();
    let callers = CALLERS.map(|name| (name, open_transport(&cluster, name)));
    let stranger = create_stranger(&cluster.consortium);
    let node = list_configured_peers(&cluster.consortium).remove(0);
    let config = GatewayConfig::read_file(&cluster.get_process_path("m01", "config.toml")).unwrap();
    let gateway = Peer {
        party: Party::Member(config.member),
        address: config.collector_listen.unwrap().to_string(),
    };
    // No method accepts this body, so an admitted call ends in the decoder and has no effect.
    let call_method = |transport: &TlsTransport, peer, method| {
        let request = Message { body: vec![0xff; 16].into(), attachments: Vec::new() };
        let deadline = tokio::time::Instant::now() + TIMEOUT;
        let request = Request { lane: Lane::Control, method, message: request, deadline };
        let answer = runtime.block_on(transport.send_request(peer, request));
        answer.err().expect("the body is malformed")
    };

    for (peer, served_methods) in [(&node, NODE_METHODS), (&gateway, GATEWAY_METHODS)] {
        for &(method, admitted_names) in NODE_METHODS.iter().chain(GATEWAY_METHODS) {
            for (name, transport) in &callers {
                // `m01-c1` precedes `m02` in `CALLERS`, and shows that the gateway is up.
                if peer.party == gateway.party && *name != "m01-c1" {
                    let error = call_method(transport, peer, method);
                    assert!(matches!(error, CallError::Connection(_)), "{name} connected: {error}");
                    continue;
                }
                let error = wait_until("the server answers", || {
                    Some(call_method(transport, peer, method))
                        .filter(|error| !matches!(error, CallError::Connection(_)))
                });
                let is_served = served_methods.iter().any(|(served, _)| *served == method);
                let is_expected = match &error {
                    CallError::Invalid(cause) if cause.contains("unknown method") => !is_served,
                    CallError::Invalid(_) => is_served && admitted_names.contains(name),
                    CallError::Unauthorized(_) => is_served && !admitted_names.contains(name),
                    _ => false,
                };
                assert!(is_expected, "{name} called {method} of {}: {error}", peer.party);
            }
            let error = call_method(&stranger, peer, method);
            assert!(
                matches!(error, CallError::Connection(_)),
                "a stranger called {method}: {error}"
            );
        }
    }

    let client = Client::new(callers[3].1.clone());
    let error = wait_until("the node answers", || {
        let call = client.call_rpc(&node, &AdvanceClock { unix_millis: u64::MAX }, TIMEOUT);
        Some(runtime.block_on(call).unwrap_err())
            .filter(|error| !matches!(error, CallError::Connection(_)))
    });
    assert!(matches!(error, CallError::Unauthorized(_)), "{error}");
}

#[test]
fn a_group_fetches_only_its_own_components_of_a_committed_manifest() {
    let mut stepped = SteppedCluster::start_processes();
    let group = ProxiedGroup::replace_processes(&mut stepped.cluster, GroupId::C);
    let (epoch, submissions) = (stepped.epoch, stepped.submit_honest_reports());
    let excluded = stepped.get_extra_member().create_submission(epoch, &[]);
    stepped.upload_to_groups(&excluded, &[GroupId::A]);
    group.withhold_endorsement(epoch);
    let fetch_component =
        async |peer: &Peer, shard, submission: &Submission| -> Result<Vec<Bytes>, CallError> {
            let request =
                FetchShares { epoch, shard, members: vec![submission.header.member.clone()] };
            Ok(group.client.call_with_attachments(peer, &request, Vec::new(), TIMEOUT).await?.1)
        };
    let node_of_a = stepped.list_peers(GroupId::A).remove(0);

    let error = wait_until("the node answers", || {
        let answer = stepped.block_on(fetch_component(&node_of_a, 0, &submissions[0]));
        Some(answer.unwrap_err()).filter(|error| !matches!(error, CallError::Connection(_)))
    });
    assert!(error.to_string().contains("has no manifest"), "{error}");

    stepped.close_epoch();

    for submission in &submissions {
        for (shard, blobs) in submission.components.iter().enumerate() {
            for (holder, component) in [(GroupId::A, 0), (GroupId::B, 2)] {
                let mut peers = stepped.list_peers(holder).into_iter().cycle();
                let fetched = wait_until("a node of the group has the shard", || {
                    let peer = &peers.next().unwrap();
                    let fetched = stepped.retry_call(|| fetch_component(peer, shard, submission));
                    Some(fetched.unwrap()).filter(|blobs| !blobs.is_empty())
                });
                assert!(
                    fetched == [blobs[component].clone()],
                    "expected only component {component}"
                );
            }
        }
    }
    let answer = stepped.retry_call(|| fetch_component(&node_of_a, 0, &excluded));
    assert!(matches!(answer, Err(CallError::Unauthorized(_))), "m07 is not a contributor");
    group.remove_faults();
    assert_published(&stepped.take_result(), &submissions, &[]);
}
