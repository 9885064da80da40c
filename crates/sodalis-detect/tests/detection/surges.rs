//! Legitimate surges list nobody, and attacks during them are listed.

use std::collections::BTreeSet;

use rayon::prelude::*;
use sodalis_sketch::Report;

use crate::meter::{Meter, Workload};
use crate::surge_models::{list_attacks, list_surges};
use crate::traffic::*;

const SECONDS: u32 = 240;

pub fn list_meters() -> impl Iterator<Item = Meter> {
    let settings = [(500, 60_000), (1000, 0), (1000, 15_000), (4096, 0), (4096, 60_000)];
    (0..).zip(settings).map(|(seed, (sampling_interval, flush_millis))| Meter {
        sampling_interval,
        flush_millis,
        seed,
    })
}

/// Returns the number of attackers, and of other sources, that any of `reports` votes for.
pub fn count_sources(reports: &[Report]) -> (usize, usize) {
    let sources = BTreeSet::from_iter(reports.iter().flat_map(list_sources));
    let attacker_count = sources.iter().filter(|source| source.starts_with("45.")).count();
    (attacker_count, sources.len() - attacker_count)
}

#[test]
fn surges_list_nobody_and_hide_no_attack() {
    let attacks = list_attacks();
    let check_surge = |(index, (name, surge)): (usize, (&str, Workload))| {
        let mut errors = Vec::new();
        for (meter, (attack_name, attack)) in list_meters().zip(attacks.iter().cycle().skip(index))
        {
            let workloads = [surge.clone(), attack.clone()];
            let counts =
                [1, 2].map(|it| count_sources(&meter.run_workloads(&workloads[..it], SECONDS)));
            if counts != [(0, 0), (20, 0)] {
                errors.push(format!("{name}, {attack_name}, {meter:?}: {counts:?}"));
            }
        }
        errors
    };
    let errors: Vec<_> = list_surges().into_par_iter().enumerate().flat_map(check_surge).collect();
    assert!(errors.is_empty(), "{}", errors.join("\n"));
}

#[test]
#[ignore = "runs every surge with every attack and meter"]
fn surges_hide_no_attack_in_any_combination() {
    let check_surge = |(name, surge): (&str, Workload)| {
        let mut errors = Vec::new();
        for (attack_name, attack) in list_attacks() {
            for meter in list_meters() {
                let counts =
                    count_sources(&meter.run_workloads(&[surge.clone(), attack.clone()], SECONDS));
                errors.extend(
                    (counts != (20, 0))
                        .then(|| format!("{name}, {attack_name}, {meter:?}: {counts:?}")),
                );
            }
        }
        errors
    };
    let errors: Vec<_> = list_surges().into_par_iter().flat_map(check_surge).collect();
    assert!(errors.is_empty(), "{}", errors.join("\n"));
}

/// These are the combinations of the previous test in which an attack has the packets of the surge.
#[test]
fn attack_with_the_packets_of_a_surge_lists_none_of_its_senders() {
    let find_workload = |workloads: Vec<(&str, Workload)>, name| {
        workloads.into_iter().find(|it| it.0 == name).unwrap().1
    };
    for (surge, attack) in [
        ("live stream's viewers", "ACK flood"),
        ("uploads to a video bridge", "UDP flood in one flow"),
    ] {
        let workloads =
            [find_workload(list_surges(), surge), find_workload(list_attacks(), attack)];
        for meter in list_meters() {
            assert_eq!(
                count_sources(&meter.run_workloads(&workloads, SECONDS)),
                (20, 0),
                "{surge}, {meter:?}"
            );
        }
    }
}

#[test]
fn pulses_that_move_between_three_members_coincide() {
    for (name, attack) in list_attacks() {
        for flush_millis in [0, 10_000] {
            let members = [0, 1, 2].map(|index| {
                let pulse =
                    Workload { seconds: 63 + 30 * index..93 + 30 * index, ..attack.clone() };
                Meter { sampling_interval: 1000, flush_millis, seed: index.into() }
                    .run_workloads(&[pulse], SECONDS)
            });
            let is_released =
                |index: usize| members.iter().all(|it| list_sources(&it[index]).len() == 20);
            assert!((0..members[0].len()).any(is_released), "{name} flush_millis={flush_millis}");
        }
    }
}
