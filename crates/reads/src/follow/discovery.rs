//! Which other servers to probe while a ring's header stays old: first the more distant candidates for parent, and
//! then primaries outside the ring.
//!
//! All of a ring's followers see an old header at the same time, and so do all rings' followers when a cluster
//! starts. Each new peer costs a handshake. So each follower probes more slowly the more followers and targets
//! there are, and the load on any one server does not grow with the cluster.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Committee, Hash, Header, ServerId};

use crate::ctx::Ctx;

/// Even an idle ring certifies a header every second. If ours is older than this, the parent and the usual probe
/// peers may be colluding.
pub const SUSPECT_AGE: Duration = Duration::from_millis(1500);
/// If our header is older than this, every member that we know of may have been replaced.
const ORPHANED_AGE: Duration = Duration::from_secs(3);
/// For each this many primaries outside the ring, the wait between probes of them grows by one tick.
const OUTSIDERS_A_TICK: usize = 8;

pub struct Discovery {
    began: Instant,
    far: Rotation,
    successors: Rotation,
    outsiders: Rotation,
}

/// Goes through a list of servers in rotation.
#[derive(Default)]
struct Rotation {
    next: usize,
    rested: usize,
}

impl Discovery {
    pub fn new(ctx: &Ctx) -> Self {
        let drawn = Hash::of("keel/tree/strangers", &(ctx.topology.context.entropy, ctx.ring)).0;
        let outsiders = Rotation { next: u16::from_le_bytes([drawn[0], drawn[1]]).into(), rested: 0 };
        Self { began: ctx.now.instant, far: Rotation::default(), successors: Rotation::default(), outsiders }
    }

    /// The extra servers to probe at this tick. `far` are the candidates other than the usual probe peers. The
    /// header's age counts from the end of the ring's `pause`.
    pub fn choose(
        &mut self,
        ctx: &Ctx,
        known: &Committee,
        header: Option<&Header>,
        pause: Duration,
        far: &[ServerId],
    ) -> Vec<ServerId> {
        let waited = ctx.now.instant.since(self.began);
        let age = header.map_or(waited, |header| ctx.now.time.since(header.time + pause).min(waited));
        let (context, followers_probing) = (&ctx.topology.context, ctx.topology.followers_probing(ctx.ring));
        let mut chosen = Vec::new();
        if age > SUSPECT_AGE {
            chosen.extend(self.far.next(far, followers_probing));
        }
        if age > ORPHANED_AGE {
            let is_outsider = |id: &ServerId| *id != context.me && known.member(*id).is_err();
            let announced =
                context.directory.announcements.get(&ctx.ring).map(|announcement| &announcement.committee);
            let newer = announced.filter(|announced| announced.epoch > known.epoch);
            let successors =
                Vec::from_iter(newer.into_iter().flat_map(Committee::servers).filter(is_outsider));
            chosen.extend(self.successors.next(&successors, followers_probing));

            // The catalog may not know the new members, or may itself be the ring that moved.
            let outsiders =
                Vec::from_iter(context.directory.primaries().map(|server| server.id).filter(is_outsider));
            chosen.extend(
                self.outsiders
                    .next(&outsiders, followers_probing * outsiders.len().div_ceil(OUTSIDERS_A_TICK)),
            );
        }
        chosen
    }
}

impl Rotation {
    /// Returns the next server at one call in `every`, and `None` at the others.
    fn next(&mut self, servers: &[ServerId], every: usize) -> Option<ServerId> {
        self.rested += 1;
        if servers.is_empty() || self.rested < every {
            return None;
        }
        let at = self.next % servers.len();
        (self.next, self.rested) = (at + 1, 0);
        Some(servers[at])
    }
}
