//! Changing the catalog's records: servers, sites, rings, users and the administrators themselves.

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::{join_all, try_join_all};
use keel_client::{Client, MissedRings, Pick, Recency, User};
use keel_proof::catalog::{Invitation, Record, membership_key};
use keel_proof::group::Group;
use keel_proof::{Command, Directory, DirectoryFile, Document, Order, Outcome, Refusal, RingId, SecretKey};
use keel_proof::{EpochChange, SiteId, Time, VersionNumber};

use crate::grounds::CLOCK_SLACK;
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
    name: String,
    ticket: [u8; 32],
}

impl Document for Invite {
    const KIND: &'static str = "invite";
    const FORMAT: u32 = 5;
    const OLDEST_FORMAT: u32 = 3;

    fn format(&self) -> u32 {
        if self.directory_file.founding.began_with_open_records() { 5 } else { 4 }
    }
}

impl Invite {
    fn new(client: &Client, name: &str, ticket: &SecretKey) -> Self {
        Self::of(&client.directory(), client.catalog_epoch_changes(), client.site(), name, ticket)
    }

    /// The file for an invitation with this ticket, as one that a group's manager has made.
    pub fn of(
        directory: &Directory,
        catalog: Vec<EpochChange>,
        site: SiteId,
        name: &str,
        ticket: &SecretKey,
    ) -> Self {
        Self {
            directory_file: directory.directory_file(),
            catalog,
            site,
            name: name.to_owned(),
            ticket: ticket.seed(),
        }
    }

    /// Enrols this user's key. If a manager issued the invitation, it also tells every ring that the user is in the
    /// manager's group. It is safe to do again.
    pub async fn redeem(&self, user: &User) -> Result<MissedRings, keel_client::Error> {
        user.client().follow(RingId::CATALOG, &self.catalog).map_err(keel_client::Error::Invalid)?;
        let bearer = user.client().user(SecretKey::from_seed(self.ticket));
        if user.enrolment(Recency::Fresh).await?.is_none() {
            user.enrol(&self.name, &bearer).await?;
        }
        if let Some(invitation) = user.invitation(&self.name).await?
            && let Some(membership) =
                invitation.inviter.map(|inviter| membership_key(&inviter.group, &user.key()))
            && user.record(membership, Recency::NEVER_BACKWARD).await?.is_some()
        {
            return user.spread_news().await;
        }
        Ok(Vec::new())
    }

    /// Whether this file can still enrol a key.
    pub async fn is_unused(&self, user: &User) -> Result<bool, keel_client::Error> {
        let (ticket, appointment) =
            (SecretKey::from_seed(self.ticket).public(), user.client().directory().appointment());
        let latest = user.invitation(&self.name).await?;
        Ok(latest.is_some_and(|it| it.ticket == ticket && it.is_open(keel_net::now(), appointment)))
    }
}

/// A record to publish, with the record that the catalog had in its place when it was planned.
pub struct Amendment {
    pub old: Option<Record>,
    pub new: Record,
}

impl Amendment {
    /// The record to publish in place of this one. `None` if that would undo someone else's change.
    fn applied_to(self, latest: Option<Record>) -> Option<Record> {
        match (self.old, latest, self.new) {
            // A manager must not defeat an order by using up an invitation.
            (Some(Record::Group(old)), Some(Record::Group(now)), Record::Group(new)) => {
                let invitations =
                    if new.invitations == old.invitations { now.invitations } else { new.invitations };
                (old.managers == now.managers && old.invitations >= now.invitations)
                    .then_some(Record::Group(Group { invitations, ..new }))
            }
            (old, latest, new) => (old == latest).then_some(new),
        }
    }
}

impl Operator<Remote> {
    /// Writes records that were planned on this operator's directory, or that are new. Afterwards the user's client has
    /// the new directory, but this operator keeps its old one.
    pub async fn publish(&self, authority: &dyn Authority, records: Vec<Record>) -> Result<(), Error> {
        self.submit_publication(self.sign_publication(authority, self.amending(records)).await?).await
    }

    /// As [`Self::publish`], for records outside the layout that may exist already.
    pub async fn amend(&self, authority: &dyn Authority, amendments: Vec<Amendment>) -> Result<(), Error> {
        self.submit_publication(self.sign_publication(authority, amendments).await?).await
    }

    /// Pairs each record with the record of this operator's directory that it replaces.
    pub fn amending(&self, records: Vec<Record>) -> Vec<Amendment> {
        let published =
            |key| self.directory.amendment(&key).filter(|_| !self.directory.lost().contains(&key));
        let amendment = |new: Record| Amendment { old: published(new.key()).cloned(), new };
        records.into_iter().map(amendment).collect()
    }

    /// Gathers the signatures for these amendments. It is an error if the catalog no longer has the records that they
    /// were planned on, since they would then undo someone else's change.
    pub async fn sign_publication(
        &self,
        authority: &dyn Authority,
        amendments: Vec<Amendment>,
    ) -> Result<Vec<Order>, Error> {
        let replacing = async |amendment: Amendment| {
            let key = amendment.new.key();
            let found = self.user().stat(&key, Pick::Latest, Recency::Fresh).await?.value;
            let latest = found.as_ref().and_then(|it| Record::from_metadata(&it.metadata));
            let new = amendment.applied_to(latest).ok_or(Error::Changed(key.path))?;
            let (number, written) = found.map(|it| (it.number, it.time)).unwrap_or_default();
            Ok::<_, Error>((written, (number, new)))
        };
        let (written, records): (Vec<_>, Vec<_>) =
            try_join_all(amendments.into_iter().map(replacing)).await?.into_iter().unzip();
        // The catalog refuses an order that is older than what it replaces, and this machine's clock may be behind.
        let now = keel_net::now();
        let planned = written.into_iter().filter(|time| *time <= now + CLOCK_SLACK).fold(now, Time::max);
        let order = |some: &[_]| self.directory.order(planned, Command::Publish(some.to_vec()));
        authority.sign(records.chunks(RECORDS_AN_ORDER).map(order).collect())
    }

    pub async fn submit_publication(&self, orders: Vec<Order>) -> Result<(), Error> {
        for order in orders {
            let ((), outcome) =
                tokio::join!(self.leave_with_servers(&order), self.user().order(order.clone()));
            let outcome = outcome?;
            if outcome.value == Outcome::Refused(Refusal::Outdated) {
                return Err(Error::Outdated);
            }
            outcome.saved()?;
        }
        Ok(self.user().client().refresh_layout().await?)
    }

    /// Adds new sites, servers and addresses while the catalog has no quorum. The primaries and the user's client learn of them
    /// now, and the catalog once it is recovered.
    pub async fn introduce(&self, authority: &dyn Authority, records: Vec<Record>) -> Result<(), Error> {
        let replaces = |record: &Record| match record {
            Record::Server(it)
                if self.directory.servers.contains_key(&it.id) && !self.directory.is_unpublished(record) =>
            {
                Directory::NEW_ADDRESS
            }
            _ => VersionNumber(0),
        };
        // The catalog refuses a whole order if it has one of its records, so those of earlier introductions go apart.
        let is_repeated = |record: &(VersionNumber, Record)| {
            let mut earlier = self.directory.introductions().iter().map(|it| it.command());
            earlier.any(|it| matches!(it, Command::Publish(records) if records.contains(record)))
        };
        let (repeated, new): (Vec<_>, Vec<_>) =
            records.into_iter().map(|record| (replaces(&record), record)).partition(is_repeated);
        let orders = repeated.chunks(RECORDS_AN_ORDER).chain(new.chunks(RECORDS_AN_ORDER));
        let commands = orders.map(|some| Command::Publish(some.to_vec()));
        for proven_order in self.proven_orders(authority, commands)? {
            self.send_introduction(&proven_order).await?;
            self.user().client().introduce(&proven_order)?;
        }
        Ok(())
    }

    /// Makes an invitation for each name, which ends the name's earlier one. The administrators sign once for all.
    pub async fn invite(
        &self,
        authority: &dyn Authority,
        names: &[String],
        expires: Time,
    ) -> Result<Vec<Invite>, Error> {
        let tickets = Vec::from_iter(names.iter().map(|_| keel_net::random_key()));
        let earlier = try_join_all(names.iter().map(|name| self.user().invitation(name))).await?;
        let mut amendments = Vec::new();
        for ((name, ticket), old) in names.iter().zip(&tickets).zip(earlier) {
            let new = Invitation {
                ticket: ticket.public(),
                name: name.clone(),
                expires,
                inviter: None,
                appointment: self.directory.appointment(),
            };
            let old = old.map(|it| Record::Invitation(it.into()));
            amendments.push(Amendment { old, new: Record::Invitation(new.into()) });
        }
        self.amend(authority, amendments).await?;
        Ok(names.iter().zip(&tickets).map(|(name, it)| Invite::new(self.user().client(), name, it)).collect())
    }

    /// Tells every ring of the catalog's present administrators, and returns the rings that did not answer. The
    /// retired administrators lose their power once the rings' new epochs are announced.
    pub async fn spread_appointment(&self) -> Result<Vec<(RingId, keel_client::Error)>, Error> {
        let (user, directory) = (self.user(), self.user().client().directory());
        user.appoint(&directory.rings[&RingId::CATALOG].range).await?;
        let rings = directory.rings.values().filter(|founded| founded.ring != RingId::CATALOG);
        let told = rings.map(async |founded| {
            let mut told = user.appoint(&founded.range).await;
            if let Err(keel_client::Error::Refused(keel_proof::Refusal::Denied)) = told
                && directory.oldest_clients() >= keel_proof::Ruleset::V4
            {
                self.pass_lost_changes(founded.ring).await;
                told = user.appoint(&founded.range).await;
            }
            told.err().map(|error| (founded.ring, error))
        });
        Ok(join_all(told).await.into_iter().flatten().collect())
    }

    /// Rule O5: takes this founded ring, and each that has split from it, from a lost change to that change's repetition.
    async fn pass_lost_changes(&self, founded: RingId) {
        let rotations = self.user().client().directory().carried_rotations();
        let (survey, kept) = tokio::join!(self.survey(), self.kept_by_servers(keel_proof::Time(u64::MAX)));
        for ring in survey.rings.values().map(|it| it.committee()).filter(|it| it.ring.founded() == founded) {
            let lost = kept.iter().flatten().find(|it| Some(it.digest()) == ring.appointment);
            if let Some(lost) = lost.map(std::slice::from_ref)
                && keel_proof::Order::appoint_again(&rotations, lost)
            {
                // The next try reports a ring that has failed.
                _ = self
                    .user()
                    .submit_across(&ring.range, keel_proof::Op::Appoint([lost, &rotations].concat()))
                    .await;
            }
        }
    }
}
