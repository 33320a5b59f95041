//! An update: hand it to the leader, and to others once it is late. Only a certificate ends it.
//!
//! The others are every member while the ration lasts (see [`super::suspicion`]), and beyond it one *witness*.
//! That is the next in line to lead, who is near the leader and has the update ready should it take over.
//! An update that is still unanswered a while later goes to every member regardless.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Certificate, Epoch, Found, Invalid, Outcome, Proof, Query, RingId, ServerId, Verified};
use keel_wire::Message;
use keel_wire::reply::{Declined, Reply};
use keel_wire::ring::{Asker, ToRing};

use super::errand::{Errand, Step, Troubles, Turn};
use super::probation::Scrutiny;
use super::tally::{Tally, Vote};
use super::{Done, Prepared, Session};
use crate::{Certified, Error, Trouble};

const FIRST_RESEND: Duration = Duration::from_secs(1);
const LONGEST_RESEND: Duration = Duration::from_secs(3);
const FIRST_BUSY_PAUSE: Duration = Duration::from_millis(50);

/// When the leader has more than it can take, every update is late, and copies would crowd it more.
const CROWDED_PATIENCE: Duration = Duration::from_secs(2);

/// What going by way of a witness may add, on top of what the members allow the leader.
const DETOUR: Duration = Duration::from_millis(150);

pub(crate) struct Update {
    session: Session,
    prepared: Prepared,
    ring: RingId,
    /// The newest epoch known when the update began, and the one that it was last sent in.
    known: Epoch,
    sent_in: Option<Epoch>,
    /// Who led when it began.
    leader: ServerId,
    began: Instant,
    /// When it first went to anyone else, and to everyone.
    witnessed: Option<Instant>,
    shown: Option<Instant>,
    witness: Option<ServerId>,
    /// It tests whether the ring's probation may end.
    is_test: bool,
    /// What the network alone would make it take.
    network: Duration,
    /// Until it has been.
    late: Option<Instant>,
    resend: Instant,
    resends: u32,
    /// The members that have said "busy" since it last went to all, and when to try the leader again.
    busy: BTreeSet<ServerId>,
    retry: Option<Instant>,
    retries: u32,
    tally: Tally,
    troubles: Troubles,
}

impl Update {
    pub fn new(turn: &mut Turn, session: Session, prepared: Prepared, ring: RingId) -> Self {
        let (now, faults) = (turn.now.instant, turn.knowledge.committee(ring).faults());
        let network = turn.knowledge.ring(ring).save_time;
        Self {
            session,
            prepared,
            ring,
            known: turn.knowledge.committee(ring).epoch,
            sent_in: None,
            leader: turn.knowledge.ring(ring).leader(),
            began: now,
            witnessed: None,
            shown: None,
            witness: None,
            is_test: false,
            network,
            late: Some(now + network + turn.knowledge.suspicion.allowed(now, faults)),
            resend: now,
            resends: 0,
            busy: BTreeSet::new(),
            retry: None,
            retries: 0,
            tally: Tally::default(),
            troubles: Troubles::default(),
        }
    }

    fn begin(&mut self, turn: &mut Turn) {
        let (now, leader, faults) =
            (turn.now.instant, self.leader, turn.knowledge.committee(self.ring).faults());
        let ring = turn.knowledge.ring(self.ring);
        let is_successor = ring.committee().members[0].server != leader;
        let (scrutiny, crowded, backed_up) =
            (ring.probation.next_save(now), ring.gate.is_crowded(now), ring.gate.is_backed_up(now));
        let (usable, suspicion) = (turn.knowledge.is_usable(now, leader), &mut turn.knowledge.suspicion);
        let follows_a_quiet_spell = suspicion.tries(now, leader);
        self.is_test = usable && scrutiny == Scrutiny::Test;
        let suspect = !backed_up && suspicion.suspects(now, leader, faults);
        let needs_witness = !self.is_test && (!usable || suspect || scrutiny == Scrutiny::Witnessed);
        let unproven = suspicion.looks_slow(now, leader) || is_successor && !suspicion.knows(leader);
        let doubted = needs_witness || !self.is_test && (crowded || unproven);
        if scrutiny == Scrutiny::ShownToAll && !backed_up
            || follows_a_quiet_spell && !self.is_test
            || doubted && suspicion.take_ration(now, leader)
        {
            return self.submit_to_all(turn);
        }
        self.submit(turn, leader);
        match self.neighbour(turn) {
            Some(neighbour) if neighbour == leader => {}
            Some(neighbour) => self.watch(turn, neighbour, false),
            None => self.gather_votes(turn),
        }
        if needs_witness {
            self.submit_to_witness(turn);
        }
        let grace = CROWDED_PATIENCE * u32::from(backed_up) + DETOUR * u32::from(needs_witness);
        self.late = self.late.map(|late| late + grace);
        self.resend = self.late.unwrap_or(now);
    }

    /// The leader has let this update down.
    fn show(&mut self, turn: &mut Turn) {
        if self.late.take().is_none() || turn.knowledge.suspicion.take_ration(turn.now.instant, self.leader) {
            return self.submit_to_all(turn);
        }
        self.submit_to_witness(turn);
        self.resend = turn.back_off(FIRST_RESEND, 0, LONGEST_RESEND);
    }

    /// If the ring has a new leader by now, that is the best witness. One that did not help may be an accomplice.
    fn submit_to_witness(&mut self, turn: &mut Turn) {
        let (now, leader) = (turn.now.instant, turn.knowledge.ring(self.ring).leader());
        let committee = turn.knowledge.committee(self.ring);
        let mut in_line =
            committee.servers().skip_while(|server| *server != leader).chain(committee.servers());
        let is_untold = |server| server != self.leader && Some(server) != self.witness;
        let witness = in_line.find(|server| is_untold(*server) && turn.knowledge.is_usable(now, *server));
        drop(in_line);
        self.witness = witness;
        self.submit(turn, witness.unwrap_or(leader));
        self.witnessed.get_or_insert(now);
    }

    fn submit_to_all(&mut self, turn: &mut Turn) {
        for server in Arc::clone(turn.knowledge.committee(self.ring)).servers() {
            self.submit(turn, server);
        }
        if self.neighbour(turn).is_none() {
            self.gather_votes(turn);
        }
        self.busy.clear();
        self.witnessed.get_or_insert(turn.now.instant);
        self.shown.get_or_insert(turn.now.instant);
        let late = self.late.take().unwrap_or_default();
        self.resend = turn.back_off(FIRST_RESEND, self.resends, LONGEST_RESEND).max(late);
        self.resends += 1;
    }

    fn rests_on(&self, server: ServerId) -> bool {
        self.witnessed.is_none() && self.leader == server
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

    fn submit(&mut self, turn: &mut Turn, server: ServerId) {
        let asker = self.asker(turn);
        self.sent_in = Some(asker.epoch);
        turn.send(server, Message::Ring(ToRing::Submit { asker, update: self.prepared.update() }));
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
        let excess = |since: Instant| turn.now.instant.since(since + self.network);
        let (excess, since_shown) = (excess(self.began), excess(self.last_told()));
        let faults = turn.knowledge.committee(self.ring).faults();
        turn.knowledge.suspicion.answered(turn.now.instant, self.leader, faults, excess, since_shown);
        self.review_probation(turn, faults, excess);
        turn.knowledge.ring(self.ring).gate.answered(turn.now.instant);
        // A floor in the new epoch would hide a loss from this user's reads.
        let kept = turn.knowledge.check_kept(self.ring, self.session.floor(self.ring));
        if kept.and_then(|()| turn.knowledge.check_inherited(self.ring, &self.session)).is_ok() {
            self.session.saw(&outcome.certificate.head);
        }
        Some(Ok(Done::Updated(outcome)))
    }

    /// When it last went to members who had not had it.
    fn last_told(&self) -> Instant {
        self.shown.or(self.witnessed).unwrap_or(self.began)
    }

    fn review_probation(&self, turn: &mut Turn, faults: usize, excess: Duration) {
        let (now, suspicion) = (turn.now.instant, &turn.knowledge.suspicion);
        // It went to the others late, and the whole of its way still lay ahead.
        let began_anew = self.last_told() > self.began && now.since(self.last_told()) >= self.network;
        let sat_on = began_anew && suspicion.is_inexcusable(now, excess, faults);
        let (shared, ring) = (suspicion.excuse(now, faults), turn.knowledge.ring(self.ring));
        if sat_on && !ring.gate.is_backed_up(now) {
            ring.probation.sat_on(now, excess, self.witnessed == Some(self.began));
        } else if self.is_test && !sat_on {
            ring.probation.passed_the_test(now);
        } else {
            ring.probation.observe(now, excess, shared);
        }
    }

    fn work_around(&mut self, turn: &mut Turn, from: ServerId, trouble: Trouble) -> Step {
        let busy = trouble == Trouble::Declined(Declined::Busy);
        self.troubles.note(turn, from, trouble);
        let committee = turn.knowledge.committee(self.ring);
        // Any server can send us words, and any number of those outside the ring may lie.
        let busy = busy && committee.member(from).is_ok();
        let said = committee.servers().filter_map(|member| self.troubles.of(member));
        if said.filter(|trouble| rejects(trouble, committee.epoch)).count() >= committee.quorum() {
            return Some(Err(self.give_up(turn)));
        }
        if self.sent_in < Some(committee.epoch) {
            self.submit_to_all(turn);
        } else if busy {
            self.heed_busy(turn, from);
        } else if self.rests_on(from) {
            self.submit_to_all(turn);
        }
        None
    }

    /// Only the leader needs the update again. The others' answers are a sign of the load.
    fn heed_busy(&mut self, turn: &mut Turn, from: ServerId) {
        let (now, ring) = (turn.now.instant, turn.knowledge.ring(self.ring));
        if self.busy.insert(from) && self.busy.len() > ring.committee().faults() {
            ring.gate.turned_away(now);
        }
        if from == ring.leader() {
            ring.gate.turned_away_by_leader(now);
            self.retry =
                self.retry.or_else(|| Some(turn.back_off(FIRST_BUSY_PAUSE, self.retries, LONGEST_RESEND)));
        }
    }
}

/// Once 2f+1 members say this, waiting is futile. It is still no outcome.
fn rejects(trouble: &Trouble, epoch: Epoch) -> bool {
    matches!(trouble, Trouble::Declined(Declined::Invalid(judged_in, _)) if *judged_in >= epoch)
}

impl Errand for Update {
    fn advance(&mut self, turn: &mut Turn) -> Step {
        self.retries += u32::from(self.retry.take().is_some());
        if self.sent_in.is_none() {
            self.begin(turn);
        } else if turn.now.instant >= self.resend {
            let excess = turn.now.instant.since(self.began + self.network);
            turn.knowledge.suspicion.overdue(turn.now.instant, self.leader, excess);
            self.show(turn);
        } else {
            let leader = turn.knowledge.ring(self.ring).leader();
            self.submit(turn, leader);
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
        if self.rests_on(server) {
            self.show(turn);
        }
        None
    }

    fn wake(&self) -> Instant {
        self.retry.map_or(self.resend, |retry| retry.min(self.resend))
    }

    fn give_up(&mut self, turn: &mut Turn) -> Error {
        let committee = turn.knowledge.committee(self.ring);
        let awaited = committee.servers().filter(|server| !self.tally.has_voted(*server));
        let mut account = self.troubles.account(turn.knowledge, awaited);
        account.signatures = Some((self.tally.best(), committee.quorum())).filter(|(found, _)| *found > 0);
        Error::Unknown { request: self.prepared.ticket(), account }
    }
}
