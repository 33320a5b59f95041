//! The bound on what a project with a quota may upload and not save (rule X4).
//!
//! A chunk is *unsaved* while it has an upload's lease. Each new chunk adds to its project's count, and a scan of the
//! project's leases corrects the count now and then. So nothing is remembered for each chunk, and a restart loses
//! nothing.
//!
//! A project that reaches its limit loses its abandoned uploads, or those would keep out its other saves for as long
//! as they are leased. ⚠ That only ends their leases as uploads. A receipt's lease stays, and only a reconciliation
//! discards a chunk, so no saved version is at risk.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Action, Instant, Lease, Write};
use keel_proof::content::ChunkId;
use keel_proof::{Hash, ProjectId, RingId, Time};

use crate::aside::Pager;
use crate::ctx::{LEASE_MARGIN, RECEIPT_LIFETIME};
use crate::seats::Seats;

/// A project may have this much unsaved beyond its quota, and an eighth of the quota, for index chunks and for
/// saves that are under way.
const SLACK_BYTES: u64 = 16 << 20;
/// The least that a chunk counts for.
const LEAST_BYTES: u64 = 256;

/// Once a project has stored no chunk for this long, its uploads count as abandoned. A client gives up sooner.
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

#[derive(Default)]
struct Account {
    limit: u64,
    /// What the last scan found, and what has been stored since.
    bytes: u64,
    added_since_scan: u64,
    /// When a chunk was last stored, and when the first was that followed an idle time. Both are by the ring's time.
    last_stored: Time,
    busy_since: Time,
    scan: Option<Scan>,
    next_scan: Instant,
}

struct Scan {
    after: ChunkId,
    pager: Pager,
    /// The chunks beyond `after` that were stored while the next page was being read, which may have missed them.
    meanwhile: BTreeMap<ChunkId, u64>,
    bytes: u64,
    /// Set if the last scan has just found the project at its limit. The uploads' leases that were given before this
    /// time are then ended.
    abandoned_before: Option<Time>,
    has_ended_leases: bool,
}

impl Unsaved {
    /// Whether the project may upload more.
    pub fn admits(&mut self, now: Instant, ring: RingId, project: ProjectId, seats: &Seats) -> bool {
        let (Some(limit), Some(time)) = (limit(ring, project, seats), seats.time(ring)) else {
            self.accounts.remove(&project);
            return true;
        };
        // After a restart, nothing is known about what is unsaved, or about how long ago it came.
        let unknown = || Account { added_since_scan: limit, last_stored: time, ..Account::default() };
        let account = self.accounts.entry(project).or_insert_with(unknown);
        account.limit = limit;
        let is_full = account.bytes >= limit;
        if account.scan.is_none()
            && account.next_scan <= now
            && (is_full || account.added_since_scan > limit / 4)
        {
            account.begin_scan(project, None);
        }
        !is_full
    }

    /// Counts a chunk that has been stored with an upload's lease.
    pub fn add(&mut self, time: Time, chunk: ChunkId, size: u64) {
        let Some(account) = self.accounts.get_mut(&chunk.project) else { return };
        let size = size.max(LEAST_BYTES);
        (account.busy_since, account.last_stored) = (account.begun_by(time), time);
        account.bytes += size;
        account.added_since_scan = account.added_since_scan.saturating_add(size);
        match &mut account.scan {
            Some(scan) if chunk <= scan.after => scan.bytes += size,
            Some(scan) => _ = scan.meanwhile.insert(chunk, size),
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
        for (chunk, size) in std::mem::take(&mut scan.meanwhile) {
            if last.is_none_or(|last| chunk <= last)
                && page.binary_search_by_key(&chunk, |(id, _)| *id).is_err()
            {
                scan.bytes += size;
            }
        }
        for (chunk, kept) in page.iter().filter(|(chunk, _)| chunk.project == project) {
            let Some(end) = kept.lease.filter(|end| *end > time + RECEIPT_LIFETIME + LEASE_MARGIN) else {
                continue;
            };
            if scan.abandoned_before.is_some_and(|before| end < before + lease) {
                out.push(Action::Write(Write::Lease(*chunk, Lease::Saved(time - RECEIPT_LIFETIME))));
                scan.has_ended_leases = true;
            } else {
                scan.bytes += kept.size.max(LEAST_BYTES);
            }
        }
        if let Some(after) = last {
            account.scan = Some(Scan { after, ..scan });
            return None;
        }
        (account.bytes, account.next_scan) = (scan.bytes, now + BETWEEN_SCANS);
        // Only a new count may end leases. An older one includes uploads that have been saved since.
        if scan.bytes >= account.limit && scan.abandoned_before.is_none() {
            account.begin_scan(project, Some(account.begun_by(time)));
        }
        scan.has_ended_leases.then_some(project)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.accounts.values().any(|account| account.scan.is_some()).then_some(self.next_tick)
    }
}

/// The most that the project may have unsaved. `None` if it has no quota.
pub fn limit(ring: RingId, project: ProjectId, seats: &Seats) -> Option<u64> {
    seats.largest_save(ring, project).map(|most| most.saturating_add(most / 8 + SLACK_BYTES))
}

impl Account {
    fn begin_scan(&mut self, project: ProjectId, abandoned_before: Option<Time>) {
        let after = ChunkId { project, hash: Hash::default() };
        let (pager, meanwhile) = Default::default();
        self.scan =
            Some(Scan { after, pager, meanwhile, bytes: 0, abandoned_before, has_ended_leases: false });
        self.added_since_scan = 0;
    }

    /// The time at or after which all the uploads began that are still under way.
    fn begun_by(&self, time: Time) -> Time {
        if time.since(self.last_stored) >= IDLE { time } else { self.busy_since }
    }
}
