//! The expansion of a seed to a component.

use aes::Aes128Enc;
use aes::cipher::{Array, InnerIvInit, KeyInit, StreamCipherCore, StreamCipherSeekCore};
use ctr::CtrCore;
use ctr::flavors::Ctr32BE;

pub(crate) const SEED_SIZE: usize = 16;
pub(crate) const BLOCK_SIZE: usize = 16;
const NONCE_SIZE: usize = 12;

/// AES-128-CTR. The counter starts at a value from the salt, so that one guess of a seed cannot be
/// tested against many components at once.
///
/// It uses the `aes` crate, because the counter mode of `aws-lc-rs` has no VAES code.
pub(crate) struct Keystream {
    key: Box<Aes128Enc>,
    first_counter: [u8; BLOCK_SIZE],
}

impl Keystream {
    /// The counter block is the first 12 bytes of `salt` and a big-endian block index.
    pub fn new(seed: &[u8], salt: &[u8]) -> Self {
        let key = Aes128Enc::new_from_slice(seed).expect("a seed has SEED_SIZE bytes");
        let mut first_counter = [0; BLOCK_SIZE];
        first_counter[..NONCE_SIZE].copy_from_slice(&salt[..NONCE_SIZE]);
        Self { key: Box::new(key), first_counter }
    }

    /// Overwrites `output` with the keystream from byte `offset` on.
    pub fn write_bytes(&self, offset: usize, output: &mut [u8]) {
        let mut stream =
            CtrCore::<_, Ctr32BE>::inner_iv_init(&*self.key, &self.first_counter.into());
        stream.set_block_pos((offset / BLOCK_SIZE) as u32);
        let head_size = output.len().min(offset.next_multiple_of(BLOCK_SIZE) - offset);
        let (head, rest) = output.split_at_mut(head_size);
        let (blocks, tail) = Array::slice_as_chunks_mut(rest);
        let mut block = Array::default();
        if !head.is_empty() {
            stream.write_keystream_block(&mut block);
            head.copy_from_slice(&block[offset % BLOCK_SIZE..][..head_size]);
        }
        stream.write_keystream_blocks(blocks);
        if !tail.is_empty() {
            stream.write_keystream_block(&mut block);
            tail.copy_from_slice(&block[..tail.len()]);
        }
    }

    /// XORs the start of the keystream into `data`.
    pub fn xor_into(&self, data: &mut [u8]) {
        CtrCore::<_, Ctr32BE>::inner_iv_init(&*self.key, &self.first_counter.into())
            .apply_keystream_partial(data.into());
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};

    use super::*;

    #[test]
    fn every_range_equals_the_counter_mode_of_another_library() {
        let (seed, salt) = ([7; SEED_SIZE], [9; 32]);
        let mut expected = vec![0; 5000];
        let key = EncryptingKey::ctr(UnboundCipherKey::new(&AES_128, &seed).unwrap()).unwrap();
        let counter = (u128::from_be_bytes([9; BLOCK_SIZE]) << 32).to_be_bytes();
        key.less_safe_encrypt(&mut expected, EncryptionContext::Iv128(counter.into())).unwrap();
        let keystream = Keystream::new(&seed, &salt);
        for length in [0, 1, 15, 16, 17, 1024, 4500] {
            let mut bytes = vec![0; length];
            keystream.xor_into(&mut bytes);
            assert_eq!(bytes, expected[..length], "length={length}");
            for offset in [0, 3, 16, 47] {
                keystream.write_bytes(offset, &mut bytes);
                assert_eq!(bytes, expected[offset..][..length], "offset={offset} length={length}");
            }
        }
    }
}
