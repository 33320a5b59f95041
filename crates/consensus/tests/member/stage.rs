//! The member under test, with its clock, its signer and its vote log.
//!
//! By default the other members send heartbeats and answer fetches. The test does everything else.

use std::sync::Arc;
use std::time::Duration;

use keel_consensus::{Consensus, first_record};
use keel_machine::admission::Admission;
use keel_machine::{
    Action, Context, Disk, Event, Input, Instant, Kept, Link, Machine, Notice, Now, Peer, RareEvent,
};
use keel_machine::{Job, Recovered, TcpFeedback, Ticket, Write};
use keel_proof::content::ChunkId;
use keel_proof::map::{MemoryNodes, NodeSource};
use keel_proof::{Attestation, Blob, Entry, Epoch, Hash, Header, Height, Op, Phase, ProvenOrder, RingId};
use keel_proof::{ServerId, View};
use keel_wire::admin::{Activity, Instruction, Report};
use keel_wire::consensus::{
    Intent, Progress, Pulse, ReplyTo, SyncInfo, ToConsensus, ToMember, Update, ViewChange, Vote,
};
use keel_wire::reads::ToReads;
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

use crate::peers::{DAWN, Lock, MEMBERS, Peers, RING, SECONDARY, futile, key};

const STEP: Duration = Duration::from_millis(50);

/// Long enough to fetch missing blocks, and too short for the member to complain about a leader.
pub const MOMENT: Duration = Duration::from_millis(300);

pub struct Stage {
    pub peers: Peers,
    pub now: Now,
    /// How long the caller of each request waits.
    pub patience_ms: u16,
    /// The vote log. The next field says how many of its records would survive a power cut.
    pub log: Vec<Blob>,
    synced: usize,
    /// All that the member has done since it last started.
    pub actions: Vec<Action>,
    /// While set, no sync ends, and no fetch is answered.
    pub disk_is_stuck: bool,
    pub blocks_are_withheld: bool,
    /// While set, no job runs.
    pub workers_are_stuck: bool,
    /// While set, the member is told to hurry, and is not polled.
    pub only_hurries: bool,
    jobs: Vec<Job>,
    /// The certified height that the others' heartbeats claim. By default they claim the member's own.
    pub claimed_height: Option<Height>,
    pub all_say_busy: bool,
    /// The members whose heartbeats say that they measure a delay of a second.
    pub say_delayed: Vec<u32>,
    pub tcp: TcpFeedback,
    me: u32,
    member: Consensus,
    admission: Admission,
    sync: Option<Ticket>,
}

struct Empty;

impl Disk for Empty {
    fn nodes(&self, _: RingId) -> Arc<dyn NodeSource> {
        Arc::new(MemoryNodes::default())
    }

    fn chunk(&self, _: &ChunkId) -> Option<Blob> {
        None
    }

    fn kept(&self, _: &ChunkId) -> Option<Kept> {
        None
    }

    fn kept_after(&self, _: Option<ChunkId>, _: usize) -> Vec<(ChunkId, Kept)> {
        Vec::new()
    }

    fn nearly_full(&self) -> bool {
        false
    }
}

fn boot(peers: &Peers, me: u32, log: &[Blob], now: Now, tcp: &TcpFeedback) -> Consensus {
    let mut context = Context {
        me: ServerId(me),
        identity: key("identity", me),
        directory: Arc::clone(&peers.rules.directory),
        verifier: peers.rules.verifier.clone(),
        disk: Arc::new(Empty),
        uplink: Default::default(),
        entropy: Hash::of("entropy", &now.time),
        sign_time: Duration::ZERO,
        sync_time: Duration::ZERO,
    };
    context.uplink.tcp = tcp.clone();
    Consensus::new(context, &Recovered { records: log.to_vec(), ..Recovered::default() }, now)
}

/// Running the member.
impl Stage {
    /// Server `me` of a new ring, ready to vote.
    pub fn new(me: u32) -> Self {
        let mut stage = Self::starting(me);
        stage.run_for(STEP * 2);
        stage.answer_the_roll();
        stage
    }

    /// As [`Self::new`], but only this many updates may wait for a checkpoint. No checkpoint ever ends on a stage.
    pub fn keeping_unstored(me: u32, updates: u64) -> Self {
        let mut stage = Self::starting(me);
        stage.member = stage.member.keeping_unstored(updates);
        stage.run_for(STEP * 2);
        stage.answer_the_roll();
        stage
    }

    /// The leader of a new ring, which has certified [`Peers::enrolment`].
    pub fn leading_users() -> Self {
        let mut stage = Self::new(0);
        let enrolment = stage.peers.entry(0, stage.now.time, stage.peers.enrolment());
        stage.submit(enrolment);
        stage.run_for(STEP);
        let tip = stage.said().rev().find_map(|message| match message {
            ToMember::Propose { full_block, .. } => Some(full_block.block.header.clone()),
            _ => None,
        });
        let tip = tip.expect("a leader proposes");
        stage.others().into_iter().for_each(|voter| {
            stage.hear(voter, ToMember::Vote(stage.peers.vote(voter, Phase::Commit, 0, &tip)))
        });
        stage.actions.retain(|action| matches!(action, Action::Tell(..)));
        stage
    }

    /// Server `me` of a new ring, before it has heard from anyone.
    pub fn starting(me: u32) -> Self {
        let (peers, log) =
            (Peers::new(), vec![first_record(&keel_proof::VotingKeys::make(|kind| key(kind, me)))]);
        let now = Now { instant: Instant::default(), time: DAWN };
        let tcp = TcpFeedback::default();
        Self {
            member: boot(&peers, me, &log, now, &tcp),
            tcp,
            admission: Admission::new(Arc::clone(&peers.rules.directory)),
            synced: log.len(),
            actions: Vec::new(),
            disk_is_stuck: false,
            blocks_are_withheld: false,
            workers_are_stuck: false,
            only_hurries: false,
            jobs: Vec::new(),
            claimed_height: None,
            all_say_busy: false,
            say_delayed: Vec::new(),
            sync: None,
            peers,
            now,
            patience_ms: u16::MAX,
            log,
            me,
        }
    }

    /// Cuts the power, and starts the member again. It is then waiting for the answers to its SYNC.
    pub fn restart(&mut self) {
        self.log.truncate(self.synced);
        (self.synced, self.sync) = (self.log.len(), None);
        self.actions.clear();
        self.member = boot(&self.peers, self.me, &self.log, self.now, &self.tcp);
        self.run_for(STEP);
    }

    pub fn run_for(&mut self, time: Duration) {
        self.run_in_steps(time, STEP);
    }

    /// The member runs, and hears the others' heartbeats, only once in each `step`.
    pub fn run_in_steps(&mut self, time: Duration, step: Duration) {
        for _ in 0..time.div_duration_f64(step) as u32 {
            self.now = Now { instant: self.now.instant + step, time: self.now.time + step };
            let certified =
                self.claimed_height.or(self.final_header().map(|header| header.height)).unwrap_or_default();
            let progress = Progress {
                ring: RING,
                epoch: Epoch(0),
                view: View(0),
                certified,
                fit: true,
                busy: self.all_say_busy,
                delay_ms: 0,
                has_content_before: None,
                is_nearly_full: false,
            };
            for other in self.others() {
                let delay_ms = if self.say_delayed.contains(&other) { 1000 } else { 0 };
                self.heartbeat(other, Progress { delay_ms, ..progress });
            }
        }
    }

    /// The member runs on time, and hears nothing.
    pub fn run_alone(&mut self, time: Duration) {
        for _ in 0..time.div_duration_f64(STEP) as u32 {
            self.now = Now { instant: self.now.instant + STEP, time: self.now.time + STEP };
            self.handle(Input::Event(Event::Doubts(Vec::new())));
        }
    }

    pub fn free_the_workers(&mut self) {
        self.workers_are_stuck = false;
        while !self.jobs.is_empty() {
            let job = self.jobs.remove(0);
            self.handle(Input::Computed(job.run()));
        }
        self.run_for(STEP);
    }

    pub fn throttles(&self, server: u32) -> bool {
        let now = self.now.instant;
        self.admission.is_limited(now, self.admission.account(now, Peer::Server(ServerId(server))))
    }

    pub fn others(&self) -> Vec<u32> {
        (0..MEMBERS).filter(|server| *server != self.me).collect()
    }

    pub fn receive(&mut self, from: u32, message: ToConsensus) {
        let (from, message, now) =
            (Peer::Server(ServerId(from)), Message::Consensus(message), self.now.instant);
        if self.admission.admit(now, (from, self.admission.account(now, from)), &message, 0).is_ok() {
            self.handle(Input::Message(from, message));
        }
    }

    pub fn heartbeat(&mut self, from: u32, progress: Progress) {
        self.receive(from, ToConsensus::Heartbeat(vec![progress], Pulse::default()));
    }

    pub fn hear(&mut self, from: u32, message: ToMember) {
        self.receive(from, ToConsensus::Member { ring: RING, epoch: Epoch(0), message });
    }

    /// Moves the clocks on to the member's deadline, and polls it.
    pub fn wake(&mut self) {
        let sleep = self.member.deadline().expect("a member has timers").since(self.now.instant);
        self.now = Now { instant: self.now.instant + sleep, time: self.now.time + sleep };
        self.handle(Input::Event(Event::Doubts(Vec::new())));
    }

    /// The member gets all these messages before its next poll.
    pub fn hear_together(&mut self, messages: impl IntoIterator<Item = (u32, ToMember)>) {
        let input = |(from, message)| {
            let message = ToConsensus::Member { ring: RING, epoch: Epoch(0), message };
            Input::Message(Peer::Server(ServerId(from)), Message::Consensus(message))
        };
        self.handle_together(messages.into_iter().map(input).collect());
    }

    pub fn handle(&mut self, input: Input) {
        self.handle_together(vec![input]);
    }

    fn handle_together(&mut self, mut inputs: Vec<Input>) {
        while !inputs.is_empty() {
            let mut out = Vec::new();
            inputs.drain(..).for_each(|input| self.member.handle(self.now, input, &mut out));
            match self.only_hurries {
                true => self.member.handle(self.now, Input::Event(keel_machine::Event::Hurry), &mut out),
                false => self.member.poll(self.now, &mut out),
            }
            inputs.extend(out.iter().filter_map(|action| self.carry_out(action)));
            self.actions.extend(out);
            if let Some(ticket) = self.sync.take_if(|_| !self.disk_is_stuck) {
                self.synced = self.log.len();
                inputs.push(Input::Synced(ticket));
            }
        }
    }

    fn carry_out(&mut self, action: &Action) -> Option<Input> {
        self.admission.observe(self.now.instant, action);
        match action {
            Action::Write(Write::Record(record)) => self.log.push(record.clone()),
            Action::Sync(ticket) => self.sync = Some(*ticket),
            Action::Compute(job) if self.workers_are_stuck || !self.jobs.is_empty() => {
                self.jobs.push(job.clone())
            }
            Action::Compute(job) => return Some(Input::Computed(job.run())),
            Action::Sign(key, root) => return Some(Input::Signed(key.sign(root))),
            Action::Send(
                to,
                Message::Consensus(ToConsensus::Member { message: ToMember::Fetch { header, .. }, .. }),
            ) => {
                let full_block = self.peers.full_block(header).filter(|_| !self.blocks_are_withheld)?;
                let message = ToMember::Fetched { header: *header, full_blocks: vec![full_block] };
                let fetched = ToConsensus::Member { ring: RING, epoch: Epoch(0), message };
                return Some(Input::Message(*to, Message::Consensus(fetched)));
            }
            _ => {}
        }
        None
    }
}

/// What the other members do. Each method returns once the member has handled its messages.
impl Stage {
    /// A new, unique block. It makes a fork if its parent has a child already.
    pub fn child(&mut self, parent: &Header, view: u64) -> Header {
        self.block_of(parent, view, vec![futile()])
    }

    pub fn block_of(&mut self, parent: &Header, view: u64, ops: Vec<Op>) -> Header {
        self.peers.build(parent, view, self.now.time, ops)
    }

    /// A chain from the genesis.
    pub fn chain<const N: usize>(&mut self, view: u64) -> [Header; N] {
        let mut tip = self.peers.genesis.clone();
        std::array::from_fn(|_| {
            tip = self.child(&tip, view);
            tip.clone()
        })
    }

    pub fn propose(&mut self, view: u64, header: &Header) {
        let full_block = self.peers.full_block(&header.hash()).unwrap();
        self.hear(view as u32 % MEMBERS, ToMember::Propose { view: View(view), full_block });
        self.run_for(MOMENT);
    }

    pub fn votes(&mut self, voters: &[u32], phase: Phase, view: u64, header: &Header) {
        for voter in voters {
            self.hear(*voter, ToMember::Vote(self.peers.vote(*voter, phase, view, header)));
        }
        self.run_for(MOMENT);
    }

    /// The others' proof that they prepared this header.
    pub fn lock(&self, view: u64, header: &Header) -> Lock {
        Some(self.peers.quorum(&self.others(), Phase::Prepare, view, header))
    }

    pub fn complain(&mut self, members: &[u32], view: u64) {
        members.iter().for_each(|member| self.hear(*member, ToMember::Complain(View(view))));
        self.run_for(STEP);
    }

    /// Has the view's leader begin the view, on a lock that all the other members report.
    pub fn begin_view(&mut self, view: u64, base: Lock) {
        let locks = Vec::from_iter(self.others().into_iter().map(|member| (member, base.clone())));
        self.hear(view as u32 % MEMBERS, self.peers.new_view(view, &locks, base));
        self.run_for(MOMENT);
    }

    /// An empty answer to the member's SYNC.
    pub fn sync_info(&self) -> SyncInfo {
        let nonce = self.said().find_map(|message| match message {
            ToMember::GetSyncInfo { nonce } => Some(*nonce),
            _ => None,
        });
        SyncInfo {
            nonce: nonce.expect("a member calls the roll"),
            epoch_changes: Vec::new(),
            certificate: None,
            lock: None,
            your_votes: Vec::new(),
            your_view_change: None,
            is_in_touch: true,
            reservation: None,
        }
    }

    pub fn answer(&mut self, members: &[u32], sync_info: SyncInfo) {
        members.iter().for_each(|member| self.hear(*member, ToMember::SyncInfo(Box::new(sync_info.clone()))));
        self.run_for(STEP);
    }

    pub fn answer_the_roll(&mut self) {
        self.answer(&self.others(), self.sync_info());
    }

    pub fn submit(&mut self, entry: Entry) {
        self.submit_as(entry, Intent::Order);
    }

    pub fn submit_as(&mut self, entry: Entry, intent: Intent) {
        self.submit_update(Update { entry, content: Default::default() }, intent);
    }

    pub fn submit_update(&mut self, update: Update, intent: Intent) {
        let reply_to = ReplyTo { tag: Tag(0), ring: RING, epoch: Epoch(0), mark: None };
        self.ask(ToConsensus::Submit { reply_to, update, intent, patience_ms: self.patience_ms, sent_ms: 0 });
    }

    /// Sends an order, and returns the activity that the member then reports.
    pub fn instruct(&mut self, proven_order: ProvenOrder) -> Activity {
        self.send_order(proven_order, None).expect("the order is valid").seats[0].activity
    }

    /// Sends an order, and returns the member's report unless it declines.
    pub fn send_order(&mut self, proven_order: ProvenOrder, prepared: Lock) -> Option<Report> {
        let instruction = Instruction { ring: RING, proven_order, epoch_changes: Vec::new(), prepared };
        self.ask_for_report(ToConsensus::AdminOrder(Tag(0), Box::new(instruction)))
    }

    /// How many replicas the server has open.
    pub fn replicas(&mut self) -> usize {
        self.ask_for_report(ToConsensus::GetStatus(Tag(0))).expect("anyone may survey").seats.len()
    }

    fn ask_for_report(&mut self, message: ToConsensus) -> Option<Report> {
        let before = self.actions.len();
        self.ask(message);
        self.actions[before..].iter().find_map(|action| match action {
            Action::Send(_, Message::Reply(_, Reply::Report(report))) => Some((**report).clone()),
            _ => None,
        })
    }

    fn ask(&mut self, message: ToConsensus) {
        let client = Peer::Client(Link { number: 0, key: key("link", 0).public() });
        self.handle(Input::Message(client, Message::Consensus(message)));
    }

    /// Waits for the member's next heartbeats.
    pub fn says_it_is_fit(&mut self) -> bool {
        let before = self.actions.len();
        self.run_for(MOMENT);
        self.actions[before..].iter().any(|action| {
            matches!(action, Action::Send(_, Message::Consensus(ToConsensus::Heartbeat(rings, _))) if rings[0].fit)
        })
    }

    /// The member's attestation for a fresh read, if it gives one.
    pub fn attestation(&mut self) -> Option<Attestation> {
        let before = self.actions.len();
        self.receive(SECONDARY, ToConsensus::Attest { ring: RING, nonce: Hash::default() });
        self.run_for(STEP);
        self.actions[before..].iter().find_map(|action| match action {
            Action::Send(_, Message::Reads(ToReads::Attested { attestation, .. })) => {
                Some(attestation.clone())
            }
            _ => None,
        })
    }
}

/// What the member did.
impl Stage {
    pub fn said(&self) -> impl DoubleEndedIterator<Item = &ToMember> {
        self.actions.iter().filter_map(|action| match action {
            Action::Send(_, Message::Consensus(ToConsensus::Member { message, .. }))
            | Action::Broadcast(_, Message::Consensus(ToConsensus::Member { message, .. })) => Some(message),
            _ => None,
        })
    }

    /// The entries of all the member's proposals.
    pub fn proposed(&self) -> Vec<&Entry> {
        let blocks = self.said().filter_map(|message| match message {
            ToMember::Propose { full_block, .. } => Some(&full_block.block),
            _ => None,
        });
        blocks.flat_map(|block| &block.batch.entries).collect()
    }

    pub fn vote(&self, phase: Phase, view: u64, header: &Header) -> Option<Vote> {
        self.said().find_map(|message| match message {
            ToMember::Vote(vote)
                if (vote.phase, vote.vote_target) == (phase, header.vote_target(View(view))) =>
            {
                Some(vote.clone())
            }
            _ => None,
        })
    }

    pub fn prepared(&self, view: u64, header: &Header) -> bool {
        self.vote(Phase::Prepare, view, header).is_some()
    }

    pub fn committed(&self, view: u64, header: &Header) -> bool {
        self.vote(Phase::Commit, view, header).is_some()
    }

    /// The member's latest VIEW-CHANGE.
    pub fn view_change(&self) -> Option<ViewChange> {
        self.said().rev().find_map(|message| match message {
            ToMember::ViewChange { signed, .. } => Some(signed.clone()),
            _ => None,
        })
    }

    /// The member's latest complaint.
    pub fn complaint(&self) -> Option<View> {
        self.said().rev().find_map(|message| match message {
            ToMember::Complain(view) => Some(*view),
            _ => None,
        })
    }

    pub fn final_header(&self) -> Option<Header> {
        self.actions.iter().rev().find_map(|action| match action {
            Action::Tell(_, Event::Certified { snapshot, .. }) => Some(snapshot.certificate.header.clone()),
            _ => None,
        })
    }

    pub fn noticed(&self, what: RareEvent) -> bool {
        self.actions.iter().any(|action| matches!(action, Action::Notice(Notice::Rare(_, it)) if *it == what))
    }
}
