//! The HTTP server and the `/metrics` and `/healthz` endpoints of every role.

mod connection_table;
mod server;

use std::sync::Arc;

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use prometheus_client::registry::Registry;

pub use server::{MAX_CONNECTION_COUNT, STALL_TIMEOUT, accept_connections};

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves `registry` at `/metrics`, and the route of [`create_health_router`].
pub fn create_monitoring_router(
    registry: Registry,
    check_health: impl Fn() -> Result<(), String> + Clone + Send + Sync + 'static,
) -> axum::Router {
    let registry = Arc::new(registry);
    create_health_router(check_health)
        .route("/metrics", get(move || async move { encode_metrics(&registry) }))
}

/// `/healthz` answers 200, or 503 with `check_health`'s error.
pub fn create_health_router(
    check_health: impl Fn() -> Result<(), String> + Clone + Send + Sync + 'static,
) -> axum::Router {
    let get_health = move || async move {
        match check_health() {
            Ok(()) => (StatusCode::OK, "ok\n".to_owned()),
            Err(cause) => (StatusCode::SERVICE_UNAVAILABLE, format!("{cause}\n")),
        }
    };
    axum::Router::new().route("/healthz", get(get_health))
}

fn encode_metrics(registry: &Registry) -> Response {
    let mut text = String::new();
    match prometheus_client::encoding::text::encode(&mut text, registry) {
        Ok(()) => ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text).into_response(),
        Err(_) => (StatusCode::INTERNAL_SERVER_ERROR, "cannot encode metrics\n").into_response(),
    }
}
