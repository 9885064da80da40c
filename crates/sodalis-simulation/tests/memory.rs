//! The live heap of a whole cluster. The allocator counts all threads, so this file has one test.

use std::alloc::System;
use std::time::Duration;

use sodalis_simulation::cluster::{Cluster, ClusterOptions, ClusterShape, LayoutSize};
use sodalis_simulation::world::run_simulation;
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const EPOCH_COUNT: u64 = 10;
/// The five gateways' shares of one epoch. The nodes' disks, the simulation's history and the
/// unwritten receipts together grow by about half as much.
const MAX_GROWTH_BYTES_PER_EPOCH: usize = 500_000;

async fn run_epochs(cluster: &Cluster) {
    cluster.wait_for_result(cluster.get_current_epoch() + (EPOCH_COUNT - 1)).await;
    cluster.sleep_until_offset(5_000).await;
}

#[test]
fn gateways_with_hung_disks_keep_no_shares_of_final_epochs() {
    run_simulation(0, async |world| {
        let options = ClusterOptions { layout_size: LayoutSize::Small, has_collectors: false };
        let cluster = Cluster::start_with_capacity(&world, ClusterShape::SMALLEST, options);
        cluster.wait_for_result(cluster.get_current_epoch()).await;
        for gateway in &cluster.gateways {
            gateway.conditions.send_modify(|it| it.disk_delay = Duration::from_secs(10_000));
        }
        run_epochs(&cluster).await;
        let region = Region::new(ALLOCATOR);
        run_epochs(&cluster).await;
        let change = region.change();
        let growth_bytes = change.bytes_allocated.saturating_sub(change.bytes_deallocated);
        let bytes_per_epoch = growth_bytes / EPOCH_COUNT as usize;
        assert!(bytes_per_epoch < MAX_GROWTH_BYTES_PER_EPOCH, "bytes_per_epoch={bytes_per_epoch}");
    });
}
