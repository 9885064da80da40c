//! Decides what leaves in each slot of one epoch. It has no I/O and no clock.
//!
//! The slot at which a gateway fell behind would measure its load. So from that slot on it sends
//! filler, which has no header, and then a whole new submission in the late slot, or nothing.

use std::time::Duration;

use crate::UploadSchedule;

#[derive(Debug, PartialEq)]
pub enum UploadAction<P> {
    /// The parts whose slots have the same time. Only these may share a call, however late the timer is.
    Send(Vec<P>),
    /// Ends the upload without a header. Parts that are added from now on must come from a new
    /// build, with new shares and table seeds.
    Rebuild,
    /// Nothing more is sent for this epoch.
    Abstain,
}

#[derive(Clone, Copy)]
enum Phase {
    Streaming { slot_index: usize, is_behind: bool },
    AwaitingLateSlot,
    Finished,
}

/// `P` is what one slot sends: a shard, and in the last slot also the header.
pub struct ScheduledUpload<P> {
    schedule: UploadSchedule,
    phase: Phase,
    /// Indexed by slot.
    parts: Vec<Option<P>>,
    filler: Vec<Option<P>>,
    /// Of the first build. The time to free them would show how far it got.
    unused_parts: Vec<P>,
}

impl<P> ScheduledUpload<P> {
    pub fn new(schedule: UploadSchedule, filler: Vec<P>) -> Self {
        assert_eq!(filler.len(), schedule.slots.len(), "expected one filler for each slot");
        Self {
            schedule,
            unused_parts: Vec::new(),
            phase: Phase::Streaming { slot_index: 0, is_behind: false },
            parts: filler.iter().map(|_| None).collect(),
            filler: filler.into_iter().map(Some).collect(),
        }
    }

    /// Never causes an action, because the time at which a part is ready depends on the traffic.
    pub fn add_part(&mut self, slot_index: usize, part: P) {
        self.parts[slot_index] = Some(part);
    }

    /// Returns the time after the close of the next slot, or `None` once the upload is finished.
    pub fn get_timeout(&self) -> Option<Duration> {
        match self.phase {
            Phase::Streaming { slot_index, .. } => Some(self.schedule.slots[slot_index]),
            Phase::AwaitingLateSlot => self.schedule.late_slot,
            Phase::Finished => None,
        }
    }

    /// Returns the actions of all slots up to `elapsed` after the close.
    pub fn handle_timeout(&mut self, elapsed: Duration) -> Vec<UploadAction<P>> {
        let mut actions = Vec::new();
        while self.get_timeout().is_some_and(|timeout| timeout <= elapsed) {
            self.phase = match self.phase {
                Phase::Streaming { slot_index, is_behind } => {
                    self.fill_slot(slot_index, is_behind, &mut actions)
                }
                Phase::AwaitingLateSlot | Phase::Finished => self.fill_late_slot(&mut actions),
            };
        }
        actions
    }

    fn fill_slot(
        &mut self,
        slot_index: usize,
        was_behind: bool,
        actions: &mut Vec<UploadAction<P>>,
    ) -> Phase {
        let slots = &self.schedule.slots;
        let end_index = slots.partition_point(|&slot| slot <= slots[slot_index]);
        let mut is_behind = was_behind;
        let take_part = |index: usize| {
            is_behind |= self.parts[index].is_none();
            if is_behind { self.filler[index].take() } else { self.parts[index].take() }
        };
        actions.push(UploadAction::Send((slot_index..end_index).filter_map(take_part).collect()));
        if end_index < self.parts.len() {
            Phase::Streaming { slot_index: end_index, is_behind }
        } else if !is_behind {
            Phase::Finished
        } else if self.schedule.late_slot.is_some() {
            self.unused_parts = self.parts.iter_mut().filter_map(Option::take).collect();
            actions.push(UploadAction::Rebuild);
            Phase::AwaitingLateSlot
        } else {
            actions.push(UploadAction::Abstain);
            Phase::Finished
        }
    }

    fn fill_late_slot(&mut self, actions: &mut Vec<UploadAction<P>>) -> Phase {
        match self.parts.iter_mut().map(Option::take).collect::<Option<Vec<_>>>() {
            Some(parts) => actions.push(UploadAction::Send(parts)),
            None => actions.push(UploadAction::Abstain),
        }
        Phase::Finished
    }
}

#[cfg(test)]
mod tests {
    use super::UploadAction::{Abstain, Rebuild, Send};
    use super::*;

    const FILLER: &str = "filler";
    const NEVER: u64 = u64::MAX;

    /// Returns each action with its time, if the parts of the first and the second build are ready
    /// at `ready_millis`.
    fn list_actions(
        ready_millis: [[u64; 3]; 2],
        late_slot_millis: Option<u64>,
    ) -> Vec<(u64, UploadAction<&'static str>)> {
        let slots = [100, 150, 250].map(Duration::from_millis).to_vec();
        let late_slot = late_slot_millis.map(Duration::from_millis);
        let mut upload = ScheduledUpload::new(UploadSchedule { slots, late_slot }, vec![FILLER; 3]);
        let mut actions = Vec::new();
        for millis in 0..3000 {
            let build_index = actions.iter().filter(|(_, action)| *action == Rebuild).count();
            for slot_index in (0..3).filter(|&index| ready_millis[build_index][index] == millis) {
                upload.add_part(slot_index, ["first", "second"][build_index]);
            }
            let due_actions = upload.handle_timeout(Duration::from_millis(millis));
            actions.extend(due_actions.into_iter().map(|action| (millis, action)));
        }
        assert_eq!(upload.get_timeout(), None);
        actions
    }

    #[test]
    fn parts_leave_in_their_slots_whenever_they_were_ready() {
        for ready_millis in [[0, 0, 0], [100, 150, 250], [90, 20, 200]] {
            let expected = [100, 150, 250].map(|millis| (millis, Send(vec!["first"])));
            assert_eq!(list_actions([ready_millis, [NEVER; 3]], Some(1600)), expected);
        }
    }

    #[test]
    fn missed_slot_leads_to_filler_and_then_to_a_whole_new_submission() {
        for (ready_millis, streamed) in [
            ([101, 0, 0], [FILLER; 3]),
            ([0, 151, 152], ["first", FILLER, FILLER]),
            ([0, 0, NEVER], ["first", "first", FILLER]),
        ] {
            let mut expected: Vec<_> =
                [100, 150, 250].into_iter().zip(streamed.map(|part| Send(vec![part]))).collect();
            expected.push((250, Rebuild));
            expected.push((1600, Send(vec!["second"; 3])));
            assert_eq!(list_actions([ready_millis, [260, 270, 1600]], Some(1600)), expected);
        }
    }

    #[test]
    fn part_of_the_first_build_does_not_complete_the_second() {
        let actions = list_actions([[101, 0, 0], [260, 270, 1601]], Some(1600));
        assert_eq!(actions[3..], [(250, Rebuild), (1600, Abstain)]);
    }

    #[test]
    fn schedule_without_a_late_slot_abstains_after_the_last_slot() {
        let actions = list_actions([[101, 0, 0], [260; 3]], None);
        assert_eq!(actions[2..], [(250, Send(vec![FILLER])), (250, Abstain)]);
    }
}
