//! A person's devices: each has a key of its own, and all have her rights.

use borsh::{BorshDeserialize, BorshSerialize};
use keel_client::{Error as Cause, LiveDevice, Recency, printable};
use keel_proof::catalog::user_key;
use keel_proof::device::DeviceInvitation;
use keel_proof::{DirectoryFile, Document, EpochChange, Key, Op, ProjectId, PublicKey, Refusal, SiteId};

use crate::raw::require_all_rings;
use crate::{Error, Keel, Result};

/// The fewest digits of a key that name a device.
const SHORTEST_KEY: usize = 8;

/// What another machine needs in order to become one of this person's devices, but for the ticket's secret.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Welcome {
    /// The cluster.
    pub directory_file: DirectoryFile,
    /// The catalog's epoch chain, so that it never trusts members that have been replaced.
    pub catalog: Vec<EpochChange>,
    /// Where the inviter works from.
    pub site: SiteId,
    /// Whose device it will be, and until when it can join.
    pub invitation: DeviceInvitation,
}

/// The file that `keel device invite` writes.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct DeviceInvite {
    /// All that is not secret.
    pub welcome: Welcome,
    /// The seed of the secret with which a device joins, once.
    pub ticket: [u8; 32],
}

impl Document for Welcome {
    const KIND: &'static str = "device-welcome";
    const FORMAT: u32 = 1;
}

impl Document for DeviceInvite {
    const KIND: &'static str = "device-invite";
    const FORMAT: u32 = 1;
}

impl Keel {
    /// The key that names the user, whichever of her devices this is. It was her first.
    pub fn person(&self) -> PublicKey {
        self.0.user.person()
    }

    /// Whether this is the key of this device, or the one that names its person.
    pub fn is_mine(&self, key: &PublicKey) -> bool {
        [self.key(), self.person()].contains(key)
    }

    /// The user's live devices, oldest first.
    pub async fn devices(&self) -> Result<Vec<LiveDevice>> {
        Ok(self.0.remembering(self.0.user.live_devices(self.person(), self.0.recency)).await?)
    }

    /// Invites one more device. Whoever has the result can become this user, once, within an hour.
    pub async fn invite_device(&self) -> Result<DeviceInvite> {
        let ticket = keel_net::random_key();
        Ok(DeviceInvite { welcome: self.welcome(ticket.public()).await?, ticket: ticket.seed() })
    }

    /// As [`Self::invite_device`], for a machine that has made the ticket itself.
    pub async fn welcome(&self, ticket: PublicKey) -> Result<Welcome> {
        let user = &self.0.user;
        let check =
            async { tokio::try_join!(user.enrolment(Recency::Fresh), user.client().refresh_layout()) };
        if self.0.remembering(check).await?.0.is_none_or(|it| it.revoked) {
            return Err(not_live());
        }
        Ok(Welcome {
            directory_file: self.directory().directory_file(),
            catalog: user.client().catalog_epoch_changes(),
            site: self.site(),
            invitation: user.invite_ticket(self.person(), ticket),
        })
    }

    /// Nobody can join with this ticket any more. A device that has joined with it stays. It fails for anyone's key.
    pub async fn withdraw_invitation(&self, ticket: PublicKey) -> Result<()> {
        let user = &self.0.user;
        let is_a_key =
            || Error::usage("an invitation was made out to someone's key, and cannot be withdrawn".into());
        let withdraw = async {
            match user.devices_of(self.person(), Recency::Fresh).await {
                // She has given a device's key for a ticket, and that device is not to end.
                Ok(devices) if devices.live.contains(&ticket) => return Err(is_a_key()),
                Err(Cause::NotEnrolled) => return Ok(()),
                devices => devices?,
            };
            // The catalog has one list of a person's spent tickets and keys. It adds only a key that is nobody's.
            let update = user.prepare(Key::new(ProjectId::CATALOG, ""), Op::EndDevice(ticket))?;
            match user.submit(&update).await.and_then(|outcome| outcome.saved()) {
                // Its invitations have ended with this key.
                Err(Cause::Refused(Refusal::Denied) | Cause::NotEnrolled) => return Ok(()),
                // She can add no more devices.
                Err(Cause::Refused(Refusal::Quota)) => return Ok(()),
                saved => saved?,
            };
            let known = tokio::try_join!(
                user.record(user_key(&ticket), Recency::Fresh),
                user.device(ticket, Recency::Fresh)
            )?;
            match known {
                (None, None) => Ok(()),
                _ => Err(is_a_key()),
            }
        };
        self.0.updating(Box::pin(withdraw)).await
    }

    /// The key of the user's device that has this name, or whose key begins so. A name or a whole key may be of one that has ended.
    pub async fn device_named(&self, name: &str) -> Result<PublicKey> {
        let user = &self.0.user;
        let mut devices = self.0.remembering(user.live_devices(self.person(), Recency::Fresh)).await?;
        if let Ok(key) = name.parse::<PublicKey>() {
            let added = self.0.remembering(user.device(key, Recency::Fresh)).await?;
            if added.map_or(key, |it| it.person()) == self.person() {
                return Ok(key);
            }
        }
        devices.retain(|device| {
            device.added.as_ref().is_some_and(|added| added.label == name)
                || name.len() >= SHORTEST_KEY && device.key.to_string().starts_with(name)
        });
        // The catalog ends a device before every ring knows, so its removal may have to be repeated.
        if devices.is_empty()
            && let Some(key) = self.0.remembering(user.former_device(self.person(), name)).await?
        {
            return Ok(key);
        }
        let name = printable(name);
        match devices.as_slice() {
            [device] => Ok(device.key),
            [] => Err(Error::not_found(format!("you have no device {name}; see `keel device ls`"))),
            _ => Err(Error::usage(format!("several of your devices are {name}; give the key instead"))),
        }
    }

    /// Ends one of the user's devices for good, in every ring. She keeps her rights, and must keep a device.
    /// An administrator's key is refused, since it would still give orders.
    pub async fn end_device(&self, key: PublicKey) -> Result<()> {
        let end = async {
            match self.0.user.end_device(key).await {
                Ok(missed) => require_all_rings(missed),
                Err(Cause::Refused(Refusal::Denied) | Cause::NotEnrolled) => Err(not_live()),
                Err(cause @ Cause::Refused(Refusal::Invalid)) => {
                    Err(Error::from(cause).saying("that is your last device, so it stays; add another first"))
                }
                Err(cause) => Err(cause.into()),
            }
        };
        self.0.updating(end).await
    }
}

fn not_live() -> Error {
    Error::from(Cause::Refused(Refusal::Denied))
        .saying("this key is not enrolled, or has been ended or revoked; see `keel whoami`")
}
