//! The way that an upload takes: into the nearest member, and on from member to member.
//!
//! Members join the way one by one, each where it is cheapest. A hop costs its own delay, which alone
//! would cross each ocean once, plus half the delay before it, which keeps the detours short.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Committee, Directory, Member, ServerId, SiteId};
use keel_wire::depot::Relay;

const PASSED_OVER_FOR: Duration = Duration::from_secs(20);

pub(super) struct Way {
    pub entry: ServerId,
    pub relays: Vec<Relay>,
    /// When the network alone would have brought a quorum's replies.
    pub quorum_time: Duration,
}

/// The members that lately held an upload up. They get chunks, and are given none to pass on.
#[derive(Default)]
pub(crate) struct PoorRelays(BTreeMap<ServerId, Instant>);

impl Way {
    /// Only the members that are `fit` pass chunks on, unless none is.
    pub fn plan(
        directory: &Directory,
        committee: &Committee,
        client: SiteId,
        fit: impl Fn(ServerId) -> bool,
    ) -> Self {
        let mut left: Vec<&Member> = committee.members.iter().collect();
        left.sort_by_key(|member| (!fit(member.server), directory.delay(client, member.site)));
        let entry = left.remove(0);
        let (mut reached, mut relays) = (vec![(entry, directory.delay(client, entry.site))], Vec::new());
        while !left.is_empty() {
            let senders = reached.iter().filter(|(from, _)| *from == entry || fit(from.server));
            let hops = senders.flat_map(|&(from, at)| {
                let hop = move |(index, to): (usize, &&Member)| {
                    let delay = directory.delay(from.site, to.site);
                    (at / 2 + delay, index, from.server, at + delay)
                };
                left.iter().enumerate().map(hop)
            });
            let (_, index, from, at) = hops.min().expect("the entry can reach anyone");
            let to = left.remove(index);
            relays.push(Relay { from, to: to.server });
            reached.push((to, at));
        }
        let mut replies: Vec<_> =
            reached.iter().map(|(member, at)| *at + directory.delay(member.site, client)).collect();
        replies.sort_unstable();
        Self { entry: entry.server, relays, quorum_time: replies[committee.quorum() - 1] }
    }

    pub fn source_of(&self, server: ServerId) -> Option<ServerId> {
        self.relays.iter().find(|relay| relay.to == server).map(|relay| relay.from)
    }

    /// Who may be to blame, when the members that are not `prompt` were late. The entry member is
    /// the cheapest way in, so it keeps its place unless it is late itself, or more than f fail behind it.
    pub fn suspects(&self, faults: usize, prompt: impl Fn(ServerId) -> bool) -> Vec<ServerId> {
        if !prompt(self.entry) {
            return vec![self.entry];
        }
        let broken = || self.relays.iter().filter(|relay| prompt(relay.from) && !prompt(relay.to));
        let spared = broken().filter(|relay| relay.from == self.entry).count() <= faults;
        let ends = broken().flat_map(|relay| [relay.from, relay.to]);
        ends.filter(|server| !spared || *server != self.entry).collect()
    }
}

impl PoorRelays {
    pub fn add(&mut self, now: Instant, servers: Vec<ServerId>) {
        self.0.extend(servers.into_iter().map(|server| (server, now + PASSED_OVER_FOR)));
    }

    pub fn contains(&self, now: Instant, server: ServerId) -> bool {
        self.0.get(&server).is_some_and(|until| now < *until)
    }
}
