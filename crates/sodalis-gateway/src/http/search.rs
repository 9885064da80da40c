//! Filters and paging for sources and blocklist entries, so that a client never needs a whole list.

use std::cmp::Reverse;
use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{FromRef, FromRequestParts, Request};
use axum::http::request::Parts;
use ipnet::IpNet;
use jiff::Timestamp;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use sodalis_blocklist::{
    Action, Asn, Country, Evidence, OutputPolicy, canonicalize_prefix, find_overlapping,
};
use sodalis_sketch::{Kind, Service, Vector};

use super::error::{ApiError, ApiResult};
use crate::{Gateway, MaterializedViews};

const DEFAULT_PAGE_LENGTH: usize = 100;
const MAX_PAGE_LENGTH: usize = 1000;
/// The fields of [`FilterQuery`].
const FILTER_PARAMETERS: [&str; 12] = [
    "search",
    "kind",
    "service",
    "vector",
    "action",
    "min_members",
    "asn",
    "country",
    "tag",
    "exclude_asn",
    "exclude_country",
    "exclude_tag",
];

/// A query string that has the parameters of a [`Filter`], and those of `T`.
pub struct FilteredQuery<T>(pub Filter, pub T);

#[derive(Clone, Default, PartialEq)]
pub struct Filter {
    pub range: Option<IpNet>,
    pub policy: OutputPolicy,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct FilterQuery {
    #[serde(deserialize_with = "deserialize_search")]
    search: Option<IpNet>,
    kind: Option<Kind>,
    service: Option<Service>,
    vector: Option<Vector>,
    action: Option<Action>,
    min_members: u16,
    asn: Option<Asn>,
    country: Option<Country>,
    tag: Option<String>,
    exclude_asn: Option<Asn>,
    exclude_country: Option<Country>,
    exclude_tag: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PageQuery {
    order: Order,
    offset: usize,
    limit: Option<usize>,
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Order {
    #[default]
    Address,
    /// By `min_members`, then by `min_packets`, both descending.
    Weight,
}

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for FilteredQuery<T>
where
    Arc<MaterializedViews>: FromRef<S>,
{
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        fn parse_pairs<T: DeserializeOwned>(pairs: Vec<&str>) -> ApiResult<T> {
            serde_urlencoded::from_str(&pairs.join("&")).map_err(ApiError::from_invalid_request)
        }
        let is_filter = |pair: &&str| {
            pair.split_once('=').is_some_and(|(name, _)| FILTER_PARAMETERS.contains(&name))
        };
        let (filter_pairs, other_pairs) =
            parts.uri.query().unwrap_or_default().split('&').partition(is_filter);
        let query: FilterQuery = parse_pairs(filter_pairs)?;
        let policy = OutputPolicy {
            min_members: query.min_members,
            actions: Vec::from_iter(query.action),
            kinds: Vec::from_iter(query.kind),
            vectors: Vec::from_iter(query.vector),
            services: Vec::from_iter(query.service),
            asns: Vec::from_iter(query.asn),
            countries: Vec::from_iter(query.country),
            tags: Vec::from_iter(query.tag),
            exclude_asns: Vec::from_iter(query.exclude_asn),
            exclude_countries: Vec::from_iter(query.exclude_country),
            exclude_tags: Vec::from_iter(query.exclude_tag),
            ..OutputPolicy::default()
        };
        let enrichment =
            &Arc::<MaterializedViews>::from_ref(state).blocklist.get_policy().enrichment;
        (policy
            .check_enrichment(&enrichment.settings)
            .and_then(|()| policy.check_databases(enrichment)))
        .map_err(ApiError::from_invalid_request)?;
        Ok(Self(Filter { range: query.search, policy }, parse_pairs(other_pairs)?))
    }
}

pub fn parse_time_parameter(
    name: &str,
    text: Option<&str>,
    gateway: &Gateway,
) -> ApiResult<Option<Timestamp>> {
    let time = text.map(|text| sodalis_host::parse_time(text, gateway.get_time())).transpose();
    time.map_err(|error| ApiError::from_invalid_request(format!("{name} is {error}")))
}

/// Middleware for a path without query parameters, so that none is silently ignored.
pub async fn refuse_parameters(request: Request) -> ApiResult<Request> {
    let Some(query) = request.uri().query().filter(|query| !query.is_empty()) else {
        return Ok(request);
    };
    let path = request.uri().path();
    Err(ApiError::from_invalid_request(format!("{path} takes no parameters, but got {query:?}")))
}

impl Filter {
    /// Returns the `items` that overlap the searched range. Their prefixes are disjoint and sorted.
    pub fn select_range<'a, T>(&self, items: &'a [T], get_prefix: impl Fn(&T) -> IpNet) -> &'a [T] {
        self.range.map_or(items, |range| find_overlapping(items, range, get_prefix))
    }
}

impl PageQuery {
    /// Returns the number of matching `items`, and the requested page of them. `find_match` returns
    /// the evidence of an item that matches.
    pub fn select_page<T: Clone>(
        &self,
        items: &[T],
        mut find_match: impl FnMut(&T) -> Option<Evidence>,
    ) -> ApiResult<(usize, Vec<T>)> {
        let limit = self.limit.unwrap_or(DEFAULT_PAGE_LENGTH);
        if limit > MAX_PAGE_LENGTH {
            return Err(ApiError::from_invalid_request(format!(
                "limit = {limit} exceeds {MAX_PAGE_LENGTH}"
            )));
        }
        let get_sort_key = |(index, evidence): (usize, Evidence)| match self.order {
            Order::Address => (Reverse((0, 0)), index),
            Order::Weight => (Reverse((evidence.min_members, evidence.min_packets)), index),
        };
        let candidates = items.iter().enumerate();
        let matches = candidates.filter_map(|(index, item)| Some((index, find_match(item)?)));
        let mut keys: Vec<_> = matches.map(get_sort_key).collect();
        let (match_count, end) = (keys.len(), self.offset.saturating_add(limit));
        if end < match_count {
            keys.select_nth_unstable(end);
            keys.truncate(end);
        }
        keys.sort_unstable();
        Ok((
            match_count,
            keys.iter().skip(self.offset).map(|&(_, index)| items[index].clone()).collect(),
        ))
    }
}

fn deserialize_search<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<IpNet>, D::Error> {
    let text = String::deserialize(deserializer)?;
    let text = text.trim();
    let create_error = || D::Error::custom(format!("{text:?} is not an address or prefix"));
    (!text.is_empty()).then(|| parse_search(text).ok_or_else(create_error)).transpose()
}

/// Parses an address, a prefix, or the leading octets or groups of an address.
fn parse_search(text: &str) -> Option<IpNet> {
    if let Ok(address) = text.parse::<IpAddr>() {
        return Some(address.to_canonical().into());
    }
    if text.contains('/') {
        return text.parse().ok().map(|prefix: IpNet| canonicalize_prefix(prefix.trunc()));
    }
    let is_ipv6 = text.contains(':') || (!text.contains('.') && text.len() == 4);
    let (separator, part_bits, part_count) = if is_ipv6 { (":", 16, 8) } else { (".", 8, 4) };
    let mut parts: Vec<_> = text.strip_suffix(separator).unwrap_or(text).split(separator).collect();
    let length = parts.len() * part_bits;
    parts.resize(parts.len().max(part_count), "0");
    format!("{}/{length}", parts.join(separator)).parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partial_addresses_are_prefixes() {
        for (text, expected) in [
            ("45", Some("45.0.0.0/8")),
            ("45.121.", Some("45.121.0.0/16")),
            ("45.121.153", Some("45.121.153.0/24")),
            ("45.121.153.9", Some("45.121.153.9/32")),
            ("45.121.153.9/20", Some("45.121.144.0/20")),
            ("2A00", Some("2a00::/16")),
            ("2a00:1:", Some("2a00:1::/32")),
            ("2a00::1", Some("2a00::1/128")),
            ("300", None),
            ("1.2.3.4.5", None),
            ("telnet", None),
        ] {
            let parsed = parse_search(text).map(|prefix| prefix.to_string());
            assert_eq!(parsed.as_deref(), expected, "text={text}");
        }
    }
}
