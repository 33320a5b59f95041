//! One server's seat in one ring.
//!
//! The seat connects [`crate::pbft`], the [`crate::pacemaker`], the blocks and the pool. `agree` carries out what the
//! first two return. All but PBFT's state outlives an epoch.

mod agree;
mod catch_up;
mod certify;
mod evidence;
mod execute;
mod fetch_ranges;
mod forward;
mod intake;
mod membership;
mod obey;
mod offload;
mod prefetch;
mod propose;
mod rejoin;
mod renewal;
mod split;

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_machine::{Action, Instant, Peer, Snapshot, Ticket};
use keel_proof::{Claim, Committee, Epoch, Evidence, Hash, Invalid, Lineage, RingId, ServerId, Verified};
use keel_rules::{Executed, Rules};
use keel_wire::ring::{Progress, ToMember, ToRing};
use keel_wire::{Message, Tag};

use self::catch_up::CatchUp;
use self::membership::Membership;
pub(crate) use self::obey::{Opens, check_order};
pub use self::offload::OFFLOAD_WEIGHT;
pub(crate) use self::offload::Output;
use self::offload::RunningJob;
pub(crate) use self::prefetch::Prefetching;
use self::propose::Lead;
use self::rejoin::Rejoin;
pub(crate) use self::split::Bequest;
use crate::blocks::Chain;
use crate::blocks::orphans::{Origin, Orphans};
use crate::pacemaker::Pacemaker;
use crate::pbft::Pbft;
use crate::pool::Pool;
use crate::pool::waiters::Waiters;
use crate::step::Step;

/// Messages kept from each member that entered the next epoch a moment before we did.
const EARLY_MESSAGES: usize = 16;
const EARLY_MESSAGE_BYTES: usize = 256 * 1024;

pub(crate) struct Seat {
    me: ServerId,
    lineage: Lineage,
    /// For the newest epoch that we know of.
    pbft: Pbft,
    pacemaker: Pacemaker,
    /// Set while we lead.
    lead: Option<Lead>,
    chain: Chain,
    orphans: Orphans,
    job: Option<RunningJob>,
    pool: Pool,
    waiters: Waiters,
    catch_up: CatchUp,
    rejoin: Rejoin,
    /// Since this process started.
    has_voted: bool,
    membership: Membership,
    evidence: BTreeMap<ServerId, Verified<Evidence>>,
    next_hearsay: Instant,
    bequests: Vec<Bequest>,
    /// Messages of the next epoch.
    early: Vec<(ServerId, ToMember)>,
    /// The sync that covers our being fenced.
    fence_sync: Ticket,
}

impl Seat {
    pub fn new(step: &mut Step, lineage: Lineage, snapshot: Option<&Snapshot>) -> Self {
        let committee = Arc::clone(lineage.committee());
        let genesis = genesis(step, &lineage);
        let last_head =
            lineage.since(Epoch(0)).last().map_or(&genesis.head, |succession| succession.last_head());
        let mut seat = Self {
            me: step.context.me,
            pbft: Pbft::new(step.context.me, Arc::clone(&committee), last_head.into()),
            pacemaker: Pacemaker::new(step.instant(), step.context.me, committee),
            lead: None,
            chain: Chain::new(genesis),
            lineage,
            orphans: Orphans::default(),
            job: None,
            pool: Pool::default(),
            waiters: Waiters::default(),
            catch_up: CatchUp::default(),
            rejoin: Rejoin::new(step),
            has_voted: false,
            membership: Membership::default(),
            evidence: BTreeMap::new(),
            next_hearsay: Instant::default(),
            bequests: Vec::new(),
            early: Vec::new(),
            fence_sync: Ticket(0),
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
        let current = self.pbft.committee().epoch;
        match message {
            // These carry their own proof, or ask for it, so they cross epochs.
            ToMember::Inquire { nonce } => self.on_inquire(step, from, epoch, nonce),
            ToMember::Standing(standing) => self.on_standing(step, from, epoch, *standing)?,
            ToMember::Fetched { head, parcels } => self.on_fetched(step, from, head, parcels)?,
            ToMember::Fetch { head, above } => self.on_fetch(step, from, head, above),
            ToMember::Range { above, parcels, certificate } => {
                self.on_range(step, from, above, parcels, certificate)?
            }
            ToMember::FetchRange { above, up_to } => self.on_fetch_range(step, from, above, up_to),
            ToMember::Forward { update, guaranteed } if self.is_member() => {
                self.on_forward(step, from, update, guaranteed)
            }
            ToMember::Forward { .. } => {}
            message if epoch == current.next() && self.pbft.committee().member(from).is_ok() => {
                self.keep_for_next_epoch(from, message)
            }
            _ if epoch != current || self.pbft.committee().member(from).is_err() => {}
            ToMember::Hearsay(votes) => self.agree(step, |pbft, ctx| pbft.on_relayed_votes(ctx, votes)),
            ToMember::Holding(requests) => self.on_holding(step, from, requests),
            ToMember::Wanted(requests) => self.on_wanted(step, from, requests),
            ToMember::Evidence(evidence) => self.on_evidence(step, *evidence)?,
            ToMember::Propose { view, parcel } => {
                if self.agree(step, |pbft, ctx| pbft.on_proposal(ctx, from, view, &parcel.block))? {
                    self.receive(parcel.block.head.hash(), parcel, Origin::Proposed);
                }
            }
            ToMember::Vote(vote) => self.agree(step, |pbft, ctx| pbft.on_vote(ctx, from, vote)),
            ToMember::Complain(view) => {
                self.pace(step, |pacemaker, ctx| pacemaker.on_complaint(ctx, from, view))
            }
            ToMember::ViewChange { signed, lock } => {
                let view = signed.view;
                self.agree(step, |pbft, ctx| pbft.on_view_change(ctx, from, signed, lock))?;
                // The new view's base may be a handover's certificate, and the next epoch has views of its own.
                if epoch == self.pbft.committee().epoch {
                    self.pace(step, |pacemaker, ctx| pacemaker.on_member_entered(ctx, from, view));
                }
            }
            ToMember::NewView(new_view) => {
                if self.agree(step, |pbft, ctx| pbft.on_new_view(ctx, from, new_view))? {
                    self.fetch_base(step);
                }
            }
        }
        Ok(())
    }

    fn keep_for_next_epoch(&mut self, from: ServerId, message: ToMember) {
        let small = borsh::object_length(&message).is_ok_and(|bytes| bytes <= EARLY_MESSAGE_BYTES);
        if small && self.early.iter().filter(|(sender, _)| *sender == from).count() < EARLY_MESSAGES {
            self.early.push((from, message));
        }
    }

    /// Rule Q3. Tells a fresh read our lock, which is at or past every commit vote that we have cast.
    pub fn attest(&self, step: &mut Step, to: Peer, nonce: Hash) {
        self.vouch(
            step,
            Claim::Fresh { nonce, position: self.pbft.locked_at().unwrap_or_default() },
            to,
            Tag(0),
        );
    }

    pub fn vouch(&self, step: &mut Step, claim: Claim, to: Peer, tag: Tag) {
        if self.may_vote(step) {
            step.sealer.at_once(step.now.instant, self.pbft.committee().statement(claim), to, tag);
        }
    }

    pub fn poll(&mut self, step: &mut Step) {
        self.execute_ready(step);
        self.propose(step);
        self.release_held(step);
        self.announce_neglected(step);
        if self.pacemaker.next_look().is_some_and(|due| due <= step.instant()) {
            self.check_leader(step, false);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let at_once = self.has_blocks_to_execute().then(Instant::default);
        at_once.or_else(|| {
            self.next_proposal()
                .into_iter()
                .chain(self.pacemaker.next_look())
                .chain(self.pool.next_release())
                .min()
        })
    }

    fn has_blocks_to_execute(&self) -> bool {
        self.job.is_none() && self.orphans.any_ready()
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
        }
        self.agree(step, |pbft, ctx| pbft.continue_view_change(ctx));
        self.check_leader(step, stalled);
    }

    pub fn progress(&self, step: &Step) -> Progress {
        Progress {
            ring: self.ring(),
            epoch: self.pbft.committee().epoch,
            view: self.pbft.view(),
            certified: self.chain.height(),
            fit: self.may_vote(step) && !self.catch_up.is_copying() && !self.membership.stopping,
            busy: self.is_busy(step.instant()),
            link_is_full: step.pacer.limit(step.instant()).is_some(),
            delay_ms: step.delay.on_a_save(step.instant(), self.pbft.committee()).as_millis() as u16,
            stocked: self.membership.stocktaking.filter(|found| found.lacking == 0).map(|found| found.epoch),
        }
    }

    pub fn ring(&self) -> RingId {
        self.pbft.committee().ring
    }

    pub fn is_member(&self) -> bool {
        self.pbft.committee().member(self.me).is_ok()
    }

    pub fn others(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.pbft.committee().servers().filter(|server| *server != self.me)
    }

    /// Who gets our pulses: the other members, and servers that have lately asked where the ring stands.
    pub fn audience(&self, now: Instant) -> impl Iterator<Item = ServerId> + '_ {
        self.others().chain(
            self.pacemaker.peers().guests(now).filter(|guest| self.pbft.committee().member(*guest).is_err()),
        )
    }

    /// The final state, unless there is none yet or it is damaged.
    pub fn snapshot(&self) -> Option<Snapshot> {
        let certificate = self.chain.certificate().filter(|_| !self.catch_up.is_damaged())?.clone();
        Some(Snapshot { lineage: self.lineage.clone(), certificate, state: self.chain.last().state.clone() })
    }

    fn rules(&self, step: &Step) -> Rules {
        rules(step, self.pbft.committee())
    }

    fn envelope(&self, message: ToMember) -> Message {
        Message::Ring(ToRing::Member { ring: self.ring(), epoch: self.pbft.committee().epoch, message })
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
