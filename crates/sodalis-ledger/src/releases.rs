//! Compares a process's release with the configuration, and makes members' releases known to nodes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use sodalis_net::tls::TlsTransport;
use sodalis_net::{Client, Peer, Router};
use sodalis_protocol::release::{
    KnownReleases, ListReleases, Release, ReportRelease, UnsupportedVersion,
};
use sodalis_protocol::{Consortium, GroupId, Name, Party};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::Participant;

/// Nodes keep the reports in memory only, so a restarted node lacks them for this long.
const REPORT_INTERVAL: Duration = Duration::from_secs(20);
/// A member that has stopped reporting may return with any release.
const REPORT_LIFETIME: Duration = REPORT_INTERVAL.saturating_mul(3);
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Fails if this release cannot follow the version that is in effect by the clock of `transport`.
pub fn check_release(
    history: &watch::Receiver<Arc<Consortium>>,
    transport: &TlsTransport,
) -> Result<(), UnsupportedVersion> {
    let history = history.borrow().clone();
    let epoch = history.get_epoch_at(transport.get_clock().get_unix_millis());
    Release::get_own().check_support(history.get_configuration(epoch))
}

/// Returns when a version starts that this release cannot follow, and warns when it is recorded.
pub async fn wait_for_unsupported_version(
    mut history: watch::Receiver<Arc<Consortium>>,
    transport: &TlsTransport,
) -> UnsupportedVersion {
    let mut checked_version = 0;
    let has_unsupported_version = |known: &Arc<Consortium>| {
        let mut versions = known.get_versions().iter();
        versions.any(|it| Release::get_own().check_support(&it.configuration).is_err())
    };
    loop {
        // Only such a version needs polls of the clock. Without a sender, the history is final.
        if history.wait_for(has_unsupported_version).await.is_err() {
            return std::future::pending().await;
        }
        if let Err(error) = check_release(&history, transport) {
            return error;
        }
        let known = history.borrow().clone();
        let latest = known.get_latest();
        if std::mem::replace(&mut checked_version, latest.version) != latest.version
            && let Err(error) = Release::get_own().check_support(latest)
        {
            tracing::error!("this process will exit in epoch {}: {error}", latest.first_epoch);
        }
        sleep(CHECK_INTERVAL).await;
    }
}

pub(crate) fn add_routes(router: &mut Router) {
    let reports: Arc<Mutex<BTreeMap<Name, (Release, Instant)>>> = Arc::default();
    router.add_route(&reports, async |reports, caller, request: ReportRelease| {
        if let Party::Member(member) = caller.party {
            reports.lock().insert(member, (request.release, Instant::now()));
        }
        Ok(())
    });
    router.add_route(&reports, async |reports, _, ListReleases| {
        let mut reports = reports.lock();
        reports.retain(|_, (_, time)| time.elapsed() < REPORT_LIFETIME);
        let members = reports.iter().map(|(name, (release, _))| (name.clone(), *release)).collect();
        Ok(KnownReleases { node: Release::get_own(), members })
    });
}

impl Participant {
    /// Reports the member's release to one node of each group, whenever `find_release` knows it.
    pub async fn report_release(&self, find_release: impl Fn() -> Option<Release>) -> Infallible {
        let client = self.create_client();
        let mut last_report: Option<(Release, Instant)> = None;
        loop {
            if let Some(release) = find_release()
                && last_report.is_none_or(|it| it.0 != release || it.1.elapsed() >= REPORT_INTERVAL)
            {
                let history = self.watch_consortium().borrow().clone();
                let epoch = history.get_epoch_at(self.transport.get_clock().get_unix_millis());
                let reports = history.list_groups_from(epoch).into_iter().map(|group| {
                    send_report(&client, group, history.list_endpoints(group, epoch), release)
                });
                let receipt_count = join_all(reports).await.into_iter().filter(|it| *it).count();
                if receipt_count >= history.get_configuration(epoch).get_quorums().certificate {
                    last_report = Some((release, Instant::now()));
                }
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Returns whether one of `endpoints` has received the report.
async fn send_report(
    client: &Client,
    group: GroupId,
    endpoints: impl IntoIterator<Item = String>,
    release: Release,
) -> bool {
    for address in endpoints {
        let peer = Peer { party: Party::Group(group), address };
        if client.call_rpc(&peer, &ReportRelease { release }, REPORT_TIMEOUT).await.is_ok() {
            return true;
        }
    }
    false
}
