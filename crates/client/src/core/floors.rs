//! What a user has seen, and whether a header goes on from it (rules T4 and T5).

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::state::{MOST_MARKS, Mark, Past};
use keel_proof::{Certificate, Epoch, Era, Header, KeyRange, RingId, Term, Time};

/// A header that a user has seen. Her reads of these keys take only a header that descends from it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Floor {
    /// The header's range, less the keys for which a later floor has taken its place.
    pub range: KeyRange,
    pub era: Era,
    pub epoch: Epoch,
    pub mark: Mark,
    pub time: Time,
    /// The floors of other terms that this one was last proved to descend from. Another process of the profile can then
    /// drop its own copies of those without a proof.
    pub ancestors: Vec<Mark>,
}

/// All of one user's floors. Merging is safe in any order, and loses nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Floors {
    /// By the founded ring that first had their keys.
    floors: BTreeMap<RingId, Vec<Floor>>,
    /// The floors whose loss the user has accepted, so that no merge brings them back.
    accepted: Vec<Floor>,
    certificates: Certificates,
}

/// The certificates of the latest floors, one for each ring, for a member that has only their blocks (rule R4).
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
struct Certificates(BTreeMap<RingId, Certificate>);

/// Every answer rewrites the floors, so only this many rings' certificates are kept.
const MOST_CERTIFICATES: usize = 8;

impl BorshDeserialize for Certificates {
    /// The floors of format 6 end here.
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut rest = Vec::new();
        if reader.read_to_end(&mut rest)? == 0 {
            Ok(Self::default())
        } else {
            borsh::from_slice(&rest).map(Self)
        }
    }
}

/// What one header shows about one floor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Kept,
    /// The answer lacks the proof.
    Unproven,
    /// The header is from an earlier era or epoch.
    Old,
    /// The header lacks the floor, but may be a replay. Only a fresh answer can tell.
    Doubtful,
    Lost,
}

impl Floor {
    /// A term that no ring lists. A floor that a recovery of Keel 0.1 had dropped gets it, so the loss is reported until
    /// it is accepted.
    pub(crate) const DROPPED: Term = Term(u64::MAX);

    pub fn at(header: &Header) -> Self {
        let Header { era, epoch, time, .. } = *header;
        Self { range: header.range.clone(), era, epoch, mark: Mark::of(header), time, ancestors: Vec::new() }
    }

    /// Rule T5. `is_fresh` says that the members attested the header after the floor was seen.
    pub(crate) fn verdict(&self, header: &Header, past: &Past, is_fresh: bool) -> Verdict {
        // The keys of an ended epoch may have been stolen, so its list of terms proves nothing.
        if (header.era, header.epoch) < (self.era, self.epoch) {
            return Verdict::Old;
        }
        match past.holds(self.mark) {
            Some(true) => Verdict::Kept,
            None => Verdict::Unproven,
            Some(false) if is_fresh || header.era > self.era => Verdict::Lost,
            Some(false) => Verdict::Doubtful,
        }
    }

    pub(crate) fn family(&self) -> RingId {
        self.range.start.project.born_in()
    }

    pub(crate) fn meets(&self, range: &KeyRange) -> bool {
        self.range.start < range.end && range.start < self.range.end
    }

    /// Whether any header that passes this floor passes the other too, for the keys that they share.
    fn covers(&self, other: &Self) -> bool {
        self.meets(&other.range) && self.marks().any(|mark| mark.reaches(other.mark))
    }

    fn marks(&self) -> impl Iterator<Item = Mark> {
        [self.mark].into_iter().chain(self.ancestors.iter().copied())
    }

    fn note_ancestors(&mut self, marks: impl IntoIterator<Item = Mark>) {
        for mark in marks.into_iter().filter(|mark| mark.term != self.mark.term) {
            match self.ancestors.iter_mut().find(|known| known.term == mark.term) {
                Some(known) => *known = mark.max(*known),
                None => self.ancestors.push(mark),
            }
        }
        self.ancestors.truncate(MOST_MARKS);
    }

    /// What is left of this floor outside a range that it meets.
    fn outside(self, range: &KeyRange) -> impl Iterator<Item = Self> + use<> {
        let below = KeyRange { start: self.range.start.clone(), end: range.start.clone() };
        let above = KeyRange { start: range.end.clone(), end: self.range.end.clone() };
        let parts = [below, above].into_iter().filter(|part| part.start < part.end);
        parts.map(move |range| Self { range, ..self.clone() })
    }
}

/// Takes out of these floors what `by` covers.
fn remove_covered(floors: &mut Vec<Floor>, by: &Floor) {
    let covered = Vec::from_iter(floors.extract_if(.., |floor| by.covers(floor)));
    floors.extend(covered.into_iter().flat_map(|floor| floor.outside(&by.range)));
}

impl Floors {
    pub fn iter(&self) -> impl Iterator<Item = &Floor> {
        self.floors.values().flatten()
    }

    /// The floors that count for some key of this range, which lies within one founded ring's.
    pub(crate) fn meeting(&self, range: &KeyRange) -> impl Iterator<Item = &Floor> {
        let family = self.floors.get(&range.start.project.born_in());
        family.into_iter().flatten().filter(|floor| floor.meets(range))
    }

    /// Rule T4: adds a verified header. It takes the place of the floors that it is proved to descend from, and of no
    /// others. Returns whether anything changed.
    pub(crate) fn saw(&mut self, header: &Header, past: &Past) -> bool {
        // Nearly every answer is of the term of the one before.
        if let Some(floors) = self.floors.get_mut(&header.range.start.project.born_in())
            && let mut meeting = floors.iter_mut().filter(|floor| floor.meets(&header.range))
            && let (Some(only), None) = (meeting.next(), meeting.next())
            && (only.mark.term, only.epoch, &only.range) == (header.term, header.epoch, &header.range)
        {
            let is_higher = header.height > only.mark.height;
            if is_higher {
                (only.mark.height, only.time) = (header.height, header.time);
            }
            return is_higher;
        }
        let is_kept = |floor: &&Floor| floor.verdict(header, past, false) == Verdict::Kept;
        let mut floor = Floor::at(header);
        floor.note_ancestors(self.meeting(&header.range).filter(is_kept).map(|kept| kept.mark));
        self.raise(floor)
    }

    /// Keeps a floor's certificate, if it is the highest of its ring, and among the latest.
    pub(crate) fn keep(&mut self, certificate: &Certificate) {
        let (kept, rank) = (&mut self.certificates.0, |it: &Certificate| (it.header.era, it.header.height));
        if kept.get(&certificate.header.ring).is_none_or(|old| rank(old) < rank(certificate)) {
            kept.insert(certificate.header.ring, certificate.clone());
        }
        if kept.len() > MOST_CERTIFICATES
            && let Some((_, oldest)) = kept.values().map(|it| (it.header.time, it.header.ring)).min()
        {
            kept.remove(&oldest);
        }
    }

    pub(crate) fn certificate(&self, ring: RingId) -> Option<&Certificate> {
        self.certificates.0.get(&ring)
    }

    /// Adds a floor, as far as no other covers it. Returns whether anything changed.
    pub fn raise(&mut self, mut new: Floor) -> bool {
        let floors = self.floors.entry(new.family()).or_default();
        let before = floors.clone();
        for floor in floors.iter_mut() {
            if new.covers(floor) {
                new.note_ancestors(floor.marks());
            } else if floor.covers(&new) {
                floor.note_ancestors(new.marks());
            }
        }
        remove_covered(floors, &new);
        let mut parts = vec![new];
        floors.iter().chain(&self.accepted).for_each(|other| remove_covered(&mut parts, other));
        floors.extend(parts);
        floors.sort_by(|a, b| (&a.range.start, a.mark).cmp(&(&b.range.start, b.mark)));
        *floors != before
    }

    /// Gives up this floor for good.
    pub(crate) fn accept_loss(&mut self, lost: Floor) -> bool {
        let lost = Floor { ancestors: Vec::new(), ..lost };
        remove_covered(self.floors.entry(lost.family()).or_default(), &lost);
        let is_new = !self.accepted.contains(&lost);
        self.accepted.extend(is_new.then_some(lost));
        is_new
    }

    /// Returns whether anything changed.
    pub fn merge(&mut self, other: Self) -> bool {
        other.certificates.0.values().for_each(|certificate| self.keep(certificate));
        let accepted =
            other.accepted.into_iter().fold(false, |changed, lost| self.accept_loss(lost) | changed);
        other.floors.into_values().flatten().fold(accepted, |changed, floor| self.raise(floor) | changed)
    }
}
