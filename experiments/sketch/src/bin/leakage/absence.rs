//! Subtraction of consecutive epochs while one member is absent.
//!
//! The observer takes the sources whose published value was the same in each of the preceding
//! epochs, and attributes to the absent member those whose value then falls.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use sodalis_sketch::get_member_band;
use sodalis_sketch_experiments::{MEMBER_COUNT, VoteSet, count_reporters};

const HISTORY_LENGTH: usize = 6;

#[derive(Clone, Copy, Debug)]
enum Total {
    Exact,
    Band,
    Hidden,
}

#[derive(Clone, Copy, Debug)]
struct Policy {
    total: Total,
    min_reporters: usize,
    /// Each member drops each vote with this probability, afresh in every epoch.
    drop_probability: f64,
}

impl Policy {
    const DEFAULT: Self = Self { total: Total::Band, min_reporters: 3, drop_probability: 0.0 };

    fn publish_result(
        self,
        members: &[VoteSet],
        absent: Option<usize>,
        seed: usize,
    ) -> BTreeMap<u32, usize> {
        let mut rng = StdRng::seed_from_u64(seed as u64);
        let present = members.iter().enumerate().filter(|&(member, _)| Some(member) != absent);
        let mut thin_votes = |votes: &VoteSet| -> VoteSet {
            votes.iter().copied().filter(|_| !rng.random_bool(self.drop_probability)).collect()
        };
        let contributors: Vec<VoteSet> = present.map(|(_, votes)| thin_votes(votes)).collect();
        let mut sources = count_reporters(&contributors);
        sources.retain(|_, count| *count >= self.min_reporters);
        for count in sources.values_mut() {
            *count = match self.total {
                Total::Exact => *count,
                // The top band depends on the contributor count, which is public. The observer
                // compares only the bands that both epochs have.
                Total::Band => get_member_band(*count, MEMBER_COUNT - 1, self.min_reporters).into(),
                Total::Hidden => 1,
            };
        }
        sources
    }
}

fn score_policy(policy: Policy, history: &[&[VoteSet]], current: &[VoteSet]) -> String {
    let publish_all =
        |(index, members): (usize, &&[VoteSet])| policy.publish_result(members, None, index);
    let results: Vec<_> = history.iter().enumerate().map(publish_all).collect();
    let mut steady = results[0].clone();
    steady.retain(|prefix, value| results.iter().all(|result| result.get(prefix) == Some(value)));
    let score_member = |&absent: &usize| {
        let result = policy.publish_result(current, Some(absent), HISTORY_LENGTH);
        let has_fallen =
            |(prefix, value): &(&u32, &usize)| result.get(prefix).unwrap_or(&0) < value;
        let is_reported =
            |(prefix, _): &(&u32, &usize)| current[absent].binary_search(prefix).is_ok();
        let attributed = steady.iter().filter(has_fallen);
        format!(
            "    member {absent} ({} votes): {} attributed, {} right, prior {:.0}%, {} sources\n",
            current[absent].len(),
            attributed.clone().count(),
            attributed.filter(is_reported).count(),
            100.0 * steady.iter().filter(is_reported).count() as f64 / steady.len() as f64,
            result.len(),
        )
    };
    let lines: String = [0, 4, 19, 39].par_iter().map(score_member).collect();
    let counts: Vec<usize> = results.iter().map(BTreeMap::len).collect();
    format!("  {policy:?}: sources {counts:?}\n{lines}")
}

pub fn report_subtraction(epochs: &[Vec<VoteSet>]) {
    let policies = [
        Policy { total: Total::Exact, ..Policy::DEFAULT },
        Policy::DEFAULT,
        Policy { total: Total::Hidden, ..Policy::DEFAULT },
        Policy { min_reporters: 5, ..Policy::DEFAULT },
        Policy { drop_probability: 0.1, ..Policy::DEFAULT },
        Policy { drop_probability: 0.25, ..Policy::DEFAULT },
    ];
    let (current, earlier) = epochs.split_last().unwrap();
    let changing: Vec<&[VoteSet]> =
        earlier.iter().rev().take(HISTORY_LENGTH).map(Vec::as_slice).collect();
    for (name, history) in [("generated", changing), ("constant", vec![current; HISTORY_LENGTH])] {
        println!("\nsubtraction, {name} traffic");
        policies.iter().for_each(|&policy| print!("{}", score_policy(policy, &history, current)));
    }
}
