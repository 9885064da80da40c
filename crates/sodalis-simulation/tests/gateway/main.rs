//! The gateway's uploads and its check of the ledger, against mock groups in virtual time.

mod faulty_group;
mod fixture;
mod health;
mod late_sketches;
mod outbox;
mod receipts;
mod store;
mod timing;
mod window;
