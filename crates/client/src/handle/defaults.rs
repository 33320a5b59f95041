//! What the administrators have chosen for new projects.

use keel_proof::catalog::{Record, private_by_default_key};

use super::User;
use crate::{Error, Recency};

impl User {
    /// Whether a project of this name is private if its creator does not say. One that exists and is plain is not,
    /// so that creating it again stays harmless. The reads are fresh, since an old copy could hide the rule.
    pub async fn is_private_by_default(&self, name: &str) -> Result<bool, Error> {
        let (existing, rule) = tokio::try_join!(
            self.client.look_up_project(name, Recency::Fresh),
            self.record(private_by_default_key(), Recency::Fresh)
        )?;
        Ok(rule == Some(Record::PrivateByDefault(true))
            && existing.is_none_or(|project| project.id.is_private()))
    }
}
