//! Every output against a model of the results, through seeded changes of the settings and the
//! allowlist, each with a reload, a restart, a stop or a crash, and during each fault.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use sodalis_gateway::blocklist::withdraw_entries;
use sodalis_protocol::Epoch;
use tempfile::TempDir;

use crate::consumers::{Consumer, Consumers, Expectation, OutputLayout};
use crate::faulty_disk::{DiskFault, FUSE_DEVICE, FaultyDisk, isolate_mounts};
use crate::hanging_store::HANG_MARKER;
use crate::namespace::Namespace;
use crate::requirements::require_or_skip;
use crate::support::*;

/// Every result releases them.
const PERMANENT_HOSTS: [&str; 2] = ["11.0.0.1", "2a00:1::"];
/// The values of `max_script_entries` that every list exceeds, and that none does.
const SCRIPT_LIMITS: [usize; 2] = [0, 100];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Enforcement,
    Presence,
    Expiry,
    ScriptLimit,
    ScriptPath,
    ConfiguredAllowlist,
    StoredAllowlist,
}

/// How the gateway gets its new settings.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Transition {
    Reload,
    Restart,
    /// With `--withdraw`, as in the systemd unit.
    Stop,
    /// Without `--withdraw`.
    Crash,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    FullOutputDisks,
    HungScriptDisk,
    HungRouteDisk,
    FullDataDisk,
    /// No process could start on it, so a new one finds only its event store hanging.
    HungDataDisk,
    /// Results stop while time passes, and a new process cannot download those that it lacks.
    Partition,
}

const CHANGES: [Change; 7] = [
    Change::Enforcement,
    Change::Presence,
    Change::Expiry,
    Change::ScriptLimit,
    Change::ScriptPath,
    Change::ConfiguredAllowlist,
    Change::StoredAllowlist,
];
const TRANSITIONS: [Transition; 3] = [Transition::Reload, Transition::Restart, Transition::Stop];
const FAULTS: [Fault; 6] = [
    Fault::FullOutputDisks,
    Fault::HungScriptDisk,
    Fault::HungRouteDisk,
    Fault::FullDataDisk,
    Fault::HungDataDisk,
    Fault::Partition,
];

#[derive(Clone, Copy, Debug)]
struct Step {
    change: Change,
    transition: Transition,
    fault: Option<Fault>,
    max_script_entries: usize,
}

#[derive(Debug)]
struct Model {
    is_enforced: bool,
    has_outputs: bool,
    /// The expiry, in units of ten epochs.
    expiry_result_count: usize,
    layout: OutputLayout,
    configured_allowlist: BTreeSet<String>,
    stored_allowlist: BTreeSet<String>,
    /// The hosts of every tenth epoch.
    results: Vec<Vec<String>>,
    /// Those that time has removed from the list, and that have had no ban since.
    lapsed_hosts: BTreeSet<String>,
}

struct Scenario<'a> {
    model: Model,
    random: StdRng,
    /// The epoch at which the time is.
    epoch: Epoch,
    consumers: Consumers<'a>,
    /// For the nftables script, the other outputs, and the data directory.
    disks: [FaultyDisk; 3],
}

impl Model {
    fn format_settings(&self) -> String {
        let Self { is_enforced, expiry_result_count, .. } = self;
        let outputs = if self.has_outputs { &self.layout.format_outputs() } else { "" };
        let allowlist =
            Vec::from_iter(self.configured_allowlist.iter().map(|it| format_prefix(it)));
        format!(
            "detection.allowlist = {allowlist:?}\nblocklist = {{ enforce = {is_enforced}, \
             expiry_seconds = {expiry_result_count}00, outputs = [{outputs}] }}"
        )
    }

    fn get_expectation(&self) -> Expectation {
        let window = self.results.iter().rev().take(self.expiry_result_count);
        let hosts = BTreeSet::from_iter(window.flatten().cloned());
        let hosts = &(&hosts - &self.configured_allowlist) - &self.stored_allowlist;
        let Self { is_enforced, has_outputs, .. } = *self;
        let lapsed_hosts =
            if is_enforced { &self.lapsed_hosts - &hosts } else { self.lapsed_hosts.clone() };
        Expectation { hosts, lapsed_hosts, is_enforced, has_outputs }
    }

    /// Lets ten epochs pass, the last of which releases `hosts`.
    fn add_result(&mut self, hosts: Vec<String>) {
        let previous_hosts = self.get_expectation().hosts;
        self.results.push(hosts);
        self.lapsed_hosts.extend(&previous_hosts - &self.get_expectation().hosts);
    }
}

fn format_prefix(host: &str) -> String {
    format!("{host}/{}", if host.contains(':') { 64 } else { 32 })
}

fn list_varying_hosts() -> Vec<String> {
    (1..8).flat_map(|index| [format!("11.0.{index}.1"), format!("2a00:1:{index}::")]).collect()
}

impl Scenario<'_> {
    fn publish_result(&mut self, gateway: &TestGateway) {
        let hosts = list_varying_hosts();
        let released = hosts.choose_multiple(&mut self.random, 2).cloned();
        let released = Vec::from_iter(released.chain(PERMANENT_HOSTS.map(String::from)));
        gateway.append_failed_epochs(9);
        self.epoch =
            gateway.publish_sources(released.iter().map(|it| create_scanner(it)).collect());
        self.model.add_result(released);
    }

    fn apply_change(&mut self, gateway: &TestGateway, change: Change) {
        let model = &mut self.model;
        let host = list_varying_hosts().choose(&mut self.random).unwrap().clone();
        match change {
            Change::Enforcement => model.is_enforced ^= true,
            Change::Presence => model.has_outputs ^= true,
            Change::Expiry => model.expiry_result_count = self.random.random_range(3..9),
            Change::ScriptLimit => {
                let limits =
                    [0, 8, 100].into_iter().filter(|&it| it != model.layout.max_script_entries);
                model.layout.max_script_entries =
                    *Vec::from_iter(limits).choose(&mut self.random).unwrap();
            }
            Change::ScriptPath => model.layout.script_name = format!("script{}", self.epoch),
            Change::ConfiguredAllowlist => model.configured_allowlist = [host].into(),
            Change::StoredAllowlist => {
                let mut commands = vec![format!("add {} --reason test", format_prefix(&host))];
                let previous = std::mem::replace(&mut model.stored_allowlist, [host].into());
                let removed = previous.difference(&model.stored_allowlist);
                commands.extend(removed.map(|host| format!("remove {}", format_prefix(host))));
                for command in commands {
                    gateway.run_command(&format!("allowlist {command}")).unwrap();
                }
            }
        }
    }

    /// Returns the disks' faults that last until they are dropped.
    fn start_fault(&self, fault: Option<Fault>) -> Vec<DiskFault> {
        let [scripts, routes, data] = &self.disks;
        match fault {
            Some(Fault::FullOutputDisks) => vec![scripts.fill_disk(), routes.fill_disk()],
            Some(Fault::HungScriptDisk) => vec![scripts.hang_disk()],
            Some(Fault::HungRouteDisk) => vec![routes.hang_disk()],
            Some(Fault::FullDataDisk) => vec![data.fill_disk()],
            Some(Fault::HungDataDisk) => vec![data.hang_disk()],
            Some(Fault::Partition) | None => Vec::new(),
        }
    }

    /// Ends the process of `gateway`, and starts one with the model's settings. The test cannot end a
    /// process whose threads hang, so a hang starts between the two.
    fn restart_gateway(
        &self,
        mut gateway: TestGateway,
        Step { transition, fault, .. }: Step,
        disk_faults: &mut Vec<DiskFault>,
    ) -> TestGateway {
        let settings = self.model.format_settings();
        gateway.wait_for_store();
        gateway.write_settings(&settings);
        if transition != Transition::Crash {
            gateway.end_tasks(transition == Transition::Restart);
        }
        if transition == Transition::Stop {
            gateway.runtime.block_on(withdraw_entries(&gateway.get_path("gateway.toml"))).unwrap();
            self.consumers.wait_for_empty_routes();
        }
        // Unlike `InStep`, it does not wait for the event store.
        let groups = fault.map_or(Groups::InStep, |_| Groups::Ahead(self.epoch + 1));
        gateway.restart_after_change(&settings, groups, |data_directory: &Path| {
            if fault == Some(Fault::HungDataDisk) {
                std::fs::write(data_directory.join(HANG_MARKER), "").unwrap();
                disk_faults.push(DiskFault::File(data_directory.join(HANG_MARKER)));
            } else if disk_faults.is_empty() {
                *disk_faults = self.start_fault(fault);
            }
        })
    }

    /// Checks the consumers while `step`'s fault lasts.
    fn check_during_fault(&self, gateway: &TestGateway, step: Step, description: &str) {
        let expectation = self.model.get_expectation();
        let is_affected = |consumer: Consumer| match step.fault {
            Some(Fault::FullOutputDisks) => !consumer.is_bouncer(),
            Some(Fault::HungScriptDisk) => consumer == Consumer::Nftables,
            Some(Fault::HungRouteDisk) => !consumer.is_bouncer() && consumer != Consumer::Nftables,
            // The event store has the bans that an earlier process has sent.
            Some(Fault::HungDataDisk) => {
                consumer.is_bouncer() && step.transition != Transition::Reload
            }
            _ => false,
        };
        if step.fault == Some(Fault::Partition) && step.transition != Transition::Reload {
            // The list is unknown, so the consumers keep their entries, unless they must drop nothing.
            match expectation.is_enforced {
                true => assert_eq!(gateway.fetch_response("/v1/decisions/stream").0, 503),
                false => self.consumers.wait_for_subset(&Consumer::ALL, &expectation, description),
            }
            return;
        }
        let (affected, healthy): (Vec<_>, Vec<_>) =
            Consumer::ALL.into_iter().partition(|&it| is_affected(it));
        self.consumers.wait_for_equality(&healthy, &expectation, description);
        if step.fault == Some(Fault::FullOutputDisks) {
            // Additions need space, but removals do not.
            self.consumers.wait_for_subset(&affected, &expectation, description);
        }
    }

    fn run_step(&mut self, gateway: TestGateway, step: Step) -> TestGateway {
        let Step { change, transition, fault, max_script_entries } = step;
        let previous = self.model.get_expectation();
        self.consumers.start_snapshots(self.epoch.0);
        if std::mem::replace(&mut self.model.layout.max_script_entries, max_script_entries)
            != max_script_entries
        {
            gateway.reload_settings(&self.model.format_settings());
            self.consumers.wait_for_equality(
                &Consumer::ALL,
                &previous,
                &format!("before {step:?}"),
            );
        }
        // It is declared first, so that a panic ends the faults before it waits for the gateway.
        let mut gateway = gateway;
        let mut disk_faults = Vec::new();
        let is_data_fault = matches!(fault, Some(Fault::FullDataDisk | Fault::HungDataDisk));
        let is_early = transition == Transition::Reload
            || matches!(fault, Some(Fault::FullOutputDisks | Fault::FullDataDisk));
        // The test's results and the stored allowlist need the data disk.
        if is_early && !is_data_fault {
            disk_faults = self.start_fault(fault);
        }
        self.publish_result(&gateway);
        self.apply_change(&gateway, change);
        if is_early && is_data_fault {
            gateway.wait_for_store();
            disk_faults = self.start_fault(fault);
        }
        if fault == Some(Fault::Partition) {
            self.epoch = self.epoch + 10;
            self.model.add_result(Vec::new());
            gateway.set_time(self.epoch, 1);
        }
        match transition {
            Transition::Reload => gateway.reload_over_http(&self.model.format_settings()),
            _ => gateway = self.restart_gateway(gateway, step, &mut disk_faults),
        }
        let expectation = self.model.get_expectation();
        let description = format!("{step:?} in epoch {} leads to {expectation:?}", self.epoch);
        println!("{description}");
        self.check_during_fault(&gateway, step, &description);
        drop(disk_faults);
        if fault == Some(Fault::Partition) {
            gateway.append_failed_epochs(10);
        }
        self.consumers.wait_for_equality(&Consumer::ALL, &expectation, &description);
        let is_always =
            |get_flag: fn(&Expectation) -> bool| get_flag(&previous) && get_flag(&expectation);
        self.model.lapsed_hosts.clone_from(&expectation.lapsed_hosts);
        // A dry run removes the rules that only count if its script cannot be written, or its list is unknown.
        let has_counting_rules = !matches!(
            fault,
            Some(Fault::FullOutputDisks | Fault::HungScriptDisk | Fault::Partition)
        );
        let is_enforced = is_always(|it| it.is_enforced);
        if is_always(|it| it.has_outputs) && (is_enforced || has_counting_rules) {
            let includes_routes = is_enforced && transition != Transition::Stop;
            self.consumers.check_snapshots(&PERMANENT_HOSTS, includes_routes, &description);
        }
        gateway
    }
}

/// A step that disables or removes the outputs is followed by an equal one that reverses it.
fn check_steps(seed: u64, steps: Vec<Step>) {
    let Some(namespace) = Consumers::find_programs().and_then(|()| Namespace::create_isolated())
    else {
        return;
    };
    namespace.run_inside(|| {
        let fuse = require_or_skip(std::fs::File::open(FUSE_DEVICE).ok(), FUSE_DEVICE);
        let Some(()) = fuse.and_then(|_| isolate_mounts()) else { return };
        let directory = Arc::new(TempDir::new().unwrap());
        let disks =
            ["scripts", "routes", "data"].map(|it| FaultyDisk::mount_at(directory.path().join(it)));
        let layout = OutputLayout::new(directory.path());
        let model = Model {
            is_enforced: true,
            has_outputs: true,
            expiry_result_count: 6,
            layout,
            configured_allowlist: BTreeSet::new(),
            stored_allowlist: BTreeSet::new(),
            lapsed_hosts: BTreeSet::new(),
            results: vec![PERMANENT_HOSTS.map(String::from).into()],
        };
        let gateway = TestGateway::start_in(directory.clone(), &model.format_settings());
        let epoch = gateway.publish_sources(PERMANENT_HOSTS.map(create_scanner).into());
        let consumers = Consumers::start_programs(&namespace, &gateway);
        consumers.wait_for_equality(&Consumer::ALL, &model.get_expectation(), "the start");
        let random = StdRng::seed_from_u64(seed);
        let mut scenario = Scenario { model, random, epoch, consumers, disks };
        let steps = steps.into_iter().flat_map(|step| {
            let is_reversed = matches!(step.change, Change::Enforcement | Change::Presence);
            std::iter::repeat_n(step, 1 + usize::from(is_reversed))
        });
        steps.fold(gateway, |gateway, step| scenario.run_step(gateway, step));
    });
}

/// Checks every change during every fault.
fn check_combinations(seed: u64, transition: Transition, max_script_entries: usize) {
    let create_steps = |fault| {
        CHANGES.map(|change| Step { change, transition, fault: Some(fault), max_script_entries })
    };
    let mut steps = FAULTS.map(create_steps).concat();
    steps.shuffle(&mut StdRng::seed_from_u64(seed));
    check_steps(seed, steps);
}

#[test]
fn consumers_equal_the_model_and_never_lose_a_listed_source() {
    for seed in 0..2 {
        let mut random = StdRng::seed_from_u64(seed);
        let create_step = |_| {
            let change = *CHANGES.choose(&mut random).unwrap();
            let transitions =
                [Transition::Reload, Transition::Restart, Transition::Stop, Transition::Crash];
            // Only `--withdraw` finds the outputs that a crashed process has had.
            let transitions = &transitions[..if change == Change::Presence { 3 } else { 4 }];
            let transition = *transitions.choose(&mut random).unwrap();
            let max_script_entries = *SCRIPT_LIMITS.choose(&mut random).unwrap();
            Step { change, transition, fault: None, max_script_entries }
        };
        check_steps(seed, (0..30).map(create_step).collect());
    }
}

/// It has each fault with a reload and with a new process. The extended suite has all combinations.
#[test]
fn consumers_equal_the_model_after_transitions_during_faults() {
    let create_step = |index: usize| Step {
        change: CHANGES[index % CHANGES.len()],
        transition: if index < FAULTS.len() { TRANSITIONS[0] } else { TRANSITIONS[1 + index % 2] },
        fault: Some(FAULTS[index % FAULTS.len()]),
        max_script_entries: SCRIPT_LIMITS[index / 2 % 2],
    };
    check_steps(0, (0..2 * FAULTS.len()).map(create_step).collect());
}

#[test]
#[ignore = "extended: takes minutes"]
fn reload_with_differences_survives_every_change_and_fault() {
    check_combinations(1, Transition::Reload, SCRIPT_LIMITS[0]);
}

#[test]
#[ignore = "extended: takes minutes"]
fn reload_with_complete_scripts_survives_every_change_and_fault() {
    check_combinations(2, Transition::Reload, SCRIPT_LIMITS[1]);
}

#[test]
#[ignore = "extended: takes minutes"]
fn restart_with_differences_survives_every_change_and_fault() {
    check_combinations(3, Transition::Restart, SCRIPT_LIMITS[0]);
}

#[test]
#[ignore = "extended: takes minutes"]
fn restart_with_complete_scripts_survives_every_change_and_fault() {
    check_combinations(4, Transition::Restart, SCRIPT_LIMITS[1]);
}

#[test]
#[ignore = "extended: takes minutes"]
fn stop_with_differences_survives_every_change_and_fault() {
    check_combinations(5, Transition::Stop, SCRIPT_LIMITS[0]);
}

#[test]
#[ignore = "extended: takes minutes"]
fn stop_with_complete_scripts_survives_every_change_and_fault() {
    check_combinations(6, Transition::Stop, SCRIPT_LIMITS[1]);
}
