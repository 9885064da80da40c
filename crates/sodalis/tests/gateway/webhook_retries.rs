//! How a webhook repeats the requests that its receiver refuses.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use serde_json::Value;

use crate::support::*;

fn start_gateway_for(receiver: &HttpServer) -> TestGateway {
    TestGateway::start_gateway(&format!("[[webhooks]]\nurl = '{}/'", receiver.url))
}

#[test]
fn receiver_with_a_body_limit_gets_every_event_once_and_in_order() {
    let ids = Arc::new(Mutex::new(Vec::new()));
    let received_ids = ids.clone();
    let receive = async move |Json(body): Json<Value>| {
        let events = body["events"].as_array().unwrap().iter();
        received_ids.lock().unwrap().extend(events.map(|event| event["id"].as_u64().unwrap()));
    };
    let router = Router::new().route("/", post(receive)).layer(DefaultBodyLimit::max(4000));
    let receiver = HttpServer::start_router(router);
    let gateway = start_gateway_for(&receiver);
    gateway.publish_sources(create_scanners(1000));
    wait_until("the receiver has every event", || ids.lock().unwrap().get(999).copied());
    assert!(ids.lock().unwrap().windows(2).all(|pair| pair[0] + 1 == pair[1]));
}

#[test]
fn request_is_not_repeated_before_retry_after() {
    let arrival_times = Arc::new(Mutex::new(Vec::new()));
    let recorded_times = arrival_times.clone();
    let receive = async move |_: String| {
        recorded_times.lock().unwrap().push(Instant::now());
        (StatusCode::TOO_MANY_REQUESTS, [("retry-after", "2")])
    };
    let receiver = HttpServer::start_router(Router::new().route("/", post(receive)));
    let gateway = start_gateway_for(&receiver);
    gateway.publish_sources(create_scanners(1));
    let [first, second] = wait_until("the request is repeated", || {
        arrival_times.lock().unwrap().first_chunk().copied()
    });
    assert!(second - first >= Duration::from_secs(2), "the delay was {:?}", second - first);
}
