//! What a server holds of a history that has lost to a recovery (rule F6).

use std::fmt;

use keel_proof::map::MissingNode;
use keel_proof::state::{Bookmark, State};
use keel_proof::{Epoch, EpochChain, Header, Key, KeyRange, RingId, Time, Version};

use crate::Snapshot;

/// How many entries of the state are read at once.
const STEP: usize = 1024;

/// A final state that its ring does not go on from.
#[derive(Clone)]
pub struct Dropped {
    pub ring: RingId,
    /// The epoch that has displaced it.
    pub by: Epoch,
    pub range: KeyRange,
    state: State,
    /// The last header that is certain to be in both histories.
    kept: (keel_proof::Height, Time),
}

impl Dropped {
    /// `None` if the chain goes on from this state.
    pub fn of(snapshot: &Snapshot, chain: &EpochChain) -> Option<Box<Self>> {
        let Header { epoch, height, ref range, .. } = snapshot.certificate.header;
        let cut = chain.cut_below(epoch, height)?;
        // If our chain had left the cut's epoch by a handover, the histories may part there.
        let ours = snapshot.epoch_chain.since(cut.last_header().epoch).first();
        let ends = ours.into_iter().chain([cut]).map(|it| it.last_header());
        let kept = ends.map(|last| (last.height, last.time)).min()?;
        let (ring, by, state) = (chain.ring(), cut.ends().ok()?.next(), snapshot.state.clone());
        Some(Box::new(Self { ring, by, range: range.clone(), state, kept }))
    }

    /// The versions that the other history may lack. An error ends them.
    pub fn versions(&self) -> impl Iterator<Item = Result<(Key, Version), MissingNode>> {
        let mut next = Some(Bookmark::default());
        let pieces = std::iter::from_fn(move || {
            Some(match self.state.versions(&self.range, &next.take()?, STEP) {
                Ok((versions, rest)) => {
                    next = rest;
                    Vec::from_iter(versions.into_iter().filter(|(_, it)| self.is_later(it)).map(Ok))
                }
                Err(missing) => vec![Err(missing)],
            })
        });
        pieces.flatten()
    }

    /// Not every version knows its height.
    fn is_later(&self, version: &Version) -> bool {
        version.born > self.kept.0 || version.time > self.kept.1
    }
}

impl fmt::Debug for Dropped {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the state of ring {} that epoch {} has dropped", self.ring, self.by)
    }
}
