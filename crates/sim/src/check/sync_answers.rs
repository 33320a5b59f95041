//! The answers to each member's SYNC, as the network delivered them. They show whether rule R1 gives a member any cause
//! to wait, so that the storms need not take its word for that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use keel_machine::Peer;
use keel_proof::{Hash, RingId, ServerId};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};

#[derive(Default)]
pub struct SyncAnswers {
    /// By the server that asks, since its last start.
    syncs: BTreeMap<ServerId, BTreeMap<RingId, Sync>>,
    /// Who has accused whom. The answers of the accused may have been invalid, or held back.
    accusations: BTreeSet<(ServerId, ServerId)>,
}

#[derive(Default)]
struct Sync {
    nonce: Hash,
    /// The members that it was sent to. A server that is behind, or has left, may know other members than the ring has.
    asked: BTreeSet<ServerId>,
    /// When each member first answered, and when it first did so in touch.
    answered: BTreeMap<ServerId, Duration>,
    in_touch: BTreeMap<ServerId, Duration>,
    /// When the asker said that its long wait was over.
    ended: Option<Duration>,
}

impl SyncAnswers {
    pub fn started(&mut self, server: ServerId) {
        self.syncs.remove(&server);
        self.accusations.retain(|(accuser, _)| *accuser != server);
    }

    pub fn accused(&mut self, accuser: ServerId, accused: ServerId) {
        self.accusations.insert((accuser, accused));
    }

    pub fn sent(&mut self, from: ServerId, to: Peer, message: &Message) {
        if let Some((ring, &ToMember::GetSyncInfo { nonce })) = to_member(message)
            && let Peer::Server(to) = to
            && nonce != Hash::default()
        {
            let sync = self.syncs.entry(from).or_default().entry(ring).or_default();
            if sync.nonce != nonce {
                *sync = Sync { nonce, ..Sync::default() };
            }
            sync.asked.insert(to);
        }
    }

    pub fn delivered(&mut self, now: Duration, from: ServerId, to: ServerId, message: &Message) {
        if let Some((ring, ToMember::SyncInfo(answer))) = to_member(message)
            && let Some(sync) = self.syncs.get_mut(&to).and_then(|rings| rings.get_mut(&ring))
            && sync.nonce == answer.nonce
        {
            sync.answered.entry(from).or_insert(now);
            if answer.is_in_touch {
                sync.in_touch.entry(from).or_insert(now);
            }
        }
    }

    pub fn stopped_waiting(&mut self, now: Duration, ring: RingId, server: ServerId) {
        self.syncs.entry(server).or_default().entry(ring).or_default().ended = Some(now);
    }

    /// For how much of `during` a member that has reported a long wait went on with it, although it had answers from
    /// all the other members, or from 2f that were in touch.
    pub fn needless_wait(
        &self,
        (ring, server): (RingId, ServerId),
        members: &[ServerId],
        during: Range<Duration>,
    ) -> Option<Duration> {
        let sync = self.syncs.get(&server)?.get(&ring)?;
        if !members.contains(&server) || !sync.asked.iter().all(|asked| members.contains(asked)) {
            return None;
        }
        let counts = |it: &&ServerId| **it != server && !self.accusations.contains(&(server, **it));
        let nth = |answers: &BTreeMap<ServerId, Duration>, n: usize| {
            let mut times = Vec::from_iter(members.iter().filter(counts).filter_map(|it| answers.get(it)));
            times.sort();
            times.get(n.checked_sub(1)?).map(|time| **time)
        };
        let others = members.len() - 1;
        let enough =
            nth(&sync.answered, others).into_iter().chain(nth(&sync.in_touch, others / 3 * 2)).min()?;
        sync.ended.unwrap_or(during.end).checked_sub(enough.max(during.start))
    }
}

fn to_member(message: &Message) -> Option<(RingId, &ToMember)> {
    match message {
        Message::Consensus(ToConsensus::Member { ring, message, .. }) => Some((*ring, message)),
        _ => None,
    }
}
