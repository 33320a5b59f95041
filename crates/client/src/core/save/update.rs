//! An update: send it to the leader and to one witness, and retry at doubling intervals. Only a certificate gives
//! it an outcome.
//!
//! The witness is a nearby member, which forwards the update only if the leader does not propose it in time. Each
//! retry sends the update to one more member, and offers only its id to the members that were told before. So a
//! member is sent the content once, and again only if it asks.
//!
//! While f+1 members say that they are overloaded, an update goes to the leader alone at first, and its retries are far
//! apart (rule L10). Otherwise a backlog would make the work that keeps it from clearing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::state::Past;
use keel_proof::{Certificate, Epoch, Found, Invalid, Outcome, Proof, Query, RingId, ServerId, Verified};
use keel_wire::Message;
use keel_wire::consensus::{Intent, ReplyTo, ToConsensus};
use keel_wire::reply::{Declined, Reply};

use super::tally::{Tally, Vote};
use crate::core::operation::Done;
use crate::core::read::query::proof_of;
use crate::core::session::{Session, SignedUpdate};
use crate::core::task::{Ctx, ServerErrors, Step, Task};
use crate::{Certified, Error, ServerError};

/// The pause after the first retry, and the longest pause. Jitter shortens each pause by up to half.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);

/// For this long after a member has replied "busy", it is offered each update's id before it is sent the content.
const BUSY_FOR: Duration = Duration::from_secs(5);

/// How long a member's report that the leader is busy stays valid.
const CONFIRMED_FOR: Duration = Duration::from_secs(1);

/// How long a member's report that it is overloaded stays valid, unless an update is answered in good time. It is long,
/// since the worse an overload is, the less the client hears.
const OVERLOADED_FOR: Duration = Duration::from_secs(30);

/// An update that takes less than this beyond the network's time, with no word of an overload, shows that it has ended.
const PROMPT: Duration = Duration::from_millis(400);

/// The pause before the first retry in an overload, and the longest pause.
const FIRST_PAUSE_IN_AN_OVERLOAD: Duration = Duration::from_secs(4);
const LONGEST_PAUSE_IN_AN_OVERLOAD: Duration = Duration::from_secs(8);

/// An overloaded member that has kept the update is not offered it again for this long.
const KEPT_FOR: Duration = Duration::from_secs(8);

/// An update that is still turned away after this long fails, without waiting for its timeout.
const BUSY_AFTER: Duration = Duration::from_secs(5);

/// An outcome, and what its proof shows of the headers before it.
type Proven = (Certified<Outcome>, Past);

pub(crate) struct Update {
    session: Session,
    signed_update: SignedUpdate,
    ring: RingId,
    /// The newest epoch known when the update began, and the epoch in which the update was last sent.
    known: Epoch,
    sent_in: Option<Epoch>,
    began: Instant,
    /// How long the update should take on the configured network.
    network: Duration,
    /// The members that were sent or offered the update.
    told: BTreeSet<ServerId>,
    /// The members that were offered the id. Each may ask for the content once for each offer.
    offered: BTreeSet<ServerId>,
    /// The members that have been asked to send the outcome with the update or its offer, which a witness is not.
    answering: BTreeSet<ServerId>,
    /// When each overloaded member last said that it has kept the update.
    kept: BTreeMap<ServerId, Instant>,
    /// When an overload's first retry went round a leader that had not replied.
    bypassed_leader: Option<Instant>,
    /// Whether a retry in an overload has found that the leader was silent, or had not kept the update.
    has_narrowed_window: bool,
    /// When the last retry throttled the window, if it did.
    throttled: Option<Instant>,
    /// Whether the client has had many updates open beside this one. The last of a copy's updates end with few.
    is_one_of_many: bool,
    /// Whether the caller answers a rejection by gathering new receipts, and submitting the request again.
    can_renew: bool,
    last_try: Instant,
    next_try: Instant,
    /// Whether the next try is an overload's long pause away, and the leader has not been offered the update meanwhile.
    is_pausing_long: bool,
    retries: u32,
    tally: Tally,
    server_errors: ServerErrors,
}

impl Update {
    pub fn new(ctx: &mut Ctx, session: Session, signed_update: SignedUpdate, ring: RingId) -> Self {
        let (now, network) = (ctx.now.instant, ctx.cluster_view.ring(ring).save_time);
        Self {
            session,
            signed_update,
            ring,
            known: ctx.cluster_view.committee(ring).epoch,
            sent_in: None,
            began: now,
            network,
            told: BTreeSet::new(),
            offered: BTreeSet::new(),
            answering: BTreeSet::new(),
            kept: BTreeMap::new(),
            bypassed_leader: None,
            has_narrowed_window: false,
            throttled: None,
            is_one_of_many: !ctx.cluster_view.ring(ring).update_window.has_few_open(),
            can_renew: false,
            last_try: now,
            next_try: now + network + ctx.cluster_view.save_slack.allowed(),
            is_pausing_long: false,
            retries: 0,
            tally: Tally::default(),
            server_errors: ServerErrors::default(),
        }
    }

    /// With `can_renew`, the task ends as soon as f+1 members reject the update. A split or a handover voids its
    /// receipts, and the members that we know of may then include too few that answer to make 2f+1.
    pub fn renewable(self, can_renew: bool) -> Self {
        Self { can_renew, ..self }
    }

    /// Sends the update to the leader and the witnesses, and asks for its outcome. A new epoch starts it again.
    fn begin(&mut self, ctx: &mut Ctx) {
        let leader = ctx.cluster_view.ring(self.ring).leader();
        self.told.clear();
        self.kept.clear();
        self.tell(ctx, leader);
        let can_reach_leader = ctx.cluster_view.is_usable(ctx.now.instant, leader);
        let leaders_seat = ctx.cluster_view.committee(self.ring).member(leader);
        let intent = if !can_reach_leader {
            Intent::Order
        } else if self.local_member(ctx).is_some()
            && leaders_seat.is_ok_and(|seat| ctx.cluster_view.must_dial_afar(seat))
        {
            Intent::Forward
        } else {
            Intent::Witness(ctx.cluster_view.site())
        };
        if can_reach_leader && ctx.cluster_view.is_overloaded(ctx.now.instant, self.ring) {
            self.next_try = ctx.back_off(FIRST_PAUSE_IN_AN_OVERLOAD, 0, LONGEST_PAUSE_IN_AN_OVERLOAD);
            self.is_pausing_long = true;
        } else {
            for witness in self.witnesses(ctx) {
                self.told.insert(witness);
                self.submit(ctx, witness, intent);
            }
        }
        match self.local_member(ctx) {
            Some(local_member) if local_member == leader => {}
            Some(local_member) => self.ask_for_outcome(ctx, local_member, false),
            None => self.gather_votes(ctx),
        }
    }

    fn witnesses(&self, ctx: &mut Ctx) -> Vec<ServerId> {
        let nearest = self.untold(ctx);
        let ring = ctx.cluster_view.ring(self.ring);
        let places = ring.witnesses.places(ctx.now.instant, ring.committee().faults());
        nearest.into_iter().take(places.end).skip(places.start).collect()
    }

    /// The members that have not been told of the update. Usable members come first, and then the nearest.
    fn untold(&self, ctx: &Ctx) -> Vec<ServerId> {
        let cluster_view = &*ctx.cluster_view;
        let members = cluster_view.committee(self.ring).members.iter();
        let mut untold = Vec::from_iter(members.filter(|member| !self.told.contains(&member.server)));
        untold.sort_by_cached_key(|member| {
            let delay = cluster_view.directory().delay(cluster_view.site(), member.site);
            (!cluster_view.is_usable(ctx.now.instant, member.server), delay)
        });
        untold.into_iter().map(|member| member.server).collect()
    }

    /// Rule L1: the update is late, so offers it again by its id, and perhaps adds a witness.
    fn retry(&mut self, ctx: &mut Ctx) {
        let (now, ring) = (ctx.now.instant, ctx.cluster_view.ring(self.ring));
        ring.witnesses.on_late(now, self.began);
        let (leader, leader_is_busy) = (ring.leader(), ring.leader_is_known_to_be_busy(now));
        if leader_is_busy && self.retries > 0 {
            ring.update_window.narrow(now, self.began);
        }
        // If the delay is on our link or the leader's, more copies only add to it. So no member is added at the
        // first retry if there are f witnesses, nor while the leader is busy and there are f+1.
        let (witnesses, faults) = (self.told.len() - 1, ring.committee().faults());
        let has_enough_witnesses =
            self.retries == 0 && witnesses >= faults || leader_is_busy && witnesses > faults;
        for member in self.told.clone() {
            self.offer_again(ctx, member);
        }
        if !self.told.contains(&leader) {
            self.tell(ctx, leader);
        } else if !has_enough_witnesses {
            self.tell_another(ctx);
        }
        self.next_try = ctx.back_off(FIRST_PAUSE, self.retries, LONGEST_PAUSE);
        self.retries += 1;
    }

    /// Rule L10: the retry in an overload. The leader may be lying all the same, so the first retry brings in f witnesses,
    /// and the second one more. From then on, they take turns to be offered the update again.
    fn retry_in_an_overload(&mut self, ctx: &mut Ctx) {
        let (now, ring) = (ctx.now.instant, ctx.cluster_view.ring(self.ring));
        let (leader, faults) = (ring.leader(), ring.committee().faults());
        // A leader that has kept the update has room for it, however slow the ring is.
        if self.server_errors.of(leader).is_none() {
            self.throttled = ring.update_window.throttle(now, self.began).then_some(now);
            self.bypassed_leader.get_or_insert(now);
            self.has_narrowed_window = true;
        } else if !self.kept.contains_key(&leader) {
            ring.update_window.narrow(now, self.began);
            self.has_narrowed_window = true;
        }
        if !self.told.contains(&leader) {
            self.tell(ctx, leader);
        } else if self.retries > 0 || self.was_turned_away_by(leader) {
            self.offer_again(ctx, leader);
        }
        let witnesses = Vec::from_iter(self.told.iter().copied().filter(|member| *member != leader));
        if self.retries > 0 && !witnesses.is_empty() {
            self.offer_again(ctx, witnesses[self.retries as usize % witnesses.len()]);
        }
        let wanted = (1 + faults + usize::from(self.retries > 0)).saturating_sub(self.told.len());
        for witness in self.untold(ctx).into_iter().take(wanted) {
            self.told.insert(witness);
            if self.was_turned_away_by(leader) {
                self.offer(ctx, witness);
            } else {
                self.submit(ctx, witness, Intent::Witness(ctx.cluster_view.site()));
            }
        }
        // If the silent leader is our own member, nobody else has been asked for the outcome, and the next retry is far off.
        if self.retries == 0
            && self.server_errors.of(leader).is_none()
            && self.local_member(ctx) == Some(leader)
            && self.answering.iter().all(|member| *member == leader)
            && let Some(&witness) = self.told.iter().find(|member| **member != leader)
        {
            self.ask_for_outcome(ctx, witness, false);
        }
        self.retries += 1;
        self.next_try = ctx.back_off(FIRST_PAUSE_IN_AN_OVERLOAD, self.retries, LONGEST_PAUSE_IN_AN_OVERLOAD);
        self.is_pausing_long = true;
    }

    /// Offers the update to a member that was told before, unless that has lately said that the update is in its queue.
    fn offer_again(&mut self, ctx: &mut Ctx, member: ServerId) {
        let is_queued = self.kept.get(&member).is_some_and(|at| ctx.now.instant.since(*at) < KEPT_FOR);
        if !is_queued || self.retries > 1 && !self.answering.contains(&member) {
            self.offer(ctx, member);
        }
    }

    fn was_turned_away_by(&self, member: ServerId) -> bool {
        self.server_errors.of(member) == Some(&ServerError::Declined(Declined::TurnedAway))
    }

    /// Handles an overloaded member's word. Once the leader and f others have turned a retry away, the user is told so.
    /// A client with many updates open goes on, since its window then holds its load back. So does an upload, which would
    /// cost more to repeat than to finish.
    fn on_overloaded(&mut self, ctx: &mut Ctx, from: ServerId, declined: Declined) -> Step {
        if !self.told.contains(&from) {
            return None;
        }
        let now = ctx.now.instant;
        ctx.cluster_view.servers.overloaded.ban(now, from, OVERLOADED_FOR);
        if declined == Declined::Overloaded {
            self.kept.insert(from, now);
            self.take_back_throttling(ctx, from);
        } else {
            self.kept.remove(&from);
            ctx.cluster_view.ring(self.ring).busy.ban(now, from, BUSY_FOR);
        }
        self.server_errors.note(ctx, from, ServerError::Declined(declined));
        let ring = ctx.cluster_view.ring(self.ring);
        let refusals = self.told.iter().filter(|member| self.was_turned_away_by(**member)).count();
        let is_refused = self.was_turned_away_by(ring.leader()) && refusals > ring.committee().faults();
        self.is_one_of_many |= !ring.update_window.has_few_open();
        let is_cheap_to_repeat = !self.is_one_of_many && !self.signed_update.has_receipts();
        (is_refused && is_cheap_to_repeat && now.since(self.began) >= BUSY_AFTER)
            .then(|| Err(self.give_up(ctx)))
    }

    /// Handles a member's word that it has kept the update. The first retry sends a silent leader nothing, so until the
    /// second this answers the first copy. The leader then had room, and only the way there and back was slow.
    fn take_back_throttling(&mut self, ctx: &mut Ctx, from: ServerId) {
        let ring = ctx.cluster_view.ring(self.ring);
        if from == ring.leader() && self.retries == 1 && self.server_errors.of(from).is_none() {
            self.has_narrowed_window = false;
            if let Some(throttled) = self.throttled.take() {
                ring.update_window.restore(throttled);
                ctx.cluster_view.windows_to_check.push(self.ring);
            }
        }
    }

    fn tell_another(&mut self, ctx: &mut Ctx) {
        if let Some(&member) = self.untold(ctx).first() {
            self.tell(ctx, member);
        }
    }

    /// Asks a member to get the update ordered. A busy member is sent only the id.
    fn tell(&mut self, ctx: &mut Ctx, member: ServerId) {
        self.told.insert(member);
        if ctx.cluster_view.ring(self.ring).busy.contains(ctx.now.instant, member) {
            self.offer(ctx, member);
        } else {
            self.submit(ctx, member, Intent::Order);
        }
    }

    /// The member at our own site, if it is usable. No other member can deliver the certificate sooner.
    fn local_member(&self, ctx: &Ctx) -> Option<ServerId> {
        let members = &ctx.cluster_view.committee(self.ring).members;
        let server = members.iter().find(|member| member.site == ctx.cluster_view.site())?.server;
        ctx.cluster_view.is_usable(ctx.now.instant, server).then_some(server)
    }

    /// Asks every member for its commit vote, so that the client can assemble the certificate itself.
    fn gather_votes(&self, ctx: &mut Ctx) {
        for server in Arc::clone(ctx.cluster_view.committee(self.ring)).servers() {
            self.ask_for_outcome(ctx, server, true);
        }
    }

    fn submit(&mut self, ctx: &mut Ctx, server: ServerId, intent: Intent) {
        let (update, reply_to) = (self.signed_update.update(), self.reply_to(ctx));
        self.sent_in = Some(reply_to.epoch);
        if intent == Intent::Order {
            self.answering.insert(server);
        }
        ctx.send(server, Message::Consensus(ToConsensus::Submit { reply_to, update, intent }));
    }

    fn offer(&mut self, ctx: &mut Ctx, server: ServerId) {
        let (reply_to, request) = (self.reply_to(ctx), self.signed_update.request_key());
        self.sent_in = Some(reply_to.epoch);
        self.offered.insert(server);
        self.answering.insert(server);
        ctx.send(
            server,
            Message::Consensus(ToConsensus::Offer {
                reply_to,
                request,
                author: self.signed_update.request().author,
            }),
        );
    }

    /// Asks a member to send the outcome. With `early`, the member sends its own commit vote first.
    fn ask_for_outcome(&self, ctx: &mut Ctx, server: ServerId, early: bool) {
        let (reply_to, request) = (self.reply_to(ctx), self.signed_update.request_key());
        ctx.send(server, Message::Consensus(ToConsensus::Await { reply_to, request, early }));
    }

    fn reply_to(&self, ctx: &Ctx) -> ReplyTo {
        let committee = ctx.cluster_view.committee(self.ring);
        let mark = self.session.mark_in(&committee.range, ctx.tag.0);
        ReplyTo { tag: ctx.tag, ring: self.ring, epoch: committee.epoch, mark }
    }

    /// Verifies a reply. Returns the outcome if that is now certified, and `None` if more votes are needed.
    fn judge(&mut self, ctx: &mut Ctx, from: ServerId, reply: Reply) -> Result<Option<Proven>, ServerError> {
        match reply {
            Reply::Answer { answer, .. } => {
                let certificate = ctx.certificate(self.ring, self.known, &answer)?;
                Ok(Some(self.outcome(certificate, answer.proof, from)?))
            }
            Reply::Vote { view, header, batch_signature, proof } => {
                self.count(ctx, from, Vote { view, header, batch_signature, proof })
            }
            Reply::Declined(declined) => Err(ctx.declined(self.ring, declined)),
            _ => Err(Invalid::Malformed("it is no reply to an update").into()),
        }
    }

    /// Counts a commit vote. Returns the outcome once there is a certificate and a valid proof under it.
    fn count(&mut self, ctx: &mut Ctx, from: ServerId, vote: Vote) -> Result<Option<Proven>, ServerError> {
        let committee = ctx.cluster_view.committee(self.ring);
        // A vote from another epoch is not a lie. The member's full answer will follow, with the epoch changes.
        if vote.header.epoch != committee.epoch {
            return Ok(None);
        }
        let Some(certificate) = self.tally.add(ctx.cluster_view.verifier(), committee, from, vote)? else {
            return Ok(None);
        };
        // This fails only if the tally includes votes from before a handover, which is not this voter's fault.
        let Ok(verified) = ctx.cluster_view.certificate(self.ring, self.known, &certificate) else {
            return Ok(None);
        };
        for (server, proof) in self.tally.proofs(&certificate) {
            match self.outcome(verified.clone(), proof.clone(), server) {
                Ok(outcome) => return Ok(Some(outcome)),
                Err(why) => self.server_errors.note(ctx, server, why.into()),
            }
        }
        Ok(None)
    }

    /// Rule Q1: looks the request's outcome up under the certificate, using only the proof's nodes.
    fn outcome(
        &self,
        certificate: Verified<Certificate>,
        proof: Proof,
        server: ServerId,
    ) -> Result<Proven, Invalid> {
        let query = Query::Outcome(self.signed_update.request_key());
        let (found, visited, past) = certificate.lookup_holding(&query, &proof, &[])?;
        match *found {
            Found::Outcome(Some(value)) => {
                let proof = if past.has_nodes() { proof_of(&visited, &past) } else { proof };
                Ok((Certified { value, certificate, proof, age: Duration::ZERO, server }, past))
            }
            _ => Err(Invalid::Malformed("its header does not hold the request")),
        }
    }

    /// Whether the ring was prompt once the witnesses had the update, and fewer than f of them spoke of an overload. The
    /// wait was then the leader's own doing. Otherwise a leader that ignores the client could keep its window at one update.
    fn was_prompt_by_way_of_witnesses(&self, ctx: &mut Ctx) -> bool {
        let ring = ctx.cluster_view.ring(self.ring);
        let witnesses = self.told.iter().filter(|member| **member != ring.leader());
        let overloaded = witnesses.filter(|it| self.kept.contains_key(it) || self.was_turned_away_by(**it));
        self.bypassed_leader.is_some_and(|at| ctx.now.instant.since(at + self.network * 2) < PROMPT)
            && overloaded.count() < ring.committee().faults()
    }

    /// Ends the task: records how long the update took, and raises the user's floor (rule Q2).
    fn finish(&self, ctx: &mut Ctx, (outcome, past): Proven) -> Step {
        let now = ctx.now.instant;
        let excess = now.since(self.began + self.network);
        ctx.cluster_view.save_slack.observe(excess);
        let was_overloaded = ctx.cluster_view.is_overloaded(now, self.ring);
        if excess < PROMPT && self.kept.is_empty() || self.was_prompt_by_way_of_witnesses(ctx) {
            for member in Arc::clone(ctx.cluster_view.committee(self.ring)).servers() {
                ctx.cluster_view.servers.overloaded.lift(member);
            }
        }
        let is_overloaded = ctx.cluster_view.is_overloaded(now, self.ring);
        if was_overloaded && !is_overloaded {
            ctx.cluster_view.answered_tries.push((None, self.last_try));
        } else if ctx.cluster_view.ring(self.ring).update_window.is_throttled() {
            ctx.cluster_view.answered_tries.push((Some(self.ring), self.last_try));
        }
        let ring = ctx.cluster_view.ring(self.ring);
        if !is_overloaded {
            ring.update_window.end_throttling();
        }
        let was_held_up =
            if is_overloaded { self.has_narrowed_window } else { ring.leader_is_known_to_be_busy(now) };
        if !was_held_up {
            ring.update_window.answered();
        }
        ring.unpushed.note(now, &outcome.certificate.header);
        // A floor that is lost stays beside the new one, so the user's next read still reports it.
        self.session.saw(&outcome.certificate.header, &past);
        Some(Ok(Done::Updated(outcome)))
    }

    /// Responds to a reply that is not an outcome.
    fn work_around(&mut self, ctx: &mut Ctx, from: ServerId, server_error: ServerError) -> Step {
        if server_error == ServerError::Declined(Declined::Lacking) {
            if self.offered.remove(&from) {
                self.submit(ctx, from, Intent::Order);
            }
            return None;
        }
        if server_error == ServerError::Declined(Declined::LeaderIsBusy) {
            ctx.cluster_view.ring(self.ring).say_leader_is_busy.ban(ctx.now.instant, from, CONFIRMED_FOR);
            if self.server_errors.of(from).is_none() {
                self.server_errors.note(ctx, from, server_error);
            }
            return None;
        }
        if let ServerError::Declined(declined @ (Declined::Overloaded | Declined::TurnedAway)) = server_error
        {
            return self.on_overloaded(ctx, from, declined);
        }
        let is_busy = server_error == ServerError::Declined(Declined::Busy);
        let is_news = matches!(
            self.server_errors.of(from),
            None | Some(ServerError::Declined(
                Declined::Busy | Declined::LeaderIsBusy | Declined::Overloaded | Declined::TurnedAway
            ))
        );
        self.server_errors.note(ctx, from, server_error);
        let committee = ctx.cluster_view.committee(self.ring);
        let said = committee.servers().filter_map(|member| self.server_errors.of(member));
        let enough = if self.can_renew { committee.faults() + 1 } else { committee.quorum() };
        if said.filter(|server_error| rejects(server_error, committee.epoch)).count() >= enough {
            return Some(Err(self.give_up(ctx)));
        }
        if self.sent_in < Some(committee.epoch) {
            self.begin(ctx);
        } else if !self.told.contains(&from) {
            // Ignore a server that we did not ask. Any number of servers outside the ring may be lying.
        } else if is_busy {
            let (now, ring) = (ctx.now.instant, ctx.cluster_view.ring(self.ring));
            ring.busy.ban(now, from, BUSY_FOR);
            if from == ring.leader() {
                ring.say_leader_is_busy.ban(now, from, CONFIRMED_FOR);
            }
        } else if is_news {
            self.tell_another(ctx);
        }
        None
    }
}

/// Whether a member says that the request is invalid in this epoch. Once 2f+1 members say so, waiting is futile.
/// The result is still "unknown", since their replies are not a certificate.
fn rejects(server_error: &ServerError, epoch: Epoch) -> bool {
    matches!(server_error, ServerError::Declined(Declined::Invalid(judged_in, _)) if *judged_in >= epoch)
}

impl Task for Update {
    fn advance(&mut self, ctx: &mut Ctx) -> Step {
        (self.last_try, self.is_pausing_long) = (ctx.now.instant, false);
        if self.sent_in.is_none() {
            self.begin(ctx);
        } else if ctx.cluster_view.is_overloaded(ctx.now.instant, self.ring) {
            self.retry_in_an_overload(ctx);
        } else {
            self.retry(ctx);
        }
        None
    }

    fn hear(&mut self, ctx: &mut Ctx, from: ServerId, reply: Reply) -> Step {
        match self.judge(ctx, from, reply) {
            Ok(outcome) => self.finish(ctx, outcome?),
            Err(server_error) => self.work_around(ctx, from, server_error),
        }
    }

    fn lost(&mut self, ctx: &mut Ctx, server: ServerId) -> Step {
        self.kept.remove(&server);
        if self.retries == 0 && ctx.cluster_view.ring(self.ring).leader() == server {
            self.tell_another(ctx);
        }
        None
    }

    /// A witness may already have forwarded the update, so the new leader is offered only the id.
    fn on_new_leader(&mut self, ctx: &mut Ctx) {
        let leader = ctx.cluster_view.ring(self.ring).leader();
        self.told.insert(leader);
        self.offer(ctx, leader);
    }

    /// Rule L10. The update or its answer may have been lost, and it holds a place in the window. A long pause is cut short
    /// only once, and by one small message.
    fn on_answered_try(&mut self, ctx: &mut Ctx, tried: Instant) {
        if self.last_try < tried && std::mem::take(&mut self.is_pausing_long) {
            self.on_new_leader(ctx);
        }
    }

    fn wake(&self) -> Instant {
        self.next_try
    }

    fn give_up(&mut self, ctx: &mut Ctx) -> Error {
        let committee = ctx.cluster_view.committee(self.ring);
        let awaited = committee.servers().filter(|server| !self.tally.has_voted(*server));
        let mut report = self.server_errors.report(ctx.cluster_view, awaited);
        report.signatures = Some((self.tally.best(), committee.quorum())).filter(|(found, _)| *found > 0);
        Error::Unknown { request: self.signed_update.ticket(), report }
    }
}
