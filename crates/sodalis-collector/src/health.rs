//! The state of collectors, for the member's own operators.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sodalis_flow::{ExporterHealth, Rejections};
use sodalis_protocol::release::Release;
use tokio::time::Instant;

use super::OtherExporters;
use super::socket::FlowSocket;

const WARNING_INTERVAL: Duration = Duration::from_secs(60);
const MAX_LOGGED_WARNINGS: usize = 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CollectorHealth {
    pub listeners: Vec<ListenerHealth>,
    /// Batches of counts that were discarded from a full queue, or after their epoch had closed.
    pub discarded_batches: u64,
    /// Absent for the embedded collector, and until a separate one has reported.
    pub release: Option<Release>,
}

impl CollectorHealth {
    pub fn update_listener(&mut self, health: ListenerHealth) {
        match self.listeners.binary_search_by_key(&health.address, |listener| listener.address) {
            Ok(index) => self.listeners[index] = health,
            Err(index) => self.listeners.insert(index, health),
        }
    }
}

/// Counts are totals since the collector started.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListenerHealth {
    pub address: SocketAddr,
    pub requested_buffer_bytes: u64,
    pub granted_buffer_bytes: u64,
    /// Datagrams that the kernel dropped because the buffer was full, if it reports them.
    pub kernel_drops: Option<u64>,
    pub rejections: Rejections,
    pub forward_failures: u64,
    pub exporters: Vec<ExporterHealth>,
    /// Present if the listener has too many exporters to list them all.
    pub other_exporters: Option<OtherExporters>,
}

impl ListenerHealth {
    pub(super) fn new(socket: &FlowSocket, requested_buffer_bytes: usize) -> Self {
        Self {
            address: socket.address,
            requested_buffer_bytes: requested_buffer_bytes as u64,
            granted_buffer_bytes: socket.receive_buffer_bytes as u64,
            kernel_drops: None,
            rejections: Rejections::default(),
            forward_failures: 0,
            exporters: Vec::new(),
            other_exporters: None,
        }
    }

    /// Describes each fault of the socket and of its exporters, and its remedy.
    pub fn list_warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        if self.granted_buffer_bytes < self.requested_buffer_bytes {
            warnings.push(format!(
                "the receive buffer is only {} bytes; run `sysctl -w net.core.rmem_max={}`",
                self.granted_buffer_bytes, self.requested_buffer_bytes
            ));
        }
        if let Some(count @ 1..) = self.kernel_drops {
            warnings.push(format!(
                "the kernel dropped {count} datagrams; raise `receive_buffer_mib`, or spread the \
                 exporters over more listeners"
            ));
        }
        if let Rejections { datagrams, last_source: Some(source) } = self.rejections {
            warnings.push(format!(
                "{datagrams} datagrams rejected, the last from {source}; list each exporter in \
                 [[collector.exporters]]"
            ));
        }
        if self.forward_failures > 0 {
            warnings.push(format!("{} datagrams could not be forwarded", self.forward_failures));
        }
        for exporter in &self.exporters {
            let prefix_address = |warning| format!("exporter {}: {warning}", exporter.address);
            warnings.extend(exporter.list_warnings().into_iter().map(prefix_address));
        }
        if let Some(others) = &self.other_exporters {
            let listed_count = others.silent_addresses.len() + others.faulty_addresses.len();
            let total_count = others.silent_count.saturating_add(others.faulty_count);
            if let count @ 1.. = total_count.saturating_sub(listed_count) {
                warnings.push(format!(
                    "{count} further exporters are silent or have warnings, and are not listed"
                ));
            }
        }
        warnings
    }
}

/// Logs the warnings that are new or whose counts grew. A listener's first fault appears at once,
/// and later changes at most once a minute.
#[derive(Default)]
pub(super) struct WarningLog {
    logged: Vec<String>,
    next_time: Option<Instant>,
}

impl WarningLog {
    pub fn log_changes(&mut self, health: &ListenerHealth) {
        if self.next_time.is_some_and(|time| Instant::now() < time) {
            return;
        }
        let warnings = health.list_warnings();
        let changed = warnings.iter().filter(|warning| self.logged.binary_search(warning).is_err());
        for warning in changed.take(MAX_LOGGED_WARNINGS) {
            tracing::warn!(listener = %health.address, "{warning}");
            // The buffer warning at the start must not delay the first warning about a sender.
            let has_senders = !health.exporters.is_empty() || health.rejections.datagrams > 0;
            self.next_time = has_senders.then(|| Instant::now() + WARNING_INTERVAL);
        }
        self.logged = warnings;
        self.logged.sort();
    }
}
