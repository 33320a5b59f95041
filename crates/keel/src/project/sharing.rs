//! Who may use a project, and changing that.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Access, AddedKeys, Certified, Error as Cause, Identity, IdentityKind, Recency};
use keel_client::{MemberList, folded_name, printable, tidy_name};
use keel_proof::grant::{GrantChange, MOST_GRANTS};
use keel_proof::{Key, Outcome, PublicKey, Refusal, Right, Takeover, Time};

use crate::error::About;
use crate::plan::{Consent, Intent};
use crate::{Error, Project, Result};

const LOOKUPS_AT_ONCE: usize = 64;

/// The most names that an error suggests.
const NEAR_NAMES: usize = 5;

/// A change of one user's or group's own right, which has been worked out and not yet made.
#[must_use = "nothing changes without `run`"]
pub struct Grant {
    project: Project,
    /// As the user gave it.
    who: String,
    /// Everyone's own right, if that was read.
    rights: BTreeMap<PublicKey, Right>,
    /// The greatest right that the change replaces.
    had: Option<Right>,
    /// Whose right it is.
    pub key: PublicKey,
    /// Empty, unless the change is for [one folder](Self::in_folder).
    folder: String,
    /// When the new right ends. It is rounded down to a second.
    pub until: Option<Time>,
    /// Their new right.
    pub right: Option<Right>,
    /// When a right is taken away, what becomes of the keys that they brought into a private project. It must be set if
    /// there are any.
    pub added_keys: Option<AddedKeys>,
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

    /// Whether the members can use their rights. After a recovery that may have lost changes to them, only owners can,
    /// until one [confirms](Self::confirm) the list.
    pub async fn is_confirmed(&self) -> Result<bool> {
        Ok(self.keel.remembering(self.keel.user.is_confirmed(self.id(), self.keel.recency)).await?)
    }

    /// The list that an owner is to be shown, and then to confirm.
    pub async fn members_to_confirm(&self) -> Result<MemberList> {
        let list = self.keel.remembering(self.keel.user.members_to_confirm(self.id())).await;
        list.about("only an owner can confirm a project's members")
    }

    /// Opens the project to just these members. A private one gets a new key.
    pub async fn confirm(&self, list: &MemberList) -> Result<()> {
        self.keel.updating(async { Ok(self.keel.user.confirm_members(list).await?) }).await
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
    ///
    /// Their present right is read too, unless the new one was [named](Intent::Named) by someone who means it.
    pub async fn plan_grant(&self, who: &str, right: Option<Right>, intent: Intent) -> Result<Grant> {
        let project = self.to_change("")?;
        if who.starts_with('@') && right == Some(Right::Own) {
            return Err(Error::invalid("a group may read or write, but only a person may be an owner"));
        }
        if who.starts_with('@') && self.is_private() {
            return Err(Error::invalid(
                "a private project cannot be shared with a group, whose manager could add any reader; share it with each person",
            ));
        }
        let user = &self.keel.user;
        let rights = async {
            if right.is_some() && intent == Intent::Named {
                return Ok(BTreeMap::new());
            }
            match user.rights_in_first_ring(self.id()).await {
                Err(Cause::Denied) => Err(Cause::Refused(Refusal::Denied)),
                rights => rights,
            }
        };
        let key = async {
            // Someone who has been revoked is still listed, until her right is taken away.
            if right.is_none() && !who.starts_with('@') && who.parse::<PublicKey>().is_err() {
                return Ok(user.person_named(who).await?.key());
            }
            user.key_named(who).await
        };
        let key = async {
            match key.await {
                Err(Cause::NotFound(why)) => Err(Cause::NotFound(self.with_near_names(who, why).await)),
                key => key,
            }
        };
        let (key, rights) = self.keel.remembering(async { tokio::try_join!(key, rights) }).await?;
        // Whoever controls the catalog could put their own key under a colleague's name.
        if self.is_private() && who.parse() != Ok(key) {
            return Err(Error::needs_a_key(key));
        }
        let mut key = key;
        if !self.is_private() && who.parse() == Ok(key) && !rights.contains_key(&key) {
            // `keel whoami` shows a device's key, and a plain project knows only its person.
            key = user.identities([key]).await[&key].person;
        }
        let mut had = rights.get(&key).copied();
        if self.is_private() && right.is_none() && had.is_none() {
            let hers = user.with_their_other_devices(self.id(), vec![(key, None)]);
            let hers = self.keel.remembering(Box::pin(hers)).await?;
            had = hers.iter().filter_map(|(key, _)| rights.get(key).copied()).max();
        }
        Ok(Grant {
            project,
            who: who.into(),
            rights,
            had,
            key,
            folder: String::new(),
            until: None,
            right,
            added_keys: None,
        })
    }

    /// Adds the names that differ from `who` only in case, or by their group. A guess never gets a right by itself.
    async fn with_near_names(&self, who: &str, why: String) -> String {
        let Ok(users) = self.keel.user.client().users(Recency::NEVER_BACKWARD).await else { return why };
        let wanted = folded_name(who);
        let is_near = |name: &str| name == wanted || name.rsplit_once('@').is_some_and(|it| it.0 == wanted);
        let near = users.iter().filter(|user| !user.revoked && is_near(&folded_name(&user.name)));
        let near = Vec::from_iter(near.take(NEAR_NAMES).map(|user| printable(&user.name).to_string()));
        if near.is_empty() {
            why
        } else {
            format!("nobody is enrolled as {who:?}; the nearest is {}", near.join(", or "))
        }
    }
}

impl Grant {
    /// The same change for one folder alone, which has no owners of its own.
    pub fn in_folder(self, folder: &str) -> Self {
        let name = folder.trim_end_matches('/');
        Self { folder: if name.is_empty() { String::new() } else { format!("{name}/") }, ..self }
    }

    /// Their own right now, apart from what a group gives them. It is `None` too if it was not read.
    pub fn had(&self) -> Option<Right> {
        self.had
    }

    /// Whether it takes anything away. It then needs consent, since an owner cannot undo that for herself.
    pub fn lowers(&self) -> bool {
        self.folder.is_empty() && self.right < self.had()
    }

    /// Makes the change in all the project's rings. To take away a right that nobody had fails if a member's name is
    /// so like this one that she was probably meant.
    pub async fn run(&self, consent: Consent) -> Result<Certified<Outcome>> {
        if self.lowers() && consent == Consent::Withheld {
            return Err(Error::invalid("to lower a right needs consent, so nothing was changed"));
        }
        let user = &self.project.keel.user;
        let id = self.project.id();
        let change = async {
            if self.right.is_none() && !self.folder.is_empty() {
                self.require_granted().await?;
            }
            if let Some(right @ (Right::Add | Right::Read | Right::Write)) = self.right {
                self.project.require_shareable(&self.folder, right).await?;
            }
            let outcome = match self.right {
                _ if self.is_limited() => user.grant(id, self.as_change()).await,
                Some(right) => user.share(id, vec![(self.key, Some(right))]).await,
                None => user.unshare(id, self.key, self.added_keys).await,
            };
            let outcome = outcome.and_then(|outcome| outcome.saved().map(|_| outcome));
            let outcome = outcome.map_err(|error| self.explain(error))?;
            if self.right.is_none() && self.had().is_none() {
                self.refuse_mistaken_removal().await?;
            }
            Ok(outcome)
        };
        self.project.keel.updating(Box::pin(change)).await
    }

    fn is_limited(&self) -> bool {
        !self.folder.is_empty() || self.until.is_some() || self.right == Some(Right::Add)
    }

    fn as_change(&self) -> GrantChange {
        let until = self.until.map(|until| Time(until.0 - until.0 % 1_000_000));
        GrantChange { who: self.key, folder: self.folder.clone(), right: self.right, until, link: None }
    }

    /// An owner who takes a folder away must not be left to think that it is closed to someone with a wider right.
    async fn require_granted(&self) -> Result<()> {
        let first = Key::new(self.project.id(), "");
        let grants = self.project.keel.user.grants_at(&first, Recency::Fresh).await?;
        if self.had().is_none() || grants.iter().any(|(who, it)| *who == self.key && it.folder == self.folder)
        {
            return Ok(());
        }
        Err(Error::not_found(format!(
            "{} has no grant for just that folder, so nothing was changed; see `keel project members {}`",
            printable(&self.who),
            self.project.name()
        )))
    }

    /// After the change, the greater right that a group still gives them, if one does.
    pub async fn right_through_a_group(&self) -> Result<Option<Right>> {
        if self.project.is_private() || !self.folder.is_empty() {
            return Ok(None);
        }
        let right =
            self.project.keel.user.right_of(self.key, self.project.id(), Recency::NEVER_BACKWARD).await;
        let unknown =
            "the change is made, but a group may give that user a greater right; run this again to see";
        Ok(right.about(unknown)?.filter(|kept| Some(*kept) > self.right))
    }

    /// Whoever a manager invites is enrolled as `NAME@GROUP`, and an owner may know her as `NAME`.
    async fn refuse_mistaken_removal(&self) -> Result<()> {
        if self.who.contains('@') || self.who.parse::<PublicKey>().is_ok() {
            return Ok(());
        }
        let user = &self.project.keel.user;
        let mut people = user.identities(Vec::from_iter(self.rights.keys().copied())).await;
        for group in people.clone().into_values() {
            if matches!(group.kind, IdentityKind::Group { .. }) {
                let members = user.memberships(Some(group.key), Recency::Fresh).await?;
                let keys = Vec::from_iter(members.iter().filter(|it| it.is_member).map(|it| it.user));
                people.extend(user.identities(keys).await);
            }
        }
        let prefix = format!("{}@", tidy_name(&self.who));
        match people.values().filter_map(Identity::name).find(|name| name.starts_with(&prefix)) {
            Some(meant) => Err(Error::not_found(format!(
                "{} had no right to take away in keel://{}; if you mean {}, give that name",
                printable(&self.who),
                self.project.name(),
                printable(&meant)
            ))),
            None => Ok(()),
        }
    }

    /// A request that carries a wrapped key gives that key to the servers, even if the ring then refuses it.
    fn explain(&self, cause: Cause) -> Error {
        match cause {
            Cause::Refused(Refusal::Quota) if self.is_limited() => {
                return Error::from(cause)
                    .saying(format!("one user or group has at most {MOST_GRANTS} grants"));
            }
            Cause::Refused(Refusal::Outdated) if self.until.is_some() => {
                return Error::invalid("that time has passed");
            }
            _ => {}
        }
        let was_sent = matches!(cause, Cause::Unfinished(_) | Cause::Expired | Cause::Refused(_));
        let is_invalid = matches!(cause, Cause::Refused(Refusal::Invalid));
        let mut error = Error::from(cause);
        let owners = self.rights.values().filter(|right| **right == Right::Own).count();
        if is_invalid && self.had() == Some(Right::Own) && owners == 1 {
            error = error.saying("a project must keep an owner; make someone else one first");
        } else if is_invalid {
            error = error.about(
                "a project must keep an owner, and a key must be sound, and neither revoked nor ended",
            );
        }
        if was_sent && self.project.is_private() && self.right.is_some() {
            error = error.about(
                "a server could still pass that user the project's key, until `keel unshare` changes it",
            );
        }
        error
    }
}
