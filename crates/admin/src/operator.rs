//! An operator: a line to the cluster, and the means to give orders over it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_proof::{Command, Directory, Epoch, Mandate, Order, RingId, SecretKey, ServerId, Verifier};
use keel_wire::admin::{Instruction, Report};
use keel_wire::reply::Reply;

use crate::{Error, Heard, Line, Question, RingSurvey};

/// An idle ring certifies a head about once a second.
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
    pub(crate) line: L,
}

impl<L: Line> Operator<L> {
    pub fn new(directory: Arc<Directory>, line: L) -> Self {
        Self { directory, verifier: Verifier::default(), line }
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub(crate) fn mandates(
        &self,
        authority: &dyn Authority,
        commands: impl IntoIterator<Item = Command>,
    ) -> Result<Vec<Mandate>, Error> {
        let orders: Vec<_> = commands.into_iter().map(|it| Order::new(self.directory.cluster, it)).collect();
        let signed = if orders.is_empty() { orders } else { authority.sign(orders)? };
        signed.into_iter().map(|order| self.mandate(order)).collect()
    }

    pub(crate) fn mandate(&self, order: Order) -> Result<Mandate, Error> {
        let Directory { cluster, founding, rotations, .. } = &*self.directory;
        let mandate = Mandate::new(founding.charter(), rotations.values().cloned().collect(), order);
        self.verifier
            .mandate(*cluster, self.directory.appointment(), &mandate)
            .map_err(|why| Error::Signing(why.to_string()))?;
        Ok(mandate)
    }

    /// The reports of those that obeyed. It is an error only if some refused and none obeyed.
    pub(crate) async fn instruct(
        &self,
        servers: &[ServerId],
        instruction: &Instruction,
    ) -> Result<BTreeMap<ServerId, Report>, Error> {
        let (mut reports, mut refusal) = (BTreeMap::new(), None);
        for (server, heard) in self.ask_each(servers, &Question::Obey(Box::new(instruction.clone()))).await {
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
        let replies = self.line.ask(servers.iter().map(|server| (*server, question.clone())).collect()).await;
        servers.iter().zip(replies).filter_map(|(server, heard)| Some((*server, heard?))).collect()
    }

    /// ⚠ Tells the catalog of a ring's newest epoch, so that clients stop believing its old members.
    pub async fn announce(&self, ring: &RingSurvey) -> Result<(), Error> {
        for op in self.directory.unannounced(&ring.lineage) {
            self.line.submit(op).await?;
        }
        Ok(())
    }

    /// Announces each ring once it has begun to work under the catalog's administrators, or after a short wait.
    pub async fn announce_appointment(&self) -> Result<(), Error> {
        let patience = self.line.now() + EPOCH_BEGINS;
        loop {
            let survey = self.survey().await;
            let appointment = survey.rings[&RingId::CATALOG].committee().appointment;
            let ready =
                |ring: &&RingSurvey| ring.has_certified() && ring.committee().appointment == appointment;
            if survey.rings.values().all(|ring| ready(&ring)) || self.line.now() > patience {
                for ring in survey.rings.values().filter(ready) {
                    self.announce(ring).await?;
                }
                return Ok(());
            }
            self.line.pause(EPOCH_BEGINS / 20).await;
        }
    }

    /// As of when this operator read the catalog.
    pub fn announced(&self, ring: RingId) -> Epoch {
        self.directory.announcements.get(&ring).map_or(Epoch(0), |announced| announced.committee.epoch)
    }
}
