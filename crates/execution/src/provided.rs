//! Guards, which spare an update the read that it would otherwise rest on.
//!
//! - X7. A guard is checked in the state that the update changes, and only by a ring that holds all its paths.
//! - X8. An update that keeps to a tree makes no path that gives a file and a folder one name.
//! - X9. If another ring holds part of such a name, the update needs a stamp which its ring gave before the name was cleared
//!   there. A clearing changes its own ring's stamp, so two rivals cannot both succeed.

use keel_proof::map::MissingNode;
use keel_proof::provided::{Clash, Guard, Names, Provided, Stamp, folder_names};
use keel_proof::{Hash, Key, Move, Op, ProjectId, Refusal, Request, RequestId, Right, Ruleset};

use crate::execution::{Execution, Step, first_bytes, require};
use crate::files::{holds, is_live};

/// What one ring can tell of a path's names.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Room {
    Free,
    /// Nothing here is in the way, but something in another ring may be.
    Undecided,
    /// Only the other kind has the name that is so many bytes of the path.
    Taken(usize),
}

impl Execution {
    pub(crate) fn check_guards(&self, request: &Request, provided: &Provided) -> Step {
        // Otherwise a refusal would tell a stranger which files there are.
        self.authorize(request, Right::Write)?;
        for guard in &provided.guards {
            self.check_guard(request, guard)?;
        }
        let room = if provided.names == Names::Any { Room::Free } else { self.require_no_clash(request)? };
        // A bundle's names are cleared when it is published.
        if room == Room::Undecided && request.bundled().is_none() {
            self.require_stamp(request)?;
        }
        Ok(())
    }

    /// Rule X9, for a path that this request makes and does not name.
    pub(crate) fn require_cleared(&self, request: &Request, key: &Key) -> Step {
        let is_undecided = self.room_for(key.project, &key.path, &[], |_| false)? == Room::Undecided;
        if is_undecided && !self.is_live_here(key.project, &key.path)? {
            self.require_stamp(request)?;
        }
        Ok(())
    }

    fn require_stamp(&self, request: &Request) -> Step {
        let stamp = self.stamp(request.key.project)?;
        let has_it = matches!(&request.op, Op::Provided(provided) if provided.names == Names::Cleared(stamp));
        require(has_it, Refusal::Uncleared(stamp))
    }

    pub(crate) fn clear_name(&mut self, id: RequestId, request: &Request) -> Step {
        self.authorize(request, Right::Write)?;
        self.require_no_clash(request)?;
        Ok(self.state.note_clearing(request.key.project, id)?)
    }

    fn check_guard(&self, request: &Request, guard: &Guard) -> Step {
        let range = &self.rules.committee.range;
        let key = Key::new(request.key.project, guard.path());
        match guard {
            Guard::Path(_, condition) => {
                require(range.contains(&key), Refusal::SpansRings)?;
                require(holds(*condition, self.state.latest(&key)?.as_ref()), Refusal::Guard)
            }
            Guard::NothingBelow(_) => {
                require(range.has_all_below(&key), Refusal::SpansRings)?;
                require(!self.state.lives_below(range, &key)?, Refusal::Guard)
            }
            Guard::Leased(_) => {
                let is_here = if self.follows(Ruleset::V4) {
                    self.decides_lease_of(&key)
                } else {
                    range.contains(&key)
                };
                require(is_here, Refusal::SpansRings)?;
                self.require_own_lease(request, &key)
            }
            // The update itself looks for the leases.
            Guard::Unleased(path) => {
                let looks = match request.op.plain() {
                    Op::Move(_) | Op::Delete { .. } => true,
                    Op::Save { .. } => self.follows(Ruleset::V4),
                    _ => false,
                };
                require(looks, Refusal::Invalid)?;
                let is_here = if self.is_leased_as_a_folder(path) {
                    range.has_all_below(&key)
                } else {
                    range.contains(&key)
                };
                require(is_here, Refusal::SpansRings)
            }
        }
    }

    /// For whoever must keep to a tree, whatever her request says. Between rings that takes a request that says so.
    pub(crate) fn require_a_tree(&self, request: &Request) -> Step {
        if matches!(&request.op, Op::Provided(provided) if provided.names != Names::Any && provided.pairs.is_empty())
            || self.is_live_here(request.key.project, &request.key.path)?
        {
            return Ok(());
        }
        match self.room_for(request.key.project, &request.key.path, &[], |_| false)? {
            Room::Free => Ok(()),
            Room::Undecided => Err(Refusal::SpansRings.into()),
            Room::Taken(bytes) => Err(Refusal::Clash(Clash { path: 0, name_bytes: bytes as u16 }).into()),
        }
    }

    /// Whether a save of this path would give a file and a folder of this ring one name.
    pub(crate) fn would_clash(&self, key: &Key) -> Result<bool, MissingNode> {
        let is_taken = matches!(self.room_for(key.project, &key.path, &[], |_| false)?, Room::Taken(_));
        Ok(is_taken && !self.is_live_here(key.project, &key.path)?)
    }

    fn require_no_clash(&self, request: &Request) -> Step<Room> {
        let moves = if let Op::Move(moves) = request.op.plain() { &moves[..] } else { &[] };
        let mut all = Room::Free;
        for (index, path) in request.made_paths().enumerate() {
            let is_exempt = |name_bytes| match &request.op {
                Op::Provided(provided) => provided.keeps_pair(index, name_bytes),
                // Each folder above a name that is cleared has a clearing of its own.
                _ => name_bytes + 1 < path.len(),
            };
            match self.room_for(request.key.project, path, moves, is_exempt)? {
                Room::Free => {}
                // A file that exists can be saved again, even if S3 has given its name to a folder too.
                _ if self.is_live_here(request.key.project, path)? => {}
                Room::Undecided => all = Room::Undecided,
                Room::Taken(bytes) => {
                    return Err(Refusal::Clash(Clash { path: index as u16, name_bytes: bytes as u16 }).into());
                }
            }
        }
        Ok(all)
    }

    /// Most paths take one lookup, in the leaf that their save changes: it finds a neighbour in the same folder.
    fn room_for(
        &self,
        project: ProjectId,
        path: &str,
        moves: &[Move],
        is_exempt: impl Fn(usize) -> bool,
    ) -> Result<Room, MissingNode> {
        let range = &self.rules.committee.range;
        let is_file = !path.is_empty() && !path.ends_with('/');
        let mut below = Key::new(project, path);
        if is_file {
            below.path.push('/');
        }
        let past = [below.path.as_bytes(), &[u8::MAX]].concat();
        let neighbour = self.state.last_file_before(range, project, &past)?;
        let mut room = Room::Free;
        if is_file && !is_exempt(path.len()) {
            let is_below = neighbour.as_ref().is_some_and(|(it, _)| it.starts_with(below.path.as_bytes()));
            if is_below && self.state.lives_below(range, &below)? {
                return Ok(Room::Taken(path.len()));
            }
            if !range.has_all_below(&below) {
                room = Room::Undecided;
            }
        }
        let live = neighbour.filter(|(_, version)| version.content.is_some()).map(|(path, _)| path);
        for name in folder_names(path) {
            let Some(folder) = path.get(..=name.len()) else { continue };
            // If a folder exists, so do all above it.
            if live.as_ref().is_some_and(|live| live.starts_with(folder.as_bytes())) {
                break;
            }
            let is_elsewhere = !range.contains(&Key::new(project, name));
            // A file may move into a new folder of its own name.
            let stays = self.is_live_here(project, name)? && moves.iter().all(|moved| moved.from != name);
            if is_exempt(name.len()) || (!is_elsewhere && !stays) {
                continue;
            }
            if self.state.lives_below(range, &Key::new(project, folder))? {
                break;
            }
            return Ok(if is_elsewhere { Room::Undecided } else { Room::Taken(name.len()) });
        }
        Ok(room)
    }

    /// A ring that has split still has some of the other half's files, which say nothing.
    fn is_live_here(&self, project: ProjectId, path: &str) -> Result<bool, MissingNode> {
        let key = Key::new(project, path);
        Ok(self.rules.committee.range.contains(&key) && is_live(self.state.latest(&key)?.as_ref()))
    }

    fn stamp(&self, project: ProjectId) -> Result<Stamp, MissingNode> {
        let committee = &self.rules.committee;
        let hash =
            Hash::of("keel/stamp/1", &(&committee.range, committee.era, self.state.last_clearing(project)?));
        Ok(Stamp(u64::from_le_bytes(first_bytes(hash))))
    }
}
