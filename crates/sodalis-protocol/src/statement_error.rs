//! Why another group's statements are rejected.

use crate::acceptance::CertificateError;
use crate::{Epoch, SignatureError};

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum StatementError {
    #[error("the statement set's roster or epoch count exceeds the limits")]
    Oversized,
    #[error(
        "a statement under epoch {0} is oversized, or names another epoch, group, view or hash"
    )]
    Misplaced(Epoch),
    #[error("a proposed version under epoch {0} is invalid, or this node lacks its parent")]
    InvalidVersion(Epoch),
    #[error(transparent)]
    Signature(#[from] SignatureError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
}
