//! What the other members' heartbeats say about them. A heartbeat is only its sender's claim, and proves nothing.
//!
//! A member is *fit* if its heartbeats say that it is able to vote.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Epoch, Height, ServerId};
use keel_wire::consensus::Progress;

/// A member counts as silent after this long: three missed heartbeats, and some slack.
pub(crate) const SILENCE: Duration = Duration::from_millis(350);

/// No delay or lost packet explains this long a silence.
const LOST: Duration = Duration::from_secs(3);

/// A member trails if its heartbeats take longer than this to show a height that we have reached.
const TRAILING: Duration = Duration::from_millis(500);

/// A member is stuck if they take longer than this.
const STUCK: Duration = Duration::from_secs(10);

/// A server that is no member, because it is joining or has left, gets heartbeats for this long after its last
/// SYNC.
const VISIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Peers {
    heard: BTreeMap<ServerId, Heard>,
    /// The servers that get heartbeats though they may not be members, and when each last asked.
    guests: BTreeMap<ServerId, Instant>,
}

/// What we have heard from one server.
#[derive(Clone)]
struct Heard {
    at: Instant,
    latest: Progress,
    /// The heartbeat before the latest. We compare our height with this one, since trailing the latest may be due
    /// only to the network's delay.
    earlier: Progress,
    /// The times of the first and last heartbeat in the server's latest unbroken run of fit heartbeats.
    fit: Option<(Instant, Instant)>,
    /// A height of ours that the server's heartbeats have yet to show, and since when we have waited for that.
    mark: (Height, Instant),
    /// When the server was last seen to trail us.
    trailed: Instant,
}

impl Peers {
    /// The heartbeat counts as if it had come again after `rest`.
    pub fn hear(
        &mut self,
        now: Instant,
        from: ServerId,
        progress: Progress,
        our_height: Height,
        rest: Duration,
    ) {
        let heard = self.heard.entry(from).or_insert(Heard {
            at: now,
            latest: progress,
            earlier: progress,
            fit: None,
            mark: (our_height, now),
            trailed: now,
        });
        heard.at = now + rest;
        if now.since(heard.mark.1) > TRAILING {
            heard.trailed = now;
        }
        if progress.certified >= heard.mark.0.min(our_height) {
            heard.mark = (our_height, now + rest);
        }
        heard.earlier = std::mem::replace(&mut heard.latest, progress);
        if progress.fit {
            let run = heard.fit.filter(|(_, last)| now.since(*last) <= SILENCE);
            heard.fit = Some((run.map_or(now, |(first, _)| first), now + rest));
        }
    }

    /// The state for a new child ring. Its members are as alive as the parent's, but have not yet checked the child
    /// ring's content.
    pub fn for_child_ring(&self) -> Self {
        let mut heard = self.heard.clone();
        heard.values_mut().for_each(|heard| heard.latest.has_content_before = None);
        Self { heard, guests: BTreeMap::new() }
    }

    pub fn welcome(&mut self, now: Instant, guest: ServerId) {
        self.guests.insert(guest, now);
    }

    pub fn guests(&self, now: Instant) -> impl Iterator<Item = ServerId> + '_ {
        self.guests.iter().filter(move |(_, at)| now.since(**at) <= VISIT).map(|(guest, _)| *guest)
    }

    pub fn is_alive(&self, now: Instant, server: ServerId) -> bool {
        self.heard.get(&server).is_some_and(|heard| now.since(heard.at) <= SILENCE)
    }

    pub fn is_lost(&self, now: Instant, server: ServerId) -> bool {
        self.heard.get(&server).is_some_and(|heard| now.since(heard.at) > LOST)
    }

    /// Whether the server is alive, and not [`STUCK`]. One that nobody can reach may still send heartbeats.
    pub fn is_following(&self, now: Instant, server: ServerId) -> bool {
        self.is_alive(now, server) && now.since(self.heard[&server].mark.1) <= STUCK
    }

    /// Whether a live member says that it is unfit, or any server has lately sent a SYNC. Either may be catching up.
    pub fn any_straggles(&self, now: Instant) -> bool {
        self.guests(now).next().is_some()
            || self.heard.values().any(|heard| !heard.latest.fit && now.since(heard.at) <= LOST)
    }

    pub fn says_nearly_full(&self, server: ServerId) -> bool {
        self.heard.get(&server).is_some_and(|heard| heard.latest.is_nearly_full)
    }

    pub fn says_busy(&self, server: ServerId) -> bool {
        self.heard.get(&server).is_some_and(|heard| heard.latest.busy)
    }

    /// The delay that the server last reported. A slow server reports seldom, so the report counts for that much longer.
    pub fn delay_of(&self, now: Instant, server: ServerId) -> Duration {
        let Some(heard) = self.heard.get(&server) else { return Duration::ZERO };
        let delay = Duration::from_millis(heard.latest.delay_ms.into());
        delay * u32::from(now.since(heard.at) <= SILENCE + delay)
    }

    /// The epoch before which this server says that it has all the ring's content. An old heartbeat does not count.
    /// Nor does one from a later epoch than `ours`, which after a split would speak of half of the keys.
    pub fn has_content_before(&self, now: Instant, server: ServerId, ours: Epoch) -> Option<Epoch> {
        let heard = self.heard.get(&server).filter(|_| self.is_alive(now, server))?;
        heard.latest.has_content_before.filter(|_| heard.latest.epoch <= ours)
    }

    pub fn last_fit(&self, server: ServerId) -> Option<Instant> {
        self.heard.get(&server)?.fit.map(|(_, last)| last)
    }

    /// How long the server has been fit, if it is fit now.
    pub fn fit_for(&self, now: Instant, server: ServerId) -> Option<Duration> {
        let (first, last) = self.heard.get(&server)?.fit?;
        (now.since(last) <= SILENCE).then(|| now.since(first))
    }

    /// How long the server has been both fit and keeping up with us, if it is fit now.
    pub fn kept_up_for(&self, now: Instant, server: ServerId) -> Option<Duration> {
        Some(self.fit_for(now, server)?.min(now.since(self.heard.get(&server)?.trailed)))
    }

    /// The live servers whose previous heartbeat already claimed a later epoch or a greater certified height than
    /// these.
    pub fn ahead_of(&self, now: Instant, epoch: Epoch, certified: Height) -> Vec<ServerId> {
        let ahead = |heard: &Heard| heard.earlier.epoch > epoch || heard.earlier.certified > certified;
        let servers =
            self.heard.iter().filter(|(server, heard)| self.is_alive(now, **server) && ahead(heard));
        servers.map(|(server, _)| *server).collect()
    }
}
