//! The parity of one member's upload across the nodes of a group. No I/O.
//!
//! Each node evaluates one *part* of the upload, which is split into one *chunk* for each other node.
//! A node's parity is the XOR of the chunks that the others have for it.

use aws_lc_rs::aead::{Aad, LessSafeKey, Nonce};

pub type Tag = u128;

pub fn xor_bytes(sum: &mut [u8], bytes: &[u8]) {
    sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

pub fn list_other_nodes(node: usize, node_count: usize) -> impl Iterator<Item = usize> {
    (0..node_count).filter(move |&other| other != node)
}

/// Returns the chunk of the `part` of `owner` that is in the parity of `holder`.
pub fn get_chunk(part: &[u8], owner: usize, holder: usize, node_count: usize) -> &[u8] {
    let length = part.len() / (node_count - 1);
    &part[(holder - usize::from(holder > owner)) * length..][..length]
}

pub fn compute_parity(parts: &[Vec<u8>], holder: usize) -> Vec<u8> {
    let mut parity = vec![0; parts[0].len() / (parts.len() - 1)];
    for owner in list_other_nodes(holder, parts.len()) {
        xor_bytes(&mut parity, get_chunk(&parts[owner], owner, holder, parts.len()));
    }
    parity
}

/// Returns the GMAC of `bytes` under a fixed nonce, which is affine in `bytes`. Only the group knows `key`.
pub fn compute_tag(key: &LessSafeKey, bytes: &[u8]) -> Tag {
    let nonce = Nonce::assume_unique_for_key([0; 12]);
    let tag = key.seal_in_place_separate_tag(nonce, Aad::from(bytes), &mut []).unwrap();
    Tag::from_le_bytes(tag.as_ref().try_into().unwrap())
}

/// Returns a node's tag for each parity: of its own parity, and of its chunk in every other.
pub fn compute_node_tags(
    key: &LessSafeKey,
    node: usize,
    node_count: usize,
    part: &[u8],
    parity: &[u8],
) -> Vec<Tag> {
    let select_bytes =
        |holder| if holder == node { parity } else { get_chunk(part, node, holder, node_count) };
    (0..node_count).map(|holder| compute_tag(key, select_bytes(holder))).collect()
}

/// `zero_tag` is the tag of a chunk of zeros.
pub fn is_parity_valid(tags_by_node: &[Vec<Tag>], zero_tag: Tag) -> bool {
    let sum_tags =
        |holder: usize| tags_by_node.iter().fold(0, |sum, it| sum ^ it[holder] ^ zero_tag);
    (0..tags_by_node.len()).all(|holder| sum_tags(holder) == 0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{create_key, create_parts};

    #[test]
    fn false_parity_passes_the_commitments_and_loses_a_part_unless_the_tags_are_checked() {
        for (node_count, is_honest) in [(3, true), (3, false), (8, true), (8, false)] {
            let (parts, key) = (create_parts(0, node_count, 10_000), create_key());
            let mut parities = Vec::from_iter((0..node_count).map(|it| compute_parity(&parts, it)));
            parities[1][5] ^= u8::from(!is_honest);
            let compute_tags =
                |node| compute_node_tags(&key, node, node_count, &parts[node], &parities[node]);
            let tags = Vec::from_iter((0..node_count).map(compute_tags));
            let zero_tag = compute_tag(&key, &vec![0; parities[0].len()]);
            assert_eq!(is_parity_valid(&tags, zero_tag), is_honest);

            let mut restored = parities[1].clone();
            for (owner, part) in parts.iter().enumerate().skip(2) {
                xor_bytes(&mut restored, get_chunk(part, owner, 1, node_count));
            }
            assert_eq!(restored == get_chunk(&parts[0], 0, 1, node_count), is_honest);
        }
    }
}
