//! The state of one address family across epochs.

use std::mem;
use std::net::IpAddr;

use sodalis_protocol::Epoch;
use sodalis_sketch::{Flag, Parallelism, Vector};

use crate::address::{AddressFamily, RangeSet, list_excluded_hosts};
use crate::counter::FamilyObservation;
use crate::destinations::FloodedPrefixes;
use crate::flood_rule::apply_flood_rule;
use crate::long_flows::{LongFlow, add_long_flow, get_epoch_share};
use crate::open_epoch::OpenEpoch;
use crate::partition::{create_partitions, get_partition};
use crate::saved_window::SavedFamily;
use crate::scan_rule::ScanRule;
use crate::settings::Rules;
use crate::voter::Output;
use crate::window::Window;

pub struct Tracker<F: AddressFamily> {
    excluded_hosts: RangeSet<F::Host>,
    open_epoch: OpenEpoch<F>,
    long_flows: Vec<LongFlow<F>>,
    /// One window for each partition.
    windows: Vec<Window<F>>,
    /// The latest epoch in which the probes of the epoch or of the window were noisy.
    last_noisy_epoch: Option<Epoch>,
    pub parallelism: Parallelism,
}

impl<F: AddressFamily> Tracker<F> {
    pub fn new(rules: &Rules) -> Self {
        Self {
            excluded_hosts: list_excluded_hosts::<F>(&rules.allowlist),
            open_epoch: OpenEpoch::new(),
            long_flows: Vec::new(),
            windows: create_partitions::<F, _>(),
            last_noisy_epoch: None,
            parallelism: Parallelism::SEQUENTIAL,
        }
    }

    pub fn update_allowlist(&mut self, rules: &Rules) {
        self.excluded_hosts = list_excluded_hosts::<F>(&rules.allowlist);
    }

    pub fn add_observations(&mut self, observations: &[FamilyObservation<F>], rules: &Rules) {
        // The window grows only in a close, but shrinking it there would delay the report.
        let (dropped_count, has_dropped_scanners) = Window::enforce_limit(&mut self.windows, rules);
        self.open_epoch.dropped_entry_count += dropped_count;
        self.open_epoch.has_dropped_votes |= has_dropped_scanners;
        for observation in observations {
            if self.add_observation(observation, observation.is_probe(), Some(0), rules) {
                let flow = LongFlow { observation: *observation, first_epoch: None };
                self.open_epoch.dropped_entry_count +=
                    add_long_flow(&mut self.long_flows, flow, rules);
            }
        }
    }

    pub fn add_probes(&mut self, observations: &[FamilyObservation<F>], rules: &Rules) {
        for observation in observations {
            self.add_observation(observation, observation.is_probe(), None, rules);
        }
    }

    /// Returns a lower bound on the probes of the host of `address` in the window, or 0 if
    /// `address` belongs to the other family.
    pub fn count_window_probes(&self, address: IpAddr) -> u32 {
        let host = F::from_ip_address(address).map(F::get_host);
        host.map(Into::into)
            .map_or(0, |host| self.windows[get_partition::<F>(host)].count_probes(host))
    }

    pub fn save_window(&self) -> SavedFamily {
        Window::save_partitions(&self.windows, self.last_noisy_epoch)
    }

    pub fn restore_window(&mut self, saved: SavedFamily) {
        self.last_noisy_epoch = saved.last_noisy_epoch;
        self.windows = Window::restore_partitions(saved);
    }

    /// Adds `observation` as a probe if `is_probe`. With `elapsed_epochs`, adds the flood packets
    /// that belong that many epochs after its own, and returns whether more remain.
    #[inline(always)]
    fn add_observation(
        &mut self,
        observation: &FamilyObservation<F>,
        is_probe: bool,
        elapsed_epochs: Option<u64>,
        rules: &Rules,
    ) -> bool {
        let share = elapsed_epochs.and_then(|epochs| get_epoch_share(observation, epochs, rules));
        let is_reportable = !self.excluded_hosts.contains_value(observation.host);
        self.open_epoch.add_observation(
            observation,
            is_probe,
            share.as_ref(),
            is_reportable,
            rules,
        );
        self.open_epoch.enforce_limit(&self.windows, rules, self.parallelism);
        share.is_some_and(|share| !share.is_last)
    }

    pub fn prepare_close(&mut self, rules: &Rules) {
        self.open_epoch.prepare_close(&self.windows, rules, self.parallelism);
    }

    /// Adds the votes and evidence of `epoch` to `output`, and opens the next epoch. Returns the
    /// number of entries that were dropped at the memory limit.
    pub fn close_epoch(&mut self, epoch: Epoch, rules: &Rules, output: &mut Output) -> usize {
        let mut long_flows = mem::take(&mut self.long_flows);
        long_flows.retain_mut(|LongFlow { observation, first_epoch }| {
            let elapsed_epochs = epoch.0.wrapping_sub(first_epoch.get_or_insert(epoch).0);
            elapsed_epochs == 0
                || self.add_observation(observation, false, Some(elapsed_epochs), rules)
        });
        self.long_flows = long_flows;

        let mut closed = mem::replace(&mut self.open_epoch, OpenEpoch::new());
        output.report.activity.is_incomplete |= closed.has_dropped_votes;
        output.evidence.probe_count += closed.probe_count;
        let floods = closed.destinations.list_floods::<F>(rules);
        let flooded = FloodedPrefixes::new(&floods);
        let parallelism = self.parallelism;

        let has_flood_probes = closed.destinations.has_probes(&flooded);
        let scan_rule =
            ScanRule { epoch, rules, flooded: has_flood_probes.then_some(&flooded), parallelism };
        scan_rule.apply_to_tables(
            &mut closed.probes,
            &mut self.windows,
            &mut self.last_noisy_epoch,
            output,
        );
        for (&vector, tables) in Vector::ALL.iter().zip(closed.floods) {
            if flooded.has_vector(vector) {
                apply_flood_rule(
                    tables,
                    &closed.probes,
                    vector,
                    &flooded,
                    rules,
                    parallelism,
                    output,
                );
            }
        }
        output.evidence.flooded_destinations.extend(floods);
        closed.dropped_entry_count
    }
}
