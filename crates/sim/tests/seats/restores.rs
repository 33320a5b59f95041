//! Members that come back together, perhaps from old disks, resume only on evidence (rules R1 and R2).

use std::time::Duration;

use keel_client::core::Recency;
use keel_consensus::SILENCE;
use keel_machine::RareEvent;
use keel_proof::{Blob, Outcome, ServerId, SiteId, VersionNumber};
use keel_sim::{Ask, Backup, Detail, Node, Shape, Sim};

use crate::recoveries::recover;
use crate::{JOB, RING, begin_save, read, save, saved, secs, servers};

const LONG: Duration = Duration::from_secs(130);

/// A cluster with a secondary at each of these sites. They are numbered from 4.
fn with_followers_at(sites: &[u16]) -> Sim {
    let secondaries = sites.iter().copied().map(SiteId).collect();
    let mut sim = Sim::new(1, Shape { secondaries, ..Shape::tolerating(1) }, Detail::Faults);
    sim.run_for(secs(3));
    sim
}

fn start(sim: &mut Sim, ids: impl IntoIterator<Item = u32>) {
    servers(ids).into_iter().for_each(|server| sim.start(server));
}

fn isolate(sim: &mut Sim, ids: impl IntoIterator<Item = u32>) {
    sim.isolate(&Vec::from_iter(servers(ids).into_iter().map(Node::Server)));
}

#[track_caller]
fn assert_saves_nothing_for(sim: &mut Sim, time: Duration) {
    let end = sim.now() + time;
    while sim.now() < end {
        let call = begin_save(sim, 3, 100);
        sim.run_for(secs(10).min(end - sim.now()));
        assert_eq!(sim.history.call(call).outcome(), None, "the ring saves");
    }
}

/// What `keel status` says of the ring.
fn why_it_waits(sim: &mut Sim) -> String {
    let job =
        sim.operate(async |operator| operator.survey().await.rings[&RING].why_it_waits(operator.directory()));
    sim.finish(&job, JOB).unwrap().unwrap_or_default()
}

/// Nobody lies. Server 3 is down while version 1 is saved. Servers 1 and 2 are then put back, and start with server 3.
/// Server 0 has everything, and is cut off, with the servers in `silent`.
fn restore_two_members(sim: &mut Sim, restore: fn(&mut Sim, &Backup), silent: &[u32]) {
    sim.cut_power(ServerId(3));
    let backups = [1, 2].map(|id| sim.back_up(ServerId(id)));
    assert_eq!(save(sim, 0, 100), VersionNumber(1));
    isolate(sim, [&[0], silent].concat());
    backups.iter().for_each(|backup| restore(sim, backup));
    // The votes that are on their way would show the loss.
    sim.run_for(Duration::from_millis(200));
    start(sim, 1..4);
}

#[test]
fn members_with_old_disks_wait_however_long_the_intact_member_and_the_followers_are_silent() {
    let mut sim = with_followers_at(&[0, 0]);
    restore_two_members(&mut sim, Sim::roll_back, &[4, 5]);
    // A further restart, after checkpoints, does not make an old disk pass for a whole one.
    for _ in 0..2 {
        assert_saves_nothing_for(&mut sim, LONG);
        servers([1, 2]).into_iter().for_each(|server| sim.kill(server));
        start(&mut sim, [1, 2]);
    }
    sim.reconnect();
    sim.run_for(secs(5));
    assert_eq!(sim.rare[&RareEvent::FoundDiskRolledBack], 2);
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn a_follower_shows_that_disks_are_old_while_the_intact_member_is_silent() {
    let mut sim = with_followers_at(&[0, 0]);
    sim.cut_power(ServerId(3));
    let backups = [1, 2].map(|id| sim.back_up(ServerId(id)));
    save(&mut sim, 0, 100);
    sim.run_for(secs(1));
    isolate(&mut sim, [0]);
    backups.iter().for_each(|backup| sim.roll_back(backup));
    start(&mut sim, 1..4);
    assert_saves_nothing_for(&mut sim, LONG);
    assert_eq!(sim.rare[&RareEvent::FoundDiskRolledBack], 2);
    assert_eq!(sim.check(), Ok(()));
}

/// The followers answer, but have heard nothing since the snapshots. Only the intact member knows better.
fn restore_past_the_followers() -> Sim {
    let mut sim = with_followers_at(&[0, 0]);
    sim.lose(|_, to, message| {
        matches!(to, Node::Server(ServerId(4..)))
            && matches!(message, keel_wire::Message::Reads(keel_wire::reads::ToReads::Mirror { .. }))
    });
    sim.run_for(secs(1));
    restore_two_members(&mut sim, Sim::roll_back, &[]);
    sim
}

#[test]
fn members_give_the_intact_one_time_to_speak_however_new_their_old_disks_are() {
    let mut sim = restore_past_the_followers();
    assert_saves_nothing_for(&mut sim, SILENCE - secs(1));
    sim.reconnect();
    assert_saves_nothing_for(&mut sim, SILENCE * 2);
    assert_eq!(sim.rare[&RareEvent::FoundDiskRolledBack], 2);
    assert_eq!(sim.check(), Ok(()));
}

/// The limit of rule R1: these members are exactly as after a power cut. They give up their keys once they learn better.
#[test]
fn members_whose_lost_votes_nobody_can_show_resume_and_stop_when_somebody_does() {
    let mut sim = restore_past_the_followers();
    assert!(
        sim.run_until(SILENCE + secs(1), |sim| sim.rare.contains_key(&RareEvent::WentOnWithoutSilentServers))
    );
    assert!(!sim.rare.contains_key(&RareEvent::FoundDiskRolledBack));
    sim.reconnect();
    sim.run_for(secs(5));
    assert!(sim.rare.contains_key(&RareEvent::FoundDiskRolledBack));
}

#[test]
fn a_log_that_is_put_back_without_a_reboot_costs_its_keys_though_nobody_can_show_a_vote() {
    let mut sim = with_followers_at(&[]);
    let backups = [0, 1, 2, 3].map(|id| sim.back_up(ServerId(id)));
    save(&mut sim, 0, 100);
    backups.iter().for_each(|backup| sim.restore_files(backup));
    start(&mut sim, 0..4);
    assert_saves_nothing_for(&mut sim, secs(30));
    assert_eq!(sim.rare[&RareEvent::FoundDiskRolledBack], 4);
}

/// Version 1 is in the snapshots, and version 2 is not.
fn restore_all_members(sim: &mut Sim) {
    save(sim, 0, 100);
    sim.run_for(secs(1));
    let backups = [0, 1, 2, 3].map(|id| sim.back_up(ServerId(id)));
    assert_eq!(save(sim, 0, 100), VersionNumber(2));
    sim.run_for(secs(1));
    backups.iter().for_each(|backup| sim.roll_back(backup));
}

#[test]
fn members_that_are_all_restored_wait_for_a_follower_that_is_late() {
    let mut sim = with_followers_at(&[0]);
    restore_all_members(&mut sim);
    isolate(&mut sim, [4]);
    start(&mut sim, 0..4);
    assert_saves_nothing_for(&mut sim, SILENCE - secs(1));
    sim.reconnect();
    assert_saves_nothing_for(&mut sim, LONG);
}

/// Rule Q10. The keepers have lost the old files' nodes, as a full cache does, and one has been away.
#[test]
fn a_recovery_joins_the_changes_that_a_keeper_has_to_the_old_nodes_of_the_backups() {
    let mut sim = with_followers_at(&[0, 0, 0, 2]);
    let save_as = |sim: &mut Sim, name: String| {
        let call = sim.ask(1, Ask::Save(sim.file(&name), vec![1].into(), keel_proof::Condition::Always));
        assert!(sim.wait(call).outcome().is_some());
    };
    (0..100)
        .for_each(|nth| save_as(&mut sim, format!("{nth:03}-{}", if nth == 30 { "evicted" } else { "old" })));
    sim.run_for(secs(25));
    let backups = [0, 1, 2, 3].map(|id| sim.back_up(ServerId(id)));
    sim.kill(ServerId(7));
    save_as(&mut sim, "new".into());
    sim.run_for(secs(25));
    start(&mut sim, [7]);
    sim.run_for(secs(3));
    assert!((4..8).map(|id| sim.drop_nodes_with(ServerId(id), "030-evicted")).sum::<usize>() >= 2);

    backups.iter().for_each(|backup| sim.roll_back(backup));
    start(&mut sim, 0..4);
    sim.run_for(secs(10));
    recover(&mut sim, &[]).unwrap();
    for name in ["030-evicted", "new"] {
        let version = Ask::Read { key: sim.file(name), version: None, range: 0..0, recency: Recency::Fresh };
        assert!(
            matches!(sim.call(0, version).told(), Some(keel_sim::Told::Found(found, _)) if found.value != keel_proof::Found::Version(None))
        );
    }
}

/// Rule Q10. The only keeper's cache has dropped a change that the backups lack.
#[test]
fn a_recovery_names_a_keeper_that_has_lost_a_change_and_goes_on_once_it_is_left_out() {
    let mut sim = with_followers_at(&[0]);
    save(&mut sim, 1, 100);
    sim.run_for(secs(25));
    let backups = [0, 1, 2, 3].map(|id| sim.back_up(ServerId(id)));
    let call = sim.ask(1, Ask::Save(sim.file("evicted"), vec![1].into(), keel_proof::Condition::Always));
    assert!(sim.wait(call).outcome().is_some());
    sim.run_for(secs(25));
    backups.iter().for_each(|backup| sim.roll_back(backup));
    assert!(sim.drop_nodes_with(ServerId(4), "evicted") > 0);
    start(&mut sim, 0..4);
    sim.run_for(secs(10));
    let why = format!("{:?}", recover(&mut sim, &[]).unwrap_err());
    assert!(
        why.contains(&format!(
            "to fetch the highest header from {}",
            sim.directory.servers[&ServerId(4)].name
        )),
        "{why}"
    );
    recover(&mut sim, &[ServerId(4)]).unwrap();
    assert_eq!(save(&mut sim, 1, 100).count(), 2);
}

/// The storm of seed 9101309 once came to this by luck.
#[test]
fn a_listing_that_begins_as_the_power_returns_is_answered_though_a_members_index_is_damaged() {
    for member in servers(0..4) {
        let mut sim = with_followers_at(&[0, 2]);
        save(&mut sim, 1, 100);
        sim.run_for(secs(25));
        servers(0..6).into_iter().for_each(|server| sim.cut_power(server));
        sim.damage(member, keel_sim::Damage::Index);
        start(&mut sim, 0..6);
        let (began, list) = (sim.now(), Ask::List(sim.projects[0], Recency::Fresh));
        assert!(sim.call(3, list).told().is_some(), "s{member}");
        assert!(sim.run_until(secs(20), |sim| sim.has_voted_since(member, began)));
        assert!(sim.rare.contains_key(&RareEvent::CaughtUpByCopy), "the damage had no effect");
        assert_eq!(sim.check(), Ok(()));
    }
}

#[test]
fn a_ring_whose_members_are_all_restored_is_recovered_and_uses_no_number_twice() {
    let mut sim = with_followers_at(&[0, 2]);
    restore_all_members(&mut sim);
    start(&mut sim, 0..4);
    assert_saves_nothing_for(&mut sim, secs(30));
    assert!(why_it_waits(&mut sim).contains("run `keel admin recover`"));
    let job = sim.operate(async |operator| keel_sim::recover(&operator, &[]).await);
    let recovered = sim.finish(&job, secs(300)).unwrap().unwrap();
    assert_eq!(Vec::from_iter(recovered.iter().map(|it| it.lacking)), [0, 1]);
    assert!(save(&mut sim, 3, 100) > VersionNumber(2));
    let (version, range) = (Some(VersionNumber(1)), 0..u64::MAX);
    assert!(
        sim.call(0, Ask::Read { key: sim.file("file"), version, range, recency: Recency::Fresh })
            .told()
            .is_some()
    );
    assert_eq!(sim.check(), Ok(()));
}

/// The power fails, and one member and the followers of one site in two do not come back.
#[test]
fn a_ring_that_nobody_can_vouch_for_waits_for_the_operator() {
    for sites in [&[][..], &[0, 2]] {
        let mut sim = with_followers_at(sites);
        let mut number = save(&mut sim, 0, 100);
        // The second time, the first recovery's order is from before the start.
        for _ in 0..2 {
            sim.shape.servers().into_iter().for_each(|server| sim.cut_power(server));
            start(&mut sim, (1..4).chain((!sites.is_empty()).then_some(5)));
            assert_saves_nothing_for(&mut sim, LONG);
            assert!(why_it_waits(&mut sim).ends_with("`keel admin recover --lost server0`"));
            recover(&mut sim, &[ServerId(0)]).unwrap();
            let (call, before) = (begin_save(&mut sim, 1, 100), number);
            let Some(Outcome::Saved(saved)) = sim.wait(call).outcome() else {
                panic!("the ring still waits")
            };
            number = saved;
            assert!(number > before);
        }
        assert_eq!(sim.check(), Ok(()));
    }
}

#[test]
fn a_ring_that_split_off_after_the_backups_is_recovered_from_a_follower() {
    let mut sim = with_followers_at(&[0]);
    let backups = [0, 1, 2, 3].map(|id| sim.back_up(ServerId(id)));
    // Long enough that the members cannot reach the split by blocks.
    sim.run_for(secs(30));
    crate::leavers::split_at(&mut sim, "a");
    sim.run_for(secs(30));
    backups.iter().for_each(|backup| sim.roll_back(backup));
    start(&mut sim, 0..4);
    sim.run_for(secs(10));
    assert_eq!(recover(&mut sim, &[]).unwrap().len(), 3);
    save(&mut sim, 3, 100);
}

/// The restored members have gone on in their old era, and have made so many seconds' headers. Only server 0 has version 1,
/// and `ahead` seconds' headers after it. Returns that version's bytes.
fn fork_in_one_era(ahead: u64, made: u64) -> (Sim, Blob) {
    let mut sim = crate::cluster(1, [0]);
    sim.run_for(secs(3));
    sim.lose(|_, to, message| {
        matches!(to, Node::Server(ServerId(4..)))
            && matches!(message, keel_wire::Message::Reads(keel_wire::reads::ToReads::Mirror { .. }))
    });
    sim.run_for(secs(1));
    sim.cut_power(ServerId(3));
    let backups = [1, 2].map(|id| sim.back_up(ServerId(id)));
    let call = begin_save(&mut sim, 0, 100);
    assert_eq!(saved(&mut sim, call), VersionNumber(1));
    let Ask::Save(_, bytes, _) = sim.history.call(call).ask.clone() else { unreachable!() };
    sim.run_for(secs(1 + ahead));
    isolate(&mut sim, [0]);
    backups.iter().for_each(|backup| sim.roll_back(backup));
    sim.run_for(Duration::from_millis(200));
    start(&mut sim, 1..4);
    sim.run_for(SILENCE + secs(5));
    assert_eq!(save(&mut sim, 3, 100), VersionNumber(1));
    sim.run_for(secs(made));
    (sim, bytes)
}

/// No order cuts the history at the place where the two branches part.
#[test]
fn the_intact_member_sets_aside_a_save_that_restored_members_have_gone_on_without() {
    for (ahead, made) in [(0, 20), (40, 0)] {
        let (mut sim, bytes) = fork_in_one_era(ahead, made);
        sim.reconnect();
        sim.run_for(secs(20));
        recover(&mut sim, &[]).unwrap();
        sim.run_for(LONG);
        let file = sim.file("file");
        let (_, present) = read(&mut sim, 2, Recency::Fresh).unwrap();
        let kept =
            Vec::from_iter(servers(0..4).iter().filter_map(|it| sim.set_aside(*it, &file, VersionNumber(1))));
        assert!(present == bytes || kept.contains(&bytes), "{ahead} s ahead: the last copy is deleted");
        assert!(kept.iter().any(|it| *it != present), "{ahead} s ahead: the other save is deleted");
    }
}

/// A certificate alone does not show a leaver that its own state is on another branch, be that shorter or longer.
#[test]
fn an_intact_member_that_has_lost_its_seat_sets_aside_a_save_that_restored_members_have_gone_on_without() {
    for (ahead, made) in [(0, 20), (120, 0)] {
        let (mut sim, bytes) = fork_in_one_era(ahead, made);
        sim.cut_power(ServerId(0));
        sim.reconnect();
        crate::replace(&mut sim, servers([0]));
        start(&mut sim, [0]);
        assert!(sim.run_until(LONG, |sim| sim.rare.contains_key(&RareEvent::LeftRing)));
        sim.run_for(LONG);
        let kept = sim.set_aside(ServerId(0), &sim.file("file"), VersionNumber(1));
        assert!(kept == Some(bytes), "{ahead} s ahead: the last copy is deleted");
    }
}

/// Its last header is of an earlier term than the handover, since the whole ring was down in between.
#[test]
fn a_replaced_member_that_is_only_behind_sets_nothing_aside() {
    let mut sim = crate::cluster(1, [0]);
    save(&mut sim, 0, 100);
    sim.run_for(secs(2));
    servers(0..4).into_iter().for_each(|server| sim.cut_power(server));
    sim.run_for(secs(10));
    start(&mut sim, 1..4);
    sim.run_for(SILENCE + secs(5));
    crate::replace(&mut sim, servers([0]));
    start(&mut sim, [0]);
    assert!(sim.run_until(LONG, |sim| sim.rare.contains_key(&RareEvent::LeftRing)));
    sim.run_for(secs(10));
    assert!(!sim.rare.contains_key(&RareEvent::SetStateAside));
}

/// The only survivor and the followers were cut off before the split. The other members come back after the recovery.
#[test]
fn a_ring_serves_all_its_keys_after_a_recovery_has_dropped_its_split() {
    let (mut sim, lost) = (crate::cluster(1, 1..4), servers(1..4));
    save(&mut sim, 1, 100);
    sim.run_for(secs(2));
    isolate(&mut sim, [0, 4, 5]);
    crate::leavers::split_at(&mut sim, "a");
    let dropped = save(&mut sim, 1, 100);
    read(&mut sim, 3, Recency::Fresh).unwrap();
    lost.iter().for_each(|server| sim.cut_power(*server));
    sim.reconnect();
    recover(&mut sim, &lost).unwrap();
    start(&mut sim, 1..4);
    sim.run_for(LONG);
    for user in [2, 3] {
        let next = save(&mut sim, user, 100);
        assert!(next.era() > dropped.era(), "user {user} has saved {next} in the dropped history");
    }
    read(&mut sim, 2, Recency::Fresh).unwrap();
    for user in [1, 3] {
        let told = read(&mut sim, user, Recency::Fresh).map(drop).unwrap_err();
        assert!(matches!(told, keel_client::Error::Rewound { .. }), "user {user} is not told: {told}");
    }
}

/// Server 3 misses the first survey, and then shows a certificate from before the restore. Its other signers have
/// forgotten it, so none of them showed it as prepared.
#[test]
fn an_old_certificate_that_restored_members_have_forgotten_does_not_show_that_their_ring_saves() {
    let mut sim = with_followers_at(&[]);
    let backups = [0, 1, 2].map(|id| sim.back_up(ServerId(id)));
    sim.run_for(secs(5));
    isolate(&mut sim, [3]);
    backups.iter().for_each(|backup| sim.restore_files(backup));
    sim.run_for(secs(1));
    start(&mut sim, 0..3);
    sim.run_for(secs(1));
    let job = sim.operate(async |operator| operator.survey().await);
    let first = sim.finish(&job, JOB).unwrap();
    sim.reconnect();
    let job = sim.operate(async move |operator| operator.catalog_has_stopped(&first).await);
    assert!(sim.finish(&job, JOB).unwrap());
    assert_saves_nothing_for(&mut sim, secs(10));
}

/// Two of the three secondaries at the reader's site are silent, so after a power cut the members wait out
/// [`SILENCE`]. They have refused the read by then, and it must not wait on the silent two until its time is up.
#[test]
fn a_read_that_begins_before_a_ring_resumes_is_answered_past_two_silent_secondaries() {
    for seed in 0..16 {
        let shape = Shape { secondaries: vec![SiteId(0); 3], ..Shape::tolerating(1) };
        let mut sim = Sim::new(seed, shape, Detail::Nothing);
        sim.run_for(secs(3));
        save(&mut sim, 0, 100);
        sim.attack(&servers([3, 4, 5]), keel_adversary::Attack::Silent);
        (0..7).for_each(|id| sim.cut_power(ServerId(id)));
        start(&mut sim, 0..7);
        let (began, read) = (sim.now(), sim.ask(0, Ask::read(sim.file("file"), Recency::Fresh)));
        sim.run_for(SILENCE + secs(2));
        assert!((0..3).all(|id| sim.has_voted_since(ServerId(id), began)), "the ring has not resumed");
        assert!(sim.wait(read).told().is_some(), "the read failed, though the ring had resumed: seed {seed}");
    }
}

/// Rule F3: going on without a certified header drops saves, so that takes the operator's word.
#[test]
fn a_follower_that_withholds_the_highest_state_holds_up_a_recovery_only_until_it_is_named() {
    let mut sim = with_followers_at(&[0]);
    restore_all_members(&mut sim);
    sim.lose(|from, to, message| {
        from == Node::Server(ServerId(4))
            && matches!(to, Node::Server(_))
            && !matches!(message, keel_wire::Message::Consensus(_))
    });
    start(&mut sim, 0..4);
    sim.run_for(secs(10));
    let mut recover = |lost: Vec<ServerId>| {
        let job = sim.operate(async move |operator| keel_sim::recover(&operator, &lost).await);
        sim.finish(&job, secs(300)).unwrap()
    };
    let why = recover(Vec::new()).unwrap_err().to_string();
    assert!(why.contains("from server4 (name with --lost"), "{why}");
    recover(servers([4])).unwrap();
    save(&mut sim, 3, 100);
}

/// Rule R2. Only the catalog's followers can show that the disks are old, and their replies take 9 s.
#[test]
fn old_disks_vote_in_no_ring_while_a_slow_reply_in_another_may_show_them_up() {
    use keel_wire::{Message, consensus::ToConsensus, reads::ToReads};
    let mut sim = with_followers_at(&[0, 0]);
    sim.lose(|_, to, message| match message {
        Message::Reads(ToReads::Mirror { ring, .. }) => {
            *ring == RING && matches!(to, Node::Server(ServerId(4..)))
        }
        Message::Consensus(ToConsensus::Followed { ring, .. }) => *ring != RING,
        _ => false,
    });
    sim.run_for(secs(1));
    sim.cut_power(ServerId(3));
    let backups = [1, 2].map(|id| sim.back_up(ServerId(id)));
    save(&mut sim, 0, 100);
    sim.run_for(secs(5));
    isolate(&mut sim, [0]);
    backups.iter().for_each(|backup| sim.roll_back(backup));
    sim.run_for(Duration::from_millis(200));
    start(&mut sim, 1..4);
    assert_saves_nothing_for(&mut sim, secs(9));
    sim.reconnect();
    sim.run_for(secs(5));
    assert_eq!(sim.rare[&RareEvent::FoundDiskRolledBack], 2);
    assert_eq!(sim.check(), Ok(()));
}

/// After a power cut the catalog gets too few replies, so rule R2 holds the other ring for all of a read's time.
#[test]
fn a_ring_that_cannot_resume_fails_at_most_one_fresh_read_in_another_ring() {
    use keel_wire::{Message, consensus::ToConsensus};
    let mut sim = with_followers_at(&[]);
    save(&mut sim, 0, 100);
    (0..4).for_each(|id| sim.cut_power(ServerId(id)));
    sim.lose(|_, _, it| matches!(it, Message::Consensus(ToConsensus::Member { ring, .. }) if *ring != RING));
    start(&mut sim, 0..4);
    _ = read(&mut sim, 0, Recency::Fresh);
    read(&mut sim, 0, Recency::Fresh).unwrap();
}

/// After a power cut one member stays off, and the only follower answers in no other ring. So our ring's roll call ends after
/// [`SILENCE`], and rule R2 holds it for the others.
#[test]
fn a_ring_whose_roll_call_has_ended_votes_in_time_for_a_fresh_read_unless_another_waits() {
    use keel_wire::{Message, consensus::ToConsensus};
    for others_wait in [false, true] {
        let mut sim = with_followers_at(&[0]);
        save(&mut sim, 0, 100);
        (0..5).for_each(|id| sim.cut_power(ServerId(id)));
        sim.lose(move |_, _, it| {
            others_wait
                && matches!(it, Message::Consensus(ToConsensus::Followed { ring, .. }) if *ring != RING)
        });
        start(&mut sim, [0, 1, 2, 4]);
        let is_answered = read(&mut sim, 0, Recency::Fresh).is_ok();
        read(&mut sim, 0, Recency::Fresh).unwrap();
        assert!(is_answered || others_wait, "the read failed though no ring waited");
    }
}

/// Two members of seven are down, and two more lose power together. Those two are no more than could be lying, but the
/// ring has no quorum without them.
#[test]
fn status_says_why_a_ring_waits_though_only_f_members_do() {
    for seed in 0..6 {
        let mut sim =
            Sim::new(seed, Shape { secondaries: Vec::new(), ..Shape::tolerating(2) }, Detail::Nothing);
        save(&mut sim, 0, 100);
        (3..7).for_each(|id| sim.cut_power(ServerId(id)));
        start(&mut sim, [3, 4]);
        assert_saves_nothing_for(&mut sim, secs(20));
        let why = why_it_waits(&mut sim);
        assert!(why.ends_with("`keel admin recover --lost server5,server6`"), "status says {why:?}");
        start(&mut sim, [5, 6]);
        sim.run_for(SILENCE + secs(2));
        save(&mut sim, 0, 100);
        assert_eq!((why_it_waits(&mut sim), sim.check()), (String::new(), Ok(())));
    }
}

/// Rule R4. The member has synced the save's block, and not its certificate.
#[test]
fn a_member_that_loses_power_just_after_a_save_serves_it_to_its_user_without_a_quorum() {
    for seed in 0..6 {
        for recency in [Recency::Newest, Recency::Within(secs(3600))] {
            let mut sim =
                Sim::new(seed, Shape { secondaries: Vec::new(), ..Shape::tolerating(1) }, Detail::Nothing);
            sim.run_for(secs(3));
            save(&mut sim, 0, 100);
            (0..4).for_each(|id| sim.cut_power(ServerId(id)));
            start(&mut sim, [0]);
            sim.run_for(secs(7));
            let answer = read(&mut sim, 0, recency).map(|(server, bytes)| (server, bytes.len()));
            assert!(matches!(answer, Ok((ServerId(0), 100))), "{recency:?}, with seed {seed}: {answer:?}");
        }
    }
}
