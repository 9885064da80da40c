//! The difference between two results of [`UsedSpace::save_hosts`].

use serde::{Deserialize, Serialize};

use super::UsedSpace;
use super::attempt::{Attempt, AttemptKind};
use super::candidate::Candidate;
use super::target_sample::TargetSample;
use crate::address::AddressFamily;
use crate::scan::edit_script::EditScript;

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct UsedSpaceChanges<F: AddressFamily> {
    clock: u32,
    attempt_count: usize,
    removed_hosts: Vec<u64>,
    /// Each new or changed candidate, with only the attempts that its script inserts.
    candidates: Vec<(u64, EditScript, Candidate<F>)>,
    removed_samples: Vec<(u64, AttemptKind)>,
    samples: Vec<((u64, AttemptKind), TargetSample)>,
}

impl<F: AddressFamily> UsedSpace<F> {
    pub fn compute_changes(&self, old: &Self) -> UsedSpaceChanges<F> {
        let changed =
            self.candidates.iter().filter(|&(host, it)| old.candidates.get(host) != Some(it));
        let candidates = changed.map(|(&host, candidate)| {
            let (script, attempts) = EditScript::compare_sequences(
                old.candidates.get(&host).into_iter().flat_map(|it| it.attempts.iter().copied()),
                candidate.attempts.iter().copied(),
                |attempt| attempt.times.latest,
                Attempt::eq,
            );
            (host, script, Candidate { attempts, ..*candidate })
        });
        let samples = self.samples.iter().filter(|&(key, it)| old.samples.get(key) != Some(it));
        let hosts = old.candidates.keys().filter(|it| !self.candidates.contains_key(it));
        let keys = old.samples.keys().filter(|it| !self.samples.contains_key(it));
        UsedSpaceChanges {
            clock: self.clock,
            attempt_count: self.attempt_count,
            removed_hosts: hosts.copied().collect(),
            candidates: candidates.collect(),
            removed_samples: keys.copied().collect(),
            samples: samples.map(|(&key, sample)| (key, sample.clone())).collect(),
        }
    }

    pub fn apply_changes(&mut self, changes: UsedSpaceChanges<F>) {
        (self.clock, self.attempt_count) = (changes.clock, changes.attempt_count);
        changes.removed_hosts.iter().for_each(|host| _ = self.candidates.remove(host));
        for (host, script, mut candidate) in changes.candidates {
            let old = self.candidates.remove(&host).unwrap_or_default().attempts;
            let inserted = std::mem::take(&mut candidate.attempts);
            script.visit_new_items(old.into_iter(), inserted.into_iter(), |it| {
                candidate.attempts.push(it)
            });
            self.candidates.insert(host, candidate);
        }
        changes.removed_samples.iter().for_each(|key| _ = self.samples.remove(key));
        self.samples.extend(changes.samples);
    }
}
