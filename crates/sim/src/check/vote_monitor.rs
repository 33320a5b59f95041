//! Sees every message that a server sends, and so knows what each member really signed. It checks that:
//!
//! - An honest member never signs two votes for one position, never votes in a view that it has left, and never
//!   reports a lock below one of its own commit votes. This holds across restarts too.
//! - Within a view, an honest member prepares along one chain, unless the ring has prepared another.
//! - No two servers make different headers final at one height.
//! - Every certificate that a user accepts rests on commit votes that 2f+1 members really cast.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_proof::{Block, Key, Request, RequestKey, RingId, ServerId, Verifier, View};
use keel_proof::{
    Certificate, Claim, Committee, Directory, Epoch, EpochChain, Hash, Header, Height, Phase, Position,
    VoteTarget,
};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};
use keel_wire::reads::ToReads;
use keel_wire::reply::{CarriedVote, Reply};

use super::Suspects;
use super::verdict::{Verdict, require};
use crate::history::{Call, Told};

const CONSISTENT: &str = "no conflicting votes";

pub struct VoteMonitor {
    seats: BTreeMap<(ServerId, RingId, Epoch), SignedByMember>,
    /// When each member last sent a vote, and when its heartbeat last said that it was fit to vote.
    pub last_votes: BTreeMap<(ServerId, RingId), Duration>,
    pub last_fit: BTreeMap<(ServerId, RingId), Duration>,
    /// When each member's latest final header first became final on any server. It has all that was saved until then.
    pub level_as_of: BTreeMap<(ServerId, RingId), Duration>,
    first_final: BTreeMap<Hash, Duration>,
    finals: BTreeMap<(RingId, Height), Header>,
    /// Whether a later era may have other headers, because saves may have been lost.
    pub may_drop_histories: bool,
    /// The epoch of the first final block that holds each request.
    ordered: BTreeMap<RequestKey, Epoch>,
    /// The parent of every header that was proposed.
    parents: BTreeMap<Hash, Hash>,
    /// For each ring, the longest epoch chain that any server has.
    epoch_chains: BTreeMap<RingId, EpochChain>,
}

/// All that one member signed in one epoch.
#[derive(Default)]
struct SignedByMember {
    votes: BTreeMap<(Phase, Position), Hash>,
    entered: View,
}

impl VoteMonitor {
    pub fn new(directory: &Directory) -> Self {
        let epoch_chains =
            directory.rings.keys().filter_map(|ring| Some((*ring, directory.epoch_chain(*ring)?))).collect();
        Self {
            seats: BTreeMap::new(),
            last_votes: BTreeMap::new(),
            last_fit: BTreeMap::new(),
            level_as_of: BTreeMap::new(),
            first_final: BTreeMap::new(),
            finals: BTreeMap::new(),
            may_drop_histories: false,
            ordered: BTreeMap::new(),
            parents: BTreeMap::new(),
            epoch_chains,
        }
    }

    pub fn committee(&self, ring: RingId) -> &Committee {
        self.epoch_chains[&ring].committee()
    }

    pub fn rings(&self) -> Vec<RingId> {
        self.epoch_chains.keys().copied().collect()
    }

    /// The committees whose range has included the key, from epoch `since` on and through any splits. The newest
    /// committee is included even if it is older than `since`, because a user may learn of an epoch first.
    pub fn committees_since(&self, key: &Key, since: Epoch) -> Vec<&Committee> {
        let later = self.epoch_chains.values().flat_map(|epoch_chain| {
            let since = since.min(epoch_chain.committee().epoch);
            epoch_chain.committees().iter().filter(move |committee| committee.epoch >= since)
        });
        later.map(|committee| &**committee).filter(|committee| committee.range.contains(key)).collect()
    }

    /// The epoch in which the request was ordered. The certificate that a user gets for it may be of a later
    /// epoch.
    pub fn ordered_in(&self, request: &Request) -> Option<Epoch> {
        self.ordered.get(&request.request_key()).copied()
    }

    /// Records the epoch of each request in a final block.
    pub fn note_order(&mut self, block: &Block) {
        for entry in &block.batch.entries {
            let first = self.ordered.entry(entry.signed.request.request_key()).or_insert(block.header.epoch);
            *first = block.header.epoch.min(*first);
        }
    }

    /// Records a message that a server sends, and checks any vote or view change in it against the earlier ones.
    pub fn sent(
        &mut self,
        now: Duration,
        server: ServerId,
        message: &Message,
        suspects: &Suspects,
    ) -> Verdict {
        let (ring, epoch, claim) = match message {
            Message::Consensus(ToConsensus::Member { ring, epoch, message: ToMember::Vote(vote) }) => {
                self.last_votes.insert((server, *ring), now);
                (*ring, *epoch, Claim::Vote(vote.phase, vote.vote_target))
            }
            Message::Consensus(ToConsensus::Member {
                ring,
                epoch,
                message: ToMember::ViewChange { signed, .. },
            }) => (*ring, *epoch, Claim::ViewChange { view: signed.view, lock: signed.lock }),
            Message::Reply(_, Reply::Vote { view, header, .. })
            | Message::Reads(ToReads::Carried(_, CarriedVote { view, header, .. })) => {
                (header.ring, header.epoch, Claim::Vote(Phase::Commit, header.vote_target(*view)))
            }
            Message::Consensus(ToConsensus::Member {
                message: ToMember::Propose { full_block, .. }, ..
            }) => {
                self.parents.insert(full_block.block.header.hash(), full_block.block.header.parent);
                return Ok(());
            }
            Message::Consensus(ToConsensus::Heartbeat(rings, _)) => {
                self.last_fit.extend(
                    rings
                        .iter()
                        .filter(|progress| progress.fit)
                        .map(|progress| ((server, progress.ring), now)),
                );
                return Ok(());
            }
            _ => return Ok(()),
        };
        let on_one_chain = !matches!(claim, Claim::Vote(Phase::Prepare, vote_target) if self.is_off_chain(server, ring, epoch, vote_target));
        let consistent = self.seats.entry((server, ring, epoch)).or_default().add(claim) && on_one_chain;
        require(consistent || suspects.may_sign_anything(server), CONSISTENT, || {
            format!("at {now:.4?} s{server} signed {claim:?} in ring {ring}, epoch {epoch}")
        })
    }

    /// Whether a prepare vote breaks the member's chain in its view. The header must descend from the member's
    /// last prepare vote, or from a header at least as high for which so many members voted that it may be
    /// prepared.
    fn is_off_chain(
        &self,
        server: ServerId,
        ring: RingId,
        epoch: Epoch,
        VoteTarget { position, mut header }: VoteTarget,
    ) -> bool {
        let prepare = |height| (Phase::Prepare, Position { view: position.view, height });
        let votes_of = |server| self.seats.get(&(server, ring, epoch)).map(|signed| &signed.votes);
        let in_view = votes_of(server)
            .and_then(|votes| votes.range(prepare(Height(0))..prepare(position.height)).next_back());
        let Some(((_, last), _)) = in_view else { return false };
        let Some(committee) = self.epoch_chains.get(&ring).map(EpochChain::committee) else { return false };
        for height in (last.height.0..position.height.0).rev() {
            // The ancestry is unknown if the monitor never saw the header proposed.
            let Some(parent) = self.parents.get(&header) else { return false };
            header = *parent;
            let voted_for = |server: &ServerId| {
                votes_of(*server).is_some_and(|votes| votes.get(&prepare(Height(height))) == Some(&header))
            };
            if voted_for(&server) || committee.servers().filter(voted_for).count() > committee.faults() {
                return false;
            }
        }
        true
    }

    /// Records the headers that a server has made final, and checks that no other node has different ones.
    pub fn finalized<'a>(
        &mut self,
        now: Duration,
        server: ServerId,
        epoch_chain: &EpochChain,
        mut headers: impl Iterator<Item = &'a Header>,
    ) -> Verdict {
        let committee = epoch_chain.committee();
        if self
            .epoch_chains
            .get(&committee.ring)
            .is_none_or(|known| known.committee().epoch < committee.epoch)
        {
            self.epoch_chains.insert(committee.ring, epoch_chain.clone());
            epoch_chain
                .child_rings(Epoch(0))
                .for_each(|new| _ = self.epoch_chains.entry(new.ring()).or_insert(new));
        }
        headers.try_for_each(|header| {
            let first = *self.first_final.entry(header.hash()).or_insert(now);
            self.level_as_of.insert((server, committee.ring), first);
            self.check_final(header, || format!("s{server}"))
        })
    }

    fn check_final(&mut self, header: &Header, who: impl Fn() -> String) -> Verdict {
        let first = self.finals.entry((header.ring, header.height)).or_insert_with(|| header.clone());
        if self.may_drop_histories && first.era < header.era {
            *first = header.clone();
        }
        require(first == header || self.may_drop_histories && first.era > header.era, "never a fork", || {
            format!("{} has another header {} in ring {}", who(), header.height, header.ring)
        })
    }

    /// Checks that the certificate which a user accepted is no fork, and that 2f+1 members really cast its votes.
    pub fn check_certificate(&mut self, call: &Call, verifier: &Verifier, suspects: &Suspects) -> Verdict {
        let certificate: &Certificate = match call.told() {
            Some(Told::Outcome(told)) => &told.certificate,
            Some(Told::Found(told, _)) => &told.certificate,
            None => return Ok(()),
        };
        let (header, vote_target) = (&certificate.header, certificate.vote_target());
        self.check_final(header, || format!("u{}", call.user))?;
        // A user may learn of an epoch before any server has reported the epoch to the monitor.
        let Some(committee) = self
            .epoch_chains
            .get(&header.ring)
            .and_then(|epoch_chain| epoch_chain.committee_at(header.epoch))
        else {
            return Ok(());
        };
        let statement = committee.statement(Claim::Vote(Phase::Commit, vote_target));
        let mut signers = BTreeSet::<&ServerId>::new();
        for (server, batch_signature) in &certificate.votes {
            let cast = self
                .seats
                .get(&(*server, header.ring, header.epoch))
                .is_some_and(|votes| votes.committed(vote_target));
            let verified = committee
                .member(*server)
                .and_then(|member| verifier.batch_signature(&member.voting, &statement, batch_signature));
            signers.extend(
                (verified.is_ok() && (cast || suspects.may_sign_anything(*server))).then_some(server),
            );
        }
        require(3 * signers.len() > 2 * committee.members.len(), "2f+1 signatures", || {
            format!("u{} believed {vote_target:?} on the word of {signers:?}", call.user)
        })
    }
}

impl SignedByMember {
    /// Records a claim, and returns whether it is consistent with the member's earlier claims.
    fn add(&mut self, claim: Claim) -> bool {
        match claim {
            Claim::Vote(phase, VoteTarget { position, header }) => {
                match self.votes.insert((phase, position), header) {
                    Some(earlier) => earlier == header,
                    None => position.view >= self.entered,
                }
            }
            Claim::ViewChange { view, lock } => {
                self.entered = self.entered.max(view);
                let earlier_views = (Phase::Commit, Position::default())
                    ..(Phase::Commit, Position { view, height: Height(0) });
                let committed =
                    self.votes.range(earlier_views).next_back().map(|((_, position), _)| *position);
                lock.map(|lock| lock.position) >= committed
            }
            _ => true,
        }
    }

    fn committed(&self, vote_target: VoteTarget) -> bool {
        self.votes.get(&(Phase::Commit, vote_target.position)) == Some(&vote_target.header)
    }
}
