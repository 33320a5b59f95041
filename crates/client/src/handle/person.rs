//! Whose a key or a name is. Whatever lowers a right asks here, so that it misses none of her keys, and can be run again.

use futures_util::future::try_join_all;
use keel_proof::catalog::{self, PEOPLE, Record, user_key};
use keel_proof::{Invalid, PublicKey};

use super::User;
use crate::{Error, Recency, tidy_name};

/// Someone who may have been revoked. A key that the catalog does not know is a person of its own.
#[derive(Clone, Debug)]
pub struct Person {
    key: PublicKey,
    is_revoked: bool,
    namesakes: Vec<PublicKey>,
}

/// Keys that are about to end.
#[derive(Clone, Copy)]
pub enum Ending<'a> {
    Device(PublicKey),
    Person(&'a Person),
}

impl Person {
    /// The key that names her, which may have ended.
    pub fn key(&self) -> PublicKey {
        self.key
    }

    /// If she was found by a key, a late revocation may not show.
    pub fn is_revoked(&self) -> bool {
        self.is_revoked
    }

    /// If she was found by a name, those who had it before and have been revoked.
    pub fn namesakes(&self) -> &[PublicKey] {
        &self.namesakes
    }
}

impl User {
    /// Whose this key is or was. It fails if the catalog cannot tell.
    pub async fn person_of(&self, key: PublicKey) -> Result<Person, Error> {
        let identity = self.identify(key).await?;
        Ok(Person { key: identity.person, is_revoked: identity.is_revoked(), namesakes: Vec::new() })
    }

    /// Resolves any of her keys in hex, or her name. A name means whoever has it now, or else the one who had it.
    pub async fn person_named(&self, who: &str) -> Result<Person, Error> {
        if let Ok(key) = who.parse() {
            return self.person_of(key).await;
        }
        let mut users = self.client.users(Recency::Fresh).await?;
        users.retain(|user| tidy_name(&user.name) == tidy_name(who));
        let (revoked, enrolled): (Vec<_>, Vec<_>) = users.into_iter().partition(|user| user.revoked);
        let (mut holders, former) =
            if enrolled.is_empty() { (revoked, Vec::new()) } else { (enrolled, revoked) };
        // Names that differ only in spaces or Unicode form may have been enrolled by an earlier release.
        if holders.iter().any(|user| user.name == who) {
            holders.retain(|user| user.name == who);
        }
        match holders.as_slice() {
            [catalog::User { key, revoked, .. }] => {
                let namesakes = former.iter().map(|user| user.key).collect();
                Ok(Person { key: *key, is_revoked: *revoked, namesakes })
            }
            [catalog::User { revoked: false, .. }, ..] => {
                Err(Error::Invalid(Invalid::Malformed("several users have that name; give the key instead")))
            }
            _ => Err(nobody_is(who)),
        }
    }

    /// For giving a right: resolves an enrolled user's name, `@` and a group's name, or a key in hex.
    pub async fn key_named(&self, name: &str) -> Result<PublicKey, Error> {
        if let Ok(key) = name.parse() {
            return Ok(key);
        }
        if let Some(group) = name.strip_prefix('@') {
            return Ok(self.group(group).await?.key());
        }
        let person = self.person_named(name).await?;
        if person.is_revoked { Err(nobody_is(name)) } else { Ok(person.key) }
    }

    /// Whether this key has ended, by itself, with its person or with its site.
    pub async fn has_ended(&self, key: PublicKey) -> Result<bool, Error> {
        let person = self.person_of(key).await?.key;
        let (record, devices) = tokio::try_join!(
            self.record(user_key(&person), Recency::Fresh),
            self.devices_of(person, Recency::Fresh)
        )?;
        Ok(matches!(record, Some(Record::User(user)) if user.revoked) || !devices.live.contains(&key))
    }

    /// For how many people this user's site holds a key, or has added one.
    pub async fn people_hosted_by(&self, site: PublicKey) -> Result<usize, Error> {
        let lists = self.records_under(PEOPLE.into(), Recency::Fresh).await?;
        let is_hosted =
            |list: &&Record| matches!(list, Record::Devices(it) if it.all_sites().contains(&site));
        Ok(lists.all().filter(is_hosted).count())
    }

    /// Refuses to end a key that would still give orders, since those go by the administrators' keys alone (rule W27).
    pub async fn require_no_administrator(&self, ending: Ending<'_>) -> Result<(), Error> {
        self.client.refresh_layout().await?;
        let directory = self.client.directory();
        if self.would_end_any(ending, &directory.administrators.keys).await? {
            return Err(Error::Invalid(Invalid::Malformed(
                "that would end an administrator's key, which could still give orders, so nothing was changed. First run \
                 `keel admin rotate` without it",
            )));
        }
        for nomination in directory.open_nominations() {
            if self.would_end_any(ending, &nomination.nominees.keys).await? {
                return Err(Error::Invalid(Invalid::Malformed(
                    "an unfinished `keel admin rotate` could still make that key an administrator's, so nothing was \
                     changed. First run `keel admin rotate` without it",
                )));
            }
        }
        Ok(())
    }

    async fn would_end_any(
        &self,
        ending: Ending<'_>,
        keys: impl IntoIterator<Item = &PublicKey>,
    ) -> Result<bool, Error> {
        let each = try_join_all(keys.into_iter().map(|key| self.would_end(ending, *key))).await?;
        Ok(each.contains(&true))
    }

    async fn would_end(&self, ending: Ending<'_>, key: PublicKey) -> Result<bool, Error> {
        let person = self.person_of(key).await?.key;
        let site = self.devices_of(person, Recency::Fresh).await?.sites.get(&key).copied();
        Ok(match ending {
            Ending::Device(ended) => key == ended || site == Some(ended),
            Ending::Person(ended) => person == ended.key || site == Some(ended.key),
        })
    }
}

fn nobody_is(name: &str) -> Error {
    Error::NotFound(format!("nobody is enrolled as {name:?}; give their key instead"))
}
