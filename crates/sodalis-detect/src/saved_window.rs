//! The state that a detector keeps across a restart.

use std::fmt;

use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sodalis_protocol::Epoch;
use sodalis_sketch::Vector;

use crate::address::{AddressFamily, Ipv4, Ipv6};
use crate::flood::SavedFloods;
use crate::scan::slow::ProbeLog;
use crate::scan::targets::Target;
use crate::scan::unused_space::saved_entries::{SavedEntries, SavedEntry};
use crate::scan::used_space::{UsedSpace, UsedSpaceV2};
use crate::secret::NoiseKey;

/// Version 1 has no number, and starts with `epoch_seconds`. Later ones start with this marker,
/// which is no epoch length, and their number.
const VERSION_MARKER: u32 = 0;
const VERSION: u32 = 4;

/// The probes and the flood baselines of a member's closed epochs. It has no `Debug`, because they
/// are secret.
pub struct SavedWindow {
    pub(crate) epoch_seconds: u32,
    pub(crate) ipv4: SavedFamily<Ipv4>,
    pub(crate) ipv6: SavedFamily<Ipv6>,
    /// The flood state of versions 2 and 3 is discarded, because it was learned
    /// by other rules.
    pub(crate) floods: Option<SavedFloods>,
    /// The slow scan window, which versions 1 to 3 lack.
    pub(crate) slow_probes: (ProbeLog<Ipv4>, ProbeLog<Ipv6>),
}

/// The encodings of the flood state in versions 2 and 3, which a reader must step over.
type DestinationMap<T> = Vec<((u64, Vector), T)>;
type FloodsV2 = (
    (DestinationMap<[f64; 3]>, DestinationMap<f64>, u32, Option<Epoch>, u32),
    Vec<Vec<Vec<(u64, f32, u128)>>>,
);
type FloodsV3 = (
    (DestinationMap<([f64; 3], [f32; 6])>, [DestinationMap<f64>; 2], DestinationMap<u32>),
    (DestinationMap<(Vec<[f64; 3]>, usize)>, u32, Option<Epoch>),
    Vec<Vec<[Vec<(u64, [f32; 3], u128, u64, u16)>; 3]>>,
);
type FeedsV3 = (Vec<(u64, (u32, u32, bool, Option<Epoch>, bool))>, [Option<Epoch>; 2]);

#[derive(Serialize, Deserialize)]
#[serde(bound(serialize = "Floods: Serialize", deserialize = "Floods: DeserializeOwned"))]
pub(crate) struct SavedFamily<F: AddressFamily, Floods = ()> {
    pub last_epoch: Option<Epoch>,
    pub last_noisy_epoch: Option<Epoch>,
    pub last_evicted_epoch: Option<Epoch>,
    pub entries: SavedEntries<F>,
    pub used_space: UsedSpace<F>,
    /// Empty except in version 3.
    pub floods: Floods,
    pub noise_key: NoiseKey,
}

impl<F: AddressFamily> From<SavedFamily<F, FloodsV3>> for SavedFamily<F> {
    fn from(saved: SavedFamily<F, FloodsV3>) -> Self {
        Self {
            last_epoch: saved.last_epoch,
            last_noisy_epoch: saved.last_noisy_epoch,
            last_evicted_epoch: saved.last_evicted_epoch,
            entries: saved.entries,
            used_space: saved.used_space,
            floods: (),
            noise_key: saved.noise_key,
        }
    }
}

#[derive(Deserialize)]
#[serde(bound = "")]
struct SavedFamilyV2<F: AddressFamily> {
    last_epoch: Option<Epoch>,
    last_noisy_epoch: Option<Epoch>,
    entries: SavedEntries<F>,
    used_space: UsedSpaceV2<F>,
    _floods: FloodsV2,
    noise_key: NoiseKey,
}

impl<F: AddressFamily> From<SavedFamilyV2<F>> for SavedFamily<F> {
    fn from(saved: SavedFamilyV2<F>) -> Self {
        Self {
            last_epoch: saved.last_epoch,
            last_noisy_epoch: saved.last_noisy_epoch,
            last_evicted_epoch: None,
            entries: saved.entries,
            used_space: saved.used_space.into(),
            floods: (),
            noise_key: saved.noise_key,
        }
    }
}

#[derive(Deserialize)]
struct SavedFamilyV1 {
    last_epoch: u32,
    last_noisy_epoch: Option<Epoch>,
    /// The host, age and probe count of each.
    entries: Vec<(u64, u32, u32)>,
}

impl<F: AddressFamily> From<SavedFamilyV1> for SavedFamily<F> {
    fn from(saved: SavedFamilyV1) -> Self {
        let convert_entry = |(host, age, probe_count): (_, _, u32)| SavedEntry {
            host,
            age,
            probe_count: probe_count.try_into().unwrap_or(u16::MAX),
            target: Target::UNKNOWN.0,
            is_provisional: false,
        };
        Self {
            last_epoch: Some(Epoch(saved.last_epoch.into())),
            last_noisy_epoch: saved.last_noisy_epoch,
            last_evicted_epoch: None,
            entries: saved.entries.into_iter().map(convert_entry).collect(),
            used_space: UsedSpace::default(),
            floods: (),
            noise_key: NoiseKey::generate_key(),
        }
    }
}

impl Serialize for SavedWindow {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { epoch_seconds, ipv4, ipv6, floods, slow_probes } = self;
        (VERSION_MARKER, VERSION, epoch_seconds, ipv4, ipv6, floods, slow_probes)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SavedWindow {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(7, AnyVersion)
    }
}

struct AnyVersion;

impl<'de> Visitor<'de> for AnyVersion {
    type Value = SavedWindow;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "a saved window of version 1 to {VERSION}")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<SavedWindow, A::Error> {
        let fields = &mut fields;
        let (version, epoch_seconds) = match read_field(fields)? {
            VERSION_MARKER => (read_field(fields)?, read_field(fields)?),
            epoch_seconds => (1, epoch_seconds),
        };
        let (ipv4, ipv6, floods) = match version {
            1 => {
                let (ipv4, ipv6): (SavedFamilyV1, SavedFamilyV1) = read_field(fields)?;
                (ipv4.into(), ipv6.into(), None)
            }
            2 => {
                let (ipv4, ipv6): (SavedFamilyV2<Ipv4>, SavedFamilyV2<Ipv6>) = read_field(fields)?;
                (ipv4.into(), ipv6.into(), None)
            }
            3 => {
                let (ipv4, ipv6, _): (
                    SavedFamily<Ipv4, FloodsV3>,
                    SavedFamily<Ipv6, FloodsV3>,
                    FeedsV3,
                ) = read_field(fields)?;
                (ipv4.into(), ipv6.into(), None)
            }
            VERSION => read_field(fields)?,
            _ => Err(A::Error::custom(format_args!(
                "the saved window has version {version}, expected at most {VERSION}"
            )))?,
        };
        let slow_probes = if version == VERSION { read_field(fields)? } else { Default::default() };
        Ok(SavedWindow { epoch_seconds, ipv4, ipv6, floods, slow_probes })
    }
}

fn read_field<'de, A: SeqAccess<'de>, T: DeserializeOwned>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("the saved window is truncated"))
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("the saved window has epoch_seconds = {saved}, expected {expected}")]
pub struct EpochLengthMismatch {
    pub saved: u32,
    pub expected: u32,
}
