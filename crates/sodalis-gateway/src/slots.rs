//! Runs one epoch's [`ScheduledUpload`]: its timer, its builds and its uploads.
//!
//! The timer never waits for a report, the compute threads, the network or the disk. Only the header
//! waits, until two groups have confirmed the time of the close.

use std::sync::{Arc, Once};
use std::time::Duration;

use futures::future::Shared;
use futures::{FutureExt, StreamExt};
use sodalis_intake::ClosedEpoch;
use sodalis_net::time::MAX_TIME_ERROR_MILLIS;
use sodalis_protocol::ledger::{Entry, Status};
use sodalis_protocol::{Epoch, Gap, Loss, LossCause};
use sodalis_sketch::Parallelism;
use sodalis_submitter::{
    BuiltSubmission, DEFAULT_NODE_MBIT_PER_SECOND, PartSink, ScheduledUpload, SubmissionBuilder,
    UploadAction, UploadPart, UploadSchedule,
};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::Gateway;
use super::abstention::AbstentionCause;
use super::delivery::{ReceiptStream, RunningUpload};
use super::groups::STATUS_TIMEOUT;
use super::priority_sources::prioritize_sources;

/// The poll at a close can precede it by this much, if the estimate of the time changes in between.
const CLOSE_POLL_TOLERANCE: Duration = Duration::from_millis(10);

/// What an upload needs that does not depend on the report.
pub(super) struct PreparedUpload {
    builder: Arc<SubmissionBuilder>,
    upload: ScheduledUpload<UploadPart>,
    _priority_task: AbortOnDropHandle<Option<()>>,
}

/// A submission that is being built. Dropping it cancels the shards that have not been started.
struct Build {
    parts: mpsc::UnboundedReceiver<(usize, UploadPart)>,
    _task: AbortOnDropHandle<()>,
}

/// The compute threads' end of a [`Build`].
struct BuildSink {
    gateway: Arc<Gateway>,
    close_time: Instant,
    /// Shared by an epoch's builds, so that a rebuild does not observe the first shard again.
    first_shard: Arc<Once>,
    parts: mpsc::UnboundedSender<(usize, UploadPart)>,
}

impl PartSink for BuildSink {
    fn is_closed(&self) -> bool {
        self.parts.is_closed()
    }

    fn add_part(&self, slot_index: usize, part: UploadPart) {
        let (metrics, seconds) = (&self.gateway.metrics, self.close_time.elapsed().as_secs_f64());
        let is_last = part.completion.is_some();
        let is_awaited = self.parts.send((slot_index, part)).is_ok();
        if slot_index == 0 {
            self.first_shard.call_once(|| metrics.first_shard_ready_seconds.observe(seconds));
        } else if is_awaited && is_last {
            metrics.sketch_ready_seconds.observe(seconds);
        }
        tracing::trace!(slot_index, seconds, "shard ready");
    }
}

impl Gateway {
    /// Takes a few milliseconds on the calling thread, because the compute threads may all be busy.
    pub(super) fn prepare_upload(&self, epoch: Epoch) -> PreparedUpload {
        let primaries = self.get_uploader().get_primaries(epoch);
        let builder =
            SubmissionBuilder::new(self.get_consortium(), self.member.clone(), epoch, primaries);
        let configuration = builder.consortium.get_configuration(epoch);
        let offset = Duration::from_millis(self.settings.get_offset_millis(&configuration.timing));
        let node_rate = self.settings.node_mbit_per_second.unwrap_or(DEFAULT_NODE_MBIT_PER_SECOND);
        let node_count = self.get_uploader().count_primary_nodes(epoch);
        let schedule =
            UploadSchedule::new(configuration, offset, self.settings.upload_mbit_per_second)
                .stagger_slots(configuration, &self.member, node_count, node_rate)
                .defer_late_slot(*self.missed_late_slot_count.lock(), &configuration.timing);
        let upload = ScheduledUpload::new(schedule, builder.create_filler());
        let builder = Arc::new(builder);
        builder.set_recent_releases(self.recent_releases.lock().clone());
        let (host, ledger, releases) =
            (self.host.clone(), self.ledger.clone(), self.recent_releases.clone());
        let task = prioritize_sources(host, ledger, releases, builder.clone());
        PreparedUpload {
            builder,
            upload,
            _priority_task: AbortOnDropHandle::new(tokio::spawn(task)),
        }
    }

    /// Defers the late slot only while no result is published without this member. Every group sees
    /// the abstentions and the results, so the slot's time reveals nothing more.
    pub(super) fn adapt_late_slot(&self, entry: &Entry) {
        let manifest = entry.outcome.get_manifest();
        let cause = self.abstentions.lock().get(&entry.epoch).copied();
        let mut missed_count = self.missed_late_slot_count.lock();
        if entry.outcome.get_status() != Status::Published {
            let has_missed = matches!(cause, Some(AbstentionCause::NotReady));
            *missed_count = missed_count.saturating_add(has_missed.into());
        } else if manifest.is_some_and(|it| !it.contributors.contains_key(&self.member)) {
            *missed_count = 0;
        }
    }

    /// Delivers the submission for `epoch`, which has just closed, or abstains.
    pub(super) async fn submit_epoch(
        self: Arc<Self>,
        epoch: Epoch,
        mut prepared: PreparedUpload,
        closed_epoch: oneshot::Receiver<ClosedEpoch>,
    ) {
        let hash = self.get_consortium().get_configuration_hash(epoch);
        let builder = &prepared.builder;
        if builder.epoch != epoch
            || builder.consortium.get_configuration_hash(epoch) != hash
            || builder.primaries != self.get_uploader().get_primaries(epoch)
        {
            prepared = self.prepare_upload(epoch);
        }
        let (built, upload) = match self.run_slots(&mut prepared, closed_epoch.shared()).await {
            Ok(sent) => sent,
            Err(cause) => return self.abstain_from_epoch(epoch, cause).await,
        };
        let BuiltSubmission { submission, record, overflow, has_out_of_scope_sources } = *built;
        *self.has_out_of_scope_sources.lock() = has_out_of_scope_sources;
        self.metrics.record_losses(&record, &overflow);
        let losses = record.losses.clone();
        // The header has yet to leave, and neither freeing nor logging may delay it.
        self.host.get_compute_runtime().spawn(async move {
            drop(prepared);
            // The fault behind a window gap was logged in its own epoch.
            for loss in losses.iter().filter(|loss| loss.cause != LossCause::WindowGap) {
                let is_partial = loss.cause.get_gap() == Some(Gap::Epoch);
                tracing::warn!(
                    epoch = epoch.0,
                    is_partial,
                    "the submission may lack votes: {loss}"
                );
            }
        });
        self.start_delivery(submission, record, upload).await;
    }

    /// Returns the submission whose header it has sent, or why there is none.
    async fn run_slots(
        self: &Arc<Self>,
        PreparedUpload { builder, upload, .. }: &mut PreparedUpload,
        closed_epoch: Shared<oneshot::Receiver<ClosedEpoch>>,
    ) -> Result<(Box<BuiltSubmission>, RunningUpload), AbstentionCause> {
        let epoch = builder.epoch;
        let close_time = self.clock.convert_to_instant(builder.consortium.get_close_millis(epoch));
        let _pause =
            self.api_pause.start_pause(&builder.consortium.get_configuration(epoch).timing);
        let first_shard = Arc::new(Once::new());
        let start_build = || {
            self.start_build(builder.clone(), closed_epoch.clone(), close_time, first_shard.clone())
        };
        let (mut build, mut is_late) = (start_build(), false);
        let (mut sender, mut receipts) = self.start_upload(epoch);
        let mut abandoned_upload = None;
        // By the first two answers after the close. A later step of the groups' clocks moves none of its records.
        let (poll_time, mut is_close_confirmed) = (close_time - CLOSE_POLL_TOLERANCE, None);
        let mut record_lateness = || {
            if !std::mem::replace(&mut is_late, true) {
                tracing::warn!(epoch = epoch.0, "a shard of the sketch missed its slot");
                self.metrics.late_sketches.inc();
            }
        };
        while let Some(timeout) = upload.get_timeout() {
            // No receipt precedes the header, so this only drives the uploads.
            let streams = abandoned_upload.iter_mut().chain([&mut receipts]);
            let mut streams = futures::stream::select_all(streams);
            tokio::select! {
                biased;
                () = sleep_until(close_time + timeout) => {}
                Some(_) = streams.next() => {}
                () = self.clock.wait_for_reports(poll_time), if is_close_confirmed.is_none() => {
                    let reached_millis = self.clock.find_highest_reported_millis(poll_time);
                    is_close_confirmed = Some(!is_close_late(builder, close_time, reached_millis));
                    continue;
                }
            }
            drop(streams);
            if self.has_stepped_forward(epoch) {
                return Err(AbstentionCause::ClockStepped);
            }
            while let Ok((slot_index, part)) = build.parts.try_recv() {
                upload.add_part(slot_index, part);
            }
            for action in upload.handle_timeout(close_time.elapsed()) {
                match action {
                    UploadAction::Send(mut parts) => {
                        let completion = parts.last_mut().and_then(|part| part.completion.take());
                        sender.send_shards(parts.into_iter().map(|it| (it.shard_index, it.shard)));
                        if let Some(mut built) = completion {
                            if is_close_confirmed != Some(true) {
                                self.wait_for_close_reports(close_time, &mut receipts).await;
                                self.mark_late_close(builder, close_time, &mut built)?;
                            }
                            let progress = sender.watch_progress();
                            sender.send_header(built.submission.header.clone());
                            if !is_late {
                                *self.missed_late_slot_count.lock() = 0;
                            }
                            return Ok((built, RunningUpload { receipts, progress }));
                        }
                    }
                    UploadAction::Rebuild => {
                        abandoned_upload = Some(receipts);
                        ((sender, receipts), build) = (self.start_upload(epoch), start_build());
                        record_lateness();
                    }
                    UploadAction::Abstain => record_lateness(),
                }
            }
        }
        Err(AbstentionCause::NotReady)
    }

    /// Waits for two answers to the poll at the close, which normally precede the last slot.
    async fn wait_for_close_reports(&self, close_time: Instant, receipts: &mut ReceiptStream) {
        tokio::select! {
            biased;
            () = self.clock.wait_for_reports(close_time - CLOSE_POLL_TOLERANCE) => {}
            () = sleep_until(close_time + STATUS_TIMEOUT) => {}
            Some(_) = receipts.next() => {}
        }
    }

    /// Marks `built` as partial if two groups prove that the epoch had closed before `close_time`.
    /// Nothing else shows a pause that stopped both clocks of this machine.
    fn mark_late_close(
        &self,
        builder: &SubmissionBuilder,
        close_time: Instant,
        built: &mut BuiltSubmission,
    ) -> Result<(), AbstentionCause> {
        if self.has_stepped_forward(builder.epoch) {
            return Err(AbstentionCause::ClockStepped);
        }
        if !is_close_late(builder, close_time, self.clock.find_reached_millis()) {
            return Ok(());
        }
        (builder.add_loss(built, LossCause::ClockStepped, &self.keyring.borrow()))
            .map_err(|_| AbstentionCause::ClockStepped)
    }

    /// Returns whether the time has stepped forward since the start of `epoch`. If both clocks of
    /// the machine had stopped, only the poll at the close shows that this close was too late.
    fn has_stepped_forward(&self, epoch: Epoch) -> bool {
        self.clock.get_estimator().get_last_step().is_some_and(|[before, after]| {
            before < after && self.get_consortium().get_epoch_at(before) >= epoch
        })
    }

    /// A step of the clock moves records to other epochs, or follows a suspension of the machine.
    fn find_clock_loss(&self, builder: &SubmissionBuilder) -> Option<Loss> {
        let SubmissionBuilder { consortium, epoch, .. } = builder;
        let [_, step_millis] = self.clock.get_estimator().get_last_step()?;
        let first_epoch = consortium.get_configuration(*epoch).get_first_input_epoch(*epoch);
        (consortium.get_epoch_at(step_millis) >= first_epoch).then(|| LossCause::WindowGap.into())
    }

    fn start_build(
        self: &Arc<Self>,
        builder: Arc<SubmissionBuilder>,
        closed_epoch: Shared<oneshot::Receiver<ClosedEpoch>>,
        close_time: Instant,
        first_shard: Arc<Once>,
    ) -> Build {
        let (sender, parts) = mpsc::unbounded_channel();
        let sink = BuildSink { gateway: self.clone(), close_time, first_shard, parts: sender };
        let (host, keyring) = (self.host.clone(), self.keyring.borrow().clone());
        let parallelism = Parallelism::new(host.get_job_thread_count());
        let clock_loss = self.find_clock_loss(&builder);
        let task = tokio::spawn(async move {
            let Ok(ClosedEpoch { report, mut losses }) = closed_epoch.await else { return };
            losses.extend(clock_loss);
            let epoch = builder.epoch.0;
            let build = move || {
                let baselines = &sink.gateway.count_baselines;
                builder.build_parts(report, losses, &keyring, baselines, parallelism, &sink)
            };
            if let Err(error) = host.run_compute(build).await {
                tracing::error!(epoch, %error, "cannot sign the submission");
            }
        });
        Build { parts, _task: AbortOnDropHandle::new(task) }
    }
}

/// Returns whether the epoch of `builder` had closed before `close_time`, if the time is `reached_millis` now.
fn is_close_late(
    builder: &SubmissionBuilder,
    close_time: Instant,
    reached_millis: Option<u64>,
) -> bool {
    let close_millis = builder.consortium.get_close_millis(builder.epoch);
    let expected_millis = close_millis + close_time.elapsed().as_millis() as u64;
    reached_millis > Some(expected_millis + MAX_TIME_ERROR_MILLIS)
}
