//! The end of a storm of disasters: a site is lost while f other primaries are faulty, and the operator recovers.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_admin::{Error as JobError, Operator, Recovered, Withdrawal};
use keel_adversary::Attack;
use keel_proof::{RingId, ServerId};

use super::injector::FaultInjector;
use super::load::Load;
use crate::check::{Verdict, require};
use crate::{Job, SeededRng, Sim, SimTransport, key};

/// How long a recovery may take. It is longer than any of the command's own timeouts.
const RECOVERY_LIMIT: Duration = Duration::from_secs(600);

/// How many runs of the command it may take, besides those that are disturbed.
const RUNS: usize = 2;

/// The servers that a disaster has struck.
pub struct Disaster {
    /// The servers that are switched off.
    dead: Vec<ServerId>,
    /// The primaries that the operator names as lost, which are the dead and the liars.
    named: Vec<ServerId>,
}

impl Disaster {
    /// Ends the injector's faults, often just as an epoch ends, and at the same moment loses a site and more servers.
    pub fn strike(sim: &mut Sim, mut injector: FaultInjector, load: &mut Load, rng: &mut SeededRng) -> Self {
        if rng.percent(60) {
            let epochs = |sim: &Sim| sim.rings().iter().map(|ring| sim.committee(*ring).epoch.0).sum::<u64>();
            let before = epochs(sim);
            injector.end_an_epoch(sim);
            run_under_load(sim, load, rng.millis(100..8000), |sim| epochs(sim) > before);
            sim.run_for(Duration::from_millis(rng.pick(&[0, 0, 100, 400])));
        }
        let faulty = injector.faulty();
        injector.end(sim);
        sim.operate(async |_| {});

        let seats_the_faulty =
            |ring: &RingId| faulty.iter().filter(|it| sim.members(*ring).contains(it)).count();
        let ring =
            rng.shuffled(sim.rings()).into_iter().max_by_key(seats_the_faulty).expect("there is a catalog");
        let mut members = rng.shuffled(sim.members(ring));
        members.retain(|member| !faulty.contains(member));
        let mut dead = lose_site_of(sim, members[0]);
        // A server that is faulty only by its disk may vote again, and the ring would then need no recovery.
        dead.extend(faulty.iter().filter(|server| !sim.is_liar(**server) && rng.percent(70)));
        for &member in members[1..].iter().take(sim.shape.faults - faulty.len()) {
            match rng.below(5) {
                0 | 1 => dead.push(member),
                2 => sim.wipe(member),
                3 => _ = sim.attack(&[member], Attack::WithholdCommits),
                _ => {
                    let attacks = [Attack::Silent, Attack::Lie, Attack::Equivocate, Attack::ReplayOld];
                    sim.attack(&[member], rng.pick(&attacks));
                }
            }
        }
        dead.iter().for_each(|server| sim.cut_power(*server));
        let is_named = |server: &ServerId| dead.contains(server) || sim.is_liar(*server);
        let disaster = Self { named: sim.shape.primaries().into_iter().filter(is_named).collect(), dead };
        let chance = rng.pick(&[0, 0, 50, 100]);
        disaster.restart_some(sim, chance, rng);
        run_under_load(sim, load, rng.millis(0..2000), |_| false);
        sim.run_for(Duration::from_secs(rng.pick(&[0, 5, 5, 20, 70])));
        disaster
    }

    /// Cuts the power of each survivor with this chance, and starts all that are down.
    fn restart_some(&self, sim: &mut Sim, chance: u64, rng: &mut SeededRng) {
        for server in sim.shape.servers().into_iter().filter(|server| !self.dead.contains(server)) {
            if rng.percent(chance) {
                sim.cut_power(server);
            }
            sim.start(server);
        }
    }

    /// Checks that the recovery ends. Its first runs may be interrupted, and survivors may restart under them.
    pub fn recover(&self, sim: &mut Sim, rng: &mut SeededRng) -> Verdict {
        for _ in 0..rng.pick(&[0, 0, 1, 2]) {
            let job = begin_recovery(sim, self.named.clone());
            sim.finish(&job, rng.millis(0..30_000));
            let chance = rng.pick(&[0, 50]);
            self.restart_some(sim, chance, rng);
            if rng.percent(40) {
                sim.finish(&job, RECOVERY_LIMIT);
            }
        }
        recover_from(sim, self.named.clone())
    }

    /// The dead turn up after all, with their disks.
    pub fn end(self, sim: &mut Sim) {
        self.dead.into_iter().for_each(|server| sim.start(server));
    }
}

/// Checks that a recovery from the loss of these servers ends.
pub fn recover_from(sim: &mut Sim, mut lost: Vec<ServerId>) -> Verdict {
    let (mut results, mut failed_runs) = (Vec::new(), 0);
    while failed_runs < RUNS {
        let job = begin_recovery(sim, lost.clone());
        let result = sim.finish(&job, RECOVERY_LIMIT);
        sim.trace_fault(format_args!("the recovery gives {result:?}"));
        let blamed = match &result {
            Some(Ok(())) => break,
            Some(Err(error)) => blamed_secondaries(sim, error, &lost),
            None => Vec::new(),
        };
        failed_runs += usize::from(blamed.is_empty());
        lost.extend(blamed);
        results.push(result);
    }
    sim.confirm_members();
    require(failed_runs < RUNS, "a recovery ends", || format!("with {lost:?} lost: {results:?}"))
}

/// After a restore, only lying secondaries may be left with the highest header, and withhold it. The command must
/// then stop and say to name them (rule F3). Returns them, if it blames nobody else and they are not named yet.
fn blamed_secondaries(sim: &Sim, error: &JobError, named: &[ServerId]) -> Vec<ServerId> {
    let JobError::Stuck { what, .. } = error else { return Vec::new() };
    let (_, sources) = what.split_once("to fetch the highest header from ").unwrap_or_default();
    let mut blamed = sim.shape.servers();
    blamed.retain(|it| sources.split([',', ' ']).any(|name| name == sim.directory.servers[it].name));
    let is_excused =
        |it: &ServerId| sim.is_liar(*it) && !sim.shape.primaries().contains(it) && !named.contains(it);
    if sim.may_drop_histories() && blamed.iter().all(is_excused) { blamed } else { Vec::new() }
}

fn begin_recovery(sim: &mut Sim, lost: Vec<ServerId>) -> Job<Result<(), JobError>> {
    sim.trace_fault(format_args!("the operator recovers from the loss of {lost:?}"));
    sim.operate(async move |operator| recover(&operator, &lost).await.map(drop))
}

/// Does what `keel admin recover --lost` and `keel admin confirm` do.
pub async fn recover(
    operator: &Operator<SimTransport>,
    lost: &[ServerId],
) -> Result<Vec<Recovered>, JobError> {
    let keys = vec![key("administrator", 0)];
    let recover_rings = async || {
        let plans = operator.plan_recovery(&operator.survey().await, lost).await;
        let plans: Vec<_> = plans.into_values().collect::<Result<_, _>>()?;
        operator.recover(&keys, &plans, |_| {}).await?.into_iter().collect::<Result<Vec<_>, _>>()
    };
    let mut recovered = recover_rings().await?;
    operator.reconcile(&keys, &[]).await?;
    let survey = operator.survey().await;
    operator.confirm_plain_projects(&keys, &survey).await?;
    let planned = operator.plan_withdrawal(&survey, lost);
    if operator.withdraw(&keys, &planned, lost).await? == Withdrawal::TooLate {
        recovered.extend(recover_rings().await?);
    }
    Ok(recovered)
}

/// Returns the servers at this member's site, but for one other primary. That one stands for a new machine at the
/// site, and gets an empty disk.
fn lose_site_of(sim: &mut Sim, member: ServerId) -> Vec<ServerId> {
    let site = sim.directory.servers[&member].site;
    let mut lost = BTreeSet::from_iter(sim.shape.servers());
    lost.retain(|server| sim.directory.servers[server].site == site);
    let is_fit = |server: &ServerId| lost.contains(server) && *server != member && !sim.is_liar(*server);
    if let Some(rebuilt) = sim.shape.primaries().into_iter().rfind(is_fit) {
        lost.remove(&rebuilt);
        sim.wipe(rebuilt);
    }
    lost.into_iter().collect()
}

fn run_under_load(sim: &mut Sim, load: &mut Load, time: Duration, mut is_over: impl FnMut(&Sim) -> bool) {
    let end = sim.now() + time;
    while sim.now() < end {
        load.burst(sim);
        if sim.run_until(Duration::from_millis(300), &mut is_over) {
            return;
        }
    }
}
