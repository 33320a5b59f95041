//! What the other members' heartbeats say of them. It is their own word, and proves nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Epoch, Height, ServerId};
use keel_wire::consensus::Progress;

/// Three heartbeats missed, and some slack.
pub(crate) const SILENCE: Duration = Duration::from_millis(350);

/// A member trails if its heartbeats take longer than this to show a height that we have reached.
const TRAILING: Duration = Duration::from_millis(500);

/// A server that is joining or has left gets heartbeats for this long after it last asked.
const VISIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Peers {
    heard: BTreeMap<ServerId, Heard>,
    guests: BTreeMap<ServerId, Instant>,
}

#[derive(Clone)]
struct Heard {
    at: Instant,
    latest: Progress,
    /// The heartbeat before. Being behind the latest one is only the network's delay.
    earlier: Progress,
    /// The first and last heartbeat of its latest unbroken run of fit ones.
    fit: Option<(Instant, Instant)>,
    /// A height that we wait for it to show, and since when.
    mark: (Height, Instant),
    trailed: Instant,
}

impl Peers {
    pub fn hear(&mut self, now: Instant, from: ServerId, progress: Progress, our_height: Height) {
        let heard = self.heard.entry(from).or_insert(Heard {
            at: now,
            latest: progress,
            earlier: progress,
            fit: None,
            mark: (our_height, now),
            trailed: now,
        });
        heard.at = now;
        if now.since(heard.mark.1) > TRAILING {
            heard.trailed = now;
        }
        if progress.certified >= heard.mark.0.min(our_height) {
            heard.mark = (our_height, now);
        }
        heard.earlier = std::mem::replace(&mut heard.latest, progress);
        if progress.fit {
            let run = heard.fit.filter(|(_, last)| now.since(*last) <= SILENCE);
            heard.fit = Some((run.map_or(now, |(first, _)| first), now));
        }
    }

    /// A child ring's members are as alive as its parent's, and have counted nothing of it yet.
    pub fn for_child_ring(&self) -> Self {
        let mut heard = self.heard.clone();
        heard.values_mut().for_each(|heard| heard.latest.stocked = None);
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

    pub fn says_busy(&self, server: ServerId) -> bool {
        self.heard.get(&server).is_some_and(|heard| heard.latest.busy)
    }

    pub fn says_link_is_full(&self, server: ServerId) -> bool {
        self.heard.get(&server).is_some_and(|heard| heard.latest.link_is_full)
    }

    pub fn delay_of(&self, server: ServerId) -> Duration {
        Duration::from_millis(self.heard.get(&server).map_or(0, |heard| heard.latest.delay_ms.into()))
    }

    pub fn stocked(&self, server: ServerId) -> Option<Epoch> {
        self.heard.get(&server)?.latest.stocked
    }

    pub fn last_fit(&self, server: ServerId) -> Option<Instant> {
        self.heard.get(&server)?.fit.map(|(_, last)| last)
    }

    pub fn was_fit_within(&self, now: Instant, server: ServerId, period: Duration) -> bool {
        self.last_fit(server).is_some_and(|last| now.since(last) <= period)
    }

    /// For how long it has been fit, if it is now.
    pub fn fit_for(&self, now: Instant, server: ServerId) -> Option<Duration> {
        let (first, last) = self.heard.get(&server)?.fit?;
        (now.since(last) <= SILENCE).then(|| now.since(first))
    }

    /// For how long it has been fit and has kept up with us, if it does now.
    pub fn level_for(&self, now: Instant, server: ServerId) -> Option<Duration> {
        Some(self.fit_for(now, server)?.min(now.since(self.heard.get(&server)?.trailed)))
    }

    /// Those that have claimed for a while to be past this point.
    pub fn ahead_of(&self, now: Instant, epoch: Epoch, certified: Height) -> Vec<ServerId> {
        let ahead = |heard: &Heard| heard.earlier.epoch > epoch || heard.earlier.certified > certified;
        let servers =
            self.heard.iter().filter(|(server, heard)| self.is_alive(now, **server) && ahead(heard));
        servers.map(|(server, _)| *server).collect()
    }
}
