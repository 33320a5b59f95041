//! Finding out whether a ring is saving. A liar can say that it votes, so the only proof is a new certificate.
//!
//! A certificate is not enough in a ring with absent members. There a lying leader may be needed for the quorum, so
//! the others cannot replace it, and it can certify empty blocks for ever. Such a ring must also give an outcome to
//! a test request, or to some other request meanwhile. The second case is allowed because the test request has only
//! an unknown client's share, and an overloaded ring must not be taken for stopped.
//!
//! Members that all vote can still refuse every request, as when their clocks are wrong together. No recovery cures
//! that, so a recovery tests only the rings with absent members. The status tests every ring.
//!
//! A leader can pass all that by ordering only the test request, or junk of its own. So a ring has also stopped if
//! f+1 members, and so an honest member, say that their leader holds back the requests that they guarantee.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::{join, join_all};
use keel_proof::{Committee, Epoch, Member, Op, Position, RingId, ServerId, Time};

use crate::{Operator, RingSurvey, Survey, Transport};

/// A ring counts as stopped after this long without progress. An idle ring certifies a header every second, and
/// replacing a leader takes a few seconds more.
pub const STOPPED_AFTER: Duration = Duration::from_secs(10);

/// The least pause between two surveys. The pause grows with the wait, since a ring that is late has most likely
/// stopped.
const POLL: Duration = Duration::from_millis(250);

/// A member is missed after 350 ms without a heartbeat, and its last may have been under way for a while.
const MISSED_AFTER: Duration = Duration::from_millis(700);
const LOOKS: usize = 4;

/// The result of watching some rings.
pub struct Watched {
    /// The last survey that was taken.
    pub survey: Survey,
    /// When that survey began.
    pub asked: Time,
    pub stopped: BTreeMap<RingId, Stoppage>,
    /// The rings that gave no outcome to our test request. Those that served others meanwhile have not stopped.
    pub unanswered: BTreeSet<RingId>,
}

/// How a ring has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stoppage {
    NoNewHeader,
    /// The ring certifies headers, but gave no outcome to a test request or to any other request.
    NoOutcome,
    /// The leader holds back some requests, and its members cannot replace it.
    Censored,
    /// The leader is among the servers that the operator has named as lost, and runs on.
    LostLeader,
}

impl<T: Transport> Operator<T> {
    /// Finds which of these rings have stopped saving since `first`, within about [`STOPPED_AFTER`]. Members in `lost`
    /// count as absent even if they answer.
    pub async fn watch(&self, first: &Survey, rings: &[RingId], lost: &[ServerId]) -> Watched {
        let is_absent = |server| lost.contains(&server) || !first.voting.contains_key(&server);
        self.watch_and_test(first, rings, lost, |committee| committee.servers().any(is_absent)).await
    }

    /// As [`Self::watch`], for every ring of `first`, and with a test request to each.
    pub async fn watch_all(&self, first: &Survey) -> Watched {
        self.watch_and_test(first, &Vec::from_iter(first.rings.keys().copied()), &[], |_| true).await
    }

    async fn watch_and_test(
        &self,
        first: &Survey,
        rings: &[RingId],
        lost: &[ServerId],
        is_tested: impl Fn(&Committee) -> bool,
    ) -> Watched {
        let committees = rings.iter().filter_map(|id| first.rings.get(id)).map(RingSurvey::committee);
        let tests = committees.filter(|committee| is_tested(committee)).map(async |committee| {
            // The test request is an empty list of appointments. It changes nothing, and anyone may submit it.
            let is_decided =
                self.transport.is_decided(committee.range.start.clone(), Op::Appoint(Vec::new()));
            (!is_decided.await).then_some(committee.ring)
        });
        let (mut watched, undecided) = join(self.await_new_headers(first, rings), join_all(tests)).await;
        let undecided = Vec::from_iter(undecided.into_iter().flatten());
        if undecided.iter().any(|ring| !watched.stopped.contains_key(ring)) {
            (watched.asked, watched.survey) = (self.transport.now(), self.survey().await);
        }
        for ring in undecided {
            watched.unanswered.insert(ring);
            let now = watched.survey.rings.get(&ring);
            if !now.is_some_and(|now| now.has_decided_requests_since(&first.rings[&ring])) {
                watched.stopped.entry(ring).or_insert(Stoppage::NoOutcome);
            }
        }
        for (id, ring) in rings.iter().filter_map(|id| watched.survey.rings.get_key_value(id)) {
            if let Some(stoppage) = ring.fault_of_leader(lost) {
                watched.stopped.entry(*id).or_insert(stoppage);
            }
        }
        watched
    }

    /// A survey that shows any member which was cut off before this call. It is repeated a few times while some member may be
    /// about to count.
    pub async fn survey_from_now(&self) -> Survey {
        let mut looks = 0;
        loop {
            self.transport.pause(MISSED_AFTER).await;
            let survey = self.survey().await;
            looks += 1;
            if looks == LOOKS || !survey.is_checking() {
                return survey;
            }
        }
    }

    pub async fn catalog_has_stopped(&self, first: &Survey) -> bool {
        !self.await_new_headers(first, &[RingId::CATALOG]).await.stopped.is_empty()
    }

    /// A survey that also shows which rings certify headers. Use it to plan handovers, which only such rings can
    /// make. It takes until the slowest ring's next header, or [`STOPPED_AFTER`] if a ring has stopped.
    ///
    /// A ring in which a quorum say that they can vote gets up to three times as long. Overloaded members are slow to
    /// replace a leader (rule L4), and the operator would be told to recover a ring that needs no recovery.
    pub async fn survey_and_watch(&self) -> Survey {
        let first = self.survey().await;
        let rings = Vec::from_iter(first.rings.keys().copied());
        let mut watched = self.await_new_headers(&first, &rings).await;
        for _ in 0..2 {
            let stopped = Vec::from_iter(watched.stopped.keys().copied());
            if stopped.iter().filter_map(|id| watched.survey.rings.get(id)).any(RingSurvey::has_quorum) {
                watched = self.await_new_headers(&first, &stopped).await;
            }
        }
        let Watched { mut survey, stopped, .. } = watched;
        for (id, ring) in &mut survey.rings {
            ring.certifies = Some(!stopped.contains_key(id));
        }
        survey
    }

    async fn await_new_headers(&self, first: &Survey, rings: &[RingId]) -> Watched {
        let (mut stopped, began) = (BTreeSet::from_iter(rings.iter().copied()), self.transport.now());
        let until = began + STOPPED_AFTER;
        loop {
            let (asked, survey) = (self.transport.now(), self.survey().await);
            stopped.retain(|id| {
                let (before, now) = (first.rings.get(id), survey.rings.get(id));
                now.and_then(RingSurvey::newest_certified) <= before.and_then(RingSurvey::newest_prepared)
                    || now.is_some_and(RingSurvey::has_lost_its_keys)
            });
            if stopped.is_empty() || asked >= until {
                let stopped = stopped.into_iter().map(|ring| (ring, Stoppage::NoNewHeader)).collect();
                return Watched { survey, asked, stopped, unanswered: BTreeSet::new() };
            }
            let now = self.transport.now();
            self.transport.pause((now.since(began) / 2).min(until.since(now)).max(POLL)).await;
        }
    }
}

impl RingSurvey {
    fn fault_of_leader(&self, lost: &[ServerId]) -> Option<Stoppage> {
        let committee = self.committee();
        let seats = committee.servers().filter_map(|server| self.seats.get(&server));
        if seats.filter(|seat| seat.is_censored).count() > committee.faults() {
            return Some(Stoppage::Censored);
        }
        // The leader may hide from the survey, so go by the certificate.
        let newest = self.certificate().filter(|_| self.has_certified())?;
        lost.contains(&committee.leader(newest.view).server).then_some(Stoppage::LostLeader)
    }

    /// Whether too many members say that they lack the epoch's key for the rest to be a quorum. They have lost their
    /// logs too, so a certificate that seems new may be one that they have forgotten. One of them is honest, and a ring
    /// that saves soon gives it a key.
    fn has_lost_its_keys(&self) -> bool {
        let committee = self.committee();
        let lacks_key = |member: &&Member| {
            let seat = self.seats.get(&member.server);
            seat.is_some_and(|seat| seat.epoch == committee.epoch && seat.voting != member.voting)
        };
        committee.members.iter().filter(lacks_key).count() > committee.members.len() - committee.quorum()
    }

    fn newest_certified(&self) -> Option<(Epoch, Position)> {
        let certificates = self.seats.values().filter_map(|seat| seat.certificate.as_ref());
        certificates.map(|certificate| (certificate.header.epoch, certificate.position())).max()
    }

    /// The highest header that any member has prepared or certified. Only a certificate beyond this proves
    /// progress: a liar can hold back a certificate and show it later, but its honest signers had prepared that
    /// header already. Nor does a certificate of an epoch that has ended prove any.
    fn newest_prepared(&self) -> Option<(Epoch, Position)> {
        let locks = self.seats.values().filter_map(|seat| seat.held_lock.as_ref());
        let start = (self.committee().epoch, Position::default());
        locks
            .map(|lock| (lock.header.epoch, lock.position()))
            .chain([start])
            .max()
            .max(self.newest_certified())
    }
}
