//! Rule Q10: a secondary takes headers, and fetches the nodes that it lacks.

use keel_machine::Disk;
use keel_proof::content::ChunkId;
use keel_proof::map::each_hash;
use keel_proof::*;
use keel_wire::Tag;
use keel_wire::reads::{Purpose, Span, ToMirror, ToReads};
use keel_wire::reply::Reply;

use crate::copying::with_files_and;
use crate::ring::key;
use crate::world::{HOME, MEMBERLESS, RING, World, between_mirrors, ms};

fn fetches(world: &World, server: ServerId) -> usize {
    let is_fetch = |sent: &ToMirror| matches!(sent, ToMirror::Fetch(it) if it.purpose == Purpose::Read);
    world.traffic().filter(|(from, _, sent)| *from == server && is_fetch(sent)).count()
}

fn blocks_pushed_to(world: &World, server: ServerId) -> usize {
    let count = |(_, to, sent): (_, _, &ToMirror)| match sent {
        ToMirror::Push(push) if to == server => push.blocks.len(),
        _ => 0,
    };
    world.traffic().map(count).sum()
}

fn hold_back_fills(world: &mut World) {
    world.meddler = Box::new(|_, _, message| match between_mirrors(message) {
        Some(ToMirror::Fetched { purpose: Purpose::Stream, .. }) => None,
        _ => Some(ms(0)),
    });
}

/// The certificate that this server would show to a recovery.
fn shown(world: &mut World, server: ServerId) -> Option<Height> {
    let tag = world.reading("").tag;
    world.ask(server, ToReads::GetStatus(tag));
    let Reply::Holdings(holdings) = world.reply(tag) else { panic!() };
    Some(holdings.rings.into_iter().find(|held| held.ring == RING)?.certificate?.header.height)
}

fn has_stored_a_whole_map(world: &World, server: ServerId) -> bool {
    let disk = &world.disks[&server];
    let root = disk.checkpoints.lock().unwrap()[&RING].state.root();
    each_hash(&*disk.nodes(RING), root, |hash| assert!(disk.nodes(RING).node(hash).is_ok())).is_ok()
}

#[test]
fn a_secondary_that_was_never_asked_answers_its_first_read_with_one_fetch() {
    let mut world = with_files_and(12);
    let spare = world.ranked(HOME)[11];
    let began = world.now().instant;
    assert_eq!(world.cat(spare, "file 7"), b"7");
    assert!(world.now().instant.since(began) < ms(40));
    world.run_busy(ms(3000));
    assert_eq!((fetches(&world, spare), blocks_pushed_to(&world, spare)), (1, 0));
    assert!(world.disks[&spare].map(RING).len() < 12);
    let members = world.ring.members();
    let asks_a_member = |(_, to, sent): (_, _, &ToMirror)| {
        members.contains(&to) && matches!(sent, ToMirror::Fetch(it) if it.purpose == Purpose::Read)
    };
    assert!(!world.traffic().any(asks_a_member), "the site's keeper has the nodes");
}

#[test]
fn only_one_secondary_a_site_replays_an_unread_ring_and_seldom() {
    let mut world = with_files_and(4);
    world.sent.clear();
    world.run_busy(ms(4000));
    let ranked = world.ranked(HOME);
    assert_eq!(
        Vec::from_iter(ranked.iter().map(|it| blocks_pushed_to(&world, *it) > 0)),
        [true, false, false, false]
    );
    let pushes =
        world.traffic().filter(|(_, to, sent)| *to == ranked[0] && matches!(sent, ToMirror::Push(_)));
    assert!(pushes.count() <= 12);

    // Neither the first reader nor a change of rights waits for that.
    for number in 0..4u8 {
        world.run(ms(25_000));
        world.run_busy(ms(100 + 150 * u64::from(number)));
        world.share_with(key("reader", number.into()).public());
        let height = world.ring.height();
        world.run(ms(60));
        assert!(shown(&mut world, ranked[0]) >= Some(height));
        world.run_busy(ms(100));
        world.save("a", &[number]);
        assert_eq!(world.cat(ranked[1], "a"), [number]);
    }
}

#[test]
fn a_much_read_ring_is_replayed_on_the_few_nodes_that_its_saves_touch() {
    for (site, rank) in [(HOME, 3), (MEMBERLESS, 0)] {
        let mut world = with_files_and(4);
        let server = world.ranked(site)[rank];
        hold_back_fills(&mut world);
        world.wipe(server);
        world.run(ms(300));
        world.heat(&[server]);
        world.run_busy(ms(3000));
        world.sent.clear();
        world.notices.clear();
        world.run_busy(ms(2000));
        world.save("file 500", b"new");
        world.run(ms(500));
        assert_eq!(world.cat(server, "file 500"), b"new");
        assert!(fetches(&world, server) <= 6, "{} fetches", fetches(&world, server));
        assert_eq!(world.skips(server), 0);
        assert!(world.disks[&server].map(RING).len() < 70);
    }
}

#[test]
fn a_keeper_that_was_away_has_every_change_before_it_shows_a_later_header_to_a_recovery() {
    let mut world = with_files_and(1);
    let keeper = world.ranked(MEMBERLESS)[0];
    let before = shown(&mut world, keeper);
    world.meddler = Box::new(move |_, to, _| (to != keeper).then_some(ms(0)));
    world.save("file 9", b"changed");
    world.run(ms(20_000));
    hold_back_fills(&mut world);
    world.run(ms(2000));
    assert!(world.is_current(keeper));
    assert!(before.is_some() && shown(&mut world, keeper) == before);

    world.silence(&[]);
    let height = world.ring.height();
    world.run(ms(15_000));
    assert!(shown(&mut world, keeper) > Some(height) && has_stored_a_whole_map(&world, keeper));
}

#[test]
fn the_second_follower_takes_over_from_a_keeper_that_has_stopped() {
    let mut world = with_files_and(4);
    let [first, second, ..] = world.ranked(HOME)[..] else { unreachable!() };
    assert!(shown(&mut world, first).is_some() && shown(&mut world, second).is_none());
    world.silence(&[first]);
    world.run_busy(ms(5000));
    assert!(shown(&mut world, second).is_some() && has_stored_a_whole_map(&world, second));
}

#[test]
fn a_site_with_no_member_that_is_cut_off_reads_what_it_has_read_and_knows_every_name() {
    let mut world = with_files_and(4);
    let ranked = world.ranked(MEMBERLESS);
    ranked.iter().for_each(|server| world.wipe(*server));
    world.run_busy(ms(3000));
    assert_eq!(world.cat(ranked[1], "file 7"), b"7");
    world.run_busy(ms(3000));
    let here = ranked.clone();
    world.meddler =
        Box::new(move |from, to, _| (here.contains(&from) == here.contains(&to)).then_some(ms(0)));
    world.run(ms(40_000));
    for server in ranked {
        assert_eq!(world.cat(server, "file 7"), b"7");
        let read = keel_wire::reads::Read { span: None, ..world.reading("file 900") };
        assert!(matches!(world.read(server, &read), Reply::Answer { .. }));
    }
}

#[test]
fn a_site_whose_member_has_died_goes_on_reading() {
    let mut world = with_files_and(4);
    let ranked = world.ranked(HOME);
    world.silence(&[ServerId(0)]);
    world.run_busy(ms(3000));
    world.save("file 7", b"later");
    world.run(ms(100));
    for server in ranked {
        assert_eq!(world.cat(server, "file 7"), b"later");
    }
}

#[test]
fn forged_nodes_are_neither_served_nor_stored_and_their_sender_is_left() {
    let mut world = with_files_and(4);
    let [liar, server, ..] = world.ranked(HOME)[..] else { unreachable!() };
    world.meddler = Box::new(move |from, _, message| {
        if let Some(ToMirror::Fetched { nodes, .. }) = between_mirrors(message).filter(|_| from == liar) {
            for node in nodes {
                let mut bytes = node.to_vec();
                *bytes.last_mut().unwrap() ^= 1;
                *node = bytes.into();
            }
        }
        Some(ms(0))
    });
    for _ in 0..3 {
        assert!(world.disks[&server].map(RING).is_empty());
        assert_eq!(world.served(server), None);
    }
    world.run(ms(100));
    assert_eq!(world.cat(server, "file 7"), b"7");
}

#[test]
fn a_cache_that_holds_no_node_gives_a_stranger_nothing_and_a_reader_her_chunk() {
    let mut world = with_files_and(4);
    let stranger = world.delegation(&key("stranger", 0));
    let chunk = ChunkId { project: world.project, hash: Hash::of_bytes(b"7") };
    let [_, first, second, third] = world.ranked(HOME)[..] else { unreachable!() };
    let read = keel_wire::reads::Read { delegation: stranger, ..world.reading("file 7") };
    let Reply::Denied { answer, .. } = world.read(first, &read) else { panic!() };
    assert_eq!(answer.proof, Proof::default());

    let span = Span { start: 0, end: 1 };
    world.ask(
        second,
        ToReads::ReadChunk { tag: Tag(1 << 40), delegation: stranger, ring: RING, chunk, span, place: None },
    );
    assert!(matches!(world.reply(Tag(1 << 40)), Reply::Denied { .. }));
    let delegation = world.delegation(&key("owner", 0));
    world.ask(
        third,
        ToReads::ReadChunk { tag: Tag(1 << 41), delegation, ring: RING, chunk, span, place: None },
    );
    assert!(matches!(world.reply(Tag(1 << 41)), Reply::Slice(_)));
}

#[test]
fn a_right_that_ends_under_skipped_blocks_ends_at_the_cache() {
    let mut world = with_files_and(4);
    let (server, reader) = (world.ranked(HOME)[2], key("reader", 0));
    world.share_with(reader.public());
    let read = |world: &mut World| {
        world.run(ms(100));
        let read =
            keel_wire::reads::Read { delegation: world.delegation(&reader), ..world.reading("file 7") };
        world.read(server, &read)
    };
    assert!(matches!(read(&mut world), Reply::Answer { .. }));
    let entry =
        world.entry(&key("owner", 0), world.file(""), Op::Share { grants: [(reader.public(), None)].into() });
    world.certify(vec![entry]);
    assert!(matches!(read(&mut world), Reply::Denied { .. }));
}

/// Each push gets its nodes in time, and yet they come more slowly than the saves.
#[test]
fn a_replay_that_falls_ever_further_behind_is_given_up() {
    let mut world = with_files_and(1);
    let server = world.ranked(HOME)[0];
    hold_back_fills(&mut world);
    world.wipe(server);
    world.run(ms(300));
    world.heat(&[server]);
    world.save("file 100", b"new");
    world.run_busy(ms(2000));
    world.meddler = Box::new(|_, _, message| match between_mirrors(message) {
        Some(ToMirror::Fetched { purpose: Purpose::Stream, .. }) => None,
        Some(ToMirror::Fetched { nodes, .. }) => {
            nodes.truncate(1);
            Some(ms(200))
        }
        _ => Some(ms(0)),
    });
    for nth in 1..100 {
        world.save(&format!("file {}", 100 + nth * 9), b"new");
        world.run(ms(50));
        let tag = world.reading("").tag;
        world.ask(server, ToReads::GetStatus(tag));
        let Reply::Holdings(holdings) = world.reply(tag) else { panic!() };
        let (_, stamp) = holdings.rings.iter().find(|held| held.ring == RING).unwrap().served.unwrap();
        assert!(world.now().time.since(stamp) < ms(2000));
    }
}

/// SE1. One read has left it the root, so that its stored state looks like a filled one.
#[test]
fn a_follower_that_restarts_as_keeper_fetches_what_its_stored_state_lacked() {
    let mut world = with_files_and(1);
    let keeper = world.ranked(HOME)[0];
    hold_back_fills(&mut world);
    world.wipe(keeper);
    world.run(ms(300));
    assert_eq!(world.cat(keeper, "file 7"), b"7");
    let mut stored = world.ring.snapshot.clone().unwrap();
    stored.state = state::State::stored(stored.state.root(), world.disks[&keeper].nodes(RING));
    assert!(stored.state.latest(&world.file("file 7")).is_ok());

    world.meddler = Box::new(move |_, to, _| (to != keeper).then_some(ms(0)));
    world.save("new", b"x");
    world.run(ms(20_000));
    world.disks[&keeper].checkpoints.lock().unwrap().insert(RING, stored);
    world.disks[&keeper].keeping.lock().unwrap().clear();
    world.restart(keeper);
    world.silence(&[]);
    world.run(ms(10_000));
    assert!(shown(&mut world, keeper).is_some() && has_stored_a_whole_map(&world, keeper));
}

/// SE2.
#[test]
fn a_stand_in_shows_what_it_kept_after_a_restart_and_after_the_first_is_back() {
    for secondaries in [2, 3] {
        let mut world = with_files_and(secondaries);
        let [first, second, ..] = world.ranked(HOME)[..] else { unreachable!() };
        world.meddler = Box::new(move |from, to, _| (from != first && to != first).then_some(ms(0)));
        world.save("while the first is away", b"x");
        let saved = Some(world.ring.height());
        world.run(ms(25_000));
        assert!(shown(&mut world, second) >= saved && has_stored_a_whole_map(&world, second));

        world.meddler = Box::new(|_, _, _| None);
        world.restart(second);
        world.run(ms(1));
        assert!(shown(&mut world, second) >= saved, "at once");
        world.run(ms(10_000));
        assert!(shown(&mut world, second) >= saved && shown(&mut world, first) < saved);

        hold_back_fills(&mut world);
        world.run_busy(ms(30_000));
        world.restart(second);
        world.run(ms(1));
        assert!(shown(&mut world, second) >= saved && shown(&mut world, first) < saved);

        world.silence(&[]);
        world.run(ms(20_000));
        world.run_busy(ms(2000));
        world.run(ms(600_000));
        world.run_busy(ms(2000));
        assert!(shown(&mut world, first) >= saved && shown(&mut world, second).is_none());
    }
}

#[test]
fn a_keeper_that_restarts_before_its_fill_has_ended_shows_the_state_that_it_had_whole() {
    for is_new in [false, true] {
        let mut world = with_files_and(1);
        let keeper = world.ranked(HOME)[0];
        let before = shown(&mut world, keeper).filter(|_| !is_new);
        world.meddler = Box::new(move |_, to, _| (to != keeper).then_some(ms(0)));
        world.save("file 9", b"changed");
        world.run(ms(20_000));
        if is_new {
            world.wipe(keeper);
        }
        hold_back_fills(&mut world);
        world.run_busy(ms(60_000));
        assert_eq!(world.cat(keeper, "file 7"), b"7");
        world.run(ms(25_000));
        let stored = world.disks[&keeper].checkpoints.lock().unwrap()[&RING].certificate.header.height;
        assert!(Some(stored) > before, "rule R1 needs the newest header");

        world.meddler = Box::new(|_, _, _| None);
        world.restart(keeper);
        world.run(ms(5000));
        assert_eq!(shown(&mut world, keeper), before);
    }
}

#[test]
fn a_fill_leaves_a_member_that_is_always_just_in_time() {
    let has_filled_in_time = |delay| {
        let mut world = with_files_and(1);
        let (keeper, mut slow) = (world.ranked(HOME)[0], None);
        world.wipe(keeper);
        world.meddler = Box::new(move |from, to, message| {
            let is_fill =
                matches!(between_mirrors(message), Some(ToMirror::Fetched { purpose: Purpose::Stream, .. }));
            Some(ms(if is_fill && to == keeper && *slow.get_or_insert(from) == from { delay } else { 0 }))
        });
        world.run_busy(ms(2 * 1900));
        shown(&mut world, keeper).is_some()
    };
    assert!(has_filled_in_time(0));
    assert!(has_filled_in_time(1900), "the fill stays with its slow source");
}

/// A site's second follower begins to replay, and the answer to its first fetch for that is lost. `spoil` may change or
/// drop the parent's second push after that. Returns the follower.
fn lose_a_replays_nodes(world: &mut World, spoil: fn(&mut ToMirror) -> Option<u64>) -> ServerId {
    let [parent, child, ..] = world.ranked(HOME)[..] else { unreachable!() };
    world.heat(&[child]);
    world.run(ms(300));
    let mut pushes_since = None;
    world.meddler = Box::new(move |from, to, message| {
        match (between_mirrors(message).filter(|_| (from, to) == (parent, child)), &mut pushes_since) {
            (Some(ToMirror::Fetched { .. }), None) => {
                pushes_since = Some(0);
                None
            }
            (Some(push @ ToMirror::Push(_)), Some(count)) => {
                *count += 1;
                if *count == 2 { spoil(push).map(ms) } else { Some(ms(0)) }
            }
            _ => Some(ms(0)),
        }
    });
    world.sent.clear();
    child
}

#[test]
fn a_secondary_that_ignores_one_fetch_of_a_replay_is_left() {
    let mut world = with_files_and(4);
    let child = lose_a_replays_nodes(&mut world, |_| Some(0));
    world.run_busy(ms(1300));
    let members = world.ring.members();
    let is_from_a_member = |(from, to, sent): (_, _, &ToMirror)| {
        members.contains(&from) && to == child && matches!(sent, ToMirror::Push(_))
    };
    assert!(world.traffic().any(is_from_a_member));
}

#[test]
fn a_replay_does_not_wait_for_a_parent_that_has_lost_a_push_or_has_gone() {
    let bid_farewell = |push: &mut ToMirror| {
        *push = ToMirror::Farewell;
        Some(0)
    };
    for spoil in [|_: &mut ToMirror| None, bid_farewell] {
        let mut world = with_files_and(4);
        let child = lose_a_replays_nodes(&mut world, spoil);
        world.run_busy(ms(200));
        let height = world.ring.height();
        world.run_busy(ms(400));
        assert!(world.served(child) >= Some(height));
    }
}
