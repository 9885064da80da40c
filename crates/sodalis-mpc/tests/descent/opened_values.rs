//! The circuit sizes and the opened values depend on the findings only.

use futures::executor::block_on;
use sodalis_mpc::{Backend, Job, MpcError, Plaintext, SecretBits, merge_shard};
use sodalis_sketch::{
    Attributes, Findings, Kind, LayoutParameters, Measure, Prefix, Report, Role, Vector,
};

use crate::support::{Consortium, draw_reports, get_ipv4_host};

#[derive(Debug, PartialEq)]
enum Event {
    Evaluated { cell_count: usize, gate_count: usize, depth: usize },
    Opened(Vec<Vec<u64>>),
}

#[derive(Default)]
struct RecordingBackend(Vec<Event>);

impl Backend for RecordingBackend {
    const COMPONENT_COUNT: usize = 1;

    async fn evaluate(&mut self, jobs: &[Job<'_>]) -> Result<Vec<Vec<SecretBits>>, MpcError> {
        self.0.extend(jobs.iter().map(|job| Event::Evaluated {
            cell_count: job.cell_count,
            gate_count: job.circuit.count_gates(),
            depth: job.circuit.get_depth(),
        }));
        Plaintext.evaluate(jobs).await
    }

    async fn open(&mut self, values: &[&SecretBits]) -> Result<Vec<Vec<u64>>, MpcError> {
        let opened = Plaintext.open(values).await?;
        self.0.push(Event::Opened(opened.clone()));
        Ok(opened)
    }
}

fn record_merge(consortium: &Consortium, reports: &[Report]) -> (Findings, Vec<Event>) {
    let Consortium { layout, min_reporters } = consortium;
    let sketches = consortium.build_sketches(reports);
    let mut backend = RecordingBackend::default();
    let findings = (0..layout.get_shard_count()).map(|shard| {
        block_on(merge_shard(&mut backend, layout, shard, &sketches, *min_reporters)).unwrap()
    });
    (Findings::merge_shards(findings.collect()), backend.0)
}

fn create_attributes(role: Role) -> Attributes {
    match role {
        Role::Scanner => Attributes::default().with_kind(Kind::Scan),
        Role::SlowScanner => Attributes::default().with_kind(Kind::SlowScan),
        Role::Flooder => Attributes::default().with_vectors([Vector::Syn].into_iter().collect()),
        Role::Reflector => Attributes::default().with_vectors([Vector::Dns].into_iter().collect()),
    }
}

/// Returns reports that are built from `findings` alone, and that yield them.
fn simulate_reports(findings: &Findings, member_count: usize) -> Vec<Report> {
    let parse = |network| Prefix::from_network(network).unwrap();
    let create_report = |member: usize| {
        let mut report = Report::default();
        for source in findings.sources.iter().filter(|source| member < source.min_members.into()) {
            report.add_vote(parse(source.prefix), 1, source.get_attributes());
            for (host, roles) in source.list_hosts() {
                report.add_vote(parse(host), 1, Attributes::default());
                for role in roles.unwrap().iter_flags() {
                    report.add_vote(parse(host), 1, create_attributes(role));
                }
            }
        }
        for &prefix in &findings.intermediate_prefixes {
            report.add_vote(parse(prefix), 1, Attributes::default());
        }
        report.activity = findings.activity.to_votes();
        report
    };
    (0..member_count).map(create_report).collect()
}

#[test]
fn transcript_can_be_simulated_from_the_findings() {
    for seed in 0..30 {
        let consortium = Consortium::with_spare_rows(3, seed);
        let member_count = 5 + seed as usize;
        let (findings, events) = record_merge(&consortium, &draw_reports(member_count, seed));
        let simulated = record_merge(&consortium, &simulate_reports(&findings, member_count));
        assert_eq!(simulated, (findings, events), "seed={seed}");
    }
}

#[test]
fn vote_for_a_level_without_the_lower_ones_opens_no_gap() {
    // The attributes are opened in one, two and three steps.
    for max_expanded_prefixes in [256, 16, 2] {
        let parameters =
            LayoutParameters { max_expanded_prefixes, ..LayoutParameters::new_minimal() };
        let consortium = Consortium::new(&parameters, 3, 0);
        for measure in Measure::ALL {
            let valid_code = Attributes::default().with_measure(measure, u64::MAX);
            let gap = 1 << (measure.get_bits().end - 2);
            let gapped_code = Attributes::from_bits(valid_code.to_bits() ^ gap);
            let [valid_record, gapped_record] = [valid_code, gapped_code].map(|third_vote| {
                let mut reports = vec![Report::default(); 5];
                for (report, attributes) in
                    reports.iter_mut().zip([valid_code, valid_code, third_vote])
                {
                    (0..12).for_each(|offset| {
                        report.add_host(get_ipv4_host(offset, 7), 1, attributes)
                    });
                }
                record_merge(&consortium, &reports)
            });
            assert_eq!(
                gapped_record, valid_record,
                "max_expanded_prefixes={max_expanded_prefixes}"
            );
        }
    }
}

#[test]
fn empty_root_ends_the_descent() {
    let consortium = Consortium::new(&LayoutParameters::new_minimal(), 3, 0);
    let (_, events) = record_merge(&consortium, &vec![Report::default(); 5]);
    let opening_count = events.iter().filter(|event| matches!(event, Event::Opened(_))).count();
    // The density check and the root of each shard, and the activity summary.
    assert_eq!(opening_count, 2 * consortium.layout.get_shard_count() + 1);
}
