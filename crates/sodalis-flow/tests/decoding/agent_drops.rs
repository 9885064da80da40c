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
