//! Building and uploading the members' submissions, and moving the clock.

use std::collections::HashSet;
use std::mem::discriminant;
use std::time::Duration;

use anyhow::ensure;
use futures::future::{join_all, try_join_all};
use rayon::prelude::*;
use sodalis_detect::{Detector, EpochReport};
use sodalis_protocol::member_api::AdvanceClock;
use sodalis_protocol::{Epoch, Party};
use sodalis_sketch::build_sketch;
use sodalis_submitter::{Submission, list_configured_peers};
use tokio::sync::mpsc;

use super::Replay;
use crate::recording::Recording;

/// The epochs that are submitted but not final. Each holds its shares in the aggregators.
const MAX_OPEN_EPOCH_COUNT: u64 = 3;
const CLOCK_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// An epoch, and for each member its submission if it has a record in that epoch.
type EpochSubmissions = (Epoch, Vec<Option<Submission>>);

impl Replay {
    /// Sends the submissions of each epoch that has records. Prints each kind of warning once for
    /// each member.
    pub(super) fn build_submissions(
        &self,
        recording: &Recording,
        mut detectors: Vec<Detector>,
        sender: mpsc::Sender<EpochSubmissions>,
    ) -> anyhow::Result<()> {
        let layout_key = &self.consortium.get_latest().layout_key;
        detectors.iter_mut().for_each(|detector| detector.set_layout_key(layout_key));
        let mut members: Vec<_> =
            detectors.into_iter().map(|detector| (detector, HashSet::new())).collect();
        for epoch in recording.list_active_epochs() {
            let layout = self.consortium.get_configuration(epoch).create_layout(epoch);
            let indexed_members = members.par_iter_mut().zip(&self.submitters).enumerate();
            let submissions =
                indexed_members.map(|(index, ((detector, warning_kinds), member))| {
                    let Some(EpochReport { report, evidence, .. }) =
                        recording.detect_epoch(index, epoch, detector)?
                    else {
                        return Ok(None);
                    };
                    for warning in &evidence.warnings {
                        if warning_kinds.insert(discriminant(warning)) {
                            eprintln!("warning: member {}, epoch {epoch}: {warning}", member.name);
                        }
                    }
                    let (sketch, _) = build_sketch(&layout, &report);
                    let (keyring, name) = (&member.keyring, &member.name);
                    Ok(Some(Submission::from_sketch(
                        &self.consortium,
                        keyring,
                        name,
                        epoch,
                        &sketch,
                    )?))
                });
            sender.blocking_send((epoch, submissions.collect::<anyhow::Result<_>>()?))?;
        }
        Ok(())
    }

    /// Uploads each epoch while the clock is at its start, and closes it once every submission is
    /// certified, so that no member can be late. The epochs of a gap close without submissions.
    pub(super) async fn upload_submissions(
        &self,
        mut receiver: mpsc::Receiver<EpochSubmissions>,
    ) -> anyhow::Result<()> {
        let genesis_epoch = self.consortium.get_genesis().next_epoch;
        let mut open_epoch = genesis_epoch;
        while let Some((epoch, submissions)) = receiver.recv().await {
            if epoch != open_epoch {
                self.open_epoch(epoch).await;
            }
            if epoch >= genesis_epoch + MAX_OPEN_EPOCH_COUNT {
                self.ledger.wait_for_epoch(Epoch(epoch.0 - MAX_OPEN_EPOCH_COUNT)).await;
            }
            let uploads =
                submissions.iter().zip(&self.submitters).map(async |(submission, member)| {
                    let Some(submission) = submission else { return Ok(()) };
                    let groups =
                        member.uploader.upload_until_certified(submission).await.certified_groups;
                    ensure!(
                        groups == self.consortium.get_groups(),
                        "only the groups {groups:?} have the certificate of {} for epoch {epoch}",
                        member.name
                    );
                    Ok(())
                });
            try_join_all(uploads).await?;
            open_epoch = epoch + 1;
            self.open_epoch(open_epoch).await;
        }
        Ok(())
    }

    /// Moves the clock of every group to the start of `epoch`.
    async fn open_epoch(&self, epoch: Epoch) {
        let request = AdvanceClock { unix_millis: self.consortium.get_start_millis(epoch) };
        let (client, peers) =
            (&self.submitters[0].uploader.client, list_configured_peers(&self.consortium));
        let advance_group = async |group| {
            for peer in peers.iter().filter(|peer| peer.party == Party::Group(group)).cycle() {
                match client.call_rpc(peer, &request, CLOCK_TIMEOUT).await {
                    Ok(()) => return,
                    Err(error) => tracing::debug!(%error, peer.address, "cannot advance the clock"),
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
        };
        join_all(self.consortium.get_groups().into_iter().map(advance_group)).await;
    }
}
