//! What a client has learnt about rings and servers. All its users share it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::catalog::Announcement;
use keel_proof::{Certificate, Committee, Directory, Epoch, Hash, Invalid, Key, Lineage, Query, RingId};
use keel_proof::{Cut, Placement, ServerId, SiteId, Succession, Verified, Verifier, View};

use super::Floor;
use super::content::PoorRelays;
use super::gate::Gate;
use super::route::Route;
use super::suspicion::Suspicion;
use crate::{Error, Trouble};

/// How long a server that lied is asked only when nobody else is left.
const SHUN: Duration = Duration::from_secs(60);

pub struct Knowledge {
    directory: Arc<Directory>,
    site: SiteId,
    verifier: Verifier,
    entropy: Hash,
    draws: u64,
    rings: BTreeMap<RingId, Ring>,
    placements: BTreeMap<SiteId, Placement>,
    /// By ring, and by whether the reads are fresh: a server may be good for one kind and not the other.
    routes: BTreeMap<(RingId, bool), Route>,
    servers: Servers,
    pub(crate) suspicion: Suspicion,
    pub(crate) poor_relays: PoorRelays,
    /// The rings whose gates may have someone to admit.
    pub(super) stirred: Vec<RingId>,
}

pub(crate) struct Ring {
    pub lineage: Lineage,
    /// Where its recoveries cut it, those from before the lineage included.
    cuts: Vec<Cut>,
    /// Of the newest certificate seen in this epoch.
    view: View,
    /// What the network alone makes a save wait under this view's leader.
    pub save_time: Duration,
    pub gate: Gate,
}

#[derive(Default)]
pub(crate) struct Servers {
    down: BTreeSet<ServerId>,
    /// How many lies, and when the last was.
    liars: BTreeMap<ServerId, (u64, Instant)>,
}

impl Knowledge {
    pub(super) fn new(directory: Arc<Directory>, site: SiteId, verifier: Verifier, entropy: Hash) -> Self {
        let mut knowledge = Self {
            directory: Arc::clone(&directory),
            site,
            verifier,
            entropy,
            draws: 0,
            rings: BTreeMap::new(),
            placements: BTreeMap::new(),
            routes: BTreeMap::new(),
            servers: Servers::default(),
            suspicion: Suspicion::new(),
            poor_relays: PoorRelays::default(),
            stirred: Vec::new(),
        };
        knowledge.amend(directory);
        knowledge
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    pub fn site(&self) -> SiteId {
        self.site
    }

    /// Takes a newer directory of the same cluster.
    pub fn amend(&mut self, directory: Arc<Directory>) {
        for (&id, lineage) in directory.rings.keys().filter_map(|id| Some((id, directory.lineage(*id)?))) {
            let ring = self.rings.entry(id).or_insert_with(|| Ring::new(lineage));
            directory.announcements.get(&id).inspect(|announcement| ring.anchor(announcement));
            ring.lead(View(0), &directory, self.site);
        }
        self.placements =
            directory.sites.keys().map(|site| (*site, Placement::of(&directory, *site))).collect();
        self.directory = directory;
        self.routes.clear();
    }

    pub fn lineages(&self) -> impl Iterator<Item = &Lineage> {
        self.rings.values().map(|ring| &ring.lineage)
    }

    /// Follows a ring's handovers. Those before a bad one are kept.
    pub fn follow(&mut self, id: RingId, successions: &[Succession]) -> Result<(), Invalid> {
        let Some(ring) = self.rings.get_mut(&id) else { return Ok(()) };
        let before = ring.committee().epoch;
        let result = ring.lineage.extend(&self.verifier, successions);
        if ring.committee().epoch > before {
            ring.cuts.extend(ring.lineage.since(before).iter().filter_map(Succession::cut));
            ring.view = View(0);
            ring.lead(ring.committee().first_view, &self.directory, self.site);
            self.routes.retain(|(ring, _), _| *ring != id);
        }
        result
    }

    /// How many lies each server has been caught in.
    pub fn lies(&self) -> BTreeMap<ServerId, u64> {
        self.servers.liars.iter().map(|(server, (lies, _))| (*server, *lies)).collect()
    }

    /// The servers that the first save or read in each ring may need.
    pub fn likely_servers(&mut self, ring: RingId) -> BTreeSet<ServerId> {
        let Some(members) = self.rings.get(&ring).map(|ring| ring.committee().servers().collect::<Vec<_>>())
        else {
            return BTreeSet::new();
        };
        self.route(ring, false).0.nearest().chain(members).collect()
    }

    pub fn ring_of(&self, key: &Key) -> Result<RingId, Error> {
        let holder = self.rings.iter().find(|(_, ring)| ring.committee().range.contains(key));
        holder.map(|(id, _)| *id).ok_or(Error::NoRing)
    }

    pub(crate) fn ring_asked(&self, query: &Query) -> Result<RingId, Error> {
        match query {
            Query::Latest(key) | Query::Version(key, _) | Query::Ledger(key) => self.ring_of(key),
            Query::History { key, .. } | Query::List { prefix: key, .. } => self.ring_of(key),
            Query::Right(project, _) => self.ring_of(&Key::new(*project, "")),
            Query::Outcome(_) => Err(Error::Invalid(Invalid::Malformed("an outcome is recalled, not read"))),
        }
    }

    pub(crate) fn ring(&mut self, id: RingId) -> &mut Ring {
        self.rings.get_mut(&id).expect("errands run only in known rings")
    }

    pub(crate) fn committee(&self, id: RingId) -> &Arc<Committee> {
        self.rings[&id].committee()
    }

    pub(crate) fn verifier(&self) -> &Verifier {
        &self.verifier
    }

    pub(crate) fn route(&mut self, ring: RingId, fresh: bool) -> (&mut Route, &Servers) {
        let plan = || {
            Route::plan(&self.directory, &self.placements, self.site, self.rings[&ring].committee(), fresh)
        };
        (self.routes.entry((ring, fresh)).or_insert_with(plan), &self.servers)
    }

    /// Verifies a certificate, and learns the leader from it. Of the epochs before `known`, only the
    /// last head counts, which the lineage pins; of those that have ended since, nothing past it.
    pub(crate) fn certificate(
        &mut self,
        id: RingId,
        known: Epoch,
        certificate: &Certificate,
    ) -> Result<Verified<Certificate>, Trouble> {
        let ring = self.rings.get_mut(&id).expect("errands run only in known rings");
        let (head, expected) = (&certificate.head, ring.committee().epoch);
        if head.epoch < ring.lineage.first_epoch() {
            return Err(Trouble::Retired);
        }
        let committee = ring.lineage.committee_at(head.epoch);
        let committee = committee.ok_or(Invalid::Epoch { expected, found: head.epoch })?;
        let verified = self.verifier.certificate(committee, certificate.clone())?;
        match ring.lineage.since(head.epoch).first().map(Succession::last_head) {
            None if certificate.view > ring.view => ring.lead(certificate.view, &self.directory, self.site),
            Some(last) if head != last && (head.epoch < known || head.height >= last.height) => {
                return Err(Trouble::Retired);
            }
            _ => {}
        }
        Ok(verified)
    }

    /// Fails if a recovery went on from below a head that this user has seen. The ring will reach that
    /// height again, with other contents.
    pub(crate) fn check_kept(&self, ring: RingId, floor: Floor) -> Result<(), Error> {
        let since = self.rings[&ring].cuts.iter().filter(|cut| cut.epoch > floor.epoch);
        match since.map(|cut| cut.height).min() {
            Some(kept) if kept < floor.height => Err(Error::Rewound { ring, seen: floor.height, kept }),
            _ => Ok(()),
        }
    }

    pub(crate) fn lacks_a_member(&self, ring: RingId) -> bool {
        self.committee(ring).servers().any(|server| !self.directory.servers.contains_key(&server))
    }

    /// Whether this is news.
    pub(super) fn set_link(&mut self, server: ServerId, up: bool) -> bool {
        if up { self.servers.down.remove(&server) } else { self.servers.down.insert(server) }
    }

    pub(crate) fn is_down(&self, server: ServerId) -> bool {
        self.servers.is_down(server)
    }

    pub(crate) fn is_usable(&self, now: Instant, server: ServerId) -> bool {
        !self.servers.is_down(server) && !self.servers.is_shunned(now, server)
    }

    pub(crate) fn caught(&mut self, now: Instant, server: ServerId) {
        let (lies, last) = self.servers.liars.entry(server).or_default();
        (*lies, *last) = (*lies + 1, now);
    }

    /// A value that nobody else can predict.
    pub(crate) fn draw(&mut self) -> Hash {
        self.draws += 1;
        Hash::of("keel/client/draw", &(self.entropy, self.draws))
    }

    pub(crate) fn name(&self, id: ServerId) -> String {
        let Some(server) = self.directory.servers.get(&id) else { return format!("server {id}") };
        match self.directory.sites.get(&server.site) {
            Some(site) if !server.name.contains(&site.name) => format!("{} at {}", server.name, site.name),
            _ => server.name.clone(),
        }
    }
}

impl Ring {
    fn new(lineage: Lineage) -> Self {
        Self { lineage, cuts: Vec::new(), view: View(0), save_time: Duration::ZERO, gate: Gate::default() }
    }

    /// ⚠ The catalog's word outranks any chain of handovers, which the thief of old keys could have made.
    fn anchor(&mut self, Announcement { committee, cuts }: &Announcement) {
        let agreed = self.lineage.committee_at(committee.epoch).is_some_and(|known| **known == *committee);
        if !agreed && committee.epoch >= self.lineage.first_epoch() {
            (self.lineage, self.view) = (Lineage::new(Arc::new(committee.clone())), committee.first_view);
            self.cuts.clone_from(cuts);
        }
    }

    pub fn committee(&self) -> &Arc<Committee> {
        self.lineage.committee()
    }

    pub fn leader(&self) -> ServerId {
        self.committee().leader(self.view).server
    }

    fn lead(&mut self, view: View, directory: &Directory, site: SiteId) {
        self.view = self.view.max(view);
        let committee = self.lineage.committee();
        self.save_time =
            directory.save_time(committee, committee.leader(self.view).site, site, committee.quorum());
    }
}

impl Servers {
    pub fn is_down(&self, server: ServerId) -> bool {
        self.down.contains(&server)
    }

    pub fn is_shunned(&self, now: Instant, server: ServerId) -> bool {
        self.liars.get(&server).is_some_and(|(_, last)| now.since(*last) < SHUN)
    }
}
