//! A simulated prober that tries to measure a destination's ordinary SYN rate from one member's
//! votes. The example `probing` uses it too.

use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use sodalis_flow::FlowRecord;
use sodalis_protocol::DetectionSettings;

use crate::traffic::*;

/// One sample an epoch at 1 in 1,000.
const PACKETS_PER_SECOND_PER_SAMPLE: f64 = 100.0;

/// What the prober raises its rate for.
#[derive(Clone, Copy, Debug)]
pub enum Signal {
    /// The vote for its one source.
    Listing,
    /// The same, while all ordinary traffic comes from one heavy sender.
    ListingBesideHeavySender,
    /// `activity.floods`, with scattered sources.
    Flood,
    /// `activity.spoofed_floods`, with sources among the ordinary clients.
    SpoofedFlood,
}

#[derive(Clone, Copy)]
pub struct Prober {
    pub signal: Signal,
    /// The ordinary packets a second are uniform up to this.
    pub max_rate: usize,
    /// The epochs that the member has run before the first probe.
    pub quiet_epoch_count: usize,
    pub probe_count: usize,
    pub trial_count: u64,
}

/// Root mean square errors, in the unit of the secret.
#[derive(Debug)]
pub struct Errors {
    pub probing: f64,
    pub guessing: f64,
}

/// Fits the secret to what the prober saw in half of the trials, and tests on the others.
/// `run_trial` takes a seed, and returns the secret and the observations.
pub fn measure_errors<const N: usize>(
    trial_count: u64,
    run_trial: impl Fn(u64) -> (f64, [f64; N]) + Send + Sync,
) -> Errors {
    let trials: Vec<_> = (0..trial_count).into_par_iter().map(run_trial).collect();
    let split = trials.len() / 2;
    let center = |values: Vec<f64>| {
        let mean = values[..split].iter().sum::<f64>() / split as f64;
        Vec::from_iter(values.iter().map(|value| value - mean))
    };
    let dot = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
    let get_error =
        |residuals: &[f64]| (dot(&residuals[split..], &residuals[split..]) / split as f64).sqrt();
    let mut residuals = center(trials.iter().map(|trial| trial.0).collect());
    let guessing = get_error(&residuals);
    for index in (0..N).cycle().take(8 * N) {
        let feature = center(trials.iter().map(|trial| trial.1[index]).collect());
        let slope = dot(&feature[..split], &residuals) / dot(&feature[..split], &feature).max(1e-9);
        residuals.iter_mut().zip(feature).for_each(|(residual, value)| *residual -= slope * value);
    }
    Errors { probing: get_error(&residuals), guessing }
}

impl Prober {
    /// Returns the errors in packets a second.
    pub fn measure_errors(self, consortium: &DetectionSettings) -> Errors {
        measure_errors(self.trial_count, |seed| self.run_trial(consortium, seed))
    }

    /// Returns the ordinary rate, and the middle and the width of the range in which
    /// the signal appears. The prober bisects, and then follows the 16% and 84% points in turn.
    fn run_trial(self, consortium: &DetectionSettings, seed: u64) -> (f64, [f64; 2]) {
        let mut rng = SeededRng::seed_from_u64(seed);
        let (ordinary, variation) = (
            rng.random_range(0.0..self.max_rate as f64 / PACKETS_PER_SECOND_PER_SAMPLE),
            rng.random_range(0.03..0.25),
        );
        // A prober would change its address, or wait, to evade a held vote. This spares it the time.
        let flood_window_seconds = consortium.flood_window_seconds.min(EPOCH_SECONDS);
        let consortium = DetectionSettings { flood_window_seconds, ..consortium.clone() };
        let mut member = Member::new(&consortium, &create_settings());
        member.set_noise_seed(seed);
        let mut run_epoch = |probe_samples: f64| {
            let mean = ordinary * (1.0 + rng.random_range(-variation..variation));
            let samples = mean + (3.0 * mean).sqrt() * rng.random_range(-1.0..1.0);
            self.signal.run_epoch(&mut member, samples as u64, probe_samples as u64, &mut rng)
        };
        (0..self.quiet_epoch_count).for_each(|_| _ = run_epoch(0.0));
        let mut middle = 600.0;
        let mut step = 300.0;
        for _ in 0..self.probe_count.min(10) {
            middle += if run_epoch(middle) { -step } else { step };
            step *= 0.6;
        }
        let mut bounds = [middle * 0.85, middle * 1.15];
        for index in 0..self.probe_count.saturating_sub(10) {
            let surprise = f64::from(run_epoch(bounds[index % 2])) - [0.16, 0.84][index % 2];
            bounds[index % 2] -= middle.min(1000.0) * surprise / (index / 2 + 4) as f64;
        }
        let rate = PACKETS_PER_SECOND_PER_SAMPLE * ordinary;
        (rate, [bounds[0] + bounds[1], bounds[1] - bounds[0]])
    }
}

impl Signal {
    fn run_epoch(
        self,
        member: &mut Member,
        ordinary_samples: u64,
        probe_samples: u64,
        rng: &mut SeededRng,
    ) -> bool {
        let prober = parse_address("45.0.0.1");
        let create_record = |source| create_syn(source, get_used_address(source, 1, 1), 443);
        let (clients, heavy_samples, light_samples) = match self {
            Self::Listing => ("80.0.0.0/5", probe_samples, 0),
            Self::ListingBesideHeavySender => ("80.0.0.0/32", probe_samples, 0),
            Self::Flood => ("80.0.0.0/5", 0, probe_samples),
            Self::SpoofedFlood => ("80.0.0.0/14", 0, probe_samples),
        };
        let clients = parse_prefix(clients);
        let light = (0..ordinary_samples + light_samples)
            .map(|_| create_record(draw_address(clients, rng)));
        let heavy = (heavy_samples > 0)
            .then(|| FlowRecord { packets: Some(heavy_samples), ..create_record(prober) });
        let report = member.run_epoch(light.chain(heavy)).report;
        match self {
            Self::Listing | Self::ListingBesideHeavySender => {
                list_sources(&report).contains(&"45.0.0.0/24".into())
            }
            Self::Flood => !report.activity.flood_rates.is_empty(),
            Self::SpoofedFlood => !report.activity.spoofed_floods.is_empty(),
        }
    }
}
