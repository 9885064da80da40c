//! Which release each party runs, and which configuration versions it can follow.
//!
//! A change that all parties must share is off until a version raises the consortium's
//! `feature_level`. Every release can verify and store such a version, so a process may run an earlier
//! release until the version starts.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::rpc::{Access, Rpc};
use crate::{Configuration, Name};

/// The highest `feature_level` that this release implements.
pub const MAX_FEATURE_LEVEL: u32 = 2;

/// From this level on, only full contributors count towards the bands of `min_members`.
pub(crate) const FULL_CONTRIBUTOR_BANDS_LEVEL: u32 = 2;

/// From this level on, members repeat the votes for slow scanners of a withheld epoch.
pub(crate) const REPEATED_SLOW_VOTES_LEVEL: u32 = 2;

/// Returns the `feature_level` of release 0.4.0, and of versions from before that setting.
pub(crate) fn get_first_feature_level() -> u32 {
    1
}

/// Ordered by capability, so the least of a party's releases limits that party.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    pub max_feature_level: u32,
    /// The major, minor and patch number.
    pub number: [u16; 3],
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error(
    "configuration version {version} has feature_level = {feature_level}, but release {release} \
     supports at most {}; upgrade Sodalis on this machine",
    release.max_feature_level
)]
pub struct UnsupportedVersion {
    version: u32,
    feature_level: u32,
    release: Release,
}

impl Release {
    pub fn get_own() -> Self {
        let number = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        let number = number.map(|it| it.parse().expect("each part of the version is below 65,536"));
        Self { max_feature_level: MAX_FEATURE_LEVEL, number }
    }

    /// Fails unless this release can take part in the epochs of `configuration`.
    pub fn check_support(self, configuration: &Configuration) -> Result<(), UnsupportedVersion> {
        let Configuration { version, feature_level, .. } = *configuration;
        if feature_level > self.max_feature_level {
            return Err(UnsupportedVersion { version, feature_level, release: self });
        }
        Ok(())
    }
}

impl fmt::Display for Release {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.number;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}

/// Tells a node the oldest release among the calling member's gateway and collectors.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportRelease {
    pub release: Release,
}

impl Rpc for ReportRelease {
    const METHOD: &'static str = "consortium.report_release.v1";
    const ACCESS: Access = Access::Members;
    type Response = ();
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListReleases;

/// What one node knows about releases.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KnownReleases {
    pub node: Release,
    /// The members that have recently sent this node a [`ReportRelease`].
    pub members: BTreeMap<Name, Release>,
}

impl Rpc for ListReleases {
    const METHOD: &'static str = "consortium.list_releases.v1";
    const ACCESS: Access = Access::Consortium;
    const MAX_FOREIGN_RESPONSE_BYTES: usize = 1 << 20;
    type Response = KnownReleases;
}
