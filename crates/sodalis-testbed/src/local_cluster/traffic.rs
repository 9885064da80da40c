//! Synthetic traffic for a test cluster.

use std::net::SocketAddr;
use std::ops::Range;

use anyhow::Context;
use sodalis_generator::{
    EpochExport, Feed, Format, Generator, Scenario, SystemClock, Traffic, TrafficParameters,
    UdpSink,
};

use super::Settings;

/// The options that every command with synthetic traffic shares.
#[derive(Clone, Debug, clap::Args)]
pub struct TrafficArguments {
    /// Determines all traffic.
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
    /// light, typical, outbreak, spoofed-flood or spoofed-unused.
    #[arg(long, default_value_t = Scenario::Typical)]
    pub scenario: Scenario,
    /// The mean record rate of a member. The scenario's hostile records are sent in any case.
    #[arg(long, value_name = "N", default_value_t = 100_000,
          value_parser = clap::value_parser!(u64).range(..=100_000_000))]
    pub records_per_second: u64,
    /// Export formats, which the members take in turn: ipfix, netflow9, netflow5 or sflow.
    #[arg(long, value_name = "LIST", value_delimiter = ',', default_value = "ipfix,netflow9")]
    pub formats: Vec<Format>,
    /// Omit traffic whose result depends on earlier epochs, for runs in which gateways restart.
    #[arg(long)]
    pub stateless: bool,
}

impl TrafficArguments {
    pub fn create_traffic(
        &self,
        member_count: usize,
        settings: &Settings,
        first_epoch: u64,
    ) -> anyhow::Result<Traffic> {
        Ok(Traffic::new(TrafficParameters {
            seed: self.seed,
            scenario: self.scenario,
            member_count,
            epoch_seconds: settings.timing.epoch_seconds.try_into()?,
            first_epoch,
            records_per_second: self.records_per_second,
            formats: self.formats.clone(),
            is_stateless: self.stateless,
        })?
        .with_min_reporters(settings.min_reporters))
    }
}

/// Sends `feed` to the collector at `flow_addr`, in real time.
pub fn send_feed(
    traffic: &Traffic,
    feed: Feed,
    flow_addr: SocketAddr,
    epochs: Range<u64>,
) -> anyhow::Result<Vec<EpochExport>> {
    let send_epochs = || {
        let mut generator = Generator::new(traffic, feed, UdpSink::open_socket(flow_addr)?);
        epochs
            .map(|epoch| generator.export_epoch(epoch, &mut SystemClock))
            .collect::<std::io::Result<_>>()
    };
    send_epochs().with_context(|| format!("cannot send flow records to {flow_addr}"))
}
