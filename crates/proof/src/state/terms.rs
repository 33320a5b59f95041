//! Rule T3: the list of a ring's terms, which proves whether one header descends from another.
//!
//! A term is one chain. So a header is in a ring's history exactly if the ring had that header's term at its height.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::schema::TERMS;
use super::{Changes, State};
use crate::map::{Fetch, Link, MissingNode, Node, Reader};
use crate::{Blob, Hash, Header, Height, Invalid, Proof, Term, View};

/// How many ended terms a ring lists. A header from before those is judged by its height.
const KEPT_TERMS: u64 = 100_000;

/// The most marks that one answer proves.
pub const MOST_MARKS: usize = 8;

/// More nodes than any proof of that many marks has.
const MOST_NODES: usize = 16 * MOST_MARKS;

/// The key of the [`Current`] term. It sorts before those of the ended terms.
const CURRENT: &[u8] = &[];

/// Names a header by its term and its height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub term: Term,
    pub height: Height,
}

/// The default is that of term 0, which is all that a ring did under the first rules.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Current {
    first: Height,
    view: View,
    /// How many terms have ended, listed or not.
    ended: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Ended {
    first: Height,
    last: Mark,
}

/// A verified header, with the nodes of its list of terms that came with an answer.
pub struct Past {
    header: Mark,
    root: Hash,
    nodes: BTreeMap<Hash, Arc<Node>>,
}

impl Mark {
    pub fn of(header: &Header) -> Self {
        Self { term: header.term, height: header.height }
    }

    /// Whether the other is this header, or an ancestor in the same term.
    pub fn reaches(self, other: Self) -> bool {
        self.term == other.term && self.height >= other.height
    }

    /// Whether this header descends from the other, if that is plain without the list.
    pub(super) fn descends_from(self, other: Self) -> Option<bool> {
        (self.term == other.term || self.height < other.height || self.term == Term(0))
            .then_some(self.reaches(other))
    }
}

/// The latest terms come first, so a scan from a height's key finds the term that has it.
fn key_of(first: Height) -> [u8; 8] {
    (!first.0).to_be_bytes()
}

/// Whether the list has this mark, which is of an ended term if of any.
pub(super) fn lists(map: &mut Reader<impl Fetch>, mark: Mark) -> Result<bool, MissingNode> {
    Ok(ended_at(map, mark.height)?.is_none_or(|ended| ended.last.reaches(mark)))
}

/// The last ended term that began at or below this height.
fn ended_at(map: &mut Reader<impl Fetch>, height: Height) -> Result<Option<Ended>, MissingNode> {
    map.section(TERMS)?.seek(map, &key_of(height))?.map(|item| item.decode()).transpose()
}

impl Changes {
    /// The view of the batches of the present term.
    pub fn view_of_term(&self) -> Result<View, MissingNode> {
        Ok(self.map.get::<Current>(TERMS, CURRENT)?.unwrap_or_default().view)
    }

    /// Ends the present term at `last`, and begins one in this view.
    pub fn begin_term(&mut self, last: Mark, view: View) -> Result<(), MissingNode> {
        self.begin_term_keeping(KEPT_TERMS, last, view)
    }

    fn begin_term_keeping(&mut self, kept: u64, last: Mark, view: View) -> Result<(), MissingNode> {
        let Current { first, ended, .. } = self.map.get(TERMS, CURRENT)?.unwrap_or_default();
        self.map.insert(TERMS, &key_of(first), &Ended { first, last })?;
        if ended >= kept
            && let Some(oldest) = self.map.last_in_range::<Ended>(TERMS, &[0], &[u8::MAX; 9])?
        {
            self.map.remove(TERMS, &key_of(oldest.first))?;
        }
        self.map.insert(TERMS, CURRENT, &Current { first: last.height.next(), view, ended: ended + 1 })
    }
}

impl State {
    /// The term that this state's history had at a height up to its header's. `None` if the list no longer goes back so far.
    pub fn term_at(&self, header: &Header, height: Height) -> Result<Option<Term>, MissingNode> {
        let mut map = self.0.prover(&[]);
        let current: Current = map.get(TERMS, CURRENT)?.unwrap_or_default();
        if height >= current.first {
            return Ok(Some(header.term));
        }
        Ok(ended_at(&mut map, height)?.map(|ended| ended.last.term))
    }

    /// Appends to a proof the nodes that show whether this state's header descends from each mark. A mark of the header's
    /// own term needs none.
    pub fn prove_past(&self, header: &Header, marks: &[Mark], proof: &mut Proof) -> Result<(), MissingNode> {
        let start = proof.0.len();
        for mark in marks.iter().take(MOST_MARKS) {
            if Mark::of(header).descends_from(*mark).is_none() {
                let mut reader = self.0.prover(&[]);
                lists(&mut reader, *mark)?;
                for node in reader.into_inner().proof.0 {
                    if !proof.0[start..].contains(&node) {
                        proof.0.push(node);
                    }
                }
            }
        }
        Ok(())
    }
}

impl Past {
    /// The caller has verified the header.
    pub fn new(header: &Header, nodes: &[Blob]) -> Result<Self, Invalid> {
        if nodes.len() > MOST_NODES {
            return Err(Invalid::Proof);
        }
        let decode = |bytes: &Blob| {
            let node = Node::decode(bytes.clone()).map_err(|_| Invalid::Proof)?;
            Ok((node.hash(), Arc::new(node)))
        };
        let nodes = nodes.iter().map(decode).collect::<Result<_, Invalid>>()?;
        Ok(Self { header: Mark::of(header), root: header.root, nodes })
    }

    pub fn has_nodes(&self) -> bool {
        !self.nodes.is_empty()
    }

    /// Whether the header is the marked one, or descends from it. `None` if the answer does not show that.
    pub fn holds(&self, mark: Mark) -> Option<bool> {
        let nodes = Budgeted { nodes: &self.nodes, left: MOST_NODES };
        let look_up = || lists(&mut Reader::new(Link::stored(self.root), nodes), mark).ok();
        self.header.descends_from(mark).or_else(look_up)
    }
}

/// Gives nodes by their hashes, a bounded number of times, since more than f liars could certify a graph that is no tree.
struct Budgeted<'a> {
    nodes: &'a BTreeMap<Hash, Arc<Node>>,
    left: usize,
}

impl Fetch for Budgeted<'_> {
    fn fetch(&mut self, link: &Link) -> Result<Arc<Node>, MissingNode> {
        self.left = self.left.saturating_sub(1);
        self.nodes.get(&link.hash()).filter(|_| self.left > 0).cloned().ok_or(MissingNode(link.hash()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::MemoryNodes;

    fn mark(term: u64, height: u64) -> Mark {
        Mark { term: Term(term), height: Height(height) }
    }

    /// Term n has the heights from 10n to 10n + 9. Term 100 is the present one.
    fn holds(kept: u64, marks: &[Mark], asked: Mark) -> Option<bool> {
        let mut changes = State::empty(Arc::new(MemoryNodes::default())).change();
        (0..100).for_each(|n| changes.begin_term_keeping(kept, mark(n, 10 * n + 9), View(0)).unwrap());
        let (state, mut proof) = (changes.finish().unwrap(), Proof::default());
        let zeroed = Header::deserialize_reader(&mut std::io::repeat(0)).unwrap();
        let header = Header { root: state.root(), term: Term(100), height: Height(1005), ..zeroed };
        state.prove_past(&header, marks, &mut proof).unwrap();
        Past::new(&header, &proof.0).unwrap().holds(asked)
    }

    #[test]
    fn a_header_is_held_exactly_if_its_term_had_its_height() {
        for (term, height) in [0, 1, 50, 99].into_iter().flat_map(|n| [0, 9, 10].map(|at| (n, 10 * n + at))) {
            let asked = mark(term, height);
            assert_eq!(holds(100, &[asked], asked), Some(height / 10 == term), "{asked:?}");
        }
        assert_eq!(holds(100, &[mark(777, 1003)], mark(777, 1003)), Some(false));
    }

    #[test]
    fn only_an_ended_term_needs_a_proof() {
        assert_eq!([1005, 1006].map(|height| holds(100, &[], mark(100, height))), [Some(true), Some(false)]);
        assert_eq!([&[][..], &[mark(1, 10)]].map(|marks| holds(100, marks, mark(99, 990))), [None; 2]);
    }

    #[test]
    fn a_header_from_before_the_listed_terms_is_judged_by_its_height() {
        let asked = [mark(777, 799), mark(777, 800)];
        assert_eq!(asked.map(|it| holds(20, &asked, it)), [Some(true), Some(false)]);
    }

    /// They are in the Merkle map: if this fails, members of two versions would find different roots.
    #[test]
    fn the_bytes_of_the_list() {
        let (current, last) = (Current { first: Height(1), view: View(2), ended: 3 }, mark(5, 6));
        let bytes = crate::encode(&(current, Ended { first: Height(4), last }));
        assert_eq!(bytes, crate::encode(&[1u64, 2, 3, 4, 5, 6]));
    }
}
