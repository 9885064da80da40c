//! Merges the machines' measurements into figures and a list of failures.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use anyhow::{Context, ensure};
use sodalis_generator::{ExportStatistics, TrafficParameters};
use sodalis_protocol::ledger::Status;

use super::Measurement;
use super::agent::{Arrival, MEASUREMENT_FORMAT, ProcessMeasurement};
use super::check::Verdict;
use super::usage::Usage;
use crate::local_cluster::Role;

const MEGABYTE: f64 = 1e6;

/// The figures of one run. `Display` prints the headline figures last, one a line.
pub struct Report {
    parameters: TrafficParameters,
    epochs: Range<u64>,
    processes: Vec<ProcessMeasurement>,
    verdicts: BTreeMap<u64, Verdict>,
}

impl Report {
    pub fn merge_measurements(measurements: Vec<Measurement>) -> anyhow::Result<Self> {
        let first = measurements.first().context("there is no measurement")?;
        let (parameters, epoch_count) = (first.parameters.clone(), first.epoch_count);
        let epochs = parameters.first_epoch..parameters.first_epoch + epoch_count;
        let mut report =
            Self { parameters, epochs, processes: Vec::new(), verdicts: BTreeMap::new() };
        for measurement in measurements {
            let format = measurement.format;
            ensure!(
                format == MEASUREMENT_FORMAT,
                "a measurement has format {format}, expected {MEASUREMENT_FORMAT}"
            );
            ensure!(
                (&measurement.parameters, measurement.epoch_count)
                    == (&report.parameters, epoch_count),
                "the measurements are of different runs: {} epochs of {:?}, and {epoch_count} of {:?}",
                measurement.epoch_count,
                measurement.parameters,
                report.parameters
            );
            report.processes.extend(measurement.processes);
            report.verdicts.extend(
                measurement.verdicts.into_iter().map(|verdict| (verdict.summary.epoch, verdict)),
            );
        }
        let mut names = BTreeSet::new();
        for ProcessMeasurement { role, name, .. } in &report.processes {
            ensure!(names.insert((role, name)), "{role} {name} is in two measurements");
        }
        Ok(report)
    }

    /// Returns every reason why the run does not count.
    pub fn list_failures(&self) -> Vec<String> {
        let mut failures = Vec::new();
        for epoch in self.epochs.clone() {
            let Some(verdict) = self.verdicts.get(&epoch) else {
                failures.push(format!("epoch {epoch}: no result was checked"));
                continue;
            };
            let Verdict { summary, difference_count, differences, .. } = verdict;
            if *difference_count > 0 {
                let differences = differences.join("\n  ");
                failures.push(format!("epoch {epoch}: {difference_count} differences from the ground truth:\n  {differences}"));
            }
            if summary.status != Status::Published {
                failures.push(format!("epoch {epoch}: {}", summary.status));
            }
        }
        let gateways: Vec<_> = self.list_processes(Role::Gateway).collect();
        if gateways.len() != self.parameters.member_count {
            failures.push(format!(
                "{} of {} gateways were measured",
                gateways.len(),
                self.parameters.member_count
            ));
        }
        for ProcessMeasurement { name, arrivals, .. } in gateways {
            if !arrivals.iter().map(|arrival| arrival.epoch).eq(self.epochs.clone()) {
                failures.push(format!(
                    "gateway {name}: its {} results are not epochs {:?} in order",
                    arrivals.len(),
                    self.epochs
                ));
            }
            if let Some(arrival) = arrivals.iter().find(|arrival| self.is_divergent(arrival)) {
                failures.push(format!(
                    "gateway {name}: epoch {} differs from another gateway's",
                    arrival.epoch
                ));
            }
        }
        for ProcessMeasurement { name, exports, .. } in &self.processes {
            if let Some(export) =
                exports.iter().find(|export| export.is_late && self.epochs.contains(&export.epoch))
            {
                failures.push(format!(
                    "generator of {name}: epoch {} closed before its records were sent",
                    export.epoch
                ));
            }
        }
        failures
    }

    fn is_divergent(&self, arrival: &Arrival) -> bool {
        self.verdicts
            .get(&arrival.epoch)
            .is_some_and(|verdict| verdict.summary.hash != arrival.hash)
    }

    fn list_processes(&self, role: Role) -> impl Iterator<Item = &ProcessMeasurement> {
        self.processes.iter().filter(move |process| process.role == role)
    }

    fn list_arrivals(&self) -> impl Iterator<Item = &Arrival> {
        self.processes.iter().flat_map(|process| &process.arrivals)
    }

    fn count_epochs(&self) -> f64 {
        (self.epochs.end - self.epochs.start) as f64
    }

    /// Returns the mean of a counter, per epoch and per party that runs `role`.
    fn compute_mean_usage(&self, role: Role, get_counter: fn(&Usage) -> f64) -> f64 {
        let sampled = || {
            self.list_processes(role).filter_map(|process| Some((&process.party, process.usage?)))
        };
        let party_count = sampled().map(|(party, _)| party).collect::<BTreeSet<_>>().len();
        sampled().map(|(_, usage)| get_counter(&usage)).sum::<f64>()
            / party_count as f64
            / self.count_epochs()
    }

    /// Returns a counter per epoch, for the group in which it is highest. The spare lowers the mean.
    fn compute_max_group_usage(&self, get_counter: fn(&Usage) -> f64) -> f64 {
        let mut sums = BTreeMap::<_, f64>::new();
        for process in self.list_processes(Role::Aggregator) {
            *sums.entry(&process.party).or_default() +=
                process.usage.as_ref().map_or(0.0, get_counter);
        }
        sums.into_values().fold(0.0, f64::max) / self.count_epochs()
    }

    fn write_epochs(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "epoch       status     members  sources  differences  p50 ms  max ms"
        )?;
        for (epoch, Verdict { summary, source_count, difference_count, .. }) in &self.verdicts {
            let latencies =
                Latencies::new(self.list_arrivals().filter(|arrival| arrival.epoch == *epoch));
            writeln!(
                formatter,
                "{epoch:<11} {:<10} {:>7} {source_count:>8} {difference_count:>12} {:>7} {:>7}",
                summary.status.to_string(),
                summary.contributors.len(),
                latencies.get_percentile(50),
                latencies.get_percentile(100),
            )?;
        }
        Ok(())
    }

    fn write_usage(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "per epoch              CPU s  sent MB  received MB  written MB  peak RSS MB"
        )?;
        for (role, label) in [
            (Role::Aggregator, "aggregator group"),
            (Role::Gateway, "gateway"),
            (Role::Collector, "member's collectors"),
        ] {
            let peaks = self
                .list_processes(role)
                .filter_map(|process| Some(process.usage?.peak_resident_bytes));
            let Some(peak_bytes) = peaks.reduce(f64::max) else { continue };
            writeln!(
                formatter,
                "{label:<20} {:>7.2} {:>8.2} {:>12.2} {:>11.2} {:>12.0}",
                self.compute_mean_usage(role, |usage| usage.cpu_seconds),
                self.compute_mean_usage(role, |usage| usage.sent_bytes / MEGABYTE),
                self.compute_mean_usage(role, |usage| usage.received_bytes / MEGABYTE),
                self.compute_mean_usage(role, |usage| usage.written_bytes / MEGABYTE),
                peak_bytes / MEGABYTE,
            )?;
        }
        let unsampled_count =
            self.processes.iter().filter(|process| process.usage.is_none()).count();
        if unsampled_count > 0 {
            writeln!(
                formatter,
                "{unsampled_count} processes stopped during the run and are not included"
            )?;
        }
        Ok(())
    }

    fn write_headlines(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let exports = self.processes.iter().flat_map(|process| &process.exports);
        let sent_count =
            exports.map(|export| export.statistics).sum::<ExportStatistics>().record_count as f64;
        // A gateway's metrics include those of all its member's collectors.
        let totals =
            || self.list_processes(Role::Gateway).filter_map(|process| process.total_usage);
        let received_count: f64 = totals().map(|usage| usage.record_count).sum();
        let traffic_seconds =
            (self.count_epochs() + 1.0) * f64::from(self.parameters.epoch_seconds);
        let count_verdicts = |is_counted: &dyn Fn(&Verdict) -> bool| {
            self.verdicts.values().filter(|verdict| is_counted(verdict)).count() as f64
        };
        let contributor_count: usize =
            self.verdicts.values().map(|verdict| verdict.summary.contributors.len()).sum();
        let included_share =
            contributor_count as f64 / self.parameters.member_count as f64 / self.count_epochs();
        let latencies = Latencies::new(self.list_arrivals());
        let get_cpu_seconds = |role| self.compute_mean_usage(role, |usage| usage.cpu_seconds);
        for (name, decimals, value) in [
            ("records_sent", 0, sent_count),
            ("records_received", 0, received_count),
            ("records_dropped", 0, sent_count - received_count),
            (
                "datagrams_dropped_at_sockets",
                0,
                totals().map(|usage| usage.dropped_datagram_count).sum(),
            ),
            ("late_sketches", 0, totals().map(|usage| usage.late_sketch_count).sum()),
            ("records_per_second", 0, received_count / traffic_seconds),
            ("aggregator_cpu_seconds_per_group_epoch", 3, get_cpu_seconds(Role::Aggregator)),
            (
                "busiest_group_cpu_seconds_per_epoch",
                3,
                self.compute_max_group_usage(|usage| usage.cpu_seconds),
            ),
            (
                "busiest_group_received_bytes_per_epoch",
                0,
                self.compute_max_group_usage(|usage| usage.received_bytes),
            ),
            ("gateway_cpu_seconds_per_member_epoch", 3, get_cpu_seconds(Role::Gateway)),
            (
                "upload_bytes_per_member_epoch",
                0,
                self.compute_mean_usage(Role::Gateway, |usage| usage.sent_bytes),
            ),
            ("epochs", 0, self.count_epochs()),
            (
                "epochs_published",
                0,
                count_verdicts(&|verdict| verdict.summary.status == Status::Published),
            ),
            ("epochs_wrong", 0, count_verdicts(&|verdict| verdict.difference_count > 0)),
            ("members_included_percent", 2, 100.0 * included_share),
            ("close_to_result_p50_ms", 0, latencies.get_percentile(50)),
            ("close_to_result_p99_ms", 0, latencies.get_percentile(99)),
            ("close_to_result_max_ms", 0, latencies.get_percentile(100)),
        ] {
            writeln!(formatter, "{name}: {value:.decimals$}")?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let TrafficParameters { seed, scenario, member_count, epoch_seconds, .. } = self.parameters;
        let aggregator_count = self.list_processes(Role::Aggregator).count();
        writeln!(
            formatter,
            "scenario {scenario}, seed {seed}, {member_count} members, {aggregator_count} aggregators, {epoch_seconds}-second epochs\n"
        )?;
        self.write_epochs(formatter)?;
        writeln!(formatter)?;
        self.write_usage(formatter)?;
        writeln!(formatter)?;
        self.write_headlines(formatter)
    }
}

/// Latencies in milliseconds, in ascending order.
struct Latencies(Vec<u64>);

impl Latencies {
    fn new<'a>(arrivals: impl Iterator<Item = &'a Arrival>) -> Self {
        let mut latencies: Vec<u64> = arrivals.map(|arrival| arrival.latency_millis).collect();
        latencies.sort_unstable();
        Self(latencies)
    }

    /// Returns the nearest-rank percentile, or NaN if there is no sample.
    fn get_percentile(&self, percent: usize) -> f64 {
        let rank = (self.0.len() * percent).div_ceil(100);
        rank.checked_sub(1).map_or(f64::NAN, |index| self.0[index] as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let latencies = Latencies((1..=150).collect());
        assert_eq!(
            [50, 99, 100].map(|percent| latencies.get_percentile(percent)),
            [75.0, 149.0, 150.0]
        );
        assert!(Latencies(Vec::new()).get_percentile(99).is_nan());
    }
}
