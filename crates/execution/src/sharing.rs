//! Who may do what in a project. A project exists in a ring once it has an owner there, and it always has an owner
//! until it is removed.

use std::collections::BTreeMap;

use keel_proof::guard::Subject;
use keel_proof::removal::Closure;
use keel_proof::state::Note;
use keel_proof::{Blob, ProjectId, PublicKey, Refusal, Request, Right, Ruleset};

use crate::execution::{Execution, Step, require};
use crate::grants::Holding;

impl Execution {
    /// Checks that the author has the needed right, and that the project is not frozen for removal.
    pub(crate) fn authorize(&self, request: &Request, needed: Right) -> Step {
        self.require_right(request, needed)?;
        require(!self.ledger(request.key.project)?.frozen, Refusal::Frozen)
    }

    pub(crate) fn require_right(&self, request: &Request, needed: Right) -> Step {
        let project = request.key.project;
        if project != ProjectId::CATALOG && self.state.right(project, &request.author)? >= Some(needed) {
            // Rule W24: a removed member may have the key.
            let is_encrypted = project.is_private() && request.content().is_some();
            return if is_encrypted { self.require_confirmed(project) } else { Ok(()) };
        }
        if self.is_granted(request, needed)? {
            return Ok(());
        }
        require(!self.state.is_suspended(project, &request.author)?, Refusal::Unconfirmed)?;
        let exists = project == ProjectId::CATALOG || self.owners(project)? > 0;
        Err(if exists { Refusal::Denied } else { Refusal::NoProject }.into())
    }

    pub(crate) fn share(&mut self, request: &Request, grants: &[(PublicKey, Option<Right>)]) -> Step {
        self.authorize_decision(request)?;
        self.change_rights(request.key.project, grants)
    }

    /// Appends an entry to a private project's keyring, and changes rights in the same step. The ring does not read
    /// the entry. Clients check its signature, and skip it unless an owner signed it.
    pub(crate) fn append_to_keyring(
        &mut self,
        request: &Request,
        position: u64,
        entry: &Blob,
        grants: &[(PublicKey, Option<Right>)],
    ) -> Step {
        self.authorize_decision(request)?;
        let project = request.key.project;
        let follows_an_entry = position == 0 || self.state.has_keyring_entry(project, position - 1)?;
        require(follows_an_entry && !self.state.has_keyring_entry(project, position)?, Refusal::Outdated)?;
        self.change_rights(project, grants)?;
        // Rule W8, so that no earlier decision is repeated over this one.
        for (user, right) in grants {
            let keeps_her_own_right = *user == request.author && *right == Some(Right::Own);
            if self.follows(Ruleset::V3) && !keeps_her_own_right {
                self.note_decided(project, &Subject::Right(*user))?;
            }
        }
        Ok(self.state.set_keyring_entry(project, position, entry)?)
    }

    /// Refuses to grant a right to a revoked user, who could never use it, and to name a device where only its person
    /// counts. Only the first ring checks this, since another may learn of the key before it applies the grant.
    pub(crate) fn refuse_revoked(&self, project: ProjectId, grants: &[(PublicKey, Option<Right>)]) -> Step {
        if self.rules.committee.range.continued_project() != Some(project) {
            for (user, right) in grants {
                require(right.is_none() || !self.state.is_shut_out(project, user)?, Refusal::Invalid)?;
                let counts = project.knows_as(self.state.person_of(user)?, *user) == *user;
                let ends_a_grant = right.is_none() && self.state.grant(project, user)?.is_some();
                require(counts || ends_a_grant, Refusal::Invalid)?;
            }
        }
        Ok(())
    }

    /// Sets these users' rights. If a user is named twice, the last grant counts.
    pub(crate) fn change_rights(
        &mut self,
        project: ProjectId,
        grants: &[(PublicKey, Option<Right>)],
    ) -> Step {
        self.refuse_revoked(project, grants)?;
        let mut holdings = BTreeMap::new();
        for (user, right) in grants {
            holdings.insert(*user, self.holding(project, user)?.with_right(*right));
        }
        self.assign(project, holdings)?;
        self.has_changed_project = true;
        Ok(())
    }

    pub(crate) fn assign(&mut self, project: ProjectId, holdings: BTreeMap<PublicKey, Holding>) -> Step {
        let mut changed = Vec::new();
        let mut former_owners = Vec::new();
        for (user, holding) in &holdings {
            let before = self.holding(project, user)?.lasting;
            if before == Some(Right::Own) && holding.lasting != before {
                former_owners.push(*user);
            }
            changed.extend(before.into_iter().chain(holding.lasting).map(|it| (*user, it)));
        }
        self.set_grants(project, &holdings.iter().map(|(user, holding)| (*user, holding.right())).collect())?;
        for (user, holding) in holdings {
            self.state.set_grants_of(project, user, holding.grants)?;
        }
        if self.has_split(project) {
            self.state.toggle_in_checksum(project, &changed)?;
        }
        Ok(self.end_links_of(project, &former_owners)?)
    }

    /// Creates a project with its first owner. An existing project is left as it is, so an old fact cannot bring
    /// back its first owner. A project that was removed is refused.
    pub(crate) fn create_project(&mut self, project: ProjectId, owner: PublicKey) -> Step {
        match self.state.note::<u64>(Note::Owners(project))? {
            Some(owners) => require(owners > 0, Refusal::Outdated),
            None => {
                self.state.set_note(Note::Founder(project), &owner)?;
                self.set_grants(project, &BTreeMap::from([(owner, Some(Right::Own))]))
            }
        }
    }

    fn set_grants(&mut self, project: ProjectId, grants: &BTreeMap<PublicKey, Option<Right>>) -> Step {
        let closed = self.closed_but_governed(project)?;
        let mut owners = closed.and_then(|it| it.owners).unwrap_or(self.owners(project)?);
        for (user, right) in grants {
            require(right.is_none() || !user.is_weak(), Refusal::Invalid)?;
            owners += u64::from(*right == Some(Right::Own));
            owners -= u64::from(self.state.grant(project, user)? == Some(Right::Own));
        }
        require(owners > 0, Refusal::Invalid)?;
        for (user, right) in grants {
            self.state.set_grant(project, user, *right)?;
        }
        Ok(match closed {
            Some(closure) => self.state.set_closure(project, Closure { owners: Some(owners), ..closure }),
            None => self.state.set_note(Note::Owners(project), &owners),
        }?)
    }

    /// The project's closure, if it is closed and its rights may still change, as by a takeover (rule W18).
    fn closed_but_governed(&self, project: ProjectId) -> Step<Option<Closure>> {
        Ok(self.state.closure(project)?.filter(|it| it.owners.is_some() && self.follows(Ruleset::V2)))
    }

    pub(crate) fn require_governed(&self, project: ProjectId) -> Step {
        require(self.owners(project)? > 0 || self.closed_but_governed(project)?.is_some(), Refusal::NoProject)
    }

    pub(crate) fn owners(&self, project: ProjectId) -> Step<u64> {
        Ok(self.state.note(Note::Owners(project))?.unwrap_or(0))
    }
}
