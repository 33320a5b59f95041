//! Which overdue request a member relays next (rule L1).
//!
//! A lying leader can keep junk of its own overdue, which the other members have no room for. If only the oldest
//! request were relayed, a member that missed a censored save would never hear of it. So sponsors take turns, then their
//! users, and then each user's requests. Whatever is new joins the end of the line, so fresh junk and fresh keys gain nothing.

use std::collections::BTreeMap;

use keel_machine::Instant;
use keel_proof::RequestKey;
use keel_proof::limits::REQUEST_LIFETIME;

use crate::pool::{Account, Pool};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Taker {
    Group(Account),
    Account(Account),
    Request(RequestKey),
}

#[derive(Default)]
pub(super) struct RelayTurns {
    /// When each last had a turn. Relays are limited and old turns are forgotten, so this stays small.
    last: BTreeMap<Taker, Instant>,
}

impl RelayTurns {
    /// Gives the turn to one of these requests, each of which comes with the time when we forwarded it.
    pub fn take<'a>(
        &mut self,
        now: Instant,
        pool: &Pool,
        overdue: impl Iterator<Item = &'a (Instant, RequestKey)>,
    ) -> Option<RequestKey> {
        self.last.retain(|_, turn| now.since(*turn) < REQUEST_LIFETIME);
        let waiting = overdue.filter_map(|&(forwarded, request)| {
            let account = pool.get(&request).filter(|it| it.forwarded == Some(forwarded))?.account;
            let takers = [Taker::Group(account.group()), Taker::Account(account), Taker::Request(request)];
            let waits_since = |taker| self.last.get(&taker).map_or(forwarded, |turn| forwarded.max(*turn));
            Some((takers.map(waits_since), takers, request))
        });
        let (_, takers, request) = waiting.min_by_key(|(since, ..)| *since)?;
        self.last.extend(takers.map(|taker| (taker, now)));
        Some(request)
    }
}
