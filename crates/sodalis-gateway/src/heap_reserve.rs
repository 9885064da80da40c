//! Keeps free heap pages that have been written before, for the close and the sketch.
//!
//! A virtual machine's host can take 6 ms for each MiB that is written for the first time. The
//! allocator retains freed pages, but the scan window and the results use them up, so the reserve is
//! renewed in every epoch. `journal/gateway-memory.md` has the measurements.

use std::convert::Infallible;
use std::time::Duration;

use super::Gateway;

/// For the detector's close in the first epoch of a flood.
const CLOSE_BYTES: usize = 96 << 20;
/// For the sketch, its shares and their frames, in both slots.
const SKETCH_COPY_COUNT: usize = 8;
/// The allocator returned the pages of 32 MiB blocks to the kernel.
const BLOCK_BYTES: usize = 1 << 20;
const PAGE_BYTES: usize = 4096;

impl Gateway {
    /// Renews the reserve at the start, and then a quarter of an epoch before and after each close.
    pub(super) async fn renew_heap_reserve(&self) -> Infallible {
        loop {
            let (consortium, epoch) = (self.get_consortium(), self.get_current_epoch());
            let configuration = consortium.get_configuration(epoch);
            let sketch_bytes = configuration.create_layout(epoch).get_sketch_size();
            let byte_count = CLOSE_BYTES + SKETCH_COPY_COUNT * sketch_bytes;
            self.host.run_compute(move || write_free_pages(byte_count)).await;

            let period_millis = configuration.timing.get_epoch_millis() / 2;
            let phase_millis = (self.clock.get_unix_millis() + period_millis / 2) % period_millis;
            tokio::time::sleep(Duration::from_millis(period_millis - phase_millis)).await;
        }
    }
}

/// Allocates `byte_count`, writes one byte of each page, and frees it.
fn write_free_pages(byte_count: usize) {
    let create_block = |_| {
        let mut block = Vec::<u8>::with_capacity(BLOCK_BYTES);
        for byte in block.spare_capacity_mut().iter_mut().step_by(PAGE_BYTES) {
            byte.write(1);
        }
        block
    };
    let blocks = Vec::from_iter((0..byte_count.div_ceil(BLOCK_BYTES)).map(create_block));
    drop(std::hint::black_box(blocks));
}
