//! Taking, renewing and ending leases (rule X12).

use keel_proof::lease::{Holder, Lease, LeaseChange};
use keel_proof::{Found, Key, KeyRange, Op, ProjectId, Query};

use super::User;
use crate::{Error, Recency};

impl User {
    /// The same user, whose moves and guards do not count this holder's leases against her.
    pub fn as_holder(self, holder: Holder) -> Self {
        Self { holder: Some(holder), ..self }
    }

    pub(super) fn with_own_holder(&self, op: Op) -> Op {
        let minds_leases = matches!(op, Op::Provided(_)) || matches!(op.plain(), Op::Move(_));
        match self.holder {
            Some(holder) if minds_leases => op.by_holder(holder),
            _ => op,
        }
    }

    /// A folder's lease is changed in each ring that holds part of it, so after an error some may have.
    pub async fn change_lease(&self, project: ProjectId, change: LeaseChange) -> Result<(), Error> {
        let start = Key::new(project, &change.path);
        let past_folder = change.path.strip_suffix('/').map(|name| Key::new(project, format!("{name}0")));
        let past_folder = past_folder.or(change.path.is_empty().then(|| KeyRange::of(project).end));
        let op = Op::Lease(Box::new(change));
        let outcome = match past_folder {
            Some(end) => self.submit_across(&KeyRange { start, end }, op).await,
            None => self.submit(&self.prepare(start, op)?).await,
        };
        outcome.map_err(Error::without_ticket)?.saved().map(drop)
    }

    /// The leases of this path that have not lapsed, an exclusive one first. Of very many, it gives only some.
    pub async fn leases(&self, key: &Key, recency: Recency) -> Result<Vec<Lease>, Error> {
        let (reading, provenance) = self.ask(key, Query::Leases(key.clone()), None, recency).await?;
        let Found::Leases(mut leases, timeline) = reading.found else {
            unreachable!("leases were looked up")
        };
        let now = timeline.steady(provenance.with(()).certificate.header.time);
        leases.retain(|lease| lease.until > now);
        Ok(leases)
    }
}
