//! Which thread runs a connection, and how much of it another party may occupy.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use sodalis_base::Party;
use sodalis_base::rpc::Lane;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::TimeBudget;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Workload {
    Control,
    /// Large messages, long polls and handshakes.
    Bulk,
    Tunnel,
}

impl From<Lane> for Workload {
    fn from(lane: Lane) -> Self {
        if lane.is_control() { Self::Control } else { Self::Bulk }
    }
}

pub struct IoThreads {
    own_party: Party,
    runtimes: OnceLock<Runtimes>,
    budgets: Mutex<BTreeMap<(Party, Workload), Arc<TimeBudget>>>,
}

/// Each bulk runtime has one thread, because work stealing would add wake-ups to every message.
struct Runtimes {
    control: Handle,
    /// Serves the members' control lanes, whose load grows with their number and must not delay Raft.
    members: Handle,
    bulk: Vec<Handle>,
    _shutdown: DropGuard,
}

impl IoThreads {
    pub fn new(own_party: Party) -> Self {
        Self { own_party, runtimes: OnceLock::new(), budgets: Mutex::default() }
    }

    pub fn start_bulk_threads(&self, thread_count: usize) -> io::Result<()> {
        let shutdown = CancellationToken::new();
        let _shutdown = shutdown.clone().drop_guard();
        let start_thread = |name: &str| {
            let mut builder = Builder::new_current_thread();
            builder.thread_keep_alive(crate::timeouts::BLOCKING_THREAD_IDLE_TIMEOUT);
            let runtime = builder.enable_all().build()?;
            let (handle, shutdown) = (runtime.handle().clone(), shutdown.clone());
            let thread = std::thread::Builder::new().name(name.to_owned());
            thread.spawn(move || runtime.block_on(shutdown.cancelled())).map(|_| handle)
        };
        let bulk = (0..thread_count.max(1)).map(|_| start_thread("bulk-io"));
        let bulk = bulk.collect::<io::Result<_>>()?;
        let (control, members) = (Handle::current(), start_thread("member-io")?);
        let result = self.runtimes.set(Runtimes { control, members, bulk, _shutdown });
        assert!(result.is_ok(), "the bulk threads were started twice");
        Ok(())
    }

    pub fn select_runtime(&self, workload: Workload) -> Handle {
        match self.runtimes.get() {
            None => Handle::current(),
            Some(runtimes) if workload == Workload::Control => runtimes.control.clone(),
            Some(Runtimes { bulk, .. }) => bulk[rand::random_range(0..bulk.len())].clone(),
        }
    }

    /// Like [`Self::select_runtime`], for a connection that `caller` has opened.
    pub fn select_server_runtime(&self, caller: &Party, workload: Workload) -> Handle {
        match (self.runtimes.get(), caller, workload) {
            (Some(runtimes), Party::Member(_), Workload::Control) => runtimes.members.clone(),
            _ => self.select_runtime(workload),
        }
    }

    pub async fn wait_for_member_thread(&self) {
        if let Some(runtimes) = self.runtimes.get() {
            // A task from another thread would overtake the local queue. It fails only at a shutdown.
            let _ = runtimes.members.spawn(tokio::task::yield_now()).await;
        }
    }

    /// This process's own party has no budget.
    pub fn find_budget(&self, party: &Party, workload: Workload) -> Option<Arc<TimeBudget>> {
        if *party == self.own_party {
            return None;
        }
        let bulk_thread_count = self.runtimes.get().map(|runtimes| runtimes.bulk.len());
        let workload = match (workload, bulk_thread_count) {
            (Workload::Bulk, None) => Workload::Control,
            _ => workload,
        };
        let create_budget = || match (&self.own_party, workload) {
            (Party::Member(_), _) => TimeBudget::create_for_gateway(),
            (_, Workload::Control) => TimeBudget::default(),
            (_, Workload::Bulk) => {
                TimeBudget::create_for_bulk(bulk_thread_count.unwrap_or(1) as f64 / 2.0)
            }
            (_, Workload::Tunnel) => TimeBudget::create_for_bulk(0.25),
        };
        let mut budgets = self.budgets.lock();
        Some(
            budgets
                .entry((party.clone(), workload))
                .or_insert_with(|| create_budget().into())
                .clone(),
        )
    }
}

#[cfg(test)]
mod tests {
    use std::cell::OnceCell;
    use std::sync::Barrier;
    use std::time::Duration;

    use futures::future::join_all;
    use sodalis_base::GroupId;

    use super::*;

    #[tokio::test]
    async fn blocking_threads_of_a_burst_exit_although_jobs_continue() {
        const BURST_JOB_COUNT: usize = 32;
        thread_local!(static THREAD_TOKEN: OnceCell<Arc<Barrier>> = const { OnceCell::new() });
        let threads = IoThreads::new(Party::Group(GroupId::A));
        threads.start_bulk_threads(1).unwrap();
        let (runtime, barrier) =
            (threads.select_runtime(Workload::Bulk), Arc::new(Barrier::new(BURST_JOB_COUNT)));
        let start_job = |barrier: Arc<Barrier>| {
            runtime.spawn_blocking(|| THREAD_TOKEN.with(|it| _ = it.get_or_init(|| barrier).wait()))
        };
        join_all((0..BURST_JOB_COUNT).map(|_| start_job(barrier.clone()))).await;
        for _ in 0..120 {
            if Arc::strong_count(&barrier) <= BURST_JOB_COUNT / 4 {
                return;
            }
            runtime.spawn_blocking(|| ()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        panic!("{} blocking threads are still running", Arc::strong_count(&barrier) - 1);
    }
}
