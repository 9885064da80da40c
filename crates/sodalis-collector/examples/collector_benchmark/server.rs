//! The measured process: a gateway's embedded collector and intake, without the upload.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_collector::{Collector, CollectorSettings};
use sodalis_detect::MemberSettings;
use sodalis_flow::ExporterSettings;
use sodalis_generator::AddressPlan;
use sodalis_host::SystemHost;
use sodalis_intake::{Intake, IntakeParameters};
use sodalis_net::Router;
use sodalis_protocol::Party;
use sodalis_protocol::testing::TestConsortium;
use tokio::io::AsyncReadExt;
use tokio::sync::watch;

use crate::receiver::ReceiverKind;

/// The second line of output. The first is the listening address.
#[derive(Serialize, Deserialize)]
pub struct ServerTotals {
    pub record_count: u64,
    pub rejected_datagram_count: u64,
    pub max_close_millis: u64,
}

/// Returns a blocklist of the usual size. A gateway tests every record against it.
fn list_blocked_prefixes() -> Vec<IpNet> {
    let ipv4 =
        (0..10_000u32).map(|index| Ipv4Addr::from_bits(index.wrapping_mul(0x9e37_79b1)).into());
    let ipv6 = (0..200).map(|index| Ipv6Addr::from_bits((0x24_0000 + index * 1301) << 104).into());
    ipv4.chain(ipv6).map(|address: IpAddr| address.into()).collect()
}

#[tokio::main]
pub async fn serve_until_end_of_input(kind: ReceiverKind) -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let host = SystemHost::open_directory(directory.path())?;
    let consortium = TestConsortium::new(5).consortium;
    let (addresses, clock_host) = (AddressPlan::new(0), host.clone());
    let parameters = IntakeParameters {
        host: host.clone(),
        consortium: watch::channel(consortium.clone()).1,
        member: MemberSettings {
            address_space: addresses.get_address_space(),
            unused_space: addresses.get_unused_space(),
            ..MemberSettings::default()
        },
        clock: Arc::new(move || clock_host.get_unix_millis().into()),
    };
    let mut router = Router::new(Party::Member(TestConsortium::get_member_name(0)));
    let intake = Intake::start_with_parameters(parameters, &mut router)?;
    intake.set_watched_sources(list_blocked_prefixes());
    let accepted = if kind == ReceiverKind::Socket { "192.0.2.1/32" } else { "127.0.0.0/8" };
    let settings = CollectorSettings {
        listen: vec!["127.0.0.1:0".parse()?],
        exporters: vec![ExporterSettings { address: accepted.parse()?, ..Default::default() }],
        ..CollectorSettings::default()
    };
    let collector = Collector::start_listeners(&settings, host.clone(), Arc::new(intake.clone()))?;
    println!("{}", collector.get_addresses()[0]);

    let mut max_close_millis = 0;
    let mut epoch = consortium.get_epoch_at(host.get_unix_millis());
    let mut input = tokio::io::stdin();
    loop {
        let delay = consortium.get_close_millis(epoch).saturating_sub(host.get_unix_millis());
        if tokio::time::timeout(Duration::from_millis(delay), input.read_u8()).await.is_ok() {
            break;
        }
        let start = Instant::now();
        intake.close_epoch(epoch).await;
        max_close_millis = max_close_millis.max(start.elapsed().as_millis() as u64);
        epoch = epoch + 1;
    }
    let status = intake.get_status();
    let listener = &status.collectors[0].health.listeners[0];
    let totals = ServerTotals {
        record_count: listener.exporters.iter().map(|exporter| exporter.counters.records).sum(),
        rejected_datagram_count: listener.rejections.datagrams,
        max_close_millis,
    };
    println!("{}", serde_json::to_string(&totals)?);
    Ok(())
}
