//! Known issues: feeds whose records do not give the true packet counts.

use crate::files::read_with_policy;
use crate::support::*;

#[test]
#[should_panic(expected = "one sample counts as two")]
fn few_nfdump_rows_at_twice_the_interval_are_single_samples() {
    let mut text = "te,sa,da,pr,ipkt,ibyt\n".to_owned();
    for (index, interval) in (0..).zip([[2000; 3].as_slice(), &[1000; 100]].concat()) {
        text +=
            &format!("1800000000,11.0.0.1,10.0.0.2,UDP,{interval},{}\n", interval * (60 + index));
    }
    let records = read_with_policy("a.csv", text.as_bytes(), parse_policy(&[])).unwrap();
    assert_eq!(records[0].packets, Some(1), "one sample counts as two");
}

#[test]
#[should_panic(expected = "the packet counts twice")]
fn packet_that_is_metered_on_ingress_and_egress_counts_once() {
    let mut decoder = TestDecoder::create_for_member();
    let decode_flow =
        |direction| decoder.decode_flow(&[(61, 1, direction), (10, 4, 3), (14, 4, 9)]);
    assert_eq!([0, 1].map(decode_flow).concat().len(), 1, "the packet counts twice");
}

#[test]
#[should_panic(expected = "the dropped samples are missing")]
fn samples_that_an_sflow_agent_drops_are_in_the_estimate() {
    let (mut decoder, mut estimate) = (TestDecoder::create_for_member(), 0);
    for number in 1..=100 {
        let mut datagram = encode_sflow(&[encode_sampled_header(11, &encode_ipv4(1, 0, &[]))]);
        // The sample's number, data source, interval, pool and drops: every second one is dropped.
        datagram[36..56].copy_from_slice(&encode_words(&[number, 3, 100, 200 * number, number]));
        estimate += decoder.decode_record(&datagram).sampling_interval.unwrap().get();
    }
    assert!(estimate >= 19_000, "the dropped samples are missing: {estimate} of 20,000 packets");
}
