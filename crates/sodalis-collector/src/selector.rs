//! Chooses the records that a listener decodes.

use sodalis_detect::is_omittable;
use sodalis_flow::{KeyTests, RecordKeys, RecordSelector};

use crate::Assignment;

impl RecordSelector for Assignment {
    /// Selects the records that a rule can use, and those whose source may be watched.
    fn select_records(&self, keys: &RecordKeys) -> KeyTests {
        match &self.watched_sources {
            Some(watched) => {
                keys.test_keys(|key| !is_omittable(key) | watched.passes_filter(key.src_bits))
            }
            None => keys.test_keys(|key| !is_omittable(key)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use sodalis_detect::{Counter, Detector, MemberSettings};
    use sodalis_flow::{Decoder, ExporterPolicy, OmittedRecords};
    use sodalis_generator::{
        AddressPlan, DatagramSink, Feed, Format, Generator, LogicalClock, Scenario, Traffic,
        TrafficParameters,
    };
    use sodalis_protocol::config::Timing;
    use sodalis_protocol::{DetectionSettings, Epoch};
    use sodalis_sketch::Level;

    use super::*;
    use crate::TrafficTotals;

    const EPOCH: u64 = 180_000_000;

    struct Pipeline {
        assignment: Assignment,
        is_selective: bool,
        decoder: Decoder,
        counter: Counter,
        traffic: TrafficTotals,
        omitted_count: u64,
    }

    impl DatagramSink for &mut Pipeline {
        fn write_batch(&mut self, batch: &[u8], length: usize, millis: u64) -> std::io::Result<()> {
            let Pipeline { assignment, decoder, .. } = self;
            let selector = self.is_selective.then_some(&*assignment as &dyn RecordSelector);
            let (mut records, mut omitted) = (Vec::new(), OmittedRecords::default());
            for datagram in batch.chunks(length) {
                let source = ([127, 0, 0, 1], 1).into();
                (decoder.decode_selected(
                    source,
                    millis,
                    datagram,
                    selector,
                    &mut records,
                    &mut omitted,
                ))
                .unwrap();
            }
            self.counter.add_selected_records(&records, &omitted);
            let watched = assignment.watched_sources.as_ref().unwrap();
            self.traffic += watched.measure_records(&records, omitted.totals);
            self.omitted_count += omitted.totals.record_count;
            Ok(())
        }
    }

    #[test]
    fn selection_changes_no_vote_and_no_total() {
        let traffic = Traffic::new(TrafficParameters {
            seed: 1,
            scenario: Scenario::Typical,
            member_count: 1,
            epoch_seconds: 10,
            first_epoch: EPOCH,
            records_per_second: 400_000,
            formats: vec![Format::Ipfix],
            is_stateless: false,
        })
        .unwrap();
        let member = MemberSettings {
            address_space: AddressPlan::new(0).get_address_space(),
            unused_space: AddressPlan::new(0).get_unused_space(),
            ..MemberSettings::default()
        };
        let watched = ["64.0.0.0/12", "2a00::/16"].map(|text| text.parse().unwrap()).to_vec();
        let assignment = Assignment {
            version: 0,
            address_space: member.address_space.clone(),
            unused_space: member.unused_space.clone(),
            timing: Timing::default(),
            contact_key: Default::default(),
            watched_sources: Some(Arc::new(watched.into())),
        };
        let [expected, found] = [false, true].map(|is_selective| {
            let mut pipeline = Pipeline {
                assignment: assignment.clone(),
                is_selective,
                decoder: Decoder::new(ExporterPolicy::default()),
                counter: Counter::new(&member.address_space, &member.unused_space),
                traffic: TrafficTotals::default(),
                omitted_count: 0,
            };
            let feed = Feed { member_index: 0, collector_index: 0, collector_count: 1 };
            let mut generator = Generator::new(&traffic, feed, &mut pipeline);
            generator.export_epoch(EPOCH, &mut LogicalClock).unwrap();
            assert_eq!(pipeline.omitted_count > 1_000_000, is_selective);

            let mut detector = Detector::new(&DetectionSettings::default(), &member, 10).unwrap();
            detector.set_noise_key([1; 32]);
            detector.add_counts(&pipeline.counter.take_counts());
            let report = detector.close_epoch(Epoch(EPOCH)).report;
            let votes: Vec<_> = Level::ALL.iter().flat_map(|&it| report.get_votes(it)).collect();
            (votes, pipeline.traffic)
        });
        assert!(expected.0.len() > 1000 && expected.1.watched_bytes > 0);
        assert!(found == expected, "the votes or the totals differ");
    }
}
