//! Whom else to ask while a ring's header stays old: first the far candidates, then primaries outside the ring.
//!
//! An old header is seen by all of a ring's followers at once, and by every ring's when a cluster starts. Each
//! new peer costs a handshake. So the more there are who would ask, or could be asked, the slower each goes,
//! and what one server is asked does not grow with the cluster.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Committee, Hash, Header, ServerId};

use crate::ctx::Ctx;

/// A ring certifies a header every second. With an older one, our usual witnesses may be in league.
pub const SUSPECT_AGE: Duration = Duration::from_millis(1500);
/// With one this old, every member that we know of may have been replaced.
const ORPHANED_AGE: Duration = Duration::from_secs(3);
/// For each this many strangers, there is a beat more between one and the next.
const STRANGERS_A_BEAT: usize = 8;

pub struct Discovery {
    began: Instant,
    far: Round,
    successors: Round,
    strangers: Round,
}

/// Goes through some servers in turn.
#[derive(Default)]
struct Round {
    ctx: usize,
    rested: usize,
}

impl Discovery {
    pub fn new(ctx: &Ctx) -> Self {
        let drawn = Hash::of("keel/tree/strangers", &(ctx.topology.context.entropy, ctx.ring)).0;
        let strangers = Round { ctx: u16::from_le_bytes([drawn[0], drawn[1]]).into(), rested: 0 };
        Self { began: ctx.now.instant, far: Round::default(), successors: Round::default(), strangers }
    }

    /// Those to ask at this beat. `far` are the candidates that are not our usual witnesses.
    pub fn choose(
        &mut self,
        ctx: &Ctx,
        known: &Committee,
        header: Option<&Header>,
        far: &[ServerId],
    ) -> Vec<ServerId> {
        let waited = ctx.now.instant.since(self.began);
        let age = header.map_or(waited, |header| ctx.now.time.since(header.time).min(waited));
        let (context, crowd) = (&ctx.topology.context, ctx.topology.crowd(ctx.ring));
        let mut chosen = Vec::new();
        if age > SUSPECT_AGE {
            chosen.extend(self.far.next(far, crowd));
        }
        if age > ORPHANED_AGE {
            let is_stranger = |id: &ServerId| *id != context.me && known.member(*id).is_err();
            let announced = context.directory.announcements.get(&ctx.ring).map(|it| &it.committee);
            let newer = announced.filter(|announced| announced.epoch > known.epoch);
            let successors =
                Vec::from_iter(newer.into_iter().flat_map(Committee::servers).filter(is_stranger));
            chosen.extend(self.successors.next(&successors, crowd));

            // The catalog may not have been told, or may be the ring that moved.
            let strangers = Vec::from_iter(context.directory.primaries().map(|it| it.id).filter(is_stranger));
            chosen
                .extend(self.strangers.next(&strangers, crowd * strangers.len().div_ceil(STRANGERS_A_BEAT)));
        }
        chosen
    }
}

impl Round {
    /// The next server, once in so many calls.
    fn next(&mut self, servers: &[ServerId], every: usize) -> Option<ServerId> {
        self.rested += 1;
        let at = self.ctx.checked_rem(servers.len()).filter(|_| self.rested >= every)?;
        (self.ctx, self.rested) = (at + 1, 0);
        Some(servers[at])
    }
}
