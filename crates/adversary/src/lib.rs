//! Makes a server misbehave, with its real keys, for a chosen time. The `keel` binary never links this.
//!
//! An [`Adversary`] wraps each of a server's machines. The honest code runs inside, and the adversary
//! drops, delays, rewrites and invents what goes in and out. Like any machine it does no IO and draws
//! its chances from the context's entropy, so the lab and the simulator run the same attacks.

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

mod attacks;
mod corrupted;
mod ctx;
mod observer;
mod rng;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use keel_machine::{Context, Machine, Part};
use keel_proof::{PublicKey, SecretKey, ServerId, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// Keeps its connections and says nothing.
    Silent,
    /// Forges content, proofs, certificates, receipts, results and attestations.
    Lie,
    /// Tells one half of a ring one valid story, and the other half another.
    Equivocate,
    /// Sends what is genuine, but old.
    ReplayOld,
    /// Delays the rings that it leads: by this much, or else by the most that does not get it deposed.
    SlowLeader { delay: Option<Duration> },
    /// Searches for that delay too, but takes no warning short of a complaint.
    RashLeader,
    /// Searches for that delay while it passes for a hard-working leader behind a full link.
    ImitateCongestion,
    /// Passes for such a leader, and really fills its link, with junk.
    FillOwnLink,
    /// Ignores a tenth of the users.
    Censor,
    /// Keeps its proposals from f members of each ring that it leads.
    Starve,
    /// Stops proposing in the rings that it leads, and sends f members of each blocks that are costly to refuse.
    CostlyBlocks,
    /// Says "busy" to everyone.
    FalseBusy,
    /// Tells automatic balancing that every ring is overloaded, and that every honest primary is dead.
    FalseLoad,
    /// Answers clients promptly, and feeds other servers this late.
    SlowFeed { delay: Duration },
    /// Does all else promptly, and passes uploads on to other members this late.
    SlowRelay { delay: Duration },
    /// Changes a byte of some messages, for decoders and checks that no other attack reaches.
    Mutate,
}

/// One attack by one server.
#[derive(Clone, Debug)]
pub struct Campaign {
    pub attack: Attack,
    /// By the server's own clock.
    pub window: Range<Time>,
    /// The servers that collude in it. Each needs a campaign of its own with the same list.
    pub accomplices: BTreeSet<ServerId>,
}

/// Counts how often a campaign did what an honest server would not.
#[derive(Clone, Debug, Default)]
pub struct Tally(Arc<AtomicU64>);

/// The hold on one server. Clones share their campaigns, which outlive a restart of the machines.
#[derive(Clone, Default)]
pub struct Adversary {
    campaigns: Arc<Mutex<Vec<(Campaign, Tally)>>>,
    /// What one part is seen to sign with, every part may sign with.
    keys: Arc<Mutex<BTreeMap<PublicKey, SecretKey>>>,
}

impl Adversary {
    /// May be called before or after [`Self::wrap`], and from any thread.
    pub fn plan(&self, campaign: Campaign) -> Tally {
        let tally = Tally::default();
        self.campaigns().push((campaign, tally.clone()));
        tally
    }

    /// Outside its campaigns, the result behaves exactly as `honest` does.
    pub fn wrap(&self, part: Part, context: &Context, honest: Box<dyn Machine>) -> Box<dyn Machine> {
        Box::new(corrupted::Corrupted::new(self.clone(), part, context, honest))
    }

    fn campaigns(&self) -> MutexGuard<'_, Vec<(Campaign, Tally)>> {
        self.campaigns.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn keys(&self) -> MutexGuard<'_, BTreeMap<PublicKey, SecretKey>> {
        self.keys.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Tally {
    pub fn acted(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    fn count(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}
