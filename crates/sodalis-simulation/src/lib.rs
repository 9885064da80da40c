//! Seeded, deterministic simulation of the product's servers under faults.
//!
//! The real code runs on one thread in virtual time, on the simulated machines of [`world`]. A
//! [`Scenario`] injects [`faults`] and checks the promises. Its seed reproduces the run exactly.

pub mod cluster;
pub mod faults;
pub mod raft_group;
pub mod world;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rayon::prelude::*;
use sodalis_protocol::GroupSet;

use crate::cluster::configuration_change::{
    run_configuration_change, run_rival_versions, run_version_faults,
};
use crate::cluster::faulty_group::run_faulty_group;
use crate::cluster::group_faults::{
    GROUP_LOSSES, GroupFault, run_group_and_leader_loss, run_group_faults, run_maintenance,
};
use crate::cluster::large_groups::run_learner_loss;
use crate::cluster::machine_conditions::{run_clocks_ahead, run_shared_cores, run_starvation};
use crate::cluster::scenarios::{self, NODE_DEGRADATIONS, NODE_LOSSES};
use crate::faults::Fault;
use crate::world::{RunReport, World, run_simulation};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Scenario {
    /// The standard sweep: the seed selects one of the whole-cluster scenarios.
    Mixed,
    /// One Raft group by itself, under overlapping faults and membership changes.
    Raft,
    /// One Raft group by itself, in which any number of nodes lose data.
    RaftDataLoss,
    /// One node of each group is lost at any moment; every epoch must be complete.
    NodeLoss,
    /// One node of each group has a bad disk or clock, or can only send or only receive; every
    /// epoch must be complete.
    NodeDegradation,
    /// One node of each group has lossy or partly blocked links; no epoch may fail.
    BadLinks,
    /// One node of each group has a slow link, CPU or disk, from mild to nearly dead; every epoch
    /// must be complete.
    SlowNodes,
    /// One node of each group has a slow listening port, a hung disk or a clock that is days wrong;
    /// every epoch must be complete.
    HiddenFaults,
    /// All nodes share their cores, and one in each of several groups has a slow listening port or
    /// disk; every epoch must be complete.
    SharedCores,
    /// Whole groups are starved of CPU time; the next epoch must be complete.
    Starvation,
    /// The clocks of two groups are ahead for a while; the next epoch must be complete.
    ClocksAhead,
    /// One node of each group misses a key rotation or its version, or has a full disk; every epoch
    /// must be complete.
    VersionFaults,
    /// Two groups get rival proposals, and nodes lose their disks; every epoch must be complete.
    RivalVersions,
    /// Two groups, or some members and a group, lose packets or cannot reach each other; every epoch
    /// must be complete.
    Partitions,
    /// Gateways and collectors fail or are slow; results must be exact, and no other member may be
    /// left out or marked as partial.
    GatewayFaults,
    /// A configuration version takes effect while nodes and gateways fail; no epoch may fail.
    ConfigurationChange,
    /// Large groups start, and lose a third of their learners; every epoch must be complete.
    LearnerLoss,
    /// Two members upload just as the groups seal.
    Stragglers,
    /// The nodes cannot evaluate epochs as fast as they close; some must still be published.
    Overload,
    /// A group loses its majority, and regains it.
    MajorityLoss,
    /// One of four groups is killed, paused or cut off, and returns with intact, old or empty disks;
    /// every epoch must be complete.
    GroupLoss,
    /// One of four groups is slow, lossy, or has bad disks or clocks; every epoch must be complete.
    GroupDegradation,
    /// One of four groups delays or drops chosen calls; every epoch must be complete.
    GroupWithholding,
    /// One of four groups is down while another loses its leader; every epoch must be complete.
    GroupAndLeaderLoss,
    /// One of four groups withholds, delays or falsifies its messages; every epoch must be complete.
    FaultyGroup,
    /// One of four groups announces maintenance and stops; no result may be delayed.
    Maintenance,
    /// Overlapping faults on every node and gateway.
    Chaos,
    /// Every machine is without power for a second, so that open epochs resume from the disks.
    Blackout,
    /// Every machine is without power for an hour.
    HourOutage,
    /// Every machine is without power for a day.
    DayOutage,
}

/// The share of each scenario in 100 consecutive seeds of [`Scenario::Mixed`].
const MIXED_PERCENTAGES: [(Scenario, usize); 12] = [
    (Scenario::NodeLoss, 18),
    (Scenario::SlowNodes, 16),
    (Scenario::Partitions, 7),
    (Scenario::ConfigurationChange, 5),
    (Scenario::Chaos, 12),
    (Scenario::BadLinks, 8),
    (Scenario::NodeDegradation, 8),
    (Scenario::GatewayFaults, 12),
    (Scenario::MajorityLoss, 6),
    (Scenario::Stragglers, 4),
    (Scenario::Blackout, 3),
    (Scenario::Overload, 1),
];

/// With four groups, these 100 seeds follow those of `MIXED_PERCENTAGES`.
const GROUP_FAULT_PERCENTAGES: [(Scenario, usize); 6] = [
    (Scenario::GroupLoss, 40),
    (Scenario::GroupWithholding, 10),
    (Scenario::FaultyGroup, 10),
    (Scenario::GroupDegradation, 20),
    (Scenario::GroupAndLeaderLoss, 15),
    (Scenario::Maintenance, 5),
];

impl Scenario {
    /// Returns the scenario that runs `seed` in a consortium of `groups`.
    pub fn select_scenario(self, seed: u64, groups: GroupSet) -> Self {
        if self != Self::Mixed {
            return self;
        }
        let group_faults = GROUP_FAULT_PERCENTAGES.into_iter().filter(|_| groups == GroupSet::FOUR);
        let scenarios: Vec<_> = (MIXED_PERCENTAGES.into_iter().chain(group_faults))
            .flat_map(|(scenario, percentage)| std::iter::repeat_n(scenario, percentage))
            .collect();
        scenarios[(seed % scenarios.len() as u64) as usize]
    }

    pub fn run_seed(self, seed: u64) -> RunReport {
        run_simulation(seed, async |world| self.run_in_world(world).await)
    }

    /// The scenarios in which a whole group may fail always have four groups.
    pub fn run_seeds(self, seeds: Range<u64>, groups: GroupSet) -> Vec<RunReport> {
        run_seeds(seeds, async |world| {
            world.set_groups(groups);
            self.run_in_world(world).await
        })
    }

    async fn run_in_world(self, world: World) {
        match self.select_scenario(world.get_seed(), world.get_groups()) {
            Self::Mixed => unreachable!("a mix consists of other scenarios"),
            Self::Raft => raft_group::run_raft_scenario(world).await,
            Self::RaftDataLoss => raft_group::run_raft_data_loss(world).await,
            Self::NodeLoss => scenarios::run_node_faults(world, NODE_LOSSES).await,
            Self::NodeDegradation => scenarios::run_node_faults(world, NODE_DEGRADATIONS).await,
            Self::BadLinks => scenarios::run_node_faults(world, scenarios::BAD_LINKS).await,
            Self::SlowNodes => {
                scenarios::run_node_faults(world.clone(), &Fault::draw_slow_faults(&world)).await
            }
            Self::HiddenFaults => scenarios::run_node_faults(world, scenarios::HIDDEN_FAULTS).await,
            Self::SharedCores => run_shared_cores(world).await,
            Self::Starvation => run_starvation(world).await,
            Self::ClocksAhead => run_clocks_ahead(world).await,
            Self::VersionFaults => run_version_faults(world).await,
            Self::RivalVersions => run_rival_versions(world).await,
            Self::Partitions => scenarios::run_partitions(world).await,
            Self::GatewayFaults => scenarios::run_gateway_faults(world).await,
            Self::ConfigurationChange => run_configuration_change(world).await,
            Self::LearnerLoss => run_learner_loss(world).await,
            Self::Stragglers => scenarios::run_stragglers(world).await,
            Self::Overload => scenarios::run_overload(world).await,
            Self::MajorityLoss => scenarios::run_majority_loss(world).await,
            Self::GroupLoss => run_group_faults(world, GROUP_LOSSES).await,
            Self::GroupDegradation => {
                run_group_faults(world.clone(), &GroupFault::draw_degradations(&world)).await
            }
            Self::GroupAndLeaderLoss => run_group_and_leader_loss(world).await,
            Self::GroupWithholding => run_group_faults(world, &[GroupFault::Withholding]).await,
            Self::FaultyGroup => run_faulty_group(world).await,
            Self::Maintenance => run_maintenance(world).await,
            Self::Chaos => scenarios::run_chaos(world).await,
            Self::Blackout => scenarios::run_outage(world, Duration::from_secs(1)).await,
            Self::HourOutage => scenarios::run_outage(world, Duration::from_secs(3_600)).await,
            Self::DayOutage => scenarios::run_outage(world, Duration::from_secs(86_400)).await,
        }
    }
}

/// Runs `scenario` with each of `seeds`, in parallel. A panic counts as a violation.
pub fn run_seeds(seeds: Range<u64>, scenario: impl AsyncFn(World) + Sync) -> Vec<RunReport> {
    let run_seed = |seed| {
        let report = catch_unwind(AssertUnwindSafe(|| run_simulation(seed, &scenario)));
        report.unwrap_or_else(|_| RunReport {
            seed,
            violations: vec!["panic".to_owned()],
            ..RunReport::default()
        })
    };
    seeds.collect::<Vec<_>>().into_par_iter().with_max_len(1).map(run_seed).collect()
}
