//! How a split project's first ring divides its limit. See [`keel_proof::room`].
//!
//! - W14. Setting a limit begins a recount, in which each ring gives up its credit and is closed. The first ring ends
//!   it once it has been shown counts that cover the project. It opens the others once it is out of debt.
//! - W15. A recovered ring may have lost gifts and deletes. So it is closed until a recount that begins after that.

use keel_proof::call::Action;
use keel_proof::map::MissingNode;
use keel_proof::room::{Account, Books, Count, PartName, Recount, Share, Standing};
use keel_proof::state::Note;
use keel_proof::{Blob, Committee, Ledger, Op, ProjectId, Refusal, Setting};

use crate::execution::{Execution, Step, require};
use crate::room::give;

/// Whether a change of a split project begins a recount. A limit that is set again unchanged does too.
pub(crate) fn names_a_limit(op: &Op) -> bool {
    let is_quota = |setting: &Setting| matches!(setting, Setting::Quota(_));
    match op.unguarded() {
        Op::SetCap(_) | Op::ConfigureRings(..) => true,
        Op::Configure(changes) => changes.iter().any(is_quota),
        Op::Call(call) => matches!(&call.action, Action::Configure(setting) if is_quota(setting)),
        _ => false,
    }
}

impl Execution {
    pub(crate) fn begin_recount(&mut self, project: ProjectId, recount: Recount) -> Result<(), MissingNode> {
        let Account { mut ledger, books: Books { heard, .. } } = self.account(project)?;
        let standing = match ledger.share {
            Some(Share { standing: Standing::InDoubt, .. }) => Standing::InDoubt,
            _ => Standing::Closed,
        };
        ledger.share = Some(Share { recount, standing, bytes: ledger.bytes().into() });
        let count = Some(Count { range: self.rules.committee.range.clone(), bytes: ledger.bytes() });
        self.end_holds(project)?;
        self.set_account(project, Account { ledger, books: Books { count, heard, ..Books::default() } })
    }

    /// The projects of which another ring has a part. There are at most two, at the ends of the range. A closed one
    /// counts, since it may be restored.
    pub(crate) fn split_projects(&self) -> Result<Vec<ProjectId>, MissingNode> {
        let (range, mut projects) = (&self.rules.committee.range, Vec::new());
        for end in [&range.start, &range.end] {
            if !end.path.is_empty()
                && !projects.contains(&end.project)
                && (self.state.note::<u64>(Note::Owners(end.project))? > Some(0)
                    || self.state.closure(end.project)?.is_some())
            {
                projects.push(end.project);
            }
        }
        Ok(projects)
    }

    /// Rule W15, in the ring's first block of an era. A ring that has no limit may have lost it.
    pub(crate) fn doubt_shares(&mut self) -> Result<(), MissingNode> {
        for project in self.split_projects()? {
            let mut ledger = self.ledger(project)?;
            if self.rules.committee.range.continued_project() == Some(project) {
                let recount = ledger.share.map(|share| share.recount).unwrap_or_default();
                ledger.share =
                    Some(Share { recount, standing: Standing::InDoubt, bytes: ledger.bytes().into() });
                self.ledgers.insert(project, ledger);
            } else {
                self.log_recount(project)?;
            }
        }
        Ok(())
    }

    /// In the first ring: begins a recount that no request has asked for.
    fn log_recount(&mut self, project: ProjectId) -> Result<(), MissingNode> {
        let recount = self.append_to_log(project, Blob::default())?;
        self.begin_recount(project, recount)
    }

    /// Acts on the verified account of another of the project's rings.
    pub(crate) fn learn_from(&mut self, project: ProjectId, other: &Committee, theirs: &Account) -> Step {
        let Account { mut ledger, mut books } = self.account(project)?;
        require(self.owners(project)? > 0, Refusal::Outdated)?;
        let shown = theirs.ledger.share.ok_or(Refusal::Outdated)?;
        let (here, there) = (self.rules.committee.range.part_name(project), other.range.part_name(project));
        let is_first = here == PartName::first(project);
        if is_first && shown.standing == Standing::InDoubt && !books.has_heard(there, other.era) {
            books.heard.insert(there, other.era);
            self.state.set_books(project, &books)?;
            return Ok(self.log_recount(project)?);
        }
        let ours = ledger.share.ok_or(Refusal::Outdated)?;
        require(shown.recount == ours.recount, Refusal::Outdated)?;
        if ours.standing == Standing::InDoubt {
            require(theirs.books.has_heard(here, self.rules.committee.era), Refusal::Outdated)?;
            set_standing(&mut ledger, Standing::Closed);
        }
        let (given, taken) = (theirs.books.route(here).given, books.route(there).taken);
        if given > taken {
            books.routes.entry(there).or_default().taken = given;
            ledger.change_share(given.saturating_sub(taken));
        }
        match &theirs.books.count {
            Some(count) if is_first && ours.standing == Standing::Closed => {
                books.counts.insert(there, (count.bytes, count.next_part(project)));
                // If a recovery has lost the limit here, a later ring that has it is held by that alone.
                divide_if_counted(project, ledger.limit().unwrap_or(u64::MAX), &mut ledger, &mut books);
            }
            _ if !is_first && shown.standing == Standing::Open && theirs.ledger.credit() >= 0 => {
                set_standing(&mut ledger, Standing::Open);
            }
            _ => {}
        }
        Ok(self.set_account(project, Account { ledger, books })?)
    }
}

/// In the first ring: ends the recount if its counts cover the project. Each counted ring gets an equal part of the
/// room, and this one the rest, or the whole debt.
fn divide_if_counted(project: ProjectId, limit: u64, ledger: &mut Ledger, books: &mut Books) -> Option<()> {
    let own = books.count.as_ref()?;
    let (mut room, mut next) = (i128::from(limit) - i128::from(own.bytes), own.next_part(project));
    let (mut counts, mut parts) = (books.counts.clone(), Vec::new());
    while let Some(part) = next {
        let (bytes, after) = counts.remove(&part)?;
        (room, next) = (room - i128::from(bytes), after);
        parts.push(part);
    }
    ledger.change_share(room);
    set_standing(ledger, Standing::Open);
    books.counts.clear();
    let each = room.max(0) / (parts.len() as i128 + 1);
    parts.into_iter().for_each(|part| give(ledger, books, part, each));
    Some(())
}

fn set_standing(ledger: &mut Ledger, standing: Standing) {
    ledger.share = ledger.share.map(|share| Share { standing, ..share });
}
