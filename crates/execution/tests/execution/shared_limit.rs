//! The rings of one split project, with what their members and writers do under its limit.

use keel_execution::Executed;
use keel_proof::catalog::{Fact, Record, announcement_key};
use keel_proof::room::{Account, GiveCredit, Settling, ShowAccount};
use keel_proof::*;

use crate::ring::*;

pub const FULL: Outcome = Outcome::Refused(Refusal::Quota);

pub struct Project {
    pub catalog: Ring,
    /// The first ring, and then the others in the order in which they split off.
    pub rings: Vec<Ring>,
}

impl Project {
    pub fn of(first: Ring) -> Self {
        Self { catalog: Ring::catalog_under(first.rules.committee.ruleset), rings: vec![first] }
    }

    /// A quota of 100 bytes, and a split at `m`. The lower half holds this many bytes, and neither has shed anything.
    pub fn halves(bytes: usize) -> Self {
        let mut project = Self::of(Ring::with_project());
        project.set_quota(100);
        assert_eq!(project.save("a", bytes), saved(1));
        project.split("m");
        project
    }

    pub fn ring_of(&mut self, path: &str) -> &mut Ring {
        self.rings.iter_mut().find(|ring| ring.rules.committee.range.contains(&file(path))).unwrap()
    }

    pub fn split(&mut self, at: &str) {
        let parent = self.ring_of(at);
        assert_eq!(parent.split(Some(at)), DONE);
        let mut child = parent.child_ring();
        [parent, &mut child].into_iter().for_each(|half| _ = half.commit(half.draft()));
        self.rings.push(child);
    }

    /// Only the first ring has the new quota after this.
    pub fn set_quota(&mut self, bytes: u64) {
        assert_eq!(self.run(0, OWNER, Op::Configure(vec![Setting::Quota(Some(bytes))])), DONE);
    }

    pub fn keep_no_history(&mut self) {
        assert_eq!(self.run(0, OWNER, Op::Configure(vec![Setting::KeepVersions(Some(0))])), DONE);
        self.follow_log();
    }

    pub fn save(&mut self, path: &str, bytes: usize) -> Outcome {
        self.ring_of(path).run(OWNER, file(path), save(Condition::Always, &vec![0; bytes]))
    }

    pub fn delete(&mut self, path: &str) {
        let delete = Op::Delete { condition: Condition::Always };
        assert!(self.ring_of(path).run(OWNER, file(path), delete).is_applied());
    }

    pub fn first_key(&self, ring: usize) -> Key {
        self.rings[ring].rules.committee.range.first_key(project().id)
    }

    pub fn run(&mut self, ring: usize, author: u32, op: Op) -> Outcome {
        let key = self.first_key(ring);
        self.rings[ring].run(author, key, op)
    }

    /// The catalog's announcement of the ring's present epoch. The record is written straight into its state, since a
    /// test's recoveries have no orders.
    pub fn announcement(&mut self, ring: usize) -> Fact {
        let committee = Committee::clone(&self.rings[ring].rules.committee);
        let key = announcement_key(committee.ring);
        let record = Record::Announcement(catalog::Announcement { committee, ..zeroed() }.into());
        let (mut state, metadata) = (self.catalog.tip.state.change(), record.to_metadata());
        state.add_version(&key, None, &Version { metadata, ..zeroed() }).unwrap();
        self.catalog.tip.state = state.finish().unwrap();
        self.catalog.tip.header.root = self.catalog.tip.state.root();
        self.catalog.fact(&record)
    }

    pub fn give(&mut self, keep: u64, to: usize) -> Op {
        Op::GiveCredit(GiveCredit { keep, to: self.announcement(to) }.into())
    }

    /// The request that shows another ring this one's account, as it is now.
    pub fn show(&mut self, ring: usize) -> Op {
        let account = self.rings[ring].evidence(&Query::Account(self.first_key(ring)));
        Op::ShowAccount(ShowAccount { from: self.announcement(ring), account }.into())
    }

    /// Has a ring give credit, and returns the request by which the other takes it.
    pub fn gift(&mut self, from: usize, to: usize, keep: u64) -> Op {
        let give = self.give(keep, to);
        assert_eq!(self.run(from, OWNER, give), DONE);
        self.show(from)
    }

    pub fn bring(&mut self, from: usize, to: usize, keep: u64) {
        let take = self.gift(from, to, keep);
        assert_eq!(self.run(to, OWNER, take), DONE);
    }

    pub fn follow_log(&mut self) {
        let (first, later) = self.rings.split_first_mut().unwrap();
        later.iter_mut().for_each(|ring| ring.follow_log_of(first));
    }

    /// One step of a later ring's members. Returns whether they had one.
    pub fn settle_one(&mut self, ring: usize) -> bool {
        if !self.rings[ring].counted().is_being_counted() {
            return false;
        }
        let header = &self.rings[ring].tip.header;
        let (to, op) = match self.account(ring).settling(project().id, header, &self.account(0)) {
            Some(Settling::Report) => (0, self.show(ring)),
            Some(Settling::Pay) => (ring, self.give(0, 0)),
            Some(Settling::Learn) => (ring, self.show(0)),
            None => return false,
        };
        assert_eq!(self.run(to, IDENTITY, op), DONE);
        true
    }

    /// All that the members do by themselves.
    pub fn settle(&mut self) {
        for _ in 0..100 {
            self.follow_log();
            if !(1..self.rings.len()).any(|ring| self.settle_one(ring)) {
                return;
            }
        }
        panic!("the members never come to rest");
    }

    pub fn shed(&mut self) {
        self.rings.iter_mut().for_each(|ring| ring.idle(8));
    }

    /// Recovers a ring from this earlier state, into a new era.
    pub fn recover(&mut self, ring: usize, kept: Executed) {
        let ring = &mut self.rings[ring];
        let next = ring.rules.committee.successor(View(0));
        ring.rules.committee = next.recovering_from(kept.header.hash()).into();
        ring.tip = kept;
        ring.idle(1);
    }

    pub fn account(&self, ring: usize) -> Account {
        let Executed { state, header, .. } = &self.rings[ring].tip;
        let found = state.prove(&header.range, &Query::Account(self.first_key(ring))).unwrap().0;
        let Found::Account(account) = found else { panic!("{found:?}") };
        *account
    }

    pub fn free_room(&self) -> Option<i128> {
        Account::free_room(&Vec::from_iter((0..self.rings.len()).map(|ring| self.account(ring))))
    }

    /// How much each ring may hold. That is 0 in one that is closed.
    pub fn shares(&self) -> Vec<u64> {
        self.rings.iter().map(|ring| ring.counted().allowance().unwrap()).collect()
    }

    pub fn stored(&self) -> u64 {
        self.rings.iter().map(|ring| ring.counted().bytes()).sum()
    }
}

fn zeroed<T: borsh::BorshDeserialize>() -> T {
    T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
}
