//! The query parameters with which a client reads the decisions in pages.

use anyhow::Context;
use ipnet::IpNet;

use super::compute_id;

/// Like CrowdSec, it takes a `limit` of 0 for none.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct DecisionPage {
    limit: Option<u64>,
    offset: Option<u64>,
    /// Selects the decisions with a greater `id`.
    previous_id: Option<u64>,
}

impl DecisionPage {
    pub fn from_parameters(parameters: &[(String, String)]) -> anyhow::Result<Self> {
        let parse_number = |name: &str| {
            let Some((_, text)) = parameters.iter().find(|it| it.0 == name) else {
                return Ok(None);
            };
            text.parse().map(Some).with_context(|| format!("{name} is {text:?}, expected a number"))
        };
        Ok(Self {
            limit: parse_number("limit")?.filter(|&limit| limit > 0),
            offset: parse_number("offset")?,
            previous_id: parse_number("id_gt")?,
        })
    }

    /// Returns the page of `prefixes`, in ascending order of their decisions' ids.
    pub(super) fn select_prefixes(self, prefixes: impl Iterator<Item = IpNet>) -> Vec<IpNet> {
        let items = prefixes.map(|prefix| (compute_id(prefix), prefix));
        let mut items = Vec::from_iter(items.filter(|&(id, _)| Some(id) > self.previous_id));
        items.sort_by_key(|&(id, _)| id);
        let items = items.into_iter().skip(self.offset.unwrap_or(0) as usize);
        items.take(self.limit.unwrap_or(u64::MAX) as usize).map(|(_, prefix)| prefix).collect()
    }
}
