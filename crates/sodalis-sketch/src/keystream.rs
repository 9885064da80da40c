//! The expansion of a seed to a component.

use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};

pub(crate) const SEED_SIZE: usize = 16;
pub(crate) const BLOCK_SIZE: usize = 16;

/// AES-128-CTR. The counter starts at a value from the salt, so that one guess of a seed cannot be
/// tested against many components at once.
pub(crate) struct Keystream {
    key: EncryptingKey,
    first_counter: u128,
}

impl Keystream {
    /// The counter block is the first 12 bytes of `salt` and a big-endian block index.
    pub fn new(seed: &[u8], salt: &[u8]) -> Self {
        let key = UnboundCipherKey::new(&AES_128, seed).and_then(EncryptingKey::ctr);
        let first_counter = u128::from_be_bytes(salt.as_chunks().0[0]) >> 32 << 32;
        Self { key: key.expect("a seed has SEED_SIZE bytes"), first_counter }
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
        let counter = EncryptionContext::Iv128(
            (self.first_counter + first_block as u128).to_be_bytes().into(),
        );
        self.key.less_safe_encrypt(data, counter).expect("CTR mode accepts every length");
    }
}
