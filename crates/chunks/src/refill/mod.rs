//! The refill: given the contents of saved versions, it finds the chunks that this server lacks, and fetches them from
//! all the other members at once. A state transfer uses one (`transfers`), and so does each reconciliation.
//!
//! Other threads look at the disk (`survey`). A member with room in its window is asked for the next run of missing
//! chunks, so each gives what it can, and reads chunks that it stored together.
//!
//! The refill goes on past a chunk that it cannot get, or has no room for. It still fetches the index chunks then, since
//! a reconciliation must find which of our chunks are needed.

mod survey;
mod transfers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use keel_machine::{Action, Instant, PrefetchClass};
use keel_proof::content::{ChunkId, Content, DistinctWalk};
use keel_proof::{Blob, EpochChain, ProjectId, ServerId};

use crate::aside::Aside;
use crate::ctx::Ctx;
use crate::fetch::Fetched;
use survey::{Findings, Missing, Walk};

pub use survey::Survey;
pub use transfers::Transfers;

/// About this many contents wait to be walked, and this many chunks to be asked for.
const QUEUED: usize = 1024;

/// Nothing more is asked for while this much waits for a sync, behind which a receipt's sync would have to wait.
const UNSYNCED_BYTES: usize = 16 << 20;

/// A member counts as silent, and not just slow, if a chunk has been wanted for this long and the member has
/// delivered no other chunk meanwhile. Denials do not count as activity, since faulty members could keep denying
/// for ever.
const SILENCE: Duration = Duration::from_secs(10);

/// So many of the latest lacking contents are remembered, in order to count each only once.
const REMEMBERED: usize = 16 * QUEUED;

pub struct Refill {
    class: PrefetchClass,
    /// `None` while a step has it.
    pub survey: Option<Survey>,
    step: Option<Aside<(Survey, Findings)>>,
    /// The least time from one step to the next.
    pub pause: Duration,
    next_step: Instant,
    walks: VecDeque<Walk>,
    contents_added: u64,
    /// The missing chunks, each with every place where it was missed.
    wanted: BTreeMap<ChunkId, Wanted>,
    unasked: VecDeque<ChunkId>,
    /// A chunk is asked for until all members have denied it, except for this many silent ones. With `None` it is
    /// given up as soon as the fetcher has tried every source.
    pub may_be_silent: Option<usize>,
    /// Whether the secondaries are asked too, after all primaries. Only then can bytes be found lost (rule M7).
    pub asks_caches: bool,
    /// When each member last delivered a chunk.
    delivered: BTreeMap<ServerId, Instant>,
    lacking: BTreeSet<u64>,
    /// The owner empties this.
    pub report: Report,
}

#[derive(Default)]
struct Wanted {
    first_asked: Option<Instant>,
    places: Vec<Missing>,
}

#[derive(Default)]
pub struct Report {
    /// The chunks that were on the disk, and those that were not.
    pub present: Vec<ChunkId>,
    pub missed: Vec<ChunkId>,
    /// The size of the chunks that were found or stored.
    pub bytes: u64,
    /// How many contents are left without some chunk.
    pub lacking: u64,
    pub lacks_room: bool,
    /// Whether some server that may have one of those chunks has not denied it (rule M7).
    pub may_come: bool,
    /// The projects with an index chunk that could not be had. Any chunk of theirs may be needed.
    pub unwalked: BTreeSet<ProjectId>,
    pub has_malformed: bool,
}

impl Refill {
    pub fn new(class: PrefetchClass) -> Self {
        let (walks, wanted, unasked, delivered, lacking, report) = Default::default();
        Self {
            class,
            survey: Some(Survey::default()),
            step: None,
            pause: Duration::ZERO,
            next_step: Instant::default(),
            walks,
            contents_added: 0,
            wanted,
            unasked,
            may_be_silent: None,
            asks_caches: false,
            delivered,
            lacking,
            report,
        }
    }

    pub fn add(&mut self, contents: impl IntoIterator<Item = (ProjectId, Content)>) {
        for (project, content) in contents {
            self.contents_added += 1;
            self.walks.extend(DistinctWalk::new(project, content).map(|walk| (self.contents_added, walk)));
        }
    }

    /// How many contents wait to be walked.
    pub fn waiting(&self) -> usize {
        self.walks.len()
    }

    pub fn has_room(&self) -> bool {
        self.walks.len() < QUEUED
    }

    pub fn is_idle(&self) -> bool {
        self.step.is_none() && self.walks.is_empty() && self.wanted.is_empty()
    }

    /// When the next step is due.
    pub fn deadline(&self) -> Option<Instant> {
        (self.step.is_none() && !self.walks.is_empty() && self.unasked.len() < QUEUED)
            .then_some(self.next_step)
    }

    /// `epoch_chain` is that of the contents' ring.
    pub fn poll(&mut self, now: Instant, epoch_chain: &EpochChain, ctx: &mut Ctx, out: &mut Vec<Action>) {
        if let Some((survey, findings)) = Aside::finish(&mut self.step) {
            self.survey = Some(survey);
            self.take_in(now, findings, ctx, out);
        }
        let ours = ctx.fetched.iter().filter(|(chunk, _)| self.wanted.contains_key(chunk));
        for (chunk, fetched) in Vec::from_iter(ours.cloned()) {
            match fetched {
                Fetched::From(source, bytes) => {
                    self.delivered.insert(source, now);
                    self.on_arrival(now, chunk, bytes, ctx, out);
                }
                Fetched::Denied(deniers) => {
                    self.report.may_come |= !ctx.seats.are_all_holders(&deniers, epoch_chain);
                    // A former member need not be up.
                    let others = epoch_chain.committee().servers().filter(|server| *server != ctx.seats.me);
                    self.on_failure(now, chunk, &Vec::from_iter(others.filter(|it| !deniers.contains(it))));
                }
            }
        }
        self.ask(now, epoch_chain, ctx);
        let is_due = self.deadline().is_some_and(|at| at <= now);
        if let Some(mut survey) = self.survey.take_if(|_| is_due) {
            self.next_step = now + self.pause;
            let walks = self.walks.drain(..self.walks.len().min(QUEUED)).collect();
            self.step = Some(Aside::start(self.class, out, move |disk| {
                let findings = survey.step(disk, walks);
                (survey, findings)
            }));
        }
    }

    fn take_in(&mut self, now: Instant, findings: Findings, ctx: &mut Ctx, out: &mut Vec<Action>) {
        self.report.present.extend(findings.present);
        self.report.bytes = self.report.bytes.saturating_add(findings.present_bytes);
        self.report.has_malformed |= findings.has_malformed;
        findings.unfinished.into_iter().rev().for_each(|walk| self.walks.push_front(walk));
        for missing in findings.missing {
            self.report.missed.push(missing.chunk);
            let wanted = self.wanted.entry(missing.chunk).or_default();
            self.unasked.extend(wanted.places.is_empty().then_some(missing.chunk));
            wanted.places.push(missing);
        }
        findings.cached.into_iter().for_each(|(chunk, bytes)| self.on_arrival(now, chunk, bytes, ctx, out));
    }

    fn ask(&mut self, now: Instant, epoch_chain: &EpochChain, ctx: &mut Ctx) {
        if self.unasked.is_empty() || ctx.local_chunks.unsynced_bytes() >= UNSYNCED_BYTES {
            return;
        }
        let holders = ctx.seats.holders(epoch_chain, self.asks_caches);
        let is_full = ctx.local_chunks.disk.nearly_full();
        while let Some(chunk) = self.unasked.pop_front() {
            let Some(Wanted { first_asked, places }) = self.wanted.get_mut(&chunk) else { continue };
            if is_full && places.iter().all(|place| place.parked.is_none()) {
                self.report.lacks_room = true;
                self.settle(chunk, None, false);
            } else if ctx.fetcher.refill(now, epoch_chain.ring(), chunk, places[0].size, &holders) {
                first_asked.get_or_insert(now);
            } else {
                return self.unasked.push_front(chunk);
            }
        }
    }

    fn on_arrival(
        &mut self,
        now: Instant,
        chunk: ChunkId,
        bytes: Blob,
        ctx: &mut Ctx,
        out: &mut Vec<Action>,
    ) {
        // Rule X3. The disk may have filled since we asked.
        let has_room = !ctx.local_chunks.disk.nearly_full();
        self.report.lacks_room |= !has_room;
        self.settle(chunk, Some(&bytes), has_room);
        if has_room {
            self.report.bytes = self.report.bytes.saturating_add(bytes.len() as u64);
            ctx.local_chunks.put_saved(now, chunk, bytes, out);
        }
    }

    fn on_failure(&mut self, now: Instant, chunk: ChunkId, unanswered: &[ServerId]) {
        let Some(asked) = self.wanted.get(&chunk).and_then(|wanted| wanted.first_asked) else { return };
        let is_silent =
            |member| self.delivered.get(member).map_or(asked, |last| asked.max(*last)) + SILENCE <= now;
        if self.may_be_silent.is_some_and(|most| unanswered.len() > most || !unanswered.iter().all(is_silent))
        {
            self.unasked.push_back(chunk);
        } else {
            self.settle(chunk, None, false);
        }
    }

    /// Stops wanting a chunk, and lets the walks that waited for it go on.
    fn settle(&mut self, chunk: ChunkId, bytes: Option<&Blob>, is_stored: bool) {
        for Missing { content, parked, .. } in self.wanted.remove(&chunk).unwrap_or_default().places {
            if !is_stored && self.lacking.insert(content) {
                self.report.lacking += 1;
            }
            if self.lacking.len() > REMEMBERED {
                self.lacking.pop_first();
            }
            let Some(mut walk) = parked else { continue };
            if let Some(index) = bytes {
                self.report.has_malformed |= !survey::open(&mut walk, index);
            } else {
                self.report.unwalked.insert(chunk.project);
                walk.skip();
            }
            self.walks.push_front((content, *walk));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_is_given_up_once_all_but_f_silent_members_have_denied_it() {
        let chunk = ChunkId { project: ProjectId(1), hash: Default::default() };
        for (silent, waited, is_given_up) in
            [(1, SILENCE, true), (2, SILENCE, false), (1, SILENCE / 2, false)]
        {
            let (mut refill, asked) = (Refill::new(PrefetchClass::Background), Instant::default());
            refill.may_be_silent = Some(1);
            refill.wanted.insert(chunk, Wanted { first_asked: Some(asked), places: Vec::new() });
            refill.on_failure(asked + waited, chunk, &Vec::from_iter((0..silent).map(ServerId)));
            assert_eq!(refill.wanted.is_empty(), is_given_up, "{silent} silent for {waited:?}");
        }
    }
}
