//! Conditional requests (RFC 9110, section 13). No resource has a `Last-Modified`, because a list
//! can change twice in a second, so the conditions on dates do not apply.

use axum::extract::Request;
use axum::http::header::{ETAG, IF_MATCH, IF_NONE_MATCH};
use axum::http::{HeaderMap, HeaderName, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::error::ApiError;

/// Middleware that evaluates `If-Match` and `If-None-Match`. A request that changes something is
/// evaluated before its handler runs. Its target has no entity tag.
pub async fn check_preconditions(request: Request, next: Next) -> Response {
    let (headers, is_safe) = (request.headers().clone(), request.method().is_safe());
    let has_effect = !is_safe || request.uri().path() == "/v1/decisions/stream";
    if has_effect && let Some(refusal) = find_refusal(&headers, is_safe, None) {
        return refusal;
    }
    let response = next.run(request).await;
    let entity_tag = response.headers().get(ETAG).and_then(|tag| tag.to_str().ok());
    match find_refusal(&headers, is_safe, entity_tag) {
        Some(mut refusal) if response.status().is_success() => {
            // A list can become stale without a change of its entries.
            for (name, value) in response.headers() {
                if name == ETAG || name.as_str().starts_with("sodalis-") {
                    refusal.headers_mut().insert(name, value.clone());
                }
            }
            refusal
        }
        _ => response,
    }
}

fn find_refusal(headers: &HeaderMap, is_safe: bool, entity_tag: Option<&str>) -> Option<Response> {
    let has_match = |name: HeaderName, ignored_prefix: &str| {
        let lists = headers.get_all(name).iter().filter_map(|value| value.to_str().ok());
        let mut tags = lists.flat_map(|list| list.split(',')).map(str::trim);
        tags.any(|tag| tag == "*" || entity_tag == tag.strip_prefix(ignored_prefix).or(Some(tag)))
    };
    let describe_failure = |name: HeaderName| {
        let cause = format!("the condition in the header {name} is false");
        ApiError(StatusCode::PRECONDITION_FAILED, cause).into_response()
    };
    if headers.contains_key(IF_MATCH) && !has_match(IF_MATCH, "") {
        return Some(describe_failure(IF_MATCH));
    }
    has_match(IF_NONE_MATCH, "W/").then(|| match is_safe {
        true => StatusCode::NOT_MODIFIED.into_response(),
        false => describe_failure(IF_NONE_MATCH),
    })
}
