//! A group's signed statement that it holds a submission's shares, and the certificate that a
//! gateway builds from such statements. Only a certified submission can become a contributor.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Consortium, Digest, Epoch, Gap, GroupId, Name, Party, Signature, SignatureError, Signed,
    Statement,
};

/// States that `group` holds its shares of a submission. A group signs one for each member and epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    pub epoch: Epoch,
    pub group: GroupId,
    pub member: Name,
    pub submission_id: Digest,
    /// The `gap` of the submission's header.
    pub gap: Option<Gap>,
}

impl Statement for Acceptance {
    const CONTEXT: &'static str = "sodalis acceptance v1";

    fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    fn get_signer(&self) -> Party {
        Party::Group(self.group)
    }
}

/// The signatures of all groups but one on the [`Acceptance`] of the same submission.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AcceptanceCertificate {
    pub epoch: Epoch,
    pub member: Name,
    pub submission_id: Digest,
    pub gap: Option<Gap>,
    pub signatures: BTreeMap<GroupId, Signature>,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CertificateError {
    #[error("a certificate for epoch {epoch} needs {expected} signatures, but has {received}")]
    SignatureCount { epoch: Epoch, expected: usize, received: usize },
    #[error(transparent)]
    Signature(#[from] SignatureError),
}

impl AcceptanceCertificate {
    /// Returns the certificate of verified `acceptances` of one submission, if they are a quorum.
    pub fn from_acceptances<'a>(
        acceptances: impl IntoIterator<Item = &'a Signed<Acceptance>>,
        consortium: &Consortium,
    ) -> Option<Self> {
        let mut acceptances = acceptances.into_iter().peekable();
        let Acceptance { epoch, member, submission_id, gap, .. } =
            acceptances.peek()?.statement.clone();
        let quorum = consortium.get_configuration(epoch).get_quorums().acceptance;
        let signatures = BTreeMap::from_iter(acceptances.map(|it| (it.group, it.signature)));
        let signatures = BTreeMap::from_iter(signatures.into_iter().take(quorum));
        (signatures.len() == quorum).then_some(Self {
            epoch,
            member,
            submission_id,
            gap,
            signatures,
        })
    }

    pub fn verify_signatures(&self, consortium: &Consortium) -> Result<(), CertificateError> {
        let Self { epoch, ref member, submission_id, gap, ref signatures } = *self;
        let quorum = consortium.get_configuration(epoch).get_quorums().acceptance;
        verify_quorum(signatures, quorum, epoch, consortium, |group| Acceptance {
            epoch,
            group,
            member: member.clone(),
            submission_id,
            gap,
        })
    }
}

/// Checks that `signatures` are those of exactly `quorum` groups, each on its `create_statement`.
pub(crate) fn verify_quorum<T: Statement>(
    signatures: &BTreeMap<GroupId, Signature>,
    quorum: usize,
    epoch: Epoch,
    consortium: &Consortium,
    create_statement: impl Fn(GroupId) -> T,
) -> Result<(), CertificateError> {
    if signatures.len() != quorum {
        let (expected, received) = (quorum, signatures.len());
        return Err(CertificateError::SignatureCount { epoch, expected, received });
    }
    for (&group, &signature) in signatures {
        Signed { statement: create_statement(group), signature }.verify_signature(consortium)?;
    }
    Ok(())
}
