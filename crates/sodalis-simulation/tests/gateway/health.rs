//! The problems that a gateway reports, and which of them make it unhealthy.

use sodalis_collector::CountSink;
use sodalis_detect::MemberSettings;
use sodalis_host::Host;
use sodalis_intake::{Intake, IntakeParameters};
use sodalis_protocol::config::Approvals;
use sodalis_protocol::ledger::{Outcome, UnsignedEntry};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{GroupId, Party, SigningKey};
use sodalis_simulation::world::run_simulation;
use tokio::sync::watch;

use crate::fixture::{FIRST_EPOCH, Fixture, ON_TIME_MILLIS};

/// Starts an intake without a collector, and the health monitor.
async fn start_monitor(fixture: &Fixture, had_records: bool) -> Intake {
    fixture.sleep_until(FIRST_EPOCH, 1000).await;
    let (gateway, process) =
        (fixture.get_gateway(), fixture.get_machine("m01").get_process().unwrap());
    let file = format!(r#"{{"collectors": [], "has_records": {had_records}}}"#);
    process.get_disk().write_file("collectors-v1.json", &[file.as_bytes()]).unwrap();
    let parameters = IntakeParameters {
        host: process.clone(),
        consortium: watch::channel(fixture.keys.consortium.clone()).1,
        member: MemberSettings {
            address_space: vec!["10.0.0.0/16".parse().unwrap()],
            ..Default::default()
        },
        clock: gateway.create_intake_clock(),
    };
    let intake = Intake::start_with_parameters(parameters, &mut process.create_router()).unwrap();
    intake.restore_collectors().await;
    let monitored_intake = intake.clone();
    tokio::spawn(async move { gateway.monitor_health(&monitored_intake).await });
    intake
}

/// Returns the `kind` and `is_critical` of each problem.
fn list_problems(fixture: &Fixture, intake: &Intake) -> Vec<(&'static str, bool)> {
    let problems = fixture.get_gateway().list_problems(intake);
    let is_healthy = fixture.get_gateway().check_health(intake).is_ok();
    assert_eq!(is_healthy, problems.iter().all(|problem| !problem.is_critical));
    problems.into_iter().map(|problem| (problem.kind, problem.is_critical)).collect()
}

#[test]
fn gateway_is_healthy_only_once_all_listeners_of_its_collector_count() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        let intake = start_monitor(&fixture, false).await;
        let addresses = [2055, 6343].map(|port| ([127, 0, 0, 1], port).into());
        intake.expect_listeners(&addresses);
        for address in addresses {
            assert_eq!(list_problems(&fixture, &intake), [("catching_up", true)]);
            intake.advance_watermark(address, FIRST_EPOCH + 1);
        }
        assert_eq!(list_problems(&fixture, &intake), []);
    });
}

#[test]
fn missing_flows_are_critical_only_if_there_were_some_before_the_start() {
    for had_records in [false, true] {
        run_simulation(0, async |world| {
            let fixture = Fixture::start_servers(&world, |_| {});
            let intake = start_monitor(&fixture, had_records).await;
            assert_eq!(list_problems(&fixture, &intake), []);
            fixture.sleep_until(FIRST_EPOCH + 6, 0).await;
            assert_eq!(list_problems(&fixture, &intake), [("no_flows", had_records)]);
        });
    }
}

#[test]
fn third_withheld_epoch_after_that_of_the_start_is_critical() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        let intake = start_monitor(&fixture, false).await;
        for (index, expected) in (0..).zip([None, Some(false), Some(false), Some(true)]) {
            let epoch = FIRST_EPOCH + index;
            fixture.sleep_until(epoch, 2000).await;
            fixture.finalize_epoch(Some(fixture.get_record(epoch).await.submission_id)).await;
            fixture.sleep_until(epoch, 3000).await;
            let expected = expected.map(|is_critical| ("epochs_withheld", is_critical));
            assert_eq!(list_problems(&fixture, &intake), expected.as_slice());
        }
    });
}

#[test]
fn full_disk_is_critical_until_writes_succeed_again() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        let intake = start_monitor(&fixture, false).await;
        fixture.get_machine("m01").file_system.lock().is_full = true;
        fixture.sleep_until(FIRST_EPOCH + 1, 1000).await;
        assert_eq!(list_problems(&fixture, &intake), [("disk_failing", true)]);
        fixture.get_machine("m01").file_system.lock().is_full = false;
        fixture.sleep_until(FIRST_EPOCH + 3, 1000).await;
        assert_eq!(list_problems(&fixture, &intake), []);
    });
}

#[test]
fn ledger_that_stops_at_an_overdue_epoch_is_critical() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        let intake = start_monitor(&fixture, false).await;
        fixture.sleep_until(FIRST_EPOCH, 2000).await;
        fixture.finalize_epoch(Some(fixture.get_record(FIRST_EPOCH).await.submission_id)).await;
        for (epoch, expected) in [(FIRST_EPOCH + 3, false), (FIRST_EPOCH + 4, true)] {
            fixture.sleep_until(epoch, 2000).await;
            assert_eq!(
                list_problems(&fixture, &intake).contains(&("ledger_stalled", true)),
                expected
            );
        }
    });
}

#[test]
fn missing_signing_key_is_critical() {
    run_simulation(0, async |world| {
        let keys = TestConsortium::with_changes(5, |configuration| {
            let member = configuration.members.values_mut().next().unwrap();
            member.signing_key = SigningKey::from_seed([7; 32]).get_public_key();
        });
        let fixture = Fixture::start_with_keys(&world, keys, |_| {});
        let intake = start_monitor(&fixture, false).await;
        assert_eq!(list_problems(&fixture, &intake), [("signing_key_missing", true)]);
    });
}

#[test]
fn failing_epochs_and_a_stall_are_critical_and_name_the_missing_group() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        let intake = start_monitor(&fixture, false).await;
        let (gateway, ledgers) = (fixture.get_gateway(), fixture.state.lock().ledgers.clone());
        for (epoch, is_critical) in
            [(FIRST_EPOCH, None), (FIRST_EPOCH + 1, Some(false)), (FIRST_EPOCH + 2, Some(true))]
        {
            fixture.sleep_until(epoch, 2000).await;
            let entry = fixture.keys.create_entry(ledgers[0].get_head(), Outcome::Failed);
            for ledger in &ledgers {
                ledger.append_entries(vec![entry.clone()]).await.unwrap();
            }
            fixture.sleep_until(epoch, 3000).await;
            let expected = is_critical.map(|is_critical| ("epochs_failing", is_critical));
            assert_eq!(list_problems(&fixture, &intake), expected.as_slice());
        }
        let is_in_group = |name: &str| name.starts_with('c');
        let machines = world.list_machines().into_iter();
        machines.filter(|it| is_in_group(it.identity.name.as_str())).for_each(|it| it.cut_power());
        fixture.sleep_until(FIRST_EPOCH + 7, 0).await;
        let expected = format!(
            "the result of epoch {} is overdue; group c is unreachable\n\
             every epoch has failed since epoch {} (timeout); group c is unreachable",
            FIRST_EPOCH + 3,
            FIRST_EPOCH
        );
        assert_eq!(gateway.check_health(&intake), Err(expected));
        assert!(list_problems(&fixture, &intake).contains(&("group_missing", false)));
    });
}

#[test]
fn first_failed_epoch_is_named_if_several_entries_arrive_at_once() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        let intake = start_monitor(&fixture, false).await;
        let (gateway, ledgers) = (fixture.get_gateway(), fixture.state.lock().ledgers.clone());
        fixture.sleep_until(FIRST_EPOCH, 2000).await;
        fixture.finalize_epoch(Some(fixture.get_record(FIRST_EPOCH).await.submission_id)).await;
        fixture.sleep_until(FIRST_EPOCH + 20, 2000).await;
        let mut entries = Vec::new();
        for _ in 0..20 {
            let entry = fixture.keys.create_entry(ledgers[0].get_head(), Outcome::Failed);
            ledgers[0].append_entries(vec![entry.clone()]).await.unwrap();
            entries.push(entry);
        }
        gateway.get_ledger().append_entries(entries).await.unwrap();
        fixture.sleep_until(FIRST_EPOCH + 20, 4000).await;
        let problems = gateway.list_problems(&intake);
        let problem = problems.iter().find(|it| it.kind == "epochs_failing").unwrap();
        let expected = format!("every epoch has failed since epoch {} ", FIRST_EPOCH + 1);
        assert!(problem.message.starts_with(&expected) && problem.is_critical, "{problem:?}");
    });
}

#[test]
fn gateway_submits_to_a_new_operator_only_after_the_approval() {
    run_simulation(0, async |world| {
        let founded = TestConsortium::new(5);
        let (parent, genesis) = (founded.consortium.get_latest(), founded.consortium.get_genesis());
        let (mut successor, operator_key) =
            (parent.create_successor(FIRST_EPOCH), SigningKey::from_seed([7; 32]));
        successor.replaced_group = Some(GroupId::C);
        successor.groups.c.operator_key = Some(operator_key.get_public_key());
        successor.groups.c.signing_key =
            TestConsortium::get_rotated_key(&Party::Group(GroupId::C)).get_public_key();
        let mut approvals = Approvals::from_version(parent, None);
        approvals.0.extend(Approvals::from_version(&successor, Some(parent)).0);
        let mut proposal = TestConsortium::sign_proposal(successor);
        proposal.sign(&operator_key);
        let entry =
            UnsignedEntry::new(FIRST_EPOCH, genesis.hash, Outcome::Failed, Some(proposal.into()));
        let (entry, mut history) = (founded.sign_entry(entry), (*founded.consortium).clone());
        history.apply_entry(&entry).unwrap();
        let fixture =
            Fixture::start_with_keys(&world, TestConsortium { consortium: history.into() }, |_| {});
        let intake = start_monitor(&fixture, false).await;
        let ledgers = fixture.state.lock().ledgers.clone();
        for ledger in ledgers {
            ledger.append_entries(vec![entry.clone()]).await.unwrap();
        }
        let find_problem = || {
            list_problems(&fixture, &intake).into_iter().find(|it| it.0 == "operator_unapproved")
        };

        let window_length = parent.timing.get_window_length();
        for epoch in (1..window_length).map(|offset| FIRST_EPOCH + offset) {
            assert_ne!(find_problem(), Some(("operator_unapproved", true)));
            fixture.sleep_until(epoch, 2000).await;
            fixture.assert_uploaded_at(epoch, ON_TIME_MILLIS);
            assert!(find_problem().is_some());
            fixture.finalize_epoch(Some(fixture.get_record(epoch).await.submission_id)).await;
        }
        let first_epoch = FIRST_EPOCH + window_length;
        fixture.sleep_until(first_epoch, 5000).await;
        fixture.assert_abstained_at(first_epoch, 0..100);
        assert!(fixture.state.lock().shards.iter().all(|shard| shard.epoch < first_epoch));
        assert_eq!(find_problem(), Some(("operator_unapproved", true)));

        fixture.get_gateway().set_approvals(approvals);
        fixture.sleep_until(first_epoch + 1, 300).await;
        fixture.assert_uploaded_at(first_epoch + 1, ON_TIME_MILLIS);
        assert_eq!(find_problem(), None);
    });
}
