//! The life of one submission: outbox, upload, receipts, deletion, and the check of its entry.
//!
//! A delivery continues if its disk write is slow or fails. Only a submission whose header was sent
//! reaches the outbox, and a restarted gateway never creates one for an epoch that has closed, so
//! neither a crash nor a lost file can cause a second one.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use sodalis_net::timeouts::compute_load_allowance;
use sodalis_protocol::submission::Receipt;
use sodalis_protocol::{Epoch, LossCause, Signed};
use sodalis_sketch::SplitShard;
use sodalis_submitter::{
    Inclusion, Submission, SubmissionRecord, SubmissionState, UploadProgress, UploadSender,
};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Gateway;
use super::outbox::{Alarm, Outbox, RecordChange, StoredSubmission};
use super::results::LEDGER_RETRY_DELAY;

/// How long uploads continue after finalization, to collect outstanding receipts and refusals.
const RECEIPT_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// How long a reader waits for the record of a final epoch, beyond the seal deadline. It must exceed `RECEIPT_GRACE_PERIOD`.
const FINAL_RECORD_TIMEOUT: Duration = Duration::from_secs(10);
const FINAL_RECORD_POLL_INTERVAL: Duration = Duration::from_millis(10);
const OUTBOX_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// All shares are stored only if their upload takes longer, from its header on; see
/// `journal/outbox-writes.md`. A large consortium waits longer.
const SHARE_WRITE_DELAY: Duration = Duration::from_millis(700);

/// Polling it drives an upload. It may be polled after its end.
pub(super) type ReceiptStream = BoxStream<'static, Signed<Receipt>>;

/// An upload whose header has been sent.
pub(super) struct RunningUpload {
    pub receipts: ReceiptStream,
    pub progress: watch::Receiver<UploadProgress>,
}

fn list_shards_in_transit(
    submission: &Submission,
    progress: &watch::Receiver<UploadProgress>,
) -> Vec<(usize, SplitShard)> {
    let progress = progress.borrow();
    let indices = (0..submission.components.len()).filter(|&index| !progress.has_arrived(index));
    indices.map(|index| (index, submission.get_shard(index))).collect()
}

impl Gateway {
    /// [`Self::find_submission`] that, for a final epoch, waits until the state is fixed. Receipts
    /// arrive just after the result.
    pub async fn find_settled_submission(
        &self,
        epoch: Epoch,
    ) -> io::Result<Option<SubmissionRecord>> {
        let settlement = async {
            while epoch < self.ledger.get_head().next_epoch
                && self.open_records.lock().contains_key(&epoch)
            {
                sleep(FINAL_RECORD_POLL_INTERVAL).await;
            }
        };
        if timeout(FINAL_RECORD_TIMEOUT + self.get_seal_deadline(epoch), settlement).await.is_err()
        {
            return Err(io::Error::other(format!(
                "the record of epoch {epoch} is still being stored"
            )));
        }
        match self.find_submission(epoch).await? {
            None => self.derive_unwritten_record(epoch).await,
            record => Ok(record),
        }
    }

    /// Returns what the entry shows of a submission whose process ended before it wrote the record.
    async fn derive_unwritten_record(&self, epoch: Epoch) -> io::Result<Option<SubmissionRecord>> {
        if !(self.get_first_retained_epoch()..self.get_start_epoch()).contains(&epoch) {
            return Ok(None);
        }
        let entry = self.ledger.read_entry(epoch).await.map_err(io::Error::other)?;
        let manifest = entry.as_ref().and_then(|entry| entry.outcome.get_manifest());
        let Some(&submission_id) = manifest.and_then(|it| it.contributors.get(&self.member)) else {
            return Ok(None);
        };
        let outbox = self.outbox.clone();
        let is_unwritten =
            self.host.run_blocking(move || outbox.is_record_unwritten(epoch)).await?;
        Ok(is_unwritten.then(|| SubmissionRecord {
            epoch,
            member: self.member.clone(),
            submission_id,
            group_count: self.get_consortium().get_configuration(epoch).get_groups().len(),
            receipts: Default::default(),
            inclusion: Some(Inclusion::Included),
            losses: [LossCause::RecordLost.into()].into(),
        }))
    }

    pub(super) fn start_upload(&self, epoch: Epoch) -> (UploadSender, ReceiptStream) {
        let (sender, receipts) = self.get_uploader().start_upload(epoch);
        (sender, receipts.fuse().boxed())
    }

    /// Stores a submission that has been sent, and collects its `receipts`. The upload does not
    /// wait for the disk, whose latency may depend on the member's traffic.
    pub(super) async fn start_delivery(
        &self,
        submission: Submission,
        record: SubmissionRecord,
        RunningUpload { receipts, mut progress }: RunningUpload,
    ) {
        let (epoch, change) = (record.epoch, RecordChange::Open(record.clone()));
        // A later process could not tell a submission of a false time from that of its epoch.
        let is_resumable = *self.has_ledger_confirmed_time.lock();
        let header = is_resumable.then(|| submission.header.clone());
        // A job that waits for a hung disk must not keep the shares.
        let submission = Arc::new(submission);
        let (weak_submission, arrivals) = (Arc::downgrade(&submission), progress.clone());
        // The record comes first, because its losses cannot be derived from the header.
        let write_files = move |outbox: &Outbox| {
            let record_result = outbox.write_record(change);
            let Some(header) = header else { return record_result };
            outbox.write_header(&header)?;
            let shards = weak_submission.upgrade().map(|it| list_shards_in_transit(&it, &arrivals));
            (shards.filter(|shards| !shards.is_empty()))
                .map_or(Ok(()), |shards| outbox.write_shards_in_transit(epoch, &shards))
                .and(record_result)
        };
        let share_storage = async move {
            let delivery = progress.wait_for(UploadProgress::is_delivered);
            let member_count = self.get_consortium().get_configuration(epoch).members.len();
            let delay = SHARE_WRITE_DELAY + compute_load_allowance(member_count);
            if timeout(delay, delivery).await.is_err() && is_resumable {
                self.store_shares(submission).await;
            }
        };
        let record_storage = self.update_outbox(epoch, write_files);
        self.deliver_submission(record, Some(receipts), record_storage, share_storage).await;
    }

    async fn store_shares(&self, submission: Arc<Submission>) {
        let (epoch, weak_submission) = (submission.header.epoch, Arc::downgrade(&submission));
        let write_shares = move |outbox: &Outbox| {
            weak_submission.upgrade().map_or(Ok(()), |it| outbox.write_shares(&it))
        };
        let mut write = std::pin::pin!(self.update_outbox(epoch, write_shares));
        tokio::select! {
            biased;
            () = self.wait_until_obsolete(epoch) => drop(submission),
            () = &mut write => return,
        }
        write.await;
    }

    fn resend_submission(&self, submission: StoredSubmission) -> ReceiptStream {
        let (mut sender, receipts) = self.start_upload(submission.get_header().epoch);
        match submission {
            StoredSubmission::Complete(submission) => sender.send_submission(&submission),
            StoredSubmission::Partial(header, shards) => {
                sender.send_shards(shards);
                sender.send_header(header);
            }
        }
        receipts
    }

    /// Continues with what an earlier process left in the outbox.
    pub(super) async fn resume_delivery(self: Arc<Self>, epoch: Epoch) {
        let (outbox, consortium) = (self.outbox.clone(), self.get_consortium());
        let read_files =
            move || (outbox.read_submission(epoch, &consortium), outbox.read_record(epoch));
        let (submission, record) = self.host.run_blocking(read_files).await;
        let report_error = |error: anyhow::Error| {
            tracing::error!(epoch = epoch.0, "discarding a file of the outbox: {error:#}");
        };
        let submission = submission.map_err(report_error).ok().flatten();
        let record = record.map_err(|error| report_error(error.into())).ok().flatten();
        let derive_record = || Some(submission.as_ref()?.derive_record(&self.get_consortium()));
        let Some(record) = record.or_else(derive_record) else {
            let remove_files = move |outbox: &Outbox| {
                outbox.remove_submission(epoch).and_then(|()| outbox.remove_open_record(epoch))
            };
            return self.update_outbox(epoch, remove_files).await;
        };
        // The state of a record with an inclusion is fixed.
        let is_open = record.inclusion.is_none()
            && matches!(record.get_state(), SubmissionState::Pending | SubmissionState::Secured);
        let submission = submission.filter(|_| is_open);
        let receipts = submission.map(|submission| self.resend_submission(submission));
        self.deliver_submission(record, receipts, async {}, async {}).await;
    }

    /// `record_storage` writes `record` and the header to the outbox, and `share_storage` the shares.
    async fn deliver_submission(
        &self,
        record: SubmissionRecord,
        receipts: Option<ReceiptStream>,
        record_storage: impl Future<Output = ()>,
        share_storage: impl Future<Output = ()>,
    ) {
        let epoch = record.epoch;
        self.open_records.lock().insert(epoch, Some(record.clone()));
        let (sender, mut updates) = watch::channel(record);
        let upload = async move {
            if let Some(receipts) = receipts {
                self.collect_receipts(receipts, sender).await;
            }
        };
        let record_storage = record_storage.shared();
        let deletion = async {
            futures::join!(record_storage.clone(), share_storage);
            self.wait_until_obsolete(epoch).await;
            self.update_outbox(epoch, move |outbox| outbox.remove_submission(epoch)).await;
        };
        // A receipt is shown only once it is durable, or its write has failed.
        let publication = async {
            record_storage.clone().await;
            while updates.changed().await.is_ok() {
                let record = updates.borrow_and_update().clone();
                self.store_record(epoch, RecordChange::Open(record.clone())).await;
                self.open_records.lock().insert(epoch, Some(record));
            }
        };
        futures::join!(upload, deletion, publication);
        let record = updates.borrow().clone();
        self.audit_submission(record).await;
        self.open_records.lock().remove(&epoch);
    }

    /// Waits until the closed `epoch` is final, or no group can use its shares any more. After a
    /// step back, they hold the records of another time, and must not be sent when `epoch` opens.
    async fn wait_until_obsolete(&self, epoch: Epoch) {
        let timing = self.get_consortium().get_configuration(epoch).timing;
        let expiry = async {
            // Until then, the time may be that of a wrong wall clock, but durations are right.
            let max_duration = Duration::from_millis(timing.vote_deadline_ms);
            if timeout(max_duration, self.clock.wait_until_synchronized()).await.is_ok() {
                self.sleep_until_or_step_back(self.get_expiry_millis(epoch), epoch).await;
            }
        };
        tokio::select! {
            biased;
            () = self.ledger.wait_for_epoch(epoch) => {}
            () = expiry => {}
        }
    }

    fn get_seal_deadline(&self, epoch: Epoch) -> Duration {
        Duration::from_millis(
            self.get_consortium().get_configuration(epoch).timing.seal_deadline_ms,
        )
    }

    async fn collect_receipts(
        &self,
        receipts: ReceiptStream,
        record: watch::Sender<SubmissionRecord>,
    ) {
        let epoch = record.borrow().epoch;
        let mut receipts = std::pin::pin!(receipts.take_until(async {
            self.wait_until_obsolete(epoch).await;
            sleep(RECEIPT_GRACE_PERIOD).await;
            // The groups refuse no straggler while a certificate would still make them await it again.
            let consortium = self.get_consortium();
            let quorum = consortium.get_configuration(epoch).get_quorums().one_honest;
            if record.borrow().receipts.len() < quorum {
                let deadline = self.get_seal_deadline(epoch);
                let deadline_millis =
                    consortium.get_close_millis(epoch) + deadline.as_millis() as u64;
                let _ =
                    timeout(deadline, self.sleep_until_or_step_back(deadline_millis, epoch)).await;
            }
        }));
        while let Some(receipt) = receipts.next().await {
            record.send_modify(|record| {
                record.receipts.entry(receipt.group).or_insert(receipt);
            });
        }
    }

    async fn store_record(&self, epoch: Epoch, change: RecordChange) {
        self.update_outbox(epoch, move |outbox| outbox.write_record(change)).await;
    }

    async fn audit_submission(&self, mut record: SubmissionRecord) {
        let epoch = record.epoch;
        let entry = loop {
            self.ledger.wait_for_epoch(epoch).await;
            match self.ledger.read_entry(epoch).await {
                Ok(entry) => break entry,
                Err(_) => sleep(LEDGER_RETRY_DELAY).await,
            }
        };
        let alarm = entry.and_then(|entry| {
            let violation = record.check_entry(&entry).err()?;
            tracing::error!(epoch = epoch.0, "ALARM: {violation}; /v1/alarms has the evidence");
            Some(Alarm { violation, submission: record.clone(), entry })
        });
        if let Some(alarm) = &alarm {
            let mut alarms = self.alarms.lock();
            alarms.insert(epoch, alarm.clone());
            self.metrics.alarms.set(alarms.len() as i64);
        }
        self.report_final_state(&record);
        self.store_record(epoch, RecordChange::Final(record, alarm.map(Box::new))).await;
    }

    /// The log names the known receipts, because others may have been lost with an earlier disk.
    fn report_final_state(&self, record: &SubmissionRecord) {
        let (epoch, state, inclusion) = (record.epoch.0, record.get_state(), record.inclusion);
        self.metrics.count_submission(state);
        let verdicts: Vec<_> = record.receipts.values().map(|r| (r.group, r.verdict)).collect();
        let outcome = match state {
            SubmissionState::Acknowledged | SubmissionState::Secured => return,
            SubmissionState::Refused => "the submission was refused",
            SubmissionState::Pending => "the epoch is final, and this gateway lacks 3 acceptances",
        };
        tracing::warn!(epoch, ?inclusion, ?verdicts, "{outcome}");
    }

    pub(super) async fn retry_outbox_changes_periodically(&self) -> Infallible {
        loop {
            sleep(OUTBOX_RETRY_INTERVAL).await;
            // `update_outbox` has logged the first failure.
            let _ = self.retry_outbox_changes().await;
        }
    }

    /// Writes the receipts that are in memory only, and deletes the obsolete shares that are left.
    pub async fn retry_outbox_changes(&self) -> io::Result<()> {
        if self.outbox.get_write_error().is_none() {
            return Ok(());
        }
        let outbox = self.outbox.clone();
        self.host.run_blocking(move || outbox.retry_failed_changes()).await
    }

    /// Logs a failure of `update`.
    pub(super) async fn update_outbox(
        &self,
        epoch: Epoch,
        update: impl FnOnce(&Outbox) -> io::Result<()> + Send + 'static,
    ) {
        let outbox = self.outbox.clone();
        let permit = outbox.job_permits.clone().acquire_owned().await;
        let run_update = move || {
            let _permit = permit;
            update(&outbox)
        };
        if let Err(error) = self.host.run_blocking(run_update).await {
            tracing::error!(epoch = epoch.0, %error, "cannot update the outbox");
            self.metrics.outbox_errors.inc();
            *self.outbox_error.lock() = Some((self.get_current_epoch(), error.to_string()));
        }
    }
}
