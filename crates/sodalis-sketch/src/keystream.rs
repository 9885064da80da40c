//! The expansion of a seed to a component.

use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};

pub(crate) const SEED_SIZE: usize = 16;
pub(crate) const BLOCK_SIZE: usize = 16;

/// AES-128-CTR with a big-endian counter from 0. A seed is used for one component only.
pub(crate) struct Keystream(EncryptingKey);

impl Keystream {
    pub fn new(seed: &[u8]) -> Self {
        let key = UnboundCipherKey::new(&AES_128, seed).and_then(EncryptingKey::ctr);
        Self(key.expect("a seed has SEED_SIZE bytes"))
    }

    /// XORs the keystream from byte `offset` on into `data`.
    pub fn xor_into(&self, offset: usize, data: &mut [u8]) {
        let head_size = data.len().min(offset.next_multiple_of(BLOCK_SIZE) - offset);
        let (head, tail) = data.split_at_mut(head_size);
        if !head.is_empty() {
            let mut block = [0; BLOCK_SIZE];
            self.apply_blocks(offset / BLOCK_SIZE, &mut block);
            head.iter_mut().zip(&block[offset % BLOCK_SIZE..]).for_each(|(byte, key)| *byte ^= key);
        }
        self.apply_blocks(offset.div_ceil(BLOCK_SIZE), tail);
    }

    fn apply_blocks(&self, first_block: usize, data: &mut [u8]) {
        let counter = EncryptionContext::Iv128((first_block as u128).to_be_bytes().into());
        self.0.less_safe_encrypt(data, counter).expect("CTR mode accepts every length");
    }
}
