//! What concerns every ring of a project that has split, or every ring there is.
//!
//! The rings are found one by one: each certified header says where its range ends, and so where the next begins.
//! A ring that splits after it has answered hands what it did on to both halves.

use keel_proof::{Key, KeyRange, Op, Outcome, ProjectId};

use super::User;
use crate::{Certified, Error, Recency};

impl<T> Certified<T> {
    /// The project's first key in the next ring, if it goes on there.
    pub(super) fn next_part(&self, project: ProjectId) -> Option<Key> {
        Some(self.certificate.header.range.end.clone()).filter(|end| end.project == project)
    }
}

impl Certified<super::Page> {
    /// How to read the next page of a listing that was `asked` so. Only within one ring does the floor that this
    /// page raised make any age do.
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
    /// Submits an operation to each ring that holds some of these keys. The outcome is the last one's, or the
    /// first that failed.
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
