//! The scan state of one address family across epochs.

use std::mem;
use std::net::IpAddr;

use sodalis_protocol::Epoch;
use sodalis_sketch::Parallelism;

use crate::address::{AddressFamily, RangeSet, list_excluded_hosts};
use crate::count::counter::FamilyCounts;
use crate::flood::alerts::SpoofedFloods;
use crate::report::output::Output;
use crate::saved_window::SavedFamily;
use crate::scan::partition::{create_partitions, get_partition};
use crate::scan::row::Row;
use crate::scan::slow::{ClosedProbes, SlowScans};
use crate::scan::targets::Target;
use crate::scan::unused_space::late_probes::mark_late_noise;
use crate::scan::unused_space::open_epoch::{OpenEpoch, ShrinkContext};
use crate::scan::unused_space::scan_rule::{ClosedWindow, ScanRule};
use crate::scan::unused_space::window::{Entry, Window};
use crate::scan::used_space::{UsedSpace, is_spoofed_row};
use crate::secret::NoiseKey;
use crate::settings::Rules;

/// Late probes may fill this part of the window.
const LATE_ENTRY_DIVISOR: usize = 8;
/// In observations.
const PREFETCH_DISTANCE: usize = 16;

pub struct Tracker<F: AddressFamily> {
    excluded_hosts: RangeSet<F::Host>,
    open_epoch: OpenEpoch<F>,
    last_epoch: Option<Epoch>,
    /// Whether [`Self::finish_close`] has yet to handle `last_epoch`.
    is_unfinished: bool,
    /// One window for each partition.
    windows: Vec<Window<F>>,
    /// The bytes of the other family's window that count towards the budget of `windows`.
    pub other_window_bytes: usize,
    /// Probes of closed epochs that are not in `windows` yet.
    late_entries: Vec<Entry<F>>,
    /// The latest epoch of which a probe had no room in `windows`.
    last_evicted_epoch: Option<Epoch>,
    /// The latest epoch in which the probes of the epoch or of the window were noisy.
    last_noisy_epoch: Option<Epoch>,
    pub used_space: UsedSpace<F>,
    pub slow_scans: SlowScans<F>,
    /// Those of `last_epoch`, until [`Self::finish_close`] has added them to `slow_scans`.
    closed_probes: Option<ClosedProbes<F>>,
    /// The lowest sampling interval of the open epoch's probes of unused space.
    pub min_sampling_interval: Option<u32>,
    /// Of `last_epoch`. Their records are no probes of used space.
    spoofed: SpoofedFloods,
    pub noise_key: NoiseKey,
    pub parallelism: Parallelism,
}

impl<F: AddressFamily> Tracker<F> {
    pub fn new(rules: &Rules) -> Self {
        Self {
            excluded_hosts: list_excluded_hosts::<F>(&rules.allowlist),
            open_epoch: OpenEpoch::new(rules),
            last_epoch: None,
            is_unfinished: false,
            windows: create_partitions::<F, _>(),
            other_window_bytes: 0,
            late_entries: Vec::new(),
            last_evicted_epoch: None,
            last_noisy_epoch: None,
            used_space: UsedSpace::default(),
            slow_scans: SlowScans::new(rules),
            closed_probes: None,
            min_sampling_interval: None,
            spoofed: SpoofedFloods::default(),
            noise_key: NoiseKey::generate_key(),
            parallelism: Parallelism::SEQUENTIAL,
        }
    }

    /// Must follow [`Self::finish_close`].
    pub fn update_rules(&mut self, old_rules: &Rules, rules: &Rules) {
        self.open_epoch.scan_outcome = None;
        self.slow_scans.update_rules(rules);
        if !rules.scan_used_space {
            self.used_space = UsedSpace::default();
        }
        if rules.scan_min_destinations > old_rules.scan_min_destinations {
            self.windows.iter_mut().for_each(Window::forget_scan_verdicts);
        }
        if rules.allowlist != old_rules.allowlist {
            self.excluded_hosts = list_excluded_hosts::<F>(&rules.allowlist);
            self.remove_excluded_hosts();
        }
    }

    /// Without their records, they add to no vote for their subnet or source.
    fn remove_excluded_hosts(&mut self) {
        let is_retained = |host| !self.excluded_hosts.contains_host(host);
        self.windows.iter_mut().for_each(|window| window.retain_hosts(is_retained));
        self.open_epoch.retain_hosts(is_retained);
        self.used_space.retain_hosts(is_retained);
    }

    pub fn add_counts(&mut self, counts: &FamilyCounts<F>, rules: &Rules) {
        self.used_space.expire_hosts(&self.spoofed, &self.noise_key, rules);
        self.used_space.draw_limit(&self.noise_key, rules);
        self.open_epoch.reserve_rows();
        let mut spoofed_key = None;
        for (index, observation) in counts.observations.iter().enumerate() {
            let later = counts.observations.get(index + PREFETCH_DISTANCE).unwrap_or(observation);
            if rules.scan_used_space && observation.is_used_space_probe() {
                let prefix = F::get_destination_prefix(observation.destination);
                let key = Some((prefix, observation.protocol_code));
                if key == spoofed_key
                    || is_spoofed_row(&Row::<F>::from_probe(observation), &self.spoofed)
                {
                    spoofed_key = key;
                } else if !self.excluded_hosts.contains_value(observation.host) {
                    self.used_space.prefetch_host(later.host);
                    self.used_space.add_probe(Row::from_probe(observation), rules);
                }
            }
            if observation.is_unused_space_probe()
                && !self.excluded_hosts.contains_value(observation.host)
            {
                self.open_epoch.add_probe(Row::from_probe(observation));
                let interval = self.min_sampling_interval.get_or_insert(u32::MAX);
                *interval = observation.sampling_interval.min(*interval);
                if self.open_epoch.is_full() {
                    self.shrink_tables(OpenEpoch::shrink_tables, rules);
                }
            }
        }
        if rules.scan_used_space {
            for &segment in &counts.connections.bare_segments {
                if !self.excluded_hosts.contains_value(segment.host) {
                    self.used_space.add_bare_segment(segment, rules);
                }
            }
            let logins = &counts.connections.logins;
            for (index, &login) in logins.iter().enumerate() {
                let later = logins.get(index + PREFETCH_DISTANCE).unwrap_or(&login);
                self.used_space.prefetch_host(later.endpoints.host);
                if !self.excluded_hosts.contains_value(login.endpoints.host) {
                    self.used_space.add_login(login, rules);
                }
            }
            self.used_space.add_established_hosts(&counts.established_hosts, rules);
        }
    }

    pub fn add_late_probes(&mut self, epoch: Epoch, counts: &FamilyCounts<F>, rules: &Rules) {
        if self.last_epoch.is_none_or(|last_epoch| epoch > last_epoch) {
            return;
        }
        let max_count = self.get_max_entry_count(rules) / LATE_ENTRY_DIVISOR;
        let is_noisy = self.last_noisy_epoch.is_some_and(|noisy_epoch| noisy_epoch >= epoch);
        let probes = counts.observations.iter().filter(|observation| {
            observation.is_unused_space_probe()
                && !self.excluded_hosts.contains_value(observation.host)
        });
        let mut entries = probes.map(|probe| {
            let target = Target::from_row(&Row::<F>::from_probe(probe));
            Entry::new(probe.host, epoch, target, 1).with_provisional(is_noisy)
        });
        let free_count = max_count.saturating_sub(self.late_entries.len());
        self.late_entries.extend(entries.by_ref().take(free_count));
        self.last_evicted_epoch = self.last_evicted_epoch.max(entries.next().map(|_| epoch));
    }

    /// Adds what `counts` of the closed `epoch` show about hosts: long connections, the ratio of SYNs
    /// to established records, and targets that are in use.
    pub fn add_late_usage(&mut self, epoch: Epoch, counts: &FamilyCounts<F>, rules: &Rules) {
        let age = self.last_epoch.and_then(|last| (last.0 + 1).checked_sub(epoch.0));
        let age = age.and_then(|it| u32::try_from(it).ok());
        let Some(age) = age.filter(|&it| it > 0 && rules.scan_used_space) else { return };
        self.used_space.expire_hosts(&self.spoofed, &self.noise_key, rules);
        self.used_space.draw_limit(&self.noise_key, rules);
        for probe in counts.observations.iter().filter(|it| it.is_used_space_probe()) {
            self.used_space.add_late_record(Row::from_probe(probe), None, age, rules);
        }
        for &login in &counts.connections.logins {
            if !self.excluded_hosts.contains_value(login.endpoints.host) {
                self.used_space.add_late_login(login, age, rules);
            }
        }
        self.used_space.add_established_hosts(&counts.established_hosts, rules);
    }

    /// Returns a lower bound on the probes of the host of `address` in the window, or 0 if
    /// `address` belongs to the other family.
    pub fn count_window_probes(&self, address: IpAddr) -> u32 {
        let host = F::from_ip_address(address).map(F::get_host).map(Into::into);
        host.map_or(0, |host| self.windows[get_partition::<F>(host)].count_probes(host) as u32)
    }

    /// Must follow [`Self::finish_close`].
    pub fn count_window_bytes(&self) -> usize {
        Window::count_entries(&self.windows) * size_of::<Entry<F>>()
    }

    fn get_max_entry_count(&self, rules: &Rules) -> usize {
        Window::<F>::get_max_entry_count(self.other_window_bytes, rules)
    }

    pub fn save_window(&self) -> SavedFamily<F> {
        SavedFamily {
            last_epoch: self.last_epoch,
            last_noisy_epoch: self.last_noisy_epoch,
            last_evicted_epoch: self.last_evicted_epoch,
            entries: Window::save_entries(&self.windows, self.last_epoch.unwrap_or(Epoch(0))),
            used_space: self.used_space.save_hosts(),
            floods: (),
            noise_key: self.noise_key.clone(),
        }
    }

    pub fn restore_window(&mut self, saved: SavedFamily<F>) {
        let epoch = saved.last_epoch.unwrap_or_default();
        Window::restore_entries(&mut self.windows, saved.entries, epoch);
        (self.last_epoch, self.last_noisy_epoch) = (saved.last_epoch, saved.last_noisy_epoch);
        self.last_evicted_epoch = saved.last_evicted_epoch;
        (self.used_space, self.noise_key) = (saved.used_space, saved.noise_key);
        self.used_space.rebuild_filter();
        self.used_space.record_restart();
        (self.is_unfinished, self.open_epoch.scan_outcome) = (false, None);
        self.remove_excluded_hosts();
    }

    #[cold]
    fn shrink_tables(&mut self, shrink: fn(&mut OpenEpoch<F>, ShrinkContext<F>), rules: &Rules) {
        self.finish_close(rules);
        let (windows, parallelism) = (&self.windows, self.parallelism);
        shrink(&mut self.open_epoch, ShrinkContext { windows, rules, parallelism });
    }

    pub fn prepare_close(&mut self, epoch: Epoch, rules: &Rules) {
        self.shrink_tables(OpenEpoch::prepare_close, rules);
        self.slow_scans.prepare_votes(epoch, &self.excluded_hosts, rules);
        // A later preparation is too close to the close to start again after a shrink.
        match mem::replace(&mut self.open_epoch.is_prepared, true) {
            true => self.update_prepared_votes(epoch, rules),
            false => self.prepare_scan_outcome(epoch, rules),
        }
    }

    pub fn update_prepared_votes(&mut self, epoch: Epoch, rules: &Rules) {
        if self.open_epoch.scan_outcome.is_some() {
            self.prepare_scan_outcome(epoch, rules);
        }
    }

    fn prepare_scan_outcome(&mut self, epoch: Epoch, rules: &Rules) {
        let max_entry_count = self.get_max_entry_count(rules);
        let &mut Self { ref mut windows, last_noisy_epoch, parallelism, .. } = self;
        let OpenEpoch { probes, scan_outcome, .. } = &mut self.open_epoch;
        let scan_rule =
            ScanRule { epoch, rules, windows, max_entry_count, last_noisy_epoch, parallelism };
        *scan_outcome = scan_rule.prepare_outcome(probes, scan_outcome.take());
    }

    /// Adds the votes and evidence of `epoch` to `output`, and opens the next epoch. Returns the
    /// number of entries that were dropped at the memory limit.
    pub fn close_epoch(
        &mut self,
        epoch: Epoch,
        spoofed: SpoofedFloods,
        rules: &Rules,
        output: &mut Output,
    ) -> usize {
        self.finish_close(rules);
        let skipped_count =
            self.last_epoch.map_or(0, |last| epoch.0.wrapping_sub(last.0).saturating_sub(1));
        let mut closed = mem::replace(&mut self.open_epoch, OpenEpoch::new(rules));
        output.report.activity.is_incomplete |= closed.has_dropped_votes;
        output.evidence.probe_count += closed.probe_count;

        let max_entry_count = self.get_max_entry_count(rules);
        let &mut Self { ref mut windows, last_noisy_epoch, parallelism, .. } = self;
        let scan_rule =
            ScanRule { epoch, rules, windows, max_entry_count, last_noisy_epoch, parallelism };
        let ClosedWindow { windows, is_noisy, has_lost_probes } =
            scan_rule.apply_to_tables(&mut closed.probes, closed.scan_outcome.take(), output);
        self.windows = windows;
        if is_noisy {
            self.last_noisy_epoch = Some(epoch);
        }
        if has_lost_probes {
            self.last_evicted_epoch = Some(epoch);
        }
        output.report.activity.is_incomplete |= (self.last_evicted_epoch)
            .is_some_and(|last| epoch.0.wrapping_sub(last.0) < rules.window_epochs.into());
        self.closed_probes = (rules.slow_window_epochs > 0).then_some(ClosedProbes {
            tables: closed.probes,
            has_lost_probes: has_lost_probes || closed.has_dropped_votes,
        });
        self.spoofed = spoofed;
        self.last_epoch = Some(epoch);
        let skipped_count = skipped_count.try_into().unwrap_or(u32::MAX);
        self.used_space.close_epoch(skipped_count, &self.spoofed, &self.noise_key, rules, output);
        self.is_unfinished = true;
        closed.dropped_entry_count + mem::take(&mut self.used_space.overflow_count)
    }

    /// Adds the votes for the slow scanners whose turn is `epoch`.
    pub fn add_slow_votes(&mut self, epoch: Epoch, rules: &Rules, output: &mut Output) {
        self.slow_scans.add_votes(epoch, &self.excluded_hosts, rules, output);
    }

    /// Does the part of the last close that its report does not depend on.
    pub fn finish_close(&mut self, rules: &Rules) {
        let Some(epoch) = self.last_epoch else { return };
        self.windows.iter_mut().for_each(Window::apply_patches);
        if !self.late_entries.is_empty() {
            mark_late_noise(&mut self.late_entries, &self.windows, epoch, rules);
            Window::insert_entries(&mut self.windows, mem::take(&mut self.late_entries), epoch);
            self.open_epoch.scan_outcome = None;
        }
        if let Some(probes) = self.closed_probes.take() {
            self.open_epoch.dropped_entry_count +=
                self.slow_scans.add_probes(epoch, probes, &self.noise_key, rules);
        }
        if !mem::take(&mut self.is_unfinished) {
            return;
        }
        let max_entry_count = self.get_max_entry_count(rules);
        let (dropped_count, dropped_epoch) =
            Window::enforce_limit(&mut self.windows, max_entry_count, epoch, rules);
        self.open_epoch.dropped_entry_count += dropped_count;
        self.last_evicted_epoch = self.last_evicted_epoch.max(dropped_epoch);
        self.used_space.expire_hosts(&self.spoofed, &self.noise_key, rules);
    }
}

#[cfg(test)]
mod tests;
