//! Receipts, the deletion of shares, alarms, and catching up on the ledger.

use std::time::Duration;

use sodalis_member::gateway::submission::{Inclusion, SubmissionState, Violation};
use sodalis_protocol::submission::Verdict;
use sodalis_protocol::{Digest, GroupId};
use sodalis_simulation::world::run_simulation;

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
        let fixture = Fixture::start_servers(&world, |_| {});
        fixture.sleep_until(FIRST_EPOCH, 1000).await;
        assert!(fixture.has_shares(FIRST_EPOCH));
        fixture.finalize_epoch(Some(fixture.get_record(FIRST_EPOCH).await.submission_id)).await;
        fixture.sleep_until(FIRST_EPOCH, 1200).await;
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
