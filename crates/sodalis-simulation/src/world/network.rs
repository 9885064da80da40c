//! The simulated connections, below the product's path selection and above [`super::transmission`].

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sodalis_net::paths::{Links, PROBE_PADDING_LENGTH, PathSelector, Route};
use sodalis_net::timeouts::{CONNECT_TIMEOUT, CONNECTION_SILENCE_TIMEOUT, SILENCE_CHECK_INTERVAL};
use sodalis_net::{CallError, ConnectionFailure, Message, Peer, Request, Transport};
use sodalis_protocol::rpc::{Lane, decode_message, encode_message};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Duration, Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tracing::Instrument;

use super::message_size::compute_message_size;
use super::transmission::{Departure, Failure, Hops};
use super::{Conditions, Machine, Process};

/// A collector's frames count when they are issued. Those that wait for a connection leave together,
/// possibly in the next period.
pub(crate) const FRAME_METHOD: &str = "intake.push_frame.v1";

/// A request that a server has answered, whether or not the answer arrives.
pub struct Exchange<'a> {
    pub client: &'a Machine,
    pub server: &'a Machine,
    pub method: &'static str,
    pub request: &'a Message,
    pub response: &'a Result<Message, CallError>,
}

/// Describes a request, or a successful response, that is about to leave its sender.
pub struct Envelope<'a> {
    pub sender: &'a Machine,
    pub recipient: &'a Machine,
    pub method: &'static str,
    pub is_response: bool,
}

/// Applies `alter` to the body of `message`, which must encode a `T`.
pub fn alter_body<T: Serialize + DeserializeOwned>(
    message: &mut Message,
    alter: impl FnOnce(&mut T),
) {
    let mut value = decode_message(&message.body).expect("the body has the type of its method");
    alter(&mut value);
    message.body = encode_message(&value).into();
}

#[async_trait::async_trait]
impl Transport for Process {
    async fn send_request(&self, peer: &Peer, request: Request) -> Result<Message, CallError> {
        if !self.exited.is_cancelled() {
            if request.method == FRAME_METHOD {
                self.machine.world.count_traffic(&self.machine, FRAME_METHOD, 1, 0);
            }
            if let Some(server) = self.machine.world.find_machine(&peer.address)
                && let Some(delay) = find_delay(&self.machine, &server, request.method)
            {
                sleep(delay).await;
            }
            let response = self.paths.send_request(peer, request).await;
            if !self.exited.is_cancelled() {
                return response;
            }
        }
        pending().await
    }

    async fn wait_for_member_thread(&self) {
        self.machine.use_cpu(Duration::ZERO, true).await;
    }

    fn find_path_selector(&self) -> Option<&PathSelector> {
        Some(&self.paths)
    }

    fn draw_jitter_seed(&self) -> u64 {
        self.machine.world.draw_number(0..=u64::MAX)
    }
}

pub(super) struct SimulatedLinks {
    pub machine: Arc<Machine>,
    pub exited: CancellationToken,
    pub connections: Mutex<BTreeMap<(Route, Lane), Arc<Connection>>>,
}

pub(super) struct Connection {
    lane: Lane,
    /// Towards the server, and back. A large message has exclusive use of its direction.
    directions: [(Hops, tokio::sync::Mutex<()>); 2],
    session: OnceCell<Session>,
    last_frame_time: Mutex<Instant>,
    failure: CancellationToken,
}

struct Session {
    server: Weak<Process>,
    window: Semaphore,
}

impl SimulatedLinks {
    fn get_connection(&self, route: &Route, lane: Lane) -> Result<Arc<Connection>, CallError> {
        let (key, mut connections) = ((route.clone(), lane), self.connections.lock());
        if let Some(connection) = connections.get(&key).filter(|it| it.is_open()) {
            return Ok(connection.clone());
        }
        let mut hops = Hops(vec![self.machine.clone()]);
        for peer in route.list_hops() {
            let machine = self.machine.world.find_machine(&peer.address);
            let machine = machine.filter(|machine| machine.identity.party == peer.party);
            hops.0.push(machine.ok_or(CallError::Connection(
                format!("no server at {}", peer.address).as_str().into(),
            ))?);
        }
        let connection = Arc::new(Connection {
            lane,
            directions: [hops.clone(), hops.reverse_direction()].map(|it| (it, Default::default())),
            session: OnceCell::new(),
            last_frame_time: Mutex::new(Instant::now()),
            failure: self.exited.child_token(),
        });
        connections.insert(key, connection.clone());
        let connecting = connection.clone();
        tokio::spawn(async move {
            connecting.failure.run_until_cancelled(connecting.wait_for_session()).await;
        });
        Ok(connection)
    }

    async fn wait_for_egress(&self) {
        self.machine.wait_until_resumed().await;
        if self.machine.conditions.borrow().has_blocked_egress {
            let _ = self.machine.conditions.subscribe().wait_for(|it| !it.has_blocked_egress).await;
        }
    }
}

#[async_trait::async_trait]
impl Links for SimulatedLinks {
    async fn send_on_route(&self, route: &Route, request: Request) -> Result<Message, CallError> {
        self.wait_for_egress().await;
        let connection = self.get_connection(route, request.lane)?;
        let call = async {
            let _permit = connection.wait_for_session().await.window.acquire().await;
            // A request that has left runs until its cancellation has arrived too.
            let cancellation = CancellationToken::new();
            let _cancel_on_drop = cancellation.clone().drop_guard();
            let call = tokio::spawn(connection.clone().run_call(request, cancellation));
            call.await.unwrap_or(Err(Failure::Silence))
        };
        connection.run_until_failure(call).await?
    }

    async fn probe_route(&self, route: &Route) -> Result<(), CallError> {
        self.wait_for_egress().await;
        let connection = self.get_connection(route, Lane::Control)?;
        connection.run_until_failure(connection.send_ping(PROBE_PADDING_LENGTH)).await
    }

    fn prepare_route(&self, route: &Route, lane: Lane) {
        let _ = self.get_connection(route, lane);
    }

    fn close_route(&self, route: &Route) {
        for (_, connection) in self.connections.lock().extract_if(.., |key, _| key.0 == *route) {
            connection.failure.cancel();
        }
    }

    fn draw_random(&self) -> u64 {
        self.machine.world.draw_number(0..=u64::MAX)
    }
}

impl Connection {
    fn get_client(&self) -> &Arc<Machine> {
        &self.directions[0].0.0[0]
    }

    fn get_server(&self) -> &Arc<Machine> {
        &self.directions[1].0.0[0]
    }

    fn find_server_process(&self) -> Option<Arc<Process>> {
        self.session.get()?.server.upgrade().filter(|process| !process.exited.is_cancelled())
    }

    /// The kernel closes the connections of a process that has exited, if it has power.
    fn is_open(&self) -> bool {
        let has_exited = self.session.initialized() && self.find_server_process().is_none();
        !self.failure.is_cancelled()
            && (!has_exited || self.get_server().conditions.borrow().is_powered_off)
    }

    async fn wait_for_session(&self) -> &Session {
        let handshake = async {
            let (hops, capacity) = (&self.directions[0].0, self.get_client().world.get_capacity());
            let find_listener =
                || self.get_server().get_process().filter(|it| it.router.lock().is_some());
            if capacity.has_handshakes || find_listener().is_none() {
                // TCP; and for a tunnel, TLS with the forwarder and its probe of the target.
                for _ in 1..hops.0.len() {
                    hops.exchange_packets(0, Duration::ZERO, true).await?;
                }
                find_listener().ok_or(Failure::Reset)?;
                hops.exchange_packets(0, capacity.handshake_cpu_time, false).await?;
            }
            let server = find_listener().ok_or(Failure::Reset)?;
            let quota = server.get_quota(&self.get_client().identity.party);
            let window = Semaphore::new(quota.get_connection_window().0);
            Ok(Session { server: Arc::downgrade(&server), window })
        };
        let connect = || async {
            if let Ok(Some(session)) = timeout(CONNECT_TIMEOUT, wait_for_outcome(handshake)).await {
                return session;
            }
            self.failure.cancel();
            pending().await
        };
        match self.session.get() {
            Some(session) => session,
            None => Box::pin(self.session.get_or_init(connect)).await,
        }
    }

    async fn run_until_failure<T>(
        &self,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, CallError> {
        let outcome = tokio::select! {
            biased;
            () = self.failure.cancelled() => None,
            outcome = wait_for_outcome(work) => outcome,
            () = self.detect_silence(), if !self.lane.is_long_poll() => None,
        };
        outcome.ok_or_else(|| {
            self.failure.cancel();
            CallError::Connection(ConnectionFailure {
                cause: format!("{}: refused, reset or silent", self.get_server().address),
                was_established: self.session.initialized() && self.directions[0].0.0.len() == 2,
            })
        })
    }

    async fn detect_silence(&self) {
        let mut frame_time = Instant::now();
        loop {
            sleep_until(frame_time + 2 * SILENCE_CHECK_INTERVAL).await;
            if *self.last_frame_time.lock() <= frame_time {
                self.get_client().wait_until_resumed().await;
                let ping = Box::pin(wait_for_outcome(self.send_ping(0)));
                let _ =
                    timeout(CONNECTION_SILENCE_TIMEOUT - 2 * SILENCE_CHECK_INTERVAL, ping).await;
                let is_paused = self.get_client().conditions.borrow().is_paused;
                if *self.last_frame_time.lock() <= frame_time && !is_paused {
                    return;
                }
            }
            frame_time = frame_time.max(*self.last_frame_time.lock());
        }
    }

    async fn send_ping(&self, padding_length: usize) -> Result<(), Failure> {
        self.wait_for_session().await;
        let cpu_time = self.get_client().world.get_capacity().message_cpu_time;
        self.directions[0].0.exchange_packets(padding_length, cpu_time, true).await?;
        self.find_server_process().ok_or(Failure::Reset)?;
        *self.last_frame_time.lock() = Instant::now();
        Ok(())
    }

    async fn run_call(
        self: Arc<Self>,
        Request { method, message: original, deadline, .. }: Request,
        cancellation: CancellationToken,
    ) -> Result<Result<Message, CallError>, Failure> {
        let (client, server, hops) = (self.get_client(), self.get_server(), &self.directions[0].0);
        let forwarders = &hops.0[1..hops.0.len() - 1];
        if forwarders
            .iter()
            .any(|it| it.conditions.borrow().withheld_tunnel_lanes.contains(&self.lane))
        {
            cancellation.cancelled().await;
        }
        let envelope = Envelope { sender: client, recipient: server, method, is_response: false };
        let request = client.world.intercept_message(envelope, original.clone()).await;
        let timeout = deadline - Instant::now();
        self.transfer_message(0, method, &request, &cancellation).await?;
        let process = self.find_server_process().ok_or(Failure::Reset)?;
        let router = process.router.lock().clone().ok_or(Failure::Reset)?;
        server.world.record_event(&(&client.address, &server.address, method));
        let handler = async {
            let (quota, byte_count) = (
                process.get_quota(&client.identity.party),
                compute_message_size(&server.world, [client, server], method, &request).0,
            );
            quota.throttle_frame(byte_count).await;
            let _reservation = quota.reserve_request(byte_count)?;
            let deadline = Instant::now() + timeout;
            router.handle_until(client.identity.clone(), method, request.clone(), deadline).await
        };
        let cancellation_arrival = async {
            cancellation.cancelled().await;
            wait_for_outcome(hops.wait_for_arrival(Departure::Complete)).await;
        };
        let span = tracing::error_span!(parent: None, "process", name = %server.identity.name);
        let response = tokio::select! {
            biased;
            () = process.exited.cancelled() => None,
            response = handler.instrument(span) => Some(response.map_err(CallError::into_remote)),
            () = cancellation_arrival => return Err(Failure::Silence),
        };
        let Some(response) = response.filter(|_| !process.exited.is_cancelled()) else {
            if server.conditions.borrow().is_powered_off {
                return Err(Failure::Silence);
            }
            self.directions[1].0.wait_for_arrival(Departure::Complete).await?;
            return Err(Failure::Reset);
        };
        let exchange = Exchange { client, server, method, request: &original, response: &response };
        server.world.observe_exchange(&exchange);
        let envelope = Envelope { sender: server, recipient: client, method, is_response: true };
        let response = match response {
            Ok(message) => Ok(server.world.intercept_message(envelope, message).await),
            error => error,
        };
        let message = response.clone().unwrap_or_default();
        self.transfer_message(1, method, &message, &cancellation).await?;
        *self.last_frame_time.lock() = Instant::now();
        Ok(response)
    }

    async fn transfer_message(
        &self,
        direction_index: usize,
        method: &'static str,
        message: &Message,
        cancellation: &CancellationToken,
    ) -> Result<(), Failure> {
        let (hops, exclusive_use) = &self.directions[direction_index];
        let (sender, recipient) = (&hops.0[0], &hops.0[hops.0.len() - 1]);
        let (world, capacity) = (&sender.world, sender.world.get_capacity());
        let (byte_count, gate_bytes) =
            compute_message_size(world, [sender, recipient], method, message);
        let compute_cpu_time = |count, nanos| Duration::from_nanos((count as f64 * nanos) as u64);
        let cpu_time =
            capacity.message_cpu_time + compute_cpu_time(byte_count, capacity.cpu_nanos_per_byte);
        let departure = async {
            if gate_bytes > 0 {
                sender
                    .use_cpu(compute_cpu_time(gate_bytes, capacity.cpu_nanos_per_gate_byte), false)
                    .await;
            }
            sender.use_cpu(cpu_time, self.lane.is_control()).await;
            let is_call = direction_index == 0 && method != FRAME_METHOD;
            world.count_traffic(sender, method, usize::from(is_call), 0);
            let on_sent = |chunk_bytes| {
                world.count_traffic(sender, method, 0, chunk_bytes);
                // The server reports the progress of a large request.
                if chunk_bytes < byte_count && self.find_server_process().is_some() {
                    *self.last_frame_time.lock() = Instant::now();
                }
            };
            if direction_index == 0 {
                let is_stalled = |it: &Conditions| {
                    (self.lane == Lane::Bulk
                        || self.lane == Lane::Control && it.stalls_control_lane)
                        && it.stalled_bulk_addresses.contains(&recipient.address)
                };
                if is_stalled(&sender.conditions.borrow()) {
                    let _ = sender.conditions.subscribe().wait_for(|it| !is_stalled(it)).await;
                }
                recipient.pass_port(byte_count).await;
            }
            hops.send_bytes(exclusive_use, byte_count, on_sent).await
        };
        let departure = cancellation.run_until_cancelled(departure).await;
        hops.wait_for_arrival(departure.ok_or(Failure::Silence)?).await?;
        recipient.use_cpu(cpu_time, self.lane.is_control()).await;
        Ok(())
    }
}

/// Returns `None` after a reset. TCP loses no single message, so a lost one ends its connection too.
async fn wait_for_outcome<T>(work: impl Future<Output = Result<T, Failure>>) -> Option<T> {
    let result = work.await;
    if matches!(result, Err(Failure::Silence)) {
        tokio::time::sleep(CONNECTION_SILENCE_TIMEOUT).await;
    }
    result.ok()
}

/// Returns the delay of a call if `client` or `server` withholds it.
fn find_delay(client: &Machine, server: &Machine, method: &str) -> Option<Duration> {
    let mut machines = [client, server].into_iter().enumerate();
    let (index, withholding) =
        machines.find_map(|(index, it)| Some((index, it.conditions.borrow().withholding?)))?;
    withholding.find_delay([&client.identity.party, &server.identity.party], index, method)
}
