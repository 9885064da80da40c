//! A window that is restored from a snapshot and its later changes.

use rand::{Rng, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sodalis_flow::FlowRecord;

use crate::traffic::*;

pub fn copy_by_encoding<T: Serialize + DeserializeOwned>(value: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(value).unwrap()).unwrap()
}

/// Returns probes of used and unused space, from hosts of very different rates and from spoofed ones.
fn draw_records(rng: &mut SeededRng) -> Vec<FlowRecord> {
    let draw_record = |_| {
        let rank = 2f64.powf(rng.random_range(0.0..12.0)) as u16;
        let source = match rng.random_range(0..5) {
            0 => draw_address(parse_prefix("46.1.0.0/18"), rng),
            1 => [0x2a01, rank, 0, 0, 0, 0, 0, 1].into(),
            _ => [45, rank as u8, (rank >> 8) as u8, 1].into(),
        };
        let destination =
            get_used_address(source, if rng.random() { 1 } else { 128 }, rng.random());
        FlowRecord { sampling_interval: None, ..create_syn(source, destination, 23) }
    };
    (0..600).map(draw_record).collect()
}

#[test]
fn snapshot_with_changes_gives_the_votes_of_the_latest_snapshot() {
    let (mut member, mut rng) = (Member::default(), SeededRng::seed_from_u64(1));
    let mut previous = member.detector.save_window();
    let mut rebuilt = copy_by_encoding(&previous);
    for index in 0..90 {
        member.epoch = member.epoch + if index == 40 { 7 } else { 0 };
        member.run_epoch(draw_records(&mut rng));
        member.counter.add_records(&draw_records(&mut rng)[..20]);
        member.detector.add_late_counts(member.epoch, &member.counter.take_counts());
        let mut window = member.detector.save_window();
        rebuilt.apply_changes(copy_by_encoding(&window.take_changes(&previous, true)));
        previous = window;
    }
    let [expected, actual] = [member.detector.save_window(), rebuilt].map(|window| {
        let byte_count = postcard::to_stdvec(&window).unwrap().len();
        let (mut restored, mut rng) =
            (Member { epoch: member.epoch, ..Member::default() }, rng.clone());
        restored.detector.restore_window(copy_by_encoding(&window)).unwrap();
        (
            byte_count,
            [(); 10].map(|()| list_votes(&restored.run_epoch(draw_records(&mut rng)).report)),
        )
    });
    assert!(expected.1[0].len() > 100);
    assert!(actual == expected, "the sizes or the votes differ");
}
