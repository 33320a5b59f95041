//! Credit under a split project's limit: how it moves between rings (rule W10), is held for a request (rule W12), and is
//! halved in a split (rule W13). See [`keel_proof::room`].

use keel_proof::catalog::{Fact, Record};
use keel_proof::map::MissingNode;
use keel_proof::room::{
    Account, Books, GiveCredit, HOLD, HoldRoom, PartName, Recount, Share, ShowAccount, Standing,
};
use keel_proof::state::Note;
use keel_proof::{Committee, Found, Key, Ledger, ProjectId, Query, Refusal, Request, Right, Ruleset, Time};

use crate::execution::{Execution, Step, require};

/// The most requests for which a ring holds room in one project. Each costs every save a lookup while it lasts.
const HOLDS: usize = 64;

impl Execution {
    pub(crate) fn give_credit(&mut self, request: &Request, GiveCredit { keep, to }: &GiveCredit) -> Step {
        let project = request.key.project;
        let Account { mut ledger, mut books } = self.account(project)?;
        if ledger.is_open() || self.member_who_signed(request).is_err() {
            self.authorize(request, Right::Write)?;
        }
        let (catalog, other) = self.other_ring(project, to)?;
        let there = other.range.part_name(project);
        // Only the first ring is sure to be shown what a closed ring has given, and it may need that to open the others.
        let may_give = |share: Share| match share.standing {
            Standing::Open => true,
            Standing::Closed => there == PartName::first(project),
            Standing::InDoubt => false,
        };
        require(ledger.share.is_some_and(may_give), Refusal::Outdated)?;
        let gift = ledger.credit().saturating_sub(self.held_room(project)?.max(*keep).into()).max(0);
        give(&mut ledger, &mut books, there, gift);
        self.set_account(project, Account { ledger, books })?;
        Ok(self.state.set_note(Note::Catalog, &catalog)?)
    }

    pub(crate) fn show_account(&mut self, request: &Request, shown: &ShowAccount) -> Step {
        let (project, (certificate, proof)) = (request.key.project, &shown.account);
        let (catalog, other) = self.other_ring(project, &shown.from)?;
        let is_member =
            |ring: &Committee| ring.members.iter().any(|member| member.identity == request.author);
        if !is_member(&self.rules.committee) && !is_member(&other) {
            self.authorize(request, Right::Write)?;
        }
        require(other.epoch == certificate.header.epoch, Refusal::Outdated)?;
        let query = Query::Account(other.range.first_key(project));
        let verified = self.rules.verifier.certificate(&other, certificate.clone());
        let found = verified.and_then(|certificate| certificate.lookup(&query, proof));
        let Ok(Found::Account(theirs)) = found.map(|found| found.into_inner()) else {
            return Err(Refusal::Invalid.into());
        };
        self.learn_from(project, &other, &theirs)?;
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
            holds.len() <= HOLDS && self.allowance(&ledger).is_none_or(|most| needed <= most),
            Refusal::Quota,
        )?;
        if !self.follows(Ruleset::V1) {
            self.end_overdraft(project)?;
        }
        Ok(self.state.set_note(Note::Holds(project), &holds)?)
    }

    /// Refuses a change that exceeds the ring's share, or needs room that is held for another request. A change that takes
    /// no more room is always allowed, even over the limit.
    pub(crate) fn require_room(&self, project: ProjectId, before: &Ledger, after: &Ledger) -> Step {
        let Some(most) = self.allowance(before).filter(|_| after.bytes() > before.bytes()) else {
            return Ok(());
        };
        require(self.follows(Ruleset::V1) || !self.is_overdrawn(project, before)?, Refusal::Quota)?;
        require(after.bytes() <= most.saturating_sub(self.held_room(project)?), Refusal::Quota)
    }

    pub(crate) fn allowance(&self, ledger: &Ledger) -> Option<u64> {
        if self.follows(Ruleset::V1) { ledger.allowance() } else { ledger.least_share() }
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

    /// Rule W13, in a split inside a project: sets half of the credit aside for the child ring. What the split frees
    /// is credit too (rule W19).
    pub(crate) fn halve_credit(&mut self, at: &Key) -> Result<(), MissingNode> {
        let project = at.project;
        let Account { mut ledger, mut books } = self.account(project)?;
        if let Some(limit) = ledger.limit() {
            let whole = Share { recount: Recount::default(), standing: Standing::Open, bytes: limit.into() };
            ledger.share.get_or_insert(whole);
        }
        if ledger.share.is_some() {
            if self.follows(Ruleset::V2) {
                let freed = self.state.freed_by_split(&self.rules.committee.range, at)?;
                ledger.change_share(freed.min(ledger.records.counted()).into());
            }
            let free = ledger.credit().saturating_sub(self.held_room(project)?.into());
            books.for_child = (free / 2).clamp(0, u64::MAX.into()) as u64;
            ledger.change_share(-i128::from(books.for_child));
            self.set_account(project, Account { ledger, books })?;
        }
        Ok(())
    }

    /// Rules W13 and S9, in a child ring's first block. The books, the holds and any debt that it began with are its parent's.
    pub(crate) fn begin_share(&mut self) -> Result<(), MissingNode> {
        let Some(project) = self.rules.committee.range.continued_project() else { return Ok(()) };
        let Account { mut ledger, books } = self.account(project)?;
        if ledger.disown() {
            self.ledgers.insert(project, ledger);
        }
        let Some(mut share) = ledger.share else { return Ok(()) };
        if share.standing == Standing::Open && ledger.credit() < 0 {
            share.standing = Standing::Closed;
        }
        ledger.share =
            Some(Share { bytes: i128::from(ledger.bytes()) + i128::from(books.for_child), ..share });
        self.end_holds(project)?;
        self.set_account(project, Account { ledger, books: Books::default() })
    }

    /// Rule W13, for bytes that this ring has dropped, and that belong to the other half of a split.
    pub(crate) fn shed_share(
        &mut self,
        ledger: &mut Ledger,
        key: &Key,
        bytes: u64,
    ) -> Result<(), MissingNode> {
        if !self.follows(Ruleset::V1) {
            return self.cede_by_cuts(ledger, key, bytes);
        }
        if self.state.books(key.project)?.count.is_none_or(|count| count.range.contains(key)) {
            ledger.change_share(-i128::from(bytes));
        }
        Ok(())
    }

    pub(crate) fn end_holds(&mut self, project: ProjectId) -> Result<(), MissingNode> {
        self.state.set_note(Note::Holds(project), &())
    }

    pub(crate) fn account(&self, project: ProjectId) -> Result<Account, MissingNode> {
        Ok(Account { ledger: self.ledger(project)?, books: self.state.books(project)? })
    }

    pub(crate) fn set_account(&mut self, project: ProjectId, account: Account) -> Result<(), MissingNode> {
        self.ledgers.insert(project, account.ledger);
        self.state.set_books(project, &account.books)
    }

    /// The catalog's committee that certified this announcement, and that of the project's other ring which it names.
    pub(crate) fn other_ring(&self, project: ProjectId, fact: &Fact) -> Step<(Committee, Committee)> {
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

/// Lowers the ring's share, and raises the total that the other ring takes from.
pub(crate) fn give(ledger: &mut Ledger, books: &mut Books, to: PartName, gift: i128) {
    let route = books.routes.entry(to).or_default();
    route.given = route.given.saturating_add(gift);
    ledger.change_share(-gift);
}
