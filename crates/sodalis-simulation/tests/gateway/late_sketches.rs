//! A submission holds its own epoch's votes, and leaves on time, in the late slot, or not at all.

use std::time::Duration;

use sodalis_mpc::merge_plaintext;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Epoch, Gap, GroupSet, LossCause};
use sodalis_simulation::world::run_simulation;
use sodalis_sketch::{Sketch, open_component};

use crate::fixture::{
    FIRST_EPOCH, Fixture, LATE_SLOT_MILLIS, ON_TIME_MILLIS, UploadCall, get_reported_host,
};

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
#[should_panic(expected = "the upload's time shows the member's load")]
fn upload_time_does_not_depend_on_the_duration_of_the_report() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        let epochs = [FIRST_EPOCH, FIRST_EPOCH + 1];
        fixture.state.lock().report_delays.insert(epochs[1], Duration::from_millis(500));
        fixture.sleep_until(epochs[1], 9000).await;
        let [light, heavy] = epochs.map(|epoch| fixture.list_uploads(epoch)[0].offset_millis);
        assert!(light.abs_diff(heavy) < 100, "the upload's time shows the member's load");
    });
}

#[test]
fn slow_report_leaves_in_a_fixed_slot_of_its_own_epoch_or_never() {
    let [on_time, late] = [ON_TIME_MILLIS, LATE_SLOT_MILLIS].map(Some);
    let cases = [
        (0, &on_time),
        (145, &on_time),
        (155, &late),
        (1140, &late),
        (1190, &None),
        (0, &on_time),
        // This report also delays the next two.
        (20_500, &None),
        (0, &None),
        (0, &late),
        (0, &on_time),
    ];
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        for (index, (delay_millis, expected)) in (0..).zip(cases) {
            let epoch = FIRST_EPOCH + index;
            fixture.state.lock().report_delays.insert(epoch, Duration::from_millis(delay_millis));
            fixture.sleep_until(epoch, 9000).await;
            if let Some(expected) = expected {
                fixture.assert_uploaded_at(epoch, expected.clone());
                assert_eq!(list_carried_epochs(&fixture, epoch), [index]);
            } else {
                fixture.assert_abstained_at(epoch, 1166..1190);
            }
        }
    });
}

#[test]
fn late_slot_doubles_after_each_withheld_epoch_until_an_upload_is_on_time() {
    run_simulation(0, async |world| {
        let delays = [3000, 3000, 3000, 0, 500].map(Duration::from_millis);
        let delays = (0..).map(|index| FIRST_EPOCH + index).zip(delays);
        let fixture =
            Fixture::start_servers(&world, |f| f.state.lock().report_delays.extend(delays));
        for (index, expected) in [(0, 1166..1190), (1, 2332..2360)] {
            fixture.sleep_until(FIRST_EPOCH + index, 3000).await;
            fixture.assert_abstained_at(FIRST_EPOCH + index, expected);
            fixture.finalize_epoch(None).await;
        }
        for (index, expected) in [(2, 4664..4700), (3, ON_TIME_MILLIS), (4, LATE_SLOT_MILLIS)] {
            fixture.sleep_until(FIRST_EPOCH + index, 9000).await;
            fixture.assert_uploaded_at(FIRST_EPOCH + index, expected);
        }
    });
}

#[test]
fn filler_has_the_times_and_sizes_of_real_shards_and_is_in_no_submission() {
    run_simulation(0, async |world| {
        let delays = [(FIRST_EPOCH + 1, Duration::from_millis(170))];
        let fixture =
            Fixture::start_servers(&world, |f| f.state.lock().report_delays.extend(delays));
        fixture.sleep_until(FIRST_EPOCH + 1, 3000).await;
        let order =
            fixture.keys.consortium.get_latest().create_layout(FIRST_EPOCH).list_upload_order();
        for (group, &index) in
            GroupSet::THREE.into_iter().flat_map(|g| order.iter().map(move |i| (g, i)))
        {
            let mut shards = fixture.state.lock().shards.clone();
            shards.retain(|shard| (shard.group, shard.index) == (group, index));
            let [real, filler, late] = &shards[..] else { panic!("got {} uploads", shards.len()) };
            // The network's delay varies by a few milliseconds.
            assert!(real.offset_millis.abs_diff(filler.offset_millis) <= 10, "shard {index}");
            assert!(index != order[0] || (150..175).contains(&real.offset_millis));
            assert!(real.blobs.iter().map(|b| b.len()).eq(filler.blobs.iter().map(|b| b.len())));
            assert!(LATE_SLOT_MILLIS.contains(&late.offset_millis) && late.id != filler.id);
        }
        fixture.assert_uploaded_at(FIRST_EPOCH + 1, LATE_SLOT_MILLIS);
    });
}

/// Returns the sorted calls of the first epoch that arrive before the late slot, and the later ones.
fn list_upload_calls(extra_host_count: u16, report_delay_millis: u64) -> [Vec<UploadCall>; 2] {
    list_delayed_upload_calls(extra_host_count, report_delay_millis, 0)
}

/// Like [`list_upload_calls`], if no timer fires for `timer_delay_millis` from just before the first slot on.
fn list_delayed_upload_calls(
    extra_host_count: u16,
    report_delay_millis: u64,
    timer_delay_millis: u64,
) -> [Vec<UploadCall>; 2] {
    let mut calls = [Vec::new(), Vec::new()];
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |fixture| {
            let mut state = fixture.state.lock();
            state.extra_host_count = extra_host_count;
            state.report_delays.insert(FIRST_EPOCH, Duration::from_millis(report_delay_millis));
        });
        fixture.sleep_until(FIRST_EPOCH, 140).await;
        tokio::time::advance(Duration::from_millis(timer_delay_millis)).await;
        for (calls, end_millis) in calls.iter_mut().zip([1000, 3000]) {
            fixture.sleep_until(FIRST_EPOCH, end_millis).await;
            calls.append(&mut fixture.state.lock().upload_calls);
            calls.sort();
        }
    });
    calls
}

#[test]
fn delayed_timer_merges_no_calls() {
    for report_delay_millis in [0, 500] {
        let expected = list_upload_calls(0, report_delay_millis);
        for timer_delay_millis in [40, 80, 200] {
            let actual = list_delayed_upload_calls(0, report_delay_millis, timer_delay_millis);
            assert_eq!(actual, expected, "timer_delay_millis={timer_delay_millis}");
        }
    }
}

#[test]
fn upload_calls_have_the_same_shards_and_lengths_whatever_the_traffic() {
    let [on_time_calls, _] = list_upload_calls(0, 0);
    let [_, late_calls] = list_upload_calls(0, 155);
    assert!(late_calls.iter().any(|call| call.shard_indexes.len() > 1), "{late_calls:?}");
    assert!(on_time_calls.len() > late_calls.len(), "{on_time_calls:?}");
    for extra_host_count in [0, 50, 5000] {
        // A report that misses the first slot leads to filler, and then to the late slot.
        for (delay_millis, is_late) in [(0, false), (145, false), (170, true), (1140, true)] {
            let expected_late_calls = if is_late { late_calls.clone() } else { Vec::new() };
            assert_eq!(
                list_upload_calls(extra_host_count, delay_millis),
                [on_time_calls.clone(), expected_late_calls],
                "extra_host_count={extra_host_count}, delay_millis={delay_millis}"
            );
        }
    }
}

#[test]
fn gateway_abstains_on_time_while_no_compute_job_runs() {
    // Nothing drives this runtime.
    let stalled_runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    run_simulation(0, async |world| {
        let handle = Some(stalled_runtime.handle().clone());
        let fixture = Fixture::start_servers(&world, |f| f.state.lock().compute_runtime = handle);
        for epoch in (0..3).map(|index| FIRST_EPOCH + index) {
            fixture.sleep_until(epoch, 3000).await;
            fixture.assert_abstained_at(epoch, 1166..1190);
        }
    });
}

#[test]
fn only_a_loss_that_is_independent_of_traffic_shows_in_the_header() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        let cases = [
            (LossCause::GatewayStarted, Some(Gap::Epoch)),
            (LossCause::CollectorUnreachable, Some(Gap::Epoch)),
            (LossCause::WindowGap, Some(Gap::Window)),
            (LossCause::SocketFull, None),
            (LossCause::MemoryLimit, None),
        ];
        for (epoch, (cause, expected)) in (0..).map(|index| FIRST_EPOCH + index).zip(cases) {
            fixture.state.lock().losses = [cause.into()].into();
            fixture.sleep_until(epoch, 1000).await;
            assert_eq!(fixture.list_uploads(epoch)[0].gap, expected, "{cause}");
            assert_eq!(fixture.get_record(epoch).await.losses, [cause.into()].into());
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
fn gateway_that_was_suspended_at_the_close_uses_the_late_slot() {
    run_simulation(0, async |world| {
        let fixture = Fixture::start_servers(&world, |_| {});
        tokio::time::sleep(Duration::from_millis(9990)).await;
        // No timer fires during the jump.
        tokio::time::advance(Duration::from_millis(490)).await;
        fixture.sleep_until(FIRST_EPOCH + 1, 1000).await;
        fixture.assert_uploaded_at(FIRST_EPOCH, LATE_SLOT_MILLIS);
        assert_eq!(list_carried_epochs(&fixture, FIRST_EPOCH), [0]);
        assert_eq!(list_carried_epochs(&fixture, FIRST_EPOCH + 1), [1]);
    });
}

#[test]
fn gateway_that_restarts_after_the_close_resends_its_header_or_abstains_at_once() {
    for (seed, crash_millis) in (0..).zip([1, 99, 150, 240, 246, 248, 250, 252, 256, 270, 700]) {
        run_simulation(seed, async |world| {
            let fixture = Fixture::start_servers(&world, |_| {});
            fixture.sleep_until(FIRST_EPOCH, crash_millis).await;
            fixture.get_machine("m01").cut_power();
            let is_resumable = fixture.has_outbox_file(FIRST_EPOCH, "header");
            fixture.get_machine("m01").start_process();
            fixture.sleep_until(FIRST_EPOCH, crash_millis + 200).await;
            let abstention_count = fixture.state.lock().abstentions.len();
            assert_eq!(abstention_count, if is_resumable { 0 } else { 3 }, "seed={seed}");
            fixture.sleep_until(FIRST_EPOCH + 1, 1000).await;

            let mut uploads = fixture.list_uploads(FIRST_EPOCH);
            uploads.dedup_by_key(|upload| upload.submission_id);
            assert!((usize::from(is_resumable)..=1).contains(&uploads.len()), "seed={seed}");
            assert_eq!(list_carried_epochs(&fixture, FIRST_EPOCH + 1), [1]);
        });
    }
}
