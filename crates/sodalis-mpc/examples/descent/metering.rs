//! Runs the three parties of an epoch on one thread, and counts their bytes, rounds and time.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use nix::time::ClockId;
use sodalis_mpc::testing::{MemoryChannel, list_inputs, run_parties, schedule_events};
use sodalis_mpc::{
    Channel, ChannelError, EvaluationParameters, InputEvent, PartyIndex, evaluate_shard,
};
use sodalis_sketch::{Findings, Layout, SplitShard};

/// The network model: a shard has one core, and shares its node's uplink equally with the other
/// shards of its family.
const LINK_DELAY: Duration = Duration::from_micros(10_500);
const NODE_BYTES_PER_SECOND: f64 = 0.7e9 / 8.0;
/// The shards arrive over this many rounds.
const ARRIVAL_ROUND_COUNT: usize = 8;
/// The rounds between the last arrival of any shard and the manifest.
const MANIFEST_DELAY_ROUND_COUNT: usize = 2;
/// The rounds between a gateway's first and last shard.
const UPLOAD_ROUND_COUNT: usize = 14;

fn read_cpu_clock() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("Unix has a thread CPU clock").into()
}

/// The longest chain of messages so far, and the modelled time.
#[derive(Clone, Copy, Default)]
struct Clock {
    round_count: usize,
    time: Duration,
}

/// The sums over all three parties.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub byte_count: usize,
    pub message_count: usize,
    pub cpu_time: Duration,
}

#[derive(Default)]
struct Meter {
    bytes_per_second: f64,
    clocks: [Clock; 3],
    /// The clock of the last party to receive the manifest, at that moment.
    manifest_clock: Clock,
    /// For each party, the time at which its uplink becomes idle.
    idle_times: [Duration; 3],
    /// For each sender and receiver, the arrival of every message in flight.
    queues: [[VecDeque<Clock>; 3]; 3],
    /// Before and after the first party has received the manifest.
    usage: [Usage; 2],
    has_manifest: bool,
}

impl Meter {
    fn get_usage_mut(&mut self) -> &mut Usage {
        &mut self.usage[usize::from(self.has_manifest)]
    }
}

struct MeteredChannel<'a> {
    channel: MemoryChannel,
    party: usize,
    meter: &'a Mutex<Meter>,
    /// The CPU clock when this party was last charged for its computation.
    charged_time: Duration,
}

impl MeteredChannel<'_> {
    fn charge_cpu_time(&mut self) {
        let start = std::mem::replace(&mut self.charged_time, read_cpu_clock());
        let mut meter = self.meter.lock().unwrap();
        meter.clocks[self.party].time += self.charged_time - start;
        meter.get_usage_mut().cpu_time += self.charged_time - start;
    }
}

impl Drop for MeteredChannel<'_> {
    fn drop(&mut self) {
        self.charge_cpu_time();
    }
}

impl Channel for MeteredChannel<'_> {
    fn send(&mut self, to: PartyIndex, message: Bytes) -> Result<(), ChannelError> {
        self.charge_cpu_time();
        let mut meter = self.meter.lock().unwrap();
        let Clock { round_count, time } = meter.clocks[self.party];
        let transfer_time = Duration::from_secs_f64(message.len() as f64 / meter.bytes_per_second);
        let idle_time = time.max(meter.idle_times[self.party]) + transfer_time;
        meter.idle_times[self.party] = idle_time;
        let arrival = Clock { round_count: round_count + 1, time: idle_time + LINK_DELAY };
        meter.queues[self.party][to.to_usize()].push_back(arrival);
        meter.get_usage_mut().byte_count += message.len();
        meter.get_usage_mut().message_count += 1;
        self.channel.send(to, message)
    }

    async fn receive(&mut self, from: PartyIndex) -> Result<Bytes, ChannelError> {
        self.charge_cpu_time();
        let message = self.channel.receive(from).await?;
        // The other parties ran in the meantime.
        self.charged_time = read_cpu_clock();
        let mut meter = self.meter.lock().unwrap();
        let arrival = meter.queues[from.to_usize()][self.party].pop_front().unwrap();
        let clock = &mut meter.clocks[self.party];
        clock.round_count = clock.round_count.max(arrival.round_count);
        clock.time = clock.time.max(arrival.time);
        Ok(message)
    }
}

pub struct ShardCost {
    /// Before and after the manifest.
    pub usage: [Usage; 2],
    /// Both after the manifest.
    pub round_count: usize,
    pub modelled_time: Duration,
}

/// `shares` is indexed by member and shard.
pub fn evaluate_epoch(
    layout: &Layout,
    parameters: &EvaluationParameters,
    shares: &[Vec<SplitShard>],
    count_link_users: impl Fn(usize) -> usize,
) -> (Vec<Findings>, Vec<ShardCost>) {
    let measure_shard = |shard: usize| {
        let later_shards =
            layout.list_upload_order().into_iter().rev().take_while(|&other| other != shard);
        let lead_round_count = UPLOAD_ROUND_COUNT * later_shards.count() / layout.get_shard_count();
        let bytes_per_second = NODE_BYTES_PER_SECOND / count_link_users(shard) as f64;
        let meter = Mutex::new(Meter { bytes_per_second, ..Meter::default() });
        let [findings, ..] = run_parties(async |party, channel| {
            let inputs = list_inputs(shares, shard, party);
            let batches = inputs.chunks(inputs.len().div_ceil(ARRIVAL_ROUND_COUNT));
            let mut steps: Vec<Vec<_>> = batches
                .map(|batch| batch.iter().cloned().map(InputEvent::Arrival).collect())
                .collect();
            steps.resize(steps.len() + lead_round_count + MANIFEST_DELAY_ROUND_COUNT, Vec::new());
            steps.push(vec![InputEvent::Manifest {
                manifest_hash: [9; 32],
                band_contributor_count: inputs.len(),
                inputs,
            }]);
            let events = schedule_events(steps).inspect(|event| {
                let mut meter = meter.lock().unwrap();
                meter.has_manifest |= matches!(event, InputEvent::Manifest { .. });
                meter.manifest_clock = meter.clocks[party.to_usize()];
            });
            let channel = MeteredChannel {
                channel,
                party: party.to_usize(),
                meter: &meter,
                charged_time: read_cpu_clock(),
            };
            evaluate_shard(channel, party, layout, shard, parameters, events).await.unwrap()
        });
        let Meter { clocks, manifest_clock, usage, .. } = meter.into_inner().unwrap();
        let cost = ShardCost {
            round_count: clocks.iter().map(|clock| clock.round_count).fold(0, usize::max)
                - manifest_clock.round_count,
            usage,
            modelled_time: clocks.iter().map(|clock| clock.time).fold(Duration::ZERO, Ord::max)
                - manifest_clock.time,
        };
        (findings, cost)
    };
    (0..layout.get_shard_count()).map(measure_shard).unzip()
}
