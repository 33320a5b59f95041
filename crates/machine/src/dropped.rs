//! What a server holds of a history that has lost to a recovery, or to members with old disks (rule F6).

use std::fmt;

use keel_proof::map::MissingNode;
use keel_proof::state::{Bookmark, State};
use keel_proof::{
    Blob, Epoch, EpochChain, Hash, Header, Height, Key, KeyRange, ProjectId, RingId, Term, Time, Version,
};

use crate::Snapshot;

/// How many entries of the state are read at once.
const STEP: usize = 1024;

/// A state that a server holds, whether or not it has a certificate.
#[derive(Clone, Copy)]
pub struct Branch<'a> {
    pub epoch_chain: &'a EpochChain,
    pub header: &'a Header,
    pub state: &'a State,
}

impl<'a> From<&'a Snapshot> for Branch<'a> {
    fn from(Snapshot { epoch_chain, certificate, state }: &'a Snapshot) -> Self {
        Self { epoch_chain, header: &certificate.header, state }
    }
}

impl Branch<'_> {
    /// Whether this header may be neither an ancestor of the state nor a descendant.
    pub fn may_lack(self, header: &Header) -> bool {
        if self.header.term == header.term {
            false
        } else if self.header.height < header.height {
            self.header.time > header.time
        } else {
            may_differ(term_at(self, header.height), Ok(Some(header.term)))
        }
    }
}

/// A state that its ring does not go on from.
#[derive(Clone)]
pub struct Dropped {
    pub ring: RingId,
    /// The epoch that has displaced it.
    pub by: Epoch,
    /// The term of its header, since a ring can fork twice in one epoch.
    pub term: Term,
    pub range: KeyRange,
    state: State,
    /// The last header that is certain to be in both histories.
    kept: (Height, Time),
    /// If set, only the files count that this later state has replaced.
    replaced_in: Option<State>,
    /// If set, no version counts that the same request has made again in this state of the other history.
    saved_again_in: Option<State>,
    /// Whether the dropped saves are those that the state lacks. Only their chunks can be kept.
    pub is_unlisted: bool,
}

impl Dropped {
    /// `None` if the chain goes on from this state.
    pub fn of<'a>(branch: impl Into<Branch<'a>>, chain: &EpochChain) -> Option<Box<Self>> {
        let branch @ Branch { header, .. } = branch.into();
        let cut = chain.cut_below(header.epoch, header.height)?;
        // If our chain had left the cut's epoch by a handover, the histories may part there.
        let ours = branch.epoch_chain.since(cut.last_header().epoch).first();
        let last = ours.into_iter().chain([cut]).map(|it| it.last_header()).min_by_key(|it| it.height)?;
        // If the ring had forked below the cut, only the other state could show where.
        let had_forked =
            header.term != last.term && may_differ(term_at(branch, last.height), Ok(Some(last.term)));
        let kept = if had_forked { Default::default() } else { (last.height, last.time) };
        Some(Self::new(branch, cut.ends().ok()?.next(), kept))
    }

    /// `None` unless the two states may be on different branches, which members with old disks can make with no recovery.
    pub fn beside<'a>(ours: impl Into<Branch<'a>>, theirs: &Snapshot) -> Option<Box<Self>> {
        let (ours, theirs) = (ours.into(), Branch::from(theirs));
        let differ = |height| may_differ(term_at(ours, Height(height)), term_at(theirs, Height(height)));
        let (mut shared, mut parted) = (0, ours.header.height.min(theirs.header.height).0);
        if ours.header.term == theirs.header.term || !differ(parted) {
            return None;
        }
        while shared + 1 < parted {
            let middle = shared.midpoint(parted);
            *(if differ(middle) { &mut parted } else { &mut shared }) = middle;
        }
        Some(Self::new(ours, theirs.header.epoch, (Height(shared), Time(u64::MAX))))
    }

    /// For a state that is proved to be on another branch than a header of this epoch. Nothing shows where the two part.
    pub fn whole(ours: Branch, by: Epoch) -> Box<Self> {
        Self::new(ours, by, Default::default())
    }

    /// What such a state has beyond one of its own ancestors.
    pub fn above(ours: Branch, ancestor: &Header, by: Epoch) -> Box<Self> {
        Self::new(ours, by, (ancestor.height, ancestor.time))
    }

    /// Leaves out the saves that this final state of the other history has too.
    pub fn unless_saved_in(self: Box<Self>, theirs: Option<&State>) -> Box<Self> {
        Box::new(Self { saved_again_in: theirs.cloned(), ..*self })
    }

    /// The last version that we have of each file, unless a later state still has it under that name. Nobody may have the bytes of what took its
    /// place, under any name, and ours has expired or will, since the rules of expiry cannot see that.
    pub fn replaced(ours: Branch, later: &Snapshot) -> Box<Self> {
        let (header, replaced_in) = (&later.certificate.header, Some(later.state.clone()));
        Box::new(Self { replaced_in, range: header.range.clone(), ..*Self::whole(ours, header.epoch.next()) })
    }

    /// For a header whose state we have lost. `ours` is the earlier state that we still have, which may be empty.
    pub fn unlisted(ours: Branch, lost: &Header, by: Epoch) -> Box<Self> {
        let nothing = Self::above(Branch { header: lost, ..ours }, lost, by);
        Box::new(Self { is_unlisted: true, ..*nothing })
    }

    fn new(branch: Branch, by: Epoch, kept: (Height, Time)) -> Box<Self> {
        let Header { term, range, .. } = branch.header.clone();
        Box::new(Self {
            ring: branch.epoch_chain.ring(),
            by,
            term,
            range,
            state: branch.state.clone(),
            kept,
            replaced_in: None,
            saved_again_in: None,
            is_unlisted: false,
        })
    }

    /// Whether these versions have only been replaced, so that no save is dropped.
    pub fn has_expired(&self) -> bool {
        self.replaced_in.is_some()
    }

    /// The same digest means the same [`Self::versions`].
    pub fn digest(&self) -> Hash {
        let later = self.replaced_in.as_ref().or(self.saved_again_in.as_ref()).map(State::root);
        Hash::of("keel/dropped/1", &(self.ring, self.state.root(), &self.range, self.kept, later))
    }

    /// The versions that the other history may lack. An error ends them.
    pub fn versions(&self) -> impl Iterator<Item = Result<(Key, Version), MissingNode>> {
        let turns = if self.has_expired() { 0..3 } else { 0..1 };
        turns.flat_map(move |turn| {
            let is_due =
                move |key: &Key, it: &Version| self.is_dropped(key, it) && self.turn_of(key, it) == turn;
            self.all_versions().filter(move |it| it.as_ref().map_or(true, |(key, it)| is_due(key, it)))
        })
    }

    /// There may be no room for all replaced versions. So a file that was saved again comes first, then one that was
    /// also moved or deleted after that, and last one that was only moved or deleted.
    fn turn_of(&self, key: &Key, version: &Version) -> u8 {
        match self.replaced_in.as_ref().and_then(|later| later.latest(key).ok()?) {
            Some(latest) if latest.content.is_none() => 1 + u8::from(latest.number.follows(version.number)),
            _ => 0,
        }
    }

    /// The state's versions, whether or not they are dropped. An error ends them.
    pub fn all_versions(&self) -> impl Iterator<Item = Result<(Key, Version), MissingNode>> {
        let mut next = Some(Bookmark::default());
        let pieces = std::iter::from_fn(move || {
            Some(match self.state.versions(&self.range, &next.take()?, STEP) {
                Ok((versions, rest)) => {
                    next = rest;
                    Vec::from_iter(versions.into_iter().map(Ok))
                }
                Err(missing) => vec![Err(missing)],
            })
        });
        pieces.flatten()
    }

    pub fn keyring_entry(&self, project: ProjectId, position: u64) -> Result<Option<Blob>, MissingNode> {
        self.state.change().keyring_entry(project, position)
    }

    fn is_dropped(&self, key: &Key, version: &Version) -> bool {
        // Not every version knows its height.
        let is_later = version.born > self.kept.0 || version.time > self.kept.1;
        let again = || self.saved_again_in.as_ref()?.latest(key).ok()?;
        is_later
            && again()
                .is_none_or(|again| (again.request, again.content) != (version.request, version.content))
            && self.replaced_in.as_ref().is_none_or(|it| self.is_replaced(key, version, it).unwrap_or(true))
    }

    fn is_replaced(&self, key: &Key, version: &Version, later: &State) -> Result<bool, MissingNode> {
        Ok(version.content.is_some()
            && later.latest(key)?.and_then(|it| it.content) != version.content
            && self.state.latest(key)?.is_some_and(|it| it.number == version.number))
    }
}

/// `None` if the state does not list that height.
type TermAt = Result<Option<Term>, MissingNode>;

/// The header answers for its own height, so a damaged state that is only being repaired is not taken for a fork.
fn term_at(branch: Branch, height: Height) -> TermAt {
    if height >= branch.header.height {
        return Ok(Some(branch.header.term));
    }
    branch.state.term_at(branch.header, height)
}

/// A term that cannot be read rules no fork out.
fn may_differ(ours: TermAt, theirs: TermAt) -> bool {
    let (Ok(ours), Ok(theirs)) = (ours, theirs) else { return true };
    ours.zip(theirs).is_some_and(|(ours, theirs)| ours != theirs)
}

impl fmt::Debug for Dropped {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the state of ring {} that epoch {} has dropped", self.ring, self.by)
    }
}
