//! Versions that each change one setting give the exact result in every epoch. The detection
//! settings have their own test, in `sodalis-detect`.

use std::time::Duration;

use sodalis_protocol::config::{LayoutKey, Timing};
use sodalis_protocol::ledger::Status;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Configuration, Epoch};
use sodalis_simulation::cluster::{Cluster, ClusterShape};
use sodalis_simulation::world::{Machine, run_simulation};
use sodalis_sketch::LayoutParameters;

const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
const MEMBER_COUNT: usize = 6;

type Change = fn(&mut Configuration);

/// Returns a change for each field of the part of a configuration at `$path`. Does not compile
/// unless every field of `$type` has one, or is excluded.
macro_rules! list_changes {
    ($type:ident, |$it:ident| $path:expr, [$($excluded:ident),*], $($field:ident = $value:expr),*) => {{
        let _ = |$type { $($excluded: _,)* $($field: _),* }: $type| ();
        [$((|$it| $path.$field = $value) as Change),*]
    }};
}

fn list_setting_changes() -> Vec<Change> {
    let timing = list_changes!(
        Timing,
        |it| it.timing,
        [clock, epoch_seconds],
        vote_deadline_ms = 15_000,
        max_seal_deadline_ms = 8_000,
        seal_deadline_ms = 5_000,
        upload_offset_ms = 3_500
    );
    let layout = list_changes!(
        LayoutParameters,
        |it| it.layout,
        [],
        ipv4_scope = "11.0.0.0/11".parse().unwrap(),
        ipv6_scope = "2a00::/11".parse().ok(),
        ipv4_shard_count = Some(4),
        ipv6_shard_count = 2,
        ipv4_row_capacity = 128,
        ipv6_row_capacity = 64,
        max_expanded_prefixes = 128,
        max_probed_port = 511,
        compact_root_votes = Some(32)
    );
    let others = list_changes!(
        Configuration,
        |it| it,
        [
            hash_version,
            feature_level,
            consortium_id,
            version,
            previous_hash,
            base_version,
            first_epoch,
            replaced_group,
            groups,
            members,
            timing,
            layout,
            detection
        ],
        monitored_prefix_count = 32,
        layout_key = LayoutKey([9; 32]),
        min_reporters = 4,
        min_contributors = MEMBER_COUNT
    );
    [&timing[..], &layout, &others].concat()
}

#[test]
fn each_changed_setting_applies_to_exactly_the_epochs_of_its_version() {
    let initial = TestConsortium::new(MEMBER_COUNT).consortium;
    let mut configurations = vec![initial.get_latest().clone()];
    for change in list_setting_changes() {
        let mut changed = configurations.last().unwrap().clone();
        change(&mut changed);
        assert!(configurations.last() != Some(&changed), "a change has no effect");
        configurations.push(changed);
    }
    // The changes are then undone in reverse order, and the last version withholds its epochs.
    configurations.extend(configurations.clone().into_iter().rev().skip(1));
    configurations
        .push(Configuration { min_contributors: MEMBER_COUNT + 1, ..initial.get_latest().clone() });
    let mut history = (*initial).clone();
    for (index, settings) in configurations.into_iter().enumerate().skip(1) {
        let Configuration { version, previous_hash, first_epoch, .. } =
            history.get_latest().create_successor(FIRST_EPOCH + 2 + index as u64);
        let successor = Configuration { version, previous_hash, first_epoch, ..settings };
        history.append_version(TestConsortium::sign_configuration(successor)).unwrap();
    }
    let withheld_epoch = history.get_latest().first_epoch;

    let report = run_simulation(0, async |world| {
        let shape = ClusterShape { member_count: MEMBER_COUNT, ..ClusterShape::SMALLEST };
        let cluster = Cluster::create_machines(&world, shape, history.into());
        world.list_machines().iter().for_each(Machine::start_process);
        cluster.check_promises(FIRST_EPOCH + 1..withheld_epoch).await;
        cluster.wait_for_result(withheld_epoch).await;
        let results = cluster.list_results(&cluster.gateways[0]);
        let withheld = results.iter().skip(1).filter(|it| it.status != Status::Published);
        assert_eq!(
            Vec::from_iter(withheld.map(|it| (it.epoch, it.status))),
            [(withheld_epoch, Status::Withheld)]
        );
    });
    assert_eq!(report.violations, [""; 0]);
}

#[test]
fn removed_member_contributes_from_its_old_disk_after_its_readmission() {
    let report = run_simulation(0, async |world| {
        let shape = ClusterShape { member_count: MEMBER_COUNT, ..ClusterShape::SMALLEST };
        let cluster = Cluster::start_machines(&world, shape);
        let gateway = &cluster.gateways[MEMBER_COUNT - 1];
        cluster.wait_for_result(FIRST_EPOCH).await;
        let record_members = async |member_count| {
            let mut version = cluster.get_consortium().get_latest().create_successor(FIRST_EPOCH);
            version
                .members
                .clone_from(&TestConsortium::new(member_count).consortium.get_latest().members);
            cluster.record_version(version).await
        };
        let removal_epoch = record_members(MEMBER_COUNT - 1).await;
        cluster.wait_for_result(Epoch(removal_epoch.0 - 1)).await;
        gateway.kill_process();
        let readmission_epoch = record_members(MEMBER_COUNT).await;
        cluster.exempt_gateway(gateway, Epoch(removal_epoch.0 - 1)..readmission_epoch + 2);
        let has_started = || cluster.get_current_epoch() >= readmission_epoch;
        world.wait_until(Duration::from_secs(300), has_started).await.unwrap();
        gateway.start_process();
        cluster.check_promises(readmission_epoch + 2..readmission_epoch + 4).await;
        let result = cluster.list_results(gateway).pop().unwrap();
        assert_eq!(result.contributors.len(), MEMBER_COUNT);
    });
    assert_eq!(report.violations, [""; 0]);
}
