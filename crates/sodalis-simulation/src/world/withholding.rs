//! A group that holds back some of its calls with other parties, and otherwise looks healthy.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use sodalis_protocol::Party;

#[derive(Clone, Copy, Debug)]
pub struct Withholding {
    /// Selects the procedures, and the direction in which each is affected.
    pub seed: u64,
    pub percentage: u64,
    /// Whether each other party has its own selection.
    pub is_selective: bool,
    pub delay: Duration,
}

impl Withholding {
    /// The delay is often just inside one of the product's timeouts.
    /// Returns the delay of a call of `method` between `parties`, of which the one at `party_index` withholds.
    pub(super) fn find_delay(
        self,
        parties: [&Party; 2],
        party_index: usize,
        method: &str,
    ) -> Option<Duration> {
        let key = (self.seed, method, party_index, self.is_selective.then_some(parties));
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(key);
        (parties[0] != parties[1] && hash % 100 < self.percentage).then_some(self.delay)
    }
}
