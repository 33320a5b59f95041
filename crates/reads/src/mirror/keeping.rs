//! The state that a secondary shows to a recovery (rule Q10).
//!
//! It is the last state whose latest changes the secondary had. Whether it is the keeper just now makes no difference, and
//! each checkpoint names that state, so a restart makes none either.

use std::time::Duration;

use keel_machine::{Action, Context, Instant, Snapshot, Ticket, Write};
use keel_proof::state::State;
use keel_proof::{Certificate, RingId, Role};

use super::Mirror;
use crate::chain::Chain;
use crate::ctx::Ctx;

/// How long a former keeper holds on to its state, while the one that has taken over fills. A recovery ends that too.
const HANDOVER: Duration = Duration::from_secs(600);

pub enum Kept {
    Nothing,
    Newest,
    /// The state before a skip, until a fill has ended. If another is keeper, it goes at this moment.
    Earlier(Box<Chain>, Option<Instant>),
}

impl Kept {
    /// We take the header of `next` without the blocks that lead there from `ours`.
    pub fn on_skip(&mut self, ctx: &Ctx, ours: Option<&Snapshot>, next: &Snapshot, is_keeper: bool) {
        if let (Self::Newest, Some(ours)) = (&*self, ours) {
            *self = Self::Earlier(Box::new(Chain::new(ours.clone())), None);
        }
        let Self::Earlier(chain, until) = self else { return };
        let era = |of: &Snapshot| next.epoch_chain.committee_at(of.certificate.header.epoch).map(|it| it.era);
        if is_keeper {
            *until = None;
        } else if ctx.passed(*until.get_or_insert(ctx.after(HANDOVER))) || era(&chain.snapshot) != era(next) {
            *self = Self::Nothing;
        }
    }

    /// Stores the newest state, together with the one that is kept.
    pub fn checkpoint(&self, ctx: &mut Ctx, newest: &Snapshot) -> Ticket {
        if ctx.is_cache() {
            let kept = match self {
                Self::Nothing => None,
                Self::Newest => Some(Box::new(newest.clone())),
                Self::Earlier(chain, _) => Some(Box::new(chain.snapshot.clone())),
            };
            ctx.out.push(Action::Write(Write::Keeping(ctx.ring, kept)));
        }
        ctx.checkpoint(newest.clone())
    }

    fn recovered(context: &Context, stored: &Snapshot, certificate: &Certificate) -> Option<Self> {
        let (root, nodes) = (certificate.header.root, context.disk.nodes(stored.ring()));
        nodes.node(&root).ok()?;
        if certificate.header == stored.certificate.header {
            return Some(Self::Newest);
        }
        let committee = stored.epoch_chain.committee_at(certificate.header.epoch)?;
        let certificate = context.verifier.certificate(committee, certificate.clone()).ok()?;
        let earlier = Snapshot { certificate, state: State::stored(root, nodes), ..stored.clone() };
        Some(Self::Earlier(Box::new(Chain::new(earlier)), None))
    }
}

impl Mirror {
    /// A mirror that starts from a checkpoint, and from what was [stored with it](keel_machine::Recovered::keeping).
    pub fn recovered(context: &Context, stored: &Snapshot, keeping: Option<&Option<Certificate>>) -> Self {
        let mut mirror = Self::new(stored.epoch_chain.clone());
        mirror.chain = Some(Chain::new(stored.clone()));
        mirror.is_cache = context.directory.servers[&context.me].role == Role::Secondary
            && stored.ring() != RingId::CATALOG;
        let certificate = keeping.map_or(Some(&*stored.certificate), Option::as_ref);
        if let Some(certificate) = certificate.filter(|_| mirror.is_cache) {
            mirror.kept = Kept::recovered(context, stored, certificate).unwrap_or(Kept::Nothing);
        }
        mirror
    }

    pub(super) fn kept(&self) -> Option<&Chain> {
        match &self.kept {
            Kept::Nothing => None,
            Kept::Newest => self.chain.as_ref(),
            Kept::Earlier(chain, _) => Some(chain),
        }
    }
}
