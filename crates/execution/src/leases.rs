//! Rule X12: two holders never have leases that exclude each other, and nobody moves a file from under another's.
//!
//! A lease that has lapsed stays until a rival passes it. So a holder that can still renew its lease, or save under it, knows
//! that nobody has had the path meanwhile.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_proof::lease::{
    Holder, LASTS, Lease, LeaseChange, LeaseKind, MOST_LEASES, RENEWABLE_FOR, Rival, Want, is_folder,
};
use keel_proof::map::MissingNode;
use keel_proof::state::{Chore, ChoreKind, LeaseWalk};
use keel_proof::{Key, Move, ProjectId, Refusal, Request, Right, Ruleset};

use crate::execution::{Execution, Step, require};

/// A request passes over so many leases that are its own or have lapsed. One more counts as a rival, so that the work is bounded.
const PASSED_LEASES: usize = 4096;

const DROP_EVERY: Duration = Duration::from_secs(3600);

/// One request's search for the leases that are in its way.
struct Search<'a> {
    request: &'a Request,
    holder: Option<Holder>,
    /// The folders whose own leases have been looked at.
    folders: BTreeSet<&'a str>,
    passed: usize,
    lapsed: Lapsed,
}

/// Other holders' leases that a request ends, if it applies.
#[derive(Default)]
#[must_use]
pub(crate) struct Lapsed(Vec<(Key, Lease)>);

impl<'a> Search<'a> {
    fn new(request: &'a Request, holder: Option<Holder>) -> Self {
        Self { request, holder, folders: BTreeSet::new(), passed: 0, lapsed: Lapsed::default() }
    }
}

impl Execution {
    pub(crate) fn change_lease(&mut self, request: &Request, change: &LeaseChange) -> Step {
        self.authorize(request, Right::Write)?;
        let LeaseChange { ref path, kind, holder, serial, want } = *change;
        let key = Key::new(request.key.project, path);
        let own = self.state.lease(&key, kind, &request.author, holder)?;
        let now = self.steady_time();
        require(own.is_none_or(|own| own.serial < serial || own.until <= now), Refusal::Overtaken)?;
        match (want, own) {
            (Want::End, None) => return Ok(()),
            (Want::End, Some(own)) => return Ok(self.state.remove_lease(&key, &own)?),
            (Want::Renew, None) => return Err(Refusal::Lapsed.into()),
            (Want::Renew | Want::Take, Some(_)) => {}
            (Want::Take, None) => {
                let mut search = Search::new(request, Some(holder));
                self.search_path(&mut search, path, kind)?;
                let count = self.state.count_of_leases(key.project)?;
                require(count < Some(MOST_LEASES) || !search.lapsed.0.is_empty(), Refusal::TooManyLeases)?;
                self.pass(search.lapsed)?;
                if count.is_none() {
                    self.queue_old_leases(
                        key.project,
                        LeaseWalk::all_under(self.rules.committee.ruleset),
                        DROP_EVERY,
                    )?;
                }
            }
        }
        let lease = Lease { kind, author: request.author, holder, serial, until: now + LASTS };
        Ok(self.state.set_lease(&key, &lease)?)
    }

    pub(crate) fn require_own_lease(&self, request: &Request, key: &Key) -> Step {
        let holder = request.op.holder().ok_or(Refusal::Lapsed)?;
        let own = self.state.lease(key, LeaseKind::Exclusive, &request.author, holder)?;
        require(own.is_some(), Refusal::Lapsed)
    }

    /// Refuses moves unless their holder could take an exclusive lease of each source, and of each path that a guard names so.
    /// A move between rings ends with a delete that has such a guard, and a mount's exclusive create is a save that has one.
    pub(crate) fn require_movable(&mut self, request: &Request, moves: &[Move]) -> Step<Lapsed> {
        let mut search = Search::new(request, request.op.holder());
        let mut paths =
            moves.iter().map(|moved| moved.from.as_str()).chain(request.op.unleased_paths()).peekable();
        if paths.peek().is_some() && self.state.count_of_leases(request.key.project)? > Some(0) {
            for path in paths {
                self.search_path(&mut search, path, LeaseKind::Exclusive)?;
            }
        }
        Ok(search.lapsed)
    }

    pub(crate) fn pass(&mut self, Lapsed(leases): Lapsed) -> Result<(), MissingNode> {
        leases.iter().try_for_each(|(key, lease)| self.state.remove_lease(key, lease))
    }

    fn search_path<'a>(&mut self, search: &mut Search<'a>, path: &'a str, kind: LeaseKind) -> Step {
        let top = self.follows(Ruleset::V4).then_some("");
        for folder in path.rmatch_indices('/').filter_map(|(slash, _)| path.get(..=slash)).chain(top) {
            if !search.folders.insert(folder) {
                break;
            }
            self.search(search, LeaseWalk::against(folder, LeaseKind::Exclusive))?;
        }
        let own = if self.is_leased_as_a_folder(path) {
            LeaseWalk::below(path)
        } else {
            LeaseWalk::against(path, kind)
        };
        self.search(search, own)
    }

    fn search(&mut self, search: &mut Search, mut walk: LeaseWalk) -> Step {
        loop {
            self.weigh_lookup();
            let Some((key, lease)) = self.state.next_lease(search.request.key.project, &mut walk)? else {
                return Ok(());
            };
            let rival = if is_folder(&key.path) { Rival::Folder } else { Rival::File };
            search.passed += 1;
            require(search.passed <= PASSED_LEASES, Refusal::Leased(rival))?;
            let is_own = lease.author == search.request.author && Some(lease.holder) == search.holder;
            if !is_own && self.decides_lease_of(&key) {
                require(lease.until <= self.steady_time(), Refusal::Leased(rival))?;
                search.lapsed.0.push((key, lease));
            }
        }
    }

    /// Before ruleset 4 a project's top is no folder.
    pub(crate) fn is_leased_as_a_folder(&self, path: &str) -> bool {
        if self.follows(Ruleset::V4) { is_folder(path) } else { path.ends_with('/') }
    }

    /// A ring that has split still has the other half's leases, and never hears of their ends.
    pub(crate) fn decides_lease_of(&self, key: &Key) -> bool {
        let range = &self.rules.committee.range;
        let begins_within = range.start.project == key.project && range.start.path.starts_with(&key.path);
        range.contains(key) || (is_folder(&key.path) && begins_within)
    }

    /// Returns how many leases it has looked at.
    pub(crate) fn drop_old_leases(
        &mut self,
        project: ProjectId,
        mut walk: LeaseWalk,
        steps: usize,
    ) -> Result<usize, MissingNode> {
        for step in 0..steps {
            let Some((key, lease)) = self.state.next_lease(project, &mut walk)? else {
                if self.state.count_of_leases(project)? > Some(0) {
                    self.queue_old_leases(
                        project,
                        LeaseWalk::all_under(self.rules.committee.ruleset),
                        DROP_EVERY,
                    )?;
                } else {
                    self.state.clear_leases(project)?;
                }
                return Ok(step);
            };
            if lease.until + RENEWABLE_FOR <= self.steady_time() {
                self.state.remove_lease(&key, &lease)?;
            }
        }
        self.queue_old_leases(project, walk, Duration::ZERO)?;
        Ok(steps)
    }

    fn queue_old_leases(
        &mut self,
        project: ProjectId,
        walk: LeaseWalk,
        wait: Duration,
    ) -> Result<(), MissingNode> {
        let due = self.steady_time() + wait;
        self.state.add_chore(&Chore { due, project, kind: ChoreKind::DropOldLeases(walk) })
    }
}
