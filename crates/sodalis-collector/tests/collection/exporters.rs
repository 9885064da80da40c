//! The detector learns from a listener which exporter sent each record.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

use parking_lot::Mutex;
use sodalis_collector::{
    Assignment, Collector, CollectorSettings, CountSink, ListenerHealth, TrafficTotals,
};
use sodalis_detect::{Counts, Detector, MemberSettings};
use sodalis_generator::{DatagramSink, Exporter, FlowRecord, Format};
use sodalis_intake::Intake;
use sodalis_protocol::{DetectionSettings, Epoch, LossCause};

use crate::support::*;

/// Keeps the counts, so that the test assigns their epochs.
struct RecordingSink {
    intake: Intake,
    counts: Mutex<Counts>,
}

impl CountSink for RecordingSink {
    fn get_assignment(&self) -> Option<(Arc<Assignment>, u64)> {
        self.intake.get_assignment()
    }

    fn push_counts(&self, _: Epoch, counts: Counts) {
        self.counts.lock().merge_counts(counts);
    }

    fn is_time_uncertain(&self) -> bool {
        false
    }

    fn add_traffic(&self, _: TrafficTotals) {}

    fn record_loss(&self, _: Epoch, _: LossCause) {}

    fn advance_watermark(&self, _: SocketAddr, _: Epoch) {}

    fn update_health(&self, _: ListenerHealth) {}
}

struct ConnectedSocket(UdpSocket);

impl DatagramSink for ConnectedSocket {
    fn write_batch(&mut self, batch: &[u8], datagram_bytes: usize, _: u64) -> io::Result<()> {
        batch.chunks(datagram_bytes).try_for_each(|datagram| self.0.send(datagram).map(drop))
    }
}

/// Returns 4 GRE senders in `first_byte`.0.0.0/8, of 100,000 packets a second each.
fn create_tunnels(first_byte: u8) -> [FlowRecord; 4] {
    [0, 1, 2, 3].map(|index| FlowRecord {
        protocol: 47,
        packets: 20_000,
        ..FlowRecord::new_udp([first_byte, index, 0, 1].into(), [10, 0, first_byte, 1].into(), 0, 0)
    })
}

#[tokio::test]
async fn only_the_exporter_that_starts_later_gets_a_warm_up() {
    let gateway = TestGateway::start_gateway();
    let sink = Arc::new(RecordingSink { intake: gateway.intake.clone(), counts: Mutex::default() });
    let settings =
        CollectorSettings { listen: vec!["127.0.0.1:0".parse().unwrap()], ..Default::default() };
    let collector =
        Collector::start_listeners(&settings, gateway.host.clone(), sink.clone()).unwrap();
    let mut exporters = ["127.0.0.1:0", "127.0.0.2:0"].map(|address| {
        let socket = UdpSocket::bind(address).unwrap();
        socket.connect(collector.get_addresses()[0]).unwrap();
        Exporter::new(ConnectedSocket(socket), Format::Netflow5, 100)
    });
    let member = MemberSettings {
        address_space: vec!["10.0.0.0/16".parse().unwrap()],
        ..Default::default()
    };
    let mut detector = Detector::new(&DetectionSettings::default(), &member, 10).unwrap();
    let mut sources = Vec::new();
    for epoch_index in 0..6 {
        let senders = if epoch_index < 5 { &[(0, 44)][..] } else { &[(0, 44), (1, 46), (0, 45)] };
        for &(exporter_index, first_byte) in senders {
            let records = create_tunnels(first_byte);
            exporters[exporter_index].export_records(&records, 1_800_000_000_000).unwrap();
        }
        // An IPv4 observation has 31 bytes.
        let has_all_records = || sink.counts.lock().get_byte_count() >= senders.len() * 4 * 31;
        wait_until("the records are counted", has_all_records).await;
        detector.add_counts(&std::mem::take(&mut sink.counts.lock()));
        sources.extend(detector.close_epoch(FIRST_EPOCH + epoch_index).evidence.sources);
    }
    let sources = Vec::from_iter(sources.iter().map(|source| source.prefix.to_string()));
    assert_eq!(sources, ["45.0.0.0/24", "45.1.0.0/24", "45.2.0.0/24", "45.3.0.0/24"]);
}
