//! Delivers the event log to a receiver: in order, at least once, and across restarts.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_history::{ConsumerSet, EventCursor, EventLog};
use tokio::time::sleep;

use super::WebhookSettings;
use super::context::ReceiverContext;
use super::http::HttpEndpoint;
use super::message::{EventMessage, Refusal, send_on_thread};
use super::settings::Start;
use super::syslog::SyslogServer;
use super::template::BodyTemplate;
use crate::views::TypeFilter;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The size of a request's events, unless the receiver needs less. Receivers commonly refuse 1 MB.
const MAX_REQUEST_BYTES: usize = 512 << 10;
/// A lowered size doubles after this many successful requests in a row.
const SUCCESS_COUNT_PER_INCREASE: u32 = 32;

pub struct EventDelivery {
    sink: Arc<EventSink>,
    filter: TypeFilter,
    start: Start,
    consumer_set: ConsumerSet,
    /// Names the cursor in the event log.
    cursor_name: String,
    /// Why the template last failed on an event. It stays the receiver's error until a reload.
    omission: Arc<Mutex<Option<String>>>,
}

pub enum EventSink {
    Http(HttpEndpoint, Option<BodyTemplate>),
    Syslog(SyslogServer),
}

/// Adapts the size of requests to what the receiver accepts.
struct RequestSize {
    max_bytes: usize,
    success_count: u32,
}

impl EventSink {
    fn send_message(
        &self,
        message: &EventMessage,
        omission: &Mutex<Option<String>>,
    ) -> Result<(), Refusal> {
        match self {
            Self::Http(endpoint, None) => {
                let EventMessage { member, has_gap, events } = message;
                let (member, list) = (serde_json::json!(member), events.join(","));
                endpoint.post_body(format!(
                    r#"{{"member":{member},"compacted":{has_gap},"events":[{list}]}}"#
                ))
            }
            Self::Http(endpoint, Some(template)) => {
                let report_omission = |description: String| {
                    tracing::error!("the template of a webhook has failed: {description}");
                    *omission.lock() = Some(description);
                };
                // Each of the remaining events renders by itself.
                let body =
                    template.render_valid_events(message, report_omission).map_err(|error| {
                        Refusal { may_be_too_large: true, ..Refusal::from_cause(error) }
                    })?;
                body.map_or(Ok(()), |body| endpoint.post_body(body))
            }
            Self::Syslog(server) => server.send_message(message),
        }
    }
}

impl EventDelivery {
    pub fn new(sink: EventSink, settings: &WebhookSettings, all: &[WebhookSettings]) -> Self {
        let consumer_set = settings.find_consumer_set(all);
        Self {
            sink: Arc::new(sink),
            filter: TypeFilter::new(&settings.list_types()),
            start: settings.get_start(),
            cursor_name: consumer_set.get_cursor_name(&settings.compute_consumer_id()).to_owned(),
            consumer_set,
            omission: Arc::default(),
        }
    }

    pub async fn deliver_events(&self, context: &ReceiverContext<'_>) -> Infallible {
        let mut backoff = context.gateway.client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        let (mut appends, mut cursor) = (context.events.watch_last_id(), None);
        let mut size = RequestSize { max_bytes: MAX_REQUEST_BYTES, success_count: 0 };
        loop {
            let result = self.deliver_next_events(context, &mut cursor, &mut size).await;
            let error = result.as_ref().err().map(|error| format!("{error:#}"));
            context.record_error(error.or(self.omission.lock().clone()));
            match result {
                Ok(true) => backoff.reset_delay(),
                Ok(false) => drop(appends.changed().await),
                Err(_) => backoff.wait_before_retry().await,
            }
        }
    }

    /// Sends the next events, and advances `acknowledged`. Returns `false` at the end of the log.
    async fn deliver_next_events(
        &self,
        context: &ReceiverContext<'_>,
        acknowledged: &mut Option<EventCursor>,
        size: &mut RequestSize,
    ) -> anyhow::Result<bool> {
        let (feed, name, start) = (context.events, self.cursor_name.clone(), self.start);
        let first_cursor = match *acknowledged {
            Some(cursor) => cursor,
            None => {
                let set = self.consumer_set.clone();
                feed.use_log(move |log| open_cursor(log, &set, &name, start)).await?
            }
        };
        let (mut cursor, mut events, mut has_gap) = (first_cursor, Vec::new(), false);
        // After a gap the log is read again, but such a receiver has no state to rebuild.
        let skipped_id = if start == Start::Now { cursor.after_id } else { 0 };
        while events.iter().map(String::len).sum::<usize>() < MAX_REQUEST_BYTES {
            let batch = feed.use_log(move |log| log.read_batch(cursor.after_id)).await?;
            // The stored cursor is as old as the log, so the receiver may have lost events too.
            if batch.loss_id != cursor.loss_id || !cursor.advance_past(&batch) {
                if !feed.is_current() {
                    feed.wait_until_current().await;
                    return Ok(true);
                }
                cursor = EventCursor { loss_id: batch.loss_id, ..EventCursor::default() };
                (events, has_gap) = (Vec::new(), true);
                continue;
            }
            if batch.lines.is_empty() {
                break;
            }
            let selected = self.filter.select_events(&batch.lines)?.into_iter();
            let new_events = selected.filter(|(header, _)| header.id > skipped_id);
            events.extend(new_events.map(|(_, line)| line.to_owned()));
        }
        if cursor == first_cursor && !has_gap {
            return Ok(false);
        }
        self.send_events(context, &events, has_gap, size).await;
        *acknowledged = Some(cursor);
        let name = self.cursor_name.clone();
        feed.use_log(move |log| log.write_cursor(&name, cursor)).await.map(|()| true)
    }

    /// Sends `events` in as many requests as `size` requires, and repeats each until it succeeds.
    async fn send_events(
        &self,
        context: &ReceiverContext<'_>,
        mut events: &[String],
        mut has_gap: bool,
        size: &mut RequestSize,
    ) {
        let mut backoff = context.gateway.client.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        while has_gap || !events.is_empty() {
            let (sent, remaining) = events.split_at(size.count_fitting(events));
            let message = EventMessage {
                member: context.gateway.member.clone(),
                has_gap,
                events: sent.to_vec(),
            };
            let (sink, omission) = (self.sink.clone(), self.omission.clone());
            match send_on_thread(move || sink.send_message(&message, &omission)).await {
                Ok(()) => {
                    (events, has_gap) = (remaining, false);
                    size.record_success();
                    backoff.reset_delay();
                    context.record_error(self.omission.lock().clone());
                }
                Err(Refusal { cause, may_be_too_large, retry_after }) => {
                    if may_be_too_large && sent.len() > 1 {
                        let sent_bytes: usize = sent.iter().map(|event| event.len() + 1).sum();
                        *size = RequestSize { max_bytes: sent_bytes / 4, success_count: 0 };
                        backoff.reset_delay();
                    }
                    context.record_error(Some(cause));
                    sleep(backoff.draw_delay().max(retry_after)).await;
                }
            }
        }
    }
}

/// Returns the stored cursor, or else that of a new receiver.
fn open_cursor(
    log: &EventLog,
    set: &ConsumerSet,
    name: &str,
    start: Start,
) -> anyhow::Result<EventCursor> {
    log.assign_cursors(set)?;
    match (log.read_cursor(name)?, start) {
        (Some(cursor), _) => Ok(cursor),
        (None, Start::Beginning) => Ok(EventCursor::default()),
        (None, Start::Now) => {
            let cursor = log.find_end_cursor()?;
            log.write_cursor(name, cursor).map(|()| cursor)
        }
    }
}

impl RequestSize {
    /// Returns how many of the first `events` fit in one request. The first always does.
    fn count_fitting(&self, events: &[String]) -> usize {
        let mut byte_count = 0;
        let is_fitting = |(index, event): &(usize, &String)| {
            byte_count += event.len() + 1;
            *index == 0 || byte_count <= self.max_bytes
        };
        events.iter().enumerate().take_while(is_fitting).count()
    }

    fn record_success(&mut self) {
        self.success_count += 1;
        if self.success_count == SUCCESS_COUNT_PER_INCREASE {
            *self = Self { max_bytes: MAX_REQUEST_BYTES.min(2 * self.max_bytes), success_count: 0 };
        }
    }
}
