//! The flood state of a member: its feeds, and a tracker for each address family.

use std::mem;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_protocol::Epoch;

use super::alerts::add_flood_activity;
use super::feeds::{Coverage, Feeds, list_run_ranges};
use super::space_changes::SpaceHistory;
use super::tracker::{FloodTracker, SavedTracker};
use crate::address::{Ipv4, Ipv6};
use crate::count::counter::Counts;
use crate::report::output::Output;
use crate::secret::NoiseKey;
use crate::settings::{MemberSettings, Rules};

pub struct FloodDetector {
    pub ipv4: FloodTracker<Ipv4>,
    pub ipv6: FloodTracker<Ipv6>,
    pub feeds: Feeds,
    spaces: (SpaceHistory<Ipv4>, SpaceHistory<Ipv6>),
    /// Of the open epoch.
    coverage: Coverage,
}

/// What a restart keeps: everything that was learned about ordinary traffic.
#[derive(Default, Serialize, Deserialize)]
pub struct SavedFloods {
    ipv4: SavedTracker<Ipv4>,
    ipv6: SavedTracker<Ipv6>,
    feeds: Feeds,
}

impl FloodDetector {
    pub fn new(rules: &Rules) -> Self {
        Self {
            ipv4: FloodTracker::new(NoiseKey::generate_key(), rules),
            ipv6: FloodTracker::new(NoiseKey::generate_key(), rules),
            feeds: Feeds::default(),
            spaces: Default::default(),
            coverage: Coverage::default(),
        }
    }

    pub fn set_noise_keys(&mut self, keys: [&NoiseKey; 2]) {
        [self.ipv4.noise_key, self.ipv6.noise_key] = keys.map(NoiseKey::clone);
    }

    pub fn set_address_space(&mut self, member: &MemberSettings) {
        self.spaces.0.set_space(member);
        self.spaces.1.set_space(member);
    }

    pub fn add_earlier_space(&mut self, address_space: &[IpNet], unused_space: &[IpNet]) {
        self.spaces.0.add_earlier_space(address_space, unused_space);
        self.spaces.1.add_earlier_space(address_space, unused_space);
    }

    pub fn update_rules(&mut self, old_rules: &Rules, rules: &Rules) {
        if !rules.has_baselines() {
            self.feeds = Feeds::default();
        }
        self.ipv4.update_rules(old_rules, rules);
        self.ipv6.update_rules(old_rules, rules);
    }

    pub fn add_counts(&mut self, counts: &Counts, rules: &Rules) {
        self.finish_close(rules);
        self.ipv4.contacts.add_contacts(&counts.ipv4, &self.ipv4.noise_key, rules);
        self.ipv6.contacts.add_contacts(&counts.ipv6, &self.ipv6.noise_key, rules);
        self.ipv4.subsampled_prefix_bits[0] |= counts.ipv4.subsampled_prefix_bits;
        self.ipv6.subsampled_prefix_bits[0] |= counts.ipv6.subsampled_prefix_bits;
        for (run, [ipv4, ipv6]) in list_run_ranges(&counts.feed_runs) {
            let warm_epoch_count =
                if rules.has_baselines() { self.feeds.add_run(run, rules) } else { u32::MAX };
            let ipv4 = counts.ipv4.observations.get(ipv4).unwrap_or_default();
            let ipv6 = counts.ipv6.observations.get(ipv6).unwrap_or_default();
            let (feed, feed_return) = ((run, warm_epoch_count), self.feeds.find_return(run));
            for (part, count) in self.spaces.0.split_observations(ipv4, feed, &self.feeds) {
                self.ipv4.add_observations(part, count, feed_return, rules);
            }
            for (part, count) in self.spaces.1.split_observations(ipv6, feed, &self.feeds) {
                self.ipv6.add_observations(part, count, feed_return, rules);
            }
        }
        self.coverage.has_records |= counts.has_records;
    }

    /// States that the open epoch lacks records.
    pub fn record_loss(&mut self) {
        self.coverage.has_loss = true;
    }

    /// States that a fault has removed records of the open epoch.
    pub fn record_fault(&mut self, rules: &Rules) {
        self.finish_close(rules);
        self.ipv4.contacts.record_fault();
        self.ipv6.contacts.record_fault();
    }

    pub fn prepare_close(&mut self, epoch: Epoch, rules: &Rules) {
        self.ipv4.prepare_close(epoch, rules);
        self.ipv6.prepare_close(epoch, rules);
    }

    /// Adds the votes and alerts of `epoch` to `output`. Returns the number of entries that were
    /// dropped at the memory limit.
    pub fn close_epoch(&mut self, epoch: Epoch, rules: &Rules, output: &mut Output) -> usize {
        let coverage = mem::take(&mut self.coverage);
        if self.feeds.close_epoch(epoch, coverage, rules) {
            self.ipv4.record_loss(rules);
            self.ipv6.record_loss(rules);
        }
        let dropped_count = self.ipv4.close_epoch(epoch, rules, output)
            + self.ipv6.close_epoch(epoch, rules, output);
        add_flood_activity(output, rules);
        dropped_count
    }

    pub fn finish_close(&mut self, rules: &Rules) {
        self.ipv4.finish_close(rules);
        self.ipv6.finish_close(rules);
    }

    pub fn save_state(&self, rules: &Rules) -> SavedFloods {
        let (ipv4, ipv6) = (self.ipv4.save_state(rules), self.ipv6.save_state(rules));
        SavedFloods { ipv4, ipv6, feeds: self.feeds.clone() }
    }

    pub fn restore_state(&mut self, saved: SavedFloods, rules: &Rules) {
        if rules.has_baselines() {
            let epoch = saved.feeds.get_last_epoch().unwrap_or_default();
            self.ipv4.restore_state(saved.ipv4, epoch, rules);
            self.ipv6.restore_state(saved.ipv6, epoch, rules);
            self.feeds = saved.feeds;
            self.feeds.restore_pauses();
            self.record_loss();
        }
    }
}
