//! What becomes of an update that is late before its part has seen it (rule L10).
//!
//! A few senders with long backlogs are refused, which costs little, since one read and one write serve many updates. In a *crowd*
//! each sender has only a few. Refusing those would cost nearly what their reading does, again at each retry, and clear no
//! backlog. So they get in, and the part is told, so that it can tell their clients to send less.

use std::time::Duration;

use foldhash::HashMap;
use keel_wire::reply::Wait;

use crate::Instant;
use crate::admission::Account;
use crate::flow::RateLimit;
use crate::flow::credit::{QUEUE_TIME, Spell};

/// So many updates get in however late they are. Fewer show a slow server, and no backlog that refusals would clear.
const LATE_UPDATES_A_SECOND: u64 = 64;

/// This many late senders in one period are a crowd, and each may then have this many late messages in it.
const A_CROWD: usize = 64;
const A_FEW: usize = 16;

#[derive(Default)]
pub(super) struct Door {
    full: Spell,
    late_updates: RateLimit<1000>,
    period_ends: Instant,
    /// How many late updates each sender has had in this period, and how late their first ones were in all.
    senders: HashMap<Account, usize>,
    lateness: Duration,
    was_crowded: bool,
    /// What the part is yet to hear of a crowd.
    pub news: Option<Wait>,
}

impl Door {
    /// What to tell the sender of an update that is to be refused. It has `queued` other messages.
    pub fn refusal(
        &mut self,
        now: Instant,
        sender: Account,
        late_by: Duration,
        queued: usize,
    ) -> Option<Wait> {
        let period = QUEUE_TIME / 2;
        if late_by < period {
            return None;
        }
        if self.period_ends <= now {
            self.was_crowded = self.senders.len() >= A_CROWD && now.since(self.period_ends) < period;
            (self.period_ends, self.lateness) = (now + period, Duration::ZERO);
            self.senders.clear();
        }
        if self.late_updates.is_open(now) {
            self.late_updates.spend(now, 1, LATE_UPDATES_A_SECOND);
            return None;
        }
        self.full.end_if_over(now);
        self.full.extend(now, now);
        let (wait, count) =
            (self.full.wait(now), *self.senders.entry(sender).and_modify(|it| *it += 1).or_insert(1));
        if count == 1 {
            self.lateness += late_by;
            if self.senders.len() == A_CROWD {
                self.news = Some(Wait::new(2 * self.lateness / A_CROWD as u32, wait.full_for().max(period)));
            }
        }
        let is_crowded = self.was_crowded || self.senders.len() >= A_CROWD;
        (!is_crowded || count.max(queued) > A_FEW).then_some(wait)
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::{Hash, PublicKey};

    use super::*;
    use crate::admission::KnownUser;

    /// In one second, each sender has a turn with this many updates, which are 2 s late. Returns how many get in, and the news.
    fn let_in(senders: u32, each: usize) -> (usize, Option<Duration>) {
        let (mut door, mut admitted) = (Door::default(), 0);
        for sender in 0..senders {
            let now = Instant(QUEUE_TIME * 10 + QUEUE_TIME * sender / senders);
            let sender = Account::User(KnownUser::alone(PublicKey(Hash::of("user", &sender).0)));
            admitted += (0..each).filter(|_| door.refusal(now, sender, 2 * QUEUE_TIME, 0).is_none()).count();
        }
        (admitted, door.news.map(Wait::retry))
    }

    #[test]
    fn a_crowds_few_updates_each_get_in_and_the_part_is_told() {
        let (admitted, news) = let_in(3000, 2);
        assert!(admitted > 5800 && news == Some(4 * QUEUE_TIME), "{admitted} {news:?}");
    }

    #[test]
    fn a_long_backlog_is_refused_in_a_crowd_or_out_of_one() {
        assert!(let_in(3000, 100).0 < 3000 * (A_FEW + 1));
        assert!(matches!(let_in(20, 1000), (..200, None)));
    }
}
