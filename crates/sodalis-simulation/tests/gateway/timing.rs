//! When, where and how often the gateway uploads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use sodalis_gateway::AbstentionCause;
use sodalis_protocol::ledger::Outcome;
use sodalis_protocol::{Digest, Triple};
use sodalis_simulation::world::{World, run_simulation};
use sodalis_submitter::SubmissionState;

use crate::fixture::{Behavior, FIRST_EPOCH, Fixture, ON_TIME_MILLIS};

const HOUR_MILLIS: i64 = 3_600_000;

#[test]
fn wrong_clock_of_the_gateway_or_of_one_group_moves_no_upload() {
    for names in [&["m01"][..], &["b1", "b2", "b3"]] {
        for offset_millis in [HOUR_MILLIS, -HOUR_MILLIS] {
            run_simulation(0, async |world| {
                let set_offset = |fixture: &Fixture, offset_millis| {
                    for machine in names.iter().map(|name| fixture.get_machine(name)) {
                        machine.conditions.send_modify(|c| c.clock_offset_millis = offset_millis);
                    }
                };
                let fixture =
                    Fixture::start_servers(&world, |fixture| set_offset(fixture, offset_millis));
                fixture.sleep_until(FIRST_EPOCH, 5000).await;
                set_offset(&fixture, -offset_millis);
                fixture.sleep_until(FIRST_EPOCH + 1, 5000).await;
                for epoch in [FIRST_EPOCH, FIRST_EPOCH + 1] {
                    fixture.assert_uploaded_at(epoch, ON_TIME_MILLIS);
                    assert_eq!(fixture.list_uploads(epoch)[0].gap, None);
                }
            });
        }
    }
}

/// Advances all nodes' clocks after the last poll of the first epoch. The gateway sees the same if
/// both of its clocks stop for `stopped_millis`.
async fn run_with_stopped_clocks(world: &World, stopped_millis: i64) -> Arc<Fixture> {
    // All clocks stay behind the true time, by which the fixture allows no early message.
    const LAG_MILLIS: i64 = 30_000;
    const NAMES: [&str; 10] = ["m01", "a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"];
    let set_offset = |fixture: &Fixture, names: &[&str], offset_millis| {
        for machine in names.iter().map(|name| fixture.get_machine(name)) {
            machine.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
        }
    };
    let fixture = Fixture::start_servers(world, |it| set_offset(it, &NAMES, -LAG_MILLIS));
    fixture.sleep_until(FIRST_EPOCH, LAG_MILLIS as u64 - 500).await;
    set_offset(&fixture, &NAMES[1..], stopped_millis - LAG_MILLIS);
    fixture.sleep_until(FIRST_EPOCH, LAG_MILLIS as u64 + 3000).await;
    fixture
}

#[test]
fn step_that_the_poll_at_the_close_shows_prevents_every_upload_that_it_affects() {
    for stopped_millis in [1200, 11_000, 20_020] {
        run_simulation(0, async |world| {
            let fixture = run_with_stopped_clocks(&world, stopped_millis).await;
            let upload_count = fixture.state.lock().uploads.len();
            assert_eq!(upload_count, 0, "stopped_millis={stopped_millis}");
            let cause = fixture.get_gateway().find_abstention(FIRST_EPOCH);
            assert_eq!(cause, Some(AbstentionCause::ClockStepped));
        });
    }
}

#[test]
fn gateway_whose_clocks_both_stop_briefly_before_a_close_is_marked() {
    run_simulation(0, async |world| {
        let fixture = run_with_stopped_clocks(&world, 800).await;
        let uploads = fixture.list_uploads(FIRST_EPOCH);
        assert_eq!(uploads.len(), 3);
        assert!(uploads.iter().all(|upload| upload.gap.is_some()), "the late close has no mark");
    });
}

#[test]
fn step_of_two_groups_after_a_confirmed_close_does_not_mark_a_late_sketch() {
    for step_millis in [300, 800, 5000] {
        run_simulation(0, async |world| {
            let fixture = Fixture::start_servers(&world, |fixture| {
                fixture.state.lock().report_delays.insert(FIRST_EPOCH, Duration::from_millis(700));
            });
            fixture.sleep_until(FIRST_EPOCH, 100).await;
            for name in ["a1", "a2", "a3", "b1", "b2", "b3"] {
                let conditions = &fixture.get_machine(name).conditions;
                conditions.send_modify(|it| it.clock_offset_millis = step_millis);
            }
            fixture.sleep_until(FIRST_EPOCH, 3000).await;
            let gaps = Vec::from_iter(fixture.list_uploads(FIRST_EPOCH).iter().map(|it| it.gap));
            assert_eq!(gaps, [None; 3], "step_millis={step_millis}");
        });
    }
}

#[test]
fn gateway_closes_no_epoch_by_a_wall_clock_that_no_group_has_confirmed() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |fixture| {
            fixture.get_machine("m01").conditions.send_modify(|conditions| {
                conditions.clock_offset_millis = 30_000;
                conditions.network_delay = Duration::from_secs(2);
            });
        });
        fixture.sleep_until(FIRST_EPOCH, 3000).await;
        fixture.get_machine("m01").conditions.send_modify(|it| it.network_delay = Duration::ZERO);
        fixture.sleep_until(FIRST_EPOCH + 4, 5000).await;
        for index in 1..=4 {
            fixture.assert_uploaded_at(FIRST_EPOCH + index, ON_TIME_MILLIS);
        }
    });
}

#[test]
fn failed_node_costs_a_bounded_delay() {
    type Fault = fn(&Fixture);
    let faults: [(Fault, u64); 3] = [
        (|fixture| fixture.get_machine("a1").kill_process(), 100),
        (|fixture| fixture.get_machine("a1").cut_power(), 500),
        (|fixture| fixture.state.lock().behaviors.extend([("a1", Behavior::Stall)]), 1250),
    ];
    for (inject_fault, max_delay_millis) in faults {
        run_simulation(0, async |world| {
            let fixture = Fixture::start_servers(&world, |_| {});
            fixture.sleep_until(FIRST_EPOCH, 1000).await;
            assert!(fixture.list_uploads(FIRST_EPOCH).iter().any(|u| u.node.as_str() == "a1"));

            let epoch = FIRST_EPOCH + 1;
            fixture.sleep_until(epoch, 90).await;
            inject_fault(&fixture);
            fixture.state.lock().dead_node = Some("a1");
            fixture.sleep_until(epoch, 250 + max_delay_millis).await;
            assert_eq!(fixture.get_record(epoch).await.get_state(), SubmissionState::Acknowledged);
        });
    }
}

#[test]
fn uniformly_slow_group_does_not_get_uploads_twice() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |fixture| {
            fixture.state.lock().behaviors.extend([("a", Behavior::Delay(Duration::from_secs(1)))]);
            for machine in ["a1", "a2", "a3"].map(|name| fixture.get_machine(name)) {
                machine.conditions.send_modify(|c| c.network_delay = Duration::from_millis(400));
            }
        });
        fixture.sleep_until(FIRST_EPOCH + 5, 5000).await;
        for epoch in (1..=5).map(|index| FIRST_EPOCH + index) {
            let layout = fixture.keys.consortium.get_latest().create_layout(epoch);
            let count = fixture.state.lock().shards.iter().filter(|it| it.epoch == epoch).count();
            assert_eq!(count, 3 * layout.get_shard_count(), "epoch={epoch}");
        }
    });
}

#[test]
fn crashed_gateway_resends_the_same_bytes() {
    for seed in 0..10 {
        run_simulation(seed, async |world| {
            let stall = [("c", Behavior::Stall)];
            let fixture =
                Fixture::start_servers(&world, |f| f.state.lock().behaviors.extend(stall));
            fixture.sleep_until(FIRST_EPOCH, 600).await;
            fixture.get_machine("m01").cut_power();
            fixture.state.lock().behaviors.clear();
            fixture.get_machine("m01").start_process();
            fixture.sleep_until(FIRST_EPOCH, 1000).await;

            let record = fixture.get_record(FIRST_EPOCH).await;
            assert_eq!(record.get_state(), SubmissionState::Acknowledged, "seed={seed}");
            let uploads = fixture.list_uploads(FIRST_EPOCH).into_iter();
            let distinct: BTreeSet<_> = uploads
                .map(|upload| (upload.group, upload.submission_id, upload.components))
                .collect();
            assert_eq!(distinct.len(), 3, "seed={seed}");
        });
    }
}

#[test]
fn gateway_with_a_lost_disk_and_a_slow_clock_does_not_submit_twice() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        fixture.sleep_until(FIRST_EPOCH, 600).await;
        let machine = fixture.get_machine("m01");
        machine.cut_power();
        *machine.file_system.lock() = Default::default();
        machine.conditions.send_modify(|conditions| conditions.clock_offset_millis = -5000);
        machine.start_process();
        fixture.sleep_until(FIRST_EPOCH + 2, 1000).await;
        fixture.assert_uploaded_at(FIRST_EPOCH, ON_TIME_MILLIS);
        fixture.assert_uploaded_at(FIRST_EPOCH + 2, ON_TIME_MILLIS);
    });
}

#[test]
fn full_disk_does_not_stop_the_upload() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        fixture.sleep_until(FIRST_EPOCH, 0).await;
        fixture.get_machine("m01").file_system.lock().is_full = true;
        fixture.sleep_until(FIRST_EPOCH + 1, 1000).await;
        fixture.assert_uploaded_at(FIRST_EPOCH + 1, ON_TIME_MILLIS);
    });
}

#[test]
fn gateway_announces_itself_when_asked() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        fixture.sleep_until(FIRST_EPOCH, 5000).await;
        assert_eq!(fixture.state.lock().announcements, []);
        fixture.state.lock().epoch_to_announce = Some(FIRST_EPOCH + 1);
        fixture.sleep_until(FIRST_EPOCH, 6100).await;
        let announced = BTreeSet::from_iter(fixture.state.lock().announcements.clone());
        assert_eq!(
            announced,
            Triple::ABC.get_groups().map(|group| (group, FIRST_EPOCH + 1)).into()
        );
    });
}

#[test]
fn restarts_without_any_group_do_not_extend_the_lifetime_of_shares() {
    for offset_millis in [0, HOUR_MILLIS, -HOUR_MILLIS] {
        run_simulation(0, async |world| {
            let stall = [("a", Behavior::Stall)];
            let fixture =
                Fixture::start_servers(&world, |f| f.state.lock().behaviors.extend(stall));
            let machine = fixture.get_machine("m01");
            fixture.sleep_until(FIRST_EPOCH, 1000).await;
            assert!(fixture.has_shares(FIRST_EPOCH));
            world.list_machines().iter().for_each(|machine| machine.kill_process());
            machine.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
            for end_millis in [8_000, 15_000, 21_000] {
                machine.kill_process();
                machine.start_process();
                fixture.sleep_until(FIRST_EPOCH, end_millis).await;
            }
            assert!(!fixture.has_shares(FIRST_EPOCH), "offset_millis={offset_millis}");
        });
    }
}

#[test]
fn gateway_that_restarts_with_a_wrong_clock_and_reaches_the_groups_late_still_delivers() {
    for offset_millis in [HOUR_MILLIS, -HOUR_MILLIS] {
        run_simulation(0, async |world| {
            let stall = [("a", Behavior::Stall)];
            let fixture =
                Fixture::start_servers(&world, |f| f.state.lock().behaviors.extend(stall));
            let machine = fixture.get_machine("m01");
            fixture.sleep_until(FIRST_EPOCH, 1000).await;
            world.list_machines().iter().for_each(|machine| machine.kill_process());
            fixture.state.lock().behaviors.clear();
            machine.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
            machine.start_process();
            fixture.sleep_until(FIRST_EPOCH, 5000).await;
            for node in world.list_machines().iter().filter(|it| !Arc::ptr_eq(it, &machine)) {
                node.start_process();
            }
            fixture.sleep_until(FIRST_EPOCH, 12_000).await;
            let state = fixture.get_record(FIRST_EPOCH).await.get_state();
            assert_eq!(state, SubmissionState::Acknowledged, "offset_millis={offset_millis}");
        });
    }
}

/// The detector must know an outcome before the epoch that repeats its votes for slow scanners.
#[test]
fn missing_findings_delay_no_outcome_for_the_detector() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        for epoch in (0..3).map(|index| FIRST_EPOCH + index) {
            fixture.sleep_until(epoch, 2000).await;
            let ledgers = fixture.state.lock().ledgers.clone();
            let mut manifest = fixture.keys.create_manifest(epoch);
            Arc::make_mut(&mut manifest).contributors.pop_first();
            let outcome = Outcome::Published { manifest, body_hash: Digest([1; 32]) };
            let entry = fixture.keys.create_entry(ledgers[0].get_head(), outcome);
            for ledger in ledgers {
                ledger.append_entries(vec![entry.clone()]).await.unwrap();
            }
            fixture.sleep_until(epoch, 9000).await;
            assert_eq!(fixture.get_gateway().get_ledger().get_head().next_epoch, epoch + 1);
            assert_eq!(fixture.state.lock().outcome_epochs.last(), Some(&epoch));
        }
    });
}
