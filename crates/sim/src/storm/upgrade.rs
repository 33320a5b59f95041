//! An upgrade to the made-up next level, in the midst of a storm (rule E11).

use std::time::Duration;

use keel_proof::{Ruleset, ServerId};

use crate::check::{Verdict, require};
use crate::{Job, Sim, key};

const PATIENCE: Duration = Duration::from_secs(180);

pub fn install_other_build(sim: &mut Sim, server: ServerId) {
    sim.install(
        server,
        if sim.build(server) == Ruleset::NEWEST { Ruleset::MADE_UP } else { Ruleset::NEWEST },
    );
}

/// Upgrades the servers that are behind, and has the operator give the order. Her job may fail.
pub fn begin_to_finish(sim: &mut Sim) -> Job<Result<(), keel_admin::Error>> {
    for server in sim.shape.servers() {
        if sim.build(server) < Ruleset::MADE_UP {
            let was_running = sim.is_running(server);
            sim.install(server, Ruleset::MADE_UP);
            if was_running {
                sim.start(server);
            }
        }
    }
    sim.trace_fault(format_args!("the operator raises the level"));
    sim.operate(async |operator| operator.raise_level(&vec![key("administrator", 0)], Ruleset::MADE_UP).await)
}

/// Once the faults have ended, the upgrade can be finished.
pub fn finish(sim: &mut Sim) -> Verdict {
    let job = begin_to_finish(sim);
    let ended = sim.finish(&job, PATIENCE);
    let is_raised = sim.rings().into_iter().all(|ring| sim.committee(ring).ruleset == Ruleset::MADE_UP);
    require(is_raised && matches!(ended, Some(Ok(()))), "an upgrade can be finished", || format!("{ended:?}"))
}
