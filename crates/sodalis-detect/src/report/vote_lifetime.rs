//! Repeating votes for `vote_lifetime_seconds` after their last epoch.

use std::collections::BTreeMap;

use ipnet::IpNet;
use sodalis_protocol::Epoch;
use sodalis_sketch::{Attributes, Level, Prefix, Report};

use crate::secret::NoiseKey;
use crate::settings::{Rules, Structure};

#[derive(Default)]
pub struct LastingVotes {
    /// The last epoch in which each prefix met a rule, and its attributes then.
    latest: BTreeMap<Prefix, (Epoch, Attributes)>,
    /// The kinds, vectors and services of earlier votes, unless later ones have them all.
    earlier: BTreeMap<(Prefix, Epoch), Attributes>,
}

/// Returns `attributes` without their measures, which describe only the epoch of their vote.
fn select_flags(attributes: Attributes) -> Attributes {
    let flags = Attributes::default().with_kinds(attributes.get_kinds());
    flags.with_vectors(attributes.get_vectors()).with_services(attributes.get_services())
}

impl LastingVotes {
    /// Records the votes of the `report` of `epoch`, and adds `vote_repeat_percent` of the unexpired
    /// earlier ones to it with the lowest priority.
    pub fn extend_report(
        &mut self,
        report: &mut Report,
        epoch: Epoch,
        key: &NoiseKey,
        rules: &Rules,
    ) {
        if rules.vote_lifetime_epochs == 0 {
            return *self = Self::default();
        }
        let is_unexpired =
            |last: Epoch| epoch.0.wrapping_sub(last.0) <= rules.vote_lifetime_epochs.into();
        self.latest.retain(|_, (last_epoch, _)| is_unexpired(*last_epoch));
        self.earlier
            .retain(|(prefix, epoch), _| is_unexpired(*epoch) && self.latest.contains_key(prefix));
        let max_count = rules.get_budget_bytes(Structure::LastingVotes)
            / size_of::<(Prefix, Epoch, Attributes)>();
        for level in Level::ALL {
            for vote in report.get_votes(level) {
                self.add_vote(
                    Prefix { level, index: vote.index },
                    vote.attributes,
                    epoch,
                    max_count,
                );
            }
        }
        report.activity.is_incomplete |= self.count_votes() >= max_count;
        self.remove_covered_votes();
        let latest = self.latest.iter().filter(|(_, vote)| vote.0 != epoch);
        let earlier = self.earlier.iter().map(|(key, &attributes)| (key.0, attributes));
        for (prefix, attributes) in latest.map(|(&prefix, vote)| (prefix, vote.1)).chain(earlier) {
            // One draw decides for a source, and for the prefixes below and above it.
            let list_ancestors = || {
                Prefix::list_containing(prefix.to_network().addr())
                    .take_while(|ancestor| ancestor.level <= prefix.level)
            };
            if let Some(source) = list_ancestors().find(|ancestor| ancestor.level.is_source())
                && key.draw_percent(epoch, source) < rules.vote_repeat_percent
            {
                report.add_vote(prefix, 0, attributes);
                for ancestor in
                    list_ancestors().take_while(|&ancestor| prefix == source && ancestor != source)
                {
                    report.add_vote(ancestor, 0, Attributes::default());
                }
            }
        }
    }

    fn count_votes(&self) -> usize {
        self.latest.len() + self.earlier.len()
    }

    fn add_vote(&mut self, prefix: Prefix, attributes: Attributes, epoch: Epoch, max_count: usize) {
        let has_room = self.count_votes() < max_count;
        match self.latest.get_mut(&prefix) {
            Some(latest) if latest.0 == epoch => latest.1 |= attributes,
            Some(latest) => {
                let (last_epoch, replaced) = std::mem::replace(latest, (epoch, attributes));
                if has_room && attributes | select_flags(replaced) != attributes {
                    self.earlier.insert((prefix, last_epoch), select_flags(replaced));
                }
            }
            None => self.latest.extend(has_room.then_some((prefix, (epoch, attributes)))),
        }
    }

    /// Removes the `earlier` votes whose attributes all have a later vote.
    fn remove_covered_votes(&mut self) {
        let (mut later, mut covered_keys) = (None, Vec::new());
        for (&key @ (prefix, _), &attributes) in self.earlier.iter().rev() {
            later.take_if(|&mut (known, _)| known != prefix);
            let (_, union) = later.get_or_insert_with(|| (prefix, self.latest[&prefix].1));
            covered_keys.extend((*union | attributes == *union).then_some(key));
            *union |= attributes;
        }
        covered_keys.iter().for_each(|key| _ = self.earlier.remove(key));
    }

    /// Forgets the votes within `entry` of an allowlist, and those around it that no other vote explains.
    pub fn remove_prefix(&mut self, entry: IpNet) {
        let list_ranges = |network: IpNet| {
            let bounds = Prefix::list_containing(network.network())
                .zip(Prefix::list_containing(network.broadcast()));
            bounds.map(|(first, last)| first..=last)
        };
        for range in Vec::from_iter(list_ranges(entry)).into_iter().rev() {
            let first = *range.start();
            let child_range =
                list_ranges(first.to_network()).find(|it| it.start().level > first.level);
            if entry.contains(&first.to_network())
                || child_range.is_none_or(|range| self.latest.range(range).next().is_none())
            {
                self.latest.extract_if(range, |_, _| true).for_each(drop);
            }
        }
    }
}
