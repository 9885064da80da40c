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
    /// That of the suspects with [`Suspicion::is_like_client`].
    clients: Buckets,
    /// Their [`Suspicion::request_port`]s.
    client_ports: HashSet<Option<u16>>,
    others: Buckets,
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
        let ExplainedTraffic { clients, client_ports, others } =
            self.traffic.entry(key).or_default();
        client_ports.extend(suspicion.is_like_client.then_some(suspicion.request_port));
        let buckets = if suspicion.is_like_client { clients } else { others };
        rows.iter().for_each(|row| row.add_to_buckets(buckets));
    }

    pub fn add_spared_sender(&mut self, key: TrafficKey, indices: Range<usize>) {
        self.spared_rows.push((key, indices));
    }
}

/// Returns the surges in which the suspects that are like clients are only the heaviest of many senders.
pub fn find_crowds<'a, F: AddressFamily>(
    partitions: impl Iterator<Item = (&'a CrowdSurvey, &'a Senders<F>)> + Clone,
    surges: &Surges,
) -> HashSet<TrafficKey> {
    let mut traffic = HashMap::<_, ExplainedTraffic>::default();
    for (key, part) in partitions.clone().flat_map(|(survey, _)| &survey.traffic) {
        let total = traffic.entry(*key).or_default();
        total.clients.merge_buckets(&part.clients);
        total.client_ports.extend(&part.client_ports);
        total.others.merge_buckets(&part.others);
    }
    traffic.retain(|key, it| !it.client_ports.is_empty() && surges.by_key.contains_key(key));
    // The new users of another service are no crowd around the clients of this one.
    for (survey, senders) in partitions {
        for (key, indices) in &survey.spared_rows {
            let Some(ExplainedTraffic { client_ports, others, .. }) = traffic.get_mut(key) else {
                continue;
            };
            if !client_ports.contains(&None) {
                let rows = senders.rows[indices.clone()].iter();
                let unrelated_rows = rows.filter(|row| !client_ports.contains(&Some(row.port)));
                unrelated_rows.for_each(|row| row.add_to_buckets(others));
            }
        }
    }
    traffic.retain(|key, ExplainedTraffic { clients, others, .. }| {
        let [clients, others] = [clients, others].map(|it| it.find_peak().packets);
        surges.by_key[key].excess.packets - others - clients >= MIN_CROWD_FRACTION * clients
    });
    traffic.into_keys().collect()
}
