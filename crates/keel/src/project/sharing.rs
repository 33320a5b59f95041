//! Who may use a project, and changing that.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Access, Certified, Error as Cause, Fingerprint, IdentityKind, Recency};
use keel_proof::{Outcome, PublicKey, Refusal, Right, Takeover};

use crate::plan::Consent;
use crate::{Error, Project, Result};

const LOOKUPS_AT_ONCE: usize = 64;

/// A change of one user's or group's own right, which has been worked out and not yet made.
#[must_use = "nothing changes without `run`"]
pub struct Grant {
    project: Project,
    /// Whose right it is.
    pub key: PublicKey,
    /// Their own right now, apart from what a group gives them.
    pub had: Option<Right>,
    /// Their new right.
    pub right: Option<Right>,
}

impl Project {
    /// Each user and group that has a right, or holds a private project's key. Owners come first.
    pub async fn members(&self) -> Result<Vec<Access>> {
        Ok(self.keel.remembering(self.keel.user.access(self.id(), self.keel.recency)).await?)
    }

    /// Each time that the administrators gave the project an owner, oldest first.
    pub async fn takeovers(&self) -> Result<Vec<Takeover>> {
        Ok(self.keel.remembering(self.keel.user.takeovers(self.id(), self.keel.recency)).await?)
    }

    /// What a new member of a private project needs for `keel project accept`.
    pub async fn fingerprint(&self) -> Result<Option<Fingerprint>> {
        if !self.is_private() {
            return Ok(None);
        }
        Ok(self.keel.remembering(self.keel.user.key_holders(self.id())).await?.fingerprint)
    }

    /// The rights that a group gives to these [members](Self::members), or to one `other` key, beyond their own.
    pub async fn rights_through_groups(
        &self,
        members: &[Access],
        other: Option<PublicKey>,
    ) -> Result<BTreeMap<PublicKey, Right>> {
        // A group whose name could not be read is of an unknown kind.
        if !members.iter().any(|it| matches!(it.who.kind, IdentityKind::Group { .. } | IdentityKind::Unknown))
        {
            return Ok(BTreeMap::new());
        }
        let mut own = BTreeMap::from_iter(other.map(|key| (key, None)));
        own.extend(members.iter().map(|member| (member.who.key, member.right)));
        let lookups = stream::iter(own).map(|(key, own)| async move {
            let right = self.keel.user.right_of(key, self.id(), Recency::NEVER_BACKWARD).await?;
            Ok::<_, Error>(right.filter(|_| right > own).map(|right| (key, right)))
        });
        let beyond: Vec<_> =
            self.keel.remembering(lookups.buffer_unordered(LOOKUPS_AT_ONCE).try_collect()).await?;
        Ok(beyond.into_iter().flatten().collect())
    }

    /// Plans to set the own right of `who`: an enrolled user's name, a key, or `@` and a group's name. `None` takes it away.
    pub async fn plan_grant(&self, who: &str, right: Option<Right>) -> Result<Grant> {
        let project = self.to_change("")?;
        // Whoever controls the catalog could put their own key under a colleague's name.
        if self.is_private() && who.parse::<PublicKey>().is_err() {
            let why = "share a private project by the key that your colleague's `keel whoami` shows";
            return Err(Error::invalid(why));
        }
        let user = &self.keel.user;
        let look = async { tokio::try_join!(user.key_named(who), user.rights_in_first_ring(self.id())) };
        let (key, rights) = self.keel.remembering(look).await?;
        Ok(Grant { project, key, had: rights.get(&key).copied(), right })
    }
}

impl Grant {
    /// Whether it takes anything away. It then needs consent, since an owner cannot undo that for herself.
    pub fn lowers(&self) -> bool {
        self.right < self.had
    }

    /// Makes the change in all the project's rings.
    pub async fn run(&self, consent: Consent) -> Result<Certified<Outcome>> {
        if self.lowers() && consent == Consent::Withheld {
            return Err(Error::invalid("to lower a right needs consent, so nothing was changed"));
        }
        let keel = &self.project.keel;
        let share = async {
            let outcome = keel.user.share(self.project.id(), vec![(self.key, self.right)]).await?;
            match outcome.saved() {
                Err(Cause::Refused(Refusal::Invalid)) => Err(Error::invalid(
                    "a project must keep an owner, a group cannot be one, and a key must not be revoked",
                )),
                saved => Ok(saved.map(|_| outcome)?),
            }
        };
        keel.updating(share).await
    }
}
