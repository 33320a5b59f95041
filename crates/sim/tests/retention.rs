//! Garbage collection frees what has expired, and never what a kept version or an uncertified block needs.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_client::core::Recency;
use keel_machine::RareEvent;
use keel_proof::call::{Action, Call};
use keel_proof::snapshot::TakeSnapshot;
use keel_proof::{
    Blob, Condition, Found, Hash, Move, Op, Outcome, Phase, RingId, ServerId, Setting, VersionNumber,
};
use keel_sim::{Ask, CallId, Detail, Node, START_TIME, SeededRng, Shape, Sim, Told};
use keel_wire::Message;
use keel_wire::chunks::{ToChunks, Transfer};
use keel_wire::consensus::{ToConsensus, ToMember};

const NO_HISTORY: Setting = Setting::KeepVersions(Some(0));

fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn cluster(seed: u64, reconcile_tick: Duration, limit: Setting) -> Sim {
    let mut shape = Shape { secondaries: Vec::new(), ..Shape::tolerating(1) };
    shape.periods.tick = reconcile_tick;
    let mut sim = Sim::new(seed, shape, Detail::Nothing);
    let call = sim.ask(0, Ask::Administer(sim.file(""), Op::Configure(vec![limit])));
    saved(&mut sim, call);
    sim
}

fn begin_save(sim: &mut Sim, path: &str, bytes: &[u8]) -> CallId {
    sim.ask(1, Ask::Save(sim.file(path), bytes.to_vec().into(), Condition::Always))
}

#[track_caller]
fn saved(sim: &mut Sim, call: CallId) {
    let call = sim.wait(call);
    assert!(matches!(call.outcome(), Some(Outcome::Saved(_))), "{:?}", call.ended);
}

#[track_caller]
fn save(sim: &mut Sim, path: &str, bytes: &[u8]) {
    let call = begin_save(sim, path, bytes);
    saved(sim, call);
}

fn holders(sim: &Sim, bytes: &[u8]) -> usize {
    let hash = Hash::of_bytes(bytes);
    sim.shape.primaries().into_iter().filter(|server| sim.holds(*server, sim.projects[0], hash)).count()
}

/// Asserts that each content keeps this many copies. It checks after every event, since a member that dropped a
/// chunk would soon fetch it again.
#[track_caller]
fn keeps_for(sim: &mut Sim, time: Duration, copies: usize, contents: &[&[u8]]) {
    let lost = sim.run_until(time, |sim| contents.iter().any(|bytes| holders(sim, bytes) < copies));
    assert!(!lost, "a needed chunk was collected at {:?}", sim.now());
}

#[test]
fn an_old_version_expires_provably_and_its_chunk_goes_unless_another_version_shares_it() {
    let mut sim = cluster(1, Duration::from_millis(50), Setting::KeepSeconds(Some(40)));
    for (path, bytes) in [("a", "alone"), ("a", "shared"), ("a", "latest"), ("b", "shared")] {
        save(&mut sim, path, bytes.as_bytes());
    }
    sim.run_for(secs(1));
    keeps_for(&mut sim, secs(38), 4, &[b"alone", b"shared", b"latest"]);
    keeps_for(&mut sim, secs(30), 4, &[b"shared", b"latest"]);
    assert_eq!(holders(&sim, b"alone"), 0);
    let version = Some(VersionNumber(1));
    let read = sim.call(2, Ask::Read { key: sim.file("a"), version, range: 0..9, recency: Recency::Fresh });
    assert!(
        matches!(read.told(), Some(Told::Found(found, _)) if found.value == Found::Gone(VersionNumber(1)))
    );
    assert_eq!(sim.check(), Ok(()));
}

/// Two chunks become garbage, and at once a block that cannot be certified saves one of them again.
fn with_a_block_that_hangs() -> (Sim, CallId) {
    let mut sim = cluster(1, Duration::from_millis(50), NO_HISTORY);
    save(&mut sim, "a", b"again");
    save(&mut sim, "b", b"garbage");
    sim.run_for(secs(30));
    let calls = ["a", "b"].map(|path| begin_save(&mut sim, path, b"new"));
    calls.into_iter().for_each(|call| saved(&mut sim, call));
    sim.run_for(Duration::from_millis(200));
    assert_eq!(holders(&sim, b"again"), 4);
    sim.lose(|_, _, message| match message {
        Message::Consensus(ToConsensus::Member { message: ToMember::Vote(vote), .. }) => {
            vote.phase == Phase::Commit
        }
        // Complaints are lost too, so that no new leader proposes the block, and writes its content, a second
        // time.
        Message::Consensus(ToConsensus::Member { message: ToMember::Complain(_), .. }) => true,
        _ => false,
    });
    let call = begin_save(&mut sim, "c", b"again");
    (sim, call)
}

#[test]
fn a_chunk_that_only_an_uncertified_block_needs_is_spared() {
    let (mut sim, call) = with_a_block_that_hangs();
    keeps_for(&mut sim, secs(20), 4, &[b"again"]);
    assert_eq!(holders(&sim, b"garbage"), 0);
    sim.reconnect();
    saved(&mut sim, call);
    keeps_for(&mut sim, secs(40), 4, &[b"again"]);
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn it_is_spared_after_a_restart_too() {
    let (mut sim, _) = with_a_block_that_hangs();
    sim.run_for(secs(1));
    sim.cut_power(ServerId(2));
    sim.start(ServerId(2));
    keeps_for(&mut sim, secs(40), 4, &[b"again"]);
    assert_eq!(holders(&sim, b"garbage"), 0);
}

#[test]
fn bytes_that_are_saved_again_behind_a_reconciliation_are_spared() {
    // With this tick, the mark and the sweep of one reconciliation lie further apart than a pin lasts.
    let tick = secs(40);
    for wait in (0..4).map(|ticks| tick * ticks) {
        let mut sim = cluster(1, tick, NO_HISTORY);
        for bytes in ["again", "garbage", "new"] {
            save(&mut sim, "z", bytes.as_bytes());
        }
        // The first reconciliation may have begun already. These waits reach each stage of a later one.
        sim.run_for(wait + secs(45));
        save(&mut sim, "a", b"again");
        sim.run_for(secs(1));
        keeps_for(&mut sim, tick * 5, 4, &[b"again", b"new"]);
        assert_eq!(holders(&sim, b"garbage"), 0);
    }
}

#[test]
fn content_that_moves_behind_a_reconciliation_is_spared() {
    let tick = secs(40);
    for wait in (0..8).map(|ticks| tick * ticks) {
        let mut sim = cluster(1, tick, NO_HISTORY);
        // So many files that a reconciliation takes more than one tick to get from "a" to "z".
        let calls = Vec::from_iter((0..150).map(|n| begin_save(&mut sim, &format!("m{n}"), b"filler")));
        calls.into_iter().for_each(|call| saved(&mut sim, call));
        for bytes in ["garbage", "moved"] {
            save(&mut sim, "z", bytes.as_bytes());
        }
        sim.run_for(wait + secs(45));
        let (version, content) = (VersionNumber(2), keel_proof::content::Content::of_chunk(b"moved"));
        let moved = Move {
            from: "z".into(),
            version,
            content,
            to: "a".into(),
            replaces: VersionNumber(0),
            path_tag: None,
        };
        let call = sim.ask(1, Ask::Administer(sim.file("a"), Op::Move(vec![moved])));
        saved(&mut sim, call);
        keeps_for(&mut sim, tick * 8, 4, &[b"moved"]);
    }
}

/// Only four contents may wait to be marked, and each request moves fifty.
#[test]
fn a_reconciliation_that_cannot_follow_the_moves_neither_collects_nor_reports_a_loss() {
    let mut shape = Shape { secondaries: Vec::new(), ..Shape::tolerating(1) };
    (shape.periods.tick, shape.periods.pass_bytes) = (secs(2), 1024);
    let mut sim = Sim::new(1, shape, Detail::Nothing);
    let call = sim.ask(0, Ask::Administer(sim.file(""), Op::Configure(vec![NO_HISTORY])));
    saved(&mut sim, call);
    let bytes = |file: usize| format!("content {file}").into_bytes();
    let name = |round: usize, file: usize| format!("{}/{file:03}", 900 - round);
    let calls = Vec::from_iter((0..300).map(|file| begin_save(&mut sim, &name(0, file), &bytes(file))));
    calls.into_iter().for_each(|call| saved(&mut sim, call));
    for round in 0..30 {
        let moved = |file| Move {
            from: name(round, file),
            version: VersionNumber(1),
            content: keel_proof::content::Content::of_chunk(&bytes(file)),
            to: name(round + 1, file),
            replaces: VersionNumber(0),
            path_tag: None,
        };
        let calls = Vec::from_iter((0..300).step_by(50).map(|first| {
            let moves = Op::Move((first..first + 50).map(moved).collect());
            sim.ask(1, Ask::Administer(sim.file(&name(round + 1, first)), moves))
        }));
        calls.into_iter().for_each(|call| saved(&mut sim, call));
        sim.run_for(secs(2));
        let job = sim.operate(async |operator| operator.survey().await);
        let survey = sim.finish(&job, secs(20)).unwrap();
        let mut seats = survey.rings.values().flat_map(|ring| ring.seats.values());
        assert!(seats.all(|seat| seat.inventory.is_none_or(|it| it.lacking == 0)), "a loss is reported");
    }
    assert!((0..300).all(|file| holders(&sim, &bytes(file)) == 4));
}

#[test]
fn a_pinned_version_that_is_made_current_behind_a_reconciliation_is_spared() {
    let tick = secs(40);
    for wait in (0..10).map(|ticks| tick * ticks) {
        let mut sim = cluster(1, tick, NO_HISTORY);
        let administer = |sim: &mut Sim, path, op| {
            let outcome = sim.call(0, Ask::Administer(sim.file(path), op)).outcome();
            assert!(outcome.is_some_and(|it| it.is_applied()), "{outcome:?}");
        };
        for name in ["pinned", "later"] {
            let calls = Vec::from_iter((0..150).map(|n| begin_save(&mut sim, &format!("m{n}"), b"filler")));
            calls.into_iter().for_each(|call| saved(&mut sim, call));
            save(&mut sim, "z", name.as_bytes());
            if name == "pinned" {
                let take = TakeSnapshot { name: name.into(), eras: vec![Default::default()] };
                administer(&mut sim, "", Op::TakeSnapshot(take.into()));
            }
        }
        ["garbage", "kept"].into_iter().for_each(|bytes| save(&mut sim, "a", bytes.as_bytes()));
        sim.run_for(wait + secs(45));
        let action = Action::RollBack { latest: VersionNumber(2), to: VersionNumber(1) };
        administer(&mut sim, "z", Op::Call(Call { token: None, alias: None, action }.into()));
        keeps_for(&mut sim, tick * 16, 4, &[b"pinned"]);
        assert_eq!(holders(&sim, b"garbage"), 0);
    }
}

#[test]
fn what_a_slow_copy_has_fetched_is_spared_by_a_reconciliation_of_the_old_state() {
    let (mut sim, away) = (cluster(1, Duration::from_millis(50), NO_HISTORY), ServerId(3));
    sim.run_for(secs(3));
    sim.isolate(&[Node::Server(away)]);
    let contents: Vec<_> = (0..100).map(|_| sim.rng.bytes(60_000)).collect();
    contents.iter().enumerate().for_each(|(nth, bytes)| save(&mut sim, &format!("{nth:02}"), bytes));
    sim.run_for(secs(20));
    sim.reconnect();
    let last = Hash::of_bytes(&contents[99]);
    sim.lose(move |_, _, message| match message {
        Message::Chunks(ToChunks::Member { chunk, message: Transfer::Here(_) | Transfer::Lack, .. }) => {
            chunk.hash == last
        }
        _ => false,
    });
    sim.run_for(secs(25));
    assert!(!sim.rare.contains_key(&RareEvent::CaughtUpByCopy));
    sim.reconnect();
    assert!(sim.run_until(secs(30), |sim| sim.rare.contains_key(&RareEvent::CaughtUpByCopy)));
    assert!(contents.iter().all(|bytes| holders(&sim, bytes) == 4));
}

/// Saves a few recurring contents to a few files, while one member at a time is away. Returns how many chunks were
/// collected.
fn churn(seed: u64) -> u64 {
    let mut rng = SeededRng::new(seed);
    let limit = rng.pick(&[NO_HISTORY, Setting::KeepSeconds(Some(3))]);
    let mut sim = cluster(seed, Duration::from_millis(rng.pick(&[50, 3_000, 15_000])), limit);
    let pool: Vec<Blob> = (0..8).map(|_| rng.bytes(100).into()).collect();
    let mut latest = BTreeMap::new();
    for _ in 0..10 {
        let (server, away) = (ServerId(rng.below(4) as u32), rng.below(6));
        match away {
            0 => sim.cut_power(server),
            1 => sim.kill(server),
            2 => sim.isolate(&[Node::Server(server)]),
            _ => {}
        }
        for _ in 0..rng.pick(&[1, 3, 70]) {
            let (path, bytes) = (rng.pick(&["a", "b", "c"]), &pool[rng.below(pool.len())]);
            save(&mut sim, path, bytes);
            latest.insert(path, &bytes[..]);
        }
        let needed = Vec::from_iter(latest.values().copied());
        keeps_for(&mut sim, rng.millis(0..25_000), 3, &needed);
        sim.reconnect();
        sim.start(server);
        keeps_for(&mut sim, secs(5), 3, &needed);
    }
    for (path, bytes) in latest {
        let read = sim.call(2, Ask::read(sim.file(path), Recency::Fresh));
        assert!(matches!(read.told(), Some(Told::Found(_, read)) if read[..] == *bytes), "seed {seed}");
    }
    assert_eq!(sim.check(), Ok(()), "seed {seed}");
    sim.rare.get(&RareEvent::ChunkCollected).copied().unwrap_or(0)
}

#[test]
fn recurring_content_outlives_crashes_and_copies_under_short_retention() {
    assert!((0..12).map(churn).sum::<u64>() > 100);
}

#[test]
fn a_copy_ends_though_a_version_expires_meanwhile_and_one_member_is_silent() {
    let mut sim = cluster(1, Duration::from_millis(10), NO_HISTORY);
    let (copier, faulty) = (ServerId(3), ServerId(0));
    sim.kill(copier);
    save(&mut sim, "a", b"old");
    sim.run_for(secs(80));

    // A real state transfer takes hours to reach its last chunk. This one takes a minute.
    sim.lose(|_, _, message| {
        matches!(
            message,
            Message::Chunks(ToChunks::Member { message: Transfer::Here(_) | Transfer::Lack, .. })
        )
    });
    sim.start(copier);
    sim.run_for(secs(5));
    save(&mut sim, "a", b"new");
    sim.run_for(secs(60));
    assert_eq!(holders(&sim, b"old"), 0);

    sim.reconnect();
    sim.isolate(&[Node::Server(faulty)]);
    save(&mut sim, "b", b"it needs the copier's vote");
    assert!(sim.holds(copier, sim.projects[0], Hash::of_bytes(b"new")));
    assert_eq!(sim.check(), Ok(()));
}

const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;

/// A cluster with one old version, which has 30 days to live.
fn with_history() -> Sim {
    let mut sim = cluster(1, Duration::from_millis(50), Setting::KeepSeconds(Some(30 * 24 * 3600)));
    save(&mut sim, "a", b"old");
    save(&mut sim, "a", b"new");
    sim
}

fn set_clocks(sim: &mut Sim, ahead_ms: i64) {
    sim.shape.primaries().into_iter().for_each(|server| sim.set_clock(server, ahead_ms));
}

#[track_caller]
fn still_saves_and_has_its_history(mut sim: Sim) {
    save(&mut sim, "b", b"later");
    let version = Some(VersionNumber(1));
    let read = sim.call(2, Ask::Read { key: sim.file("a"), version, range: 0..3, recency: Recency::Fresh });
    assert!(
        matches!(read.told(), Some(Told::Found(found, _)) if matches!(found.value, Found::Version(Some(_))))
    );
    assert_eq!(holders(&sim, b"old"), 4);
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn a_jump_of_the_running_members_clocks_is_not_certified() {
    let mut sim = with_history();
    set_clocks(&mut sim, YEAR_MS);
    sim.run_for(secs(60));
    save(&mut sim, "b", b"meanwhile");
    set_clocks(&mut sim, 0);
    still_saves_and_has_its_history(sim);
}

#[test]
fn a_ring_that_has_certified_a_wrong_time_goes_on_once_the_clocks_are_right() {
    for (restarts, lasts) in [(true, secs(5)), (false, secs(700))] {
        let mut sim = with_history();
        for (ahead_ms, lasts) in [(YEAR_MS, lasts), (0, secs(5))] {
            let restarted = if restarts { sim.shape.primaries() } else { Vec::new() };
            restarted.iter().for_each(|server| sim.kill(*server));
            set_clocks(&mut sim, ahead_ms);
            restarted.iter().for_each(|server| sim.start(*server));
            sim.run_for(lasts);
            let job = sim.operate(async |operator| operator.survey().await);
            let certified =
                sim.finish(&job, secs(5)).unwrap().rings[&RingId(1)].certificate().unwrap().header.time;
            assert_eq!(certified > START_TIME + secs(3600), ahead_ms > 0);
        }
        still_saves_and_has_its_history(sim);
    }
}

/// A monotonic clock stands still while its machine is suspended, so to these members the right time is a jump.
#[test]
fn members_that_a_ring_needs_soon_believe_a_jump_to_the_right_time() {
    let mut sim = with_history();
    for server in [ServerId(2), ServerId(3)] {
        sim.kill(server);
        sim.set_clock(server, -YEAR_MS);
        sim.start(server);
    }
    sim.run_for(secs(30));
    set_clocks(&mut sim, 0);
    still_saves_and_has_its_history(sim);
}

fn restart_with_clocks(sim: &mut Sim, servers: &[ServerId], ahead_ms: i64) {
    servers.iter().for_each(|server| sim.kill(*server));
    set_clocks(sim, ahead_ms);
    servers.iter().for_each(|server| sim.start(*server));
    sim.run_for(secs(5));
}

/// A cluster whose secondaries hear nothing after a header that is stamped too far ahead, and which then saves "a" again.
fn with_secondaries_left_ahead(ahead_ms: i64) -> Sim {
    let mut sim = Sim::new(1, Shape::tolerating(1), Detail::Nothing);
    let primaries = sim.shape.primaries();
    save(&mut sim, "a", b"old");
    restart_with_clocks(&mut sim, &primaries, ahead_ms);
    let nodes = Vec::from_iter(primaries.iter().copied().map(Node::Server));
    sim.cut(&[Node::User(0)], &nodes);
    let ahead = START_TIME + secs(400);
    assert!((0..5).any(|_| {
        let read = sim.call(0, Ask::read(sim.file("a"), Recency::Within(Duration::MAX)));
        matches!(read.told(), Some(Told::Found(found, _)) if found.certificate.header.time > ahead)
    }));
    let secondaries = sim.shape.servers().into_iter().filter(|server| !primaries.contains(server));
    sim.cut(&nodes, &Vec::from_iter(secondaries.map(Node::Server)));
    restart_with_clocks(&mut sim, &primaries, 0);
    save(&mut sim, "a", b"new");
    sim
}

#[track_caller]
fn plain_read_is_recent(mut sim: Sim) {
    let read = sim.call(0, Ask::read(sim.file("a"), Recency::Within(secs(10))));
    let is_old = matches!(read.told(), Some(Told::Found(_, bytes)) if bytes[..] == *b"old");
    assert!(!is_old, "an old header passed for recent");
}

#[test]
fn a_header_that_was_stamped_far_ahead_does_not_pass_for_recent() {
    let mut sim = with_secondaries_left_ahead(YEAR_MS);
    sim.run_for(secs(20));
    plain_read_is_recent(sim);
}

/// The user hears of the next epoch from the catalog, and is then left with the secondaries.
#[test]
fn h7_a_header_that_was_stamped_far_ahead_does_not_pass_for_recent_when_its_date_is_near() {
    let mut sim = with_secondaries_left_ahead(480_000);
    let job =
        sim.operate(async |operator| operator.announce(&operator.survey().await.rings[&RingId(1)]).await);
    sim.finish(&job, secs(20)).unwrap().unwrap();
    let primaries = Vec::from_iter(sim.shape.primaries().into_iter().map(Node::Server));
    let secondaries = Vec::from_iter(
        sim.shape.servers().into_iter().map(Node::Server).filter(|it| !primaries.contains(it)),
    );
    sim.reconnect();
    sim.cut(&primaries, &secondaries);
    sim.cut(&[Node::User(0)], &secondaries);
    sim.confirm_epochs(0);
    sim.reconnect();
    sim.cut(&primaries, &secondaries);
    sim.cut(&[Node::User(0)], &primaries);
    sim.run_for(secs(90));
    plain_read_is_recent(sim);
}

/// The assumption on clocks: a user who has heard nothing since the error may be shown such a header. A fresh read is
/// never shown it.
#[test]
fn a_header_that_was_stamped_far_ahead_does_not_pass_for_fresh() {
    let mut sim = with_secondaries_left_ahead(480_000);
    sim.run_for(secs(90));
    assert!(sim.call(0, Ask::read(sim.file("a"), Recency::Fresh)).told().is_none());
    sim.reconnect();
    // The ring is in its pause by now, so nothing is recent. The second read goes by the floor.
    for recency in [Recency::Fresh, Recency::NEVER_BACKWARD] {
        let read = sim.call(0, Ask::read(sim.file("a"), recency));
        assert!(
            matches!(read.told(), Some(Told::Found(_, bytes)) if bytes[..] == *b"new"),
            "{:?}",
            read.ended
        );
    }
}

#[test]
fn a_copy_during_which_the_time_falls_back_misses_no_content() {
    let mut sim = cluster(1, secs(3600), Setting::KeepVersions(None));
    let (copier, others) = (ServerId(3), [0, 1, 2].map(ServerId));
    sim.kill(copier);
    save(&mut sim, "a", b"old");
    restart_with_clocks(&mut sim, &others, YEAR_MS);
    sim.run_for(secs(160));

    // The copy's first round lasts until the clocks are right again.
    sim.lose(|_, _, message| {
        matches!(
            message,
            Message::Chunks(ToChunks::Member { message: Transfer::Here(_) | Transfer::Lack, .. })
        )
    });
    sim.start(copier);
    sim.run_for(secs(5));
    set_clocks(&mut sim, 0);
    sim.run_for(secs(5));
    save(&mut sim, "b", b"new");
    sim.reconnect();
    let began = sim.now();
    assert!(sim.run_until(secs(30), |sim| sim.has_voted_since(copier, began)));
    assert!(sim.rare.contains_key(&RareEvent::CopiedState));
    assert_eq!([holders(&sim, b"old"), holders(&sim, b"new")], [4, 4]);
}

#[test]
fn a_member_that_has_copied_a_state_collects_once_the_copys_pins_have_ended() {
    let mut shape = Shape { secondaries: Vec::new(), ..Shape::tolerating(1) };
    (shape.periods.rest, shape.periods.grace) = (secs(3600), secs(20));
    let (mut sim, copier) = (Sim::new(1, shape, Detail::Nothing), ServerId(3));
    let call = sim.ask(0, Ask::Administer(sim.file(""), Op::Configure(vec![NO_HISTORY])));
    saved(&mut sim, call);
    save(&mut sim, "a", b"garbage");
    sim.run_for(secs(60));
    sim.kill(copier);
    save(&mut sim, "a", b"new");
    sim.run_for(secs(100));
    assert_eq!(holders(&sim, b"garbage"), 1);
    sim.start(copier);
    sim.run_for(secs(90));
    assert!(sim.rare.contains_key(&RareEvent::CopiedState));
    assert_eq!([holders(&sim, b"garbage"), holders(&sim, b"new")], [0, 4]);
}
