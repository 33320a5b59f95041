//! What a ring and the catalog do after a recovery that may have lost saves, which begins a *provisional* epoch.
//!
//! - A provisional ring takes nothing from users. It ends that by a handover once it has read the catalog's log up to an
//!   entry that follows its own announcement, and so has every removal that it may have lost (rule W16).
//! - A provisional catalog changes no name. The administrators end that, with an order that also writes what the rings'
//!   registers have and the catalog has lost (rule W17).

use keel_proof::catalog::{Project, Record, announcement_key, project_key};
use keel_proof::propagation::News;
use keel_proof::reconciliation::{Reconciliation, RegisteredProject, Repair};
use keel_proof::removal::Removal;
use keel_proof::{
    Committee, Condition, Directory, Era, Key, Op, ProjectId, Refusal, Request, RequestId, RingId, Ruleset,
    Version,
};

use crate::Rules;
use crate::catalog::fits;
use crate::execution::{Execution, Step, require};
use crate::files::{is_live, number_of};

impl Rules {
    /// Whether this operation must wait until the ring is no longer provisional.
    pub fn postpones(&self, op: &Op) -> bool {
        match op {
            _ if !self.committee.is_provisional => false,
            Op::Rekey { .. } | Op::RaiseRules { .. } | Op::Appoint(_) | Op::Join { .. } => false,
            Op::Import(_) | Op::ImportNews { .. } | Op::FollowCatalog(_) | Op::VouchForCatalog(_) => false,
            Op::Order(_) | Op::Announce { .. } | Op::NextKeys(_) | Op::Observe(_) => false,
            Op::Enrol(_) | Op::Invite(_) | Op::SetMember(_) => false,
            Op::AddDevice(_) | Op::EndDevice(_) | Op::EndPerson(_) => false,
            Op::Attest(_) | Op::RetireSnapshotNames(_) => false,
            Op::Guarded(guarded) => self.postpones(&guarded.op),
            _ => true,
        }
    }
}

/// The side of a project's ring.
impl Execution {
    /// Founds the project that this version of the catalog's record names, unless the ring has it, and keeps the record.
    pub(crate) fn take_claim(&mut self, catalog: &Committee, version: &Version, claim: Project) -> Step {
        let is_new = self.owners(claim.id)? == 0;
        if is_new {
            require(!self.rules.committee.is_provisional && !catalog.is_provisional, Refusal::Provisional)?;
            // A recovery may have dropped the project, but not its removal.
            require(!self.state.registered(claim.id)?.removal.is_committed(), Refusal::Outdated)?;
        }
        self.create_project(claim.id, claim.owner)?;
        if is_new {
            self.confirm_if_new(claim.id, version.time)?;
        }
        if let Some(restored) = claim.restored.as_ref().filter(|_| is_new) {
            self.note_closing(claim.id, restored.closed_in)?;
        }
        self.update_register(claim.id, |entry| entry.learn_claim((version.number, claim)))
    }

    /// Rule W18. A ring that has missed the closing would confirm the project's old name, and never its new one. This
    /// takes a name away as closing does, so it needs the same grounds.
    pub(crate) fn take_restoration(
        &mut self,
        catalog: &Committee,
        project: ProjectId,
        closed_in: u64,
    ) -> Step {
        let is_here = self.owners(project)? > 0 || self.state.closure(project)?.is_some();
        if is_here && (self.ledger(project)?.frozen || self.may_lack_freeze(catalog, project)?) {
            self.note_closing(project, closed_in)?;
            self.update_register(project, |_| {})?;
        }
        Ok(())
    }

    /// Applies a decision on a removal, and keeps it.
    pub(crate) fn take_removal(&mut self, catalog: &Committee, removal: &Removal) -> Step {
        self.follow_removal(removal, self.may_lack_freeze(catalog, removal.project)?)?;
        self.update_register(removal.project, |entry| entry.learn_removal(removal))
    }

    /// Only a recovery makes a ring and the catalog differ on a freeze. One under the first rules began no era, and left
    /// the project without a claim.
    fn may_lack_freeze(&self, catalog: &Committee, project: ProjectId) -> Step<bool> {
        Ok(self.follows(Ruleset::V1)
            && (self.rules.committee.era.max(catalog.era) > Era(0)
                || self.state.registered(project)?.claim.is_none()))
    }

    pub(crate) fn update_register(
        &mut self,
        project: ProjectId,
        change: impl FnOnce(&mut RegisteredProject),
    ) -> Step {
        if !self.follows(Ruleset::V1) {
            return Ok(());
        }
        let (before, ledger) = (self.state.registered(project)?, self.ledger(project)?);
        let mut entry = before.clone();
        change(&mut entry);
        entry.learn_removal(&Removal::begin(project, ledger.removal_attempt));
        entry.closed_in = self.state.closure(project)?.map(|closure| closure.attempt);
        entry.is_open = !ledger.frozen && self.owners(project)? > 0;
        if entry != before {
            self.state.register(&entry)?;
        }
        Ok(())
    }

    /// Applies [`News::Reopens`].
    pub(crate) fn reopen_if(&mut self, ring: RingId, era: Era) {
        let ours = &self.rules.committee;
        if ours.is_provisional && (ours.ring, ours.era) == (ring, era) {
            self.successors.push(Committee { is_provisional: false, ..ours.successor(self.view) });
        }
    }
}

/// The catalog's side.
impl Execution {
    /// Tells a ring whose epoch has been announced that it may reopen, if it is provisional. From here on the catalog
    /// takes no freeze of the ring's dropped history, so every removal that rests on one is earlier in the log.
    pub(crate) fn log_reopening(&mut self, announced: &Committee) -> Step {
        if announced.is_provisional {
            let (path, news) =
                (announcement_key(announced.ring).path, News::Reopens(announced.ring, announced.era));
            self.state.add_news(self.rules.committee.epoch, &path, &news)?;
        }
        Ok(())
    }

    pub(crate) fn reconcile(&mut self, id: RequestId, request: &Request, order: &Reconciliation) -> Step {
        require(self.follows(Ruleset::V1), Refusal::Invalid)?;
        require(order.era == self.rules.committee.era, Refusal::Outdated)?;
        let paths = std::collections::BTreeSet::from_iter(order.repairs.iter().map(|repair| &repair.path));
        require(paths.len() == order.repairs.len(), Refusal::Invalid)?;
        let mut layout = None;
        order.repairs.iter().try_for_each(|repair| self.check_repair(&mut layout, repair))?;
        for Repair { path, versions, .. } in &order.repairs {
            for version in versions {
                match version {
                    Some(record) => {
                        self.end_invitations_against(id, request, record)?;
                        self.publish(id, request, record)?;
                    }
                    None => {
                        let key = Key::new(ProjectId::CATALOG, path);
                        self.unpublish(
                            id,
                            &Request { key, op: Op::Delete { condition: Condition::Always }, ..*request },
                        )?
                    }
                }
            }
        }
        let mut records = order.repairs.iter().flat_map(|repair| repair.versions.iter().flatten());
        if self.rules.committee.is_provisional
            && records.any(|record| matches!(record, Record::Reconciled(_)))
        {
            for announced in self.published_directory()?.announcements.values() {
                self.log_reopening(&announced.committee)?;
            }
            self.successors
                .push(Committee { is_provisional: false, ..self.rules.committee.successor(self.view) });
        }
        Ok(())
    }

    /// Besides names and the lasting records of the layout (rule W21), a repair can only take rights away. `layout` is
    /// what the repairs before this one have made of the layout, if they changed it.
    fn check_repair(
        &self,
        layout: &mut Option<Directory>,
        Repair { path, replaces, versions }: &Repair,
    ) -> Step {
        let key = Key::new(ProjectId::CATALOG, path);
        let latest = self.state.latest(&key)?;
        require(number_of(latest.as_ref()) == *replaces, Refusal::Outdated)?;
        let mut has_record = is_live(latest.as_ref());
        for version in versions {
            let is_sound = match version {
                None => has_record && path.starts_with(&project_key("").path),
                Some(Record::Project(project)) => !has_record && project.check().is_ok(),
                Some(Record::Removal(removal)) => removal.is_decision(),
                Some(Record::Membership(membership)) => !membership.is_member,
                Some(Record::User(user)) => user.revoked,
                Some(Record::Reconciled(_)) => true,
                Some(record) if record.is_lasting() && self.follows(Ruleset::V2) => {
                    self.check_record(record)?;
                    let mut so_far = layout.take().map_or_else(|| self.published_directory(), Ok)?;
                    let is_lost = so_far.lacks(record);
                    so_far.amend(record.clone());
                    *layout = Some(so_far);
                    is_lost
                }
                Some(_) => false,
            };
            require(is_sound && version.iter().all(|it| it.key() == key && fits(it)), Refusal::Invalid)?;
            has_record = version.is_some();
        }
        Ok(())
    }
}
