//! Keeps the member's latest address spaces across a restart, so that a warm-up covers only changed addresses.

use std::convert::Infallible;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_collector::FileContent;
use sodalis_detect::{MAX_SPACE_COUNT, MemberSettings};

use super::Intake;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct SavedSpace {
    address_space: Vec<IpNet>,
    unused_space: Vec<IpNet>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedSpaces {
    /// Newest first.
    spaces: Vec<SavedSpace>,
}

impl FileContent for SavedSpaces {
    const PATH: &'static str = "address-spaces-v1.json";
    type Source = MemberSettings;

    fn apply_source(&self, member: &MemberSettings) -> Self {
        let MemberSettings { address_space, unused_space, .. } = member.clone();
        let current = SavedSpace { address_space, unused_space };
        let earlier = self.spaces.iter().filter(|space| **space != current).cloned();
        Self {
            spaces: [current.clone()].into_iter().chain(earlier).take(MAX_SPACE_COUNT).collect(),
        }
    }
}

impl Intake {
    /// Tells the detector the address spaces of earlier processes. Call it before the first counts.
    pub async fn restore_address_spaces(&self) {
        let saved = self.shared.space_file.load_content().await;
        let mut merger = self.shared.merger.lock().await;
        for SavedSpace { address_space, unused_space } in &saved.spaces {
            merger.add_earlier_space(address_space, unused_space);
        }
    }

    pub async fn save_address_spaces_continuously(&self) -> Infallible {
        self.shared.space_file.save_changes(&self.shared.member).await
    }
}
