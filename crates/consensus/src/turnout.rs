//! Which members really vote. A member may be able to vote and still cast no vote that counts, because its clock is
//! wrong (rule H3) or its messages are dropped. The ring then has one fault fewer to spare than it seems to.
//!
//! This is only for the operator's reports. A lying leader can keep an honest member from voting, so no rule acts on it.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Committee, ServerId};

/// Certificates are counted at most this often, which is a little more often than an idle ring makes one.
const SPACING: Duration = Duration::from_millis(750);

/// A member is absent once this many certificates have been counted since its last prepare vote. Time alone would also
/// count a pause of the whole ring.
const MOST_MISSED: u32 = 5;

pub(crate) struct Turnout {
    missed: BTreeMap<ServerId, u32>,
    next_count: Instant,
}

impl Turnout {
    /// We are absent until our first vote, so that a rolling restart waits for that.
    pub fn new(me: ServerId) -> Self {
        Self { missed: [(me, MOST_MISSED)].into(), next_count: Instant::default() }
    }

    pub fn on_prepare_vote(&mut self, member: ServerId) {
        self.missed.remove(&member);
    }

    pub fn on_certificate(&mut self, now: Instant, committee: &Committee) {
        if self.next_count <= now {
            self.next_count = now + SPACING;
            let one_more =
                |member| (member, self.missed.get(&member).map_or(1, |count| count.saturating_add(1)));
            let counted = Vec::from_iter(committee.servers().map(one_more));
            self.missed.extend(counted);
        }
    }

    pub fn absent(&self, committee: &Committee) -> Vec<ServerId> {
        committee.servers().filter(|member| self.missed.get(member) >= Some(&MOST_MISSED)).collect()
    }
}
