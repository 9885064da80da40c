//! The query parameters with which a bouncer selects decisions.

use ipnet::IpNet;
use serde::Deserialize;

use super::{ORIGIN, REMEDIATION, get_scenario, get_scope};
use crate::{Blocklist, BlocklistEntry, parse_prefix};

/// Lists are separated by commas, and an empty one is no condition. Unknown parameters are ignored.
#[derive(Clone, Debug, Default, PartialEq, Hash, Deserialize)]
#[serde(default)]
pub struct DecisionFilter {
    #[serde(alias = "scope")]
    scopes: String,
    #[serde(alias = "origin")]
    origins: String,
    #[serde(rename = "type")]
    remediation: String,
    scenarios_containing: String,
    scenarios_not_containing: String,
    /// Selects the decisions that contain this address or range.
    #[serde(alias = "range")]
    ip: Option<String>,
    /// `false` selects the decisions inside `ip` instead.
    contains: Option<bool>,
    /// Selects the decision with exactly this address or range.
    value: Option<String>,
}

/// Returns whether any item of `list` satisfies `predicate`, or `None` if it has no items.
fn match_any_item(list: &str, predicate: impl Fn(&str) -> bool) -> Option<bool> {
    let items = list.split(',').map(str::trim).filter(|item| !item.is_empty());
    items.map(predicate).reduce(|first, second| first || second)
}

impl DecisionFilter {
    fn matches_scope(&self, scope: &str) -> bool {
        [(&self.scopes, scope), (&self.origins, ORIGIN), (&self.remediation, REMEDIATION)]
            .into_iter()
            .all(|(list, name)| {
                match_any_item(list, |item| item.eq_ignore_ascii_case(name)) != Some(false)
            })
    }

    pub(super) fn matches_prefix(&self, prefix: IpNet) -> bool {
        self.matches_scope(get_scope(prefix))
    }

    pub(super) fn matches_scenario(&self, is_flood: bool) -> bool {
        let is_substring = |item: &str| get_scenario(is_flood).contains(&item.to_ascii_lowercase());
        match_any_item(&self.scenarios_containing, is_substring) != Some(false)
            && match_any_item(&self.scenarios_not_containing, is_substring) != Some(true)
    }

    pub(super) fn select_by_address<'a>(
        &self,
        blocklist: &'a Blocklist,
    ) -> anyhow::Result<Vec<&'a BlocklistEntry>> {
        // With a scope such as `Country`, `value` is not an address.
        if !self.matches_scope("Ip") && !self.matches_scope("Range") {
            return Ok(Vec::new());
        }
        let range = self.ip.as_deref().map(parse_prefix).transpose()?;
        let value = self.value.as_deref().map(parse_prefix).transpose()?;
        let entries =
            range.or(value).map_or(&blocklist.entries[..], |p| blocklist.find_overlapping(p));
        let is_selected = |entry: &&BlocklistEntry| {
            value.is_none_or(|value| value == entry.prefix)
                && range.is_none_or(|range| match self.contains {
                    Some(false) => range.contains(&entry.prefix),
                    _ => entry.prefix.contains(&range),
                })
        };
        Ok(entries.iter().filter(is_selected).collect())
    }
}
