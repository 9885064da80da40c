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

    /// Returns the cipher, positioned at the block that contains byte `offset`.
    fn seek_cipher(&self, offset: usize) -> CtrCore<&Aes128Enc, Ctr32BE> {
        let mut stream = CtrCore::inner_iv_init(&*self.key, &self.first_counter.into());
        stream.set_block_pos((offset / BLOCK_SIZE) as u32);
        stream
    }

    /// Overwrites `output` with the keystream from byte `offset` on.
    pub fn write_bytes(&self, offset: usize, output: &mut [u8]) {
        let mut stream = self.seek_cipher(offset);
        let (head, rest) = split_at_block_boundary(offset, output);
        let (blocks, tail) = Array::slice_as_chunks_mut(rest);
        let mut block = Array::default();
        if !head.is_empty() {
            stream.write_keystream_block(&mut block);
            head.copy_from_slice(&block[offset % BLOCK_SIZE..][..head.len()]);
        }
        stream.write_keystream_blocks(blocks);
        if !tail.is_empty() {
            stream.write_keystream_block(&mut block);
            tail.copy_from_slice(&block[..tail.len()]);
        }
    }

    /// XORs the keystream from byte `offset` on into `data`.
    pub fn xor_into(&self, offset: usize, data: &mut [u8]) {
        let mut stream = self.seek_cipher(offset);
        let (head, rest) = split_at_block_boundary(offset, data);
        if !head.is_empty() {
            let mut block = Array::default();
            stream.write_keystream_block(&mut block);
            xor_bytes(head, &block[offset % BLOCK_SIZE..]);
        }
        stream.apply_keystream_partial(rest.into());
    }
}

/// Splits `data`, which starts at byte `offset`, before its first whole block.
fn split_at_block_boundary(offset: usize, data: &mut [u8]) -> (&mut [u8], &mut [u8]) {
    data.split_at_mut(data.len().min(offset.next_multiple_of(BLOCK_SIZE) - offset))
}

/// XORs the first `target.len()` bytes of `source` into `target`.
pub(crate) fn xor_bytes(target: &mut [u8], source: &[u8]) {
    let source = &source[..target.len()];
    target.iter_mut().zip(source).for_each(|(byte, other)| *byte ^= other);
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
            for offset in [0, 3, 16, 47] {
                let mut bytes = vec![0xff; length];
                keystream.write_bytes(offset, &mut bytes);
                assert_eq!(bytes, expected[offset..][..length], "offset={offset} length={length}");
                keystream.xor_into(offset, &mut bytes);
                assert_eq!(bytes, vec![0; length], "offset={offset} length={length}");
            }
        }
    }
}
