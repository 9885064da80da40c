//! The part of the blocklist that one output takes.

use std::num::NonZeroUsize;

use serde::{Deserialize, Serialize};
use sodalis_sketch::{Flag, FlagSet, Kind, Service, Vector};

use crate::listing::retain_strongest;
use crate::{Action, Blocklist, BlocklistEntry, Evidence};

/// An entry must meet every condition. An empty list is no condition.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OutputPolicy {
    /// Overrides `blocklist.enforce`.
    pub enforce: Option<bool>,
    pub max_entries: Option<NonZeroUsize>,
    pub min_members: u16,
    pub actions: Vec<Action>,
    pub kinds: Vec<Kind>,
    pub vectors: Vec<Vector>,
    pub services: Vec<Service>,
}

impl OutputPolicy {
    pub fn matches_evidence(&self, evidence: &Evidence) -> bool {
        fn has_any_flag<F: Flag>(flags: FlagSet<F>, expected: &[F]) -> bool {
            expected.is_empty() || expected.iter().any(|&flag| flags.contains_flag(flag))
        }
        evidence.min_members >= self.min_members
            && (self.actions.is_empty() || self.actions.contains(&evidence.get_action()))
            && has_any_flag(evidence.kinds, &self.kinds)
            && has_any_flag(evidence.vectors, &self.vectors)
            && has_any_flag(evidence.services, &self.services)
    }

    /// Returns `blocklist` with only the selected ones of `candidates`, which are among its entries.
    pub fn select_entries(
        &self,
        blocklist: &Blocklist,
        candidates: &[BlocklistEntry],
    ) -> Blocklist {
        let matches = candidates.iter().filter(|entry| self.matches_evidence(&entry.evidence));
        let (mut entries, mut summary) =
            (Vec::from_iter(matches.copied()), blocklist.summary.clone());
        let max_count = self.max_entries.map_or(usize::MAX, NonZeroUsize::get);
        summary.enforce = self.enforce.unwrap_or(summary.enforce);
        summary.stale = summary.is_stale_for(self.min_members);
        summary.filtered_count += blocklist.entries.len() - entries.len();
        summary.omitted_count += retain_strongest(&mut entries, max_count, |e| e.to_listing());
        summary.entry_count = entries.len();
        Blocklist { summary, entries }
    }
}
