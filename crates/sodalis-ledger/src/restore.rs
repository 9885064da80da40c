//! Returns final results to groups that have lost them, before those sign the epochs again.
//!
//! Nodes fetch results from each other. They cannot connect to a gateway, so a gateway that has
//! more than every node uploads the difference.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use sodalis_host::{Disk, ignore_not_found};
use sodalis_net::timeouts::{ENTRY_RESPONSE_TIMEOUT, OLD_BODY_TIMEOUT};
use sodalis_net::{CallError, Client, Peer};
use sodalis_protocol::ledger::Entry;
use sodalis_protocol::rpc::{Access, Lane, Rpc};
use sodalis_protocol::{Consortium, Epoch, GroupId, GroupSet, Name, Party, PerGroup};
use tokio::time::{Instant, sleep, timeout};

use crate::body_fetcher::has_backlog;
use crate::entries::EntryStore;
use crate::follower::Follower;
use crate::service::MAX_ENTRY_COUNT;
use crate::survey::{ResultPart, Survey, UNDELIVERED_OFFER_TIMEOUT};
use crate::versions::{CONTRADICTION_FILE, extend_history};
use crate::{BodyId, Ledger, LedgerError, Omissions};

/// How often a gateway looks for its last entry while no group is known to have it.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// How long a gateway that lacks a node's next entry leaves the upload to one that has it.
const GAP_UPLOAD_DELAY: Duration = Duration::from_millis(1500);
/// How long a node waits for the next upload. It covers `SEARCH_INTERVAL`, a survey with a silent
/// peer, `GAP_UPLOAD_DELAY`, and the transfer of `MAX_UPLOAD_BYTES`.
const UPLOAD_WAIT_DURATION: Duration = Duration::from_secs(6);
/// The time between two polls of one group by a running gateway. It covers a poll of a silent node.
const MAX_POLL_GAP: Duration = Duration::from_secs(8);
/// The size of the bodies at which an upload ends.
const MAX_UPLOAD_BYTES: usize = 1 << 20;

/// One group's claim that it is level may be false, so it does not outweigh two that lag.
fn is_unconfirmed(level_groups: &PerGroup<Option<bool>>) -> bool {
    let count_groups = |claim| level_groups.iter_values().filter(|it| **it == Some(claim)).count();
    count_groups(true) == 0 || count_groups(false) >= 2
}

/// Stores final entries. Each has one attachment, which is its body or empty. Returns the server's
/// first epoch without an entry.
#[derive(Serialize, Deserialize)]
pub(crate) struct RestoreResults {
    /// The end of the server's ledger, as the caller knows it.
    pub next_epoch: Epoch,
    /// The entries in a gap before `entries` that record a configuration version.
    pub versions: Vec<Entry>,
    pub entries: Vec<Entry>,
}

impl Rpc for RestoreResults {
    const METHOD: &'static str = "ledger.restore_results.v2";
    const ACCESS: Access = Access::Members;
    const LANE: Lane = Lane::Bulk;
    type Response = Epoch;
}

/// Returns what the server lacks before `end_epoch`, or `None` while it may get more from other nodes.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetOmissions {
    pub end_epoch: Epoch,
}

impl Rpc for GetOmissions {
    const METHOD: &'static str = "ledger.get_omissions.v1";
    const ACCESS: Access = Access::Members;
    const LANE: Lane = Lane::Bulk;
    const MAX_FOREIGN_RESPONSE_BYTES: usize = 1 << 20;
    const MAX_FOREIGN_ATTACHMENT_BYTES: usize = 0;
    type Response = Option<Omissions>;
}

impl Ledger {
    /// Returns whether the groups have contradicted the ledger in a data directory or a backup.
    pub fn is_marked_contradicted(directory: &Path) -> std::io::Result<bool> {
        directory.join(CONTRADICTION_FILE).try_exists()
    }

    /// Checks the files of a ledger that no process has open, and fails if its entries are damaged.
    /// Returns the epochs whose bodies are damaged. It blocks on `disk`.
    pub fn verify_stored_files(
        disk: &dyn Disk,
        consortium: &Consortium,
    ) -> Result<Vec<Epoch>, LedgerError> {
        let mut damaged_epochs = Vec::new();
        let summary = EntryStore::read_summary(disk, consortium.get_genesis().hash)?;
        for (epoch, hash) in summary.body_hashes {
            let id = BodyId { epoch, hash };
            let body = ignore_not_found(disk.read_file(&id.get_path()))?;
            damaged_epochs.extend(body.filter(|body| !id.matches_body(body)).map(|_| epoch));
        }
        Ok(damaged_epochs)
    }

    /// Returns whether any retained entry is of a published epoch.
    pub fn has_published_entry(&self) -> bool {
        self.storage.bodies.index.borrow().has_references()
    }

    pub(crate) fn set_group_level(&self, group: GroupId, is_level: Option<bool>) {
        (self.restore.level_groups)
            .send_if_modified(|groups| std::mem::replace(&mut groups[group], is_level) != is_level);
    }

    /// Returns the end of the ledger of each gateway that is polling this node. A gateway that has
    /// stopped doing so is absent, because it may since have received results from other nodes.
    pub fn list_gateway_epochs(&self) -> BTreeMap<Name, Epoch> {
        let mut epochs = self.restore.gateway_epochs.lock();
        epochs.retain(|_, (_, expiry_time)| *expiry_time > Instant::now());
        epochs.iter().map(|(member, (epoch, _))| (member.clone(), *epoch)).collect()
    }

    pub(crate) fn record_gateway_poll(&self, member: Name, epoch: Epoch, duration: Duration) {
        let expiry_time = Instant::now() + duration + MAX_POLL_GAP;
        self.restore.gateway_epochs.lock().insert(member, (epoch, expiry_time));
    }

    pub(crate) async fn receive_results(
        self,
        party: Party,
        RestoreResults { next_epoch, mut versions, entries }: RestoreResults,
        bodies: Vec<Bytes>,
    ) -> Result<(Epoch, Vec<Bytes>), CallError> {
        if entries.len().max(versions.len()) > MAX_ENTRY_COUNT || entries.len() != bodies.len() {
            return Err(CallError::Invalid(format!(
                "{} entries have {} attachments, expected one each and at most {MAX_ENTRY_COUNT}",
                entries.len(),
                bodies.len()
            )));
        }
        // Repeating an entry whose body is absent would multiply the cost of its check.
        if !entries.is_sorted_by(|previous, next| previous.epoch < next.epoch) {
            return Err(CallError::Invalid("the entries' epochs are not ascending".to_owned()));
        }
        // The history has the version of each earlier entry, unless a checkpoint has failed that entry.
        let head = self.get_head();
        versions.retain(|entry| entry.epoch >= head.next_epoch);
        let restoration = self.run_job_for_party(party, move |storage| {
            extend_history(&storage.consortium, |known| {
                let mut history = known.clone();
                versions.iter().try_for_each(|entry| history.apply_entry(entry)).map(|()| history)
            })?;
            anyhow::Ok(storage.restore_results(next_epoch, entries, bodies)?)
        });
        restoration.await.map_err(CallError::from_unavailability)?;
        Ok((self.get_head().next_epoch, Vec::new()))
    }

    /// Waits until this ledger has the entries of every one of `peers` that answers, or stops growing.
    pub async fn wait_until_level(&self, client: &Client, peers: &[Peer]) {
        let next_epoch = self.get_head().next_epoch;
        let survey = Survey::query_peers(self, client, peers, ResultPart::Entry, next_epoch).await;
        let end_epoch = survey.list_ledger_ends().map(|(epoch, _)| epoch).max().unwrap_or_default();
        while let next_epoch = self.get_head().next_epoch
            && next_epoch < end_epoch
            && timeout(UNDELIVERED_OFFER_TIMEOUT, self.wait_for_epoch(next_epoch)).await.is_ok()
        {
        }
    }

    /// Waits until this ledger has every entry that a node or a running gateway has.
    pub async fn wait_until_current(&self, client: &Client, list_peers: impl Fn() -> Vec<Peer>) {
        let (mut previous_head, mut progress_time) = (None, Instant::now());
        loop {
            let (head, peers) = (self.get_head(), list_peers());
            let survey =
                Survey::query_peers(self, client, &peers, ResultPart::Entry, head.next_epoch).await;
            if previous_head.replace(head) != Some(head) || self.get_head() != head {
                progress_time = Instant::now();
            } else if survey.list_offers().is_empty()
                || progress_time.elapsed() > UNDELIVERED_OFFER_TIMEOUT
            {
                return;
            }
            sleep(UPLOAD_WAIT_DURATION).await;
        }
    }
}

impl Follower {
    pub(crate) async fn restore_lost_results(&self) -> Infallible {
        let mut level_groups = self.ledger.restore.level_groups.subscribe();
        let genesis = self.ledger.storage.consortium.borrow().get_genesis();
        loop {
            drop(level_groups.wait_for(is_unconfirmed).await);
            let head = self.ledger.get_head();
            if head != genesis {
                self.restore_until(head.next_epoch).await;
                self.ledger.request_backfill();
            }
            sleep(SEARCH_INTERVAL).await;
        }
    }

    /// Uploads the earlier entries and bodies that the nodes have found at no other node. Two groups must
    /// lack something, so that one cannot spend this gateway's uplink. Returns `None` after a failure.
    pub(crate) async fn upload_omitted_results(&self) -> Option<()> {
        let Self { ledger, client, .. } = self;
        let (end_epoch, peer_index) =
            (ledger.get_head().next_epoch, ledger.host.generate_public_random());
        let mut first_epoch = Epoch(0);
        loop {
            let query_group = async |group| {
                let (peer, request) =
                    (self.select_peer(group, peer_index)?, GetOmissions { end_epoch });
                let omissions =
                    client.call_rpc(&peer, &request, ENTRY_RESPONSE_TIMEOUT).await.ok()??;
                Some(ledger.find_omitted_range(omissions, first_epoch..end_epoch).zip(Some(peer)))
            };
            let answers = join_all(ledger.get_groups().into_iter().map(query_group)).await;
            answers.iter().flatten().nth(1)?;
            let mut ranges = Vec::from_iter(answers.into_iter().flatten().flatten());
            ranges.sort_by_key(|(epochs, _)| epochs.start);
            let Some((epochs, peer)) = ranges.get(1) else { return Some(()) };
            let (entries, bodies) = ledger.read_upload(epochs.clone()).await?;
            first_epoch = entries.last().map_or(epochs.end, |entry| entry.epoch + 1);
            let upload = RestoreResults { next_epoch: end_epoch, versions: Vec::new(), entries };
            client.call_with_attachments(peer, &upload, bodies, OLD_BODY_TIMEOUT).await.ok()?;
        }
    }

    /// Uploads if two groups answer that none of their nodes has reached `end_epoch`. One of them may
    /// discard the upload, so it goes to the longest ledger of both. The other nodes fetch from those.
    async fn restore_until(&self, end_epoch: Epoch) {
        let survey = self.survey_peers(ResultPart::Entry, end_epoch).await;
        let mut targets = Vec::from_iter(GroupSet::FOUR.into_iter().filter_map(|group| {
            let ends = survey.list_ledger_ends().filter(|it| it.1.party == Party::Group(group));
            let (next_epoch, peer) = ends.max_by_key(|(epoch, _)| *epoch)?;
            self.ledger.set_group_level(group, Some(next_epoch >= end_epoch));
            (next_epoch < end_epoch).then_some((next_epoch..end_epoch, peer))
        }));
        targets.sort_by_key(|(epochs, _)| epochs.start);
        let uploads = targets.last_chunk::<2>().into_iter().flatten().cloned();
        join_all(uploads.map(|(epochs, peer)| self.upload_results(&survey, peer, epochs))).await;
    }

    async fn upload_results(
        &self,
        survey: &Survey,
        peer: &Peer,
        epochs: Range<Epoch>,
    ) -> Option<()> {
        let Range { start: mut next_epoch, end: end_epoch } = epochs;
        while next_epoch < end_epoch {
            let (entries, bodies) = self.ledger.read_upload(next_epoch..end_epoch).await?;
            let gap = next_epoch..entries.first()?.epoch;
            let history = self.ledger.storage.consortium.borrow().clone();
            let records = history.get_versions().iter().filter_map(|it| it.find_entry());
            let versions = Vec::from_iter(records.filter(|entry| gap.contains(&entry.epoch)));
            let upload = async |peer: &Peer, next_epoch| {
                let request = RestoreResults {
                    next_epoch,
                    versions: versions.clone(),
                    entries: entries.clone(),
                };
                let (client, bodies) = (&self.client, bodies.clone());
                client.call_with_attachments(peer, &request, bodies, OLD_BODY_TIMEOUT).await.ok()
            };
            if !gap.is_empty() {
                sleep(GAP_UPLOAD_DELAY).await;
            }
            let (new_end, _) = upload(peer, next_epoch).await.filter(|it| it.0 > next_epoch)?;
            // The other nodes would pass a gap only after a timeout.
            let others = survey.list_ledger_ends().filter(|it| it.1 != peer && !gap.is_empty());
            join_all(others.map(|(other_end, other)| upload(other, other_end))).await;
            tracing::warn!("the groups had lost the epochs from {next_epoch} until {new_end}");
            next_epoch = new_end;
        }
        Some(())
    }
}

impl Ledger {
    pub(crate) async fn list_final_omissions(
        self,
        party: Party,
        GetOmissions { end_epoch }: GetOmissions,
    ) -> Result<Option<Omissions>, CallError> {
        if self.get_head().next_epoch < end_epoch
            || has_backlog(&self.storage.bodies.index.borrow())
        {
            return Ok(None);
        }
        let omissions =
            self.run_job_for_party(party, move |storage| storage.list_omissions(end_epoch));
        omissions.await.map(Some).map_err(CallError::from_unavailability)
    }

    /// Returns the first range of `omissions` within `epochs` that this ledger may be able to fill.
    fn find_omitted_range(
        &self,
        omissions: Omissions,
        epochs: Range<Epoch>,
    ) -> Option<Range<Epoch>> {
        let intersect = |it: Range<Epoch>| it.start.max(epochs.start)..it.end.min(epochs.end);
        let index = self.storage.bodies.index.borrow();
        let bodiless_epochs = omissions.bodiless_epochs.into_iter().map(intersect);
        let fillable =
            bodiless_epochs.filter_map(|it| Some(index.find_available(it.start)?..it.end));
        let ranges = omissions.gaps.into_iter().map(intersect).chain(fillable);
        ranges.filter(|it| !it.is_empty()).min_by_key(|it| it.start)
    }

    /// Returns the first consecutive entries within `epochs`, and an attachment for each.
    async fn read_upload(&self, epochs: Range<Epoch>) -> Option<(Vec<Entry>, Vec<Bytes>)> {
        let mut entries = self.read_entries(epochs.start, MAX_ENTRY_COUNT).await.ok()?;
        let (mut bodies, mut total_bytes) = (Vec::new(), 0);
        while total_bytes < MAX_UPLOAD_BYTES
            && let Some(entry) = entries.get(bodies.len())
            && entry.epoch < epochs.end
            && entry.epoch == entries[0].epoch + bodies.len() as u64
        {
            let body = match BodyId::from_entry(entry) {
                Some(id) => self.read_body(id).await.unwrap_or_default(),
                None => Bytes::new(),
            };
            total_bytes += body.len();
            bodies.push(body);
        }
        entries.truncate(bodies.len());
        Some((entries, bodies))
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::watch;

    use std::sync::mpsc;

    use futures::FutureExt;
    use sodalis_host::SystemHost;
    use sodalis_protocol::ledger::{Outcome, compute_body_hash};
    use sodalis_protocol::testing::TestConsortium;
    use tempfile::TempDir;

    use super::*;

    fn get_member(index: usize) -> Party {
        Party::Member(TestConsortium::get_member_name(index))
    }

    async fn open_ledger(fixture: &TestConsortium) -> (Ledger, TempDir) {
        let directory = tempfile::tempdir().unwrap();
        let host = SystemHost::open_directory(directory.path()).unwrap();
        let consortium = watch::Sender::new(fixture.consortium.clone());
        (Ledger::open_on_host(host, consortium).await.unwrap(), directory)
    }

    /// The check of one entry can decompress 256 MiB.
    #[tokio::test]
    async fn uploaded_result_is_checked_only_while_it_is_omitted() {
        let fixture = TestConsortium::new(5);
        let (ledger, _directory) = open_ledger(&fixture).await;
        let (genesis, body) = (fixture.consortium.get_genesis(), Bytes::from("body"));
        let manifest = fixture.create_manifest(genesis.next_epoch);
        let outcome = Outcome::Published { manifest, body_hash: compute_body_hash(&body) };
        let entry = fixture.create_entry(genesis, outcome);
        ledger.append_entries(vec![entry.clone()]).await.unwrap();
        let forged_entry = Entry { previous_hash: entry.get_head().hash, ..entry.clone() };
        let upload_entry = |entry: &Entry| {
            let request = RestoreResults {
                next_epoch: entry.epoch + 1,
                versions: Vec::new(),
                entries: vec![entry.clone()],
            };
            ledger.clone().receive_results(get_member(0), request, vec![body.clone()])
        };
        upload_entry(&forged_entry).await.unwrap_err();
        let request = RestoreResults {
            next_epoch: entry.epoch + 1,
            versions: Vec::new(),
            entries: vec![entry.clone(); 2],
        };
        let upload = ledger.clone().receive_results(get_member(0), request, vec![body.clone(); 2]);
        upload.await.expect_err("a repeated entry was accepted");
        upload_entry(&entry).await.unwrap();
        assert_eq!(ledger.list_omissions(entry.epoch + 1).await.unwrap(), Omissions::default());
        upload_entry(&forged_entry).await.expect("a stored result was checked again");
        assert_eq!(ledger.read_entry(entry.epoch).await.unwrap(), Some(entry));
    }

    #[tokio::test]
    async fn cancelled_job_delays_the_uploads_of_its_member_only() {
        let (ledger, _directory) = open_ledger(&TestConsortium::new(5)).await;
        let (sender, receiver) = mpsc::channel::<()>();
        let job = ledger.run_job_for_party(get_member(0), move |_| receiver.recv());
        assert!(job.now_or_never().is_none());
        let upload_nothing = |index| {
            let request =
                RestoreResults { next_epoch: Epoch(0), versions: Vec::new(), entries: Vec::new() };
            ledger.clone().receive_results(get_member(index), request, Vec::new())
        };
        upload_nothing(1).await.unwrap();
        let upload = timeout(Duration::from_millis(200), upload_nothing(0)).await;
        assert!(upload.is_err(), "two jobs of one member ran at once");
        drop(sender);
        upload_nothing(0).await.unwrap();
    }
}
