//! Rule L13: a secondary carries a new client's update, at a site with no member.
//!
//! The client's connections to other sites take three round trips to open, and the ring's [stand-in](crate::topology) keeps
//! its own open. It sends the update to the leader, and passes each member's commit vote back. It checks nothing: the members
//! check the update, and the client the votes. The client also dials the members, so a courier can only fail to help.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::{Action, Instant, Link, Peer, Snapshot};
use keel_proof::ServerId;
use keel_wire::consensus::{ReplyTo, ToConsensus, Update};
use keel_wire::reply::{CarriedVote, Reply};
use keel_wire::{Message, Tag};

/// By this time the client's own connections are open.
const CARRIED_FOR: Duration = Duration::from_secs(1);

/// The members charge us for what we carry, so clients must not use up our allowance there.
const MOST_CARRIED: usize = 128;
const MOST_FOR_A_LINK: usize = 8;

#[derive(Default)]
pub struct Courier {
    /// By the tag that we gave the members, so the oldest is first.
    carried: BTreeMap<Tag, Carried>,
    count: u64,
}

struct Carried {
    since: Instant,
    link: Link,
    tag: Tag,
    /// The members whose vote we have yet to pass on.
    awaited: BTreeSet<ServerId>,
}

impl Courier {
    pub fn carry(
        &mut self,
        now: Instant,
        Snapshot { epoch_chain, certificate, .. }: &Snapshot,
        (link, reply_to): (Link, ReplyTo),
        update: Update,
        out: &mut Vec<Action>,
    ) {
        self.carried.retain(|_, it| now.since(it.since) < CARRIED_FOR);
        let of_link = self.carried.values().filter(|it| it.link == link).count();
        if self.carried.len() >= MOST_CARRIED || of_link >= MOST_FOR_A_LINK {
            return;
        }
        let committee = epoch_chain.committee();
        let view =
            if certificate.header.epoch == committee.epoch { certificate.view } else { committee.first_view };
        let leader = committee.leader(view).server;
        self.count += 1;
        let awaited = committee.servers().collect();
        self.carried.insert(Tag(self.count), Carried { since: now, link, tag: reply_to.tag, awaited });

        let reply_to = ReplyTo { tag: Tag(self.count), ..reply_to };
        let request = update.entry.signed.request.request_key();
        let message = |update| Message::Consensus(ToConsensus::Carried { reply_to, request, update });
        out.push(Action::Send(Peer::Server(leader), message(Some(update))));
        out.push(Action::Broadcast(committee.servers().filter(|it| *it != leader).collect(), message(None)));
    }

    pub fn on_vote(&mut self, from: Peer, tag: Tag, vote: CarriedVote, out: &mut Vec<Action>) {
        if let Some(carried) = self.carried.get_mut(&tag)
            && from == Peer::Server(vote.voter)
            && carried.awaited.remove(&vote.voter)
        {
            out.push(Action::Send(
                Peer::Client(carried.link),
                Message::Reply(carried.tag, Reply::Carried(vote)),
            ));
        }
    }
}
