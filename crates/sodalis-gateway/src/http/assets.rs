//! The dashboard and the OpenAPI description. They contain no data, so they need no token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Scripts come only from the gateway, and cannot turn a string into markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src data:; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

const HTML: &str = "text/html; charset=utf-8";
const CSS: &str = "text/css; charset=utf-8";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! include_script {
    ($name:literal) => {
        (concat!("/", $name), JAVASCRIPT, include_str!(concat!("../../dashboard/", $name)))
    };
}

/// The path, content type and contents of each file.
const ASSETS: &[(&str, &str, &str)] = &[
    ("/", HTML, include_str!("../../dashboard/index.html")),
    ("/style.css", CSS, include_str!("../../dashboard/style.css")),
    include_script!("alerts.js"),
    include_script!("api.js"),
    include_script!("charts.js"),
    include_script!("dom.js"),
    include_script!("epoch-panel.js"),
    include_script!("exemptions.js"),
    include_script!("format.js"),
    include_script!("groups.js"),
    include_script!("lists.js"),
    include_script!("main.js"),
    include_script!("origin.js"),
    include_script!("overview.js"),
    include_script!("prefixes.js"),
    include_script!("private-view.js"),
    include_script!("results.js"),
    include_script!("situation.js"),
    include_script!("timeline.js"),
    include_script!("trends.js"),
    include_script!("verdict.js"),
    include_script!("view.js"),
    ("/openapi.yaml", "application/yaml", include_str!("openapi.yaml")),
];

pub fn create_asset_router() -> Router {
    ASSETS.iter().fold(Router::new(), |router, &(path, content_type, contents)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, contents)))
    })
}
