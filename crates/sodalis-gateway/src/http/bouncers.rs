//! The paths of CrowdSec's Local API that bouncers read.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use axum::extract::{ConnectInfo, Query, State};
use axum::http::{HeaderMap, Method, header};
use axum::response::{IntoResponse, Response};
use sodalis_blocklist::{
    Blocklist, BouncerKind, DecisionFilter, DecisionLog, DecisionPage, Delivery, Poll, SentBan,
};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use super::api::{Api, OMITTED_HEADER};
use super::error::{ApiError, ApiResult};
use super::rendering::{Rendering, SharedRendering};
use super::response_cache::ResponseCache;
use crate::MaterializedViews;

const CONTENT_TYPE: &str = "application/json";
const READ_RETRY_DELAY: Duration = Duration::from_secs(10);
/// Polls wait this long for the bans of earlier processes. After that, a later poll withdraws them.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// Beyond this many bouncers or connections, the half that polled longest ago is forgotten.
const MAX_CURSOR_COUNT: usize = 1 << 15;
const PROXY_HEADERS: [&str; 4] = ["forwarded", "via", "x-forwarded-for", "x-real-ip"];

type Parameters = Query<Vec<(String, String)>>;

#[derive(Default)]
pub struct Bouncers {
    /// Empty until the first poll, so that a gateway without bouncers does no work for them.
    log: DecisionLog,
    /// The store's state when `log` was last compared with its sent bans.
    compared_state: Option<StoreState>,
    pending_read: Option<SentBanRead>,
    failed_read_time: Option<Instant>,
    /// The list that `log` has recorded last.
    recorded_list: Weak<Blocklist>,
    responses: ResponseCache<Poll, SharedRendering>,
    /// By a hash of the bouncer's address, `User-Agent` and filter.
    bouncer_cursors: Cursors,
    /// By a hash of the same, its port, and the client that a proxy names.
    connection_cursors: Cursors,
    hasher: RandomState,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum StoreState {
    CatchingUp,
    HasCurrentList,
    HasCurrentHistory,
}

struct SentBanRead {
    state: StoreState,
    deadline: Instant,
    job: JoinHandle<anyhow::Result<Vec<SentBan>>>,
}

#[derive(Default)]
struct Cursors(HashMap<u64, Cursor>);

/// The log's position and the Unix time at a poll.
#[derive(Clone, Copy)]
struct Cursor {
    sequence: u32,
    second: i64,
}

struct StreamRequest {
    client: SocketAddr,
    headers: HeaderMap,
    filter: DecisionFilter,
    is_startup: bool,
}

impl Cursors {
    fn replace_cursor(&mut self, id: u64, cursor: Cursor) {
        if self.0.len() >= MAX_CURSOR_COUNT {
            let mut seconds = Vec::from_iter(self.0.values().map(|cursor| cursor.second));
            let median = *seconds.select_nth_unstable(MAX_CURSOR_COUNT / 2).1;
            self.0.retain(|_, cursor| cursor.second > median);
        }
        self.0.insert(id, cursor);
    }
}

impl Bouncers {
    fn find_delivery(&self, bouncer_id: u64, connection_id: u64, is_proxied: bool) -> Delivery {
        let Some(&latest) = self.bouncer_cursors.0.get(&bouncer_id) else {
            return Delivery::Unknown;
        };
        // An HTTP/1.1 client reuses a connection only after it has read the whole response.
        match self.connection_cursors.0.get(&connection_id).copied() {
            None => Delivery::Unconfirmed { sequence: latest.sequence, second: latest.second },
            Some(Cursor { sequence, second }) if is_proxied => {
                Delivery::Proxied { sequence, second }
            }
            Some(Cursor { sequence, .. }) if sequence == latest.sequence => {
                Delivery::Exact { sequence }
            }
            Some(Cursor { sequence, .. }) => Delivery::AtLeast { sequence },
        }
    }

    fn update_log(
        &mut self,
        views: &MaterializedViews,
        blocklist: &Arc<Blocklist>,
        sent_bans: Option<(StoreState, Vec<SentBan>)>,
    ) {
        let (sequence, now) = (self.log.get_sequence(), views.gateway.get_time());
        if !self.recorded_list.ptr_eq(&Arc::downgrade(blocklist)) || self.log.is_extension_due(now)
        {
            self.log.record_changes(blocklist, now);
            self.recorded_list = Arc::downgrade(blocklist);
        }
        if let Some((state, sent_bans)) = sent_bans {
            self.log.correct_sent_bans(sent_bans, now);
            self.compared_state = Some(state);
        }
        self.log.repeat_deletions(now);
        if self.log.get_sequence() != sequence {
            self.responses = Default::default();
        }
    }

    /// Returns the bans of earlier processes. That is repeated as the store catches up, because an
    /// old or new disk learns of some of those bans only from the results.
    async fn read_sent_bans(&mut self, api: &Api) -> Option<(StoreState, Vec<SentBan>)> {
        let views = api.views.clone();
        let state = match (views.events.is_current(), *views.is_history_loaded.borrow()) {
            (false, _) => StoreState::CatchingUp,
            (true, false) => StoreState::HasCurrentList,
            (true, true) => StoreState::HasCurrentHistory,
        };
        if self.compared_state >= Some(state)
            || self.failed_read_time.is_some_and(|time| time.elapsed() < READ_RETRY_DELAY)
        {
            return None;
        }
        let list_bans = move || {
            let (policy, now) = (views.blocklist.get_policy(), views.gateway.get_time());
            views.store.list_sent_bans(state == StoreState::CatchingUp, &policy.settings, now)
        };
        let read = self.pending_read.get_or_insert_with(|| SentBanRead {
            state,
            deadline: Instant::now() + READ_TIMEOUT,
            job: api.enforcement_pool.spawn_job(list_bans),
        });
        let result = timeout_at(read.deadline, &mut read.job).await.ok()?;
        let state = self.pending_read.take()?.state;
        match result.unwrap_or_else(|error| Err(error.into())) {
            Ok(sent_bans) => Some((state, sent_bans)),
            Err(error) => {
                tracing::error!("bouncers may keep the bans of an earlier process: {error:#}");
                self.failed_read_time = Some(Instant::now());
                None
            }
        }
    }

    /// Moves the bouncer's cursors only if there is a response.
    fn answer_poll(&mut self, api: &Api, request: StreamRequest) -> ApiResult<SharedRendering> {
        let StreamRequest { client, headers, filter, is_startup } = request;
        let user_agent = headers.get(header::USER_AGENT).and_then(|value| value.to_str().ok());
        let proxy_values = PROXY_HEADERS.map(|name| headers.get(name));
        let bouncer_id = self.hasher.hash_one((client.ip(), user_agent, &filter));
        let connection_id = self.hasher.hash_one((bouncer_id, client.port(), proxy_values));
        let delivery = match is_startup {
            true => Delivery::Startup,
            false => self.find_delivery(
                bouncer_id,
                connection_id,
                proxy_values.iter().any(Option::is_some),
            ),
        };
        let kind = BouncerKind::from_user_agent(user_agent.unwrap_or_default());
        let second = api.views.gateway.get_time().as_second();
        let (poll, log) = (Poll { filter, kind, delivery, second }, &self.log);
        self.responses.retain_keys(|poll| poll.second == second);
        let body = match self.responses.find_response(&poll) {
            Some(body) => body,
            None => {
                let changes = log.select_changes(poll.clone());
                let body =
                    Rendering::new(changes.count_bytes(), move |output| changes.write_json(output))
                        .charge_budget(&api.budget)?;
                self.responses.add_response(poll, body.clone(), body.value.byte_count);
                body
            }
        };
        let cursor = Cursor { sequence: log.get_sequence(), second };
        self.bouncer_cursors.replace_cursor(bouncer_id, cursor);
        self.connection_cursors.replace_cursor(connection_id, cursor);
        Ok(body)
    }
}

/// Returns the list of a dry run. It has no bans whatever the results are, so it needs none.
fn find_dry_run_list(api: &Api) -> Option<Arc<Blocklist>> {
    static EMPTY_LIST: LazyLock<Arc<Blocklist>> = LazyLock::new(Arc::default);
    (!api.views.blocklist.get_policy().settings.enforce).then(|| EMPTY_LIST.clone())
}

pub async fn list_decisions(
    State(api): State<Api>,
    Query(parameters): Parameters,
) -> ApiResult<Response> {
    let filter =
        DecisionFilter::from_parameters(&parameters).map_err(ApiError::from_invalid_request)?;
    let page =
        DecisionPage::from_parameters(&parameters).map_err(ApiError::from_invalid_request)?;
    let blocklist = match find_dry_run_list(&api) {
        Some(blocklist) => blocklist,
        None => api.wait_for_blocklist().await?,
    };
    let (headers, now) =
        ([(OMITTED_HEADER, blocklist.summary.omitted_count)], api.views.gateway.get_time());
    let (is_lookup, budget) = (filter.is_lookup(), api.budget.clone());
    let render = move || {
        Rendering::new(size_of_val(&*blocklist.entries), move |output| {
            blocklist.write_decisions(output, &filter, page, now)
        })
        .charge_budget(&budget)
    };
    // A web request waits for each lookup, so that does not queue behind larger renderings.
    let body = if is_lookup { render() } else { api.enforcement_pool.run_job(render).await };
    Ok((headers, body?.create_response(CONTENT_TYPE)).into_response())
}

/// The response is a list of changes, so an unknown state deletes only the bans that have expired.
pub async fn stream_decisions(
    State(api): State<Api>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Query(parameters): Parameters,
    method: Method,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let filter =
        DecisionFilter::from_parameters(&parameters).map_err(ApiError::from_invalid_request)?;
    let load_list = async || match find_dry_run_list(&api) {
        Some(blocklist) => Ok(blocklist),
        None => api.wait_for_confirmed_blocklist().await,
    };
    load_list().await?;
    if method == Method::HEAD {
        return Ok([(header::CONTENT_TYPE, CONTENT_TYPE)].into_response());
    }
    let mut bouncers = api.bouncers.clone().lock_owned().await;
    let sent_bans = bouncers.read_sent_bans(&api).await;
    // The list is read under the lock, so that the log never returns to an older one.
    let (blocklist, pool) = (load_list().await?, api.enforcement_pool.clone());
    let omitted_count = [(OMITTED_HEADER, blocklist.summary.omitted_count)];
    let is_startup = parameters.iter().any(|(name, value)| name == "startup" && value == "true");
    let answer_poll = move || {
        bouncers.update_log(&api.views, &blocklist, sent_bans);
        bouncers.answer_poll(&api, StreamRequest { client, headers, filter, is_startup })
    };
    let body = pool.run_job(answer_poll).await?;
    Ok((omitted_count, body.create_response(CONTENT_TYPE)).into_response())
}
