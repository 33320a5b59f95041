//! Why a ring has not resumed after its members started (rules R1 and R2), and what the operator does about it.

use std::collections::BTreeSet;

use keel_proof::{Directory, ServerId};

use crate::RingSurvey;

impl RingSurvey {
    /// The silent servers that members say that they wait for, where those members and the silent ones leave no quorum.
    /// So liars cannot make a ring that could do without them seem to wait, nor name a member that has reported.
    pub fn awaited(&self) -> Vec<ServerId> {
        let committee = self.committee();
        let lists = Vec::from_iter(committee.servers().filter_map(|it| Some(&self.seats.get(&it)?.awaited)));
        let is_confirmed = |server: &ServerId| {
            let waiting = lists.iter().filter(|list| list.contains(server)).count();
            let silent =
                if self.seats.contains_key(server) { 0 } else { committee.members.len() - lists.len() };
            waiting + silent > committee.faults()
        };
        let named = BTreeSet::from_iter(lists.iter().copied().flatten().copied());
        named.into_iter().filter(is_confirmed).collect()
    }

    /// Why the ring does not resume by itself, if a restart or a restore is the cause.
    pub fn why_it_waits(&self, directory: &Directory) -> Option<String> {
        let committee = self.committee();
        let has_lost_its_key = |server: &ServerId| {
            let named = committee.member(*server).map(|member| member.voting);
            self.seats
                .get(server)
                .is_some_and(|seat| seat.epoch == committee.epoch && Ok(seat.voting) != named)
        };
        let keyless = BTreeSet::from_iter(committee.servers().filter(has_lost_its_key));
        if keyless.len() > committee.faults() {
            return Some(format!(
                "{} came back with old or empty disks, so no quorum remembers its votes; \
                 start every server, secondaries too, and run `keel admin recover`",
                directory.server_names(keyless)
            ));
        }
        let awaited = self.awaited();
        let members = Vec::from_iter(awaited.iter().copied().filter(|it| committee.member(*it).is_ok()));
        (!members.is_empty()).then(|| {
            format!(
                "its members started together, and wait for {} to show that their disks are not old; \
                 start those, or if they are gone for good, run `keel admin recover --lost {}`",
                directory.server_names(awaited),
                directory.server_names(members).replace(", ", ",")
            )
        })
    }
}
