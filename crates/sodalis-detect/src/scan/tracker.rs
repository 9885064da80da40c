//! The state of one address family across epochs.

use std::mem;
use std::net::IpAddr;
use std::ops::Range;

use sodalis_protocol::Epoch;
use sodalis_sketch::{Flag, Parallelism, Vector};

use crate::address::{AddressFamily, RangeSet, list_excluded_hosts};
use crate::count::counter::{FamilyCounts, FamilyObservation};
use crate::flood::address_shares::OrdinaryShares;
use crate::flood::baselines::Baselines;
use crate::flood::destinations::DestinationSet;
use crate::flood::feeds::{Coverage, Feed};
use crate::flood::flood_rule::FloodRule;
use crate::flood::flushes::{Flush, FlushedPackets};
use crate::flood::fragments::EpochTables;
use crate::flood::long_flows::{LongFlows, count_spread_epochs, get_epoch_share};
use crate::flood::peers::{Admission, Peers, count_probation_epochs};
use crate::flood::rotation::Rotation;
use crate::flood::senders::carries_streams;
use crate::flood::surges::{SurgeFinder, Surges};
use crate::report::output::Output;
use crate::saved_window::SavedFamily;
use crate::scan::partition::{count_rows, create_partitions, get_partition};
use crate::scan::row::Row;
use crate::scan::targets::Target;
use crate::scan::unused_space::late_probes::mark_late_noise;
use crate::scan::unused_space::open_epoch::{OpenEpoch, ShrinkContext};
use crate::scan::unused_space::scan_rule::{ClosedWindow, ScanRule};
use crate::scan::unused_space::table::Table;
use crate::scan::unused_space::window::{Entry, Window};
use crate::scan::used_space::{UsedSpace, is_spoofed_row};
use crate::secret::NoiseKey;
use crate::settings::Rules;

/// Late probes may fill this part of the window.
const LATE_ENTRY_DIVISOR: usize = 8;
/// The initial rows of an epoch are at most this part of the limit on rows.
const INITIAL_ROW_DIVISOR: usize = 256;
/// Both are in observations.
const PREFETCH_DISTANCE: usize = 16;
const PREFETCH_CHUNK_LENGTH: usize = 64;

pub struct Tracker<F: AddressFamily> {
    excluded_hosts: RangeSet<F::Host>,
    open_epoch: OpenEpoch<F>,
    last_epoch: Option<Epoch>,
    /// What [`Self::finish_close`] has yet to handle of `last_epoch`.
    closed_epoch: Option<ClosedEpoch<F>>,
    long_flows: LongFlows<F>,
    flushed: FlushedPackets,
    /// The next epochs that lack the shares of long flows that a restart or a fault has lost.
    incomplete_epoch_count: u64,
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
    baselines: Baselines,
    /// By vector and partition. A vector that has had no rows may have no partitions.
    peers: Vec<Vec<Peers>>,
    /// The `lowest_sender_thresholds` by which `peers` were last learned.
    peer_thresholds: (u32, u64),
    ordinary_shares: [OrdinaryShares; Vector::ALL.len()],
    /// The surges of `last_epoch`, and those of them that were spoofed floods.
    surged: DestinationSet,
    spoofed: DestinationSet,
    pub noise_key: NoiseKey,
    pub parallelism: Parallelism,
}

struct ClosedEpoch<F: AddressFamily> {
    tables: OpenEpoch<F>,
    surges: Surges,
    coverage: Coverage,
}

impl<F: AddressFamily> Tracker<F> {
    pub fn new(rules: &Rules) -> Self {
        Self {
            excluded_hosts: list_excluded_hosts::<F>(&rules.allowlist),
            open_epoch: OpenEpoch::new(Rotation::new(rules.get_max_row_count::<F>()), rules),
            last_epoch: None,
            closed_epoch: None,
            long_flows: LongFlows::default(),
            flushed: FlushedPackets::default(),
            incomplete_epoch_count: 0,
            windows: create_partitions::<F, _>(),
            other_window_bytes: 0,
            late_entries: Vec::new(),
            last_evicted_epoch: None,
            last_noisy_epoch: None,
            used_space: UsedSpace::default(),
            baselines: Baselines::default(),
            peers: Vec::new(),
            peer_thresholds: rules.lowest_sender_thresholds,
            ordinary_shares: Default::default(),
            surged: DestinationSet::default(),
            spoofed: DestinationSet::default(),
            noise_key: NoiseKey::generate_key(),
            parallelism: Parallelism::SEQUENTIAL,
        }
    }

    /// Must follow [`Self::finish_close`].
    pub fn update_rules(&mut self, old_rules: &Rules, rules: &Rules) {
        self.open_epoch.scan_outcome = None;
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
        let is_retained = |host: u64| {
            F::Host::try_from(host).is_ok_and(|host| !self.excluded_hosts.contains_value(host))
        };
        for window in &mut self.windows {
            window.retain_hosts(is_retained);
        }
        self.open_epoch.retain_hosts(is_retained);
        self.used_space.retain_hosts(is_retained);
    }

    /// Returns whether the open epoch needs the memory that [`Self::finish_close`] frees.
    pub fn is_finish_due(&self) -> bool {
        self.open_epoch.is_quarter_full() && self.closed_epoch.is_some()
    }

    pub fn add_counts(&mut self, counts: &FamilyCounts<F>, rules: &Rules) {
        self.used_space.expire_hosts(&self.spoofed, &self.noise_key, rules);
        self.used_space.draw_limit(&self.noise_key, rules);
        self.open_epoch.reserve_rows();
        let mut spoofed_key = None;
        for (index, observation) in counts.observations.iter().enumerate() {
            let later = counts.observations.get(index + PREFETCH_DISTANCE).unwrap_or(observation);
            if index.is_multiple_of(PREFETCH_CHUNK_LENGTH) {
                let end = counts.observations.len().min(index + PREFETCH_CHUNK_LENGTH);
                self.open_epoch.destinations.prefetch_totals::<F>(&counts.observations[index..end]);
            }
            if rules.scan_used_space && observation.is_used_space_probe() {
                let key = Some((
                    F::get_destination_prefix(observation.destination),
                    observation.protocol_code,
                ));
                if key == spoofed_key
                    || is_spoofed_row(&Row::<F>::from_probe(observation), &self.spoofed)
                {
                    spoofed_key = key;
                } else if !self.excluded_hosts.contains_value(observation.host) {
                    self.used_space.prefetch_host(later.host);
                    self.used_space.add_probe(Row::from_probe(observation), rules);
                }
            }
            if self.add_observation(observation, observation.is_unused_space_probe(), 0, rules)
                && self.long_flows.add_flow(*observation, rules)
            {
                let (epoch, surging) = self.find_open_surges(rules);
                self.open_epoch.dropped_entry_count +=
                    self.long_flows.drop_lighter_half(epoch, &surging, rules);
            }
        }
        if rules.scan_used_space {
            for &segment in &counts.connections.bare_segments {
                if !self.excluded_hosts.contains_value(segment.host) {
                    self.used_space.add_bare_segment(segment, rules);
                }
            }
            for &login in &counts.connections.logins {
                if !self.excluded_hosts.contains_value(login.endpoints.host) {
                    self.used_space.add_login(login, rules);
                }
            }
            self.used_space.add_established_hosts(&counts.established_hosts, rules);
        }
    }

    /// Marks the initial ones among the observations of `feed`: the `range` of the added `counts`.
    pub fn mark_initial_observations(
        &mut self,
        counts: &FamilyCounts<F>,
        range: Range<usize>,
        feed: &Feed,
        rules: &Rules,
    ) {
        let OpenEpoch { destinations, initial_rows, .. } = &mut self.open_epoch;
        for (observation, correction) in counts.list_observations(range) {
            if !feed.is_initial(observation, correction, rules) {
                continue;
            }
            let Some(share) = get_epoch_share::<F>(observation, 0, rules) else { continue };
            destinations.add_initial_share(&share);
            if u64::from(share.row.count) >= rules.get_flood_min_count()
                && initial_rows.len() < rules.get_max_row_count::<F>() / INITIAL_ROW_DIVISOR
            {
                initial_rows.push((share.vector, share.row));
            }
        }
    }

    /// Marks the `observations` of a `flush`, which have been added.
    pub fn mark_flushed_observations(
        &mut self,
        observations: &[FamilyObservation<F>],
        flush: Flush,
        rules: &Rules,
    ) {
        self.flushed.add_observations::<F>(
            observations,
            flush,
            &self.open_epoch.destinations,
            rules,
        );
    }

    /// Spares the senders of the initial rows of `closed` to the `surges` that other traffic has
    /// caused. The senders to the other destinations are learned after the close.
    fn add_initial_peers(&mut self, closed: &OpenEpoch<F>, surges: &Surges, rules: &Rules) {
        for (vector, row) in &closed.initial_rows {
            let key = (row.get_destination_prefix(), *vector);
            if surges.has_ordinary_initial_part(key, &closed.destinations, rules) {
                self.peers.resize_with(Vector::ALL.len(), Vec::new);
                let peers = &mut self.peers[vector.get_index()];
                peers.resize_with(F::PARTITION_COUNT, Peers::default);
                peers[get_partition::<F>(row.get_host())].add_initial_row(row);
            }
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
            baselines: self.baselines.clone(),
            peers: self.peers.clone(),
            noise_key: self.noise_key.clone(),
        }
    }

    /// States that records of the open epoch, or of earlier ones, are lost.
    pub fn record_loss(&mut self, rules: &Rules) {
        self.incomplete_epoch_count = count_spread_epochs(rules);
    }

    pub fn restore_window(&mut self, saved: SavedFamily<F>, rules: &Rules) {
        Window::restore_entries(
            &mut self.windows,
            saved.entries,
            saved.last_epoch.unwrap_or(Epoch(0)),
        );
        (self.last_epoch, self.last_noisy_epoch) = (saved.last_epoch, saved.last_noisy_epoch);
        self.last_evicted_epoch = saved.last_evicted_epoch;
        (self.used_space, self.noise_key) = (saved.used_space, saved.noise_key);
        self.used_space.rebuild_filter();
        self.used_space.record_restart();
        (self.baselines, self.peers) = (saved.baselines, saved.peers);
        self.record_loss(rules);
        (self.closed_epoch, self.open_epoch.scan_outcome) = (None, None);
        self.remove_excluded_hosts();
    }

    /// Adds `observation` as a probe if `is_probe`, and the flood packets that belong
    /// `elapsed_epochs` after its own epoch. Returns whether more remain.
    #[inline(always)]
    fn add_observation(
        &mut self,
        observation: &FamilyObservation<F>,
        is_probe: bool,
        elapsed_epochs: u64,
        rules: &Rules,
    ) -> bool {
        let share = get_epoch_share(observation, elapsed_epochs, rules);
        let is_reportable = !self.excluded_hosts.contains_value(observation.host);
        self.open_epoch.add_observation(
            observation,
            is_probe,
            share.as_ref(),
            is_reportable,
            &self.surged,
            rules,
        );
        if self.open_epoch.is_full() {
            self.shrink_tables(OpenEpoch::shrink_tables, rules);
        }
        share.is_some_and(|share| !share.is_last)
    }

    #[cold]
    fn shrink_tables(&mut self, shrink: fn(&mut OpenEpoch<F>, ShrinkContext<F>), rules: &Rules) {
        let (_, surging) = self.find_open_surges(rules);
        let (windows, parallelism) = (&self.windows, self.parallelism);
        shrink(
            &mut self.open_epoch,
            ShrinkContext { surging: &surging, windows, rules, parallelism },
        );
    }

    /// Returns the probable number of the open epoch, and its surges so far with those of the last.
    #[cold]
    fn find_open_surges(&mut self, rules: &Rules) -> (Epoch, DestinationSet) {
        self.finish_close(rules);
        let epoch = self.last_epoch.map_or(Epoch(0), |last_epoch| last_epoch + 1);
        let mut surging = self.surged.clone();
        surging.insert_keys(self.find_surges(epoch, rules).list_keys());
        (epoch, surging)
    }

    fn find_surges(&self, epoch: Epoch, rules: &Rules) -> Surges {
        let Self { open_epoch: OpenEpoch { destinations, .. }, baselines, noise_key, .. } = self;
        let flushed = &self.flushed;
        SurgeFinder { epoch, destinations, flushed, baselines, noise_key, rules }.find_surges::<F>()
    }

    pub fn prepare_close(&mut self, epoch: Epoch, rules: &Rules) {
        self.shrink_tables(OpenEpoch::prepare_close, rules);
        // A later preparation is too close to the close to start again after a shrink.
        if mem::replace(&mut self.open_epoch.is_prepared, true)
            && self.open_epoch.scan_outcome.is_none()
        {
            return;
        }
        self.prepare_scan_outcome(epoch, rules);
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
        mut coverage: Coverage,
        rules: &Rules,
        output: &mut Output,
    ) -> usize {
        self.finish_close(rules);
        let skipped_count =
            self.last_epoch.map_or(0, |last| epoch.0.wrapping_sub(last.0).saturating_sub(1));
        let mut long_flows = mem::take(&mut self.long_flows);
        let dropped_flow_totals =
            long_flows.close_epoch(epoch, skipped_count, rules, |flow, age| {
                self.add_observation(flow, false, age, rules)
            });
        self.long_flows = long_flows;
        self.open_epoch.destinations.merge_totals(&dropped_flow_totals, rules);
        let dropped_total_count = self.open_epoch.destinations.dropped_count;
        self.open_epoch.has_dropped_votes |= dropped_total_count > 0;
        self.open_epoch.dropped_entry_count += dropped_total_count;
        if dropped_total_count > 0 || self.incomplete_epoch_count > 0 {
            coverage = coverage.min(Coverage::Partial);
        }
        self.incomplete_epoch_count = self.incomplete_epoch_count.saturating_sub(1);

        let mut surges = self.find_surges(epoch, rules);
        self.flushed.close_epoch();
        let rotation = self.open_epoch.rotation.create_next(
            rules.get_max_row_count::<F>(),
            &self.noise_key,
            !surges.initial_packets.is_empty(),
        );
        let mut closed = mem::replace(&mut self.open_epoch, OpenEpoch::new(rotation, rules));
        output.report.activity.is_incomplete |= closed.has_dropped_votes;
        output.evidence.probe_count += closed.probe_count;
        self.add_initial_peers(&closed, &surges, rules);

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
        self.apply_flood_rules(&mut closed, &mut surges, rules, output);
        // The other family's close reuses their memory.
        closed.probes = Vec::new();
        output.report.activity.is_incomplete |=
            surges.list_flooded_keys().any(|key| dropped_flow_totals.contains_key(key));
        output.evidence.flooded_destinations.extend(surges.list_floods::<F>(rules));
        (self.surged, self.spoofed) =
            (surges.list_keys().collect(), surges.list_spoofed_keys().collect());

        self.last_epoch = Some(epoch);
        self.used_space.close_epoch(
            skipped_count.try_into().unwrap_or(u32::MAX),
            &self.spoofed,
            &self.noise_key,
            rules,
            output,
        );
        let dropped_entry_count =
            closed.dropped_entry_count + mem::take(&mut self.used_space.overflow_count);
        self.closed_epoch = Some(ClosedEpoch { tables: closed, surges, coverage });
        dropped_entry_count
    }

    fn apply_flood_rules(
        &self,
        closed: &mut OpenEpoch<F>,
        surges: &mut Surges,
        rules: &Rules,
        output: &mut Output,
    ) {
        for &vector in Vector::ALL {
            let index = vector.get_index();
            if surges.vectors[index].prefixes.is_empty() {
                continue;
            }
            let flood_rule = FloodRule {
                vector,
                rules,
                peers: self.peers.get(index).map_or(&[], Vec::as_slice),
                ordinary_shares: &self.ordinary_shares[index],
                noise_key: &self.noise_key,
                parallelism: self.parallelism,
            };
            let mut tables = mem::take(&mut closed.floods[index]);
            let other_tables = EpochTables { floods: &closed.floods, probes: &closed.probes };
            flood_rule.apply_to_tables(
                &mut tables,
                other_tables,
                &mut surges.vectors[index],
                output,
            );
            closed.floods[index] = tables;
        }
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
        let Some(mut closed) = self.closed_epoch.take() else { return };
        let max_entry_count = self.get_max_entry_count(rules);
        let (dropped_count, dropped_epoch) =
            Window::enforce_limit(&mut self.windows, max_entry_count, epoch, rules);
        self.open_epoch.dropped_entry_count += dropped_count;
        self.last_evicted_epoch = self.last_evicted_epoch.max(dropped_epoch);
        self.used_space.expire_hosts(&self.spoofed, &self.noise_key, rules);
        if rules.has_baselines() && closed.coverage != Coverage::Empty {
            self.baselines.add_epoch::<F>(
                epoch,
                &closed.tables.destinations,
                &closed.surges,
                closed.coverage,
                rules,
            );
            self.update_peers(&mut closed, rules);
        }
    }

    fn update_peers(
        &mut self,
        ClosedEpoch { tables, surges, coverage }: &mut ClosedEpoch<F>,
        rules: &Rules,
    ) {
        let admission = Admission {
            probation_epochs: count_probation_epochs(self.baselines.get_age(), rules),
            old_thresholds: mem::replace(&mut self.peer_thresholds, rules.lowest_sender_thresholds),
        };
        let attacked =
            self.baselines.find_attacked_destinations::<F>(&tables.destinations, surges, rules);
        let rotation = Some(tables.rotation).filter(Rotation::is_active);
        self.peers.resize_with(Vector::ALL.len(), Vec::new);
        for ((&vector, tables), peers) in
            Vector::ALL.iter().zip(&mut tables.floods).zip(&mut self.peers)
        {
            if count_rows(tables) > 0 {
                peers.resize_with(F::PARTITION_COUNT, Peers::default);
            }
            let rows = (tables.iter().flat_map(Table::get_rows), count_rows(tables));
            self.ordinary_shares[vector.get_index()].add_epoch(
                rows,
                vector,
                surges,
                &self.baselines,
                rules,
            );
            let rotation = rotation.filter(|_| carries_streams(vector) || vector == Vector::SynAck);
            for (table, peers) in tables.iter_mut().zip(peers) {
                table.sort_rows();
                let classify_row =
                    |row: &Row<F>| surges.classify_key((row.get_destination_prefix(), vector));
                let is_attacked = |row: &Row<F>| attacked.contains_row(vector, row);
                peers.add_epoch(
                    table.get_rows(),
                    rotation,
                    (classify_row, is_attacked),
                    *coverage,
                    admission,
                    rules,
                );
            }
        }
    }
}

#[cfg(test)]
mod tests;
