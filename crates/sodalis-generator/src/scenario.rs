//! The scenarios, each a list of cohorts of sources.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Detail;
use crate::site::{Behavior, Vector};

/// The mix of hostile traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// About 150 reported prefixes at the largest member, for demonstrations and tests.
    Light,
    /// About 30,000 reported prefixes at the largest member, and thousands released.
    Typical,
    /// The typical traffic, and a worm that brings every member to about 1M reported /24s.
    Outbreak,
    /// The typical traffic, with a randomly spoofed SYN flood instead of the ordinary records.
    /// Every member gets the same rate.
    SpoofedFlood,
    /// The same flood on unused space, where each SYN is a probe too. Scanners send 50 probes or
    /// more, because slower ones are within the noise.
    SpoofedUnused,
}

impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(
            ["light", "typical", "outbreak", "spoofed-flood", "spoofed-unused"][*self as usize],
        )
    }
}

impl FromStr for Scenario {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        [Self::Light, Self::Typical, Self::Outbreak, Self::SpoofedFlood, Self::SpoofedUnused]
            .into_iter()
            .find(|scenario| scenario.to_string().eq_ignore_ascii_case(text))
            .ok_or_else(|| {
                format!("scenario {text:?} is not light, typical, outbreak, spoofed-flood or spoofed-unused")
            })
    }
}

/// Which members see the sites of a cohort.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Reach {
    /// The site at `rank` is seen with probability `head * visibility / (rank + 1)`.
    Zipf { head: f64 },
    /// Every member sees every site with this probability.
    Uniform(f64),
    /// Only the member with this index sees the sites.
    Member(usize),
}

/// Sites that behave alike. A site is an IPv4 /24 or an IPv6 /48.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cohort {
    pub behavior: Behavior,
    pub is_ipv6: bool,
    pub site_count: u32,
    pub reach: Reach,
}

impl Scenario {
    /// Returns the cohorts. `visibilities` has the relative visibility of each member.
    pub(crate) fn list_cohorts(self, visibilities: impl Iterator<Item = f64>) -> Vec<Cohort> {
        let divisor = if self == Self::Light { 250 } else { 1 };
        let create_cohort = |behavior, site_count: u32, reach| Cohort {
            behavior,
            is_ipv6: false,
            site_count: (site_count / divisor).max(8),
            reach,
        };
        let create_zipf_cohort = |behavior, site_count, head: u32| {
            let head = (head / divisor).max(4).into();
            create_cohort(behavior, site_count, Reach::Zipf { head })
        };
        let mut cohorts = vec![
            create_zipf_cohort(Behavior::Scanner, 100_000, 1_500),
            create_zipf_cohort(Behavior::Bot, 20_000, 600),
            create_zipf_cohort(Behavior::SlowScanner, 4_000, 300),
            create_cohort(Behavior::SubthresholdScanner, 200_000, Reach::Uniform(1.0)),
            create_cohort(Behavior::BackscatterVictim, 500, Reach::Uniform(0.8)),
            create_cohort(Behavior::ContentServer, 100, Reach::Uniform(0.9)),
        ];
        cohorts.extend(
            Vector::ALL.map(|vector| create_zipf_cohort(Behavior::Flooder(vector), 3_000, 200)),
        );
        cohorts.extend(visibilities.enumerate().map(|(member_index, visibility)| {
            let site_count = (15_000.0 * visibility) as u32;
            create_cohort(Behavior::Bot, site_count, Reach::Member(member_index))
        }));
        if self == Self::Outbreak {
            cohorts.push(create_cohort(Behavior::Bot, 1_100_000, Reach::Uniform(0.9)));
        }
        let ipv6_cohorts = [
            create_zipf_cohort(Behavior::Scanner, 1_000, 50),
            create_zipf_cohort(Behavior::SlowScanner, 100, 10),
            create_zipf_cohort(Behavior::Flooder(Vector::Dns), 200, 20),
            create_cohort(Behavior::BackscatterVictim, 20, Reach::Uniform(0.8)),
            create_cohort(Behavior::ContentServer, 20, Reach::Uniform(0.9)),
        ];
        cohorts.extend(ipv6_cohorts.map(|cohort| Cohort { is_ipv6: true, ..cohort }));
        cohorts
    }

    pub(crate) fn is_spoofed(self) -> bool {
        matches!(self, Self::SpoofedFlood | Self::SpoofedUnused)
    }

    /// Returns the detail that a result with the default layout must have.
    pub fn get_detail(self) -> Detail {
        if self == Self::Outbreak { Detail::Partial } else { Detail::Complete }
    }

    /// Returns the probability that a member is under attack with a given vector.
    pub(crate) fn get_attack_probability(self) -> f64 {
        if self == Self::Light { 0.7 } else { 0.3 }
    }
}
