//! One server's seat in one ring.
//!
//! The state is here, and the rules are in the files beside this one. The chain of blocks, the waiting
//! requests and the bench outlive an epoch. The [`Term`] does not.

mod catch_up;
mod certify;
mod evidence;
mod execute;
mod intake;
mod membership;
mod obey;
mod propose;
mod rejoin;
mod renewal;
mod rota;
mod split;
mod strays;
mod view_change;
mod vote;
mod watch;

mod bench;
mod chain;
mod crowd;
mod flight;
mod orphans;
mod patience;
mod peers;
mod pool;
mod tally;
mod waiters;

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_machine::{Action, Instant, Peer, Snapshot, Ticket};
use keel_proof::{Claim, Committee, Epoch, Hash, Height, Invalid, Lineage, Position, Quorum, RingId, Seal};
use keel_proof::{Evidence, ServerId, Verified, View};
use keel_rules::{Executed, Rules};
use keel_wire::ring::{Progress, ToMember, ToRing, Vote};
use keel_wire::{Message, Tag};

use self::bench::Bench;
use self::catch_up::CatchUp;
use self::chain::Chain;
use self::crowd::Crowd;
use self::membership::Membership;
pub(crate) use self::obey::{Opens, check_order};
use self::orphans::Orphans;
use self::peers::Peers;
use self::pool::Pool;
use self::propose::Lead;
use self::rejoin::Rejoin;
pub(crate) use self::split::Bequest;
use self::strays::Strays;
use self::tally::Tally;
use self::view_change::Changes;
use self::waiters::Waiters;
use self::watch::Watch;
use crate::record::{Promise, SeatRecord, Tip};
use crate::step::Step;

/// A leader has at most this many blocks in flight, and members look twice as far ahead.
const WINDOW: u64 = 256;

/// Messages kept from each member that entered the next epoch a moment before we did.
const EARLY_MESSAGES: usize = 16;
const EARLY_MESSAGE_BYTES: usize = 256 * 1024;

pub(crate) struct Seat {
    me: ServerId,
    lineage: Lineage,
    term: Term,
    chain: Chain,
    orphans: Orphans,
    pool: Pool,
    waiters: Waiters,
    peers: Peers,
    watch: Watch,
    crowd: Crowd,
    bench: Bench,
    strays: Strays,
    catch_up: CatchUp,
    rejoin: Rejoin,
    /// Since this process started.
    has_voted: bool,
    membership: Membership,
    evidence: BTreeMap<ServerId, Verified<Evidence>>,
    bequests: Vec<Bequest>,
}

/// Agreement within the newest epoch that we know of.
struct Term {
    committee: Arc<Committee>,
    /// The head that the epoch builds on.
    start: Tip,
    promise: Promise,
    /// The highest head that we know to be prepared.
    lock: Option<Verified<Arc<Quorum>>>,
    /// The highest whose chain we also hold.
    kept: Option<Verified<Arc<Quorum>>>,
    /// The first proposal for each height in this view.
    proposed: BTreeMap<Height, Hash>,
    tally: Tally,
    changes: Changes,
    /// Set while we lead.
    lead: Option<Lead>,
    early: Vec<(ServerId, ToMember)>,
    fence_sync: Ticket,
    next_hearsay: Instant,
}

impl Term {
    fn new(committee: Arc<Committee>, start: Tip) -> Self {
        Self {
            promise: Promise {
                epoch: committee.epoch,
                view: committee.first_view,
                tip: Some(start),
                prepared: None,
                fenced: false,
            },
            committee,
            start,
            lock: None,
            proposed: BTreeMap::new(),
            tally: Tally::default(),
            changes: Changes::default(),
            lead: None,
            early: Vec::new(),
            kept: None,
            fence_sync: Ticket(0),
            next_hearsay: Instant::default(),
        }
    }

    fn view(&self) -> View {
        self.promise.view
    }

    fn leader(&self) -> ServerId {
        self.committee.leader(self.view()).server
    }

    fn locked_at(&self) -> Option<Position> {
        self.lock.as_ref().map(|lock| lock.position())
    }
}

impl Seat {
    pub fn new(step: &mut Step, lineage: Lineage, snapshot: Option<&Snapshot>) -> Self {
        let committee = Arc::clone(lineage.committee());
        let genesis = genesis(step, &lineage);
        let last_head =
            lineage.since(Epoch(0)).last().map_or(&genesis.head, |succession| succession.last_head());
        let mut seat = Self {
            me: step.context.me,
            term: Term::new(committee, last_head.into()),
            chain: Chain::new(genesis),
            lineage,
            orphans: Orphans::default(),
            pool: Pool::default(),
            waiters: Waiters::default(),
            peers: Peers::default(),
            watch: Watch::new(step.instant()),
            crowd: Crowd::default(),
            bench: Bench::default(),
            strays: Strays::default(),
            catch_up: CatchUp::default(),
            rejoin: Rejoin::new(step),
            has_voted: false,
            membership: Membership::default(),
            evidence: BTreeMap::new(),
            bequests: Vec::new(),
        };
        if let Some(snapshot) = snapshot {
            seat.chain.jump_to(snapshot);
        }
        seat.renew_key(step);
        seat.announce_offshoots(Epoch(0));
        seat
    }

    pub fn on_member(&mut self, step: &mut Step, from: ServerId, epoch: Epoch, message: ToMember) {
        if let Err(why) = self.dispatch(step, from, epoch, message) {
            step.blame(Peer::Server(from), why);
        }
    }

    fn dispatch(
        &mut self,
        step: &mut Step,
        from: ServerId,
        epoch: Epoch,
        message: ToMember,
    ) -> Result<(), Invalid> {
        let current = self.term.committee.epoch;
        match message {
            // These carry their own proof, or ask for it, so they cross epochs.
            ToMember::Inquire { nonce } => self.on_inquire(step, from, epoch, nonce),
            ToMember::Standing(standing) => self.on_standing(step, from, epoch, *standing)?,
            ToMember::Fetched { head, parcels } => self.on_fetched(step, from, head, parcels)?,
            // Any primary may be about to join.
            _ if !step.is_primary(from) => {}
            ToMember::Fetch { head, above } => self.on_fetch(step, from, head, above),
            ToMember::Forward { update, guaranteed } if self.is_member() => {
                self.on_forward(step, from, update, guaranteed)
            }
            ToMember::Forward { .. } => {}
            message if epoch == current.next() && self.term.committee.member(from).is_ok() => {
                self.keep_for_next_epoch(from, message)
            }
            _ if epoch != current || self.term.committee.member(from).is_err() => {}
            ToMember::Hearsay(votes) => self.on_hearsay(step, votes),
            ToMember::Evidence(evidence) => self.on_evidence(step, *evidence)?,
            ToMember::Propose { view, parcel } => self.on_propose(from, view, parcel)?,
            ToMember::Vote(vote) => self.on_vote(step, from, vote),
            ToMember::Complain(view) => self.on_complaint(step, from, view),
            ToMember::ViewChange { signed, lock } => self.on_view_change(step, from, signed, lock)?,
            ToMember::NewView(new_view) => self.on_new_view(step, from, new_view)?,
        }
        Ok(())
    }

    fn keep_for_next_epoch(&mut self, from: ServerId, message: ToMember) {
        let small = borsh::object_length(&message).is_ok_and(|bytes| bytes <= EARLY_MESSAGE_BYTES);
        if small && self.term.early.iter().filter(|(sender, _)| *sender == from).count() < EARLY_MESSAGES {
            self.term.early.push((from, message));
        }
    }

    /// One of our own votes or view changes is synced and signed.
    pub fn on_sealed(&mut self, step: &mut Step, epoch: Epoch, claim: Claim, seal: Seal) {
        match claim {
            _ if epoch != self.term.committee.epoch => {}
            Claim::Vote(phase, ballot) => self.cast(step, Vote { phase, ballot, seal }),
            Claim::ViewChange { view, lock } => self.announce_view_change(step, view, lock, seal),
            claim => unreachable!("{claim:?} is not for the members"),
        }
    }

    /// Tells a fresh read our lock, which is at or past every commit vote that we have cast.
    pub fn attest(&self, step: &mut Step, to: Peer, nonce: Hash) {
        self.vouch(
            step,
            Claim::Fresh { nonce, position: self.term.locked_at().unwrap_or_default() },
            to,
            Tag(0),
        );
    }

    pub fn vouch(&self, step: &mut Step, claim: Claim, to: Peer, tag: Tag) {
        if self.may_vote(step) {
            step.sealer.at_once(step.now.instant, self.term.committee.statement(claim), to, tag);
        }
    }

    pub fn poll(&mut self, step: &mut Step) {
        self.execute_ready(step);
        self.propose(step);
        if self.watch.next_look.take_if(|due| *due <= step.instant()).is_some() && self.may_vote(step) {
            self.tick_watch(step, false);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let at_once = self.has_blocks_to_execute().then(Instant::default);
        at_once.or_else(|| self.next_proposal().into_iter().chain(self.watch.next_look).min())
    }

    pub fn has_blocks_to_execute(&self) -> bool {
        self.orphans.any_ready()
    }

    /// `stalled` says that this server itself has just been unable to run.
    pub fn tick(&mut self, step: &mut Step, stalled: bool) {
        self.tick_rejoin(step);
        self.tick_membership(step);
        self.tick_catch_up(step);
        self.tick_intake(step);
        self.tick_evidence(step);
        if self.may_vote(step) {
            self.tick_renewal(step);
            self.tick_view_change(step);
            self.tick_watch(step, stalled);
        }
    }

    pub fn progress(&self, step: &Step) -> Progress {
        Progress {
            ring: self.ring(),
            epoch: self.term.committee.epoch,
            view: self.term.view(),
            certified: self.chain.height(),
            fit: self.may_vote(step) && !self.catch_up.is_copying() && !self.membership.stopping,
            busy: self.crowd.has_queued_lately(step.instant()),
            stocked: self.membership.stocktaking.filter(|found| found.lacking == 0).map(|found| found.epoch),
        }
    }

    pub fn ring(&self) -> RingId {
        self.term.committee.ring
    }

    pub fn is_member(&self) -> bool {
        self.term.committee.member(self.me).is_ok()
    }

    pub fn others(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.term.committee.servers().filter(|server| *server != self.me)
    }

    /// Who gets our pulses: the other members, and servers that have lately asked where the ring stands.
    pub fn audience(&self, now: Instant) -> impl Iterator<Item = ServerId> + '_ {
        self.others()
            .chain(self.peers.guests(now).filter(|guest| self.term.committee.member(*guest).is_err()))
    }

    /// The final state, unless there is none yet or it is damaged.
    pub fn snapshot(&self) -> Option<Snapshot> {
        let certificate = self.chain.certificate().filter(|_| !self.catch_up.is_damaged())?.clone();
        Some(Snapshot { lineage: self.lineage.clone(), certificate, state: self.chain.last().state.clone() })
    }

    fn rules(&self, step: &Step) -> Rules {
        rules(step, &self.term.committee)
    }

    fn log_promise(&self, step: &mut Step) {
        step.log(self.ring(), SeatRecord::Promise(self.term.promise));
    }

    fn envelope(&self, message: ToMember) -> Message {
        Message::Ring(ToRing::Member { ring: self.ring(), epoch: self.term.committee.epoch, message })
    }

    fn send(&self, step: &mut Step, to: ServerId, message: ToMember) {
        step.out.push(Action::Send(Peer::Server(to), self.envelope(message)));
    }

    fn broadcast(&self, step: &mut Step, message: ToMember) {
        step.out.push(Action::Broadcast(self.others().collect(), self.envelope(message)));
    }
}

fn genesis(step: &Step, lineage: &Lineage) -> Executed {
    let founders = lineage.committee_at(Epoch(0)).expect("a lineage starts with its founders");
    rules(step, founders).genesis(step.context.disk.nodes(lineage.ring()))
}

fn rules(step: &Step, committee: &Arc<Committee>) -> Rules {
    Rules {
        directory: Arc::clone(&step.context.directory),
        committee: Arc::clone(committee),
        verifier: step.context.verifier.clone(),
    }
}
