//! Compiles portable loops for several instruction sets, and selects one at run time.

/// Runs `body` with the widest instructions that the processor has. They apply only to code that is
/// inlined into it, so `body` and its callees need `#[inline(always)]`.
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code, reason = "run-time feature detection"))]
pub(crate) fn run_vectorized<R>(body: impl FnOnce() -> R) -> R {
    #[cfg(target_arch = "x86_64")]
    match x86::detect_vector_bits() {
        // SAFETY: The processor has every feature that the function enables.
        512 => return unsafe { x86::run_with_avx512(body) },
        // SAFETY: The same.
        256 => return unsafe { x86::run_with_avx2(body) },
        _ => {}
    }
    body()
}

/// Calls `visit` with the position of each of `elements` for which `is_selected` holds. It has no
/// branch on that, so it suits an unpredictable selection.
#[inline(always)]
pub(crate) fn visit_positions<T: Copy>(
    elements: &[T],
    is_selected: impl Fn(T) -> bool,
    mut visit: impl FnMut(usize),
) {
    for (chunk_index, chunk) in elements.chunks(64).enumerate() {
        let mut mask = 0;
        for (position, &element) in chunk.iter().enumerate() {
            mask |= u64::from(is_selected(element)) << position;
        }
        while mask != 0 {
            visit(64 * chunk_index + mask.trailing_zeros() as usize);
            mask &= mask - 1;
        }
    }
}

#[cfg(test)]
thread_local! {
    pub(crate) static MAX_VECTOR_BITS: std::cell::Cell<usize> = const { std::cell::Cell::new(512) };
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    pub fn detect_vector_bits() -> usize {
        let has_avx2 = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("lzcnt")
            && is_x86_feature_detected!("popcnt");
        let has_avx512 = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512cd")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vpopcntdq");
        let bits = 128 << (usize::from(has_avx2) + usize::from(has_avx2 && has_avx512));
        #[cfg(test)]
        let bits = super::MAX_VECTOR_BITS.get().min(bits);
        bits
    }

    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    pub fn run_with_avx2<R>(body: impl FnOnce() -> R) -> R {
        body()
    }

    #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
    #[target_feature(enable = "avx512f,avx512bw,avx512cd,avx512dq,avx512vl,avx512vpopcntdq")]
    pub fn run_with_avx512<R>(body: impl FnOnce() -> R) -> R {
        body()
    }
}
