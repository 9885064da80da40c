//! `/v1/blocklist`, `/v1/misp` and `/v1/allowlist`.

use std::num::NonZeroUsize;
use std::sync::{Arc, Weak};

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sodalis_blocklist::{
    AllowlistEntry, AllowlistRequest, Blocklist, Format, FormatContext, MispDeletion, MispEvent,
    parse_prefix,
};
use sodalis_protocol::Digest;
use tokio::sync::Mutex;

use super::api::{Api, LOAD_TIMEOUT, OMITTED_HEADER};
use super::budget::SharedValues;
use super::error::{ApiError, ApiResult};
use super::rendering::{Rendering, SharedRendering};
use super::response_cache::ResponseCache;
use super::search::{Filter, FilteredQuery, PageQuery};
use crate::MaterializedViews;
use crate::blocklist::AllowlistError;

const LOADING_MESSAGE: &str = "the gateway is still reading its ledger, or catching up";

#[derive(Default)]
pub struct SharedRenderings {
    /// Those that a response or `recent` holds.
    in_use: SharedValues<RenderingKey, Rendering>,
    /// Its lock admits one rendering at a time, so that concurrent requests share the work.
    recent: Arc<Mutex<ResponseCache<RenderingKey, SharedRendering>>>,
}

#[derive(Clone, PartialEq)]
struct RenderingKey {
    blocklist: BlocklistIdentity,
    filter: Filter,
    format: Format,
    /// The current second, if the format states it.
    second: Option<i64>,
    /// Empty, except in the MISP feed.
    deletions: Arc<[MispDeletion]>,
}

#[derive(Clone)]
struct BlocklistIdentity(Weak<Blocklist>);

impl PartialEq for BlocklistIdentity {
    fn eq(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BlocklistQuery {
    format: Format,
    max_entries: Option<NonZeroUsize>,
    enforce: Option<bool>,
}

#[derive(Serialize)]
pub struct EntryPage {
    #[serde(flatten)]
    page: Blocklist,
    match_count: usize,
}

impl From<AllowlistError> for ApiError {
    fn from(error: AllowlistError) -> Self {
        let status = match error {
            AllowlistError::Invalid(_) => StatusCode::BAD_REQUEST,
            AllowlistError::NotFound(_) => StatusCode::NOT_FOUND,
            AllowlistError::Storage(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self(status, error.to_string())
    }
}

impl Api {
    pub async fn wait_for_blocklist(&self) -> ApiResult<Arc<Blocklist>> {
        let blocklist =
            tokio::time::timeout(LOAD_TIMEOUT, self.views.blocklist.wait_for_blocklist());
        blocklist.await.map_err(|_| ApiError::from_unavailability(LOADING_MESSAGE))
    }

    /// Unlike [`Self::wait_for_blocklist`], it returns only a list from which removals may follow.
    pub async fn wait_for_confirmed_blocklist(&self) -> ApiResult<Arc<Blocklist>> {
        let mut versions = self.views.blocklist.follow_versions();
        let version = tokio::time::timeout(LOAD_TIMEOUT, versions.wait_for_confirmed()).await;
        Ok(version.map_err(|_| ApiError::from_unavailability(LOADING_MESSAGE))?.blocklist)
    }

    async fn load_known_blocklist(&self) -> ApiResult<Arc<Blocklist>> {
        let blocklist = Some(self.wait_for_blocklist().await?).filter(|list| !list.is_unknown());
        let cause = "the blocklist is unknown, because the newest epoch is failed, withheld or overdue, \
             or has too few contributors for blocklist.min_members";
        blocklist.ok_or_else(|| ApiError::from_unavailability(cause))
    }

    async fn render_blocklist(
        &self,
        blocklist: Arc<Blocklist>,
        filter: Filter,
        format: Format,
        deletions: Vec<MispDeletion>,
    ) -> ApiResult<Response> {
        let second = self.views.gateway.get_time().as_second();
        let key = RenderingKey {
            blocklist: BlocklistIdentity(Arc::downgrade(&blocklist)),
            filter: filter.clone(),
            format,
            second: format.has_timeouts().then_some(second),
            deletions: deletions.into(),
        };
        let rendering = match self.renderings.in_use.find_value(&key) {
            Some(rendering) => rendering,
            None => self.create_rendering(key, blocklist.clone()).await?,
        };
        let is_enforced = filter.policy.enforce.unwrap_or(blocklist.summary.enforce);
        let headers = [
            (
                "sodalis-stale",
                blocklist.summary.is_stale_for(filter.policy.min_members).to_string(),
            ),
            ("sodalis-enforce", is_enforced.to_string()),
        ];
        Ok((headers, rendering.create_response(format.get_content_type())).into_response())
    }

    async fn create_rendering(
        &self,
        key: RenderingKey,
        blocklist: Arc<Blocklist>,
    ) -> ApiResult<SharedRendering> {
        let (api, mut recent) = (self.clone(), self.renderings.recent.clone().lock_owned().await);
        let render = move || {
            let now = api.views.gateway.get_time();
            recent.retain_keys(|other| {
                other.blocklist == key.blocklist
                    && other.second.is_none_or(|second| second == now.as_second())
            });
            api.renderings.in_use.find_or_create(key.clone(), || {
                let rendering = render_selection(api.views.clone(), &key, &blocklist, now)
                    .charge_budget(&api.budget)?;
                recent.add_response(key, rendering.clone(), rendering.value.byte_count);
                Ok(rendering)
            })
        };
        self.enforcement_pool.run_job(render).await
    }
}

fn render_selection(
    views: Arc<MaterializedViews>,
    key: &RenderingKey,
    blocklist: &Arc<Blocklist>,
    now: Timestamp,
) -> Rendering {
    let (Filter { policy, range }, format) = (&key.filter, key.format);
    let selected = views.blocklist.selections.select_entries(policy, *range, blocklist);
    let (summary, deletions) = (selected.summary.clone(), key.deletions.clone());
    let mut rendering = Rendering::new(size_of_val(&*selected.entries), move |output| {
        let context = FormatContext { now, ..views.blocklist.get_format_context() };
        match format {
            Format::Misp => MispEvent::write_with_deletions(output, &selected, &deletions, context),
            _ => format.write_blocklist(output, &selected, context),
        }
    });
    // The summary changes with every modification of an entry.
    let version = format!("{summary:?} {:?}", key.second);
    let hash = Digest::hash_bytes(
        "sodalis entity tag v1",
        rendering.find_bytes().unwrap_or(version.as_bytes()),
    );
    rendering.headers =
        vec![(OMITTED_HEADER, summary.omitted_count.to_string()), ("etag", format!("\"{hash}\""))];
    rendering
}

pub async fn get_blocklist(
    State(api): State<Api>,
    FilteredQuery(mut filter, query): FilteredQuery<BlocklistQuery>,
) -> ApiResult<Response> {
    (filter.policy.max_entries, filter.policy.enforce) = (query.max_entries, query.enforce);
    query.format.restrict_actions(&mut filter.policy).map_err(ApiError::from_invalid_request)?;
    api.render_blocklist(api.load_known_blocklist().await?, filter, query.format, Vec::new()).await
}

pub async fn search_entries(
    State(api): State<Api>,
    FilteredQuery(filter, page): FilteredQuery<PageQuery>,
) -> ApiResult<Json<EntryPage>> {
    let blocklist = api.load_known_blocklist().await?;
    let candidates =
        filter.range.map_or((&blocklist.entries).into(), |range| blocklist.find_overlapping(range));
    let (match_count, entries) = page.select_page(&candidates, |entry| {
        filter.policy.matches_entry(entry).then_some(entry.evidence)
    })?;
    Ok(Json(EntryPage {
        page: Blocklist { summary: blocklist.summary.clone(), entries },
        match_count,
    }))
}

pub async fn get_misp_file(
    State(api): State<Api>,
    Path(file_name): Path<String>,
) -> ApiResult<Response> {
    if file_name == "manifest.json" {
        let blocklist = api.load_known_blocklist().await?;
        let event = MispEvent::new(&blocklist.summary, api.views.blocklist.get_format_context());
        let entity_tag = format!("\"{}\"", Digest::hash_value("sodalis entity tag v1", &event));
        Ok(([("etag", entity_tag)], Json(event.into_manifest())).into_response())
    } else if file_name == MispEvent::format_file_name(api.views.blocklist.get_format_context()) {
        let blocklist = api.load_known_blocklist().await?;
        let deletions = api.views.record_misp_feed(blocklist.clone()).await;
        let deletions =
            deletions.map_err(|error| ApiError::from_unavailability(format!("{error:#}")))?;
        api.render_blocklist(blocklist, Filter::default(), Format::Misp, deletions).await
    } else {
        Err(ApiError::from_missing_resource(format!("the MISP feed has no file {file_name:?}")))
    }
}

pub async fn list_allowlist(
    State(views): State<Arc<MaterializedViews>>,
) -> Json<Vec<AllowlistEntry>> {
    Json(views.blocklist.list_allowlist())
}

/// `Json` requires its content type, which a form on another web site cannot send.
pub async fn add_to_allowlist(
    State(views): State<Arc<MaterializedViews>>,
    Json(request): Json<AllowlistRequest>,
) -> ApiResult<Json<AllowlistEntry>> {
    Ok(Json(views.blocklist.add_to_allowlist(vec![request]).await?.remove(0)))
}

/// Adds all of `requests`, or none.
pub async fn extend_allowlist(
    State(views): State<Arc<MaterializedViews>>,
    Json(requests): Json<Vec<AllowlistRequest>>,
) -> ApiResult<Json<Vec<AllowlistEntry>>> {
    Ok(Json(views.blocklist.add_to_allowlist(requests).await?))
}

pub async fn remove_from_allowlist(
    State(views): State<Arc<MaterializedViews>>,
    Path(prefix): Path<String>,
) -> ApiResult<Json<AllowlistEntry>> {
    let prefix = parse_prefix(&prefix).map_err(ApiError::from_invalid_request)?;
    Ok(Json(views.blocklist.remove_from_allowlist(prefix).await?))
}
