//! Automatic balancing: the catalog decides which rings split and which seats move, under the administrators'
//! policy.
//!
//! The catalog's members only report what they observe. The decisions follow from those reports by a pure function
//! that every member executes, so no single server has a choice that it could abuse. `docs/run/balancing.md` has the
//! argument.
//!
//! 1. `agreed` reduces the reports to figures that f liars cannot push outside the range of the honest ones.
//! 2. `balancer` remembers loads, silences and open decisions, and closes the decisions that have ended. `placing`
//!    remembers which load has lasted, and where rings are moving to.
//! 3. `plan` replaces dead servers, splits the rings that are over a limit, and moves whole rings to other groups.

mod agreed;
mod balancer;
mod placing;
mod plan;

use keel_proof::balance::{OBSERVED_RINGS, Observation, Policy};
use keel_proof::catalog::{Record, policy_key};
use keel_proof::state::Note;
use keel_proof::{Refusal, Request, RequestId, RingId, Ruleset, Time};

pub use balancer::{Balancer, Situation};

use crate::execution::{Execution, Step, require};

impl Execution {
    /// Stores a catalog member's report, and runs the balancer.
    pub(crate) fn observe(&mut self, id: RequestId, request: &Request, observation: &Observation) -> Step {
        let catalog = self.rules.committee.clone();
        let member = catalog.members.iter().find(|member| member.identity == request.author);
        let note = Note::Observation(member.ok_or(Refusal::Denied)?.server);
        require(
            catalog.ring == RingId::CATALOG && observation.rings.len() <= OBSERVED_RINGS,
            Refusal::Invalid,
        )?;
        let policy = match self.record(&policy_key())? {
            Some(Record::Policy(policy)) => Some(*policy),
            _ => self.rules.directory.founding.policy_order().and_then(|order| order.policy()),
        };
        let policy = policy.ok_or(Refusal::Outdated)?;
        // A policy is valid only while the administrators who signed it are in office.
        require(policy.catalog.appointment == catalog.appointment, Refusal::Outdated)?;
        // Limit the rate of reports, since each one makes every member run the planner.
        let last = self.observation(note)?;
        let period =
            if self.follows(Ruleset::V3) { policy.limits.brisk_period() } else { policy.limits.period() };
        let is_due = last.is_none_or(|(time, _)| self.time.since(time) >= period / 2);
        require(is_due, Refusal::Outdated)?;
        self.state.set_note(note, &(self.time, observation))?;
        self.balance(id, request, &policy)
    }

    /// A member's latest observation, unless it is from a time that the ring has taken back (rule H5).
    fn observation(&self, note: Note) -> Step<Option<(Time, Observation)>> {
        Ok(self.state.note::<(Time, Observation)>(note)?.filter(|(time, _)| *time <= self.time))
    }

    fn balance(&mut self, id: RequestId, request: &Request, policy: &Policy) -> Step {
        let (catalog, mut observations) = (self.rules.committee.clone(), Vec::new());
        for server in catalog.servers() {
            observations.extend(self.observation(Note::Observation(server))?);
        }
        let directory = self.published_directory()?;
        let mut balancer: Balancer = self.state.note(Note::Balancer)?.unwrap_or_default();
        balancer.placing = self.state.note(Note::Placing)?.unwrap_or_default();
        let situation = Situation { directory: &directory, catalog: &catalog, policy, now: self.time };
        for decision in balancer.step(situation, &observations) {
            self.publish(id, request, &Record::Decision(Box::new(decision)))?;
        }
        if self.follows(Ruleset::V3) {
            self.state.set_note(Note::Placing, &balancer.placing)?;
        }
        Ok(self.state.set_note(Note::Balancer, &balancer)?)
    }
}
