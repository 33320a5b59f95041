//! The liveness checks after a storm. All faults have been undone, except that the lying servers still lie.

use std::cell::Cell;
use std::time::Duration;

use keel_client::core::Recency;
use keel_consensus::LONG_GRACE;
use keel_proof::{Condition, Key, Outcome};

use crate::Sim;
use crate::check::{Verdict, Violation, require};
use crate::history::{Ask, CallId};

/// How soon saves must resume. It allows for f liars to lead in turn, each with a timeout that has backed off.
const RECOVERY_LIMIT: Duration = Duration::from_secs(15);

/// How soon every honest member must vote again. It allows for a state transfer and a new voting key.
const REJOIN_LIMIT: Duration = Duration::from_secs(20);

/// How soon the current members must hold all saved content. It allows for one failed fetch and its retry.
const BACKFILL_LIMIT: Duration = Duration::from_secs(60);

/// How many saves in a row must keep the rate.
const ROUNDS: u32 = 6;

/// The time allowed for each of those saves. The slowest network needs 300 ms, and a leader may add as much delay
/// as the members tolerate.
const ROUND: Duration = Duration::from_millis(600);

/// The promise that known issue B13a breaks.
pub const LATE_FOR_A_SILENT_MEMBER: &str = "a silent member holds up no restart";

/// Checks that every ring soon saves again. Returns how long that took.
pub fn recover(sim: &mut Sim) -> Result<Duration, Violation> {
    sim.trace_fault(format_args!("the storm is over"));
    check_liveness(sim, resume_saves)
}

/// Runs a check of liveness. Known issue B13a: if members restart together and one that lies or is lost does not answer,
/// rule R1 has them wait for [`LONG_GRACE`]. If an honest member of such a ring was waiting during a check that failed,
/// and either sat out the whole wait or was still in it when the check failed, the storm fails with
/// [`LATE_FOR_A_SILENT_MEMBER`]. But it first makes the check again and runs to its end, so that this failure hides no other.
fn check_liveness<T>(
    sim: &mut Sim,
    check: impl Fn(&mut Sim) -> Result<T, Violation>,
) -> Result<T, Violation> {
    let began = sim.now();
    check(sim).or_else(|violation| {
        let is_silent = |server| sim.is_liar(server) || !sim.is_running(server);
        let has_silent = |ring| sim.rings().contains(&ring) && sim.members(ring).into_iter().any(is_silent);
        let mut waits = sim.long_waits.clone();
        waits.retain(|&(ring, server), &mut (reported, gave_up)| {
            !is_silent(server) && has_silent(ring) && gave_up.unwrap_or(reported + LONG_GRACE) > began
        });
        let has_ended =
            |sim: &Sim, seat| sim.long_waits.get(seat).is_none_or(|(_, gave_up)| gave_up.is_some());
        let end = waits.values().map(|(reported, _)| *reported + LONG_GRACE).max().unwrap_or_default();
        sim.run_until(end.saturating_sub(sim.now()), |sim| waits.keys().all(|seat| has_ended(sim, seat)));
        if !waits.keys().any(|seat| has_ended(sim, seat)) {
            return Err(violation);
        }
        sim.late
            .get_or_insert(Violation { promise: LATE_FOR_A_SILENT_MEMBER, evidence: violation.to_string() });
        check(sim)
    })
}

fn resume_saves(sim: &mut Sim) -> Result<Duration, Violation> {
    let healed = sim.now();
    let probes = probe(sim, 0);
    let saved = sim.run_until(RECOVERY_LIMIT, |sim| all_saved(sim, &probes));
    require(saved, "saves resume", || {
        format!("not within {RECOVERY_LIMIT:?} of the healing at {healed:.4?}")
    })?;
    Ok(sim.now() - healed)
}

/// Checks that users, one after another, can save at a steady rate, and that every honest member votes again.
pub fn sustain_saves(sim: &mut Sim) -> Verdict {
    let began = sim.now();
    let round = ROUND + (sim.shape.sign_time + sim.shape.sync_time) * 4;
    // Each liar may get to lead, and be deposed, once more.
    let allowed = round * ROUNDS + round * 4 * sim.shape.faults as u32;
    for user in (0..sim.auditor()).cycle().take(ROUNDS as usize) {
        let probes = probe(sim, user);
        let saved = sim.run_until((began + allowed).saturating_sub(sim.now()), |sim| all_saved(sim, &probes));
        require(saved, "saves keep a rate", || format!("{ROUNDS} from {began:.4?} took over {allowed:?}"))?;
    }
    // A second look gets the whole limit again.
    let first_look = Cell::new(Some(began));
    check_liveness(sim, |sim| vote_again(sim, first_look.take().unwrap_or(sim.now())))
}

fn vote_again(sim: &mut Sim, began: Duration) -> Verdict {
    for server in sim.shape.primaries() {
        let left = (began + REJOIN_LIMIT).saturating_sub(sim.now());
        let votes = sim.is_liar(server) || sim.run_until(left, |sim| sim.has_voted_since(server, began));
        require(votes, "honest members vote again", || format!("s{server} has not since {began:.4?}"))?;
    }
    Ok(())
}

/// Has a new user read back every version that was saved, in half of the runs after a power cut on all servers.
/// The checkers of the history then judge the answers.
pub fn audit(sim: &mut Sim) -> Verdict {
    if sim.rng.percent(50) {
        sim.shape.servers().into_iter().for_each(|server| sim.cut_power(server));
        sim.shape.servers().into_iter().for_each(|server| sim.start(server));
    }
    read_back(sim)
}

pub fn read_back(sim: &mut Sim) -> Verdict {
    check_liveness(sim, |sim| {
        let lists = sim.projects.iter().map(|project| Ask::List(*project, Recency::Fresh)).collect();
        read_all(sim, lists)
    })?;

    let (recency, mut reads, mut files) = (Recency::Within(Duration::MAX), Vec::new(), Vec::new());
    for call in &sim.history.calls {
        if let (Ask::Save(key, ..) | Ask::Delete(key, _), Some(Outcome::Saved(number))) =
            (&call.ask, call.outcome())
        {
            reads.push(Ask::Read { key: key.clone(), version: Some(number), range: 0..u64::MAX, recency });
            if !files.contains(key) {
                files.push(key.clone());
            }
        }
    }
    reads.extend(files.into_iter().map(|key| Ask::History(key, recency)));
    read_all(sim, reads)
}

/// Checks that new members soon hold what was saved before a handover, so that it no longer depends on the members
/// that left.
pub fn finish_backfill(sim: &mut Sim) -> Verdict {
    let end = sim.now() + BACKFILL_LIMIT;
    while sim.check_current_members_hold_saves().is_err() && sim.now() < end {
        sim.run_for(ROUND);
    }
    sim.check_current_members_hold_saves()
}

fn read_all(sim: &mut Sim, reads: Vec<Ask>) -> Verdict {
    let calls: Vec<_> = reads.into_iter().map(|read| sim.ask(sim.auditor(), read)).collect();
    calls.into_iter().try_for_each(|id| {
        let call = sim.wait(id);
        require(call.told().is_some(), "what is saved can be read", || format!("#{}: {call:?}", id.0))
    })
}

/// Begins one save in each ring of each project.
fn probe(sim: &mut Sim, user: usize) -> Vec<CallId> {
    let mut keys = Vec::new();
    for (ring, &project) in
        sim.rings().into_iter().flat_map(|ring| sim.projects.iter().map(move |project| (ring, project)))
    {
        let range = sim.range(ring);
        let first = if range.start.project == project { range.start.path.as_str() } else { "" };
        keys.extend(Some(Key::new(project, format!("{first} probe"))).filter(|key| range.contains(key)));
    }
    let probed = |project: &_| keys.iter().any(|key| key.project == *project);
    assert!(sim.projects.iter().all(probed), "a project is in no ring that has room for a probe");
    let save = |key| Ask::Save(key, sim.rng.bytes(16).into(), Condition::Always);
    let saves: Vec<_> = keys.into_iter().map(save).collect();
    saves.into_iter().map(|save| sim.ask(user, save)).collect()
}

fn all_saved(sim: &Sim, calls: &[CallId]) -> bool {
    calls.iter().all(|id| matches!(sim.history.call(*id).outcome(), Some(Outcome::Saved(_))))
}
