//! The state that the API's handlers share.

use std::sync::Arc;

use super::enforcement_pool::EnforcementPool;
use super::error::{ApiError, ApiResult};
use super::{blocklist, bouncers, budget, documents, timeline};
use crate::MaterializedViews;
use crate::views::EventFeed;
use std::time::Duration;
use tokio::time::timeout;

pub(super) async fn wait_for_log(feed: &EventFeed) -> ApiResult<()> {
    let catch_up = timeout(LOAD_TIMEOUT, feed.wait_until_current()).await;
    catch_up.map_err(|_| ApiError::from_unavailability("the event log is catching up"))
}

/// How long a request waits for a restarted gateway's list. A bouncer exits if its first one fails.
pub const LOAD_TIMEOUT: Duration = Duration::from_secs(4);

/// The header with the number of entries that exceed `max_entries`.
pub const OMITTED_HEADER: &str = "sodalis-omitted";

/// The state of the handlers.
#[derive(Clone)]
pub(super) struct Api {
    pub views: Arc<MaterializedViews>,
    pub budget: budget::Budget,
    pub documents: Arc<documents::DocumentCache>,
    pub renderings: Arc<blocklist::SharedRenderings>,
    pub bouncers: Arc<tokio::sync::Mutex<bouncers::Bouncers>>,
    pub event_summary: Arc<tokio::sync::Mutex<timeline::EventSummary>>,
    /// Admits one address lookup at a time, because each may read many results.
    pub lookup_lock: Arc<tokio::sync::Mutex<()>>,
    /// Admits one snapshot at a time, because each has a thread and keeps old pages in use.
    pub snapshot_lock: Arc<tokio::sync::Mutex<()>>,
    /// Admits one read of the token file at a time, because any client can cause one.
    pub token_lock: Arc<tokio::sync::Mutex<()>>,
    pub enforcement_pool: Arc<EnforcementPool>,
    /// Runs reloads, which must not wait behind requests for a disk that hangs.
    pub main_runtime: tokio::runtime::Handle,
}
