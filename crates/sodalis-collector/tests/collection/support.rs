//! A gateway's intake with a settable clock, and a link to it that can lose messages.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_collector::{ClockAccuracy, ClockReading, CountSink, LocalTime, Uplink};
use sodalis_detect::{Counter, Counts, MemberSettings};
use sodalis_flow::FlowRecord;
use sodalis_host::{Disk, Host, Job, SystemHost};
use sodalis_intake::{Intake, IntakeParameters};
use sodalis_net::{CallError, Caller, Client, Message, Peer, Request, Router, Transport};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, DetectionSettings, Epoch, LossCause, Party};
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

pub const FIRST_EPOCH: Epoch = TestConsortium::FIRST_EPOCH;
pub const LISTENER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 2055);
pub const UNUSED_ADDRESS: &str = "10.0.200.1";
/// Long enough that the real time that a test takes never ends an epoch.
pub const EPOCH_SECONDS: u64 = 600;
pub const WINDOW_EPOCHS: u64 = 6;

pub async fn wait_until(condition: &str, mut is_met: impl FnMut() -> bool) {
    let poll = async {
        while !is_met() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(120), poll).await;
    assert!(result.is_ok(), "timed out waiting until {condition}");
}

pub fn get_member_settings() -> MemberSettings {
    MemberSettings {
        address_space: vec!["10.0.0.0/16".parse().unwrap()],
        unused_space: vec!["10.0.128.0/17".parse().unwrap()],
        ..MemberSettings::default()
    }
}

fn get_party() -> Party {
    Party::Member(TestConsortium::get_member_name(0))
}

pub fn get_gateway_peer() -> Peer {
    Peer { party: get_party(), address: "gateway.invalid:1".into() }
}

/// Returns the counts of `record_count` SYN records of `packets` each.
pub fn count_syns(source: &str, destination: &str, record_count: usize, packets: u64) -> Counts {
    let record = FlowRecord {
        src_addr: source.parse().unwrap(),
        dst_addr: destination.parse().unwrap(),
        protocol: Some(6),
        src_port: Some(50_000),
        dst_port: Some(23),
        tcp_flags: Some(2),
        packets: Some(packets),
        duration_millis: Some(0),
        ..FlowRecord::EMPTY
    };
    count_records(&vec![record; record_count])
}

pub fn count_records(records: &[FlowRecord]) -> Counts {
    let member = get_member_settings();
    let mut counter = Counter::new(&member.address_space, &member.unused_space);
    counter.add_records(records);
    counter.take_counts()
}

pub fn count_probes(source: &str, probe_count: usize) -> Counts {
    count_syns(source, UNUSED_ADDRESS, probe_count, 1)
}

/// An in-memory connection to the gateway's current incarnation.
#[derive(Default)]
pub struct Link {
    router: Mutex<Option<Arc<Router>>>,
    /// While set, requests are delivered and their responses are lost.
    pub loses_responses: Mutex<bool>,
    pub lost_response_count: AtomicU64,
    /// While set, all requests time out.
    pub is_cut: Mutex<bool>,
    /// While set, requests with counts time out, and heartbeats are answered.
    pub is_congested: Mutex<bool>,
    /// Of the gateway's time, if it is not accurate.
    pub accuracy: Arc<Mutex<Option<ClockAccuracy>>>,
    /// For how long the gateway's machine may have been suspended since its time was confirmed.
    pub suspended_millis: Arc<AtomicU64>,
    /// The rate at which requests leave, in Mbit/s, and when the last one will have left.
    pub bottleneck: Mutex<Option<(u32, Instant)>>,
    /// In each direction.
    pub delay: Mutex<Duration>,
    /// The time and size of each request that was answered, and the size of its response.
    pub transfers: Mutex<Vec<(Instant, usize, usize)>>,
}

impl Link {
    async fn wait_for_delay(&self) {
        let delay = *self.delay.lock();
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }
}

#[async_trait::async_trait]
impl Transport for Link {
    async fn send_request(
        &self,
        _: &Peer,
        Request { method, message: request, .. }: Request,
    ) -> Result<Message, CallError> {
        if *self.is_cut.lock() || *self.is_congested.lock() && method.contains("push_frame") {
            return Err(CallError::Timeout(0));
        }
        let request_bytes = request.count_bytes();
        let departure_time = self.bottleneck.lock().as_mut().map(|(rate, time)| {
            *time =
                Instant::now().max(*time) + Duration::from_micros(8) * request_bytes as u32 / *rate;
            *time
        });
        if let Some(time) = departure_time {
            tokio::time::sleep_until(time).await;
        }
        self.wait_for_delay().await;
        let router = self.router.lock().clone().unwrap();
        let caller = Caller { party: get_party(), name: "edge".parse().unwrap() };
        let response = router.handle_request(caller, method, request).await;
        self.wait_for_delay().await;
        if *self.loses_responses.lock() {
            self.lost_response_count.fetch_add(1, Ordering::SeqCst);
            return Err(CallError::Timeout(0));
        }
        let response_bytes = response.as_ref().map_or(0, Message::count_bytes);
        self.transfers.lock().push((Instant::now(), request_bytes, response_bytes));
        response
    }
}

/// Computes on the test's own runtime, so that paused time does not advance during a job.
/// The wall clock follows that time.
struct TestHost(Arc<dyn Host>, LocalTime, Arc<Mutex<Duration>>);

impl Host for TestHost {
    fn get_disk(&self) -> Arc<dyn Disk> {
        self.0.get_disk()
    }

    fn get_unix_millis(&self) -> u64 {
        self.1.wall_millis + self.1.instant.elapsed().as_millis() as u64
    }

    fn generate_public_random(&self) -> u64 {
        // Every such number has an encoding of the same size.
        self.0.generate_public_random() | 1 << 63
    }

    fn get_compute_runtime(&self) -> Handle {
        Handle::current()
    }

    fn spawn_blocking(&self, job: Job) {
        match *self.2.lock() {
            Duration::ZERO => self.0.spawn_blocking(job),
            delay => drop(tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                job();
            })),
        }
    }
}

pub struct TestGateway {
    pub intake: Intake,
    pub host: Arc<dyn Host>,
    /// The time that each blocking job of `host` takes.
    pub job_delay: Arc<Mutex<Duration>>,
    pub link: Arc<Link>,
    epoch: Arc<AtomicU64>,
    pub consortium: watch::Sender<Arc<Consortium>>,
    _directory: TempDir,
}

impl TestGateway {
    pub fn start_gateway() -> Self {
        // The tests count repeated records exactly.
        Self::start_with_detection(DetectionSettings::create_plain())
    }

    pub fn start_with_detection(detection: DetectionSettings) -> Self {
        let directory = TempDir::new().unwrap();
        let system = SystemHost::open_directory(directory.path()).unwrap();
        let start_time = LocalTime::new(system.get_unix_millis());
        let job_delay = Arc::<Mutex<Duration>>::default();
        let host: Arc<dyn Host> = Arc::new(TestHost(system, start_time, job_delay.clone()));
        let (link, epoch) = (Arc::default(), Arc::new(AtomicU64::new(FIRST_EPOCH.0)));
        let consortium = watch::Sender::new(create_consortium(detection));
        let intake = start_intake(&host, &link, &epoch, &consortium);
        Self { intake, host, job_delay, link, epoch, consortium, _directory: directory }
    }

    pub fn restart_gateway(&mut self) {
        self.intake = start_intake(&self.host, &self.link, &self.epoch, &self.consortium);
    }

    pub fn get_epoch(&self) -> Epoch {
        Epoch(self.epoch.load(Ordering::SeqCst))
    }

    pub fn set_epoch(&self, epoch: Epoch) {
        self.epoch.store(epoch.0, Ordering::SeqCst);
    }

    /// Closes `epoch` at its end, and returns its probe count and reported prefixes.
    pub async fn close_epoch(&self, epoch: Epoch) -> (u64, Vec<String>) {
        self.set_epoch(epoch + 1);
        self.intake.close_epoch(epoch).await;
        let evidence = self.intake.get_status().evidence;
        let prefixes = evidence.sources.iter().map(|source| source.prefix.to_string());
        (evidence.probe_count, prefixes.collect())
    }

    /// Closes `epoch` at its end, and returns the causes of its losses.
    pub async fn list_loss_causes(&self, epoch: Epoch) -> Vec<LossCause> {
        self.set_epoch(epoch + 1);
        let closed = self.intake.close_epoch(epoch).await;
        let causes: Vec<_> = closed.losses.iter().map(|loss| loss.cause).collect();
        let expected = causes.iter().any(|cause| cause.depends_on_traffic());
        assert_eq!(closed.report.activity.is_incomplete, expected, "causes={causes:?}");
        causes
    }

    /// Returns a connected uplink, and its task.
    pub async fn connect_uplink(&self) -> (Arc<Uplink>, AbortOnDropHandle<()>) {
        let uplink = Uplink::new(self.host.clone(), Default::default());
        let (client, sender) = (Client::new(self.link.clone()), uplink.clone());
        let gateway = get_gateway_peer();
        let task = tokio::spawn(async move { _ = sender.send_counts(&client, &gateway).await });
        wait_until("the uplink is connected", || uplink.get_assignment().is_some()).await;
        (uplink, AbortOnDropHandle::new(task))
    }
}

fn create_consortium(detection: DetectionSettings) -> Arc<Consortium> {
    let keys = TestConsortium::with_changes(5, |configuration| {
        configuration.timing.epoch_seconds = EPOCH_SECONDS;
        configuration.detection = detection;
        configuration.detection.scan_window_seconds = (WINDOW_EPOCHS * EPOCH_SECONDS) as u32;
    });
    keys.consortium
}

fn start_intake(
    host: &Arc<dyn Host>,
    link: &Link,
    epoch: &Arc<AtomicU64>,
    consortium: &watch::Sender<Arc<Consortium>>,
) -> Intake {
    // The clock stands in the middle of the epoch.
    let (epoch, accuracy) = (epoch.clone(), link.accuracy.clone());
    let suspended_millis = link.suspended_millis.clone();
    let parameters = IntakeParameters {
        host: host.clone(),
        consortium: consortium.subscribe(),
        member: get_member_settings(),
        clock: Arc::new(move || {
            ClockReading::new(
                (epoch.load(Ordering::SeqCst) * 2 + 1) * EPOCH_SECONDS * 500,
                accuracy.lock().unwrap_or(ClockAccuracy::Accurate),
                suspended_millis.load(Ordering::SeqCst),
            )
        }),
    };
    let mut router = Router::new(get_party());
    let intake = Intake::start_with_parameters(parameters, &mut router).unwrap();
    *link.router.lock() = Some(Arc::new(router));
    intake
}
