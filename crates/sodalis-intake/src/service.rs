//! The gateway's answers to its collector processes.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use sodalis_collector::ClockAccuracy;
use sodalis_collector::link::{
    FrameReceipt, GatewayState, GetAssignment, GetSourceChanges, GetVersions, Heartbeat,
    PushCounts, PushFrame,
};
use sodalis_net::{CallError, Caller, Router};
use sodalis_protocol::Name;
use sodalis_protocol::rpc::decode_message;
use tokio::time::Instant;

use super::Shared;
use super::collectors::CollectorTable;

pub(super) fn add_routes(router: &mut Router, shared: &Arc<Shared>) {
    router.add_route(shared, |shared, caller, frame| ready(shared.handle_frame(caller, frame)));
    router.add_route(shared, |shared, caller, beat| ready(shared.handle_heartbeat(caller, beat)));
    router.add_route(shared, |shared, _, GetAssignment| {
        ready(Ok((shared.incarnation, shared.assignment.lock().clone())))
    });
    router.add_route(shared, |shared, _, GetSourceChanges { incarnation, known_version }| {
        let version = shared.assignment.lock().version;
        let changes = shared.source_changes.lock().list_changes(known_version, version);
        ready(Ok(changes.filter(|_| incarnation == shared.incarnation)))
    });
    router.add_route(shared, |shared, _, GetVersions { known_version }| {
        ready(Ok(shared.consortium.borrow().get_next_versions(known_version).to_vec()))
    });
}

impl Shared {
    fn handle_heartbeat(
        &self,
        caller: Caller,
        heartbeat: Heartbeat,
    ) -> Result<GatewayState, CallError> {
        let state = heartbeat.decode_state().map_err(CallError::from_invalid_request)?;
        let now = Instant::now();
        self.collectors.send_modify(|table| {
            table.restore_from_collector(heartbeat.expected_collectors);
            let instance = table.record_message(&caller.name, heartbeat.instance);
            instance.record_uptime(Duration::from_millis(state.uptime_millis), now);
            instance.update_state(state);
        });
        let is_replaced =
            self.collectors.borrow().has_newer_process(&caller.name, heartbeat.instance, now);
        let (mut clock, first_usable_epoch) =
            (self.read_clock(), *self.get_usable_epochs().start());
        if clock.is_stale {
            // The collector then continues its own time, which is right.
            clock.accuracy = ClockAccuracy::Unsynchronized;
        }
        let configuration_version = self.consortium.borrow().get_latest().version;
        let assignment_version = self.assignment.lock().version;
        let open_epoch = *self.open_epoch.lock();
        Ok(GatewayState {
            incarnation: self.incarnation,
            clock,
            first_usable_epoch,
            open_epoch,
            assignment_version,
            configuration_version,
            is_replaced,
            expected_collectors: self.collectors.borrow().list_remote_names(),
        })
    }

    fn handle_frame(&self, caller: Caller, frame: PushFrame) -> Result<FrameReceipt, CallError> {
        if !self.is_synchronized() {
            return Err(CallError::from_unavailability("no two groups have reported their time"));
        }
        let mut result = Ok([0; 8]);
        // The lock keeps a later message from advancing the watermark before these counts are queued.
        self.collectors.send_if_modified(|table| {
            let instance = table.record_message(&caller.name, frame.instance);
            instance.record_frame(&frame);
            let (offset, messages) = match instance.assembler.add_frame(&frame) {
                Ok(assembled) => assembled,
                Err(error) => {
                    result = Err(CallError::from_invalid_request(error));
                    return false;
                }
            };
            result = Ok(offset.to_le_bytes());
            for message in &messages {
                match decode_message(message) {
                    Ok(push) => self.accept_counts(table, &caller.name, frame.instance, push),
                    Err(error) => result = Err(CallError::from_invalid_request(error)),
                }
            }
            !messages.is_empty()
        });
        result
            .map(|received_offset| FrameReceipt { incarnation: self.incarnation, received_offset })
    }

    fn accept_counts(
        &self,
        table: &mut CollectorTable,
        name: &Name,
        instance: u64,
        push: PushCounts,
    ) {
        let PushCounts { gateway_incarnation, mut batches, progress, traffic, health } = push;
        let start_epoch = self.get_start_epoch();
        if gateway_incarnation != Some(self.incarnation) {
            // An earlier process may have saved these counts, and stopped before its response.
            batches.retain(|(epoch, _)| *epoch > start_epoch);
        }
        table.has_records |= batches.iter().any(|(epoch, _)| *epoch >= start_epoch);
        table.record_message(name, instance).progress = progress;
        batches.into_iter().for_each(|(epoch, counts)| self.push_batch(epoch, counts));
        *self.traffic.lock() += traffic;
        if let Some(health) = health {
            table.update_health(name.clone(), health);
        }
    }
}
