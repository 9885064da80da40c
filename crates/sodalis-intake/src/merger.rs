//! Assigns batches to the detector's open epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ipnet::IpNet;
use prometheus_client::metrics::counter::Counter;
use sodalis_detect::{
    ContactKey, Counts, Detector, EpochLengthMismatch, EpochReport, MemberSettings, Preparation,
    SavedWindow, SettingsError,
};
use sodalis_protocol::{Configuration, Consortium, DetectionSettings, Epoch, Gap, Loss, LossCause};
use sodalis_sketch::Parallelism;
use tokio::sync::watch;

pub(super) struct Merger {
    detector: Detector,
    consortium: watch::Receiver<Arc<Consortium>>,
    member: watch::Receiver<MemberSettings>,
    /// The version whose settings `detector` has.
    applied_version: u32,
    open_epoch: Epoch,
    /// Until it is set, `open_epoch` may be that of a wrong wall clock.
    is_started: bool,
    late_batches: Counter,
    /// Those with records since the last report.
    feeds: BTreeMap<u64, f32>,
    /// See [`sodalis_detect::Evidence::interrupted_epoch`].
    interrupted_epoch: Epoch,
    /// Those of the last closed epoch.
    losses: Option<BTreeSet<Loss>>,
}

impl Merger {
    pub fn new(
        consortium: watch::Receiver<Arc<Consortium>>,
        mut member: watch::Receiver<MemberSettings>,
        open_epoch: Epoch,
        late_batches: &Counter,
        parallelism: Parallelism,
        contact_key: ContactKey,
    ) -> Result<Self, SettingsError> {
        let history = consortium.borrow().clone();
        let configuration = history.get_configuration(open_epoch);
        let (detection, epoch_seconds) =
            (&configuration.detection, configuration.timing.epoch_seconds);
        let mut detector =
            Detector::new(detection, &member.borrow_and_update(), epoch_seconds as u32)?;
        warn_about_thresholds(&member.borrow(), detection);
        detector.set_layout_key(&configuration.layout_key);
        detector.set_contact_key(contact_key);
        detector.set_parallelism(parallelism);
        detector.record_restart();
        Ok(Self {
            detector,
            consortium,
            member,
            applied_version: configuration.version,
            open_epoch,
            is_started: false,
            late_batches: late_batches.clone(),
            feeds: BTreeMap::new(),
            interrupted_epoch: Epoch::default(),
            losses: None,
        })
    }

    /// Gives the detector the settings of the open epoch. It filters records as they are added, so
    /// that must precede each of the epoch's batches.
    fn apply_settings(&mut self) {
        let history = self.consortium.borrow().clone();
        let Configuration { version, detection, layout_key, .. } =
            history.get_configuration(self.open_epoch);
        let is_new_version = std::mem::replace(&mut self.applied_version, *version) != *version;
        if is_new_version || self.member.has_changed().unwrap_or(false) {
            let member = self.member.borrow_and_update().clone();
            self.detector.update_settings(detection, &member);
            if is_new_version {
                self.detector.set_layout_key(layout_key);
                warn_about_thresholds(&member, detection);
            }
        }
    }

    pub fn start_at_epoch(&mut self, epoch: Epoch) {
        (self.open_epoch, self.is_started) = (epoch, true);
        self.detector.skip_to_epoch(epoch);
    }

    pub fn is_started(&self) -> bool {
        self.is_started
    }

    pub fn get_detector(&self) -> &Detector {
        &self.detector
    }

    pub fn restore_window(&mut self, window: SavedWindow) -> Result<(), EpochLengthMismatch> {
        self.detector.restore_window(window)?;
        self.detector.skip_to_epoch(self.open_epoch);
        Ok(())
    }

    pub fn add_earlier_space(&mut self, address_space: &[IpNet], unused_space: &[IpNet]) {
        self.detector.add_earlier_space(address_space, unused_space);
    }

    pub fn get_open_epoch(&self) -> Epoch {
        self.open_epoch
    }

    /// Adds batches in epoch order. A batch of a later epoch closes the open one unreported, so
    /// that the counts of skipped epochs reach the window but no other epoch's flood rates. A
    /// batch of a closed epoch reaches only the window, because it would vote in the wrong one.
    pub fn add_batches(&mut self, batches: Vec<(Epoch, Counts)>) {
        for (epoch, counts) in batches {
            self.skip_to_epoch(epoch);
            self.apply_settings();
            if epoch < self.open_epoch {
                self.late_batches.inc();
                self.detector.add_late_counts(epoch, &counts);
            } else {
                self.detector.add_counts(&counts);
                for ((feed, _), packets) in counts.list_feeds().zip(counts.estimate_feed_packets())
                {
                    *self.feeds.entry(feed).or_default() += packets;
                }
            }
        }
    }

    pub fn record_outcome(&mut self, epoch: Epoch, is_disclosed: bool) {
        let history = self.consortium.borrow().clone();
        let repeat_epoch = history.get_configuration(epoch).find_slow_repeat_epoch(epoch);
        self.detector.record_outcome(epoch, repeat_epoch.filter(|_| !is_disclosed));
    }

    /// Takes the collectors' `losses` of `epoch`, before its close. A lasting one interrupts only its first epoch.
    pub fn record_losses(&mut self, epoch: Epoch, mut losses: BTreeSet<Loss>) {
        use LossCause::{ClockStepped, ClockUncertain, CollectorSuspended};
        // These move records to another epoch.
        losses.retain(|it| !matches!(it.cause, ClockStepped | ClockUncertain | CollectorSuspended));
        losses.retain(|loss| loss.cause.get_gap() == Some(Gap::Epoch));
        // Every start has losses.
        if self.losses.as_ref().is_some_and(|previous| !losses.is_subset(previous)) {
            self.interrupted_epoch = epoch;
        }
        self.losses = Some(losses);
    }

    pub fn prepare_close(&mut self, step: &Preparation) {
        self.apply_settings();
        (step.run_step)(&mut self.detector, self.open_epoch);
    }

    /// Ends the open epoch without a report, unless it follows `current_epoch`.
    pub fn interrupt_epoch(&mut self, current_epoch: Epoch) {
        if self.open_epoch <= current_epoch {
            self.detector.interrupt_epoch(self.open_epoch);
            self.open_epoch = self.open_epoch + 1;
        }
    }

    pub fn save_window(&mut self) -> SavedWindow {
        self.detector.save_window()
    }

    /// Closes `epoch`. Returns `None` if it precedes the open epoch,
    /// because the gateway started after it or the clock has stepped back. Only an epoch that
    /// `is_whole` enters the baselines. `is_partial` is its public mark for a collector's fault.
    pub fn close_epoch(
        &mut self,
        epoch: Epoch,
        is_whole: bool,
        is_partial: bool,
    ) -> Option<EpochReport> {
        if epoch < self.open_epoch {
            self.interrupted_epoch = epoch;
            if std::mem::replace(&mut self.open_epoch, epoch + 1) != epoch + 1 {
                self.detector.interrupt_epoch(epoch);
            }
            return None;
        }
        self.skip_to_epoch(epoch);
        self.apply_settings();
        if !is_whole {
            self.detector.exclude_from_baselines();
        }
        if is_partial {
            self.detector.record_fault();
        }
        self.open_epoch = epoch + 1;
        let mut output = self.detector.close_epoch(epoch);
        output.evidence.feeds = std::mem::take(&mut self.feeds);
        // The clock may have stepped back.
        self.interrupted_epoch = self.interrupted_epoch.min(epoch);
        output.evidence.interrupted_epoch = self.interrupted_epoch;
        Some(output)
    }

    fn skip_to_epoch(&mut self, epoch: Epoch) {
        if epoch > self.open_epoch {
            self.interrupted_epoch = self.interrupted_epoch.max(Epoch(epoch.0 - 1));
            // Its collectors have not confirmed it, and the member is absent from its result.
            self.detector.record_fault();
            self.detector.interrupt_epoch(self.open_epoch);
            self.open_epoch = epoch;
            self.detector.skip_to_epoch(epoch);
        }
    }
}

fn warn_about_thresholds(member: &MemberSettings, consortium: &DetectionSettings) {
    if let Err(error) = member.check_minimums(consortium) {
        tracing::warn!("{error}, which applies instead");
    }
}
