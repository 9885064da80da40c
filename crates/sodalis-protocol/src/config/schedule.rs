//! The times of a consortium's epochs.

use super::timing::ClockKind;
use crate::{Configuration, Consortium, Epoch, LedgerTime};

impl Consortium {
    /// Returns the position of a ledger that ends before `next_epoch`, unless the clock is logical.
    pub fn find_ledger_time(&self, next_epoch: Epoch) -> Option<LedgerTime> {
        let timing = self.get_configuration(next_epoch).timing;
        let has_entry = next_epoch > self.get_genesis().next_epoch;
        (timing.clock == ClockKind::System).then(|| LedgerTime {
            final_millis: if has_entry { timing.get_start_millis(next_epoch) } else { 0 },
            next_close_millis: timing.get_close_millis(next_epoch),
            max_step_millis: timing.vote_deadline_ms,
            has_spare: self.get_configuration(next_epoch).groups.d.is_some(),
        })
    }
}

impl Consortium {
    /// Returns whether the votes of `epoch` depend on records that the rules of an earlier version
    /// discarded. Every member then has a [`LossCause::WindowGap`].
    pub fn has_rule_gap(&self, epoch: Epoch) -> bool {
        let configuration = self.get_configuration(epoch);
        let has_change = |first_epoch, is_change: fn(&Configuration, &Configuration) -> bool| {
            let mut version = configuration.version;
            (first_epoch..epoch.0).rev().map(|it| self.get_configuration(Epoch(it))).any(
                |earlier| {
                    std::mem::replace(&mut version, earlier.version) != earlier.version
                        && is_change(configuration, earlier)
                },
            )
        };
        // A vote is held for one flood window, and rests on the samples of another.
        let window_epochs = u64::from(configuration.detection.flood_window_seconds)
            .div_ceil(configuration.timing.epoch_seconds);
        has_change(
            configuration.get_first_input_epoch(epoch).0,
            Configuration::needs_discarded_records,
        ) || has_change(epoch.0.saturating_sub(2 * window_epochs), |new, old| {
            new.detection.flood_window_seconds > old.detection.flood_window_seconds
        })
    }
}
