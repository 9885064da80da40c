//! Documented limits: feeds whose records do not give the true packet counts.

use crate::files::read_with_policy;
use crate::support::*;

#[test]
fn few_nfdump_rows_at_twice_the_interval_count_as_two_samples() {
    let mut text = "te,sa,da,pr,ipkt,ibyt\n".to_owned();
    for (index, interval) in (0..).zip([[2000; 3].as_slice(), &[1000; 100]].concat()) {
        text +=
            &format!("1800000000,11.0.0.1,10.0.0.2,UDP,{interval},{}\n", interval * (60 + index));
    }
    let records = read_with_policy("a.csv", text.as_bytes(), parse_policy(&[])).unwrap();
    assert_eq!(records[0].packets, Some(2));
}

#[test]
fn packet_that_two_exporters_meter_counts_twice_without_external_interfaces() {
    let (mut decoder, message) =
        (TestDecoder::create_for_member(), encode_ipfix(&encode_flow(&[])));
    let records =
        ["192.0.2.1:1", "192.0.2.2:1"].map(|source| decoder.decode_from(source, &message));
    assert_eq!(records.concat().len(), 2);
}
