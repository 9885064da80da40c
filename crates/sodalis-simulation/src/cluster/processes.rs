//! The main functions of the simulated aggregator nodes and gateways.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use prometheus_client::registry::Registry;
use sodalis_aggregator::{Node, NodeParameters};
use sodalis_gateway::{Gateway, GatewayParameters, SubmissionSettings};
use sodalis_ledger::{BodyId, Ledger, VersionStore};
use sodalis_protocol::config::Approvals;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Epoch, Keyring, Name, Party};
use sodalis_sketch::Findings;
use tokio::sync::watch;
use tokio::time::sleep;

use super::SharedState;
use super::collection::start_intake;
use super::history::Delivery;
use super::reports::GeneratedReports;
use crate::raft_group::create_replica_config;
use crate::world::{Conditions, Process};

const RETENTION: Duration = Duration::from_secs(7 * 86_400);
/// The time after which a service manager starts a process again whose start failed.
const RESTART_DELAY: Duration = Duration::from_secs(1);
const HEALTH_INTERVAL: Duration = Duration::from_millis(100);

pub async fn run_node(
    process: Arc<Process>,
    voters: BTreeMap<Name, String>,
    shared: Arc<SharedState>,
) {
    let identity = &process.machine.identity;
    let Conditions { lacks_rotated_key, has_new_operator, ignores_versions, .. } =
        *process.machine.conditions.borrow();
    let keyring = watch::Sender::new(match lacks_rotated_key {
        _ if has_new_operator => Keyring::new([TestConsortium::get_rotated_key(&identity.party)]),
        true => Keyring::new([TestConsortium::get_first_key(&identity.party)]),
        false => TestConsortium::get_keyring(&identity.party),
    });
    let versions = open_versions(&process, &shared);
    let mut replica = create_replica_config(&process.machine, voters);
    replica.name = process.machine.conditions.borrow().node_name.clone().unwrap_or(replica.name);
    let (node, registry) = loop {
        let parameters = NodeParameters {
            host: process.clone(),
            client: process.create_client(),
            keyring: keyring.subscribe(),
            consortium: versions.get_history(),
            replica: replica.clone(),
            retention: RETENTION,
        };
        let mut router = process.create_router();
        versions.add_routes(&mut router);
        let mut registry = Registry::default();
        match Node::start_services(parameters, &mut router, &mut registry).await {
            Ok(node) => {
                process.serve_requests(router);
                break (Arc::new(node), Arc::new(registry));
            }
            Err(error) => tracing::warn!("cannot start the node: {error:#}"),
        }
        sleep(RESTART_DELAY).await;
    };
    versions.attach_ledger(node.get_ledger());
    shared.running_nodes.lock().insert(identity.name.clone(), Arc::downgrade(&node));
    shared.node_registries.lock().insert(identity.name.clone(), Arc::downgrade(&registry));
    let found_group = async {
        if let Party::Group(group) = identity.party
            && !has_new_operator
            && !shared.founded_groups.lock()[group]
        {
            node.found_group().await;
            shared.founded_groups.lock()[group] = true;
        }
    };
    let report_health = async {
        loop {
            process.set_ready(node.check_health().is_ok());
            sleep(HEALTH_INTERVAL).await;
        }
    };
    let follow = follow_versions(&process, &versions, &shared);
    tokio::join!(
        found_group,
        report_health,
        OptionFuture::from((!ignores_versions).then_some(follow))
    );
}

pub async fn run_gateway(process: Arc<Process>, shared: Arc<SharedState>) {
    let identity = &process.machine.identity;
    shared.history.lock().deliveries.entry(identity.name.clone()).or_default().push(Vec::new());
    let keyring = watch::Sender::new(TestConsortium::get_keyring(&identity.party));
    let versions = open_versions(&process, &shared);
    let gateway = loop {
        let parameters = GatewayParameters {
            host: process.clone(),
            client: process.create_client(),
            member: identity.name.clone(),
            keyring: keyring.subscribe(),
            consortium: versions.get_history(),
            settings: SubmissionSettings::default(),
            retention: RETENTION,
        };
        match Gateway::open_with_parameters(parameters, &mut Registry::default()).await {
            Ok(gateway) => break gateway,
            Err(error) => tracing::warn!("cannot start the gateway: {error:#}"),
        }
        sleep(RESTART_DELAY).await;
    };
    versions.attach_ledger(gateway.get_ledger());
    process.set_ready(true);
    let has_collectors = shared.history.lock().has_collectors;
    let submit_reports = async {
        if !has_collectors {
            let member = identity.name.clone();
            let bug =
                shared.planted_bug.lock().filter(|_| member == TestConsortium::get_member_name(0));
            return gateway.clone().run_tasks(Arc::new(GeneratedReports { member, bug })).await;
        }
        let intake = start_intake(&process, &versions, &gateway).await;
        tokio::select! {
            biased;
            never = gateway.clone().run_tasks(Arc::new(intake.clone())) => never,
            never = intake.save_collectors_continuously() => never,
            never = intake.save_window_periodically() => never,
        }
    };
    tokio::select! {
        biased;
        () = approve_operators(&gateway, versions.watch_consortium()) => {}
        never = submit_reports => match never {},
        () = record_deliveries(&process, gateway.get_ledger(), &shared) => {}
        () = follow_versions(&process, &versions, &shared) => {}
    }
}

/// A simulated member approves every operator at once.
async fn approve_operators(gateway: &Gateway, mut history: watch::Receiver<Arc<Consortium>>) {
    history.mark_changed();
    while history.changed().await.is_ok() {
        gateway.set_approvals(Approvals::from_history(&history.borrow()));
    }
}

fn open_versions(process: &Arc<Process>, shared: &SharedState) -> VersionStore {
    let identity = &process.machine.identity;
    let installed = Consortium::clone(&shared.get_installed_consortium(&identity.name));
    VersionStore::open_on_host(process.clone(), installed)
        .expect("all installed histories are consistent")
}

/// Takes new configuration versions from the groups, and from the machine's installed file.
async fn follow_versions(process: &Arc<Process>, versions: &VersionStore, shared: &SharedState) {
    let reload_file = async {
        let mut changes = shared.installed_consortiums.subscribe();
        loop {
            let installed = shared.get_installed_consortium(&process.machine.identity.name);
            versions.merge_installed_file(&installed);
            changes.changed().await.expect("the sender is in `shared`");
        }
    };
    let client = process.create_client();
    tokio::join!(reload_file, versions.follow_groups(&client));
}

/// Reads the gateway's ledger from its beginning, as a subscriber of the result stream does.
async fn record_deliveries(process: &Process, ledger: &Ledger, shared: &SharedState) {
    let machine = &process.machine;
    let mut next_epoch: Epoch = shared.consortium.get_genesis().next_epoch;
    loop {
        ledger.wait_for_epoch(next_epoch).await;
        let Ok(entries) = ledger.read_entries(next_epoch, 1000).await else {
            sleep(RESTART_DELAY).await;
            continue;
        };
        for entry in entries {
            next_epoch = entry.epoch + 1;
            if entry.proposal.is_some()
                && let Err(error) =
                    Arc::make_mut(&mut shared.current_consortium.lock()).apply_entry(&entry)
            {
                machine.world.report_violation("one history", error);
            }
            let body = match BodyId::from_entry(&entry) {
                Some(id) => ledger.wait_for_body(id).await,
                None => None,
            };
            let findings = body.and_then(|body| Findings::decode_bytes(&body).ok());
            tracing::debug!(epoch = entry.epoch.0, status = %entry.outcome.get_status(), "delivered");
            let delivery =
                Delivery { entry, findings, unix_millis: machine.world.get_unix_millis() };
            let mut history = shared.history.lock();
            let processes = history.deliveries.get_mut(&machine.identity.name);
            processes
                .and_then(|processes| processes.last_mut())
                .expect("the process is registered")
                .push(delivery);
        }
    }
}
