//! Known issues: feeds whose records do not give the true packet counts.

use crate::files::read_with_policy;
use crate::support::parse_policy;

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
