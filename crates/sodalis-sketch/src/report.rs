//! What one member reports in one epoch.

use std::fmt;

use crate::{ActivityVotes, Attributes, Level, Prefix};

/// Votes are stored in chunks of this length, so that neither growing a report nor joining two
/// copies them.
const CHUNK_VOTE_COUNT: usize = 2048;

/// One member's vote for one prefix.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Vote {
    /// See [`Prefix::index`].
    pub index: u64,
    /// The priority when a capacity is exceeded, highest first. It never enters the sketch.
    pub weight: u32,
    /// Empty unless the prefix is a source or a host.
    pub attributes: Attributes,
}

/// Consecutive votes of one level, by field. Building a sketch reads only `high_words` of most.
#[derive(Clone)]
pub(crate) struct Chunk {
    level: Level,
    /// The first 32 bits of each prefix.
    pub high_words: Vec<u32>,
    /// The next 32 bits. Empty unless the level is longer than 32 bits.
    low_words: Vec<u32>,
    pub weights: Vec<u32>,
    /// Empty unless the level is that of sources or of hosts.
    attributes: Vec<Attributes>,
}

#[inline]
fn has_attributes(level: Level) -> bool {
    level.is_source() || level.is_host()
}

impl Chunk {
    fn with_capacity(level: Level, capacity: usize) -> Self {
        Self {
            level,
            high_words: Vec::with_capacity(capacity),
            low_words: Vec::with_capacity(if level.get_length() > 32 { capacity } else { 0 }),
            weights: Vec::with_capacity(capacity),
            attributes: Vec::with_capacity(if has_attributes(level) { capacity } else { 0 }),
        }
    }

    #[inline(always)]
    pub fn get_index(&self, position: usize) -> u64 {
        let low_word = self.low_words.get(position).copied().unwrap_or_default();
        let bits = u64::from(self.high_words[position]) << 32 | u64::from(low_word);
        bits >> (64 - self.level.get_length())
    }

    #[inline(always)]
    pub fn get_vote(&self, position: usize) -> Vote {
        Vote {
            index: self.get_index(position),
            weight: self.weights[position],
            attributes: self.attributes.get(position).copied().unwrap_or_default(),
        }
    }
}

/// One member's votes for one epoch. The default has no votes.
#[derive(Clone, Default)]
pub struct Report {
    chunks: [Vec<Chunk>; Level::ALL.len()],
    pub activity: ActivityVotes,
}

impl Report {
    /// Votes for `prefix` alone. Votes can be added in any order, and a repeated prefix counts
    /// once, with the highest weight and all attributes. `weight` saturates at `u32::MAX`.
    ///
    /// The `attributes` of a host are its own kinds and vectors, from which its roles follow.
    ///
    /// A vote has an effect only if the report also votes for every ancestor of `prefix`.
    #[inline]
    pub fn add_vote(&mut self, prefix: Prefix, weight: u64, attributes: Attributes) {
        let chunks = &mut self.chunks[prefix.level as usize];
        let chunk = match chunks.last_mut() {
            Some(chunk) if chunk.weights.len() < CHUNK_VOTE_COUNT => chunk,
            Some(_) => chunks.push_mut(Chunk::with_capacity(prefix.level, CHUNK_VOTE_COUNT)),
            None => chunks.push_mut(Chunk::with_capacity(prefix.level, 0)),
        };
        let bits = prefix.index << (64 - prefix.level.get_length());
        chunk.high_words.push((bits >> 32) as u32);
        if prefix.level.get_length() > 32 {
            chunk.low_words.push(bits as u32);
        }
        chunk.weights.push(weight.try_into().unwrap_or(u32::MAX));
        if has_attributes(prefix.level) {
            chunk.attributes.push(attributes);
        }
    }

    /// Adds the prefix votes of `other`, and ignores its activity.
    pub fn append_votes(&mut self, other: Self) {
        for (chunks, other_chunks) in self.chunks.iter_mut().zip(other.chunks) {
            chunks.extend(other_chunks);
        }
    }

    /// Votes for the prefix that contains `address` at every level.
    pub fn add_host(&mut self, address: std::net::IpAddr, weight: u64, attributes: Attributes) {
        for prefix in Prefix::list_containing(address) {
            self.add_vote(prefix, weight, attributes);
        }
    }

    /// Returns the votes of `level`, in the order that they were added.
    pub fn get_votes(&self, level: Level) -> impl Iterator<Item = Vote> {
        let chunks = self.get_chunks(level).iter();
        chunks.flat_map(|chunk| (0..chunk.weights.len()).map(|position| chunk.get_vote(position)))
    }

    /// Returns the number of votes of `level`, repeated ones included.
    pub fn count_votes(&self, level: Level) -> usize {
        self.get_chunks(level).iter().map(|chunk| chunk.weights.len()).sum()
    }

    pub(crate) fn list_levels_mut(&mut self) -> impl Iterator<Item = (Level, &mut [Chunk])> {
        Level::ALL.into_iter().zip(self.chunks.iter_mut().map(Vec::as_mut_slice))
    }

    pub(crate) fn get_chunks(&self, level: Level) -> &[Chunk] {
        &self.chunks[level as usize]
    }
}

impl PartialEq for Report {
    fn eq(&self, other: &Self) -> bool {
        self.activity == other.activity
            && Level::ALL.iter().all(|&level| self.get_votes(level).eq(other.get_votes(level)))
    }
}

impl fmt::Debug for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Report(<redacted>)")
    }
}
