//! How late updates are when the consensus part gets them, by their senders' stamps (rule L10).
//!
//! An overload's backlog stands in links and sockets, where no queue of ours shows it. A client stamps each update by its own
//! clock, so each connection's quickest update counts as being on time.
//!
//! A stamp may lie. So it counts in full only against its own connection. Towards the lateness that all have in common,
//! each sponsor has one vote, which is the lesser of her last two users'.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keel_proof::PublicKey;

use crate::admission::KnownUser;
use crate::{Instant, Link};

/// Stamps are counted in periods of this length. The part hears of them once a period, unless none is a period late.
const PERIOD: Duration = Duration::from_millis(40);

/// The periods that are remembered. No update counts as later than that, and no vote lasts longer.
const PERIODS: u32 = 64;

/// So many sponsors vote: the last to have sent anything.
const VOTERS: usize = 9;

/// A connection's quickest update is forgotten by one part in this many of the time, since clocks drift and routes change.
const DRIFT: u32 = 500;

/// A surge is twice the usual number of updates in a period, and this many more.
const LEAST_SURGE: f64 = 24.0;

/// What the stamps of one period show.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lateness {
    /// How late most sponsors' updates are.
    pub common: Duration,
    /// The connections whose last update was later still.
    pub links: BTreeMap<Link, Duration>,
    /// The updates a second, if far more were sent than usual. After a stall, updates are late though no more were sent.
    pub surge_per_s: Option<u32>,
}

impl Lateness {
    pub fn of(&self, link: Link) -> Duration {
        self.common.max(self.links.get(&link).copied().unwrap_or_default())
    }
}

#[derive(Default)]
pub(super) struct Stamps {
    /// The least by which our clock was ahead of each connection's stamps, in ms, and when that was last seen or let drift.
    offsets: BTreeMap<Link, (u32, Instant)>,
    votes: VecDeque<Vote>,
    /// How many updates were sent in each period, by its number.
    sent: BTreeMap<u64, f64>,
    /// The mean of the periods that are no longer remembered.
    usual: f64,
    news: Lateness,
    next_news: Instant,
}

struct Vote {
    user: KnownUser,
    late: Duration,
    at: Instant,
    /// The last stamp of another of the sponsor's users.
    colleague: Option<(Duration, Instant)>,
}

impl Stamps {
    /// Notes an update's stamp. Returns what the part should hear, if anything.
    pub fn note(&mut self, now: Instant, link: Link, user: KnownUser, sent_ms: u32) -> Option<Lateness> {
        let late = self.lateness(now, link, sent_ms);
        self.count(now, late.unwrap_or_default());
        let late = late?;
        self.vote(now, user, late);
        if late >= PERIOD {
            self.news.links.insert(link, late);
        }
        if now < self.next_news {
            return None;
        }
        self.next_news = now + PERIOD;
        let mut news = std::mem::take(&mut self.news);
        if news.links.is_empty() && news.surge_per_s.is_none() {
            return None;
        }
        news.common = self.common(now);
        news.links.retain(|_, late| *late > news.common);
        Some(news)
    }

    pub fn forget(&mut self, link: Link) {
        self.offsets.remove(&link);
        self.news.links.remove(&link);
    }

    /// `None` for a connection's first update, which nothing can be compared with.
    fn lateness(&mut self, now: Instant, link: Link, sent_ms: u32) -> Option<Duration> {
        let offset = (now.0.as_millis() as u32).wrapping_sub(sent_ms);
        let Some((least, as_of)) = self.offsets.get_mut(&link) else {
            self.offsets.insert(link, (offset, now));
            return None;
        };
        let drift = (now.since(*as_of) / DRIFT).as_millis() as u32;
        let late_ms = offset.wrapping_sub(least.wrapping_add(drift)).cast_signed().max(0).cast_unsigned();
        if late_ms == 0 {
            (*least, *as_of) = (offset, now);
        }
        Some(Duration::from_millis(late_ms.into()).min(PERIOD * PERIODS))
    }

    fn count(&mut self, now: Instant, late: Duration) {
        let present = now.0.div_duration_f64(PERIOD) as u64;
        let last = self.sent.last_key_value().map_or(present, |(period, _)| *period);
        for period in last.max(present.saturating_sub(PERIODS.into())) + 1..=present {
            self.sent.insert(period, 0.0);
        }
        while self.sent.len() > PERIODS as usize
            && let Some((_, count)) = self.sent.pop_first()
        {
            self.usual += (count - self.usual) * 4.0 / f64::from(PERIODS);
        }
        let count = self.sent.entry(now.0.saturating_sub(late).div_duration_f64(PERIOD) as u64).or_default();
        *count += 1.0;
        if *count > 2.0 * self.usual + LEAST_SURGE {
            self.news.surge_per_s = self.news.surge_per_s.max(Some((*count / PERIOD.as_secs_f64()) as u32));
        }
    }

    fn vote(&mut self, now: Instant, user: KnownUser, late: Duration) {
        let colleague = self
            .take_vote_of(user.sponsor)
            .and_then(|last| if last.user == user { last.colleague } else { Some((last.late, last.at)) });
        self.votes.truncate(VOTERS - 1);
        self.votes.push_front(Vote { user, late, at: now, colleague });
    }

    fn take_vote_of(&mut self, sponsor: PublicKey) -> Option<Vote> {
        self.votes.remove(self.votes.iter().position(|vote| vote.user.sponsor == sponsor)?)
    }

    /// The lower median of the votes. One user alone has nothing in common with anybody.
    fn common(&self, now: Instant) -> Duration {
        let counts = |at: Instant| now.since(at) < PERIOD * PERIODS;
        let mut users = 0;
        let mut votes = Vec::new();
        for vote in self.votes.iter().filter(|vote| counts(vote.at)) {
            let colleague = vote.colleague.filter(|(_, at)| counts(*at));
            users += 1 + usize::from(colleague.is_some());
            votes.push(colleague.map_or(vote.late, |(late, _)| late.min(vote.late)));
        }
        votes.sort_unstable();
        if users < 2 { Duration::ZERO } else { votes[(votes.len() - 1) / 2] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For 4 s, each of these users sends an update each 10 ms, with this stamp. Returns the last news.
    fn last_news(users: &[(u8, u8)], stamp: impl Fn(u8, u32) -> u32) -> Lateness {
        let (mut stamps, mut news) = (Stamps::default(), None);
        for ms in (0..4000).step_by(10) {
            for &(user, sponsor) in users {
                let user_key = PublicKey([user; 32]);
                let known = KnownUser { key: user_key, sponsor: PublicKey([sponsor; 32]) };
                let link = Link { number: user.into(), key: user_key };
                news = stamps
                    .note(Instant(Duration::from_millis(ms.into())), link, known, stamp(user, ms))
                    .or(news);
            }
        }
        news.unwrap_or_default()
    }

    #[test]
    fn clocks_that_differ_or_wrap_show_no_lateness() {
        let news = last_news(&[(1, 1), (2, 2)], |user, ms| ms.wrapping_sub(2000 * u32::from(user)));
        assert_eq!(news, Lateness::default());
    }

    #[test]
    fn a_queue_that_all_wait_in_is_common() {
        let news = last_news(&[(1, 1), (2, 2), (3, 2)], |_, ms| ms * 3 / 4);
        assert!(news.common.abs_diff(Duration::from_secs(1)) < PERIOD, "{news:?}");
    }

    #[test]
    fn a_liar_makes_only_her_own_connections_late_whatever_keys_she_has() {
        for users in [&[(0, 1), (1, 1)][..], &[(0, 0), (1, 1), (2, 1), (3, 1), (4, 1)]] {
            let news = last_news(users, |user, ms| if user == 0 { ms } else { 0 });
            assert!(news.common.is_zero() && news.links.keys().all(|link| link.number > 0), "{news:?}");
            assert!(!news.links.is_empty());
        }
    }

    #[test]
    fn updates_that_a_stall_has_gathered_are_no_surge() {
        let user = KnownUser::alone(PublicKey([1; 32]));
        let link = Link { number: 1, key: user.key };
        for (each_ms, is_surge) in [(1, false), (10, true)] {
            let mut stamps = Stamps::default();
            let mut note = |now, sent| stamps.note(Instant(Duration::from_millis(now)), link, user, sent);
            (0..10_000).for_each(|ms| _ = note(ms, ms as u32));
            (0..500 * each_ms).for_each(|nth| _ = note(10_500, 10_000 + nth / each_ms));
            assert_eq!(note(10_600, 10_500).unwrap().surge_per_s.is_some(), is_surge);
        }
    }
}
