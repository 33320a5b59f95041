//! An update: send it to the leader and to one witness, and retry at doubling intervals. Only a certificate gives
//! it an outcome.
//!
//! The witness is a nearby member, which forwards the update only if the leader does not propose it in time. Each
//! retry sends the update to one more member, and offers only its id to the members that were told before. So a
//! member is sent the content once, and again only if it asks.
//!
//! An update is sent only in its [turn](super::turns). A gateway's fails early if that is far off (rule L10). Any other waits
//! for as long as its caller does.

mod waiting;

mod courier;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_execution::ENTRY_WEIGHT;
use keel_machine::Instant;
use keel_proof::state::Past;
use keel_proof::{Certificate, Epoch, Found, Invalid, Outcome, Proof, Query, RingId, ServerId, Verified};
use keel_wire::Message;
use keel_wire::consensus::{Intent, ReplyTo, ToConsensus};
use keel_wire::reply::{Declined, Reply, millis};

use super::tally::{Tally, Vote};
use super::witnesses::is_cheap;
use crate::core::operation::Done;
use crate::core::read::query::proof_of;
use crate::core::session::{Session, SignedUpdate};
use crate::core::task::{Ctx, ServerErrors, Step, Task};
use crate::{Certified, Error, FailureReport, ServerError};

/// The pause after the first retry, and the longest pause. Jitter shortens each pause by up to half.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);

/// An update is not sent in the last such part of its caller's patience, since its answer would come too late.
const PARTS_OF_PATIENCE: u32 = 10;

/// An outcome, and what its proof shows of the headers before it.
type Proven = (Certified<Outcome>, Past);

pub(crate) struct Update {
    session: Session,
    signed_update: SignedUpdate,
    ring: RingId,
    /// The newest epoch known when the update began, and the epoch in which the update was last sent.
    known: Epoch,
    sent_in: Option<Epoch>,
    /// When the caller asked, and for how long it waits.
    asked: Instant,
    patience: Duration,
    /// When the update was first sent.
    began: Instant,
    /// How long the update should take on the configured network.
    network: Duration,
    standing: Standing,
    /// The members that were sent or offered the update.
    told: BTreeMap<ServerId, Told>,
    /// Whether the caller answers a rejection by gathering new receipts, and submitting the request again.
    can_renew: bool,
    next_try: Instant,
    retries: u32,
    first_retried: Option<Instant>,
    gathers_votes: bool,
    tally: Tally,
    /// The votes that a courier has brought.
    carried: Tally,
    server_errors: ServerErrors,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    New,
    InLine,
    /// It has had its turn.
    Open,
}

/// What has passed between an update and one member.
#[derive(Default)]
struct Told {
    /// Whether it may ask for the content, which it may once for each offer.
    is_offered: bool,
}

impl Update {
    pub fn new(ctx: &mut Ctx, session: Session, signed_update: SignedUpdate, ring: RingId) -> Self {
        let now = ctx.now.instant;
        Self {
            session,
            signed_update,
            ring,
            known: ctx.cluster_view.committee(ring).epoch,
            sent_in: None,
            asked: now,
            patience: ctx.deadline.since(now),
            began: now,
            network: Duration::ZERO,
            standing: Standing::New,
            told: BTreeMap::new(),
            can_renew: false,
            next_try: now,
            retries: 0,
            first_retried: None,
            gathers_votes: false,
            tally: Tally::default(),
            carried: Tally::default(),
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
        self.send_by_courier(ctx);
        self.submit(ctx, leader, Intent::Order);
        let can_reach_leader = ctx.cluster_view.is_usable(ctx.now.instant, leader);
        let leaders_seat = ctx.cluster_view.committee(self.ring).member(leader);
        let intent = if !can_reach_leader
            || self.local_member(ctx).is_some()
                && leaders_seat.is_ok_and(|seat| ctx.cluster_view.must_dial_afar(seat))
        {
            Intent::Forward
        } else {
            Intent::Witness { site: ctx.cluster_view.site(), leader }
        };
        for witness in self.witnesses(ctx) {
            self.submit(ctx, witness, intent);
        }
        match self.local_member(ctx) {
            Some(local_member) if local_member == leader => {}
            Some(local_member) => self.ask_for_outcome(ctx, local_member, false),
            None => self.gather_votes(ctx),
        }
    }

    fn witnesses(&self, ctx: &mut Ctx) -> Vec<ServerId> {
        let nearest = self.untold(ctx);
        let is_wary = ctx.now.instant < ctx.cluster_view.wary_until;
        let ring = ctx.cluster_view.ring(self.ring);
        let (now, faults) = (ctx.now.instant, ring.committee().faults());
        let bytes = self.signed_update.request().inline_content().map_or(0, |content| content.size);
        let project = self.signed_update.request().key.project;
        let places = if ring.turns.is_in_doubt(now, project) {
            // A member names a rate only for the updates that it sees, and the leader may be keeping quiet.
            0..faults + 1
        } else if is_wary || ring.turns.limit(now, project).is_some() || is_cheap(now, bytes, &ring.turns) {
            0..faults.max(1)
        } else {
            ring.witnesses.places(now, faults)
        };
        nearest.into_iter().take(places.end).skip(places.start).collect()
    }

    /// The members that have not been told of the update. Usable members come first, and then the nearest.
    fn untold(&self, ctx: &Ctx) -> Vec<ServerId> {
        let cluster_view = &*ctx.cluster_view;
        let members = cluster_view.committee(self.ring).members.iter();
        let mut untold = Vec::from_iter(members.filter(|member| !self.told.contains_key(&member.server)));
        untold.sort_by_cached_key(|member| {
            let delay = cluster_view.directory().delay(cluster_view.site(), member.site);
            (!cluster_view.is_usable(ctx.now.instant, member.server), delay)
        });
        untold.into_iter().map(|member| member.server).collect()
    }

    /// Rule L1: the update is late, so offers it again by its id, and perhaps adds a witness.
    fn retry(&mut self, ctx: &mut Ctx) {
        let now = ctx.now.instant;
        let witnesses = &mut ctx.cluster_view.ring(self.ring).witnesses;
        witnesses.on_late(now, self.began);
        if let Some(until) = witnesses.needs_all_until() {
            ctx.cluster_view.wary_until = until;
        }
        let ring = ctx.cluster_view.ring(self.ring);
        self.first_retried.get_or_insert(now);
        // If the delay is on our link or the leader's, more copies only add to it. So no member is added at the
        // first retry if there are f witnesses.
        let (leader, witnesses, faults) = (ring.leader(), self.told.len() - 1, ring.committee().faults());
        let has_enough_witnesses = self.retries == 0 && witnesses >= faults;
        for member in Vec::from_iter(self.told.keys().copied()) {
            self.offer(ctx, member);
        }
        if !self.told.contains_key(&leader) {
            self.submit(ctx, leader, Intent::Order);
        } else if !has_enough_witnesses {
            self.tell_another(ctx, Intent::Order);
        }
        self.next_try = ctx.back_off(FIRST_PAUSE, self.retries, LONGEST_PAUSE);
        if self.is_held_up(ctx) {
            // A crowd's retries would otherwise keep the servers as busy as its saves did.
            self.next_try = self.next_try.max(now + now.since(self.began) * 3 / 4);
        }
        self.retries += 1;
    }

    /// A retry costs the members about what an update does. So the lower the rate, the later it is.
    fn first_retry_under_a_rate(&self, ctx: &mut Ctx) -> Option<Instant> {
        let project = self.signed_update.request().key.project;
        let limit = ctx.cluster_view.ring(self.ring).turns.limit(ctx.now.instant, project)?;
        let turn = Duration::from_secs_f64(ENTRY_WEIGHT as f64 / limit.weight_per_s);
        Some(self.began + (2 * turn).clamp(2 * FIRST_PAUSE, 4 * FIRST_PAUSE))
    }

    fn tell_another(&mut self, ctx: &mut Ctx, intent: Intent) {
        if let Some(&member) = self.untold(ctx).first() {
            self.submit(ctx, member, intent);
        }
    }

    /// The member at our own site, if it is usable. No other member can deliver the certificate sooner.
    fn local_member(&self, ctx: &Ctx) -> Option<ServerId> {
        let members = &ctx.cluster_view.committee(self.ring).members;
        let server = members.iter().find(|member| member.site == ctx.cluster_view.site())?.server;
        ctx.cluster_view.is_usable(ctx.now.instant, server).then_some(server)
    }

    /// If the member at our site was the leader, it may be gone. The advice is not proven, so nothing else changes.
    fn on_leader_replaced(&mut self, ctx: &mut Ctx) {
        let leader = ctx.cluster_view.ring(self.ring).leader();
        if !self.gathers_votes && self.local_member(ctx).is_none_or(|member| member == leader) {
            self.gather_votes(ctx);
        }
    }

    /// Asks every member for its commit vote, so that the client can assemble the certificate itself.
    fn gather_votes(&mut self, ctx: &mut Ctx) {
        self.gathers_votes = true;
        for server in Arc::clone(ctx.cluster_view.committee(self.ring)).servers() {
            self.ask_for_outcome(ctx, server, true);
        }
    }

    fn submit(&mut self, ctx: &mut Ctx, server: ServerId, intent: Intent) {
        self.note_told(ctx, server);
        let (update, reply_to) = (self.signed_update.update(), self.reply_to(ctx));
        let patience_ms = millis(ctx.deadline.since(ctx.now.instant));
        let sent_ms = ctx.now.instant.0.as_millis() as u32;
        ctx.send(
            server,
            Message::Consensus(ToConsensus::Submit { reply_to, update, intent, patience_ms, sent_ms }),
        );
    }

    fn offer(&mut self, ctx: &mut Ctx, server: ServerId) {
        self.note_told(ctx, server).is_offered = true;
        let offer = ToConsensus::Offer {
            reply_to: self.reply_to(ctx),
            request: self.signed_update.request_key(),
            author: self.signed_update.request().author,
            project: self.signed_update.request().key.project,
            patience_ms: millis(ctx.deadline.since(ctx.now.instant)),
        };
        ctx.send(server, Message::Consensus(offer));
    }

    fn note_told(&mut self, ctx: &Ctx, server: ServerId) -> &mut Told {
        self.sent_in = Some(ctx.cluster_view.committee(self.ring).epoch);
        self.told.entry(server).or_default()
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
            Reply::Carried(vote) => Ok(self.count_carried(ctx, vote)),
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

    /// Ends the task: records how long the update took, and raises the user's floor (rule Q2).
    fn finish(&self, ctx: &mut Ctx, (outcome, past): Proven) -> Step {
        let now = ctx.now.instant;
        let excess = now.since(self.began + self.network);
        ctx.cluster_view.save_slack.observe(excess);
        let ring = ctx.cluster_view.ring(self.ring);
        ring.turns.on_outcome(now);
        self.first_retried.inspect(|at| ring.witnesses.on_outcome(now.since(*at), self.network));
        ring.last_failure = None;
        ring.unpushed.note(now, &outcome.certificate.header);
        // A floor that is lost stays beside the new one, so the user's next read still reports it.
        self.session.saw(&outcome.certificate, &past);
        Some(Ok(Done::Updated(outcome)))
    }

    /// Responds to a reply that is not an outcome.
    fn work_around(&mut self, ctx: &mut Ctx, from: ServerId, server_error: ServerError) -> Step {
        if server_error == ServerError::Declined(Declined::Lacking) {
            if self.told.get_mut(&from).is_some_and(|told| std::mem::take(&mut told.is_offered)) {
                self.submit(ctx, from, Intent::Order);
            }
            return None;
        }
        let is_news =
            matches!(self.server_errors.of(from), None | Some(ServerError::Declined(Declined::NoQuorum)));
        let is_busy = server_error == ServerError::Declined(Declined::Busy);
        let lacks_a_quorum = server_error == ServerError::Declined(Declined::NoQuorum);
        self.server_errors.note(ctx, from, server_error);
        let committee = ctx.cluster_view.committee(self.ring);
        let said = committee.servers().filter_map(|member| self.server_errors.of(member));
        let enough = if self.can_renew { committee.faults() + 1 } else { committee.quorum() };
        if said.filter(|server_error| rejects(server_error, committee.epoch)).count() >= enough {
            return Some(Err(self.give_up(ctx)));
        }
        if self.sent_in < Some(committee.epoch) {
            self.begin(ctx);
        } else if !self.told.contains_key(&from) {
            // Ignore a server that we did not ask. Any number of servers outside the ring may be lying.
        } else if lacks_a_quorum {
            ctx.cluster_view.ring(self.ring).last_failure = Some(self.report(ctx));
        } else if is_news && !(is_busy && from == ctx.cluster_view.ring(self.ring).leader()) {
            self.tell_another(ctx, Intent::Order);
        }
        None
    }

    fn report(&self, ctx: &Ctx) -> FailureReport {
        let committee = ctx.cluster_view.committee(self.ring);
        let awaited = committee.servers().filter(|server| !self.tally.has_voted(*server));
        let mut report = self.server_errors.report(ctx.cluster_view, awaited);
        report.signatures = Some((self.tally.best(), committee.quorum())).filter(|(found, _)| *found > 0);
        report
    }
}

/// Whether a member says that the request is invalid in this epoch. Once 2f+1 members say so, waiting is futile.
/// The result is still "unknown", since their replies are not a certificate.
fn rejects(server_error: &ServerError, epoch: Epoch) -> bool {
    matches!(server_error, ServerError::Declined(Declined::Invalid(judged_in, _)) if *judged_in >= epoch)
}

impl Task for Update {
    fn advance(&mut self, ctx: &mut Ctx) -> Step {
        if self.standing != Standing::Open {
            return self.wait_for_turn(ctx);
        }
        // The members have said why it is late, and a retry would add to that.
        match self.first_retry_under_a_rate(ctx) {
            Some(at) if ctx.now.instant < at => self.next_try = at,
            _ => self.retry(ctx),
        }
        None
    }

    fn on_turn(&mut self, ctx: &mut Ctx) -> Step {
        let now = ctx.now.instant;
        self.standing = Standing::Open;
        self.stop_the_clock(ctx);
        if ctx.deadline.since(now) < self.patience / PARTS_OF_PATIENCE {
            return Some(Err(self.give_up(ctx)));
        }
        (self.began, self.network) = (now, ctx.cluster_view.ring(self.ring).save_time);
        self.known = ctx.cluster_view.committee(self.ring).epoch;
        self.next_try = now + self.network + ctx.cluster_view.save_slack.allowed();
        self.begin(ctx);
        None
    }

    fn on_replaced(&mut self, ctx: &mut Ctx) {
        ctx.cluster_view.ring(self.ring).turns.end(ctx.tag);
    }

    fn hear(&mut self, ctx: &mut Ctx, from: ServerId, reply: Reply) -> Step {
        self.sent_in?;
        if matches!(reply, Reply::LeaderReplaced) {
            self.on_leader_replaced(ctx);
            return None;
        }
        match self.judge(ctx, from, reply) {
            Ok(outcome) => self.finish(ctx, outcome?),
            Err(server_error) => self.work_around(ctx, from, server_error),
        }
    }

    fn lost(&mut self, ctx: &mut Ctx, server: ServerId) -> Step {
        if self.told.contains_key(&server)
            && self.retries == 0
            && ctx.cluster_view.ring(self.ring).leader() == server
        {
            self.tell_another(ctx, Intent::Forward);
        }
        None
    }

    /// A witness may already have forwarded the update, so the new leader is offered only the id.
    fn on_new_leader(&mut self, ctx: &mut Ctx) {
        if self.standing == Standing::Open {
            let leader = ctx.cluster_view.ring(self.ring).leader();
            self.offer(ctx, leader);
        }
    }

    fn is_held_up(&self, ctx: &mut Ctx) -> bool {
        ctx.cluster_view
            .ring(self.ring)
            .turns
            .limit(ctx.now.instant, self.signed_update.request().key.project)
            .is_some()
    }

    fn wake(&self) -> Instant {
        self.next_try
    }

    /// ⚠ An update that any server was sent may apply, however many members have refused it.
    fn give_up(&mut self, ctx: &mut Ctx) -> Error {
        let is_held_up = self.is_held_up(ctx);
        let (report, ring) = (self.report(ctx), ctx.cluster_view.ring(self.ring));
        let is_full = is_held_up || ring.turns.is_answered_within(ctx.now.instant, LONGEST_PAUSE);
        let failure = ring.last_failure.clone().filter(|_| self.sent_in.is_none());
        match (self.signed_update.was_sent(), failure) {
            (true, failure) => {
                Error::Unknown { request: self.signed_update.ticket(), report: failure.unwrap_or(report) }
            }
            (false, None) if is_full => Error::NotSent,
            (false, failure) => Error::Stalled(failure.unwrap_or(report)),
        }
    }
}
