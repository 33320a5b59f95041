//! Groups, such as labs, and what their managers do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_client::{Error as Cause, Identity, Recency, folded_name, printable, tidy_name};
use keel_proof::catalog::Invitation;
use keel_proof::group::{self, INVITATION_LIFETIME, Membership};
use keel_proof::{EpochChange, PublicKey, Refusal, SecretKey, Time};

use crate::raw::require_all_rings;
use crate::{Error, Keel, Result};

/// A group whose record has been read.
pub struct Group {
    keel: Keel,
    record: group::Group,
}

/// What [`Group::remove`] has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Removed {
    /// An invitation that nobody had used.
    Invitation,
    /// A member, or one whose invitation still stood.
    Member(PublicKey),
    /// Someone who had been removed before.
    Already(PublicKey),
}

/// What a new user needs in order to log in, and join a group.
#[non_exhaustive]
pub struct Invited {
    /// Her name, as `NAME@GROUP`.
    pub name: String,
    /// The secret with which she enrols, once.
    pub ticket: SecretKey,
    /// When that stops working.
    pub expires: Time,
    /// The catalog's epoch chain, so that she never trusts members that have been replaced.
    pub catalog: Vec<EpochChange>,
}

impl Keel {
    /// All groups, with their managers.
    pub async fn groups(&self) -> Result<Vec<group::Group>> {
        Ok(self.0.remembering(self.0.user.groups(self.0.recency)).await?)
    }

    /// The group of this name, which has no `@`.
    pub async fn group(&self, name: &str) -> Result<Group> {
        Ok(Group { keel: self.clone(), record: self.0.remembering(self.0.user.group(name)).await? })
    }

    /// The open invitations, without those of managers who have been dismissed or revoked.
    pub async fn invitations(&self) -> Result<Vec<Invitation>> {
        let user = &self.0.user;
        let both =
            async { tokio::try_join!(user.open_invitations(self.0.recency), user.groups(self.0.recency)) };
        let (mut open, groups) = self.0.remembering(both).await?;
        let managers =
            self.identities(open.iter().filter_map(|it| Some(it.inviter?.manager)).collect()).await;
        open.retain(|invitation| {
            invitation.inviter.is_none_or(|by| {
                !managers[&by.manager].is_revoked()
                    && groups
                        .iter()
                        .any(|group| group.managers.contains(&by.manager) && group.key() == by.group)
            })
        });
        Ok(open)
    }

    /// Refuses names that people could not tell from each other, or from that of another user, enrolled or invited. An owner
    /// who shares with one would mean the other. Returns those that are the very names of enrolled users.
    pub async fn refuse_twins(&self, names: &[String]) -> Result<Vec<String>> {
        let user = &self.0.user;
        let (users, invited) =
            tokio::try_join!(user.client().users(Recency::Fresh), user.open_invitations(Recency::Fresh))?;
        let enrolled = BTreeSet::from_iter(users.iter().filter(|user| !user.revoked).map(|user| &user.name));
        let mut alike = BTreeMap::<String, Vec<&String>>::new();
        for name in enrolled.iter().copied().chain(invited.iter().map(|it| &it.name)).chain(names) {
            alike.entry(folded_name(name)).or_default().push(name);
        }
        for name in names {
            if let Some(twin) = alike[&folded_name(name)].iter().find(|other| **other != name) {
                let place = if names.contains(twin) { "in the list" } else { "enrolled or invited already" };
                return Err(Error::usage(format!(
                    "{twin:?} is {place}, and people would take {name:?} for the same name; choose another"
                )));
            }
        }
        Ok(names.iter().filter(|name| enrolled.contains(name)).cloned().collect())
    }
}

impl Group {
    /// Who is in it, by name, and who is invited.
    pub async fn members(&self) -> Result<(Vec<Identity>, Vec<Invitation>)> {
        let handle = &self.keel.0;
        let memberships = handle.user.memberships(Some(self.record.key()), handle.recency).await?;
        let mut invited = self.keel.invitations().await?;
        invited.retain(|invitation| invitation.is_into(self.record.key()));
        let keys = memberships.iter().filter(|it| it.is_member).map(|it| it.user).collect();
        let mut members = Vec::from_iter(self.keel.identities(keys).await.into_values());
        members.sort_by_cached_key(Identity::name);
        Ok((members, invited))
    }

    /// The key of one of its managers, by name or key.
    pub async fn manager_named(&self, who: &str) -> Result<PublicKey> {
        let key = self.keel.0.remembering(self.keel.0.user.key_named(who)).await?;
        if !self.record.managers.contains(&key) {
            let group = &self.record.name;
            return Err(Error::not_found(format!(
                "{} is not a manager of @{group}; the administrators appoint one with `keel admin group {group} --manager`",
                printable(who)
            )));
        }
        Ok(key)
    }

    /// Adds an enrolled user, by name or key, and returns her key. Only a manager may.
    pub async fn add(&self, who: &str) -> Result<PublicKey> {
        let add = async {
            let user = &self.keel.0.user;
            let key = user.person_of(user.key_named(who).await?).await?.key();
            self.set_member(key, true).await.map(|()| key)
        };
        self.keel.0.updating(add).await
    }

    /// Removes a user, or withdraws her invitation. It fails for someone who was never a member, since that is a slip.
    pub async fn remove(&self, who: &str) -> Result<Removed> {
        let user = &self.keel.0.user;
        let remove = async {
            // This comes first, so that whoever enrols just before it is found and removed.
            let withdrew = self.withdraw(who).await?;
            let key = match user.person_named(who).await {
                Err(Cause::NotFound(_)) if withdrew => return Ok(Removed::Invitation),
                Ok(former) if withdrew && former.is_revoked() => return Ok(Removed::Invitation),
                person => person?.key(),
            };
            let was_member = user.is_member(self.record.key(), key).await?;
            // It is sent in any case, since a ring may have a membership that a recovery of the catalog has lost.
            self.set_member(key, false).await?;
            if was_member == Some(true) || withdrew {
                return Ok(Removed::Member(key));
            }
            self.refuse_mistaken_removal(who, was_member.is_some()).await?;
            Ok(Removed::Already(key))
        };
        self.keel.0.updating(remove).await
    }

    /// Ends all the devices of someone whom this group enrolled, for good, and returns her key. Only a manager may.
    /// A name that has passed from one person to another is refused, since a repeated call would end the second.
    pub async fn end_devices_of(&self, who: &str) -> Result<PublicKey> {
        let user = &self.keel.0.user;
        let end = async {
            let person = user.person_named(who).await?;
            let key = person.key();
            if let Some(former) = person.namesakes().first() {
                return Err(Error::usage(format!(
                    "{} was the name of {former}, who has been ended, and is now that of {key}. So nothing was changed; give \
                     the key of the one that you mean",
                    printable(who)
                )));
            }
            if user.devices_of(key, Recency::Fresh).await?.sponsor != Some(self.record.key()) {
                let why = format!(
                    "{} did not join by an invitation of @{} that gave it this power; the administrators can revoke her",
                    printable(who),
                    self.record.name
                );
                return Err(Error::from(Cause::Refused(Refusal::Denied)).saying(why));
            }
            require_all_rings(user.end_person(&person).await.map_err(|error| self.explain(error))?)?;
            Ok(key)
        };
        self.keel.0.updating(end).await
    }

    /// The name under which a new user would be enrolled. It fails if that cannot be invited for so long.
    pub async fn names_to_invite(&self, names: &[String], valid: Duration) -> Result<Vec<String>> {
        let suffix = format!("@{}", self.record.name);
        let whole = names.iter().map(|name| format!("{}{suffix}", tidy_name(name).trim_end_matches(&suffix)));
        let names = Vec::from_iter(BTreeSet::from_iter(whole));
        if valid >= INVITATION_LIFETIME {
            return Err(Error::invalid("a manager's invitation must be valid for less than 30 days"));
        }
        let enrolled = self.keel.refuse_twins(&names).await?.join(", ");
        if !enrolled.is_empty() {
            let why = format!("{enrolled} is enrolled already; choose another name, or use `keel group add`");
            return Err(Error::usage(why));
        }
        Ok(names)
    }

    /// Invites a new user under a [checked name](Self::names_to_invite). Only a manager may.
    pub async fn invite(&self, name: String, expires: Time) -> Result<Invited> {
        let user = &self.keel.0.user;
        let ticket = keel_net::random_key();
        let invite = async {
            user.client().refresh_layout().await?;
            user.invite(&self.record, &name, ticket.public(), expires)
                .await
                .map_err(|error| self.explain(error))
        };
        self.keel.0.updating(invite).await?;
        Ok(Invited { name, ticket, expires, catalog: user.client().catalog_epoch_changes() })
    }

    async fn set_member(&self, user: PublicKey, is_member: bool) -> Result<()> {
        let missed =
            self.keel.0.user.set_member(Membership { group: self.record.key(), user, is_member }).await;
        require_all_rings(missed.map_err(|error| self.explain(error))?)
    }

    /// Withdraws the group's invitation for this name. Returns whether there was one.
    async fn withdraw(&self, name: &str) -> Result<bool> {
        let user = &self.keel.0.user;
        let latest = user.invitation(name).await?;
        let Some(open) = latest.filter(|it| it.is_into(self.record.key()) && !it.is_ended()) else {
            return Ok(false);
        };
        user.invite(&self.record, name, open.ticket, Time(0)).await.map_err(|error| self.explain(error))?;
        Ok(true)
    }

    /// For the removal of someone who was not a member. Only a repeated call may succeed.
    async fn refuse_mistaken_removal(&self, who: &str, has_left: bool) -> Result<()> {
        let user = &self.keel.0.user;
        let name = &self.record.name;
        let full_name = format!("{}@{name}", tidy_name(who));
        let is_invited = user.invitation(&full_name).await?.is_some_and(|it| !it.is_ended());
        let is_member = match user.key_named(&full_name).await {
            Err(Cause::NotFound(_)) => None,
            key => user.is_member(self.record.key(), key?).await?,
        };
        let advice = match (is_invited || is_member == Some(true), has_left) {
            (true, _) => format!("if you mean {}, give that name", printable(&full_name)),
            (false, false) => format!("see `keel group members {name}`"),
            (false, true) => return Ok(()),
        };
        Err(Error::not_found(format!(
            "{} is not in @{name}, so nobody was removed; {advice}",
            printable(who)
        )))
    }

    /// Rewords a refusal for groups. The usual wording is for projects.
    fn explain(&self, error: Cause) -> Error {
        let group = &self.record.name;
        let why = match error {
            Cause::Refused(Refusal::Denied) => {
                format!("you are not a manager of @{group}; see `keel group ls`")
            }
            Cause::Refused(Refusal::Quota) => {
                format!("@{group} has no invitations left; ask the administrators for more")
            }
            Cause::Refused(Refusal::Invalid) => "only an enrolled user can be in a group".into(),
            error => return error.into(),
        };
        Error::from(error).saying(why)
    }
}
