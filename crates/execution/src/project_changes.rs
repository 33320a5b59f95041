//! How all the rings of a split project come to have the same rights, settings and cap.
//!
//! The project's first ring, whose range holds the empty path, decides each change, and logs the signed request
//! (see [`keel_proof::propagation`]). Each other ring applies the log in order, and needs two things for an entry (rule W4):
//!
//! - f+1 of its own members must vouch that it is the next. One of them is honest, and has verified that as any
//!   client verifies a read. So neither f liars nor an owner can put the rings out of step.
//! - The request must pass the ring's own checks: an owner or the administrators signed it, and it has not applied
//!   before. So whoever has stolen the first ring cannot make a change up, or bring an old one back.
//!
//! A recovery of the first ring may lose entries that another ring has applied. So each entry also has a digest of its
//! result, and a ring's watermark says for as long as the ring comes to another.

use keel_proof::call::{Action, Call};
use keel_proof::limits::PROJECT_CHANGE_BYTES;
use keel_proof::map::MissingNode;
use keel_proof::propagation::{CHANGE_BURST, CHANGE_PERIOD, ProjectChange, Watermark};
use keel_proof::room::Recount;
use keel_proof::state::Confirmed;
use keel_proof::{Blob, Ruleset, Settings, SignedRequest, encode};
use keel_proof::{Hash, Key, Ledger, Op, ProjectId, Refusal, Request, RequestId, Right};

use crate::execution::{Execution, Step, Stop, require};
use crate::recount::names_a_limit;

/// The first ring's side.
impl Execution {
    /// Checks that the author is an owner, and that this is the project's first ring.
    pub(crate) fn authorize_decision(&self, request: &Request) -> Step {
        self.authorize(request, Right::Own)?;
        self.require_first_ring(request)?;
        self.require_turn(request)
    }

    /// The other rings apply changes one by one. So each owner has a pace (rule W9), or one could put her own removal
    /// behind as many changes as she liked.
    pub(crate) fn require_turn(&self, request: &Request) -> Step {
        let paced_until = self.state.paced_until(request.key.project, &self.member_behind(request)?)?;
        require(paced_until < self.steady_time() + CHANGE_PERIOD * CHANGE_BURST, Refusal::TooOften)
    }

    /// Checks that this is the project's first ring, and that the request could be passed on to any others.
    pub(crate) fn require_first_ring(&self, request: &Request) -> Step {
        require(self.rules.committee.range.contains(&Key::new(request.key.project, "")), Refusal::Invalid)?;
        let fits = borsh::object_length(request).is_ok_and(|bytes| bytes <= PROJECT_CHANGE_BYTES);
        require(fits || !self.goes_on_elsewhere(request.key.project), Refusal::Invalid)
    }

    /// Records a request that has just changed its project's rights, settings or cap. A project that has not split
    /// needs no log, since both halves of a split begin with the whole state.
    pub(crate) fn log_change(&mut self, id: RequestId, signed: &SignedRequest) -> Result<(), MissingNode> {
        let project = signed.request.key.project;
        if self.goes_on_elsewhere(project) {
            let key = signed.request.author;
            let author = &project.knows_as(self.state.person_of(&key)?, key);
            let mut request = encode(signed);
            if *author != key {
                request.extend(encode(&self.state.watermark(ProjectId::CATALOG)?.number));
            }
            let recount = self.append_to_log(project, request.into())?;
            if self.follows(Ruleset::V1) && names_a_limit(&signed.request.op) {
                self.begin_recount(project, recount)?;
            }
            let paced_until = self.state.paced_until(project, author)?.max(self.steady_time());
            self.state.set_paced_until(project, author, paced_until + CHANGE_PERIOD)?;
        }
        self.state.note_applied(project, id)
    }

    /// Adds an entry to the project's log. Returns the name that a recount has if that entry begins it.
    pub(crate) fn append_to_log(
        &mut self,
        project: ProjectId,
        request: Blob,
    ) -> Result<Recount, MissingNode> {
        let end = self.state.watermark(project)?.next(self.rules.committee.epoch);
        let result = self.digest_of_shared_state(project)?;
        let change = ProjectChange { number: end.number, time: self.time, request, result };
        self.state.add_project_change(project, &change)?;
        self.state.set_watermark(project, end)?;
        Ok(Recount { number: change.number, time: change.time })
    }

    pub(crate) fn goes_on_elsewhere(&self, project: ProjectId) -> bool {
        self.rules.committee.range.end.project == project
    }

    pub(crate) fn has_split(&self, project: ProjectId) -> bool {
        self.goes_on_elsewhere(project) || self.rules.committee.range.continued_project() == Some(project)
    }

    /// A digest of what all the rings of a split project should have alike.
    fn digest_of_shared_state(&self, project: ProjectId) -> Result<Hash, MissingNode> {
        let (Ledger { settings, cap, .. }, rights) =
            (self.ledger(project)?, self.state.rights_checksum(project)?);
        Ok(Hash::of("keel/shared-state/1", &(rights, Settings { reserved: 0, ..settings }, cap.bytes)))
    }
}

/// The other rings' side.
impl Execution {
    /// Counts a member's word that `change` follows the entry `after` in the first ring's log.
    pub(crate) fn vouch(&mut self, request: &Request, after: u64, change: &ProjectChange) -> Step {
        let (server, project) = (self.member_who_signed(request)?, request.key.project);
        require(self.rules.committee.range.continued_project() == Some(project), Refusal::Invalid)?;
        self.require_governed(project)?;
        require(self.state.watermark(project)?.number == after && after < change.number, Refusal::Outdated)?;
        require(self.knows_author_of(change)?, Refusal::Outdated)?;

        let mut vouchers = self.state.vouchers(project)?;
        if self.count_word(&mut vouchers, server, Hash::of("keel/project-change/1", change)) {
            // A change that is refused is passed over. Otherwise it would hold up every later one.
            let refused = match self.apply_change(project, change) {
                Ok(()) => false,
                Err(Stop::Refused(_)) => true,
                Err(missing) => return Err(missing),
            };
            self.has_changed_project = false;
            // The first ring waits for this ring's count, even if the change was passed over here.
            if self.follows(Ruleset::V1) && begins_a_recount(change) {
                self.begin_recount(project, Recount { number: change.number, time: change.time })?;
            }
            let differs = refused || self.digest_of_shared_state(project)? != change.result;
            self.state.set_watermark(project, Watermark { number: change.number, differs })?;
        }
        Ok(self.state.set_vouchers(project, &vouchers)?)
    }

    /// ⚠ A device's change waits until this ring has heard of the device. It would otherwise be passed over for good.
    fn knows_author_of(&self, change: &ProjectChange) -> Step<bool> {
        let Some((SignedRequest { request, .. }, news)) = change.signed() else { return Ok(true) };
        Ok(self.member_behind(&request)? != request.author
            || self.state.watermark(ProjectId::CATALOG)?.number >= news)
    }

    /// Applies a change of the first ring. Revocations and freezes do not count here: they reach each ring in their
    /// own time, and the first ring has judged them.
    fn apply_change(&mut self, project: ProjectId, change: &ProjectChange) -> Step {
        if self.follows(Ruleset::V1) && change.request.is_empty() {
            return Ok(());
        }
        if self.follows(Ruleset::V3) && *change.request == *ProjectChange::DOUBTS_MEMBERS {
            self.void_grants(project)?;
            return Ok(self.state.set_confirmed(project, Confirmed::Awaited)?);
        }
        if self.follows(Ruleset::V4)
            && let Some(keys) = change.lowered()
        {
            return self.lower_recovery_keys(project, &keys);
        }
        let (signed, _) = change.signed().ok_or(Refusal::Invalid)?;
        let verified = self.rules.verifier.request(self.rules.committee.cluster, &signed);
        let (id, request) = (verified.map_err(|_| Refusal::Denied)?.id, &signed.request);
        require(request.key.project == project && !self.state.has_applied(project, id)?, Refusal::Outdated)?;
        let is_owner = self.state.grant(project, &self.member_behind(request)?)? == Some(Right::Own);
        match request.op.unguarded() {
            Op::SetOwner(proven_order) => self.set_owner(request, proven_order, change.time, change.time)?,
            Op::SetCap(proven_order) => self.set_cap(request, proven_order, change.time)?,
            Op::Recover { owner, .. } => {
                self.require_recovery_key(request)?;
                self.add_owner(request, *owner)?
            }
            _ if !is_owner => return Err(Refusal::Denied.into()),
            Op::Share { grants } => self.change_rights(project, grants)?,
            Op::Grant(grant) => self.record_grant(request, grant, change.time)?,
            Op::AppendToKeyring { position, entry, grants } => {
                // This ring's files need the entry's key, even if a recovery takes it from the first ring.
                if self.follows(Ruleset::V2) {
                    self.state.set_keyring_entry(project, *position, entry)?;
                }
                self.change_rights(project, grants)?
            }
            Op::TakeSnapshot(take) => self.record_snapshot(id, request, take, change.time)?,
            Op::ConfirmSnapshot { snapshot, is_one_instant } if self.follows(Ruleset::V2) => {
                self.record_confirmation(project, snapshot, *is_one_instant)?
            }
            Op::ConfirmMembers { eras } if self.follows(Ruleset::V3) => {
                self.record_members_confirmed(project, eras)?
            }
            Op::RemoveSnapshot(name) => self.forget_snapshot(project, name)?,
            Op::Configure(changes) => self.change_settings(request, changes, None)?,
            Op::ConfigureRings(changes, shares) => self.change_settings(request, changes, Some(shares))?,
            Op::Call(call) => match **call {
                Call { action: Action::Configure(setting), .. } => {
                    self.change_settings(request, &[setting], None)?
                }
                _ => return Err(Refusal::Invalid.into()),
            },
            _ => return Err(Refusal::Invalid.into()),
        }
        Ok(self.state.note_applied(project, id)?)
    }
}

fn begins_a_recount(change: &ProjectChange) -> bool {
    change.request.is_empty() || change.signed().is_some_and(|(signed, _)| names_a_limit(&signed.request.op))
}
