//! Pushes certified blocks to a bounded number of children.
//!
//! A child holds its seat by asking again. One that finds no seat is a guest: it gets one push for each
//! time that it asks, out of the [budget](crate::budget), so liars in every seat cannot starve it.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Height, Position, Role, ServerId};
use keel_wire::tree::ToHolder;

use crate::chain::Chain;
use crate::turn::Turn;

const SEATS: usize = 12;
/// A site needs one of a member's seats. The others are for when the top of its tree fails.
const MEMBER_SEATS_A_SITE: usize = 3;
const GUESTS: usize = 16;
const LEASE: Duration = Duration::from_secs(2);

/// Each certificate that leaves a member costs every follower, and every reader, 2f+1 signature checks.
const MEMBER_PACE: Duration = Duration::from_millis(20);
const SECONDARY_PACE: Duration = Duration::from_millis(2);

/// Mending goes before copies, which keep the budget in debt.
const OVERDRAFT: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Feed {
    children: BTreeMap<ServerId, Child>,
    /// Where the chain stood at the last push.
    pushed: Position,
    rests_until: Instant,
}

struct Child {
    /// The height that it will hold if all that was sent arrives.
    sent: Option<Height>,
    /// As `sent` was when it last asked. That much should have arrived by now.
    expected: Option<Height>,
    /// Whether it waits for an answer, or for blocks that the others have had.
    owed: bool,
    /// `None` for a guest.
    seated_until: Option<Instant>,
}

impl Feed {
    pub fn on_follow(&mut self, turn: &Turn, from: ServerId, held: Option<Height>, mend: bool) {
        self.expire(turn);
        let known = self.children.remove(&from);
        let seated =
            known.as_ref().is_some_and(|child| child.seated_until.is_some()) || self.has_seat(turn, from);
        let seated_until = seated.then(|| turn.after(LEASE));
        let child = match known {
            Some(child) if !mend && held >= child.expected => {
                Child { sent: child.sent.max(held), expected: child.sent, owed: child.owed, seated_until }
            }
            _ => Child { sent: held, expected: held, owed: true, seated_until },
        };
        if seated || self.children.len() < SEATS + GUESTS {
            self.children.insert(from, child);
        }
    }

    fn has_seat(&self, turn: &Turn, server: ServerId) -> bool {
        let seated = || self.children.iter().filter(|(_, child)| child.seated_until.is_some());
        let site = turn.place.site_of(server);
        let neighbours = seated().filter(|(child, _)| turn.place.site_of(**child) == site).count();
        seated().count() < SEATS && (turn.place.role == Role::Secondary || neighbours < MEMBER_SEATS_A_SITE)
    }

    fn expire(&mut self, turn: &Turn) {
        self.children.retain(|_, child| child.seated_until.is_none_or(|until| !turn.passed(until)));
    }

    pub fn deadline(&self, chain: &Chain) -> Option<Instant> {
        let moved = self.pushed != chain.snapshot.certificate.position();
        self.children.values().any(|child| moved || child.owed).then_some(self.rests_until)
    }

    pub fn poll(&mut self, turn: &mut Turn, chain: &Chain) {
        if self.deadline(chain).is_none_or(|due| !turn.passed(due)) {
            return;
        }
        self.expire(turn);
        let position = chain.snapshot.certificate.position();
        let moved = std::mem::replace(&mut self.pushed, position) != position;
        // Those that keep up come first, and share one encoding.
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (server, child) in self.children.iter().filter(|(_, child)| moved || child.owed) {
            groups.entry((child.owed, child.sent)).or_default().push(*server);
        }
        for ((owed, sent), servers) in groups {
            if !owed || turn.budget.is_open(turn.after(OVERDRAFT)) {
                self.push(turn, chain, sent, servers, owed);
            }
        }
        let pace = if turn.place.role == Role::Primary { MEMBER_PACE } else { SECONDARY_PACE };
        self.rests_until = turn.after(pace);
    }

    fn push(&mut self, turn: &mut Turn, chain: &Chain, sent: Option<Height>, to: Vec<ServerId>, owed: bool) {
        let (push, bytes) = chain.push_after(sent);
        if owed {
            turn.budget.spend(turn.now.instant, bytes * to.len(), Role::Secondary);
        }
        for server in &to {
            match self.children.get_mut(server) {
                // A child that has to copy asks again when it has.
                Some(child) if child.seated_until.is_some() && sent.is_some() => {
                    child.sent = sent.max(Some(push.tip.certificate.head.height));
                    child.owed = push.more;
                }
                _ => drop(self.children.remove(server)),
            }
        }
        turn.broadcast(to, ToHolder::Push(push));
    }
}
