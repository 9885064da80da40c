//! Keeping the alert of a flood whose senders get no vote.
//!
//! Such senders learn their new rates as usual ones within minutes, and would then explain their own flood. So its
//! alert ends only when the traffic falls, or the baseline has followed it.

use foldhash::HashMap;
use sodalis_protocol::Epoch;

use super::buckets::Volume;
use super::destinations::Surge;
use super::traffic_key::TrafficKey;
use crate::settings::Rules;

/// All volumes are in thresholds.
struct RunningFlood {
    /// The most that its new senders have sent, and the noisy excess over the baseline at that time.
    unexplained: f32,
    excess: f32,
    last_epoch: Epoch,
}

#[derive(Default)]
pub struct RunningFloods(HashMap<TrafficKey, RunningFlood>);

impl RunningFloods {
    /// Returns whether the `surge` of `key` has fallen by less than half of a running flood. One starts if `datagrams`,
    /// which new heavy senders of unknown applications or tunnels add, reach the threshold.
    pub fn update_flood(
        &mut self,
        (key, epoch): (TrafficKey, Epoch),
        surge: &Surge,
        datagrams: Volume,
    ) -> bool {
        let is_new_flood = datagrams.get_fraction_of(surge.threshold) >= 1.0;
        let [excess, unexplained] = [surge.excess, datagrams]
            .map(|it| it.get_fraction_of(surge.threshold) * surge.noise_factor);
        // Without the threshold's noise, the end of a prober's flood would show any change of the ordinary rate.
        let excess = excess - (surge.noise_factor - 1.0);
        let unexplained = unexplained.min(excess);
        let running = self.0.get_mut(&key).filter(|it| excess >= it.excess - it.unexplained / 2.0);
        match running {
            Some(flood) if !is_new_flood || unexplained <= flood.unexplained => {
                flood.last_epoch = epoch
            }
            _ if is_new_flood => {
                _ = self.0.insert(key, RunningFlood { unexplained, excess, last_epoch: epoch })
            }
            _ => return false,
        }
        true
    }

    /// Forgets the floods whose alert has ended. An export in every flood window may be an epoch late.
    pub fn remove_expired(&mut self, epoch: Epoch, rules: &Rules) {
        self.0.retain(|_, it| {
            epoch.0.wrapping_sub(it.last_epoch.0) <= u64::from(rules.flood_window_epochs) + 1
        });
    }
}
