//! The choice between a direct path and a tunnel, with one gateway and nodes that only answer.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sodalis_net::paths::{NodeAddress, ProbeTarget};
use sodalis_net::{Client, Peer};
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{GroupId, GroupSet, Name, Party, PerGroup};
use sodalis_simulation::faults::{Fault, LinkFault, Slowness};
use sodalis_simulation::world::{Capacity, Machine, Process, World, run_simulation};
use tokio::time::{Instant, sleep};

const SEED_COUNT: u64 = 20;
const PAYLOAD: &[u8] = &[0; 1 << 20];
const WHOLE_RUN: Duration = Duration::from_secs(3_600);

#[derive(Serialize, Deserialize)]
struct Upload;

impl Rpc for Upload {
    const METHOD: &'static str = "test.upload.v1";
    const ACCESS: Access = Access::Consortium;
    type Response = ();
}

fn list_names(group: GroupId) -> [Name; 2] {
    [1, 2].map(|number| format!("{group}{number}").parse().unwrap())
}

async fn answer_uploads(process: Arc<Process>) {
    for group in GroupSet::THREE {
        let nodes = list_names(group).map(|name| NodeAddress {
            address: World::get_address(&name),
            is_forwarder: name != process.machine.identity.name,
        });
        process.create_client().set_group_nodes(group, nodes);
    }
    let mut router = process.create_router();
    router.add_route(&(), async |(), _, Upload| Ok(()));
    process.serve_requests(router);
}

/// `caller` uploads to the first node of group A.
struct Network {
    caller: [Arc<Machine>; 1],
    nodes: PerGroup<[Arc<Machine>; 2]>,
    client: Client,
}

impl Network {
    /// Returns the duration of the call, or `None` if it fails.
    async fn upload_payload(&self) -> Option<Duration> {
        let peer =
            Peer { party: Party::Group(GroupId::A), address: self.nodes.a[0].address.clone() };
        let (start_time, timeout) = (Instant::now(), Duration::from_secs(30));
        let call = self.client.call_with_attachments(&peer, &Upload, vec![PAYLOAD.into()], timeout);
        call.await.ok().map(|_| start_time.elapsed())
    }

    async fn assert_upload_within(&self, limit_ms: u128) {
        let (duration, seed) = (self.upload_payload().await, self.caller[0].world.get_seed());
        assert!(duration.is_some_and(|it| it.as_millis() < limit_ms), "seed={seed}: {duration:?}");
    }

    fn find_forwarder(&self) -> Option<Party> {
        Some(self.client.list_degraded_paths().pop()?.forwarder?.party)
    }

    /// Returns the bytes of all uploads, in units of `PAYLOAD`.
    fn count_sent_payloads(&self) -> f64 {
        let traffic = self.caller[0].world.get_traffic();
        let uploads = traffic.values().filter_map(|by_method| by_method.get(Upload::METHOD));
        uploads.map(|it| it.byte_count).sum::<usize>() as f64 / PAYLOAD.len() as f64
    }
}

fn run_as_party(party: Party, seed_count: u64, test: impl AsyncFn(&Network)) {
    for seed in 0..seed_count {
        run_simulation(seed, async |world| {
            world.set_capacity(Capacity::REFERENCE);
            let nodes = PerGroup::from_fn(GroupSet::THREE, |group| {
                list_names(group)
                    .map(|name| world.add_machine(Party::Group(group), name, answer_uploads))
            });
            let caller =
                world.add_machine(party.clone(), "caller".parse().unwrap(), answer_uploads);
            world.list_machines().iter().for_each(Machine::start_process);
            sleep(Duration::from_secs(1)).await;
            let client = caller.get_process().unwrap().create_client();
            let network = Network { caller: [caller], nodes, client };
            network.assert_upload_within(100).await;
            test(&network).await;
        });
    }
}

fn run_as_member(test: impl AsyncFn(&Network)) {
    run_as_party(get_member(), SEED_COUNT, test);
}

fn get_member() -> Party {
    Party::Member("caller".parse().unwrap())
}

async fn run_during(fault: impl Future<Output = ()>, test: impl Future<Output = ()>) {
    tokio::select! {
        biased;
        () = fault => panic!("the fault ended before the test"),
        () = test => {}
    }
}

#[test]
fn healthy_path_is_neither_probed_nor_reported() {
    run_as_member(async |network| {
        network.assert_upload_within(60).await;
        let traffic = network.caller[0].world.get_traffic();
        assert!(traffic.values().flat_map(|it| it.keys()).all(|method| *method == Upload::METHOD));
        assert_eq!(network.client.list_degraded_paths(), []);
    });
}

#[test]
fn path_is_reported_as_slow_for_its_delay_but_not_for_one_stall_of_its_peer() {
    for pause_millis in [330, 600, 1_500] {
        run_as_member(async |network| {
            let pause =
                Fault::Pause.inject_into(&network.nodes.a[0], Duration::from_millis(pause_millis));
            tokio::join!(biased; pause, network.upload_payload());
            sleep(Duration::from_secs(2)).await;
            assert_eq!(network.client.list_degraded_paths(), [], "pause_millis={pause_millis}");
        });
    }
    run_as_member(async |network| {
        let delay = Fault::Slow(Slowness::Delay, 50.0);
        let upload_together = async {
            futures::future::join_all([(); 16].map(|()| network.upload_payload())).await;
            sleep(Duration::from_secs(1)).await;
        };
        run_during(delay.inject_into(&network.nodes.a[0], WHOLE_RUN), upload_together).await;
        assert_eq!(network.client.list_degraded_paths().pop().unwrap().get_state(), "slow");
    });
}

#[test]
fn pending_call_moves_to_a_tunnel_which_ends_with_the_partition() {
    run_as_member(async |network| {
        let partition = LinkFault::Partition.inject_between(
            &network.caller,
            &network.nodes.a,
            Duration::from_secs(20),
        );
        tokio::join!(biased; partition, async {
            network.assert_upload_within(1_200).await;
            sleep(Duration::from_secs(10)).await;
            network.assert_upload_within(100).await;
            assert!(network.find_forwarder().is_some());
        });
        sleep(Duration::from_secs(5)).await;
        assert_eq!(network.client.list_degraded_paths(), []);
    });
}

/// Runs `test` while `fault` lies between the caller and group A.
async fn run_with_round_trip(
    network: &Network,
    round_trip_ms: u64,
    fault: LinkFault,
    test: impl Future<Output = ()>,
) {
    network.caller[0].world.set_round_trip_time(Duration::from_millis(round_trip_ms));
    run_during(fault.inject_between(&network.caller, &network.nodes.a, WHOLE_RUN), test).await;
}

#[test]
fn blocked_path_gets_a_tunnel_at_long_round_trips() {
    for round_trip_ms in [85, 100, 150, 200] {
        run_as_member(async |network| {
            run_with_round_trip(network, round_trip_ms, LinkFault::Partition, async {
                let upload_with_retries =
                    async { while network.upload_payload().await.is_none() {} };
                let result =
                    tokio::time::timeout(Duration::from_secs(10), upload_with_retries).await;
                assert!(result.is_ok(), "no tunnel has opened: round_trip_ms={round_trip_ms}");
                for _ in 0..20 {
                    network.assert_upload_within(u128::from(16 * round_trip_ms)).await;
                }
            })
            .await;
        });
    }
}

#[test]
#[should_panic(expected = "the lossy path has no tunnel")]
fn lossy_path_gets_a_tunnel_at_long_round_trips() {
    run_as_member(async |network| {
        run_with_round_trip(network, 100, LinkFault::Loss(10.0), async {
            for _ in 0..20 {
                network.upload_payload().await;
            }
            assert!(network.find_forwarder().is_some(), "the lossy path has no tunnel");
        })
        .await;
    });
}

#[test]
fn blocked_link_within_a_group_is_bypassed_inside_that_group() {
    run_as_party(Party::Group(GroupId::A), SEED_COUNT, async |network| {
        run_during(
            LinkFault::Partition.inject_between(&network.caller, &network.nodes.a[..1], WHOLE_RUN),
            async {
                network.assert_upload_within(1_000).await;
                assert_eq!(network.find_forwarder(), Some(Party::Group(GroupId::A)));
            },
        )
        .await;
    });
}

#[test]
fn nodes_without_a_common_neighbor_are_joined_by_two_forwarders() {
    run_as_party(Party::Group(GroupId::C), SEED_COUNT, async |network| {
        let PerGroup { a, b, c, .. } = &network.nodes;
        let partitions = async {
            tokio::join!(
                LinkFault::Partition.inject_between(&network.caller, a, WHOLE_RUN),
                LinkFault::Partition.inject_between(&network.caller, b, WHOLE_RUN),
                LinkFault::Partition.inject_between(&a[..1], c, WHOLE_RUN),
            );
        };
        let call_other_node = async {
            let peer = Peer { party: Party::Group(GroupId::B), address: b[0].address.clone() };
            network.client.call_rpc(&peer, &Upload, Duration::from_secs(2)).await.unwrap();
        };
        // The first connection fails before a second search has ended.
        let upload_with_retries = async { while network.upload_payload().await.is_none() {} };
        run_during(partitions, async {
            let calls = futures::future::join(call_other_node, upload_with_retries);
            tokio::time::timeout(Duration::from_secs(12), calls).await.unwrap();
            network.assert_upload_within(200).await;
        })
        .await;
    });
}

#[test]
fn lossy_path_is_replaced_by_a_tunnel_without_loss() {
    run_as_member(async |network| {
        run_during(
            LinkFault::Loss(20.0).inject_between(&network.caller, &network.nodes.a, WHOLE_RUN),
            async {
                for _ in 0..8 {
                    network.upload_payload().await;
                }
                sleep(Duration::from_secs(2)).await;
                for _ in 0..20 {
                    network.assert_upload_within(200).await;
                }
            },
        )
        .await;
    });
}

#[test]
fn peer_that_is_slow_or_dead_on_every_path_gets_no_second_copy() {
    let slow_values = [
        (Slowness::LinkRate, [100.0, 10.0, 1.0]),
        (Slowness::Delay, [50.0, 200.0, 500.0]),
        (Slowness::Cpu, [30.0, 10.0, 3.0]),
        (Slowness::Loss, [1.0, 10.0, 20.0]),
    ];
    let slow_faults =
        slow_values.into_iter().flat_map(|(kind, values)| values.map(|it| Fault::Slow(kind, it)));
    for fault in slow_faults.chain([Fault::Kill, Fault::PowerLoss, Fault::Pause, Fault::Isolation])
    {
        // Under loss, a tunnel sometimes passes all its probes by chance, so the mean needs more seeds.
        let is_lossy = matches!(fault, Fault::Slow(Slowness::Loss, _));
        let (seed_count, limit) = if is_lossy { (200, 1.045) } else { (SEED_COUNT, 1.001) };
        let total = std::cell::Cell::new(0.0);
        run_as_party(get_member(), seed_count, async |network| {
            run_during(fault.inject_into(&network.nodes.a[0], WHOLE_RUN), async {
                for _ in 0..9 {
                    network.upload_payload().await;
                }
            })
            .await;
            total.set(total.get() + network.count_sent_payloads());
        });
        let copy_count = total.get() / (10 * seed_count) as f64;
        assert!(copy_count < limit, "{fault:?}: {copy_count} copies of each upload");
    }
}

#[test]
fn caller_with_a_lossy_link_of_its_own_asks_few_forwarders() {
    let mean_count = count_forwarder_requests(Fault::Slow(Slowness::Loss, 50.0), [2, 2, 2]);
    assert!(mean_count < 60, "{mean_count} requests to forwarders in 30 s");
}

/// The nodes that it does not call never stall, and so remain candidates.
#[test]
fn caller_with_a_delayed_link_of_its_own_asks_few_forwarders() {
    let mean_count = count_forwarder_requests(Fault::Slow(Slowness::Delay, 110.0), [2, 1, 1]);
    assert!(mean_count < 10, "{mean_count} requests to forwarders in 30 s");
}

/// Returns the mean for a caller that has `fault`, and calls `node_counts` nodes of the groups.
fn count_forwarder_requests(fault: Fault, node_counts: [usize; 3]) -> usize {
    let total = std::cell::Cell::new(0);
    run_as_member(async |network| {
        let call_node = async |node: &Arc<Machine>| {
            let peer = Peer { party: node.identity.party.clone(), address: node.address.clone() };
            loop {
                let _ = network.client.call_rpc(&peer, &Upload, Duration::from_secs(2)).await;
                sleep(Duration::from_millis(100)).await;
            }
        };
        let nodes = (network.nodes.iter_by_group().zip(node_counts))
            .flat_map(|((_, nodes), count)| &nodes[..count]);
        tokio::select! {
            () = fault.inject_into(&network.caller[0], Duration::from_secs(30)) => {}
            _ = futures::future::join_all(nodes.map(call_node)) => {}
        }
        let traffic = network.caller[0].world.get_traffic();
        let probes = traffic.values().filter_map(|by_method| by_method.get(ProbeTarget::METHOD));
        total.set(total.get() + probes.map(|it| it.call_count).sum::<usize>());
    });
    total.get() / SEED_COUNT as usize
}

#[test]
fn searches_for_the_dead_nodes_of_a_group_share_one_budget() {
    run_as_member(async |network| {
        let world = &network.caller[0].world;
        let addresses = Vec::from_iter((1..=12).map(|number| format!("dead{number}.invalid:1")));
        let create_node =
            |address: &String| NodeAddress { address: address.clone(), is_forwarder: false };
        network.client.set_group_nodes(GroupId::A, addresses.iter().map(create_node));
        let call_node = async |address: &String| {
            let peer = Peer { party: Party::Group(GroupId::A), address: address.clone() };
            for _ in 0..300 {
                let _ = network.client.call_rpc(&peer, &Upload, Duration::from_secs(2)).await;
                sleep(Duration::from_millis(100)).await;
            }
        };
        futures::future::join_all(addresses.iter().map(call_node)).await;
        let traffic = world.get_traffic();
        let probes = traffic.values().filter_map(|by_method| by_method.get(ProbeTarget::METHOD));
        let call_count: usize = probes.map(|it| it.call_count).sum();
        // A search asks two groups. Each node has a first one, and all share 3 and 0.4 a second.
        let expected = 2 * addresses.len()..=2 * (addresses.len() + 3 + 12);
        assert!(expected.contains(&call_count), "{call_count} requests to forwarders in 30 s");
    });
}

#[test]
fn faulty_forwarders_cannot_withhold_a_call_from_a_working_direct_path() {
    run_as_member(async |network| {
        let partition = LinkFault::Partition.inject_between(
            &network.caller,
            &network.nodes.a,
            Duration::from_secs(2),
        );
        tokio::join!(biased; partition, network.assert_upload_within(1_200));
        for machine in network.caller[0].world.list_machines() {
            machine
                .conditions
                .send_modify(|it| it.withheld_tunnel_lanes = vec![Lane::Control, Lane::Bulk]);
        }
        assert!(network.find_forwarder().is_some());
        network.assert_upload_within(900).await;
    });
}

#[test]
fn faulty_group_that_withholds_a_tunnel_loses_it_to_the_third_group() {
    run_as_member(async |network| {
        for node in &network.nodes.b {
            node.conditions.send_modify(|it| it.withheld_tunnel_lanes = vec![Lane::Bulk]);
        }
        // The faulty group therefore answers every search first.
        for node in &network.nodes.c {
            node.conditions.send_modify(|it| it.network_delay = Duration::from_millis(5));
        }
        run_during(
            LinkFault::Partition.inject_between(&network.caller, &network.nodes.a, WHOLE_RUN),
            async {
                network.assert_upload_within(2_800).await;
                assert_eq!(network.find_forwarder(), Some(Party::Group(GroupId::C)));
                network.assert_upload_within(150).await;
            },
        )
        .await;
    });
}
