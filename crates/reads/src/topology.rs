//! This server's place in the cluster, which decides where it gets each ring's blocks.
//!
//! A site's secondaries form a heap, in the order of their [`Placement`], and the heap's root follows the nearest
//! member. So a ring's tree enters each site once, and every server can compute the tree's shape. A server follows
//! only members and servers that rank before it, which rules out cycles.

use std::sync::Arc;
use std::time::Duration;

use keel_machine::Context;
use keel_proof::{Committee, Directory, EpochChain, Hash, Placement, RingId, Role, ServerId, SiteId};

const FAN_OUT: usize = 4;

pub struct Topology {
    pub context: Context,
    pub site: SiteId,
    pub role: Role,
    /// See [`Ctx::next_beat`](crate::ctx::Ctx::next_beat).
    pub phase: Duration,
}

impl Topology {
    pub fn new(context: Context) -> Self {
        let me = context.directory.servers.get(&context.me).expect("a server is in its own directory");
        let (site, role) = (me.site, me.role);
        let Hash([low, high, ..]) = Hash::of("keel/tree/phase", &context.entropy);
        Self { context, site, role, phase: Duration::from_millis(u16::from_le_bytes([low, high]).into()) }
    }

    fn placement(&self) -> &Placement {
        self.context.directory.placement(self.site)
    }

    pub fn with_directory(&self, directory: Arc<Directory>) -> Self {
        Self::new(Context { directory, ..self.context.clone() })
    }

    pub fn has_seat_in(&self, committee: &Committee) -> bool {
        committee.servers().any(|member| member == self.context.me)
    }

    /// Whether this server follows the ring even without readers. Every server follows the catalog. A site's second
    /// secondary must, or it could not take over as keeper.
    pub fn always_follows(&self, ring: RingId) -> bool {
        ring == RingId::CATALOG
            || self.placement().ranked(ring).iter().take(2).any(|it| *it == self.context.me)
    }

    /// Whether another server at this site, a secondary, could take some of the ring's reads. The catalog's reads are
    /// always spread over the secondaries.
    pub fn shares_reads_of(&self, ring: RingId) -> bool {
        let secondaries = self.placement().ranked(ring).len();
        if self.role == Role::Primary { secondaries > 0 } else { ring != RingId::CATALOG && secondaries > 1 }
    }

    /// Whether this is the secondary that takes the ring's fresh reads, because its site has no member.
    pub fn stands_in_for_member(&self, committee: &Committee) -> bool {
        committee.members.iter().all(|member| member.site != self.site)
            && self.placement().ranked(committee.ring).first() == Some(&self.context.me)
    }

    pub fn site_of(&self, server: ServerId) -> Option<SiteId> {
        self.context.directory.servers.get(&server).map(|server| server.site)
    }

    pub fn is_primary(&self, server: ServerId) -> bool {
        self.context.directory.servers.get(&server).is_some_and(|server| server.role == Role::Primary)
    }

    pub fn round_trip(&self, server: ServerId) -> Duration {
        2 * self.context.directory.delay(self.site, self.site_of(server).unwrap_or(self.site))
    }

    /// The other members, nearest first.
    pub fn members(&self, committee: &Committee) -> Vec<ServerId> {
        let mut members: Vec<_> = committee.servers().filter(|member| *member != self.context.me).collect();
        members.sort_by_cached_key(|member| self.round_trip(*member));
        members
    }

    /// The servers that a member may copy a ring from: the other members, and then the former members (rule M6).
    pub fn holders(&self, epoch_chain: &EpochChain) -> Vec<ServerId> {
        let former = epoch_chain.former_members().into_iter();
        let former = former.filter(|server| *server != self.context.me && self.is_primary(*server));
        self.members(epoch_chain.committee()).into_iter().chain(former).collect()
    }

    /// Every other server of the cluster.
    pub fn others(&self) -> Vec<ServerId> {
        self.context.directory.servers.keys().copied().filter(|server| *server != self.context.me).collect()
    }

    /// The servers that may be our parent, best first: our parent in the heap, the server ranked after it, our
    /// other ancestors, and then the members.
    pub fn candidates(&self, committee: &Committee) -> Vec<ServerId> {
        let (ranked, rank) = (self.placement().ranked(committee.ring), self.rank(committee.ring));
        let mut ranks = Vec::from_iter(ancestors(rank));
        if let Some(neighbour) = ranks.first().map(|parent| parent + 1).filter(|next| *next < rank) {
            ranks.insert(1, neighbour);
        }
        ranks
            .into_iter()
            .filter_map(|rank| ranked.get(rank).copied())
            .chain(self.members(committee))
            .collect()
    }

    /// How many groups of siblings fit in our level of the heap. It estimates how many followers probe at the same
    /// time.
    pub fn followers_probing(&self, ring: RingId) -> usize {
        ancestors(self.rank(ring)).skip(1).map(|_| FAN_OUT).product()
    }

    fn rank(&self, ring: RingId) -> usize {
        let (me, ranked) = (self.context.me, self.placement().ranked(ring));
        // A primary that follows a ring is a leaf, below all the secondaries.
        let leaf = || ranked.len() + me.0 as usize % ranked.len().max(1);
        ranked.iter().position(|server| *server == me).unwrap_or_else(leaf)
    }
}

/// The ranks of this rank's ancestors in the heap, starting with its parent.
fn ancestors(rank: usize) -> impl Iterator<Item = usize> {
    let up = |rank: &usize| rank.checked_sub(1).map(|before| before / FAN_OUT);
    std::iter::successors(up(&rank), up)
}
