//! Rule W27: how the catalog adds and ends a person's devices. The other rings learn of both from its log.

use keel_proof::catalog::{Record, User, device_key, devices_key, user_key};
use keel_proof::device::{
    Device, DeviceInvitation, Devices, INVITATION_LIFETIME, MOST_EVER, MOST_LIVE, person_acting,
};
use keel_proof::group::Inviter;
use keel_proof::limits::REQUEST_LIFETIME;
use keel_proof::propagation::News;
use keel_proof::state::Note;
use keel_proof::{ProjectId, PublicKey, Refusal, Request, RequestId};

use crate::execution::{Execution, Step, require};

impl Execution {
    /// In the catalog: the enrolled person for whom the request's author acts.
    pub(crate) fn person_behind(&self, request: &Request) -> Step<PublicKey> {
        require(request.key.project == ProjectId::CATALOG, Refusal::Invalid)?;
        Ok(person_acting(request.author, |key| self.record(key))?.ok_or(Refusal::Denied)?)
    }

    /// In a project's ring: the key by which the project's rights name the request's author.
    pub(crate) fn member_behind(&self, request: &Request) -> Step<PublicKey> {
        Ok(request.key.project.knows_as(self.state.person_of(&request.author)?, request.author))
    }

    /// Whether the catalog knows this key as nobody's.
    pub(crate) fn is_new_key(&self, key: &PublicKey) -> Step<bool> {
        Ok(self.record(&user_key(key))?.is_none() && self.record(&device_key(key))?.is_none())
    }

    pub(crate) fn add_device(&mut self, id: RequestId, request: &Request, device: &Device) -> Step {
        require(request.key.project == ProjectId::CATALOG, Refusal::Invalid)?;
        self.rules.verifier.device(self.rules.committee.cluster, device).map_err(|_| Refusal::Invalid)?;
        let DeviceInvitation { person, inviter, ticket, .. } = device.invitation;
        let key = device.key();
        require(self.is_new_key(&key)? && !self.is_spent(person, key)?, Refusal::Denied)?;
        let is_invited = person_acting(inviter, |key| self.record(key))? == Some(person);
        require(is_invited && !self.is_spent(person, ticket)?, Refusal::Outdated)?;
        require(self.is_in_time(&device.invitation), Refusal::Outdated)?;
        let mut devices = self.devices_of(person)?;
        require(devices.live.len() < MOST_LIVE && devices.added < MOST_EVER, Refusal::Quota)?;

        devices.live.insert(key);
        devices.added += 1;
        self.state.set_note(Note::spent(person, ticket), &true)?;
        self.publish(id, request, &Record::Devices(devices))?;
        self.publish(id, request, &Record::Device(device.clone().into()))
    }

    /// Ends one of the author's own devices, but not her last. It may be asked for again.
    pub(crate) fn end_device(&mut self, id: RequestId, request: &Request, key: PublicKey) -> Step {
        let person = self.person_behind(request)?;
        let mut devices = self.devices_of(person)?;
        if devices.live.remove(&key) {
            require(!devices.live.is_empty(), Refusal::Invalid)?;
            let path = format!("ended/{key}");
            self.state.add_news(self.rules.committee.epoch, &path, &News::DeviceEnded { person, key })?;
        } else if self.is_new_key(&key)? && !self.is_spent(person, key)? {
            // A recovery may have lost the device, which could then add itself again.
            require(devices.added < MOST_EVER, Refusal::Quota)?;
            devices.added += 1;
            self.state.set_note(Note::spent(person, key), &true)?;
        } else {
            return Ok(());
        }
        self.publish(id, request, &Record::Devices(devices))
    }

    /// A manager of the group that enrolled this person revokes her, which ends all her devices.
    pub(crate) fn end_person(&mut self, id: RequestId, request: &Request, person: PublicKey) -> Step {
        let manager = self.person_behind(request)?;
        let group = self.devices_of(person)?.sponsor.ok_or(Refusal::Denied)?;
        self.managed_group(Inviter { group, manager })?;
        let Some(Record::User(user)) = self.record(&user_key(&person))? else {
            return Err(Refusal::Denied.into());
        };
        if user.revoked {
            return Ok(());
        }
        let record = Record::User(User { revoked: true, ..user });
        self.end_invitations_against(id, request, &record)?;
        self.publish(id, request, &record)
    }

    fn devices_of(&self, person: PublicKey) -> Step<Devices> {
        match self.record(&devices_key(&person))? {
            Some(Record::Devices(devices)) => Ok(devices),
            _ => Ok(Devices::first_of(person)),
        }
    }

    fn is_spent(&self, person: PublicKey, key: PublicKey) -> Step<bool> {
        Ok(self.state.note::<bool>(Note::spent(person, key))?.is_some())
    }

    fn is_in_time(&self, invitation: &DeviceInvitation) -> bool {
        // The inviter's clock may be ahead.
        let opened = invitation.expires - INVITATION_LIFETIME - REQUEST_LIFETIME;
        opened <= self.time && self.timeline.latest_since(opened, self.time) <= invitation.expires
    }
}
