//! An upload starts on time however slow the gateway is, and late votes go into a later upload.

use std::time::Duration;

use sodalis_mpc::merge_plaintext;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Epoch};
use sodalis_simulation::world::run_simulation;
use sodalis_sketch::{Sketch, open_component};

use crate::fixture::{FIRST_EPOCH, Fixture, ON_TIME_MILLIS, get_reported_host};

fn reconstruct_sketch(fixture: &Fixture, epoch: Epoch) -> Sketch {
    let layout = fixture.keys.consortium.get_configuration(epoch).create_layout(epoch);
    let mut sketch = Sketch::new(&layout);
    for upload in fixture.list_uploads(epoch) {
        for shard in 0..layout.get_shard_count() {
            let mut component = vec![0; layout.get_shard_size(shard)];
            let reader = open_component(&layout, shard, &upload.components[2 * shard]).unwrap();
            reader.read_bytes(0, &mut component);
            sketch.shards[shard].table_seed = upload.descriptors[shard].table_seed;
            let sum = sketch.get_shard_mut(shard);
            sum.iter_mut().zip(component).for_each(|(sum, byte)| *sum ^= byte);
        }
    }
    sketch
}

/// Returns the epochs whose votes the upload for `epoch` holds, as indexes from `FIRST_EPOCH`.
fn list_carried_epochs(fixture: &Fixture, epoch: Epoch) -> Vec<u64> {
    let layout = fixture.keys.consortium.get_configuration(epoch).create_layout(epoch);
    let sketches = [(); 3].map(|()| reconstruct_sketch(fixture, epoch));
    let sources = merge_plaintext(&layout, &sketches, 3).sources;
    let is_carried = |index: &u64| {
        let host = get_reported_host(FIRST_EPOCH + *index);
        sources.iter().flat_map(|source| &source.hosts).any(|prefix| prefix.addr() == host)
    };
    (0..10).filter(is_carried).collect()
}

#[test]
fn first_upload_of_a_new_member_has_no_votes_from_before_its_membership() {
    let initial = TestConsortium::with_changes(6, |configuration| {
        configuration.members.pop_first();
    });
    let mut consortium = Consortium::clone(&initial.consortium);
    let mut successor = consortium.get_latest().create_successor(FIRST_EPOCH + 2);
    successor.members.clone_from(&TestConsortium::new(6).consortium.get_latest().members);
    consortium.append_version(TestConsortium::sign_configuration(successor)).unwrap();
    run_simulation(0, async |world| {
        let keys = TestConsortium { consortium: consortium.into() };
        let fixture = Fixture::start_with_keys(&world, keys, |_| {});
        fixture.sleep_until(FIRST_EPOCH + 2, 1000).await;
        assert_eq!(list_carried_epochs(&fixture, FIRST_EPOCH + 2), [2]);
    });
}

#[test]
fn slow_reports_delay_their_votes_and_never_an_upload() {
    let cases: [(&[u64], &[&[u64]]); 6] = [
        (&[0, 470], &[&[0], &[1], &[2]]),
        // The last uploaded report stands in for a late one, unless an earlier one is pending.
        (&[480, 0, 510, 9000], &[&[], &[0, 1], &[1], &[2], &[3, 4], &[5]]),
        // A lasting overload delays every report by one epoch.
        (&[700, 700, 700], &[&[], &[0], &[1], &[2, 3], &[4]]),
        (&[10_200], &[&[], &[0, 1], &[2]]),
        (&[25_000], &[&[], &[], &[], &[0, 1, 2, 3], &[4]]),
        // Votes expire after three epochs.
        (&[0, 35_000], &[&[0], &[0], &[0], &[0], &[], &[2, 3, 4, 5]]),
    ];
    for (delays_millis, expected) in cases {
        run_simulation(0, async |world| {
            let delays = (0..).zip(delays_millis);
            let delays =
                delays.map(|(index, &ms)| (FIRST_EPOCH + index, Duration::from_millis(ms)));
            let fixture =
                Fixture::start_servers(&world, |f| f.state.lock().report_delays.extend(delays));
            for (epoch, expected) in (0..).map(|index| FIRST_EPOCH + index).zip(expected) {
                fixture.sleep_until(epoch, 9000).await;
                fixture.assert_uploaded_at(epoch, ON_TIME_MILLIS);
                let carried = list_carried_epochs(&fixture, epoch);
                assert_eq!(carried, *expected, "delays_millis={delays_millis:?}");
            }
        });
    }
}

#[test]
fn uploads_start_on_time_while_no_compute_job_runs() {
    // Nothing drives this runtime.
    let stalled_runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    run_simulation(0, async |world| {
        let handle = Some(stalled_runtime.handle().clone());
        let fixture = Fixture::start_servers(&world, |f| f.state.lock().compute_runtime = handle);
        for epoch in (0..5).map(|index| FIRST_EPOCH + index) {
            fixture.sleep_until(epoch, 1000).await;
            fixture.assert_uploaded_at(epoch, ON_TIME_MILLIS);
            assert_eq!(list_carried_epochs(&fixture, epoch), [0; 0]);
        }
    });
}

#[test]
fn slow_disk_delays_neither_the_upload_nor_the_votes() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        fixture.sleep_until(FIRST_EPOCH, 0).await;
        let conditions = &fixture.get_machine("m01").conditions;
        conditions.send_modify(|conditions| conditions.disk_delay = Duration::from_secs(3));
        fixture.sleep_until(FIRST_EPOCH, 1000).await;
        fixture.assert_uploaded_at(FIRST_EPOCH, ON_TIME_MILLIS);
        assert_eq!(list_carried_epochs(&fixture, FIRST_EPOCH), [0]);
    });
}

#[test]
fn gateway_that_was_suspended_past_the_offset_takes_a_fixed_time() {
    for (delay_millis, expected) in [(0, &[0][..]), (400, &[0]), (900, &[])] {
        run_simulation(0, async |world| {
            let delays = [(FIRST_EPOCH, Duration::from_millis(delay_millis))];
            let fixture =
                Fixture::start_servers(&world, |f| f.state.lock().report_delays.extend(delays));
            tokio::time::sleep(Duration::from_millis(9900)).await;
            // No timer fires during the jump.
            tokio::time::advance(Duration::from_millis(1100)).await;
            fixture.sleep_until(FIRST_EPOCH, 3000).await;
            fixture.assert_uploaded_at(FIRST_EPOCH, 1505..1520);
            assert_eq!(list_carried_epochs(&fixture, FIRST_EPOCH), expected);
        });
    }
}

#[test]
fn crash_at_any_time_lets_one_submission_leave() {
    let crash_offsets = [100, 474, 476, 478, 480, 499, 501, 503, 506, 700];
    for (seed, crash_millis) in (0..).zip(crash_offsets) {
        run_simulation(seed, async |world| {
            // The submission of the second epoch holds the first epoch's votes, and not its own.
            let delays = [FIRST_EPOCH, FIRST_EPOCH + 1].map(|e| (e, Duration::from_millis(600)));
            let fixture =
                Fixture::start_servers(&world, |f| f.state.lock().report_delays.extend(delays));
            fixture.sleep_until(FIRST_EPOCH + 1, crash_millis).await;
            fixture.get_machine("m01").cut_power();
            fixture.get_machine("m01").start_process();
            fixture.sleep_until(FIRST_EPOCH + 2, 1000).await;

            let mut uploads = fixture.list_uploads(FIRST_EPOCH + 1);
            uploads.dedup_by_key(|upload| upload.submission_id);
            assert!(uploads.len() <= 1, "crash_millis={crash_millis}");
            assert!(uploads.len() == 1 || crash_millis < 499, "crash_millis={crash_millis}");
            assert_eq!(list_carried_epochs(&fixture, FIRST_EPOCH + 2), [2]);
        });
    }
}
