//! The three invariants of the seal, over a grid of loads and slow members. See `journal/seal-invariants.md`.
//!
//! No result lacks a healthy member, a minority of slow members fails no epoch, and each epoch has an entry in 30 s.

use std::time::Duration;

use futures::future::join_all;
use rayon::prelude::*;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{GroupId, GroupSet};
use sodalis_simulation::cluster::group_faults::GroupFault;
use sodalis_simulation::cluster::{Cluster, ClusterOptions, ClusterShape, LayoutSize};
use sodalis_simulation::faults::Fault;
use sodalis_simulation::world::{Machine, run_simulation};

const MEMBER_COUNT: usize = 12;
const EPOCH_COUNT: u64 = 4;

/// What limits the uploads of all members.
#[derive(Clone, Copy, Debug)]
enum Load {
    /// An upload takes about 75 s divided by the rate.
    MemberLinks { mbit_per_second: f64, shard_compute_millis: u64 },
    /// All uploads take about 270 s divided by the rate.
    NodeLinks { mbit_per_second: f64 },
}

#[derive(Clone, Copy, Debug)]
struct Case {
    groups: GroupSet,
    load: Load,
    /// The link rates of the slow members in Mbit/s, from the second epoch on.
    minority_rates: &'static [f64],
    /// Groups b and c pause for this long, from 1 s after the second close. Epochs may then fail.
    outage_millis: Option<u64>,
}

fn set_link_rate(machine: &Machine, mbit_per_second: f64) {
    machine.conditions.send_modify(|it| it.link_mbit_per_second = Some(mbit_per_second));
}

fn apply_load(cluster: &Cluster, load: Load) {
    let nodes = cluster.nodes.iter_values().flatten();
    match load {
        Load::MemberLinks { mbit_per_second, shard_compute_millis } => {
            cluster.gateways.iter().for_each(|gateway| set_link_rate(gateway, mbit_per_second));
            let compute_time = Duration::from_millis(shard_compute_millis);
            nodes.for_each(|node| node.conditions.send_modify(|it| it.compute_time = compute_time));
        }
        Load::NodeLinks { mbit_per_second } => {
            nodes.for_each(|node| set_link_rate(node, mbit_per_second));
        }
    }
}

fn list_violations(case: Case) -> Vec<String> {
    let report = run_simulation(0, async |world| {
        world.set_groups(case.groups);
        let shape = ClusterShape { member_count: MEMBER_COUNT, ..ClusterShape::SMALLEST };
        let options = ClusterOptions { layout_size: LayoutSize::Small, has_collectors: false };
        let cluster = Cluster::start_with_capacity(&world, shape, options);
        let epochs = TestConsortium::FIRST_EPOCH..TestConsortium::FIRST_EPOCH + EPOCH_COUNT;
        apply_load(&cluster, case.load);
        for offset_millis in [5_000, 0, -100] {
            cluster.sleep_until_offset(offset_millis).await;
        }
        for (gateway, &rate) in cluster.gateways.iter().zip(case.minority_rates) {
            set_link_rate(gateway, rate);
            cluster.exempt_gateway_permanently(gateway);
        }
        if let Some(duration) = case.outage_millis.map(Duration::from_millis) {
            cluster.sleep_until_offset(1_000).await;
            let pause = |it| GroupFault::AllNodes(Fault::Pause).inject_into(&cluster, it, duration);
            join_all([GroupId::B, GroupId::C].map(pause)).await;
        }
        cluster.wait_for_result(epochs.start + (EPOCH_COUNT - 1)).await;
        cluster.check_no_member_is_omitted();
        cluster.check_latency(epochs.clone());
        if case.outage_millis.is_none() {
            cluster.check_progress(epochs, 1);
        }
    });
    report.violations.into_iter().map(|violation| format!("{case:?}: {violation}")).collect()
}

fn check_grid(
    group_sets: &[GroupSet],
    loads: &[Load],
    minorities: &[&'static [f64]],
    outages_millis: &[Option<u64>],
) {
    let mut cases = Vec::new();
    for (&groups, &load) in
        group_sets.iter().flat_map(|it| loads.iter().map(move |load| (it, load)))
    {
        for &minority_rates in minorities {
            let create_case = |&outage_millis| Case { groups, load, minority_rates, outage_millis };
            cases.extend(outages_millis.iter().map(create_case));
        }
    }
    let violations: Vec<_> = cases.into_par_iter().flat_map(list_violations).collect();
    assert!(violations.is_empty(), "{}", violations.join("\n"));
}

#[test]
fn slow_members_fail_no_epoch_whose_other_uploads_take_most_of_an_epoch() {
    let loads = [
        Load::MemberLinks { mbit_per_second: 9.0, shard_compute_millis: 1_000 },
        Load::NodeLinks { mbit_per_second: 36.0 },
    ];
    check_grid(&[GroupSet::FOUR], &loads, &[&[1.0], &[6.0, 5.0, 4.0]], &[None]);
}

#[test]
#[ignore = "extended: 72 runs"]
fn slow_members_fail_no_epoch_under_any_load_that_allows_every_epoch() {
    let member_links = |mbit_per_second, shard_compute_millis| Load::MemberLinks {
        mbit_per_second,
        shard_compute_millis,
    };
    let node_links = |mbit_per_second| Load::NodeLinks { mbit_per_second };
    let loads = [
        member_links(20.0, 1_000),
        member_links(12.0, 1_000),
        member_links(8.0, 0),
        node_links(80.0),
        node_links(50.0),
        node_links(36.0),
    ];
    let minorities: [&[f64]; _] =
        [&[], &[6.5], &[1.0], &[6.0; 3], &[1.0; 5], &[7.0, 6.0, 5.0, 4.5, 4.0]];
    check_grid(&[GroupSet::THREE, GroupSet::FOUR], &loads, &minorities, &[None]);
}

#[test]
#[ignore = "extended: 48 runs"]
fn outage_under_any_load_leaves_out_no_healthy_member() {
    let loads = [
        Load::MemberLinks { mbit_per_second: 12.0, shard_compute_millis: 0 },
        Load::NodeLinks { mbit_per_second: 80.0 },
        Load::NodeLinks { mbit_per_second: 44.0 },
        Load::NodeLinks { mbit_per_second: 27.0 },
    ];
    let outages_millis = [2_000, 7_000, 13_000].map(Some);
    check_grid(&[GroupSet::THREE, GroupSet::FOUR], &loads, &[&[], &[1.0]], &outages_millis);
}
