//! Makes a server misbehave, with its real keys, for a chosen time. The `keel` binary never links this crate.
//!
//! An [`Adversary`] wraps each of a server's machines. The honest code runs inside, and the adversary drops,
//! delays, rewrites and invents the messages that go in and out. Like any machine it does no IO and takes its
//! randomness from the context's entropy, so the lab and the simulator run the same attacks.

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
use keel_proof::{ProjectId, PublicKey, SecretKey, ServerId, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// Keeps its connections open and sends nothing.
    Silent,
    /// Forges content, proofs, certificates, receipts, results and attestations.
    Lie,
    /// Shows one half of a ring one valid chain, and the other half another.
    Equivocate,
    /// Sends genuine messages and answers that are out of date.
    ReplayOld,
    /// Delays the rings that it leads: by this much, or else by the most that does not get it deposed.
    SlowLeader { delay: Option<Duration> },
    /// Searches for the longest delay too, but ignores every warning short of a complaint.
    RashLeader,
    /// Searches for the longest delay while it pretends to be a busy leader behind a full link.
    ImitateCongestion,
    /// Pretends to be a busy leader, and really fills its link with junk.
    FillOwnLink,
    /// Ignores a tenth of the users.
    Censor,
    /// Serves only what one honest member guarantees, keeps that member's share full of junk, and orders junk enough
    /// to look busy.
    CrowdOut,
    /// Keeps its proposals from f members of each ring that it leads.
    Starve,
    /// Stops proposing in the rings that it leads, and sends f members of each ring blocks that are costly to
    /// refuse.
    CostlyBlocks,
    /// Has a block prepared whose refused saves name large chunks, keeps it from f members, and falls silent.
    FalseSizes,
    /// Shows its commit votes and certificates to no member, so that prepared blocks pile up whenever it is needed.
    WithholdCommits,
    /// Stamps its headers as early as the members will take.
    Backdate,
    /// Hides blocks that are stamped far ahead beneath one that has the true time.
    HideStamps,
    /// Declines every request as busy.
    FalseBusy,
    /// Tells automatic balancing that every ring is overloaded, and that every honest primary is dead.
    FalseLoad,
    /// Names this rate to every client, whatever the load. With zero it hides an overload.
    FalseRate { weight_per_s: u32 },
    /// Answers clients promptly, and feeds other servers this late.
    SlowFeed { delay: Duration },
    /// Does all else promptly, and passes uploads on to other members this late.
    SlowRelay { delay: Duration },
    /// Changes a byte of some messages, for decoders and checks that no other attack reaches.
    Mutate,
    /// Says that it is never late, and never resigns.
    FeignHealth,
    /// Says that it is very late, and that every leader is silent.
    FeignSickness,
}

/// One attack by one server.
#[derive(Clone)]
pub struct Campaign {
    pub attack: Attack,
    /// When the attack runs, by the server's own clock.
    pub window: Range<Time>,
    /// The servers that collude in the attack. Each needs a campaign of its own with the same list.
    pub accomplices: BTreeSet<ServerId>,
    /// The users who collude, each with a project that the user may write to.
    pub writers: Vec<(ProjectId, SecretKey)>,
}

/// Counts how often a campaign did what an honest server would not.
#[derive(Clone, Debug, Default)]
pub struct Tally(Arc<AtomicU64>);

/// The attacker's control over one server. Clones share their campaigns, which outlive a restart of the machines.
#[derive(Clone, Default)]
pub struct Adversary {
    campaigns: Arc<Mutex<Vec<(Campaign, Tally)>>>,
    /// The voting keys that the server was seen to write to its vote log. An attack in any part may sign with
    /// them.
    keys: Arc<Mutex<BTreeMap<PublicKey, SecretKey>>>,
}

impl Adversary {
    /// Schedules a campaign. It may be called before or after [`Self::wrap`], and from any thread.
    pub fn plan(&self, campaign: Campaign) -> Tally {
        let tally = Tally::default();
        self.campaigns().push((campaign, tally.clone()));
        tally
    }

    /// Puts the adversary around one of a server's machines. Outside its campaigns, the result behaves exactly as
    /// `honest`.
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
