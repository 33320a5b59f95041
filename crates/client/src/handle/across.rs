//! Operations that span several rings, such as all the rings of a project that has split.
//!
//! The rings are found one by one. Each certified header says where its ring's range ends, which is where the next
//! ring's begins. If a ring splits after it has answered, both halves inherit what it did.

use keel_proof::{Key, KeyRange, Op, Outcome, ProjectId};

use super::User;
use crate::{Certified, Error, Recency};

impl<T> Certified<T> {
    /// The project's first key in the next ring. `None` if the project ends in this ring.
    pub(super) fn next_part(&self, project: ProjectId) -> Option<Key> {
        Some(self.certificate.header.range.end.clone()).filter(|end| end.project == project)
    }
}

impl Certified<super::Page> {
    /// The recency for the next page of a listing whose first page was read with `asked`. This page raised the
    /// user's floor in its own ring, so any age will do there, but not in the next ring.
    pub fn next_recency(&self, prefix: &Key, asked: Recency) -> Recency {
        let next = self.next.as_ref().map(|next| Key::new(prefix.project, next));
        let range = &self.certificate.header.range;
        match asked {
            _ if next.is_none_or(|next| range.contains(&next)) => Recency::NEVER_BACKWARD,
            Recency::NEVER_BACKWARD => Recency::Fresh,
            asked => asked,
        }
    }
}

impl User {
    /// Submits an operation to each ring that holds part of this range. Returns the first outcome that is not a
    /// success, or else the last ring's.
    pub async fn submit_across(&self, range: &KeyRange, op: Op) -> Result<Certified<Outcome>, Error> {
        let mut key = range.start.clone();
        loop {
            let outcome = self.submit_once(&self.prepare(key, op.clone())?).await?;
            key = outcome.certificate.header.range.end.clone();
            if !range.contains(&key) || outcome.saved().is_err() {
                return Ok(outcome);
            }
        }
    }
}
