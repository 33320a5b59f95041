//! What a lab's web site does for the people whom it signs in (rule W30).

use std::collections::BTreeSet;

use keel_client::{Error as Cause, Recency, folded_name};
use keel_proof::catalog::{self, Record, user_key};
use keel_proof::charter::SignIn;
use keel_proof::device::{Device, Host, MOST_EVER, MOST_LIVE};
use keel_proof::{PublicKey, Refusal, SecretKey};

use crate::{Error, Keel, Result};

impl Keel {
    /// The catalog's record of this person, if she has been enrolled.
    pub async fn enrolment_of(&self, person: PublicKey) -> Result<Option<catalog::User>> {
        match self.0.remembering(self.0.user.record(user_key(&person), Recency::Fresh)).await? {
            Some(Record::User(user)) => Ok(Some(user)),
            _ => Ok(None),
        }
    }

    /// Those of these names that nobody is enrolled or invited under, nor under one that looks the same.
    pub async fn free_names(&self, mut names: Vec<String>) -> Result<Vec<String>> {
        let user = &self.0.user;
        let (enrolled, invited) =
            tokio::try_join!(user.client().users(Recency::Fresh), user.open_invitations(Recency::Fresh))?;
        let enrolled = enrolled.iter().filter(|it| !it.revoked).map(|it| &*it.name);
        let taken = BTreeSet::from_iter(enrolled.chain(invited.iter().map(|it| &*it.name)).map(folded_name));
        names.retain(|name| !taken.contains(&folded_name(name)));
        Ok(names)
    }

    /// The record of a key that this user's site is to hold, for someone who has signed in there.
    pub fn signed_in(&self, sign_in: SignIn, key: &SecretKey, label: String) -> Device {
        let ticket = keel_net::random_key();
        let invitation = self.0.user.invite_ticket(sign_in.charter.person(sign_in.account), ticket.public());
        Device::hosted(invitation, &ticket, key, label, Some(Host::SignsIn(sign_in.into())))
    }

    /// Has the catalog add a device. A ring that does not answer learns of it once it is back.
    pub async fn add_device(&self, device: &Device) -> Result<()> {
        let add =
            async { self.0.user.add_device(device).await.map(drop).map_err(|cause| explain(device, cause)) };
        self.0.updating(add).await
    }
}

fn explain(device: &Device, cause: Cause) -> Error {
    let limit = format!("a person has at most {MOST_LIVE} devices, and {MOST_EVER} in all time");
    let why = match (&cause, &device.host) {
        (Cause::Refused(Refusal::Quota), Some(Host::SignsIn(it))) => {
            format!(
                "@{} may enrol nobody more, until the administrators give it invitations; or else {limit}",
                it.charter.group
            )
        }
        (Cause::Refused(Refusal::Quota), _) => limit,
        (Cause::Refused(Refusal::Denied), Some(Host::SignsIn(it))) => {
            format!(
                "this site is not a manager of @{}, or has been revoked; tell whoever runs it",
                it.charter.group
            )
        }
        (Cause::Refused(Refusal::Denied), _) => {
            "this site has been revoked, or you already belong to another".into()
        }
        (Cause::Refused(Refusal::Outdated), _) => {
            "the invitation is used or has expired, or the device that made it has ended; make another".into()
        }
        _ => return cause.into(),
    };
    Error::from(cause).saying(why)
}
