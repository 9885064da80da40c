//! The member's half of detection.

use std::collections::BTreeSet;
use std::mem;
use std::net::IpAddr;

use sodalis_protocol::config::LayoutKey;
use sodalis_protocol::{DetectionSettings, Epoch};
use sodalis_sketch::{Parallelism, Report};

use crate::address::{Ipv4, Ipv6};
use crate::count::counter::{Anomalies, Counts};
use crate::flood::FloodDetector;
use crate::flood::contact_key::ContactKey;
use crate::report::evidence::{Evidence, Warning, retain_heaviest_sources};
use crate::report::output::Output;
use crate::report::sensitivity::SensitivityMeter;
use crate::report::vote_lifetime::LastingVotes;
use crate::saved_window::{EpochLengthMismatch, SavedWindow};
use crate::scan::tracker::Tracker;
use crate::secret::NoiseKey;
use crate::settings::{MemberSettings, Rules, SettingsError};

/// Work that would otherwise delay the close of an epoch. Each step is optional.
pub struct Preparation {
    /// The step is due this fraction of an epoch before the close.
    pub lead_divisor: u64,
    pub run_step: fn(&mut Detector, Epoch),
}

/// The first step has time for a whole epoch's counts. Each later one, and the close, handle those
/// since the previous step.
pub const PREPARATIONS: [Preparation; 6] = [
    Preparation { lead_divisor: 8, run_step: Detector::prepare_close },
    Preparation { lead_divisor: 16, run_step: Detector::update_prepared_votes },
    Preparation { lead_divisor: 40, run_step: Detector::prepare_close },
    Preparation { lead_divisor: 80, run_step: Detector::update_prepared_votes },
    Preparation { lead_divisor: 160, run_step: Detector::update_prepared_votes },
    Preparation { lead_divisor: 400, run_step: Detector::update_prepared_votes },
];

/// The outcome of one epoch at one member.
#[derive(Clone, Debug, Default)]
pub struct EpochReport {
    pub report: Report,
    pub evidence: Evidence,
    /// Whether an exporter's traffic is being learned as ordinary, so that its floods can be missed.
    pub has_warm_up: bool,
}

/// Merges the [`Counts`] of a member's collectors and applies the detection rules.
///
/// A prefix gets one vote for each rule that it meets, where the scan rule and each flood vector
/// are separate rules. The attributes of a vote describe the source's records under that rule in
/// the closed epoch, and the sketch takes their union.
pub struct Detector {
    rules: Rules,
    ipv4: Tracker<Ipv4>,
    ipv6: Tracker<Ipv6>,
    anomalies: Anomalies,
    floods: FloodDetector,
    lasting_votes: LastingVotes,
    sensitivity: SensitivityMeter,
}

impl Detector {
    pub fn new(
        consortium: &DetectionSettings,
        member: &MemberSettings,
        epoch_seconds: u32,
    ) -> Result<Self, SettingsError> {
        consortium.validate_fields()?;
        member.validate_own_fields()?;
        if epoch_seconds == 0 {
            return Err(SettingsError::ZeroEpochLength);
        }
        let rules = Rules::new(consortium, &member.detection, epoch_seconds);
        let (ipv4, ipv6) = (Tracker::new(&rules), Tracker::new(&rules));
        let mut detector = Self {
            floods: FloodDetector::new(&rules),
            rules,
            ipv4,
            ipv6,
            anomalies: Anomalies::default(),
            lasting_votes: LastingVotes::default(),
            sensitivity: SensitivityMeter::default(),
        };
        detector.floods.set_address_space(member);
        detector.sensitivity.set_unused_space(&member.unused_space);
        Ok(detector)
    }

    /// Applies new settings to the open epoch and later ones, and keeps the window without its newly
    /// allowlisted hosts. Of the consortium's and the member's threshold, the higher applies.
    pub fn update_settings(&mut self, consortium: &DetectionSettings, member: &MemberSettings) {
        self.finish_close();
        let mut rules = Rules::new(consortium, &member.detection, self.rules.epoch_seconds);
        rules.contact_key = self.rules.contact_key;
        let old_rules = mem::replace(&mut self.rules, rules);
        self.ipv4.update_rules(&old_rules, &self.rules);
        self.ipv6.update_rules(&old_rules, &self.rules);
        self.floods.update_rules(&old_rules, &self.rules);
        self.floods.set_address_space(member);
        self.sensitivity.set_unused_space(&member.unused_space);
        let old_allowlist = BTreeSet::from_iter(old_rules.allowlist);
        for entry in self.rules.allowlist.iter().filter(|entry| !old_allowlist.contains(entry)) {
            self.lasting_votes.remove_prefix(*entry);
        }
    }

    /// States an address space of an earlier process. Its unchanged addresses get no warm-up. Newer spaces
    /// must precede older ones.
    pub fn add_earlier_space(
        &mut self,
        address_space: &[ipnet::IpNet],
        unused_space: &[ipnet::IpNet],
    ) {
        self.floods.add_earlier_space(address_space, unused_space);
    }

    /// Derives the turns of slow scanners from the consortium's `key`. Members' votes for them coincide
    /// only if all have set the same one.
    pub fn set_layout_key(&mut self, key: &LayoutKey) {
        self.finish_close();
        self.ipv4.slow_scans.set_layout_key(key);
        self.ipv6.slow_scans.set_layout_key(key);
    }

    /// States the key of all [`crate::Counter`]s. It must precede their counts.
    pub fn set_contact_key(&mut self, key: ContactKey) {
        self.rules.contact_key = key;
    }

    /// States that the open epoch is `epoch`, and that the epochs since the last close had no records. It must
    /// precede that epoch's counts.
    pub fn skip_to_epoch(&mut self, epoch: Epoch) {
        self.floods.feeds.expire_feeds(epoch, &self.rules);
    }

    /// Adds `counts` to the open epoch. A call that reaches the memory limit rewrites the epoch's
    /// tables, so this must not run on a thread that reads a socket.
    pub fn add_counts(&mut self, counts: &Counts) {
        self.ipv4.add_counts(&counts.ipv4, &self.rules);
        self.ipv6.add_counts(&counts.ipv6, &self.rules);
        self.floods.add_counts(counts, &self.rules);
        self.anomalies.merge_anomalies(counts.anomalies);
    }

    /// Adds the probes in `counts` of the closed `epoch` to the window. They make no vote by
    /// themselves, because a vote needs a probe in its own epoch. Its records to used space add no
    /// target or connection.
    pub fn add_late_counts(&mut self, epoch: Epoch, counts: &Counts) {
        self.ipv4.add_late_probes(epoch, &counts.ipv4, &self.rules);
        self.ipv6.add_late_probes(epoch, &counts.ipv6, &self.rules);
        self.ipv4.add_late_usage(epoch, &counts.ipv4, &self.rules);
        self.ipv6.add_late_usage(epoch, &counts.ipv6, &self.rules);
    }

    /// States that the member has received records before this detector's first. The last record of a session
    /// from that time would look like a sample of a short connection.
    pub fn record_restart(&mut self) {
        self.ipv4.used_space.record_restart();
        self.ipv6.used_space.record_restart();
    }

    /// States that a fault has removed records of the open epoch. The other records of a session would look like
    /// a short connection. The votes show the call, so it must depend only on what the results show anyway.
    pub fn record_fault(&mut self) {
        self.ipv4.used_space.record_fault();
        self.ipv6.used_space.record_fault();
        self.floods.record_fault(&self.rules);
    }

    /// States that the ledger has the entry of `epoch`. The votes for slow scanners that it lacks are repeated in
    /// `repeat_epoch`. Call it for each entry, in epoch order.
    pub fn record_outcome(&mut self, epoch: Epoch, repeat_epoch: Option<Epoch>) {
        self.ipv4.slow_scans.record_outcome(epoch, repeat_epoch);
        self.ipv6.slow_scans.record_outcome(epoch, repeat_epoch);
    }

    /// Replaces the random key of the noise on the flood thresholds, to make a test reproducible.
    pub fn set_noise_key(&mut self, key: [u8; 32]) {
        self.ipv4.noise_key = NoiseKey::from_bytes(key);
        self.ipv6.noise_key = NoiseKey::from_bytes(key);
        self.floods.set_noise_keys([&self.ipv4.noise_key, &self.ipv6.noise_key]);
    }

    /// Returns a lower bound on the probes that the /32 or /64 of `address` sent in the window of
    /// the last closed epoch. It is exact below the scan threshold.
    pub fn count_window_probes(&self, address: IpAddr) -> u32 {
        self.ipv4.count_window_probes(address) + self.ipv6.count_window_probes(address)
    }

    /// Returns a copy of the window and the baselines of the last closed epoch.
    pub fn save_window(&mut self) -> SavedWindow {
        self.finish_close();
        let (ipv4, ipv6) = (self.ipv4.save_window(), self.ipv6.save_window());
        let floods = Some(self.floods.save_state(&self.rules));
        let slow_probes = (self.ipv4.slow_scans.save_probes(), self.ipv6.slow_scans.save_probes());
        SavedWindow { epoch_seconds: self.rules.epoch_seconds, ipv4, ipv6, floods, slow_probes }
    }

    /// Replaces the window, and keeps the counts of the open epoch.
    pub fn restore_window(&mut self, window: SavedWindow) -> Result<(), EpochLengthMismatch> {
        let (saved, expected) = (window.epoch_seconds, self.rules.epoch_seconds);
        if saved != expected {
            return Err(EpochLengthMismatch { saved, expected });
        }
        self.ipv4.restore_window(window.ipv4);
        self.ipv6.restore_window(window.ipv6);
        self.ipv4.slow_scans.restore_probes(window.slow_probes.0);
        self.ipv6.slow_scans.restore_probes(window.slow_probes.1);
        self.floods.restore_state(window.floods.unwrap_or_default(), &self.rules);
        self.floods.set_noise_keys([&self.ipv4.noise_key, &self.ipv6.noise_key]);
        Ok(())
    }

    /// Lets a close, and a call that reaches the memory limit, use several threads.
    pub fn set_parallelism(&mut self, parallelism: Parallelism) {
        self.ipv4.parallelism = parallelism;
        self.floods.ipv4.parallelism = parallelism;
    }

    /// Does the work on the counts so far that would otherwise delay the close of `epoch`. It is
    /// optional. A further call, and the close, handle mainly the counts since the previous call.
    pub fn prepare_close(&mut self, epoch: Epoch) {
        self.ipv4.prepare_close(epoch, &self.rules);
        self.ipv6.prepare_close(epoch, &self.rules);
        self.floods.prepare_close(epoch, &self.rules);
    }

    /// The part of a further [`Self::prepare_close`] that handles the probes of unused space.
    pub fn update_prepared_votes(&mut self, epoch: Epoch) {
        self.ipv4.update_prepared_votes(epoch, &self.rules);
    }

    /// Adds the last closed epoch to the baselines, and frees its memory. Call it once the report
    /// has been sent. Otherwise it is done when the next epoch needs it.
    pub fn finish_close(&mut self) {
        self.ipv4.finish_close(&self.rules);
        self.ipv6.finish_close(&self.rules);
        self.floods.finish_close(&self.rules);
    }

    /// Keeps the open epoch from lowering the baselines or ending a warm-up. Call it just before the close of
    /// an epoch that lacks records: the next whole one would exceed such a baseline like a flood.
    pub fn exclude_from_baselines(&mut self) {
        self.floods.record_loss();
    }

    /// Adds the open epoch's probes so far to the window, and lowers no baseline. A detector
    /// that restores this window can close `epoch` again.
    pub fn interrupt_epoch(&mut self, epoch: Epoch) {
        self.exclude_from_baselines();
        self.close_epoch(epoch);
    }

    /// Closes the open epoch as `epoch`, and opens the next. Epochs may be skipped. If `epoch`
    /// precedes an earlier call's, the state from after it is discarded.
    pub fn close_epoch(&mut self, epoch: Epoch) -> EpochReport {
        let mut output = Output::default();
        self.finish_close();
        // Each window's contents show through its own limit already, so this shows a prober nothing new.
        self.ipv6.other_window_bytes = self.ipv4.count_window_bytes();
        let has_warm_up = self.floods.feeds.has_warm_up(&self.rules);
        let Self { rules, floods, ipv4, ipv6, .. } = self;
        let dropped_entry_count = floods.close_epoch(epoch, rules, &mut output)
            + ipv4.close_epoch(epoch, floods.ipv4.spoofed.clone(), rules, &mut output)
            + ipv6.close_epoch(epoch, floods.ipv6.spoofed.clone(), rules, &mut output);
        output.add_probe_activity();
        self.lasting_votes.extend_report(&mut output.report, epoch, &ipv4.noise_key, rules);
        // These votes have no lifetime, because that would expose them in more than one published result.
        ipv4.add_slow_votes(epoch, rules, &mut output);
        ipv6.add_slow_votes(epoch, rules, &mut output);

        let Output { report, mut evidence, expired_record_count, .. } = output;
        evidence.scan_sensitivity =
            self.sensitivity.close_epoch(epoch, ipv4.min_sampling_interval.take(), rules);
        retain_heaviest_sources(&mut evidence.sources);
        evidence.warnings = list_warnings(
            mem::take(&mut self.anomalies),
            dropped_entry_count as u64,
            expired_record_count,
        );
        EpochReport { report, evidence, has_warm_up }
    }
}

fn list_warnings(
    anomalies: Anomalies,
    dropped_entry_count: u64,
    expired_record_count: u64,
) -> Vec<Warning> {
    let Anomalies { unused_source_count, unused_source, missing_flags_count } = anomalies;
    let warnings = [
        unused_source.map(|source| Warning::UnusedSpaceOriginatesTraffic {
            record_count: unused_source_count,
            source,
        }),
        (missing_flags_count > 0)
            .then_some(Warning::MissingTcpFlags { record_count: missing_flags_count }),
        (dropped_entry_count > 0).then_some(Warning::MemoryLimitReached { dropped_entry_count }),
        (expired_record_count > 0)
            .then_some(Warning::RecordsTooOld { record_count: expired_record_count }),
    ];
    warnings.into_iter().flatten().collect()
}
