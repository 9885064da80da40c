//! P1: every receipt has the signature of its group.

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};

use super::report::{Promise, Report};
use super::run::Run;
use crate::cluster::GROUP_NAMES;
use crate::history::{Consortium, Receipt};

const CONTEXT: &str = "sodalis receipt v1";
const VERDICTS: [&str; 3] = ["accepted", "late", "conflict"];

pub fn check_receipts(run: &Run, report: &mut Report) {
    for (&(epoch, member), answers) in &run.submissions {
        let mut receipts: Vec<_> = answers.iter().flat_map(|answer| &answer.receipts).collect();
        receipts.sort_by_key(|(group, _)| *group);
        receipts.dedup();
        for (group, receipt) in receipts {
            if verify_signature(receipt, run.consortium).is_some() {
                report.verified_receipt_count += 1;
            } else {
                let description =
                    format!("the receipt of {group} for {member} has no valid signature");
                report.add_violation(Promise::Durability, epoch, description);
            }
        }
    }
}

/// The signed message is the BLAKE3 key for `CONTEXT`, derived from the postcard encoding of the
/// consortium's id and the statement. Groups and verdicts are encoded as their indices.
fn verify_signature(receipt: &Receipt, consortium: &Consortium) -> Option<()> {
    let statement = &receipt.statement;
    let fields = (
        hex::decode(&consortium.id).ok()?,
        statement.epoch,
        GROUP_NAMES.iter().position(|name| statement.group == *name)?,
        &statement.member,
        hex::decode(&statement.submission_id).ok()?,
        VERDICTS.iter().position(|name| statement.verdict == *name)?,
    );
    let digest = blake3::derive_key(CONTEXT, &postcard::to_stdvec(&fields).ok()?);
    let key = hex::decode(&consortium.groups.get(&statement.group)?.signing_key).ok()?;
    let signature = hex::decode(&receipt.signature).ok()?;
    UnparsedPublicKey::new(&ED25519, key).verify(&digest, &signature).ok()
}
