//! Sparing the unchanged part of a member's address space the warm-up of a change.
//!
//! Each address space gives an exporter another feed. A destination that an earlier space had too keeps
//! the age of that space's feed, so that no flood of it is learned as ordinary.

use std::collections::VecDeque;

use ipnet::IpNet;

use super::feeds::{FeedRecorder, FeedRun, Feeds};
use crate::address::{AddressFamily, RangeSet};
use crate::count::counter::FamilyObservation;
use crate::settings::MemberSettings;

/// The current address space, and those before it.
pub const MAX_SPACE_COUNT: usize = 5;

struct Space<F: AddressFamily> {
    /// Its part of each feed's ID.
    hash: u64,
    all: RangeSet<F::Address>,
    unused: RangeSet<F::Address>,
}

impl<F: AddressFamily> Space<F> {
    fn new(address_space: &[IpNet], unused_space: &[IpNet]) -> Self {
        let hash = FeedRecorder::new(address_space, unused_space).get_feed_id();
        let create_set =
            |prefixes: &[IpNet]| RangeSet::from_prefixes::<F>(prefixes.iter().copied(), |it| it);
        let all = create_set(&[address_space, unused_space].concat());
        Self { hash, all, unused: create_set(unused_space) }
    }
}

/// The member's latest address spaces in one family, newest first.
#[derive(Default)]
pub struct SpaceHistory<F: AddressFamily>(VecDeque<Space<F>>);

impl<F: AddressFamily> SpaceHistory<F> {
    pub fn set_space(
        &mut self,
        MemberSettings { address_space, unused_space, .. }: &MemberSettings,
    ) {
        let space = Space::new(address_space, unused_space);
        if self.0.front().is_none_or(|it| it.hash != space.hash) {
            self.0.truncate(MAX_SPACE_COUNT - 1);
            self.0.push_front(space);
        }
    }

    pub fn add_earlier_space(&mut self, address_space: &[IpNet], unused_space: &[IpNet]) {
        let space = Space::new(address_space, unused_space);
        if self.0.len() < MAX_SPACE_COUNT && self.0.iter().all(|it| it.hash != space.hash) {
            self.0.push_back(space);
        }
    }

    /// Splits the `observations` of `run`, and returns each part with the epochs since the end of its warm-up.
    /// That is `own_count` for the destinations that no earlier feed has covered.
    pub fn split_observations<'a>(
        &self,
        observations: &'a [FamilyObservation<F>],
        (run, own_count): (&FeedRun, u32),
        feeds: &Feeds,
    ) -> Vec<(&'a [FamilyObservation<F>], u32)> {
        let earlier_spaces = Vec::from_iter(self.0.iter().skip(1).filter_map(|space| {
            let count = feeds.find_warm_epoch_count(run.feed ^ self.0[0].hash ^ space.hash)?;
            (count > own_count).then_some((space, count))
        }));
        if earlier_spaces.is_empty() {
            return vec![(observations, own_count)];
        }
        let get_count = |observation: &FamilyObservation<F>| {
            let is_unchanged = |(space, _): &&(&Space<F>, u32)| {
                space.all.contains_value(observation.destination)
                    && space.unused.contains_value(observation.destination)
                        == observation.has_unused_destination()
            };
            earlier_spaces.iter().filter(is_unchanged).map(|it| it.1).max().unwrap_or(own_count)
        };
        let parts = observations.chunk_by(|a, b| get_count(a) == get_count(b));
        parts.map(|part| (part, get_count(&part[0]))).collect()
    }
}
