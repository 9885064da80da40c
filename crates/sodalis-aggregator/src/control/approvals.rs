//! Remembers which future operators each member has approved, for `sodalis status` and for a handover.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sodalis_net::{CallError, Router};
use sodalis_protocol::config::{Approvals, ListApprovingMembers, ReportApprovals};
use sodalis_protocol::{Name, Party};

/// Bounds the memory that one member can occupy.
const MAX_APPROVAL_COUNT: usize = 256;

/// The last report of each member.
pub type ApprovalReports = Arc<Mutex<BTreeMap<Name, Approvals>>>;

pub fn add_routes(reports: &ApprovalReports, router: &mut Router) {
    router.add_route(reports, async |reports, caller, ReportApprovals(approvals)| {
        let approval_count = approvals.0.len();
        if approval_count > MAX_APPROVAL_COUNT {
            return Err(CallError::Invalid(format!(
                "{approval_count} approvals exceed the limit of {MAX_APPROVAL_COUNT}"
            )));
        }
        if let Party::Member(member) = caller.party {
            reports.lock().insert(member, approvals);
        }
        Ok(())
    });
    router.add_route(reports, async |reports, _, ListApprovingMembers(required)| {
        let reports = reports.lock();
        let approving = reports.iter().filter(|(_, approved)| approved.0.is_superset(&required.0));
        Ok(approving.map(|(member, _)| member.clone()).collect())
    });
}
