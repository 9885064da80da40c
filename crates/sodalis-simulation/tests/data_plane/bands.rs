//! The bands of `min_members` beside partial contributors.

use sodalis_ledger::BodyId;
use sodalis_protocol::release::MAX_FEATURE_LEVEL;
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Gap, GroupSet, Party, Statement};

use crate::cluster::{EPOCH, run_test_with_consortium};

const MEMBER_COUNT: usize = 10;

/// Asserts the highest band of an epoch in which the last `partial_count` members are partial. All
/// members report some of the hosts.
fn assert_highest_band(feature_level: u32, partial_count: usize, expected: u16) {
    let keys = TestConsortium::with_changes(MEMBER_COUNT, |it| it.feature_level = feature_level);
    run_test_with_consortium(0, keys.consortium, 3, 3, async |cluster| {
        let mut submissions =
            Vec::from_iter((0..MEMBER_COUNT).map(|index| cluster.create_submission(index, EPOCH)));
        for submission in &mut submissions[MEMBER_COUNT - partial_count..] {
            let mut header = submission.header.statement.clone();
            header.gap = Some(Gap::Epoch);
            let keyring = TestConsortium::get_keyring(&Party::Member(header.member.clone()));
            submission.id = header.compute_digest(&cluster.consortium);
            submission.header = keyring.sign_statement(header, &cluster.consortium).unwrap();
        }
        cluster.submit_all(&submissions, &GroupSet::THREE).await;
        let body_id = BodyId::from_entry(&cluster.wait_for_entry().await).unwrap();
        let sources = cluster.fetch_findings(body_id).await.sources;
        let highest_band = sources.iter().map(|source| source.min_members).max();
        assert_eq!(highest_band, Some(expected), "the band does not follow the full contributors");
    });
}

#[test]
fn partial_contributors_open_no_band() {
    for (partial_count, expected) in [(0, 5), (1, 3), (5, 3)] {
        assert_highest_band(MAX_FEATURE_LEVEL, partial_count, expected);
    }
}

/// Groups of release 0.4.0 must compute the same result at this level.
#[test]
#[should_panic(expected = "the band does not follow the full contributors")]
fn partial_contributors_open_no_band_at_feature_level_1() {
    assert_highest_band(1, 5, 3);
}
