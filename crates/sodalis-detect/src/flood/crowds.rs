//! Recognizing the suspects that are only the heaviest senders of a crowd of clients.
//!
//! A crowd is measured as the part of a surge's excess that nothing else explains. The excess has no
//! ordinary traffic, so a prober cannot measure that.

use std::ops::Range;

use foldhash::{HashMap, HashSet};

use super::buckets::Buckets;
use super::destinations::Surges;
use super::row::FloodRow;
use super::senders::Senders;
use super::traffic_key::TrafficKey;
use super::verdicts::Suspicion;
use crate::address::AddressFamily;

/// Suspects that are like clients belong to a crowd if other senders add this part of their traffic.
const MIN_CROWD_FRACTION: f32 = 0.5;

/// The traffic of one surge that is no part of a crowd.
#[derive(Default)]
struct ExplainedTraffic {
    /// That of the suspects with [`Suspicion::is_like_client`], and of the other suspects.
    clients: Buckets,
    other_suspects: Buckets,
    /// The [`Suspicion::request_port`]s of `clients`.
    request_ports: HashSet<u16>,
    /// That of new senders that are no suspects, to other ports than those.
    other_services: Buckets,
}

/// What the senders of one partition show about crowds.
#[derive(Default)]
pub struct CrowdSurvey {
    traffic: HashMap<TrafficKey, ExplainedTraffic>,
    /// The indices in [`Senders::rows`] of new senders that are no suspects.
    spared_rows: Vec<(TrafficKey, Range<usize>)>,
}

impl CrowdSurvey {
    pub fn add_suspect<F: AddressFamily>(
        &mut self,
        key: TrafficKey,
        rows: &[FloodRow<F>],
        suspicion: &Suspicion,
    ) {
        let traffic = self.traffic.entry(key).or_default();
        let buckets = match suspicion.is_like_client {
            true => {
                traffic.request_ports.extend(suspicion.request_port);
                &mut traffic.clients
            }
            false => &mut traffic.other_suspects,
        };
        rows.iter().for_each(|row| row.add_to_buckets(buckets));
    }

    pub fn add_spared_sender(&mut self, key: TrafficKey, indices: Range<usize>) {
        self.spared_rows.push((key, indices));
    }
}

/// The surges with a crowd, each with whether the suspects that send requests to one port are part of it.
pub struct Crowds(HashMap<TrafficKey, bool>);

impl Crowds {
    pub fn from_surveys<'a, F: AddressFamily>(
        partitions: impl Iterator<Item = (&'a CrowdSurvey, &'a Senders<F>)> + Clone,
        surges: &Surges,
    ) -> Self {
        let mut traffic = HashMap::<_, ExplainedTraffic>::default();
        for (key, part) in partitions.clone().flat_map(|(survey, _)| &survey.traffic) {
            let total = traffic.entry(*key).or_default();
            total.clients.merge_buckets(&part.clients);
            total.other_suspects.merge_buckets(&part.other_suspects);
            total.request_ports.extend(&part.request_ports);
        }
        // The new users of another service are no crowd around the clients of this one.
        for (survey, senders) in partitions {
            for (key, indices) in &survey.spared_rows {
                if let Some(ExplainedTraffic { request_ports, other_services, .. }) =
                    traffic.get_mut(key).filter(|it| !it.request_ports.is_empty())
                {
                    let rows = senders.rows[indices.clone()].iter();
                    let unrelated_rows = rows.filter(|row| !request_ports.contains(&{ row.port }));
                    unrelated_rows.for_each(|row| row.add_to_buckets(other_services));
                }
            }
        }
        let find_crowd = |(key, traffic): (TrafficKey, ExplainedTraffic)| {
            let [clients, other_suspects, other_services] =
                [traffic.clients, traffic.other_suspects, traffic.other_services]
                    .map(|buckets| buckets.find_peak().packets);
            let surge = surges.by_key.get(&key)?;
            let crowd = surge.excess.packets - surge.rejected_packets - other_suspects - clients;
            let min_crowd = MIN_CROWD_FRACTION * clients;
            (crowd >= min_crowd).then_some((key, crowd - other_services >= min_crowd))
        };
        Self(traffic.into_iter().filter_map(find_crowd).collect())
    }

    /// Returns whether a suspect in the surge of `key` is only one of the heaviest of many senders.
    pub fn contains_suspect(&self, key: TrafficKey, suspicion: &Suspicion) -> bool {
        suspicion.is_like_client
            && (self.0.get(&key))
                .is_some_and(|&has_requests| has_requests || suspicion.request_port.is_none())
    }
}
