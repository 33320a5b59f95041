//! A person's devices (rule W27). She is named by her first key for good, and each device has a key of its own.
//!
//! A [`Device`] proves itself, back to that first key or to her lab's. So not even the catalog can give a person a device.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::catalog::{Record, device_key, devices_key, user_key};
use crate::charter::SignIn;
use crate::{
    ClusterId, Document, Hash, Invalid, Key, OfferedKey, PublicKey, SecretKey, Signature, Time, Verifier,
};

/// The most devices that a person has at once.
pub const MOST_LIVE: usize = 16;

/// The most that she ever adds. Every ring keeps an entry for each.
pub const MOST_EVER: u16 = 256;

/// How long an invitation is open. It is short, since it cannot be withdrawn.
pub const INVITATION_LIFETIME: Duration = Duration::from_secs(3600);

/// The longest label, in bytes.
pub const LABEL_BYTES: usize = 64;

/// One of a person's devices lets whoever has the ticket's secret add one more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeviceInvitation {
    pub person: PublicKey,
    pub inviter: PublicKey,
    pub ticket: PublicKey,
    pub expires: Time,
    pub signature: Signature,
}

/// A key that has been added to a person. The record never changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Device {
    pub invitation: DeviceInvitation,
    pub offer: OfferedKey,
    /// What she calls it. It may hold any character.
    pub label: String,
    pub host: Option<Host>,
    /// The ticket's, on all of the above.
    pub signature: Signature,
}

/// How a lab's site comes to hold a key. The key ends with that site, and so does each that it invites (rule W30).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Host {
    /// One of her devices has invited the site that has this key.
    Invited(PublicKey),
    /// The site itself is the inviter, by her lab's charter.
    SignsIn(Box<SignIn>),
}

/// The keys that act for a person now. Without this record, her first key alone does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Devices {
    pub person: PublicKey,
    pub live: BTreeSet<PublicKey>,
    /// Counts towards [`MOST_EVER`].
    pub added: u16,
    /// The group that enrolled her, whose managers may end all her devices.
    pub sponsor: Option<PublicKey>,
    /// The site with which each of these keys ends. ⚠ A key stays in `live` for a while after that.
    pub sites: BTreeMap<PublicKey, PublicKey>,
}

impl DeviceInvitation {
    pub fn new(
        cluster: ClusterId,
        person: PublicKey,
        inviter: &SecretKey,
        ticket: PublicKey,
        expires: Time,
    ) -> Self {
        let signature = inviter.sign(&invitation_digest(cluster, person, ticket, expires));
        Self { person, inviter: inviter.public(), ticket, expires, signature }
    }
}

impl Document for Device {
    const KIND: &'static str = "device";
    const FORMAT: u32 = 1;
}

impl Device {
    pub fn new(invitation: DeviceInvitation, ticket: &SecretKey, key: &SecretKey, label: String) -> Self {
        Self::hosted(invitation, ticket, key, label, None)
    }

    pub fn hosted(
        invitation: DeviceInvitation,
        ticket: &SecretKey,
        key: &SecretKey,
        label: String,
        host: Option<Host>,
    ) -> Self {
        let offer = OfferedKey::new(key, invitation.ticket);
        let signature = ticket.sign(&device_digest(&invitation, offer.key, &label, &host));
        Self { invitation, offer, label, host, signature }
    }

    pub fn sign_in(&self) -> Option<&SignIn> {
        if let Some(Host::SignsIn(sign_in)) = &self.host { Some(sign_in) } else { None }
    }

    /// The site with which this key ends, given its inviter's. ⚠ It cannot get away from that one by naming another.
    pub fn site(&self, of_inviter: Option<PublicKey>) -> Option<PublicKey> {
        match &self.host {
            Some(Host::SignsIn(sign_in)) => Some(sign_in.charter.site),
            Some(Host::Invited(site)) => of_inviter.or(Some(*site)),
            None => of_inviter,
        }
    }

    pub fn key(&self) -> PublicKey {
        self.offer.key
    }

    pub fn person(&self) -> PublicKey {
        self.invitation.person
    }
}

impl Devices {
    /// Those of someone who has never added one.
    pub fn first_of(person: PublicKey) -> Self {
        Self { person, live: BTreeSet::from([person]), added: 0, sponsor: None, sites: BTreeMap::new() }
    }

    /// Takes out the keys that have ended with this site.
    pub fn end_with(&mut self, site: PublicKey) {
        self.live.retain(|key| self.sites.get(key) != Some(&site));
        self.sites.retain(|_, it| *it != site);
    }

    pub fn all_sites(&self) -> BTreeSet<PublicKey> {
        self.sites.values().copied().collect()
    }
}

fn invitation_digest(cluster: ClusterId, person: PublicKey, ticket: PublicKey, expires: Time) -> Hash {
    Hash::of("keel/device-invitation/1", &(cluster, person, ticket, expires))
}

fn device_digest(invitation: &DeviceInvitation, key: PublicKey, label: &str, host: &Option<Host>) -> Hash {
    Hash::of("keel/device/1", &(invitation, key, label, host))
}

impl Verifier {
    /// Checks that the inviter, the ticket and the new key have each signed. Unless a charter names the inviter, the caller
    /// checks whose it is.
    pub fn device(&self, cluster: ClusterId, device: &Device) -> Result<(), Invalid> {
        let DeviceInvitation { person, inviter, ticket, expires, signature } = device.invitation;
        if device.label.len() > LABEL_BYTES {
            return Err(Invalid::Malformed("a device's name may have at most 64 bytes"));
        }
        if ticket.is_weak() || inviter.is_weak() {
            return Err(Invalid::Malformed("anyone can sign for this key"));
        }
        if let Some(SignIn { charter, account, .. }) = device.sign_in() {
            if charter.site != inviter || charter.person(*account) != person {
                return Err(Invalid::Malformed("the charter is for another site, or another lab's people"));
            }
            self.charter(cluster, charter)?;
        }
        self.signature(&inviter, &invitation_digest(cluster, person, ticket, expires), &signature)?;
        let key = self.offered_key(ticket, &device.offer)?.into_inner();
        let digest = device_digest(&device.invitation, key, &device.label, &device.host);
        self.signature(&ticket, &digest, &device.signature)
    }
}

/// The enrolled person for whom this key acts now, by the catalog's records.
pub fn person_acting<E>(
    key: PublicKey,
    record: impl Fn(&Key) -> Result<Option<Record>, E>,
) -> Result<Option<PublicKey>, E> {
    let person = match (record(&user_key(&key))?, record(&device_key(&key))?) {
        (Some(Record::User(user)), _) if user.revoked => return Ok(None),
        (_, Some(Record::Device(device))) => device.person(),
        _ => key,
    };
    let is_enrolled = matches!(record(&user_key(&person))?, Some(Record::User(user)) if !user.revoked);
    let is_live = match record(&devices_key(&person))? {
        Some(Record::Devices(devices)) => match devices.sites.get(&key) {
            Some(site) => is_site_live(site, record(&user_key(site))?, record(&devices_key(site))?),
            None => devices.live.contains(&key),
        },
        _ => key == person,
    };
    Ok(if is_enrolled && is_live { Some(person) } else { None })
}

/// Whether a site's key is an enrolled user's first, and has been neither revoked nor ended. These are that user's records.
pub fn is_site_live(site: &PublicKey, user: Option<Record>, devices: Option<Record>) -> bool {
    let has_ended = matches!(devices, Some(Record::Devices(devices)) if !devices.live.contains(site));
    !has_ended && matches!(user, Some(Record::User(user)) if !user.revoked)
}
