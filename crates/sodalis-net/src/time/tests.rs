mod collector;
mod gateway;
mod steps;

use std::time::Duration;

use sodalis_base::time::LedgerTime;
use sodalis_base::{GroupId, GroupSet, Party};
use tokio::time::Instant;

use super::*;

const NOW_MILLIS: u64 = 1_800_000_000_000;
