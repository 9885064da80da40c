//! Corrects the floods that were detected by a wrong wall clock. The detector then starts again, and
//! clearing them would resolve their alert until it has found them once more.

use jiff::SignedDuration;
use sodalis_history::OwnFlood;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;

use super::{FloodTable, OwnFloods};

impl FloodTable {
    /// Moves everything by whole epochs, and nothing into the future.
    pub(super) fn apply_clock_step(&mut self, step_millis: i64, timing: Timing) {
        let epoch_millis = timing.get_epoch_millis() as i64;
        let epoch_count = step_millis.div_euclid(epoch_millis);
        let move_epoch = |epoch: &mut Epoch| epoch.0 = epoch.0.saturating_add_signed(epoch_count);
        let move_flood = |flood: &mut OwnFlood| {
            for time in [&mut flood.first_seen, &mut flood.last_seen] {
                let step = SignedDuration::from_millis(epoch_count * epoch_millis);
                *time = time.checked_add(step).unwrap_or(*time);
            }
            // It was compared with the results of another time.
            flood.shared = None;
        };
        for ongoing in self.ongoing.values_mut() {
            move_flood(&mut ongoing.flood);
            [&mut ongoing.first_epoch, &mut ongoing.listed_epoch, &mut ongoing.last_records.0]
                .into_iter()
                .for_each(move_epoch);
        }
        self.ended.iter_mut().for_each(|(flood, _)| move_flood(flood));
        self.feed_epochs.values_mut().chain([&mut self.closed_epoch]).for_each(move_epoch);
        (self.first_closed_epoch, self.first_record_epoch, self.inheritance_limit) =
            (None, None, None);
    }
}

impl OwnFloods {
    /// Takes the first synchronization's `step_millis` of the clock.
    pub fn apply_clock_step(&self, step_millis: i64, timing: Timing) {
        self.update_table(|table| table.apply_clock_step(step_millis, timing));
    }
}
