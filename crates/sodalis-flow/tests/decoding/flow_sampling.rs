//! Exporters that select whole flows (RFC 7014).

use crate::support::*;

/// Encodings of 1 in 1,000 flows.
const SELECTORS: [&[Field]; 3] = [
    &[(396, 4, 1), (397, 4, 999)],
    &[(398, 4, 1), (399, 4, 999)],
    &[(390, 1, 3), (309, 4, 1), (310, 4, 1000)],
];

fn estimate_packets(decoder: &mut TestDecoder, packets: u64, fields: &[Field]) -> u64 {
    let record = decoder.decode_flow(&[&[(2, 4, packets)], fields].concat())[0];
    record.packets.unwrap() * u64::from(record.sampling_interval.unwrap().get())
}

#[test]
fn packets_of_a_selected_flow_are_not_multiplied() {
    for selector in SELECTORS {
        let [mut inline, mut announced, mut restored] =
            [(); 3].map(|()| TestDecoder::create_for_member());
        announced.decode_at(0, &encode_options(&[&[(149, 4, 1)], selector].concat()));
        restored.0.restore_templates(announced.0.save_templates());
        for (packets, expected) in [(1, 1000), (3, 1002), (20_000, 20_000)] {
            assert_eq!(estimate_packets(&mut inline, packets, selector), expected);
            assert_eq!(estimate_packets(&mut announced, packets, &[]), expected);
            assert_eq!(estimate_packets(&mut restored, packets, &[]), expected);
        }
        announced.decode_at(0, &encode_options(&[(149, 4, 1), (34, 4, 1000)]));
        assert_eq!(estimate_packets(&mut announced, 20, &[]), 20_000);
    }
}
