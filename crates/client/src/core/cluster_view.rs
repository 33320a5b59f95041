//! What a client has learnt about rings and servers: committees, leaders, read routes and misbehaviour.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::Instant;
use keel_machine::flow::BanList;
use keel_proof::{Certificate, Committee, Directory, Epoch, EpochChain, Hash, Invalid, Key, RingId};
use keel_proof::{EpochChange, Header, Member, ProjectId, ServerId, SiteId, Verified, Verifier, View};

use super::content::{Detours, PushWindow, Transit};
use super::lateness::Slack;
use super::read::overtaken::Overtaken;
use super::read::proof_cache::ProofCache;
use super::read::route::Route;
use super::read::unpushed::Unpushed;
use super::save::turns::Turns;
use super::save::witnesses::Witnesses;
use super::save::words::{Verdict, Word, Words};
use super::servers::Servers;
use crate::{Error, FailureReport, ServerError};

/// After a server is caught lying, it is asked only as a last resort for this long.
const SHUN: Duration = Duration::from_secs(60);

/// After a member says that it is crowded, it is spared for this long the reads that a secondary can answer.
/// The time doubles if it soon says so again.
const SPARE_CROWDED: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_secs(32);

/// One client's knowledge of the cluster. All the client's users and tasks share it.
pub struct ClusterView {
    directory: Arc<Directory>,
    site: SiteId,
    verifier: Verifier,
    /// The slice of the reply that is being received, if it was hashed ahead.
    pub(super) hashed: super::Hashed,
    entropy: Hash,
    draws: u64,
    pub(super) rings: BTreeMap<RingId, Ring>,
    /// Set when some keys may have moved to another ring. The core then reroutes its open operations.
    pub(super) ranges_changed: bool,
    /// The founded rings that the client uses. Links to their servers, and to their child rings', are kept open.
    in_use: BTreeSet<RingId>,
    /// Keyed by ring and by whether reads are fresh, since a server may serve one kind well and the other badly.
    routes: BTreeMap<(RingId, bool), Route>,
    pub(super) servers: Servers,
    pub(super) proofs: ProofCache,
    /// How much longer than the network a save may take before it is late.
    pub(crate) save_slack: Slack,
    /// Until when every ring's updates have f witnesses, because some ring's were late.
    pub(crate) wary_until: Instant,
    /// Whether a file of several chunks may be pushed. Only tests turn this off, to reach the chain with a small file.
    pub may_push: bool,
    /// Whether the client's calls come from callers who know nothing of each other, so that many updates are not one copy.
    pub is_gateway: bool,
    words: Words,
    /// The rings in which some member names a rate.
    with_rates: BTreeSet<RingId>,
    /// Whether an update has waited for seconds for its turn under a rate.
    pub has_waited_for_a_rate: bool,
    pub(super) overtaken: Overtaken,
    /// Members that recently delayed an upload. They still receive chunks, but are not asked to relay any.
    pub(crate) poor_relays: BanList,
    pub(crate) detours: BTreeMap<RingId, Detours>,
    pub(crate) uplink: Transit,
    pub(crate) downlink: Transit,
    /// The rings that may have updates waiting for their turns.
    pub(super) with_lines: BTreeSet<RingId>,
    /// The rings whose leader has changed. The core tells their open updates.
    pub(super) new_leaders: Vec<RingId>,
    /// The rings whose last read of the newest state was denied with no quorum, each with the stamp of that state.
    pub(crate) old_denials: BTreeMap<RingId, keel_proof::Time>,
}

/// What the client knows of one ring.
pub(crate) struct Ring {
    pub epoch_chain: EpochChain,
    /// The chain from the ring's founding, once [`super::past_eras`] needs it. No answer is verified by it.
    pub(super) traced: Option<EpochChain>,
    /// Set if this ring came from a handover that the catalog has since contradicted. No key is routed to it.
    pub(super) disowned: bool,
    /// The view of the newest certificate seen in this epoch.
    view: View,
    /// The network delay of a save from our site under the current leader.
    pub save_time: Duration,
    pub turns: Turns,
    pub push_window: PushWindow,
    /// What the members said when one last lacked a quorum, unless an update has had its outcome since.
    pub last_failure: Option<FailureReport>,
    pub witnesses: Witnesses,
    pub unpushed: Unpushed,
    /// The last certificate verified, with its committee. The next answer often carries the same certificate.
    checked: Option<(Arc<Committee>, Verified<Certificate>)>,
}

impl ClusterView {
    pub(super) fn new(directory: Arc<Directory>, site: SiteId, verifier: Verifier, entropy: Hash) -> Self {
        let mut cluster_view = Self {
            directory: Arc::clone(&directory),
            site,
            verifier,
            hashed: Default::default(),
            entropy,
            draws: 0,
            rings: BTreeMap::new(),
            ranges_changed: false,
            in_use: BTreeSet::from([RingId::CATALOG]),
            routes: BTreeMap::new(),
            servers: Servers::default(),
            proofs: ProofCache::default(),
            save_slack: Slack::for_saves(),
            wary_until: Instant::default(),
            may_push: true,
            is_gateway: false,
            words: Words::default(),
            with_rates: BTreeSet::new(),
            has_waited_for_a_rate: false,
            overtaken: Overtaken::default(),
            poor_relays: BanList::default(),
            detours: BTreeMap::new(),
            uplink: Transit::default(),
            downlink: Transit::default(),
            with_lines: BTreeSet::new(),
            new_leaders: Vec::new(),
            old_denials: BTreeMap::new(),
        };
        cluster_view.amend(directory);
        cluster_view
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    pub fn site(&self) -> SiteId {
        self.site
    }

    /// Adopts a newer directory of the same cluster, and checks each ring's epoch chain against it.
    pub fn amend(&mut self, directory: Arc<Directory>) {
        // Every ring is disowned until the directory, or a parent's epoch chain, is found to include it.
        self.rings.values_mut().for_each(|ring| ring.disowned = true);
        let founded = directory.rings.values().map(Arc::clone);
        let announced = directory.announcements.values().map(|it| Arc::new(it.committee.clone()));
        for root in founded.chain(announced) {
            let id = root.ring;
            let ring = self.rings.entry(id).or_insert_with(|| Ring::new(EpochChain::new(root)));
            ring.disowned = false;
            if let Some(announcement) = directory.announcements.get(&id) {
                ring.anchor(&announcement.committee);
            }
            ring.lead(View(0), &directory, self.site);
        }
        self.directory = directory;
        self.routes.clear();
        // The catalog may have contradicted the committee that signed a cached certificate.
        self.proofs = ProofCache::default();
        for id in Vec::from_iter(self.rings.iter().filter(|(_, ring)| !ring.disowned).map(|(id, _)| *id)) {
            self.adopt_child_rings(id, Epoch(0));
        }
        self.ranges_changed = true;
    }

    /// Adds the rings that have split off from `parent` since this epoch, and their descendants.
    fn adopt_child_rings(&mut self, parent: RingId, since: Epoch) {
        for epoch_chain in Vec::from_iter(self.rings[&parent].epoch_chain.child_rings(since)) {
            let (id, first) = (epoch_chain.ring(), epoch_chain.committee());
            let agrees = |known: &Ring| {
                known.epoch_chain.committee_at(first.epoch).is_some_and(|committee| committee == first)
            };
            let is_new_or_contradicted =
                self.rings.get(&id).is_none_or(|known| known.disowned && !agrees(known));
            if is_new_or_contradicted {
                let turns = self.rings.remove(&id).map(|known| known.turns).unwrap_or_default();
                let (first_view, mut ring) = (first.first_view, Ring { turns, ..Ring::new(epoch_chain) });
                ring.lead(first_view, &self.directory, self.site);
                self.rings.insert(id, ring);
            }
            self.ring(id).disowned = false;
            self.ranges_changed = true;
            self.adopt_child_rings(id, Epoch(0));
        }
    }

    pub fn epoch_chains(&self) -> impl Iterator<Item = &EpochChain> {
        self.rings.values().map(|ring| &ring.epoch_chain)
    }

    /// Extends a ring's epoch chain. If one of the changes is invalid, the changes before it are still kept.
    pub fn follow(&mut self, id: RingId, epoch_changes: &[EpochChange]) -> Result<(), Invalid> {
        if !self.knows(id) {
            return Ok(());
        }
        let ring = self.rings.get_mut(&id).expect("the ring is known");
        ring.trace(&self.verifier, epoch_changes);
        let before = ring.committee().epoch;
        let result = ring.epoch_chain.extend(&self.verifier, epoch_changes).or_else(|why| {
            ring.epoch_chain =
                ring.epoch_chain.past_a_lost_rotation(&self.verifier, epoch_changes).ok_or(why)?;
            Ok(())
        });
        if ring.committee().epoch > before {
            ring.view = View(0);
            ring.lead(ring.committee().first_view, &self.directory, self.site);
            self.routes.retain(|(ring, _), _| *ring != id);
            self.adopt_child_rings(id, before);
        }
        result
    }

    /// How many lies each server has been caught in.
    pub fn lies(&self) -> BTreeMap<ServerId, u64> {
        self.servers.lies.clone()
    }

    /// Notes that the project's rings are in use, for [`Self::likely_servers`].
    pub fn expect_use_of(&mut self, project: ProjectId) {
        self.in_use.insert(project.born_in());
    }

    /// The servers that the next save or read may need, in the rings that are in use.
    pub fn likely_servers(&mut self) -> BTreeSet<ServerId> {
        let mut servers = BTreeSet::new();
        for ring in
            Vec::from_iter(self.rings.keys().copied().filter(|ring| self.in_use.contains(&ring.founded())))
        {
            servers.extend(self.route(ring, false).0.nearest());
            if ring != RingId::CATALOG {
                servers.extend(self.committee(ring).servers());
            }
        }
        servers
    }

    /// The ring that holds this key. If we have heard of a split from only one half, two ranges overlap, and the
    /// later epoch is right.
    pub fn ring_of(&self, key: &Key) -> Result<RingId, Error> {
        let founded = key.project.born_in();
        let child_rings =
            self.rings.range(RingId::FIRST_CHILD_RING..).filter(|(id, _)| id.founded() == founded);
        let family = self.rings.get(&founded).into_iter().chain(child_rings.map(|(_, ring)| ring));
        let committees = family.filter(|ring| !ring.disowned).map(Ring::committee);
        let holding_key = committees.filter(|committee| committee.range.contains(key));
        holding_key
            .max_by_key(|committee| committee.epoch)
            .map(|committee| committee.ring)
            .ok_or(Error::NoRing)
    }

    /// Whether part of this header's range is known to have split off since. A child ring of no later epoch is from a split
    /// that a recovery has dropped (rule F6).
    pub(crate) fn is_divided(&self, Header { range, epoch, .. }: &Header) -> bool {
        let child_rings = self.rings.range(RingId::FIRST_CHILD_RING..).filter(|(_, ring)| !ring.disowned);
        child_rings.map(|(_, ring)| ring.committee()).any(|child| {
            child.epoch > *epoch && range.start < child.range.start && child.range.start < range.end
        })
    }

    pub(crate) fn knows(&self, ring: RingId) -> bool {
        self.rings.contains_key(&ring)
    }

    pub(crate) fn ring(&mut self, id: RingId) -> &mut Ring {
        self.rings.get_mut(&id).expect("tasks run only in known rings")
    }

    pub(crate) fn committee(&self, id: RingId) -> &Arc<Committee> {
        self.rings[&id].committee()
    }

    pub(crate) fn verifier(&self) -> &Verifier {
        &self.verifier
    }

    /// A server says that it has too many of this ring's reads. Fresh reads leave a member then, but are not spread,
    /// since they are cheapest when they share one secondary's rounds of attestations.
    pub(crate) fn on_crowded(&mut self, now: Instant, ring: RingId, server: ServerId) {
        if self.knows(ring) && self.committee(ring).member(server).is_ok() {
            if !self.servers.crowded.contains(now, server) {
                self.servers.crowded.ban_doubling(now, server, SPARE_CROWDED);
            }
        } else {
            self.routes.entry((ring, false)).and_modify(|route| route.on_crowded(now, server));
        }
    }

    /// A server names a rate for one of this ring's projects, or lifts it (rule L10).
    pub(crate) fn on_rate(&mut self, now: Instant, ring: RingId, word: Word) {
        let is_in_use = self.knows(ring) && self.rings[&ring].turns.is_used_for(word.project);
        if !is_in_use || self.committee(ring).member(word.member).is_err() && word.weight_per_s > 0 {
            return;
        }
        if self.words.hear(now, ring, &word) {
            self.review_limits(now);
        }
        self.review_limit(now, ring, word.project);
    }

    fn review_limits(&mut self, now: Instant) {
        for ring in self.with_rates.clone() {
            for project in Vec::from_iter(self.rings[&ring].turns.named()) {
                self.review_limit(now, ring, project);
            }
        }
    }

    /// Works out a project's limit from what the members have said.
    pub(crate) fn review_limit(&mut self, now: Instant, ring: RingId, project: ProjectId) {
        let verdict = self.words.verdict(now, self.committee(ring), project);
        if verdict == Verdict::Free && !self.rings[&ring].turns.is_named(project) {
            return;
        }
        let chance = self.chance();
        self.ring(ring).turns.set_verdict(now, project, verdict, chance);
        if self.rings[&ring].turns.has_words() {
            self.with_rates.insert(ring);
        } else {
            self.with_rates.remove(&ring);
        }
    }

    /// A random part of 1.
    fn chance(&mut self) -> f64 {
        f64::from(self.draw().0[0]) / 256.0
    }

    /// The same, if any member has named a rate in this ring. Otherwise it would not be used, and is not worth a hash.
    pub(crate) fn chance_if_limited(&mut self, ring: RingId) -> f64 {
        if self.rings[&ring].turns.has_words() { self.chance() } else { 0.0 }
    }

    /// A server lifts a rate only on the connection on which it named it.
    pub(super) fn forget_rates_of(&mut self, now: Instant, member: ServerId) {
        if self.words.forget(member) {
            self.review_limits(now);
        }
    }

    /// The route for reads of this kind, which is planned on first use.
    pub(crate) fn route(&mut self, ring: RingId, fresh: bool) -> (&mut Route, &Servers) {
        let (directory, rings) = (&self.directory, &self.rings);
        let plan = || Route::plan(directory, self.site, rings[&ring].committee(), fresh, self.entropy);
        (self.routes.entry((ring, fresh)).or_insert_with(plan), &self.servers)
    }

    /// Verifies a certificate, and learns the current leader from it.
    ///
    /// `known` is the newest epoch that the client knew when the task began. From an earlier epoch, only the last
    /// header is accepted, since the epoch chain names that header. From an epoch that has ended during the task,
    /// the last header and any lower one are accepted.
    pub(crate) fn certificate(
        &mut self,
        id: RingId,
        known: Epoch,
        certificate: &Certificate,
    ) -> Result<Verified<Certificate>, ServerError> {
        let ring = self.rings.get_mut(&id).expect("tasks run only in known rings");
        let (header, expected) = (&certificate.header, ring.committee().epoch);
        if header.epoch < ring.epoch_chain.first_epoch() {
            return Err(ServerError::Retired);
        }
        let committee = ring.epoch_chain.committee_at(header.epoch);
        let committee = committee.ok_or(Invalid::Epoch { expected, found: header.epoch })?;
        // One of us is in a history that a recovery has dropped. That is no lie.
        if header.era != committee.era {
            return Err(ServerError::Retired);
        }
        let verified = match &ring.checked {
            Some((by, checked)) if Arc::ptr_eq(by, committee) && **checked == *certificate => checked.clone(),
            _ => {
                let verified = self.verifier.certificate(committee, certificate.clone())?;
                ring.checked.insert((Arc::clone(committee), verified)).1.clone()
            }
        };
        match ring.epoch_chain.since(header.epoch).first().map(EpochChange::last_header) {
            None if certificate.view > ring.view => {
                ring.lead(certificate.view, &self.directory, self.site);
                self.new_leaders.push(ring.committee().ring);
            }
            Some(last) if header != last && (header.epoch < known || header.height >= last.height) => {
                return Err(ServerError::Retired);
            }
            _ => {}
        }
        Ok(verified)
    }

    /// Whether the ring has a member that the directory does not list.
    pub(crate) fn lacks_a_member(&self, ring: RingId) -> bool {
        self.committee(ring).servers().any(|server| !self.directory.servers.contains_key(&server))
    }

    /// Records whether the link to a server is up. Returns whether that is a change.
    pub(super) fn set_link(&mut self, server: ServerId, up: bool) -> bool {
        if up { self.servers.down.remove(&server) } else { self.servers.down.insert(server) }
    }

    /// Records whether a connection to this server is open. It counts as open until this says otherwise.
    pub fn set_connected(&mut self, server: ServerId, is_connected: bool) {
        let unconnected = &mut self.servers.unconnected;
        _ = if is_connected { unconnected.remove(&server) } else { unconnected.insert(server) };
    }

    /// Whether a message to this server would wait for a connection to another site.
    pub(crate) fn must_dial_afar(&self, member: &Member) -> bool {
        member.site != self.site && self.servers.unconnected.contains(&member.server)
    }

    /// Records why the link to a server failed, to be reported for as long as it is down.
    pub(crate) fn link_failed(&mut self, server: ServerId, why: ServerError) {
        self.servers.link_errors.insert(server, why);
    }

    pub(crate) fn is_down(&self, server: ServerId) -> bool {
        self.servers.is_down(server)
    }

    pub(crate) fn is_usable(&self, now: Instant, server: ServerId) -> bool {
        !self.servers.is_down(server) && !self.servers.is_shunned(now, server)
    }

    /// Records that a server lied, and shuns it.
    pub(crate) fn caught(&mut self, now: Instant, server: ServerId) {
        *self.servers.lies.entry(server).or_default() += 1;
        self.servers.shunned.ban(now, server, SHUN);
    }

    /// A pseudo-random value that nobody else can predict.
    pub(crate) fn draw(&mut self) -> Hash {
        self.draws += 1;
        Hash::of("keel/client/draw", &(self.entropy, self.draws))
    }

    /// The server's name and site, for error messages.
    pub(crate) fn name(&self, id: ServerId) -> String {
        let Some(server) = self.directory.servers.get(&id) else { return format!("server {id}") };
        match self.directory.sites.get(&server.site) {
            Some(site) if !server.name.contains(&site.name) => format!("{} at {}", server.name, site.name),
            _ => server.name.clone(),
        }
    }
}

impl Ring {
    fn new(epoch_chain: EpochChain) -> Self {
        Self {
            epoch_chain,
            traced: None,
            disowned: false,
            view: View(0),
            save_time: Duration::ZERO,
            turns: Turns::default(),
            push_window: PushWindow::default(),
            last_failure: None,
            witnesses: Witnesses::default(),
            unpushed: Unpushed::default(),
            checked: None,
        }
    }

    /// Restarts the epoch chain at the catalog's announcement, unless the chain already includes that committee.
    ///
    /// ⚠ The catalog overrides any chain of handovers, since a thief of old voting keys could forge such a chain.
    fn anchor(&mut self, committee: &Committee) {
        let agreed =
            self.epoch_chain.committee_at(committee.epoch).is_some_and(|known| **known == *committee);
        if !agreed && committee.epoch >= self.epoch_chain.first_epoch() {
            (self.epoch_chain, self.view) =
                (EpochChain::new(Arc::new(committee.clone())), committee.first_view);
        }
    }

    pub fn committee(&self) -> &Arc<Committee> {
        self.epoch_chain.committee()
    }

    pub fn leader(&self) -> ServerId {
        self.committee().leader(self.view).server
    }

    /// Moves to `view` if it is newer, and recomputes `save_time`.
    fn lead(&mut self, view: View, directory: &Directory, site: SiteId) {
        if view > self.view {
            self.view = view;
        }
        let committee = self.epoch_chain.committee();
        self.save_time =
            directory.save_time(committee, committee.leader(self.view).site, site, committee.quorum());
        self.turns.network = self.save_time;
    }
}
