//! What one faulty group can do to the uploads that the other two receive.

use sodalis_protocol::GroupId;
use sodalis_simulation::world::run_simulation;

use crate::fixture::{Behavior, FIRST_EPOCH, Fixture, ON_TIME_MILLIS};

const HOUR_MILLIS: i64 = 3_600_000;

/// A misdirected shard would give an honest group a third component, and use up its member's limit.
#[test]
fn false_rosters_and_held_shards_neither_delay_nor_add_to_the_other_groups_uploads() {
    for (behavior, expected_copy_counts) in
        [(Behavior::Redirect, 2..=4), (Behavior::HoldShards, 1..=1)]
    {
        run_simulation(0, async |world| {
            let fixture = Fixture::start_servers(&world, |fixture| {
                fixture.state.lock().behaviors.insert("c", behavior);
            });
            let count_shards = |epoch, group| {
                let state = fixture.state.lock();
                state.shards.iter().filter(|it| (it.epoch, it.group) == (epoch, group)).count()
            };
            let layout = fixture.keys.consortium.get_latest().create_layout(FIRST_EPOCH);
            fixture.sleep_until(FIRST_EPOCH, 2000).await;
            let copy_count =
                count_shards(FIRST_EPOCH, GroupId::C).div_ceil(layout.get_shard_count());
            assert!(expected_copy_counts.contains(&copy_count), "copy_count={copy_count}");

            fixture.sleep_until(FIRST_EPOCH + 2, 5000).await;
            for epoch in (0..3).map(|index| FIRST_EPOCH + index) {
                for group in [GroupId::A, GroupId::B] {
                    assert_eq!(count_shards(epoch, group), layout.get_shard_count());
                    let mut uploads = fixture.list_uploads(epoch).into_iter();
                    let offset_millis = uploads.find(|it| it.group == group).unwrap().offset_millis;
                    assert!(
                        ON_TIME_MILLIS.contains(&offset_millis),
                        "offset_millis={offset_millis}"
                    );
                }
            }
        });
    }
}

#[test]
fn false_times_between_two_honest_clocks_cause_neither_an_abstention_nor_a_late_upload() {
    for wrong_offset_millis in [-HOUR_MILLIS, -4_000, -1_500, 1_500, HOUR_MILLIS] {
        run_simulation(0, async |world| {
            let set_offset = |fixture: &Fixture, group, offset_millis| {
                for number in 1..=3 {
                    let machine = fixture.get_machine(&format!("{group}{number}"));
                    machine.conditions.send_modify(|it| it.clock_offset_millis = offset_millis);
                }
            };
            let fixture = Fixture::start_servers(&world, |fixture| {
                set_offset(fixture, GroupId::B, wrong_offset_millis);
            });
            for index in 0..5 {
                let (epoch, offset_millis) = (FIRST_EPOCH + index, index as i64 % 2);
                set_offset(&fixture, GroupId::C, offset_millis * wrong_offset_millis);
                fixture.sleep_until(epoch, 2_000).await;
                fixture.assert_uploaded_at(epoch, -170..700);
            }
        });
    }
}
