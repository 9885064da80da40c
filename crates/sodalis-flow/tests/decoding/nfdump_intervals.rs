//! Exporters with several samplers, in nfdump's CSV.

use std::io::Cursor;

use sodalis_flow::{ExporterPolicy, FileFormat, FlowFile};

/// The cells `in`, `out` and `dir`, the sampled packets and the interval.
type Row = (&'static str, u64, u64);

/// Returns `count` rows whose sampled packets follow a Pareto distribution, like real flows.
fn create_rows(point: &'static str, interval: u64, count: usize) -> Vec<Row> {
    let get_packets = |index| (1.0 - (index as f64 * 0.618_034).fract()).powf(-0.5) as u64;
    (0..count).map(|index| (point, get_packets(index), interval)).collect()
}

/// Returns the number of misread rows, and the warnings.
fn read_rows(parts: &[Vec<Row>]) -> (usize, String) {
    let rows = parts.concat();
    let mut text = "te,sa,da,pr,in,out,dir,ipkt,ibyt\n".to_owned();
    for (&(point, sampled_packets, interval), index) in rows.iter().zip(0..) {
        // Equal packets leave no evidence in the byte count.
        let packets = sampled_packets * interval;
        let bytes = packets * (60 + index % 1400);
        text += &format!("1800000000,11.0.0.1,10.0.0.2,UDP,{point},{packets},{bytes}\n");
    }
    let (input, policy) = (Cursor::new(text), ExporterPolicy::default());
    let mut file =
        FlowFile::from_reader("a.csv".as_ref(), FileFormat::NfdumpCsv, input, policy).unwrap();
    let mut misread_count = 0;
    for &(_, packets, interval) in &rows {
        let record = file.next().unwrap().unwrap();
        let read = (record.packets.unwrap(), record.sampling_interval.map_or(1, u32::from).into());
        assert_eq!(read.0 * read.1, packets * interval, "the estimate must be exact");
        misread_count += usize::from(read != (packets, interval));
    }
    let warnings = file.get_exporter_health()[0].list_warnings();
    (misread_count, warnings.iter().filter(|text| text.contains("interval")).cloned().collect())
}

#[test]
fn one_interval_causes_no_warning() {
    for count in [8, 100, 16_384, 16_385] {
        let parts = [create_rows("1,9,0", 1000, count), create_rows("2,9,0", 1000, 3)];
        assert_eq!(read_rows(&parts), (0, String::new()), "count={count}");
    }
}

#[test]
fn egress_sampler_belongs_to_the_output_interface() {
    for interval in [512, 2000] {
        let parts = [create_rows("1,8,1", 1000, 100), create_rows("1,9,1", interval, 100)];
        assert_eq!(read_rows(&parts), (0, String::new()), "interval={interval}");
    }
}

#[test]
fn interface_with_few_rows_keeps_its_interval_from_an_earlier_block() {
    let block = [create_rows("1,9,0", 1000, 8192), create_rows("2,9,0", 2000, 8192)].concat();
    assert_eq!(read_rows(&[block, vec![("1,9,0", 2, 1000)]]), (0, String::new()));
}

#[test]
fn interface_with_few_rows_of_another_interval_does_not_get_the_common_divisor() {
    for count in [5, 100] {
        let parts = [create_rows("1,9,0", 1000, count), create_rows("2,9,0", 512, 5)];
        let (misread_count, warnings) = read_rows(&parts);
        assert_eq!(misread_count, 0, "count={count}");
        assert!(warnings.contains("rows may mix sampling intervals"), "{warnings}");
    }
}

#[test]
fn intervals_that_share_an_interface_are_named_as_the_cause() {
    for (count, interval, other_count) in [(2000, 2000, 500), (5, 512, 5)] {
        let parts =
            [create_rows("1,9,0", 1000, count), create_rows("1,9,0", interval, other_count)];
        let expected = format!("{} rows may mix sampling intervals", count + other_count);
        let (_, warnings) = read_rows(&parts);
        assert!(warnings.starts_with(&expected), "interval={interval}: {warnings}");
    }
}

#[test]
fn flood_whose_flows_are_multiples_of_one_length_is_read() {
    let mut rows = vec![("1,9,0", 1, 1000); 100];
    rows.extend((1..=10).map(|multiple| ("1,9,0", 8 * multiple, 1000)));
    assert_eq!(read_rows(&[rows]).0, 0);
}
