//! Delays expiries after a suspension, during which newer results may have extended the entries.

/// The time is checked every second, so a larger advance is a suspension or a step of the clock.
const MAX_ADVANCE_MILLIS: u64 = 3000;
/// How long the results of a suspension may take to arrive.
const CATCH_UP_MILLIS: u64 = 5000;

#[derive(Default)]
pub(super) struct Resumption {
    previous_millis: Option<u64>,
    resumed_millis: Option<u64>,
}

impl Resumption {
    /// Takes the present time, and returns whether expiries wait. `is_behind` is whether the list
    /// lacks results that should have arrived.
    pub fn observe_time(&mut self, now_millis: u64, is_behind: bool) -> bool {
        let previous_millis = self.previous_millis.replace(now_millis).unwrap_or(now_millis);
        if !is_behind {
            self.resumed_millis = None;
        } else if now_millis.saturating_sub(previous_millis) > MAX_ADVANCE_MILLIS
            && !self.is_recent(previous_millis)
        {
            self.resumed_millis = Some(now_millis);
        }
        self.is_recent(now_millis)
    }

    fn is_recent(&self, millis: u64) -> bool {
        self.resumed_millis
            .is_some_and(|resumed| (resumed..resumed + CATCH_UP_MILLIS).contains(&millis))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_suspension_right_after_a_catch_up_has_its_own_delay() {
        let mut resumption = Resumption::default();
        for (second, is_behind) in [(100, false), (170, true), (171, false), (240, true)] {
            assert_eq!(resumption.observe_time(second * 1000, is_behind), is_behind);
        }
    }

    #[test]
    fn delay_follows_a_suspension_and_ends_even_if_every_check_is_late() {
        let mut resumption = Resumption::default();
        let seconds = [100, 101, 170, 174, 175, 176, 186, 196];
        assert_eq!(
            seconds.map(|second| resumption.observe_time(second * 1000, true)),
            [false, false, true, true, false, false, true, false]
        );
    }
}
