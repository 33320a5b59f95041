//! Rule X15: the chunks that guests have lately sent. Only those count for a guest's upload, or she could save any content
//! whose hash she knows, and read it back.
//!
//! The member that takes a chunk from her tells the others. Its word is enough, since a dishonest member could as well give
//! her the bytes. A note that is lost costs only sending that chunk again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use keel_proof::content::ChunkId;
use keel_proof::{Hash, PublicKey, ServerId};

/// The notes from one member: 200 GB of whole chunks, in about 10 MB.
const NOTES: usize = 200_000;

/// Each member's notes have their own room, so that a liar crowds out no other's.
#[derive(Default)]
pub struct Sent(BTreeMap<ServerId, Notes>);

#[derive(Default)]
struct Notes {
    all: BTreeSet<u128>,
    /// Each guest's, oldest first.
    by_guest: BTreeMap<PublicKey, VecDeque<u128>>,
    /// The guests, by their number of notes.
    by_count: BTreeSet<(usize, PublicKey)>,
}

fn name_of(guest: &PublicKey, chunk: ChunkId) -> u128 {
    let hash = Hash::of("keel/sent/1", &(guest, chunk));
    u128::from_le_bytes(*hash.0.first_chunk().expect("a hash has 16 bytes"))
}

impl Sent {
    pub fn has(&self, guest: &PublicKey, chunk: ChunkId) -> bool {
        let name = name_of(guest, chunk);
        self.0.values().any(|notes| notes.all.contains(&name))
    }

    /// When there is no room, the guest who has the most notes loses her oldest.
    pub fn note(&mut self, told_by: ServerId, guest: PublicKey, chunk: ChunkId) {
        let notes = self.0.entry(told_by).or_default();
        let name = name_of(&guest, chunk);
        if notes.all.insert(name) {
            notes.change(guest, |hers| hers.push_back(name));
        }
        if notes.all.len() > NOTES
            && let Some(&(_, busiest)) = notes.by_count.last()
            && let Some(oldest) = notes.change(busiest, VecDeque::pop_front)
        {
            notes.all.remove(&oldest);
        }
    }
}

impl Notes {
    fn change<T>(&mut self, guest: PublicKey, change: impl FnOnce(&mut VecDeque<u128>) -> T) -> T {
        let mut hers = self.by_guest.remove(&guest).unwrap_or_default();
        self.by_count.remove(&(hers.len(), guest));
        let result = change(&mut hers);
        if !hers.is_empty() {
            self.by_count.insert((hers.len(), guest));
            self.by_guest.insert(guest, hers);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::ProjectId;

    use super::*;

    #[test]
    fn a_flood_crowds_out_only_its_own_notes() {
        let chunk = |number: usize| ChunkId { project: ProjectId(1), hash: Hash::of("chunk", &number) };
        let [quiet, flooder] = [1, 2].map(|byte| PublicKey([byte; 32]));
        let mut sent = Sent::default();
        sent.note(ServerId(0), quiet, chunk(0));
        (1..=NOTES).for_each(|number| sent.note(ServerId(0), flooder, chunk(number)));
        let kept = [(quiet, 0), (flooder, 0), (flooder, 1), (flooder, 2)];
        assert_eq!(kept.map(|(guest, number)| sent.has(&guest, chunk(number))), [true, false, false, true]);
    }
}
