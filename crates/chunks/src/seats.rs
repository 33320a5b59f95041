//! The rings that this server sits in, or is about to, each at its latest certified header.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::admission::KnownUser;
use keel_machine::{Context, Link, Snapshot};
use keel_proof::{Block, Directory, Epoch, Invalid, ProjectId, Right, RingId, ServerId};
use keel_proof::{Committee, KeyRange};
use keel_proof::{Time, Verifier};
use keel_wire::chunks::Uploader;
use keel_wire::reply::Declined;

pub struct Seats {
    pub me: ServerId,
    pub directory: Arc<Directory>,
    verifier: Verifier,
    snapshots: BTreeMap<RingId, Snapshot>,
}

impl Seats {
    pub fn new(context: Context) -> Self {
        let Context { me, directory, verifier, .. } = context;
        Self { me, directory, verifier, snapshots: BTreeMap::new() }
    }

    /// False if some blocks before these were never told, or if the range or the members have changed. A leaver
    /// keeps its copy until we have counted ours afresh, and a joiner's count as a guest may be long past.
    pub fn advance(&mut self, snapshot: Snapshot, blocks: &[Arc<Block>]) -> bool {
        let header = &snapshot.certificate.header;
        let follows = header.height.0.saturating_sub(blocks.len() as u64);
        let committee = Arc::clone(snapshot.epoch_chain.committee());
        self.snapshots.insert(committee.ring, snapshot).is_some_and(|last| {
            last.epoch_chain.committee().servers().eq(committee.servers())
                && last.epoch_chain.committee().range == committee.range
                && last.certificate.header.height.0 == follows
        })
    }

    /// `None` before the ring's first header, and after this server has left it.
    pub fn get(&self, ring: RingId) -> Option<&Snapshot> {
        self.snapshots.get(&ring)
    }

    /// In rising order.
    pub fn rings(&self) -> impl Iterator<Item = RingId> {
        self.snapshots.keys().copied()
    }

    pub fn leave(&mut self, ring: RingId) {
        self.snapshots.remove(&ring);
    }

    /// The first of the rings that we hold that may need this project's chunks. It collects them for all.
    pub fn collector(&self, project: ProjectId) -> Option<RingId> {
        let meets = |snapshot: &&Snapshot| snapshot.epoch_chain.committee().range.meets(project);
        self.snapshots.values().find(meets).map(Snapshot::ring)
    }

    /// The other rings that we hold that share a project with this one, each with its keys in those projects.
    pub fn neighbours(&self, Committee { ring, range, .. }: &Committee) -> Vec<(RingId, KeyRange)> {
        let projects = range.whole_projects();
        let others =
            self.snapshots.values().map(|it| it.epoch_chain.committee()).filter(|it| it.ring != *ring);
        others.filter_map(|other| Some((other.ring, other.range.overlap(&projects)?))).collect()
    }

    /// Whether we keep some of this project for this ring.
    pub fn keeps(&self, ring: RingId, project: ProjectId) -> bool {
        self.get(ring).is_some_and(|snapshot| snapshot.epoch_chain.committee().range.meets(project))
    }

    pub fn time(&self, ring: RingId) -> Option<Time> {
        self.snapshots.get(&ring).map(|snapshot| snapshot.certificate.header.time)
    }

    pub fn ring_of(&self, project: ProjectId) -> Option<RingId> {
        self.snapshots.keys().copied().find(|ring| self.shares(self.me, *ring, project))
    }

    /// Whether we and this server both keep the project for this ring.
    pub fn shares(&self, server: ServerId, ring: RingId, project: ProjectId) -> bool {
        let committee = self.get(ring).map(|snapshot| snapshot.epoch_chain.committee());
        committee.is_some_and(|committee| committee.member(server).is_ok() && committee.range.meets(project))
    }

    /// The other members with the round trip to each, `first` first and then the nearest.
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

    /// The servers that may have chunks which no member has: those who left when the members last changed, for a
    /// recent file, and those who left within an upload's `lease`.
    pub fn leavers(&self, ring: RingId, lease: Duration) -> Vec<(ServerId, Duration)> {
        let recent = self.recent_leavers(ring, lease);
        if !recent.is_empty() {
            return recent;
        }
        self.departures(ring).map(|(_, gone)| gone).find(|gone| !gone.is_empty()).unwrap_or_default()
    }

    /// With the round trip to each, the latest to leave first.
    pub fn recent_leavers(&self, ring: RingId, within: Duration) -> Vec<(ServerId, Duration)> {
        let (now, mut listed) = (self.time(ring).unwrap_or_default(), BTreeSet::new());
        let recent = self.departures(ring).take_while(|(ended, _)| now.since(*ended) <= within);
        recent.flat_map(|(_, gone)| gone).filter(|(server, _)| listed.insert(*server)).collect()
    }

    /// For each past epoch, the latest first: when it ended, and those of its members who are members no longer.
    fn departures(&self, ring: RingId) -> impl Iterator<Item = (Time, Vec<(ServerId, Duration)>)> {
        let known = self.get(ring).map(|it| &it.epoch_chain).zip(self.directory.servers.get(&self.me));
        known.into_iter().flat_map(move |(epoch_chain, me)| {
            let now = epoch_chain.committee();
            (0..now.epoch.0).rev().map(Epoch).map_while(move |epoch| {
                let members = epoch_chain.committee_at(epoch)?.members.iter();
                let gone = members.filter(|it| it.server != self.me && now.member(it.server).is_err());
                let gone = gone.map(|it| (it.server, self.directory.delay(me.site, it.site) * 2));
                Some((epoch_chain.since(epoch).first()?.last_header().time, gone.collect()))
            })
        })
    }

    /// The writer behind an upload. A right too new for us to have seen is declined, and the client asks again.
    pub fn writer(&self, link: Link, uploader: &Uploader) -> Result<KnownUser, Declined> {
        let snapshot = self.snapshots.get(&uploader.ring).ok_or(Declined::Behind(None))?;
        let (committee, header) = (snapshot.epoch_chain.committee(), &snapshot.certificate.header);
        let user = self.verifier.delegation(committee.cluster, &link.key, &uploader.delegation);
        let user = user.map_err(|why| self.invalid(uploader.ring, &why))?.into_inner();
        if uploader.epoch < committee.epoch || !self.shares(self.me, uploader.ring, uploader.project) {
            return Err(Declined::NotHere(snapshot.epoch_chain.since(uploader.epoch).to_vec()));
        }
        let behind = |_| Declined::Behind(Some(header.time));
        if snapshot.state.right(uploader.project, &user).map_err(behind)? < Some(Right::Write) {
            return Err(Declined::NotWriter);
        }
        KnownUser::in_project(&snapshot.state, uploader.project, user).map_err(behind)
    }

    pub fn invalid(&self, ring: RingId, why: &Invalid) -> Declined {
        let epoch = self.get(ring).map(|snapshot| snapshot.epoch_chain.committee().epoch);
        Declined::Invalid(epoch.unwrap_or_default(), why.to_string())
    }
}
