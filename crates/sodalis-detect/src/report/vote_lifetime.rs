//! Repeating votes for `vote_lifetime_seconds` after their last epoch.

use std::collections::BTreeMap;

use ipnet::IpNet;
use sodalis_protocol::Epoch;
use sodalis_sketch::{Attributes, Level, Prefix, Report};

use crate::secret::NoiseKey;
use crate::settings::{Rules, Structure};

/// The last epoch in which each prefix met a rule, and its attributes then.
#[derive(Default)]
pub struct LastingVotes(BTreeMap<Prefix, (Epoch, Attributes)>);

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
            return self.0.clear();
        }
        self.0.retain(|_, (last_epoch, _)| {
            epoch.0.wrapping_sub(last_epoch.0) <= rules.vote_lifetime_epochs.into()
        });
        let max_count = rules.get_budget_bytes(Structure::LastingVotes)
            / size_of::<(Prefix, Epoch, Attributes)>();
        for level in Level::ALL {
            for vote in report.get_votes(level) {
                let prefix = Prefix { level, index: vote.index };
                if self.0.len() < max_count || self.0.contains_key(&prefix) {
                    let (last_epoch, attributes) =
                        self.0.entry(prefix).or_insert((epoch, vote.attributes));
                    *attributes = if *last_epoch == epoch {
                        *attributes | vote.attributes
                    } else {
                        vote.attributes
                    };
                    *last_epoch = epoch;
                }
            }
        }
        report.activity.is_incomplete |= self.0.len() >= max_count;
        for (&prefix, &(_, attributes)) in self.0.iter().filter(|(_, vote)| vote.0 != epoch) {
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
                || child_range.is_none_or(|range| self.0.range(range).next().is_none())
            {
                self.0.extract_if(range, |_, _| true).for_each(drop);
            }
        }
    }
}
