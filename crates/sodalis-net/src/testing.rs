//! Procedures for this crate's tests.

use serde::{Deserialize, Serialize};
use sodalis_base::Party;
use sodalis_base::rpc::{Access, Rpc};

/// Returns the caller and the attachments.
#[derive(Serialize, Deserialize)]
pub struct Echo;

impl Rpc for Echo {
    const METHOD: &'static str = "test.echo.v1";
    const ACCESS: Access = Access::Consortium;
    type Response = (Party, String);
}
