//! The simulated [`Transport`]: delay, loss, resets and partitions.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use sodalis_net::{CallError, Message, Peer, Transport};
use sodalis_protocol::rpc::Lane;
use tokio::time::sleep;
use tracing::Instrument;

use super::{Machine, Process};

/// Half of the reference cluster's round trip between two parties.
const WIDE_AREA_DELAY: Duration = Duration::from_millis(10);
/// The longest time that a message waits for a partition to heal, as in a TCP send buffer.
const MAX_BUFFERING_TIME: Duration = Duration::from_secs(20);

/// A request that a server has answered, whether or not the answer arrives.
pub struct Exchange<'a> {
    pub client: &'a Machine,
    pub server: &'a Machine,
    pub method: &'static str,
    pub request: &'a Message,
    pub response: &'a Result<Message, CallError>,
}

#[async_trait::async_trait]
impl Transport for Process {
    fn draw_jitter_seed(&self) -> u64 {
        sodalis_host::Host::generate_public_random(self)
    }

    async fn send_request(
        &self,
        peer: &Peer,
        _: Lane,
        method: &'static str,
        request: Message,
    ) -> Result<Message, CallError> {
        self.machine.wait_until_resumed().await;
        if self.exited.is_cancelled() {
            return pending().await;
        }
        let server = self.machine.world.find_machine(&peer.address);
        let Some(server) = server.filter(|server| server.identity.party == peer.party) else {
            return Err(CallError::Connection(format!("no server at {}", peer.address)));
        };
        // A request that has left runs even if its caller gives up or exits.
        let call = tokio::spawn(deliver_request(self.machine.clone(), server, method, request));
        match call.await {
            Ok(Some(response)) if !self.exited.is_cancelled() => response,
            _ => pending().await,
        }
    }
}

/// Returns `None` if the client never gets an answer.
async fn deliver_request(
    client: Arc<Machine>,
    server: Arc<Machine>,
    method: &'static str,
    request: Message,
) -> Option<Result<Message, CallError>> {
    let create_error =
        |cause: &str| Err(CallError::Connection(format!("{}: {cause}", server.address)));
    let process_at_departure = server.get_process();
    if transmit_message(&client, &server).await? == Transmission::Reset {
        return Some(create_error("reset"));
    }
    let router = process_at_departure.as_ref().and_then(|process| process.router.lock().clone());
    let response = match process_at_departure.zip(router) {
        Some((process, router)) => {
            server.world.record_event(&(&client.address, &server.address, method));
            let span = tracing::error_span!("process", name = %server.identity.name);
            let handler = router.handle_request(client.identity.clone(), method, request.clone());
            let response = process.exited.run_until_cancelled(handler.instrument(span)).await;
            response.filter(|_| !process.exited.is_cancelled())
        }
        None => None,
    };
    if let Some(response) = &response {
        let exchange =
            Exchange { client: &client, server: &server, method, request: &request, response };
        server.world.observe_exchange(&exchange);
    } else if server.conditions.borrow().is_powered_off {
        return None;
    }
    Some(match transmit_message(&server, &client).await? {
        Transmission::Delivered => response.unwrap_or_else(|| create_error("refused")),
        Transmission::Reset => create_error("reset"),
    })
}

#[derive(PartialEq)]
enum Transmission {
    Delivered,
    Reset,
}

/// Waits until one message has arrived. Returns `None` if it is lost silently.
async fn transmit_message(source: &Machine, destination: &Machine) -> Option<Transmission> {
    let world = &source.world;
    source.wait_until_resumed().await;
    let mut delay = world.draw_millis(0..=1);
    if source.identity.party != destination.identity.party {
        delay += WIDE_AREA_DELAY;
    }
    let mut is_reset = false;
    for machine in [source, destination] {
        let conditions = machine.conditions.borrow().clone();
        delay += conditions.network_delay.mul_f64(world.draw_number(0.5..1.0));
        if world.draw_bool(conditions.loss_probability) {
            delay += world.draw_millis(200..=600);
            is_reset |= world.draw_bool(0.3);
        }
    }
    sleep(delay).await;
    if world.is_link_blocked(source, destination) {
        let buffering_time = MAX_BUFFERING_TIME.mul_f64(world.draw_number(0.0..1.0));
        let healed = world.wait_until_link_is_open(source, destination);
        tokio::time::timeout(buffering_time, healed).await.ok()?;
    }
    destination.wait_until_resumed().await;
    Some(if is_reset { Transmission::Reset } else { Transmission::Delivered })
}
