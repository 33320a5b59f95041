//! The cluster's status, as `keel status` shows it. Figures under `claimed` are what servers say of themselves, and
//! are not verified.

mod balancing;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use keel_proof::limits::REQUEST_LIFETIME;
use keel_proof::{Epoch, EpochChange, RingId, Role, Server, ServerId, Time};
use keel_wire::admin::{Activity, Doubt, Handicap, Holdings, STALE, Staleness};
use serde::Serialize;
use tokio::time::timeout;

use crate::propagation::{self, Lack};
use crate::survey::Seat;
use crate::words;
use crate::{Operator, Progress, Remote, RingSurvey, STOPPED_AFTER, Stage, Stoppage, Survey, Watched};

/// A disk that is fuller than this has no room to take over a lost server's seats.
pub const FULL_PERCENT: u64 = 85;

/// A ring refuses every request from a machine whose clock is off by twice this, and slow ones before that.
const CLOCKS_APART: Duration = Duration::from_secs(REQUEST_LIFETIME.as_secs() / 4);

/// For this long after a handover, by the ring's own time, a member may not have heard of it.
const HANDOVER: Duration = Duration::from_secs(3);

/// How many characters of a server's version are shown.
const VERSION_LENGTH: usize = 24;

type AllHoldings = BTreeMap<ServerId, (Holdings, Duration)>;

#[derive(Serialize)]
pub struct Status {
    pub cluster: String,
    pub level: u32,
    pub verdict: Severity,
    pub rings: Vec<Ring>,
    pub servers: Vec<Machine>,
    pub findings: Vec<Finding>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Severity {
    Fine,
    Degraded,
    Stopped,
}

#[derive(Serialize)]
pub struct Ring {
    pub ring: String,
    pub home: String,
    pub faults: usize,
    pub epoch: u64,
    pub members: Vec<String>,
    /// Whether no finding says that the ring has stopped.
    pub saving: bool,
    /// The height, age and leader of the newest certificate that any member showed.
    pub height: Option<u64>,
    pub age_s: Option<f64>,
    pub leader: Option<String>,
    pub proven_liars: Vec<String>,
    pub claimed: RingClaims,
}

#[derive(Serialize)]
pub struct RingClaims {
    /// How many more members may fail before the ring stops saving.
    pub spare: isize,
    pub bytes: u64,
}

#[derive(Serialize)]
pub struct Machine {
    pub name: String,
    pub site: String,
    pub primary: bool,
    pub seats: usize,
    pub answers: bool,
    pub claimed: MachineClaims,
}

#[derive(Serialize)]
pub struct MachineClaims {
    /// The version of Keel that the server runs, cut short and reduced to letters, digits and `.+-`.
    pub version: Option<String>,
    pub level: Option<u32>,
    pub disk_free_bytes: Option<u64>,
    pub disk_used_percent: Option<u64>,
}

#[derive(Serialize)]
pub struct Finding {
    pub severity: Severity,
    /// Whether the finding rests on signatures or on our own attempts, and not on a server's claim.
    pub verified: bool,
    pub text: String,
    pub rings: Vec<String>,
}

/// Collects the findings.
struct Judge<'a> {
    operator: &'a Operator<Remote>,
    watched: &'a Watched,
    survey: &'a Survey,
    holdings: &'a AllHoldings,
    full_percent: u64,
    findings: Vec<Finding>,
}

impl Status {
    /// Watches every ring for up to [`STOPPED_AFTER`], and then judges the cluster. Also returns the last survey.
    pub async fn look(operator: &Operator<Remote>, full_percent: u64) -> (Self, Survey) {
        let watched = operator.watch_all(&operator.survey().await).await;
        let servers = Vec::from_iter(operator.directory().servers.keys().copied());
        let holdings = operator.holdings(&servers).await;
        (Self::of(operator, &watched, &holdings, full_percent).await, watched.survey)
    }

    /// The one verdict, which the command, its metrics and the cluster's page all show.
    pub(crate) async fn of(
        operator: &Operator<Remote>,
        watched: &Watched,
        holdings: &AllHoldings,
        full_percent: u64,
    ) -> Self {
        let (directory, survey) = (operator.directory(), &watched.survey);
        let mut judge = Judge { operator, watched, survey, holdings, full_percent, findings: Vec::new() };
        judge.lost_rings().await;
        let servers: Vec<_> = directory.servers.values().map(|server| judge.server(server)).collect();
        for text in mixed_versions(&servers) {
            judge.find(Severity::Fine, false, None, text);
        }
        judge.levels(&servers);
        let mut rings = Vec::from_iter(survey.rings.values().map(|ring| judge.ring(ring)));
        judge.unconfirmed().await;
        judge.ended_administrators().await;
        judge.propagation().await;
        judge.balancing().await;
        let mut findings = judge.findings;
        findings.sort_by_key(|finding| std::cmp::Reverse(finding.severity));
        let stopped = stopped_rings(&findings);
        for ring in &mut rings {
            ring.saving = !stopped.contains(ring.ring.as_str());
        }
        let verdict = findings.first().map_or(Severity::Fine, |finding| finding.severity);
        let level = directory.level().0;
        Self { cluster: directory.founding.name.clone(), level, verdict, rings, servers, findings }
    }

    /// The rings that are not saving. One that the catalog has lost may be missing from [`Self::rings`].
    pub fn stopped_rings(&self) -> BTreeSet<&str> {
        stopped_rings(&self.findings)
    }
}

fn stopped_rings(findings: &[Finding]) -> BTreeSet<&str> {
    let stoppages = findings.iter().filter(|finding| finding.severity == Severity::Stopped);
    stoppages.flat_map(|finding| &finding.rings).map(String::as_str).collect()
}

/// Names the servers whose version differs from the most common one. During an upgrade, those are the first to be
/// done or the last still to do.
fn mixed_versions(servers: &[Machine]) -> Vec<String> {
    let mut by_version = BTreeMap::<&str, Vec<&str>>::new();
    for server in servers {
        if let Some(version) = &server.claimed.version {
            by_version.entry(version).or_default().push(&server.name);
        }
    }
    let usual = by_version.iter().max_by_key(|(_, names)| names.len()).map_or("", |(version, _)| version);
    by_version.remove(usual);
    let describe = |(version, names): (&str, Vec<&str>)| {
        format!("most servers run Keel {usual}, but these run {version}: {}", names.join(", "))
    };
    by_version.into_iter().map(describe).collect()
}

/// Makes a claimed version safe to show on a terminal.
fn harmless_version(claimed: &str) -> String {
    let shown =
        |letter: char| if letter.is_ascii_alphanumeric() || ".+-".contains(letter) { letter } else { '-' };
    claimed.chars().take(VERSION_LENGTH).map(shown).collect()
}

/// The one of these members that is out of touch with most of the others, if any is with one.
fn most_apart(ring: &RingSurvey, members: &[ServerId]) -> Option<ServerId> {
    let misses = |a: &ServerId, b: &ServerId| ring.seats.get(a).is_some_and(|seat| seat.unheard.contains(b));
    let apart = |a: &ServerId| members.iter().filter(|b| misses(a, b) || misses(b, a)).count();
    members.iter().copied().filter(|member| apart(member) > 0).max_by_key(apart)
}

impl Survey {
    /// How many more members may fail before those that [count](Self::counts) are no quorum.
    pub fn spare_faults(&self, ring: &RingSurvey) -> isize {
        self.spare_without(ring, &[])
    }

    /// As [`Self::spare_faults`], once these servers have stopped. Below zero, they must not.
    pub fn spare_without(&self, ring: &RingSurvey, stopped: &[ServerId]) -> isize {
        let running = ring.committee().servers().filter(|server| !stopped.contains(server));
        let mut left = Vec::from_iter(running.filter(|server| self.counts(ring, *server)));
        // Two members that do not hear each other make no quorum together, so only one of them counts.
        while let Some(worst) = most_apart(ring, &left) {
            left.retain(|server| *server != worst);
        }
        left.len() as isize - ring.committee().quorum() as isize
    }

    /// Whether this member could sign a save now, and has all its content.
    pub fn counts(&self, ring: &RingSurvey, member: ServerId) -> bool {
        self.votes(ring, member) && self.handicap(ring, member).is_none()
    }

    /// By the member's own word, or else by that of more than f others.
    fn handicap(&self, ring: &RingSurvey, member: ServerId) -> Option<Handicap> {
        // Until it hears of a split, a member speaks only of the parent.
        let of_parent = || self.rings.get(ring.epoch_chain.ancestors().first()?)?.seats.get(&member);
        let (seat, committee) = (ring.seats.get(&member).or_else(of_parent)?, ring.committee());
        let voters = committee.servers().filter(|other| ring.is(*other, Activity::Voting));
        let apart = voters.filter(|it| seat.unheard.contains(it) || ring.seats[it].unheard.contains(&member));
        let witnessed = [
            (Handicap::ContentDoubted, self.doubters(ring, member, |_| true).len()),
            (Handicap::CutOff, if ring.is(member, Activity::Voting) { apart.count() } else { 0 }),
        ];
        let shown = witnessed.into_iter().find(|(_, witnesses)| *witnesses > committee.faults());
        seat.handicap.or(shown.map(|(handicap, _)| handicap))
    }

    /// Whether some member may count in a moment: once it has checked or fetched its content, or a late heartbeat has come.
    pub fn is_checking(&self) -> bool {
        use Handicap::{ContentBehind, ContentUnchecked, CutOff};
        self.rings.values().any(|ring| {
            let mut voters = ring.committee().servers().filter(|member| ring.is(*member, Activity::Voting));
            let counted = Vec::from_iter(ring.committee().servers().filter(|it| self.counts(ring, *it)));
            most_apart(ring, &counted).is_some()
                || voters.any(|it| {
                    matches!(self.handicap(ring, it), Some(ContentUnchecked | ContentBehind | CutOff))
                })
        })
    }

    /// Whether a quorum votes. Otherwise the ring may have other members by now, or may have split.
    pub fn shows_quorum(&self, ring: &RingSurvey) -> bool {
        ring.committee().servers().filter(|server| self.votes(ring, *server)).count()
            >= ring.committee().quorum()
    }

    /// Whether the ring needs members that take no save. They still vote for empty blocks, so new headers prove nothing.
    pub fn is_out_of_space(&self, ring: &RingSurvey) -> bool {
        let is_full = |server| self.handicap(ring, server) == Some(Handicap::DiskExhausted);
        let others =
            ring.committee().servers().filter(|server| !is_full(*server) && !ring.is_absent(*server));
        ring.committee().servers().any(is_full) && others.count() < ring.committee().quorum()
    }

    fn votes(&self, ring: &RingSurvey, member: ServerId) -> bool {
        let is_current = |server: &ServerId| {
            let shown = ring.seats.get(server).and_then(|seat| seat.certificate.as_ref());
            shown
                .zip(ring.certificate())
                .is_some_and(|(shown, newest)| newest.header.time.since(shown.header.time) <= STALE)
        };
        let votes =
            ring.is(member, Activity::Voting) && is_current(&member) || self.is_entering_epoch(ring, member);
        votes && !ring.evidence.contains_key(&member) && !ring.is_absent(member)
    }

    /// Whether this member answered just before it heard of a handover that another has just seen. The answers of a
    /// survey come from different moments.
    fn is_entering_epoch(&self, ring: &RingSurvey, member: ServerId) -> bool {
        let Some(EpochChange::Handover { certificate, .. }) = ring.epoch_chain.since(Epoch(0)).last() else {
            return false;
        };
        let (last, committee) = (&certificate.header, ring.committee());
        let is_new = ring.certificate().is_none_or(|newest| newest.header.time.since(last.time) <= HANDOVER);
        // Until it hears of a split, a member has no replica of the child ring, and speaks for the parent.
        let seat = ring.seats.get(&member).or_else(|| self.rings.get(&last.ring)?.seats.get(&member));
        let was_ready = |seat: &Seat| {
            let is_current =
                seat.certificate.as_ref().is_some_and(|shown| last.time.since(shown.header.time) <= STALE);
            seat.epoch == last.epoch
                && is_current
                && matches!(seat.activity, Activity::Voting | Activity::AwaitingEpoch)
        };
        is_new && committee.member(member).is_ok() && seat.is_some_and(was_ready)
    }
}

impl Judge<'_> {
    /// Adds a finding. The same text in several rings becomes one finding.
    fn find(&mut self, severity: Severity, verified: bool, ring: Option<RingId>, text: String) {
        let ring = ring.map(|ring| ring.to_string());
        match self.findings.iter_mut().find(|it| it.severity == severity && it.text == text) {
            Some(same) => same.rings.extend(ring),
            None => self.findings.push(Finding { severity, verified, text, rings: Vec::from_iter(ring) }),
        }
    }

    async fn lost_rings(&mut self) {
        for ring in self.operator.lost_rings(self.survey).await {
            let text = "the catalog has lost it, so its projects cannot be read; run `keel admin recover`";
            self.find(Severity::Stopped, true, Some(ring), text.into());
        }
    }

    /// Reports the rings that lack a change which another ring has decided.
    async fn propagation(&mut self) {
        for (ring, lack) in propagation::check(self.operator.user(), self.watched).await {
            let severity = if lack == Lack::Unknown { Severity::Fine } else { Severity::Degraded };
            self.find(severity, true, Some(ring), lack.in_words());
        }
    }

    /// Reports the projects whose members nobody has confirmed since a recovery. Their owners may take weeks, and nothing is
    /// at risk meanwhile, so the verdict stays.
    async fn unconfirmed(&mut self) {
        let text = match timeout(STOPPED_AFTER, self.operator.unconfirmed_projects(self.survey)).await {
            Ok(Ok(unconfirmed)) if unconfirmed.is_empty() => return,
            Ok(Ok(unconfirmed)) => crate::confirm_members::next_step(&unconfirmed),
            _ => "could not check whether any project waits for `keel project confirm`".into(),
        };
        self.find(Severity::Fine, true, None, text);
    }

    /// Reports each administrator's key that has ended as a user's, which a client of 0.3.0 allows. The catalog's own
    /// findings say if it cannot be read.
    async fn ended_administrators(&mut self) {
        let operator = self.operator;
        let keys = &operator.directory().administrators.keys;
        let user = operator.user().past_losses();
        let checks = join_all(keys.iter().map(|key| user.has_ended(*key)));
        for (key, has_ended) in
            keys.iter().zip(timeout(balancing::CATALOG_PATIENCE, checks).await.unwrap_or_default())
        {
            if let Ok(true) = has_ended {
                let text = format!(
                    "the administrator's key {key:.8} has ended as a user's, and still gives orders; run `keel admin \
                     rotate` without it"
                );
                self.find(Severity::Degraded, true, None, text);
            }
        }
    }

    /// Reports an upgrade that is under way.
    fn levels(&mut self, servers: &[Machine]) {
        let level = self.operator.directory().level();
        let ahead = servers.iter().filter(|server| server.claimed.level > Some(level.0)).count();
        if ahead > 0 {
            let text = format!(
                "the cluster is at level {level}, and {ahead} of {} servers know the next; see `keel admin upgrade check`",
                servers.len()
            );
            self.find(Severity::Fine, false, None, text);
        }
        for ring in self.survey.rings.values().filter(|ring| ring.has_quorum()).map(RingSurvey::committee) {
            if ring.ruleset < level {
                let text =
                    format!("not at level {level} yet; if that lasts, run `keel admin upgrade finish`");
                self.find(Severity::Degraded, true, Some(ring.ring), text);
            }
        }
    }

    fn server(&mut self, server: &Server) -> Machine {
        let (name, held) = (&server.name, self.holdings.get(&server.id).map(|(held, _)| held));
        if held.is_none() {
            let why =
                self.operator.trouble_with(server.id).map_or("does not answer".into(), |why| why.to_string());
            self.find(Severity::Degraded, true, None, format!("{name} {why}"));
        }
        if self.operator.directory().is_unpublished(&keel_proof::catalog::Record::Server(server.clone())) {
            let text =
                format!("the catalog does not list {name} yet; once it saves, run `keel admin add` again");
            self.find(Severity::Degraded, true, None, text);
        }
        if held.is_some_and(|held| held.set_aside > 0) {
            let text = format!(
                "{name} keeps saves that a recovery dropped, or a slow change of leader passed over, in data/set-aside; see docs/run/runbook.md"
            );
            self.find(Severity::Fine, false, None, text);
        }
        let space = held.and_then(|held| held.fullest_disk);
        let disk_used_percent = space.map(words::used_percent);
        if let Some(used) = disk_used_percent.filter(|used| *used > self.full_percent) {
            self.find(Severity::Degraded, false, None, format!("{name} has used {used}% of its disk"));
        }
        if let Some(held) = held {
            self.served(server, held);
            // Of a member, `members` says so.
            let is_spare = server.role == Role::Primary && self.survey.seats_of(server.id) == 0;
            if is_spare && !self.survey.voting.contains_key(&server.id) {
                let text = format!("a part of {name} does not answer, so it can take no seat");
                self.find(Severity::Degraded, true, None, text);
            }
        }

        Machine {
            name: name.clone(),
            site: self.operator.directory().site_name(server.site),
            primary: server.role == Role::Primary,
            seats: self.survey.seats_of(server.id),
            answers: held.is_some(),
            claimed: MachineClaims {
                version: held.map(|held| harmless_version(&held.release)),
                level: held.map(|held| held.level.0),
                disk_free_bytes: space.map(|space| space.free),
                disk_used_percent,
            },
        }
    }

    /// Reports the rings for which a server has no recent header to answer reads from.
    fn served(&mut self, server: &Server, holdings: &Holdings) {
        for held in &holdings.rings {
            let Some(ring) = self.survey.rings.get(&held.ring) else { continue };
            let newest = ring.certificate().map_or(Time(0), |certificate| certificate.header.time);
            // Of a primary's other rings, `members` says more. It also tells a joiner from a member.
            let is_follower = server.role == Role::Secondary
                || held.ring == RingId::CATALOG && !ring.seats.contains_key(&server.id);
            let is_due = is_follower || ring.is(server.id, Activity::Voting);
            let what = match (held.staleness(newest), held.staleness(holdings.clock)) {
                (Some(Staleness::Old(_)), _) => format!("lags by more than {STALE:?}"),
                _ if !is_due || self.watched.stopped.contains_key(&held.ring) => continue,
                (_, Some(Staleness::NoHeader)) => "has no header yet, and answers no read".into(),
                (_, Some(Staleness::Old(_))) => {
                    format!(
                        "takes its newest header for older than {STALE:?}; check its clock with `keel doctor`"
                    )
                }
                (_, None) => continue,
            };
            self.find(Severity::Degraded, false, Some(held.ring), format!("{} {what}", server.name));
        }
    }

    /// Whether the ring has just dated a header so far from this machine's time that requests from here may expire.
    fn has_another_time(&self, ring: &RingSurvey) -> bool {
        let is_new = self.watched.stopped.get(&ring.committee().ring) != Some(&Stoppage::NoNewHeader);
        let near = self.watched.asked - CLOCKS_APART..=keel_net::now() + CLOCKS_APART;
        is_new && ring.certificate().is_some_and(|newest| !near.contains(&newest.header.time))
    }

    /// Reports a ring that has not shown that it saves.
    fn liveness(&mut self, ring: &RingSurvey) {
        let (directory, committee) = (self.operator.directory(), ring.committee());
        let is_unanswered = self.watched.unanswered.contains(&committee.ring);
        let stoppage = self.watched.stopped.get(&committee.ring).copied();
        if self.has_another_time(ring) {
            let (severity, effect) = match is_unanswered {
                true => (Severity::Stopped, "nothing from here is being saved"),
                false => (Severity::Degraded, "saves from here may expire"),
            };
            let text = format!(
                "its clocks and this machine's are over {CLOCKS_APART:?} apart, so {effect}; run `keel doctor`"
            );
            self.find(severity, true, Some(committee.ring), text);
            if stoppage == Some(Stoppage::NoOutcome) {
                return;
            }
        } else if is_unanswered && stoppage.is_none() {
            let text = format!(
                "it serves others, but gave no outcome to a test from here in {STOPPED_AFTER:?}: it is overloaded, or hard to reach"
            );
            self.find(Severity::Degraded, true, Some(committee.ring), text);
        }
        if let Some(stoppage) = stoppage {
            let text = match stoppage {
                Stoppage::NoNewHeader => {
                    format!("no header was certified in {STOPPED_AFTER:?}: nothing is being saved")
                }
                Stoppage::NoOutcome => format!(
                    "no request got an outcome in {STOPPED_AFTER:?}, not even a test: its leader lies, or cannot be reached"
                ),
                Stoppage::Censored => {
                    "its leader holds back requests, and its members cannot replace it".into()
                }
                Stoppage::LostLeader => "its leader was named as lost".into(),
            };
            let text = format!("{text}; see docs/run/runbook.md");
            self.find(Severity::Stopped, true, Some(committee.ring), text);
            if let Some(why) = ring.why_it_waits(directory) {
                self.find(Severity::Stopped, false, Some(committee.ring), why);
            }
        }
    }

    fn ring(&mut self, ring: &RingSurvey) -> Ring {
        let (directory, committee) = (self.operator.directory(), ring.committee());
        let age = ring.certificate().map(|certificate| self.watched.asked.since(certificate.header.time));
        self.liveness(ring);
        if self.survey.is_out_of_space(ring) {
            let text =
                "too few of its members have disk space: nothing is being saved; see docs/run/disks.md";
            self.find(Severity::Stopped, false, Some(committee.ring), text.into());
        }
        self.members(ring);
        self.full_link(ring);
        self.history(ring);
        let spare = self.survey.spare_faults(ring);
        let certificate = ring.certificate().filter(|_| ring.has_certified());
        Ring {
            ring: committee.ring.to_string(),
            home: words::home(directory, committee.ring),
            faults: committee.faults(),
            epoch: committee.epoch.0,
            members: committee.servers().map(|server| directory.server_name(server)).collect(),
            saving: false,
            height: ring.certificate().map(|certificate| certificate.header.height.0),
            age_s: age.map(|age| age.as_secs_f64()),
            leader: certificate
                .map(|certificate| directory.server_name(committee.leader(certificate.view).server)),
            proven_liars: ring.evidence.keys().map(|server| directory.server_name(*server)).collect(),
            claimed: RingClaims { spare, bytes: ring.bytes() },
        }
    }

    /// Reports the members whose links are full. That is no fault, so it does not change the verdict.
    fn full_link(&mut self, surveyed: &RingSurvey) {
        for (server, seat) in &surveyed.seats {
            if let Some(mbit_s) = seat.full_link_mbit_s {
                let name = self.operator.directory().server_name(*server);
                let text = format!(
                    "{name}'s link is full, with {mbit_s} Mbit/s for proposals, so large copies wait; see `keel doctor --link`"
                );
                self.find(Severity::Fine, false, Some(surveyed.committee().ring), text);
            }
        }
    }

    /// Reports on each member, and on each server that is joining.
    fn members(&mut self, surveyed: &RingSurvey) {
        let (directory, committee) = (self.operator.directory(), surveyed.committee());
        let (ring, guests) =
            (committee.ring, surveyed.seats.keys().filter(|server| committee.member(**server).is_err()));
        if let lost @ 1.. = surveyed.lost_versions() {
            let text = format!(
                "no server has the bytes of {lost} versions, which `keel verify` names; bring back any disk that is away, or else save them again or erase them"
            );
            self.find(Severity::Degraded, true, Some(ring), text);
        }
        for server in committee.servers().chain(guests.copied()) {
            let (name, is_member) = (directory.server_name(server), committee.member(server).is_ok());
            let stage = self.survey.stage(ring, server, self.holdings.get(&server).map(|(held, _)| held));
            let doing = words::stage(&Progress { ring, server, stage, bytes: surveyed.bytes() });
            let handicap = self.survey.handicap(surveyed, server).filter(|_| is_member);
            match stage {
                _ if surveyed.is(server, Activity::Voting) && surveyed.is_absent(server) => {
                    let text = format!(
                        "{name} casts no votes that the others receive; check its clock and its links with `keel doctor`"
                    );
                    self.find(Severity::Degraded, false, Some(ring), text);
                }
                Stage::Voting | Stage::Checking if handicap.is_some() => {}
                Stage::Voting => {}
                _ if self.survey.is_entering_epoch(surveyed, server) => {}
                Stage::Idle if !is_member => {}
                _ if !directory.servers.contains_key(&server) => {
                    let text =
                        format!("{name} has a seat, but is not in the cluster; run `keel admin rebalance`");
                    self.find(Severity::Degraded, true, Some(ring), text);
                }
                Stage::Silent if !self.holdings.contains_key(&server) => {}
                _ if !is_member => {
                    self.find(Severity::Fine, false, Some(ring), format!("{name} is joining, and {doing}"))
                }
                Stage::Checking if surveyed.is(server, Activity::Voting) => {
                    self.find(Severity::Fine, false, Some(ring), format!("{name} votes, and {doing}"));
                }
                _ => self.find(Severity::Degraded, false, Some(ring), format!("{name} {doing}")),
            }
            // Any other stage says more about the content.
            let is_of_content = |it| matches!(it, Handicap::ContentUnchecked | Handicap::ContentLacking);
            let is_said = !matches!(stage, Stage::Voting | Stage::Checking)
                && !self.survey.is_entering_epoch(surveyed, server);
            let is_news = |it: &Handicap| *it != Handicap::ContentDoubted && !(is_said && is_of_content(*it));
            if let Some(handicap) = handicap.filter(is_news) {
                self.find(Severity::Degraded, false, Some(ring), format!("{name} {}", handicap.in_words()));
            }
            if is_member {
                self.challenges(surveyed, server, |doubt| doubt.failed > 0, "has lost content");
            }
            if is_member && matches!(stage, Stage::Voting) {
                self.challenges(
                    surveyed,
                    server,
                    |doubt| doubt.evasive.is_some(),
                    "does not show its content when asked",
                );
            }
            if is_member && surveyed.evidence.contains_key(&server) {
                let text = format!("{name} was caught lying; see `keel admin evidence list`, and replace it");
                self.find(Severity::Degraded, true, Some(ring), text);
            }
        }
    }

    /// Reports a member that others say has failed storage challenges. Up to f of them may be lying, so it takes
    /// f+1 to degrade the verdict.
    fn challenges(&mut self, surveyed: &RingSurvey, server: ServerId, kind: fn(&Doubt) -> bool, what: &str) {
        let (directory, committee) = (self.operator.directory(), surveyed.committee());
        let (severity, who) = match self.survey.doubters(surveyed, server, kind).len() {
            0 => return,
            few if few <= committee.faults() => (Severity::Fine, "too few members to be sure"),
            _ => (Severity::Degraded, "several members; check its disk"),
        };
        let text = format!("{} {what}, say {who}", directory.server_name(server));
        self.find(severity, false, Some(committee.ring), text);
    }

    /// Reports what an earlier job has left undone.
    fn history(&mut self, surveyed: &RingSurvey) {
        let (directory, committee) = (self.operator.directory(), surveyed.committee());
        let ring = committee.ring;
        if committee.members.len() < directory.rings[&ring.founded()].members.len() {
            let text =
                "a recovery left it with fewer members than it should have; run `keel admin rebalance`";
            self.find(Severity::Degraded, true, Some(ring), text.into());
        } else if committee.members.len() < directory.intended_size(ring) {
            // No promise is at risk until a larger ring holds files.
            let is_exposed =
                |other: &RingSurvey| other.committee().faults() > committee.faults() && other.bytes() > 0;
            let severity =
                if self.survey.rings.values().any(is_exposed) { Severity::Degraded } else { Severity::Fine };
            let text =
                "it survives fewer faults than the projects that depend on it; run `keel admin rebalance`";
            self.find(severity, true, Some(ring), text.into());
        }
        let announced = surveyed.epoch_chain.committee_at(self.operator.announced(ring));
        let believed =
            if ring == RingId::CATALOG { Some(committee) } else { announced.map(|committee| &**committee) };
        if believed.is_some_and(|committee| committee.appointment != directory.appointment()) {
            let text = "retired administrators could still take it over; run `keel admin announce`";
            self.find(Severity::Degraded, true, Some(ring), text.into());
        }
        if committee.is_provisional {
            let what = if ring == RingId::CATALOG {
                "no project can be created or removed"
            } else {
                "it serves nobody"
            };
            let text = format!("its recovery is not finished, so {what}; run `keel admin recover` again");
            self.find(Severity::Stopped, true, Some(ring), text);
        }
        if directory.passed_over().any(|it| it == ring) {
            let text = "a recovery of the catalog passed it over, so its projects may lack their names; run `keel admin \
                        recover` once it is back";
            self.find(Severity::Degraded, true, Some(ring), text.into());
        }
        if ring == RingId::CATALOG && !directory.administrators.is_majority() {
            let text = "the administrators' threshold is no majority, so after a restore some of them could undo a change \
                        that the others made; run `keel admin rotate` with a higher one";
            self.find(Severity::Degraded, true, Some(ring), text.into());
        }
        if ring == RingId::CATALOG && directory.open_nominations().next().is_some() {
            let text = "a change of administrators is not finished, and its keys may have power already; run `keel admin \
                        rotate` to its end, with those keys or with the present ones";
            self.find(Severity::Degraded, true, Some(ring), text.into());
        }
        if ring != RingId::CATALOG
            && announced.is_some_and(|announced| !announced.servers().eq(committee.servers()))
        {
            let (severity, text) = match directory.policy_in_force() {
                Some(_) => (Severity::Fine, "the catalog is about to be told of its new members"),
                None => (
                    Severity::Degraded,
                    "the catalog does not know its members yet; run `keel admin announce`",
                ),
            };
            self.find(severity, true, Some(ring), text.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_servers_whose_version_differs_from_most_are_named() {
        let versions = [Some("0.1.1"), Some("0.1.0"), None, Some("0.1.0")];
        let servers =
            Vec::from_iter(["a", "b", "c", "d"].into_iter().zip(versions).map(|(name, version)| {
                let version = version.map(String::from);
                let claimed =
                    MachineClaims { version, level: None, disk_free_bytes: None, disk_used_percent: None };
                Machine {
                    name: name.into(),
                    site: name.into(),
                    primary: true,
                    seats: 0,
                    answers: true,
                    claimed,
                }
            }));
        assert_eq!(mixed_versions(&servers), ["most servers run Keel 0.1.0, but these run 0.1.1: a"]);
        assert!(mixed_versions(&servers[1..]).is_empty());
    }

    #[test]
    fn a_servers_version_cannot_drive_a_terminal_or_fill_it() {
        let shown = ["0.1.0-rc.1", "1\n\x1b[2J", &"9".repeat(9999)].map(harmless_version);
        assert_eq!(shown, ["0.1.0-rc.1", "1---2J", &"9".repeat(VERSION_LENGTH)]);
    }
}
