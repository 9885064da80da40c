//! Keeps the gateway from submitting to an unapproved operator, and reports the member's approvals.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use sodalis_net::Peer;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::{Approvals, ReportApprovals, ReportRetiredApprovals};
use sodalis_protocol::rpc::Rpc;
use sodalis_submitter::list_current_peers;
use tokio::time::timeout;

use super::Gateway;

/// Nodes keep the reports in memory only, so a restarted node lacks them for this long.
const REPORT_INTERVAL: Duration = Duration::from_secs(20);
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

impl Gateway {
    /// Replaces the approved operators, which are at first those of version 1.
    pub fn set_approvals(&self, approvals: Approvals) {
        self.approvals.send_replace(approvals);
    }

    pub(super) fn has_unapproved_operator(&self, epoch: Epoch) -> bool {
        let history = self.get_consortium();
        !self
            .approvals
            .borrow()
            .list_unapproved(&history, history.get_configuration(epoch))
            .is_empty()
    }

    /// Describes an unapproved operator, and returns whether its version has started.
    pub(super) fn check_approvals(&self) -> Option<(String, bool)> {
        let history = self.get_consortium();
        let current = history.get_configuration(self.get_current_epoch());
        [(current, true), (history.get_latest(), false)].into_iter().find_map(|(version, has_started)| {
            let (group, introduction) =
                self.approvals.borrow().list_unapproved(&history, version).pop_first()?;
            let message = format!(
                "group {group} has a new operator from epoch {} on, to which this gateway does not \
                 submit; confirm the fingerprint with the operators, and run `sodalis consortium \
                 approve {}`",
                introduction.first_epoch,
                introduction.compute_hash()
            );
            Some((message, has_started))
        })
    }

    async fn send_approvals(&self, peers: &[Peer], request: &impl Rpc) {
        join_all(peers.iter().map(|peer| self.client.call_rpc(peer, request, REPORT_TIMEOUT)))
            .await;
    }

    /// Lets the operators see, before they sign, how many members would go on contributing.
    pub(super) async fn report_approvals(&self) -> Infallible {
        let mut approvals = self.approvals.subscribe();
        loop {
            let (history, epoch) = (self.get_consortium(), self.get_current_epoch());
            let approved = approvals.borrow_and_update().clone();
            let peers = list_current_peers(&history, epoch);
            let pending = approved.select_pending(&history, epoch);
            if !pending.0.is_empty() {
                self.send_approvals(&peers, &ReportApprovals(pending)).await;
            }
            let retired = approved.select_retired(&history, epoch);
            if !retired.0.is_empty() {
                self.send_approvals(&peers, &ReportRetiredApprovals(retired)).await;
            }
            let _ = timeout(REPORT_INTERVAL, approvals.changed()).await;
        }
    }
}
