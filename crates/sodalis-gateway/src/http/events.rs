//! `/v1/events` and `/v1/events/stream`.

use std::io::Write;

use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use jiff::Timestamp;
use serde::Deserialize;
use sodalis_history::{EventBatch, EventCursor, EventId};
use tokio::time::timeout;

use super::Api;
use super::blocklist::LOAD_TIMEOUT;
use super::error::{ApiError, ApiResult};
use super::search::parse_time_parameter;
use super::streaming::{JSON_LINES, SERVER_SENT_EVENTS, parse_last_event_id, stream_response};
use crate::Frontend;
use crate::clock::convert_to_timestamp;
use crate::frontend::{EventFeed, EventHeader};

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EventQuery {
    after: Option<EventId>,
    since: Option<String>,
}

/// Reads the log in order, and fails if events that the reader needs are deleted or lost.
struct EventReader {
    feed: EventFeed,
    cursor: EventCursor,
}

impl EventReader {
    /// Until the log is current, it is used only if it can continue the reader's state.
    async fn open_at_query(frontend: &Frontend, query: EventQuery) -> ApiResult<Self> {
        let feed = &frontend.events;
        let consortium = frontend.gateway.get_consortium();
        let genesis_millis = consortium.get_start_millis(consortium.get_genesis().next_epoch);
        let since = parse_time_parameter("since", query.since.as_deref(), &frontend.gateway)?;
        let since = since
            .filter(|&time| query.after.is_none() && time >= convert_to_timestamp(genesis_millis));
        if !feed.is_current() {
            if let Ok(last_id @ 1..) = feed.use_log(|log| log.read_last_id()).await
                && let Ok(reader) = Self::open_at_position(feed, query.after, since).await
                && (since.is_none() || reader.cursor.after_id < last_id)
            {
                return Ok(reader);
            }
            let catch_up = timeout(LOAD_TIMEOUT, feed.wait_until_current()).await;
            catch_up.map_err(|_| ApiError::from_unavailability("the event log is catching up"))?;
        }
        Self::open_at_position(feed, query.after, since).await
    }

    async fn open_at_position(
        feed: &EventFeed,
        after_id: Option<EventId>,
        since: Option<Timestamp>,
    ) -> ApiResult<Self> {
        let cursor = match since {
            Some(time) => (feed.use_log(move |log| log.find_cursor_at(time)).await)
                .map_err(ApiError::from_unavailability)?
                .ok_or_else(|| describe_gap(format!("since {time}")))?,
            None => EventCursor { after_id: after_id.unwrap_or(0), ..EventCursor::default() },
        };
        // A gap must be known before the response's status is sent.
        Self { feed: feed.clone(), cursor }.read_batch().await?;
        Ok(Self { feed: feed.clone(), cursor })
    }

    async fn read_batch(&mut self) -> ApiResult<EventBatch> {
        let after_id = self.cursor.after_id;
        let batch = self.feed.use_log(move |log| log.read_batch(after_id)).await;
        let batch = batch.map_err(ApiError::from_unavailability)?;
        if !self.cursor.advance_past(&batch) {
            return Err(describe_gap(format!("after id {after_id}")));
        }
        Ok(batch)
    }
}

fn describe_gap(position: String) -> ApiError {
    let cause = format!(
        "events {position} are no longer retained; discard the state that the earlier ones built, \
         and read from after=0"
    );
    ApiError(StatusCode::GONE, cause)
}

pub async fn list_events(
    State(api): State<Api>,
    Query(query): Query<EventQuery>,
) -> ApiResult<Response> {
    let mut reader = EventReader::open_at_query(&api.frontend, query).await?;
    let last_id = reader.feed.use_log(|log| log.read_last_id()).await;
    let last_id = last_id.map_err(ApiError::from_unavailability)?;
    Ok(stream_response(JSON_LINES, |body| async move {
        while reader.cursor.after_id < last_id
            && let EventBatch { lines, .. } = reader.read_batch().await?
            && !lines.is_empty()
        {
            body.send_bytes(lines).await?;
        }
        Ok(())
    }))
}

pub async fn stream_events(
    State(api): State<Api>,
    Query(query): Query<EventQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let query = EventQuery { after: parse_last_event_id(&headers)?.or(query.after), ..query };
    let permit = api.budget.admit_stream()?;
    let reader = match EventReader::open_at_query(&api.frontend, query.clone()).await {
        Err(ApiError(StatusCode::SERVICE_UNAVAILABLE, _)) if !api.frontend.events.is_current() => {
            None
        }
        result => Some(result?),
    };
    Ok(stream_response(SERVER_SENT_EVENTS, |body| async move {
        let mut reader = match reader {
            Some(reader) => reader,
            // If the position turns out to be lost, the stream ends, and the reconnection gets 410.
            None => {
                body.keep_alive_until(api.frontend.events.wait_until_current()).await?;
                EventReader::open_at_query(&api.frontend, query).await?
            }
        };
        let (_permit, mut appends) = (permit, reader.feed.watch_last_id());
        loop {
            let mut chunk = Vec::new();
            for line in reader.read_batch().await?.lines.lines() {
                write!(
                    chunk,
                    "id: {}\ndata: {line}\n\n",
                    serde_json::from_str::<EventHeader>(line)?.id
                )?;
            }
            match chunk.is_empty() {
                true => body.keep_alive_until(appends.changed()).await??,
                false => body.send_bytes(chunk).await?,
            }
        }
    }))
}
