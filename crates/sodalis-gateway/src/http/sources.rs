//! `/v1/epochs/{epoch}/sources`: a page of one result's sources, or all matches as CSV.

use axum::Json;
use axum::extract::{Path, State};
use axum::response::Response;
use serde::{Deserialize, Serialize};
use sodalis_blocklist::{Format, Origin};
use sodalis_protocol::Name;
use sodalis_protocol::ledger::Status;
use sodalis_sketch::{Activity, Source};

use super::api::Api;
use super::documents::DocumentFormat;
use super::epochs::find_entry;
use super::error::{ApiError, ApiResult};
use super::search::{FilteredQuery, PageQuery};
use super::streaming::stream_response;
use crate::EpochSummary;

#[derive(Serialize)]
pub struct SourcePage {
    #[serde(flatten)]
    summary: EpochSummary,
    absent_members: Vec<Name>,
    activity: Activity,
    source_count: usize,
    match_count: usize,
    sources: Vec<SourceRow>,
}

#[derive(Serialize)]
struct SourceRow {
    #[serde(flatten)]
    source: Source,
    #[serde(flatten)]
    origin: Option<&'static Origin>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExportQuery {}

pub async fn search_sources(
    State(api): State<Api>,
    Path(selector): Path<String>,
    FilteredQuery(filter, page): FilteredQuery<PageQuery>,
) -> ApiResult<Json<SourcePage>> {
    let (gateway, policy) = (&api.views.gateway, api.views.blocklist.get_policy());
    let entry = find_entry(gateway, &selector).await?;
    let result = gateway.load_result(&entry).await?;
    let candidates = filter.select_range(&result.sources, |source| source.prefix);
    let mut find_origin = policy.enrichment.create_lookup();
    let has_origin_condition = filter.policy.has_origin_condition();
    let (match_count, sources) = page.select_page(candidates, |source| {
        Some(source.into()).filter(|evidence| {
            filter.policy.matches_evidence(evidence)
                && (!has_origin_condition
                    || filter.policy.matches_origin(find_origin(source.prefix)))
        })
    })?;
    let create_row = |source: Source| SourceRow { origin: find_origin(source.prefix), source };
    let consortium = gateway.get_consortium();
    let members = consortium.get_configuration(entry.epoch).members.keys();
    let manifest = entry.outcome.get_manifest();
    let is_absent =
        |name: &&Name| manifest.is_some_and(|manifest| !manifest.contributors.contains_key(name));
    Ok(Json(SourcePage {
        absent_members: members.filter(is_absent).cloned().collect(),
        summary: gateway.summarize_entry(&entry),
        activity: result.activity.clone(),
        source_count: result.sources.len(),
        match_count,
        sources: sources.into_iter().map(create_row).collect(),
    }))
}

pub async fn export_sources(
    State(api): State<Api>,
    Path(selector): Path<String>,
    FilteredQuery(filter, ExportQuery {}): FilteredQuery<ExportQuery>,
) -> ApiResult<Response> {
    let entry = find_entry(&api.views.gateway, &selector).await?;
    let (epoch, status) = (entry.epoch, entry.outcome.get_status());
    if status != Status::Published {
        let cause = format!("epoch {epoch} is {status}, so its sources are unknown");
        return Err(ApiError::from_missing_resource(cause));
    }
    let enrichment = api.views.blocklist.get_policy().enrichment.clone();
    let document =
        api.load_document(&entry, DocumentFormat::SourcesCsv(filter.into(), enrichment)).await?;
    Ok(stream_response(Format::Csv.get_content_type(), |body| async move {
        Ok(document.send_to_body(&body, "", "").await?)
    }))
}
