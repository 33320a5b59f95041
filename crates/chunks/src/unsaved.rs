//! The bound on what each writer of a project with a quota may upload and not save (rule X4).
//!
//! A chunk is *unsaved* while it has an upload's lease. Each new chunk adds to its writer's count, and a scan of the
//! project's leases corrects the counts now and then. So nothing is remembered for each chunk, and a restart loses
//! nothing. A chunk whose lease has no owner counts against every writer.
//!
//! A writer who reaches the limit loses her abandoned uploads, or those would keep out her other saves for as long
//! as they are leased. ⚠ That only ends their leases as uploads. A receipt's lease stays, and only a reconciliation
//! discards a chunk, so no saved version is at risk.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Action, Instant, Lease, Owner, Write};
use keel_proof::content::ChunkId;
use keel_proof::{Hash, ProjectId, RingId, Time};

use crate::aside::Pager;
use crate::periods::{LEASE_MARGIN, RECEIPT_LIFETIME};
use crate::seats::Seats;

/// A writer may have this much unsaved beyond its quota, and an eighth of the quota, for index chunks and for
/// saves that are under way.
const SLACK_BYTES: u64 = 16 << 20;
/// All of a project's writers together may have this many times as much.
const WRITERS: u64 = 4;
/// The least that a chunk counts for.
const LEAST_BYTES: u64 = 256;

/// Once a writer has stored no chunk for this long, her uploads count as abandoned. A client gives up sooner.
const IDLE: Duration = Duration::from_secs(120);

/// One project's scan looks at [`STEPS`] chunks in two ticks.
const TICK: Duration = Duration::from_millis(5);
const STEPS: usize = 512;
const BETWEEN_SCANS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Unsaved {
    accounts: BTreeMap<ProjectId, Account>,
    /// The project that was scanned last, so that the projects take turns.
    scanned_last: Option<ProjectId>,
    next_tick: Instant,
}

/// `None` stands for the leases that have no owner.
type Writer = Option<u64>;

#[derive(Default)]
struct Account {
    limit: u64,
    writers: BTreeMap<Writer, Tally>,
    added_since_scan: u64,
    scan: Option<Scan>,
    next_scan: Instant,
}

#[derive(Default)]
struct Tally {
    /// What the last scan found, and what has been stored since.
    bytes: u64,
    /// When a chunk was last stored, and when the first was that followed an idle time. Both are by the ring's time.
    last_stored: Time,
    busy_since: Time,
}

struct Scan {
    after: ChunkId,
    pager: Pager,
    /// The chunks beyond `after` that were stored while the next page was being read, which may have missed them.
    meanwhile: BTreeMap<ChunkId, (Writer, u64)>,
    bytes: BTreeMap<Writer, u64>,
    /// The writers whom the last scan has just found at the limit. Their leases from before these times are ended.
    abandoned_before: BTreeMap<Writer, Time>,
    has_ended_leases: bool,
}

impl Unsaved {
    /// Whether this upload may store more.
    pub fn admits(
        &mut self,
        now: Instant,
        ring: RingId,
        project: ProjectId,
        owner: Option<Owner>,
        seats: &Seats,
    ) -> bool {
        let Some(limit) = limit(ring, project, seats).filter(|_| seats.time(ring).is_some()) else {
            self.accounts.remove(&project);
            return true;
        };
        // After a restart, nothing is known about what is unsaved.
        let unknown = || Account { added_since_scan: limit, ..Account::default() };
        let account = self.accounts.entry(project).or_insert_with(unknown);
        account.limit = limit;
        let is_full = account.is_full(owner.map(|owner| owner.writer), account.bytes());
        if account.scan.is_none()
            && account.next_scan <= now
            && (is_full || account.added_since_scan > limit / 4)
        {
            account.begin_scan(project, BTreeMap::new());
        }
        !is_full
    }

    /// Counts a chunk that has been stored with an upload's lease.
    pub fn add(&mut self, time: Time, chunk: ChunkId, size: u64, owner: Option<Owner>) {
        let Some(account) = self.accounts.get_mut(&chunk.project) else { return };
        let (size, writer) = (size.max(LEAST_BYTES), owner.map(|owner| owner.writer));
        let tally = account.tally(writer, time);
        *tally = Tally { bytes: tally.bytes + size, last_stored: time, busy_since: tally.begun_by(time) };
        account.added_since_scan = account.added_since_scan.saturating_add(size);
        match &mut account.scan {
            Some(scan) if chunk <= scan.after => *scan.bytes.entry(writer).or_default() += size,
            Some(scan) => _ = scan.meanwhile.insert(chunk, (writer, size)),
            None => {}
        }
    }

    /// Advances one scan. Returns the project, if the scan has finished and has left garbage. `lease` is the length of
    /// an upload's lease.
    pub fn poll(
        &mut self,
        now: Instant,
        lease: Duration,
        seats: &Seats,
        out: &mut Vec<Action>,
    ) -> Option<ProjectId> {
        let scanning =
            self.accounts.iter_mut().filter(|(_, account)| self.next_tick <= now && account.scan.is_some());
        let (&project, account) = scanning.min_by_key(|(project, _)| Some(**project) <= self.scanned_last)?;
        (self.scanned_last, self.next_tick) = (Some(project), now + TICK);
        let Some(time) = seats.collector(project).and_then(|ring| seats.time(ring)) else {
            self.accounts.remove(&project);
            return None;
        };
        let page = account.scan.as_mut().and_then(|scan| scan.pager.page(scan.after, STEPS, out))?;
        let mut scan = account.scan.take()?;
        let last = page.last().map(|(last, _)| *last).filter(|last| last.project == project);
        for (chunk, (writer, size)) in std::mem::take(&mut scan.meanwhile) {
            if last.is_none_or(|last| chunk <= last)
                && page.binary_search_by_key(&chunk, |(id, _)| *id).is_err()
            {
                *scan.bytes.entry(writer).or_default() += size;
            }
        }
        for (chunk, kept) in page.iter().filter(|(chunk, _)| chunk.project == project) {
            let is_an_uploads = |end: Time| end > time + RECEIPT_LIFETIME + LEASE_MARGIN;
            let (end, owner) = kept.owner.filter(|(end, _)| is_an_uploads(*end)).unzip();
            let Some(end) = end.or(kept.lease).filter(|end| is_an_uploads(*end)) else { continue };
            let (writer, past) = (owner.map(|owner| owner.writer), time - RECEIPT_LIFETIME);
            if scan.abandoned_before.get(&writer).is_some_and(|before| end < *before + lease) {
                let ending = owner.map_or(Lease::Saved(past), |owner| Lease::SavedBy(past, owner));
                out.push(Action::Write(Write::Lease(*chunk, ending)));
                scan.has_ended_leases = true;
            } else {
                *scan.bytes.entry(writer).or_default() += kept.size.max(LEAST_BYTES);
            }
        }
        if let Some(after) = last {
            account.scan = Some(Scan { after, ..scan });
            return None;
        }
        account.next_scan = now + BETWEEN_SCANS;
        account.writers.retain(|writer, _| scan.bytes.contains_key(writer));
        scan.bytes.into_iter().for_each(|(writer, bytes)| account.tally(writer, time).bytes = bytes);
        // Only a new count may end leases. An older one includes uploads that have been saved since.
        let abandoned = account.abandoned(time);
        if !abandoned.is_empty() && scan.abandoned_before.is_empty() {
            account.begin_scan(project, abandoned);
        }
        scan.has_ended_leases.then_some(project)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.accounts.values().any(|account| account.scan.is_some()).then_some(self.next_tick)
    }
}

/// The most that one writer may have unsaved. `None` if the project has no quota.
pub fn limit(ring: RingId, project: ProjectId, seats: &Seats) -> Option<u64> {
    seats.largest_save(ring, project).map(|most| most.saturating_add(most / 8 + SLACK_BYTES))
}

impl Account {
    fn begin_scan(&mut self, project: ProjectId, abandoned_before: BTreeMap<Writer, Time>) {
        let after = ChunkId { project, hash: Hash::default() };
        let (pager, meanwhile, bytes) = Default::default();
        self.scan = Some(Scan { after, pager, meanwhile, bytes, abandoned_before, has_ended_leases: false });
        self.added_since_scan = 0;
    }

    /// A writer who has no tally may have stored a chunk just before a restart.
    fn tally(&mut self, writer: Writer, time: Time) -> &mut Tally {
        self.writers.entry(writer).or_insert(Tally { last_stored: time, ..Tally::default() })
    }

    fn bytes(&self) -> u64 {
        self.writers.values().map(|tally| tally.bytes).sum()
    }

    /// Nothing is taken on another member's word once the whole project has one writer's limit.
    fn is_full(&self, writer: Writer, all: u64) -> bool {
        let of = |writer| self.writers.get(&writer).map_or(0, |tally| tally.bytes);
        let own = if writer.is_some() { of(writer) + of(None) } else { all };
        own >= self.limit || all / WRITERS >= self.limit
    }

    /// Each writer who is at the limit, with the time before which her uploads are abandoned. A lease that has no owner may
    /// belong to any of them.
    fn abandoned(&self, time: Time) -> BTreeMap<Writer, Time> {
        let all = self.bytes();
        let full = self.writers.iter().filter(|(writer, _)| self.is_full(**writer, all));
        let mut before = BTreeMap::from_iter(full.map(|(writer, tally)| (*writer, tally.begun_by(time))));
        if let Some(earliest) = before.values().copied().min() {
            before.insert(None, earliest);
        }
        before
    }
}

impl Tally {
    /// The time at or after which all the uploads began that are still under way.
    fn begun_by(&self, time: Time) -> Time {
        if time.since(self.last_stored) >= IDLE { time } else { self.busy_since }
    }
}
