//! The job by which a primary brings other rings' decisions into its own rings (rule W5).
//!
//! The job remembers nothing: what is left to do is the difference between a log and a watermark. It reads and
//! submits as any client does, on a thread of its own. For each ring and each log it has at most one request under
//! way, and while no project has split and the catalog has no news, it sends nothing. It also passes each ring to the
//! administrators whom the catalog has published, and announces each of its epochs.

mod kept_names;
mod recount;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use keel_client::{Client, User};
use keel_machine::{Event, Snapshot};
use keel_proof::propagation::Watermarks;
use keel_proof::state::Note;
use keel_proof::{Committee, Directory, Epoch, EpochChain, Key, Op, RingId, SecretKey, SiteId, Verifier};
use keel_proof::{EpochChange, Header, Ruleset};
use keel_proof::{KeyRange, ProjectId};
use parking_lot::Mutex;
use tokio::runtime;
use tokio::time::{Instant, sleep};

use crate::{Error, claims};

/// How often a member compares each of its rings with the logs.
const PERIOD: Duration = Duration::from_secs(1);

/// How often a member that has vouched for a change looks whether its ring has applied it.
const GLANCE: Duration = Duration::from_millis(20);

/// How often a member looks for projects whose claims its ring lacks.
const REGISTER_PERIOD: Duration = Duration::from_secs(30);

/// For how many periods the members leave a change of epoch to the command that may have caused it.
const COMMANDS_TURN: usize = 2;

pub(crate) struct Propagation {
    identity: SecretKey,
    site: SiteId,
    directory: Mutex<Arc<Directory>>,
    /// The newest certified state of each of this server's rings.
    snapshots: Mutex<BTreeMap<RingId, Snapshot>>,
    /// The end of the catalog's log, in this server's copy of the catalog.
    news: AtomicU64,
    /// The epoch chain of that copy.
    catalog: Mutex<Option<EpochChain>>,
    /// Made when it is first needed.
    client: Mutex<Option<Client>>,
}

/// What a member knows of its ring.
struct Seat {
    /// The member's place in the committee.
    place: usize,
    first_key: Key,
    rules: Ruleset,
    watermarks: Watermarks,
    /// Whether the ring has part of a project whose first ring is another.
    continues_a_project: bool,
    /// The same of a closed project, whose log may still gain a takeover (rule W18).
    continues_a_closed_project: bool,
}

/// What a member does about its ring's epochs.
enum EpochStep {
    /// Pass the ring with this range to new administrators.
    Appoint(KeyRange),
    /// Tell the catalog of the newest epoch, so that no client follows retired keys.
    Announce(Vec<Op>),
}

impl EpochStep {
    async fn take(self, user: &User) -> Result<(), keel_client::Error> {
        match self {
            Self::Appoint(range) => user.appoint(&range).await,
            Self::Announce(ops) => {
                for op in ops {
                    user.submit(&user.prepare(Key::new(ProjectId::CATALOG, ""), op)?).await?.saved()?;
                }
                Ok(())
            }
        }
    }
}

/// How long a ring has been behind the catalog's log.
#[derive(Default)]
struct Wait {
    /// The log's end when the wait began.
    goal: u64,
    periods: usize,
}

impl Wait {
    /// Counts one more period. Progress short of the goal does not end the wait, or anyone could hold the members off
    /// by importing one entry in each period.
    fn count(&mut self, reached: u64, end: u64) -> usize {
        if reached >= self.goal || end < self.goal {
            *self = Self { goal: end, periods: 0 };
        }
        self.periods += 1;
        self.periods
    }
}

impl Propagation {
    pub fn new(identity: SecretKey, site: SiteId, directory: Arc<Directory>) -> Arc<Self> {
        let (snapshots, news, catalog, client) = Default::default();
        Arc::new(Self { identity, site, directory: directory.into(), snapshots, news, catalog, client })
    }

    pub fn start(self: &Arc<Self>) -> Result<(), Error> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build().map_err(Error::Thread)?;
        let (job, thread) = (Arc::clone(self).run(), thread::Builder::new().name("propagate".into()));
        thread.spawn(move || runtime.block_on(job)).map(drop).map_err(Error::Thread)
    }

    /// Learns from an event that another part tells the chunks part.
    pub fn observe(&self, event: &Event) {
        match event {
            Event::Certified { snapshot, .. } if snapshot.ring() != RingId::CATALOG => {
                let earlier = self.snapshots.lock().insert(snapshot.ring(), snapshot.clone());
                drop(earlier);
            }
            Event::Left(epoch_chain) => drop(self.snapshots.lock().remove(&epoch_chain.ring())),
            Event::Directory(directory) => *self.directory.lock() = Arc::clone(directory),
            _ => {}
        }
    }

    pub fn set_catalog(&self, epoch_chain: EpochChain, end_of_news: u64) {
        *self.catalog.lock() = Some(epoch_chain);
        self.news.store(end_of_news, Ordering::Relaxed);
    }

    /// Keeps some tasks for each ring, so that a log that cannot be read holds up no other.
    async fn run(self: Arc<Self>) {
        let mut tasks = BTreeMap::new();
        tokio::spawn(Arc::clone(&self).tend_epochs(RingId::CATALOG));
        loop {
            let rings = Vec::from_iter(self.snapshots.lock().keys().copied());
            tasks.retain(|ring, _| rings.contains(ring));
            for ring in rings {
                if let Entry::Vacant(entry) = tasks.entry(ring) {
                    // Dropping the set ends its tasks.
                    let set = entry.insert(tokio::task::JoinSet::new());
                    set.spawn(Arc::clone(&self).vouch_for_catalog(ring));
                    set.spawn(Arc::clone(&self).follow_catalog(ring));
                    set.spawn(Arc::clone(&self).follow_first_ring(ring));
                    set.spawn(Arc::clone(&self).settle_share(ring));
                    set.spawn(Arc::clone(&self).complete_register(ring));
                    set.spawn(Arc::clone(&self).tend_epochs(ring));
                    set.spawn(Arc::clone(&self).tell_of_losses(ring));
                    set.spawn(Arc::clone(&self).keep_names(ring));
                }
            }
            sleep(PERIOD).await;
        }
    }

    /// ⚠ This has a task of its own, since an import may wait for it.
    async fn vouch_for_catalog(self: Arc<Self>, ring: RingId) {
        loop {
            sleep(PERIOD).await;
            if let Some((key, catalog)) = self.catalog_to_vouch_for(ring) {
                let (user, op) = (self.user(), Op::VouchForCatalog(Box::new(catalog)));
                self.note(ring, async { user.submit(&user.prepare(key, op)?).await }.await);
            }
        }
    }

    /// One import is enough, so the members take turns: each waits one period more than the member before it, and
    /// acts only if the ring is still behind then.
    async fn follow_catalog(self: Arc<Self>, ring: RingId) {
        let mut wait = Wait::default();
        loop {
            sleep(PERIOD).await;
            let end = self.news.load(Ordering::Relaxed);
            let Some(seat) = self.seat(ring).filter(|seat| seat.watermarks.news < end) else { continue };
            let mut after = seat.watermarks.news;
            let is_my_turn = wait.count(after, end) > seat.place;
            while is_my_turn && after < end {
                match self.note(ring, self.user().import_news(&seat.first_key, after).await).flatten() {
                    Some(last) => after = last.value,
                    None => break,
                }
            }
        }
    }

    /// The members take turns, as above. A project that the catalog has no name for is looked for only once.
    async fn complete_register(self: Arc<Self>, ring: RingId) {
        let mut nameless = Vec::new();
        loop {
            sleep(PERIOD * self.seat(ring).map_or(1, |seat| seat.place as u32 + 2)).await;
            let Some(Snapshot { certificate, state, .. }) = self.snapshots.lock().get(&ring).cloned() else {
                continue;
            };
            let Header { range, ruleset, .. } = &certificate.header;
            if *ruleset == Ruleset::V0 || self.seat(ring).is_none() {
                continue;
            }
            let lacking = state.unregistered_projects(range).unwrap_or_default();
            if lacking.iter().any(|project| !nameless.contains(project)) {
                let imported = self.note(ring, claims::import(&self.user(), range, &lacking).await);
                nameless = imported.unwrap_or(nameless);
            }
            sleep(REGISTER_PERIOD).await;
        }
    }

    async fn tell_of_losses(self: Arc<Self>, ring: RingId) {
        loop {
            sleep(PERIOD).await;
            if let Some(op) = self.loss_to_vouch_for(ring)
                && let Some(seat) = self.seat(ring)
            {
                let user = self.user();
                self.note(ring, async { user.submit(&user.prepare(seat.first_key, op)?).await }.await);
            }
        }
    }

    /// Rule N5: the first recovery in the ring's epoch chain that its timeline lacks.
    fn loss_to_vouch_for(&self, ring: RingId) -> Option<Op> {
        let Snapshot { epoch_chain, state, .. } = self.snapshots.lock().get(&ring)?.clone();
        let mut losses = epoch_chain.since(Epoch(0)).iter().filter_map(EpochChange::unnoted_loss);
        let (start, end) =
            losses.find(|(start, end)| state.timeline().is_ok_and(|it| !it.has_noted(*start, *end)))?;
        (epoch_chain.committee().ruleset >= Ruleset::V2).then_some(Op::VouchForLoss(start, end))
    }

    async fn follow_first_ring(self: Arc<Self>, ring: RingId) {
        loop {
            let until = Instant::now() + PERIOD;
            if let Some(seat) =
                self.seat(ring).filter(|seat| seat.continues_a_project || seat.continues_a_closed_project)
            {
                let after = seat.watermarks.project.number;
                let vouched = self.user().vouch_for_next_change(&seat.first_key, after, seat.rules).await;
                // More changes may be waiting, so go on as soon as the ring has applied this one.
                if self.note(ring, vouched) == Some(true) && self.moves_past(ring, after).await {
                    continue;
                }
            }
            tokio::time::sleep_until(until).await;
        }
    }

    /// Completes a change of administrators whose command has died or has missed this ring, and announces each epoch. The
    /// members take turns, after any command has had its own.
    async fn tend_epochs(self: Arc<Self>, ring: RingId) {
        let mut periods = 0;
        loop {
            sleep(PERIOD).await;
            let Some((place, step)) = self.epoch_step(ring) else {
                periods = 0;
                continue;
            };
            periods += 1;
            if periods > COMMANDS_TURN + place {
                periods = 0;
                self.note(ring, step.take(&self.user()).await);
            }
        }
    }

    /// What is left to do if retired administrators still have a say in the ring, or the catalog lacks its epoch (rule E9).
    /// It comes with this member's place in the ring.
    fn epoch_step(&self, ring: RingId) -> Option<(usize, EpochStep)> {
        let directory = Arc::clone(&self.directory.lock());
        let snapshot = self.snapshots.lock().get(&ring).cloned();
        let epoch_chain = match ring {
            RingId::CATALOG => self.catalog.lock().clone().or_else(|| directory.epoch_chain(ring))?,
            _ => snapshot.as_ref()?.epoch_chain.clone(),
        };
        let (committee, me) = (epoch_chain.committee(), self.identity.public());
        let place = committee.members.iter().position(|member| member.identity == me)?;
        if directory.has_retired_administrators_of(committee) {
            return Some((place, EpochStep::Appoint(committee.range.clone())));
        }
        let announced = directory.announcements.get(&ring).map_or(Epoch(0), |known| known.committee.epoch);
        // The catalog must not send clients to an epoch that has yet to certify a header. A child ring that we have left
        // has done so.
        let has_certified = |it: &Snapshot| {
            let header = &it.certificate.header;
            (header.ring, header.epoch) == (it.ring(), it.epoch_chain.committee().epoch)
        };
        let has_begun =
            |child: EpochChain| self.snapshots.lock().get(&child.ring()).is_none_or(has_certified);
        let is_due = announced < committee.epoch
            && has_certified(&snapshot?)
            && !directory.has_displaced(committee)
            && epoch_chain.child_rings(announced).all(has_begun);
        is_due.then(|| (place, EpochStep::Announce(directory.unannounced(&epoch_chain))))
    }

    /// Whether the ring's watermark in its project's log moves past this number within a period.
    async fn moves_past(&self, ring: RingId, number: u64) -> bool {
        let moved = async {
            while self.seat(ring).is_none_or(|seat| seat.watermarks.project.number <= number) {
                sleep(GLANCE).await;
            }
        };
        tokio::time::timeout(PERIOD, moved).await.is_ok()
    }

    /// `None` if this server is no member, or its disk has lost part of the state.
    fn seat(&self, ring: RingId) -> Option<Seat> {
        let Snapshot { epoch_chain, state, .. } = self.snapshots.lock().get(&ring)?.clone();
        let (committee, me) = (epoch_chain.committee(), self.identity.public());
        let owners = |project| state.note::<u64>(Note::Owners(project)).ok().flatten();
        let is_closed =
            |project| matches!(state.change().closure(project), Ok(Some(it)) if it.owners.is_some());
        Some(Seat {
            place: committee.members.iter().position(|member| member.identity == me)?,
            first_key: committee.range.start.clone(),
            rules: committee.ruleset,
            watermarks: state.watermarks(committee.range.start.project).ok()?,
            continues_a_project: committee.range.continued_project().and_then(owners) > Some(0),
            continues_a_closed_project: committee.range.continued_project().is_some_and(is_closed),
        })
    }

    /// The catalog's first committee under the ring's administrators, if the ring knows only earlier ones (rule W7). Or
    /// else the one that they have seated since retired keys recovered it (rule O5). It comes with a key of the ring.
    fn catalog_to_vouch_for(&self, ring: RingId) -> Option<(Key, Committee)> {
        let Snapshot { epoch_chain, state, .. } = self.snapshots.lock().get(&ring)?.clone();
        let (ours, catalog) = (epoch_chain.committee(), self.catalog.lock().clone()?);
        let known = state.note::<Committee>(Note::Catalog).ok()?;
        let (known, appointment) = known.map_or((Epoch(0), None), |known| (known.epoch, known.appointment));
        let mut committees = catalog.committees().iter();
        let first = committees.find(|committee| committee.appointment == ours.appointment);
        // ⚠ Retired keys can forge a handover to the ring's administrators, so that is no news to a ring that has had one.
        let first = first.filter(|it| known < it.epoch && it.appointment != appointment);
        let next = first.or_else(|| catalog.recovered_again(known, &epoch_chain))?;
        Some((ours.range.start.clone(), Committee::clone(next)))
    }

    /// A user with no floors, since a floor that a recovery has cut off would fail every read. Its client is shown
    /// the catalog's epochs, or old keys could deceive it as they can a new one.
    fn user(&self) -> User {
        let directory = Arc::clone(&self.directory.lock());
        let new = || Client::connecting_as(&self.identity, directory, self.site, Verifier::default());
        let client = self.client.lock().get_or_insert_with(new).clone();
        if let Some(catalog) = self.catalog.lock().clone() {
            _ = client.follow(RingId::CATALOG, catalog.since(Epoch(0)));
        }
        client.user(self.identity.clone())
    }

    /// Logs a failure. The client is then made anew, in case the servers that it knew have all gone.
    fn note<T>(&self, ring: RingId, result: Result<T, keel_client::Error>) -> Option<T> {
        let forget = |error: &_| {
            tracing::debug!("ring {ring} may lack another ring's decision, and will be tried again: {error}");
            self.client.lock().take();
        };
        result.inspect_err(forget).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trickle_of_news_does_not_keep_a_member_from_its_turn() {
        let mut wait = Wait::default();
        let seen = [(0, 900), (1, 901), (2, 902), (902, 903)];
        assert_eq!(seen.map(|(reached, end)| wait.count(reached, end)), [1, 2, 3, 1]);
    }
}
