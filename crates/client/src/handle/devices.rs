//! A person's devices (rule W27). Like a membership, a change takes effect in a ring once that ring has imported it.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::try_join_all;
use keel_proof::catalog::{Record, device_key, devices_key, user_key};
use keel_proof::device::{Device, DeviceInvitation, Devices, INVITATION_LIFETIME, is_site_live};
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::{Key, Op, ProjectId, PublicKey, Time};

use super::groups::MissedRings;
use super::settings::Grant;
use super::{Ending, Person, Pick, PlaceOfRight, User};
use crate::{Error, Recency};

/// One of a person's live keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LiveDevice {
    pub key: PublicKey,
    /// `None` for her first key.
    pub added: Option<Addition>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Addition {
    /// It is not escaped, and may hold any character.
    pub label: String,
    /// The device that invited it.
    pub inviter: PublicKey,
    pub time: Time,
}

impl User {
    /// The key that names this user's person. It is her own key, unless she is a device that was added.
    pub fn person(&self) -> PublicKey {
        self.person
    }

    /// The same key, as a device of this person. Only the rings decide whether it is one.
    pub fn of_person(self, person: PublicKey) -> Self {
        Self { person, ..self }
    }

    /// The key by which this project's rights name this user.
    pub fn key_in(&self, project: ProjectId) -> PublicKey {
        project.knows_as(self.person, self.key())
    }

    /// Signs an invitation for whoever has this ticket's secret. Only a site can invite a device of another person.
    pub fn invite_ticket(&self, person: PublicKey, ticket: PublicKey) -> DeviceInvitation {
        let cluster = self.client.directory().cluster;
        let expires = keel_net::now() + INVITATION_LIFETIME;
        DeviceInvitation::new(cluster, person, self.session.secret(), ticket, expires)
    }

    /// Has the catalog add this device, unless it has, and tells every ring.
    pub async fn add_device(&self, device: &Device) -> Result<MissedRings, Error> {
        if self.device(device.key(), Recency::Fresh).await?.as_ref() != Some(device) {
            self.ask_catalog(Op::AddDevice(Box::new(device.clone()))).await?;
        }
        self.spread_news().await
    }

    /// Ends one of this person's devices, and tells every ring.
    pub async fn end_device(&self, key: PublicKey) -> Result<MissedRings, Error> {
        self.require_no_administrator(Ending::Device(key)).await?;
        self.end(PlaceOfRight::OwnDevices, key, Op::EndDevice(key)).await
    }

    /// As a manager of the group that enrolled her, ends all of this person's devices, and tells every ring.
    pub async fn end_person(&self, person: &Person) -> Result<MissedRings, Error> {
        self.require_no_administrator(Ending::Person(person)).await?;
        self.end(PlaceOfRight::Cluster, person.key(), Op::EndPerson(person.key())).await
    }

    async fn end(&self, place: PlaceOfRight, key: PublicKey, op: Op) -> Result<MissedRings, Error> {
        let header = self.ask_catalog(op).await?;
        let noted = self.note_rights(place, vec![(key, None)], &header).await;
        let missed = self.spread_news().await?;
        self.outlast_reviews().await?;
        noted.map(|()| missed)
    }

    async fn ask_catalog(&self, op: Op) -> Result<keel_proof::Header, Error> {
        let decided = self.submit(&self.prepare(Key::new(ProjectId::CATALOG, ""), op)?).await?;
        decided.saved()?;
        Ok(decided.certificate.header.clone())
    }

    /// The catalog's record of a key that was added to a person. It may have ended since.
    pub async fn device(&self, key: PublicKey, recency: Recency) -> Result<Option<Device>, Error> {
        let Some(Record::Device(device)) = self.record(device_key(&key), recency).await? else {
            return Ok(None);
        };
        self.verifier().device(self.client.directory().cluster, &device).map_err(Error::Invalid)?;
        Ok(Some(*device))
    }

    pub async fn devices_of(&self, person: PublicKey, recency: Recency) -> Result<Devices, Error> {
        let Some(Record::Devices(mut devices)) = self.record(devices_key(&person), recency).await? else {
            return Ok(Devices::first_of(person));
        };
        for site in devices.all_sites() {
            let (user, its_devices) = tokio::try_join!(
                self.record(user_key(&site), recency),
                self.record(devices_key(&site), recency)
            )?;
            if !is_site_live(&site, user, its_devices) {
                devices.end_with(site);
            }
        }
        Ok(devices)
    }

    /// A person's live devices, oldest first.
    pub async fn live_devices(&self, person: PublicKey, recency: Recency) -> Result<Vec<LiveDevice>, Error> {
        let keys = self.devices_of(person, recency).await?.live;
        let additions = try_join_all(keys.iter().map(|key| self.addition_of(*key))).await?;
        let mut all =
            Vec::from_iter(keys.into_iter().zip(additions).map(|(key, added)| LiveDevice { key, added }));
        all.sort_by_key(|device| device.added.as_ref().map(|added| added.time));
        Ok(all)
    }

    /// The last device of this name that the person has had, as far as the latest changes of her list show.
    pub async fn former_device(&self, person: PublicKey, label: &str) -> Result<Option<PublicKey>, Error> {
        let mut seen = BTreeSet::new();
        for version in
            self.history(&devices_key(&person), None, PAGE_ITEMS, Recency::NEVER_BACKWARD).await?.value
        {
            let Some(Record::Devices(devices)) = Record::from_metadata(&version.metadata) else { continue };
            for key in devices.live {
                if seen.insert(key) && self.addition_of(key).await?.is_some_and(|added| added.label == label)
                {
                    return Ok(Some(key));
                }
            }
        }
        Ok(None)
    }

    /// The devices of each of these people who has ever added one.
    pub(super) async fn added_devices(
        &self,
        people: Vec<PublicKey>,
    ) -> Result<BTreeMap<PublicKey, Vec<LiveDevice>>, Error> {
        let user = self.since_now();
        let mut all = BTreeMap::new();
        for person in people {
            let devices = user.live_devices(person, Recency::Fresh).await?;
            if devices.iter().any(|device| device.added.is_some()) {
                all.insert(person, devices);
            }
        }
        Ok(all)
    }

    /// ⚠ In a private project, whoever lowers another person's key lowers all her devices that have more than is left to it.
    /// That key may be any of hers, even one that has ended or is no member.
    pub async fn with_their_other_devices(
        &self,
        project: ProjectId,
        mut grants: Vec<Grant>,
    ) -> Result<Vec<Grant>, Error> {
        let members = match self.members_at(&Key::new(project, ""), Recency::Fresh).await {
            // The change itself says why she cannot make it.
            Err(Error::Denied) => return Ok(grants),
            members => members?.value,
        };
        let person_of = |key: &PublicKey| *members.devices.get(key).unwrap_or(key);
        for (key, right) in grants.clone() {
            let is_lowered = right.is_none() || members.rights.get(&key).copied() > right;
            if !is_lowered {
                continue;
            }
            // The ring knows whose its members are, so removing one needs no catalog.
            let person = match members.rights.contains_key(&key) {
                true => person_of(&key),
                false => self.person_of(key).await?.key(),
            };
            if person == self.person() {
                continue;
            }
            for (other, had) in &members.rights {
                let is_named = grants.iter().any(|(named, _)| named == other);
                if person_of(other) == person && Some(*had) > right && !is_named {
                    grants.push((*other, right));
                }
            }
        }
        Ok(grants)
    }

    async fn addition_of(&self, key: PublicKey) -> Result<Option<Addition>, Error> {
        // The list has raised this user's floor, so any age will do.
        let found = self.stat(&device_key(&key), Pick::Latest, Recency::NEVER_BACKWARD).await?;
        let Some(version) = found.as_ref() else { return Ok(None) };
        let Some(Record::Device(device)) = Record::from_metadata(&version.metadata) else { return Ok(None) };
        Ok(Some(Addition { label: device.label, inviter: device.invitation.inviter, time: version.time }))
    }
}
