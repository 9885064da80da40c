//! Traffic that is labelled by the intent of its sources, and not by the detection rules.
//!
//! It measures which attacks the rules find and which innocent sources they list. Every source is
//! seen by each of [`IntentTraffic::MEMBER_COUNT`] members, the fewest that can release it.

mod attacks;
mod innocents;
mod meter;

use std::ops::Range;

use ipnet::IpNet;

use crate::random::Key;
use crate::{FlowRecord, sources};
use meter::Meter;

/// What the sources of a class intend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    Scan,
    Flood,
    Innocent,
}

/// Sources that behave alike.
#[derive(Clone, Copy)]
pub struct SourceClass {
    pub name: &'static str,
    pub intent: Intent,
    is_ipv6: bool,
    /// Sends one source's packets of one epoch to one member.
    send_traffic: fn(&mut Meter),
}

impl SourceClass {
    const fn new(name: &'static str, intent: Intent, send_traffic: fn(&mut Meter)) -> Self {
        Self { name, intent, is_ipv6: false, send_traffic }
    }
}

/// A /24 or /48 and its class.
#[derive(Clone, Copy)]
pub struct LabelledSource {
    pub prefix: IpNet,
    pub class: SourceClass,
    class_key: Key,
    key: Key,
}

/// One scan window of traffic. The records are a pure function of the fields.
#[derive(Clone, Copy, Debug)]
pub struct IntentTraffic {
    pub seed: u64,
    pub sampling_interval: u32,
    /// The epochs for which the exporters hold a continuous flow, from 1 to 6.
    pub active_timeout_epochs: u32,
}

impl IntentTraffic {
    pub const MEMBER_COUNT: u32 = 3;
    pub const EPOCH_SECONDS: u32 = 10;
    pub const EPOCH_COUNT: u32 = 60;
    pub const SOURCES_PER_CLASS: u32 = 40;
    const FLOOD_EPOCHS: Range<u32> = 36..48;

    /// Returns the address space of every member, and its unused part.
    pub fn list_address_spaces() -> [Vec<IpNet>; 2] {
        let parse_prefix = |text: &&str| text.parse().expect("a valid constant");
        [&["100.64.0.0/14", "2001:db8::/32"][..], &["100.66.0.0/16"]]
            .map(|texts| texts.iter().map(parse_prefix).collect())
    }

    /// Returns the sources, class by class.
    pub fn list_sources(&self) -> Vec<LabelledSource> {
        let key = Key(self.seed);
        let classes = attacks::SCANS.iter().chain(attacks::FLOODS).chain(innocents::CLASSES);
        let list_class = |(&class, class_index): (_, u32)| {
            let class_key = key.derive_key(1 + u64::from(class_index));
            (0..Self::SOURCES_PER_CLASS).map(move |rank| {
                let (class, index): (SourceClass, _) =
                    (class, class_index * Self::SOURCES_PER_CLASS + rank);
                let prefix = sources::get_prefix(key.derive_key(0), class.is_ipv6, index);
                LabelledSource {
                    prefix,
                    class,
                    class_key,
                    key: class_key.derive_key(16 + u64::from(rank)),
                }
            })
        };
        classes.zip(0..).flat_map(list_class).collect()
    }

    /// Appends the records of `source` that the member at `member_index` gets in `epoch_index`.
    pub fn append_records(
        &self,
        source: &LabelledSource,
        member_index: u32,
        epoch_index: u32,
        output: &mut Vec<FlowRecord>,
    ) {
        (source.class.send_traffic)(&mut Meter::new(
            self,
            source,
            member_index,
            epoch_index,
            output,
        ));
    }
}
