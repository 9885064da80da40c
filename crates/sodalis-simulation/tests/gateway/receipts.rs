//! Receipts, the deletion of shares, alarms, and catching up on the ledger.

use std::time::Duration;

use sodalis_host::Host;
use sodalis_protocol::submission::Verdict;
use sodalis_protocol::{Digest, GroupId};
use sodalis_simulation::world::run_simulation;
use sodalis_submitter::{Inclusion, SubmissionState, Violation};
use tokio::time::sleep;

use crate::fixture::{Behavior, FIRST_EPOCH, Fixture};

const LATE: Behavior = Behavior::Answer(Verdict::Late);

#[test]
fn state_needs_three_valid_acceptances_or_two_refusals() {
    for (behaviors, expected_state, expected_count) in [
        (&[][..], SubmissionState::Acknowledged, 3),
        (&[("a1", Behavior::Forge)], SubmissionState::Acknowledged, 3),
        (&[("a", Behavior::Forge)], SubmissionState::Pending, 2),
        (&[("a", LATE)], SubmissionState::Pending, 3),
        (&[("a", LATE), ("b", LATE), ("c", Behavior::Stall)], SubmissionState::Refused, 2),
    ] {
        run_simulation(0, async |world| {
            let behaviors = behaviors.iter().copied();
            let fixture =
                Fixture::start_servers(&world, |f| f.state.lock().behaviors.extend(behaviors));
            fixture.sleep_until(FIRST_EPOCH, 3000).await;
            let record = fixture.get_record(FIRST_EPOCH).await;
            assert_eq!(
                (record.get_state(), record.receipts.len()),
                (expected_state, expected_count)
            );
            for receipt in record.receipts.values() {
                receipt.verify_signature(&fixture.keys.consortium).unwrap();
            }
        });
    }
}

#[test]
fn finalization_deletes_the_shares_and_keeps_the_receipts() {
    run_simulation(0, async |world| {
        let stall = [("a", Behavior::Stall)];
        let fixture = Fixture::start_servers(&world, |f| f.state.lock().behaviors.extend(stall));
        fixture.sleep_until(FIRST_EPOCH, 1000).await;
        fixture.state.lock().behaviors.clear();
        fixture.sleep_until(FIRST_EPOCH, 4000).await;
        assert!(fixture.has_shares(FIRST_EPOCH));
        fixture.finalize_epoch(Some(fixture.get_record(FIRST_EPOCH).await.submission_id)).await;
        fixture.sleep_until(FIRST_EPOCH, 4200).await;
        assert!(!fixture.has_shares(FIRST_EPOCH));

        fixture.get_machine("m01").cut_power();
        fixture.get_machine("m01").start_process();
        fixture.sleep_until(FIRST_EPOCH, 5000).await;
        let record = fixture.get_record(FIRST_EPOCH).await;
        assert_eq!(record.get_state(), SubmissionState::Acknowledged);
        assert_eq!(record.inclusion, Some(Inclusion::Included));
        assert!(!fixture.has_shares(FIRST_EPOCH));
        assert_eq!(fixture.get_gateway().list_alarms(), []);
    });
}

#[test]
fn outage_does_not_accumulate_shares_or_uploads() {
    run_simulation(0, async |world| {
        let stall = [("a", Behavior::Stall)];
        let fixture = Fixture::start_servers(&world, |f| f.state.lock().behaviors.extend(stall));
        fixture.sleep_until(FIRST_EPOCH + 9, 5000).await;
        let epochs = (0..10).filter(|&index| fixture.has_shares(FIRST_EPOCH + index));
        assert_eq!(epochs.collect::<Vec<_>>(), [8, 9]);
        assert!(fixture.list_uploads(FIRST_EPOCH).iter().all(|u| u.offset_millis < 23_000));
    });
}

#[test]
fn contradicting_entry_raises_a_durable_alarm_with_evidence() {
    let [omit, include, replace]: [fn(Digest) -> Option<Digest>; 3] =
        [|_| None, Some, |_| Some(Digest([9; 32]))];
    for (behaviors, choose_id, expected) in [
        (&[][..], omit, Some(Violation::AcknowledgedButExcluded)),
        (&[], replace, Some(Violation::AcknowledgedButExcluded)),
        (&[("a", LATE), ("b", LATE)], include, Some(Violation::RefusedButIncluded)),
        (&[("a", LATE), ("b", LATE)], replace, Some(Violation::ForeignSubmission)),
        (&[("a", LATE), ("b", LATE)], omit, None),
        (&[("a", LATE)], omit, None),
    ] {
        run_simulation(0, async |world| {
            let behaviors = behaviors.iter().copied();
            let fixture =
                Fixture::start_servers(&world, |f| f.state.lock().behaviors.extend(behaviors));
            fixture.sleep_until(FIRST_EPOCH, 1000).await;
            let submission_id = fixture.get_record(FIRST_EPOCH).await.submission_id;
            let machine = fixture.get_machine("m01");
            machine.cut_power();
            fixture.finalize_epoch(choose_id(submission_id)).await;
            for offset_millis in [3000, 5000] {
                machine.cut_power();
                machine.start_process();
                fixture.sleep_until(FIRST_EPOCH, offset_millis).await;
                let alarm = fixture.get_gateway().list_alarms().pop();
                assert_eq!(alarm.as_ref().map(|alarm| alarm.violation), expected);
                if let Some(alarm) = alarm {
                    alarm.entry.verify_signatures(&fixture.keys.consortium).unwrap();
                    alarm.submission.receipts[&GroupId::A]
                        .verify_signature(&fixture.keys.consortium)
                        .unwrap();
                }
            }
        });
    }
}

#[test]
fn gateway_with_an_old_disk_is_not_current_until_it_has_caught_up() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        fixture.sleep_until(FIRST_EPOCH, 1000).await;
        let machine = fixture.get_machine("m01");
        let backup = machine.file_system.lock().take_backup();
        fixture.finalize_epoch(None).await;
        fixture.sleep_until(FIRST_EPOCH, 2000).await;
        assert_eq!(fixture.get_gateway().check_catch_up(), Ok(()));

        machine.cut_power();
        *machine.file_system.lock() = backup;
        machine.start_process();
        fixture.sleep_until(FIRST_EPOCH, 2010).await;
        let gateway = fixture.get_gateway();
        assert!(gateway.check_catch_up().is_err());
        let is_current = || gateway.check_catch_up().is_ok();
        world.wait_until(Duration::from_secs(1), is_current).await.unwrap();
        assert_eq!(gateway.get_ledger().get_head().next_epoch, FIRST_EPOCH + 1);
    });
}

#[test]
fn gateway_with_a_disk_from_before_the_receipts_recovers_them_or_shows_the_inclusion() {
    let accept = Behavior::Answer(Verdict::Accepted);
    for (behavior, is_counted, expected) in [
        (accept, true, (SubmissionState::Acknowledged, 3, Some(Inclusion::Included))),
        (Behavior::Expire, true, (SubmissionState::Pending, 0, Some(Inclusion::Included))),
        (Behavior::Expire, false, (SubmissionState::Pending, 0, Some(Inclusion::Excluded))),
    ] {
        run_simulation(0, async |world| {
            let set_behavior = |fixture: &Fixture, behavior| {
                fixture.state.lock().behaviors.extend(["a", "b", "c"].map(|name| (name, behavior)));
            };
            let delay = Behavior::Delay(Duration::from_millis(400));
            let fixture = Fixture::start_servers(&world, |fixture| set_behavior(fixture, delay));
            fixture.sleep_until(FIRST_EPOCH, 450).await;
            let machine = fixture.get_machine("m01");
            let backup = machine.file_system.lock().take_backup();
            let submission_id = fixture.get_record(FIRST_EPOCH).await.submission_id;
            fixture.sleep_until(FIRST_EPOCH, 2000).await;
            fixture.finalize_epoch(is_counted.then_some(submission_id)).await;

            fixture.sleep_until(FIRST_EPOCH + 3, 2000).await;
            machine.cut_power();
            *machine.file_system.lock() = backup;
            set_behavior(&fixture, behavior);
            machine.start_process();
            fixture.sleep_until(FIRST_EPOCH + 3, 6000).await;
            let record = fixture.get_record(FIRST_EPOCH).await;
            assert_eq!((record.get_state(), record.receipts.len(), record.inclusion), expected);
            assert_eq!(fixture.get_gateway().list_alarms(), []);
        });
    }
}

#[test]
fn acknowledgement_survives_a_power_loss_as_soon_as_it_is_shown() {
    for seed in 0..10 {
        run_simulation(seed, async |world| {
            let fixture = Fixture::start_servers(&world, |_| {});
            fixture.sleep_until(FIRST_EPOCH, 252).await;
            let get_state = async || fixture.get_record(FIRST_EPOCH).await.get_state();
            while get_state().await == SubmissionState::Pending {
                sleep(Duration::from_millis(1)).await;
            }
            fixture.state.lock().behaviors.insert("a", Behavior::Stall);
            fixture.get_machine("m01").cut_power();
            fixture.get_machine("m01").start_process();
            fixture.sleep_until(FIRST_EPOCH, 3000).await;
            assert_eq!(get_state().await, SubmissionState::Acknowledged, "seed={seed}");
        });
    }
}

#[test]
fn record_that_meets_a_full_disk_is_served_and_stored_later() {
    run_simulation(0, async |world| {
        // The missing receipt delays the record's write until after the ledger's.
        let stall = [("a", Behavior::Stall)];
        let fixture = Fixture::start_servers(&world, |f| f.state.lock().behaviors.extend(stall));
        let machine = fixture.get_machine("m01");
        fixture.sleep_until(FIRST_EPOCH, 1000).await;
        fixture.finalize_epoch(Some(fixture.get_record(FIRST_EPOCH).await.submission_id)).await;
        fixture.sleep_until(FIRST_EPOCH, 2000).await;
        machine.file_system.lock().is_full = true;
        fixture.sleep_until(FIRST_EPOCH, 4000).await;
        let record = fixture.get_record(FIRST_EPOCH).await;
        assert_eq!((record.receipts.len(), record.inclusion), (2, Some(Inclusion::Included)));

        machine.file_system.lock().is_full = false;
        fixture.sleep_until(FIRST_EPOCH, 9000).await;
        machine.cut_power();
        machine.start_process();
        fixture.sleep_until(FIRST_EPOCH, 9500).await;
        assert_eq!(fixture.get_record(FIRST_EPOCH).await, record);
    });
}

#[test]
fn results_continue_from_memory_on_a_full_disk_and_are_stored_later() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        let machine = fixture.get_machine("m01");
        for (index, is_full) in (0..).zip([true, true, true, false]) {
            fixture.sleep_until(FIRST_EPOCH + index, 1000).await;
            machine.file_system.lock().is_full = is_full;
            fixture.finalize_epoch(None).await;
            fixture.sleep_until(FIRST_EPOCH + index, 1200).await;
            let ledger = fixture.get_gateway().get_ledger().clone();
            assert_eq!(ledger.read_entries(FIRST_EPOCH, 10).await.unwrap().len() as u64, index + 1);
            assert_eq!(ledger.get_write_error().is_some(), is_full, "index={index}");
        }
        world.list_machines().iter().for_each(|machine| machine.cut_power());
        machine.start_process();
        fixture.sleep_until(FIRST_EPOCH + 3, 2000).await;
        let entries = fixture.get_gateway().get_ledger().read_entries(FIRST_EPOCH, 10).await;
        assert_eq!(entries.unwrap().len(), 4);
    });
}

#[test]
fn damaged_record_and_alarm_are_set_aside_without_a_false_alarm() {
    // Without receipts, only the checksum reveals the damage.
    for behavior in [Behavior::Answer(Verdict::Accepted), Behavior::Expire] {
        run_simulation(0, async |world| {
            let behaviors = ["a", "b", "c"].map(|name| (name, behavior));
            let fixture =
                Fixture::start_servers(&world, |f| f.state.lock().behaviors.extend(behaviors));
            fixture.sleep_until(FIRST_EPOCH, 1000).await;
            let submission_id = fixture.get_record(FIRST_EPOCH).await.submission_id;
            let (mut damaged_id, machine) = (submission_id, fixture.get_machine("m01"));
            damaged_id.0[0] ^= 1;
            let disk = machine.get_process().unwrap().get_disk();
            let paths = ["outbox-v1", "alarms-v1"].map(|name| format!("{name}/{FIRST_EPOCH}.json"));
            let text = String::from_utf8(disk.read_file(&paths[0]).unwrap()).unwrap();
            let text = text.replacen(&submission_id.to_string(), &damaged_id.to_string(), 1);
            disk.write_file(&paths[0], &[text.as_bytes()]).unwrap();
            disk.write_file(&paths[1], &[b"{\"violation\":"]).unwrap();

            machine.kill_process();
            fixture.finalize_epoch(Some(submission_id)).await;
            machine.start_process();
            fixture.sleep_until(FIRST_EPOCH, 5000).await;
            assert_eq!(fixture.get_gateway().list_alarms(), []);
            assert_eq!(fixture.get_record(FIRST_EPOCH).await.inclusion, Some(Inclusion::Included));
            let files = machine.file_system.lock().list_files();
            assert!(
                paths.iter().all(|path| files.contains(&format!("{path}.corrupt"))),
                "{files:?}"
            );
        });
    }
}
