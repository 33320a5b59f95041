//! Rule W25: all that a recovery key can do is to make an enrolled user an owner.
//!
//! A revocation cannot end the keys that its user made, since they must still work when it was her own key that she lost.
//! But whoever has only such a key reads nothing, and can give no right to a key that the administrators do not know.

use keel_proof::catalog::{Fact, Record};
use keel_proof::guard::Subject;
use keel_proof::{PublicKey, Refusal, Request, Right};

use crate::execution::{Execution, Step, require};

impl Execution {
    /// The first ring's side. Like a takeover, it applies to a frozen or a closed project too.
    pub(crate) fn recover(&mut self, request: &Request, owner: PublicKey, enrolment: &Fact) -> Step {
        self.require_governed(request.key.project)?;
        self.require_recovery_key(request)?;
        require(!self.state.is_revoked(&request.author)?, Refusal::Denied)?;
        // Rule W24: the recovery may have lost this key's removal.
        self.require_confirmed(request.key.project)?;
        self.require_first_ring(request)?;
        self.require_turn(request)?;
        let record = Record::from_metadata(&self.version_in(enrolment)?.1.metadata);
        let is_enrolled = match record {
            Some(Record::User(user)) => user.key == owner && !user.revoked,
            // The ring's own word decides whether it is still live, and so it must have heard of it.
            Some(Record::Device(device)) => {
                device.key() == owner && self.state.person_of(&owner)? == device.person()
            }
            _ => false,
        };
        require(is_enrolled, Refusal::Invalid)?;
        // Otherwise the key could hold off that owner's removal, by deciding her right again and again (rule W8).
        if self.state.grant(request.key.project, &owner)? == Some(Right::Own) {
            return Ok(());
        }
        self.add_owner(request, owner)
    }

    /// Applies what the first ring has accepted. The fact may be of an epoch that has ended since, so no other ring checks it.
    pub(crate) fn add_owner(&mut self, request: &Request, owner: PublicKey) -> Step {
        self.change_rights(request.key.project, &[(owner, Some(Right::Own))])?;
        Ok(self.note_decided(request.key.project, &Subject::Right(owner))?)
    }

    /// Earlier releases gave a recovery key an owner's right, which it keeps until an owner's client lowers it.
    pub(crate) fn require_recovery_key(&self, request: &Request) -> Step {
        let grant = self.state.grant(request.key.project, &request.author)?;
        require(matches!(grant, Some(Right::Recover | Right::Own)), Refusal::Denied)
    }
}
