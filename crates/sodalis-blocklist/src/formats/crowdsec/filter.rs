//! The query parameters with which a bouncer selects decisions.

use anyhow::bail;
use ipnet::IpNet;

use super::{ORIGIN, REMEDIATION, get_scenario, get_scope};
use crate::{Blocklist, BlocklistEntry, parse_prefix};

/// Lists are separated by commas, and an empty one is no condition. Unknown parameters are ignored.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct DecisionFilter {
    scopes: String,
    origins: String,
    remediation: String,
    scenarios_containing: String,
    scenarios_not_containing: String,
    /// Selects the decisions that contain this range.
    range: Option<IpNet>,
    /// `false` selects the decisions inside `range` instead.
    contains: bool,
    /// Selects the decision with exactly this value. `Some(None)` is no prefix, such as a country.
    value: Option<Option<IpNet>>,
}

/// Returns whether any item of `list` satisfies `predicate`, or `None` if it has no items.
fn match_any_item(list: &str, predicate: impl Fn(&str) -> bool) -> Option<bool> {
    let items = list.split(',').map(str::trim).filter(|item| !item.is_empty());
    items.map(predicate).reduce(|first, second| first || second)
}

impl DecisionFilter {
    /// Like CrowdSec, it takes the first value of a repeated parameter, and Go's boolean literals.
    pub fn from_parameters(parameters: &[(String, String)]) -> anyhow::Result<Self> {
        let find_value = |names: &[&str]| {
            parameters.iter().find(|(name, _)| names.contains(&&**name)).map(|(_, value)| &**value)
        };
        let get_list = |names: &[&str]| find_value(names).unwrap_or_default().to_owned();
        Ok(Self {
            scopes: get_list(&["scopes", "scope"]),
            origins: get_list(&["origins", "origin"]),
            remediation: get_list(&["type"]),
            scenarios_containing: get_list(&["scenarios_containing"]),
            scenarios_not_containing: get_list(&["scenarios_not_containing"]),
            range: find_value(&["ip", "range"]).map(parse_prefix).transpose()?,
            contains: match find_value(&["contains"]) {
                None | Some("1" | "t" | "T" | "true" | "True" | "TRUE") => true,
                Some("0" | "f" | "F" | "false" | "False" | "FALSE") => false,
                Some(text) => bail!("contains is {text:?}, expected true or false"),
            },
            value: find_value(&["value"]).map(|text| parse_prefix(text).ok()),
        })
    }

    /// Returns whether it selects at most one decision.
    pub fn is_lookup(&self) -> bool {
        self.range.is_some() && self.contains
    }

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

    pub(super) fn select_by_address(
        &self,
        blocklist: &Blocklist,
    ) -> impl Iterator<Item = BlocklistEntry> {
        let Self { range, value, contains, .. } = *self;
        let searched = range.or(value.flatten());
        let entries =
            searched.map_or((&blocklist.entries).into(), |it| blocklist.find_overlapping(it));
        (0..entries.len()).map(move |index| entries[index]).filter(move |entry| {
            value.is_none_or(|value| value == Some(entry.prefix))
                && range.is_none_or(|range| match contains {
                    true => entry.prefix.contains(&range),
                    false => range.contains(&entry.prefix),
                })
        })
    }
}
