//! Rule M7: bytes that every server has denied do not hold up the operator, and may yet come back.

use keel_admin::{Error, LastCopies};
use keel_client::core::Recency;
use keel_proof::content::{ChunkId, split};
use keel_proof::{Blob, Condition, Hash, Op, ServerId, VersionNumber};
use keel_sim::{Ask, Node, Sim, key};
use keel_wire::Message;

use crate::{JOB, RING, cluster, replace, saved, secs, servers};

fn save_as(sim: &mut Sim, path: &str, size: usize) -> Blob {
    let bytes: Blob = sim.rng.bytes(size).into();
    let call = sim.ask(0, Ask::Save(sim.file(path), bytes.clone(), Condition::Always));
    saved(sim, call);
    bytes
}

fn administer(sim: &mut Sim, path: &str, op: Op) {
    let outcome = sim.call(0, Ask::Administer(sim.file(path), op)).outcome();
    assert!(outcome.is_some_and(|it| it.is_applied()), "{outcome:?}");
}

/// Saves a file, whose index these members then lose. Returns its other chunks.
fn lose_an_index(sim: &mut Sim, losers: &[ServerId]) -> Vec<Hash> {
    let (content, chunks) = split(save_as(sim, "lost", 5_000_000));
    sim.run_for(secs(5));
    for server in losers {
        sim.drop_chunk(*server, ChunkId { project: sim.projects[0], hash: content.root });
    }
    Vec::from_iter(chunks.iter().map(|chunk| chunk.hash).filter(|hash| *hash != content.root))
}

fn release(sim: &mut Sim, leaver: ServerId) -> Result<Vec<(ServerId, LastCopies)>, Error> {
    let job = sim.operate(async move |operator| {
        operator.await_release(&[leaver], secs(200), || {}).await?;
        Ok(operator.last_copies(&[leaver]).await)
    });
    sim.finish(&job, 3 * JOB).expect("the job ends")
}

#[test]
fn a_drain_passes_over_lost_bytes_only_while_the_leaver_denies_them() {
    let (mut sim, leaver) = (cluster(1, [0]), ServerId(0));
    lose_an_index(&mut sim, &servers(0..4));
    replace(&mut sim, vec![leaver]);
    assert_eq!(release(&mut sim, leaver).unwrap(), [(leaver, LastCopies::Older)]);

    sim.lose(move |from, _, message| from == Node::Server(leaver) && matches!(message, Message::Chunks(_)));
    assert!(matches!(release(&mut sim, leaver), Err(Error::StillNeeded { .. })), "the denial is stale");
    assert!(matches!(release(&mut sim, leaver), Err(Error::StillNeeded { .. })));
}

#[test]
fn the_members_fetch_from_a_cache_what_they_have_all_lost_and_a_silent_cache_may_have_it() {
    let mut sim = cluster(1, []);
    let (content, _) = split(save_as(&mut sim, "lost", 3_000_000));
    let index = ChunkId { project: sim.projects[0], hash: content.root };
    sim.call(
        0,
        Ask::Read { key: sim.file("lost"), version: None, range: 0..content.size, recency: Recency::Fresh },
    );
    sim.run_for(secs(5));
    let caches = [4, 5].map(|id| Node::Server(ServerId(id)));
    sim.lose(move |from, _, message| caches.contains(&from) && matches!(message, Message::Chunks(_)));
    servers(0..4).into_iter().for_each(|server| sim.drop_chunk(server, index));
    for server in servers(0..4) {
        sim.kill(server);
        sim.start(server);
        sim.run_for(secs(5));
    }
    sim.run_for(secs(90));
    let job = sim.operate(async |operator| operator.survey().await.rings[&RING].lost_versions());
    assert_eq!(sim.finish(&job, JOB), Some(0));

    sim.reconnect();
    let is_back = |sim: &Sim| servers(0..4).into_iter().all(|it| sim.holds(it, index.project, index.hash));
    assert!(sim.run_until(secs(90), is_back));
}

#[test]
fn an_erasure_takes_no_chunk_that_a_lost_index_may_list_until_that_version_is_erased() {
    let mut sim = cluster(1, []);
    let project = sim.projects[0];
    let log = sim.rng.bytes(5_000_000);
    let [older, newer] = [&log[..3_000_000], &log[..]].map(|bytes| {
        let call = sim.ask(0, Ask::Save(sim.file("log"), bytes.to_vec().into(), Condition::Always));
        saved(&mut sim, call);
        split(bytes.to_vec().into())
    });
    let data = Vec::from_iter(newer.1.iter().map(|chunk| chunk.hash).filter(|hash| *hash != newer.0.root));
    assert!(older.1.iter().any(|chunk| data.contains(&chunk.hash)));
    sim.run_for(secs(5));
    for server in servers(0..4) {
        sim.drop_chunk(server, ChunkId { project, hash: newer.0.root });
        sim.kill(server);
        sim.start(server);
        sim.run_for(secs(5));
    }
    let kept = |sim: &Sim| {
        let held = |server| data.iter().filter(|hash| sim.holds(server, project, **hash)).count();
        servers(0..4).into_iter().map(held).sum::<usize>()
    };
    administer(&mut sim, "log", Op::Erase(VersionNumber(1)));
    // Longer than any lease.
    sim.run_for(secs(700));
    assert_eq!(kept(&sim), 4 * data.len());

    save_as(&mut sim, "log", 100);
    administer(&mut sim, "log", Op::Erase(VersionNumber(2)));
    assert!(sim.run_until(secs(70), |sim| kept(sim) == 0));
}

#[test]
fn a_recovery_passes_over_bytes_that_were_lost_before_it_and_so_does_a_rerun() {
    let mut sim = cluster(1, 0..2);
    lose_an_index(&mut sim, &servers(0..4));
    sim.run_for(secs(60));
    servers(0..2).into_iter().for_each(|server| sim.kill(server));
    let job = sim.operate(async |operator| {
        let (keys, lost) = (vec![key("administrator", 0)], servers(0..2));
        let recovered = keel_sim::recover(&operator, &lost).await?;
        assert!(recovered.iter().any(|it| it.ring == RING && it.lacking == 1 && !it.is_provisional));
        operator.finish_recoveries(&keys, Default::default(), |_| true, &lost, |_| {}).await
    });
    assert_eq!(sim.finish(&job, 8 * JOB).expect("the job ends").unwrap(), [(RING, 1)].into());
}
