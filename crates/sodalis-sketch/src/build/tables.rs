//! Solves a shard's retrieval tables.

use super::rank::Rank;
use crate::layout::{FamilyLayout, Plane, RowField};
use crate::ribbon::{Solver, get_fingerprint};
use crate::{Attributes, Prefix};

/// The size of the votes for the 256 children of an IPv6 prefix.
const MAX_CHILDREN_SIZE: usize = 32;

/// The fields of one row or slot, concatenated.
type RowWords = [u128; 3];

pub(super) struct Row {
    pub prefix: Prefix,
    pub key: u64,
    pub children: [u8; MAX_CHILDREN_SIZE],
    pub attributes: Attributes,
    pub rank: Rank,
}

impl Row {
    fn encode_words(&self, table: &[(RowField, Plane)]) -> RowWords {
        let mut words = RowWords::default();
        let mut bytes = bytemuck::bytes_of_mut(&mut words);
        for (field, plane) in table {
            let value = bytes.split_off_mut(..plane.slot_bits / 8).expect("a row fits in RowWords");
            match field {
                RowField::Children => value.copy_from_slice(&self.children[..value.len()]),
                RowField::Attributes => {
                    value.copy_from_slice(&self.attributes.to_bits().to_le_bytes());
                }
                RowField::FingerprintError => value[0] = get_fingerprint(self.key),
                RowField::Presence => unreachable!("presence has its own table"),
            }
        }
        words
    }
}

/// Solves for 16 bytes of every slot at a time. The keys of `rows` must be linearly independent.
pub(super) fn write_row_table(table: &[(RowField, Plane)], rows: &[&Row], shard: &mut [u8]) {
    if rows.is_empty() {
        return;
    }
    let slot_count = table[0].1.slot_count;
    let slot_bits: usize = table.iter().map(|(_, plane)| plane.slot_bits).sum();
    let values: Vec<RowWords> = rows.iter().map(|row| row.encode_words(table)).collect();
    let mut slots = vec![RowWords::default(); slot_count];
    for word_index in 0..slot_bits.div_ceil(128) {
        let mut solver = Solver::new(slot_count);
        for (row, value) in rows.iter().zip(&values) {
            let is_inserted = solver.insert_equation(row.key, value[word_index]);
            assert!(is_inserted, "the keys of rows are linearly dependent");
        }
        slots.iter_mut().zip(solver.solve_words()).for_each(|(slot, word)| slot[word_index] = word);
    }
    let mut offset = 0;
    for (_, plane) in table {
        let size = plane.slot_bits / 8;
        for (value, slot) in shard[plane.get_range()].chunks_exact_mut(size).zip(&slots) {
            value.copy_from_slice(&bytemuck::bytes_of(slot)[offset..][..size]);
        }
        offset += size;
    }
}

/// Stores 0 for `absent_keys` and 1 for the sources among `rows`. Returns the number of rows that
/// could not be marked.
pub(super) fn write_presence_table(
    layout: &FamilyLayout,
    mut absent_keys: Vec<u64>,
    rows: &[Row],
    shard: &mut [u8],
) -> usize {
    let table = &mut shard[layout.presence.get_range()];
    if absent_keys.is_empty() {
        table.fill(u8::MAX);
        return 0;
    }
    // Equations with value 0 cannot contradict each other. With those first, a failed insertion
    // can hide a row, but never makes an absent row read as present.
    // The solution does not depend on their order, and neighbouring slots stay in the cache.
    radsort::sort_by_key(&mut absent_keys, |key| (key >> 60) as u8);
    let mut solver = Solver::from_zero_keys(layout.presence.slot_count, &absent_keys);
    let sources = rows.iter().filter(|row| row.prefix.level.is_source());
    let failure_count = sources.filter(|row| !solver.insert_equation(row.key, true)).count();
    solver.solve_bits(table);
    failure_count
}
