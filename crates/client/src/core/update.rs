//! An update: send it to the leader and to one witness, and try again at doubling intervals. Only a certificate ends it.
//!
//! The witness is a nearby member, which forwards the update only if the leader does not propose it in time. Each later
//! try gives the update to one more member, and offers it by its id to the members that were told before. So a member
//! is sent the content once, and again only if it asks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Certificate, Epoch, Found, Invalid, Outcome, Proof, Query, RingId, ServerId, Verified};
use keel_wire::Message;
use keel_wire::reply::{Declined, Reply};
use keel_wire::ring::{Asker, Intent, ToRing};

use super::errand::{Errand, Step, Troubles, Turn};
use super::tally::{Tally, Vote};
use super::{Done, Prepared, Session};
use crate::{Certified, Error, Trouble};

/// The pause after the first retry, and the longest. Each is drawn from its upper half.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);

/// For this long after a member has said "busy", it is offered each update that it is to order.
const BUSY_FOR: Duration = Duration::from_secs(5);

/// A member's word that the leader is busy counts for this long.
const CONFIRMED_FOR: Duration = Duration::from_secs(1);

/// For this long after an update was late, each has f witnesses: the nearest member may be the leader's accomplice.
const WARY_FOR: Duration = Duration::from_secs(60);

pub(crate) struct Update {
    session: Session,
    prepared: Prepared,
    ring: RingId,
    /// The newest epoch known when the update began, and the epoch that it was last sent in.
    known: Epoch,
    sent_in: Option<Epoch>,
    began: Instant,
    /// What the network alone would make the update take.
    network: Duration,
    /// The members that were sent or offered the update.
    told: BTreeSet<ServerId>,
    /// The members that may ask for the content, once for each offer.
    offered: BTreeSet<ServerId>,
    next_try: Instant,
    retries: u32,
    tally: Tally,
    troubles: Troubles,
}

impl Update {
    pub fn new(turn: &mut Turn, session: Session, prepared: Prepared, ring: RingId) -> Self {
        let (now, network) = (turn.now.instant, turn.knowledge.ring(ring).save_time);
        Self {
            session,
            prepared,
            ring,
            known: turn.knowledge.committee(ring).epoch,
            sent_in: None,
            began: now,
            network,
            told: BTreeSet::new(),
            offered: BTreeSet::new(),
            next_try: now + network + turn.knowledge.save_slack.allowed(),
            retries: 0,
            tally: Tally::default(),
            troubles: Troubles::default(),
        }
    }

    fn begin(&mut self, turn: &mut Turn) {
        let leader = turn.knowledge.ring(self.ring).leader();
        self.told.clear();
        self.tell(turn, leader);
        let can_reach_leader = turn.knowledge.is_usable(turn.now.instant, leader);
        let intent = if can_reach_leader { Intent::Witness(turn.knowledge.site()) } else { Intent::Order };
        for witness in self.witnesses(turn) {
            self.told.insert(witness);
            self.submit(turn, witness, intent);
        }
        match self.neighbour(turn) {
            Some(neighbour) if neighbour == leader => {}
            Some(neighbour) => self.watch(turn, neighbour, false),
            None => self.gather_votes(turn),
        }
    }

    /// If the leader lies, one of any f other members is honest.
    fn witnesses(&self, turn: &mut Turn) -> Vec<ServerId> {
        let (now, mut nearest) = (turn.now.instant, self.untold(turn));
        let ring = turn.knowledge.ring(self.ring);
        nearest.truncate(if now < ring.wary_until { ring.committee().faults() } else { 1 });
        nearest
    }

    /// The members that have yet to hear of the update: those that we can use first, and the nearest first.
    fn untold(&self, turn: &Turn) -> Vec<ServerId> {
        let knowledge = &*turn.knowledge;
        let members = knowledge.committee(self.ring).members.iter();
        let mut untold = Vec::from_iter(members.filter(|member| !self.told.contains(&member.server)));
        untold.sort_by_cached_key(|member| {
            let delay = knowledge.directory().delay(knowledge.site(), member.site);
            (!knowledge.is_usable(turn.now.instant, member.server), delay)
        });
        untold.into_iter().map(|member| member.server).collect()
    }

    fn retry(&mut self, turn: &mut Turn) {
        let (now, ring) = (turn.now.instant, turn.knowledge.ring(self.ring));
        ring.wary_until = now + WARY_FOR;
        let (leader, leader_is_busy) = (ring.leader(), ring.leader_is_known_to_be_busy(now));
        if leader_is_busy && self.retries > 0 {
            ring.gate.narrow(now, self.began);
        }
        // If our own link or the leader's is what is slow, more copies make it slower. So f witnesses get a second
        // try, and f+1 witnesses of a busy leader are enough.
        let (witnesses, faults) = (self.told.len() - 1, ring.committee().faults());
        let has_enough_witnesses =
            self.retries == 0 && witnesses >= faults || leader_is_busy && witnesses > faults;
        for member in self.told.clone() {
            self.offer(turn, member);
        }
        if !self.told.contains(&leader) {
            self.tell(turn, leader);
        } else if !has_enough_witnesses {
            self.tell_another(turn);
        }
        self.next_try = turn.back_off(FIRST_PAUSE, self.retries, LONGEST_PAUSE);
        self.retries += 1;
    }

    fn tell_another(&mut self, turn: &mut Turn) {
        if let Some(&member) = self.untold(turn).first() {
            self.tell(turn, member);
        }
    }

    fn tell(&mut self, turn: &mut Turn, member: ServerId) {
        self.told.insert(member);
        if turn.knowledge.ring(self.ring).busy.contains(turn.now.instant, member) {
            self.offer(turn, member);
        } else {
            self.submit(turn, member, Intent::Order);
        }
    }

    /// The member at our own site, which is the first that could hand us the certificate.
    fn neighbour(&self, turn: &Turn) -> Option<ServerId> {
        let members = &turn.knowledge.committee(self.ring).members;
        let server = members.iter().find(|member| member.site == turn.knowledge.site())?.server;
        turn.knowledge.is_usable(turn.now.instant, server).then_some(server)
    }

    fn gather_votes(&self, turn: &mut Turn) {
        for server in Arc::clone(turn.knowledge.committee(self.ring)).servers() {
            self.watch(turn, server, true);
        }
    }

    fn submit(&mut self, turn: &mut Turn, server: ServerId, intent: Intent) {
        let (asker, update) = (self.asker(turn), self.prepared.update());
        self.sent_in = Some(asker.epoch);
        turn.send(server, Message::Ring(ToRing::Submit { asker, update, intent }));
    }

    fn offer(&mut self, turn: &mut Turn, server: ServerId) {
        let (asker, request) = (self.asker(turn), self.prepared.request_key());
        self.sent_in = Some(asker.epoch);
        self.offered.insert(server);
        turn.send(
            server,
            Message::Ring(ToRing::Offer { asker, request, author: self.prepared.request().author }),
        );
    }

    fn watch(&self, turn: &mut Turn, server: ServerId, early: bool) {
        let (asker, request) = (self.asker(turn), self.prepared.request_key());
        turn.send(server, Message::Ring(ToRing::Await { asker, request, early }));
    }

    fn asker(&self, turn: &Turn) -> Asker {
        Asker { tag: turn.tag, ring: self.ring, epoch: turn.knowledge.committee(self.ring).epoch }
    }

    fn judge(
        &mut self,
        turn: &mut Turn,
        from: ServerId,
        reply: Reply,
    ) -> Result<Option<Certified<Outcome>>, Trouble> {
        match reply {
            Reply::Answer { answer, .. } => {
                let certificate = turn.certificate(self.ring, self.known, &answer)?;
                Ok(Some(self.outcome(certificate, answer.proof, from)?))
            }
            Reply::Vote { view, head, seal, proof } => {
                self.count(turn, from, Vote { view, head, seal, proof })
            }
            Reply::Declined(declined) => Err(turn.declined(self.ring, declined)),
            _ => Err(Invalid::Malformed("it is no reply to an update").into()),
        }
    }

    fn count(
        &mut self,
        turn: &mut Turn,
        from: ServerId,
        vote: Vote,
    ) -> Result<Option<Certified<Outcome>>, Trouble> {
        let committee = turn.knowledge.committee(self.ring);
        // A vote of another epoch is no lie. The answer that follows it brings the handover.
        if vote.head.epoch != committee.epoch {
            return Ok(None);
        }
        let Some(certificate) = self.tally.add(turn.knowledge.verifier(), committee, from, vote)? else {
            return Ok(None);
        };
        // It fails only if it mixes in votes from before a handover, which is not this voter's fault.
        let Ok(verified) = turn.knowledge.certificate(self.ring, self.known, &certificate) else {
            return Ok(None);
        };
        for (server, proof) in self.tally.proofs(&certificate) {
            match self.outcome(verified.clone(), proof.clone(), server) {
                Ok(outcome) => return Ok(Some(outcome)),
                Err(why) => self.troubles.note(turn, server, why.into()),
            }
        }
        Ok(None)
    }

    fn outcome(
        &self,
        certificate: Verified<Certificate>,
        proof: Proof,
        server: ServerId,
    ) -> Result<Certified<Outcome>, Invalid> {
        match *certificate.lookup(&Query::Outcome(self.prepared.request_key()), &proof)? {
            Found::Outcome(Some(value)) => {
                Ok(Certified { value, certificate, proof, age: Duration::ZERO, server })
            }
            _ => Err(Invalid::Malformed("its head does not hold the request")),
        }
    }

    fn finish(&self, turn: &mut Turn, outcome: Certified<Outcome>) -> Step {
        let now = turn.now.instant;
        turn.knowledge.save_slack.observe(now.since(self.began + self.network));
        let ring = turn.knowledge.ring(self.ring);
        if !ring.leader_is_known_to_be_busy(now) {
            ring.gate.answered();
        }
        // A floor in the new epoch would hide a loss from this user's reads.
        let kept = turn.knowledge.check_kept(self.ring, self.session.floor(self.ring));
        if kept.and_then(|()| turn.knowledge.check_inherited(self.ring, &self.session)).is_ok() {
            self.session.saw(&outcome.certificate.head);
        }
        Some(Ok(Done::Updated(outcome)))
    }

    fn work_around(&mut self, turn: &mut Turn, from: ServerId, trouble: Trouble) -> Step {
        if trouble == Trouble::Declined(Declined::Lacking) {
            if self.offered.remove(&from) {
                self.submit(turn, from, Intent::Order);
            }
            return None;
        }
        if trouble == Trouble::Declined(Declined::LeaderIsBusy) {
            turn.knowledge.ring(self.ring).say_leader_is_busy.ban(turn.now.instant, from, CONFIRMED_FOR);
            return None;
        }
        let is_busy = trouble == Trouble::Declined(Declined::Busy);
        let is_news = self.troubles.of(from).is_none_or(|known| *known == Trouble::Declined(Declined::Busy));
        self.troubles.note(turn, from, trouble);
        let committee = turn.knowledge.committee(self.ring);
        let said = committee.servers().filter_map(|member| self.troubles.of(member));
        if said.filter(|trouble| rejects(trouble, committee.epoch)).count() >= committee.quorum() {
            return Some(Err(self.give_up(turn)));
        }
        if self.sent_in < Some(committee.epoch) {
            self.begin(turn);
        } else if !self.told.contains(&from) {
            // Any server can send us words, and any number of those outside the ring may lie.
        } else if is_busy {
            let (now, ring) = (turn.now.instant, turn.knowledge.ring(self.ring));
            ring.busy.ban(now, from, BUSY_FOR);
            if from == ring.leader() {
                ring.say_leader_is_busy.ban(now, from, CONFIRMED_FOR);
            }
        } else if is_news {
            self.tell_another(turn);
        }
        None
    }
}

/// Once 2f+1 members say this, waiting is futile. It is still no outcome.
fn rejects(trouble: &Trouble, epoch: Epoch) -> bool {
    matches!(trouble, Trouble::Declined(Declined::Invalid(judged_in, _)) if *judged_in >= epoch)
}

impl Errand for Update {
    fn advance(&mut self, turn: &mut Turn) -> Step {
        if self.sent_in.is_none() {
            self.begin(turn);
        } else {
            self.retry(turn);
        }
        None
    }

    fn hear(&mut self, turn: &mut Turn, from: ServerId, reply: Reply) -> Step {
        match self.judge(turn, from, reply) {
            Ok(outcome) => self.finish(turn, outcome?),
            Err(trouble) => self.work_around(turn, from, trouble),
        }
    }

    fn lost(&mut self, turn: &mut Turn, server: ServerId) -> Step {
        if self.retries == 0 && turn.knowledge.ring(self.ring).leader() == server {
            self.tell_another(turn);
        }
        None
    }

    /// A witness may have forwarded the update already, so the new leader is only offered it.
    fn on_new_leader(&mut self, turn: &mut Turn) {
        let leader = turn.knowledge.ring(self.ring).leader();
        self.told.insert(leader);
        self.offer(turn, leader);
    }

    fn wake(&self) -> Instant {
        self.next_try
    }

    fn give_up(&mut self, turn: &mut Turn) -> Error {
        let committee = turn.knowledge.committee(self.ring);
        let awaited = committee.servers().filter(|server| !self.tally.has_voted(*server));
        let mut account = self.troubles.account(turn.knowledge, awaited);
        account.signatures = Some((self.tally.best(), committee.quorum())).filter(|(found, _)| *found > 0);
        Error::Unknown { request: self.prepared.ticket(), account }
    }
}
