//! What the gateway shows is on its disk, and obsolete shares are not.

use std::sync::Arc;
use std::time::Duration;

use sodalis_protocol::submission::Verdict;
use sodalis_protocol::{Loss, LossCause, Party};
use sodalis_simulation::faults::Fault;
use sodalis_simulation::world::run_simulation;
use sodalis_submitter::{Inclusion, SubmissionState};
use tokio::time::sleep;

use crate::fixture::{Behavior, FIRST_EPOCH, Fixture};

#[test]
fn records_of_a_long_disk_outage_are_stored_as_soon_as_it_ends() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        let machine = fixture.get_machine("m01");
        fixture.sleep_until(FIRST_EPOCH, 0).await;
        machine.file_system.lock().is_full = true;
        let mut records = Vec::new();
        for epoch in (0..8).map(|index| FIRST_EPOCH + index) {
            fixture.sleep_until(epoch, 1000).await;
            fixture.finalize_epoch(Some(fixture.get_record(epoch).await.submission_id)).await;
            fixture.sleep_until(epoch, 4000).await;
            records.push(fixture.get_record(epoch).await);
        }
        machine.file_system.lock().is_full = false;
        sleep(Duration::from_secs(2)).await;
        machine.cut_power();
        machine.start_process();
        sleep(Duration::from_secs(1)).await;
        for record in records {
            let stored = fixture.get_gateway().find_submission(record.epoch).await.unwrap();
            assert_eq!(stored, Some(record));
        }
    });
}

#[test]
fn record_is_shown_only_once_a_power_loss_keeps_it() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        let machine = fixture.get_machine("m01");
        let find_record = async || fixture.get_gateway().find_durable_submission(FIRST_EPOCH).await;
        fixture.sleep_until(FIRST_EPOCH, 0).await;
        machine.file_system.lock().is_full = true;
        fixture.sleep_until(FIRST_EPOCH, 1000).await;
        let record = fixture.get_record(FIRST_EPOCH).await;
        assert_eq!(record.receipts.len(), 3);
        assert!(find_record().await.is_err(), "unsaved receipts are shown");
        fixture.finalize_epoch(Some(record.submission_id)).await;
        fixture.sleep_until(FIRST_EPOCH, 4000).await;
        assert!(find_record().await.is_err(), "an unsaved final record is shown");
        machine.file_system.lock().is_full = false;
        sleep(Duration::from_secs(2)).await;
        let shown = find_record().await.unwrap().unwrap();
        machine.cut_power();
        machine.start_process();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(find_record().await.unwrap(), Some(shown));
    });
}

#[test]
fn losses_and_receipts_of_a_pending_submission_survive_a_power_loss() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |fixture| {
            let mut state = fixture.state.lock();
            state.behaviors.insert("a", Behavior::Stall);
            state.losses.insert(Loss { cause: LossCause::CollectorUnreachable, collector: None });
        });
        fixture.sleep_until(FIRST_EPOCH, 1000).await;
        let record = fixture.get_record(FIRST_EPOCH).await;
        assert!(record.receipts.len() == 2 && !record.losses.is_empty(), "{record:?}");
        fixture.state.lock().behaviors.extend(["b", "c"].map(|name| (name, Behavior::Stall)));
        fixture.get_machine("m01").cut_power();
        fixture.get_machine("m01").start_process();
        fixture.sleep_until(FIRST_EPOCH, 2000).await;
        assert_eq!(fixture.get_record(FIRST_EPOCH).await, record);
    });
}

#[test]
fn shares_of_a_prompt_upload_never_reach_the_disk() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        for offset_millis in (0..3000).step_by(10) {
            fixture.sleep_until(FIRST_EPOCH, offset_millis).await;
            assert!(!fixture.has_shares(FIRST_EPOCH), "offset_millis={offset_millis}");
        }
        assert!(fixture.has_outbox_file(FIRST_EPOCH, "header"));
        fixture.finalize_epoch(Some(fixture.get_record(FIRST_EPOCH).await.submission_id)).await;
        fixture.sleep_until(FIRST_EPOCH, 3200).await;
        assert!(!fixture.has_outbox_file(FIRST_EPOCH, "header"));
    });
}

#[test]
fn shares_of_a_slow_upload_are_not_synced_and_a_power_loss_costs_no_receipt() {
    for seed in 0..10 {
        run_simulation(seed, async |world| {
            let stall = [("c", Behavior::Stall)];
            let fixture =
                Fixture::start_servers(&world, |f| f.state.lock().behaviors.extend(stall));
            let machine = fixture.get_machine("m01");
            fixture.sleep_until(FIRST_EPOCH, 700).await;
            assert!(!fixture.has_shares(FIRST_EPOCH));
            let synced_bytes = machine.file_system.lock().count_synced_bytes();
            fixture.sleep_until(FIRST_EPOCH, 1500).await;
            assert!(fixture.has_shares(FIRST_EPOCH));
            assert_eq!(machine.file_system.lock().count_synced_bytes(), synced_bytes);

            machine.cut_power();
            fixture.state.lock().behaviors.clear();
            machine.start_process();
            fixture.sleep_until(FIRST_EPOCH, 2000).await;
            let state = fixture.get_record(FIRST_EPOCH).await.get_state();
            assert_eq!(state, SubmissionState::Acknowledged, "seed={seed}");
        });
    }
}

/// The header leaves after 250 ms, and all shares are stored 700 ms later.
#[test]
fn gateway_that_crashes_just_after_its_header_resends_the_shards_that_did_not_arrive() {
    for crash_millis in [300, 450, 700] {
        run_simulation(0, async |world| {
            let fixture = Fixture::start_servers(&world, |_| {});
            let machine = fixture.get_machine("m01");
            fixture.sleep_until(FIRST_EPOCH, 0).await;
            let addresses = ["a2", "b1"].map(|name| fixture.get_machine(name).address.clone());
            machine.conditions.send_modify(|it| it.stalled_bulk_addresses = addresses.into());
            fixture.sleep_until(FIRST_EPOCH, crash_millis).await;
            assert_eq!(fixture.list_uploads(FIRST_EPOCH).len(), 1, "only group c has all shards");
            machine.kill_process();
            sleep(Duration::from_millis(50)).await;
            machine.conditions.send_modify(|it| it.stalled_bulk_addresses.clear());
            machine.start_process();
            fixture.sleep_until(FIRST_EPOCH, 1500).await;
            let record = fixture.get_record(FIRST_EPOCH).await;
            assert_eq!(record.get_state(), SubmissionState::Acknowledged, "{crash_millis} ms");
            fixture.finalize_epoch(Some(record.submission_id)).await;
            fixture.sleep_until(FIRST_EPOCH, 2000).await;
            assert!(!fixture.has_outbox_file(FIRST_EPOCH, "transit"));
        });
    }
}

#[test]
fn gateway_that_restarts_without_any_group_deletes_its_shares() {
    run_simulation(0, async |world| {
        let stall = [("a", Behavior::Stall)];
        let fixture = Fixture::start_servers(&world, |f| f.state.lock().behaviors.extend(stall));
        fixture.sleep_until(FIRST_EPOCH, 1000).await;
        for machine in world.list_machines() {
            machine.kill_process();
            if matches!(machine.identity.party, Party::Member(_)) {
                machine.start_process();
            }
        }
        fixture.sleep_until(FIRST_EPOCH, 19_000).await;
        assert!(fixture.has_shares(FIRST_EPOCH));
        fixture.sleep_until(FIRST_EPOCH, 22_000).await;
        assert!(!fixture.has_shares(FIRST_EPOCH));
    });
}

#[test]
fn gateway_with_an_empty_disk_denies_no_submission_that_the_result_lists() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        fixture.sleep_until(FIRST_EPOCH, 1000).await;
        let submission_id = fixture.get_record(FIRST_EPOCH).await.submission_id;
        let machine = fixture.get_machine("m01");
        machine.cut_power();
        *machine.file_system.lock() = Default::default();
        machine.start_process();
        fixture.sleep_until(FIRST_EPOCH, 2000).await;
        fixture.finalize_epoch(Some(submission_id)).await;
        fixture.sleep_until(FIRST_EPOCH, 3000).await;
        assert_eq!(fixture.get_gateway().find_abstention(FIRST_EPOCH), None);
        // A derived record would change the state that the earlier disk has shown.
        assert_eq!(fixture.get_gateway().find_settled_submission(FIRST_EPOCH).await.unwrap(), None);
    });
}

#[test]
fn first_answer_after_the_result_has_the_final_state() {
    run_simulation(0, async |world| {
        let delay = [("c", Behavior::Delay(Duration::from_secs(2)))];
        let fixture = Fixture::start_servers(&world, |f| f.state.lock().behaviors.extend(delay));
        fixture.sleep_until(FIRST_EPOCH, 1000).await;
        fixture.finalize_epoch(Some(fixture.get_record(FIRST_EPOCH).await.submission_id)).await;
        let gateway = fixture.get_gateway();
        gateway.get_ledger().wait_for_epoch(FIRST_EPOCH).await;
        assert_eq!(fixture.get_record(FIRST_EPOCH).await.inclusion, None);
        let first_answer = gateway.find_settled_submission(FIRST_EPOCH).await.unwrap();
        fixture.sleep_until(FIRST_EPOCH, 9000).await;
        assert_eq!(first_answer, Some(fixture.get_record(FIRST_EPOCH).await));
    });
}

/// The upload does not wait for the disk, whose latency may depend on traffic.
#[test]
fn submission_has_a_record_after_a_crash_before_its_first_write() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        let machine = fixture.get_machine("m01");
        fixture.sleep_until(FIRST_EPOCH, 0).await;
        machine.conditions.send_modify(|conditions| conditions.disk_delay = Duration::from_secs(5));
        fixture.sleep_until(FIRST_EPOCH, 2000).await;
        let submission_id = fixture.list_uploads(FIRST_EPOCH)[0].submission_id;
        machine.kill_process();
        machine.conditions.send_modify(|conditions| conditions.disk_delay = Duration::ZERO);
        machine.start_process();
        fixture.finalize_epoch(Some(submission_id)).await;
        fixture.sleep_until(FIRST_EPOCH, 6000).await;
        for _ in 0..2 {
            let record = fixture.get_gateway().find_settled_submission(FIRST_EPOCH).await.unwrap();
            let record = record.expect("a counted submission has no record");
            assert_eq!(record.submission_id, submission_id);
            assert_eq!(record.inclusion, Some(Inclusion::Included));
            assert_eq!(record.losses, [LossCause::RecordLost.into()].into());
            machine.cut_power();
            machine.start_process();
            sleep(Duration::from_secs(1)).await;
        }
    });
}

/// A documented limit: a gateway that is cut off cannot tell a final epoch from an open one.
#[test]
fn state_at_an_isolated_gateway_is_fixed_only_once_it_has_the_result() {
    run_simulation(0, async |world| {
        let delay = [("c", Behavior::Delay(Duration::from_secs(2)))];
        let fixture = Fixture::start_servers(&world, |f| f.state.lock().behaviors.extend(delay));
        fixture.sleep_until(FIRST_EPOCH, 1000).await;
        let (gateway, machine) = (fixture.get_gateway(), fixture.get_machine("m01"));
        let read_record =
            async || gateway.find_settled_submission(FIRST_EPOCH).await.unwrap().unwrap();
        let isolation = Fault::Isolation.inject_into(&machine, Duration::from_secs(1));
        let ((), first) = tokio::join!(biased; isolation, async {
            fixture.finalize_epoch(Some(read_record().await.submission_id)).await;
            fixture.state.lock().behaviors.insert("c", Behavior::Answer(Verdict::Accepted));
            sleep(Duration::from_millis(500)).await;
            read_record().await
        });
        fixture.sleep_until(FIRST_EPOCH, 9000).await;
        assert_eq!(
            [first, read_record().await].map(|record| (record.get_state(), record.inclusion)),
            [
                (SubmissionState::Pending, None),
                (SubmissionState::Acknowledged, Some(Inclusion::Included))
            ]
        );
    });
}

#[test]
fn hung_disk_stops_gaining_threads_while_the_uploads_continue() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        fixture.sleep_until(FIRST_EPOCH, 0).await;
        let machine = fixture.get_machine("m01");
        machine.conditions.send_modify(|it| it.disk_delay = Duration::from_secs(86_400));
        let mut job_counts = Vec::new();
        for epoch in [FIRST_EPOCH + 9, FIRST_EPOCH + 13] {
            fixture.sleep_until(epoch, 5000).await;
            assert_eq!(fixture.list_uploads(epoch).len(), 3);
            job_counts.push(Arc::strong_count(&fixture.state.lock().job_reference));
        }
        // The simulation also delays the one job of each epoch that needs no disk.
        assert!(job_counts[1] <= job_counts[0] + 4, "job_counts={job_counts:?}");
    });
}
