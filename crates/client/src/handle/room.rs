//! Bringing room under a quota from a project's other rings to the one that needs it. See [`keel_proof::room`].

use std::cmp::Reverse;
use std::time::Duration;

use keel_proof::call::Action;
use keel_proof::catalog::{Fact, announcement_key};
use keel_proof::room::{GiveRoom, HoldRoom, Limit, TakeRoom, Transfers};
use keel_proof::{Found, Key, Ledger, Op, Outcome, ProjectId, Query, Refusal, Request};

use super::User;
use crate::{Certified, Error, Recency};

type Part = Certified<Ledger>;

/// How long a save goes on trying to have room held. It outlasts a hold that nobody uses, and the save's request does not
/// expire meanwhile.
const LONGEST_WAIT: Duration = Duration::from_secs(20);

/// The longest pause after the first of those tries, and after any.
const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(4)];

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
        let hold = |bytes| {
            let hold = HoldRoom { request: request.request_key(), bytes };
            self.prepare(request.key.clone(), Op::HoldRoom(hold))
        };
        let (project, began, mut pause) = (request.key.project, tokio::time::Instant::now(), Duration::ZERO);
        while self.has_room_for(request).await? {
            let asked = hold(share_for(request)(&Ledger::default()))?;
            if self.settle_debts(project).await? {
                // A first try that fails shows that others need room too, and nobody knows how much they need together.
                let wanted =
                    |ledger: &Ledger| if pause.is_zero() { share_for(request)(ledger) } else { u64::MAX };
                self.raise_share(&request.key, wanted).await?;
                if self.submit_once(&asked).await.map_err(room_elsewhere)?.value
                    != Outcome::Refused(Refusal::Quota)
                {
                    return Ok(true);
                }
            }
            if began.elapsed() > LONGEST_WAIT {
                return Ok(true);
            }
            // The request's id makes the pause random, so that writers in different rings fall out of step.
            pause = (pause * 2).clamp(PAUSES[0], PAUSES[1]);
            tokio::time::sleep(pause * u32::from(asked.request().id().0.0[0]) / 256).await;
        }
        if !self.settle_debts(project).await? {
            return Ok(false);
        }
        // The save may still fit, by freeing an old version. An overdrawn ring would refuse it until it is asked for a hold.
        self.submit_once(&hold(0)?).await.map_err(room_elsewhere)?;
        self.make_room_for(request).await
    }

    /// Rule W15: brings room to each ring that holds more than its share. Returns whether none does any longer.
    async fn settle_debts(&self, project: ProjectId) -> Result<bool, Error> {
        let debtors = async || {
            let mut parts = self.ledgers(project, Recency::Fresh).await.map_err(room_elsewhere)?;
            parts.retain(|part| part.allowance().is_some_and(|most| most < part.bytes()));
            Ok::<_, Error>(parts)
        };
        let owing = debtors().await?;
        for part in &owing {
            self.raise_share(&first_key(part, project), Ledger::bytes).await?;
        }
        Ok(owing.is_empty() || debtors().await?.is_empty())
    }

    /// Whether the project as a whole has room for the request. It goes by what the rings hold, since room that is
    /// moving could be counted twice.
    pub(super) async fn has_room_for(&self, request: &Request) -> Result<bool, Error> {
        let parts = self.ledgers(request.key.project, Recency::Fresh).await.map_err(room_elsewhere)?;
        let is_here = |part: &Part| part.certificate.header.range.contains(&request.key);
        let needs =
            parts.iter().map(|part| if is_here(part) { share_for(request)(part) } else { part.bytes() });
        let needed = needs.fold(0, u64::saturating_add);
        Ok(parts
            .iter()
            .flat_map(|part| [part.settings.quota, part.cap.bytes])
            .flatten()
            .all(|it| needed <= it))
    }

    async fn raise_share(&self, key: &Key, wanted: impl Fn(&Ledger) -> u64) -> Result<bool, Error> {
        let raise = async {
            let mut has_enough = true;
            for limit in Limit::BOTH {
                has_enough &= self.collect_room(key, limit, &wanted).await?
                    || self.finish_transfers(key.project, limit).await?
                        && self.collect_room(key, limit, &wanted).await?;
            }
            Ok(has_enough)
        };
        Box::pin(raise).await.map_err(room_elsewhere)
    }

    /// Takes room from the rings that have most, until the ring of `key` has the share that is wanted.
    async fn collect_room(
        &self,
        key: &Key,
        limit: Limit,
        wanted: &impl Fn(&Ledger) -> u64,
    ) -> Result<bool, Error> {
        let here = self.ledger_at(key, Recency::Fresh).await?;
        let mut lacking = here.share(limit).map_or(0, |share| wanted(&here).saturating_sub(share));
        if lacking == 0 {
            return Ok(true);
        }
        let mut others = self.ledgers(key.project, Recency::Fresh).await?;
        others.retain(|part| !part.certificate.header.range.contains(key) && part.room(limit) > 0);
        others.sort_by_key(|part| Reverse(part.room(limit)));
        let division = self.transfers(&here, key.project, limit).await?.division;
        for other in &others {
            // Taking half makes the next refusal rare, and leaves the other ring as much.
            let room = other.room(limit);
            let keep = room.saturating_sub(lacking).min(room / 2);
            // Under another division the room could not be taken, and neither ring would have it. It still counts as
            // found, so that the caller tries again and does not blame the quota.
            if self.transfers(other, key.project, limit).await?.division == division {
                let give = |to| Op::GiveRoom(Box::new(GiveRoom { limit, keep, to }));
                self.submit_with_announcement(first_key(other, key.project), &here, give).await?;
                self.take_room(key.clone(), &self.transfers(other, key.project, limit).await?, limit).await?;
            }
            lacking = lacking.saturating_sub(room - keep);
            if lacking == 0 {
                return Ok(true);
            }
        }
        // Another writer may have brought room here meanwhile.
        let here = self.ledger_at(key, Recency::Fresh).await?;
        Ok(here.share(limit).is_none_or(|share| wanted(&here) <= share))
    }

    /// Has each ring take what another has given it, for a writer who is still at work or has stopped halfway. Returns
    /// whether any ring has ever given room, since the ledgers that were read before may then have missed some.
    async fn finish_transfers(&self, project: ProjectId, limit: Limit) -> Result<bool, Error> {
        let mut all = Vec::new();
        for part in self.ledgers(project, Recency::Fresh).await? {
            all.push(self.transfers(&part, project, limit).await?);
        }
        let name = |part: &Certified<Transfers>| part.certificate.header.range.part_name(project);
        for (giver, taker) in
            all.iter().flat_map(|giver| all.iter().map(move |taker| (giver, taker))).collect::<Vec<_>>()
        {
            let (from, to) = (name(giver), name(taker));
            if giver.total(from, to) > taker.total(from, to) {
                self.take_room(first_key(taker, project), giver, limit).await?;
            }
        }
        Ok(all.iter().any(|part| !part.totals.is_empty()))
    }

    async fn transfers(
        &self,
        part: &Part,
        project: ProjectId,
        limit: Limit,
    ) -> Result<Certified<Transfers>, Error> {
        let key = first_key(part, project);
        let query = Query::Transfers(key.clone(), limit);
        let (reading, provenance) = self.ask(&key, query, None, Recency::Fresh).await?;
        let Found::Transfers(transfers) = reading.found else { unreachable!("transfers were looked up") };
        Ok(provenance.with(transfers))
    }

    async fn take_room(&self, key: Key, giver: &Certified<Transfers>, limit: Limit) -> Result<(), Error> {
        let take =
            |from| Op::TakeRoom(Box::new(TakeRoom { limit, from, transfers: giver.certificate_and_proof() }));
        self.submit_with_announcement(key, giver, take).await
    }

    /// Submits an operation that carries the catalog's announcement of the ring which certified `other`.
    ///
    /// It may be out of date by then, after a change of epoch or a new division. That is no error: the caller's request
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

fn first_key<T>(part: &Certified<T>, project: ProjectId) -> Key {
    part.certificate.header.range.first_key(project)
}

/// The largest share that a ring with a given ledger can need for this request.
fn share_for(request: &Request) -> impl Fn(&Ledger) -> u64 {
    let bytes = match &request.op {
        Op::Move(moves) => moves.iter().map(|moved| moved.content.size).fold(0, u64::saturating_add),
        _ => request.content().map_or(0, |content| content.size),
    };
    let adds_record = matches!(&request.op, Op::Call(call)
        if matches!(call.action, Action::BeginUpload { .. } | Action::SavePart { .. }));
    move |ledger: &Ledger| {
        let records = if adds_record { ledger.upload_records.saturating_add(1) } else { 0 };
        ledger.bytes().saturating_add(bytes).max(Ledger::allowance_for_records(records))
    }
}

fn room_elsewhere(why: Error) -> Error {
    Error::RoomElsewhere(Box::new(why))
}
