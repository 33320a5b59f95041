//! An owner's part in rule W24.
//!
//! The simulator does not run the job that carries changes between rings, so the auditor's client does that job's steps here.

use keel_client::core::{Recency, Session};
use keel_proof::{Committee, Epoch, Found, Key, Op, ProjectId, Query, SecretKey};

use super::Sim;
use crate::history::{Ask, Call, Told};
use crate::shape::key;

impl Sim {
    /// The owner confirms the members of each project that a recovery has left unconfirmed. If a step fails, the
    /// project stays so, and the next save shows that.
    pub fn confirm_members(&mut self) {
        for project in self.projects.clone() {
            let mut rings = Vec::from_iter(self.rings().into_iter().map(|ring| self.committee(ring).clone()));
            rings.retain(|ring| ring.range.meets(project));
            rings.sort_by_key(|ring| ring.range.start.clone());
            if rings.iter().any(|ring| self.is_unconfirmed(ring, project)) {
                let eras = rings.iter().map(|ring| (ring.range.first_key(project).path, ring.era)).collect();
                self.call_as(
                    key("user", 0),
                    Ask::Administer(Key::new(project, ""), Op::ConfirmMembers { eras }),
                );
                rings[1..].iter().for_each(|ring| _ = self.pass_on_changes(ring));
            }
        }
    }

    fn is_unconfirmed(&mut self, ring: &Committee, project: ProjectId) -> bool {
        let start = ring.range.first_key(project);
        self.vote_monitor.committees_since(&start, Epoch(0)).iter().any(|it| it.is_provisional)
            && self.look_up_as(key("user", 0), Query::IsConfirmed(start)) == Some(Found::Holds(false))
    }

    /// Has f+1 members of a later ring vouch for each entry that it lacks. Returns `None` if a step fails.
    fn pass_on_changes(&mut self, ring: &Committee) -> Option<()> {
        let (start, identity) =
            (&ring.range.start, |place: usize| key("identity", ring.members[place].server.0));
        loop {
            let Found::Watermarks(reached) =
                self.look_up_as(identity(0), Query::Watermarks(start.clone()))?
            else {
                unreachable!("watermarks were looked up")
            };
            let after = reached.project.number;
            let next = self.look_up_as(identity(0), Query::NextChange { project: start.project, after })?;
            let Found::NextChange(Some(change)) = next else { return Some(()) };
            for place in 0..=ring.faults() {
                let vouch = Ask::Administer(start.clone(), Op::Vouch { after, change: change.clone() });
                self.call_as(identity(place), vouch).outcome().filter(|outcome| outcome.is_applied())?;
            }
        }
    }

    fn look_up_as(&mut self, user: SecretKey, query: Query) -> Option<Found> {
        match self.call_as(user, Ask::Query(query, Recency::Fresh)).told() {
            Some(Told::Found(found, _)) => Some(found.value.clone()),
            _ => None,
        }
    }

    /// A call of the auditor's client, for someone who has seen nothing yet.
    fn call_as(&mut self, user: SecretKey, ask: Ask) -> &Call {
        let auditor = self.auditor();
        let session = Session::new(user, self.directory.cluster, &self.users[auditor].link.key);
        let own = std::mem::replace(&mut self.users[auditor].session, session);
        let id = self.ask(auditor, ask);
        self.wait(id);
        self.users[auditor].session = own;
        self.history.call(id)
    }
}
