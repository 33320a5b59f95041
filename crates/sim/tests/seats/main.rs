//! Changing a ring's members: handovers under load, recoveries, and how clients and secondaries follow them.

mod absences;
mod announced_handover;
mod backdating_leader;
mod catalog_joiner_ahead;
mod catalog_lost_handover;
mod cut_off;
mod fallbacks;
mod fetches;
mod full_disks;
mod lapses;
mod leavers;
mod levels;
mod long_absences;
mod lost_bytes;
mod lost_moves;
mod lost_votes;
mod marks;
mod moves;
mod observations;
mod orphans_memory;
mod overloaded_moves;
mod past_keys_stall;
mod recoveries;
mod replays;
mod restores;
mod set_aside;
mod slow_content;
mod snapshots;
mod stolen_ring;
mod successors;
mod unused_rings;
mod uploads;
mod witnesses;

use std::time::Duration;

use keel_admin::Error as JobError;
use keel_client::Error;
use keel_client::core::Recency;
use keel_proof::{
    Blob, Command, Condition, Order, Outcome, ProvenOrder, RingId, ServerId, SiteId, VersionNumber,
};
use keel_sim::{Ask, CallId, Detail, Job, Shape, Sim, Told, key};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};

const RING: RingId = RingId(1);
const LARGE: usize = 200_000;
const JOB: Duration = Duration::from_secs(90);

fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// A cluster with a spare primary at each of these sites.
fn cluster(faults: usize, spares: impl IntoIterator<Item = u16>) -> Sim {
    let shape = Shape { spares: spares.into_iter().map(SiteId).collect(), ..Shape::tolerating(faults) };
    Sim::new(1, shape, Detail::Faults)
}

fn servers(ids: impl IntoIterator<Item = u32>) -> Vec<ServerId> {
    ids.into_iter().map(ServerId).collect()
}

/// An order that the administrator has signed.
fn proven_order(sim: &Sim, command: Command) -> Box<ProvenOrder> {
    let order = Order::new(sim.directory.cluster, command).signed_by(&key("administrator", 0));
    Box::new(ProvenOrder::new(sim.directory.founding.founding_summary(), Vec::new(), order))
}

fn begin_save(sim: &mut Sim, user: usize, size: usize) -> CallId {
    let bytes = sim.rng.bytes(size).into();
    sim.ask(user, Ask::Save(sim.file("file"), bytes, Condition::Always))
}

/// Only an owner's save can wait through a recovery that may lose saves, and then apply (rule W24).
fn make_owner(sim: &mut Sim, user: u32) {
    let grants = vec![(keel_sim::key("user", user).public(), Some(keel_proof::Right::Own))];
    let call = sim.ask(0, Ask::Administer(sim.file(""), keel_proof::Op::Share { grants }));
    saved(sim, call);
}

#[track_caller]
fn saved(sim: &mut Sim, call: CallId) -> VersionNumber {
    match sim.wait(call).outcome() {
        Some(Outcome::Saved(number)) => number,
        _ => panic!("{:?}", sim.history.call(call).ended),
    }
}

#[track_caller]
fn save(sim: &mut Sim, user: usize, size: usize) -> VersionNumber {
    let call = begin_save(sim, user, size);
    saved(sim, call)
}

/// The number of the file's version with this count. If no save was told it, the ring is asked.
fn number_of(sim: &mut Sim, path: &str, count: u64) -> VersionNumber {
    let of_file = |call: &&keel_sim::Call| matches!(&call.ask, Ask::Save(key, ..) if key.path == path);
    let told = sim.history.calls.iter().filter(of_file).filter_map(|call| match call.outcome()? {
        Outcome::Saved(number) => Some(number),
        _ => None,
    });
    let told = Vec::from_iter(told);
    let below = told.iter().copied().filter(|it| it.count() <= count).max().unwrap_or_default();
    let above = told.iter().copied().filter(|it| it.count() > count).min().unwrap_or(below);
    let [earlier, later] = [below, above].map(|it| VersionNumber::new(it.era(), count).unwrap());
    if earlier == below || earlier == later {
        return earlier;
    }
    let ask = Ask::Read { key: sim.file(path), version: Some(later), range: 0..0, recency: Recency::Fresh };
    match sim.call(sim.auditor(), ask).told() {
        Some(Told::Found(found, _)) if found.value != keel_proof::Found::Version(None) => later,
        _ => earlier,
    }
}

fn read(sim: &mut Sim, user: usize, recency: Recency) -> Result<(ServerId, Blob), &Error> {
    match &sim.call(user, Ask::read(sim.file("file"), recency)).ended.as_ref().unwrap().1 {
        Ok(Told::Found(found, bytes)) => Ok((found.server, bytes.clone())),
        other => Err(other.as_ref().unwrap_err()),
    }
}

/// Asserts that every version up to `latest` can be read, that the checkers find no violation, and that the present
/// members come to hold all content.
#[track_caller]
fn audit(sim: &mut Sim, latest: VersionNumber) {
    let ask = |count| {
        let (version, range) = (Some(number_of(sim, "file", count)), 0..u64::MAX);
        sim.ask(sim.auditor(), Ask::Read { key: sim.file("file"), version, range, recency: Recency::Fresh })
    };
    for call in Vec::from_iter((1..=latest.count()).map(ask)) {
        let call = sim.wait(call);
        assert!(matches!(call.told(), Some(Told::Found(_, bytes)) if !bytes.is_empty()), "{call:?}");
    }
    assert_eq!(sim.check(), Ok(()));
    assert_eq!(keel_sim::finish_backfill(sim), Ok(()));
}

fn begin_replacing(sim: &mut Sim, leavers: Vec<ServerId>) -> Job<Result<(), JobError>> {
    sim.operate(async move |operator| {
        let moves = operator.plan_replacement(&operator.survey().await, &leavers)?;
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    })
}

#[track_caller]
fn replace(sim: &mut Sim, leavers: Vec<ServerId>) {
    let job = begin_replacing(sim, leavers);
    sim.finish(&job, JOB).expect("the job ends").unwrap();
}

fn between_members(message: &Message) -> Option<&ToMember> {
    match message {
        Message::Consensus(ToConsensus::Member { ring: RING, message, .. }) => Some(message),
        _ => None,
    }
}

/// Saves ten times a second until `over` is true, and returns the longest wait. Every save must succeed.
fn keep_saving(sim: &mut Sim, sizes: &[usize], mut over: impl FnMut(&mut Sim) -> bool) -> Duration {
    let (mut calls, began) = (Vec::new(), sim.now());
    while !over(sim) {
        assert!(sim.now() < began + JOB, "it does not end");
        calls.push(begin_save(sim, 1, sizes[calls.len() % sizes.len()]));
        sim.run_for(Duration::from_millis(100));
    }
    let wait = |call| {
        saved(sim, call);
        let call = sim.history.call(call);
        call.ended.as_ref().unwrap().0.at - call.began.at
    };
    calls.into_iter().map(wait).max().unwrap_or_default()
}
