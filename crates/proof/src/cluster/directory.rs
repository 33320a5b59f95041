//! The cluster's sites, servers and rings: the founding document, amended by the catalog's records.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::balance::Policy;
use crate::catalog::{Announcement, Nomination, Record, announcement_key, in_runs, reconciled_key};
use crate::limits::CARRIED_ROTATION_BYTES;
use crate::{
    Administrators, ClusterId, Command, Committee, Document, EpochChain, Founding, Hash, Invalid, Key, Order,
    Time,
};
use crate::{Epoch, EpochChange, Op, Placement, RingId, Role, Server, ServerId, Site, SiteId, Verifier};
use crate::{Era, Height, LayoutProof, ProvenLayout, Ruleset};
use crate::{ProvenOrder, VersionNumber};

/// The round trip that is assumed between two sites if none is configured.
const DEFAULT_ROUND_TRIP_MS: u16 = 150;

#[derive(Clone, Debug)]
pub struct Directory {
    pub cluster: ClusterId,
    pub founding: Arc<Founding>,
    pub administrators: Administrators,
    pub sites: BTreeMap<SiteId, Site>,
    pub servers: BTreeMap<ServerId, Server>,
    /// Each ring as it was founded. Its [`EpochChain`] leads from there to the present.
    pub rings: BTreeMap<RingId, Arc<Committee>>,
    /// The latest announced epoch of each ring that the catalog knows to have changed since its founding.
    pub announcements: BTreeMap<RingId, Announcement>,
    /// The servers that were removed.
    pub departed: BTreeMap<ServerId, Server>,
    /// The orders that appointed new administrators, by generation.
    pub rotations: BTreeMap<u64, Order>,
    /// The policy for automatic balancing.
    pub policy: Option<Policy>,
    amendments: BTreeMap<Key, Record>,
    /// The keys of the amendments that the newest layout does not have.
    lost: BTreeSet<Key>,
    /// The newest layout that was adopted is last. An older one is kept only for records that a recovery of the
    /// catalog has lost, since a server may still hold the ring that such a record founded.
    layouts: Vec<Arc<ProvenLayout>>,
    /// The removed servers that are [listed again](Self::recall), each with the layout that first gave it a seat again.
    recalled: BTreeMap<ServerId, Option<(Epoch, Height)>>,
    /// The orders that have [introduced](Self::introduce) servers which the catalog does not list yet.
    introductions: Vec<ProvenOrder>,
    /// Each site's placement, computed when it is first needed.
    placements: BTreeMap<SiteId, OnceLock<Placement>>,
}

/// A directory as a file. The cluster's id covers the founding document, and all the rest is proved from there. So
/// whoever supplies the file can make it out of date, but not false.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DirectoryFile {
    pub founding: Founding,
    pub layouts: Vec<LayoutProof>,
    pub introductions: Vec<ProvenOrder>,
}

impl Document for DirectoryFile {
    const KIND: &'static str = "cluster";
    const FORMAT: u32 = 5;
    const OLDEST_FORMAT: u32 = 3;

    fn format(&self) -> u32 {
        if self.founding.began_with_open_records() { 5 } else { 4 }
    }
}

impl From<Founding> for DirectoryFile {
    fn from(founding: Founding) -> Self {
        Self { founding, layouts: Vec::new(), introductions: Vec::new() }
    }
}

impl DirectoryFile {
    /// Verifies the file. It needs no network.
    pub fn open(self) -> Result<Directory, Invalid> {
        let (mut directory, verifier) = (Directory::new(self.founding)?, Verifier::default());
        let catalog = directory.epoch_chain(RingId::CATALOG).expect("a directory has a catalog");
        for proof in self.layouts {
            directory.adopt(Arc::new(verifier.layout(catalog.clone(), proof)?));
        }
        directory.take_introductions(&self.introductions);
        Ok(directory)
    }
}

impl Directory {
    /// The version that an introduction of a new address replaces. No record has it, so no order for the catalog can pass for one.
    pub const NEW_ADDRESS: VersionNumber = VersionNumber(u64::MAX);

    pub fn new(founding: Founding) -> Result<Self, Invalid> {
        let cluster = founding.cluster();
        let directory = Self {
            cluster,
            administrators: founding.administrators.clone(),
            sites: founding.sites.iter().map(|site| (site.id, site.clone())).collect(),
            servers: founding.servers.iter().map(|server| (server.id, server.clone())).collect(),
            rings: founding.rings.iter().map(|plan| (plan.ring, Arc::new(plan.committee(cluster)))).collect(),
            placements: founding.sites.iter().map(|site| (site.id, OnceLock::new())).collect(),
            policy: founding.policy_order().and_then(|order| order.policy()),
            founding: Arc::new(founding),
            announcements: BTreeMap::new(),
            departed: BTreeMap::new(),
            rotations: BTreeMap::new(),
            amendments: BTreeMap::new(),
            lost: BTreeSet::new(),
            layouts: Vec::new(),
            recalled: BTreeMap::new(),
            introductions: Vec::new(),
        };
        directory.rings.values().try_for_each(|committee| committee.check_shape())?;
        if !directory.rings.contains_key(&RingId::CATALOG) {
            return Err(Invalid::Malformed("the founding document names no catalog"));
        }
        Ok(directory)
    }

    /// Applies a layout's records and keeps its proof, unless it is no newer than the last one. Returns whether it did.
    pub fn adopt(&mut self, layout: Arc<ProvenLayout>) -> bool {
        if self.layouts.last().is_some_and(|held| held.as_of() >= layout.as_of()) {
            return false;
        }
        for server in self.seated_again(&layout) {
            self.recall(server);
            self.recalled.insert(server, Some(layout.as_of()));
        }
        let mut proved = BTreeSet::new();
        for record in layout.records() {
            if let Record::Departure(server) = &record {
                self.recalled.remove(&server.id);
            }
            proved.extend((!self.has_removed(&record)).then(|| record.key()));
            self.amend(record);
        }
        self.lost = self.amendments.keys().filter(|key| !proved.contains(key)).cloned().collect();
        let is_lost = |record: Record| {
            let key = record.key();
            self.lost.contains(&key) && self.amendments.get(&key) == Some(&record)
                || self.has_recalled(&record)
                || record.rotation().is_some_and(|(nth, order)| self.rotations.get(&nth) != Some(&order))
        };
        let recalls = |held: &ProvenLayout| self.recalled.values().any(|by| *by == Some(held.as_of()));
        self.layouts = self
            .layouts
            .iter()
            .filter(|held| held.records().any(is_lost) || recalls(held))
            .cloned()
            .collect();
        self.layouts.push(layout);
        true
    }

    /// The keys of the records that this directory has, and that the catalog had lost when its layout was last adopted.
    pub fn lost(&self) -> &BTreeSet<Key> {
        &self.lost
    }

    /// Whether this record lists a server that was removed, as a catalog does that has lost the removal.
    fn has_removed(&self, record: &Record) -> bool {
        let Record::Server(server) = record else { return false };
        self.departed.get(&server.id).is_some_and(|it| it.identity == server.identity)
    }

    /// Rule W21: lists a removed server again, until the catalog has its removal. The directory's file has that only if a
    /// layout proves that a recovery has given the server a seat.
    pub fn recall(&mut self, id: ServerId) {
        let Some(removed) = self.departed.remove(&id) else { return };
        let key = Record::Departure(removed.clone()).key();
        self.amendments.remove(&key);
        self.lost.remove(&key);
        let founded = self.founding.servers.iter().find(|it| (it.id, it.identity) == (id, removed.identity));
        self.servers.insert(id, founded.cloned().unwrap_or(removed));
        self.recalled.insert(id, None);
        self.on_layout_changed();
    }

    fn has_recalled(&self, record: &Record) -> bool {
        matches!(record, Record::Departure(server) if self.recalled.contains_key(&server.id))
    }

    /// The layouts that [`Self::directory_file`] holds, oldest first.
    pub fn layouts(&self) -> &[Arc<ProvenLayout>] {
        &self.layouts
    }

    /// Whether the two have the same records and level, whatever their proofs.
    pub fn has_same_records(&self, other: &Self) -> bool {
        self.amendments == other.amendments && self.level() == other.level()
    }

    /// Applies a record. The caller must have verified that it is the catalog's latest.
    pub fn amend(&mut self, record: Record) {
        match record.clone() {
            _ if self.has_removed(&record) => return,
            _ if self.has_recalled(&record) => return,
            Record::Administrators(administrators) => self.administrators = administrators,
            Record::Site(site) => drop(self.sites.insert(site.id, site)),
            Record::Server(server) => drop(self.servers.insert(server.id, server)),
            Record::Ring(plan) => drop(self.rings.insert(plan.ring, Arc::new(plan.committee(self.cluster)))),
            Record::Departure(server) => {
                self.servers.remove(&server.id);
                self.departed.insert(server.id, server);
            }
            Record::Announcement(new) => {
                let known = self.announcements.get(&new.committee.ring);
                // A stale copy of the catalog must not bring a retired epoch back.
                if known.is_some_and(|known| known.committee.epoch > new.committee.epoch) {
                    return;
                }
                self.announcements.insert(new.committee.ring, *new);
            }
            Record::Policy(policy) => self.policy = Some(*policy),
            Record::Nomination(_) | Record::Reconciled(_) => {}
            Record::PolicyOrder(_) | Record::PrivateByDefault(_) | Record::Decision(_) => return,
            Record::Rotation { .. } if self.amendments.get(&record.key()) == Some(&record) => {}
            Record::Rotation { .. } => self.take_rotation(&record),
            Record::User(_)
            | Record::Project(_)
            | Record::Invitation(_)
            | Record::Removal(_)
            | Record::Group(_)
            | Record::Device(_)
            | Record::Devices(_)
            | Record::Turn(_)
            | Record::Membership(_) => return,
        }
        // Rule O5: the catalog's record of its administrators may be from before a change that it has lost.
        if let Some((_, latest)) = self.rotations.values().last().and_then(Order::appointed) {
            self.administrators = latest.clone();
        }
        self.amendments.insert(record.key(), record);
        self.on_layout_changed();
    }

    /// Rule O5: the changes that followed a lost one go, once another has taken its place.
    fn take_rotation(&mut self, record: &Record) {
        self.rotations = self.amendments.values().filter_map(Record::rotation).collect();
        self.rotations.extend(record.rotation());
        let mut steps = self.rotations.iter().zip(self.rotations.iter().skip(1));
        let broken = steps
            .find(|((nth, it), (next, after))| **next == *nth + 1 && after.appointment != Some(it.digest()));
        if let Some((_, (&first, _))) = broken {
            self.rotations.retain(|generation, _| *generation < first);
        }
    }

    /// Adds the new sites and servers of an order that the catalog has not executed, because it has no quorum. A
    /// recovery may need those servers to give it one. Of what is listed, or ever was, it can change only a server's address.
    pub fn introduce(&mut self, verifier: &Verifier, proven_order: &ProvenOrder) -> Result<(), Invalid> {
        // Rule O5: the order may be under a repetition of our last change of administrators.
        let appointment = self.appointment().filter(|_| !self.is_appointed_again_by(&proven_order.rotations));
        let command = verifier.proven_order(self.cluster, appointment, proven_order)?.into_inner();
        let is_new = |(replaces, record): &(VersionNumber, Record)| {
            if let (Self::NEW_ADDRESS, Record::Server(server)) = (*replaces, record) {
                let known = self.servers.get(&server.id).cloned();
                return known
                    .is_some_and(|known| Server { address: server.address.clone(), ..known } == *server);
            }
            *replaces == VersionNumber(0)
                && match record {
                    Record::Site(site) => self.sites.get(&site.id).is_none_or(|known| known == site),
                    Record::Server(server) => {
                        let is_it = |old: &Server| old.id == server.id || old.identity == server.identity;
                        !self.departed.values().any(is_it)
                            && self.servers.values().all(|known| !is_it(known) || known == server)
                    }
                    _ => false,
                }
        };
        let records = match command {
            Command::Publish(records) if records.iter().all(is_new) => records,
            _ => return Err(Invalid::Malformed("the order is not for new servers and sites alone")),
        };
        for (_, record) in records {
            match record {
                Record::Site(site) => drop(self.sites.insert(site.id, site.clone())),
                Record::Server(server) => drop(self.servers.insert(server.id, server.clone())),
                _ => {}
            }
        }
        self.introductions.retain(|old| old.command() != command);
        self.introductions.push(proven_order.clone());
        self.on_layout_changed();
        Ok(())
    }

    /// Takes those of these introductions that still hold, since their administrators may have been replaced. Returns
    /// whether that is a change.
    pub fn take_introductions(&mut self, orders: &[ProvenOrder]) -> bool {
        let before = self.introductions.clone();
        orders.iter().for_each(|order| _ = self.introduce(&Verifier::default(), order));
        self.introductions != before
    }

    pub fn introductions(&self) -> &[ProvenOrder] {
        &self.introductions
    }

    /// Whether only an introduction lists the site or server of this record.
    pub fn is_unpublished(&self, record: &Record) -> bool {
        let key = record.key();
        !self.amendments.contains_key(&key)
            && self.introductions.iter().flat_map(introduced).any(|record| record.key() == key)
    }

    /// The records of the servers whose addresses only an introduction has.
    pub fn readdressed(&self) -> Vec<Record> {
        let ids = BTreeSet::from_iter(
            self.introductions.iter().flat_map(|it| self.new_addresses(it)).map(|it| it.id),
        );
        ids.iter().map(|id| Record::Server(self.servers[id].clone())).collect()
    }

    /// An introduced address holds until the catalog has a later record of its server.
    fn new_addresses<'a>(&'a self, order: &'a ProvenOrder) -> impl Iterator<Item = &'a Server> {
        let records = if let Command::Publish(records) = order.command() { &records[..] } else { &[] };
        records.iter().filter_map(move |(replaces, record)| {
            let (Self::NEW_ADDRESS, Record::Server(server)) = (*replaces, record) else { return None };
            let versions = self.layouts.last().into_iter().flat_map(|layout| layout.versions());
            let mut later = versions
                .filter(|it| it.time > order.order.planned)
                .filter_map(|it| Record::from_metadata(&it.metadata));
            (self.servers.contains_key(&server.id) && later.all(|it| it.key() != record.key()))
                .then_some(server)
        })
    }

    fn on_layout_changed(&mut self) {
        let mut orders = std::mem::take(&mut self.introductions);
        orders.retain(|order| {
            introduced(order).any(|it| !self.amendments.contains_key(&it.key()))
                || self.new_addresses(order).next().is_some()
        });
        let mut moved = Vec::from_iter(
            orders
                .iter()
                .flat_map(|it| self.new_addresses(it).map(|server| (it.order.planned, server.clone()))),
        );
        moved.sort_by_key(|(planned, _)| *planned);
        self.servers.extend(moved.into_iter().map(|(_, server)| (server.id, server)));
        self.introductions = orders;
        self.placements = self.sites.keys().map(|site| (*site, OnceLock::new())).collect();
    }

    /// Rule E11: the cluster's level, which is the catalog's ruleset.
    pub fn level(&self) -> Ruleset {
        let catalog = self.newest_committee(RingId::CATALOG).unwrap_or(&self.rings[&RingId::CATALOG]);
        catalog.ruleset.max(Ruleset::FIRST_LEVEL)
    }

    /// See [`Founding::oldest_clients`].
    pub fn oldest_clients(&self) -> Ruleset {
        self.founding.oldest_clients(self.level())
    }

    /// What each ring's [`Committee::appointment`] should be.
    pub fn appointment(&self) -> Option<Hash> {
        self.rotations.values().last().map(Order::digest)
    }

    /// The changes of administrators that an order carries: all, or as many of the latest as leave it room in a handover.
    pub fn carried_rotations(&self) -> Vec<Order> {
        let (mut carried, mut bytes) = (Vec::new(), 0);
        for rotation in self.rotations.values().rev() {
            bytes += crate::encode(rotation).len();
            if bytes > CARRIED_ROTATION_BYTES {
                break;
            }
            carried.push(rotation.clone());
        }
        carried.reverse();
        carried
    }

    /// The [`Self::appointment`] of a new directory that these records have amended.
    pub fn appointment_in(records: impl Iterator<Item = Record>) -> Option<Hash> {
        let rotations = records.filter_map(|record| record.rotation());
        rotations.max_by_key(|(generation, _)| *generation).map(|(_, order)| order.digest())
    }

    /// The nominations that the present administrators have published. Any of them may have been confirmed (rule O4).
    pub fn open_nominations(&self) -> impl Iterator<Item = &Nomination> {
        self.amendments.values().filter_map(|record| match record {
            Record::Nomination(it) if it.appointment == self.appointment() => Some(it),
            _ => None,
        })
    }

    /// The rings without which the catalog has reopened after a recovery, and that it has not read since (rule W17).
    pub fn passed_over(&self) -> impl Iterator<Item = RingId> {
        let listed = match self.amendment(&reconciled_key()) {
            Some(Record::Reconciled(reconciled)) => Some(&reconciled.passed_over),
            _ => None,
        };
        let is_displaced =
            |ring: &RingId| self.announcements.get(ring).is_some_and(|it| self.has_displaced(&it.committee));
        listed.into_iter().flatten().copied().filter(move |ring| !is_displaced(ring))
    }

    /// Whether the catalog has published administrators who came after those of this committee.
    pub fn has_retired_administrators_of(&self, committee: &Committee) -> bool {
        let mut replaced = self.rotations.values().map(|rotation| rotation.appointment);
        replaced.any(|appointment| appointment == committee.appointment)
    }

    /// An order for the present administrators to sign.
    pub fn order(&self, planned: Time, command: Command) -> Order {
        Order { appointment: self.appointment(), planned, ..Order::new(self.cluster, command) }
    }

    /// The catalog's record at this key of the layout, as this directory knows it.
    pub fn amendment(&self, key: &Key) -> Option<&Record> {
        self.amendments.get(key)
    }

    /// The policy, unless the administrators who signed it have been replaced.
    pub fn policy_in_force(&self) -> Option<&Policy> {
        self.policy.as_ref().filter(|policy| policy.catalog.appointment == self.appointment())
    }

    /// What can be proved of this directory: the layouts that it adopted, but no record that only amended it.
    pub fn directory_file(&self) -> DirectoryFile {
        DirectoryFile {
            founding: (*self.founding).clone(),
            layouts: self.layouts.iter().map(|layout| layout.proof()).collect(),
            introductions: self.introductions.clone(),
        }
    }

    /// The newest committee of each ring that the catalog knows. `catalog` is its own. From the third rules on, a child ring
    /// whose split was dropped is left out (rule F6).
    pub fn committees<'a>(&'a self, catalog: &'a Committee) -> BTreeMap<RingId, &'a Committee> {
        let founded = self.rings.values().map(|committee| &**committee);
        let announced = self.announcements.values().map(|announcement| &announcement.committee);
        let drops_splits = |it: &&Committee| it.era > Era(0) && catalog.ruleset >= Ruleset::V2;
        let recovered = Vec::from_iter(announced.clone().filter(drops_splits));
        let living = announced.filter(|it| !recovered.iter().any(|later| later.displaces(it)));
        founded.chain(living).chain([catalog]).map(|committee| (committee.ring, committee)).collect()
    }

    pub fn epoch_chain(&self, ring: RingId) -> Option<EpochChain> {
        self.rings.get(&ring).cloned().map(EpochChain::new)
    }

    /// Verifies the epoch changes from a ring's founding on, and returns the ring's epoch chain. The ring may be a
    /// founded ring or a child ring.
    pub fn trace(
        &self,
        verifier: &Verifier,
        ring: RingId,
        epoch_changes: &[EpochChange],
    ) -> Result<EpochChain, Invalid> {
        let founded =
            self.epoch_chain(ring.founded()).ok_or(Invalid::Malformed("no such ring was founded"))?;
        founded.trace(verifier, ring, epoch_changes)
    }

    /// The operations that announce to the catalog each epoch in this chain that the directory does not list yet.
    pub fn unannounced(&self, epoch_chain: &EpochChain) -> Vec<Op> {
        let mut ops = Vec::new();
        // The catalog learns of a child ring from its parent's epoch changes, which come first.
        for stretch in epoch_chain.since(Epoch(0)).chunk_by(|a, b| a.ring() == b.ring()) {
            let Some(ring) = stretch[0].ring().ok().filter(|ring| *ring != RingId::CATALOG) else { continue };
            let announced =
                self.announcements.get(&ring).filter(|_| !self.lost.contains(&announcement_key(ring)));
            let announced = announced.map_or(Epoch(0), |known| known.committee.epoch);
            let news = stretch.iter().filter(|change| change.ends().is_ok_and(|epoch| epoch >= announced));
            let runs = in_runs(news.cloned().collect());
            ops.extend(runs.into_iter().map(|epoch_changes| Op::Announce { ring, epoch_changes }));
        }
        ops
    }

    /// The founded ring in which this key's project was created. A split may have moved the key to a child ring
    /// since.
    pub fn ring_of(&self, key: &Key) -> Option<RingId> {
        self.rings.values().find(|committee| committee.range.contains(key)).map(|committee| committee.ring)
    }

    /// The rings in which a project with this home and f may be created.
    pub fn rings_for(&self, home: SiteId, faults: u8) -> Vec<RingId> {
        let fits = |ring: &&Arc<Committee>| {
            ring.ring != RingId::CATALOG
                && ring.members[0].site == home
                && ring.faults() == usize::from(faults)
        };
        self.rings.values().filter(fits).map(|ring| ring.ring).collect()
    }

    /// How many members a ring should have. Every project depends on the catalog, so that is as large as any ring.
    pub fn intended_size(&self, ring: RingId) -> usize {
        let peers = self.rings.values().filter(|it| ring == RingId::CATALOG || it.ring == ring.founded());
        peers.map(|founded| founded.members.len()).max().unwrap_or(0)
    }

    /// The default f of a project with this home.
    pub fn usual_faults(&self, home: SiteId) -> u8 {
        if self.rings_for(home, 2).is_empty() { 1 } else { 2 }
    }

    /// The default ring of a new project. One group fills before the next, so that is in a group which balancing has
    /// taken into use. If nothing balances, nothing would ever relieve that group, and so it is in any.
    pub fn ring_for(&self, name: &str, home: SiteId, faults: u8) -> Option<RingId> {
        let is_balanced = self.policy_in_force().is_some_and(|policy| !policy.paused);
        self.ring_among(if is_balanced { self.groups_in_use() } else { usize::MAX }, name, home, faults)
    }

    /// One of [`Self::rings_for`] in the first so many groups, picked by the hash of the project's name.
    pub fn ring_among(&self, groups: usize, name: &str, home: SiteId, faults: u8) -> Option<RingId> {
        let (rings, hash) = (self.rings_for(home, faults), Hash::of_bytes(name.as_bytes()).0);
        let at = usize::from(u16::from_le_bytes([hash[0], hash[1]])).checked_rem(rings.len().min(groups))?;
        Some(rings[at])
    }

    /// Those up to the last into which a ring has moved.
    fn groups_in_use(&self) -> usize {
        let groups = self.groups();
        let moved_into = self.announcements.values().filter_map(|Announcement { committee, .. }| {
            let home = committee.members.first()?;
            let has_moved = self.rings.get(&committee.ring.founded())?.members[0].server != home.server;
            groups.get(&home.site)?.iter().position(|it| has_moved && it.id == home.server)
        });
        moved_into.max().unwrap_or(0) + 1
    }

    /// Each site's primaries. The n-th of each site form the n-th group, and a site with fewer starts again from its first.
    pub fn groups(&self) -> BTreeMap<SiteId, Vec<&Server>> {
        let mut groups = BTreeMap::<SiteId, Vec<&Server>>::new();
        for server in self.primaries() {
            groups.entry(server.site).or_default().push(server);
        }
        groups
    }

    /// How this site's secondaries share the rings.
    pub fn placement(&self, site: SiteId) -> &Placement {
        let kept = self.placements.get(&site);
        kept.map_or(Placement::none(), |kept| kept.get_or_init(|| Placement::of(self, site)))
    }

    /// The followers that a member asks after a start, for each site that has any (rule R1).
    pub fn vouchers(&self, ring: RingId) -> impl Iterator<Item = &[ServerId]> {
        let followers = self.sites.keys().map(move |site| self.placement(*site).followers(ring));
        followers.filter(|here| !here.is_empty()).map(|here| &here[..here.len().min(2)])
    }

    /// Rule F6: whether the catalog has announced a recovery that drops the split which made this ring.
    pub fn has_displaced(&self, committee: &Committee) -> bool {
        committee.ring != committee.ring.founded()
            && self.announcements.values().any(|it| it.committee.displaces(committee))
    }

    /// The newest committee of this ring that the catalog is known to have certified, unless that is its first.
    pub fn newest_committee(&self, ring: RingId) -> Option<&Committee> {
        let catalog =
            self.layouts.last().filter(|_| ring == RingId::CATALOG).map(|it| &**it.catalog().committee());
        catalog.or(self.announcements.get(&ring).map(|announcement| &announcement.committee))
    }

    pub fn primaries(&self) -> impl Iterator<Item = &Server> {
        self.servers.values().filter(|server| server.role == Role::Primary)
    }

    pub fn server_name(&self, id: ServerId) -> String {
        let known = self.servers.get(&id).or_else(|| self.departed.get(&id));
        known.map_or_else(|| format!("server {id}"), |server| server.name.clone())
    }

    /// The servers' names, as a list for a person to read.
    pub fn server_names(&self, ids: impl IntoIterator<Item = ServerId>) -> String {
        Vec::from_iter(ids.into_iter().map(|id| self.server_name(id))).join(", ")
    }

    pub fn site_name(&self, id: SiteId) -> String {
        self.sites.get(&id).map_or_else(|| format!("site {id}"), |site| site.name.clone())
    }

    /// Case and outer spaces matter only if they tell two sites apart. A site that was added twice has two ids (rule W21),
    /// and this gives the second.
    pub fn site_named(&self, name: &str) -> Option<SiteId> {
        let folded = |name: &str| name.trim().to_lowercase();
        let alike = Vec::from_iter(self.sites.values().filter(|site| folded(&site.name) == folded(name)));
        let is_one_site = alike.iter().all(|site| site.name == alike[0].name);
        alike.iter().rfind(|site| is_one_site || site.name == name).map(|site| site.id)
    }

    /// Whether these are [ids of one site](Self::site_named).
    pub fn is_one_site(&self, a: SiteId, b: SiteId) -> bool {
        a == b || self.sites.get(&a).zip(self.sites.get(&b)).is_some_and(|(a, b)| a.name == b.name)
    }

    /// The configured one-way delay between two sites.
    pub fn delay(&self, a: SiteId, b: SiteId) -> Duration {
        Duration::from_millis(round_trip_ms(|id| self.sites.get(&id), a, b).into()) / 2
    }

    /// A sort key for how far a site is from the ring's founding home, which is where the users of its projects
    /// are. The home itself sorts first, even if another site has no delay to it.
    pub fn distance_from_home(&self, ring: RingId, site: SiteId) -> (bool, Duration) {
        let home = self.rings[&ring.founded()].members[0].site;
        (site != home, self.delay(home, site))
    }

    /// The network delay of a save: the request to the leader, the proposal, the prepare votes, and the commit votes
    /// back to `client`. Each round waits for `voters` members. 2f+1 gives the best case, and 3f+1 the case in which
    /// the f nearest members are silent.
    pub fn save_time(
        &self,
        committee: &Committee,
        leader: SiteId,
        client: SiteId,
        voters: usize,
    ) -> Duration {
        let sites = || committee.members.iter().map(|member| member.site);
        let heard = |sent: &[Duration], listener| {
            let mut arrivals: Vec<_> =
                sites().zip(sent).map(|(site, at)| *at + self.delay(site, listener)).collect();
            arrivals.sort_unstable();
            arrivals[voters - 1]
        };
        let proposed: Vec<_> =
            sites().map(|site| self.delay(client, leader) + self.delay(leader, site)).collect();
        let prepared: Vec<_> =
            sites().zip(&proposed).map(|(site, at)| heard(&proposed, site).max(*at)).collect();
        heard(&prepared, client)
    }
}

fn introduced(proven_order: &ProvenOrder) -> impl Iterator<Item = &Record> {
    let records = if let Command::Publish(records) = proven_order.command() { &records[..] } else { &[] };
    records.iter().filter(|(replaces, _)| *replaces != Directory::NEW_ADDRESS).map(|(_, record)| record)
}

/// The configured round trip between two sites, which either site's record may list.
pub(crate) fn round_trip_ms<'a>(site: impl Fn(SiteId) -> Option<&'a Site>, a: SiteId, b: SiteId) -> u16 {
    let listed = |from, to| site(from)?.round_trips_ms.iter().find(|(id, _)| *id == to).map(|(_, ms)| *ms);
    if a == b { 0 } else { listed(a, b).or_else(|| listed(b, a)).unwrap_or(DEFAULT_ROUND_TRIP_MS) }
}
