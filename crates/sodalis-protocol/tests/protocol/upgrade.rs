//! Epochs that release 0.3.0 left open, with each group at any step of the old protocol.

use sodalis_protocol::GroupId;
use sodalis_protocol::epoch::version2::{LegacyEntry, LegacyRecord};
use sodalis_protocol::epoch::{LocalEndorsement, Record};
use sodalis_protocol::ledger::{AbortReason, Decision, Endorsement, Outcome};
use sodalis_protocol::testing::TestConsortium;

use crate::group::{FIRST, ID, create_groups, finish_first_epoch};
use Step::*;

/// The last record of a group. It has all earlier ones, except for the other kind of endorsement
/// and entry.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Step {
    Accepted,
    Sealed,
    Admitted,
    Aborted,
    Endorsed,
    ApprovedResult,
    ApprovedFailure,
}

/// Returns whether the old result is published. The epoch must fail otherwise.
fn finish_legacy_epoch(steps: [Step; 3]) -> bool {
    let (keys, mut groups, epoch) = (TestConsortium::new(20), create_groups::<3>(), FIRST);
    let (manifest, previous_hash) =
        (keys.create_manifest(epoch), keys.consortium.get_genesis().hash);
    let result = Outcome::Published { manifest: manifest.clone(), body_hash: ID };
    let reason = AbortReason::Overload;
    let abort = keys.sign_statement(Endorsement {
        epoch,
        group: GroupId::A,
        decision: Decision::Abort(reason),
    });
    let create_approval = |outcome, endorsements| {
        Record::Legacy(LegacyRecord::Finalize(LegacyEntry {
            epoch,
            previous_hash,
            outcome,
            endorsements,
        }))
    };
    for (group, step) in groups.iter_mut().zip(steps) {
        let accepts = (manifest.contributors.clone().into_iter()).map(|(member, submission_id)| {
            Record::Legacy(LegacyRecord::Accept { epoch, member, submission_id })
        });
        let admission = LegacyRecord::Manifest { manifest: manifest.clone(), accepted_count: None };
        let records = [
            (step >= Sealed).then_some(Record::Legacy(LegacyRecord::Seal { epoch })),
            (step >= Admitted).then_some(Record::Legacy(admission)),
            (step == Aborted).then_some(Record::Endorsement {
                epoch,
                endorsement: LocalEndorsement::Abort(reason),
            }),
            (step >= Endorsed).then_some(Record::Endorsement {
                epoch,
                endorsement: LocalEndorsement::Publish { body_hash: ID },
            }),
            (step == ApprovedResult).then(|| create_approval(result.clone(), Vec::new())),
            (step == ApprovedFailure)
                .then(|| create_approval(Outcome::Failed, vec![abort.clone()])),
        ];
        accepts.chain(records.into_iter().flatten()).for_each(|it| group.state.apply_record(it));
        // A new manifest of these members would drop the others, which may have their receipts.
        group.certify_members(epoch, 0..4);
    }
    let outcome =
        finish_first_epoch(&mut groups, keys.consortium.get_close_millis(epoch) + 15_000).outcome;
    assert!(outcome == result || outcome == Outcome::Failed, "{steps:?}: {outcome:?}");
    outcome == result
}

#[test]
fn result_that_the_groups_had_endorsed_is_published() {
    for steps in [
        [Endorsed; 3],
        [Endorsed, ApprovedResult, Endorsed],
        [ApprovedResult; 3],
        [Admitted, Endorsed, Endorsed],
    ] {
        assert!(finish_legacy_epoch(steps), "{steps:?}");
    }
}

#[test]
fn epoch_without_a_manifest_or_with_an_abort_fails() {
    for steps in [
        [Accepted; 3],
        [Accepted, Sealed, Sealed],
        [Sealed, Admitted, Admitted],
        [Aborted, Endorsed, Endorsed],
        [Aborted, Endorsed, ApprovedFailure],
    ] {
        assert!(!finish_legacy_epoch(steps), "{steps:?}");
    }
}
