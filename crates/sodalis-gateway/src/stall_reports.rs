//! While results are late, or no group has the last one, tells the nodes this gateway's time and the
//! end of its ledger, and gives restored groups the results that they lack.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use sodalis_net::Peer;
use sodalis_protocol::Party;
use sodalis_protocol::epoch::ReportStall;
use tokio::time::{Instant, timeout_at};

use super::Gateway;

/// One group alone must not make a gateway spend its uplink.
const MIN_RESTORED_GROUP_COUNT: usize = 2;
/// How long a failed upload is repeated after the restored groups have continued.
const UPLOAD_RETRY_DURATION: Duration = Duration::from_secs(3600);

impl Gateway {
    pub(super) async fn report_stalls(&self) -> Infallible {
        let (mut report_time, mut is_ledger_uploaded) = (Instant::now(), false);
        let mut last_restore = None;
        loop {
            // The nodes may be unable to verify an upload, so a report accompanies it.
            let loss = self.ledger.wait_for_lost_results();
            let _ = timeout_at(report_time + ReportStall::INTERVAL, loss).await;
            report_time = Instant::now();
            let mut peers = self.peers.borrow().clone();
            let restored_groups = self.report_late_entry(&peers, is_ledger_uploaded).await;
            if restored_groups.len() >= MIN_RESTORED_GROUP_COUNT {
                last_restore = Some((restored_groups, report_time));
            } else if last_restore
                .take_if(|(_, time)| is_ledger_uploaded || time.elapsed() > UPLOAD_RETRY_DURATION)
                .is_some()
            {
                // Other gateways may have returned results that this one found at no node.
                self.ledger.request_backfill();
            }
            peers.retain(|peer| {
                last_restore.as_ref().is_some_and(|(groups, _)| groups.contains(&peer.party))
            });
            is_ledger_uploaded = !peers.is_empty()
                && self.ledger.upload_omitted_results(&self.client, &peers).await.is_some();
        }
    }

    /// Returns the groups that are restored, if the next entry is late or the last one unconfirmed.
    async fn report_late_entry(&self, peers: &[Peer], is_ledger_uploaded: bool) -> BTreeSet<Party> {
        let next_epoch = self.ledger.get_head().next_epoch;
        let timing = self.get_consortium().get_configuration(next_epoch).timing;
        let sealed_millis =
            timing.get_close_millis(next_epoch).saturating_add(timing.max_seal_deadline_ms);
        if self.clock.get_unix_millis() <= sealed_millis && !self.ledger.is_last_entry_unconfirmed()
        {
            return BTreeSet::new();
        }
        let wall_millis = self.host.get_unix_millis();
        let report = ReportStall { next_epoch, is_ledger_uploaded, wall_millis };
        let send_report = |peer| self.client.call_rpc(peer, &report, ReportStall::INTERVAL);
        let answers = join_all(peers.iter().map(send_report)).await.into_iter().zip(peers);
        answers
            .filter(|(answer, _)| *answer == Ok(true))
            .map(|(_, peer)| peer.party.clone())
            .collect()
    }
}
