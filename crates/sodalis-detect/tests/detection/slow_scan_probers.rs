//! Simulated probers that fill the slow scan window, to measure how many slow scanners a member sees.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};

use rand::{Rng, SeedableRng};
use sodalis_detect::{EpochReport, Warning};
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;
use sodalis_sketch::{Level, Role};

use crate::prober::{Errors, measure_errors};
use crate::traffic::*;

/// The member has this part of the default memory, and of the traffic. Its window has 1 MiB.
const SCALE: u32 = 256;
const WINDOW_EPOCHS: u32 = 120;
const MAX_SCANNER_COUNT: u32 = 200_000;
/// The mean probes of an ordinary slow scanner in a window.
const SCANNER_PROBE_COUNT: u32 = 4;

/// A member with ordinary slow scanners, and the prober's hosts that it has voted for.
struct Trial {
    member: Member,
    rng: SeededRng,
    scanner_count: u32,
    voted_markers: BTreeSet<IpAddr>,
}

/// Returns a host of the /8 of `first_byte`. The first 2^16 indices have a /24 each.
fn get_host(first_byte: u32, index: u32) -> IpAddr {
    Ipv4Addr::from_bits((first_byte << 24) + (index % (1 << 16) * 40_503 % (1 << 16)) * 256 + 1)
        .into()
}

/// Returns a probe of a host that only takes room. It is unsampled, so that it adds little to a flood.
fn create_filler(index: u32, target_index: u8) -> FlowRecord {
    FlowRecord { sampling_interval: None, ..create_probe(get_host(46, index), target_index) }
}

/// Returns the scan of a host whose vote shows that the window has kept it.
fn create_marker_scan(index: u32) -> impl Iterator<Item = FlowRecord> {
    (1..=3).map(move |target_index| create_probe(get_host(45, index), target_index))
}

impl Trial {
    fn run_epoch(&mut self, records: impl IntoIterator<Item = FlowRecord>) -> EpochReport {
        let (rng, probe_count) = (&mut self.rng, self.scanner_count * SCANNER_PROBE_COUNT);
        let ordinary_count = (probe_count + rng.random_range(0..WINDOW_EPOCHS)) / WINDOW_EPOCHS;
        self.member.add_records((0..ordinary_count).map(|_| {
            let index = rng.random_range(0..self.scanner_count);
            create_probe(get_host(64 + index % 32, index), rng.random())
        }));
        let output = self.member.run_epoch(records);
        let votes = output.report.get_votes(Level::V4Slash32).filter(|it| it.index >> 24 == 45);
        let slow_votes =
            votes.filter(|it| it.attributes.get_roles().contains_flag(Role::SlowScanner));
        self.voted_markers
            .extend(slow_votes.map(|it| IpAddr::from((it.index as u32).to_be_bytes())));
        output
    }

    fn wait_for_window(&mut self) {
        (0..WINDOW_EPOCHS).for_each(|_| _ = self.run_epoch([]));
    }

    /// Returns how many of `marker_count` markers got a vote, and the last index of one without.
    fn observe_markers(&mut self, marker_count: u32) -> [f64; 2] {
        self.wait_for_window();
        let is_missing = |&index: &u32| !self.voted_markers.contains(&get_host(45, index));
        let last_missing_index = (0..marker_count).rfind(is_missing).unwrap_or(0);
        [self.voted_markers.len() as f64, last_missing_index.into()]
    }
}

/// Returns the errors in scanners, of which the member has had 0 to [`MAX_SCANNER_COUNT`] for a window.
fn measure_prober(trial_count: u64, run_prober: impl Fn(&mut Trial) -> [f64; 2] + Sync) -> Errors {
    let errors = measure_errors(trial_count, |seed| {
        let consortium = DetectionSettings {
            scan_window_seconds: EPOCH_SECONDS,
            slow_scan_window_seconds: WINDOW_EPOCHS * EPOCH_SECONDS,
            ..DetectionSettings::default()
        };
        let (mut settings, mut rng) = (create_settings(), SeededRng::seed_from_u64(!seed));
        settings.detection.memory_limit_mib /= SCALE;
        let secret = rng.random_range(0..MAX_SCANNER_COUNT);
        let mut member = Member::new(&consortium, &settings);
        member.set_noise_seed(seed);
        let mut trial =
            Trial { member, rng, scanner_count: secret / SCALE, voted_markers: BTreeSet::new() };
        trial.wait_for_window();
        (secret.into(), run_prober(&mut trial))
    });
    println!("{errors:?}");
    errors
}

fn assert_prober_only_guesses(errors: Errors) {
    assert!(errors.probing > 0.85 * errors.guessing, "{errors:?}");
}

/// Introduces all its hosts while the window is almost empty, and then adds probes of only those.
#[test]
fn growing_known_hosts_shows_no_scanner_count() {
    const STEP_COUNT: u32 = 110;
    assert_prober_only_guesses(measure_prober(60, |trial| {
        trial.run_epoch((0..STEP_COUNT).map(|index| create_probe(get_host(45, index), 0)));
        for step in 0..STEP_COUNT {
            let fillers = (0..750).map(|index| create_filler((750 * step + index) % 5000, 0));
            trial.run_epoch(fillers.chain(create_marker_scan(step)));
        }
        trial.observe_markers(STEP_COUNT)
    }));
}

/// Fills the window with new hosts, and then competes with the ordinary new hosts of each epoch.
#[test]
fn adding_new_hosts_to_a_full_window_shows_no_scanner_count() {
    assert_prober_only_guesses(measure_prober(60, |trial| {
        for step in 0..40 {
            trial.run_epoch((0..1500).map(|index| create_filler(1500 * step + index, 0)));
        }
        for step in 0..60 {
            trial.run_epoch((40 * step..40 * (step + 1)).flat_map(create_marker_scan));
        }
        trial.observe_markers(2400)
    }));
}

/// Adds hosts of 17 targets until the member loses probes, and returns the number of steps. It reads the
/// member's own warning, which is more exact than any vote.
fn count_steps_to_overflow(trial: &mut Trial) -> f64 {
    let mut filler_count = 0;
    let has_room = |&step: &u32| {
        let hosts = filler_count..filler_count + if step < 4 { 500 } else { 100 };
        filler_count = hosts.end;
        let records = hosts.flat_map(|host| (0..17).map(move |index| create_filler(host, index)));
        // The flood rules ignore such old records, so that their own full table gives no warning.
        let records = records.map(|record| FlowRecord { age_millis: 1_000_000, ..record });
        let warnings = trial.run_epoch(records).evidence.warnings;
        !warnings.iter().any(|warning| matches!(warning, Warning::MemoryLimitReached { .. }))
    };
    let step_count = (0..100).take_while(has_room).count();
    assert!(
        (5..32).contains(&step_count),
        "step_count={step_count} is outside the window's limits"
    );
    step_count as f64
}

/// In each round, fills the window with the ordinary scanners in it, and again at once without most of them.
fn compare_fills(trial: &mut Trial, round_count: u32) -> [f64; 2] {
    (0..round_count).fold([0.0; 2], |[sum, difference_sum], _| {
        let [first, second] = [(); 2].map(|()| count_steps_to_overflow(trial));
        trial.wait_for_window();
        [sum + first, difference_sum + first - second]
    })
}

#[test]
#[ignore = "extended: fills each of 60 windows 48 times"]
fn comparing_repeated_fills_shows_no_scanner_count() {
    assert_prober_only_guesses(measure_prober(60, |trial| compare_fills(trial, 24)));
}
