//! The liveness checks after a storm. All faults have been undone, except that the lying servers still lie.

use std::cell::Cell;
use std::time::Duration;

use keel_admin::RingSurvey;
use keel_client::core::Recency;
use keel_proof::{Condition, Key, Outcome, RingId, ServerId};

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

/// Checks that every ring soon saves again. Returns how long that took.
pub fn recover(sim: &mut Sim) -> Result<Duration, Violation> {
    sim.trace_fault(format_args!("the storm is over"));
    check_liveness(sim, resume_saves)
}

/// Checks that an upgrade can be finished. No earlier check needs the catalog.
pub fn finish_upgrade(sim: &mut Sim) -> Verdict {
    check_liveness(sim, |sim| {
        super::upgrade::finish(sim)
            .map_err(|violation| Late { violation, needs: vec![vec![RingId::CATALOG]] })
    })
}

/// A check of liveness that has failed.
struct Late {
    violation: Violation,
    /// For each thing that was late, the rings that it needs.
    needs: Vec<Vec<RingId>>,
}

/// Runs a check of liveness. If all that was late needs a ring that rule R1 leaves to the operator, the operator does as
/// `keel status` says, and the check must then pass.
fn check_liveness<T>(sim: &mut Sim, check: impl Fn(&mut Sim) -> Result<T, Late>) -> Result<T, Violation> {
    let late = match check(sim) {
        Ok(value) => return Ok(value),
        Err(late) => late,
    };
    let job = sim.operate(async |operator| operator.survey().await);
    let survey = sim.finish(&job, RECOVERY_LIMIT).expect("a survey ends");
    let is_silent = |server: &ServerId| sim.is_liar(*server) || !sim.is_running(*server);
    let needs_the_operator = |ring: &RingId| {
        let sites = Vec::from_iter(sim.directory.vouchers(*ring).map(|site| site.iter().all(is_silent)));
        let awaited = survey.rings.get(ring).map(RingSurvey::awaited).unwrap_or_default();
        2 * sites.iter().filter(|is_silent| **is_silent).count() >= sites.len()
            && sim.members(*ring).iter().any(|member| awaited.contains(member))
            && awaited.iter().all(is_silent)
    };
    if !late.needs.iter().all(|rings| rings.iter().any(needs_the_operator)) {
        return Err(late.violation);
    }
    let lost = sim.shape.primaries().into_iter().filter(is_silent).collect();
    super::disaster::recover_from(sim, lost)?;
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
    if sim.rng.percent(50) { audit_after_a_power_cut(sim) } else { read_back(sim) }
}

pub fn audit_after_a_power_cut(sim: &mut Sim) -> Verdict {
    sim.shape.servers().into_iter().for_each(|server| sim.cut_power(server));
    sim.shape.servers().into_iter().for_each(|server| sim.start(server));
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
    use keel_adversary::Attack;
    use keel_machine::RareEvent;
    use keel_proof::SiteId;
    use keel_wire::Message;
    use keel_wire::consensus::ToConsensus;

    use super::*;
    use crate::{Detail, Node, Shape};

    const FOLLOWER: ServerId = ServerId(4);

    /// All power is cut, and one member is silent from then on.
    fn after_a_power_cut() -> Sim {
        let mut sim =
            Sim::new(0, Shape { secondaries: vec![SiteId(0)], ..Shape::tolerating(1) }, Detail::Nothing);
        sim.run_for(Duration::from_secs(2));
        recover(&mut sim).unwrap();
        sim.attack(&[ServerId(3)], Attack::Silent);
        sim.shape.servers().into_iter().for_each(|server| sim.cut_power(server));
        sim.shape.servers().into_iter().for_each(|server| sim.start(server));
        sim
    }

    #[test]
    fn the_operator_is_called_only_if_the_followers_are_faulty_too() {
        for is_faulty in [false, true] {
            let mut sim = after_a_power_cut();
            sim.attack(&[FOLLOWER][..usize::from(is_faulty)], Attack::Silent);
            recover(&mut sim).unwrap();
            assert_eq!(sim.rare.contains_key(&RareEvent::WasFenced), is_faulty);
        }
    }

    /// The follower's answers are lost, so the members seem to ignore them.
    #[test]
    fn a_wait_for_a_sound_follower_is_a_failure() {
        let mut sim = after_a_power_cut();
        sim.lose(|from, _, message| {
            from == Node::Server(FOLLOWER)
                && matches!(message, Message::Consensus(ToConsensus::Followed { .. }))
        });
        assert_eq!(recover(&mut sim).unwrap_err().promise, "saves resume");
    }
}
