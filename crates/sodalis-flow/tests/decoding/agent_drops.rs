//! Samples that an overloaded sFlow agent drops.

use crate::support::*;

/// Returns the interval of a sample at 1 in 100, which arrives at `millis`.
fn decode_interval(decoder: &mut TestDecoder, millis: u32, pool: u32, drops: u32) -> u32 {
    let mut datagram = encode_sflow(&[encode_sampled_header(11, &encode_ipv4(1, 0, &[]))]);
    // The sample's number, data source, interval, pool and drops.
    datagram[36..56].copy_from_slice(&encode_words(&[millis, 3, 100, pool, drops]));
    let (source, mut records) = (ROUTER.parse().unwrap(), Vec::new());
    let arrival_millis = EXPORT_MILLIS + u64::from(millis);
    decoder.0.decode_datagram(source, arrival_millis, &datagram, &mut records).unwrap();
    records[0].sampling_interval.unwrap().get()
}

#[test]
fn samples_that_an_sflow_agent_drops_are_in_the_estimate() {
    // For each received sample: the packets in the pool, the drops, and the expected estimate. The
    // drops may be those of other data sources, and the pool may be absent.
    for (pool, drops, expected) in
        [(200, 1, 200), (1000, 9, 1000), (300, 50, 300), (100, 5, 100), (0, 5, 100), (900, 0, 100)]
    {
        let mut decoder = TestDecoder::create_for_member();
        let decode = |number: u32| {
            let pool = (pool * number).wrapping_sub(5000);
            decode_interval(&mut decoder, number, pool, 7 + drops * number)
        };
        let estimate: u32 = (1..=100).map(decode).sum();
        assert!((99 * expected..=100 * expected).contains(&estimate), "{pool} {drops}: {estimate}");
    }
}

#[test]
fn no_sample_stands_for_a_burst_of_drops_or_for_an_earlier_overload() {
    let mut decoder = TestDecoder::create_for_member();
    decode_interval(&mut decoder, 0, 100, 1);
    assert_eq!(decode_interval(&mut decoder, 10, 10_000_000, 100_000), 1600);
    assert_eq!(decode_interval(&mut decoder, 1100, 10_000_100, 100_000), 100);
    // After a restart of the agent.
    assert_eq!(decode_interval(&mut decoder, 1200, 500, 2), 100);
}

#[test]
fn steady_drops_do_not_prolong_an_earlier_overload() {
    // The overload directly precedes the steady drops, or lies in an outage of 5 minutes.
    for (start_millis, burst_count, first_checked_index) in [(10, 100_000, 11), (300_000, 3000, 10)]
    {
        let mut decoder = TestDecoder::create_for_member();
        decode_interval(&mut decoder, 0, 100, 1);
        let intervals = Vec::from_iter((0..100).map(|index| {
            let drops = burst_count + index;
            decode_interval(&mut decoder, start_millis + 100 * index, 100 * (drops + index), drops)
        }));
        assert_eq!(intervals[first_checked_index..].iter().max(), Some(&200), "{intervals:?}");
    }
}

#[test]
fn counters_of_two_samplers_with_one_data_source_show_no_drops() {
    let mut decoder = TestDecoder::create_for_member();
    for number in 1..100 {
        let intervals = [(10_000_000, 9000), (0, 7)].map(|(first_pool, drops)| {
            decode_interval(&mut decoder, 100 * number, first_pool + 100 * number, drops)
        });
        assert_eq!(intervals, [100; 2], "number={number}");
    }
}
