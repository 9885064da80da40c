//! Vector arithmetic, a key stream and a CPU timer for both prototypes.

use std::arch::x86_64::*;
use std::mem::transmute;
use std::ops::{BitAnd, BitXor, BitXorAssign, Mul};

/// Panics unless the processor has every instruction that this crate uses. Call it first.
pub fn require_instructions() {
    let is_supported = is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("gfni")
        && is_x86_feature_detected!("vaes");
    assert!(is_supported, "the prototypes need AVX-512, GFNI and VAES");
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// 512 bits, or 64 lanes of GF(2^8) with the AES polynomial.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Vector(__m512i);

impl Vector {
    pub const ZERO: Self = Self::from_bytes([0; 64]);

    pub const fn from_bytes(bytes: [u8; 64]) -> Self {
        unsafe { transmute(bytes) }
    }

    pub fn to_bytes(self) -> [u8; 64] {
        unsafe { transmute(self) }
    }

    pub fn from_byte(byte: u8) -> Self {
        Self(unsafe { _mm512_set1_epi8(byte as i8) })
    }

    /// Clears the lanes whose bit in `mask` is zero.
    pub fn keep_lanes(self, mask: u64) -> Self {
        Self(unsafe { _mm512_maskz_mov_epi8(mask, self.0) })
    }

    /// Applies a matrix from [`create_matrix`] to each lane.
    pub fn apply_matrix(self, matrix: u64) -> Self {
        Self(unsafe { _mm512_gf2p8affine_epi64_epi8(self.0, _mm512_set1_epi64(matrix as i64), 0) })
    }
}

macro_rules! define_operator {
    ($name:ident, $method:ident, $intrinsic:ident) => {
        impl $name for Vector {
            type Output = Self;
            fn $method(self, other: Self) -> Self {
                Self(unsafe { $intrinsic(self.0, other.0) })
            }
        }
    };
}
define_operator!(BitXor, bitxor, _mm512_xor_si512);
define_operator!(BitAnd, bitand, _mm512_and_si512);
define_operator!(Mul, mul, _mm512_gf2p8mul_epi8);

impl BitXorAssign for Vector {
    fn bitxor_assign(&mut self, other: Self) {
        *self = *self ^ other;
    }
}

pub fn view_bytes(vectors: &[Vector]) -> &[u8] {
    unsafe { std::slice::from_raw_parts(vectors.as_ptr().cast(), size_of_val(vectors)) }
}

pub fn multiply_bytes(left: u8, right: u8) -> u8 {
    (Vector::from_byte(left) * Vector::from_byte(right)).to_bytes()[0]
}

/// Returns the linear map that takes bit `k` of a byte to `images[k]`.
pub fn create_matrix(images: [u8; 8]) -> u64 {
    let create_row = |bit: usize| (0..8).map(|k| (images[k] >> bit & 1) << k).sum();
    u64::from_be_bytes(std::array::from_fn(create_row))
}

/// Ten AES rounds in counter mode. It has the cost of AES-128, but hashes a test label to get its
/// round keys, so it keeps no secret.
pub struct Stream {
    round_keys: [__m512i; 11],
    counter: __m512i,
}

impl Stream {
    pub fn new(label: &[usize]) -> Self {
        let label: Vec<u8> = label.iter().flat_map(|part| part.to_le_bytes()).collect();
        let mut bytes = [0; 176];
        blake3::Hasher::new().update(&label).finalize_xof().fill(&mut bytes);
        unsafe {
            let keys: [__m128i; 11] = transmute(bytes);
            let counter = _mm512_set_epi64(0, 3, 0, 2, 0, 1, 0, 0);
            Self { round_keys: keys.map(|key| _mm512_broadcast_i32x4(key)), counter }
        }
    }

    #[inline(always)]
    pub fn draw_vector(&mut self) -> Vector {
        unsafe {
            let mut state = _mm512_xor_si512(self.counter, self.round_keys[0]);
            self.counter = _mm512_add_epi64(self.counter, _mm512_set4_epi64(0, 4, 0, 4));
            for &key in &self.round_keys[1..10] {
                state = _mm512_aesenc_epi128(state, key);
            }
            Vector(_mm512_aesenclast_epi128(state, self.round_keys[10]))
        }
    }

    pub fn draw_word(&mut self) -> u64 {
        u64::from_le_bytes(*self.draw_vector().to_bytes().first_chunk().unwrap())
    }
}

/// Runs `work`, and adds the thread's CPU time to `seconds`.
pub fn measure_cpu_time<T>(seconds: &mut f64, work: impl FnOnce() -> T) -> T {
    const CLOCK_THREAD_CPUTIME_ID: i32 = 3;
    unsafe extern "C" {
        safe fn clock_gettime(clock: i32, time: &mut [i64; 2]) -> i32;
    }
    let read_clock = || {
        let mut time = [0; 2];
        assert_eq!(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &mut time), 0);
        time[0] as f64 + time[1] as f64 * 1e-9
    };
    let start = read_clock();
    let result = std::hint::black_box(work());
    *seconds += read_clock() - start;
    result
}
