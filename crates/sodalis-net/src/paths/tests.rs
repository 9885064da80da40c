use std::collections::BTreeSet;
use std::future::pending;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use sodalis_base::Party;
use sodalis_base::rpc::decode_message;
use tokio::time::{sleep, timeout};

use super::*;
use crate::testing::Echo;

/// The links of a node of group a. It and b2 exchange only small packets with other groups.
struct SmallPacketLinks;

fn carries_large_packets(source: Option<&Peer>, destination: &Peer) -> bool {
    match source {
        None => destination.party == Party::Group(GroupId::A),
        Some(source) => {
            source.party == destination.party
                || [source, destination].iter().all(|peer| peer.address != "b2")
        }
    }
}

fn get_target() -> Peer {
    Peer { party: Party::Group(GroupId::B), address: "b2".into() }
}

#[async_trait::async_trait]
impl Links for SmallPacketLinks {
    async fn send_on_route(&self, route: &Route, request: Request) -> Result<Message, CallError> {
        if request.method != ProbeTarget::METHOD {
            self.probe_route(route).await?;
        } else {
            let ProbeTarget(target) = decode_message(&request.message.body).unwrap();
            if !carries_large_packets(Some(&route.peer), &target) {
                pending().await
            }
        }
        Ok(Message::default())
    }

    async fn probe_route(&self, route: &Route) -> Result<(), CallError> {
        let sources = [None].into_iter().chain(route.forwarders.iter().map(Some));
        if !sources.zip(route.list_hops()).all(|(source, hop)| carries_large_packets(source, hop)) {
            pending().await
        }
        Ok(())
    }

    fn prepare_route(&self, _route: &Route, _lane: Lane) {}

    fn close_route(&self, _route: &Route) {}

    fn draw_random(&self) -> u64 {
        0
    }
}

#[tokio::test(start_paused = true)]
async fn call_passes_a_second_forwarder_that_no_other_call_has_needed() {
    let paths = PathSelector::new(Arc::new(SmallPacketLinks));
    for (group, addresses) in [(GroupId::A, &["a1"][..]), (GroupId::B, &["b1", "b2"])] {
        let create_node = |name: &&str| NodeAddress { address: (*name).into(), is_forwarder: true };
        paths.set_group_nodes(group, addresses.iter().map(create_node));
    }
    let call_timeout = Duration::from_secs(30);
    let request = Request::encode_rpc(&Echo, Vec::new(), call_timeout);
    let response = timeout(call_timeout, paths.send_request(&get_target(), request)).await;
    response.expect("no tunnel has opened").unwrap();
}

/// The path to b2 has a queue of uploads, and every other is idle.
#[derive(Default)]
struct QueuedLinks {
    forwarder_call_count: AtomicUsize,
}

#[async_trait::async_trait]
impl Links for QueuedLinks {
    async fn send_on_route(&self, _route: &Route, request: Request) -> Result<Message, CallError> {
        match request.method == ProbeTarget::METHOD {
            true => _ = self.forwarder_call_count.fetch_add(1, Relaxed),
            false => sleep(Duration::from_secs(8)).await,
        }
        Ok(Message::default())
    }

    async fn probe_route(&self, route: &Route) -> Result<(), CallError> {
        if route.peer == get_target() {
            sleep(Duration::from_millis(700)).await;
        }
        Ok(())
    }

    fn prepare_route(&self, _route: &Route, _lane: Lane) {}

    fn close_route(&self, _route: &Route) {}

    fn draw_random(&self) -> u64 {
        0
    }
}

#[tokio::test(start_paused = true)]
async fn queue_at_a_node_starts_a_search_for_a_tunnel_only_in_a_small_consortium() {
    for (member_count, is_search_expected) in [(40, true), (2_000, false)] {
        let links = Arc::new(QueuedLinks::default());
        let paths = PathSelector::new(links.clone());
        let create_node = |name: &str| NodeAddress { address: name.into(), is_forwarder: true };
        paths.set_group_nodes(GroupId::B, ["b1", "b2"].map(create_node));
        paths.set_member_count(member_count);
        let request = Request::encode_rpc(&Echo, Vec::new(), Duration::from_secs(30));
        paths.send_request(&get_target(), request).await.unwrap();
        let has_searched = links.forwarder_call_count.load(Relaxed) > 0;
        assert_eq!(has_searched, is_search_expected, "member_count={member_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn queue_at_a_node_starts_no_search_only_if_its_own_group_reports_an_overload() {
    for (overloaded_group, is_search_expected) in [(GroupId::A, true), (GroupId::B, false)] {
        let links = Arc::new(QueuedLinks::default());
        let paths = PathSelector::new(links.clone());
        let create_node = |name: &str| NodeAddress { address: name.into(), is_forwarder: true };
        paths.set_group_nodes(GroupId::B, ["b1", "b2"].map(create_node));
        paths.set_overload_allowance(overloaded_group, crate::timeouts::MAX_OVERLOAD_ALLOWANCE);
        call_target(&paths).await;
        let has_searched = links.forwarder_call_count.load(Relaxed) > 0;
        assert_eq!(has_searched, is_search_expected, "overloaded_group={overloaded_group}");
    }
}

/// Records the connections of tunnels. Each packet to b2 takes `target_delay`, on every route.
#[derive(Default)]
struct RecordingLinks {
    target_delay: Duration,
    is_direct_path_blocked: AtomicBool,
    open_connections: Mutex<BTreeSet<(Route, Lane)>>,
    opened_lanes: Mutex<Vec<Lane>>,
}

impl RecordingLinks {
    async fn exchange_packet(&self, route: &Route, lane: Lane) {
        self.prepare_route(route, lane);
        while *route == Route::create_direct(&get_target())
            && self.is_direct_path_blocked.load(Relaxed)
        {
            sleep(Duration::from_millis(100)).await;
        }
        sleep(if route.peer == get_target() { self.target_delay } else { Duration::ZERO }).await;
    }

    fn create_selector(self: &Arc<Self>) -> Arc<PathSelector> {
        let paths = PathSelector::new(self.clone());
        let create_node = |name: &str| NodeAddress { address: name.into(), is_forwarder: true };
        paths.set_group_nodes(GroupId::A, ["a1", "a2"].map(create_node));
        paths.set_group_nodes(GroupId::B, ["b1", "b2"].map(create_node));
        paths
    }
}

#[async_trait::async_trait]
impl Links for RecordingLinks {
    async fn send_on_route(&self, route: &Route, request: Request) -> Result<Message, CallError> {
        self.exchange_packet(route, request.lane).await;
        Ok(Message::default())
    }

    async fn probe_route(&self, route: &Route) -> Result<(), CallError> {
        self.exchange_packet(route, Lane::Control).await;
        Ok(())
    }

    fn prepare_route(&self, route: &Route, lane: Lane) {
        if !route.is_direct() && self.open_connections.lock().insert((route.clone(), lane)) {
            self.opened_lanes.lock().push(lane);
        }
    }

    fn close_route(&self, route: &Route) {
        self.open_connections.lock().retain(|(other, _)| other != route);
    }

    fn draw_random(&self) -> u64 {
        0
    }
}

async fn call_target(paths: &PathSelector) {
    let request = Request::encode_rpc(&Echo, Vec::new(), Duration::from_secs(30));
    paths.send_request(&get_target(), request).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn tunnels_to_a_slow_peer_get_no_bulk_lane_and_close_with_their_search() {
    let links =
        Arc::new(RecordingLinks { target_delay: Duration::from_millis(220), ..Default::default() });
    let paths = links.create_selector();
    for _ in 0..100 {
        call_target(&paths).await;
    }
    sleep(Duration::from_secs(5)).await;
    assert_eq!(*links.open_connections.lock(), [].into());
    assert_eq!(BTreeSet::from_iter(links.opened_lanes.lock().clone()), [Lane::Control].into());
}

#[tokio::test(start_paused = true)]
async fn only_the_selected_tunnel_stays_open_and_closes_when_the_direct_path_returns() {
    let links = Arc::new(RecordingLinks {
        target_delay: Duration::from_millis(10),
        is_direct_path_blocked: true.into(),
        ..Default::default()
    });
    let paths = links.create_selector();
    call_target(&paths).await;
    let forwarder = paths.list_degraded_paths()[0].forwarder.clone().unwrap();
    let route = Route::create_direct(&forwarder).extend_to(&get_target());
    let expected = [Lane::Control, Lane::Bulk].map(|lane| (route.clone(), lane));
    assert_eq!(*links.open_connections.lock(), expected.into());

    links.is_direct_path_blocked.store(false, Relaxed);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(*links.open_connections.lock(), [].into());
}
