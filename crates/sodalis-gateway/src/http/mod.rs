//! The HTTP API and dashboard for the member's own operators. `openapi.yaml` describes the API.

mod access;
mod assets;
mod blocklist;
mod collectors;
mod epochs;
mod error;
mod explain;
mod sources;
mod status;
mod streaming;
mod submissions;

use std::net::SocketAddr;
use std::sync::Arc;

use axum::middleware::from_fn_with_state;
use axum::routing::{delete, get};
use axum::serve::ListenerExt;
use axum::{Extension, Router};
use tokio::net::TcpListener;

pub use access::ApiToken;
pub use explain::{AppliedPolicy, Explanation, OwnEvidence, OwnVote, Release};

use super::Frontend;

/// Serves the API, the dashboard and the routes of `monitoring`.
pub async fn serve_api(
    listener: TcpListener,
    frontend: Arc<Frontend>,
    monitoring: Router,
    token: Option<ApiToken>,
) -> std::io::Result<()> {
    let ledger_routes = Router::new()
        .route("/v1/epochs", get(epochs::list_epochs))
        .route("/v1/epochs/{epoch}", get(epochs::get_epoch))
        .route("/v1/epochs/{epoch}/sources", get(sources::search_sources))
        .route("/v1/stream", get(epochs::stream_epochs))
        .route("/v1/submissions/{epoch}", get(submissions::get_submission))
        .route("/v1/alarms", get(submissions::list_alarms))
        .with_state(frontend.gateway.clone());
    let router = Router::new()
        .route("/v1/status", get(status::get_status))
        .route("/v1/blocklist", get(blocklist::get_blocklist))
        .route("/v1/decisions/stream", get(blocklist::stream_decisions))
        .route("/v1/allowlist", get(blocklist::list_allowlist).post(blocklist::add_to_allowlist))
        .route("/v1/allowlist/{*prefix}", delete(blocklist::remove_from_allowlist))
        .route("/v1/collectors/{name}", delete(collectors::remove_collector))
        .route("/v1/explain/{address}", get(explain::explain_address))
        .layer(Extension(Arc::<parking_lot::Mutex<blocklist::Bouncers>>::default()))
        .with_state(frontend)
        .merge(ledger_routes)
        .merge(monitoring)
        .route_layer(from_fn_with_state(token.map(Arc::new), access::check_access))
        .merge(assets::create_asset_router());
    // An event must not wait for the acknowledgement of the previous chunk.
    let listener = listener.tap_io(|socket| drop(socket.set_nodelay(true)));
    axum::serve(listener, router.into_make_service_with_connect_info::<SocketAddr>()).await
}
