//! A group that holds back some of its calls with other parties, and otherwise looks healthy.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use super::{Machine, World};

#[derive(Clone, Copy, Debug)]
pub struct Withholding {
    /// Selects the procedures, and the direction in which each is affected.
    seed: u64,
    percentage: u64,
    /// Whether each other party has its own selection.
    is_selective: bool,
    delay: Duration,
}

impl Withholding {
    /// The delay is often just inside one of the product's timeouts.
    pub fn draw_selection(world: &World) -> Self {
        Self {
            seed: world.draw_number(0..=u64::MAX),
            percentage: world.draw_item(&[10, 25, 50]),
            is_selective: world.draw_bool(0.5),
            delay: Duration::from_millis(
                world.draw_item(&[150, 450, 1_800, 3_800, 60_000, 60_000]),
            ),
        }
    }
}

/// Returns how long a call of `method` is held back, if it is.
pub(super) fn find_delay(client: &Machine, server: &Machine, method: &str) -> Option<Duration> {
    let parties = [&client.identity.party, &server.identity.party];
    let mut machines = [client, server].into_iter().enumerate();
    let (direction, withholding) =
        machines.find_map(|(index, it)| Some((index, it.conditions.borrow().withholding?)))?;
    let key = (withholding.seed, method, direction, withholding.is_selective.then_some(parties));
    let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(key);
    (parties[0] != parties[1] && hash % 100 < withholding.percentage).then_some(withholding.delay)
}
