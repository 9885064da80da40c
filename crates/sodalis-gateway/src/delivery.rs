//! The life of one submission: outbox, upload, receipts, deletion, and the check of its entry.
//!
//! A delivery continues if its disk write is slow or fails. Only a submission whose header was sent
//! reaches the outbox, and a restarted gateway never creates one for an epoch that has closed, so
//! neither a crash nor a lost file can cause a second one.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use sodalis_protocol::submission::Receipt;
use sodalis_protocol::{Epoch, Signed};
use sodalis_submitter::{Submission, SubmissionRecord, SubmissionState, UploadSender};
use tokio::time::sleep;

use super::Gateway;
use super::outbox::{Alarm, Outbox};
use super::results::LEDGER_RETRY_DELAY;

/// How long uploads continue after finalization, to collect outstanding receipts and refusals.
const RECEIPT_GRACE_PERIOD: Duration = Duration::from_secs(2);
const MIN_ARCHIVE_RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_ARCHIVE_RETRY_DELAY: Duration = Duration::from_secs(3600);

/// Polling it drives an upload. It may be polled after its end.
pub(super) type ReceiptStream = BoxStream<'static, Signed<Receipt>>;

impl Gateway {
    pub(super) fn start_upload(&self, epoch: Epoch) -> (UploadSender, ReceiptStream) {
        let mut uploader = self.uploader.clone();
        uploader.consortium = self.get_consortium();
        let (sender, receipts) = uploader.start_upload(epoch);
        (sender, receipts.fuse().boxed())
    }

    /// Stores a submission that has been sent, and collects its `receipts`. The upload does not
    /// wait for the disk, whose latency may depend on the member's traffic.
    pub(super) async fn start_delivery(
        &self,
        submission: Submission,
        record: SubmissionRecord,
        receipts: ReceiptStream,
    ) {
        let write_shares = move |outbox: &Outbox| outbox.write_shares(&submission);
        let storage = self.update_outbox(record.epoch, write_shares);
        self.deliver_submission(record, Some(receipts), storage).await;
    }

    fn resend_submission(&self, submission: Submission) -> ReceiptStream {
        let (sender, receipts) = self.start_upload(submission.header.epoch);
        sender.send_submission(&submission);
        receipts
    }

    /// Continues with what an earlier process left in the outbox.
    pub(super) async fn resume_delivery(self: Arc<Self>, epoch: Epoch) {
        let (outbox, consortium) = (self.outbox.clone(), self.get_consortium());
        let read_files =
            move || (outbox.read_shares(epoch, &consortium), outbox.read_record(epoch));
        let (submission, record) = self.host.run_blocking(read_files).await;
        let report_error = |error: anyhow::Error| {
            tracing::error!(epoch = epoch.0, "discarding a file of the outbox: {error:#}");
        };
        let submission = submission.map_err(report_error).ok().flatten();
        let record = record.map_err(|error| report_error(error.into())).ok().flatten();
        let Some(record) = record.or_else(|| submission.as_ref().map(SubmissionRecord::new)) else {
            let remove_files = move |outbox: &Outbox| {
                outbox.remove_shares(epoch).and_then(|()| outbox.remove_open_record(epoch))
            };
            return self.update_outbox(epoch, remove_files).await;
        };
        let submission = submission.filter(|_| record.get_state() == SubmissionState::Pending);
        let receipts = submission.map(|submission| self.resend_submission(submission));
        self.deliver_submission(record, receipts, async {}).await;
    }

    /// `storage` writes the shares to the outbox.
    async fn deliver_submission(
        &self,
        mut record: SubmissionRecord,
        receipts: Option<ReceiptStream>,
        storage: impl Future<Output = ()>,
    ) {
        let epoch = record.epoch;
        self.open_records.lock().insert(epoch, Some(record.clone()));
        let deletion = async {
            storage.await;
            self.wait_until_obsolete(epoch).await;
            self.update_outbox(epoch, move |outbox| outbox.remove_shares(epoch)).await;
        };
        let upload = async {
            if let Some(receipts) = receipts {
                self.collect_receipts(receipts, &mut record).await;
            }
        };
        futures::join!(upload, deletion);
        self.audit_submission(record).await;
        self.open_records.lock().remove(&epoch);
    }

    /// Waits until `epoch` is final, or no group can use its shares any more.
    async fn wait_until_obsolete(&self, epoch: Epoch) {
        let expiry = async {
            // Until then, the time may be that of a wrong wall clock.
            self.clock.wait_until_synchronized().await;
            self.clock.sleep_until(self.get_expiry_millis(epoch)).await;
        };
        tokio::select! {
            biased;
            () = self.ledger.wait_for_epoch(epoch) => {}
            () = expiry => {}
        }
    }

    async fn collect_receipts(&self, receipts: ReceiptStream, record: &mut SubmissionRecord) {
        let epoch = record.epoch;
        let mut receipts = std::pin::pin!(receipts.take_until(async {
            self.wait_until_obsolete(epoch).await;
            sleep(RECEIPT_GRACE_PERIOD).await;
        }));
        let mut is_stored = false;
        while let Some(receipt) = receipts.next().await {
            record.receipts.entry(receipt.group).or_insert(receipt);
            // A state other than `Pending` is shown only once it is durable, or the write failed.
            is_stored = record.get_state() != SubmissionState::Pending;
            if is_stored {
                self.store_open_record(record).await;
            }
            self.open_records.lock().insert(epoch, Some(record.clone()));
        }
        if !is_stored {
            self.store_open_record(record).await;
        }
    }

    async fn store_open_record(&self, record: &SubmissionRecord) {
        let record = record.clone();
        self.update_outbox(record.epoch, move |outbox| outbox.write_open_record(&record)).await;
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
        self.archive_record(record, alarm).await;
    }

    /// The log names the known receipts, because others may have been lost with an earlier disk.
    fn report_final_state(&self, record: &SubmissionRecord) {
        let (epoch, state, inclusion) = (record.epoch.0, record.get_state(), record.inclusion);
        self.metrics.count_submission(state);
        let verdicts: Vec<_> = record.receipts.values().map(|r| (r.group, r.verdict)).collect();
        let outcome = match state {
            SubmissionState::Acknowledged => return,
            SubmissionState::Refused => "the submission was refused",
            SubmissionState::Pending => "the epoch is final, and this gateway lacks 3 acceptances",
        };
        tracing::warn!(epoch, ?inclusion, ?verdicts, "{outcome}");
    }

    /// Retries while the disk fails, and serves the record from memory until then.
    async fn archive_record(&self, record: SubmissionRecord, alarm: Option<Alarm>) {
        let (epoch, mut retry_delay) = (record.epoch, MIN_ARCHIVE_RETRY_DELAY);
        loop {
            let (stored_record, alarm) = (record.clone(), alarm.clone());
            let archive = move |outbox: &Outbox| {
                alarm.iter().try_for_each(|alarm| outbox.write_alarm(alarm))?;
                outbox.archive_record(&stored_record)
            };
            if self.try_update_outbox(epoch, archive).await {
                return;
            }
            self.open_records.lock().insert(epoch, Some(record.clone()));
            sleep(retry_delay).await;
            retry_delay = MAX_ARCHIVE_RETRY_DELAY.min(2 * retry_delay);
        }
    }

    pub(super) async fn update_outbox(
        &self,
        epoch: Epoch,
        update: impl FnOnce(&Outbox) -> io::Result<()> + Send + 'static,
    ) {
        self.try_update_outbox(epoch, update).await;
    }

    /// Logs a failure, and returns whether `update` succeeded.
    async fn try_update_outbox(
        &self,
        epoch: Epoch,
        update: impl FnOnce(&Outbox) -> io::Result<()> + Send + 'static,
    ) -> bool {
        let outbox = self.outbox.clone();
        let result = self.host.run_blocking(move || update(&outbox)).await;
        if let Err(error) = &result {
            tracing::error!(epoch = epoch.0, %error, "cannot update the outbox");
            self.metrics.outbox_errors.inc();
            *self.outbox_error.lock() = Some((self.get_current_epoch(), error.to_string()));
        }
        result.is_ok()
    }
}
