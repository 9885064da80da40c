//! `/v1/events` and `/v1/events/stream`.

use std::io::Write;

use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use jiff::Timestamp;
use serde::Deserialize;
use sodalis_history::{EventBatch, EventCursor, EventId, EventLog, EventType};

use super::api::{Api, wait_for_log};
use super::error::{ApiError, ApiResult};
use super::search::parse_time_parameter;
use super::streaming::{JSON_LINES, SERVER_SENT_EVENTS, parse_last_event_id, stream_response};
use crate::MaterializedViews;
use crate::clock::convert_to_timestamp;
use crate::views::{EventFeed, EventHeader, TypeFilter};

/// At most about 20 ms of work, after which other requests get the blocking thread.
pub(super) const BATCH_COUNT_PER_JOB: usize = 128;

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EventQuery {
    after: Option<EventId>,
    since: Option<String>,
    until: Option<String>,
    /// Names, separated by commas.
    #[serde(rename = "type")]
    types: Option<String>,
}

impl EventQuery {
    fn parse_types(&self) -> ApiResult<TypeFilter> {
        let Some(names) = &self.types else { return Ok(TypeFilter::new(&EventType::ALL)) };
        let types = names.split(',').map(|name| serde_json::from_value(name.trim().into()));
        let types: Vec<_> = (types.collect::<Result<_, _>>())
            .map_err(|error| ApiError::from_invalid_request(format!("type has an {error}")))?;
        Ok(TypeFilter::new(&types))
    }
}

/// Reads the log in order, and fails if events that the reader needs are deleted or lost.
struct EventReader {
    feed: EventFeed,
    cursor: EventCursor,
}

impl EventReader {
    /// Until the log is current, it is used only if it can continue the reader's state.
    async fn open_at_query(views: &MaterializedViews, query: EventQuery) -> ApiResult<Self> {
        let feed = &views.events;
        let consortium = views.gateway.get_consortium();
        let genesis_millis = consortium.get_start_millis(consortium.get_genesis().next_epoch);
        let since = parse_time_parameter("since", query.since.as_deref(), &views.gateway)?;
        let since = since
            .filter(|&time| query.after.is_none() && time >= convert_to_timestamp(genesis_millis));
        if !feed.is_current() {
            if let Ok(last_id @ 1..) = feed.use_log(|log| log.read_last_id()).await
                && let Ok(reader) = Self::open_at_position(feed, query.after, since).await
                && (since.is_none() || reader.cursor.after_id < last_id)
            {
                return Ok(reader);
            }
            wait_for_log(feed).await?;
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
        Self { feed: feed.clone(), cursor }.read_batch(&TypeFilter::new(&EventType::ALL)).await?;
        Ok(Self { feed: feed.clone(), cursor })
    }

    /// Returns the next batch. It may skip batches in which `filter` selects nothing, but not the last.
    async fn read_batch(&mut self, filter: &TypeFilter) -> ApiResult<EventBatch> {
        let (mut cursor, filter) = (self.cursor, filter.clone());
        let read = move |log: &EventLog| {
            let mut batch = EventBatch::default();
            for _ in 0..BATCH_COUNT_PER_JOB {
                let next =
                    log.read_batch(cursor.after_id).map_err(ApiError::from_unavailability)?;
                if !cursor.advance_past(&next) {
                    return Err(describe_gap(format!("after id {}", cursor.after_id)));
                }
                if next.lines.is_empty() {
                    break;
                }
                batch = next;
                if filter.may_select(&batch.lines) {
                    break;
                }
            }
            Ok((cursor, batch))
        };
        let batch;
        (self.cursor, batch) = self.feed.use_log(read).await?;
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
    let until = parse_time_parameter("until", query.until.as_deref(), &api.views.gateway)?;
    let filter = query.parse_types()?;
    let is_filtered = until.is_some() || query.types.is_some();
    let is_in_period = move |header: &EventHeader| until.is_none_or(|until| header.time < until);
    let mut reader = EventReader::open_at_query(&api.views, query).await?;
    let last_id = reader.feed.use_log(|log| log.read_last_id()).await;
    let last_id = last_id.map_err(ApiError::from_unavailability)?;
    Ok(stream_response(JSON_LINES, |body| async move {
        while reader.cursor.after_id < last_id
            && let EventBatch { lines, .. } = reader.read_batch(&filter).await?
            && let Some(last_line) = lines.lines().next_back()
        {
            if !is_filtered {
                body.send_bytes(lines).await?;
                continue;
            }
            let events = filter.select_events(&lines)?.into_iter();
            let events = events.take_while(|(header, _)| is_in_period(header));
            let chunk = String::from_iter(events.flat_map(|(_, line)| [line, "\n"]));
            if !chunk.is_empty() {
                body.send_bytes(chunk).await?;
            }
            if !is_in_period(&serde_json::from_str(last_line)?) {
                break;
            }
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
    if query.until.is_some() {
        return Err(ApiError::from_invalid_request("a stream does not end, so it takes no until"));
    }
    let filter = query.parse_types()?;
    let permit = api.budget.admit_stream()?;
    let reader = match EventReader::open_at_query(&api.views, query.clone()).await {
        Err(ApiError(StatusCode::SERVICE_UNAVAILABLE, _)) if !api.views.events.is_current() => None,
        result => Some(result?),
    };
    Ok(stream_response(SERVER_SENT_EVENTS, |body| async move {
        let mut reader = match reader {
            Some(reader) => reader,
            // If the position turns out to be lost, the stream ends, and the reconnection gets 410.
            None => {
                body.keep_alive_until(api.views.events.wait_until_current()).await?;
                EventReader::open_at_query(&api.views, query).await?
            }
        };
        let (_permit, mut appends) = (permit, reader.feed.watch_last_id());
        loop {
            let (mut chunk, batch) = (Vec::new(), reader.read_batch(&filter).await?);
            let events = filter.select_events(&batch.lines)?;
            for (header, line) in &events {
                write!(chunk, "id: {}\ndata: {line}\n\n", header.id)?;
            }
            // An id without data makes a client resume after the events that the filter drops.
            if !batch.lines.is_empty() && events.last().is_none_or(|it| it.0.id != batch.last_id) {
                write!(chunk, "id: {}\n\n", batch.last_id)?;
            }
            match chunk.is_empty() {
                true => body.keep_alive_until(appends.changed()).await??,
                false => body.send_bytes(chunk).await?,
            }
        }
    }))
}
