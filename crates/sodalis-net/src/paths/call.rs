//! Sends one request on the direct path, in a tunnel, or both.

use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use sodalis_base::rpc::Lane;
use tokio::time::{Instant, sleep_until, timeout};

use super::Route;
use super::monitor::Path;
use crate::timeouts::{DIRECT_ATTEMPT_DELAY, TUNNEL_STALL_TIMEOUT, compute_transfer_allowance};
use crate::{CallError, Message, Request};

/// Bounds the copies of one request, whatever the forwarders do.
const MAX_TUNNEL_ATTEMPT_COUNT: usize = 2;

impl Path {
    pub async fn send_request(self: &Arc<Self>, request: Request) -> Result<Message, CallError> {
        let start_time = Instant::now();
        self.record_use(start_time);
        let send_directly = || self.links.send_on_route(&self.direct, request.clone()).fuse();
        let send_in_tunnel = |route| self.send_in_tunnel(route, request.clone()).boxed().fuse();
        let mut tunnels = self.tunnel.subscribe();
        let first_tunnel = tunnels.borrow_and_update().clone();
        let (mut direct, mut tunnelled, overdue_delay) = match first_tunnel {
            None => (send_directly(), Fuse::terminated(), self.get_overdue_delay()),
            Some(route) => {
                let allowance = compute_transfer_allowance(request.message.count_bytes());
                (Fuse::terminated(), send_in_tunnel(route), DIRECT_ATTEMPT_DELAY + allowance)
            }
        };
        let mut has_tried_direct = !direct.is_terminated();
        let mut tunnel_attempt_count = usize::from(!has_tried_direct);
        let overdue_time = start_time + overdue_delay.min((request.deadline - start_time) / 2);
        let mut overdue = pin!(sleep_until(overdue_time).fuse());
        let mut _probing = None;
        loop {
            let result = tokio::select! {
                biased;
                result = &mut direct => result,
                result = &mut tunnelled => result,
                () = &mut overdue, if !request.lane.is_long_poll() || !has_tried_direct => {
                    match std::mem::replace(&mut has_tried_direct, true) {
                        true => _probing = Some(self.request_probes()),
                        false => direct = send_directly(),
                    }
                    continue;
                }
                _ = tunnels.changed(),
                    if has_tried_direct && tunnel_attempt_count < MAX_TUNNEL_ATTEMPT_COUNT =>
                {
                    if let Some(route) = tunnels.borrow_and_update().clone() {
                        tunnelled = send_in_tunnel(route);
                        tunnel_attempt_count += 1;
                    }
                    continue;
                }
            };
            if !matches!(result, Err(CallError::Connection(_))) {
                return result;
            }
            _probing = Some(self.request_probes());
            if !std::mem::replace(&mut has_tried_direct, true) {
                direct = send_directly();
            } else if direct.is_terminated() && tunnelled.is_terminated() {
                // The peer is probably dead, so the caller must not wait for a tunnel.
                return result;
            }
        }
    }

    async fn send_in_tunnel(&self, route: Route, request: Request) -> Result<Message, CallError> {
        let is_bulk = request.lane == Lane::Bulk;
        let stall_timeout = (TUNNEL_STALL_TIMEOUT
            + compute_transfer_allowance(request.message.count_bytes()))
        .min((request.deadline - Instant::now()) * 3 / 4);
        let _tunnel = self.tunnel_table.add_reference(route.clone());
        let mut call = self.links.send_on_route(&route, request);
        let result = match timeout(stall_timeout, &mut call).await {
            Ok(result) => result,
            Err(_) => {
                // Probes use the control lane, so they miss a forwarder that holds back only this one.
                if is_bulk {
                    self.suspect_tunnel(&route);
                }
                call.await
            }
        };
        if matches!(result, Err(CallError::Connection(_))) {
            self.suspect_tunnel(&route);
        }
        result
    }
}
