//! Rule W28: rights that are limited to a folder, to adding files, or in time.
//!
//! A grant shows in its holder's [`Right`] too, so whatever reads, lists or suspends rights needs to know nothing of it. The ring
//! takes it away in the first block at or after its end, before any entry.

use std::collections::BTreeMap;

use keel_proof::grant::{Grant, GrantChange, MOST_GRANTS, Start};
use keel_proof::map::MissingNode;
use keel_proof::{ProjectId, PublicKey, Refusal, Request, Right, Ruleset, Time};

use crate::execution::{Execution, Step, Stop, require};

/// The most members whose grants end in one block. Any more end in the next second.
const ENDS_AT_ONCE: usize = 4096;

/// All that one user or group has in a project.
#[derive(Clone, Default)]
pub(crate) struct Holding {
    /// Her right in the whole project, unless that is a grant. Only this is in a split project's checksum, since each ring ends
    /// grants in its own time.
    pub lasting: Option<Right>,
    pub grants: Vec<Grant>,
}

impl Holding {
    /// What is left once an owner has set her right in the whole project. With none, she keeps no folder either.
    pub fn with_right(mut self, right: Option<Right>) -> Self {
        self.grants.retain(|grant| right.is_some() && !grant.folder.is_empty());
        Self { lasting: right.filter(|right| !right.is_a_guests()), ..self }
    }

    pub fn right(&self) -> Option<Right> {
        self.lasting.or(self.grants.iter().map(Grant::right_in_project).max())
    }
}

impl Execution {
    pub(crate) fn holding(&self, project: ProjectId, who: &PublicKey) -> Result<Holding, MissingNode> {
        let grants = self.state.grants_of(project, who)?;
        let is_granted = grants.iter().any(|grant| grant.folder.is_empty());
        let lasting = self.state.grant(project, who)?.filter(|right| !right.is_a_guests() && !is_granted);
        Ok(Holding { lasting, grants })
    }

    /// The first ring's side.
    pub(crate) fn grant(&mut self, request: &Request, change: &GrantChange) -> Step {
        self.authorize_decision(request)?;
        require(change.until.is_none_or(|until| until > self.time), Refusal::Outdated)?;
        self.record_grant(request, change, self.time)
    }

    /// What every ring of the project does. A later ring may come to it after its end.
    pub(crate) fn record_grant(&mut self, request: &Request, change: &GrantChange, at: Time) -> Step {
        let project = request.key.project;
        let GrantChange { who, folder, right, until, link } = change.clone();
        require(!project.is_private() && change.check().is_ok(), Refusal::Invalid)?;
        self.refuse_revoked(project, &[(who, right)])?;
        let mut holding = self.holding(project, &who)?;
        holding.grants.retain(|grant| grant.folder != folder);
        if folder.is_empty() {
            holding.lasting = None;
        }
        if let Some(right) = right.filter(|_| until.is_none_or(|until| until > self.time)) {
            let by = if link.is_some() { request.author } else { self.member_behind(request)? };
            let mut start = None;
            if self.follows(Ruleset::V4) {
                start = Some(Start { height: self.born(), serial: self.state.serial_before()? });
            }
            holding.grants.push(Grant { folder, right, until, by, at, start, link });
        }
        require(holding.grants.len() <= MOST_GRANTS, Refusal::Quota)?;
        self.assign(project, BTreeMap::from([(who, holding)]))?;
        if link.is_some() {
            self.new_links.push((project, who));
        }
        self.has_changed_project = true;
        Ok(())
    }

    /// Takes away the grants whose time has come, and those that were given before a recovery that may have lost a withdrawal.
    pub(crate) fn end_grants(&mut self) -> Result<(), MissingNode> {
        let (loss, now) = (self.state.last_loss()?, self.time);
        for end in self.state.ended_grants(now, ENDS_AT_ONCE)? {
            self.state.remove_grants_end(&end)?;
            if self.rules.committee.range.meets(end.project) {
                let stays = |grant: &Grant| end.loss == loss && grant.until.is_none_or(|until| until > now);
                self.keep_grants(end.project, end.who, stays)?;
            }
        }
        Ok(())
    }

    /// Rule W29: or they would work again if their maker became an owner again.
    pub(crate) fn end_links_of(
        &mut self,
        project: ProjectId,
        makers: &[PublicKey],
    ) -> Result<(), MissingNode> {
        if makers.is_empty() || !self.follows(Ruleset::V3) {
            return Ok(());
        }
        let mut holders = self.state.grantees(project)?;
        holders.extend(self.new_links.iter().filter(|(of, _)| *of == project).map(|(_, who)| *who));
        for who in holders {
            for link in self.state.grants_of(project, &who)?.into_iter().filter(|grant| grant.link.is_some())
            {
                if makers.contains(&self.state.person_of(&link.by)?) {
                    self.keep_grants(project, who, |grant| *grant != link)?;
                }
            }
        }
        Ok(())
    }

    /// In a later ring, when the project's first may have lost a withdrawal.
    pub(crate) fn void_grants(&mut self, project: ProjectId) -> Result<(), MissingNode> {
        self.state
            .grantees(project)?
            .into_iter()
            .try_for_each(|who| self.keep_grants(project, who, |_| false))
    }

    /// ⚠ A confirmation must not open a project while void grants still wait in the queue.
    pub(crate) fn require_no_void_grants(&self) -> Step {
        require(self.state.ended_grants(Time(0), 1)?.is_empty(), Refusal::Provisional)
    }

    fn keep_grants(
        &mut self,
        project: ProjectId,
        who: PublicKey,
        stays: impl FnMut(&Grant) -> bool,
    ) -> Result<(), MissingNode> {
        let mut holding = self.holding(project, &who)?;
        holding.grants.retain(stays);
        match self.assign(project, BTreeMap::from([(who, holding)])) {
            Err(Stop::Missing(node)) => Err(node),
            // Only a project that has been erased has no owner, and it has no grants.
            Ok(()) | Err(Stop::Refused(_)) => Ok(()),
        }
    }
}
