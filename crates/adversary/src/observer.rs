//! What an attacker learns by watching the honest machine: its keys, its rings, and who leads them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use keel_machine::{Action, Context, Event, Input, Notice, Part, Snapshot, Write};
use keel_proof::{BatchSignature, Block, Claim, Committee, RingId, ServerId};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};

use crate::Adversary;

/// More than a leader ever has in flight.
const PROPOSALS_KEPT: usize = 1024;

pub(crate) struct Observer {
    pub part: Part,
    pub context: Context,
    pub adversary: Adversary,
    rings: BTreeMap<RingId, Ring>,
}

#[derive(Default)]
struct Ring {
    snapshot: Option<Snapshot>,
    leader: Option<ServerId>,
    /// This server's own proposals above the snapshot, oldest first.
    proposals: VecDeque<Arc<Block>>,
}

impl Observer {
    pub fn new(adversary: Adversary, part: Part, context: Context) -> Self {
        Self { part, context, adversary, rings: BTreeMap::new() }
    }

    pub fn watch_input(&mut self, input: &Input) {
        match input {
            Input::Event(Event::Certified { snapshot, .. }) => self.keep(snapshot),
            Input::Event(Event::Directory(directory)) => self.context.directory = Arc::clone(directory),
            _ => {}
        }
    }

    pub fn watch_action(&mut self, action: &Action) {
        match action {
            Action::Write(Write::Record(record)) => {
                for key in keel_consensus::keys_in(record) {
                    self.adversary.keys().insert(key.public(), key);
                }
            }
            Action::Tell(_, Event::Certified { snapshot, .. }) => self.keep(snapshot),
            Action::Checkpoint(_, snapshots) => snapshots.iter().for_each(|snapshot| self.keep(snapshot)),
            Action::Notice(Notice::View { ring, leader, .. }) => {
                self.rings.entry(*ring).or_default().leader = Some(*leader);
            }
            Action::Send(_, message) | Action::Broadcast(_, message) => self.watch_proposal(message),
            _ => {}
        }
    }

    fn watch_proposal(&mut self, message: &Message) {
        if let Message::Consensus(ToConsensus::Member {
            ring,
            message: ToMember::Propose { full_block, .. },
            ..
        }) = message
        {
            let proposals = &mut self.rings.entry(*ring).or_default().proposals;
            proposals.push_back(Arc::clone(&full_block.block));
            proposals.drain(..proposals.len().saturating_sub(PROPOSALS_KEPT));
        }
    }

    fn keep(&mut self, snapshot: &Snapshot) {
        let header = &snapshot.certificate.header;
        let ring = self.rings.entry(snapshot.ring()).or_default();
        if ring.snapshot.as_ref().is_none_or(|kept| kept.certificate.header.height < header.height) {
            ring.proposals.retain(|block| block.header.height > header.height);
            ring.snapshot = Some(snapshot.clone());
        }
    }

    pub fn me(&self) -> ServerId {
        self.context.me
    }

    pub fn snapshot(&self, ring: RingId) -> Option<&Snapshot> {
        self.rings.get(&ring)?.snapshot.as_ref()
    }

    pub fn proposals(&self, ring: RingId) -> impl Iterator<Item = &Arc<Block>> {
        self.rings.get(&ring).into_iter().flat_map(|ring| &ring.proposals)
    }

    pub fn committee(&self, ring: RingId) -> Option<&Arc<Committee>> {
        let newest = self.snapshot(ring).map(|snapshot| snapshot.epoch_chain.committee());
        newest.or_else(|| self.context.directory.rings.get(&ring))
    }

    pub fn leader(&self, ring: RingId) -> Option<ServerId> {
        let first = || self.committee(ring).map(|committee| committee.leader(committee.first_view).server);
        self.rings.get(&ring).and_then(|ring| ring.leader).or_else(first)
    }

    pub fn leads(&self, ring: RingId) -> bool {
        self.part == Part::Consensus && self.leader(ring) == Some(self.me())
    }

    pub fn rings_led(&self) -> impl Iterator<Item = RingId> + '_ {
        self.rings.keys().copied().filter(|ring| self.leads(*ring))
    }

    /// Signs a claim with the server's real voting key. A server that is not a member of the ring uses its
    /// identity key.
    pub fn sign(&self, ring: RingId, claim: Claim) -> Option<BatchSignature> {
        let committee = self.committee(ring)?;
        let key = match committee.member(self.me()) {
            Ok(member) => self.adversary.keys().get(&member.voting)?.clone(),
            Err(_) => self.context.identity.clone(),
        };
        Some(BatchSignature::alone(&key, &committee.statement(claim)))
    }
}
