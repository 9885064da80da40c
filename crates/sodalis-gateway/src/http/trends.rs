//! `/v1/trends` and `/v1/trends/top`: hourly and daily totals of the results.

use std::ops::Range;

use axum::Json;
use axum::extract::{Query, State};
use jiff::{SignedDuration, Timestamp};
use serde::Deserialize;
use sodalis_blocklist::Asn;
use sodalis_history::{Dimension, Ranking, RankingOrder, Series, Step, Subject, Trends};
use sodalis_sketch::{Port, Service, Vector};

use super::api::Api;
use super::error::{ApiError, ApiResult};
use super::explain::use_history;
use super::search::parse_time_parameter;

const DEFAULT_PERIOD: SignedDuration = SignedDuration::from_hours(7 * 24);
const DEFAULT_ROW_COUNT: usize = 20;
const MAX_ROW_COUNT: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeriesQuery {
    port: Option<Port>,
    service: Option<Service>,
    vector: Option<Vector>,
    asn: Option<Asn>,
    since: Option<String>,
    until: Option<String>,
    step: Option<Step>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RankingQuery {
    by: Dimension,
    since: Option<String>,
    until: Option<String>,
    #[serde(default)]
    order: RankingOrder,
    limit: Option<usize>,
}

/// Returns the requested times, and the present.
fn parse_period(
    api: &Api,
    since: Option<String>,
    until: Option<String>,
) -> ApiResult<(Range<Timestamp>, Timestamp)> {
    let (gateway, now) = (&api.views.gateway, api.views.gateway.get_time());
    let until = parse_time_parameter("until", until.as_deref(), gateway)?.unwrap_or(now);
    let since = parse_time_parameter("since", since.as_deref(), gateway)?
        .unwrap_or(until.checked_sub(DEFAULT_PERIOD).unwrap_or(Timestamp::MIN));
    if since >= until {
        let cause = format!("since is {since}, expected a time before until, which is {until}");
        return Err(ApiError::from_invalid_request(cause));
    }
    Ok((since..until, now))
}

async fn read_trends<T: Send + 'static>(
    api: &Api,
    read: impl FnOnce(&Trends) -> anyhow::Result<T> + Send + 'static,
) -> ApiResult<Json<T>> {
    let (gateway, store) = (&api.views.gateway, api.views.store.clone());
    let read_store = async {
        let output = gateway.run_api_job(move || read(&store.trends)).await;
        output.map(Json).map_err(ApiError::from_unavailability)
    };
    use_history(api, read_store).await
}

pub async fn get_series(
    State(api): State<Api>,
    Query(query): Query<SeriesQuery>,
) -> ApiResult<Json<Series>> {
    let SeriesQuery { port, service, vector, asn, since, until, step } = query;
    let subjects = [
        port.map(Subject::from),
        service.map(Into::into),
        vector.map(Into::into),
        asn.map(Into::into),
    ];
    let mut subjects = subjects.into_iter().flatten();
    let subject = subjects.next().unwrap_or(Subject::ALL_SOURCES);
    if subjects.next().is_some() {
        let cause = "a series takes at most one of port, service, vector and asn";
        return Err(ApiError::from_invalid_request(cause));
    }
    let (times, now) = parse_period(&api, since, until)?;
    read_trends(&api, move |trends| trends.read_series(subject, times, step, now)).await
}

pub async fn get_ranking(
    State(api): State<Api>,
    Query(RankingQuery { by, since, until, order, limit }): Query<RankingQuery>,
) -> ApiResult<Json<Ranking>> {
    let limit = limit.unwrap_or(DEFAULT_ROW_COUNT);
    if limit > MAX_ROW_COUNT {
        let cause = format!("limit = {limit} exceeds {MAX_ROW_COUNT}");
        return Err(ApiError::from_invalid_request(cause));
    }
    let (times, now) = parse_period(&api, since, until)?;
    read_trends(&api, move |trends| trends.read_ranking(by, times, order, limit, now)).await
}
