//! The rings in which this server has a seat, or is about to have one, each at its latest certified header.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::admission::KnownUser;
use keel_machine::{Context, Link, Snapshot};
use keel_proof::{Block, Directory, Epoch, Invalid, ProjectId, PublicKey, RingId, ServerId, Signature};
use keel_proof::{Committee, EpochChain, KeyRange, Role, Server};
use keel_proof::{Time, Verifier};
use keel_wire::chunks::{Errand, Uploader};
use keel_wire::reply::Declined;

use crate::drop_boxes::DropBox;

pub struct Seats {
    pub me: ServerId,
    pub directory: Arc<Directory>,
    verifier: Verifier,
    snapshots: BTreeMap<RingId, Snapshot>,
    /// See [`keel_machine::Event::Displaced`].
    pub displaced: BTreeMap<RingId, keel_proof::Epoch>,
}

/// The other servers that may have a ring's content, each with the round trip to it (rule M6).
pub struct Holders {
    /// Nearest first.
    pub members: Vec<(ServerId, Duration)>,
    /// The former members. The secondaries follow if they are asked for, or a recovery may have lost saves.
    pub former: Vec<(ServerId, Duration)>,
}

impl Seats {
    pub fn new(context: Context) -> Self {
        let Context { me, directory, verifier, .. } = context;
        Self { me, directory, verifier, snapshots: BTreeMap::new(), displaced: BTreeMap::new() }
    }

    /// Moves a ring to a newer snapshot. Returns false if the ring must be reconciled afresh: this is its first
    /// snapshot, some blocks were skipped, or its range or members have changed. A change of members counts because
    /// a leaver keeps its copy until we have checked ours again (rule M3), and a joiner's last check may be long
    /// past. That check counts only once our state has reached the change, which may be long after we learn of it.
    pub fn advance(&mut self, snapshot: Snapshot, blocks: &[Arc<Block>]) -> bool {
        let follows = snapshot.certificate.header.height.0.saturating_sub(blocks.len() as u64);
        let is_unbroken = self.get(snapshot.ring()).is_some_and(|last| {
            (snapshot.epoch() == last.epoch()
                || snapshot.epoch_chain.unchanged_since(snapshot.epoch()) <= last.epoch())
                && last.epoch_chain.committee().range == snapshot.epoch_chain.committee().range
                && last.certificate.header.height.0 == follows
        });
        self.snapshots.insert(snapshot.ring(), snapshot);
        is_unbroken
    }

    /// The ring that has told us of every block before these: the snapshot's own, or at first its parent.
    pub fn continued_by(&self, snapshot: &Snapshot, blocks: &[Arc<Block>]) -> Option<RingId> {
        let header = &snapshot.certificate.header;
        let Some(last) = self.get(snapshot.ring()) else {
            let parent = self.get(header.ring)?;
            return (parent.certificate.header.height >= header.height).then_some(header.ring);
        };
        let follows = blocks.first().map_or_else(|| header.hash(), |first| first.header.parent);
        (last.certificate.header.hash() == follows).then_some(snapshot.ring())
    }

    /// `None` before the ring's first header, and after this server has left it.
    pub fn get(&self, ring: RingId) -> Option<&Snapshot> {
        self.snapshots.get(&ring)
    }

    /// ⚠ The directory would tell us too soon. Until they are set aside, its last saves may have only their pins and leases.
    pub fn is_displaced(&self, ring: RingId) -> bool {
        let ours = self.displaced.get(&ring).zip(self.get(ring));
        ours.is_some_and(|(epoch, snapshot)| snapshot.epoch_chain.committee().epoch <= *epoch)
    }

    /// The rings, in the order of their ids.
    pub fn rings(&self) -> impl Iterator<Item = RingId> {
        self.snapshots.keys().copied()
    }

    pub fn leave(&mut self, ring: RingId) {
        self.snapshots.remove(&ring);
    }

    /// The ring whose passes collect this project's garbage: the first of our rings that has any part of the
    /// project.
    pub fn collector(&self, project: ProjectId) -> Option<RingId> {
        let meets = |snapshot: &&Snapshot| snapshot.epoch_chain.committee().range.meets(project);
        self.snapshots.values().find(meets).map(Snapshot::ring)
    }

    /// Our other rings that share a project with this ring, each with its key range within the shared projects.
    pub fn neighbours(&self, Committee { ring, range, .. }: &Committee) -> Vec<(RingId, KeyRange)> {
        let projects = range.whole_projects();
        let others = self
            .snapshots
            .values()
            .map(|snapshot| snapshot.epoch_chain.committee())
            .filter(|committee| committee.ring != *ring);
        others.filter_map(|other| Some((other.ring, other.range.overlap(&projects)?))).collect()
    }

    /// Whether this is one of our rings, and its range includes any part of the project.
    pub fn keeps(&self, ring: RingId, project: ProjectId) -> bool {
        self.get(ring).is_some_and(|snapshot| snapshot.epoch_chain.committee().range.meets(project))
    }

    /// The ring's time: that of its latest certified header.
    pub fn time(&self, ring: RingId) -> Option<Time> {
        self.snapshots.get(&ring).map(|snapshot| snapshot.certificate.header.time)
    }

    /// The time by which leases may end, in this ring and in those that share its chunks. It lags just after a leap,
    /// which the ring may take back (rule H5). A ring whose split was dropped saves nothing more, and its time stands still.
    pub fn settled_time(&self, committee: &Committee) -> Time {
        let settled = |ring| {
            let Snapshot { state, certificate, .. } = self.get(ring).filter(|_| !self.is_displaced(ring))?;
            Some(state.timeline().map_or(Time(0), |timeline| timeline.settled(certificate.header.time)))
        };
        let neighbours = self.neighbours(committee).into_iter().map(|(ring, _)| ring);
        neighbours.chain([committee.ring]).filter_map(settled).min().unwrap_or_default()
    }

    /// The first ring that has part of this project, and that we are a member of.
    pub fn ring_of(&self, project: ProjectId) -> Option<RingId> {
        self.snapshots.keys().copied().find(|ring| self.shares(self.me, *ring, project))
    }

    /// Whether this is one of our rings, has part of the project, and has `server` as a member.
    pub fn shares(&self, server: ServerId, ring: RingId, project: ProjectId) -> bool {
        let committee = self.get(ring).map(|snapshot| snapshot.epoch_chain.committee());
        committee.is_some_and(|committee| committee.member(server).is_ok() && committee.range.meets(project))
    }

    /// The ring's other members, each with the round trip to it. `first` leads the list, and the rest follow from
    /// nearest to furthest.
    pub fn others(&self, ring: RingId, first: Option<ServerId>) -> Vec<(ServerId, Duration)> {
        let Some(committee) = self.get(ring).map(|snapshot| snapshot.epoch_chain.committee()) else {
            return Vec::new();
        };
        let Some(here) = self.directory.servers.get(&self.me).map(|me| me.site) else { return Vec::new() };
        let others = committee.members.iter().filter(|member| member.server != self.me);
        let mut others: Vec<_> =
            others.map(|member| (member.server, self.directory.delay(here, member.site) * 2)).collect();
        others.sort_by_key(|(server, round_trip)| (Some(*server) != first, *round_trip));
        others
    }

    /// This needs no seat in the ring, which a server lacks until it has copied a state.
    pub fn holders(&self, epoch_chain: &EpochChain, with_caches: bool) -> Holders {
        let (servers, committee) = (&self.directory.servers, epoch_chain.committee());
        let here = servers.get(&self.me).map(|me| me.site);
        let round_trip = |site| self.directory.delay(here.unwrap_or(site), site) * 2;
        let others = committee.members.iter().filter(|member| member.server != self.me);
        let mut members = Vec::from_iter(others.map(|member| (member.server, round_trip(member.site))));
        members.sort_by_key(|(_, round_trip)| *round_trip);
        let mut listed = BTreeSet::from_iter(committee.servers().chain([self.me]));
        let past = epoch_chain.committees().iter().rev().flat_map(|past| past.servers());
        let former = past.filter(|server| listed.insert(*server)).filter_map(|server| servers.get(&server));
        let former = former.filter(|server| server.role == Role::Primary);
        let may_have_lost = epoch_chain.committees().iter().any(|past| past.is_provisional);
        let caches = (with_caches || may_have_lost).then(|| self.secondaries());
        let former = former.chain(caches.into_iter().flatten());
        Holders { members, former: former.map(|server| (server.id, round_trip(server.site))).collect() }
    }

    /// Rule M7: whether these are all the other servers that may have the ring's content.
    pub fn are_all_holders(&self, servers: &[ServerId], epoch_chain: &EpochChain) -> bool {
        let is_gone = |server: &ServerId| {
            self.directory.departed.contains_key(server) && !self.directory.servers.contains_key(server)
        };
        let seated = epoch_chain.committees().iter().flat_map(|committee| committee.servers());
        let mut holders = seated.chain(self.secondaries().map(|server| server.id));
        holders.all(|server| server == self.me || servers.contains(&server) || is_gone(&server))
    }

    fn secondaries(&self) -> impl Iterator<Item = &Server> {
        self.directory.servers.values().filter(|server| server.role == Role::Secondary)
    }

    /// The former members that are still in the cluster, the latest to leave first. However long ago one left, it may
    /// be keeping chunks that no member has (rule M3).
    pub fn leavers(&self, ring: RingId) -> Vec<(ServerId, Duration)> {
        let mut leavers = self.recent_leavers(ring, Duration::MAX);
        leavers.retain(|(server, _)| self.directory.servers.contains_key(server));
        leavers
    }

    /// The former members that left within this time, each with the round trip to it. The latest to leave comes
    /// first.
    pub fn recent_leavers(&self, ring: RingId, within: Duration) -> Vec<(ServerId, Duration)> {
        let (now, mut listed) = (self.time(ring).unwrap_or_default(), BTreeSet::new());
        let recent = self.departures(ring).take_while(|(ended, _)| now.since(*ended) <= within);
        recent.flat_map(|(_, gone)| gone).filter(|(server, _)| listed.insert(*server)).collect()
    }

    /// Whether we took our seat, or our present voting key, within this time.
    pub fn is_newcomer(&self, ring: RingId, within: Duration) -> bool {
        let Some(Snapshot { epoch_chain, certificate, .. }) = self.get(ring) else { return false };
        let Ok(me) = epoch_chain.committee().member(self.me) else { return false };
        let has_just_ended = |past: &&Arc<Committee>| {
            let end = epoch_chain.since(past.epoch).first();
            end.is_some_and(|end| certificate.header.time.since(end.last_header().time) <= within)
        };
        let mut recent = epoch_chain.committees().iter().rev().skip(1).take_while(has_just_ended);
        recent.any(|past| !past.members.contains(me))
    }

    /// For each past epoch, from the latest backwards: when it ended, and which of its members are no longer
    /// members.
    fn departures(&self, ring: RingId) -> impl Iterator<Item = (Time, Vec<(ServerId, Duration)>)> {
        let known =
            self.get(ring).map(|snapshot| &snapshot.epoch_chain).zip(self.directory.servers.get(&self.me));
        known.into_iter().flat_map(move |(epoch_chain, me)| {
            let now = epoch_chain.committee();
            epoch_chain.committees().iter().rev().skip(1).map_while(move |past| {
                let (epoch, members) = (past.epoch, past.members.iter());
                let gone =
                    members.filter(|member| member.server != self.me && now.member(member.server).is_err());
                let gone = gone.map(|member| (member.server, self.directory.delay(me.site, member.site) * 2));
                Some((epoch_chain.since(epoch).first()?.last_header().time, gone.collect()))
            })
        })
    }

    /// Checks that an upload comes from a user who may write to the project, and returns that user. If the right is
    /// so new that we have not seen it yet, the upload is declined, and the client asks again.
    pub fn writer(&self, link: Link, uploader: &Uploader) -> Result<KnownUser, Declined> {
        let user = self.verifier.delegation(self.directory.cluster, &link.key, &uploader.delegation);
        let user = user.map_err(|why| self.invalid(uploader.ring, &why))?.into_inner();
        self.may_write(user, uploader.ring, uploader.epoch, uploader.project)
    }

    /// Whether one of the project's writers has signed this errand.
    pub fn is_a_writers(&self, errand: &Errand, signature: &Signature) -> bool {
        self.may_write(errand.user, errand.ring, errand.epoch, errand.project).is_ok()
            && self
                .verifier
                .signature(&errand.user, &errand.digest(self.directory.cluster), signature)
                .is_ok()
    }

    /// The user, unless she may read the whole project.
    pub fn if_guest(&self, user: PublicKey, ring: RingId, project: ProjectId) -> Option<PublicKey> {
        let right = self.get(ring).map(|snapshot| snapshot.state.right(project, &user));
        if matches!(right, Some(Ok(Some(_)))) { None } else { Some(user) }
    }

    /// `None` unless only a drop box lets this key save.
    pub fn drop_box(&self, key: PublicKey, ring: RingId, project: ProjectId) -> Option<DropBox> {
        let room = self.get(ring)?.state.guest(project, key).ok()??.room()?;
        Some(DropBox { project, key, room })
    }

    fn may_write(
        &self,
        user: PublicKey,
        ring: RingId,
        epoch: Epoch,
        project: ProjectId,
    ) -> Result<KnownUser, Declined> {
        let snapshot = self.snapshots.get(&ring).ok_or(Declined::Behind(None))?;
        let (committee, header) = (snapshot.epoch_chain.committee(), &snapshot.certificate.header);
        if epoch < committee.epoch || !self.shares(self.me, ring, project) {
            return Err(Declined::NotHere(snapshot.epoch_chain.page(epoch).to_vec()));
        }
        let behind = |_| Declined::Behind(Some(header.time));
        if project == ProjectId::CATALOG || !snapshot.state.is_writer(project, &user).map_err(behind)? {
            return Err(Declined::NotWriter);
        }
        KnownUser::in_project(&snapshot.state, project, user).map_err(behind)
    }

    /// The largest save that the project's quota could allow. `None` if it has no quota.
    pub fn largest_save(&self, ring: RingId, project: ProjectId) -> Option<u64> {
        self.get(ring)?.state.ledger(project).ok()?.largest_save()
    }

    /// The refusal to send for an invalid upload.
    pub fn invalid(&self, ring: RingId, why: &Invalid) -> Declined {
        let epoch = self.get(ring).map(|snapshot| snapshot.epoch_chain.committee().epoch);
        Declined::Invalid(epoch.unwrap_or_default(), why.to_string())
    }
}
