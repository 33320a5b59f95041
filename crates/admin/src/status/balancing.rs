//! What the status says of automatic balancing: what it is doing, and what it cannot do.

use std::time::Duration;

use keel_client::Recency;
use keel_proof::balance::{Change, Decision, Policy, Reason, Status, room_to_copy};
use keel_proof::{Member, Server};

use super::{Judge, Severity};
use crate::{RingSurvey, balance, words};

/// How long a decision is still shown after it was made.
const LATELY: Duration = Duration::from_secs(600);

/// The status must not wait long for a catalog that has stopped.
pub(super) const CATALOG_PATIENCE: Duration = Duration::from_secs(2);

impl Judge<'_> {
    /// It reports nothing if there is no policy.
    pub(super) async fn balancing(&mut self) {
        let directory = self.operator.directory();
        let Some(policy) = &directory.policy else { return };
        let (severity, text) = match directory.policy_in_force() {
            None => (
                Severity::Degraded,
                "balancing has stopped, since the administrators have changed; run `keel admin balance set`",
            ),
            Some(_) if policy.paused => {
                (Severity::Fine, "balancing is paused; `keel admin balance resume` goes on")
            }
            Some(_) => {
                self.repairs(policy);
                (Severity::Fine, "balancing is on; see `keel admin balance show`")
            }
        };
        self.find(severity, true, None, text.into());
        let user = self.operator.user().with_patience(CATALOG_PATIENCE);
        let Ok(decisions) = balance::decisions(&user, Recency::NEVER_BACKWARD).await else {
            return self.find(Severity::Fine, true, None, "could not read what balancing has decided".into());
        };
        let now = keel_net::now();
        for decision in decisions.iter().rev() {
            if decision.status == Status::Open
                || now.since(decision.time) <= LATELY
                || self.still_needs(decision)
            {
                let text = words::decision(directory, decision);
                self.find(Severity::Fine, true, Some(decision.change.ring()), text);
            }
        }
    }

    /// Whether this is a split that did not happen, of a ring that is as large as it was. The catalog waits ever longer
    /// before it tries again.
    fn still_needs(&self, decision: &Decision) -> bool {
        let Change::Split(split) = &decision.change else { return false };
        let is_as_large =
            |ring: &RingSurvey| split.is_for(ring.committee()) && ring.bytes() >= decision.load.bytes;
        decision.reason == Reason::TooLarge && self.survey.rings.get(&split.ring).is_some_and(is_as_large)
    }

    /// Reports each silent member that balancing will not replace, however long it stays away.
    fn repairs(&mut self, policy: &Policy) {
        if policy.limits.replace_after().is_none() {
            return;
        }
        for ring in self.survey.rings.values() {
            let members = ring.committee().members.iter();
            for member in members.filter(|it| !self.survey.voting.contains_key(&it.server)) {
                if let Some(why) = self.why_no_joiner(policy, ring, member) {
                    let name = self.operator.directory().server_name(member.server);
                    let text = format!("balancing cannot replace {name}: {why}");
                    self.find(Severity::Degraded, false, Some(ring.committee().ring), text);
                }
            }
        }
    }

    /// Rules B1 and B4. `None` if some primary could take this member's seat.
    fn why_no_joiner(&self, policy: &Policy, ring: &RingSurvey, leaver: &Member) -> Option<String> {
        let committee = ring.committee();
        let is_placed = |server: &&Server| {
            let is_site_free = committee.members.iter().all(|it| it.site != server.site);
            committee.member(server.id).is_err() && (server.site == leaver.site || is_site_free)
        };
        let mut reasons = Vec::new();
        for server in self.operator.directory().primaries().filter(is_placed) {
            let why = match self.holdings.get(&server.id) {
                _ if policy.excepts(server) => "is excepted by the policy",
                None => "does not answer",
                Some((held, _)) if held.space.is_some_and(|it| it.free < room_to_copy(ring.bytes())) => {
                    "lacks the room"
                }
                Some(_) => return None,
            };
            reasons.push(format!("{} {why}", server.name));
        }
        if reasons.is_empty() {
            return Some("no other primary is at its site, or at one that the ring lacks".into());
        }
        Some(reasons.join(", "))
    }
}
