//! Running traffic that is labelled by intent through three members. The example `recall` uses it too.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use rayon::prelude::*;
use sodalis_detect::MemberSettings;
use sodalis_flow::FlowRecord;
use sodalis_generator::{Intent, IntentTraffic, LabelledSource, SourceClass};
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::Prefix;

use crate::traffic::*;

/// An attacker is visible if it left this many records in the window at each member, or this many
/// sampled flood packets in an epoch.
const VISIBLE_SCAN_RECORDS: u32 = 20;
const VISIBLE_FLOOD_PACKETS: u32 = 30;

#[derive(Clone, Copy)]
pub struct SourceOutcome {
    pub class: SourceClass,
    /// The fewest records that it left at a member.
    pub record_count: u32,
    /// Always true for an innocent source.
    pub is_visible: bool,
    /// Whether all members reported it in some epoch.
    pub is_released: bool,
}

/// What one member saw of one source.
#[derive(Clone, Copy, Default)]
struct Sighting {
    record_count: u32,
    max_epoch_packets: u32,
    /// A bit for each epoch.
    reported_epochs: u64,
}

pub fn run_traffic(traffic: IntentTraffic, consortium: &DetectionSettings) -> Vec<SourceOutcome> {
    let sources = traffic.list_sources();
    let members = (0..IntentTraffic::MEMBER_COUNT).into_par_iter();
    let members: Vec<_> =
        members.map(|index| run_member(traffic, &sources, index, consortium)).collect();
    let create_outcome = |(index, &LabelledSource { class, .. }): (usize, _)| {
        let sightings = members.iter().map(|sightings| sightings[index]);
        let is_visible = sightings.clone().all(|sighting| match class.intent {
            Intent::Scan => sighting.record_count >= VISIBLE_SCAN_RECORDS,
            Intent::Flood => sighting.max_epoch_packets >= VISIBLE_FLOOD_PACKETS,
            Intent::Innocent => true,
        });
        let record_count = sightings.clone().map(|sighting| sighting.record_count).min().unwrap();
        let released_epochs =
            sightings.fold(u64::MAX, |bits, sighting| bits & sighting.reported_epochs);
        SourceOutcome { class, record_count, is_visible, is_released: released_epochs != 0 }
    };
    sources.iter().enumerate().map(create_outcome).collect()
}

fn run_member(
    traffic: IntentTraffic,
    sources: &[LabelledSource],
    member_index: u32,
    consortium: &DetectionSettings,
) -> Vec<Sighting> {
    let [address_space, unused_space] = IntentTraffic::list_address_spaces();
    let mut member = Member::new(
        consortium,
        &MemberSettings { address_space, unused_space, ..Default::default() },
    );
    member.set_noise_seed(traffic.seed << 8 | u64::from(member_index));
    let (mut sightings, mut records) = (vec![Sighting::default(); sources.len()], Vec::new());
    for epoch_index in 0..IntentTraffic::EPOCH_COUNT {
        for (source, sighting) in sources.iter().zip(&mut sightings) {
            traffic.append_records(source, member_index, epoch_index, &mut records);
            let packets = records.iter().map(|record| record.packets).sum::<u32>();
            let is_long =
                records.iter().any(|record| record.duration_millis > 1000 * EPOCH_SECONDS);
            let epoch_packets = packets / if is_long { traffic.active_timeout_epochs } else { 1 };
            sighting.max_epoch_packets = sighting.max_epoch_packets.max(epoch_packets);
            sighting.record_count += records.len() as u32;
            member.add_records(
                records.drain(..).map(|record| convert_record(record, traffic.sampling_interval)),
            );
        }
        let votes: BTreeSet<_> =
            list_votes(&member.run_epoch([]).report).into_iter().map(Prefix::to_network).collect();
        for (source, sighting) in sources.iter().zip(&mut sightings) {
            sighting.reported_epochs |= u64::from(votes.contains(&source.prefix)) << epoch_index;
        }
    }
    sightings
}

fn convert_record(record: sodalis_generator::FlowRecord, sampling_interval: u32) -> FlowRecord {
    FlowRecord {
        protocol: Some(record.protocol),
        src_port: Some(record.src_port),
        tcp_flags: Some(record.tcp_flags),
        packets: Some(record.packets.into()),
        bytes: Some(u64::from(record.packets) * u64::from(record.packet_bytes)),
        sampling_interval: NonZeroU32::new(sampling_interval),
        duration_millis: Some(record.duration_millis),
        ..create_syn(record.src_addr, record.dst_addr, record.dst_port)
    }
}
