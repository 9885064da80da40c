//! The stored ledger as a lower bound on the time, which outlasts a restart.

use sodalis_net::Client;
use sodalis_protocol::Consortium;

use crate::Ledger;

impl Ledger {
    /// Makes `client` refuse the certificates and authorities that had expired at the close of the
    /// last final epoch, whatever the wall clock says.
    pub fn bound_trust_clock(&self, client: &Client, consortium: &Consortium) {
        if let Some(time) = consortium.find_ledger_time(self.get_head().next_epoch) {
            client.bound_trust_clock(time.final_millis);
        }
    }
}
