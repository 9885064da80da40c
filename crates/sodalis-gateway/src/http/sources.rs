//! `/v1/epochs/{epoch}/sources`: search and paging, so that a client never needs a whole result.

use std::cmp::Reverse;
use std::net::IpAddr;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::{EpochResult, Status};
use sodalis_sketch::{Kind, Service, Source, Vector};

use super::epochs::find_entry;
use super::error::{ApiError, ApiResult};
use crate::Gateway;

const DEFAULT_PAGE_LENGTH: usize = 100;
const MAX_PAGE_LENGTH: usize = 1000;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SourceQuery {
    search: String,
    kind: Option<Kind>,
    service: Option<Service>,
    vector: Option<Vector>,
    min_members: u16,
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

#[derive(Serialize)]
pub struct SourcePage {
    epoch: Epoch,
    status: Status,
    source_count: usize,
    match_count: usize,
    sources: Vec<Source>,
}

pub async fn search_sources(
    State(gateway): State<Arc<Gateway>>,
    Path(selector): Path<String>,
    Query(query): Query<SourceQuery>,
) -> ApiResult<Json<SourcePage>> {
    let (search, limit) = (query.search.trim(), query.limit.unwrap_or(DEFAULT_PAGE_LENGTH));
    if limit > MAX_PAGE_LENGTH {
        return Err(ApiError::from_invalid_request(format!(
            "limit = {limit} exceeds {MAX_PAGE_LENGTH}"
        )));
    }
    let invalid_search =
        || ApiError::from_invalid_request(format!("{search:?} is not an address or prefix"));
    let range = (!search.is_empty()).then(|| parse_search(search).ok_or_else(invalid_search));
    let range = range.transpose()?;
    let result = gateway.load_result(&find_entry(&gateway, &selector).await?).await?;
    Ok(Json(gateway.host.run_compute(move || select_page(&result, range, &query, limit)).await))
}

/// Parses an address, a prefix, or the leading octets or groups of an address.
fn parse_search(text: &str) -> Option<IpNet> {
    if let Ok(address) = text.parse::<IpAddr>() {
        return Some(address.to_canonical().into());
    }
    if text.contains('/') {
        return text.parse().ok().map(|prefix: IpNet| prefix.trunc());
    }
    let is_ipv6 = text.contains(':') || (!text.contains('.') && text.len() == 4);
    let (separator, part_bits, part_count) = if is_ipv6 { (":", 16, 8) } else { (".", 8, 4) };
    let mut parts: Vec<_> = text.strip_suffix(separator).unwrap_or(text).split(separator).collect();
    let length = parts.len() * part_bits;
    parts.resize(parts.len().max(part_count), "0");
    format!("{}/{length}", parts.join(separator)).parse().ok()
}

fn select_page(
    result: &EpochResult,
    range: Option<IpNet>,
    query: &SourceQuery,
    limit: usize,
) -> SourcePage {
    let mut candidates = &result.sources[..];
    if let Some(range) = range {
        let start = candidates.partition_point(|s| s.prefix.broadcast() < range.network());
        let end = candidates.partition_point(|s| s.prefix.network() <= range.broadcast());
        candidates = &candidates[start..end];
    }
    let is_match = |source: &Source| {
        source.min_members >= query.min_members
            && query.kind.is_none_or(|kind| source.kinds.contains_flag(kind))
            && query.service.is_none_or(|service| source.services.contains_flag(service))
            && query.vector.is_none_or(|vector| source.vectors.contains_flag(vector))
    };
    let get_sort_key = |(index, source): (usize, &Source)| match query.order {
        Order::Address => (Reverse((0, 0)), index),
        Order::Weight => (Reverse((source.min_members, source.min_packets)), index),
    };
    let matches = candidates.iter().enumerate().filter(|(_, source)| is_match(source));
    let mut keys: Vec<_> = matches.map(get_sort_key).collect();
    let (match_count, end) = (keys.len(), query.offset.saturating_add(limit));
    if end < match_count {
        keys.select_nth_unstable(end);
        keys.truncate(end);
    }
    keys.sort_unstable();
    SourcePage {
        epoch: result.epoch,
        status: result.status,
        source_count: result.sources.len(),
        match_count,
        sources: keys
            .iter()
            .skip(query.offset)
            .map(|&(_, index)| candidates[index].clone())
            .collect(),
    }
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
