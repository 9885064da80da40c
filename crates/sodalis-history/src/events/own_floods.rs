//! Derives the events about floods of the member itself. They come from its own detector, so they
//! depend on no result.

use std::collections::BTreeSet;

use ipnet::IpNet;
use jiff::Timestamp;
use sodalis_protocol::Epoch;
use sodalis_sketch::Vector;

use super::{Change, OwnFlood, Tracker};

/// The member's floods after the close of `epoch`.
#[derive(Clone, Debug, Default)]
pub struct OwnFloodUpdate {
    pub epoch: Epoch,
    pub ongoing: Vec<OwnFlood>,
    /// Those that have ended since the previous update, in order, each with whether its records have stopped.
    pub ended: Vec<(OwnFlood, bool)>,
    /// Whether an announced flood that `ongoing` lacks has ended. A detector that has just started
    /// may not have seen it yet.
    pub is_complete: bool,
    /// The most epochs that one export of an announced flood has covered.
    pub export_epoch_count: Option<u64>,
}

impl Tracker {
    pub fn list_own_floods(&self) -> (Vec<OwnFlood>, Option<u64>) {
        let floods = self.own_floods.values().map(|&(_, flood)| flood);
        (floods.collect(), self.progress.export_epoch_count)
    }

    /// Appends the events that turn the announced floods into those of `update`.
    pub fn record_own_floods(&mut self, update: &OwnFloodUpdate, now: Timestamp) {
        self.check_committed_id(now);
        self.progress.export_epoch_count = update.export_epoch_count;
        for &(flood, flows_stopped) in &update.ended {
            self.update_own_flood(flood, update.epoch, now);
            self.end_own_flood(flood.get_key(), flows_stopped, update.epoch, now);
        }
        if update.is_complete {
            let ongoing_keys = BTreeSet::from_iter(update.ongoing.iter().map(OwnFlood::get_key));
            let keys = self.own_floods.keys().filter(|key| !ongoing_keys.contains(key));
            for key in Vec::from_iter(keys.copied()) {
                // No process has seen its end.
                self.end_own_flood(key, true, update.epoch, now);
            }
        }
        for &flood in &update.ongoing {
            self.update_own_flood(flood, update.epoch, now);
        }
    }

    /// Announces a new `flood`. Of a known one, keeps the period and the peaks that an earlier process has seen.
    fn update_own_flood(&mut self, flood: OwnFlood, epoch: Epoch, now: Timestamp) {
        if let Some((_, stored)) = self.own_floods.get_mut(&flood.get_key()) {
            let merged = flood.merge_earlier(stored);
            self.unstored.has_changed_own_floods |= std::mem::replace(stored, merged) != merged;
        } else {
            let id = self.add_event(epoch, now, Change::OwnFloodStarted(flood));
            self.own_floods.insert(flood.get_key(), (id, flood));
            self.unstored.has_changed_own_floods = true;
        }
    }

    fn end_own_flood(
        &mut self,
        key: (IpNet, Vector),
        flows_stopped: bool,
        epoch: Epoch,
        now: Timestamp,
    ) {
        if let Some((_, flood)) = self.own_floods.remove(&key) {
            self.add_event(epoch, now, Change::OwnFloodEnded { flood, flows_stopped });
            self.unstored.has_changed_own_floods = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_update(second: i64, packets_per_second: u64) -> OwnFloodUpdate {
        let time = Timestamp::from_second(second).unwrap();
        let flood = OwnFlood {
            destination: "198.18.0.0/24".parse().unwrap(),
            vector: Vector::Ntp,
            first_seen: time,
            last_seen: time,
            packets_per_second,
            bits_per_second: 1000 * packets_per_second,
            peak_packets_per_second: packets_per_second,
            peak_bits_per_second: 1000 * packets_per_second,
            spoofed: false,
            shared: None,
        };
        OwnFloodUpdate { ongoing: vec![flood], ..OwnFloodUpdate::default() }
    }

    /// Each update is that of a new process, which knows nothing of the earlier ones.
    #[test]
    fn end_of_a_flood_has_the_period_and_peak_of_all_processes() {
        let (directory, now) =
            (tempfile::TempDir::new().unwrap(), Timestamp::from_second(100).unwrap());
        let open_store = || {
            let disk = sodalis_host::SystemDisk::open_directory(directory.path()).unwrap();
            crate::Store::new(
                std::sync::Arc::new(disk),
                Default::default(),
                std::time::Duration::from_secs(86_400),
            )
        };
        let end = OwnFloodUpdate { is_complete: true, ..OwnFloodUpdate::default() };
        let start_id = open_store().record_own_floods(&create_update(10, 1), now).unwrap();
        for update in [create_update(20, 9), create_update(30, 5), end] {
            open_store().record_own_floods(&update, now).unwrap();
        }
        let lines = open_store().events.read_batch(start_id).unwrap().lines;
        let event: crate::Event = serde_json::from_str(&lines).unwrap();
        let Change::OwnFloodEnded { flood, .. } = event.change else { panic!("event={event:?}") };
        assert_eq!([flood.first_seen, flood.last_seen].map(|it| it.as_second()), [10, 30]);
        assert_eq!([flood.peak_packets_per_second, flood.peak_bits_per_second], [9, 9000]);
    }
}
