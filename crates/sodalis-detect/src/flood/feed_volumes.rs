//! How much each exporter can have contributed to a flood.

use super::feeds::list_run_ranges;
use crate::Counts;
use crate::count::counter::Observation;

fn estimate_packets<Host, Address>(observations: Option<&[Observation<Host, Address>]>) -> f32 {
    let estimate = |it: &Observation<_, _>| it.sampled_packets as f32 * it.sampling_interval as f32;
    observations.unwrap_or_default().iter().map(estimate).sum()
}

impl Counts {
    /// Returns the estimated packets of the observations of each element of [`Self::list_feeds`].
    pub fn estimate_feed_packets(&self) -> impl Iterator<Item = f32> {
        list_run_ranges(&self.feed_runs).map(|(_, [ipv4, ipv6])| {
            estimate_packets(self.ipv4.observations.get(ipv4))
                + estimate_packets(self.ipv6.observations.get(ipv6))
        })
    }
}
