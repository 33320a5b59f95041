//! Keys that are stolen after their time: those of the catalog's past epochs, and of retired administrators.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use keel_client::core::Recency;
use keel_proof::catalog::Record;
use keel_proof::*;
use keel_sim::{Ask, Detail, Node, Shape, Sim, key};
use keel_wire::admin::{Activity, Instruction};
use keel_wire::consensus::{SyncInfo, ToConsensus, ToMember};
use keel_wire::{Message, Tag};

const CATALOG: RingId = RingId::CATALOG;
const RING: RingId = RingId(1);

/// Time for a key to be erased from the vote log: two checkpoints, and then a write.
const ERASING: Duration = Duration::from_secs(25);

fn cluster() -> Sim {
    let mut sim = Sim::new(1, Shape { spares: vec![SiteId(0)], ..Shape::tolerating(1) }, Detail::Faults);
    sim.enrol(0);
    sim.enrol(1);
    sim.run_for(Duration::from_secs(3));
    sim
}

fn submit(sim: &mut Sim, ring: RingId, op: Op) -> Outcome {
    let key = sim.range(ring).start.clone();
    sim.call(0, Ask::Administer(key, op)).outcome().expect("the ring answers")
}

#[track_caller]
fn works(sim: &mut Sim) {
    let save = Ask::Save(sim.file("file"), vec![1].into(), Condition::Always);
    assert!(matches!(sim.call(1, save).outcome(), Some(Outcome::Saved(_))));
    assert!(sim.call(1, Ask::List(ProjectId::CATALOG, Recency::Fresh)).told().is_some());
    assert_eq!(sim.check(), Ok(()));
}

fn lose_a_disk(sim: &mut Sim, server: ServerId) {
    let epoch = sim.committee(CATALOG).epoch;
    sim.wipe(server);
    sim.start(server);
    let since = sim.now();
    assert!(sim.run_until(Duration::from_secs(20), |sim| sim.has_voted_since(server, since)));
    assert_eq!(sim.committee(CATALOG).epoch, epoch.next());
}

#[test]
fn no_disk_keeps_a_key_of_the_catalogs_last_epoch() {
    let mut sim = cluster();
    let founders = sim.committee(CATALOG).clone();
    let stolen = |sim: &Sim| (0..4).filter(|n| sim.has_on_disk(ServerId(*n), &key("catalog", *n))).count();
    assert!(founders.members.iter().all(|it| it.voting == key("catalog", it.server.0).public()));
    assert_eq!(stolen(&sim), 4);

    let job = sim.operate(async |operator| {
        let moves = operator.plan_replacement(&operator.survey().await, &[ServerId(0)])?;
        let of_catalog = Vec::from_iter(moves.into_iter().filter(|it| it.member_change.ring == CATALOG));
        operator.carry_out(&vec![key("administrator", 0)], &of_catalog, |_| {}).await
    });
    sim.finish(&job, Duration::from_secs(90)).expect("the job ends").unwrap();
    sim.run_for(ERASING);

    // The member that left has erased its catalog key too, though it is still a member of the other ring.
    assert!(sim.members(RING).contains(&ServerId(0)));
    assert_eq!(stolen(&sim), 0);
    works(&mut sim);
}

/// The cluster after a member of the ring has come back with a new key, and the ring's committee before that.
fn after_a_new_key() -> (Sim, Committee) {
    let mut sim = cluster();
    let founders = sim.committee(RING).clone();
    lose_a_disk(&mut sim, ServerId(1));
    sim.run_for(ERASING * 2);
    assert_eq!(sim.committee(RING).epoch, founders.epoch.next());
    (sim, founders)
}

/// The other members keep their keys, which is why no quorum of an ended epoch's keys may ever be stolen.
#[test]
fn a_lost_key_counts_in_no_later_epoch_and_no_disk_keeps_it() {
    let (mut sim, founders) = after_a_new_key();
    let (lost, now) = (key("voting", 1), sim.committee(RING).clone());
    assert_eq!(founders.member(ServerId(1)).unwrap().voting, lost.public());
    assert!(now.members.iter().all(|member| member.voting != lost.public()));
    assert!(sim.shape.servers().into_iter().all(|server| !sim.has_on_disk(server, &lost)));
    works(&mut sim);
}

#[test]
fn an_announcement_tells_the_catalog_of_a_members_new_key() {
    let (mut sim, founders) = after_a_new_key();
    let job = sim.operate(async |operator| operator.survey().await.rings[&RING].epoch_chain.clone());
    let epoch_chain = sim.finish(&job, Duration::from_secs(10)).unwrap();
    for op in sim.directory.clone().unannounced(&epoch_chain) {
        assert!(submit(&mut sim, CATALOG, op).is_applied());
    }
    let announced = proven_directory(&mut sim).announcements.get(&RING).map(|it| it.committee.epoch);
    assert_eq!(announced, Some(founders.epoch.next()));
}

#[test]
fn a_member_that_is_down_has_a_new_key_in_each_epoch_and_votes_when_it_is_back() {
    let mut sim = Sim::new(1, Shape::tolerating(2), Detail::Faults);
    sim.enrol(1);
    sim.run_for(Duration::from_secs(3));
    let (absent, mut keys) =
        (ServerId(6), Vec::from_iter(sim.committee(CATALOG).members.iter().map(|it| it.voting)));
    sim.cut_power(absent);
    for server in 1..4 {
        lose_a_disk(&mut sim, ServerId(server));
        for member in &sim.committee(CATALOG).members {
            assert!(!keys.contains(&member.voting), "{member:?}");
            keys.push(member.voting);
        }
    }
    let (epoch, since) = (sim.committee(CATALOG).epoch, sim.now());
    sim.start(absent);
    assert!(sim.run_until(Duration::from_secs(20), |sim| sim.has_voted_since(absent, since)));
    sim.run_for(ERASING);
    assert!(sim.committee(CATALOG).epoch == epoch && !sim.has_on_disk(absent, &key("catalog", absent.0)));
    works(&mut sim);
}

const DONE: Outcome = Outcome::Saved(VersionNumber(0));

fn rotation(sim: &Sim, before: &[Order], from: u32, to: u32) -> Order {
    let (old, new) = (key("administrator", from), key("administrator", to));
    let record = Record::Administrators(Administrators { keys: [new.public()].into(), threshold: 1 });
    let command = Command::Publish(vec![(VersionNumber(before.len() as u64 + 1), record)]);
    order_after(sim, before, command).signed_by(&old).signed_by(&new)
}

/// All that is signed of a change of administrators before the catalog has published it (rule O4).
fn nomination(sim: &Sim, to: u32) -> Order {
    let nominees = Administrators { keys: [key("administrator", to).public()].into(), threshold: 1 };
    let record = Record::Nomination(keel_proof::catalog::Nomination { appointment: None, nominees });
    let order = order_after(sim, &[], Command::Publish(vec![(VersionNumber(1), record)]));
    order.signed_by(&key("administrator", 0)).signed_by(&key("administrator", to))
}

fn order_after(sim: &Sim, rotations: &[Order], command: Command) -> Order {
    Order { appointment: rotations.last().map(Order::digest), ..Order::new(sim.directory.cluster, command) }
}

fn epoch_changes(sim: &mut Sim, ring: RingId) -> Vec<EpochChange> {
    let job = sim.operate(async move |operator| {
        operator.survey().await.rings[&ring].epoch_chain.since(Epoch(0)).to_vec()
    });
    sim.finish(&job, Duration::from_secs(5)).unwrap()
}

/// Does what `keel admin rotate` does, for the last of these changes of administrators.
fn rotate(sim: &mut Sim, rotations: &[Order]) {
    appoint(sim, rotations);
    let job = sim.operate(async |operator| operator.announce_appointment().await);
    sim.finish(&job, Duration::from_secs(20)).expect("the job ends").unwrap();
}

fn appoint(sim: &mut Sim, rotations: &[Order]) {
    assert_eq!(submit(sim, CATALOG, Op::Order(Box::new(rotations.last().unwrap().clone()))), DONE);
    assert_eq!(submit(sim, CATALOG, Op::Appoint(rotations.to_vec())), DONE);
    sim.run_for(Duration::from_secs(1));
    let epochs = epoch_changes(sim, CATALOG);
    assert_eq!(submit(sim, RING, Op::FollowCatalog(epochs)), DONE);
    assert_eq!(submit(sim, RING, Op::Appoint(rotations.to_vec())), DONE);
}

#[test]
fn a_joiner_gives_up_an_order_whose_administrators_have_been_replaced() {
    let mut sim = cluster();
    let joiner = sim.shape.spare(0);
    sim.lose(move |from, to, _| from == Node::Server(joiner) && matches!(to, Node::Server(_)));
    sim.operate(async |operator| {
        let moves = operator.plan_replacement(&operator.survey().await, &[ServerId(0)])?;
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    sim.run_for(Duration::from_secs(5));
    let is_joining = |sim: &mut Sim| {
        let job = sim.operate(async move |operator| {
            let survey = operator.survey().await;
            survey.rings[&RING].seats.get(&joiner).is_some_and(|seat| seat.activity != Activity::Retired)
        });
        sim.finish(&job, Duration::from_secs(5)).unwrap()
    };
    assert!(is_joining(&mut sim));
    let rotations = [rotation(&sim, &[], 0, 1)];
    rotate(&mut sim, &rotations);
    sim.reconnect();
    sim.run_for(Duration::from_secs(30));
    assert!(!sim.members(RING).contains(&joiner));
    assert!(!is_joining(&mut sim), "it still asks for a seat that the ring will never give");
    works(&mut sim);
}

#[test]
fn a_change_of_administrators_outwaits_a_catalog_that_is_restarting() {
    let mut sim = cluster();
    let rotations = [rotation(&sim, &[], 0, 1)];
    appoint(&mut sim, &rotations);
    sim.run_for(Duration::from_secs(3));
    (0..3).for_each(|server| sim.cut_power(ServerId(server)));
    (0..2).for_each(|server| sim.start(ServerId(server)));
    let job = sim.operate(async |operator| operator.announce_appointment().await);
    sim.finish(&job, Duration::from_secs(120)).expect("the job ends").unwrap();
    assert!(!takes_over(&mut sim, 0, &[]));
}

/// A minute is longer than one request lasts.
#[test]
fn a_change_of_administrators_outwaits_a_catalog_that_takes_no_request_for_a_minute() {
    use keel_wire::{Message, consensus::ToConsensus};

    let mut sim = cluster();
    let rotations = [rotation(&sim, &[], 0, 1)];
    appoint(&mut sim, &rotations);
    sim.run_for(Duration::from_secs(3));
    sim.lose(|_, _, message| matches!(message, Message::Consensus(ToConsensus::Submit { .. })));
    let job = sim.operate(async |operator| operator.announce_appointment().await);
    sim.run_for(Duration::from_secs(60));
    sim.reconnect();
    sim.finish(&job, Duration::from_secs(120)).expect("the job ends").unwrap();
    assert!(!takes_over(&mut sim, 0, &[]));
}

/// Whether the catalog accepts a recovery of the ring that this administrator signs, and so passes it to every
/// client.
fn takes_over(sim: &mut Sim, signer: u32, rotations: &[Order]) -> bool {
    let told = sim.call(0, Ask::List(sim.projects[0], Recency::Fresh)).told().cloned();
    let Some(keel_sim::Told::Found(found, _)) = told else { panic!("the ring is read") };
    let last = found.certificate.header.clone();
    let appointment = rotations.last().map(Order::digest);
    let next =
        Committee { appointment, ..sim.committee(RING).successor(View(0)).recovering_from(last.hash()) };
    let command = Command::Recover { last: Box::new(last), next: Box::new(next), position: None };
    let order = order_after(sim, rotations, command).signed_by(&key("administrator", signer));
    let proven_order = ProvenOrder::new(sim.directory.founding.founding_summary(), rotations.to_vec(), order);
    let epoch_changes = vec![EpochChange::Recovery(Box::new(proven_order))];
    submit(sim, CATALOG, Op::Announce { ring: RING, epoch_changes }) == DONE
}

#[test]
fn retired_administrators_cannot_recover_a_ring() {
    let mut sim = cluster();
    let there = rotation(&sim, &[], 0, 1);
    let back = rotation(&sim, std::slice::from_ref(&there), 1, 0);
    rotate(&mut sim, std::slice::from_ref(&there));
    works(&mut sim);
    let forged = rotation(&sim, &[], 0, 9);
    assert!(!takes_over(&mut sim, 0, &[]) && !takes_over(&mut sim, 9, &[forged]));

    // Retired administrators also fail if they show their own appointment again after their predecessors are back.
    let both = [there.clone(), back.clone()];
    rotate(&mut sim, &both);
    // So does a change with an old number that is signed anew, which the catalog could never have published.
    let again = order_after(&sim, &both, there.command.clone());
    let again = again.signed_by(&key("administrator", 0)).signed_by(&key("administrator", 1));
    let (series, founders) = ([there.clone(), back.clone(), again], &sim.directory.founding.administrators);
    let verifier = keel_proof::Verifier::default();
    assert!(verifier.rotations(sim.directory.cluster, founders, None, &series).is_err());
    assert!(!takes_over(&mut sim, 1, &both[..1]) && !takes_over(&mut sim, 1, &[there.clone(), back, there]));
    assert!(takes_over(&mut sim, 0, &both), "the recovery is a good one");
}

/// No block holds these three kinds of order. Each is tried for the epoch that the change ends, and for the next.
#[test]
fn no_fence_reservation_or_recovery_outlasts_its_administrators_even_if_its_signer_stays() {
    let mut sim = cluster();
    let (project, founders) = (sim.projects[0], sim.committee(RING).clone());
    let early = list(&mut sim, project).certificate.header.clone();
    let same_again = rotation(&sim, &[], 0, 0);
    rotate(&mut sim, &[same_again]);
    let late = list(&mut sim, project).certificate.header.clone();
    let changes = epoch_changes(&mut sim, RING);
    for (ended, last) in [(founders, early), (sim.committee(RING).clone(), late)] {
        let next = Committee { appointment: None, ..ended.successor(View(0)).recovering_from(last.hash()) };
        let firm =
            Reservation { attempt: 0, is_firm: true, last, next, position: None, may_lose_saves: true };
        let (fence, recovery) = (Command::Fence { ring: RING, epoch: ended.epoch }, firm.recovery());
        for command in [fence, Command::Reserve(firm.into()), recovery] {
            let order = order_after(&sim, &[], command).signed_by(&key("administrator", 0));
            let proven_order = ProvenOrder::new(sim.directory.founding.founding_summary(), Vec::new(), order);
            let instruction =
                Instruction { ring: RING, proven_order, epoch_changes: Vec::new(), prepared: None };
            for member in sim.members(RING) {
                let order = ToConsensus::AdminOrder(Tag(u64::MAX / 8), instruction.clone().into());
                sim.inject_from_user(1, member, Message::Consensus(order));
            }
            sim.run_for(Duration::from_secs(1));
            assert_eq!(epoch_changes(&mut sim, RING), changes);
            works(&mut sim);
        }
    }
}

#[test]
fn a_change_of_administrators_that_the_catalog_never_took_binds_no_ring() {
    let mut sim = cluster();
    let given_up = vec![rotation(&sim, &[], 0, 9)];
    for ring in [CATALOG, RING] {
        assert_eq!(
            submit(&mut sim, ring, Op::Appoint(given_up.clone())),
            Outcome::Refused(Refusal::Outdated)
        );
    }
}

#[test]
fn no_server_obeys_a_change_of_administrators_that_was_never_published() {
    let (mut sim, usurper) = (cluster(), key("administrator", 9));
    let given_up = vec![nomination(&sim, 9)];

    let told = sim.call(0, Ask::List(sim.projects[0], Recency::Fresh)).told().cloned();
    let Some(keel_sim::Told::Found(found, _)) = told else { panic!("the ring is read") };
    let (last, appointment) = (found.certificate.header.clone(), Some(given_up[0].digest()));
    let next = sim.committee(RING).successor(View(0));
    let next = Committee { appointment, ..next.recovering_from(last.hash()) };
    let prove = |rotations: &[Order], command, signer| {
        let order = order_after(&sim, rotations, command).signed_by(signer);
        ProvenOrder::new(sim.directory.founding.founding_summary(), rotations.to_vec(), order)
    };
    let (fence, founder) = (|epoch| Command::Fence { ring: RING, epoch }, key("administrator", 0));
    let firm = Reservation { attempt: 0, is_firm: true, last, next, position: None, may_lose_saves: true };
    let recovery = prove(&given_up, firm.recovery(), &usurper);
    let reservation = Some(prove(&given_up, Command::Reserve(firm.into()), &usurper).into());
    let instructions = [
        (prove(&given_up, fence(Epoch(0)), &usurper), Vec::new()),
        (recovery.clone(), Vec::new()),
        // Anyone can attach an epoch change to a true order.
        (prove(&[], fence(Epoch(99)), &founder), vec![EpochChange::Recovery(recovery.into())]),
    ];
    for (proven_order, epoch_changes) in instructions {
        let instruction = Box::new(Instruction { ring: RING, proven_order, epoch_changes, prepared: None });
        for member in sim.members(RING) {
            let order = ToConsensus::AdminOrder(Tag(u64::MAX / 8), instruction.clone());
            sim.inject_from_user(1, member, Message::Consensus(order));
        }
        sim.run_for(Duration::from_secs(1));
        assert_eq!(self::epoch_changes(&mut sim, RING), []);
        works(&mut sim);
    }

    // A liar falls silent, so that the others send it SYNC, and answers with a reservation.
    let members = sim.members(RING);
    let liar = members[3];
    let (nonce, epoch_changes, certificate, lock, your_votes, your_view_change, is_in_touch) =
        Default::default();
    let lie = SyncInfo {
        nonce,
        epoch_changes,
        certificate,
        lock,
        your_votes,
        your_view_change,
        is_in_touch,
        reservation,
    };
    let message = ToMember::SyncInfo(lie.into());
    let lie = Message::Consensus(ToConsensus::Member { ring: RING, epoch: Epoch(0), message });
    sim.lose(move |from, _, message| {
        from == Node::Server(liar)
            && !matches!(message, Message::Consensus(ToConsensus::Member { message: ToMember::SyncInfo(it), .. }) if it.reservation.is_some())
    });
    for _ in 0..20 {
        sim.run_for(Duration::from_millis(500));
        members[..3].iter().for_each(|member| sim.forge(liar, Node::Server(*member), lie.clone()));
    }
    sim.reconnect();
    works(&mut sim);
}

fn list(sim: &mut Sim, project: ProjectId) -> keel_client::Certified<Found> {
    let told = sim.call(0, Ask::List(project, Recency::Fresh)).told().cloned();
    let Some(keel_sim::Told::Found(found, _)) = told else { panic!("the ring is read") };
    found
}

fn list_the_layout(sim: &mut Sim) -> keel_client::Certified<Found> {
    let prefix = keel_proof::Key::new(ProjectId::CATALOG, keel_proof::catalog::LAYOUT);
    let limit = limits::PAGE_ITEMS;
    let page =
        keel_proof::Query::List { prefix, from: String::new(), delimiter: None, deleted: false, limit };
    let told = sim.call(0, Ask::Query(page, Recency::Fresh)).told().cloned();
    let Some(keel_sim::Told::Found(found, _)) = told else { panic!("the layout is read") };
    found
}

/// The directory with a new proof of the layout.
fn proven_directory(sim: &mut Sim) -> Directory {
    let (listing, mut directory) = (list_the_layout(sim), (*sim.directory).clone());
    let pages = vec![(listing.certificate, listing.proof)];
    directory.adopt(ProvenLayout::from_pages(directory.epoch_chain(CATALOG).unwrap(), pages).unwrap().into());
    directory
}

#[test]
fn a_member_restarts_though_it_has_followed_administrators_whom_the_catalog_does_not_list() {
    let (mut sim, usurper, member) = (cluster(), key("administrator", 9), ServerId(0));
    let planned = sim.directory.founding.time - limits::ORDER_LIFETIME + Duration::from_secs(60);
    let given_up = Order { planned, signatures: Vec::new(), ..rotation(&sim, &[], 0, 9) };
    let given_up = vec![given_up.signed_by(&key("administrator", 0)).signed_by(&usurper)];

    // Nobody has the new voting keys of the other members, so the epoch gets no checkpoint.
    let (project, appointment) = (sim.projects[0], Some(given_up[0].digest()));
    let last = list(&mut sim, project).certificate.header.clone();
    let next = sim.committee(RING).successor(View(0));
    let mut next = Committee { appointment, ..next.recovering_from(last.hash()) };
    for other in next.members.iter_mut().filter(|it| it.server != member) {
        other.voting = key("nobody", other.server.0).public();
    }
    let recover = Command::Recover { last: last.into(), next: next.into(), position: None };
    for command in [recover, Command::Fence { ring: RING, epoch: Epoch(1) }] {
        let order = order_after(&sim, &given_up, command).signed_by(&usurper);
        let proven_order =
            ProvenOrder::new(sim.directory.founding.founding_summary(), given_up.clone(), order);
        let instruction = Instruction { ring: RING, proven_order, epoch_changes: Vec::new(), prepared: None };
        let order = ToConsensus::AdminOrder(Tag(u64::MAX / 8), instruction.into());
        sim.inject_from_user(1, member, Message::Consensus(order));
        sim.run_for(Duration::from_secs(1));
    }
    sim.kill(member);
    sim.run_for(Duration::from_secs(60));

    // A simulated server keeps no proof of the layout, so it is given one.
    sim.directory = proven_directory(&mut sim).into();
    sim.start(member);
    sim.run_for(Duration::from_secs(10));

    // The catalog now needs that member.
    sim.kill(ServerId(1));
    list(&mut sim, ProjectId::CATALOG);
}

/// Nothing but the order itself speaks for these administrators.
#[test]
fn a_proof_from_while_the_clocks_were_ahead_refuses_no_later_administrators() {
    let (mut sim, ahead) = (cluster(), 40 * limits::ORDER_LIFETIME);
    for server in sim.members(CATALOG) {
        sim.kill(server);
        sim.set_clock(server, ahead.as_millis() as i64);
        sim.start(server);
    }
    sim.run_for(Duration::from_secs(60));
    let directory = proven_directory(&mut sim);

    // The holder of that directory is away while the clocks are put right and the administrators change.
    let planned = directory.founding.time + limits::ORDER_LIFETIME;
    let change = Order { planned, signatures: Vec::new(), ..rotation(&sim, &[], 0, 1) };
    let rotations = vec![change.signed_by(&key("administrator", 0)).signed_by(&key("administrator", 1))];
    let (last, appointment) =
        (list(&mut sim, ProjectId::CATALOG).certificate.header.clone(), Some(rotations[0].digest()));
    let next = sim.committee(CATALOG).successor(View(0));
    let next = Committee { appointment, ..next.recovering_from(last.hash()) };
    let recover = Command::Recover { last: last.into(), next: next.clone().into(), position: None };
    let order = order_after(&sim, &rotations, recover).signed_by(&key("administrator", 1));
    let recovery = ProvenOrder::new(directory.founding.founding_summary(), rotations, order);
    let mut core =
        keel_client::core::Core::new(directory.into(), SiteId(0), Verifier::default(), Hash::default());
    core.cluster_view().follow(CATALOG, &[EpochChange::Recovery(recovery.into())]).unwrap();
    assert!(core.cluster_view().epoch_chains().any(|chain| **chain.committee() == next));
}

/// The forged epoch has the number of the true one, so a fence for it would stop the catalog.
#[test]
fn o5_retired_keys_and_a_liar_do_not_get_a_sound_catalog_recovered() {
    use keel_wire::reply::Reply;

    let (mut sim, liar) = (cluster(), ServerId(3));
    let (first, last) = (sim.committee(CATALOG).clone(), list(&mut sim, ProjectId::CATALOG).certificate);
    let rotations = [rotation(&sim, &[], 0, 1)];
    rotate(&mut sim, &rotations);
    let (listing, mut directory) = (list_the_layout(&mut sim), (*sim.directory).clone());
    let chain = directory.trace(&Verifier::default(), CATALOG, &epoch_changes(&mut sim, CATALOG)).unwrap();
    let (real, pages) = (chain.committee().clone(), vec![(listing.certificate, listing.proof)]);
    directory.adopt(ProvenLayout::from_pages(chain, pages).unwrap().into());
    sim.directory = directory.into();
    for epoch in [real.epoch, Epoch(1001)] {
        let next = first.successor(View(0)).recovering_from(last.header.hash());
        let next = Committee { epoch, members: real.members.clone(), ..next }.into();
        let recover = Command::Recover { last: last.header.clone().into(), next, position: None };
        let order = order_after(&sim, &[], recover).signed_by(&key("administrator", 0));
        let order = ProvenOrder::new(sim.directory.founding.founding_summary(), Vec::new(), order);
        let (forged, lies) = (EpochChange::Recovery(order.into()), Rc::new(RefCell::new(Vec::new())));
        let unsent = Rc::clone(&lies);
        sim.lose(move |from, to, message| match message {
            Message::Reply(tag, Reply::Report(report))
                if from == Node::Server(liar) && !report.epoch_changes.contains(&forged) =>
            {
                let mut lie = report.clone();
                lie.epoch_changes = vec![forged.clone()];
                unsent.borrow_mut().push((to, Message::Reply(*tag, Reply::Report(lie))));
                true
            }
            _ => false,
        });
        let job = sim.operate(async move |operator| {
            let survey = operator.survey().await;
            assert!(survey.voting.contains_key(&liar), "the lie is heard");
            let planned = Vec::from_iter(operator.plan_recovery(&survey, &[]).await.into_keys());
            (planned, survey.rings[&CATALOG].committee().clone())
        });
        while sim.is_operating() {
            sim.run_for(Duration::from_millis(10));
            lies.take().into_iter().for_each(|(to, lie)| sim.forge(liar, to, lie));
        }
        let (planned, shown) = sim.finish(&job, Duration::ZERO).unwrap();
        assert_eq!(planned, [], "a sound catalog is planned for recovery");
        assert_eq!(shown, *real);
        sim.reconnect();
    }
}

#[test]
fn o5_no_server_passes_a_recovery_by_retired_keys_on_their_word_alone() {
    let mut sim = cluster();
    let (first, last) = (sim.committee(CATALOG).clone(), list(&mut sim, ProjectId::CATALOG).certificate);
    let rotations = [rotation(&sim, &[], 0, 1)];
    rotate(&mut sim, &rotations);
    let (verifier, changes) = (Verifier::default(), epoch_changes(&mut sim, CATALOG));
    let mut known = sim.directory.trace(&verifier, CATALOG, &changes).unwrap();
    let next = first.successor(View(0)).recovering_from(last.header.hash()).in_era(Era(5)).into();
    let recover = Command::Recover { last: last.header.clone().into(), next, position: None };
    let order = order_after(&sim, &[], recover).signed_by(&key("administrator", 0));
    let order = ProvenOrder::new(sim.directory.founding.founding_summary(), Vec::new(), order);
    let forged = [EpochChange::Recovery(order.into())];
    let shown = sim.directory.trace(&verifier, CATALOG, &forged).unwrap();
    assert_eq!(shown.recovered_again(Epoch(0), &known), None);
    assert!(known.follow(&verifier, &sim.directory, &forged).is_err());
}
