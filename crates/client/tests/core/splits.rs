//! Reads of the file "a", which goes to the child ring when the ring splits there.

use std::sync::Arc;

use keel_client::core::{Done, Floor, Operation, Output};
use keel_client::{Error, Recency};
use keel_proof::catalog::{Announcement, Record};
use keel_proof::*;
use keel_wire::Message;
use keel_wire::reads::ToReads;
use keel_wire::reply::{Declined, Reply};

use crate::reads::{PLAIN, honest};
use crate::ring::{HOME, Ring, START, owner, secret};
use crate::stage::{PATIENCE, Stage};
use crate::updates::{answer, order};

fn epoch_changes(ring: &Ring) -> Vec<EpochChange> {
    ring.epoch_chain.since(Epoch(0)).to_vec()
}

#[test]
fn a_fresh_read_that_meets_a_split_asks_again_in_the_child_ring() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let old = ring.save("a", b"one");
    let mut child_ring = ring.split("a");
    let new = child_ring.save("a", b"two");

    let (server, first) = stage.read(&ring, Recency::Fresh);
    stage.reply(server, Reply::Declined(Declined::NotHere(epoch_changes(&ring))));
    let Some((server, Message::Reads(ToReads::Read(again)))) = stage.sent().pop() else { panic!("no read") };
    assert_eq!(again.ring, child_ring.epoch_chain.ring());
    assert_ne!(again.nonce, first.nonce);

    // The old ring's late answer is neither believed nor held against it.
    stage.reply(server, honest(&old, &first, b"one"));
    assert!(stage.result().is_none() && stage.liars().is_empty());
    let mut out = Vec::new();
    stage.core.receive(stage.now, server, again.tag, honest(&new, &again, b"two"), &mut out);
    assert!(matches!(out[..], [Output::Finished(tag, Ok(Done::Read(_)))] if tag == stage.tag));
}

#[test]
fn a_floor_in_an_unknown_child_ring_makes_the_read_fresh() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    assert_eq!(stage.read(&ring, PLAIN).1.nonce, None);
    let child_ring = ring.split("a").epoch_chain.ring();
    stage.session.raise(child_ring, Floor { epoch: Epoch(1), height: Height(9), ..Floor::default() });
    assert_ne!(stage.read(&ring, PLAIN).1.nonce, None);
}

#[test]
fn the_catalog_undoes_a_split_that_was_made_with_stolen_keys() {
    let mut ring = Ring::new();
    let (mut stage, mut thief, id) = (Stage::new(&ring, HOME, owner()), ring.fork(), ring.epoch_chain.ring());
    let forged = thief.split("a").epoch_chain.ring();
    stage.core.cluster_view().follow(id, &epoch_changes(&thief)).unwrap();
    assert_eq!(stage.core.cluster_view().ring_of(&ring.key("a")).unwrap(), forged);

    ring.hand_over();
    let (mut directory, committee) = ((*ring.directory).clone(), (**ring.epoch_chain.committee()).clone());
    directory.amend(Record::Announcement(Box::new(Announcement { committee, cuts: Vec::new() })));
    stage.core.cluster_view().amend(Arc::new(directory));
    assert_eq!(stage.core.cluster_view().ring_of(&ring.key("a")).unwrap(), id);
}

#[test]
fn a_user_is_told_in_the_child_ring_of_what_its_parent_lost() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    ring.save("a", b"one");
    let lost = ring.fork().save("a", b"two");
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&lost, &read, b"two"));

    ring.recover();
    let kept = ring.split("a").certify(START, None);
    stage.core.cluster_view().follow(ring.epoch_chain.ring(), &epoch_changes(&ring)).unwrap();
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&kept, &read, b"one"));
    assert!(matches!(stage.result(), Some(Err(Error::Rewound { .. }))));
}

/// The user has followed a handover of which no survivor knows, and the catalog announces the recovery.
#[test]
fn a_user_is_told_of_a_lost_save_though_the_recovery_dropped_its_whole_epoch() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    ring.save("a", b"one");
    let mut lost = ring.fork();
    lost.hand_over();
    let seen = lost.save("a", b"two");
    stage.core.cluster_view().follow(ring.epoch_chain.ring(), &epoch_changes(&lost)).unwrap();
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&seen, &read, b"two"));
    assert!(matches!(stage.result(), Some(Ok(Done::Read(_)))));

    ring.recover();
    ring.certify(START, None);
    ring.certify(START, None);
    let other = ring.save("a", b"2nd");
    let (mut directory, committee) = ((*ring.directory).clone(), (**ring.epoch_chain.committee()).clone());
    let cuts = epoch_changes(&ring).iter().filter_map(EpochChange::cut).collect();
    directory.amend(Record::Announcement(Box::new(Announcement { committee, cuts })));
    stage.core.cluster_view().amend(Arc::new(directory));
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&other, &read, b"2nd"));
    let result = stage.result().expect("the read ends");
    assert!(matches!(result, Err(Error::Rewound { .. })), "the user is not told of the loss: {result:?}");
}

/// A new process, which knows only the catalog's announcement of the ring's present epoch.
fn announced(ring: &Ring) -> Stage {
    let mut stage = Stage::new(ring, HOME, owner());
    announce(&mut stage, ring);
    stage
}

/// The process reads the catalog's announcement of the ring's present epoch.
fn announce(stage: &mut Stage, ring: &Ring) {
    let mut directory = (**stage.core.cluster_view().directory()).clone();
    let committee = (**ring.epoch_chain.committee()).clone();
    let cuts = epoch_changes(ring).iter().filter_map(EpochChange::cut).collect();
    directory.amend(Record::Announcement(Box::new(Announcement { committee, cuts })));
    stage.core.cluster_view().amend(Arc::new(directory));
}

/// Saves, and returns the floor of a process that has followed the ring from its founding and read that save.
pub fn floor_of_a_save(ring: &mut Ring) -> (RingId, Floor) {
    let (mut stage, id) = (Stage::new(ring, HOME, owner()), ring.epoch_chain.ring());
    for epoch_change in epoch_changes(ring) {
        stage.core.cluster_view().follow(epoch_change.ring().unwrap(), &[epoch_change]).unwrap();
    }
    let seen = ring.save("a", b"two");
    let (server, read) = stage.read(ring, PLAIN);
    stage.reply(server, honest(&seen, &read, b"two"));
    assert!(matches!(stage.result(), Some(Ok(Done::Read(_)))));
    (id, stage.session.floor(id))
}

/// Whether a new process that has merged these floors reports a loss. If not, its read succeeds.
pub fn reports_a_loss(ring: &mut Ring, floors: &[(RingId, Floor)]) -> bool {
    let mut stage = announced(ring);
    floors.iter().for_each(|(id, floor)| stage.session.raise(*id, *floor));
    (0..9).for_each(|_| _ = ring.certify(START, None));
    let latest = ring.save("a", b"2nd");
    let (server, read) = stage.read(ring, PLAIN);
    stage.reply(server, honest(&latest, &read, b"2nd"));
    let result = stage.result().expect("the read ends");
    assert!(matches!(result, Ok(_) | Err(Error::Rewound { .. })), "{result:?}");
    result.is_err()
}

#[test]
fn only_a_floor_from_a_dropped_epoch_is_lost_however_floors_merge_and_recoveries_follow() {
    let mut ring = Ring::new();
    let before = floor_of_a_save(&mut ring);
    let (mut handed_over, mut recovered) = (ring.fork(), ring.fork());
    handed_over.hand_over();
    recovered.certify(START, None);
    recovered.recover();
    let dropped = [floor_of_a_save(&mut handed_over), floor_of_a_save(&mut recovered)];
    let mut kept = vec![before];
    for _ in 0..3 {
        ring.recover();
        (0..3).for_each(|_| _ = ring.certify(START, None));
        let after = floor_of_a_save(&mut ring);
        kept.push(after);
        assert!(kept.iter().all(|floor| !reports_a_loss(&mut ring, &[*floor])));
        assert!(!reports_a_loss(&mut ring, &kept));
        assert!(!reports_a_loss(&mut ring, &[(after.0, Floor { lineage: None, ..after.1 })]));
        assert!(dropped.iter().all(|floor| reports_a_loss(&mut ring, &[*floor])));
        assert!(reports_a_loss(&mut ring, &[dropped[0], kept[1]]), "a merge hides the loss");
        assert!(reports_a_loss(&mut ring, &[kept[1], dropped[0]]), "a merge hides the loss");
    }
}

/// Rule F5: the user has the handover's certificate, and the catalog has the order.
#[test]
fn an_order_that_only_completes_a_handover_drops_no_epoch() {
    let mut ring = Ring::new();
    let mut ordered = ring.fork();
    ring.hand_over();
    let last = epoch_changes(&ring)[0].last_header().clone();
    ordered.follow_recovery(last, (**ring.epoch_chain.committee()).clone()).unwrap();
    let floor = floor_of_a_save(&mut ring);
    ring.epoch_chain = ordered.epoch_chain;
    assert!(!reports_a_loss(&mut ring, &[floor]));
}

#[test]
fn a_user_is_told_of_a_save_that_was_lost_with_a_split() {
    let mut ring = Ring::new();
    ring.save("a", b"one");
    let dropped = floor_of_a_save(&mut ring.fork().split("a"));
    ring.recover();
    assert!(reports_a_loss(&mut ring, &[dropped]));
    let unheard_of = floor_of_a_save(&mut ring.fork().split("a"));
    let mut stage = announced(&ring);
    stage.session.raise(unheard_of.0, unheard_of.1);
    let latest = ring.save("a", b"2nd");
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&latest, &read, b"2nd"));
    assert!(matches!(stage.result(), Some(Ok(_))));
}

/// The dropped epochs had a recovery of their own, with a higher number than the one that drops them.
#[test]
fn a_user_is_told_of_a_lost_save_though_a_handover_and_a_recovery_were_both_dropped() {
    let mut ring = Ring::new();
    ring.save("a", b"one");
    let mut lost = ring.fork();
    lost.hand_over();
    lost.recover();
    let dropped = floor_of_a_save(&mut lost);
    ring.recover();
    ring.split("b");
    assert!(reports_a_loss(&mut ring, &[dropped]), "the user is not told of the loss");
}

/// Neither handover begins a lineage.
#[test]
fn a_user_is_told_of_a_lost_save_though_an_order_completed_another_handover() {
    let mut ring = Ring::new();
    ring.save("a", b"one");
    let (mut lost, mut ordered) = (ring.fork(), ring.fork());
    lost.hand_over();
    let dropped = floor_of_a_save(&mut lost);
    ring.split("b");
    let last = epoch_changes(&ring)[0].last_header().clone();
    ordered.follow_recovery(last, (**ring.epoch_chain.committee()).clone()).unwrap();
    ring.epoch_chain = ordered.epoch_chain;
    assert!(reports_a_loss(&mut ring, &[dropped]), "the user is not told of the loss");
}

/// The second split gives the child ring's id to other keys, and the user's file stays in the parent.
#[test]
fn a_user_is_told_of_a_save_that_was_lost_with_a_split_though_the_ring_has_split_again() {
    let mut ring = Ring::new();
    ring.save("a", b"one");
    let dropped = floor_of_a_save(&mut ring.fork().split("a"));
    ring.recover();
    ring.split("b");
    assert!(reports_a_loss(&mut ring, &[dropped]), "the user is not told of the loss");
}

/// The ring's range gives the id of its child, and not of that child's.
#[test]
fn a_user_is_told_of_a_save_that_was_lost_with_two_splits() {
    let mut ring = Ring::new();
    ring.save("a", b"one");
    let dropped = floor_of_a_save(&mut ring.fork().split("0").split("a"));
    ring.recover();
    assert!(reports_a_loss(&mut ring, &[dropped]), "the user is not told of the loss");
}

/// The floor without the names of its committees, as if the ones that matter were too far back.
fn without_ancestry((id, floor): (RingId, Floor)) -> (RingId, Floor) {
    (id, Floor { ancestry: Default::default(), ..floor })
}

#[test]
fn a_floor_of_another_lineage_is_lost_however_many_epochs_were_dropped() {
    for has_own_recovery in [false, true] {
        let mut ring = Ring::new();
        ring.save("a", b"one");
        let mut lost = ring.fork();
        lost.hand_over();
        if has_own_recovery {
            lost.recover();
        }
        let dropped = without_ancestry(floor_of_a_save(&mut lost));
        ring.recover();
        ring.split("b");
        assert!(reports_a_loss(&mut ring, &[dropped]), "{has_own_recovery}");
    }
}

#[test]
fn a_split_that_was_dropped_is_reported_by_the_id_of_its_child_ring_alone() {
    let mut ring = Ring::new();
    ring.save("a", b"one");
    let dropped = without_ancestry(floor_of_a_save(&mut ring.fork().split("a")));
    ring.recover();
    assert!(reports_a_loss(&mut ring, &[dropped]));
}

/// No answer can reach the floor's epoch, so the read ends only with its time.
#[test]
fn a_user_is_told_of_a_lost_save_though_the_ring_has_yet_to_reach_its_epoch() {
    let mut ring = Ring::new();
    ring.save("a", b"one");
    let mut lost = ring.fork();
    lost.hand_over();
    lost.recover();
    let (id, dropped) = floor_of_a_save(&mut lost);
    ring.recover();
    let mut stage = announced(&ring);
    stage.session.raise(id, dropped);
    stage.read(&ring, PLAIN);
    assert!(matches!(stage.wait_for_the_end(), Error::Rewound { .. }));
}

/// Returns the floor of a save after a handover. Then an order completes a split in its place, so many headers later.
fn complete_another_handover(ring: &mut Ring, later: usize) -> (RingId, Floor) {
    ring.save("a", b"one");
    let (mut lost, mut ordered) = (ring.fork(), ring.fork());
    lost.hand_over();
    (0..later).for_each(|_| _ = ring.certify(START, None));
    ring.split("z");
    let last = epoch_changes(ring)[0].last_header().clone();
    ordered.follow_recovery(last, (**ring.epoch_chain.committee()).clone()).unwrap();
    ring.epoch_chain = ordered.epoch_chain;
    floor_of_a_save(&mut lost)
}

/// The successor is recovered in its turn, so no announcement names its committee.
#[test]
fn a_user_is_told_of_a_lost_save_whatever_the_height_of_the_handover_that_was_completed() {
    for later in 0..5 {
        let mut ring = Ring::new();
        let dropped = complete_another_handover(&mut ring, later);
        ring.recover();
        assert!(reports_a_loss(&mut ring, &[dropped]), "{later} headers later");
    }
}

// Known issue K60f. A cut does not name the handover that it completed, and the announcement names a later committee.
#[test]
#[should_panic(expected = "the user is not told of the loss")]
fn a_user_is_told_of_a_lost_save_though_the_completed_handover_was_followed_by_another() {
    let mut ring = Ring::new();
    let dropped = complete_another_handover(&mut ring, 0);
    ring.split("y");
    assert!(reports_a_loss(&mut ring, &[dropped]), "the user is not told of the loss");
}

#[test]
fn a_higher_floor_in_the_history_that_goes_on_hides_no_loss() {
    let mut ring = Ring::new();
    let dropped = complete_another_handover(&mut ring, 0);
    (0..9).for_each(|_| _ = ring.certify(START, None));
    let kept = floor_of_a_save(&mut ring);
    assert!(!reports_a_loss(&mut ring, &[kept]));
    assert!(reports_a_loss(&mut ring, &[dropped, kept]) && reports_a_loss(&mut ring, &[kept, dropped]));

    let mut ring = Ring::new();
    let mut lost = ring.fork();
    lost.hand_over();
    let dropped = without_ancestry(floor_of_a_save(&mut lost));
    ring.recover();
    ring.split("z");
    let kept = without_ancestry(floor_of_a_save(&mut ring));
    assert!(reports_a_loss(&mut ring, &[dropped, kept]) && reports_a_loss(&mut ring, &[kept, dropped]));
}

/// The child ring had a recovery of its own. The ring's range no longer gives the child's id, which no ring has now.
#[test]
fn a_user_is_told_of_a_dropped_child_ring_by_the_ring_that_it_left() {
    let mut ring = Ring::new();
    ring.save("a", b"one");
    let mut lost = ring.fork().split("a");
    lost.recover();
    let dropped = floor_of_a_save(&mut lost);
    ring.recover();
    ring.split("b");
    assert!(reports_a_loss(&mut ring, &[dropped]));
}

/// The ring that has the key now is none that the floor descends from, and the user already has a floor in it.
#[test]
fn a_user_is_told_of_a_dropped_split_in_a_child_ring_that_was_made_later() {
    let mut ring = Ring::new();
    ring.save("a", b"one");
    let dropped = floor_of_a_save(&mut ring.fork().split("0").split("a"));
    ring.recover();
    ring.split("b");
    let mut later = ring.split("a");
    let kept = floor_of_a_save(&mut later);
    let mut stage = announced(&ring);
    announce(&mut stage, &later);
    [dropped, kept].into_iter().for_each(|(id, floor)| stage.session.raise(id, floor));
    let latest = later.save("a", b"2nd");
    let (server, read) = stage.read(&later, PLAIN);
    stage.reply(server, honest(&latest, &read, b"2nd"));
    assert!(matches!(stage.result(), Some(Err(Error::Rewound { .. }))));
}

// Known issue K60f. The floor's ancestry does not reach back to a ring that still exists, or to that ring's child.
#[test]
#[should_panic(expected = "the user is not told of the loss")]
fn a_user_is_told_of_a_save_that_was_lost_with_more_splits_than_a_floor_names() {
    let mut ring = Ring::new();
    ring.save("a", b"one");
    let mut lost = (1..=9).fold(ring.fork(), |mut lost, at| lost.split(&at.to_string()));
    let dropped = floor_of_a_save(&mut lost);
    ring.recover();
    assert!(reports_a_loss(&mut ring, &[dropped]), "the user is not told of the loss");
}

#[test]
fn a_loss_in_one_half_of_a_split_is_not_reported_in_the_other() {
    let mut ring = Ring::new();
    ring.recover();
    let mut upper = ring.split("a");
    upper.save("a", b"one");
    let before = floor_of_a_save(&mut upper);
    ring.certify(START, None);
    let mut stage = announced(&upper);
    let lost = Floor { epoch: Epoch(2), height: Height(99), ..Floor::default() };
    ring.recover();
    announce(&mut stage, &ring);
    stage.session.raise(before.0, before.1);
    stage.session.raise(ring.epoch_chain.ring(), lost);
    let latest = upper.save("a", b"2nd");
    let (server, read) = stage.read(&upper, PLAIN);
    stage.reply(server, honest(&latest, &read, b"2nd"));
    assert!(matches!(stage.result(), Some(Ok(_))));
}

/// Checks that the process's read asks for the catalog, takes no answer, and says in the end that work may be lost. The
/// next read is asked again once the process has the announcement, and its result is returned.
fn read_through_a_dispute(stage: &mut Stage, ring: &mut Ring) -> Result<Done, Error> {
    (0..9).for_each(|_| _ = ring.certify(START, None));
    let latest = ring.save("a", b"2nd");
    let read_in_vain = |stage: &mut Stage| {
        let (server, read) = stage.read(ring, PLAIN);
        stage.reply(server, honest(&latest, &read, b"2nd"));
        assert!(stage.result().is_none() && stage.wants_the_layout() && stage.liars().is_empty());
    };
    stage.timeout = std::time::Duration::from_millis(500);
    read_in_vain(stage);
    assert!(matches!(stage.wait_for_the_end(), Error::Disputed { .. }));
    read_in_vain(stage);
    announce(stage, ring);
    let (server, read) = stage.asked();
    stage.reply(server, honest(&latest, &read, b"2nd"));
    stage.result().expect("the read ends")
}

/// Until the announcement, this process has what the one on a voided order has below.
#[test]
fn a_floor_from_a_rival_order_is_reported_as_lost_once_the_catalog_says_so() {
    let mut ring = Ring::new();
    let mut rival = ring.fork();
    rival.save("a", b"one");
    rival.recover();
    let (id, dropped) = floor_of_a_save(&mut rival);
    ring.recover();
    let mut stage = Stage::new(&ring, HOME, owner());
    stage.core.cluster_view().follow(id, &epoch_changes(&ring)).unwrap();
    stage.session.raise(id, dropped);
    assert!(matches!(read_through_a_dispute(&mut stage, &mut ring), Err(Error::Rewound { .. })));
}

// Known issue K60f. A memory of format 3 kept no lineage, and this one has since lost the epoch changes too.
#[test]
#[should_panic(expected = "the user is not told of the loss")]
fn a_user_is_told_of_a_dropped_epoch_though_her_floor_is_of_the_format_before() {
    let mut ring = Ring::new();
    ring.save("a", b"one");
    let mut lost = ring.fork();
    lost.hand_over();
    let (id, dropped) = floor_of_a_save(&mut lost);
    ring.recover();
    let dropped = (id, Floor { lineage: None, ancestry: Default::default(), ..dropped });
    assert!(reports_a_loss(&mut ring, &[dropped]), "the user is not told of the loss");
}

/// A ring whose first recovery order was voided by a higher header, and a process that has followed that order. The
/// second order names the same members, and loses nothing.
fn on_a_voided_order() -> (Ring, Stage) {
    let mut ring = Ring::new();
    let (mut stage, mut voided) = (Stage::new(&ring, HOME, owner()), ring.fork());
    voided.recover();
    stage.core.cluster_view().follow(ring.epoch_chain.ring(), &epoch_changes(&voided)).unwrap();
    ring.save("a", b"one");
    ring.recover();
    (ring, stage)
}

/// The two orders name the same members, so the process can follow the other's handovers too.
#[test]
fn a_process_on_a_voided_order_takes_no_floor_from_the_other_committee() {
    for has_handed_over in [false, true] {
        let mut ring = Ring::new();
        let (mut stage, mut voided) = (Stage::new(&ring, HOME, owner()), ring.fork());
        voided.recover();
        stage.core.cluster_view().follow(ring.epoch_chain.ring(), &epoch_changes(&voided)).unwrap();
        ring.save("a", b"one");
        ring.recover_into(Era(2));
        if has_handed_over {
            ring.hand_over_in(Epoch(1));
        }
        let seen = ring.save("a", b"two");
        let (server, read) = stage.read(&ring, PLAIN);
        stage.reply(server, honest(&seen, &read, b"two"));
        assert!(stage.result().is_none() && stage.liars().is_empty());
        announce(&mut stage, &ring);
        let (server, read) = stage.asked();
        stage.reply(server, honest(&seen, &read, b"two"));
        assert!(matches!(stage.result(), Some(Ok(Done::Read(_)))));
        assert!(!reports_a_loss(&mut ring, &Vec::from_iter(stage.session.floors())));
        // What the voided committee has itself saved is lost.
        assert!(reports_a_loss(&mut ring, &[floor_of_a_save(&mut voided)]));
    }
}

/// Members of another committee with the same number can draw a ring into their views (rule V1).
#[test]
fn an_announced_committee_is_believed_in_any_view() {
    let mut ring = Ring::new();
    ring.recover();
    ring.view = View(u64::MAX);
    assert!(!reports_a_loss(&mut ring, &[]));
}

/// The old members came back and handed over, so the ring that goes on has no cut.
#[test]
fn a_user_is_told_of_a_save_under_an_order_that_was_given_up() {
    let mut ring = Ring::new();
    let mut voided = ring.fork();
    voided.recover();
    let dropped = floor_of_a_save(&mut voided);
    ring.hand_over();
    let kept = floor_of_a_save(&mut ring);
    for floors in [&[dropped][..], &[dropped, kept]] {
        let mut stage = Stage::new(&ring, HOME, owner());
        stage.core.cluster_view().follow(dropped.0, &epoch_changes(&ring)).unwrap();
        floors.iter().for_each(|(id, floor)| stage.session.raise(*id, *floor));
        assert!(matches!(read_through_a_dispute(&mut stage, &mut ring), Err(Error::Voided { .. })));
    }
}

// Known issue K60g. The two committees are in one span of views, so the process gives its floor the voided lineage.
#[test]
#[should_panic(expected = "a loss is reported that did not happen")]
fn a_user_who_has_read_under_a_voided_order_is_told_of_no_loss() {
    let (mut ring, mut stage) = on_a_voided_order();
    let seen = ring.save("a", b"two");
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&seen, &read, b"two"));
    assert!(matches!(stage.result(), Some(Ok(Done::Read(_)))));
    let floors = Vec::from_iter(stage.session.floors());
    assert!(!reports_a_loss(&mut ring, &floors), "a loss is reported that did not happen");
}

/// Ends epoch 0 with a new key for the member that never signs here. Each view gives another committee.
fn hand_over_to_the_same_quorum(ring: &mut Ring, view: View) {
    let identity = secret("identity", 30);
    let voting = OfferedKey::new(&secret("new voting", 30), identity.public());
    ring.view = view;
    ring.apply(&identity, "", Op::Rekey { epoch: Epoch(0), voting });
}

/// A ring whose handover an order has completed, and one in which another handover, which saved nothing, took its place.
pub fn completed_and_dropped_handovers() -> (Ring, Ring) {
    let mut ring = Ring::new();
    let (mut dropped, mut ordered) = (ring.fork(), ring.fork());
    hand_over_to_the_same_quorum(&mut dropped, View(0));
    hand_over_to_the_same_quorum(&mut ring, View(1));
    let last = epoch_changes(&ring)[0].last_header().clone();
    ordered.follow_recovery(last, (**ring.epoch_chain.committee()).clone()).unwrap();
    ring.epoch_chain = ordered.epoch_chain;
    (ring, dropped)
}

/// Whether a process that has followed `followed`, and has then read from `ring`, fails to read once it has the announcement.
fn is_misled_by(followed: &Ring, ring: &mut Ring) -> bool {
    let mut stage = Stage::new(ring, HOME, owner());
    stage.core.cluster_view().follow(ring.epoch_chain.ring(), &epoch_changes(followed)).unwrap();
    let seen = ring.save("a", b"two");
    let read_it = |stage: &mut Stage| {
        let (server, read) = stage.read(ring, PLAIN);
        stage.reply(server, honest(&seen, &read, b"two"));
        stage.result()
    };
    read_it(&mut stage);
    announce(&mut stage, ring);
    matches!(read_it(&mut stage), Some(Err(Error::Rewound { .. } | Error::Voided { .. })))
}

// Known issue K60g. Both handovers carry on the same span, so the process gives its floor the dropped one's name.
#[test]
#[should_panic(expected = "a loss is reported that did not happen")]
fn a_user_who_has_only_followed_a_dropped_handover_is_told_of_no_loss() {
    let (mut ring, dropped) = completed_and_dropped_handovers();
    assert!(!is_misled_by(&dropped, &mut ring), "a loss is reported that did not happen");
}

#[test]
fn a_user_who_has_only_followed_an_order_that_was_given_up_is_told_of_no_loss() {
    let mut ring = Ring::new();
    let mut voided = ring.fork();
    voided.recover();
    hand_over_to_the_same_quorum(&mut ring, View(0));
    assert!(!is_misled_by(&voided, &mut ring), "a loss is reported that did not happen");
}

// Known issue K60g. The floor is in another history, and that is put down to a recovery which lost nothing.
#[test]
#[should_panic(expected = "a loss is reported that did not happen")]
fn a_user_who_has_read_a_forged_chain_is_told_of_no_loss_by_an_earlier_recovery() {
    let mut ring = Ring::new();
    ring.recover();
    let mut thief = ring.fork();
    thief.split("y");
    let forged = floor_of_a_save(&mut thief);
    ring.split("z");
    assert!(!reports_a_loss(&mut ring, &[forged]), "a loss is reported that did not happen");
}

/// The process is on a voided order, whose span does not give it away. Its floor cannot rise during the dispute.
#[test]
fn a_save_is_confirmed_only_once_a_dispute_is_settled() {
    let (mut ring, mut stage) = on_a_voided_order();
    let (id, floor) = floor_of_a_save(&mut ring);
    stage.session.raise(id, floor);
    let prepared = stage.save(&ring);
    let saved = order(&mut ring, &stage, &prepared);
    stage.reply(ServerId(0), answer(&saved, &prepared));
    assert!(stage.wants_the_layout() && stage.liars().is_empty());
    announce(&mut stage, &ring);
    stage.sent();
    stage.pass_time(PATIENCE / 2);
    assert!(!stage.sent().is_empty(), "the save has ended, or does not ask again");
    stage.reply(ServerId(0), answer(&saved, &prepared));
    assert!(matches!(stage.result(), Some(Ok(Done::Updated(_)))));
    assert_eq!(stage.session.floor(id).height, saved.certificate.header.height, "a read may miss the save");
}

/// Until it reads the announcement, the process cannot tell which of the two orders was voided.
#[test]
fn a_process_on_a_voided_order_reports_no_loss_for_a_floor_from_the_later_one() {
    let (mut ring, mut stage) = on_a_voided_order();
    let (id, floor) = floor_of_a_save(&mut ring);
    stage.session.raise(id, floor);
    read_through_a_dispute(&mut stage, &mut ring).unwrap();
}

// Known issue K60g. As the test above, with no announcement.
#[test]
#[should_panic(expected = "the read ends")]
fn a_process_on_a_voided_order_needs_no_catalog_to_end_its_read() {
    let (mut ring, mut stage) = on_a_voided_order();
    let (id, floor) = floor_of_a_save(&mut ring);
    stage.session.raise(id, floor);
    let latest = ring.save("a", b"2nd");
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&latest, &read, b"2nd"));
    let result = stage.result().expect("the read ends");
    assert!(!matches!(result, Err(Error::Rewound { .. })), "a loss is reported that did not happen");
}

/// Every history of four steps that loses nothing. Each process starts from the announcement of some step, follows the
/// rest, and has the floors of all the processes before it. Its lineage must be the members'.
#[test]
fn no_loss_is_reported_after_recoveries_and_splits_that_lose_nothing() {
    for history in 0..4usize.pow(4) {
        let (mut ring, mut floors, mut earlier) = (Ring::new(), Vec::new(), Vec::new());
        for (step, (lower, upper)) in [("0", "z"), ("1", "y"), ("2", "x"), ("3", "w")].into_iter().enumerate()
        {
            earlier.push(announced(&ring));
            let (mut ordered, parent, ended) =
                (ring.fork(), ring.epoch_chain.ring(), ring.epoch_chain.committee().epoch);
            match history >> (2 * step) & 3 {
                0 => ring.recover(),
                1 => ring = ring.split(lower),
                2 => _ = ring.split(upper),
                _ => {
                    ring.split(upper);
                    let last = ring.epoch_chain.since(ended)[0].last_header().clone();
                    ordered.follow_recovery(last, (**ring.epoch_chain.committee()).clone()).unwrap();
                    ring.epoch_chain = ordered.epoch_chain;
                }
            }
            let (id, seen) = (ring.epoch_chain.ring(), ring.save("a", b"two"));
            let lineage = ring.epoch_chain.lineage(ended.next());
            earlier
                .iter_mut()
                .for_each(|it| it.core.cluster_view().follow(parent, ring.epoch_chain.since(ended)).unwrap());
            for stage in earlier.iter_mut().chain([&mut announced(&ring)]) {
                floors.iter().rev().for_each(|(id, floor)| stage.session.raise(*id, *floor));
                let (server, read) = stage.read(&ring, PLAIN);
                stage.reply(server, honest(&seen, &read, b"two"));
                let result = stage.result();
                assert!(matches!(result, Some(Ok(_))), "history {history}, step {step}: {result:?}");
                assert_eq!(stage.session.floor(id).lineage, Some(lineage), "history {history}, step {step}");
                floors.push((id, stage.session.floor(id)));
            }
        }
    }
}

/// The user's floor in the lower half is no higher than the split, so only the header's range gives the answer away.
#[test]
fn a_listing_from_before_a_split_is_refused_once_the_upper_half_is_known() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    ring.save("a", b"one");
    let (mut child_ring, undivided) = ring.split_and_certify("a");
    stage.core.cluster_view().follow(ring.epoch_chain.ring(), &epoch_changes(&ring)).unwrap();
    let newer = child_ring.save("a", b"two");
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&newer, &read, b"two"));
    assert!(matches!(stage.result(), Some(Ok(_))));

    let query =
        Query::List { prefix: ring.key(""), from: String::new(), delimiter: None, deleted: false, limit: 9 };
    stage.start(Operation::Read { query, span: None, recency: PLAIN });
    let (server, read) = stage.asked();
    stage
        .reply(server, Reply::Answer { answer: undivided.answer(&read.query), freshness: None, slice: None });
    assert!(stage.result().is_none(), "it lists the first version of the file");
    let (server, read) = stage.asked();
    let answer = ring.certify(START, None).answer(&read.query);
    stage.reply(server, Reply::Answer { answer, freshness: None, slice: None });
    assert!(matches!(stage.result(), Some(Ok(_))));
}

/// Rule F5. Those who hold the split's certificate and those who follow the order must be in the same two rings.
#[test]
fn an_order_completes_only_the_split_that_its_header_names() {
    let mut ring = Ring::new();
    let mut unaware = ring.fork();
    let (child_ring, split) = ring.split_and_certify("m");
    let (last, lower) = (&split.certificate.header, Committee::clone(ring.epoch_chain.committee()));
    let elsewhere =
        Committee { range: KeyRange { end: ring.key("t"), ..lower.range.clone() }, ..lower.clone() };
    assert!(unaware.follow_recovery(last.clone(), elsewhere).is_err());

    unaware.follow_recovery(last.clone(), lower).unwrap();
    assert_eq!(unaware.epoch_chain.committee(), ring.epoch_chain.committee());
    let ordered = unaware.epoch_chain.child_rings(Epoch(0)).next().unwrap();
    assert_eq!(ordered.committee(), child_ring.epoch_chain.committee());
}
