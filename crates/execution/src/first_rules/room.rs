//! A split project's limits, as clients divided them. See [`keel_proof::first_rules`].

use keel_proof::first_rules::{Cuts, GiveRoom, Limit, QuotaShares, TakeRoom, Transfers};
use keel_proof::map::MissingNode;
use keel_proof::room::PartName;
use keel_proof::state::Note;
use keel_proof::{Found, Key, Ledger, ProjectId, Query, Refusal, Request, Right, SetCap, Settings};

use crate::execution::{Execution, Step, require};

impl Execution {
    pub(crate) fn give_room(&mut self, request: &Request, GiveRoom { limit, keep, to }: &GiveRoom) -> Step {
        self.authorize(request, Right::Write)?;
        let project = request.key.project;
        let (catalog, other) = self.other_ring(project, to)?;
        let mut ledger = self.ledger(project)?;
        let given = ledger
            .share_of(*limit)
            .unwrap_or(0)
            .saturating_sub(ledger.bytes())
            .saturating_sub(self.held_room(project)?.max(*keep));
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

    /// A hold ends the mark of being overdrawn.
    pub(crate) fn end_overdraft(&mut self, project: ProjectId) -> Result<(), MissingNode> {
        Limit::BOTH.into_iter().try_for_each(|limit| self.state.set_overdrawn(project, limit, false))
    }

    /// Whether the project may be over a limit, so that what this ring has freed may be owed to another.
    pub(crate) fn is_overdrawn(&self, project: ProjectId, ledger: &Ledger) -> Result<bool, MissingNode> {
        for limit in
            Limit::BOTH.into_iter().filter(|it| self.has_split(project) && ledger.share_of(*it).is_some())
        {
            if self.state.note::<bool>(Note::Overdrawn(project, limit))?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// How much of the quota belongs to the project's other rings, once this request has changed the settings.
    pub(crate) fn reserved_of_quota(
        &mut self,
        request: &Request,
        before: Settings,
        after: Settings,
        shares: Option<&QuotaShares>,
    ) -> Step<u64> {
        Ok(match (shares, after.quota) {
            (Some(shares), quota) => {
                require(quota == Some(shares.quota), Refusal::Outdated)?;
                self.take_division(request, Limit::Quota, shares)?
            }
            // Its author took the project for unsplit. If it has split since, no ring may have the whole quota.
            (None, Some(quota)) if after.quota != before.quota => self.take_division(
                request,
                Limit::Quota,
                &QuotaShares { quota, shares: vec![(String::new(), quota)] },
            )?,
            (None, Some(_)) => before.reserved,
            (None, None) => 0,
        })
    }

    /// The same for a cap. A first ring that has split since the order was made refuses it. A later ring must follow the
    /// first, so it takes a part of the share of the ring that it split from.
    pub(crate) fn reserved_of_cap(
        &mut self,
        request: &Request,
        SetCap { project, bytes, shares, .. }: &SetCap,
    ) -> Step<u64> {
        let (ours, first) = (&self.rules.committee.range, self.rules.committee.range.first_key(project.id));
        let is_later = ours.continued_project() == Some(project.id);
        let has_share = shares.iter().any(|(range, _)| range == ours || is_later && range.contains(&first));
        require(has_share, Refusal::Outdated)?;
        let shares = shares.iter().map(|(range, share)| (range.first_key(project.id).path, *share));
        let division = QuotaShares { quota: bytes.unwrap_or(0), shares: shares.collect() };
        Ok(self.take_division(request, Limit::Cap, &division)?)
    }

    /// Notes a split inside a project, and gives up half of the room under each limit.
    pub(crate) fn cut_shares(&mut self, at: Key) -> Result<(), MissingNode> {
        let (mut cuts, mut ledger) = (self.cuts(at.project)?, self.ledger(at.project)?);
        for limit in Limit::BOTH {
            if ledger.share_of(limit).is_some_and(|share| share < ledger.bytes()) {
                self.state.set_overdrawn(at.project, limit, true)?;
            }
        }
        cuts.split(at.path, &mut ledger);
        if ledger.least_share().is_some() {
            self.ledgers.insert(at.project, ledger);
        }
        self.state.set_note(Note::Cuts(at.project), &cuts)?;
        Ok(())
    }

    /// Gives up the room of a version that has expired here, and belongs to the other half of a split.
    pub(crate) fn cede_by_cuts(
        &mut self,
        ledger: &mut Ledger,
        key: &Key,
        bytes: u64,
    ) -> Result<(), MissingNode> {
        let (mut cuts, first) = (self.cuts(key.project)?, self.rules.committee.range.first_key(key.project));
        cuts.shed(ledger, bytes, &first.path, |path| key.path.as_str() < path);
        self.state.set_note(Note::Cuts(key.project), &cuts)
    }

    /// Removes all that these rules have kept for a split project.
    pub(crate) fn forget_divisions(&mut self, project: ProjectId) -> Result<(), MissingNode> {
        let mut ledger = self.ledger(project)?;
        (ledger.settings.reserved, ledger.cap.reserved) = (0, 0);
        self.ledgers.insert(project, ledger);
        self.state.forget_division(project)?;
        self.state.forget_transfers(project)
    }

    fn cuts(&self, project: ProjectId) -> Result<Cuts, MissingNode> {
        Ok(self.state.note(Note::Cuts(project))?.unwrap_or_default())
    }

    /// Notes that this request gives each of the project's rings a new share of the limit. Returns how much of the limit
    /// belongs to the other rings.
    fn take_division(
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
}
