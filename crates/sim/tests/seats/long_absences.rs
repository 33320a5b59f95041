//! Rule R7: a member catches up by replaying blocks from the others' disks, and copies a state at most once.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use keel_machine::RareEvent;
use keel_proof::content::split;
use keel_proof::{Blob, Condition, Hash, Move, Op, ServerId, Setting, VersionNumber};
use keel_sim::{Ask, Detail, Node, Shape, Sim};
use keel_wire::Message;
use keel_wire::chunks::{ToChunks, Transfer};
use keel_wire::consensus::{ToConsensus, ToMember};

use crate::{LARGE, RING, audit, begin_save, between_members, keep_saving, save, saved, secs, servers};

const AWAY: ServerId = ServerId(3);

/// It has no secondary, so every copy is a member's.
fn keeping_blocks_for(faults: usize, blocks_kept_for: Duration) -> Sim {
    let shape = Shape { blocks_kept_for, secondaries: Vec::new(), ..Shape::tolerating(faults) };
    let mut sim = Sim::new(1, shape, Detail::Faults);
    save(&mut sim, 0, 100);
    sim.run_for(secs(12));
    sim
}

fn count(sim: &Sim, event: RareEvent) -> u64 {
    sim.rare.get(&event).copied().unwrap_or(0)
}

fn save_for(sim: &mut Sim, sizes: &[usize], time: Duration) {
    let until = sim.now() + time;
    keep_saving(sim, sizes, |sim| sim.now() >= until);
}

fn save_until_it_votes(sim: &mut Sim) {
    let began = sim.now();
    keep_saving(sim, &[100], |sim| sim.has_voted_since(AWAY, began));
    assert!(sim.now() - began < secs(20), "it voted after {:?}", sim.now() - began);
}

fn drop_history(sim: &mut Sim) {
    let call = sim.ask(0, Ask::Administer(sim.file(""), Op::Configure(vec![Setting::KeepVersions(Some(0))])));
    saved(sim, call);
}

fn save_as(sim: &mut Sim, name: &str, bytes: &[u8]) {
    let call = sim.ask(1, Ask::Save(sim.file(name), Blob::from(bytes.to_vec()), Condition::Always));
    saved(sim, call);
}

fn is_content(message: &Message) -> bool {
    matches!(message, Message::Chunks(ToChunks::Member { message: Transfer::Here(_) | Transfer::Lack, .. }))
}

#[test]
fn a_member_that_was_down_or_paused_replays_what_it_missed_even_from_peers_that_have_restarted() {
    for (faults, is_paused) in [(1, false), (1, true), (2, false)] {
        let mut sim = keeping_blocks_for(faults, secs(3600));
        if is_paused {
            sim.isolate(&[Node::Server(AWAY)]);
        } else {
            sim.kill(AWAY);
        }
        save_for(&mut sim, &[100, 60_000, 100, LARGE], secs(60));
        for server in servers(0..3) {
            sim.kill(server);
            sim.start(server);
            save(&mut sim, 0, 100);
        }
        sim.reconnect();
        sim.start(AWAY);
        save_until_it_votes(&mut sim);
        assert!(count(&sim, RareEvent::ReplayedBlocks) > 0);
        assert_eq!(count(&sim, RareEvent::CopiedState), 0);
        let latest = save(&mut sim, 0, 100);
        audit(&mut sim, latest);
    }
}

#[test]
fn a_member_that_was_away_for_longer_than_blocks_are_kept_copies_once() {
    let mut sim = keeping_blocks_for(1, secs(30));
    sim.kill(AWAY);
    save_for(&mut sim, &[100], secs(60));
    sim.start(AWAY);
    save_until_it_votes(&mut sim);
    assert!(sim.run_until(secs(10), |sim| sim.holds_all(AWAY)));
    assert!((1..=2).contains(&count(&sim, RareEvent::CopiedState)), "each of two rings is copied once");
}

#[test]
fn the_blocks_stay_for_a_copy_that_takes_longer_than_they_are_kept() {
    let mut sim = keeping_blocks_for(1, secs(20));
    save_for(&mut sim, &[100], secs(20));
    sim.wipe(AWAY);
    sim.lose(|_, to, message| to == Node::Server(AWAY) && is_content(message));
    sim.start(AWAY);
    save_for(&mut sim, &[100], secs(80));
    let copies = count(&sim, RareEvent::CopiedState);
    assert!(count(&sim, RareEvent::CaughtUpByCopy) < copies, "the copy is held up");
    sim.reconnect();
    save_until_it_votes(&mut sim);
    assert_eq!(count(&sim, RareEvent::CopiedState), copies);
    let latest = save(&mut sim, 0, 100);
    audit(&mut sim, latest);
}

/// Rule X5. What it has replayed and not stored is in memory, and so is what it has fetched and not replayed.
#[test]
fn a_replay_waits_for_its_checkpoints_and_fetches_no_block_twice() {
    let shape = Shape { blocks_kept_for: secs(3600), secondaries: Vec::new(), ..Shape::tolerating(1) };
    let mut sim =
        Sim::new(1, Shape { checkpoint_updates: 20, orphan_bytes: 1 << 20, ..shape }, Detail::Faults);
    save(&mut sim, 0, 100);
    sim.run_for(secs(12));
    sim.kill(AWAY);
    let left = sim.final_position(AWAY, RING).height.0;
    for _ in 0..600 {
        (0..5).for_each(|_| _ = begin_save(&mut sim, 1, 100));
        sim.run_for(Duration::from_millis(100));
    }
    let missed = sim.final_position(ServerId(0), RING).height.0 - left;
    let sent = Rc::new(RefCell::new(0));
    let counter = Rc::clone(&sent);
    sim.lose(move |_, _, message| {
        if let Some(ToMember::Range { full_blocks, .. }) = between_members(message) {
            *counter.borrow_mut() += full_blocks.iter().map(|it| it.block.batch.entries.len()).sum::<usize>();
        }
        false
    });
    sim.start(AWAY);
    sim.stall_checkpoints(AWAY, secs(40));
    sim.run_for(secs(39));
    assert!(sim.final_position(AWAY, RING).height.0 < left + missed / 2, "the replay outran its checkpoint");
    sim.end_stall(AWAY);
    save_until_it_votes(&mut sim);
    assert!(*sent.borrow() < 3100, "{} entries were sent for 3000 saves", sent.borrow());
    assert_eq!((count(&sim, RareEvent::CopiedState), sim.check()), (0, Ok(())));
}

/// The member then signs for a save, and must find it again in its own log, behind the blocks without content.
#[test]
fn a_replay_goes_on_past_content_that_has_expired_and_so_does_a_restart() {
    let mut sim = keeping_blocks_for(1, secs(3600));
    drop_history(&mut sim);
    sim.kill(AWAY);
    save_as(&mut sim, "file", b"expired");
    save_as(&mut sim, "file", b"replaced");
    sim.run_for(secs(70));
    assert!(!sim.holds(ServerId(0), sim.projects[0], Hash::of_bytes(b"expired")));
    sim.start(AWAY);
    sim.stall_checkpoints(AWAY, secs(60));
    save_until_it_votes(&mut sim);
    assert_eq!(count(&sim, RareEvent::CopiedState), 0);

    sim.cut_power(ServerId(2));
    save_as(&mut sim, "last", b"signed");
    let height = sim.final_position(ServerId(0), RING).height;
    sim.run_for(secs(2));
    sim.kill(AWAY);
    sim.lose(|_, to, message| {
        let has_blocks =
            matches!(between_members(message), Some(ToMember::Range { .. } | ToMember::Fetched { .. }));
        to == Node::Server(AWAY) && (has_blocks || matches!(message, Message::Reads(_)))
    });
    sim.start(AWAY);
    sim.start(ServerId(2));
    let began = sim.now();
    assert!(sim.run_until(secs(4), |sim| sim.has_voted_since(AWAY, began)
        && sim.final_position(AWAY, RING).height >= height));
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn a_replay_brings_no_erased_bytes_though_the_peers_have_yet_to_collect_them() {
    returns_after_an_erasure(Sim::kill, "secret", 6, secs(80));
}

#[test]
fn a_member_that_returns_just_after_an_erasure_is_sent_no_erased_bytes() {
    returns_after_an_erasure(Sim::kill, "secret", 6, secs(5));
}

#[test]
fn a_member_that_was_only_cut_off_fetches_no_erased_bytes() {
    for (size, delay) in [(6, 1), (LARGE, 1), (6, 80), (LARGE, 80)] {
        returns_after_an_erasure(|sim, away| sim.isolate(&[Node::Server(away)]), "secret", size, secs(delay));
    }
}

#[test]
fn a_member_that_returns_gets_no_bytes_that_were_moved_and_then_erased() {
    for (size, delay) in [(6, 5), (LARGE, 5), (6, 80), (LARGE, 80)] {
        returns_after_an_erasure(Sim::kill, "moved", size, secs(delay));
    }
}

#[test]
fn a_member_that_returns_gets_no_bytes_that_were_erased_after_a_split() {
    let split = |sim: &mut Sim| {
        let at = Some(sim.file("m"));
        let job = sim.operate(async move |operator| {
            let split = operator.plan_split(&operator.survey().await, RING, at)?;
            operator.split(&vec![keel_sim::key("administrator", 0)], &[split]).await?.remove(0)
        });
        sim.finish(&job, crate::JOB).expect("the job ends").unwrap();
    };
    // The pass that follows a split soon collects them.
    for size in [6, LARGE] {
        returns_after(Sim::kill, split, "secret", size, secs(2));
    }
}

fn returns_after_an_erasure(leave: fn(&mut Sim, ServerId), name: &str, size: usize, delay: Duration) {
    returns_after(leave, |_| {}, name, size, delay);
}

/// The bytes are saved as `secret`, and erased under this name after `meanwhile`.
fn returns_after(
    leave: fn(&mut Sim, ServerId),
    meanwhile: fn(&mut Sim),
    name: &str,
    size: usize,
    delay: Duration,
) {
    let mut shape = Shape { blocks_kept_for: secs(3600), secondaries: Vec::new(), ..Shape::tolerating(1) };
    shape.periods.rest = secs(3600);
    let mut sim = Sim::new(1, shape, Detail::Faults);
    save(&mut sim, 0, 10_000 * size.min(300));
    // A restart has each member count those bytes, beside which the erased ones are not worth a pass.
    for server in servers(0..4) {
        sim.run_for(secs(5));
        sim.kill(server);
        sim.start(server);
    }
    sim.run_for(secs(25));
    leave(&mut sim, AWAY);
    let administer = |sim: &mut Sim, name, op| {
        assert!(sim.call(0, Ask::Administer(sim.file(name), op)).outcome().unwrap().is_applied());
    };
    let bytes = vec![9; size];
    let (project, content) = (sim.projects[0], split(bytes.clone().into()).0);
    save_as(&mut sim, "secret", &bytes);
    meanwhile(&mut sim);
    if name != "secret" {
        let (from, to, version, replaces) =
            ("secret".into(), name.into(), VersionNumber(1), VersionNumber(0));
        let moves = vec![Move { from, version, content, to, replaces, path_tag: None }];
        administer(&mut sim, "", Op::Configure(vec![Setting::KeepVersions(Some(0))]));
        administer(&mut sim, name, Op::Move(moves));
        administer(&mut sim, "", Op::Configure(vec![Setting::KeepVersions(None)]));
    }
    save_as(&mut sim, name, b"harmless");
    administer(&mut sim, name, Op::Erase(VersionNumber(1)));
    sim.run_for(delay);
    assert!(sim.holds(ServerId(0), project, content.root));
    sim.reconnect();
    sim.start(AWAY);
    let has_them = |sim: &Sim| sim.holds(AWAY, project, content.root);
    assert!(!sim.run_until(secs(60), has_them), "it was sent {size} erased bytes after {delay:?}");
    assert!(sim.holds(AWAY, project, Hash::of_bytes(b"harmless")));
    assert_eq!(count(&sim, RareEvent::CopiedState), 0);
}

/// Runs the cluster while every range reaches [`AWAY`] without its content.
fn strip_ranges(sim: &mut Sim, time: Duration) {
    let caught = Rc::new(RefCell::new(Vec::new()));
    let queue = Rc::clone(&caught);
    sim.lose(move |from, to, message| {
        let mut message = message.clone();
        let Message::Consensus(ToConsensus::Member { message: ToMember::Range { full_blocks, .. }, .. }) =
            &mut message
        else {
            return to == Node::Server(AWAY) && is_content(&message);
        };
        let mut contents =
            full_blocks.iter_mut().flat_map(|it| &mut it.contents).filter(|it| !it.is_empty()).peekable();
        let has_content = contents.peek().is_some();
        contents.for_each(|content| *content = Default::default());
        queue.borrow_mut().extend(has_content.then_some((from, message)));
        has_content
    });
    let until = sim.now() + time;
    while sim.now() < until {
        sim.run_for(Duration::from_millis(10));
        for (from, message) in caught.take() {
            let Node::Server(from) = from else { continue };
            sim.forge(from, Node::Server(AWAY), message);
        }
    }
}

#[test]
fn a_member_with_an_old_disk_looks_for_what_a_replay_left_out_before_it_votes() {
    let mut sim = keeping_blocks_for(1, secs(3600));
    let backup = sim.back_up(AWAY);
    save_as(&mut sim, "other", b"signed for");
    sim.run_for(secs(80));
    sim.roll_back(&backup);
    sim.start(AWAY);
    let began = sim.now();
    strip_ranges(&mut sim, secs(8));
    assert!(sim.final_position(AWAY, RING).height.0 + 5 > sim.final_position(ServerId(0), RING).height.0);
    assert!(!sim.has_voted_since(AWAY, began));
    sim.reconnect();
    assert!(sim.run_until(secs(60), |sim| sim.has_voted_since(AWAY, began) && sim.holds_all(AWAY)));
    assert_eq!((count(&sim, RareEvent::CopiedState), sim.check()), (0, Ok(())));
}

#[test]
fn a_replay_keeps_a_files_older_bytes_while_it_lacks_the_newer() {
    for size in [100, LARGE] {
        let mut sim = keeping_blocks_for(1, secs(3600));
        drop_history(&mut sim);
        save_as(&mut sim, "other", b"older");
        sim.run_for(secs(12));
        sim.kill(AWAY);
        save_as(&mut sim, "other", &vec![7; size]);
        sim.run_for(secs(80));
        sim.start(AWAY);
        strip_ranges(&mut sim, secs(90));
        assert!(sim.has_fallback(AWAY, &sim.file("other"), VersionNumber(1)), "{size}");
        assert_eq!(count(&sim, RareEvent::CopiedState), 0);
    }
}

#[test]
fn a_replay_passes_over_a_peer_that_withholds_ranges_and_outlasts_a_cut() {
    let mut sim = keeping_blocks_for(1, secs(3600));
    sim.kill(AWAY);
    save_for(&mut sim, &[60_000], secs(60));
    sim.lose(|from, _, message| {
        from == Node::Server(ServerId(0)) && matches!(between_members(message), Some(ToMember::Range { .. }))
    });
    sim.start(AWAY);
    assert!(sim.run_until(secs(5), |sim| count(sim, RareEvent::ReplayedBlocks) > 0));
    sim.isolate(&[Node::Server(AWAY)]);
    sim.run_for(secs(40));
    sim.reconnect();
    sim.lose(|from, _, message| {
        from == Node::Server(ServerId(0)) && matches!(between_members(message), Some(ToMember::Range { .. }))
    });
    save_until_it_votes(&mut sim);
    assert_eq!(count(&sim, RareEvent::CaughtUpByCopy), 0);
}

/// The first peer denies every range at once. The others read one range after another, and take 3 s for each.
#[test]
fn a_replay_goes_on_from_slow_peers_though_another_lacks_the_blocks() {
    let mut sim = keeping_blocks_for(1, secs(3600));
    sim.kill(AWAY);
    save_for(&mut sim, &[100], secs(90));
    let caught = Rc::new(RefCell::new(Vec::new()));
    let forged = Rc::new(Cell::new(false));
    let (queue, passes) = (Rc::clone(&caught), Rc::clone(&forged));
    sim.lose(move |from, _, message| {
        let is_caught = matches!(between_members(message), Some(ToMember::Range { .. })) && !passes.get();
        queue.borrow_mut().extend(is_caught.then(|| (from, message.clone())));
        is_caught
    });
    sim.start(AWAY);
    let began = sim.now();
    let mut busy_until = [began; 3];
    let mut waiting = Vec::new();
    while !sim.has_voted_since(AWAY, began) && count(&sim, RareEvent::CopiedState) == 0 {
        assert!(sim.now() < began + secs(900), "the replay does not end");
        sim.run_for(Duration::from_millis(50));
        for (from, mut message) in caught.take() {
            let Node::Server(from) = from else { continue };
            let due = &mut busy_until[from.0 as usize];
            *due = sim.now().max(*due);
            if from != ServerId(0) {
                *due += secs(3);
            } else if let Message::Consensus(ToConsensus::Member {
                message: ToMember::Range { full_blocks, certificate, .. },
                ..
            }) = &mut message
            {
                (*full_blocks, *certificate) = (Vec::new(), None);
            }
            waiting.push((*due, from, message));
        }
        let now = sim.now();
        forged.set(true);
        for (_, from, message) in waiting.extract_if(.., |(due, ..)| *due <= now) {
            sim.forge(from, Node::Server(AWAY), message);
        }
        forged.set(false);
    }
    assert_eq!(count(&sim, RareEvent::CopiedState), 0, "the replay was given up");
}

/// No upload reaches the member, so it fetches each file only once that has been renamed.
#[test]
fn an_old_erasure_does_not_make_a_member_take_renamed_files_for_erased() {
    let mut sim = keeping_blocks_for(1, secs(3600));
    let administer = |sim: &mut Sim, name: &str, op| {
        assert!(sim.call(0, Ask::Administer(sim.file(name), op)).outcome().unwrap().is_applied());
    };
    [b"a", b"b"].into_iter().for_each(|bytes| save_as(&mut sim, "oops", bytes));
    administer(&mut sim, "oops", Op::Erase(VersionNumber(1)));
    drop_history(&mut sim);
    sim.run_for(secs(15));
    sim.lose(|from, to, message| {
        to == Node::Server(AWAY)
            && matches!(message, Message::Chunks(_))
            && (matches!(from, Node::User(_)) || is_content(message))
    });
    let bytes = vec![9; LARGE];
    let (project, content) = (sim.projects[0], split(bytes.clone().into()).0);
    save_as(&mut sim, "draft", &bytes);
    let moved = Move {
        from: "draft".into(),
        version: VersionNumber(1),
        content,
        to: "final".into(),
        replaces: VersionNumber(0),
        path_tag: None,
    };
    administer(&mut sim, "final", Op::Move(vec![moved]));
    sim.run_for(Duration::from_millis(200));
    assert!(!sim.holds(AWAY, project, content.root));
    sim.reconnect();
    assert!(sim.run_until(secs(4), |sim| sim.holds(AWAY, project, content.root)), "it waits for a full pass");
}
