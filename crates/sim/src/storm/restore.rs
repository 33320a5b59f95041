//! The last act of a storm of disasters: more than f members of a ring, or all primaries, are put back to old disks.
//!
//! That is beyond the assumptions, so saves since the backups may be lost. But no number may name two contents, whoever
//! saw a lost save is told, what the backups have is kept, and everyone ends on one history.

use std::time::Duration;

use keel_client::Error;
use keel_client::core::Recency;
use keel_proof::{Condition, Outcome, ServerId};

use super::disaster::recover_from;
use crate::check::{self, Verdict, require};
use crate::history::{Ask, CallId, Told};
use crate::{SeededRng, Sim, key};

/// The user who saves after the backups. The others have seen nothing that can be lost.
const AUTHOR: usize = 0;
const READER: usize = 1;

/// Long enough for the rings to resume after a power cut, and for followers to hear of a header.
const SETTLE: Duration = Duration::from_secs(15);

/// How long an operator's job may take.
const JOB: Duration = Duration::from_secs(60);

pub fn restore(sim: &mut Sim, rng: &mut SeededRng) -> Verdict {
    sim.run_for(SETTLE);
    let kept = save_some(sim, READER, "kept")?;
    sim.run_for(Duration::from_secs(2));
    let ring = rng.pick(&sim.rings());
    let honest = |servers: Vec<ServerId>| Vec::from_iter(servers.into_iter().filter(|it| !sim.is_liar(*it)));
    let mut victims = honest(rng.shuffled(sim.members(ring)));
    victims.truncate(sim.shape.faults + 1 + rng.below(victims.len()));
    if rng.percent(50) {
        victims = honest(sim.shape.primaries());
    }
    let backups = Vec::from_iter(victims.iter().map(|server| sim.back_up(*server)));
    if rng.percent(25) {
        let ring = rng.pick(&sim.rings()[1..]);
        let job = sim.operate(async move |operator| {
            let split = operator.plan_split(&operator.survey().await, ring, None)?;
            operator.split(&vec![key("administrator", 0)], &[split]).await
        });
        sim.finish(&job, JOB);
        sim.operate(async |_| {});
    }
    let at_risk = save_some(sim, AUTHOR, "at risk")?;
    sim.run_for(Duration::from_secs(rng.pick(&[3, 3, 30])));

    sim.trace_fault(format_args!("{victims:?} are restored from backups"));
    sim.allow_dropped_histories();
    let has_follower = |ring| sim.directory.vouchers(ring).flatten().any(|it| !sim.is_liar(*it));
    let (is_shown, reboots) = (sim.rings().into_iter().all(has_follower), rng.percent(70));
    for (server, backup) in victims.iter().zip(&backups) {
        if reboots {
            sim.roll_back(backup)
        } else {
            sim.restore_files(backup)
        }
        // As the runbook says, if no secondary can show that the disks are old.
        if reboots && !is_shown {
            sim.mark_as_restored(*server);
        }
    }
    victims.iter().for_each(|server| sim.start(*server));
    sim.run_for(rng.millis(0..8000));
    begin_saves(sim, READER + 1, "at risk");
    sim.run_for(SETTLE);
    recover_from(sim, sim.shape.primaries().into_iter().filter(|it| sim.is_liar(*it)).collect())?;
    sim.run_for(SETTLE);
    save_some(sim, READER + 1, "at risk")?;

    for save in kept {
        let read = read_back(sim, READER, save);
        require(has_bytes_of(sim, read, save), "the backups' saves are kept", || {
            format!("{:?}", sim.history.call(read))
        })?;
    }
    for save in at_risk {
        let read = read_back(sim, AUTHOR, save);
        let is_told = matches!(
            &sim.history.call(read).ended,
            Some((_, Err(Error::Rewound { .. } | Error::BytesLost(_))))
        );
        require(is_told || has_bytes_of(sim, read, save), "whoever saw a dropped save is told", || {
            format!("{:?}", sim.history.call(read))
        })?;
    }
    let numbers = check::numbers(&sim.history, |key| key.path.ends_with("at risk"));
    sim.check_servers().and(numbers).and_then(|()| end_on_one_history(sim))
}

/// Begins to save a small and a large file in each project.
fn begin_saves(sim: &mut Sim, user: usize, name: &str) -> Vec<CallId> {
    let files =
        sim.projects.clone().into_iter().flat_map(|project| [(project, "a", 100), (project, "z", 100_000)]);
    let save = |(project, first, size)| {
        let (key, bytes) = (keel_proof::Key::new(project, format!("{first} {name}")), sim.rng.bytes(size));
        sim.ask(user, Ask::Save(key, bytes.into(), Condition::Always))
    };
    files.map(save).collect()
}

fn save_some(sim: &mut Sim, user: usize, name: &str) -> Result<Vec<CallId>, crate::Violation> {
    let saves = begin_saves(sim, user, name);
    for save in &saves {
        let is_saved = matches!(sim.wait(*save).outcome(), Some(Outcome::Saved(_)));
        require(is_saved, "saves resume", || {
            format!("around a restore: {:?}", sim.history.call(*save).ended)
        })?;
    }
    Ok(saves)
}

fn read_back(sim: &mut Sim, user: usize, save: CallId) -> CallId {
    let save = sim.history.call(save);
    let (Ask::Save(key, ..), Some(Outcome::Saved(number))) = (&save.ask, save.outcome()) else {
        unreachable!("it was saved")
    };
    let read =
        Ask::Read { key: key.clone(), version: Some(number), range: 0..u64::MAX, recency: Recency::Fresh };
    let read = sim.ask(user, read);
    sim.wait(read);
    read
}

/// The project's retention rule may have dropped a version that was replaced.
fn has_bytes_of(sim: &Sim, read: CallId, save: CallId) -> bool {
    let Ask::Save(key, saved, _) = &sim.history.call(save).ask else { return false };
    let has_expired = sim
        .history
        .calls
        .iter()
        .any(|call| matches!(call.ask, Ask::Administer(_, keel_proof::Op::Configure(_))))
        && key.path.ends_with("at risk");
    matches!(sim.history.call(read).told(), Some(Told::Found(_, bytes)) if bytes == saved || has_expired && bytes.is_empty())
}

/// Checks that every honest server which holds a ring comes to be in that ring's newest era.
fn end_on_one_history(sim: &mut Sim) -> Verdict {
    let honest = Vec::from_iter(sim.shape.servers().into_iter().filter(|it| !sim.is_liar(*it)));
    let job = sim.operate(async move |operator| {
        let (survey, holdings) = (operator.survey().await, operator.holdings(&honest).await);
        let held =
            holdings.iter().flat_map(|(server, (held, _))| held.rings.iter().map(move |it| (*server, it)));
        let strays = held.filter_map(|(server, held)| {
            let (ring, shown) = (survey.rings.get(&held.ring)?, held.certificate.as_ref()?);
            let is_member = ring.committee().member(server).is_ok();
            let follows = operator.directory().vouchers(held.ring).flatten().any(|it| *it == server);
            ((is_member || follows) && shown.header.era != ring.committee().era)
                .then_some((server, held.ring))
        });
        Vec::from_iter(strays)
    });
    let strays = sim.finish(&job, JOB).expect("a survey ends");
    require(strays.is_empty(), "everyone ends on one history", || format!("not {strays:?}"))
}
