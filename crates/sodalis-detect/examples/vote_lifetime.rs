//! Prints what `vote_lifetime_seconds` gains, and what it shows about an absent member, with each
//! countermeasure of `journal/vote-lifetime.md`.
//!
//! `cargo run --release -p sodalis-detect --example vote_lifetime SEED SEQUENTIAL_PERCENT CHURN_PERCENT ABSENCES`
//!
//! It models the votes of 40 members. The reader sees a source's count band in each epoch, and knows
//! its period. It is trained on other sources under the same policy.
//!
//! The further arguments `scan_window_seconds=60 scan_min_probes=2` model reflectors instead of scanners.
//! The row for 50 s is then the vote that `flood_window_seconds` holds, and the one for 80 s its longest.
//!
//! `slow_scan_window_seconds=3600` adds slower scanners, and compares the rules with and without that window.

#[path = "../tests/detection/traffic.rs"]
mod traffic;

use std::collections::HashMap;

use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use traffic::{EPOCH_SECONDS, SeededRng};

const MEMBER_COUNT: usize = 40;
/// The product of the sources and the epochs. Each takes 8 bytes.
const CELL_COUNT: usize = 120_000_000;
const WINDOW_EPOCHS: usize = 60;
const FIRST_ABSENT_EPOCH: usize = 200;
const ABSENCE_INTERVAL_EPOCHS: usize = 67;
/// The reader compares an absence with the epochs up to this far from it.
const REFERENCE_EPOCHS: usize = 120;
const MIN_PRECISION: f64 = 0.9;

/// Which of its unexpired earlier votes a member repeats.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Policy {
    All,
    /// Each by a secret draw in each epoch: `vote_repeat_percent`.
    Half,
    Quarter,
    /// Like `Half`, but none for 600 s after a result that lacks a member.
    Suspended,
    /// All, in one epoch of each half lifetime, which is public and depends on the source.
    Scheduled,
    /// Only those since the source's last release, and since the member's last absence.
    UntilReleased,
    /// None, but it votes on the slow scan window at the source's turns. The lifetime is that window.
    SlowScans,
}

/// The epochs of the scan window, `scan_min_probes`, and the epochs of the slow scan window.
type ScanRule = (usize, i64, usize);
/// The probes that suffice in the slow scan window.
const MIN_SLOW_COUNT: usize = 3;

struct Source {
    seed: u64,
    /// The epochs after which a sequential scanner returns, or 1 for another.
    period: usize,
    /// For each epoch, a bit for each member at which the source meets the scan rule.
    reporters: Vec<u64>,
    /// The same for the slow rule, in each of its windows.
    slow_reporters: Vec<u64>,
    /// The union of `reporters` and `slow_reporters`.
    members: u64,
}

impl Source {
    /// A scanner reaches 5% to 25% of the members. A sequential one spends 30 s on each, every 10 to
    /// 60 minutes. Another leaves 10 to 10,000 records in a window at the largest member, or
    /// from 1 with a slow scan window.
    fn generate_source(
        seed: u64,
        epoch_count: usize,
        sequential_percent: u32,
        churn_percent: u32,
        (window_epochs, min_count, slow_epochs): ScanRule,
    ) -> Self {
        let rng = &mut SeededRng::seed_from_u64(seed);
        let min_exponent = f64::from(slow_epochs == 0);
        let (rate, reach) =
            (10f64.powf(rng.random_range(min_exponent..4.0)), rng.random_range(0.05..0.25));
        let period =
            if rng.random_ratio(sequential_percent, 100) { rng.random_range(60..360) } else { 1 };
        // With churn, it is active for 5 to 60 minutes and then pauses for as long.
        let (has_churn, run_epochs) =
            (rng.random_ratio(churn_percent, 100), rng.random_range(30..360));
        let phase = rng.random_range(0..100_000);
        let members = Vec::from_iter((0..MEMBER_COUNT).filter(|_| rng.random_bool(reach)));
        let (mut reporters, mut slow_reporters) = (vec![0; epoch_count], Vec::new());
        for (rank, &member) in members.iter().enumerate() {
            let mean = rate * (member as f64 + 1.0).powf(-0.8) / WINDOW_EPOCHS as f64;
            let limit = (-if period > 1 { 8.0 } else { mean.min(8.0) }).exp();
            let (mut counts, mut window_count) = (vec![0; window_epochs], 0);
            let (mut slow_count, mut turn_index) = (0, 0);
            for (epoch, reporters) in reporters.iter_mut().enumerate() {
                if slow_epochs > 0 && (epoch + seed as usize).is_multiple_of(slow_epochs) {
                    // The first window began before the model.
                    let count =
                        std::mem::take(&mut slow_count) * slow_epochs / epoch.clamp(1, slow_epochs);
                    slow_reporters.resize(slow_reporters.len().max(turn_index + 1), 0);
                    slow_reporters[turn_index] |= u64::from(count >= MIN_SLOW_COUNT) << member;
                    turn_index += 1;
                }
                let is_active = match period {
                    1 => !has_churn || (epoch + phase) / run_epochs % 2 == 0,
                    _ => (epoch + phase) % period / 3 == rank,
                };
                let (mut count, mut product) = (0, f64::from(is_active) * rng.random::<f64>());
                while product > limit {
                    (count, product) = (count + 1, product * rng.random::<f64>());
                }
                slow_count += count as usize;
                window_count +=
                    count - std::mem::replace(&mut counts[epoch % window_epochs], count);
                *reporters |= u64::from(count > 0 && window_count >= min_count) << member;
            }
        }
        let members = reporters.iter().chain(&slow_reporters).fold(0, |a, b| a | b);
        Self { seed, period, reporters, slow_reporters, members }
    }
}

/// What the reader saw of a source: its usual band, the drop in the absences, and the drop at their
/// edges or the kind of source.
type View = [i8; 3];

/// One policy, applied to one source.
struct Voting<'a> {
    source: &'a Source,
    policy: Policy,
    lifetime_epochs: usize,
    /// For each epoch, the members with an unexpired earlier vote.
    lasting: Vec<u64>,
}

impl<'a> Voting<'a> {
    fn new(source: &'a Source, (lifetime_epochs, policy): (usize, Policy)) -> Self {
        let list_earlier =
            |epoch: usize| &source.reporters[epoch.saturating_sub(lifetime_epochs)..epoch];
        let lasting = (0..source.reporters.len()).map(|epoch| match policy {
            Policy::SlowScans => *source.slow_reporters.get(epoch / lifetime_epochs).unwrap_or(&0),
            _ => list_earlier(epoch).iter().fold(0, |a, b| a | b),
        });
        Self { source, policy, lifetime_epochs, lasting: lasting.collect() }
    }

    /// Returns whether votes are repeated in each epoch of `is_absent`. The reader knows that.
    fn list_repeating_epochs(&self, is_absent: &[bool]) -> Vec<bool> {
        let is_repeating = |epoch: usize| match self.policy {
            Policy::Suspended => {
                !is_absent[epoch.saturating_sub(WINDOW_EPOCHS)..epoch].contains(&true)
            }
            Policy::Scheduled => {
                (epoch + self.source.seed as usize).is_multiple_of(self.lifetime_epochs / 2)
            }
            Policy::SlowScans => {
                (epoch + self.source.seed as usize).is_multiple_of(self.lifetime_epochs)
            }
            _ => true,
        };
        (0..is_absent.len()).map(is_repeating).collect()
    }

    /// Returns the source's count band in each epoch, or 0, if `absent_members` miss the absences.
    fn list_bands(
        &self,
        is_absent: &[bool],
        is_repeating: &[bool],
        absent_members: u64,
    ) -> Vec<u8> {
        let (mut rng, mut unreleased) = (SeededRng::seed_from_u64(!self.source.seed), 0);
        let get_band = |epoch: usize| {
            let (present, current) =
                (!(absent_members * u64::from(is_absent[epoch])), self.source.reporters[epoch]);
            let repeated = match self.policy {
                _ if !is_repeating[epoch] => 0,
                Policy::All | Policy::Scheduled | Policy::SlowScans => u64::MAX,
                Policy::Half | Policy::Suspended => rng.random(),
                Policy::Quarter => rng.random::<u64>() & rng.random::<u64>(),
                Policy::UntilReleased => unreleased,
            };
            let count = ((current | self.lasting[epoch] & repeated) & present).count_ones();
            unreleased = if count >= 3 { 0 } else { (unreleased | current) & present };
            u8::from(count >= 3) + u8::from(count >= 5) + u8::from(count >= 10)
        };
        (0..is_absent.len()).map(get_band).collect()
    }

    /// Returns the view for each member's absences, and whether that member reports the source.
    fn list_views(&self, length: usize, count: usize) -> Vec<(View, bool)> {
        let period = self.source.period;
        let starts = (0..count).map(|index| FIRST_ABSENT_EPOCH + ABSENCE_INTERVAL_EPOCHS * index);
        let absences = Vec::from_iter(starts.clone().flat_map(|start| start..start + length));
        let end = if period > 1 || !self.source.slow_reporters.is_empty() {
            self.source.reporters.len()
        } else {
            absences[absences.len() - 1] + REFERENCE_EPOCHS
        };
        let mut is_absent = vec![false; end];
        absences.iter().for_each(|&epoch| is_absent[epoch] = true);
        let is_repeating = self.list_repeating_epochs(&is_absent);
        // An epoch is compared with those of the same phase in the period and in the policy.
        let get_phase = |epoch: usize| 2 * (epoch % period) + usize::from(is_repeating[epoch]);
        let references =
            (FIRST_ABSENT_EPOCH - REFERENCE_EPOCHS..end).filter(|&epoch| !is_absent[epoch]);
        let references = Vec::from_iter(references.map(|epoch| (epoch, get_phase(epoch))));
        let quantize =
            |value: f64, scale: f64| (scale * value.abs().sqrt()).round().copysign(value) as i8;
        let get_view = |absent_members| {
            let bands = self.list_bands(&is_absent, &is_repeating, absent_members);
            let get_band = |epoch: usize| f64::from(bands[epoch]);
            let mut totals = vec![[0, 0]; 2 * period];
            for &(epoch, phase) in &references {
                totals[phase] = [totals[phase][0] + u32::from(bands[epoch]), totals[phase][1] + 1];
            }
            // If the band is the same at all other turns, a lower one says more than any mean.
            let mut turns = references.iter().filter(|it| is_repeating[it.0]).map(|it| bands[it.0]);
            if self.policy == Policy::SlowScans
                && let Some(usual) = turns.next()
                && turns.all(|band| band == usual)
                && absences.iter().any(|&epoch| is_repeating[epoch] && bands[epoch] < usual)
            {
                return [usual as i8, i8::MAX, i8::from(period > 1)];
            }
            let (mut usual, mut drop, mut weight) = (0.0, 0.0, 1e-9);
            for &epoch in &absences {
                let [sum, count] = totals[get_phase(epoch)];
                let mean = f64::from(sum) / f64::from(count.max(1));
                // An epoch in which the source is rarely released says little.
                let epoch_weight = mean.min(1.0);
                usual += epoch_weight * mean;
                drop += epoch_weight * (mean - get_band(epoch));
                weight += epoch_weight;
            }
            let steps = starts.clone().map(|start| {
                get_band(start - 1) - get_band(start) + get_band(start + length)
                    - get_band(start + length - 1)
            });
            let detail = match period {
                1 => quantize(steps.sum::<f64>() / count as f64, 2.0),
                _ => 64 + weight.ln_1p() as i8,
            };
            [quantize(usual / weight, 6.0), quantize(drop / weight, 5.0), detail]
        };
        let unaffected = get_view(0);
        let masks = (0..MEMBER_COUNT).map(|member| self.source.members & 1 << member);
        masks
            .map(|mask| if mask == 0 { (unaffected, false) } else { (get_view(mask), true) })
            .collect()
    }

    /// Returns whether the source is released within an hour without absences.
    fn is_released(&self) -> bool {
        let is_absent = [false; 420];
        self.list_bands(&is_absent, &self.list_repeating_epochs(&is_absent), 0)
            .iter()
            .any(|&band| band > 0)
    }
}

/// Returns the percentage of the absent member's sources that the reader names with
/// [`MIN_PRECISION`]. It ranks the views on one half of `views`, and is tested on the other.
fn measure_reader(views: &[&Vec<(View, bool)>]) -> f64 {
    let (training, test) = views.split_at(views.len() / 2);
    let [training, test] = [training, test].map(|views| {
        let mut counts = HashMap::<View, [f64; 2]>::new();
        for &(view, is_reported) in views.iter().copied().flatten() {
            counts.entry(view).or_default()[usize::from(is_reported)] += 1.0;
        }
        counts
    });
    // One unseen source that is not the member's counts against each view, for each member.
    let get_score = |[wrong, right]: [f64; 2]| right / (wrong + right + MEMBER_COUNT as f64);
    let mut ranking =
        Vec::from_iter(training.into_iter().map(|(view, counts)| (get_score(counts), view)));
    ranking.sort_by(|a, b| b.partial_cmp(a).unwrap());
    let (mut wrong, mut right, mut named) = (0.0, 0.0, 0.0);
    for counts in ranking.iter().filter_map(|(_, view)| test.get(view)) {
        (wrong, right) = (wrong + counts[0], right + counts[1]);
        named = if right >= MIN_PRECISION * (wrong + right) { right } else { named };
    }
    100.0 * named / test.values().map(|counts| counts[1]).sum::<f64>()
}

fn main() {
    use Policy::*;
    let ([seed, sequential_percent, churn_percent, absence_count], settings) =
        traffic::parse_arguments();
    let rule = (
        settings.scan_window_seconds.div_ceil(EPOCH_SECONDS) as usize,
        settings.scan_min_probes.into(),
        settings.slow_scan_window_seconds.div_ceil(EPOCH_SECONDS) as usize,
    );
    // The length in epochs and the count of the absences in each column.
    let absences = [(1, 1), (6, 1), (60, 1), (360, 1), (1, absence_count)];
    let epoch_count =
        FIRST_ABSENT_EPOCH + ABSENCE_INTERVAL_EPOCHS * absence_count.max(40) + REFERENCE_EPOCHS;
    let source_count = CELL_COUNT / epoch_count;
    let seeds = (seed * source_count..(seed + 1) * source_count).into_par_iter();
    let sources: Vec<_> = seeds
        .map(|seed| {
            Source::generate_source(
                seed as u64,
                epoch_count,
                sequential_percent as u32,
                churn_percent as u32,
                rule,
            )
        })
        .collect();
    println!("The recall of sequential scanners, and the absent member's sources that are named");
    println!(
        "{:<22}{:>7}{}",
        "Lifetime",
        "Recall",
        absences
            .map(|(length, count)| format!(
                "{:>11}",
                format!("{count} x {} s", length * EPOCH_SECONDS as usize)
            ))
            .concat()
    );
    let policies = [All, Half, Quarter, Suspended, Scheduled, UntilReleased];
    let rows = [6, 60]
        .into_iter()
        .flat_map(|lifetime_epochs| policies.map(|policy| (lifetime_epochs, policy)));
    let rows = match rule.2 {
        0 => Vec::from_iter(
            [(0, All), (1, All), (1, Half), (5, All), (8, All)].into_iter().chain(rows),
        ),
        slow_epochs => vec![(0, All), (slow_epochs, SlowScans)],
    };
    for row @ (lifetime_epochs, policy) in rows {
        let run_source = |source| {
            let voting = Voting::new(source, row);
            let is_visible = source.period > 1 && source.members.count_ones() >= 3;
            (
                is_visible.then(|| voting.is_released()),
                absences.map(|(length, count)| voting.list_views(length, count)),
            )
        };
        let (releases, views): (Vec<_>, Vec<_>) = sources.par_iter().map(run_source).unzip();
        let releases = Vec::from_iter(releases.into_iter().flatten().map(f64::from));
        let recall = 100.0 * releases.iter().sum::<f64>().abs() / releases.len().max(1) as f64;
        let cells = (0..absences.len()).map(|index| {
            format!(
                "{:>10.1}%",
                measure_reader(&Vec::from_iter(views.iter().map(|views| &views[index])))
            )
        });
        let name = format!("{} s, {policy:?}", lifetime_epochs * EPOCH_SECONDS as usize);
        println!("{name:<22}{recall:>6.0}%{}", String::from_iter(cells));
    }
}
