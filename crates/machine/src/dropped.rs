//! What a server holds of a history that has lost to a recovery, or to members with old disks (rule F6).

use std::fmt;

use keel_proof::map::MissingNode;
use keel_proof::state::State;
use keel_proof::{Epoch, EpochChain, Hash, Header, Height, Key, KeyRange, RingId, Term, Time, Version};

use crate::Snapshot;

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
    pub state: State,
    /// The last header that is certain to be in both histories.
    kept: (Height, Time),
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
            saved_again_in: None,
            is_unlisted: false,
        })
    }

    /// The same digest means the same [`Self::versions`].
    pub fn digest(&self) -> Hash {
        let later = self.saved_again_in.as_ref().map(State::root);
        Hash::of("keel/dropped/1", &(self.ring, self.state.root(), &self.range, self.kept, later))
    }

    /// The versions that the other history may lack. An error ends them.
    pub fn versions(&self) -> impl Iterator<Item = Result<(Key, Version), MissingNode>> {
        let all = self.state.all_versions(&self.range);
        all.filter(|it| it.as_ref().map_or(true, |(key, version)| self.is_dropped(key, version)))
    }

    fn is_dropped(&self, key: &Key, version: &Version) -> bool {
        // Not every version knows its height.
        let is_later = version.born > self.kept.0 || version.time > self.kept.1;
        let again = || self.saved_again_in.as_ref()?.latest(key).ok()?;
        is_later
            && again()
                .is_none_or(|again| (again.request, again.content) != (version.request, version.content))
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
