//! The path of an upload: to the nearest member, which is called the entry, and then from member to member.
//!
//! The plan is built greedily. Each step adds the member that is cheapest to reach.

use std::time::Duration;

use keel_proof::{Committee, Member, ServerId, SiteId};
use keel_wire::chunks::Relay;

use super::detours::Hop;

#[derive(Clone, Copy, Debug)]
pub(super) enum Shape {
    /// The lowest latency, for pushing. A hop costs its own delay plus half the delay before it. The first
    /// term makes the bytes cross each ocean only once, and the second keeps paths short.
    Tree,
    /// The highest throughput, for pulling: no member sends a chunk twice.
    Chain,
}

pub(super) struct RelayPlan {
    pub entry: ServerId,
    pub relays: Vec<Relay>,
    /// The network delay until a quorum's replies have reached the client.
    pub quorum_time: Duration,
}

impl RelayPlan {
    /// Only members that are `fit` relay chunks. If no member is fit, the nearest sends to all the others.
    pub fn plan(
        shape: Shape,
        committee: &Committee,
        client: SiteId,
        delay: impl Fn(SiteId, SiteId) -> Duration + Copy,
        fit: impl Fn(ServerId) -> bool,
    ) -> Self {
        let mut left: Vec<&Member> = committee.members.iter().collect();
        left.sort_by_key(|member| (!fit(member.server), delay(client, member.site)));
        let entry = left.remove(0);
        let (mut reached, mut relays) = (vec![(entry, delay(client, entry.site))], Vec::new());
        while !left.is_empty() {
            let senders = reached.iter().filter(|(from, _)| *from == entry || fit(from.server));
            // In a tree any sender may send the next hop. In a chain only the last one may.
            let skipped = match shape {
                Shape::Tree => 0,
                Shape::Chain => senders.clone().count() - 1,
            };
            let hops = senders.skip(skipped).flat_map(|&(from, at)| {
                let hop = move |(index, to): (usize, &&Member)| {
                    let takes = delay(from.site, to.site);
                    (at / 2 + takes, index, from.server, at + takes)
                };
                left.iter().enumerate().map(hop)
            });
            let (_, index, from, at) = hops.min().expect("the entry can reach anyone");
            let to = left.remove(index);
            relays.push(Relay { from, to: to.server });
            reached.push((to, at));
        }
        let mut replies: Vec<_> =
            reached.iter().map(|(member, at)| *at + delay(member.site, client)).collect();
        replies.sort_unstable();
        let mut plan = Self { entry: entry.server, relays, quorum_time: replies[committee.quorum() - 1] };
        let chain = Vec::from_iter(reached.iter().map(|(it, _)| *it).filter(|it| fit(it.server)));
        if matches!(shape, Shape::Chain) && chain.len() == committee.quorum() {
            plan.shorten(chain, client, delay);
        }
        plan
    }

    /// If every member of the chain is needed, the greedy order may leave the worst hop for the end. So members change
    /// places for as long as that saves time.
    fn shorten(
        &mut self,
        mut chain: Vec<&Member>,
        client: SiteId,
        delay: impl Fn(SiteId, SiteId) -> Duration,
    ) {
        let time = |chain: &[&Member]| {
            let mut at = Duration::ZERO;
            let mut last_reply = Duration::ZERO;
            for hop in chain.windows(2) {
                let back = delay(hop[1].site, client);
                let takes = delay(hop[0].site, hop[1].site);
                // The member asks its source only once the client has told it to.
                at = at.max(back + takes) + takes;
                last_reply = last_reply.max(at + back);
            }
            last_reply
        };
        let length = chain.len();
        loop {
            let pairs = (1..length).flat_map(|first| (first..length).map(move |second| (first, second)));
            let best = pairs.min_by_key(|&(first, second)| {
                let mut changed = chain.clone();
                changed.swap(first, second);
                time(&changed)
            });
            let Some((first, second)) = best.filter(|(first, second)| first != second) else { return };
            let (one, other) = (chain[first].server, chain[second].server);
            chain.swap(first, second);
            for end in self.relays.iter_mut().flat_map(|relay| [&mut relay.from, &mut relay.to]) {
                if *end == one {
                    *end = other;
                } else if *end == other {
                    *end = one;
                }
            }
        }
    }

    /// The member from which `server` gets the chunks. `None` for the entry.
    pub fn source_of(&self, server: ServerId) -> Option<ServerId> {
        self.relays.iter().find(|relay| relay.to == server).map(|relay| relay.from)
    }

    /// The hop to blame for a slow chunk. `reached` gives the time that the chunk took to reach each member.
    ///
    /// It is the first slow one, since the members behind it turn to other sources, and may wait for f slow ones in turn.
    /// A hop to a member that is `avoided` already comes last, since that member may be what slows it.
    pub fn slow_hop(
        &self,
        faults: usize,
        reached: impl Fn(ServerId) -> Duration,
        avoided: impl Fn(ServerId) -> bool,
    ) -> Hop {
        let took = |to| reached(to).saturating_sub(self.source_of(to).map_or(Duration::ZERO, &reached));
        let members = || [self.entry].into_iter().chain(self.relays.iter().map(|relay| relay.to));
        let longest = members().map(took).max().unwrap_or_default();
        let slow = members().filter(|to| took(*to) >= longest / (faults as u32 + 1));
        let to = slow.min_by_key(|to| avoided(*to)).unwrap_or(self.entry);
        self.source_of(to).into_iter().chain([to]).collect()
    }

    /// The members that may have caused a delay: both ends of each hop from a `prompt` member to a late member. The
    /// entry is the client's cheapest way in, so it is blamed only if it is late itself, or if all its hops or more
    /// than f of them failed.
    pub fn suspects(&self, faults: usize, prompt: impl Fn(ServerId) -> bool) -> Vec<ServerId> {
        if !prompt(self.entry) {
            return vec![self.entry];
        }
        let broken = || self.relays.iter().filter(|relay| prompt(relay.from) && !prompt(relay.to));
        let is_first_hop = |relay: &&Relay| relay.from == self.entry;
        let failed = broken().filter(is_first_hop).count();
        let spared = failed <= faults && failed < self.relays.iter().filter(is_first_hop).count();
        let ends = broken().flat_map(|relay| [relay.from, relay.to]);
        ends.filter(|server| !spared || *server != self.entry).collect()
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::{ClusterId, PublicKey, RingId, RingPlan};

    use super::*;

    /// Sites 0 to 2 are in America, 3 to 5 in Europe, and 6 in Asia.
    const ROUND_TRIPS_MS: [&[u64]; 7] = [
        &[0],
        &[36, 0],
        &[68, 80, 0],
        &[88, 116, 140, 0],
        &[96, 126, 144, 30, 0],
        &[92, 110, 148, 44, 58, 0],
        &[146, 150, 90, 150, 150, 150, 0],
    ];

    fn relay_plan(shape: Shape, client: u16, unfit: &[u32]) -> RelayPlan {
        let member = |id: u16| {
            let key = PublicKey([0; 32]);
            Member { server: ServerId(id.into()), site: SiteId(id), identity: key, voting: key }
        };
        let plan = RingPlan {
            ring: RingId(0),
            appointment: None,
            ruleset: keel_proof::Ruleset::NEWEST,
            members: (0..7).map(member).collect(),
        };
        let delay = |SiteId(a), SiteId(b)| {
            Duration::from_millis(ROUND_TRIPS_MS[usize::from(a.max(b))][usize::from(a.min(b))]) / 2
        };
        RelayPlan::plan(shape, &plan.committee(ClusterId::default()), SiteId(client), delay, |server| {
            !unfit.contains(&server.0)
        })
    }

    #[test]
    fn from_every_site_the_bytes_enter_each_other_continent_once() {
        for (shape, client) in (0..7).flat_map(|client| [(Shape::Tree, client), (Shape::Chain, client)]) {
            let relay_plan = relay_plan(shape, client, &[]);
            assert_eq!((relay_plan.entry, relay_plan.relays.len()), (ServerId(client.into()), 6));
            assert_eq!(
                relay_plan.relays.iter().filter(|relay| relay.from.0 / 3 != relay.to.0 / 3).count(),
                2
            );
        }
        assert_eq!(relay_plan(Shape::Tree, 0, &[]).quorum_time, Duration::from_millis(107));
    }

    #[test]
    fn in_a_chain_each_member_sends_once_but_for_the_unfit() {
        let senders = |unfit| {
            Vec::from_iter(relay_plan(Shape::Chain, 0, unfit).relays.iter().map(|relay| relay.from.0))
        };
        assert_eq!(senders(&[]), [0, 1, 2, 6, 3, 4]);
        assert_eq!(senders(&[1, 6]), [0, 0, 2, 2, 3, 4]);
    }

    #[test]
    fn an_unfit_member_gets_the_bytes_and_passes_none_on() {
        let relay_plan = relay_plan(Shape::Tree, 0, &[0, 3]);
        assert_eq!((relay_plan.entry, relay_plan.relays.len()), (ServerId(1), 6));
        assert!(relay_plan.relays.iter().all(|relay| ![0, 3].contains(&relay.from.0)));
    }

    #[test]
    fn only_the_hops_at_which_an_upload_stopped_are_blamed() {
        let suspects =
            |late: &[u32]| relay_plan(Shape::Tree, 0, &[]).suspects(2, |server| !late.contains(&server.0));
        assert_eq!(suspects(&[3, 4, 5]), [ServerId(3)]);
        assert_eq!(suspects(&[0, 1, 2, 3, 4, 5, 6]), [ServerId(0)]);
        assert!(suspects(&[4, 5]).contains(&ServerId(3)));
        assert!(suspects(&[1, 2, 3, 4, 5, 6]).contains(&ServerId(0)));
        assert_eq!(
            relay_plan(Shape::Chain, 0, &[]).suspects(2, |server| server.0 == 0),
            [ServerId(0), ServerId(1)]
        );
    }
}
