//! Solves a shard's retrieval tables.

use super::candidates::Candidate;
use super::rank::Rank;
use super::set_bit;
use super::solver::Solver;
use crate::hash::Hasher;
use crate::layout::{FamilyLayout, Plane, RowField};
use crate::ribbon::get_fingerprint;
use crate::{Attributes, Prefix};

/// The size of the votes for the 256 children of an IPv6 prefix.
const MAX_CHILDREN_SIZE: usize = 32;

pub(super) struct Row {
    pub prefix: Prefix,
    pub key: u64,
    pub children: [u8; MAX_CHILDREN_SIZE],
    pub attributes: Attributes,
    pub rank: Rank,
}

/// Writes the planes of `table`. `solver` has the equations of `rows`.
pub(super) fn write_row_table(
    table: &[(RowField, Plane)],
    solver: &Solver,
    rows: &[&Row],
    shard: &mut [u8],
) {
    if rows.is_empty() {
        return;
    }
    let get_children = |row: &Row| u16::from_le_bytes([row.children[0], row.children[1]]);
    // The lowest 16 bits are left for another field.
    let get_attributes = |row: &Row| row.attributes.to_bits() << 16;
    let write_attributes = |shard: &mut [u8], [word, extension]: [Plane; 2], slots: &[u128]| {
        write_plane(shard, word, slots, |slot| ((slot >> 16) as u64).to_le_bytes());
        write_plane(shard, extension, slots, |slot| [(slot >> 80) as u8]);
    };
    let get_error = |row: &Row| get_fingerprint(row.key);
    // The fields that fit one word are solved together.
    match *table {
        [(RowField::Children, children), (RowField::Attributes, attributes), (_, extension)] => {
            let encode = |row: &&Row| get_attributes(row) | u128::from(get_children(row));
            let slots = solver.solve_words(rows.iter().map(encode).collect());
            write_plane(shard, children, &slots, |slot| (slot as u16).to_le_bytes());
            write_attributes(shard, [attributes, extension], &slots);
        }
        [(RowField::Children, children), (RowField::FingerprintError, errors)] => {
            let encode =
                |row: &&Row| u32::from(get_error(row)) << 16 | u32::from(get_children(row));
            let slots = solver.solve_words(rows.iter().map(encode).collect());
            write_plane(shard, children, &slots, |slot| (slot as u16).to_le_bytes());
            write_plane(shard, errors, &slots, |slot| [(slot >> 16) as u8]);
        }
        [(_, children), (_, attributes), (_, extension), (_, errors)] => {
            let [low_halves, high_halves] = [0, 1].map(|index| {
                let encode = |row: &&Row| u128::from_le_bytes(row.children.as_chunks().0[index]);
                solver.solve_words(rows.iter().map(encode).collect())
            });
            let slots = Vec::from_iter(low_halves.into_iter().zip(high_halves));
            write_plane::<_, MAX_CHILDREN_SIZE>(shard, children, &slots, |(low, high)| {
                bytemuck::cast([low.to_le_bytes(), high.to_le_bytes()])
            });
            let encode = |row: &&Row| get_attributes(row) | u128::from(get_error(row));
            let slots = solver.solve_words(rows.iter().map(encode).collect());
            write_attributes(shard, [attributes, extension], &slots);
            write_plane(shard, errors, &slots, |slot| [slot as u8]);
        }
        _ => unreachable!("no table has other fields"),
    }
}

fn write_plane<V: Copy, const SIZE: usize>(
    shard: &mut [u8],
    plane: Plane,
    slots: &[V],
    encode: impl Fn(V) -> [u8; SIZE],
) {
    assert_eq!(plane.slot_bits, 8 * SIZE, "the encoding must have the plane's slot_bits");
    for (bytes, &slot) in shard[plane.get_range()].as_chunks_mut().0.iter_mut().zip(slots) {
        *bytes = encode(slot);
    }
}

/// Stores the nonzero words of `bitmap` in `plane`, and sets their bits in the mask with which `shard`
/// starts. Returns the number of votes in the words that do not fit.
pub(super) fn write_compact_root(
    plane: Plane,
    bitmap: &[u64],
    key_hasher: Hasher,
    shard: &mut [u8],
) -> usize {
    let mut indices = Vec::from_iter((0..bitmap.len()).filter(|&index| bitmap[index] != 0));
    let get_key = |&index: &usize| key_hasher.hash_value(index as u64);
    let mut solver = Solver::new(plane.slot_count);
    let stored_count = solver.insert_heaviest(&mut indices, get_key, get_key);
    let (stored, dropped) = indices.split_at(stored_count);
    let slots = solver.solve_words(stored.iter().map(|&index| bitmap[index]).collect());
    write_plane(shard, plane, &slots, u64::to_le_bytes);
    stored.iter().for_each(|&index| _ = set_bit(shard, index));
    dropped.iter().map(|&index| bitmap[index].count_ones() as usize).sum()
}

/// Stores the roles of the `hosts` that fit. Moves those to the front, and returns their number.
pub(super) fn write_role_table(
    plane: Plane,
    hosts: &mut [Candidate],
    key_hasher: Hasher,
    shard: &mut [u8],
) -> usize {
    if hosts.is_empty() {
        return 0;
    }
    let mut solver = Solver::new(plane.slot_count);
    let get_key = |host: &Candidate| key_hasher.hash_value(host.hash);
    let stored_count = solver.insert_heaviest(hosts, get_key, Candidate::get_sort_key);
    let get_roles = |host: &Candidate| host.attributes.get_roles().to_bits() as u32;
    let slots = solver.solve_words(hosts[..stored_count].iter().map(get_roles).collect());
    let (first_half, second_half) = slots.split_at(plane.slot_count / 2);
    for ((byte, low), high) in shard[plane.get_range()].iter_mut().zip(first_half).zip(second_half)
    {
        *byte = (high << 4 | low) as u8;
    }
    stored_count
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
    let mut sources = Vec::from_iter(rows.iter().filter(|row| row.prefix.level.is_source()));
    let marked_count = solver.insert_heaviest(&mut sources, |row| row.key, |row| row.rank);
    solver.solve_bits(table);
    sources.len() - marked_count
}
