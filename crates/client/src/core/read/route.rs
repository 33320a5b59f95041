//! Which servers to ask for a ring's data, in what order, and how long to wait for each.
//!
//! The layout fixes the order, so that all the readers at a site use the same caches. A server with poor
//! [`PeerHealth`] is skipped. If the first secondary has too many of a ring's reads, they are [`Spread`] over
//! several.
//!
//! A read that needs the newest state begins at the site's member, unless that has said that it is crowded. If such a
//! read is late, it goes to another member, since the site's secondaries get their blocks from the member that was late.
//! That does not follow if no connection to it has opened, as behind a firewall that lets users reach only secondaries.
//!
//! Away from a [`Busy`] ring's home, any small read begins at the site's member.
//!
//! When the secondaries that follow the ring fail, the site's member serves the reads, but only briefly. Then the
//! reads go to a spare secondary, which makes that secondary start to follow the ring.
//!
//! At a site with no member, a late read goes straight to the nearest member. Another local secondary would also
//! need a round trip to that member. If both secondaries were slow, no timely answer would reveal it.
//!
//! After two late servers, a read goes to members only: one of any f+1 members answers, but any number of
//! secondaries may be silent. The same holds for a large chunk that the reader's own site cannot supply.
//! But a plain read that has passed over its whole site, and meets silence abroad, tries its site next.

use std::time::Duration;

use keel_machine::{Instant, PeerHealth};
use keel_proof::{Committee, Directory, Hash, Placement, PublicKey, RingId, ServerId, SiteId};

use super::busy::Busy;
use super::spread::Spread;
use crate::core::lateness::Slack;
use crate::core::servers::Servers;

/// How long the followers must have been unfit before a spare is used. A spare's cache is cold, so that
/// is not worthwhile for a restart or a slow moment.
const USE_SPARE_AFTER: Duration = Duration::from_secs(2);
/// How many of the followers at the reader's own site are tried before going further.
const OWN_FOLLOWERS: usize = 2;

/// After this many late servers, a read goes to members only.
pub(super) const LATE_BEFORE_MEMBERS: usize = 2;

/// The servers that can answer one kind of read of one ring, nearest first.
pub(crate) struct Route {
    candidates: Vec<Candidate>,
    /// How many of the first candidates are at the reader's site.
    local: usize,
    /// Whether the ring is a project's, and has its home at another site.
    is_away: bool,
    pub busy: Busy,
    slack: Slack,
    /// Since when no follower at the reader's site has been fit to ask.
    followers_unfit_since: Option<Instant>,
    spread: Spread,
}

struct Candidate {
    server: ServerId,
    kind: Kind,
    /// The network delay of an answer.
    least: Duration,
    /// The further network delay if the server must first fetch the content from a member.
    fetch: Duration,
    peer_health: PeerHealth,
}

/// What a server is to the ring: a secondary that follows it, a member, or a server that could start to follow it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Follower,
    Member,
    Spare,
}

/// The properties of one read on which the choice of a server depends.
#[derive(Clone, Copy)]
pub(crate) struct Urgency {
    /// How many servers have kept the read waiting.
    pub late: usize,
    /// Whether the read is of a large chunk. Such a read takes seconds to show that a server is failing.
    pub is_bulk: bool,
    /// Whether the read needs a newer state than the site's secondaries are likely to have.
    pub is_for_member: bool,
    pub user: PublicKey,
}

/// The next server to ask, and how long its answer may take.
pub(crate) struct Choice {
    pub server: ServerId,
    pub has_poor_record: bool,
    pub network: Duration,
    pub slack: Duration,
}

impl Route {
    pub fn plan(
        directory: &Directory,
        from: SiteId,
        committee: &Committee,
        fresh: bool,
        entropy: Hash,
    ) -> Self {
        // Every secondary holds the catalog, so each client starts at a random secondary. Fresh reads that no
        // member takes all go to the same secondary, so that they share its rounds of attestations.
        let spreads = committee.ring == RingId::CATALOG && !fresh;
        let skip = if spreads { Hash::of("keel/client/route", &entropy).0[0].into() } else { 0 };
        let mut sites: Vec<SiteId> = directory.sites.keys().copied().collect();
        sites.sort_by_key(|site| (*site != from, directory.delay(from, *site)));
        let spread =
            Spread::over(if spreads { &[] } else { directory.placement(from).ranked(committee.ring) });
        let mut route = Self {
            candidates: Vec::new(),
            local: 0,
            is_away: committee.ring != RingId::CATALOG && committee.members[0].site != from,
            busy: Busy::default(),
            slack: Slack::for_reads(fresh),
            followers_unfit_since: None,
            spread,
        };
        for site in sites {
            let mut to_members: Vec<_> =
                committee.members.iter().map(|member| 2 * directory.delay(site, member.site)).collect();
            to_members.sort_unstable();
            let attest = if fresh { to_members[committee.quorum() - 1] } else { Duration::ZERO };
            let least = 2 * directory.delay(from, site) + attest;
            let candidate = |(server, kind)| Candidate {
                server,
                kind,
                least,
                fetch: to_members[0],
                peer_health: PeerHealth::default(),
            };
            let mut servers = servers_at(site, directory.placement(site), committee, site == from, skip);
            // Every primary holds the catalog too. So a client can still read it if all its members have been
            // replaced.
            if committee.ring == RingId::CATALOG {
                let primaries = directory.primaries().filter(|server| server.site == site);
                let spare = primaries.map(|server| server.id).find(|id| committee.member(*id).is_err());
                servers.extend(spare.map(|server| (server, Kind::Spare)));
            }
            route.candidates.extend(servers.into_iter().map(candidate));
            if site == from {
                route.local = route.candidates.len();
            }
        }
        route
    }

    /// The servers at the reader's site, or else the nearest.
    pub fn nearest(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.candidates.iter().take(self.local.max(1)).map(|candidate| candidate.server)
    }

    pub fn servers(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.candidates.iter().map(|candidate| candidate.server)
    }

    /// The best server that is reachable and not yet `asked`.
    pub fn choose(
        &mut self,
        now: Instant,
        servers: &Servers,
        urgency: Urgency,
        asked: impl Fn(ServerId) -> bool,
    ) -> Option<Choice> {
        for candidate in self.candidates.iter_mut().filter(|candidate| !asked(candidate.server)) {
            if servers.hedges.is_silent(now, candidate.server) && !servers.is_down(candidate.server) {
                candidate.peer_health.doubt(now);
            }
        }
        let needs_spare = self.needs_spare(now, servers);
        // Fresh reads that find no quorum make every server of a site that is cut off look silent.
        let may_be_cut_off = urgency.late > 0
            && !urgency.is_bulk
            && !urgency.is_for_member
            && self.servers().any(|server| asked(server) && servers.hedges.is_silent(now, server))
            && !self.candidates[..self.local].iter().any(|candidate| asked(candidate.server));
        let is_unreached =
            |it: &Candidate| it.kind == Kind::Member && servers.unconnected.contains(&it.server);
        let is_for_member = urgency.is_for_member && !self.candidates[..self.local].iter().any(is_unreached);
        // The servers that may be asked, each with a rank. The lowest rank is best, and ties go to the nearest.
        let open = (self.candidates.iter().enumerate())
            .filter(|(_, candidate)| !asked(candidate.server) && !servers.is_down(candidate.server))
            .map(|(index, candidate)| {
                let is_unfit =
                    candidate.peer_health.is_avoided(now) || candidate.is_suspect(now, servers, urgency);
                let is_out_of_reach = may_be_cut_off && index >= self.local;
                (
                    (
                        servers.is_shunned(now, candidate.server),
                        is_out_of_reach,
                        is_unfit,
                        !self.suits(index, Urgency { is_for_member, ..urgency }),
                    ),
                    index,
                )
            });
        let (rank, best) = open.clone().min()?;
        let is = |kind, index: usize| index < self.local && self.candidates[index].kind == kind;
        let as_good = open.filter(|(its_rank, _)| *its_rank <= rank).map(|(_, index)| index);
        // Of servers that are equally good, a member that is wanted comes first, then the user's own secondary, and then
        // a spare that is needed.
        let member =
            self.wanted_member(now, servers, urgency).filter(|it| as_good.clone().any(|index| index == *it));
        let users_own = self.spread.choice_of(now, &urgency.user);
        let own = as_good.clone().find(|index| Some(self.candidates[*index].server) == users_own);
        let spare = if needs_spare && is(Kind::Member, best) {
            as_good.clone().find(|index| is(Kind::Spare, *index))
        } else {
            None
        };
        let chosen = member.or(own).or(spare).unwrap_or(best);
        let candidate = &mut self.candidates[chosen];
        candidate.peer_health.asked(now);
        Some(Choice {
            server: candidate.server,
            has_poor_record: candidate.peer_health.is_poor(),
            network: candidate.least + candidate.fetch,
            slack: self.slack.allowed(),
        })
    }

    /// The index of the site's member, if the read should begin there.
    fn wanted_member(&self, now: Instant, servers: &Servers, urgency: Urgency) -> Option<usize> {
        let is_wanted = |it: &Candidate| it.kind == Kind::Member && !servers.crowded.contains(now, it.server);
        if urgency.is_for_member || self.is_away && self.busy.is_busy() && !urgency.is_bulk {
            self.candidates[..self.local].iter().position(is_wanted)
        } else {
            None
        }
    }

    /// Takes one more local secondary into use, if [`Spread`] says so.
    pub fn on_crowded(&mut self, now: Instant, server: ServerId) {
        if let Some(next) = self.spread.on_crowded(now, server).filter(|next| !self.is_local(*next)) {
            let Candidate { least, fetch, .. } = self.candidates[0];
            let candidate = Candidate {
                server: next,
                kind: Kind::Spare,
                least,
                fetch,
                peer_health: PeerHealth::default(),
            };
            self.candidates.insert(self.local, candidate);
            self.local += 1;
        }
    }

    /// Whether this candidate is of the kind that the read should go to next. The module's comment gives the rules.
    fn suits(&self, index: usize, Urgency { late, is_bulk, is_for_member, .. }: Urgency) -> bool {
        let (candidate, is_local) = (&self.candidates[index], index < self.local);
        candidate.kind == Kind::Member
            || match late {
                0 => is_local || !is_bulk || self.local == 0,
                LATE_BEFORE_MEMBERS.. => false,
                _ => is_local && candidate.fetch.is_zero() && !is_for_member,
            }
    }

    /// A suspect server that ranks before the `chosen` server, and is due another chance. The read is sent to it
    /// too, but does not wait for it.
    pub fn probe(
        &mut self,
        now: Instant,
        servers: &Servers,
        urgency: Urgency,
        chosen: ServerId,
    ) -> Option<ServerId> {
        let before = self.candidates.iter().take_while(|candidate| candidate.server != chosen).count();
        let index = self.wanted_member(now, servers, urgency).into_iter().chain(0..before).find(|index| {
            let candidate @ Candidate { server, peer_health, .. } = &self.candidates[*index];
            let is_usable =
                *server != chosen && !servers.is_down(*server) && !servers.is_shunned(now, *server);
            let is_due = peer_health.is_doubted() && !peer_health.is_avoided(now);
            is_usable && is_due && candidate.is_suspect(now, servers, urgency)
        })?;
        let candidate = &mut self.candidates[index];
        candidate.peer_health.asked(now);
        Some(candidate.server)
    }

    /// Whether every local follower has been unfit for [`USE_SPARE_AFTER`].
    fn needs_spare(&mut self, now: Instant, servers: &Servers) -> bool {
        let mut followers =
            self.candidates[..self.local].iter().filter(|candidate| candidate.kind == Kind::Follower);
        let unfit = followers.all(|Candidate { server, peer_health, .. }| {
            peer_health.is_doubted() || servers.is_down(*server) || servers.is_shunned(now, *server)
        });
        self.followers_unfit_since = unfit.then(|| self.followers_unfit_since.unwrap_or(now));
        self.followers_unfit_since.is_some_and(|since| now.since(since) >= USE_SPARE_AFTER)
    }

    pub fn is_local_member(&self, server: ServerId) -> bool {
        self.candidates[..self.local]
            .iter()
            .any(|candidate| candidate.server == server && candidate.kind == Kind::Member)
    }

    pub fn is_local(&self, server: ServerId) -> bool {
        self.candidates[..self.local].iter().any(|candidate| candidate.server == server)
    }

    /// Records that the server was late, or refused.
    pub fn missed(&mut self, now: Instant, server: ServerId) {
        if let Some(candidate) = self.candidate(server) {
            candidate.peer_health.missed(now);
        }
    }

    /// Records a valid answer. Returns by how much `took` exceeds the network delay, and whether the answer was in
    /// time.
    pub fn answered(&mut self, server: ServerId, asked: Instant, took: Duration) -> Option<(Duration, bool)> {
        let allowed = self.slack.allowed();
        let candidate = self.candidate(server)?;
        let excess = took.saturating_sub(candidate.least + candidate.fetch);
        // A late answer does not improve the server's record. Otherwise a reader with few hedge tokens would never
        // leave a server that is always late.
        if excess <= allowed {
            candidate.peer_health.answered(asked);
        } else {
            candidate.peer_health.answered_late(asked);
        }
        self.slack.observe(excess);
        Some((excess, excess <= allowed))
    }

    pub fn answered_held(&mut self, server: ServerId, asked: Instant) {
        if let Some(candidate) = self.candidate(server) {
            candidate.peer_health.answered(asked);
        }
    }

    fn candidate(&mut self, server: ServerId) -> Option<&mut Candidate> {
        self.candidates.iter_mut().find(|candidate| candidate.server == server)
    }
}

impl Candidate {
    /// Whether this server's answer is not worth waiting for. A server with a poor record is waited for only if the
    /// client has a hedge token, with which the read can move on promptly.
    fn is_suspect(&self, now: Instant, servers: &Servers, urgency: Urgency) -> bool {
        servers.hedges.is_silent(now, self.server)
            || urgency.is_bulk && self.peer_health.is_doubted()
            || self.peer_health.is_poor() && !servers.hedges.has_token()
    }
}

/// The candidates at one site, in order: the secondaries that follow the ring, the site's member, and a spare. Only
/// the reader's `own` site contributes a spare.
fn servers_at(
    site: SiteId,
    placement: &Placement,
    committee: &Committee,
    own: bool,
    skip: usize,
) -> Vec<(ServerId, Kind)> {
    let (followers, spares) =
        placement.ranked(committee.ring).split_at(placement.followers(committee.ring).len());
    let member = committee.members.iter().find(|member| member.site == site);
    let (following, spare) = if own { (OWN_FOLLOWERS, 1) } else { (1, 0) };
    let followers = followers.iter().cycle().skip(skip).take(following.min(followers.len()));
    (followers.map(|server| (*server, Kind::Follower)))
        .chain(member.map(|member| (member.server, Kind::Member)))
        .chain(spares.iter().take(spare).map(|server| (*server, Kind::Spare)))
        .collect()
}
