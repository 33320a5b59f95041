//! Rule W25: all that a recovery key can do is to make an enrolled user an owner.
//!
//! A revocation cannot end the keys that its user made, since they must still work when it was her own key that she lost.
//! But whoever has only such a key reads nothing, and can give no right to a key that the administrators do not know.

use std::collections::BTreeMap;

use keel_proof::catalog::{Fact, Record};
use keel_proof::guard::Subject;
use keel_proof::map::MissingNode;
use keel_proof::propagation::ProjectChange;
use keel_proof::state::{Chore, ChoreKind, KeyringWalk};
use keel_proof::{Key, ProjectId, PublicKey, Refusal, Request, Right};

use crate::execution::{Execution, Step, Stop, require};

/// An entry may have 400 holders.
const STEPS_OF_AN_ENTRY: usize = 8;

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

    pub(crate) fn queue_recovery_keys(
        &mut self,
        project: ProjectId,
        walk: KeyringWalk,
    ) -> Result<(), MissingNode> {
        self.state.add_chore(&Chore {
            due: self.steady_time(),
            project,
            kind: ChoreKind::LowerRecoveryKeys(walk),
        })
    }

    /// Goes on through the keyrings of the projects that begin in this ring. Returns how many of the steps it took.
    pub(crate) fn find_recovery_keys(
        &mut self,
        mut project: ProjectId,
        walk: KeyringWalk,
        steps: usize,
    ) -> Result<usize, MissingNode> {
        let range = self.rules.committee.range.clone();
        let mut rest = Some(walk);
        let mut taken = 0;
        loop {
            let is_ours = range.contains(&Key::new(project, ""));
            match rest.take() {
                Some(walk) if taken >= steps => {
                    return self.queue_recovery_keys(project, walk).map(|()| steps);
                }
                Some(walk) if is_ours => {
                    let keys;
                    (keys, rest) = self.state.old_recovery_keys(project, walk)?;
                    self.lower_in_all_rings(project, &keys)?;
                    taken += STEPS_OF_AN_ENTRY;
                }
                _ => {
                    let next = self.state.project_after(project)?.filter(|next| *next <= range.end.project);
                    let Some(next) = next else { return Ok(taken.min(steps)) };
                    project = next;
                    rest = Some(KeyringWalk::from_the_end());
                    taken += 1;
                }
            }
        }
    }

    fn lower_in_all_rings(&mut self, project: ProjectId, keys: &[PublicKey]) -> Result<(), MissingNode> {
        if keys.is_empty() {
            return Ok(());
        }
        match self.lower_recovery_keys(project, keys) {
            Ok(()) if self.goes_on_elsewhere(project) => {
                self.append_to_log(project, ProjectChange::lowering(keys)).map(drop)
            }
            // It is refused if the project would have no owner.
            Ok(()) | Err(Stop::Refused(_)) => Ok(()),
            Err(Stop::Missing(node)) => Err(node),
        }
    }

    pub(crate) fn lower_recovery_keys(&mut self, project: ProjectId, keys: &[PublicKey]) -> Step {
        let mut holdings = BTreeMap::new();
        for key in keys {
            if self.state.grant(project, key)? == Some(Right::Own) {
                holdings.insert(*key, self.holding(project, key)?.with_right(Some(Right::Recover)));
            }
        }
        self.assign(project, holdings)
    }

    /// An earlier release's recovery key has an owner's right until the upgrade has reached it.
    pub(crate) fn require_recovery_key(&self, request: &Request) -> Step {
        let grant = self.state.grant(request.key.project, &request.author)?;
        require(matches!(grant, Some(Right::Recover | Right::Own)), Refusal::Denied)
    }
}
