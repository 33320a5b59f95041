//! What a user is told when a ring has had two histories (rules T3 to T5). She reads the file "a", which goes to the
//! child ring when the ring splits there.

use std::sync::Arc;
use std::time::Duration;

use keel_client::core::{Done, Floor};
use keel_client::{Error, Recency};
use keel_proof::catalog::{Announcement, Record};
use keel_proof::*;
use keel_wire::Message;
use keel_wire::consensus::ToConsensus;
use keel_wire::reply::{Declined, Reply};

use crate::reads::{PLAIN, honest};
use crate::ring::{HOME, Moment, Ring, START, owner, secret};
use crate::splits::epoch_changes;
use crate::stage::Stage;
use crate::updates::{answer, order};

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
    directory.amend(Record::Announcement(Box::new(Announcement { committee, cuts: Vec::new() })));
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
    directory.amend(Record::Announcement(Box::new(Announcement { committee, cuts: Vec::new() })));
    stage.core.cluster_view().amend(Arc::new(directory));
}

/// Saves, and returns the floor of a process that has followed the ring from its founding and read that save.
pub fn floor_of_a_save(ring: &mut Ring) -> Floor {
    let mut stage = Stage::new(ring, HOME, owner());
    for epoch_change in epoch_changes(ring) {
        stage.core.cluster_view().follow(epoch_change.ring().unwrap(), &[epoch_change]).unwrap();
    }
    let seen = ring.save("a", b"two");
    read_at(&mut stage, ring, &seen, b"two").unwrap();
    let [floor] = floors_of(&stage).try_into().unwrap();
    floor
}

fn floors_of(stage: &Stage) -> Vec<Floor> {
    stage.session.floors().iter().cloned().collect()
}

/// A plain read, which honest servers answer from this header. It may need a second request, but no timeout.
fn read_at(stage: &mut Stage, ring: &Ring, moment: &Moment, bytes: &[u8]) -> Result<Done, Error> {
    let (mut server, mut read) = stage.read(ring, PLAIN);
    for _ in 0..2 {
        let header = &moment.certificate.header;
        let is_served = read.nonce.is_some() || read.floor.is_reached_by(header);
        let behind = Reply::Declined(Declined::Behind(Some(header.time)));
        stage.reply(server, if is_served { honest(moment, &read, bytes) } else { behind });
        assert_eq!(stage.liars(), []);
        match stage.result() {
            Some(result) => return result,
            None => (server, read) = stage.asked(),
        }
    }
    panic!("the read does not end")
}

/// Whether a new process that has merged these floors reports a loss. If not, its read succeeds.
pub fn reports_a_loss<'a>(ring: &mut Ring, floors: impl IntoIterator<Item = &'a Floor>) -> bool {
    let mut stage = announced(ring);
    floors.into_iter().for_each(|floor| stage.session.raise(floor.clone()));
    (0..9).for_each(|_| _ = ring.certify(START, None));
    let latest = ring.save("a", b"2nd");
    let result = read_at(&mut stage, ring, &latest, b"2nd");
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
        assert!(kept.iter().all(|floor| !reports_a_loss(&mut ring, [floor])));
        assert!(!reports_a_loss(&mut ring, &kept));
        assert!(dropped.iter().all(|floor| reports_a_loss(&mut ring, [floor])));
        assert!(reports_a_loss(&mut ring, [&dropped[0], &kept[1]]), "a merge hides the loss");
        assert!(reports_a_loss(&mut ring, [&kept[1], &dropped[0]]), "a merge hides the loss");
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
    stage.session.raise(unheard_of);
    // That split has happened, so an answer of the undivided ring is only old.
    let latest = ring.save("a", b"2nd");
    let (server, read) = stage.read(&ring, Recency::Fresh);
    stage.reply(server, honest(&latest, &read, b"2nd"));
    assert!(stage.result().is_none());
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

/// Neither handover begins an era.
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

#[test]
fn a_floor_of_another_era_is_lost_however_many_epochs_were_dropped() {
    for has_own_recovery in [false, true] {
        let mut ring = Ring::new();
        ring.save("a", b"one");
        let mut lost = ring.fork();
        lost.hand_over();
        if has_own_recovery {
            lost.recover();
        }
        let dropped = floor_of_a_save(&mut lost);
        ring.recover();
        ring.split("b");
        assert!(reports_a_loss(&mut ring, &[dropped]), "{has_own_recovery}");
    }
}

#[test]
fn a_user_is_told_of_a_lost_save_though_the_ring_has_yet_to_reach_its_epoch() {
    let mut ring = Ring::new();
    ring.save("a", b"one");
    let mut lost = ring.fork();
    lost.hand_over();
    lost.recover();
    let dropped = floor_of_a_save(&mut lost);
    ring.recover();
    let mut stage = announced(&ring);
    stage.session.raise(dropped);
    let latest = ring.certify(START, None);
    assert!(matches!(read_at(&mut stage, &ring, &latest, b"one"), Err(Error::Rewound { .. })));
}

/// Returns the floor of a save after a handover. Then an order completes a split in its place, so many headers later.
fn complete_another_handover(ring: &mut Ring, later: usize) -> Floor {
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

#[test]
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
    assert!(!reports_a_loss(&mut ring, [&kept]));
    assert!(reports_a_loss(&mut ring, [&dropped, &kept]) && reports_a_loss(&mut ring, [&kept, &dropped]));

    let mut ring = Ring::new();
    let mut lost = ring.fork();
    lost.hand_over();
    let dropped = floor_of_a_save(&mut lost);
    ring.recover();
    ring.split("z");
    let kept = floor_of_a_save(&mut ring);
    assert!(reports_a_loss(&mut ring, [&dropped, &kept]) && reports_a_loss(&mut ring, [&kept, &dropped]));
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
    [dropped, kept].into_iter().for_each(|floor| stage.session.raise(floor));
    let latest = later.save("a", b"2nd");
    let (server, read) = stage.read(&later, PLAIN);
    stage.reply(server, honest(&latest, &read, b"2nd"));
    assert!(matches!(stage.result(), Some(Err(Error::Rewound { .. }))));
}

#[test]
fn a_user_is_told_of_a_save_that_was_lost_with_many_splits() {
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
    let lost = Floor::at(&ring.fork().save("0", b"lost").certificate.header);
    ring.recover();
    announce(&mut stage, &ring);
    [before, lost].into_iter().for_each(|floor| stage.session.raise(floor));
    let latest = upper.save("a", b"2nd");
    let (server, read) = stage.read(&upper, PLAIN);
    stage.reply(server, honest(&latest, &read, b"2nd"));
    assert!(matches!(stage.result(), Some(Ok(_))));
}

#[test]
fn a_floor_from_a_rival_order_is_reported_as_lost_without_the_catalog() {
    let mut ring = Ring::new();
    let mut rival = ring.fork();
    rival.save("a", b"one");
    rival.recover();
    let dropped = floor_of_a_save(&mut rival);
    ring.recover();
    let mut stage = Stage::new(&ring, HOME, owner());
    stage.core.cluster_view().follow(ring.epoch_chain.ring(), &epoch_changes(&ring)).unwrap();
    stage.session.raise(dropped);
    let latest = ring.save("a", b"2nd");
    assert!(matches!(read_at(&mut stage, &ring, &latest, b"2nd"), Err(Error::Rewound { .. })));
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
fn a_process_on_a_voided_order_follows_the_later_one_and_knows_what_is_lost() {
    for has_handed_over in [false, true] {
        let mut ring = Ring::new();
        let (mut stage, mut voided) = (Stage::new(&ring, HOME, owner()), ring.fork());
        voided.recover();
        stage.core.cluster_view().follow(ring.epoch_chain.ring(), &epoch_changes(&voided)).unwrap();
        ring.save("a", b"one");
        ring.recover();
        if has_handed_over {
            ring.hand_over_in(Epoch(1));
        }
        let seen = ring.save("a", b"two");
        let (server, read) = stage.read(&ring, PLAIN);
        stage.reply(server, honest(&seen, &read, b"two"));
        assert!(matches!(stage.result(), Some(Ok(Done::Read(_)))) && stage.liars().is_empty());
        assert!(!reports_a_loss(&mut ring, &floors_of(&stage)));
        // What the voided committee has itself saved is lost.
        assert!(reports_a_loss(&mut ring, &[floor_of_a_save(&mut voided)]));
    }
}

/// The old members came back and handed over. The order's era is the higher, so they are only behind, until a later
/// recovery goes on from them.
#[test]
fn a_user_who_saved_under_an_order_that_was_given_up_never_reads_without_that_save() {
    let mut ring = Ring::new();
    let mut voided = ring.fork();
    voided.recover();
    let dropped = floor_of_a_save(&mut voided);
    ring.hand_over();
    let (kept, latest) = (floor_of_a_save(&mut ring), ring.save("a", b"2nd"));
    let mut stage = announced(&ring);
    [&dropped, &kept].into_iter().for_each(|floor| stage.session.raise(floor.clone()));
    let (server, read) = stage.read(&ring, Recency::Fresh);
    stage.reply(server, honest(&latest, &read, b"2nd"));
    assert!(stage.result().is_none());
    ring.recover();
    assert!(reports_a_loss(&mut ring, [&dropped]) && reports_a_loss(&mut ring, [&dropped, &kept]));
}

#[test]
fn a_user_who_has_read_under_a_voided_order_is_told_of_no_loss() {
    let (mut ring, mut stage) = on_a_voided_order();
    let seen = ring.save("a", b"two");
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&seen, &read, b"two"));
    announce(&mut stage, &ring);
    read_at(&mut stage, &ring, &seen, b"two").unwrap();
    let floors = floors_of(&stage);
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
fn completed_and_dropped_handovers() -> (Ring, Ring) {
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
    matches!(read_it(&mut stage), Some(Err(Error::Rewound { .. })))
}

#[test]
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

/// What she read is not in the ring, whatever the cause. That an earlier recovery lost nothing does not matter.
#[test]
fn a_user_who_has_read_a_forged_chain_is_told_that_the_ring_lacks_it() {
    let mut ring = Ring::new();
    ring.recover();
    let (kept, mut thief) = (floor_of_a_save(&mut ring), ring.fork());
    thief.split("y");
    let forged = floor_of_a_save(&mut thief);
    ring.split("z");
    assert!(reports_a_loss(&mut ring, [&forged]) && !reports_a_loss(&mut ring, [&kept]));
}

#[test]
fn a_save_raises_the_floor_and_hides_no_loss() {
    let mut ring = Ring::new();
    let dropped = floor_of_a_save(&mut ring.fork());
    ring.recover();
    let mut stage = announced(&ring);
    stage.session.raise(dropped.clone());
    let prepared = stage.save(&ring);
    let saved = order(&mut ring, &stage, &prepared);
    stage.reply(ServerId(0), answer(&saved, &prepared));
    assert!(matches!(stage.result(), Some(Ok(Done::Updated(_)))));
    let Err(Error::Rewound { lost, .. }) = read_at(&mut stage, &ring, &saved, b"one") else {
        panic!("no loss")
    };
    stage.session.accept_loss(&lost);
    // Another process still has the lost floor.
    stage.session.raise(dropped);
    assert_eq!(floors_of(&stage), [Floor::at(&saved.certificate.header)], "a read may miss the save");
    read_at(&mut stage, &ring, &saved, b"one").unwrap();
}

#[test]
fn a_process_on_a_voided_order_reports_no_loss_for_a_floor_from_the_later_one() {
    let (mut ring, mut stage) = on_a_voided_order();
    let floor = floor_of_a_save(&mut ring);
    stage.session.raise(floor);
    announce(&mut stage, &ring);
    let latest = ring.save("a", b"2nd");
    read_at(&mut stage, &ring, &latest, b"2nd").unwrap();
}

/// As the test above, with no announcement.
#[test]
fn a_process_on_a_voided_order_needs_no_catalog_to_end_its_read() {
    let (mut ring, mut stage) = on_a_voided_order();
    let floor = floor_of_a_save(&mut ring);
    stage.session.raise(floor);
    let latest = ring.save("a", b"2nd");
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&latest, &read, b"2nd"));
    let result = stage.result().expect("the read ends");
    assert!(!matches!(result, Err(Error::Rewound { .. })), "a loss is reported that did not happen");
}

/// Every history of four steps that loses nothing. Each process starts from the announcement of some step, follows the
/// rest, and has the floors of all the processes before it.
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
            let seen = ring.save("a", b"two");
            earlier
                .iter_mut()
                .for_each(|it| it.core.cluster_view().follow(parent, ring.epoch_chain.since(ended)).unwrap());
            for stage in earlier.iter_mut().chain([&mut announced(&ring)]) {
                floors.iter().rev().for_each(|floor: &Floor| stage.session.raise(floor.clone()));
                let (server, read) = stage.read(&ring, PLAIN);
                stage.reply(server, honest(&seen, &read, b"two"));
                let result = stage.result();
                assert!(matches!(result, Some(Ok(_))), "history {history}, step {step}: {result:?}");
                let of_key = Vec::from_iter(
                    floors_of(stage).into_iter().filter(|it| it.range.contains(&ring.key("a"))),
                );
                assert_eq!(of_key.len(), 1, "history {history}, step {step}");
                floors.extend(floors_of(stage));
            }
        }
    }
}

/// A ring whose disks were all put back, after the user had seen `lost` more headers. It has made `made` since.
fn restored(lost: usize, made: usize) -> (Ring, Stage, Moment) {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    ring.save("a", b"one");
    let mut before = ring.fork();
    let seen = (0..lost).map(|_| before.save("a", b"two")).last().unwrap();
    read_at(&mut stage, &before, &seen, b"two").unwrap();
    stage.pass_time(Duration::from_secs(6));
    let latest = (0..made).map(|_| ring.certify(stage.now.time, None)).last().unwrap();
    (ring, stage, latest)
}

/// The era, the epoch and the view are the same in both histories.
#[test]
fn a_user_is_told_at_once_that_all_the_disks_were_put_back() {
    for (lost, made) in [(1, 9), (9, 1)] {
        let (ring, mut stage, latest) = restored(lost, made);
        assert!(matches!(read_at(&mut stage, &ring, &latest, b"one"), Err(Error::Rewound { .. })));
    }
}

#[test]
fn a_user_is_told_of_another_history_though_no_quorum_confirms_it() {
    let (ring, mut stage, latest) = restored(1, 9);
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&latest, &read, b"one"));
    assert!(stage.result().is_none() && matches!(stage.wait_for_the_end(), Error::Rewound { .. }));
}

#[test]
fn a_replay_of_the_abandoned_history_shows_no_loss() {
    let mut ring = Ring::new();
    ring.save("a", b"one");
    let mut before = ring.fork();
    let abandoned = (0..9).map(|_| before.save("a", b"two")).last().unwrap();
    let mut stage = Stage::new(&ring, HOME, owner());
    let latest = ring.certify(START + Duration::from_secs(6), None);
    read_at(&mut stage, &ring, &latest, b"one").unwrap();
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&abandoned, &read, b"two"));
    let (server, read) = stage.asked();
    stage.reply(server, honest(&latest, &read, b"one"));
    assert!(matches!(stage.result(), Some(Ok(_))));
}

#[test]
fn an_answer_of_another_term_needs_the_proof() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    stage.session.raise(floor_of_a_save(&mut ring));
    ring.view = View(1);
    let latest = ring.save("a", b"2nd");
    let (server, mut read) = stage.read(&ring, PLAIN);
    read.floor.marks.clear();
    stage.reply(server, honest(&latest, &read, b"2nd"));
    assert!(stage.result().is_none() && stage.liars() == [server]);
}

#[test]
fn a_change_of_leader_costs_a_save_no_message_and_leaves_one_floor() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    stage.session.raise(floor_of_a_save(&mut ring));
    let (earlier, prepared) = (stage.session.floors(), stage.save(&ring));
    let Message::Consensus(ToConsensus::Submit { reply_to, .. }) = stage.sent().remove(0).1 else { panic!() };
    ring.view = View(1);
    let saved = order(&mut ring, &stage, &prepared);
    let answer = saved.answer_about(&Query::Outcome(prepared.request_key()), reply_to.mark.as_slice());
    stage.reply(ServerId(0), Reply::Answer { answer, freshness: None, slice: None });
    let Some(Ok(Done::Updated(outcome))) = stage.result() else { panic!("it is not saved") };
    assert!(outcome.certificate.lookup(&Query::Outcome(prepared.request_key()), &outcome.proof).is_ok());
    // Another process, which still has the earlier floor, needs no proof of its own.
    stage.session.merge(earlier);
    assert_eq!(
        Vec::from_iter(floors_of(&stage).iter().map(|it| it.mark.height)),
        [saved.certificate.header.height]
    );
}

/// More than one node of the list holds, so that the proof of one floor does not happen to show the next.
fn pass_many_terms(ring: &mut Ring) {
    for _ in 0..100 {
        ring.view = ring.view.next();
        ring.certify(START, None);
    }
}

#[test]
fn more_floors_than_one_answer_proves_are_all_checked() {
    for dropped_at in [None, Some(0), Some(6), Some(13)] {
        let (mut ring, mut floors) = (Ring::new(), Vec::new());
        for view in 0..14 {
            pass_many_terms(&mut ring);
            floors.push(floor_of_a_save(&mut ring));
            floors.extend((dropped_at == Some(view)).then(|| floor_of_a_save(&mut ring.fork())));
        }
        ring.recover();
        assert_eq!(reports_a_loss(&mut ring, &floors), dropped_at.is_some());
    }
}

#[test]
fn a_proof_in_one_half_of_a_split_leaves_the_floor_of_the_other() {
    let mut ring = Ring::new();
    let old = ring.save("0", b"one");
    let (before, mut upper) = (floor_of_a_save(&mut ring), ring.split("a"));
    let mut stage = announced(&upper);
    stage.session.raise(before.clone());
    let latest = upper.save("a", b"2nd");
    read_at(&mut stage, &upper, &latest, b"2nd").unwrap();
    let lower = Vec::from_iter(floors_of(&stage).into_iter().filter(|it| it.range.contains(&ring.key("0"))));
    assert!(
        matches!(&lower[..], [floor] if floor.mark == before.mark && floor.mark.height > old.certificate.header.height)
    );
}

#[test]
fn bytes_are_called_lost_only_if_a_quorum_of_the_members_lacks_them() {
    for (lacking, is_lost) in [(2, false), (3, true)] {
        let ring = Ring::new();
        let mut stage = Stage::new(&ring, HOME, owner());
        let others = Vec::from_iter(ring.epoch_chain.committee().servers().skip(lacking));
        let mut asked = vec![stage.read(&ring, PLAIN).0];
        let error = loop {
            for server in asked {
                let why = if others.contains(&server) { Declined::Busy } else { Declined::NoContent };
                stage.reply(server, Reply::Declined(why));
            }
            asked = Vec::from_iter(stage.sent().into_iter().map(|(server, _)| server));
            match stage.result() {
                Some(result) => break result.unwrap_err(),
                None if asked.is_empty() => _ = stage.wait(),
                None => {}
            }
        };
        assert_eq!(matches!(error, Error::BytesLost(_)), is_lost, "{error}");
    }
}

/// The catalog goes on listing a child ring whose split was dropped.
#[test]
fn a_ring_is_read_after_a_recovery_has_dropped_a_split_that_the_client_knows() {
    let mut ring = Ring::new();
    ring.save("a", b"one");
    let mut lower = ring.fork();
    let mut stage = announced(&lower.split("a"));
    announce(&mut stage, &lower);
    ring.recover();
    announce(&mut stage, &ring);
    let latest = ring.certify(START, None);
    read_at(&mut stage, &ring, &latest, b"one").unwrap();
}

/// The first answer proves some of the floors. The next server is one header behind it, and above every floor.
#[test]
fn a_read_with_many_floors_takes_no_slower_server_for_a_loss() {
    for recency in [Recency::Fresh, PLAIN] {
        let mut ring = Ring::new();
        let mut stage = Stage::new(&ring, HOME, owner());
        for _ in 0..14 {
            stage.session.raise(floor_of_a_save(&mut ring));
            pass_many_terms(&mut ring);
        }
        let [earlier, later] = [(); 2].map(|()| ring.certify(START, None));
        let (server, read) = stage.read(&ring, recency);
        stage.reply(server, honest(&later, &read, b"two"));
        let (server, read) = stage.asked();
        stage.reply(server, honest(&earlier, &read, b"two"));
        assert_eq!(stage.liars(), []);
        let result = stage.result().unwrap_or_else(|| Err(stage.wait_for_the_end()));
        assert!(!matches!(result, Err(Error::Rewound { .. })), "a loss is reported that did not happen");
    }
}

#[test]
fn a_read_does_not_go_behind_what_was_kept_once_a_loss_is_accepted() {
    let mut ring = Ring::new();
    let (old, mut stage) = (ring.save("a", b"one"), Stage::new(&ring, HOME, owner()));
    ring.view = View(1);
    let kept = ring.save("a", b"two");
    read_at(&mut stage, &ring, &kept, b"two").unwrap();
    let mut before = ring.fork();
    let seen = before.save("a", b"3rd");
    read_at(&mut stage, &before, &seen, b"3rd").unwrap();
    let latest = ring.certify(START + Duration::from_secs(6), None);
    let Err(Error::Rewound { lost, .. }) = read_at(&mut stage, &ring, &latest, b"two") else {
        panic!("no loss")
    };
    stage.session.accept_loss(&lost);
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&old, &read, b"one"));
    assert!(stage.result().is_none(), "the read goes backward");
}
