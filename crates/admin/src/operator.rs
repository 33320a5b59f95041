//! The [`Operator`]: a connection to the cluster, and the means to send it signed orders.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, join, join_all, select};
use keel_client::Class;
use keel_proof::catalog::{Record, announcement_key};
use keel_proof::{
    Command, Directory, Epoch, EpochChange, Found, Height, LayoutProof, Op, Order, ProvenOrder, Query,
    RingId, SecretKey, ServerId, Verifier,
};
use keel_wire::admin::{Instruction, Report};
use keel_wire::reply::Reply;

use crate::grounds::CLOCK_SLACK;
use crate::moves::POLL;
use crate::{Error, Heard, Question, RingSurvey, Survey, Transport};

/// How long to wait for a new epoch's first certificate. An idle ring certifies a header about once a second.
const EPOCH_BEGINS: Duration = Duration::from_secs(5);

/// How long a job asks a catalog that has enough members and does not answer. After a reboot, rule R1 may have them
/// wait a minute for a silent one.
const CATALOG_RESUMES: Duration = Duration::from_secs(90);

/// How long a question waits for a server that has been [given up](Operator::given_up).
const BRIEF: Duration = Duration::from_millis(200);

/// A source of the administrators' signatures.
pub trait Authority: Sync {
    /// Signs these orders. This may wait for people, so a job asks for as many orders at once as it can. An order
    /// may come back with an earlier date, if the same command was signed then.
    fn sign(&self, orders: Vec<Order>) -> Result<Vec<Order>, Error>;

    /// As [`Self::sign`], for orders that restore records of these layouts, which each signer must see (rule W21).
    fn sign_on(&self, orders: Vec<Order>, _layouts: Vec<LayoutProof>) -> Result<Vec<Order>, Error> {
        self.sign(orders)
    }
}

/// A threshold of the administrators' keys, all on this machine.
impl Authority for Vec<SecretKey> {
    fn sign(&self, orders: Vec<Order>) -> Result<Vec<Order>, Error> {
        Ok(orders.into_iter().map(|order| self.iter().fold(order, Order::signed_by)).collect())
    }
}

/// Runs the administrators' jobs. Each job's module adds its methods to this type.
pub struct Operator<T> {
    pub(crate) directory: Arc<Directory>,
    pub(crate) verifier: Verifier,
    pub(crate) transport: T,
    /// The servers that are named as lost, and have been silent. They are still asked, but hardly waited for.
    pub given_up: Vec<ServerId>,
}

impl<T: Transport> Operator<T> {
    pub fn new(directory: Arc<Directory>, transport: T) -> Self {
        Self { directory, verifier: Verifier::default(), transport, given_up: Vec::new() }
    }

    /// Asks these servers once with full patience, and gives up on those that are silent.
    pub async fn give_up_on(&mut self, lost: &[ServerId]) {
        let heard = self.holdings(lost).await;
        self.given_up = lost.iter().copied().filter(|server| !heard.contains_key(server)).collect();
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub(crate) fn proven_orders(
        &self,
        authority: &dyn Authority,
        commands: impl IntoIterator<Item = Command>,
    ) -> Result<Vec<ProvenOrder>, Error> {
        let now = self.transport.now();
        let orders: Vec<_> = commands.into_iter().map(|command| self.directory.order(now, command)).collect();
        let signed = if orders.is_empty() { orders } else { authority.sign(orders)? };
        signed.into_iter().map(|order| self.proven_order(order)).collect()
    }

    /// This order, or the same command signed again if the order is about to expire.
    pub(crate) fn renewed(&self, authority: &dyn Authority, old: &ProvenOrder) -> Result<ProvenOrder, Error> {
        let is_due = old.order.has_expired(self.transport.now() + CLOCK_SLACK);
        let new = self.proven_orders(authority, is_due.then(|| old.command().clone()))?.pop();
        Ok(new.unwrap_or_else(|| old.clone()))
    }

    pub(crate) fn proven_order(&self, order: Order) -> Result<ProvenOrder, Error> {
        let Directory { cluster, founding, .. } = &*self.directory;
        let proven_order =
            ProvenOrder::new(founding.founding_summary(), self.directory.carried_rotations(), order);
        self.verifier
            .proven_order(*cluster, self.directory.appointment(), &proven_order)
            .map_err(|why| Error::Signing(why.to_string()))?;
        Ok(proven_order)
    }

    /// Sends an instruction to these servers, and returns the reports of those that accepted it. It is an error
    /// only if some refused and none accepted.
    pub(crate) async fn instruct(
        &self,
        servers: &[ServerId],
        instruction: &Instruction,
    ) -> Result<BTreeMap<ServerId, Report>, Error> {
        let (mut reports, mut refusal) = (BTreeMap::new(), None);
        for (server, heard) in self.ask_in_pages(servers, instruction).await {
            match heard.reply {
                Reply::Report(report) => _ = reports.insert(server, *report),
                Reply::Declined(why) => {
                    // The text comes from an untrusted server, and will be shown on a terminal.
                    let why = why.to_string().replace(char::is_control, "");
                    refusal = Some(Error::Refused { server: self.directory.server_name(server), why });
                }
                _ => {}
            }
        }
        refusal.filter(|_| reports.is_empty()).map_or(Ok(reports), Err)
    }

    /// Rule E8: sends an instruction with the end of its chain, and all the pages to each server that declines that.
    async fn ask_in_pages(&self, servers: &[ServerId], instruction: &Instruction) -> Vec<(ServerId, Heard)> {
        let Instruction { ring, proven_order, epoch_changes, prepared } = instruction;
        let with = |page: &[EpochChange]| {
            let (proven_order, prepared) = (proven_order.clone(), prepared.clone());
            Question::AdminOrder(
                Instruction { ring: *ring, proven_order, epoch_changes: page.to_vec(), prepared }.into(),
            )
        };
        let (last, mut rest) = (EpochChange::last_page(epoch_changes), &epoch_changes[..]);
        let mut heard = self.ask_each(servers, &with(last)).await;
        if last.len() == rest.len() {
            return heard;
        }
        let has_declined = |(_, it): &&(ServerId, Heard)| matches!(it.reply, Reply::Declined(_));
        let mut behind = Vec::from_iter(heard.iter().filter(has_declined).map(|(server, _)| *server));
        while rest.len() > last.len() && !behind.is_empty() {
            let page = EpochChange::first_page(rest);
            behind =
                self.ask_each(&behind, &with(page)).await.into_iter().map(|(server, _)| server).collect();
            rest = &rest[page.len()..];
        }
        heard.retain(|it| !has_declined(&it));
        heard.extend(self.ask_each(&behind, &with(last)).await);
        heard
    }

    pub(crate) async fn ask_each(&self, servers: &[ServerId], question: &Question) -> Vec<(ServerId, Heard)> {
        let (given_up, others): (Vec<_>, Vec<_>) = servers.iter().partition(|it| self.given_up.contains(it));
        let briefly = given_up.into_iter().map(async |server| {
            match select(pin!(self.ask_patiently(&[server], question)), pin!(self.transport.pause(BRIEF)))
                .await
            {
                Either::Left((heard, _)) => heard,
                Either::Right(_) => Vec::new(),
            }
        });
        let (mut heard, late) = join(self.ask_patiently(&others, question), join_all(briefly)).await;
        heard.extend(late.into_iter().flatten());
        heard
    }

    async fn ask_patiently(&self, servers: &[ServerId], question: &Question) -> Vec<(ServerId, Heard)> {
        let replies =
            self.transport.ask(servers.iter().map(|server| (*server, question.clone())).collect()).await;
        servers.iter().zip(replies).filter_map(|(server, heard)| Some((*server, heard?))).collect()
    }

    /// Tells every server of servers or addresses that the catalog does not list yet. A secondary may have a ring's newest state.
    pub(crate) async fn send_introduction(&self, proven_order: &ProvenOrder) -> Result<(), Error> {
        let primaries = Vec::from_iter(self.directory.primaries().map(|server| server.id));
        let secondaries =
            Vec::from_iter(self.directory.servers.keys().copied().filter(|it| !primaries.contains(it)));
        self.ask_each(&secondaries, &Question::Reserve(proven_order.clone().into())).await;
        let (ring, proven_order) = (RingId::CATALOG, proven_order.clone());
        let instruction = Instruction { ring, proven_order, epoch_changes: Vec::new(), prepared: None };
        self.instruct(&primaries, &instruction).await.map(drop)
    }

    /// Tells the catalog of a ring's newest epoch.
    ///
    /// ⚠ Until this is done, a client may still believe the ring's old members.
    pub async fn announce(&self, ring: &RingSurvey) -> Result<(), Error> {
        for op in self.directory.unannounced(&ring.epoch_chain) {
            self.transport.submit(op).await?;
        }
        Ok(())
    }

    /// Announces a ring for a job, which would otherwise fail with its work done.
    pub(crate) async fn announce_patiently(&self, ring: &RingSurvey) -> Result<(), Error> {
        for op in self.directory.unannounced(&ring.epoch_chain) {
            self.submit_patiently(op).await?;
        }
        Ok(())
    }

    /// Submits an operation that may be carried out twice. It outwaits a catalog that is restarting, but not one that
    /// has lost its quorum.
    pub(crate) async fn submit_patiently(&self, op: Op) -> Result<(), keel_client::Error> {
        let patience = self.transport.now() + CATALOG_RESUMES;
        loop {
            let result = self.transport.submit(op.clone()).await;
            let is_unanswered = result.as_ref().is_err_and(|error| error.class() == Class::Unavailable);
            if !is_unanswered || self.transport.now() > patience {
                return result;
            }
            let survey = self.survey().await;
            if !survey.rings[&RingId::CATALOG].has_quorum() {
                return result;
            }
            if self.is_old_news(&survey, &op).await {
                return Ok(());
            }
            self.transport.pause(POLL).await;
        }
    }

    /// Whether this is an announcement that the catalog already has, as from the balancer. It would change nothing, so
    /// the members cannot make a faulty leader order it.
    async fn is_old_news(&self, survey: &Survey, op: &Op) -> bool {
        let Op::Announce { ring, epoch_changes } = op else { return false };
        let Some(newest) = survey.rings.get(ring).map(RingSurvey::committee) else { return false };
        let query = Query::Latest(announcement_key(*ring));
        let Ok((Found::Version(Some(version)), _)) =
            self.read(&survey.rings[&RingId::CATALOG], Height(0), query).await
        else {
            return false;
        };
        matches!(Record::from_metadata(&version.metadata), Some(Record::Announcement(it)) if it.committee == *newest)
            && epoch_changes.iter().all(|change| change.ends().is_ok_and(|epoch| epoch < newest.epoch))
    }

    /// Announces each ring that has entered an epoch under the catalog's present administrators. It first waits a
    /// short time for all rings to do so.
    pub async fn announce_appointment(&self) -> Result<(), Error> {
        let patience = self.transport.now() + EPOCH_BEGINS;
        loop {
            let survey = self.survey().await;
            let appointment = survey.rings[&RingId::CATALOG].committee().appointment;
            let ready =
                |ring: &&RingSurvey| ring.has_certified() && ring.committee().appointment == appointment;
            if survey.rings.values().all(|ring| ready(&ring)) || self.transport.now() > patience {
                for ring in survey.rings.values().filter(ready) {
                    self.announce_patiently(ring).await?;
                }
                return Ok(());
            }
            self.transport.pause(EPOCH_BEGINS / 20).await;
        }
    }

    /// The ring's announced epoch, as of when this operator read the catalog.
    pub fn announced(&self, ring: RingId) -> Epoch {
        self.directory.announcements.get(&ring).map_or(Epoch(0), |announced| announced.committee.epoch)
    }
}
