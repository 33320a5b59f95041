//! What a lab's web site does for the people whom it signs in (rule W30).

use std::collections::BTreeSet;

use keel_client::{Error as Cause, Pick, Recency, folded_name};
use keel_proof::catalog::{self, Record, user_key};
use keel_proof::charter::{Charter, SignIn, Tie};
use keel_proof::device::{Device, Host, MOST_EVER, MOST_LIVE};
use keel_proof::{Condition, Era, Hash, Outcome, PublicKey, Refusal, RingId, Ruleset, SecretKey};

use crate::{Error, Keel, Result};

/// While this stays the same, nothing that the cluster has taken is lost, and it takes nothing that it could not before.
#[derive(PartialEq)]
pub struct Recoveries {
    /// Each ring that has had one, with its era, and whether that recovery is still unfinished.
    eras: Vec<(RingId, Era, bool)>,
    ruleset: Ruleset,
}

impl Recoveries {
    /// Each recovery of the catalog raises it.
    pub fn era_of_the_catalog(&self) -> Era {
        self.eras.iter().find(|(ring, ..)| *ring == RingId::CATALOG).map_or(Era(0), |(_, era, _)| *era)
    }

    /// Whether any ring has ever had one.
    pub fn are_any(&self) -> bool {
        !self.eras.is_empty()
    }
}

impl Keel {
    /// Whose this account is, for good, however she joined. `held` are the keys that the site has made for it, newest first.
    pub async fn person_with_account(
        &self,
        charter: &Charter,
        account: Hash,
        held: &[PublicKey],
    ) -> Result<Option<catalog::User>> {
        if let Some(enrolled) = self.enrolment_of(charter.person(account)).await? {
            return Ok(Some(enrolled));
        }
        if let Some(tie) = self.tie_of(charter, account).await? {
            return self.enrolment_of(tie.person).await;
        }
        // The catalog takes no tie before level 4, and a recovery may have lost one.
        for key in held {
            let person = self.0.remembering(self.0.user.person_of(*key)).await?;
            if let Some(enrolled) = self.enrolment_of(person.key()).await? {
                return Ok(Some(enrolled));
            }
        }
        Ok(None)
    }

    /// Has the catalog record whose an account is, if she has invited the site and it has no such record yet.
    pub async fn tie_account(&self, tie: &Tie) -> Result<()> {
        if tie.person == tie.charter.person(tie.account)
            || self.tie_of(&tie.charter, tie.account).await?.is_some()
        {
            return Ok(());
        }
        let user = &self.0.user;
        if user.client().committee(RingId::CATALOG).ruleset < Ruleset::V4 {
            return Ok(());
        }
        let save = async {
            let update = user
                .prepare_save(&tie.key(), Default::default(), Condition::Absent, tie.to_metadata())
                .await?;
            let outcome = user.submit(&update).await?;
            if !matches!(outcome.value, Outcome::Conflict { .. }) {
                outcome.saved()?;
            }
            Ok(())
        };
        self.0.updating(Box::pin(save)).await
    }

    async fn tie_of(&self, charter: &Charter, account: Hash) -> Result<Option<Tie>> {
        let key = charter.tie_key(account);
        let found = self.0.remembering(self.0.user.stat(&key, Pick::Latest, Recency::Fresh)).await?;
        Ok(found.as_ref().and_then(|version| Tie::from_metadata(&version.metadata)))
    }

    async fn enrolment_of(&self, person: PublicKey) -> Result<Option<catalog::User>> {
        match self.0.remembering(self.0.user.record(user_key(&person), Recency::Fresh)).await? {
            Some(Record::User(user)) => Ok(Some(user)),
            _ => Ok(None),
        }
    }

    /// Each name that anyone is invited under, or was ever enrolled under, in the form that [`folded_name`] gives. Owners
    /// share by name, so that of someone who has been revoked does not pass to a newcomer by itself.
    pub async fn taken_names(&self) -> Result<BTreeSet<String>> {
        let user = &self.0.user;
        let (enrolled, invited) =
            tokio::try_join!(user.client().users(Recency::Fresh), user.open_invitations(Recency::Fresh))?;
        let names = enrolled.iter().map(|it| &*it.name).chain(invited.iter().map(|it| &*it.name));
        Ok(names.map(folded_name).collect())
    }

    /// Reads which recoveries there have been, and the cluster's level.
    pub async fn recoveries(&self) -> Result<Recoveries> {
        let client = self.0.user.client();
        client.refresh_layout().await?;
        let directory = client.directory();
        let catalog = client.committee(RingId::CATALOG);
        let recovered = directory.committees(&catalog).into_values().filter(|it| it.era > Era(0));
        let eras = recovered.map(|it| (it.ring, it.era, it.is_provisional)).collect();
        Ok(Recoveries { eras, ruleset: catalog.ruleset })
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
