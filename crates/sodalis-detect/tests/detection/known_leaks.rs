//! Limits of the detector that show ordinary traffic. Each test asserts the privacy promise, and is
//! expected to fail.

use crate::limit_probers::REMAINING_PROBERS;

fn assert_secret_is_hidden(name_prefix: &str) {
    let prober = REMAINING_PROBERS.iter().find(|prober| prober.name.starts_with(name_prefix));
    let errors = prober.unwrap().measure_errors(40);
    assert!(errors.probing > 0.85 * errors.guessing, "the prober beats guessing: {errors:?}");
}

#[test]
#[should_panic(expected = "the prober beats guessing")]
fn row_limit_hides_the_syn_records() {
    assert_secret_is_hidden("SYN records");
}

#[test]
#[should_panic(expected = "the prober beats guessing")]
fn host_table_hides_the_https_clients() {
    assert_secret_is_hidden("HTTPS clients");
}

#[test]
#[should_panic(expected = "the prober beats guessing")]
fn late_listing_hides_the_bare_acks() {
    assert_secret_is_hidden("Bare ACKs");
}

#[test]
#[should_panic(expected = "the prober beats guessing")]
fn noise_floor_hides_the_rate_of_a_prefix() {
    assert_secret_is_hidden("A /24's sampled SYNs from one /14");
}
