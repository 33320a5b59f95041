//! An operator: a line to the cluster, and the means to give orders over it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_proof::{Command, Directory, Epoch, Order, ProvenOrder, RingId, SecretKey, ServerId, Verifier};
use keel_wire::admin::{Instruction, Report};
use keel_wire::reply::Reply;

use crate::{Error, Heard, Question, RingSurvey, Transport};

/// An idle ring certifies a header about once a second.
const EPOCH_BEGINS: Duration = Duration::from_secs(5);

/// The administrators' signatures, however they are gathered.
pub trait Authority: Sync {
    /// May wait for people. A job asks for as many orders at once as it can.
    fn sign(&self, orders: Vec<Order>) -> Result<Vec<Order>, Error>;

    /// The recoveries that it has signed before.
    fn recoveries(&self) -> Vec<Order> {
        Vec::new()
    }
}

/// A threshold of the administrators' keys, all at hand.
impl Authority for Vec<SecretKey> {
    fn sign(&self, orders: Vec<Order>) -> Result<Vec<Order>, Error> {
        Ok(orders.into_iter().map(|order| self.iter().fold(order, Order::signed_by)).collect())
    }
}

pub struct Operator<L> {
    pub(crate) directory: Arc<Directory>,
    pub(crate) verifier: Verifier,
    pub(crate) transport: L,
}

impl<L: Transport> Operator<L> {
    pub fn new(directory: Arc<Directory>, transport: L) -> Self {
        Self { directory, verifier: Verifier::default(), transport }
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub(crate) fn proven_orders(
        &self,
        authority: &dyn Authority,
        commands: impl IntoIterator<Item = Command>,
    ) -> Result<Vec<ProvenOrder>, Error> {
        let orders: Vec<_> = commands.into_iter().map(|it| Order::new(self.directory.cluster, it)).collect();
        let signed = if orders.is_empty() { orders } else { authority.sign(orders)? };
        signed.into_iter().map(|order| self.proven_order(order)).collect()
    }

    pub(crate) fn proven_order(&self, order: Order) -> Result<ProvenOrder, Error> {
        let Directory { cluster, founding, rotations, .. } = &*self.directory;
        let proven_order =
            ProvenOrder::new(founding.founding_summary(), rotations.values().cloned().collect(), order);
        self.verifier
            .proven_order(*cluster, self.directory.appointment(), &proven_order)
            .map_err(|why| Error::Signing(why.to_string()))?;
        Ok(proven_order)
    }

    /// The reports of those that obeyed. It is an error only if some refused and none obeyed.
    pub(crate) async fn instruct(
        &self,
        servers: &[ServerId],
        instruction: &Instruction,
    ) -> Result<BTreeMap<ServerId, Report>, Error> {
        let (mut reports, mut refusal) = (BTreeMap::new(), None);
        for (server, heard) in
            self.ask_each(servers, &Question::AdminOrder(Box::new(instruction.clone()))).await
        {
            match heard.reply {
                Reply::Report(report) => _ = reports.insert(server, *report),
                Reply::Declined(why) => {
                    // The words are a stranger's, and will be shown on a terminal.
                    let why = why.to_string().replace(char::is_control, "");
                    refusal = Some(Error::Refused { server: self.directory.server_name(server), why });
                }
                _ => {}
            }
        }
        refusal.filter(|_| reports.is_empty()).map_or(Ok(reports), Err)
    }

    pub(crate) async fn ask_each(&self, servers: &[ServerId], question: &Question) -> Vec<(ServerId, Heard)> {
        let replies =
            self.transport.ask(servers.iter().map(|server| (*server, question.clone())).collect()).await;
        servers.iter().zip(replies).filter_map(|(server, heard)| Some((*server, heard?))).collect()
    }

    /// ⚠ Tells the catalog of a ring's newest epoch, so that clients stop believing its old members.
    pub async fn announce(&self, ring: &RingSurvey) -> Result<(), Error> {
        for op in self.directory.unannounced(&ring.epoch_chain) {
            self.transport.submit(op).await?;
        }
        Ok(())
    }

    /// Announces each ring once it has begun to work under the catalog's administrators, or after a short wait.
    pub async fn announce_appointment(&self) -> Result<(), Error> {
        let patience = self.transport.now() + EPOCH_BEGINS;
        loop {
            let survey = self.survey().await;
            let appointment = survey.rings[&RingId::CATALOG].committee().appointment;
            let ready =
                |ring: &&RingSurvey| ring.has_certified() && ring.committee().appointment == appointment;
            if survey.rings.values().all(|ring| ready(&ring)) || self.transport.now() > patience {
                for ring in survey.rings.values().filter(ready) {
                    self.announce(ring).await?;
                }
                return Ok(());
            }
            self.transport.pause(EPOCH_BEGINS / 20).await;
        }
    }

    /// As of when this operator read the catalog.
    pub fn announced(&self, ring: RingId) -> Epoch {
        self.directory.announcements.get(&ring).map_or(Epoch(0), |announced| announced.committee.epoch)
    }
}
