//! A collector's copy of the collectors that its gateway expects. With it, a gateway that has lost
//! its disk still misses a collector that is down.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sodalis_protocol::Name;

use crate::saved_file::FileContent;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CollectorList {
    pub collectors: BTreeSet<Name>,
}

impl FileContent for CollectorList {
    const PATH: &'static str = "gateway-collectors-v1.json";
    type Source = BTreeSet<Name>;

    fn apply_source(&self, names: &BTreeSet<Name>) -> Self {
        Self { collectors: names.clone() }
    }
}
