//! Rule W10: any writer may move room under a quota between a project's rings. See [`keel_proof::room`].

use keel_proof::catalog::{Fact, Record};
use keel_proof::map::MissingNode;
use keel_proof::propagation::QuotaShares;
use keel_proof::room::{GiveRoom, HOLD, HoldRoom, Limit, PartName, TakeRoom, Transfers};
use keel_proof::state::Note;
use keel_proof::{Committee, Found, Ledger, ProjectId, Query, Refusal, Request, Right, Time};

use crate::execution::{Execution, Step, require};

/// The most requests for which a ring holds room in one project. Each costs every save a lookup while it lasts.
const HOLDS: usize = 64;

impl Execution {
    pub(crate) fn give_room(&mut self, request: &Request, GiveRoom { limit, keep, to }: &GiveRoom) -> Step {
        self.authorize(request, Right::Write)?;
        let project = request.key.project;
        let (catalog, other) = self.other_ring(project, to)?;
        let mut ledger = self.ledger(project)?;
        let given = ledger.room(*limit).saturating_sub(self.held_room(project)?.max(*keep));
        *ledger.reserved_mut(*limit) += given;
        self.ledgers.insert(project, ledger);
        let route = (self.rules.committee.range.part_name(project), other.range.part_name(project));
        self.count_transfer(project, *limit, route, given)?;
        Ok(self.state.set_note(Note::Catalog, &catalog)?)
    }

    pub(crate) fn take_room(&mut self, request: &Request, take: &TakeRoom) -> Step {
        self.authorize(request, Right::Write)?;
        let (project, TakeRoom { limit, from, transfers: (certificate, proof) }) =
            (request.key.project, take);
        let (catalog, other) = self.other_ring(project, from)?;
        require(other.epoch == certificate.header.epoch, Refusal::Outdated)?;
        let query = Query::Transfers(other.range.first_key(project), *limit);
        let verified = self.rules.verifier.certificate(&other, certificate.clone());
        let found = verified.and_then(|certificate| certificate.lookup(&query, proof));
        let Ok(Found::Transfers(theirs)) = found.map(|found| found.into_inner()) else {
            return Err(Refusal::Invalid.into());
        };
        let (ours, mut ledger) = (self.state.transfers(project, *limit)?, self.ledger(project)?);
        require(theirs.division == ours.division, Refusal::Outdated)?;

        let (from, to) = (other.range.part_name(project), self.rules.committee.range.part_name(project));
        let reserved = ledger.reserved_mut(*limit);
        let taken = theirs.total(from, to).saturating_sub(ours.total(from, to)).min(*reserved);
        *reserved -= taken;
        self.ledgers.insert(project, ledger);
        self.count_transfer(project, *limit, (from, to), taken)?;
        Ok(self.state.set_note(Note::Catalog, &catalog)?)
    }

    /// Rule W12. Without it, other writers could take the room that a writer has brought, however often she tried.
    pub(crate) fn hold_room(&mut self, request: &Request, hold: HoldRoom) -> Step {
        self.authorize(request, Right::Write)?;
        let project = request.key.project;
        require(self.has_split(project), Refusal::Invalid)?;
        let (ledger, mut holds) = (self.ledger(project)?, self.holds(project)?);
        holds.retain(|(other, _)| other.request != hold.request);
        holds.push((hold, self.steady_time() + HOLD));
        let needed = holds.iter().map(|(hold, _)| hold.bytes).fold(ledger.bytes(), u64::saturating_add);
        require(
            holds.len() <= HOLDS && ledger.allowance().is_none_or(|most| needed <= most),
            Refusal::Quota,
        )?;
        for limit in Limit::BOTH {
            self.state.set_overdrawn(project, limit, false)?;
        }
        Ok(self.state.set_note(Note::Holds(project), &holds)?)
    }

    /// Rule W15: whether the project may be over a limit, so that what this ring has freed may be owed to another. A writer
    /// settles that before she asks for a hold.
    pub(crate) fn is_overdrawn(&self, project: ProjectId, ledger: &Ledger) -> Result<bool, MissingNode> {
        for limit in
            Limit::BOTH.into_iter().filter(|it| self.has_split(project) && ledger.share(*it).is_some())
        {
            if self.state.note::<bool>(Note::Overdrawn(project, limit))?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The room that is held for other requests than the one that is being executed.
    pub(crate) fn held_room(&self, project: ProjectId) -> Result<u64, MissingNode> {
        let others =
            self.holds(project)?.into_iter().filter(|(hold, _)| Some(hold.request.id) != self.request);
        Ok(others.map(|(hold, _)| hold.bytes).fold(0, u64::saturating_add))
    }

    /// The holds that have not ended, each with the time at which it does at the latest.
    fn holds(&self, project: ProjectId) -> Result<Vec<(HoldRoom, Time)>, MissingNode> {
        let mut holds = Vec::new();
        if self.has_split(project) {
            let noted: Vec<(HoldRoom, Time)> = self.state.note(Note::Holds(project))?.unwrap_or_default();
            for (hold, until) in noted {
                if self.steady_time() < until && self.state.outcome(&hold.request)?.is_none() {
                    holds.push((hold, until));
                }
            }
        }
        Ok(holds)
    }

    /// Notes that this request gives each of the project's rings a new share of the limit. Returns how much of the limit
    /// belongs to the other rings.
    pub(crate) fn take_division(
        &mut self,
        request: &Request,
        limit: Limit,
        shares: &QuotaShares,
    ) -> Result<u64, MissingNode> {
        let project = request.key.project;
        let mut cuts = self.cuts(project)?;
        let share = cuts.divide(limit, shares, &self.rules.committee.range.first_key(project).path);
        if self.has_split(project) {
            self.state.set_note(Note::Cuts(project), &cuts)?;
            self.state.set_overdrawn(project, limit, share <= self.ledger(project)?.bytes())?;
            // The first ring runs the request without its guard, and the others have it with.
            let division = Request { op: request.op.unguarded().clone(), ..request.clone() }.id().0;
            self.state.set_transfers(project, limit, &Transfers { division, ..Transfers::default() })?;
        }
        Ok(shares.quota.saturating_sub(share))
    }

    fn count_transfer(
        &mut self,
        project: ProjectId,
        limit: Limit,
        route: (PartName, PartName),
        bytes: u64,
    ) -> Step {
        let mut transfers = self.state.transfers(project, limit)?;
        // A child ring begins with its parent's totals, which are not its own.
        let here = self.rules.committee.range.part_name(project);
        transfers.totals.retain(|(from, to), _| *from == here || *to == here);
        let total = transfers.totals.entry(route).or_default();
        *total = total.saturating_add(bytes);
        Ok(self.state.set_transfers(project, limit, &transfers)?)
    }

    /// The catalog's committee that certified this announcement, and that of the project's other ring which it names.
    fn other_ring(&self, project: ProjectId, fact: &Fact) -> Step<(Committee, Committee)> {
        let (catalog, version) = self.version_in(fact)?;
        let Some(Record::Announcement(announced)) = Record::from_metadata(&version.metadata) else {
            return Err(Refusal::Invalid.into());
        };
        let (ours, theirs) = (&self.rules.committee.range, &announced.committee.range);
        let is_other = theirs.meets(project) && theirs.first_key(project) != ours.first_key(project);
        require(is_other, Refusal::Invalid)?;
        Ok((catalog, announced.committee))
    }
}
