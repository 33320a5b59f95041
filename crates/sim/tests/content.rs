//! Large content: its route to the members, and whether receipts hold through crashes, handovers and garbage
//! collection.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use keel_adversary::Attack;
use keel_client::Error;
use keel_client::core::Recency;
use keel_machine::RareEvent;
use keel_proof::content::{Chunk, ChunkId, Content, split};
use keel_proof::{BatchSignature, Claim, Time};
use keel_proof::{
    Blob, Condition, Delegation, Epoch, Hash, Key, Metadata, Op, Outcome, Receipt, RingId, ServerId, Setting,
    SiteId, encode,
};
use keel_sim::{Ask, CallId, Damage, Detail, Node, Shape, Sim, Told, key};
use keel_wire::chunks::{Step, ToChunks, Transfer, Uploader};
use keel_wire::consensus::ToConsensus;
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

const ONE_CHUNK: usize = 900_000;
const MANY_CHUNKS: usize = 3_000_000;

/// The user and the member at the first project's home.
const USER: usize = 1;
const HOME: ServerId = ServerId(1);

fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// A cluster that has run long enough for every member to know that the users may write.
fn cluster(shape: Shape) -> Sim {
    let mut sim = Sim::new(1, shape, Detail::Faults);
    sim.run_for(secs(3));
    sim
}

fn noise(seed: usize, length: usize) -> Blob {
    Vec::from_iter((0..length / 32).flat_map(|at| Hash::of("noise", &(seed, at)).0)).into()
}

fn begin_save(sim: &mut Sim, bytes: &Blob) -> CallId {
    sim.ask(USER, Ask::Save(sim.file("large"), bytes.clone(), Condition::Always))
}

/// Saves the bytes, and returns how long that took.
#[track_caller]
fn save(sim: &mut Sim, bytes: &Blob) -> Duration {
    let (began, call) = (sim.now(), begin_save(sim, bytes));
    saved(sim, call);
    sim.now() - began
}

#[track_caller]
fn saved(sim: &mut Sim, call: CallId) {
    let call = sim.wait(call);
    assert!(matches!(call.outcome(), Some(Outcome::Saved(_))), "{:?}", call.ended);
}

fn not_stored(sim: &mut Sim, call: CallId) -> String {
    match &sim.wait(call).ended {
        Some((_, Err(error @ Error::NotStored(_)))) => error.to_string(),
        other => panic!("{other:?}"),
    }
}

fn holders(sim: &Sim, bytes: &Blob) -> Vec<ServerId> {
    let chunks = split(bytes.clone()).1;
    let holds =
        |server: &ServerId| chunks.iter().all(|chunk| sim.holds(*server, sim.projects[0], chunk.hash));
    sim.shape.primaries().into_iter().filter(holds).collect()
}

fn carried(message: &Message) -> Option<&Blob> {
    match message {
        Message::Chunks(
            ToChunks::Upload(_, Step::Put { bytes, .. })
            | ToChunks::Member { message: Transfer::Push { bytes, .. } | Transfer::Here(bytes), .. },
        ) => Some(bytes),
        _ => None,
    }
}

/// Loses every submitted update from now on. The returned cell holds the receipts of the last such update.
fn hold_back_updates(sim: &mut Sim) -> Rc<RefCell<Vec<Receipt>>> {
    let receipts = Rc::<RefCell<Vec<Receipt>>>::default();
    let seen = Rc::clone(&receipts);
    sim.lose(move |from, _, message| match (from, message) {
        (Node::User(_), Message::Consensus(ToConsensus::Submit { update, .. })) => {
            seen.replace(update.entry.receipts.clone());
            true
        }
        _ => false,
    });
    receipts
}

/// Starts a save, and stops at the moment when it has its receipts.
fn claim(sim: &mut Sim, bytes: &Blob) -> (CallId, Vec<Receipt>) {
    let (receipts, call) = (hold_back_updates(sim), begin_save(sim, bytes));
    assert!(sim.run_until(secs(20), |_| !receipts.borrow().is_empty()));
    (call, receipts.take())
}

#[test]
fn each_byte_leaves_the_client_once_and_reaches_each_member_once() {
    for length in [ONE_CHUNK, MANY_CHUNKS] {
        let (mut sim, bytes) = (cluster(Shape::tolerating(2)), noise(0, length));
        let hops = Rc::<RefCell<BTreeMap<(Node, Node), usize>>>::default();
        let seen = Rc::clone(&hops);
        sim.lose(move |from, to, message| {
            carried(message)
                .inspect(|bytes| *seen.borrow_mut().entry((from, to)).or_default() += bytes.len());
            false
        });
        save(&mut sim, &bytes);
        sim.run_for(secs(5));
        let hops = hops.take();
        assert_eq!((holders(&sim, &bytes).len(), hops.len()), (7, 7), "{hops:?}");
        assert_eq!(hops.keys().filter(|(from, _)| *from == Node::User(USER)).count(), 1);
        assert!(hops.values().all(|moved| *moved < length + 1000), "{hops:?}");
        assert_eq!(sim.check(), Ok(()));
    }
}

#[test]
fn one_chunk_costs_under_two_round_trips_to_the_quorum_more_than_a_small_save() {
    let mut sim = cluster(Shape::tolerating(2));
    let mut round_trips = Vec::from_iter((0..7).map(|site| 2 * sim.directory.delay(SiteId(1), SiteId(site))));
    round_trips.sort();
    let small = save(&mut sim, &noise(0, 4096));
    assert!(save(&mut sim, &noise(1, ONE_CHUNK)) < small + 2 * round_trips[4]);
}

#[test]
fn relays_that_drop_chunks_cost_time_and_are_then_passed_over() {
    for length in [ONE_CHUNK, MANY_CHUNKS] {
        let mut sim = cluster(Shape::tolerating(2));
        sim.lose(|from, _, message| from == Node::Server(HOME) && carried(message).is_some());
        let first = save(&mut sim, &noise(0, length));
        assert!(save(&mut sim, &noise(1, length)) < first);
        assert_eq!(sim.check(), Ok(()));
    }
}

#[test]
fn members_that_lie_or_say_nothing_cost_time_only() {
    for attack in [Attack::Lie, Attack::Silent, Attack::Mutate, Attack::FalseBusy] {
        let mut sim = cluster(Shape::tolerating(2));
        sim.attack(&[HOME, ServerId(2), ServerId(7), ServerId(8)], attack);
        for length in [ONE_CHUNK, MANY_CHUNKS] {
            let bytes = noise(length, length);
            save(&mut sim, &bytes);
            let read = sim.call(0, Ask::read(sim.file("large"), Recency::Fresh));
            assert!(matches!(read.told(), Some(Told::Found(_, read)) if *read == bytes), "{attack:?}");
        }
        assert_eq!(sim.check(), Ok(()));
    }
}

#[test]
fn what_a_receipt_vouches_for_outlives_a_power_cut_at_that_moment() {
    for length in [ONE_CHUNK, MANY_CHUNKS] {
        let mut sim = cluster(Shape { sync_time: Duration::from_millis(200), ..Shape::tolerating(1) });
        let bytes = noise(0, length);
        let (call, receipts) = claim(&mut sim, &bytes);
        sim.shape.primaries().into_iter().for_each(|server| sim.cut_power(server));
        assert!(receipts.iter().all(|receipt| holders(&sim, &bytes).contains(&receipt.server)));
        sim.shape.primaries().into_iter().for_each(|server| sim.start(server));
        sim.reconnect();
        saved(&mut sim, call);
        assert_eq!(sim.check(), Ok(()));
    }
}

#[test]
fn the_receipt_of_a_member_that_lost_its_disk_is_replaced_after_the_handover() {
    let (mut sim, bytes) = (cluster(Shape::tolerating(1)), noise(0, MANY_CHUNKS));
    let (call, receipts) = claim(&mut sim, &bytes);
    let (wiped, since) = (receipts[0].server, sim.now());
    sim.wipe(wiped);
    sim.start(wiped);
    assert!(sim.run_until(secs(20), |sim| sim.has_voted_since(wiped, since + secs(1))));
    sim.trust_disk_again(wiped);
    sim.reconnect();
    saved(&mut sim, call);
    assert_eq!(sim.check(), Ok(()));
}

/// Of the members that the client knows of, one is gone and one is silent. So only two can reject its receipts.
#[test]
fn the_receipt_of_a_dead_member_is_replaced_while_another_member_is_silent() {
    let mut sim = cluster(Shape { spares: vec![SiteId(0)], ..Shape::tolerating(1) });
    let (dead, silent) = (ServerId(0), ServerId(3));
    sim.lose(move |from, to, _| (from, to) == (Node::Server(silent), Node::User(USER)));
    let (call, receipts) = claim(&mut sim, &noise(0, ONE_CHUNK));
    assert_eq!(receipts[0].server, dead);
    sim.cut_power(dead);
    sim.operate(async move |operator| {
        let mut moves = operator.plan_replacement(&operator.survey().await, &[dead])?;
        moves.retain(|it| it.member_change.ring == RingId(1));
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    assert!(sim.run_until(secs(20), |sim| !sim.members(RingId(1)).contains(&dead)));
    // The operator's job would go on to announce the new members in the catalog.
    sim.operate(async |_| {});
    sim.run_for(secs(2));
    sim.reconnect();
    sim.cut_power(silent);
    saved(&mut sim, call);
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn an_abandoned_upload_is_collected_by_the_rings_time_and_by_no_clock() {
    let mut sim = cluster(Shape { secondaries: Vec::new(), ..Shape::tolerating(1) });
    let kept = noise(0, MANY_CHUNKS);
    let abandoned: Blob = [&kept[..], &noise(1, MANY_CHUNKS)].concat().into();
    save(&mut sim, &kept);
    save(&mut sim, &Blob::default());
    let (_, receipts) = claim(&mut sim, &abandoned);
    let [hasty, restarted, _] = [0, 1, 2].map(|nth| receipts[nth].server);

    // The lease lasts 10 minutes in the simulator, and a receipt half as long.
    sim.set_clock(hasty, 7 * 24 * 3600 * 1000);
    sim.run_for(secs(30));
    sim.cut_power(restarted);
    sim.start(restarted);
    sim.run_for(secs(300));
    assert_eq!(holders(&sim, &abandoned).len(), 4);

    sim.isolate(&[Node::Server(hasty)]);
    sim.run_for(secs(330));
    assert_eq!(holders(&sim, &abandoned), [hasty]);
    assert_eq!(holders(&sim, &kept).len(), 4);

    sim.reconnect();
    sim.set_clock(hasty, 0);
    assert!(sim.run_until(secs(60), |sim| sim.rare[&RareEvent::ChunkCollected].is_multiple_of(4)));
    sim.run_for(secs(30));
    assert_eq!((holders(&sim, &abandoned).len(), holders(&sim, &kept).len()), (0, 4));
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn a_receipts_chunks_outlast_a_leap_that_is_taken_back() {
    let (mut sim, bytes) = (cluster(Shape::tolerating(1)), noise(0, ONE_CHUNK));
    claim(&mut sim, &bytes);
    for server in sim.shape.primaries() {
        sim.kill(server);
        sim.set_clock(server, 7 * 24 * 3600 * 1000);
        sim.start(server);
    }
    sim.run_for(secs(200));
    assert!(holders(&sim, &bytes).len() >= 3);
}

#[test]
fn a_save_that_begins_under_wrong_clocks_is_saved_once_they_are_right() {
    let mut sim = cluster(Shape::tolerating(1));
    for server in sim.shape.primaries() {
        sim.kill(server);
        sim.set_clock(server, 40 * 24 * 3600 * 1000);
        sim.start(server);
    }
    sim.run_for(secs(5));
    sim.lose(|_, _, message| matches!(message, Message::Consensus(ToConsensus::Submit { .. })));
    let call = begin_save(&mut sim, &noise(0, ONE_CHUNK));
    sim.run_for(secs(2));
    sim.shape.primaries().into_iter().for_each(|server| sim.set_clock(server, 0));
    sim.run_for(secs(3));
    sim.reconnect();
    saved(&mut sim, call);
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn a_liars_receipt_that_lasts_too_long_spoils_no_save() {
    let (mut sim, bytes) = (cluster(Shape::tolerating(1)), noise(0, ONE_CHUNK));
    let (project, content, expires) = (sim.projects[0], Content::of_chunk(&bytes), Time(u64::MAX));
    let statement = sim.committee(RingId(1)).statement(Claim::Receipt { project, content, expires });
    let batch_signature = BatchSignature::alone(&key("voting", HOME.0), &statement);
    let lie = Receipt { server: HOME, epoch: Epoch(0), expires, batch_signature };
    let tags = Rc::new(RefCell::new(Vec::new()));
    let withheld = Rc::clone(&tags);
    sim.lose(move |from, _, message| match message {
        Message::Reply(tag, Reply::Receipt(it)) if from == Node::Server(HOME) && it.expires != expires => {
            withheld.borrow_mut().push(*tag);
            true
        }
        _ => false,
    });
    let call = begin_save(&mut sim, &bytes);
    while sim.history.call(call).ended.is_none() {
        for tag in tags.take() {
            sim.forge(HOME, Node::User(USER), Message::Reply(tag, Reply::Receipt(lie.clone())));
        }
        sim.run_for(Duration::from_millis(1));
    }
    saved(&mut sim, call);
}

/// Members end the gathering of a huge file minutes apart. Here the first receipt is short, and the others are late.
#[test]
fn a_receipt_that_has_aged_while_the_others_came_is_asked_for_again() {
    let (mut sim, bytes) = (cluster(Shape::tolerating(1)), noise(0, ONE_CHUNK));
    let (project, content) = (sim.projects[0], Content::of_chunk(&bytes));
    let expires = keel_sim::START_TIME + sim.now() + secs(124);
    let statement = sim.committee(RingId(1)).statement(Claim::Receipt { project, content, expires });
    let batch_signature = BatchSignature::alone(&key("voting", HOME.0), &statement);
    let short = Receipt { server: HOME, epoch: Epoch(0), expires, batch_signature };
    let tags = Rc::new(RefCell::new(Vec::new()));
    let withheld = Rc::clone(&tags);
    sim.lose(move |_, _, message| match message {
        Message::Reply(tag, Reply::Receipt(it)) if it.expires != expires => {
            withheld.borrow_mut().push(*tag);
            true
        }
        _ => false,
    });
    begin_save(&mut sim, &bytes);
    assert!(sim.run_until(secs(3), |_| !tags.borrow().is_empty()));
    sim.forge(HOME, Node::User(USER), Message::Reply(tags.take()[0], Reply::Receipt(short)));
    sim.run_for(secs(10));
    sim.reconnect();
    let receipts = hold_back_updates(&mut sim);
    assert!(sim.run_until(secs(15), |_| !receipts.borrow().is_empty()));
    assert!(receipts.take().iter().all(|receipt| receipt.expires > expires));
}

#[test]
fn an_expired_file_goes_with_its_receipts_while_an_unsaved_upload_stays() {
    let mut shape = Shape { secondaries: Vec::new(), ..Shape::tolerating(1) };
    shape.periods.lease = secs(48 * 3600);
    let mut sim = cluster(shape);
    let no_history = vec![Setting::KeepVersions(Some(0))];
    let call = sim.ask(0, Ask::Administer(sim.file(""), Op::Configure(no_history)));
    saved(&mut sim, call);
    let [pushed, pulled, latest, unsaved] =
        [(0, ONE_CHUNK), (1, MANY_CHUNKS), (2, ONE_CHUNK), (3, MANY_CHUNKS)].map(|it| noise(it.0, it.1));
    [&pushed, &pulled, &latest].into_iter().for_each(|bytes| _ = save(&mut sim, bytes));
    claim(&mut sim, &unsaved);

    let copies = |sim: &Sim| [&pushed, &pulled, &latest, &unsaved].map(|bytes| holders(sim, bytes).len());
    sim.run_for(secs(280));
    assert_eq!(copies(&sim), [4, 4, 4, 4]);
    sim.run_for(secs(60));
    assert_eq!(copies(&sim), [0, 0, 4, 4]);
    assert_eq!(sim.check(), Ok(()));
}

/// CN6.
#[test]
fn an_uploads_lease_ends_when_its_bundle_is_published_and_not_when_it_is_staged() {
    use keel_proof::bundle::{Bundled, bundle_id};
    use keel_proof::publication::Publish;

    let mut shape = Shape { secondaries: Vec::new(), ..Shape::tolerating(1) };
    shape.periods.lease = secs(48 * 3600);
    let mut sim = cluster(shape);
    let call = sim.ask(0, Ask::Administer(sim.file(""), Op::Configure(vec![Setting::KeepVersions(Some(0))])));
    saved(&mut sim, call);
    let bytes = noise(0, MANY_CHUNKS);
    let never = Condition::Version(keel_proof::VersionNumber(9));
    sim.call(USER, Ask::Save(sim.file("large"), bytes.clone(), never));
    let id = |nonce| bundle_id(&key("user", USER as u32).public(), nonce);
    let submit = |sim: &mut Sim, path, op| {
        let call = sim.ask(USER, Ask::Administer(sim.file(path), op));
        saved(sim, call);
    };
    let stage = |nonce| {
        let op = Op::Save {
            condition: Condition::Always,
            content: split(bytes.clone()).0,
            metadata: Metadata::new(),
        };
        Op::Bundled(Bundled { nonce, folder_bytes: 0, op }.into())
    };

    submit(&mut sim, "large", stage(1));
    submit(&mut sim, "", Op::AbandonPublication(id(1)));
    sim.run_for(secs(400));
    assert_eq!(holders(&sim, &bytes).len(), 4);

    submit(&mut sim, "large", stage(2));
    submit(&mut sim, "", Op::Publish(Publish { publication: id(2), changes: 1, era: Default::default() }));
    save(&mut sim, &Blob::default());
    sim.run_for(secs(400));
    assert_eq!(holders(&sim, &bytes), []);
}

#[test]
fn a_member_fills_in_what_it_missed_even_if_it_restarts_first() {
    let (mut sim, bytes, left_out) = (cluster(Shape::tolerating(1)), noise(0, MANY_CHUNKS), ServerId(3));
    sim.lose(move |_, to, message| to == Node::Server(left_out) && matches!(message, Message::Chunks(_)));
    save(&mut sim, &bytes);
    sim.run_for(secs(25));
    assert_eq!(holders(&sim, &bytes).len(), 3);
    sim.cut_power(left_out);
    sim.reconnect();
    sim.start(left_out);
    assert!(sim.run_until(secs(20), |sim| sim.holds_all(left_out)));
}

#[test]
fn the_scrub_mends_chunks_that_nobody_reads() {
    let mut sim = cluster(Shape::tolerating(1));
    for (seed, length) in [MANY_CHUNKS, ONE_CHUNK].into_iter().chain([4096; 20]).enumerate() {
        save(&mut sim, &noise(seed, length));
    }
    sim.run_for(secs(25));
    sim.damage(HOME, Damage::Chunks);
    sim.start(HOME);
    assert!(!sim.holds_all(HOME));
    sim.run_for(secs(20));
    assert!(sim.holds_all(HOME) && sim.rare.contains_key(&RareEvent::ChunkDamaged));
}

#[test]
fn only_a_writer_may_upload() {
    let mut sim = cluster(Shape::tolerating(1));
    let grants = vec![(key("user", USER as u32).public(), Some(keel_proof::Right::Read))];
    sim.call(0, Ask::Administer(sim.file(""), Op::Share { grants }));
    sim.run_for(secs(1));
    for bytes in [noise(0, ONE_CHUNK), noise(1, MANY_CHUNKS)] {
        let call = begin_save(&mut sim, &bytes);
        assert!(not_stored(&mut sim, call).contains("you may not write"));
        assert_eq!(holders(&sim, &bytes), []);
    }
}

#[test]
fn no_receipt_is_given_for_chunks_that_are_withheld_or_of_another_size() {
    let (mut sim, bytes) = (cluster(Shape::tolerating(1)), noise(0, ONE_CHUNK));
    save(&mut sim, &bytes);
    let (kept, withheld) = (Content::of_chunk(&bytes), split(noise(1, MANY_CHUNKS)).0);
    for (content, why) in [
        (withheld, "could not get the content"),
        (Content { size: kept.size - 1, ..kept }, "not of the size"),
        (Content { depth: 1, ..kept }, "does not describe"),
    ] {
        let op = Op::Save { condition: Condition::Always, content, metadata: Metadata::new() };
        let call = sim.ask(USER, Ask::Administer(sim.file("hollow"), op));
        assert!(not_stored(&mut sim, call).contains(why), "{why}");
    }
    assert_eq!(sim.leader(RingId(1)), HOME);
}

#[test]
fn full_members_decline_content_and_keep_voting() {
    let mut sim = cluster(Shape::tolerating(1));
    sim.fill_disk(HOME);
    save(&mut sim, &noise(0, ONE_CHUNK));
    save(&mut sim, &noise(1, MANY_CHUNKS));
    sim.fill_disk(ServerId(2));
    for bytes in [noise(2, ONE_CHUNK), noise(3, MANY_CHUNKS)] {
        let call = begin_save(&mut sim, &bytes);
        assert!(not_stored(&mut sim, call).contains("out of disk space"));
    }
    let delete = sim.call(USER, Ask::Delete(sim.file("large"), Condition::Always));
    assert!(matches!(delete.outcome(), Some(Outcome::Saved(_))));
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn small_content_is_saved_while_all_disks_are_down_to_their_reserve() {
    let mut sim = cluster(Shape::tolerating(1));
    sim.shape.primaries().into_iter().for_each(|server| sim.fill_disk(server));
    save(&mut sim, &noise(0, 4096));
    assert_eq!((sim.leader(RingId(1)), sim.check()), (HOME, Ok(())));
}

#[test]
fn small_content_goes_past_a_full_leader_and_is_declined_once_all_are_full() {
    let mut sim = cluster(Shape::tolerating(1));
    sim.resize_disk(HOME, 0);
    save(&mut sim, &noise(0, 4096));
    sim.shape.primaries().into_iter().for_each(|server| sim.resize_disk(server, 0));
    let call = begin_save(&mut sim, &noise(1, 4096));
    let ended = &sim.wait(call).ended;
    assert!(
        matches!(ended, Some((_, Err(error))) if error.to_string().contains("out of disk space")),
        "{ended:?}"
    );
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn relays_that_are_slow_but_never_silent_are_gone_round() {
    let mut sim = cluster(Shape::tolerating(2));
    sim.send_by_the_chain(USER);
    let healthy = save(&mut sim, &noise(0, MANY_CHUNKS));
    sim.attack(&[ServerId(0), ServerId(2)], Attack::SlowRelay { delay: Duration::from_millis(1500) });
    let times = [1, 2, 3].map(|seed| save(&mut sim, &noise(seed, MANY_CHUNKS)));
    assert!(times[0] > 2 * healthy && times[2] < healthy * 3 / 2, "{healthy:?}, then {times:?}");
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn any_two_slow_relays_of_a_chain_are_gone_round() {
    let pairs = (0..7).flat_map(|second| (0..second).map(move |first| [first, second].map(ServerId)));
    let still_slow = Vec::from_iter(pairs.filter_map(|slow| {
        let mut sim = cluster(Shape::tolerating(2));
        sim.send_by_the_chain(USER);
        let healthy = save(&mut sim, &noise(0, MANY_CHUNKS));
        sim.attack(&slow, Attack::SlowRelay { delay: Duration::from_millis(1500) });
        let times = [1, 2, 3, 4, 5, 6].map(|seed| save(&mut sim, &noise(seed, MANY_CHUNKS)));
        (times[5] >= 3 * healthy).then(|| format!("{slow:?}: {healthy:?}, then {times:?}"))
    }));
    assert!(still_slow.is_empty(), "the upload is still slow: {still_slow:#?}");
}

#[test]
fn slow_relays_of_a_tree_are_gone_round() {
    let mut sim = cluster(Shape::tolerating(2));
    let relays = Rc::<RefCell<BTreeSet<ServerId>>>::default();
    let seen = Rc::clone(&relays);
    sim.lose(move |from, _, message| {
        if let (Node::Server(relay), Some(_)) = (from, carried(message)) {
            seen.borrow_mut().insert(relay);
        }
        false
    });
    let healthy = save(&mut sim, &noise(0, MANY_CHUNKS));
    let mut slow = Vec::from_iter(sim.shape.primaries().into_iter().filter(|server| *server != HOME));
    slow.sort_by_key(|server| !relays.borrow().contains(server));
    sim.attack(&slow[..2], Attack::SlowRelay { delay: Duration::from_millis(1500) });
    let times = [1, 2, 3].map(|seed| save(&mut sim, &noise(seed, MANY_CHUNKS)));
    assert!(times[0] > 2 * healthy && times[2] < healthy * 3 / 2, "{healthy:?}, then {times:?}");
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn slow_members_that_relay_nothing_hardly_slow_an_upload() {
    let mut sim = cluster(Shape::tolerating(2));
    let healthy = save(&mut sim, &noise(0, MANY_CHUNKS));
    sim.attack(&[ServerId(0), ServerId(2)], Attack::SlowRelay { delay: Duration::from_millis(1500) });
    let times = [1, 2, 3].map(|seed| save(&mut sim, &noise(seed, MANY_CHUNKS)));
    assert!(times.iter().all(|time| *time < healthy * 3 / 2), "{healthy:?}, then {times:?}");
    assert_eq!(sim.check(), Ok(()));
}

/// The member passes each chunk on sooner than any timeout, and sooner than a full window would.
#[test]
fn an_entry_member_that_is_always_just_in_time_is_gone_round() {
    let mut sim = cluster(Shape::tolerating(2));
    let healthy = save(&mut sim, &noise(0, MANY_CHUNKS));
    sim.attack(&[HOME], Attack::SlowRelay { delay: Duration::from_millis(900) });
    let times = [1, 2, 3, 4].map(|seed| save(&mut sim, &noise(seed, MANY_CHUNKS)));
    assert!(times[3] < 3 * healthy, "the upload is still slow: {healthy:?}, then {times:?}");
}

/// Each command is a new client, which has yet to find out that the member at its site is silent.
// Known issue K45.
#[test]
#[should_panic(expected = "the first upload took")]
fn a_silent_entry_member_costs_a_new_client_under_three_seconds() {
    let time_with = |silent: &[ServerId]| {
        let mut sim = cluster(Shape::tolerating(2));
        sim.attack(silent, Attack::Silent);
        sim.run_for(secs(5));
        save(&mut sim, &noise(0, MANY_CHUNKS))
    };
    let (healthy, took) = (time_with(&[]), time_with(&[HOME]));
    assert!(took < healthy + secs(3), "the first upload took {took:?}, against {healthy:?}");
}

/// Puts a well-formed file on every member: `width` indexes, which each mention the same `width` chunks.
fn upload_a_repetitive_file(sim: &mut Sim, width: u64) -> Content {
    let mut chunks = Vec::from_iter((0..width as usize).map(|seed| Chunk::new(noise(seed, 32))));
    let (mut pieces, mut parts) =
        (Vec::from_iter(chunks.iter().map(|chunk| (chunk.hash, 32u64))), Vec::new());
    for _ in 0..width {
        pieces.rotate_left(1);
        chunks.push(Chunk::new(encode(&pieces).into()));
        parts.push((chunks[chunks.len() - 1].hash, width * 32));
    }
    let root = Chunk::new(encode(&parts).into());
    let content = Content { size: width * width * 32, root: root.hash, depth: 2 };
    let delegation =
        Delegation::new(&key("user", USER as u32), sim.directory.cluster, &key("link", USER as u32).public());
    let uploader = Uploader {
        tag: Tag(0),
        delegation,
        ring: RingId(1),
        epoch: Epoch(0),
        project: sim.projects[0],
        file: 0,
    };
    for Chunk { bytes, .. } in chunks.into_iter().chain([root]) {
        let put = Message::Chunks(ToChunks::Upload(uploader, Step::Put { bytes, relays: Vec::new() }));
        sim.shape.primaries().into_iter().for_each(|member| sim.inject_from_user(USER, member, put.clone()));
    }
    sim.run_for(secs(2));
    content
}

/// Walking each of the 40 files would take backfill 29 s, and then reconciliation 58 s.
#[test]
fn a_repetitive_file_under_many_names_delays_neither_backfill_nor_reconciliation() {
    let mut sim = cluster(Shape { secondaries: Vec::new(), ..Shape::tolerating(1) });
    let (content, left_out) = (upload_a_repetitive_file(&mut sim, 192), ServerId(3));
    for name in 0..40 {
        let op = Op::Save { condition: Condition::Always, content, metadata: Metadata::new() };
        let call = sim.ask(USER, Ask::Administer(sim.file(&format!("copy {name}")), op));
        saved(&mut sim, call);
    }
    sim.lose(move |from, to, message| {
        let is_upload = matches!(from, Node::User(_)) && matches!(message, Message::Chunks(_));
        is_upload && to == Node::Server(left_out)
    });
    save(&mut sim, &noise(1000, MANY_CHUNKS));
    assert!(sim.run_until(secs(8), |sim| sim.holds_all(left_out)), "backfill is held up");

    sim.drop_chunks(left_out);
    assert!(sim.run_until(secs(35), |sim| sim.holds_all(left_out)), "reconciliation is held up");

    // A walk that waits for an index lets later files go first. This time no index is missing.
    let chunks = split(noise(1000, MANY_CHUNKS)).1;
    let hash = chunks.iter().max_by_key(|chunk| chunk.bytes.len()).unwrap().hash;
    sim.drop_chunk(left_out, ChunkId { project: sim.projects[0], hash });
    assert!(!sim.holds_all(left_out));
    assert!(sim.run_until(secs(35), |sim| sim.holds_all(left_out)), "a walk of the repeats holds it up");
}

/// Backfill works on 128 saves at a time, so walking each of these would take all its places for over 20 s.
#[test]
fn a_repetitive_file_under_more_names_than_backfill_has_places_does_not_delay_it() {
    let mut shape = Shape { secondaries: Vec::new(), ..Shape::tolerating(1) };
    // Reconciliation would fetch the file too, and so hide a backfill that is held up.
    shape.periods.rest = secs(3600);
    let mut sim = cluster(shape);
    let (content, left_out) = (upload_a_repetitive_file(&mut sim, 96), ServerId(3));
    let begin_save = |name| {
        let op = Op::Save { condition: Condition::Always, content, metadata: Metadata::new() };
        sim.ask(USER, Ask::Administer(sim.file(&format!("copy {name}")), op))
    };
    Vec::from_iter((0..140).map(begin_save)).into_iter().for_each(|call| saved(&mut sim, call));
    // The other members would relay the upload, so the member hears nothing of it from them either.
    sim.lose(move |_, to, message| to == Node::Server(left_out) && matches!(message, Message::Chunks(_)));
    save(&mut sim, &noise(1000, MANY_CHUNKS));
    assert!(!sim.holds_all(left_out));
    sim.reconnect();
    assert!(sim.run_until(secs(8), |sim| sim.holds_all(left_out)), "backfill is held up");
}

#[test]
fn a_download_pays_for_silent_caches_and_members_once_and_not_for_each_chunk() {
    let mut shape = Shape::tidewater("boston");
    shape.secondaries = (0..shape.all_sites() as u16).flat_map(|site| [SiteId(site); 4]).collect();
    let (mut sim, bytes) = (cluster(shape), noise(0, 20_000_000));
    save(&mut sim, &bytes);
    let download = |sim: &mut Sim| {
        let began = sim.now();
        let read = sim.call(USER, Ask::read(sim.file("large"), Recency::NEVER_BACKWARD));
        assert!(matches!(read.told(), Some(Told::Found(_, read)) if *read == bytes), "{:?}", read.ended);
        sim.now() - began
    };

    let mut members = sim.committee(RingId(1)).members.clone();
    members.sort_by_key(|member| sim.directory.delay(SiteId(1), member.site));
    let secondaries = sim.shape.servers().into_iter().filter(|it| !sim.shape.primaries().contains(it));
    sim.attack(&Vec::from_iter(secondaries.chain([members[0].server, members[1].server])), Attack::Silent);
    // The simulator's user fetches one chunk at a time.
    let round_trips =
        2 * sim.directory.delay(SiteId(1), members[2].site) * split(bytes.clone()).1.len() as u32;
    let (first, second) = (download(&mut sim), download(&mut sim));
    assert!(first < round_trips + secs(6) && second < round_trips + secs(1), "{first:?}, then {second:?}");
}

/// The entry member is the first to get an upload. A lying one used to cost the 5 s that a chunk may take to move.
#[test]
fn an_upload_soon_leaves_an_entry_member_that_only_says_it_has_the_chunks() {
    let time_with = |liars: &[ServerId]| {
        let mut sim = cluster(Shape { secondaries: Vec::new(), ..Shape::tolerating(2) });
        sim.attack(liars, Attack::Lie);
        save(&mut sim, &noise(0, 5_000_000))
    };
    let healthy = time_with(&[]);
    for liars in [&[HOME][..], &[HOME, ServerId(0)], &[HOME, ServerId(2)]] {
        assert!(time_with(liars) < healthy + secs(4), "{liars:?}");
    }
}

#[test]
fn a_long_reconciliation_of_one_ring_holds_up_no_other() {
    let mut shape = Shape { secondaries: Vec::new(), projects: 2, ..Shape::tolerating(1) };
    // At this pace, a pass over the repetitive file takes more than a minute.
    shape.periods.tick = Duration::from_millis(500);
    let mut sim = cluster(shape);
    let content = upload_a_repetitive_file(&mut sim, 192);
    let op = Op::Save { condition: Condition::Always, content, metadata: Metadata::new() };
    let (other, bytes) = (sim.projects[1], noise(0, 4096));
    let small = Ask::Save(Key::new(other, "small"), bytes.clone(), Condition::Always);
    for ask in [Ask::Administer(sim.file("repetitive"), op), small] {
        let call = sim.ask(USER, ask);
        saved(&mut sim, call);
    }
    sim.run_for(secs(25));
    sim.drop_chunks(HOME);
    assert!(sim.run_until(secs(30), |sim| sim.holds(HOME, other, Hash::of_bytes(&bytes))));
}

#[test]
fn a_rings_size_includes_what_was_saved_during_its_reconciliation() {
    const FILES: usize = 400;
    const FILE_BYTES: usize = 64;
    let mut shape = Shape { secondaries: Vec::new(), ..Shape::tolerating(1) };
    // The first reconciliation then lasts for several seconds, and its result waits for a slow sync.
    (shape.periods.tick, shape.periods.rest) = (Duration::from_millis(700), secs(3600));
    shape.sync_time = Duration::from_millis(60);
    let mut sim = Sim::new(1, shape, Detail::Faults);
    let mut calls = Vec::new();
    for nth in 0..FILES {
        // In this order, some names sort before the reconciliation's position and some after it.
        let file = sim.file(&format!("{:03}", nth * 149 % FILES));
        calls.push(sim.ask(USER, Ask::Save(file, noise(nth, FILE_BYTES), Condition::Always)));
        sim.run_for(Duration::from_millis(if nth < FILES / 2 { 1 } else { 50 }));
    }
    calls.into_iter().for_each(|call| saved(&mut sim, call));
    sim.run_for(secs(10));

    let job = sim.operate(async |operator| operator.survey().await);
    let survey = sim.finish(&job, secs(20)).unwrap();
    let ring = survey.rings.values().max_by_key(|ring| ring.bytes()).unwrap();
    let sizes = Vec::from_iter(ring.seats.values().map(|seat| seat.inventory.unwrap().bytes));
    assert_eq!(sizes, [(FILES * FILE_BYTES) as u64; 4]);
}

/// A member is asked for a receipt of content that only another member has, with 192 indexes for each part. It
/// fetches them one by one, which stands for the walk over the millions of chunks of a file of a few TB.
/// Returns the request, and the time at which the newest receipt expires.
fn ask_for_a_receipt_after_a_walk(parts: usize) -> (Sim, Message, Rc<RefCell<Option<Time>>>) {
    let round_trips = (0..4).map(|from| (0..4).map(|to| if from == to { 1 } else { 150 }).collect());
    let mut sim = cluster(Shape { round_trips_ms: Some(round_trips.collect()), ..Shape::tolerating(1) });
    let mut chunks = Vec::new();
    let mut add = |bytes: Blob, size: u64| (chunks.push_mut(Chunk::new(bytes)).hash, size);
    let parts = Vec::from_iter((0..parts).map(|part| {
        let indexes = Vec::from_iter((0..192).map(|nth| {
            let piece = add(noise(part * 192 + nth, 32), 32);
            add(encode(&vec![piece; 48]).into(), 48 * 32)
        }));
        add(encode(&indexes).into(), 192 * 48 * 32)
    }));
    let (root, size) = add(encode(&parts).into(), parts.len() as u64 * 192 * 48 * 32);

    let delegation =
        Delegation::new(&key("user", USER as u32), sim.directory.cluster, &key("link", USER as u32).public());
    let uploader = Uploader {
        tag: Tag(0),
        delegation,
        ring: RingId(1),
        epoch: Epoch(0),
        project: sim.projects[0],
        file: 0,
    };
    let message = |step| Message::Chunks(ToChunks::Upload(uploader, step));
    for Chunk { bytes, .. } in chunks {
        sim.inject_from_user(USER, HOME, message(Step::Put { bytes, relays: Vec::new() }));
        sim.run_for(Duration::from_millis(1));
    }
    sim.run_for(secs(2));
    let expires = Rc::new(RefCell::new(None));
    let heard = Rc::clone(&expires);
    sim.lose(move |_, _, message| {
        if let Message::Reply(_, keel_wire::reply::Reply::Receipt(receipt)) = message {
            heard.replace(Some(receipt.expires));
        }
        false
    });
    let content = Content { size, root, depth: 3 };
    let request = message(Step::GetReceipt { content, source: Some(HOME), age_ms: 0 });
    sim.inject_from_user(USER, ServerId(2), request.clone());
    assert!(sim.run_until(secs(500), |_| expires.borrow().is_some()), "no receipt came");
    let left = expires.take().unwrap().since(keel_sim::START_TIME + sim.now());
    assert!(left >= keel_proof::limits::REQUEST_LIFETIME, "no client takes a receipt with {left:?} left");
    (sim, request, expires)
}

#[test]
fn a_receipt_outlasts_a_request_after_a_short_walk() {
    ask_for_a_receipt_after_a_walk(2);
}

#[test]
fn a_receipt_outlasts_a_request_however_long_its_walk_took() {
    ask_for_a_receipt_after_a_walk(8);
}

#[test]
fn a_slow_receipt_is_renewed_without_a_walk_until_its_member_finds_damage() {
    let (mut sim, request, expires) = ask_for_a_receipt_after_a_walk(8);
    sim.run_for(secs(200));
    // The member has found no damage yet, but a walk would.
    sim.shape.primaries().into_iter().for_each(|server| sim.rot_chunks(server));
    sim.inject_from_user(USER, ServerId(2), request.clone());
    assert!(sim.run_until(secs(1), |_| expires.borrow().is_some()), "the receipt is not renewed");
    expires.take();
    for hash in (0..200).map(|nth| Hash::of_bytes(&noise(nth, 32))) {
        let (chunk, message) = (ChunkId { project: sim.projects[0], hash }, Transfer::Want { wait: false });
        let want = Message::Chunks(ToChunks::Member { ring: RingId(1), chunk, message });
        sim.forge(HOME, Node::Server(ServerId(2)), want);
    }
    sim.run_for(secs(10));
    sim.inject_from_user(USER, ServerId(2), request);
    sim.run_for(secs(10));
    assert_eq!(expires.take(), None, "a member vouches for content that it knows to be damaged");
}

/// A cluster in which a file was saved, and some of its chunks have then rotted on every disk. The scrub is resting.
fn with_a_rotten_file(bytes: &Blob) -> Sim {
    let mut shape = Shape::tolerating(1);
    (shape.periods.rest, shape.periods.spread) = (secs(3600), secs(3600));
    let mut sim = cluster(shape);
    sim.run_for(secs(10));
    save(&mut sim, bytes);
    sim.run_for(secs(5));
    while let Some(server) = holders(&sim, bytes).pop() {
        sim.rot_chunks(server);
    }
    sim
}

/// Larger than what a receipt reads back in any case.
const VERY_MANY_CHUNKS: usize = 34 << 20;

#[test]
fn a_save_of_bytes_that_have_rotted_stores_them_again() {
    for length in [ONE_CHUNK, MANY_CHUNKS, VERY_MANY_CHUNKS] {
        let bytes = noise(0, length);
        let mut sim = with_a_rotten_file(&bytes);
        save(&mut sim, &bytes);
        assert!(holders(&sim, &bytes).len() >= 3, "a save of {length} bytes rests on rotten chunks");
    }
}

#[test]
fn no_receipt_is_given_for_rotten_chunks_that_were_not_sent_again() {
    for length in [MANY_CHUNKS, VERY_MANY_CHUNKS] {
        let bytes = noise(0, length);
        let mut sim = with_a_rotten_file(&bytes);
        let op = Op::Save {
            condition: Condition::Always,
            content: split(bytes.clone()).0,
            metadata: Metadata::new(),
        };
        let is_saved = sim.call(USER, Ask::Administer(sim.file("copy"), op)).outcome().is_some();
        assert!(
            !is_saved || holders(&sim, &bytes).len() >= 3,
            "a copy of {length} bytes rests on rotten chunks"
        );
    }
}

#[test]
fn bytes_that_are_sent_without_an_offer_replace_a_rotten_copy() {
    let bytes = noise(0, ONE_CHUNK);
    let mut sim = with_a_rotten_file(&bytes);
    let delegation =
        Delegation::new(&key("user", USER as u32), sim.directory.cluster, &key("link", USER as u32).public());
    let uploader = Uploader {
        tag: Tag(0),
        delegation,
        ring: RingId(1),
        epoch: Epoch(0),
        project: sim.projects[0],
        file: 0,
    };
    let put = Step::Put { bytes: bytes.clone(), relays: Vec::new() };
    sim.inject_from_user(USER, HOME, Message::Chunks(ToChunks::Upload(uploader, put)));
    sim.run_for(secs(2));
    assert!(holders(&sim, &bytes).contains(&HOME));
}

#[test]
fn a_receipt_reads_back_what_an_unfinished_upload_left() {
    let mut shape = Shape::tolerating(1);
    shape.periods.rest = secs(3600);
    let (mut sim, bytes) = (cluster(shape), noise(0, MANY_CHUNKS));
    sim.run_for(secs(10));
    claim(&mut sim, &bytes);
    sim.run_for(secs(5));
    let chunks = split(bytes.clone()).1;
    while chunks.iter().any(|chunk| sim.holds(HOME, sim.projects[0], chunk.hash)) {
        sim.rot_chunks(HOME);
    }
    // So the checker of receipts no longer excuses this member.
    sim.trust_disk_again(HOME);
    let op =
        Op::Save { condition: Condition::Always, content: split(bytes.clone()).0, metadata: Metadata::new() };
    sim.ask(USER, Ask::Administer(sim.file("copy"), op));
    sim.run_for(secs(5));
    assert_eq!(sim.check_servers(), Ok(()));
    assert!(holders(&sim, &bytes).contains(&HOME));
}

/// The request's age covers the upload, so a receipt for a large file would take these chunks on trust.
#[test]
fn a_receipt_for_a_small_file_reads_back_even_its_own_upload() {
    let mut shape = Shape::tolerating(1);
    shape.periods.rest = secs(3600);
    let (mut sim, bytes) = (cluster(shape), noise(0, MANY_CHUNKS));
    sim.run_for(secs(10));
    claim(&mut sim, &bytes);
    sim.run_for(secs(5));
    let (project, (content, chunks)) = (sim.projects[0], split(bytes.clone()));
    while chunks.iter().any(|chunk| sim.holds(HOME, project, chunk.hash)) {
        sim.rot_chunks(HOME);
    }
    let (tag, is_signed) = (Tag(1 << 40), Rc::<RefCell<bool>>::default());
    let seen = Rc::clone(&is_signed);
    sim.lose(move |_, _, message| {
        *seen.borrow_mut() |= matches!(message, Message::Reply(to, Reply::Receipt(_)) if *to == tag);
        false
    });
    let delegation =
        Delegation::new(&key("user", USER as u32), sim.directory.cluster, &key("link", USER as u32).public());
    let uploader = Uploader { tag, delegation, ring: RingId(1), epoch: Epoch(0), project, file: 0 };
    let step = Step::GetReceipt { content, source: None, age_ms: sim.now().as_millis() as u64 };
    sim.inject_from_user(USER, HOME, Message::Chunks(ToChunks::Upload(uploader, step)));
    assert!(sim.run_until(secs(20), |_| *is_signed.borrow()));
    assert!(holders(&sim, &bytes).contains(&HOME), "the receipt is for rotten chunks");
}

fn save_without_an_upload(sim: &mut Sim, bytes: &Blob) -> CallId {
    let op =
        Op::Save { condition: Condition::Always, content: split(bytes.clone()).0, metadata: Metadata::new() };
    sim.ask(USER, Ask::Administer(sim.file("copy"), op))
}

#[test]
fn a_receipt_for_a_large_file_does_not_trust_an_earlier_upload() {
    let mut shape = Shape::tolerating(1);
    shape.periods.rest = secs(3600);
    let (mut sim, bytes) = (cluster(shape), noise(0, VERY_MANY_CHUNKS));
    sim.run_for(secs(10));
    let call = begin_save(&mut sim, &bytes);
    hold_back_updates(&mut sim);
    sim.wait(call);
    sim.reconnect();
    assert!(holders(&sim, &bytes).contains(&HOME));
    let leaves = split(bytes.clone()).1.into_iter().filter(|chunk| chunk.bytes.len() > 100_000);
    let leaves = Vec::from_iter(leaves.map(|chunk| chunk.hash));
    while leaves.iter().all(|leaf| sim.holds(HOME, sim.projects[0], *leaf)) {
        sim.rot_chunks(HOME);
    }
    sim.trust_disk_again(HOME);
    let call = save_without_an_upload(&mut sim, &bytes);
    saved(&mut sim, call);
    sim.run_for(secs(10));
    assert_eq!(sim.check_servers(), Ok(()));
    assert!(holders(&sim, &bytes).contains(&HOME));
}

/// Reading the file back outlasts its receipts, so the second round must not read all of it again.
#[test]
fn receipts_that_were_too_slow_are_quicker_the_next_time() {
    let mut shape = Shape::tolerating(1);
    // A lease records that a chunk was read back, so it must outlast the first round.
    shape.periods.lease = secs(48 * 3600);
    shape.periods.rest = secs(3600);
    let (mut sim, bytes) = (cluster(shape), noise(0, VERY_MANY_CHUNKS));
    save(&mut sim, &bytes);
    sim.run_for(secs(10));
    let delegation =
        Delegation::new(&key("user", USER as u32), sim.directory.cluster, &key("link", USER as u32).public());
    let (project, content, began) = (sim.projects[0], split(bytes.clone()).0, sim.now());
    let receipts = Rc::<RefCell<usize>>::default();
    let seen = Rc::clone(&receipts);
    sim.lose(move |_, _, message| {
        *seen.borrow_mut() += usize::from(matches!(message, Message::Reply(_, Reply::Receipt(_))));
        false
    });
    sim.slow_prefetches(HOME, secs(150));
    let [first, second] = [1, 2].map(|round| {
        // Under the same tag the receipt would be renewed, with no gathering at all.
        let tag = Tag((1 << 40) + round as u64);
        let uploader = Uploader { tag, delegation, ring: RingId(1), epoch: Epoch(0), project, file: 0 };
        let (asked, source) = (sim.now(), None);
        let step = Step::GetReceipt { content, source, age_ms: (asked - began).as_millis() as u64 };
        sim.inject_from_user(USER, HOME, Message::Chunks(ToChunks::Upload(uploader, step)));
        assert!(sim.run_until(secs(1000), |_| *receipts.borrow() == round));
        sim.now() - asked
    });
    assert!(first > secs(180) && second < secs(120), "{first:?}, and then {second:?}");
}
