//! Changing the catalog's records: servers, sites, rings, users and the administrators themselves.

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::{join_all, try_join_all};
use keel_client::{Client, MissedRings, Pick, Recency, User};
use keel_proof::catalog::{Invitation, Record, invitation_key, membership_key};
use keel_proof::group::Group;
use keel_proof::{Command, DirectoryFile, Document, Order, RingId, SecretKey};
use keel_proof::{EpochChange, SiteId, Time};

use crate::{Authority, Error, Operator, Remote};

/// This many records of the largest size fit in one request.
const RECORDS_AN_ORDER: usize = 50;

/// Everything that a new user needs to enrol. Whoever has it can enrol one key, so it should be sent as carefully
/// as a password.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Invite {
    pub directory_file: DirectoryFile,
    /// The catalog's epoch chain, so that the new user never trusts catalog members that have already been
    /// replaced.
    pub catalog: Vec<EpochChange>,
    pub site: SiteId,
    ticket: [u8; 32],
}

impl Document for Invite {
    const KIND: &'static str = "invite";
    const FORMAT: u32 = 1;
}

impl Invite {
    fn new(client: &Client, ticket: &SecretKey) -> Self {
        let (directory_file, catalog) = (client.directory().directory_file(), client.catalog_epoch_changes());
        Self { directory_file, catalog, site: client.site(), ticket: ticket.seed() }
    }

    /// Makes an invitation as a group's manager, without the administrators. The new user joins that group.
    pub async fn by_manager(
        manager: &User,
        group: &Group,
        name: &str,
        expires: Time,
    ) -> Result<Self, keel_client::Error> {
        let ticket = keel_net::random_key();
        manager.client().refresh_layout().await?;
        manager.invite(group, name, ticket.public(), expires).await?;
        Ok(Self::new(manager.client(), &ticket))
    }

    /// Enrols this user's key. If a manager issued the invitation, it also tells every ring that the user is in the
    /// manager's group. It is safe to do again.
    pub async fn redeem(&self, user: &User) -> Result<MissedRings, keel_client::Error> {
        user.client().follow(RingId::CATALOG, &self.catalog).map_err(keel_client::Error::Invalid)?;
        let bearer = user.client().user(SecretKey::from_seed(self.ticket));
        if user.enrolment(Recency::Fresh).await?.is_none() {
            user.enrol(&bearer).await?;
        }
        if let Some(Record::Invitation(invitation)) =
            user.record(invitation_key(&bearer.key()), Recency::Fresh).await?
            && let Some(membership) =
                invitation.inviter.map(|inviter| membership_key(&inviter.group, &user.key()))
            && user.record(membership.clone(), Recency::NEVER_BACKWARD).await?.is_some()
        {
            return user.spread(membership).await;
        }
        Ok(Vec::new())
    }
}

impl Operator<Remote> {
    /// Writes these records in order, replacing whatever the catalog has now. Afterwards the user's client has the
    /// new directory, but this operator keeps its old one.
    pub async fn publish(&self, authority: &dyn Authority, records: Vec<Record>) -> Result<(), Error> {
        let user = self.user();
        let replacing = async |record: Record| {
            let found = user.stat(&record.key(), Pick::Latest, Recency::Fresh).await?;
            Ok::<_, Error>((found.value.map(|version| version.number).unwrap_or_default(), record))
        };
        let records = try_join_all(records.into_iter().map(replacing)).await?;
        let order = |some: &[_]| Order::new(self.directory.cluster, Command::Publish(some.to_vec()));
        for order in authority.sign(records.chunks(RECORDS_AN_ORDER).map(order).collect())? {
            user.order(order).await?.saved()?;
        }
        Ok(user.client().refresh_layout().await?)
    }

    pub async fn invite(
        &self,
        authority: &dyn Authority,
        name: &str,
        expires: Time,
    ) -> Result<Invite, Error> {
        let ticket = keel_net::random_key();
        let invitation =
            Invitation { ticket: ticket.public(), name: name.to_owned(), expires, inviter: None };
        self.publish(authority, vec![Record::Invitation(invitation)]).await?;
        Ok(Invite::new(self.user().client(), &ticket))
    }

    /// Tells every ring of the catalog's present administrators, and returns the rings that did not answer. The
    /// retired administrators lose their power once the rings' new epochs are announced.
    pub async fn spread_appointment(&self) -> Result<Vec<(RingId, keel_client::Error)>, Error> {
        let (user, directory) = (self.user(), self.user().client().directory());
        user.appoint(&directory.rings[&RingId::CATALOG].range).await?;
        let rings = directory.rings.values().filter(|founded| founded.ring != RingId::CATALOG);
        let told = rings
            .map(async |founded| user.appoint(&founded.range).await.err().map(|error| (founded.ring, error)));
        Ok(join_all(told).await.into_iter().flatten().collect())
    }
}
