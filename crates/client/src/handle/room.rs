//! Bringing credit under a project's limit to the ring that needs it. See [`keel_proof::room`].

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keel_proof::call::Action;
use keel_proof::catalog::{Fact, announcement_key};
use keel_proof::limits::METADATA_BYTES;
use keel_proof::room::{Account, GiveCredit, HoldRoom, PartName, Settling, ShowAccount, Standing};
use keel_proof::{Found, Key, Ledger, Op, Outcome, ProjectId, Query, Refusal, Request, records};
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep, timeout_at};

use super::propagation::PAUSE;
use super::{UPDATE_PATIENCE, User};
use crate::driver::lock;
use crate::{Certified, Error, Recency};

type Part = Certified<Account>;

/// How long a save waits for a recount, or goes on trying to have room held. It outlasts a hold that nobody uses, and the save's request does not
/// expire meanwhile.
const LONGEST_WAIT: Duration = Duration::from_secs(20);

/// The longest pause after the first of those tries, and after any.
const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(4)];

/// A lock for each project, which the save that is collecting credit holds for writing. A server takes few proofs from one
/// user, so if each of a copy's saves sent its own, all would time out.
#[derive(Default)]
pub(super) struct Collections(Mutex<BTreeMap<ProjectId, Arc<RwLock<()>>>>);

impl Collections {
    fn of(&self, project: ProjectId) -> Arc<RwLock<()>> {
        let mut all = lock(&self.0);
        all.retain(|_, collection| Arc::strong_count(collection) > 1);
        Arc::clone(all.entry(project).or_default())
    }
}

/// Whether the refusal says only that one ring of several has used up its share.
pub(super) fn is_share_full(outcome: &Certified<Outcome>, project: ProjectId) -> bool {
    let is_later_ring = outcome.certificate.header.range.continued_project() == Some(project);
    outcome.value == Outcome::Refused(Refusal::Quota)
        && (is_later_ring || outcome.next_part(project).is_some())
}

impl User {
    /// Gets the ring that holds `key` room for this many more bytes. Returns false if the whole project lacks it. The ring
    /// then has all that there is, which may do for a save that replaces a version.
    pub async fn make_room(&self, key: &Key, bytes: u64) -> Result<bool, Error> {
        self.raise_share(key, |ledger| ledger.bytes().saturating_add(bytes)).await
    }

    /// As [`Self::make_room`], for the most that this request can need.
    pub(super) async fn make_room_for(&self, request: &Request) -> Result<bool, Error> {
        self.raise_share(&request.key, share_for(request)).await
    }

    /// As [`Self::make_room_for`], and has the ring keep the room for this request (rule W12). Losing the room to another
    /// writer before that costs no successor, so this tries for as long as the project has the room.
    pub(super) async fn hold_room_for(&self, request: &Request) -> Result<bool, Error> {
        // By an old ledger the name might still be free, and too little would be held.
        let records = self.ledger_at(&request.key, Recency::Fresh).await.map_err(room_elsewhere)?.records;
        let bytes = share_for(request)(&Ledger { records, ..Ledger::default() }) - records.counted();
        let hold = || {
            let hold = HoldRoom { request: request.request_key(), bytes };
            self.prepare(request.key.clone(), Op::HoldRoom(hold))
        };
        let (began, mut pause) = (Instant::now(), Duration::ZERO);
        while self.has_room_for(request).await? {
            // A first try that fails shows that others need room too, and nobody knows how much they need together.
            let wanted =
                |ledger: &Ledger| if pause.is_zero() { share_for(request)(ledger) } else { u64::MAX };
            self.raise_share(&request.key, wanted).await?;
            let asked = hold()?;
            let outcome = self.submit_once(&asked).await.map_err(room_elsewhere)?;
            if outcome.value != Outcome::Refused(Refusal::Quota) || began.elapsed() > LONGEST_WAIT {
                return Ok(true);
            }
            // The request's id makes the pause random, so that writers in different rings fall out of step.
            pause = (pause * 2).clamp(PAUSES[0], PAUSES[1]);
            sleep(pause * u32::from(asked.request().id().0.0[0]) / 256).await;
        }
        // The save may still fit, by freeing an old version.
        self.make_room_for(request).await
    }

    /// Whether the project as a whole has room for the request, or may prove to have once a recount has ended.
    pub(super) async fn has_room_for(&self, request: &Request) -> Result<bool, Error> {
        let parts = self.accounts(request.key.project).await.map_err(room_elsewhere)?;
        let here = parts.iter().find(|part| part.certificate.header.range.contains(&request.key));
        let Some(ledger) = here.map(|here| &here.ledger).filter(|ledger| ledger.limit().is_some()) else {
            return Ok(true);
        };
        let needed = share_for(request)(ledger) - ledger.bytes();
        Ok(free_room(&parts).is_none_or(|free| i128::from(needed) <= free))
    }

    async fn raise_share(&self, key: &Key, wanted: impl Fn(&Ledger) -> u64) -> Result<bool, Error> {
        let raise = async { Ok(self.await_opening(key).await? && self.collect_in_turn(key, &wanted).await?) };
        Box::pin(raise).await.map_err(room_elsewhere)
    }

    /// Collects credit, unless another of this client's saves is doing so, and brings enough or all that there is.
    async fn collect_in_turn(&self, key: &Key, wanted: &impl Fn(&Ledger) -> u64) -> Result<bool, Error> {
        let (collection, deadline) =
            (self.client.0.collections.of(key.project), Instant::now() + LONGEST_WAIT / 2);
        let mut turn = collection.try_write().ok();
        while turn.is_none() && Instant::now() < deadline {
            drop(timeout_at(deadline, collection.read()).await);
            let parts = self.accounts(key.project).await?;
            if let Some(here) = parts.iter().find(|part| part.certificate.header.range.contains(key)) {
                let is_enough = lacking_in(&here.ledger, wanted) <= 0;
                if is_enough
                    || parts.iter().all(|part| part.ledger.credit() >= 0)
                        && free_room(&parts) == Some(here.ledger.credit())
                {
                    return Ok(is_enough);
                }
            }
            turn = collection.try_write().ok();
        }
        Ok(self.collect_credit(key, wanted).await?
            || self.finish_gifts(key.project).await? && self.collect_credit(key, wanted).await?)
    }

    /// Waits for the members to open the ring of `key`. Returns false if they cannot, since the project is over its limit.
    async fn await_opening(&self, key: &Key) -> Result<bool, Error> {
        let (began, mut pause) = (Instant::now(), PAUSE);
        while !self.ledger_at(key, Recency::Fresh).await?.is_open() {
            if free_room(&self.accounts(key.project).await?).is_some_and(|free| free < 0) {
                return Ok(false);
            }
            if began.elapsed() > LONGEST_WAIT {
                return Err(Error::Recounting);
            }
            sleep(pause).await;
            pause = (pause * 2).min(PAUSES[1] / 4);
        }
        Ok(true)
    }

    /// Waits until every ring of a project whose limit was just set is open, or the project proves to be over that limit.
    /// This needs the right to read its ledgers.
    pub async fn await_recount(&self, project: ProjectId) -> Result<(), Error> {
        let began = Instant::now();
        loop {
            let parts = self.ledgers(project, Recency::Fresh).await?;
            let has_no_credit = |part: &Certified<Ledger>| {
                part.credit() <= 0 && part.share.is_none_or(|share| share.standing != Standing::InDoubt)
            };
            let is_over = parts[0].is_open() && parts[0].credit() < 0 && parts.iter().all(has_no_credit);
            if is_over || parts.iter().all(|part| part.is_open()) {
                return Ok(());
            }
            if began.elapsed() > self.patience.unwrap_or(UPDATE_PATIENCE) {
                return Err(Error::Recounting);
            }
            sleep(PAUSE).await;
        }
    }

    /// As a member of the later ring that holds this key, takes the next step towards opening it (rule W14). Returns
    /// whether there was one.
    pub async fn settle_share(&self, key: &Key) -> Result<bool, Error> {
        let start = Key::new(key.project, "");
        let (ours, first) = tokio::try_join!(self.account_at(key), self.account_at(&start))?;
        match ours.settling(key.project, &ours.certificate.header, &first) {
            Some(Settling::Report) => self.show_account(start, &ours).await?,
            Some(Settling::Pay) => self.give_credit(key.clone(), &first, 0).await?,
            Some(Settling::Learn) => self.show_account(key.clone(), &first).await?,
            None => return Ok(false),
        }
        Ok(true)
    }

    /// Takes credit from the rings that have most, until the ring of `key` has the share that is wanted.
    async fn collect_credit(&self, key: &Key, wanted: &impl Fn(&Ledger) -> u64) -> Result<bool, Error> {
        let here = self.ledger_at(key, Recency::Fresh).await?;
        let mut lacking = lacking_in(&here, wanted);
        if lacking <= 0 {
            return Ok(true);
        }
        let is_first = here.certificate.header.range.part_name(key.project) == PartName::first(key.project);
        // In another recount the credit could not be taken, and neither ring would have it.
        let can_give = |ledger: &Ledger| {
            ledger.share.map(|share| share.recount) == here.share.map(|share| share.recount)
                && (ledger.is_open() || is_first)
        };
        let mut others = self.ledgers(key.project, Recency::Fresh).await?;
        others.retain(|part| {
            !part.certificate.header.range.contains(key) && part.credit() > 0 && can_give(part)
        });
        others.sort_by_key(|part| Reverse(part.credit()));
        for other in &others {
            // Taking half makes the next refusal rare, and leaves the other ring as much.
            let (there, credit) = (first_key(other, key.project), other.credit());
            let keep = (credit - lacking).clamp(0, credit / 2);
            self.give_credit(there.clone(), &here, keep.try_into().unwrap_or(u64::MAX)).await?;
            self.show_account(key.clone(), &self.account_at(&there).await?).await?;
            lacking -= credit - keep;
            if lacking <= 0 {
                return Ok(true);
            }
        }
        // Another writer may have brought credit here meanwhile.
        Ok(lacking_in(&self.ledger_at(key, Recency::Fresh).await?.value, wanted) <= 0)
    }

    /// Has each ring take what another has given it, for a writer who is still at work or has stopped halfway. Returns
    /// whether any ring has given credit, since the ledgers that were read before may then have missed some.
    async fn finish_gifts(&self, project: ProjectId) -> Result<bool, Error> {
        let all = self.accounts(project).await?;
        let name = |part: &Part| part.certificate.header.range.part_name(project);
        for giver in &all {
            for taker in &all {
                if giver.books.route(name(taker)).given > taker.books.route(name(giver)).taken {
                    self.show_account(first_key(taker, project), giver).await?;
                }
            }
        }
        Ok(all.iter().any(|part| !part.books.routes.is_empty()))
    }

    /// The account of each of the project's rings, in the order of their key ranges.
    async fn accounts(&self, project: ProjectId) -> Result<Vec<Part>, Error> {
        let (mut next, mut parts) = (Some(Key::new(project, "")), Vec::new());
        while let Some(key) = next {
            let part = self.account_at(&key).await?;
            next = part.next_part(project);
            parts.push(part);
        }
        Ok(parts)
    }

    async fn account_at(&self, key: &Key) -> Result<Part, Error> {
        let (reading, provenance) = self.ask(key, Query::Account(key.clone()), None, Recency::Fresh).await?;
        let Found::Account(account) = reading.found else { unreachable!("an account was looked up") };
        Ok(provenance.with(*account))
    }

    async fn give_credit<T>(&self, key: Key, to: &Certified<T>, keep: u64) -> Result<(), Error> {
        self.submit_with_announcement(key, to, |to| Op::GiveCredit(Box::new(GiveCredit { keep, to }))).await
    }

    async fn show_account(&self, key: Key, other: &Part) -> Result<(), Error> {
        let show =
            |from| Op::ShowAccount(Box::new(ShowAccount { from, account: other.certificate_and_proof() }));
        self.submit_with_announcement(key, other, show).await
    }

    /// Submits an operation that carries the catalog's announcement of the ring which certified `other`.
    ///
    /// It may be out of date by then, after a change of epoch or a new recount. That is no error: the caller's request
    /// is refused again, and room is sought again.
    async fn submit_with_announcement<T>(
        &self,
        key: Key,
        other: &Certified<T>,
        op: impl FnOnce(Fact) -> Op,
    ) -> Result<(), Error> {
        let ring = other.certificate.header.ring;
        self.announce(ring).await?;
        let mut fact = self.prove(announcement_key(ring), Recency::Fresh).await?;
        for op in fact.answer.take_early_epoch_changes().into_iter().chain([op(fact)]) {
            match self.submit_once(&self.prepare(key.clone(), op)?).await?.saved() {
                Ok(_) | Err(Error::Refused(Refusal::Outdated | Refusal::Frozen)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

/// The credit that a ring with this ledger lacks for the share that is wanted.
fn lacking_in(ledger: &Ledger, wanted: &impl Fn(&Ledger) -> u64) -> i128 {
    ledger.limit().map_or(0, |_| i128::from(wanted(ledger)) - i128::from(ledger.bytes()) - ledger.credit())
}

fn free_room(parts: &[Part]) -> Option<i128> {
    Account::free_room(parts.iter().map(|part| &part.value))
}

fn first_key<T>(part: &Certified<T>, project: ProjectId) -> Key {
    part.certificate.header.range.first_key(project)
}

/// The largest share that a ring with a given ledger can need for this request.
fn share_for(request: &Request) -> impl Fn(&Ledger) -> u64 {
    let bytes = match request.op.plain() {
        Op::Move(moves) => moves.iter().map(|moved| moved.content.size).fold(0, u64::saturating_add),
        _ => request.content().map_or(0, |content| content.size),
    };
    let name_and_version =
        |path: &str, metadata| records::of_entry(path.len()) + records::of_entry(path.len() + metadata);
    let names = match request.op.plain() {
        Op::Move(moves) => moves.iter().map(|moved| name_and_version(&moved.to, METADATA_BYTES)).sum(),
        _ => name_and_version(&request.key.path, request.metadata().map_or(0, records::metadata_bytes)),
    };
    let shared = request.common_start().zip(request.content()).map_or(0, |(start, new)| start.saving(new));
    let adds_record = matches!(&request.op, Op::Call(call)
        if matches!(call.action, Action::BeginUpload { .. } | Action::SavePart { .. }));
    move |ledger: &Ledger| {
        let (records, mut after) =
            (if adds_record { ledger.upload_records.saturating_add(1) } else { 0 }, *ledger);
        after.records.count(if adds_record { 0 } else { names });
        after.bytes().saturating_add(bytes.saturating_sub(shared)).max(Ledger::allowance_for_records(records))
    }
}

fn room_elsewhere(why: Error) -> Error {
    Error::RoomElsewhere(Box::new(why))
}
