//! The part of the blocklist that one output takes.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ipnet::IpNet;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_sketch::{Flag, FlagSet, Kind, Service, Vector};

use crate::ranking::retain_strongest;
use crate::{
    Action, Asn, Blocklist, BlocklistEntry, Country, Enrichment, EnrichmentSettings, Evidence,
    Origin,
};

/// The limits of [`Selections`], which bound its memory at 72 MB.
const MAX_SELECTION_COUNT: usize = 256;
const MAX_SELECTED_PREFIX_COUNT: usize = 4_000_000;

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
    pub asns: Vec<Asn>,
    pub countries: Vec<Country>,
    pub tags: Vec<String>,
    pub exclude_asns: Vec<Asn>,
    pub exclude_countries: Vec<Country>,
    pub exclude_tags: Vec<String>,
}

impl OutputPolicy {
    fn needs_databases(&self) -> bool {
        let asn_count = self.asns.len() + self.exclude_asns.len();
        asn_count + self.countries.len() + self.exclude_countries.len() > 0
    }

    pub fn has_origin_condition(&self) -> bool {
        self.needs_databases() || self.tags.len() + self.exclude_tags.len() > 0
    }

    /// Fails if a condition needs a database or a list that `enrichment` lacks.
    pub fn check_enrichment(&self, enrichment: &EnrichmentSettings) -> anyhow::Result<()> {
        anyhow::ensure!(
            !self.needs_databases() || enrichment.has_databases(),
            "a selection by AS or country needs enrichment.databases"
        );
        self.tags.iter().chain(&self.exclude_tags).try_for_each(|tag| enrichment.check_tag(tag))
    }

    /// Fails if a condition needs a field that no database of `enrichment` has.
    pub fn check_databases(&self, enrichment: &Enrichment) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.asns.len() + self.exclude_asns.len() == 0 || enrichment.has_asns(),
            "a selection by AS needs a file with AS numbers in enrichment.databases"
        );
        anyhow::ensure!(
            self.countries.len() + self.exclude_countries.len() == 0 || enrichment.has_countries(),
            "a selection by country needs a file with country codes in enrichment.databases"
        );
        Ok(())
    }

    /// An unknown AS or country is neither selected nor excluded.
    pub fn matches_origin(&self, origin: Option<&Origin>) -> bool {
        fn is_selected<T: PartialEq>(values: &[T], included: &[T], excluded: &[T]) -> bool {
            (included.is_empty() || values.iter().any(|value| included.contains(value)))
                && (excluded.is_empty() || !values.iter().any(|value| excluded.contains(value)))
        }
        static UNKNOWN: Origin =
            Origin { asn: None, as_name: None, country: None, tags: Vec::new() };
        if !self.has_origin_condition() {
            return true;
        }
        let Origin { asn, country, tags, .. } = origin.unwrap_or(&UNKNOWN);
        is_selected(asn.as_slice(), &self.asns, &self.exclude_asns)
            && is_selected(country.as_slice(), &self.countries, &self.exclude_countries)
            && is_selected(tags, &self.tags, &self.exclude_tags)
    }

    pub fn matches_entry(&self, entry: &BlocklistEntry) -> bool {
        self.matches_evidence(&entry.evidence) && self.matches_origin(entry.origin)
    }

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
        self.select_after(blocklist, candidates, &[])
    }

    /// `current` has the prefixes of the previous selection.
    fn select_after(
        &self,
        blocklist: &Blocklist,
        candidates: &[BlocklistEntry],
        current: &[IpNet],
    ) -> Blocklist {
        let matches = candidates.iter().filter(|entry| self.matches_entry(entry));
        let (mut entries, mut summary) = (Vec::from_iter(matches), blocklist.summary.clone());
        let max_count = self.max_entries.map_or(usize::MAX, NonZeroUsize::get);
        summary.enforce = self.enforce.unwrap_or(summary.enforce);
        summary.stale = summary.is_stale_for(self.min_members);
        summary.filtered_count += blocklist.entries.len() - entries.len();
        summary.omitted_count +=
            retain_strongest(&mut entries, max_count, current.iter().copied(), |e| e.to_listing());
        summary.entry_count = entries.len();
        Blocklist { summary, entries: entries.into_iter().copied().collect() }
    }
}

/// The prefixes that each recently used policy with `max_entries` has selected, so that they win
/// the ties of its next selection.
#[derive(Default)]
pub struct Selections {
    recent: Mutex<VecDeque<Selection>>,
    change_count: AtomicU64,
}

#[derive(Serialize, Deserialize, Clone)]
struct Selection {
    policy: OutputPolicy,
    range: Option<IpNet>,
    prefixes: Arc<[IpNet]>,
}

impl Selections {
    /// Decodes the result of [`Self::encode_json`].
    pub fn decode_json(bytes: &[u8]) -> serde_json::Result<Self> {
        let recent: VecDeque<Selection> = serde_json::from_slice(bytes)?;
        match recent.iter().all(|selection| selection.prefixes.is_sorted()) {
            true => Ok(Self { recent: recent.into(), ..Self::default() }),
            false => Err(serde::de::Error::custom("the prefixes of a selection are not sorted")),
        }
    }

    pub fn encode_json(&self) -> Vec<u8> {
        let recent = self.recent.lock().clone();
        serde_json::to_vec(&recent).expect("a selection has no map")
    }

    /// Returns how often the prefixes of a selection have changed.
    pub fn get_change_count(&self) -> u64 {
        self.change_count.load(Ordering::Relaxed)
    }

    /// Returns the entries of `blocklist` that overlap `range`, and that `policy` selects.
    pub fn select_entries(
        &self,
        policy: &OutputPolicy,
        range: Option<IpNet>,
        blocklist: &Arc<Blocklist>,
    ) -> Arc<Blocklist> {
        let Blocklist { summary, entries } = &**blocklist;
        let candidates = &*range.map_or(entries.into(), |range| blocklist.find_overlapping(range));
        if policy.max_entries.is_none() {
            let is_unchanged = range.is_none()
                && policy.enforce.is_none_or(|enforce| enforce == summary.enforce)
                && summary.is_stale_for(policy.min_members) == summary.stale
                && entries.iter().all(|entry| policy.matches_entry(entry));
            return match is_unchanged {
                true => blocklist.clone(),
                false => Arc::new(policy.select_entries(blocklist, candidates)),
            };
        }
        let is_same = |other: &Selection| other.policy == *policy && other.range == range;
        let current =
            self.recent.lock().iter().find(|it| is_same(it)).map(|it| it.prefixes.clone());
        let selected = policy.select_after(blocklist, candidates, &current.unwrap_or_default());
        self.record_selection(policy, range, selected.list_prefixes().collect());
        Arc::new(selected)
    }

    /// Makes `prefixes`, which are in ascending order, win the next ties of `policy` in `range`.
    pub fn record_selection(
        &self,
        policy: &OutputPolicy,
        range: Option<IpNet>,
        prefixes: Arc<[IpNet]>,
    ) {
        let (mut selections, mut prefix_count) = (self.recent.lock(), 0);
        let index = selections.iter().position(|it| it.policy == *policy && it.range == range);
        if index.and_then(|index| selections.remove(index)).is_none_or(|it| it.prefixes != prefixes)
        {
            self.change_count.fetch_add(1, Ordering::Relaxed);
        }
        selections.push_front(Selection { policy: policy.clone(), range, prefixes });
        selections.truncate(MAX_SELECTION_COUNT);
        selections.retain(|selection| {
            prefix_count += selection.prefixes.len();
            prefix_count <= MAX_SELECTED_PREFIX_COUNT
        });
    }
}
