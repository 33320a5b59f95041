//! Rules W27 and W30: how the catalog adds and ends a person's devices. The other rings learn of both from its log.

use keel_proof::catalog::{Record, User, device_key, devices_key, user_key};
use keel_proof::charter::{SignIn, Tie};
use keel_proof::content::Content;
use keel_proof::device::{
    Device, DeviceInvitation, Devices, INVITATION_LIFETIME, MOST_EVER, MOST_LIVE, is_site_live, person_acting,
};
use keel_proof::group::{Group, Inviter, Membership};
use keel_proof::limits::REQUEST_LIFETIME;
use keel_proof::propagation::News;
use keel_proof::state::Note;
use keel_proof::{Condition, Op, ProjectId, PublicKey, Refusal, Request, RequestId};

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
        let enrolment = match device.sign_in() {
            Some(sign_in) => self.enrolment_by(sign_in, person)?,
            None => Vec::new(),
        };
        let is_invited =
            device.sign_in().is_some() || person_acting(inviter, |key| self.record(key))? == Some(person);
        require(is_invited && !self.is_spent(person, ticket)?, Refusal::Outdated)?;
        require(self.is_in_time(&device.invitation), Refusal::Outdated)?;
        let mut devices = self.devices_of(person)?;
        if let Some(SignIn { charter, .. }) = device.sign_in() {
            // Nobody has the key that names her.
            devices.live.remove(&person);
            devices.sponsor = Some(charter.group_key());
        }
        require(devices.live.len() < MOST_LIVE && devices.added < MOST_EVER, Refusal::Quota)?;
        if let Some(site) = device.site(devices.sites.get(&inviter).copied()) {
            // The site that the record names must be the one that the key ends with.
            let is_named = device.site(None).is_none_or(|named| named == site);
            require(is_named && self.is_site_live(&site)?, Refusal::Denied)?;
            devices.sites.insert(key, site);
        }

        enrolment.iter().try_for_each(|record| self.publish(id, request, record))?;
        devices.live.insert(key);
        devices.added += 1;
        self.state.set_note(Note::spent(person, ticket), &true)?;
        self.publish(id, request, &Record::Devices(devices))?;
        self.publish(id, request, &Record::Device(device.clone().into()))
    }

    /// Refuses unless the site is a manager of its lab's group. For a new person, returns the records that put her in it.
    fn enrolment_by(&self, sign_in: &SignIn, person: PublicKey) -> Step<Vec<Record>> {
        let SignIn { charter, account, name } = sign_in;
        let group = self.managed_group(Inviter { group: charter.group_key(), manager: charter.site })?;
        if !self.is_new_key(&person)? {
            require(self.is_enrolled(&person)?, Refusal::Denied)?;
            return Ok(Vec::new());
        }
        // Before ruleset 4 there is no tie.
        require(self.state.latest(&charter.tie_key(*account))?.is_none(), Refusal::Denied)?;
        require(group.check_invitee(name).is_ok(), Refusal::Invalid)?;
        let invitations = group.invitations.checked_sub(1).ok_or(Refusal::Quota)?;
        Ok(vec![
            Record::Membership(Membership { group: group.key(), user: person, is_member: true }),
            Record::Group(Group { invitations, ..group }),
            Record::User(User { key: person, name: name.clone(), revoked: false }),
        ])
    }

    /// A site may tie an account to a person, unless the account has one already. Nothing changes or deletes a tie.
    pub(crate) fn authorize_tie(&self, request: &Request) -> Step {
        let Op::Save { condition: Condition::Absent, content, metadata } = &request.op else {
            return Err(Refusal::Denied.into());
        };
        let tie = Tie::from_metadata(metadata).ok_or(Refusal::Denied)?;
        let Tie { charter, account, person } = &tie;
        require(charter.site == request.author && tie.key() == request.key, Refusal::Denied)?;
        self.rules.verifier.charter(self.rules.committee.cluster, charter).map_err(|_| Refusal::Invalid)?;
        self.managed_group(Inviter { group: charter.group_key(), manager: charter.site })?;
        require(self.is_new_key(&charter.person(*account))?, Refusal::Denied)?;
        require(self.record(&user_key(person))?.is_some(), Refusal::Invalid)?;
        require(*content == Content::of_chunk(&[]) && *metadata == tie.to_metadata(), Refusal::Invalid)
    }

    /// Ends one of the author's own devices, but not her last. It may be asked for again.
    pub(crate) fn end_device(&mut self, id: RequestId, request: &Request, key: PublicKey) -> Step {
        let person = self.person_behind(request)?;
        let mut devices = self.devices_of(person)?;
        if devices.live.remove(&key) {
            require(!devices.live.is_empty(), Refusal::Invalid)?;
            devices.sites.remove(&key);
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
        let Some(Record::Devices(mut devices)) = self.record(&devices_key(&person))? else {
            return Ok(Devices::first_of(person));
        };
        for site in devices.all_sites() {
            if !self.is_site_live(&site)? {
                devices.end_with(site);
            }
        }
        Ok(devices)
    }

    fn is_site_live(&self, site: &PublicKey) -> Step<bool> {
        Ok(is_site_live(site, self.record(&user_key(site))?, self.record(&devices_key(site))?))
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
