//! The answers to reads that wait for a primary's [`Pacer`].
//!
//! Accounts share the rate by the size of their answers, sponsors first and then each sponsor's users. As in a mailbox,
//! an account's [`Backlog`] says which of its answers is next, and drops those that their readers have given up on.
//! Refusals and advice are small, and do not wait here.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use keel_machine::admission::Account;
use keel_machine::{
    Action, Backlog, GroupFairQueue, Instant, Link, Next, Notice, Peer, RareEvent, TcpFeedback,
};
use keel_proof::RingId;
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

use super::pacer::Pacer;

/// The groups of accounts that have answers waiting divide this between them. It holds one client's widest window.
const QUEUE_BYTES: u64 = 96 << 20;

/// Whom an answer is for.
#[derive(Clone, Copy)]
pub struct Recipient {
    pub link: Link,
    pub tag: Tag,
    pub account: Account,
    /// How long the answer is worth keeping. `None` for a chunk, whose reader slows down by itself.
    pub patience: Option<Duration>,
}

#[derive(Default)]
pub struct Answers {
    pacer: Pacer,
    /// One turn for each answer that waits.
    turns: GroupFairQueue<Account, Account, ()>,
    /// No backlog is empty.
    backlogs: BTreeMap<Account, Backlog<Answer>>,
    /// The bytes that wait, for each [group](Account::group) that has any.
    group_bytes: BTreeMap<Account, u64>,
}

struct Answer {
    ring: RingId,
    link: Link,
    message: Message,
    bytes: u64,
}

impl Answers {
    /// Sends the reply now if the pacer allows, and otherwise queues the reply or declines the read.
    pub fn send(&mut self, now: Instant, ring: RingId, to: Recipient, reply: Reply, out: &mut Vec<Action>) {
        let (Recipient { link, tag, account, patience }, message) = (to, Message::Reply(to.tag, reply));
        let bytes = borsh::object_length(&message).unwrap_or_default() as u64;
        let answer = Answer { ring, link, message, bytes };
        if self.turns.is_empty() && self.pacer.opens() <= now {
            self.transmit(now, answer, out);
        } else if self.has_room(account) {
            *self.group_bytes.entry(account.group()).or_default() += bytes;
            self.turns.push_costing(account.group(), account, (), bytes as usize);
            self.backlogs.entry(account).or_default().push(now, answer, patience);
        } else {
            out.push(Action::Send(Peer::Client(link), Message::Reply(tag, Reply::Declined(Declined::Busy))));
        }
    }

    /// A user with nothing waiting has room beyond its group's share, so that another user of the same sponsor cannot
    /// shut it out.
    fn has_room(&self, account: Account) -> bool {
        let share = QUEUE_BYTES / self.group_bytes.len().max(1) as u64;
        let most = if self.backlogs.contains_key(&account) { share } else { share + share / 4 };
        self.group_bytes.get(&account.group()).is_none_or(|bytes| *bytes < most)
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.turns.is_empty()).then(|| self.pacer.opens())
    }

    pub fn poll(&mut self, now: Instant, tcp: &TcpFeedback, out: &mut Vec<Action>) {
        self.pacer.poll(now, tcp);
        while self.pacer.opens() <= now
            && let Some(next) = self.pop(now)
        {
            match next {
                Next::Handle(answer) => self.transmit(now, answer, out),
                Next::Drop(answer) => {
                    out.push(Action::Notice(Notice::Rare(answer.ring, RareEvent::DroppedStaleAnswer)))
                }
            }
        }
    }

    fn pop(&mut self, now: Instant) -> Option<Next<Answer>> {
        let (account, ()) = self.turns.pop()?;
        let backlog = self.backlogs.get_mut(&account)?;
        let next = backlog.pop(now)?;
        if backlog.is_empty() {
            self.backlogs.remove(&account);
        }
        let (Next::Handle(answer) | Next::Drop(answer)) = &next;
        if let Entry::Occupied(mut bytes) = self.group_bytes.entry(account.group()) {
            *bytes.get_mut() -= answer.bytes;
            if *bytes.get() == 0 {
                bytes.remove();
            }
        }
        Some(next)
    }

    fn transmit(&mut self, now: Instant, answer: Answer, out: &mut Vec<Action>) {
        self.pacer.on_sent(now, answer.bytes);
        out.push(Action::Send(Peer::Client(answer.link), answer.message));
    }
}

#[cfg(test)]
mod tests {
    use keel_machine::admission::KnownUser;
    use keel_proof::content::Slice;
    use keel_proof::{Blob, PublicKey};

    use super::*;

    /// Gives a user this many answers of 1 MiB at time zero. Each user has a link of the same number.
    fn answer(answers: &mut Answers, (user, sponsor): (u8, u8), count: usize) -> Vec<Action> {
        let (key, sponsor) = (PublicKey([user; 32]), PublicKey([sponsor; 32]));
        let (link, account) = (Link { number: user.into(), key }, Account::User(KnownUser { key, sponsor }));
        let to = Recipient { link, tag: Tag(0), account, patience: Some(Duration::from_secs(1)) };
        let (reply, mut out) = (Reply::Slice(Slice(Blob::from(vec![0; 1 << 20]))), Vec::new());
        (0..count).for_each(|_| answers.send(Instant::default(), RingId(1), to, reply.clone(), &mut out));
        out
    }

    #[test]
    fn a_flood_is_declined_or_dropped_and_neither_shuts_out_nor_delays_another_user() {
        let mut answers = Answers::default();
        let is_busy =
            |action: &&Action| matches!(action, Action::Send(_, Message::Reply(_, Reply::Declined(_))));
        assert_eq!(answer(&mut answers, (1, 1), 200).iter().filter(is_busy).count(), 200 - 97);
        assert!(answer(&mut answers, (2, 1), 1).is_empty() && answer(&mut answers, (3, 3), 1).is_empty());
        let mut out = Vec::new();
        while let Some(due) = answers.deadline() {
            answers.poll(due, &TcpFeedback::default(), &mut out);
        }
        let served = Vec::from_iter(out.iter().filter_map(|action| match action {
            Action::Send(Peer::Client(link), _) => Some(link.number),
            _ => None,
        }));
        assert!(served[..4].contains(&2) && served[..4].contains(&3) && served.len() < 40, "{served:?}");
        assert!(answers.backlogs.is_empty() && answers.group_bytes.is_empty());
    }
}
