//! Which epochs a collector has counted, and which of their records it has lost.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use sodalis_protocol::{Epoch, LossCause};

/// The losses farthest from the newest are forgotten first. This many cover more epochs than can await their close.
pub(crate) const MAX_LOSS_COUNT: usize = 64;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The epoch during which the last listener started to count.
    pub start_epoch: Epoch,
    /// All counts of earlier epochs have been handed over.
    pub watermark: Epoch,
    losses: BTreeSet<(Epoch, LossCause)>,
}

impl Progress {
    pub fn record_loss(&mut self, epoch: Epoch, cause: LossCause) {
        self.losses.insert((epoch, cause));
        if self.losses.len() > MAX_LOSS_COUNT {
            // After a step of the clock, the highest epochs need not be the recent ones.
            let ends = [self.losses.first(), self.losses.last()].into_iter().flatten();
            let farthest = ends.copied().max_by_key(|loss| loss.0.0.abs_diff(epoch.0));
            self.losses.retain(|loss| Some(*loss) != farthest);
        }
    }

    /// Returns why the counts of `epoch`, which is before `watermark`, are incomplete.
    pub fn list_losses(&self, epoch: Epoch) -> impl Iterator<Item = LossCause> {
        let losses = self.losses.iter().filter(move |loss| loss.0 == epoch).map(|loss| loss.1);
        losses.chain((epoch <= self.start_epoch).then_some(LossCause::CollectorStarted))
    }
}

/// The epoch that each listener of one collector is counting.
#[derive(Default)]
pub struct ListenerWatermarks(BTreeMap<SocketAddr, Epoch>);

impl ListenerWatermarks {
    pub fn has_listener(&self, address: &SocketAddr) -> bool {
        self.0.contains_key(address)
    }

    pub fn advance_listener(&mut self, address: SocketAddr, epoch: Epoch, progress: &mut Progress) {
        progress.start_epoch = match self.0.insert(address, epoch) {
            None => progress.start_epoch.max(epoch),
            // The clock has stepped back, so the later epochs are yet to be counted.
            Some(previous) if epoch < previous => {
                progress.losses.retain(|loss| loss.0 <= epoch + 1);
                progress.start_epoch.min(epoch)
            }
            Some(_) => progress.start_epoch,
        };
        progress.watermark = self.0.values().fold(epoch, |first, &other| first.min(other));
    }
}
