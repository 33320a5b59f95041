//! Private stays private: no copy takes a private project's bytes to a plain project, unless its user consents.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use keel_proof::ProjectId;

use super::User;
use crate::{Error, PrivacyError};

impl User {
    /// Fails if a copy between these projects needs a consent that the user has not given. Every copy checks this itself.
    pub fn require_stays_private(&self, from: ProjectId, to: ProjectId) -> Result<(), Error> {
        if from.is_private() && !to.is_private() && !self.may_expose.load(Ordering::Relaxed) {
            return Err(PrivacyError::WouldExpose.into());
        }
        Ok(())
    }

    /// The same user, who consents. This one is as it was.
    pub fn in_the_clear(&self) -> Self {
        Self { may_expose: Arc::new(AtomicBool::new(true)), ..self.clone() }
    }

    /// Consents for this user and all its clones. It is for a program that does one task, and has asked.
    pub fn consent_to_exposure(&self) {
        self.may_expose.store(true, Ordering::Relaxed);
    }
}
