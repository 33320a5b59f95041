//! One immutable node, kept as the bytes that are hashed, stored and sent.
//!
//! ```text
//! node  = level:u8 serial:u64 length:u8 section entry*
//! entry = length:u16 length:u16 key value
//! ```
//!
//! A section's leaf has the section's name, and its values are the stored values. Every other node has an empty name,
//! and its values are its children's hashes. In a branch, each key is the least that its child may hold, and the
//! first key is ignored.

use std::cmp;
use std::hint::black_box;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{FANOUT, Link};
use crate::{Blob, Hash, Invalid};

pub(super) const DOMAIN: &[u8; 32] = b"keel/node/1\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";
const HEADER_BYTES: usize = 10;
const LENGTHS_BYTES: usize = 4;
const CACHE_LINE_BYTES: usize = 64;

pub struct Node {
    hash: Hash,
    bytes: Blob,
    offsets: Offsets,
    /// The children that may not be on disk yet, by index. Emptied by a flush.
    held: RwLock<Vec<Option<Arc<Node>>>>,
    flushed: AtomicBool,
}

/// Half of a node's hash, by which a client says that it has the node cached. No check relies on an id: if two nodes
/// had the same id, a proof would only fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct NodeId(u128);

impl NodeId {
    pub fn of(hash: &Hash) -> Self {
        Self(u128::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")))
    }
}

/// Where each entry starts, and where the last one ends.
#[derive(Clone, Copy, Default)]
struct Offsets {
    entries: u8,
    at: [u32; FANOUT + 1],
}

impl Node {
    /// The caller must compare [`Self::hash`] with the hash that it asked for.
    pub fn decode(bytes: Blob) -> Result<Self, Invalid> {
        let offsets = index(&bytes).ok_or(Invalid::Malformed("a node of the Merkle map does not decode"))?;
        Ok(Self { hash: hash(&bytes), bytes, offsets, held: RwLock::default(), flushed: true.into() })
    }

    /// The same node as if freshly decoded, in a buffer of its own.
    pub fn copy(&self) -> Self {
        let (hash, bytes, offsets) = (self.hash, self.bytes.to_vec().into(), self.offsets);
        Self { hash, bytes, offsets, held: RwLock::default(), flushed: true.into() }
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    #[inline]
    pub fn bytes(&self) -> &Blob {
        &self.bytes
    }

    /// The nodes directly below this one, the roots of sections included.
    pub fn children(&self) -> impl Iterator<Item = Hash> + '_ {
        (0..self.len()).filter_map(|index| self.child_hash(index))
    }

    /// The children that have changed since the map's last flush.
    pub fn unflushed_children(&self) -> Vec<Arc<Self>> {
        self.held().iter().flatten().filter(|child| !child.is_flushed()).cloned().collect()
    }

    /// Records that the map's source now has this node and everything below it. The node drops its pointers to its
    /// children, in every map that shares it.
    pub fn mark_flushed(&self) {
        self.flushed.store(true, Ordering::Release);
        *self.held.write().unwrap_or_else(PoisonError::into_inner) = Vec::new();
    }

    /// A copy of this node and its unflushed descendants, which can be flushed independently. `None` if this node is
    /// flushed.
    pub(super) fn unflushed_copy(&self) -> Option<Arc<Self>> {
        let held: Vec<_> = self.held().iter().map(|child| child.as_ref()?.unflushed_copy()).collect();
        let (bytes, offsets) = (self.bytes.clone(), self.offsets);
        let copy = Self { hash: self.hash, bytes, offsets, held: held.into(), flushed: false.into() };
        (!self.is_flushed()).then(|| Arc::new(copy))
    }

    pub(super) fn is_flushed(&self) -> bool {
        self.flushed.load(Ordering::Acquire)
    }

    /// 0 for a leaf, whether of a section or of the table of sections.
    #[inline]
    pub fn level(&self) -> u8 {
        self.bytes[0]
    }

    /// The node's serial number. A node of a later map was also in an earlier map if its serial is at most that of
    /// the earlier root.
    pub fn serial(&self) -> u64 {
        u64::from_le_bytes(*self.bytes[1..].first_chunk().expect("the header was checked"))
    }

    /// The name of the node's section. Empty unless the node is a section's leaf.
    #[inline]
    pub(crate) fn section(&self) -> &[u8] {
        &self.bytes[HEADER_BYTES..self.offsets.at[0] as usize]
    }

    pub(crate) fn len(&self) -> usize {
        self.offsets.entries.into()
    }

    #[inline]
    pub(crate) fn key(&self, index: usize) -> &[u8] {
        key_and_value(self.entry(index)).0
    }

    #[inline]
    pub(crate) fn value(&self, index: usize) -> &[u8] {
        key_and_value(self.entry(index)).1
    }

    /// `None` in a node that holds values.
    #[inline]
    pub(super) fn link(&self, index: usize) -> Option<Link> {
        let hash = self.child_hash(index)?;
        if self.is_flushed() {
            return Some(Link::stored(hash));
        }
        Some(Link { hash, held: self.held().get(index).and_then(|child| child.as_ref().map(Self::share)) })
    }

    /// A clone that loads the node's fields [together](load_together) with its count of references.
    #[inline]
    fn share(self: &Arc<Self>) -> Arc<Self> {
        black_box((self.hash.0[0], self.bytes.len(), self.offsets.at[0], self.is_flushed()));
        Arc::clone(self)
    }

    /// Where `key` belongs in this node: see [`place`].
    #[inline]
    pub(super) fn place(&self, key: &[u8]) -> usize {
        let held = (!self.is_flushed()).then(|| self.held());
        load_together(self.offsets.at[..self.len()].iter().map(|at| self.bytes[*at as usize].into()));
        load_together(
            held.iter().flat_map(|held| held.iter().step_by(4)).map(|child| child.is_some().into()),
        );
        place(self.level(), self.len(), |at| self.key(at), key)
    }

    /// Loads the node's bytes [together](load_together).
    pub(super) fn load_bytes(&self) {
        load_together(self.bytes.iter().step_by(CACHE_LINE_BYTES).map(|byte| (*byte).into()));
    }

    /// The held children, with their counts of references loaded [together](load_together).
    pub(super) fn held_to_share(&self) -> RwLockReadGuard<'_, Vec<Option<Arc<Node>>>> {
        let held = self.held();
        load_together(held.iter().flatten().map(Arc::strong_count));
        held
    }

    pub(super) fn held(&self) -> RwLockReadGuard<'_, Vec<Option<Arc<Node>>>> {
        self.held.read().unwrap_or_else(PoisonError::into_inner)
    }

    #[inline]
    pub(super) fn child_hash(&self, index: usize) -> Option<Hash> {
        self.section().is_empty().then(|| self.entry(index).last_chunk().copied().map(Hash))?
    }

    #[inline]
    fn entry(&self, index: usize) -> &[u8] {
        let Range { start, end } = self.span(index);
        &self.bytes[start as usize..end as usize]
    }

    #[inline]
    pub(super) fn span(&self, index: usize) -> Range<u32> {
        self.offsets.at[index]..self.offsets.at[index + 1]
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let held = self.held.get_mut().unwrap_or_else(PoisonError::into_inner);
        load_together(held.iter().flatten().map(Arc::strong_count));
    }
}

/// Reads these values only to bring their memory into the processor's cache. Most nodes are not in it, and one miss takes
/// longer than a whole search. A binary search, or a run of changes to counts of references, waits for each miss in turn.
/// These reads do not depend on each other, so they wait at the same time.
#[inline]
fn load_together(values: impl Iterator<Item = usize>) {
    black_box(values.fold(0, |all, value| all ^ value));
}

/// Makes a node that exists only in memory.
pub(super) struct Builder {
    bytes: Vec<u8>,
    offsets: Offsets,
    held: Vec<Option<Arc<Node>>>,
}

impl Builder {
    /// It makes room for this many entries, of this many bytes in all.
    pub(super) fn new(
        level: u8,
        serial: u64,
        section: &[u8],
        (entries, entry_bytes): (usize, usize),
    ) -> Self {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + section.len() + entry_bytes);
        bytes.push(level);
        bytes.extend(serial.to_le_bytes());
        bytes.push(section.len().try_into().expect("a section's name is short"));
        bytes.extend_from_slice(section);
        let mut offsets = Offsets::default();
        offsets.at[0] = offset(&bytes);
        Self { bytes, offsets, held: Vec::with_capacity(if section.is_empty() { entries } else { 0 }) }
    }

    #[inline]
    pub(super) fn push(&mut self, entry: &[u8]) {
        self.bytes.extend_from_slice(entry);
        self.offsets.entries += 1;
        self.offsets.at[usize::from(self.offsets.entries)] = offset(&self.bytes);
    }

    /// Adds an entry that ends in a child's hash.
    #[inline]
    pub(super) fn push_child(&mut self, entry: &[u8], held: Option<Arc<Node>>) {
        self.push(entry);
        self.held.push(held);
    }

    pub(super) fn set_child(&mut self, index: usize, child: Link) {
        let entry_and_before = &mut self.bytes[..self.offsets.at[index + 1] as usize];
        *entry_and_before.last_chunk_mut().expect("the entry ends in a hash") = child.hash.0;
        self.held[index] = child.held;
    }

    pub(super) fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(super) fn finish(self) -> Node {
        let hash = hash(&self.bytes);
        self.with_hash(hash)
    }

    pub(super) fn with_hash(self, hash: Hash) -> Node {
        let Self { bytes, offsets, held } = self;
        Node { hash, bytes: bytes.into(), offsets, held: held.into(), flushed: false.into() }
    }
}

#[inline]
fn offset(bytes: &[u8]) -> u32 {
    bytes.len().try_into().expect("the rules bound sizes")
}

fn hash(bytes: &[u8]) -> Hash {
    crate::Work::count_hash(bytes);
    Hash(*blake3::keyed_hash(DOMAIN, bytes).as_bytes())
}

/// Finds the entries, and checks all that the accessors rely on.
fn index(bytes: &[u8]) -> Option<Offsets> {
    let &[level, .., section_length] = bytes.first_chunk::<HEADER_BYTES>()?;
    let mut offsets = Offsets::default();
    let mut at = HEADER_BYTES + usize::from(section_length);
    while at != bytes.len() {
        *offsets.at.get_mut(usize::from(offsets.entries))? = at.try_into().ok()?;
        offsets.entries += 1;
        let (key, value) = lengths(bytes.get(at..)?.first_chunk()?);
        if section_length == 0 && value != size_of::<Hash>() {
            return None;
        }
        at += LENGTHS_BYTES + key + value;
    }
    let sound = level == 0 || (section_length == 0 && offsets.entries > 0);
    *offsets.at.get_mut(usize::from(offsets.entries))? = at.try_into().ok()?;
    sound.then_some(offsets)
}

fn lengths(&[a, b, c, d]: &[u8; LENGTHS_BYTES]) -> (usize, usize) {
    (u16::from_le_bytes([a, b]).into(), u16::from_le_bytes([c, d]).into())
}

#[inline]
pub(super) fn key_and_value(entry: &[u8]) -> (&[u8], &[u8]) {
    let (header, rest) = entry.split_first_chunk().expect("an entry starts with its lengths");
    rest.split_at(lengths(header).0)
}

/// Appends an entry, and returns its range in `bytes`.
pub(super) fn append_entry(bytes: &mut Vec<u8>, key: &[u8], value: &[u8]) -> Range<u32> {
    let length = |part: &[u8]| u16::try_from(part.len()).expect("the rules bound sizes").to_le_bytes();
    let start = offset(bytes);
    bytes.reserve(LENGTHS_BYTES + key.len() + value.len());
    [&length(key), &length(value), key, value].iter().for_each(|part| bytes.extend_from_slice(part));
    start..offset(bytes)
}

/// Where `key` belongs among `len` sorted keys. In a leaf, that is the first key that is not less. In a branch, it is
/// the child that may hold the key.
pub(super) fn place<'a>(level: u8, len: usize, key_at: impl Fn(usize) -> &'a [u8], key: &[u8]) -> usize {
    let skipped = usize::from(level > 0);
    let (mut low, mut high) = (skipped, len);
    while low < high {
        let middle = low.midpoint(high);
        let order = compare(key_at(middle), key);
        let before = if level > 0 { order.is_le() } else { order.is_lt() };
        if before { low = middle + 1 } else { high = middle }
    }
    low - skipped
}

/// The order of two keys. Most are so short that a call to `memcmp` would cost more than the comparison.
#[inline]
fn compare(mut left: &[u8], mut right: &[u8]) -> cmp::Ordering {
    while let (Some((one, left_rest)), Some((other, right_rest))) =
        (left.split_first_chunk(), right.split_first_chunk())
    {
        if one != other {
            return u64::from_be_bytes(*one).cmp(&u64::from_be_bytes(*other));
        }
        (left, right) = (left_rest, right_rest);
    }
    left.iter().cmp(right)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;

    proptest::proptest! {
        #[test]
        fn keys_compare_as_their_bytes_do(start in vec(0..=255u8, 0..20), ends in [vec(127..=128u8, 0..12), vec(127..=128u8, 0..12)]) {
            let [left, right] = ends.map(|end| [&start[..], &end].concat());
            assert_eq!(super::compare(&left, &right), left.cmp(&right));
        }
    }
}
