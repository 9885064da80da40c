//! Runs one member's traffic through a meter and a detector with the default settings.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;

use ipnet::IpNet;
use sodalis_detect::{Counter, Detector, MemberSettings};
use sodalis_flow::OmittedRecords;
use sodalis_protocol::{DetectionSettings, Epoch};
use sodalis_sketch::{Attributes, Level, Prefix};

use crate::catalog::{
    ADDRESS_SPACE, ATTACK_OCTET, Attack, Surge, UNUSED_SPACE, list_background_workloads,
};
use crate::meter::{MeterSettings, START_UNIX_SECONDS, TOTAL_SECONDS};
use crate::traffic::Link;

/// The start of the surge at each of three members.
pub const SURGE_STARTS: [f64; 3] = [613.0, 617.5, 626.0];
const SURGE_SECONDS: f64 = 90.0;
const EPOCH_SECONDS: usize = 10;

/// The votes for source prefixes, by epoch index and prefix.
pub type Votes = BTreeMap<(usize, IpNet), Attributes>;

pub struct Member {
    index: usize,
    link: Link,
}

impl Member {
    /// Each member draws its own connections and samples, from the same populations of hosts.
    pub fn new(index: usize, meter: MeterSettings, surge: &Surge) -> Self {
        let mut link = Link::new(meter, index as u64);
        let whole_period = 0.0..TOTAL_SECONDS as f64;
        for workload in list_background_workloads() {
            link.send_workload(&workload, 1.0, whole_period.clone(), 0.0);
        }
        // The ramp spreads the active timeouts of the streams.
        link.send_workload(
            &surge.get_ordinary_workload(),
            surge.baseline_fraction,
            whole_period,
            60.0,
        );
        let period = SURGE_STARTS[index]..SURGE_STARTS[index] + SURGE_SECONDS;
        link.send_workload(&surge.peak, 1.0 - surge.baseline_fraction, period, surge.ramp_seconds);
        Self { index, link }
    }

    pub fn add_attack(&mut self, attack: &Attack, period: Range<f64>) {
        self.link.send_workload(&attack.workload, 1.0, period, 0.0);
    }

    /// Counts each record in the epoch of its arrival, as a collector does.
    pub fn collect_votes(mut self) -> Votes {
        let settings = MemberSettings {
            address_space: vec![ADDRESS_SPACE.parse().unwrap()],
            unused_space: vec![UNUSED_SPACE.parse().unwrap()],
            ..MemberSettings::default()
        };
        let mut detector =
            Detector::new(&DetectionSettings::default(), &settings, EPOCH_SECONDS as _).unwrap();
        detector.set_noise_key([self.index as u8; 32]);
        let mut counter = Counter::new(&settings.address_space, &settings.unused_space);
        let (mut votes, mut records) = (Votes::new(), Vec::new());
        for epoch_index in 0..TOTAL_SECONDS / EPOCH_SECONDS {
            for second in 0..EPOCH_SECONDS {
                records.clear();
                records.extend(self.link.meter.take_records(epoch_index * EPOCH_SECONDS + second));
                counter.set_arrival(1000 * second as u64 + 999);
                counter.add_selected_records(&records, &OmittedRecords::default());
            }
            detector.add_counts(&counter.take_counts());
            let epoch = Epoch(START_UNIX_SECONDS / EPOCH_SECONDS as u64 + epoch_index as u64);
            let report = detector.close_epoch(epoch).report;
            for level in Level::ALL.into_iter().filter(|level| level.is_source()) {
                for vote in report.get_votes(level) {
                    let prefix = Prefix { level, index: vote.index }.to_network();
                    *votes.entry((epoch_index, prefix)).or_default() |= vote.attributes;
                }
            }
        }
        votes
    }
}

/// Returns the votes for attack sources, and those for legitimate sources.
pub fn partition_votes(votes: Votes) -> (Votes, Votes) {
    votes.into_iter().partition(|((_, prefix), _)| {
        matches!(prefix.addr(), IpAddr::V4(address) if address.octets()[0] == ATTACK_OCTET)
    })
}

/// Returns those of member 0's `votes` that members 1 and 2 cast in the same epoch.
pub fn find_released_votes(mut votes: Votes, create_member: impl Fn(usize) -> Member) -> Votes {
    for index in 1..3 {
        if !votes.is_empty() {
            let other_votes = create_member(index).collect_votes();
            votes.retain(|key, _| other_votes.contains_key(key));
        }
    }
    votes
}

pub fn count_sources(votes: &Votes) -> usize {
    BTreeSet::from_iter(votes.keys().map(|(_, prefix)| prefix)).len()
}

pub fn describe_votes(votes: &Votes) -> String {
    let epochs = BTreeSet::from_iter(votes.keys().map(|(epoch_index, _)| epoch_index));
    let Some((first, last)) = epochs.first().zip(epochs.last()) else { return "none".to_owned() };
    let vectors = votes.values().flat_map(|attributes| attributes.get_vectors().iter_flags());
    let names = Vec::from_iter(BTreeSet::from_iter(vectors.map(|vector| vector.to_string())));
    format!("{} /24s in epochs {first}-{last} ({})", count_sources(votes), names.join(" "))
}
