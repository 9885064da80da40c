//! `/v1/epochs/{epoch}/window-gaps`: the contributors whose scan window may lack records.
//!
//! A fault that removes records from a window also makes its member partial or absent, in the epoch
//! of those records or in a later one. So the signed entries of the window show every such member.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use serde::Serialize;
use sodalis_protocol::ledger::Manifest;
use sodalis_protocol::{Consortium, Epoch, Name};

use super::Api;
use super::epochs::find_entry;
use super::error::ApiResult;
use crate::results::EntryCursor;

#[derive(Serialize)]
pub struct WindowGaps {
    epoch: Epoch,
    first_epoch: Epoch,
    /// For each affected contributor, the last epoch in which no entry shows it as a full one.
    last_gaps: BTreeMap<Name, Epoch>,
    #[serde(skip)]
    contributors: Vec<Name>,
    #[serde(skip)]
    next_epoch: Epoch,
}

impl WindowGaps {
    fn new(consortium: &Consortium, epoch: Epoch, manifest: Option<&Arc<Manifest>>) -> Self {
        let configuration = consortium.get_configuration(epoch);
        let detection = &configuration.detection;
        // A lasting vote depends on the window of the epoch that it was made in.
        let window_seconds = [detection.scan_window_seconds, detection.vote_lifetime_seconds];
        let count_epochs =
            |seconds| u64::from(seconds).div_ceil(configuration.timing.epoch_seconds);
        let epoch_count = window_seconds.into_iter().map(count_epochs).sum();
        let first_epoch = Epoch((epoch.0 + 1).saturating_sub(epoch_count))
            .max(consortium.get_genesis().next_epoch);
        let contributors = manifest.iter().flat_map(|it| it.contributors.keys().cloned()).collect();
        Self {
            epoch,
            first_epoch,
            last_gaps: BTreeMap::new(),
            contributors,
            next_epoch: first_epoch,
        }
    }

    /// Calls must have ascending epochs. A failed or skipped epoch is a gap for every contributor.
    fn add_epoch(&mut self, epoch: Epoch, manifest: Option<&Arc<Manifest>>) {
        let skipped_epoch = epoch.get_previous().filter(|_| epoch > self.next_epoch);
        for member in &self.contributors {
            let is_full = manifest.is_some_and(|manifest| {
                manifest.contributors.contains_key(member)
                    && !manifest.partial_contributors.contains(member)
            });
            let gap = if is_full { skipped_epoch } else { Some(epoch) };
            self.last_gaps.extend(gap.map(|gap| (member.clone(), gap)));
        }
        self.next_epoch = epoch + 1;
    }
}

pub async fn get_window_gaps(
    State(api): State<Api>,
    Path(selector): Path<String>,
) -> ApiResult<Json<WindowGaps>> {
    let gateway = &api.frontend.gateway;
    let last = find_entry(gateway, &selector).await?;
    let _guard = api.lookup_lock.lock().await;
    let mut gaps =
        WindowGaps::new(&gateway.get_consortium(), last.epoch, last.outcome.get_manifest());
    let mut cursor = EntryCursor::new(gateway.get_ledger(), gaps.first_epoch);
    while let Some(entry) = cursor.read_next().await?.filter(|entry| entry.epoch < last.epoch) {
        gaps.add_epoch(entry.epoch, entry.outcome.get_manifest());
    }
    gaps.add_epoch(last.epoch, last.outcome.get_manifest());
    Ok(Json(gaps))
}

#[cfg(test)]
mod tests {
    use sodalis_protocol::testing::TestConsortium;

    use super::*;

    const FAULT_EPOCH: Epoch = Epoch(TestConsortium::FIRST_EPOCH.0 + 3);

    /// Returns the gaps of `epoch`, if `add_fault` adds the entry of [`FAULT_EPOCH`].
    fn list_gaps(epoch: Epoch, add_fault: impl Fn(&mut WindowGaps, Manifest)) -> Vec<Epoch> {
        let keys = TestConsortium::new(5);
        let mut gaps = WindowGaps::new(&keys.consortium, epoch, Some(&keys.create_manifest(epoch)));
        for epoch in (gaps.first_epoch.0..=epoch.0).map(Epoch) {
            let manifest = Manifest::clone(&keys.create_manifest(epoch));
            match epoch == FAULT_EPOCH {
                true => add_fault(&mut gaps, manifest),
                false => gaps.add_epoch(epoch, Some(&manifest.into())),
            }
        }
        gaps.last_gaps.into_values().collect()
    }

    #[test]
    fn fault_is_listed_for_as_long_as_its_epoch_is_in_the_window() {
        type AddFault = fn(&mut WindowGaps, Manifest);
        let add_partial: AddFault = |gaps, mut manifest| {
            manifest.partial_contributors.insert(TestConsortium::get_member_name(0));
            gaps.add_epoch(FAULT_EPOCH, Some(&manifest.into()));
        };
        let add_absent: AddFault = |gaps, mut manifest| {
            manifest.contributors.pop_first();
            gaps.add_epoch(FAULT_EPOCH, Some(&manifest.into()));
        };
        let add_failed: AddFault = |gaps, _| gaps.add_epoch(FAULT_EPOCH, None);
        let skip_entry: AddFault = |_, _| {};
        for (add_fault, member_count) in
            [(add_partial, 1), (add_absent, 1), (add_failed, 5), (skip_entry, 5)]
        {
            assert_eq!(list_gaps(FAULT_EPOCH + 59, add_fault), vec![FAULT_EPOCH; member_count]);
            assert_eq!(list_gaps(FAULT_EPOCH + 60, add_fault), []);
        }
    }
}
