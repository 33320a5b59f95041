//! The liveness checks after a storm. All faults have been undone, except that the lying servers still lie.

use std::cell::Cell;
use std::time::Duration;

use keel_client::core::Recency;
use keel_consensus::{LOG_CHECK, LONG_GRACE};
use keel_proof::{Condition, Key, Outcome, RingId};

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

/// How long a member may go on waiting once it has enough answers. It allows for rule R1's short wait, and a slow processor.
const ANSWER_SLACK: Duration = Duration::from_secs(2);

/// The promise that known issue B13a breaks.
pub const LATE_FOR_A_SILENT_MEMBER: &str = "a silent member holds up no restart";

/// Checks that every ring soon saves again. Returns how long that took.
pub fn recover(sim: &mut Sim) -> Result<Duration, Violation> {
    sim.trace_fault(format_args!("the storm is over"));
    check_liveness(sim, resume_saves)
}

/// A check of liveness that has failed.
struct Late {
    violation: Violation,
    /// For each thing that was late, the rings that it needs.
    needs: Vec<Vec<RingId>>,
}

impl Late {
    fn is_all_due_to(&self, is_held_up: impl Fn(RingId) -> bool) -> bool {
        self.needs.iter().all(|rings| rings.iter().copied().any(&is_held_up))
    }
}

/// Runs a check of liveness. Known issue B13a: if members restart together and one that lies or is lost does not answer,
/// rule R1 has them wait for up to [`LONG_GRACE`], and their other rings for up to [`LOG_CHECK`]. If all that was late needs
/// a ring which was held up in that way, the storm fails with [`LATE_FOR_A_SILENT_MEMBER`]. But it first checks each ring
/// again as soon as that ring is free, and runs to its end, so that this failure hides no other. Nothing is put down
/// to B13a if a member went on waiting although enough answers had reached it.
fn check_liveness<T>(sim: &mut Sim, check: impl Fn(&mut Sim) -> Result<T, Late>) -> Result<T, Violation> {
    let began = sim.now();
    let mut late = match check(sim) {
        Ok(value) => return Ok(value),
        Err(late) => late,
    };
    let known = Violation { promise: LATE_FOR_A_SILENT_MEMBER, evidence: late.violation.to_string() };
    let is_silent = |server| sim.is_liar(server) || !sim.is_running(server);
    let has_silent = |ring| sim.rings().contains(&ring) && sim.members(ring).into_iter().any(is_silent);
    let mut waits = sim.long_waits.clone();
    waits.retain(|&(ring, server), &mut (reported, gave_up)| {
        !is_silent(server) && has_silent(ring) && gave_up.unwrap_or(reported + LONG_GRACE) > began
    });
    let has_waited = |ring| waits.keys().any(|seat| seat.0 == ring);
    let has_ended = |sim: &Sim, seat| sim.long_waits.get(seat).is_none_or(|(_, gave_up)| gave_up.is_some());
    let last_report = waits.values().map(|(reported, _)| *reported).max().unwrap_or_default();
    let waited_needlessly = |sim: &Sim| {
        let needless = |seat: &(RingId, _)| {
            sim.sync_answers.needless_wait(*seat, &sim.members(seat.0), began..sim.now())
        };
        waits.keys().filter_map(needless).any(|time| time > ANSWER_SLACK)
    };

    if !late.is_all_due_to(has_waited) {
        let was_held = |ring| {
            let mut lately = waits.iter().filter(|(_, (reported, _))| *reported + LOG_CHECK > began);
            lately.any(|((_, server), _)| sim.members(ring).contains(server))
        };
        if !late.is_all_due_to(|ring| has_waited(ring) || was_held(ring)) {
            return Err(late.violation);
        }
        sim.run_for((last_report + LOG_CHECK).saturating_sub(sim.now()));
        late = match check(sim) {
            Ok(_) if waited_needlessly(sim) => return Err(late.violation),
            Ok(value) => {
                sim.late.get_or_insert(known);
                return Ok(value);
            }
            Err(late) => late,
        };
    }
    let left = (last_report + LONG_GRACE).saturating_sub(sim.now());
    sim.run_until(left, |sim| waits.keys().all(|seat| has_ended(sim, seat)));
    if waited_needlessly(sim)
        || !late.is_all_due_to(|ring| waits.keys().any(|seat| seat.0 == ring && has_ended(sim, seat)))
    {
        return Err(late.violation);
    }
    sim.late.get_or_insert(known);
    check(sim).map_err(|late| late.violation)
}

fn resume_saves(sim: &mut Sim) -> Result<Duration, Late> {
    let healed = sim.now();
    let probes = probe(sim, 0);
    let saved = sim.run_until(RECOVERY_LIMIT, |sim| all_saved(sim, &probes));
    require(saved, "saves resume", || {
        format!("not within {RECOVERY_LIMIT:?} of the healing at {healed:.4?}")
    })
    .map_err(|violation| {
        let unsaved = probes.iter().filter(|probe| !all_saved(sim, &[**probe]));
        Late { violation, needs: unsaved.map(|probe| rings_needed(sim, *probe)).collect() }
    })?;
    Ok(sim.now() - healed)
}

/// The rings that a probe or a listing needs. The user who lists is new, and so must first read the catalog.
fn rings_needed(sim: &Sim, call: CallId) -> Vec<RingId> {
    let is_needed = |ring: &RingId| match &sim.history.call(call).ask {
        Ask::Save(key, ..) => sim.range(*ring).contains(key),
        Ask::List(project, _) => *ring == RingId::CATALOG || sim.range(*ring).meets(*project),
        _ => false,
    };
    sim.rings().into_iter().filter(is_needed).collect()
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

fn vote_again(sim: &mut Sim, began: Duration) -> Result<(), Late> {
    for server in sim.shape.primaries() {
        let left = (began + REJOIN_LIMIT).saturating_sub(sim.now());
        let votes = sim.is_liar(server) || sim.run_until(left, |sim| sim.has_voted_since(server, began));
        require(votes, "honest members vote again", || format!("s{server} has not since {began:.4?}"))
            .map_err(|violation| {
                let is_late = |ring: &RingId| {
                    let mut honest = sim.members(*ring).into_iter().filter(|member| !sim.is_liar(*member));
                    honest.any(|member| !sim.has_voted_in_since(member, *ring, began))
                };
                Late {
                    violation,
                    needs: sim.rings().into_iter().filter(is_late).map(|ring| vec![ring]).collect(),
                }
            })?;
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
    read_all(sim, reads).map_err(|late| late.violation)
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

fn read_all(sim: &mut Sim, reads: Vec<Ask>) -> Result<(), Late> {
    let mut calls: Vec<_> = reads.into_iter().map(|read| sim.ask(sim.auditor(), read)).collect();
    calls.retain(|id| sim.wait(*id).told().is_none());
    let Some(&first) = calls.first() else { return Ok(()) };
    let evidence = format!("#{}: {:?}", first.0, sim.history.call(first));
    Err(Late {
        violation: Violation { promise: "what is saved can be read", evidence },
        needs: calls.into_iter().map(|call| rings_needed(sim, call)).collect(),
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

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::rc::Rc;

    use keel_proof::ServerId;
    use keel_proof::limits::REQUEST_LIFETIME;
    use keel_wire::Message;
    use keel_wire::consensus::ToConsensus;

    use super::*;
    use crate::{Detail, Node, START_TIME, Shape};

    /// After a power cut, a liar is silent in ring 1 alone. Ring 2 loses the requests of the first `outage`. Returns the
    /// promise under which a storm would fail.
    fn verdict(outage: Duration) -> &'static str {
        let mut sim = Sim::new(0, Shape { projects: 2, ..Shape::tolerating(1) }, Detail::Nothing);
        sim.run_for(Duration::from_secs(2));
        recover(&mut sim).unwrap();
        let liar = ServerId(3);
        sim.attack(&[liar], keel_adversary::Attack::FalseSizes);
        let last_lost = START_TIME + sim.now() + outage + REQUEST_LIFETIME / 2;
        sim.lose(move |from, _, message| match message {
            Message::Consensus(ToConsensus::Member { ring: RingId(1), .. }) => from == Node::Server(liar),
            Message::Consensus(ToConsensus::Submit { reply_to, update, .. }) => {
                reply_to.ring == RingId(2) && update.entry.signed.request.expires < last_lost
            }
            _ => false,
        });
        sim.shape.servers().into_iter().for_each(|server| sim.cut_power(server));
        sim.shape.servers().into_iter().for_each(|server| sim.start(server));
        recover(&mut sim).err().or(sim.late).unwrap().promise
    }

    #[test]
    fn a_wait_in_one_ring_excuses_another_only_for_as_long_as_it_holds_that_up() {
        assert_eq!(verdict(Duration::ZERO), LATE_FOR_A_SILENT_MEMBER);
        assert_eq!(verdict(Duration::from_secs(45)), "saves resume");
    }

    /// The liar's answers are lost, but the checker is told that they have arrived. So the members seem to ignore them.
    #[test]
    fn a_wait_excuses_nothing_once_every_member_has_answered() {
        let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Nothing);
        sim.run_for(Duration::from_secs(2));
        recover(&mut sim).unwrap();
        let (liar, lost) = (ServerId(3), Rc::new(RefCell::new(Vec::new())));
        sim.attack(&[liar], keel_adversary::Attack::FalseSizes);
        let kept = Rc::clone(&lost);
        sim.lose(move |from, to, message| match (to, message) {
            (Node::Server(to), Message::Consensus(ToConsensus::Member { .. }))
                if from == Node::Server(liar) =>
            {
                kept.borrow_mut().push((to, message.clone()));
                true
            }
            _ => false,
        });
        sim.shape.servers().into_iter().for_each(|server| sim.cut_power(server));
        sim.shape.servers().into_iter().for_each(|server| sim.start(server));
        sim.run_for(Duration::from_secs(2));
        for (to, message) in lost.take() {
            sim.sync_answers.delivered(sim.now(), liar, to, &message);
        }
        assert_eq!(recover(&mut sim).err().or(sim.late).unwrap().promise, "saves resume");
    }
}
