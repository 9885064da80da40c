//! A second catalog, which was written without knowledge of the rules after they had been tuned
//! on the first. The journal's `surge-suite.md` has its sources and its first results.
//!
//! `SURGE_CASES` selects cases as in the first catalog:
//!
//! ```sh
//! SURGE_CASES='surge/snmp_polling/x1' \
//!     cargo test -p sodalis-detect --test surges holdout -- --ignored --nocapture
//! ```

mod attacks;
mod surges;

use std::ops::RangeInclusive;

use crate::traffic::Hosts::{self, Block};

const EPHEMERAL: RangeInclusive<u16> = 32768..=60999;
const UNPRIVILEGED: RangeInclusive<u16> = 1024..=65535;
/// The target of the attacks. The other two local blocks contain it.
const SERVER: Hosts = Block([77, 0, 9, 9], 1);
const NAT_POOL: Hosts = Block([77, 0, 9, 0], 16);
const HOSTED_SERVERS: Hosts = Block([77, 0, 8, 0], 1024);

const SUITE: crate::Suite = crate::Suite {
    list_surges: surges::list_surges,
    list_attacks: attacks::list_attacks,
    expected_failures: include_str!("expected_failures.txt"),
};

#[test]
fn legitimate_sources_get_no_vote() {
    crate::run_cases(&SUITE, &["surge/*/x1/none/1000/60-15"]);
}

#[test]
fn only_attack_sources_get_votes_during_a_surge() {
    crate::run_cases(&SUITE, &["attack/office_meeting,sip_registration/x1/*/1000/60-15/in"]);
}

#[test]
fn surge_of_another_port_neither_hides_nor_joins_a_flood_of_requests() {
    let surges = "cloud_gaming,validator_gossip,validator_start";
    let attacks = "game_query_flood,quic_initial_flood";
    crate::run_cases(&SUITE, &[&format!("attack/{surges}/x1/{attacks}/1000/60-15/both")]);
}

#[test]
fn pulses_that_move_between_members_are_released() {
    crate::run_cases(&SUITE, &["pulses/no_surge/x1/*/1000/60-15/in"]);
}

#[test]
#[ignore = "takes several minutes of CPU time unless SURGE_CASES selects other cases"]
fn full_matrix_has_the_expected_failures() {
    crate::check_full_matrix(
        &SUITE,
        &[
            "surge/*/*/none/100,1000,4096",
            "surge/*/x1/none/1/60-15",
            "attack/no_surge/x1/*/100,1000,4096/*/in",
            "attack/*/x1/*/1000/60-15",
            "pulses/no_surge/x1/*/100,1000,4096/*/in",
        ],
    );
}
