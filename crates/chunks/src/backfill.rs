//! Backfill: fetching the content of saves that were certified on other members' receipts.
//!
//! A save needs receipts from only 2f+1 members, so the other f may not have its content when its block becomes
//! final.
//!
//! ⚠ Only a version that readers see ends its upload's lease. A staged change may never be published, and its bytes are then
//! needed for the next try.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Instant, Lease, Owner, Save, Snapshot};
use keel_proof::bundle::bundle_id;
use keel_proof::content::{ChunkId, Content, Visited};
use keel_proof::{Block, Hash, Key, Op, Outcome, Request, RequestId, RingId, Time, VersionNumber};

use crate::ctx::Ctx;
use crate::gather::{Budget, Failure, Gap, Gathering, Options, Progress};

/// The most saves that may wait. Beyond that, a reconciliation of the whole ring finds what is missing.
const QUEUED: usize = 64 * 1024;
/// How many saves are gathered at once. Most need one tick, so this allows for 6,400 large saves a second.
const AT_ONCE: usize = 128;
const TICK: Duration = Duration::from_millis(20);
/// How many chunks are looked up in each tick, for one save and for all saves together.
const STEPS: usize = 64;
const STEPS_IN_ALL: usize = 16 * STEPS;

/// The wait before a missing chunk is fetched, since the upload may still be on its way to us.
const GRACE: Duration = Duration::from_millis(250);

/// A member that has lacked a save for this long does not keep up with the uploads.
const LATE: Duration = Duration::from_secs(2);

/// Gatherings of one ring that begin in the same period of the ring's time skip the subtrees that another has
/// visited. The period is well under a receipt's lifetime, so the lease from the first gathering still covers the
/// save of the last.
const SHARING_PERIOD: Duration = Duration::from_secs(60);

/// The gatherings that share one `Visited` set: those of one ring and one [`SHARING_PERIOD`], given by its number, that
/// give one kind of lease.
type Group = (RingId, u64, Visibility);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Visibility {
    Staged,
    Visible,
}

#[derive(Default)]
pub struct Backfill {
    queued: VecDeque<Wanted>,
    gatherings: Vec<(Group, Gathering, Wanted)>,
    visited: BTreeMap<Group, Visited>,
    next_tick: Instant,
    /// The large content in each open publication. If one is forgotten, its uploads' leases run out by themselves.
    staged: BTreeMap<RequestId, Vec<Wanted>>,
    /// The publications of the last [`QUEUED`] staged changes, oldest first.
    stagings: VecDeque<RequestId>,
}

/// A final save of large content.
#[derive(Clone)]
struct Wanted {
    ring: RingId,
    key: Key,
    content: Content,
    number: Option<VersionNumber>,
    saver: Owner,
    visibility: Visibility,
    /// The time of its block.
    saved: Time,
    /// Its ring's time when it became final, and ours.
    time: Time,
    since: Instant,
    /// The [digest](keel_proof::state::State::erasures_digest) of its project's erasures, from before its block.
    erasures: Option<Hash>,
}

impl Wanted {
    /// Rule R7: whether we never had the content, and the ring may have erased it since.
    fn is_too_late(&self, ctx: &Ctx) -> bool {
        let Self { key, content, number, .. } = self;
        let save = Save { index: 0, key, content: *content, number: *number, time: self.saved };
        // A split may have given the file to another ring.
        let seats = ctx.seats.rings().filter_map(|ring| ctx.seats.get(ring));
        seats
            .filter(|it| it.certificate.header.range.contains(key))
            // What follows is a guess, which can take a renamed file for an erased one.
            .filter(|it| {
                self.erasures.is_none_or(|before| it.state.erasures_digest(key.project) != Ok(before))
            })
            .any(|it| save.may_be_erased_in(&it.state, &it.certificate.header.range))
            && !ctx.local_chunks.disk.keeps(&ChunkId { project: key.project, hash: content.root })
    }
}

impl Backfill {
    /// Queues the large content that these final blocks saved. Returns false if there was no room for all of it.
    /// `before` is the ring's last state without them.
    pub fn queue(
        &mut self,
        now: Instant,
        before: Option<&Snapshot>,
        snapshot: &Snapshot,
        blocks: &[Arc<Block>],
    ) -> bool {
        let ring = snapshot.ring();
        let time = snapshot.certificate.header.time;
        let mut has_room = true;
        for block in blocks {
            for (index, entry) in block.batch.entries.iter().enumerate() {
                let request = &entry.signed.request;
                // If its outcome has been dropped already, it may have succeeded.
                let outcome = || snapshot.state.outcome(&request.request_key()).ok().flatten();
                if let Op::Publish(publish) = request.op.plain()
                    && self.staged.contains_key(&publish.publication)
                    && outcome().is_none_or(Outcome::is_applied)
                {
                    self.queue_published(publish.publication, time, now);
                }
                let Some(save) = request.large_content().and_then(|_| Save::of(block, index, outcome()))
                else {
                    continue;
                };
                let Save { key, content, number, time: saved, .. } = save;
                let saver = Owner::new(&request.author, keel_wire::chunks::file_tag(&key.path));
                let publication = publication_of(request);
                let visibility = if publication.is_some() { Visibility::Staged } else { Visibility::Visible };
                let before = before.filter(|it| it.certificate.header.height < block.header.height);
                let erasures = before.and_then(|it| it.state.erasures_digest(key.project).ok());
                let wanted = Wanted {
                    ring,
                    key: key.clone(),
                    content,
                    number,
                    saver,
                    visibility,
                    saved,
                    time,
                    since: now,
                    erasures,
                };
                if let Some(publication) = publication {
                    self.note_staged(publication, wanted.clone());
                }
                if self.queued.len() < QUEUED {
                    self.queued.push_back(wanted);
                } else {
                    has_room = false;
                }
            }
        }
        has_room
    }

    fn note_staged(&mut self, publication: RequestId, wanted: Wanted) {
        self.staged.entry(publication).or_default().push(wanted);
        self.stagings.push_back(publication);
        if self.stagings.len() > QUEUED
            && let Some(oldest) = self.stagings.pop_front()
        {
            self.staged.remove(&oldest);
        }
    }

    /// Walks a publication's content again, to end its uploads' leases.
    fn queue_published(&mut self, publication: RequestId, time: Time, since: Instant) {
        let staged = self.staged.remove(&publication).unwrap_or_default();
        let published =
            staged.into_iter().map(|it| Wanted { visibility: Visibility::Visible, time, since, ..it });
        self.queued.extend(published.take(QUEUED - self.queued.len()));
    }

    /// Returns the rings for which some chunk could not be fetched.
    pub fn poll(&mut self, now: Instant, ctx: &mut Ctx, out: &mut Vec<Action>) -> Vec<(RingId, Gap)> {
        let mut failed = Vec::new();
        if self.deadline().is_none_or(|at| now < at) {
            return failed;
        }
        self.next_tick = now + TICK;
        while self.gatherings.len() < AT_ONCE
            && let Some(wanted) = self.queued.pop_front()
        {
            let Wanted { ring, content, saver, visibility, .. } = wanted;
            // A reconciliation pass may have gone by this file before the version was saved. The lease keeps that
            // pass from collecting the chunks.
            let until = ctx.receipt_end(ring);
            let lease = match visibility {
                Visibility::Staged => Lease::Firm(until),
                Visibility::Visible => Lease::SavedBy(until, saver),
            };
            let options = Options { lease: Some(lease), fetch_from: now + GRACE, ..Options::default() };
            let group = group_of(ring, visibility, ctx);
            let gathering = Gathering::new(ring, wanted.key.project, content, options);
            self.gatherings.extend(gathering.map(|gathering| (group, gathering, wanted)));
        }
        let steps = STEPS.min(STEPS_IN_ALL / self.gatherings.len().max(1));
        self.gatherings.retain_mut(|(group, gathering, wanted)| {
            let visited = self.visited.entry(*group).or_default();
            // Only a full pass can tell whether another version needs it.
            if wanted.is_too_late(ctx) {
                visited.clear();
                failed.push((wanted.ring, Gap { lacks_room: false, unwalked: Some(wanted.key.project) }));
                return false;
            }
            match gathering.advance(now, &mut Budget::of(steps), visited, ctx, out) {
                Ok(Progress::Waiting | Progress::OutOfSteps) => true,
                Ok(Progress::Complete) | Err(Failure::Malformed(_)) => false,
                Err(failure) => {
                    failed.push((gathering.ring, gathering.gap(&failure)));
                    false
                }
            }
        });
        self.forget_idle_groups(ctx);
        failed
    }

    /// Drops the `Visited` sets of groups that have no gathering, and that no queued save can still join.
    fn forget_idle_groups(&mut self, ctx: &Ctx) {
        self.visited.retain(|group, _| {
            let is_open = !self.queued.is_empty() && *group == group_of(group.0, group.2, ctx);
            is_open || self.gatherings.iter().any(|(of, ..)| of == group)
        });
    }

    /// The saves that are not yet gathered, oldest first.
    fn wanted(&self) -> impl Iterator<Item = &Wanted> {
        self.gatherings.iter().map(|(.., wanted)| wanted).chain(&self.queued)
    }

    pub fn is_filling(&self, ring: RingId) -> bool {
        self.wanted().any(|it| it.ring == ring)
    }

    /// The earliest time of a state whose saves are not all gathered.
    pub fn oldest(&self) -> Option<Time> {
        self.wanted().map(|it| it.time).min()
    }

    /// When the ring's oldest save that is not yet gathered became final here.
    pub fn waiting_since(&self, ring: RingId) -> Option<Instant> {
        self.wanted().find(|it| it.ring == ring).map(|it| it.since)
    }

    /// The rings with a save that is [`LATE`].
    pub fn late_rings(&self, now: Instant) -> BTreeSet<RingId> {
        self.wanted().take_while(|it| now.since(it.since) > LATE).map(|it| it.ring).collect()
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.queued.is_empty() || !self.gatherings.is_empty()).then_some(self.next_tick)
    }
}

fn group_of(ring: RingId, visibility: Visibility, ctx: &Ctx) -> Group {
    (ring, ctx.receipt_end(ring).since(Time(0)).as_secs() / SHARING_PERIOD.as_secs(), visibility)
}

/// The publication in which this request stages a change, if it does.
fn publication_of(request: &Request) -> Option<RequestId> {
    match request.op.plain() {
        Op::Stage(stage) => Some(stage.publication),
        _ => request.bundled().map(|bundled| bundle_id(&request.author, bundled.nonce)),
    }
}

#[cfg(test)]
mod tests {
    use keel_machine::{Context, Disk, Kept, Write};
    use keel_proof::content::Chunk;
    use keel_proof::map::{MemoryNodes, NodeSource};
    use keel_proof::{Administrators, Founding, RingPlan, Role, Server, Site};
    use keel_proof::{Blob, Directory, Member, ProjectId, SecretKey, ServerId, SiteId, encode};

    use super::*;

    struct Holding(BTreeMap<Hash, Blob>);

    impl Disk for Holding {
        fn nodes(&self, _: RingId) -> Arc<dyn NodeSource> {
            Arc::new(MemoryNodes::default())
        }

        fn chunk(&self, id: &ChunkId) -> Option<Blob> {
            self.0.get(&id.hash).cloned()
        }

        fn kept(&self, id: &ChunkId) -> Option<Kept> {
            self.chunk(id).map(|bytes| Kept { size: bytes.len() as u64, lease: None, owner: None })
        }

        fn kept_after(&self, _: Option<ChunkId>, _: usize) -> Vec<(ChunkId, Kept)> {
            Vec::new()
        }

        fn nearly_full(&self) -> bool {
            false
        }
    }

    fn server_with(chunks: Vec<Chunk>) -> Ctx {
        let key = |id: u32| SecretKey::from_seed(Hash::of("key", &id).0);
        let member = |id| Member {
            server: ServerId(id),
            site: SiteId(id as u16),
            identity: key(id).public(),
            voting: key(id + 4).public(),
        };
        let members = Vec::from_iter((0..4).map(member));
        let site = |it: &Member| Site {
            id: it.site,
            name: format!("site{}", it.site.0),
            round_trips_ms: members.iter().map(|other| (other.site, 30)).collect(),
        };
        let server = |it: &Member| Server {
            id: it.server,
            name: format!("server{}", it.server.0),
            site: it.site,
            role: Role::Primary,
            address: String::new(),
            identity: it.identity,
        };
        let founding = Founding {
            name: "backfill".into(),
            time: Time(0),
            administrators: Administrators { keys: [key(8).public()].into(), threshold: 1 },
            sites: members.iter().map(site).collect(),
            servers: members.iter().map(server).collect(),
            rings: vec![RingPlan {
                ring: RingId::CATALOG,
                appointment: None,
                ruleset: keel_proof::Ruleset::NEWEST,
                members,
            }],
        };
        let context = Context {
            me: ServerId(0),
            identity: key(0),
            directory: Arc::new(Directory::new(founding).unwrap()),
            verifier: Default::default(),
            disk: Arc::new(Holding(chunks.into_iter().map(|chunk| (chunk.hash, chunk.bytes)).collect())),
            uplink: Default::default(),
            entropy: Hash::default(),
            sign_time: Duration::ZERO,
            sync_time: Duration::ZERO,
        };
        Ctx::new(context, crate::Periods::default())
    }

    /// The file has two indexes of data. Every walk opens the last index of a level, so only the first is shared.
    #[test]
    fn a_subtree_that_many_saves_share_is_walked_once() {
        let mut chunks = Vec::from_iter((0..128).map(|byte| Chunk::new(vec![byte; 32].into())));
        let index_of = |data: &[Chunk]| {
            Chunk::new(encode(&Vec::from_iter(data.iter().map(|chunk| (chunk.hash, 32u64)))).into())
        };
        let indexes = Vec::from_iter(chunks.chunks(96).map(|data| (index_of(data), data.len() as u64 * 32)));
        let root =
            Chunk::new(encode(&Vec::from_iter(indexes.iter().map(|(it, size)| (it.hash, *size)))).into());
        let (content, first) = (Content { size: 128 * 32, root: root.hash, depth: 2 }, chunks[0].hash);
        chunks.extend(indexes.into_iter().map(|(index, _)| index).chain([root]));

        let (mut ctx, mut backfill, mut out) = (server_with(chunks), Backfill::default(), Vec::new());
        let wanted = Wanted {
            ring: RingId::CATALOG,
            key: Key::new(ProjectId(1), "file"),
            content,
            number: None,
            saver: Owner { writer: 1, file: 1 },
            visibility: Visibility::Visible,
            saved: Time(0),
            time: Time(0),
            since: Instant::default(),
            erasures: None,
        };
        backfill.queued.extend(vec![wanted; 2 * AT_ONCE]);
        while let Some(now) = backfill.deadline() {
            assert!(backfill.poll(now, &mut ctx, &mut out).is_empty());
            for action in out.extract_if(.., |action| matches!(action, Action::Prefetch(..))) {
                let Action::Prefetch(_, _, lookups) = action else { unreachable!() };
                lookups.iter().for_each(|lookup| lookup.run(&*ctx.local_chunks.disk));
            }
        }
        let is_visit =
            |action: &&Action| matches!(action, Action::Write(Write::Lease(id, _)) if id.hash == first);
        assert_eq!(out.iter().filter(is_visit).count(), 1);
    }
}
