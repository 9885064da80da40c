//! The HTTP API and dashboard for the member's own operators. `openapi.yaml` describes the API.
//!
//! One low-priority thread serves all clients, and pauses while a submission is built. The limits of
//! [`accept_connections`], `budget` and `documents` bound their memory.

mod access;
mod api;
mod assets;
mod blocklist;
mod bouncers;
mod budget;
mod collectors;
mod documents;
mod enforcement_pool;
mod epochs;
mod error;
mod events;
mod explain;
mod own_sources;
mod preconditions;
mod reload;
mod rendering;
mod response_cache;
mod search;
mod snapshot;
mod sources;
mod status;
mod streaming;
mod submissions;
mod timeline;
mod trends;
mod xarf;

use std::sync::Arc;

use axum::Router;
use axum::extract::FromRef;
use axum::http::header;
use axum::middleware::{
    from_fn, from_fn_with_state, map_request, map_response, map_response_with_state,
};
use axum::response::Response;
use axum::routing::{MethodRouter, delete, get, post};
use sodalis_net::http::accept_connections;
use tokio::net::TcpListener;

pub use access::{ApiToken, ApiTokens};
pub use explain::{AppliedPolicy, Explanation, OwnEvidence, OwnVote, Release};

use crate::{Gateway, MaterializedViews};
use api::Api;

/// Bounds the share of a busy core that clients can take. All may wait for a disk that hangs, so
/// firewalls and bouncers have `enforcement_pool`.
const MAX_BLOCKING_THREAD_COUNT: usize = 3;

impl FromRef<Api> for Arc<MaterializedViews> {
    fn from_ref(api: &Api) -> Self {
        api.views.clone()
    }
}

impl FromRef<Api> for Arc<Gateway> {
    fn from_ref(api: &Api) -> Self {
        api.views.gateway.clone()
    }
}

/// Serves the API, the dashboard and the routes of `monitoring`.
pub async fn serve_api(
    listener: TcpListener,
    views: Arc<MaterializedViews>,
    monitoring: Router,
    tokens: Option<ApiTokens>,
) -> std::io::Result<()> {
    views.reloader.api_tokens.send_replace(tokens.map(Arc::new));
    let pause = views.gateway.api_pause.clone();
    let api = Api {
        views,
        enforcement_pool: Arc::new(enforcement_pool::EnforcementPool::new(pause.clone())?),
        token_lock: Default::default(),
        main_runtime: tokio::runtime::Handle::current(),
        budget: Default::default(),
        documents: Default::default(),
        renderings: Default::default(),
        bouncers: Default::default(),
        event_summary: Default::default(),
        lookup_lock: Default::default(),
        snapshot_lock: Default::default(),
    };
    let forbid_caching =
        async |response: Response| ([(header::CACHE_CONTROL, "no-store")], response);
    let without_parameters =
        |methods: MethodRouter<Api>| methods.route_layer(map_request(search::refuse_parameters));
    let as_event_stream = |methods: MethodRouter<Api>| {
        methods.route_layer(map_response(streaming::request_reconnection))
    };
    let router = Router::new()
        .route("/v1/status", without_parameters(get(status::get_status)))
        .route("/v1/epochs", get(epochs::list_epochs))
        .route("/v1/epochs/{epoch}", get(epochs::get_epoch))
        .route("/v1/epochs/{epoch}/sources", get(sources::search_sources))
        .route("/v1/epochs/{epoch}/sources.csv", get(sources::export_sources))
        .route("/v1/stream", as_event_stream(get(epochs::stream_epochs)))
        .route("/v1/events", get(events::list_events))
        .route("/v1/events/stream", as_event_stream(get(events::stream_events)))
        .route("/v1/timeline", get(timeline::get_timeline))
        .route("/v1/own-sources", get(own_sources::export_own_sources))
        .route("/v1/submissions/{epoch}", get(submissions::get_submission))
        .route("/v1/alarms", without_parameters(get(submissions::list_alarms)))
        .route("/v1/blocklist/entries", get(blocklist::search_entries))
        .route(
            "/v1/allowlist",
            get(blocklist::list_allowlist)
                .post(blocklist::add_to_allowlist)
                .patch(blocklist::extend_allowlist)
                .route_layer(from_fn_with_state(api.budget.clone(), budget::charge_request))
                .route_layer(map_request(search::refuse_parameters)),
        )
        .route(
            "/v1/allowlist/{*prefix}",
            without_parameters(delete(blocklist::remove_from_allowlist)),
        )
        .route("/v1/collectors/{name}", without_parameters(delete(collectors::remove_collector)))
        .route("/v1/reload", without_parameters(post(reload::reload_config)))
        .route("/v1/snapshot", without_parameters(post(snapshot::create_snapshot)))
        .route("/v1/explain/{*prefix}", get(explain::explain_prefix))
        .route("/v1/trends", get(trends::get_series))
        .route("/v1/trends/top", get(trends::get_ranking))
        .route("/v1/history/{*prefix}", without_parameters(get(explain::get_history)))
        .layer(map_response_with_state(api.budget.clone(), budget::charge_response))
        // These handlers charge their responses themselves.
        .route("/v1/blocklist", get(blocklist::get_blocklist))
        .route("/v1/misp/{file_name}", without_parameters(get(blocklist::get_misp_file)))
        .route("/v1/decisions", get(bouncers::list_decisions))
        .route("/v1/decisions/stream", get(bouncers::stream_decisions))
        .route_layer(from_fn(preconditions::check_preconditions))
        .route_layer(map_response(error::convert_rejection))
        .with_state(api.clone())
        .merge(monitoring)
        .route_layer(from_fn_with_state(api, access::check_access))
        .route_layer(map_response(forbid_caching))
        .merge(assets::create_asset_router());
    let listener = listener.into_std()?;
    let serve = async move {
        tokio::select! {
            never = pause.block_runtime_in_pauses() => match never {},
            never = accept_connections(TcpListener::from_std(listener)?, router) => match never {},
        }
    };
    sodalis_host::run_at_low_priority("api", MAX_BLOCKING_THREAD_COUNT, serve).await
}
