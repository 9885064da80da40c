//! Memory that is zeroized on drop.

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use bytemuck::{Pod, Zeroable};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u64; 8]);

/// A fixed-length array of secrets, aligned for vector instructions.
pub struct SecretBuffer<T: Pod> {
    lines: Box<[CacheLine]>,
    length: usize,
    element_type: PhantomData<T>,
}

impl<T: Pod> SecretBuffer<T> {
    pub fn new_zeroed(length: usize) -> Self {
        let line_count = (length * size_of::<T>()).div_ceil(size_of::<CacheLine>());
        let lines = bytemuck::zeroed_slice_box(line_count);
        Self { lines, length, element_type: PhantomData }
    }

    /// Takes the memory of `elements`, which saves the pass that zeroes a new buffer.
    ///
    /// # Panics
    ///
    /// If `T` is not aligned to 64 bytes, or `elements` has spare capacity.
    pub fn from_aligned(elements: Vec<T>) -> Self {
        let length = elements.len();
        assert_eq!(elements.capacity(), length, "a reallocation would leave a copy of the secrets");
        let lines = bytemuck::cast_slice_box(elements.into_boxed_slice());
        Self { lines, length, element_type: PhantomData }
    }
}

impl<T: Pod> Deref for SecretBuffer<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        let bytes: &[u8] = bytemuck::cast_slice(&self.lines);
        bytemuck::cast_slice(&bytes[..self.length * size_of::<T>()])
    }
}

impl<T: Pod> DerefMut for SecretBuffer<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut self.lines);
        bytemuck::cast_slice_mut(&mut bytes[..self.length * size_of::<T>()])
    }
}

impl<T: Pod> AsRef<[T]> for SecretBuffer<T> {
    fn as_ref(&self) -> &[T] {
        self
    }
}

impl<T: Pod> Drop for SecretBuffer<T> {
    fn drop(&mut self) {
        // `Zeroize` writes one element at a time; this compiles to `memset`.
        bytemuck::fill_zeroes(&mut self.lines);
        zeroize::optimization_barrier(&*self.lines);
    }
}
