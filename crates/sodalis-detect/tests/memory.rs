//! The live heap under several spoofed floods. The allocator counts all threads, so the tests share one run.

#[path = "detection/traffic.rs"]
mod traffic;

use std::alloc::System;
use std::net::IpAddr;
use std::sync::LazyLock;

use rand::{Rng, SeedableRng};
use sodalis_flow::FlowRecord;
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};
use traffic::*;

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// A sixteenth of the default. The last epochs have a sixteenth of 5M records a second.
const LIMIT_MIB: usize = 128;
const EPOCH_COUNT: usize = 24;
const ACK_EPOCH_COUNT: usize = 2;
const BATCH_LENGTH: usize = 20_000;

struct HeapSizes {
    /// Between two calls of the detector.
    max_mib: usize,
    /// What a saved window adds.
    saved_mib: usize,
}

static HEAP_SIZES: LazyLock<HeapSizes> = LazyLock::new(measure_heap_sizes);

fn create_https_syn(source: IpAddr, index: u8) -> FlowRecord {
    let syn = create_syn(source, get_used_address(source, 0, index), 443);
    FlowRecord { sampling_interval: None, ..syn }
}

fn create_ack(source: IpAddr, _: u8) -> FlowRecord {
    FlowRecord { tcp_flags: Some(ACK), ..create_syn(source, get_used_address(source, 0, 1), 443) }
}

fn measure_heap_sizes() -> HeapSizes {
    let region = Region::new(ALLOCATOR);
    let get_live_mib = || {
        let change = region.change();
        change.bytes_allocated.saturating_sub(change.bytes_deallocated) >> 20
    };
    let mut member = Member::with_memory_limit(LIMIT_MIB as u32 / 2);
    let (mut rng, mut max_mib) = (SeededRng::seed_from_u64(1), 0);
    for epoch_index in 0..EPOCH_COUNT {
        let ack_batch_count = if epoch_index < EPOCH_COUNT - ACK_EPOCH_COUNT { 0 } else { 70 };
        let mut batches: Vec<fn(IpAddr, u8) -> FlowRecord> = vec![create_https_syn; 3];
        batches.resize(6, create_probe);
        batches.resize(6 + ack_batch_count, create_ack);
        for create_record in batches {
            for range in ["0.0.0.0/0", "2000::/3"].map(parse_prefix) {
                let draw_record = |_| create_record(draw_address(range, &mut rng), rng.random());
                member.add_records((0..BATCH_LENGTH).map(draw_record));
                max_mib = max_mib.max(get_live_mib());
            }
        }
        member.run_epoch([]);
        max_mib = max_mib.max(get_live_mib());
    }
    member.detector.finish_close();
    let live_mib = get_live_mib();
    let _saved_window = member.detector.save_window();
    HeapSizes { max_mib, saved_mib: get_live_mib().saturating_sub(live_mib) }
}

#[test]
fn saved_window_is_no_copy_of_the_probes() {
    assert!(HEAP_SIZES.saved_mib <= LIMIT_MIB / 64, "saved_mib={}", HEAP_SIZES.saved_mib);
}

#[test]
fn mixed_floods_stay_within_the_limit() {
    let max_mib = HEAP_SIZES.max_mib;
    assert!(max_mib <= LIMIT_MIB, "the heap exceeds memory_limit_mib: max_mib={max_mib}");
}
