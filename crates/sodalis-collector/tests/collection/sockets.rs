//! Listeners on loopback UDP sockets.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::registry::Registry;
use sodalis_collector::{
    Arena, Assignment, Collector, CollectorSettings, CountSink, ForwardSettings, ListenerHealth,
    TrafficTotals,
};
use sodalis_detect::Counts;
use sodalis_flow::ExporterSettings;
use sodalis_generator::{Exporter, FlowRecord, Format, UdpSink};
use sodalis_intake::Intake;
use sodalis_protocol::{Epoch, Gap, LossCause};

use crate::support::*;

pub fn create_settings() -> CollectorSettings {
    CollectorSettings { listen: vec!["127.0.0.1:0".parse().unwrap()], ..Default::default() }
}

pub fn start_embedded(
    gateway: &TestGateway,
    settings: &CollectorSettings,
) -> (Collector, SocketAddr) {
    let sink = Arc::new(gateway.intake.clone());
    let collector = Collector::start_listeners(settings, gateway.host.clone(), sink).unwrap();
    let address = collector.get_addresses()[0];
    (collector, address)
}

pub fn create_exporter(address: SocketAddr, format: Format) -> Exporter<UdpSink> {
    Exporter::new(UdpSink::open_socket(address).unwrap(), format, 100)
}

/// With a constant time, an exporter sends its templates only once.
pub fn send_probes(exporter: &mut Exporter<UdpSink>, source: &str, probe_count: usize) {
    let probe =
        FlowRecord::new_tcp_syn(source.parse().unwrap(), UNUSED_ADDRESS.parse().unwrap(), 23);
    exporter.export_records(&vec![probe; probe_count], 1_800_000_000_000).unwrap();
}

pub fn list_listeners(gateway: &TestGateway) -> Vec<ListenerHealth> {
    let collectors = gateway.intake.get_status().collectors;
    collectors.into_iter().flat_map(|collector| collector.health.listeners).collect()
}

pub async fn wait_for_records(gateway: &TestGateway, expected: u64) {
    let count_records = || {
        let exporters = list_listeners(gateway).into_iter().flat_map(|listener| listener.exporters);
        exporters.map(|exporter| exporter.counters.records).sum::<u64>()
    };
    wait_until(&format!("{expected} records are decoded"), || count_records() == expected).await;
}

#[tokio::test]
async fn all_protocols_on_one_listener_add_up_in_their_epoch_of_arrival() {
    let gateway = TestGateway::start_gateway();
    let (_collector, address) = start_embedded(&gateway, &create_settings());
    for format in Format::ALL {
        send_probes(&mut create_exporter(address, format), "11.0.0.7", 2);
    }
    wait_for_records(&gateway, 8).await;
    assert_eq!(gateway.close_epoch(FIRST_EPOCH).await, (8, vec!["11.0.0.0/24".into()]));

    send_probes(&mut create_exporter(address, Format::Netflow5), "11.0.1.7", 100);
    wait_for_records(&gateway, 108).await;
    assert_eq!(gateway.close_epoch(FIRST_EPOCH + 1).await, (100, vec!["11.0.1.0/24".into()]));

    let (mut registry, mut text) = (Registry::default(), String::new());
    gateway.intake.register_metrics(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    let labels = format!("collector=\"embedded\",listener=\"{address}\"");
    let expected = format!("sodalis_collector_kernel_drops_total{{{labels}}} 0\n");
    assert!(text.contains(&expected), "{text}");
}

#[tokio::test]
async fn restarted_collector_remembers_templates() {
    let gateway = TestGateway::start_gateway();
    let (collector, address) = start_embedded(&gateway, &create_settings());
    let mut exporter = create_exporter(address, Format::Ipfix);
    send_probes(&mut exporter, "11.0.0.7", 1);
    let path = format!("templates-127.0.0.1-{}", address.port());
    wait_until("the templates are saved", || gateway.host.get_disk().read_file(&path).is_ok())
        .await;
    drop(collector);
    wait_until("the port is free", || UdpSocket::bind(address).is_ok()).await;

    let _collector =
        start_embedded(&gateway, &CollectorSettings { listen: vec![address], ..create_settings() });
    send_probes(&mut exporter, "11.0.0.7", 4);
    wait_for_records(&gateway, 4).await;
}

#[tokio::test]
async fn data_without_a_template_after_a_start_without_templates_makes_the_member_partial() {
    let gateway = TestGateway::start_gateway();
    let (collector, address) = start_embedded(&gateway, &create_settings());
    let mut exporter = create_exporter(address, Format::Ipfix);
    send_probes(&mut exporter, "11.0.0.7", 1);
    wait_for_records(&gateway, 1).await;
    assert!(!gateway.list_loss_causes(FIRST_EPOCH).await.contains(&LossCause::TemplateLost));
    collector.stop_listeners().await;

    // This gateway has an empty disk, and the exporter does not repeat its template.
    let gateway = TestGateway::start_gateway();
    let settings = CollectorSettings { listen: vec![address], ..create_settings() };
    let _collector = start_embedded(&gateway, &settings);
    wait_until("the listener is known", || !list_listeners(&gateway).is_empty()).await;
    gateway.close_epoch(FIRST_EPOCH).await;
    send_probes(&mut exporter, "11.0.0.7", 1);
    wait_until("the set is skipped", || {
        let mut exporters = list_listeners(&gateway).into_iter().flat_map(|it| it.exporters);
        exporters.any(|exporter| exporter.counters.sets_without_template > 0)
    })
    .await;
    let causes = gateway.list_loss_causes(FIRST_EPOCH + 1).await;
    assert!(causes.contains(&LossCause::TemplateLost), "{causes:?}");
    assert_eq!(LossCause::TemplateLost.get_gap(), Some(Gap::Epoch));
    assert_eq!(LossCause::MissingTemplate.get_gap(), Some(Gap::Window));
}

#[tokio::test]
async fn only_accepted_datagrams_are_forwarded_each_exporter_from_its_own_port() {
    let gateway = TestGateway::start_gateway();
    let destination = UdpSocket::bind("127.0.0.1:0").unwrap();
    destination.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    let listed =
        ExporterSettings { address: "127.0.0.2/31".parse().unwrap(), ..Default::default() };
    let forward = ForwardSettings {
        destination: destination.local_addr().unwrap(),
        sources: vec!["127.0.0.0/31".parse().unwrap(), "127.0.0.2/32".parse().unwrap()],
    };
    let settings =
        CollectorSettings { exporters: vec![listed], forward: vec![forward], ..create_settings() };
    let (_collector, address) = start_embedded(&gateway, &settings);

    let senders = [1, 3, 2, 2].map(|host| UdpSocket::bind(format!("127.0.0.{host}:0")).unwrap());
    for (index, sender) in (0..).zip(&senders) {
        sender.send_to(&[index; 9000], address).unwrap();
    }
    let sources = [2, 3].map(|expected| {
        let mut buffer = [0; 10_000];
        let (length, source) = destination.recv_from(&mut buffer).unwrap();
        assert!(buffer[..length] == [expected; 9000], "expected datagram {expected}");
        source
    });
    assert_ne!(sources[0], sources[1]);
    wait_until("a warning names the rejected sender", || {
        let warnings =
            list_listeners(&gateway).iter().flat_map(|l| l.list_warnings()).collect::<String>();
        warnings.contains("1 datagrams rejected, the last from 127.0.0.1")
    })
    .await;
}

/// Stalls the listener thread while its lock is held.
struct StallingSink(parking_lot::Mutex<()>, Intake);

impl CountSink for StallingSink {
    fn get_assignment(&self) -> Option<(Arc<Assignment>, u64)> {
        drop(self.0.lock());
        None
    }

    fn is_time_uncertain(&self) -> bool {
        false
    }

    fn push_counts(&self, _: Epoch, _: Counts) {}

    fn add_traffic(&self, _: TrafficTotals) {}

    fn record_loss(&self, _: Epoch, _: LossCause) {}

    fn advance_watermark(&self, _: SocketAddr, _: Epoch) {}

    fn update_health(&self, health: ListenerHealth) {
        self.1.update_health(health);
    }
}

#[tokio::test]
async fn every_datagram_is_counted_as_received_or_dropped() {
    const DATAGRAM_COUNT: u64 = 5000;
    let gateway = TestGateway::start_gateway();
    let sink = Arc::new(StallingSink(Default::default(), gateway.intake.clone()));
    let settings = CollectorSettings { receive_buffer_mib: 1, ..create_settings() };
    let collector =
        Collector::start_listeners(&settings, gateway.host.clone(), sink.clone()).unwrap();
    {
        let (_stall, sender) = (sink.0.lock(), UdpSocket::bind("127.0.0.1:0").unwrap());
        for _ in 0..DATAGRAM_COUNT {
            sender.send_to(&[0; 1400], collector.get_addresses()[0]).unwrap();
        }
    }
    wait_until("received and dropped datagrams add up", || {
        list_listeners(&gateway).first().is_some_and(|listener| {
            let received: u64 = listener.exporters.iter().map(|e| e.counters.datagrams).sum();
            listener
                .kernel_drops
                .is_some_and(|drops| drops > 0 && drops + received == DATAGRAM_COUNT)
        })
    })
    .await;
}

#[tokio::test]
async fn collector_process_measures_the_traffic_of_watched_sources() {
    let gateway = TestGateway::start_gateway();
    let (uplink, _task) = gateway.connect_uplink().await;
    gateway.intake.set_watched_sources(vec!["11.0.0.7/32".parse().unwrap()]);
    wait_until("the collector has the new assignment", || {
        uplink.get_assignment().unwrap().0.watched_sources.is_some()
    })
    .await;
    let collector =
        Collector::start_listeners(&create_settings(), gateway.host.clone(), uplink).unwrap();
    let mut exporter = create_exporter(collector.get_addresses()[0], Format::Netflow9);
    send_probes(&mut exporter, "11.0.0.7", 2);
    send_probes(&mut exporter, "11.0.0.8", 3);

    let mut totals = TrafficTotals::default();
    wait_until("all traffic is delivered", || {
        totals += gateway.intake.take_traffic();
        totals.packets >= 500
    })
    .await;
    let TrafficTotals { packets, bytes, watched_packets, watched_bytes } = totals;
    assert_eq!([packets, bytes, watched_packets, watched_bytes], [500, 30_000, 200, 12_000]);
}

#[test]
fn invalid_settings_name_their_cause() {
    for (text, expected) in [
        ("", "collector.listen is empty"),
        ("listen = ['127.0.0.1:1']\nreceive_buffer_mib = 0", "receive_buffer_mib = 0"),
        ("listen = ['0.0.0.0:1']\nforward = [{destination = '127.0.0.1:1'}]", "would loop"),
        ("listen = ['[::1]:1']\nexporters = [{address = '::1'}, {address = '::1/128'}]", "twice"),
    ] {
        let error =
            toml::from_str::<CollectorSettings>(text).unwrap().validate_fields().unwrap_err();
        assert!(error.to_string().contains(expected), "expected {expected:?}, got {error}");
    }
}

#[test]
fn documented_configurations_are_valid() {
    let manual = concat!(
        include_str!("../../../../docs/reference/collector.md"),
        include_str!("../../../../docs/operating/routers.md")
    );
    let blocks: Vec<_> = manual.split("```toml\n").skip(1).collect();
    assert_eq!(blocks.len(), 2);
    for block in blocks {
        let mut table: toml::Table = block.split("```").next().unwrap().parse().unwrap();
        let settings: CollectorSettings = table.remove("collector").unwrap().try_into().unwrap();
        assert_eq!(settings.exporters.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn collector_process_downloads_only_the_changes_of_the_watched_sources() {
    let mut gateway = TestGateway::start_gateway();
    let (uplink, _task) = gateway.connect_uplink().await;
    let set_sources = |gateway: &TestGateway, first_index: u32| {
        let get_host = |index| std::net::Ipv4Addr::from_bits((11 << 24) + 2 * index);
        let hosts = (first_index..first_index + 20_000)
            .map(|index| std::net::IpAddr::from(get_host(index)));
        gateway.intake.set_watched_sources(hosts.map(Into::into).collect());
    };
    // Returns the bytes of the largest response.
    let wait_for_assignment = async |gateway: &TestGateway| {
        let encode_assignment = |sink: &dyn CountSink| {
            sink.get_assignment().map(|it| sodalis_protocol::rpc::encode_message(&it.0))
        };
        let expected = encode_assignment(&gateway.intake);
        wait_until("the assignments are equal", || encode_assignment(&*uplink) == expected).await;
        gateway.link.transfers.lock().drain(..).map(|transfer| transfer.2).max().unwrap()
    };
    set_sources(&gateway, 0);
    assert!(wait_for_assignment(&gateway).await > 100_000);
    for first_index in [10, 30, 20] {
        set_sources(&gateway, first_index);
    }
    assert!(wait_for_assignment(&gateway).await < 1000);

    let mut member = crate::support::get_member_settings();
    member.address_space.push("45.0.0.0/16".parse().unwrap());
    gateway.intake.update_member(member).unwrap();
    set_sources(&gateway, 21);
    wait_for_assignment(&gateway).await;
    gateway.restart_gateway();
    (0..9).for_each(|first_index| set_sources(&gateway, first_index));
    wait_for_assignment(&gateway).await;
}

#[tokio::test]
async fn restarted_collector_remembers_an_exporter_without_real_durations() {
    let gateway = TestGateway::start_gateway();
    let (collector, address) = start_embedded(&gateway, &create_settings());
    collector.stop_listeners().await;
    let path = format!("exporters-v1-127.0.0.1-{}.json", address.port());
    let content = format!(
        r#"{{"last_arrival_unix_millis": {{"127.0.0.1": {}}}, "untimed_exporters": ["127.0.0.1"]}}"#,
        u64::MAX
    );
    sodalis_host::write_durably(&*gateway.host.get_disk(), &path, &[content.as_bytes()]).unwrap();
    // The second process reads the file that the first has written.
    for _ in 0..2 {
        let settings = CollectorSettings { listen: vec![address], ..create_settings() };
        let (collector, _) = start_embedded(&gateway, &settings);
        let probe =
            FlowRecord::new_tcp_syn([11, 0, 0, 7].into(), UNUSED_ADDRESS.parse().unwrap(), 23);
        wait_for_records(&gateway, 0).await;
        let mut exporter = create_exporter(address, Format::Netflow5);
        exporter.export_records(&[FlowRecord { packets: 12, ..probe }], 1_800_000_000_000).unwrap();
        wait_for_records(&gateway, 1).await;
        assert_eq!(list_listeners(&gateway)[0].exporters[0].counters.records_without_times, 1);
        collector.stop_listeners().await;
    }
}

/// Records the arena of each thread that advances a watermark.
struct ArenaRecorder(Intake, parking_lot::Mutex<Vec<u32>>);

impl CountSink for ArenaRecorder {
    fn get_assignment(&self) -> Option<(Arc<Assignment>, u64)> {
        self.0.get_assignment()
    }

    fn is_time_uncertain(&self) -> bool {
        false
    }

    fn push_counts(&self, _: Epoch, _: Counts) {}

    fn add_traffic(&self, _: TrafficTotals) {}

    fn record_loss(&self, _: Epoch, _: LossCause) {}

    fn advance_watermark(&self, _: SocketAddr, _: Epoch) {
        self.1.lock().push(Arena::get_current_index());
    }

    fn update_health(&self, _: ListenerHealth) {}
}

#[tokio::test]
async fn listeners_have_an_arena_that_no_other_thread_gets() {
    let gateway = TestGateway::start_gateway();
    let sink = Arc::new(ArenaRecorder(gateway.intake.clone(), Default::default()));
    let _collector =
        Collector::start_listeners(&create_settings(), gateway.host.clone(), sink.clone()).unwrap();
    wait_until("the listener counts", || !sink.1.lock().is_empty()).await;
    // jemalloc assigns up to four arenas for each core, and reuses that of a thread that has ended.
    let thread_count = 4 * std::thread::available_parallelism().unwrap().get();
    let barrier = std::sync::Barrier::new(thread_count);
    let read_index = || (Arena::get_current_index(), barrier.wait()).0;
    let indexes = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(read_index)));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    let listener_index = sink.1.lock()[0];
    assert!(indexes.iter().all(|&it| it < listener_index), "{listener_index} against {indexes:?}");
}
