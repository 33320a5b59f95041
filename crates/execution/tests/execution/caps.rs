//! The administrators limit how much a project may hold.

use std::time::Duration;

use keel_proof::*;

use crate::ring::*;
use crate::shared_limit::{FULL, Project};

impl Ring {
    /// An order, good for a minute, with the shares that the first rules need.
    pub fn cap_order(&mut self, bytes: Option<u64>, signers: &[u32]) -> Op {
        self.wait(Duration::from_secs(1));
        let shares = vec![(self.rules.committee.range.clone(), bytes.unwrap_or(0))];
        let command =
            SetCap { project: project(), bytes, shares, expires: self.time + Duration::from_secs(60) };
        let order = Order::new(self.rules.committee.cluster, Command::SetCap(command));
        let order = signers.iter().fold(order, |order, signer| order.signed_by(&key(*signer)));
        let founding_summary = self.rules.directory.founding.founding_summary();
        Op::SetCap(Box::new(ProvenOrder::new(founding_summary, Vec::new(), order)))
    }

    fn save_bytes(&mut self, path: &str, count: usize) -> Outcome {
        self.run(OWNER, file(path), save(Condition::Always, &vec![0; count]))
    }
}

#[test]
fn only_the_administrators_set_a_cap_and_no_owner_gets_past_it() {
    let mut ring = Ring::with_project();
    let [forged, order] =
        [&[ADMINISTRATORS[0], OWNER], &ADMINISTRATORS[..2]].map(|it| ring.cap_order(Some(10), it));
    assert_eq!([forged, order].map(|op| ring.run(GUEST, file(""), op)), [DENIED, DONE]);
    assert_eq!(ring.run(OWNER, file(""), Op::Configure(vec![Setting::Quota(Some(1000))])), DONE);
    assert_eq!([ring.save_bytes("a", 11), ring.save_bytes("a", 10)], [FULL, saved(1)]);
    let lifted = ring.cap_order(None, &ADMINISTRATORS);
    assert_eq!([ring.run(GUEST, file(""), lifted), ring.save_bytes("b", 11)], [DONE, saved(1)]);
}

#[test]
fn an_earlier_or_expired_order_does_not_bring_a_larger_cap_back() {
    let mut ring = Ring::with_project();
    let [large, small, late] = [1000, 10, 1000].map(|bytes| ring.cap_order(Some(bytes), &ADMINISTRATORS));
    let outcomes = [&large, &small, &small, &large].map(|order| ring.run(OWNER, file(""), order.clone()));
    assert_eq!(outcomes, [DONE, DONE, DONE, OUTDATED]);
    ring.wait(Duration::from_secs(61));
    assert_eq!([ring.run(OWNER, file(""), late), ring.save_bytes("a", 11)], [OUTDATED, FULL]);
}

#[test]
fn the_halves_of_a_project_have_no_more_than_its_cap_between_them() {
    let mut project = Project::of(Ring::with_project());
    let [obeyed, held_back] = [(); 2].map(|()| project.rings[0].cap_order(Some(10), &ADMINISTRATORS));
    assert_eq!(project.run(0, GUEST, obeyed), DONE);
    project.split("m");
    assert_eq!(project.shares(), [5, 5]);
    assert_eq!([1, 0].map(|ring| project.run(ring, OWNER, held_back.clone())), [INVALID, DONE]);
    project.set_quota(1000);
    project.settle();
    for path in ["a", "z"] {
        assert_eq!([project.save(path, 6), project.save(path, 5)], [FULL, saved(1)]);
    }
}

/// Otherwise the first ring would wait for its count for ever.
#[test]
fn a_ring_that_passes_a_cap_over_is_counted_all_the_same() {
    let mut project = Project::halves(0);
    let order = project.rings[0].cap_order(Some(80), &ADMINISTRATORS);
    assert_eq!(project.run(0, GUEST, order), DONE);
    let later = &mut project.rings[1];
    later.rules.committee =
        Committee { appointment: Some(Hash::default()), ..Committee::clone(&later.rules.committee) }.into();
    project.settle();
    assert_eq!((project.rings[1].watermark().differs, project.shares()), (true, vec![40, 40]));
}
