//! A busy secondary joins a ring's pushes into one, until somebody needs them.
//!
//! A push costs 2f+1 signature checks and the hashing of the map's upper nodes, however few saves it has. Far from a ring's
//! home, few reads come between two pushes, and most are of files that neither changes. Such a read gets the same version
//! from the state before. Any other read has the pushes executed first, so no save becomes readable later.

use std::time::Duration;

use keel_proof::{Header, Key, Query, Request, RingId};
use keel_wire::reads::{Push, Read};

use super::Mirror;
use crate::chain::is_plain;
use crate::ctx::Ctx;

/// Pushes are gathered for at most this long. A parent takes them for lost if we lack them after twice as long.
pub(super) const GATHERING: Duration = Duration::from_millis(250);

impl Mirror {
    /// Whether the server is busy, and no child, reader or judgement of the parent waits for the next header.
    pub(super) fn may_gather(&self, ctx: &Ctx) -> bool {
        ctx.shared.has_tick
            && self.current
            && self.waking.is_none()
            && ctx.ring != RingId::CATALOG
            && !self.feed.has_children()
            && !self.reads.awaits_a_header()
            && self.following.as_ref().is_some_and(|following| !following.parent.is_in_doubt())
    }

    /// Begins on the gathered pushes, if they may change this read's answer.
    pub(super) fn catch_up_for(&mut self, ctx: &mut Ctx, read: &mut Read) {
        let gathered = self.following.as_ref().and_then(|following| following.pushes.gathered());
        let Some((push, chain)) = gathered.zip(self.chain.as_ref()) else { return };
        if concerns(push, chain.header(), read) {
            let pushed = &push.tip.certificate.header;
            let floor = (pushed.era, pushed.height).max((read.floor.era, read.floor.height));
            // If they have gone to another thread, the read is held for them.
            if !self.catch_up(ctx) {
                (read.floor.era, read.floor.height) = floor;
            }
        }
    }
}

/// Whether the push claims to go on from this header, with [plain](is_plain) blocks.
pub(super) fn is_plain_after(push: &Push, ours: &Header) -> bool {
    let theirs = &push.tip.certificate.header;
    !push.more
        && push.tip.epoch_changes.is_empty()
        && (theirs.epoch, theirs.term) == (ours.epoch, ours.term)
        && push
            .blocks
            .first()
            .is_some_and(|first| first.header.height.0.checked_sub(1) == Some(ours.height.0))
        && push.blocks.last().is_some_and(|last| last.header == *theirs)
        && push.blocks.iter().all(|block| is_plain(block))
}

/// Whether a read needs a plain push, which follows `ours`.
fn concerns(push: &Push, ours: &Header, read: &Read) -> bool {
    let changes_answer = |changed: &Key| match &read.query {
        Query::Latest(key) | Query::Version(key, _) => changed == key,
        Query::List { prefix, .. } => {
            changed.project == prefix.project && changed.path.starts_with(&prefix.path)
        }
        _ => true,
    };
    read.nonce.is_some()
        || !read.floor.is_reached_by(ours)
        || read.floor.marks.iter().any(|mark| mark.height > ours.height)
        || read.not_before > ours.time
        || requests(push).any(|request| changes_answer(&request.key))
}

fn requests(push: &Push) -> impl Iterator<Item = &Request> {
    push.blocks.iter().flat_map(|block| &block.batch.entries).map(|entry| &entry.signed.request)
}
