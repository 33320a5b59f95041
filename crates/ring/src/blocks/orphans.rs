//! Blocks that have arrived and are not yet executed, most often because their parent has not.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use keel_proof::{Hash, Height};
use keel_wire::ring::Parcel;

/// A member that needs more than this to catch up copies a state instead.
const ORPHAN_BYTES: usize = 64 * 1024 * 1024;

pub(crate) struct Orphan {
    pub parcel: Parcel,
    pub origin: Origin,
    bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// From the leader of its view.
    Proposed,
    /// From any peer.
    Fetched,
    /// A quorum has voted for it or for a descendant, so honest members have checked its signatures.
    Vouched,
}

#[derive(Default)]
pub(crate) struct Orphans {
    by_hash: BTreeMap<Hash, Orphan>,
    /// (parent, child).
    by_parent: BTreeSet<(Hash, Hash)>,
    /// Those whose parent is held.
    ready: VecDeque<Hash>,
    bytes: usize,
}

/// About what a parcel takes in a frame.
pub(crate) fn parcel_bytes(parcel: &Parcel) -> usize {
    borsh::object_length(parcel).unwrap_or(usize::MAX / 2)
}

impl Orphans {
    /// When full, it starts afresh.
    pub fn insert(&mut self, hash: Hash, parcel: Parcel, origin: Origin, parent_is_held: bool) {
        self.remove(&hash);
        if self.is_full() {
            *self = Self::default();
        }
        let bytes = parcel_bytes(&parcel);
        self.bytes += bytes;
        self.by_parent.insert((parcel.block.head.parent, hash));
        self.by_hash.insert(hash, Orphan { parcel, origin, bytes });
        if parent_is_held {
            self.ready.push_back(hash);
        }
    }

    pub fn is_full(&self) -> bool {
        self.bytes > ORPHAN_BYTES
    }

    pub fn parent_is_held(&mut self, parent: Hash) {
        let children = self.by_parent.range((parent, Hash::default())..).take_while(|(of, _)| *of == parent);
        self.ready.extend(children.map(|(_, child)| *child));
    }

    pub fn any_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn take_ready(&mut self) -> Option<(Hash, Orphan)> {
        loop {
            let hash = self.ready.pop_front()?;
            if let Some(orphan) = self.remove(&hash) {
                return Some((hash, orphan));
            }
        }
    }

    /// The newest ancestor of `hash`, itself included, that is not here.
    pub fn first_absent(&self, mut tip: (Height, Hash)) -> (Height, Hash) {
        while let Some(orphan) = self.by_hash.get(&tip.1) {
            tip = (Height(tip.0.0.saturating_sub(1)), orphan.parcel.block.head.parent);
        }
        tip
    }

    pub fn drop_up_to(&mut self, height: Height) {
        let passed =
            |(hash, orphan): (&Hash, &Orphan)| (orphan.parcel.block.head.height <= height).then_some(*hash);
        for hash in self.by_hash.iter().filter_map(passed).collect::<Vec<_>>() {
            self.remove(&hash);
        }
    }

    fn remove(&mut self, hash: &Hash) -> Option<Orphan> {
        let orphan = self.by_hash.remove(hash)?;
        self.by_parent.remove(&(orphan.parcel.block.head.parent, *hash));
        self.bytes -= orphan.bytes;
        Some(orphan)
    }
}
