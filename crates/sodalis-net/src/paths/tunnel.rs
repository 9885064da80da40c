//! Closes the connections of a tunnel as soon as no search, selection or call refers to it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Links, Route};

/// The number of [`TunnelReference`]s to each tunnel to one peer.
pub struct TunnelTable {
    links: Arc<dyn Links>,
    reference_counts: Mutex<BTreeMap<Route, usize>>,
}

/// Keeps the connections of `route` open.
pub struct TunnelReference<'a> {
    table: &'a TunnelTable,
    pub route: Route,
}

impl TunnelTable {
    pub fn new(links: Arc<dyn Links>) -> Self {
        Self { links, reference_counts: Mutex::default() }
    }

    pub fn add_reference(&self, route: Route) -> TunnelReference<'_> {
        *self.reference_counts.lock().entry(route.clone()).or_default() += 1;
        TunnelReference { table: self, route }
    }
}

impl Drop for TunnelReference<'_> {
    fn drop(&mut self) {
        let mut counts = self.table.reference_counts.lock();
        let count = counts.get_mut(&self.route).expect("every reference is counted");
        *count -= 1;
        if *count == 0 {
            counts.remove(&self.route);
            self.table.links.close_route(&self.route);
        }
    }
}
