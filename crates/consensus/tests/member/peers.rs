//! What the other members can make: blocks, votes, and the proofs built from them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_execution::{Executed, Rules};
use keel_machine::Snapshot;
use keel_proof::catalog::{Record, User};
use keel_proof::map::MemoryNodes;
use keel_proof::{Administrators, Block, Claim, Directory, Entry, Epoch, Founding, Hash, Header, Member, Op};
use keel_proof::{
    BatchSignature, Phase, QuorumCert, Request, RingId, RingPlan, Role, SecretKey, Server, ServerId, Site,
};
use keel_proof::{Certificate, EpochChain, VersionNumber};
use keel_proof::{
    Command, MemberChange, NextMember, OfferedKey, Order, ProvenOrder, SiteId, Time, Verifier, View,
};
use keel_wire::consensus::{FullBlock, NewView, ToMember, ViewChange, Vote};

pub const RING: RingId = RingId::CATALOG;
pub const DAWN: Time = Time(1_800_000_000_000_000);

/// Server `n` leads view `n`. There are two more servers: a secondary, and a primary with no seat.
pub const MEMBERS: u32 = 4;
pub const SECONDARY: u32 = 4;
pub const SPARE: u32 = 5;

pub type Lock = Option<Arc<QuorumCert>>;

pub struct Peers {
    pub rules: Rules,
    pub genesis: Header,
    built: BTreeMap<Hash, (Option<Arc<Block>>, Executed)>,
    requests: u64,
}

pub fn key(kind: &str, number: u32) -> SecretKey {
    SecretKey::from_seed(Hash::of(kind, &number).0)
}

fn second_key() -> OfferedKey {
    OfferedKey::new(&key("second voting", 0), key("identity", 0).public())
}

/// The operation that ends the first epoch, if a member asks for it.
pub fn rekey() -> Op {
    Op::Rekey { epoch: Epoch(0), voting: second_key() }
}

/// An operation that a member may submit any number of times, and that always gets a certified refusal.
pub fn futile() -> Op {
    Op::Rekey { epoch: Epoch(9), voting: second_key() }
}

fn founding() -> Founding {
    let site = |id: u32| SiteId((id % MEMBERS) as u16);
    let identity = |id| key("identity", id).public();
    let round_trips_ms = Vec::from_iter((0..MEMBERS).map(|other| (site(other), 30)));
    let server = |id| Server {
        id: ServerId(id),
        name: format!("server{id}"),
        site: site(id),
        role: if id == SECONDARY { Role::Secondary } else { Role::Primary },
        address: String::new(),
        identity: identity(id),
    };
    let member = |id| Member {
        server: ServerId(id),
        site: site(id),
        identity: identity(id),
        voting: key("voting", id).public(),
    };
    Founding {
        name: "scripted".into(),
        time: DAWN,
        administrators: Administrators { keys: [key("administrator", 0).public()].into(), threshold: 1 },
        sites: (0..MEMBERS)
            .map(|id| Site {
                id: site(id),
                name: format!("site{id}"),
                round_trips_ms: round_trips_ms.clone(),
            })
            .collect(),
        servers: (0..=SPARE).map(server).collect(),
        rings: vec![RingPlan {
            ring: RING,
            appointment: None,
            ruleset: keel_proof::Ruleset::NEWEST,
            members: (0..MEMBERS).map(member).collect(),
        }],
    }
}

impl Peers {
    pub fn new() -> Self {
        let directory = Arc::new(Directory::new(founding()).unwrap());
        let committee = Arc::clone(&directory.rings[&RING]);
        let rules = Rules { directory, committee, verifier: Verifier::default() };
        let genesis = rules.genesis(Arc::new(MemoryNodes::default()));
        let header = genesis.header.clone();
        Self { rules, built: [(header.hash(), (None, genesis))].into(), genesis: header, requests: 0 }
    }

    /// A unique request, signed with the identity key of `author`.
    pub fn entry(&mut self, author: u32, time: Time, op: Op) -> Entry {
        self.requests += 1;
        let (author, committee) = (key("identity", author), &self.rules.committee);
        let request = Request {
            cluster: committee.cluster,
            author: author.public(),
            expires: time + Duration::from_secs(60),
            nonce: self.requests,
            key: committee.range.start.clone(),
            op,
        };
        Entry { signed: request.sign(&author), receipts: Vec::new() }
    }

    /// The order that enrols the members' identity keys as users, whose requests then count as work.
    pub fn enrolment(&self) -> Op {
        let user =
            |id: u32| User { key: key("identity", id).public(), name: format!("user{id}"), revoked: false };
        let records = (0..MEMBERS).map(|id| (VersionNumber(0), Record::User(user(id)))).collect();
        let order = Order::new(self.rules.committee.cluster, Command::Publish(records));
        Op::Order(Box::new(order.signed_by(&key("administrator", 0))))
    }

    /// A valid block of these operations.
    pub fn build(&mut self, parent: &Header, view: u64, time: Time, ops: Vec<Op>) -> Header {
        let entries = ops.into_iter().map(|op| self.entry(0, time, op)).collect();
        self.build_of(parent, view, time, entries)
    }

    pub fn build_of(&mut self, parent: &Header, view: u64, time: Time, entries: Vec<Entry>) -> Header {
        let mut draft = self.rules.draft(parent, &self.built[&parent.hash()].1.state, View(view), time);
        for entry in entries {
            draft.push(entry).unwrap();
        }
        let (block, executed) = draft.finish().unwrap();
        let header = block.header.clone();
        self.built.insert(header.hash(), (Some(Arc::new(block)), executed));
        header
    }

    /// The state of a block that was built here, as a state transfer would deliver it.
    pub fn snapshot(&self, header: &Header) -> Snapshot {
        let Rules { committee, verifier, .. } = &self.rules;
        let certificate = Certificate(self.quorum(&[0, 1, 2], Phase::Commit, 0, header));
        Snapshot {
            epoch_chain: EpochChain::new(Arc::clone(committee)),
            certificate: verifier.certificate(committee, certificate).unwrap(),
            state: self.built[&header.hash()].1.state.clone(),
        }
    }

    pub fn full_block(&self, header: &Hash) -> Option<FullBlock> {
        let block = self.built.get(header)?.0.clone()?;
        Some(FullBlock { contents: vec![Default::default(); block.batch.entries.len()], block })
    }

    /// An order to vote no more in the first epoch.
    pub fn fence(&self) -> ProvenOrder {
        self.proven_order(Command::Fence { ring: RING, epoch: Epoch(0) })
    }

    /// An order for the spare server to take the seat at its site.
    pub fn member_change(&self) -> ProvenOrder {
        let next_member = |id| {
            let Server { id, site, identity, .. } = self.rules.directory.servers[&ServerId(id)];
            NextMember { server: id, site, identity }
        };
        let (from, to) = (self.rules.committee.servers().collect(), [0, SPARE, 2, 3].map(next_member).into());
        self.proven_order(Command::ChangeMembers(MemberChange {
            seating: None,
            ring: RING,
            from,
            to,
            expires: Time(u64::MAX),
        }))
    }

    /// The order for a handover to these members.
    pub fn move_to(&self, next: &keel_proof::Committee) -> Option<Box<ProvenOrder>> {
        let (old, expires) = (&self.rules.committee, keel_proof::Time(u64::MAX));
        let (ring, seating, from, to) =
            (old.ring, old.seating(), old.servers().collect(), next.next_members());
        let change = keel_proof::MemberChange { ring, seating, from, to, expires };
        Some(self.proven_order(Command::ChangeMembers(change)).into())
    }

    fn proven_order(&self, command: Command) -> ProvenOrder {
        let directory = &self.rules.directory;
        let order = Order::new(directory.cluster, command).signed_by(&key("administrator", 0));
        ProvenOrder::new(directory.founding.founding_summary(), Vec::new(), order)
    }

    pub fn batch_signature(&self, by: u32, claim: Claim) -> BatchSignature {
        BatchSignature::alone(&key("voting", by), &self.rules.committee.statement(claim))
    }

    pub fn vote(&self, by: u32, phase: Phase, view: u64, header: &Header) -> Vote {
        let vote_target = header.vote_target(View(view));
        Vote {
            phase,
            vote_target,
            batch_signature: self.batch_signature(by, Claim::Vote(phase, vote_target)),
        }
    }

    pub fn quorum(&self, voters: &[u32], phase: Phase, view: u64, header: &Header) -> Arc<QuorumCert> {
        let votes = voters
            .iter()
            .map(|by| (ServerId(*by), self.vote(*by, phase, view, header).batch_signature))
            .collect();
        Arc::new(QuorumCert { phase, view: View(view), header: header.clone(), votes })
    }

    fn statement(&self, by: u32, view: u64, lock: &Lock) -> ViewChange {
        let (view, lock) = (View(view), lock.as_ref().map(|lock| lock.vote_target()));
        ViewChange { view, lock, batch_signature: self.batch_signature(by, Claim::ViewChange { view, lock }) }
    }

    pub fn view_change(&self, by: u32, view: u64, lock: Lock) -> ToMember {
        ToMember::ViewChange { signed: self.statement(by, view, &lock), lock }
    }

    /// A NEW-VIEW with a VIEW-CHANGE from each of these members for its lock. It names `base`, which need not be
    /// the right one.
    pub fn new_view(&self, view: u64, locks: &[(u32, Lock)], base: Lock) -> ToMember {
        let changes =
            locks.iter().map(|(by, lock)| (ServerId(*by), self.statement(*by, view, lock))).collect();
        ToMember::NewView(NewView { view: View(view), changes, base })
    }
}
