//! Probes the paths to one peer, and selects its tunnel. A path whose calls are answered in time
//! costs no probe and no task.

use std::collections::BTreeMap;
use std::future::pending;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use sodalis_base::rpc::Lane;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::directory::Directory;
use super::tunnel::{TunnelReference, TunnelTable};
use super::{DegradedPath, Links, ProbeTarget, Route};
use crate::timeouts::*;
use crate::{Backoff, Peer, RateLimiter, Request};

/// A tunnel replaces a working direct path that stalls this often in 16 probes, if 16 of its own do
/// not stall. With the same loss on both, at any rate, that happens in at most 4% of the comparisons.
const DECISIVE_STALL_COUNT: usize = 3;
/// A tunnel replaces a silent direct path after this many fast probes, which a lossy peer rarely passes.
const OUTAGE_PROBE_COUNT: usize = 4;
/// Limits a series of probes. A tunnel also ends after this many fast direct probes in a row, which
/// a path with 20% loss achieves once in 1,000 series.
const SERIES_PROBE_COUNT: usize = 32;
/// A path with a longer mean round trip is reported as slow.
const SLOW_ROUND_TRIP: Duration = STALLED_PROBE_DURATION.checked_div(2).unwrap();
/// The round trips of a whole tunnel that its search needs besides the series of probes.
const TUNNEL_SETUP_ROUND_TRIP_COUNT: u32 = 6;

pub type PathTable = Mutex<BTreeMap<Peer, Arc<Path>>>;

/// The paths to one peer.
pub struct Path {
    pub links: Arc<dyn Links>,
    pub direct: Route,
    /// The tunnel that new calls use.
    pub tunnel: watch::Sender<Option<Route>>,
    pub tunnel_table: TunnelTable,
    directory: Arc<Mutex<Directory>>,
    path_table: Weak<PathTable>,
    state: Mutex<PathState>,
    tunnel_suspicion: Notify,
}

struct PathState {
    last_use_time: Instant,
    is_monitored: bool,
    /// The number of [`ProbeRequest`]s, and whether one was created since the last probe.
    probe_request_count: usize,
    has_new_probe_request: bool,
    /// When the direct path was last probed, and its round trip if it answered.
    measurement: Option<(Instant, Option<Duration>)>,
    outage_searches: SearchSchedule,
    comparisons: SearchSchedule,
}

/// Makes consecutive searches for a tunnel ever rarer.
struct SearchSchedule {
    backoff: Backoff,
    max_delay: Duration,
    next_time: Instant,
    last_request_time: Option<Instant>,
}

impl SearchSchedule {
    /// Returns whether a search may start now. The backoff resets after `max_delay` without a request;
    /// a fast probe does not reset it, because a path with 50% loss often passes one. A repeated search
    /// also draws on `budget`, if there is one.
    fn request_search(&mut self, budget: Option<&mut RateLimiter>) -> Option<SearchAttempt> {
        let now = Instant::now();
        let last_time = self.last_request_time.replace(now);
        let attempt = if last_time.is_none_or(|time| now - time >= self.max_delay) {
            self.backoff.reset_delay();
            SearchAttempt::First
        } else if self.next_time <= now && budget.is_none_or(|it| it.try_consume(1.0).is_ok()) {
            SearchAttempt::Repeated
        } else {
            return None;
        };
        self.next_time = now + self.backoff.draw_delay();
        Some(attempt)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum SearchAttempt {
    First,
    Repeated,
}

/// The reason for a search, which decides its candidates and their probes.
#[derive(Clone, Copy, PartialEq)]
enum Search<'a> {
    /// The direct path is silent.
    Outage(SearchAttempt),
    /// The direct path answers, but keeps stalling.
    Comparison(SearchAttempt),
    /// This tunnel has failed or stalled.
    Replacement(&'a Route),
}

impl Search<'_> {
    /// Returns how many fast probes in a row a new tunnel must pass.
    fn get_fast_probe_count(self) -> usize {
        match self {
            Self::Outage(_) => OUTAGE_PROBE_COUNT,
            Self::Comparison(_) => SERIES_PROBE_COUNT / 2,
            Self::Replacement(_) => 0,
        }
    }

    /// Returns the longest probe that is fast in a tunnel whose ordinary round trip is `round_trip`.
    /// Any steady tunnel is better than a silent path.
    fn compute_probe_timeout(self, round_trip: Duration) -> Duration {
        match self {
            Self::Outage(_) => (round_trip + round_trip.min(STALLED_PROBE_DURATION))
                .clamp(STALLED_PROBE_DURATION, PATH_PROBE_TIMEOUT),
            Self::Comparison(_) | Self::Replacement(_) => STALLED_PROBE_DURATION,
        }
    }

    /// Returns whether a forwarder may itself be reached through a tunnel. Two nodes that each have
    /// blocked links may share no neighbor.
    fn allows_chains(self) -> bool {
        match self {
            Self::Outage(attempt) => attempt == SearchAttempt::Repeated,
            Self::Comparison(_) => false,
            Self::Replacement(route) => route.forwarders.len() > 1,
        }
    }

    fn is_repeated(self) -> bool {
        matches!(self, Self::Outage(attempt) | Self::Comparison(attempt) if attempt == SearchAttempt::Repeated)
    }

    /// A suspect starts late, so that a faulty group cannot keep a path by answering first.
    fn is_suspect(self, forwarder: &Peer) -> bool {
        matches!(self, Self::Replacement(route)
            if route.forwarders.iter().any(|suspect| suspect.party == forwarder.party))
    }
}

/// The direct path is probed at least once, and for as long as this exists.
pub struct ProbeRequest<'a>(&'a Path);

impl Drop for ProbeRequest<'_> {
    fn drop(&mut self) {
        self.0.state.lock().probe_request_count -= 1;
    }
}

impl Path {
    pub fn new(
        peer: &Peer,
        links: Arc<dyn Links>,
        directory: Arc<Mutex<Directory>>,
        path_table: &Arc<PathTable>,
    ) -> Arc<Self> {
        let create_schedule = |min_delay, max_delay| SearchSchedule {
            backoff: Backoff::new(min_delay, max_delay, links.draw_random()),
            max_delay,
            next_time: Instant::now(),
            last_request_time: None,
        };
        let state = Mutex::new(PathState {
            last_use_time: Instant::now(),
            is_monitored: false,
            probe_request_count: 0,
            has_new_probe_request: false,
            measurement: None,
            outage_searches: create_schedule(PATH_PROBE_INTERVAL, MAX_TUNNEL_SEARCH_INTERVAL),
            comparisons: create_schedule(TUNNEL_CHECK_INTERVAL, MAX_PATH_COMPARISON_INTERVAL),
        });
        let (direct, (tunnel, tunnel_suspicion)) = (Route::create_direct(peer), Default::default());
        let (tunnel_table, path_table) =
            (TunnelTable::new(links.clone()), Arc::downgrade(path_table));
        Arc::new(Self {
            links,
            direct,
            tunnel,
            tunnel_table,
            directory,
            path_table,
            state,
            tunnel_suspicion,
        })
    }

    pub fn get_overdue_delay(&self) -> Duration {
        CALL_OVERDUE_DELAY + self.get_load_allowance()
    }

    fn get_load_allowance(&self) -> Duration {
        self.directory.lock().compute_load_allowance(&self.direct.peer)
    }

    pub fn record_use(&self, now: Instant) {
        self.state.lock().last_use_time = now;
    }

    pub fn request_probes(self: &Arc<Self>) -> ProbeRequest<'_> {
        let mut state = self.state.lock();
        state.probe_request_count += 1;
        state.has_new_probe_request = true;
        if !std::mem::replace(&mut state.is_monitored, true) {
            tokio::spawn(self.clone().monitor_path());
        }
        ProbeRequest(self)
    }

    /// Starts a search for another forwarder, if `route` is still the tunnel in use.
    pub fn suspect_tunnel(&self, route: &Route) {
        if self.tunnel.borrow().as_ref() == Some(route) {
            self.tunnel_suspicion.notify_waiters();
        }
    }

    pub fn report_degradation(&self) -> Option<DegradedPath> {
        let forwarder =
            self.tunnel.borrow().clone().and_then(|route| route.forwarders.into_iter().next());
        let (time, round_trip) = self.state.lock().measurement?;
        let is_slow = time.elapsed() < PATH_REPORT_LIFETIME
            && round_trip.is_none_or(|round_trip| round_trip > SLOW_ROUND_TRIP);
        (is_slow || forwarder.is_some()).then(|| DegradedPath {
            peer: self.direct.peer.clone(),
            forwarder,
            direct_round_trip_ms: round_trip.map(|round_trip| round_trip.as_millis() as u32),
        })
    }

    async fn monitor_path(self: Arc<Self>) {
        while self.take_probe_request() {
            if let Some(mut tunnel) = self.check_direct_path().await {
                let tunnel_round_trip = Mutex::new(Duration::ZERO);
                let use_tunnels = async {
                    while let Some(next) = self.use_tunnel(&tunnel.route, &tunnel_round_trip).await
                    {
                        tunnel = next;
                    }
                };
                tokio::select! {
                    () = use_tunnels => {}
                    () = self.wait_until_tunnel_is_unnecessary(&tunnel_round_trip) => {}
                }
            }
            if self.set_tunnel(None) {
                tracing::info!("calls to {} no longer use a tunnel", self.direct.peer.address);
            }
            sleep(PATH_PROBE_INTERVAL + self.get_load_allowance()).await;
        }
    }

    /// Returns whether the tunnel changed.
    fn set_tunnel(&self, route: Option<&Route>) -> bool {
        self.directory.lock().record_tunnel(&self.direct.peer, route);
        self.tunnel.send_if_modified(|tunnel| std::mem::replace(tunnel, route.cloned()) != *tunnel)
    }

    fn take_probe_request(&self) -> bool {
        let mut state = self.state.lock();
        state.is_monitored =
            std::mem::take(&mut state.has_new_probe_request) || state.probe_request_count > 0;
        state.is_monitored
    }

    /// Probes until eight probes in a row are fast, or the first is. Returns a much better tunnel.
    async fn check_direct_path(&self) -> Option<TunnelReference<'_>> {
        let (mut stall_bits, mut total_duration) = (0_u8, Duration::ZERO);
        let mut longest_round_trip = Duration::ZERO;
        // The uploads of many members fill a node's link, and a tunnel would wait in the same queue.
        let stalled_duration = STALLED_PROBE_DURATION + self.get_load_allowance() / 2;
        for probe_count in 1..=SERIES_PROBE_COUNT {
            let round_trip = match self.probe_or_find_tunnel().await {
                Ok(round_trip) => round_trip,
                Err(tunnel) => {
                    self.record_measurement(None);
                    return tunnel;
                }
            };
            total_duration += round_trip;
            longest_round_trip = longest_round_trip.max(round_trip);
            self.record_reachability(Some(round_trip));
            // The peer's start, or one stall of either process, does not make the path slow.
            let mean = (total_duration - longest_round_trip).checked_div(probe_count as u32 - 1);
            let mean = mean.or((round_trip <= SLOW_ROUND_TRIP).then_some(round_trip));
            if mean.is_some() {
                self.state.lock().measurement = Some((Instant::now(), mean));
            }
            stall_bits = stall_bits << 1 | u8::from(round_trip > stalled_duration);
            if stall_bits == 0 && mean.is_some() {
                return None;
            }
            // A queue causes one run of stalled probes, and loss several.
            let run_count = (stall_bits & !(stall_bits >> 1)).count_ones();
            if run_count > 1 || stall_bits == u8::MAX {
                if stall_bits == u8::MAX && self.directory.lock().is_own_link_stalling() {
                    return None;
                }
                let attempt = self.request_search(|state| &mut state.comparisons)?;
                return self.compare_with_tunnel(attempt).await;
            }
            sleep(MIN_RETRY_DELAY).await;
        }
        None
    }

    /// Returns the round trip of the direct path. If that does not answer, returns a tunnel that does.
    async fn probe_or_find_tunnel(&self) -> Result<Duration, Option<TunnelReference<'_>>> {
        let start_time = Instant::now();
        let mut probe = self.links.probe_route(&self.direct);
        let silence_timeout = PATH_SILENCE_TIMEOUT + self.get_load_allowance();
        let has_failed = match timeout(silence_timeout, &mut probe).await {
            Ok(Ok(())) => return Ok(start_time.elapsed()),
            result => result.is_ok(),
        };
        let direct_answer = async {
            if has_failed || probe.await.is_err() {
                while self.links.probe_route(&self.direct).await.is_err() {
                    sleep(MIN_RETRY_DELAY).await;
                }
            }
        };
        let search = async {
            // Paths that fall silent together must not search through each other.
            self.record_reachability(None);
            let attempt = self.request_search(|state| &mut state.outage_searches)?;
            let tunnel = self.open_tunnel(Search::Outage(attempt)).await?;
            // The peer may just have started or resumed.
            sleep(2 * MIN_RETRY_DELAY).await;
            Some(tunnel)
        };
        tokio::select! {
            biased;
            () = direct_answer => Ok(start_time.elapsed()),
            tunnel = search => Err(tunnel),
        }
    }

    /// Returns a tunnel that does not stall during a time in which the direct path keeps stalling.
    async fn compare_with_tunnel(&self, attempt: SearchAttempt) -> Option<TunnelReference<'_>> {
        let confirm_stalls = async {
            let mut stall_count = 0;
            for _ in 0..SERIES_PROBE_COUNT / 2 {
                let probe = timeout(STALLED_PROBE_DURATION, self.links.probe_route(&self.direct));
                stall_count += usize::from(!matches!(probe.await, Ok(Ok(()))));
                if stall_count == DECISIVE_STALL_COUNT {
                    return Ok(());
                }
            }
            Err(())
        };
        let search = async { self.open_tunnel(Search::Comparison(attempt)).await.ok_or(()) };
        let ((), tunnel) = tokio::try_join!(confirm_stalls, search).ok()?;
        Some(tunnel)
    }

    /// Returns the first tunnel that opens and passes the probes of `search`, of one through each group.
    async fn open_tunnel(&self, search: Search<'_>) -> Option<TunnelReference<'_>> {
        let (peer, fast_probe_count) = (&self.direct.peer, search.get_fast_probe_count());
        let is_reachable_from_other_group = AtomicBool::new(false);
        let call_count = AtomicU32::new(0);
        let longest_round_trip = Mutex::new(Duration::ZERO);
        // Returns `forwarder` with the round trip of a call that passes both legs of its tunnel.
        let check_forwarder = async |forwarder: Route| {
            let request =
                Request::encode_rpc(&ProbeTarget(peer.clone()), Vec::new(), TUNNEL_SEARCH_TIMEOUT);
            let probe_target = async || {
                self.directory.lock().charge_forwarder_call(search.is_repeated()).then_some(())?;
                call_count.fetch_add(1, Relaxed);
                self.links.send_on_route(&forwarder, request.clone()).await.ok()
            };
            let start_time = Instant::now();
            probe_target().await?;
            let mut round_trip = start_time.elapsed();
            is_reachable_from_other_group.fetch_or(forwarder.peer.party != peer.party, Relaxed);
            // A tunnel costs four handshakes, which would worsen an overload of any of its nodes.
            if !matches!(search, Search::Replacement(_)) && round_trip > STALLED_PROBE_DURATION {
                let start_time = Instant::now();
                timeout(search.compute_probe_timeout(round_trip), probe_target()).await.ok()??;
                round_trip = round_trip.min(start_time.elapsed());
            }
            let mut longest = longest_round_trip.lock();
            *longest = round_trip.clamp(*longest, PATH_PROBE_TIMEOUT);
            Some((forwarder, round_trip))
        };
        let open_through = async |(first, second): (Route, Option<Route>)| {
            if search.is_suspect(&first.peer) {
                sleep(PATH_SILENCE_TIMEOUT).await;
            }
            // A forwarder whose own path to `peer` is blocked is silent until the search times out.
            // Later searches have no second forwarders, or a dead peer would cost twice the calls.
            let check_second = async {
                sleep(CALL_OVERDUE_DELAY).await;
                check_forwarder(second.filter(|_| search == Search::Outage(SearchAttempt::First))?)
                    .await
            };
            let (forwarder, round_trip) = tokio::select! {
                biased;
                forwarder = check_forwarder(first) => forwarder?,
                Some(forwarder) = check_second => forwarder,
            };
            let tunnel = self.tunnel_table.add_reference(forwarder.extend_to(peer));
            let route = &tunnel.route;
            // Most tunnels to a slow peer fail a probe, so the bulk lane connects only during the last ones.
            let bulk_probe_index = fast_probe_count.checked_sub(OUTAGE_PROBE_COUNT);
            if bulk_probe_index.is_none() {
                self.links.prepare_route(route, Lane::Bulk);
            }
            self.links.probe_route(route).await.ok()?;
            // A faster probe shows that an earlier one has stalled.
            let (mut fastest, mut slowest) = (round_trip, round_trip);
            for probe_index in 0..fast_probe_count {
                if Some(probe_index) == bulk_probe_index {
                    self.links.prepare_route(route, Lane::Bulk);
                }
                let (start_time, probe) = (Instant::now(), self.links.probe_route(route));
                timeout(search.compute_probe_timeout(fastest), probe).await.ok()?.ok()?;
                let duration = start_time.elapsed();
                (fastest, slowest) = (fastest.min(duration), slowest.max(duration));
                (slowest <= search.compute_probe_timeout(fastest)).then_some(())?;
            }
            Some(tunnel)
        };
        let random = self.links.draw_random();
        let skips_stalled = matches!(search, Search::Comparison(_));
        let mut forwarders = self.directory.lock().select_forwarders(peer, skips_stalled, random);
        if search.allows_chains() {
            forwarders.extend(self.directory.lock().select_tunnelled_forwarders(peer, random));
        }
        let last_forwarder = (forwarders.iter().map(|(first, _)| first.peer.clone()))
            .find(|it| it.party == peer.party && search == Search::Outage(SearchAttempt::First));
        let open_chain = async {
            sleep(self.get_overdue_delay()).await;
            if is_reachable_from_other_group.load(Relaxed) {
                return None;
            }
            let tunnel = self.wait_for_forwarder_tunnel(&last_forwarder?).await?;
            open_through((tunnel, None)).await
        };
        let attempts = FuturesUnordered::from_iter(forwarders.into_iter().map(&open_through));
        let mut tunnels = attempts.filter_map(std::future::ready);
        let first_tunnel = async {
            tokio::select! {
                biased;
                tunnel = tunnels.next() => tunnel,
                Some(tunnel) = open_chain => Some(tunnel),
            }
        };
        let expire_search = async {
            sleep(TUNNEL_SEARCH_TIMEOUT + STALLED_PROBE_DURATION * fast_probe_count as u32).await;
            // That covers tunnels with round trips of up to `SLOW_ROUND_TRIP`.
            let excess = longest_round_trip.lock().saturating_sub(SLOW_ROUND_TRIP);
            if !excess.is_zero() && !matches!(search, Search::Comparison(_)) {
                sleep(excess * (TUNNEL_SETUP_ROUND_TRIP_COUNT + fast_probe_count as u32)).await;
            }
        };
        let tunnel = tokio::select! {
            biased;
            tunnel = first_tunnel => tunnel,
            () = expire_search => None,
        };
        let (mut directory, call_count) = (self.directory.lock(), call_count.load(Relaxed));
        if search.is_repeated() && (tunnel.is_some() || call_count == 0) {
            directory.get_search_budget(peer).refund_amount(1.0);
        }
        if tunnel.is_some() {
            directory.get_forwarder_call_budget().refund_amount(call_count.into());
        }
        tunnel
    }

    /// Has the path to a silent `forwarder` probed, and returns the tunnel that replaces it. If that
    /// path drops only large packets, no other call may have needed one.
    async fn wait_for_forwarder_tunnel(&self, forwarder: &Peer) -> Option<Route> {
        // The search that this starts has no waiting call, so it does not start a third one.
        if self.state.lock().probe_request_count == 0 {
            return None;
        }
        let path = self.path_table.upgrade()?.lock().get(forwarder)?.clone();
        path.record_use(Instant::now());
        drop(path.request_probes());
        let mut tunnels = path.tunnel.subscribe();
        let tunnel = tunnels.wait_for(Option::is_some).await.ok()?.clone();
        tunnel.filter(|route| route.can_extend_to(&self.direct.peer))
    }

    /// Sends calls through `route` until it fails or stalls. Returns the tunnel to use next.
    async fn use_tunnel(
        &self,
        route: &Route,
        tunnel_round_trip: &Mutex<Duration>,
    ) -> Option<TunnelReference<'_>> {
        let mut suspicion = pin!(self.tunnel_suspicion.notified());
        if self.set_tunnel(Some(route)) {
            let addresses = Vec::from_iter(route.forwarders.iter().map(|it| it.address.as_str()));
            let (target, forwarders) = (&route.peer.address, addresses.join(" and "));
            tracing::warn!("calls to {target} use a tunnel through {forwarders}");
        }
        let check_tunnel = async {
            while let Some(round_trip) = self.measure_route(route).await {
                *tunnel_round_trip.lock() = round_trip;
                let is_stalled = round_trip > STALLED_PROBE_DURATION;
                if is_stalled && self.is_comparison_due() {
                    return;
                }
                sleep(TUNNEL_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            () = check_tunnel => {}
            () = &mut suspicion => {}
        }
        let withdraw_if_down = async {
            if self.measure_route(route).await.is_none() {
                self.set_tunnel(None);
            }
            pending().await
        };
        let replacement = tokio::select! {
            replacement = self.open_tunnel(Search::Replacement(route)) => replacement,
            never = withdraw_if_down => never,
        };
        sleep(MIN_RETRY_DELAY).await;
        replacement.or_else(|| Some(self.tunnel_table.add_reference(self.tunnel.borrow().clone()?)))
    }

    /// Returns once the direct path is reliably fast, or the peer is no longer called. Nothing that
    /// the forwarder does can delay that.
    async fn wait_until_tunnel_is_unnecessary(&self, tunnel_round_trip: &Mutex<Duration>) {
        let (mut fast_count, mut total_duration) = (0, Duration::ZERO);
        while fast_count < SERIES_PROBE_COUNT as u32
            && self.state.lock().last_use_time.elapsed() < PATH_STATE_LIFETIME
        {
            let round_trip = self.measure_route(&self.direct).await;
            total_duration += round_trip.unwrap_or_default();
            fast_count += 1;
            self.record_measurement(round_trip.map(|_| total_duration / fast_count));
            let limit = STALLED_PROBE_DURATION.max(*tunnel_round_trip.lock());
            if round_trip.is_none_or(|round_trip| round_trip > limit) {
                (fast_count, total_duration) = (0, Duration::ZERO);
                sleep(TUNNEL_CHECK_INTERVAL).await;
            }
            sleep(MIN_RETRY_DELAY).await;
        }
    }

    fn is_comparison_due(&self) -> bool {
        self.state.lock().comparisons.request_search(None).is_some()
    }

    /// Returns whether a search for a first tunnel may start now.
    fn request_search(
        &self,
        get_schedule: impl FnOnce(&mut PathState) -> &mut SearchSchedule,
    ) -> Option<SearchAttempt> {
        if self.is_peer_busy() {
            return None;
        }
        let mut directory = self.directory.lock();
        let budget = directory.get_search_budget(&self.direct.peer);
        get_schedule(&mut self.state.lock()).request_search(Some(budget))
    }

    /// The path to a peer that accepts connections works, and a tunnel's handshake would wait too.
    fn is_peer_busy(&self) -> bool {
        self.links.is_in_handshake(&self.direct)
    }

    async fn measure_route(&self, route: &Route) -> Option<Duration> {
        let start_time = Instant::now();
        timeout(PATH_PROBE_TIMEOUT, self.links.probe_route(route)).await.ok()?.ok()?;
        Some(start_time.elapsed())
    }

    fn record_measurement(&self, round_trip: Option<Duration>) {
        self.record_reachability(round_trip);
        self.state.lock().measurement = Some((Instant::now(), round_trip));
    }

    fn record_reachability(&self, round_trip: Option<Duration>) {
        // No tunnel through a slower node could pass its probes.
        if round_trip.is_none_or(|round_trip| round_trip > PATH_SILENCE_TIMEOUT) {
            self.directory.lock().record_failure(&self.direct.peer);
        } else if round_trip > Some(STALLED_PROBE_DURATION) {
            self.directory.lock().record_stall(&self.direct.peer);
        }
    }
}
