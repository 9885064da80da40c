//! A listener on a simulated machine, in epochs of 10 s.

use parking_lot::Mutex;
use sodalis_detect::Counts;
use sodalis_protocol::LossCause::*;
use sodalis_protocol::config::Timing;
use sodalis_protocol::rpc::encode_message;

use self::Event::*;
use super::*;
use crate::ListenerHealth;

#[derive(Debug, PartialEq)]
enum Event {
    Pushed(u64),
    Loss(u64, LossCause),
    Watermark(u64),
}

#[derive(Default)]
struct State {
    /// The monotonic clock, and the consortium's time before any step.
    millis: u64,
    wall_step_millis: i64,
    consortium_step_millis: i64,
    is_time_uncertain: bool,
    cpu_millis: u64,
    drop_count: u64,
    /// After this many further reads, the process pauses for 10 s and its socket overflows.
    reads_until_pause: Option<usize>,
    events: Vec<Event>,
    encoded_counts: Vec<u8>,
}

struct Machine {
    assignment: Arc<Assignment>,
    origin: Instant,
    state: Mutex<State>,
}

impl Machine {
    fn read_state<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        let state = &mut *self.state.lock();
        if state.reads_until_pause == Some(0) {
            (state.millis, state.drop_count) = (state.millis + 10_000, state.drop_count + 7);
        }
        state.reads_until_pause = state.reads_until_pause.and_then(|count| count.checked_sub(1));
        read(state)
    }
}

fn convert_to_wall_time(millis: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(millis)
}

impl System for Arc<Machine> {
    fn read_instant(&self) -> Instant {
        self.read_state(|state| self.origin + Duration::from_millis(state.millis))
    }

    fn read_wall_time(&self) -> SystemTime {
        self.read_state(|it| convert_to_wall_time(it.millis.strict_add_signed(it.wall_step_millis)))
    }

    fn read_cpu_time(&self) -> Duration {
        self.read_state(|state| Duration::from_millis(state.cpu_millis))
    }

    fn read_drop_count(&self) -> Option<u64> {
        self.read_state(|state| Some(state.drop_count))
    }
}

impl CountSink for Machine {
    fn get_assignment(&self) -> Option<(Arc<Assignment>, u64)> {
        let millis = self.read_state(|it| it.millis.strict_add_signed(it.consortium_step_millis));
        Some((self.assignment.clone(), millis))
    }

    fn is_time_uncertain(&self) -> bool {
        self.state.lock().is_time_uncertain
    }

    fn push_counts(&self, epoch: Epoch, counts: Counts) {
        let mut state = self.state.lock();
        state.events.push(Pushed(epoch.0));
        state.encoded_counts.extend(encode_message(&counts));
    }

    fn record_loss(&self, epoch: Epoch, cause: LossCause) {
        self.state.lock().events.push(Loss(epoch.0, cause));
    }

    fn advance_watermark(&self, _: SocketAddr, epoch: Epoch) {
        self.state.lock().events.push(Watermark(epoch.0));
    }

    fn add_traffic(&self, _: TrafficTotals) {}

    fn update_health(&self, _: ListenerHealth) {}
}

struct TestListener {
    counter: EpochCounter,
    decoder: Decoder,
    machine: Arc<Machine>,
}

impl TestListener {
    /// Returns a listener that has read nothing, at 15 s.
    fn new() -> Self {
        Self::from_start(ListenerStart { buffer_bytes: 160 << 20, has_templates: true })
    }

    fn from_start(start: ListenerStart) -> Self {
        let space = vec!["10.0.0.0/16".parse().unwrap()];
        let assignment = Arc::new(Assignment {
            contact_key: Default::default(),
            version: 0,
            address_space: space.clone(),
            unused_space: space,
            timing: Timing::default(),
            watched_sources: None,
        });
        let state = Mutex::new(State { millis: 15_000, ..State::default() });
        let machine = Arc::new(Machine { assignment, origin: Instant::now(), state });
        let address = ([127, 0, 0, 1], 2055).into();
        let counter = EpochCounter::new(address, machine.clone(), Box::new(machine.clone()), start);
        Self { counter, decoder: Decoder::new(Default::default()), machine }
    }

    /// Returns a listener whose socket was empty at 15 s.
    fn create_idle() -> Self {
        Self::read_until_idle(Self::new())
    }

    fn read_until_idle(mut listener: Self) -> Self {
        listener.change_state(|state| state.millis -= 100);
        for _ in 0..4 {
            listener.change_state(|state| state.millis += 25);
            listener.read_batch(&[], true);
        }
        listener.take_events();
        listener
    }

    fn change_state(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.machine.state.lock());
    }

    /// Reads one probe for each of the timestamps `arrival_millis`.
    fn read_batch(&mut self, arrival_millis: &[u64], is_drained: bool) {
        let (start, mut records) = (self.machine.read_instant(), DecodedRecords::default());
        self.counter.start_batch();
        for &millis in arrival_millis {
            self.counter.add_arrival(convert_to_wall_time(millis), &mut records, &mut self.decoder);
            records.records.push(FlowRecord {
                src_addr: [11, 0, 0, 7].into(),
                dst_addr: [10, 0, 0, 1].into(),
                protocol: Some(6),
                tcp_flags: Some(2),
                packets: Some(1),
                ..FlowRecord::EMPTY
            });
        }
        self.counter.count_records(&mut records);
        self.counter.finish_batch(is_drained.then_some(start), &mut self.decoder);
    }

    /// Reads an empty socket every 25 ms, until `end_millis`.
    fn idle_until(&mut self, end_millis: u64) {
        while self.machine.read_state(|state| state.millis) < end_millis {
            self.change_state(|state| state.millis += 25);
            self.read_batch(&[], true);
        }
    }

    fn take_events(&self) -> Vec<Event> {
        std::mem::take(&mut self.machine.state.lock().events)
    }

    fn take_losses(&self) -> Vec<Event> {
        self.take_events().into_iter().filter(|event| matches!(event, Loss(..))).collect()
    }
}

#[test]
fn times_of_records_follow_their_arrival_and_not_their_reading() {
    let encode_counts = |arrival_millis: [u64; 2], reading_millis| {
        let mut listener = TestListener::create_idle();
        listener.change_state(|state| state.millis = reading_millis);
        listener.read_batch(&arrival_millis, true);
        listener.machine.read_state(|state| state.encoded_counts.clone())
    };
    let expected = encode_counts([15_500, 17_000], 17_000);
    for reading_millis in [19_000, 26_000, 41_000] {
        let actual = encode_counts([15_500, 17_000], reading_millis);
        assert_eq!(actual, expected, "reading_millis={reading_millis}");
    }
    assert_ne!(encode_counts([16_500, 17_000], 17_000), expected);
}

#[test]
fn records_that_arrived_during_a_pause_keep_their_epoch() {
    let mut listener = TestListener::create_idle();
    listener.change_state(|state| state.millis = 35_000);
    let arrival_millis: Vec<_> = (17_000..35_000).step_by(500).collect();
    listener.read_batch(&arrival_millis, true);
    let events = listener.take_events();
    assert_eq!(events[..3], [3, 2, 1].map(|epoch| Loss(epoch, CollectorSuspended)));
    assert_eq!(events[3..], [Pushed(1), Watermark(2), Pushed(2), Watermark(3)]);
}

#[test]
fn empty_read_before_a_pause_confirms_nothing_of_it() {
    let mut listener = TestListener::create_idle();
    listener.change_state(|state| state.reads_until_pause = Some(1));
    listener.read_batch(&[], true);
    assert!(!listener.take_events().contains(&Watermark(2)));
}

#[test]
fn drops_of_a_pause_at_any_read_are_reported_for_its_epochs_before_they_are_confirmed() {
    for read_count in 0..14 {
        let mut listener = TestListener::create_idle();
        listener.change_state(|state| state.reads_until_pause = Some(read_count));
        (0..4).for_each(|_| listener.read_batch(&[], true));
        let expected = [Loss(2, CollectorSuspended), Loss(1, CollectorSuspended), Watermark(2)];
        assert_eq!(listener.take_events(), expected, "read_count={read_count}");
    }
}

#[test]
fn drops_are_caused_by_a_pause_until_its_backlog_is_read() {
    let mut listener = TestListener::create_idle();
    listener.change_state(|state| state.millis = 17_000);
    listener.read_batch(&[15_100], false);
    assert_eq!(listener.take_losses(), [Loss(1, CollectorSuspended)]);
    // The sink gets no repetition of a loss.
    listener.counter.last_loss = None;

    // The socket never drains.
    for (millis, arrival_millis, expected) in [
        (17_400, &[15_900][..], &[Loss(1, CollectorSuspended)][..]),
        (17_800, &[16_700, 17_500], &[]),
        (18_200, &[18_100], &[]),
        (18_600, &[18_500], &[Loss(1, SocketFull)]),
    ] {
        listener.change_state(|state| {
            (state.millis, state.cpu_millis) = (millis, state.cpu_millis + 400);
            state.drop_count += 1;
        });
        listener.read_batch(arrival_millis, false);
        assert_eq!(listener.take_losses(), expected, "millis={millis}");
    }
}

#[test]
fn drops_name_the_member_if_the_process_had_under_three_quarters_of_a_core() {
    for (cpu_percent, expected) in
        [(20, CollectorSuspended), (50, CollectorSuspended), (75, SocketFull), (200, SocketFull)]
    {
        let mut listener = TestListener::create_idle();
        // No single interval is long, and the backlog grows to 1 s.
        for step in 1..=20 {
            listener.change_state(|state| {
                (state.millis, state.cpu_millis) = (15_000 + 100 * step, cpu_percent * step);
                state.drop_count = step / 20;
            });
            listener.read_batch(&[15_000 + 50 * step], false);
        }
        assert_eq!(listener.take_losses(), [Loss(1, expected)], "cpu_percent={cpu_percent}");
    }
}

#[test]
fn partial_mark_after_a_pause_does_not_depend_on_traffic() {
    for (end_millis, epochs) in [(15_500, &[1][..]), (15_900, &[1]), (22_000, &[2, 1])] {
        // No traffic, as on a stopped machine; traffic that fits into the socket's buffer; and more.
        for (arrival_millis, drop_count) in [(&[][..], 0), (&[15_001], 0), (&[15_001], 7)] {
            let mut listener = TestListener::create_idle();
            listener.change_state(|it| (it.millis, it.drop_count) = (end_millis, drop_count));
            listener.read_batch(arrival_millis, true);
            let expected = Vec::from_iter(epochs.iter().map(|&it| Loss(it, CollectorSuspended)));
            assert_eq!(
                listener.take_losses(),
                expected,
                "end_millis={end_millis} drop_count={drop_count}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "the partial mark shows whether the traffic filled the socket")]
fn partial_mark_after_a_short_pause_does_not_depend_on_traffic() {
    let [light, heavy] = [0, 7].map(|drop_count| {
        let start = ListenerStart { buffer_bytes: 1 << 20, has_templates: true };
        let mut listener = TestListener::read_until_idle(TestListener::from_start(start));
        listener.change_state(|state| (state.millis, state.drop_count) = (15_300, drop_count));
        listener.read_batch(&[15_001], true);
        let get_gap = |event| if let Loss(_, cause) = event { cause.get_gap() } else { None };
        listener.take_losses().into_iter().filter_map(get_gap).max()
    });
    assert_eq!(light, heavy, "the partial mark shows whether the traffic filled the socket");
}

#[test]
fn sequence_gap_is_a_loss_of_its_epoch_unless_it_is_filled_before_the_close() {
    for (numbers, expected) in
        [([1, 3, 2], &[Watermark(2)][..]), ([1, 3, 4], &[Loss(1, SequenceGap), Watermark(2)])]
    {
        let mut listener = TestListener::create_idle();
        for (number, millis) in numbers.into_iter().zip([15_100, 15_200, 19_000]) {
            listener.idle_until(millis);
            let datagram = [9 << 16, 0, 0, number, 1].map(u32::to_be_bytes).concat();
            let source = ([192, 0, 2, 1], 1).into();
            listener.decoder.decode_datagram(source, millis, &datagram, &mut Vec::new()).unwrap();
        }
        listener.idle_until(20_025);
        assert_eq!(listener.take_events(), expected, "numbers={numbers:?}");
    }
}

#[test]
fn sequence_gap_is_no_further_loss_if_the_socket_dropped_the_datagrams() {
    let mut listener = TestListener::create_idle();
    listener.change_state(|state| (state.millis, state.drop_count) = (15_025, 7));
    listener.read_batch(&[15_020], true);
    listener.counter.report_sequence_gap(15_010);
    assert_eq!(listener.take_losses(), [Loss(1, SocketFull)]);
    listener.change_state(|state| state.millis = 15_050);
    listener.read_batch(&[15_030, 15_040], true);
    listener.counter.report_sequence_gap(15_030);
    assert_eq!(listener.take_losses(), [Loss(1, SequenceGap)]);
}

#[test]
fn backlog_from_before_the_first_reading_is_partial_in_all_its_epochs() {
    let mut listener = TestListener::new();
    listener.change_state(|state| (state.millis, state.drop_count) = (35_000, 7));
    listener.read_batch(&[15_000], false);
    assert_eq!(listener.take_losses(), [3, 2, 1].map(|epoch| Loss(epoch, CollectorStarted)));
}

#[test]
fn step_of_the_wall_clock_is_a_loss_only_during_a_backlog_near_a_close() {
    // The pause that causes the backlog is a loss of its own.
    let paused = [Loss(1, CollectorSuspended)];
    let lost = [CollectorSuspended, ClockStepped].map(|cause| [Loss(2, cause), Loss(1, cause)]);
    let lost = lost.as_flattened();
    for step_millis in [-10_000, 10_000] {
        for (millis, expected) in [(15_020, &[][..]), (15_900, &paused), (20_500, lost)] {
            let mut listener = TestListener::create_idle();
            listener.change_state(|it| (it.millis, it.wall_step_millis) = (millis, step_millis));
            listener.read_batch(&[], true);
            // A forward step also makes the time uncertain, although no reading has seen that state.
            let epochs = (1..=millis / 10_000).rev().filter(|_| step_millis > 0);
            let uncertain = Vec::from_iter(epochs.map(|epoch| Loss(epoch, ClockUncertain)));
            let losses = listener.take_losses();
            assert_eq!(
                losses.strip_prefix(expected),
                Some(&uncertain[..]),
                "step_millis={step_millis}"
            );
        }
    }
}

#[test]
fn mark_after_a_forward_step_of_the_wall_clock_does_not_depend_on_the_interval_of_the_batches() {
    for interval_millis in [4, 16] {
        let mut listener = TestListener::create_idle();
        listener.change_state(|state| state.wall_step_millis = 110);
        for millis in (15_000..=15_032).step_by(interval_millis).skip(1) {
            // The groups confirm the time 5 ms after the step.
            listener
                .change_state(|it| (it.millis, it.is_time_uncertain) = (millis, millis < 15_005));
            listener.read_batch(&[], true);
        }
        assert_eq!(
            listener.take_losses().first(),
            Some(&Loss(1, ClockUncertain)),
            "interval_millis={interval_millis}"
        );
    }
}

#[test]
fn partial_mark_after_a_step_of_the_wall_clock_does_not_depend_on_traffic() {
    let [light, heavy] = [true, false].map(|is_drained| {
        let mut listener = TestListener::create_idle();
        listener.idle_until(19_000);
        // The listener has a whole core, and no pause. Heavy traffic leaves it a backlog of 450 ms.
        for step in 1..=36 {
            let millis = 19_000 + 25 * step;
            listener.change_state(|state| (state.millis, state.cpu_millis) = (millis, 25 * step));
            listener
                .read_batch(&[if is_drained { millis } else { 19_000 + 12 * step }], is_drained);
        }
        assert_eq!(listener.take_losses(), [], "before the step");
        listener.change_state(|state| state.wall_step_millis = -10_000);
        listener.read_batch(&[], is_drained);
        let get_gap = |event| if let Loss(_, cause) = event { cause.get_gap() } else { None };
        listener.take_losses().into_iter().filter_map(get_gap).max()
    });
    assert_eq!(light, heavy, "the partial mark shows whether the traffic caused a backlog");
}

#[test]
fn step_of_the_wall_clock_marks_the_same_epochs_with_any_backlog_of_the_open_epoch() {
    for (millis, step_millis) in [15_000, 19_100, 19_800, 20_900]
        .into_iter()
        .flat_map(|millis| [-10_000, -150, 150, 10_000].map(|step_millis| (millis, step_millis)))
    {
        let [light, heavy] = [0, 800].map(|backlog_millis| {
            let mut listener = TestListener::create_idle();
            listener.idle_until(millis - backlog_millis);
            for _ in 0..backlog_millis / 25 {
                listener.change_state(|it| {
                    (it.millis, it.cpu_millis) = (it.millis + 25, it.cpu_millis + 25);
                });
                listener.read_batch(&[millis - backlog_millis], false);
            }
            listener.change_state(|state| state.wall_step_millis = step_millis);
            listener.read_batch(&[], false);
            listener.take_losses()
        });
        assert_eq!(light, heavy, "millis={millis} step_millis={step_millis}");
    }
}

#[test]
fn step_of_the_consortium_time_is_a_loss_of_every_epoch_that_it_skips() {
    for (step_millis, epochs) in
        [(20_000, &[3, 2, 1][..]), (-10_000, &[1, 0]), (-900, &[1]), (150, &[1]), (90, &[])]
    {
        let mut listener = TestListener::create_idle();
        listener.change_state(|state| state.consortium_step_millis = step_millis);
        listener.read_batch(&[], true);
        let expected: Vec<_> = epochs.iter().map(|&epoch| Loss(epoch, ClockStepped)).collect();
        assert_eq!(listener.take_losses(), expected, "step_millis={step_millis}");
    }
}

#[test]
fn uncertain_time_is_a_loss_of_each_epoch_that_it_touches() {
    let mut listener = TestListener::create_idle();
    listener.idle_until(19_900);
    let (first, second) = (Loss(1, ClockUncertain), Loss(2, ClockUncertain));
    for (millis, is_uncertain, expected) in
        [(19_950, true, Some(first)), (20_050, false, Some(second)), (20_100, false, None)]
    {
        listener.change_state(|it| (it.millis, it.is_time_uncertain) = (millis, is_uncertain));
        listener.read_batch(&[], true);
        assert_eq!(listener.take_losses().into_iter().next(), expected, "millis={millis}");
    }
}

#[test]
fn short_pause_that_overflows_a_small_buffer_names_the_member() {
    for (pause_millis, expected) in
        [(25, SocketFull), (80, CollectorSuspended), (300, CollectorSuspended)]
    {
        let start = ListenerStart { buffer_bytes: 1 << 20, has_templates: true };
        let mut listener = TestListener::read_until_idle(TestListener::from_start(start));
        listener
            .change_state(|state| (state.millis, state.drop_count) = (15_000 + pause_millis, 7));
        listener.read_batch(&[15_001], true);
        assert_eq!(listener.take_losses(), [Loss(1, expected)], "pause_millis={pause_millis}");
    }
}

#[test]
fn burst_that_overflows_the_small_buffer_of_an_idle_listener_names_no_member() {
    // The kernel rounds the receive timeout of 25 ms up.
    for wait_millis in [28, 32, 40, 48] {
        let start = ListenerStart { buffer_bytes: 1 << 20, has_templates: true };
        let mut listener = TestListener::read_until_idle(TestListener::from_start(start));
        for index in 1..=4 {
            let (instant, millis) = (listener.machine.read_instant(), 15_000 + index * wait_millis);
            listener.change_state(|state| (state.millis, state.drop_count) = (millis, index / 4));
            listener.counter.start_batch();
            listener.counter.finish_batch(Some(instant), &mut listener.decoder);
        }
        assert_eq!(listener.take_losses(), [Loss(1, SocketFull)], "wait_millis={wait_millis}");
    }
}

#[test]
fn missing_template_names_the_member_only_while_a_loss_at_its_start_lasts() {
    let each_minute = Vec::from_iter((0..=30).map(|minute| 15 + 60 * minute));
    for (has_templates, seconds, lost_count) in [
        (false, &each_minute[..], 30),
        (false, &[15, 100, 200, 210], 2),
        (false, &[110, 120], 0),
        (true, &[15], 0),
    ] {
        let start = ListenerStart { buffer_bytes: 160 << 20, has_templates };
        let mut listener = TestListener::read_until_idle(TestListener::from_start(start));
        for (index, &second) in seconds.iter().enumerate() {
            listener.idle_until(1000 * second);
            listener.counter.report_missing_template();
            let expected = if index < lost_count { TemplateLost } else { MissingTemplate };
            assert_eq!(
                listener.take_losses(),
                [Loss(second / 10, expected)],
                "seconds={seconds:?}"
            );
        }
    }
}

/// A documented limit: the data of a real exporter whose template was lost looks the same.
#[test]
fn forged_datagram_after_a_start_with_an_empty_disk_makes_the_member_partial() {
    let start = ListenerStart { buffer_bytes: 160 << 20, has_templates: false };
    let mut listener = TestListener::read_until_idle(TestListener::from_start(start));
    listener.counter.report_missing_template();
    let losses = listener.take_losses();
    assert_eq!(losses, [Loss(1, TemplateLost)]);
}

#[test]
fn arrival_time_of_a_wrong_wall_clock_is_converted_to_consortium_time() {
    let mut listener = TestListener::create_idle();
    listener.change_state(|state| state.consortium_step_millis = -4000);
    listener.read_batch(&[], true);
    assert_eq!(listener.counter.get_offset_millis(), -4000);
}

#[test]
fn step_of_the_wall_clock_does_not_reach_the_decoder() {
    for step_millis in [-10_000, 7_200_000] {
        let mut listener = TestListener::create_idle();
        listener.change_state(|it| (it.millis, it.wall_step_millis) = (15_040, step_millis));
        listener.counter.start_batch();
        let arrival = convert_to_wall_time(15_030_u64.strict_add_signed(step_millis));
        let (records, decoder) = (&mut DecodedRecords::default(), &mut listener.decoder);
        assert_eq!(listener.counter.add_arrival(arrival, records, decoder), 15_030);
        assert_eq!(listener.counter.get_offset_millis(), 0);
    }
}

#[test]
fn machine_that_stops_between_the_bursts_of_an_exporter_has_a_loss() {
    let mut listener = TestListener::create_idle();
    listener.read_batch(&[15_000], true);
    listener.idle_until(18_000);
    assert_eq!(listener.take_losses(), []);
    listener.change_state(|state| state.millis = 19_900);
    listener.read_batch(&[], true);
    assert_eq!(listener.take_losses(), [Loss(1, CollectorSuspended)]);
}

/// Nothing tells a slow core from traffic above the stated capacity.
#[test]
fn drops_on_a_core_that_is_too_slow_for_the_stated_capacity_are_a_secret_loss() {
    let mut listener = TestListener::create_idle();
    for step in 1..=20 {
        listener.change_state(|state| {
            (state.millis, state.cpu_millis) = (15_000 + 100 * step, 100 * step);
            state.drop_count = step / 20;
        });
        listener.read_batch(&[15_000 + 50 * step], false);
    }
    assert_eq!(listener.take_losses(), [Loss(1, SocketFull)]);
}
