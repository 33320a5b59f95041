//! Snapshots and publications in whole clusters, which keep no history and collect all the time.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_adversary::Attack;
use keel_client::core::Recency;
use keel_proof::content::Content;
use keel_proof::publication::Publish;
use keel_proof::snapshot::{At, SnapshotId, TakeSnapshot};
use keel_proof::{
    Blob, Condition, Era, Found, Hash, Listed, Op, Outcome, Query, RequestId, ServerId, Setting, SiteId,
};
use keel_proof::{Entry, Request};
use keel_sim::{Ask, CallId, Detail, Processors, START_TIME, Shape, Sim, Told, key};
use keel_wire::consensus::{Intent, ReplyTo, ToConsensus, Update};
use keel_wire::{Message, Tag};

use crate::recoveries::recover;
use crate::{JOB, LARGE, RING, cluster, keep_saving, replace, saved, secs, servers};

type Files = BTreeMap<String, Blob>;

/// Waits for an update of the owner's to apply, through any outage.
#[track_caller]
fn applied(sim: &mut Sim, first: CallId) -> RequestId {
    let call = if sim.wait(first).outcome().is_some() { first } else { sim.ask(0, Ask::Retry(first)) };
    saved(sim, call);
    sim.history.call(first).signed.as_ref().unwrap().request_key().id
}

#[track_caller]
pub fn apply(sim: &mut Sim, path: &str, op: Op) -> RequestId {
    let call = sim.ask(0, Ask::Administer(sim.file(path), op));
    applied(sim, call)
}

fn take_snapshot(sim: &mut Sim, name: String) -> At {
    let eras = vec![(String::new(), sim.committee(RING).era)];
    let request = apply(sim, "", Op::TakeSnapshot(TakeSnapshot { name: name.clone(), eras }.into()));
    let at = At::Snapshot(SnapshotId { name, request });
    pass_on_changes(sim);
    at
}

/// Has the members vouch for the first ring's changes in the ring of `z`, as real servers do by themselves (rule W5).
fn pass_on_changes(sim: &mut Sim) {
    let (z, until) = (sim.file("z"), sim.now() + JOB);
    let ring = sim.rings().into_iter().find(|ring| sim.range(*ring).contains(&z)).unwrap();
    while let Found::Watermarks(reached) = look_up(sim, 0, Query::Watermarks(z.clone()), Recency::Fresh).0
        && let after = reached.project.number
        && let Found::NextChange(Some(change)) =
            look_up(sim, 0, Query::NextChange { project: z.project, after }, Recency::Fresh).0
    {
        assert!(sim.now() < until);
        for member in sim.members(ring) {
            let (identity, op) = (key("identity", member.0), Op::Vouch { after, change: change.clone() });
            let (cluster, author, expires) =
                (sim.directory.cluster, identity.public(), START_TIME + sim.now() + secs(30));
            let signed = Request { cluster, author, expires, nonce: 0, key: z.clone(), op }.sign(&identity);
            let update =
                Update { entry: Entry { signed, receipts: Vec::new() }, content: Default::default() };
            let reply_to =
                ReplyTo { tag: Tag(u64::MAX / 8), ring, epoch: sim.committee(ring).epoch, mark: None };
            sim.inject_from_user(
                2,
                member,
                Message::Consensus(ToConsensus::Submit {
                    reply_to,
                    update,
                    intent: Intent::Order,
                    patience_ms: u16::MAX,
                    sent_ms: 0,
                }),
            );
        }
        sim.run_for(secs(2));
    }
}

#[track_caller]
fn look_up(sim: &mut Sim, user: usize, query: Query, recency: Recency) -> (Found, Blob) {
    let call = sim.call(user, Ask::Query(query, recency));
    let Some(Told::Found(found, bytes)) = call.told() else { panic!("{call:?}") };
    (found.value.clone(), bytes.clone())
}

/// Every file of a snapshot, from headers of any age that have it.
fn read_snapshot(sim: &mut Sim, user: usize, at: &At) -> Files {
    let nearby =
        |sim: &mut Sim, query: Query| match look_up(sim, user, query.clone(), Recency::NEVER_BACKWARD) {
            (Found::NoSnapshot, _) => look_up(sim, user, query, Recency::Fresh),
            answer => answer,
        };
    let (mut files, mut page) = (Files::new(), Some(String::new()));
    while let Some(from) = page {
        let query = Query::ListEarlier {
            prefix: sim.file(""),
            from,
            delimiter: None,
            deleted: false,
            limit: 3,
            at: at.clone(),
        };
        let Found::Page { items, next } = nearby(sim, query).0 else { panic!("{at:?} is missing") };
        for Listed::File { path, .. } | Listed::Folder { path } in items {
            let (_, bytes) = nearby(sim, Query::Earlier(sim.file(&path), at.clone()));
            files.insert(path, bytes);
        }
        page = next;
    }
    files
}

/// Stages the changes from one release of the folder `d/` to the next, and returns the request that publishes them.
fn stage(sim: &mut Sim, old: &Files, new: &Files) -> Op {
    let publication = apply(sim, "d/", Op::BeginPublication);
    let paths = Vec::from_iter(old.keys().filter(|path| !new.contains_key(*path)).chain(new.keys()));
    for some in paths.chunks(500) {
        let ask =
            |path: &&String| sim.ask(0, Ask::Stage(sim.file(path), new.get(*path).cloned(), publication));
        Vec::from_iter(some.iter().map(ask)).into_iter().for_each(|call| _ = applied(sim, call));
    }
    Op::Publish(Publish { publication, changes: paths.len() as u32, era: Era(0) })
}

fn release(sim: &mut Sim, number: usize) -> Files {
    let sizes = [100, 100, LARGE, 100];
    (number..).zip(sizes).map(|(n, size)| (format!("d/{n}"), sim.rng.bytes(size).into())).collect()
}

fn holders(sim: &Sim, bytes: &[u8]) -> usize {
    sim.members(RING)
        .into_iter()
        .filter(|server| sim.holds(*server, sim.projects[0], Hash::of_bytes(bytes)))
        .count()
}

/// Each round publishes a release while the power fails and a reader lists, and then takes a snapshot.
#[test]
fn no_listing_is_mixed_and_no_snapshot_changes_under_liars_power_cuts_a_split_and_a_move() {
    for (seed, attack) in (1..).zip([Attack::Lie, Attack::ReplayOld, Attack::Equivocate, Attack::Mutate]) {
        let mut shape = Shape { spares: vec![SiteId(1)], ..Shape::tolerating(1) };
        shape.periods.tick = Duration::from_millis(50);
        let mut sim = Sim::new(seed, shape, Detail::Faults);
        apply(&mut sim, "", Op::Configure(vec![Setting::KeepVersions(Some(0))]));
        sim.attack(&servers([3, 4]), attack);
        let (mut old, mut snapshots) = (Files::new(), Vec::new());
        for round in 0..5 {
            let (new, z) = (release(&mut sim, round), Blob::from(sim.rng.bytes(100)));
            let publish = stage(&mut sim, &old, &new);
            match round {
                1 => split(&mut sim, "m"),
                3 => replace(&mut sim, vec![ServerId(1)]),
                _ => {}
            }
            let list = Query::List {
                prefix: sim.file("d/"),
                from: String::new(),
                delimiter: None,
                deleted: false,
                limit: 99,
            };
            let (call, mut listings) = (sim.ask(0, Ask::Administer(sim.file("d/"), publish)), Vec::new());
            for _ in 0..sim.rng.below(20) {
                listings.push(sim.ask(3, Ask::Query(list.clone(), Recency::Fresh)));
                sim.run_for(Duration::from_millis(25));
            }
            sim.shape.servers().into_iter().for_each(|server| sim.cut_power(server));
            sim.shape.servers().into_iter().for_each(|server| sim.start(server));
            applied(&mut sim, call);
            let shows = |found: &Found, files: &Files| {
                let Found::Page { items, .. } = found else { panic!("{found:?}") };
                let is = |(item, (path, bytes)): (&Listed, (&String, &Blob))| matches!(item, Listed::File { path: at, version } if at == path && version.content == Some(Content::of_chunk(bytes)));
                items.len() == files.len() && items.iter().zip(files).all(is)
            };
            for listing in listings {
                if let Some(Told::Found(found, _)) = sim.wait(listing).told() {
                    assert!(shows(found, &old) || shows(found, &new), "seed {seed}: {found:?}");
                }
            }
            assert!(shows(&look_up(&mut sim, 3, list, Recency::Fresh).0, &new), "seed {seed}");
            let call = sim.ask(0, Ask::Save(sim.file("z"), z.clone(), Condition::Always));
            applied(&mut sim, call);
            let files = Files::from_iter(new.clone().into_iter().chain([("z".into(), z)]));
            snapshots.push((take_snapshot(&mut sim, format!("v{round}")), files));
            old = new;
        }
        apply(&mut sim, "", Op::RemoveSnapshot("v2".into()));
        pass_on_changes(&mut sim);
        let (_, removed) = snapshots.remove(2);
        let is_collected = |sim: &Sim| removed.values().all(|bytes| holders(sim, bytes) <= 1);
        let has_all = |sim: &Sim| {
            snapshots.iter().flat_map(|(_, files)| files.values()).all(|bytes| holders(sim, bytes) >= 3)
        };
        while !is_collected(&sim) {
            assert!(sim.now() < secs(3600), "seed {seed}: a removed snapshot's bytes stay");
            sim.run_for(secs(1));
        }
        assert!(has_all(&sim), "seed {seed}");
        for (user, (at, files)) in
            [0, 3].into_iter().flat_map(|user| snapshots.iter().map(move |it| (user, it)))
        {
            assert!(read_snapshot(&mut sim, user, at) == *files, "seed {seed}: {at:?} changed");
        }
        assert_eq!(sim.check(), Ok(()));
    }
}

fn split(sim: &mut Sim, at: &str) {
    let at = Some(sim.file(at));
    let job = sim.operate(async move |operator| {
        let split = operator.plan_split(&operator.survey().await, RING, at)?;
        operator.split(&vec![key("administrator", 0)], &[split]).await?.remove(0)
    });
    sim.finish(&job, JOB).expect("the job ends").unwrap();
}

#[test]
fn a_recovery_keeps_a_snapshot_and_ends_a_publication() {
    let mut sim = cluster(1, [1, 2]);
    apply(&mut sim, "", Op::Configure(vec![Setting::KeepVersions(Some(0))]));
    let [first, second, third] = [0, 1, 2].map(|number| release(&mut sim, number));
    let publish = stage(&mut sim, &Files::new(), &first);
    apply(&mut sim, "d/", publish);
    let (v1, publish) = (take_snapshot(&mut sim, "v1".into()), stage(&mut sim, &first, &second));
    apply(&mut sim, "d/", publish);
    let (publish, lost) = (stage(&mut sim, &second, &third), servers([1, 2]));
    lost.iter().for_each(|server| sim.cut_power(*server));
    recover(&mut sim, &lost).unwrap();
    let outcome = sim.call(0, Ask::Administer(sim.file("d/"), publish)).outcome();
    assert!(matches!(outcome, Some(Outcome::Refused(_))), "{outcome:?}");
    let v2 = take_snapshot(&mut sim, "v2".into());
    assert!(read_snapshot(&mut sim, 1, &v1) == first && read_snapshot(&mut sim, 1, &v2) == second);
    assert!(sim.run_until(JOB, |sim| first.values().all(|bytes| holders(sim, bytes) == 4)));
}

#[test]
fn publishing_over_ten_thousand_files_replaces_no_leader_and_holds_no_save_up_for_200_ms() {
    let shape = Shape { processors: Some(Processors { slowdown: 1 }), ..Shape::tolerating(1) };
    let mut sim = Sim::new(1, shape, Detail::Faults);
    let [old, new] = ["old", "new"].map(|bytes| {
        Files::from_iter((0..10_000).map(|n| (format!("d/{n}"), bytes.as_bytes().to_vec().into())))
    });
    let publish = stage(&mut sim, &Files::new(), &old);
    apply(&mut sim, "d/", publish);
    let publish = stage(&mut sim, &old, &new);
    sim.run_for(secs(5));
    let start = sim.now();
    let usual = keep_saving(&mut sim, &[100], |sim| sim.now() > start + secs(2));
    let (start, call) = (sim.now(), sim.ask(0, Ask::Administer(sim.file("d/"), publish)));
    let longest = keep_saving(&mut sim, &[100], |sim| sim.now() > start + secs(2));
    saved(&mut sim, call);
    println!("{usual:?}, and {longest:?} beside the publication");
    assert!(longest < usual + Duration::from_millis(200));
    assert_eq!(sim.final_position(sim.leader(RING), RING).view.0, 0);
}
