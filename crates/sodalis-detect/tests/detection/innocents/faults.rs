//! The faults and routine events of the seeded property tests.

use rand::Rng;
use sodalis_detect::Counter;

use crate::traffic::*;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    None,
    /// The gateway restores its window this many epochs later.
    Restart(u64),
    /// `address_space` gets another prefix.
    Reload,
    /// No record arrives for this many epochs.
    Outage(u64),
}

impl Fault {
    pub fn draw_fault(rng: &mut SeededRng) -> Self {
        let epoch_count = [0, 1, 3, 30][rng.random_range(0..4)];
        [Self::None, Self::Restart(epoch_count), Self::Reload, Self::Outage(epoch_count)]
            [rng.random_range(0..4)]
    }

    /// `member` is from [`Member::with_memory_limit`] with `family_limit_mib`.
    pub fn apply_fault(self, member: &mut Member, family_limit_mib: u32) {
        match self {
            Self::None => {}
            Self::Restart(epoch_count) => {
                let saved = postcard::to_stdvec(&member.detector.save_window()).unwrap();
                *member = Member {
                    epoch: member.epoch + epoch_count,
                    ..Member::with_memory_limit(family_limit_mib)
                };
                member.detector.restore_window(postcard::from_bytes(&saved).unwrap()).unwrap();
            }
            Self::Reload => {
                let mut settings = create_settings();
                settings.detection.memory_limit_mib = 2 * family_limit_mib;
                settings.address_space.push(parse_prefix("78.0.0.0/22"));
                member.detector.update_settings(&Default::default(), &settings);
                member.counter = Counter::new(&settings.address_space, &settings.unused_space);
            }
            Self::Outage(epoch_count) => (0..epoch_count).for_each(|_| _ = member.run_epoch([])),
        }
    }
}
