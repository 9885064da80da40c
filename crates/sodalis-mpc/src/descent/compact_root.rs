//! The root of a layout in which a member uploads a mask and a table of words, and no bitmap.
//!
//! A member's vote for a cell is the cell's bit in its word, ANDed with the mask's bit for that word.
//! So any bytes are at most one vote a cell, and the density check of the mask limits a sweep. The
//! mask is never opened.

use std::collections::BTreeMap;

use sodalis_sketch::{FamilyLayout, Lookup};

use super::arrivals::InputId;
use super::frontier::{Frontier, Node, select_bits};
use super::method::is_compact_root_linear;
use super::releases::Releases;
use super::root::OpenedRoot;
use super::{Descent, Member};
use crate::linear::{MaskedRows, ROW_LENGTH};
use crate::{Backend, MpcError, SecretBits};

const CELLS_PER_WORD: usize = 64;

/// The masks and the words of the members so far. They are read as the shards arrive.
pub(super) struct CompactRoots {
    lookup: Lookup,
    /// The words of a root, without the zeros that pad them to whole rows.
    word_count: usize,
    members: BTreeMap<InputId, (SecretBits, SecretBits)>,
}

impl CompactRoots {
    /// Returns `None` if the root of `layout` is a bitmap.
    pub fn new(layout: &FamilyLayout) -> Option<Self> {
        let (lookup, word_count) = (Lookup::from_compact_root(layout)?, layout.count_root_words());
        Some(Self { lookup, word_count, members: BTreeMap::new() })
    }

    pub fn add_member(&mut self, member: &Member) {
        let (component_count, word_count) =
            (member.readers.len(), self.word_count.next_multiple_of(ROW_LENGTH));
        let mut mask = SecretBits::new_zeroed(component_count, word_count);
        for (reader, words) in member.readers.iter().zip(mask.list_components_mut()) {
            reader.read_bytes(0, bytemuck::cast_slice_mut(words));
        }
        let words = member.read_values(&mut self.lookup, CELLS_PER_WORD * word_count);
        self.members.insert(member.id, (mask, words));
    }
}

impl<B: Backend> Descent<'_, B> {
    /// Returns the released root cells. `roots` must have every member.
    ///
    /// The linear merge first opens which words have a released cell, which follows from the released
    /// cells. Only those words' cells are then evaluated one by one.
    pub(super) async fn open_compact_root(
        &mut self,
        layout: &FamilyLayout,
        mut roots: CompactRoots,
    ) -> Result<OpenedRoot, MpcError> {
        let take_root =
            |member: &Member| roots.members.remove(&member.id).expect("every member was added");
        let (mut masks, mut words): (Vec<_>, Vec<_>) = self.members.iter().map(take_root).unzip();
        let (mut indices, min_reporters) =
            (Vec::from_iter(0..roots.word_count), self.min_reporters);
        if let Some(session) = self.backend.as_session()
            && is_compact_root_linear(masks.len(), min_reporters)
        {
            let row_count = indices.len().next_multiple_of(ROW_LENGTH);
            let rows = MaskedRows {
                masks: &masks,
                rows: &words,
                row_count,
                row_bit_count: CELLS_PER_WORD,
            };
            let checks = session.check_whole_rows(rows, min_reporters).await?;
            indices = Releases::from_checks(session, checks).await?.open_cells(session).await?;
            masks = select_bits(&masks, &indices);
            words = words.into_iter().map(|words| select_words(&words, &indices)).collect();
        }
        if indices.is_empty() || masks.len() < min_reporters {
            return Ok(OpenedRoot::default());
        }
        let nodes = indices.iter().map(|&index| Node { index: index as u64, source: None });
        let parents = Frontier::new(layout.get_root_level(), nodes.collect(), masks);
        let (positions, votes) = self.open_masked_cells(&parents, &words, CELLS_PER_WORD).await?;
        let locate_cell = |position: usize| {
            indices[position / CELLS_PER_WORD] * CELLS_PER_WORD + position % CELLS_PER_WORD
        };
        Ok(OpenedRoot {
            cells: positions.into_iter().map(locate_cell).collect(),
            votes: Some(votes),
        })
    }
}

fn select_words(bits: &SecretBits, indices: &[usize]) -> SecretBits {
    bits.map_components(CELLS_PER_WORD * indices.len(), |words, selected| {
        selected.iter_mut().zip(indices).for_each(|(word, &index)| *word = words[index]);
    })
}
