//! Remembers which future operators each member has approved, for `sodalis status` and for a handover.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use sodalis_net::{CallError, Router};
use sodalis_protocol::config::{
    Approvals, ListApprovingMembers, Operator, ReportApprovals, ReportRetiredApprovals,
};
use sodalis_protocol::{Name, Party};

/// Bounds the memory that one member can occupy.
const MAX_APPROVAL_COUNT: usize = 256;

/// The last report of each member.
pub type ApprovalReports = Arc<Mutex<BTreeMap<Name, Approvals>>>;

/// `reports` gets only future operators, because a checkpoint takes those of other groups for rivals.
pub fn add_routes(reports: &ApprovalReports, router: &mut Router) {
    let retired_reports = ApprovalReports::default();
    router.add_route(reports, async |reports, caller, ReportApprovals(approvals)| {
        store_report(&reports, caller.party, approvals)
    });
    router.add_route(
        &retired_reports,
        async |reports, caller, ReportRetiredApprovals(approvals)| {
            store_report(&reports, caller.party, approvals)
        },
    );
    let all_reports = [reports.clone(), retired_reports];
    router.add_route(&all_reports, async |all_reports, _, ListApprovingMembers(required)| {
        let mut approved = BTreeMap::<Name, BTreeSet<Operator>>::new();
        for reports in &all_reports {
            for (member, report) in reports.lock().iter() {
                approved.entry(member.clone()).or_default().extend(&report.0);
            }
        }
        approved.retain(|_, operators| operators.is_superset(&required.0));
        Ok(approved.into_keys().collect())
    });
}

fn store_report(
    reports: &ApprovalReports,
    party: Party,
    approvals: Approvals,
) -> Result<(), CallError> {
    let approval_count = approvals.0.len();
    if approval_count > MAX_APPROVAL_COUNT {
        return Err(CallError::Invalid(format!(
            "{approval_count} approvals exceed the limit of {MAX_APPROVAL_COUNT}"
        )));
    }
    if let Party::Member(member) = party {
        reports.lock().insert(member, approvals);
    }
    Ok(())
}
