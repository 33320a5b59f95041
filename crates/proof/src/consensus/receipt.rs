//! A receipt: a member's signed promise that it has synced every chunk of some content, and keeps the chunks until a
//! given time (rule X2).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::content::Content;
use crate::{
    BatchSignature, Claim, Committee, Epoch, Invalid, ProjectId, ServerId, Statement, Time, Verifier,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub server: ServerId,
    /// The epoch in which the receipt was signed. The receipt holds in later epochs for as long as the member keeps
    /// its voting key.
    pub epoch: Epoch,
    pub expires: Time,
    pub batch_signature: BatchSignature,
}

impl Verifier {
    /// Checks one receipt, for a header whose time is `at`.
    pub fn receipt(
        &self,
        committee: &Committee,
        project: ProjectId,
        content: Content,
        at: Time,
        receipt: &Receipt,
    ) -> Result<(), Invalid> {
        if receipt.expires < at {
            return Err(Invalid::Expired);
        }
        let claim = Claim::Receipt { project, content, expires: receipt.expires };
        let statement = Statement { epoch: receipt.epoch, ..committee.statement(claim) };
        self.batch_signature(&committee.member(receipt.server)?.voting, &statement, &receipt.batch_signature)
    }
}
