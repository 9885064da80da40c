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

/// The path, content type and contents of each file.
const ASSETS: [(&str, &str, &str); 10] = [
    ("/", HTML, include_str!("../../dashboard/index.html")),
    ("/style.css", CSS, include_str!("../../dashboard/style.css")),
    ("/api.js", JAVASCRIPT, include_str!("../../dashboard/api.js")),
    ("/charts.js", JAVASCRIPT, include_str!("../../dashboard/charts.js")),
    ("/dom.js", JAVASCRIPT, include_str!("../../dashboard/dom.js")),
    ("/main.js", JAVASCRIPT, include_str!("../../dashboard/main.js")),
    ("/overview.js", JAVASCRIPT, include_str!("../../dashboard/overview.js")),
    ("/private-view.js", JAVASCRIPT, include_str!("../../dashboard/private-view.js")),
    ("/sources.js", JAVASCRIPT, include_str!("../../dashboard/sources.js")),
    ("/openapi.yaml", "application/yaml", include_str!("openapi.yaml")),
];

pub fn create_asset_router() -> Router {
    ASSETS.into_iter().fold(Router::new(), |router, (path, content_type, contents)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, contents)))
    })
}
