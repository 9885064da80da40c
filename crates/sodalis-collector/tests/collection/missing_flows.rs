//! Flows that never reach a listener.

use std::cell::Cell;
use std::io;
use std::net::{SocketAddr, UdpSocket};

use prometheus_client::registry::Registry;
use sodalis_collector::CollectorSettings;
use sodalis_generator::{DatagramSink, Exporter, FlowRecord, Format, UdpSink};
use sodalis_protocol::LossCause::{self, *};

use crate::sockets::*;
use crate::support::*;

/// A path that loses all datagrams while `is_down` is set.
struct LossySink<'a> {
    sink: UdpSink,
    is_down: &'a Cell<bool>,
}

impl DatagramSink for LossySink<'_> {
    fn write_batch(&mut self, batch: &[u8], datagram_bytes: usize, millis: u64) -> io::Result<()> {
        match self.is_down.get() {
            true => Ok(()),
            false => self.sink.write_batch(batch, datagram_bytes, millis),
        }
    }
}

/// Returns the losses of an epoch in which the second of three datagrams does not arrive.
async fn list_causes_after_a_lost_datagram() -> Vec<LossCause> {
    let gateway = TestGateway::start_gateway();
    let (_collector, address) = start_embedded(&gateway, &create_settings());
    let is_down = &Cell::new(false);
    let sink = LossySink { sink: UdpSink::open_socket(address).unwrap(), is_down };
    let mut exporter = Exporter::new(sink, Format::Netflow5, 100);
    let probe = FlowRecord::new_tcp_syn([11, 0, 0, 7].into(), UNUSED_ADDRESS.parse().unwrap(), 23);
    let mut send_batch = || exporter.export_records(&[probe; 10], 1_800_000_000_000).unwrap();
    send_batch();
    wait_for_records(&gateway, 10).await;
    is_down.set(true);
    send_batch();
    is_down.set(false);
    send_batch();
    wait_for_records(&gateway, 20).await;
    assert_eq!(list_listeners(&gateway)[0].exporters[0].counters.sequence_gaps, 1);
    gateway.list_loss_causes(FIRST_EPOCH).await
}

#[tokio::test]
async fn gap_in_the_sequence_numbers_of_an_exporter_is_a_loss() {
    assert_eq!(SequenceGap.get_gap(), None);
    for _ in 0..10 {
        let causes = list_causes_after_a_lost_datagram().await;
        if causes.contains(&SequenceGap) {
            return;
        }
        // Only a pause of a loaded machine may account for the gap.
        assert!(
            causes.contains(&CollectorSuspended),
            "the lost datagram marks nothing: {causes:?}"
        );
    }
    panic!("every attempt had a pause, and none a sequence gap");
}

/// Returns whether the series exists on which the alert `SodalisExporterSilent` depends.
fn has_exporter_series(gateway: &TestGateway, listener: SocketAddr) -> bool {
    let (mut registry, mut text) = (Registry::default(), String::new());
    gateway.intake.register_metrics(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    let labels = format!("collector=\"embedded\",listener=\"{listener}\",exporter=\"127.0.0.1\"");
    text.contains(&format!("sodalis_collector_datagrams_total{{{labels}}}"))
}

#[tokio::test]
async fn exporter_that_is_silent_since_a_restart_keeps_its_metric_series() {
    let mut gateway = TestGateway::start_gateway();
    let (collector, address) = start_embedded(&gateway, &create_settings());
    send_probes(&mut create_exporter(address, Format::Ipfix), "11.0.0.7", 1);
    wait_for_records(&gateway, 1).await;
    assert!(has_exporter_series(&gateway, address));
    let path = format!("exporters-v1-127.0.0.1-{}.json", address.port());
    wait_until("the exporter is saved", || gateway.host.get_disk().read_file(&path).is_ok()).await;
    collector.stop_listeners().await;
    wait_until("the port is free", || UdpSocket::bind(address).is_ok()).await;

    gateway.restart_gateway();
    let settings = CollectorSettings { listen: vec![address], ..create_settings() };
    let _collector = start_embedded(&gateway, &settings);
    // Another sender shows when the listener has reported its exporters.
    let socket = UdpSocket::bind("127.0.0.2:0").unwrap();
    socket.send_to(&[0; 100], address).unwrap();
    wait_until("the other sender is known", || {
        list_listeners(&gateway)
            .iter()
            .any(|it| it.exporters.iter().any(|it| it.counters.datagrams > 0))
    })
    .await;
    assert!(has_exporter_series(&gateway, address), "the silent exporter has no series");
}
