//! Formats and sharing. `sodalis-mpc` tests the merge of sketches.

mod findings;
mod layout;
mod sharing;
mod union;
