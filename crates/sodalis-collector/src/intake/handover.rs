//! Tells a collector that has moved from one of two that share a name. No I/O.

use std::collections::BTreeMap;
use std::net::IpAddr;

use crate::CollectorHealth;

/// When one process of a collector has received each exporter's datagrams.
pub(super) struct ExporterArrivals(BTreeMap<IpAddr, Arrivals>);

#[derive(Default)]
struct Arrivals {
    /// From the first report of health that had records. An exporter can also come from the disk.
    first_unix_millis: Option<u64>,
    last_unix_millis: u64,
}

impl ExporterArrivals {
    pub fn from_health(health: &CollectorHealth, previous: Option<&Self>) -> Self {
        let mut exporters = BTreeMap::<_, Arrivals>::new();
        for exporter in health.listeners.iter().flat_map(|listener| &listener.exporters) {
            let millis = exporter.last_arrival_unix_millis;
            let known = previous.and_then(|it| it.0.get(&exporter.address)?.first_unix_millis);
            let arrivals = exporters.entry(exporter.address).or_default();
            let candidates = [
                known,
                arrivals.first_unix_millis,
                (exporter.counters.records > 0).then_some(millis),
            ];
            arrivals.first_unix_millis = candidates.into_iter().flatten().min();
            arrivals.last_unix_millis = arrivals.last_unix_millis.max(millis);
        }
        Self(exporters)
    }

    /// Returns whether each exporter has left this process, and has then sent to `successor`. One
    /// that sent to both may split its records between them.
    pub fn has_moved_to(&self, successor: &Self) -> bool {
        self.0.iter().all(|(address, arrivals)| {
            successor.0.get(address).and_then(|it| it.first_unix_millis)
                > Some(arrivals.last_unix_millis)
        })
    }
}
