//! What the ledger proves about the time.

/// The position of a ledger, in Unix milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct LedgerTime {
    /// The close of the last final epoch, or 0. The true time is later.
    pub final_millis: u64,
    /// The close of the first epoch that is not final.
    pub next_close_millis: u64,
    /// The endorsement deadline. A time that is ahead by at most this fails no epoch that has not
    /// closed.
    pub max_step_millis: u64,
    /// Whether the next epoch has four groups, so that three can confirm a time without a wrong one.
    pub has_spare: bool,
}
