//! What [`PutChunk`](super::PutChunk) and [`GetReceipts`](super::GetReceipts) share: asking a ring's members in
//! rounds until a quorum has answered, with a new relay plan for each round.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::content::Content;
use keel_proof::{Blob, Committee, Key, ProjectId, ServerId};
use keel_wire::Message;
use keel_wire::chunks::{Errand, Relay, Step, ToChunks, Uploader};
use keel_wire::reply::Declined;

use super::relays::{RelayPlan, Shape};
use crate::core::session::Session;
use crate::core::task::{Ctx, ServerErrors};
use crate::{Error, ServerError};

/// How long a member that delayed an upload is not used as a relay.
const PASSED_OVER_FOR: Duration = Duration::from_secs(20);

/// The time allowed for each byte to be relayed and synced: 5 MB a second.
pub(super) const BYTE_TIME: Duration = Duration::from_nanos(200);

const FIRST_PAUSE: Duration = Duration::from_millis(400);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

/// Refusals end the task only after this many rounds, since a member may not have heard of a new right yet.
const ROUNDS_BEFORE_GIVING_UP: u32 = 3;

pub(super) struct QuorumCall {
    session: Session,
    pub project: ProjectId,
    file: u32,
    pub committee: Arc<Committee>,
    shape: Shape,
    pub relay_plan: RelayPlan,
    /// How many rounds have begun.
    pub rounds: u32,
    pub wake: Instant,
    /// The member to which a copy of the chunk is on its way, and when that member's share of the time ends.
    copy: Option<(ServerId, Instant)>,
    /// The members that refused in this round for a reason that is unlikely to go away, such as a full disk.
    refusers: BTreeSet<ServerId>,
    server_errors: ServerErrors,
}

impl QuorumCall {
    pub fn new(ctx: &mut Ctx, session: Session, key: &Key, shape: Shape) -> Result<Self, Error> {
        let committee = Arc::clone(ctx.cluster_view.committee(ctx.cluster_view.ring_of(key)?));
        Ok(Self {
            session,
            project: key.project,
            file: keel_wire::chunks::file_tag(&key.path),
            shape,
            relay_plan: plan(ctx, shape, &committee, |_| false),
            committee,
            rounds: 0,
            wake: ctx.now.instant,
            copy: None,
            refusers: BTreeSet::new(),
            server_errors: ServerErrors::default(),
        })
    }

    /// Begins a round. Its plan avoids, as relays, the members that were blamed and those that are `passed_over`.
    pub fn next_round(&mut self, ctx: &mut Ctx, passed_over: impl Fn(ServerId) -> bool) {
        if self.rounds > 0 {
            self.committee = Arc::clone(ctx.cluster_view.committee(self.committee.ring));
            self.relay_plan = plan(ctx, self.shape, &self.committee, passed_over);
        }
        self.rounds += 1;
        self.refusers.clear();
    }

    /// Replaces this round's plan with a tree, unless that would have another entry. Returns the time of the plan that
    /// was replaced.
    pub fn switch_to_tree(&mut self, ctx: &mut Ctx) -> Option<Duration> {
        let tree = plan(ctx, Shape::Tree, &self.committee, |_| false);
        (tree.entry == self.relay_plan.entry)
            .then(|| std::mem::replace(&mut self.relay_plan, tree).quorum_time)
    }

    /// Stops using, as relays, the members that may have delayed this round. `prompt` says who answered in time.
    pub fn blame(&self, ctx: &mut Ctx, prompt: impl Fn(ServerId) -> bool) {
        for server in self.relay_plan.suspects(self.committee.faults(), prompt) {
            ctx.cluster_view.poor_relays.ban(ctx.now.instant, server, PASSED_OVER_FOR);
        }
    }

    /// The earliest time at which the next round may begin, if this round fails quickly.
    pub fn after_a_pause(&self, ctx: &mut Ctx) -> Instant {
        ctx.back_off(FIRST_PAUSE, self.rounds.saturating_sub(1), LONGEST_PAUSE)
    }

    /// Whether the ring has entered a new epoch since this round began.
    pub fn is_outdated(&self, ctx: &Ctx) -> bool {
        ctx.cluster_view.committee(self.committee.ring).epoch > self.committee.epoch
    }

    pub fn send(&self, ctx: &mut Ctx, to: ServerId, step: Step) {
        let (ring, epoch) = (self.committee.ring, self.committee.epoch);
        let uploader = Uploader {
            tag: ctx.tag,
            delegation: self.session.delegation(),
            ring,
            epoch,
            project: self.project,
            file: self.file,
        };
        ctx.send(to, Message::Chunks(ToChunks::Upload(uploader, step)));
    }

    /// Sends the chunk to this round's entry member, which is to push it along `relays`.
    pub fn put(&mut self, ctx: &mut Ctx, bytes: Blob, relays: Vec<Relay>) {
        let entry = self.relay_plan.entry;
        ctx.cluster_view.uplink.begin(ctx.now.instant, ctx.tag, entry, bytes.len() as u64);
        // The first f entries may be faulty, and the last one needs time for the receipts too.
        self.copy = Some((entry, ctx.share_of_time(self.committee.faults() + 2)));
        self.send(ctx, entry, Step::Put { bytes, relays });
    }

    /// Has the entry member gather the others' receipts, if too few connections are open to ask a quorum at once.
    /// Returns that member.
    pub fn send_errand(&self, ctx: &mut Ctx, content: Content) -> Option<ServerId> {
        let Committee { cluster, ring, epoch, ref members, .. } = *self.committee;
        let unconnected = members.iter().filter(|member| ctx.cluster_view.must_dial_afar(member)).count();
        let courier = (unconnected > self.committee.faults()).then_some(self.relay_plan.entry)?;
        let (user, project, time) = (self.session.user(), self.project, ctx.now.time);
        let errand = Box::new(Errand { user, courier, ring, epoch, project, content, time });
        let signature = self.session.secret().sign(&errand.digest(cluster));
        self.send(
            ctx,
            courier,
            Step::RunErrand { errand, signature, relays: self.relay_plan.relays.clone() },
        );
        Some(courier)
    }

    /// Puts the next round off while the last copy may still be on its way. Returns whether it did.
    pub fn waits_for_copy(&mut self, ctx: &Ctx) -> bool {
        let due =
            self.copy.and_then(|(to, share)| Some(ctx.cluster_view.uplink.due(ctx.tag, to)?.min(share)));
        let due = due.filter(|due| ctx.now.instant < *due && !self.is_outdated(ctx));
        due.inspect(|due| self.wake = *due).is_some()
    }

    /// Records that this member has the chunk, or else has refused or lost it. Returns whether the last copy was on
    /// its way there.
    pub fn copy_ended(&mut self, ctx: &mut Ctx, server: ServerId, has_arrived: bool) -> bool {
        if has_arrived {
            ctx.cluster_view.uplink.arrived(ctx.now.instant, ctx.tag, server);
        } else {
            ctx.cluster_view.uplink.end(ctx.tag, server);
        }
        self.copy.take_if(|(to, _)| *to == server).is_some()
    }

    pub fn note(&mut self, ctx: &mut Ctx, from: ServerId, server_error: ServerError) {
        self.server_errors.note(ctx, from, server_error);
    }

    pub fn declined(&mut self, ctx: &mut Ctx, from: ServerId, why: Declined) {
        let lasting = matches!(why, Declined::Full | Declined::NotWriter | Declined::Invalid(..));
        if lasting && self.committee.member(from).is_ok() {
            self.refusers.insert(from);
        }
        let server_error = ctx.declined(self.committee.ring, why);
        self.note(ctx, from, server_error);
    }

    /// Whether so many members refuse that no quorum is left.
    pub fn is_blocked(&self) -> bool {
        self.refusers.len() > self.committee.faults()
    }

    pub fn is_hopeless(&self) -> bool {
        self.rounds >= ROUNDS_BEFORE_GIVING_UP && self.is_blocked()
    }

    /// The error to report, which says what each member that is not `done` did.
    pub fn failure(&self, ctx: &Ctx, done: impl Fn(ServerId) -> bool) -> Error {
        let awaited = self.committee.servers().filter(|server| !done(*server));
        let mut report = self.server_errors.report(ctx.cluster_view, awaited);
        report.servers.retain(|entry| !done(entry.server));
        Error::NotStored(report)
    }
}

fn plan(
    ctx: &mut Ctx,
    shape: Shape,
    committee: &Committee,
    passed_over: impl Fn(ServerId) -> bool,
) -> RelayPlan {
    let now = ctx.now.instant;
    let is_fit = |ctx: &Ctx, server| {
        ctx.cluster_view.is_usable(now, server)
            && !ctx.cluster_view.poor_relays.contains(now, server)
            && !ctx
                .cluster_view
                .detours
                .get(&committee.ring)
                .is_some_and(|detours| detours.avoids(now, server))
            && !passed_over(server)
    };
    // If every member is under suspicion, forget the suspicions. Otherwise the nearest member would always be the
    // entry, however it behaved, and could get the others blamed for ever.
    if !committee.servers().any(|server| is_fit(ctx, server)) {
        committee.servers().for_each(|server| ctx.cluster_view.poor_relays.lift(server));
        ctx.cluster_view.detours.remove(&committee.ring);
    }
    let delay = |from, to| ctx.cluster_view.directory().delay(from, to);
    RelayPlan::plan(shape, committee, ctx.cluster_view.site(), delay, |server| is_fit(ctx, server))
}
