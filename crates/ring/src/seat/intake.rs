//! Taking in clients' requests.
//!
//! A request that already has an outcome gets that outcome. Any other valid one goes to the leader's
//! queue, or is forwarded to the leader, whose clock then starts.

use std::time::Duration;

use keel_machine::Link;
use keel_proof::limits::{CLOCK_TOLERANCE, REQUEST_LIFETIME};
use keel_proof::{Entry, Hash, Invalid, Request, RequestKey, Right, ServerId};
use keel_wire::reply::{Declined, Reply};
use keel_wire::ring::{Asker, Update};

use super::Seat;
use crate::pool::Account;
use crate::pool::waiters::Waiter;
use crate::step::Step;

/// Clients have mostly shown a new leader what they showed us. So we forward it only if, after a round
/// trip and this much more, it has not been proposed. Guaranteed requests go at once, since the leader may be
/// the next of f liars.
const NEW_LEADER_GRACE: Duration = Duration::from_millis(50);

impl Seat {
    pub fn on_submit(&mut self, step: &mut Step, link: Link, asker: Asker, update: Update) {
        let request = update.entry.signed.request.request_key();
        let waiter = Waiter { link, asker, early: false };
        if asker.epoch < self.pbft.committee().epoch
            && !self.pbft.committee().range.contains(&update.entry.signed.request.key)
        {
            self.send_on(step, &waiter);
        } else if self.wait(step, request, waiter)
            && let Err(declined) = self.take_from_client(step, request, update)
        {
            step.reply(link, asker.tag, Reply::Declined(declined));
        }
    }

    pub fn on_await(&mut self, step: &mut Step, link: Link, asker: Asker, request: RequestKey, early: bool) {
        self.wait(step, request, Waiter { link, asker, early });
    }

    pub fn on_gone(&mut self, link: Link) {
        self.waiters.drop_link(link);
    }

    pub(super) fn on_forward(&mut self, step: &mut Step, from: ServerId, update: Update, guaranteed: bool) {
        let guaranteed =
            guaranteed && self.pbft.committee().member(from).is_ok() && self.pool.may_be_hurried_by(from);
        let request = update.entry.signed.request.request_key();
        if self.pool.get(&request).is_none() && !self.is_decided(&request) {
            // The forwarder may be in another epoch, or have another time, so a refusal blames nobody.
            _ = self.take_in(step, request, update, guaranteed);
        }
        if guaranteed {
            self.pool.hurry(request, from);
        }
    }

    /// Answers now if it can. Returns whether the request is still open.
    fn wait(&mut self, step: &mut Step, request: RequestKey, waiter: Waiter) -> bool {
        if !self.is_member() {
            self.send_on(step, &waiter);
            return false;
        }
        let decided = self.is_decided(&request);
        if decided && self.rejoin.is_done() {
            self.answer(step, request, &[waiter]);
        } else if request.expires <= step.now.time + REQUEST_LIFETIME + CLOCK_TOLERANCE {
            self.waiters.add(request, waiter);
        }
        !decided
    }

    pub(super) fn is_decided(&self, request: &RequestKey) -> bool {
        matches!(self.chain.last().state.outcome(request), Ok(Some(_)))
    }

    /// A full member takes content only on the word of one that is not. If all are full, none then times the
    /// leader on a request that it must refuse.
    fn take_from_client(
        &mut self,
        step: &mut Step,
        request: RequestKey,
        update: Update,
    ) -> Result<(), Declined> {
        let is_news = self.pbft.leader() != self.me && self.pool.get(&request).is_none();
        if is_news && !update.content.is_empty() && step.context.disk.nearly_full() {
            return Err(Declined::Full);
        }
        self.take_in(step, request, update, false)
    }

    /// `vouched` says that another member counts it within a guaranteed share.
    fn take_in(
        &mut self,
        step: &mut Step,
        request: RequestKey,
        update: Update,
        vouched: bool,
    ) -> Result<(), Declined> {
        match self.pool.get(&request) {
            Some(pending) if pending.update.entry.receipts == update.entry.receipts => return Ok(()),
            Some(pending) if pending.is_owed(&self.rules(step), step.now.time) => return Ok(()),
            _ => {}
        }
        let following = self.pbft.leader() != self.me;
        self.check_update(step, &update)
            .map_err(|why| Declined::Invalid(self.pbft.committee().epoch, why.to_string()))?;
        let account = self.account_of(step, &update.entry);
        let guaranteed = if following { self.pool.would_guarantee(&account) } else { vouched };
        let excess = following && !guaranteed && self.pacemaker.turns_copies_away(&self.pacemaker_ctx(step));
        if !following && self.pool.has_a_long_queue() {
            self.pacemaker.on_long_queue(step.instant());
        }
        if excess || !self.pool.has_room(&account, guaranteed) {
            return Err(Declined::Busy);
        }
        if !following && !update.content.is_empty() && step.context.disk.nearly_full() {
            return Err(Declined::Full);
        }
        self.pool.remove(&request);
        self.pool.insert(request, update, account);
        if following {
            self.forward(step, request)
        } else {
            self.pool.enqueue(request)
        }
        Ok(())
    }

    fn check_update(&self, step: &Step, update: &Update) -> Result<(), Invalid> {
        self.rules(step).admit(&update.entry, step.now.time)?;
        match update.entry.signed.request.inline_content() {
            Some(content)
                if content.size == update.content.len() as u64
                    && content.root == Hash::of_bytes(&update.content) =>
            {
                Ok(())
            }
            None if update.content.is_empty() => Ok(()),
            _ => Err(Invalid::Content),
        }
    }

    /// Whose share of the ring's time a valid request uses. Execution alone decides what the request may do.
    ///
    /// Anyone may carry a revocation, an order or an enrolment to a ring, under any key. Such a request has a share
    /// of its own for as long as it would change something, so that no flood of useless requests can crowd it out.
    fn account_of(&self, step: &Step, entry: &Entry) -> Account {
        let (Request { author, key, .. }, last) = (&entry.signed.request, self.chain.last());
        let has_a_share =
            last.state.right(key.project, author).is_ok_and(|right| right >= Some(Right::Write))
                || self.pbft.committee().members.iter().any(|member| member.identity == *author)
                || self.rules(step).has_effect(&last.head, &last.state, entry, step.now.time);
        if has_a_share { Account::User(*author) } else { Account::Strangers }
    }

    fn forward(&mut self, step: &mut Step, request: RequestKey) {
        let Some(pending) = self.pool.get(&request) else { return };
        let tip = self.pbft.state().tip.and_then(|tip| self.chain.executed(&tip.hash));
        if !tip.is_some_and(|tip| matches!(tip.state.outcome(&request), Ok(Some(_)))) {
            self.send(step, self.pbft.leader(), pending.forward());
        }
        if pending.guaranteed || pending.account != Account::Strangers {
            self.pacemaker.on_forwarded(step.instant(), request, pending.guaranteed);
        }
    }

    /// For a leader that resigns, or gives way to the home. Its successor can then put these in its first block,
    /// a round trip sooner. They go again when the view begins, so a long queue waits until then.
    pub(super) fn send_ahead(&self, step: &mut Step) {
        if !self.pool.has_a_long_queue() {
            for pending in self.pool.keys().iter().filter_map(|request| self.pool.get(request)) {
                self.send(step, self.pbft.leader(), pending.forward());
            }
        }
    }

    /// Gives everything that waits to the leader of a view that has just begun. `led` says that we led
    /// the last one, and so hold requests that nobody else has seen.
    pub(super) fn resubmit_all(&mut self, step: &mut Step, led: bool) {
        self.pool.reset();
        let later = step.instant() + step.delay_to(self.pbft.leader()) * 2 + NEW_LEADER_GRACE;
        for request in self.pool.keys() {
            if self.pbft.leader() == self.me {
                self.pool.enqueue(request);
            } else if led || self.pool.get(&request).is_some_and(|pending| pending.guaranteed) {
                self.forward(step, request);
            } else {
                self.pool.to_forward.push_back((later, request));
            }
        }
    }

    pub(super) fn tick_intake(&mut self, step: &mut Step) {
        while let Some((_, request)) = self.pool.to_forward.pop_front_if(|(due, _)| *due <= step.instant()) {
            self.forward(step, request);
        }
        while let Some((_, request)) = self.pool.to_drop.pop_front_if(|(due, _)| *due <= step.instant()) {
            self.pool.remove(&request);
        }
        let expired = step.now.time - CLOCK_TOLERANCE;
        self.pool.drop_expired(expired);
        self.waiters.drop_expired(expired);
    }
}
