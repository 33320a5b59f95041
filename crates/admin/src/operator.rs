//! An operator's line to the primaries, and their power to sign.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keel_net::{Dialled, Endpoint, LinkEvent};
use keel_proof::{Command, Directory, Mandate, Order, SecretKey, ServerId, SiteId, Verifier};
use keel_wire::admin::{Instruction, Report};
use keel_wire::reply::{Declined, Reply};
use keel_wire::ring::ToRing;
use keel_wire::{Lane, Message, Tag};
use tokio::sync::mpsc;

use crate::Error;

/// Enough for a new connection and an answer from the farthest site.
const PATIENCE: Duration = Duration::from_secs(2);

/// The administrators' signatures, however they are gathered.
pub trait Authority: Send + Sync {
    fn sign(&self, order: Order) -> Result<Order, Error>;

    /// The orders that published new administrators, oldest first.
    fn rotations(&self) -> Vec<Order> {
        Vec::new()
    }
}

/// A threshold of the founding administrators' keys, all at hand.
impl Authority for Vec<SecretKey> {
    fn sign(&self, order: Order) -> Result<Order, Error> {
        Ok(self.iter().fold(order, Order::signed_by))
    }
}

/// A server's reply, or `None` if its link went down.
type Heard = (ServerId, Option<Reply>);

/// Who is waiting under each tag.
#[derive(Default)]
struct Calls {
    last: u64,
    open: BTreeMap<Tag, mpsc::UnboundedSender<Heard>>,
}

pub struct Operator {
    pub(crate) directory: Arc<Directory>,
    pub(crate) verifier: Verifier,
    endpoint: Endpoint,
    links: Mutex<BTreeMap<ServerId, Dialled>>,
    calls: Arc<Mutex<Calls>>,
}

impl Operator {
    /// Must be used within a tokio runtime.
    pub fn new(directory: Arc<Directory>, site: SiteId) -> Self {
        Self {
            endpoint: Endpoint::client(directory.cluster, &keel_net::random_key(), site),
            directory,
            verifier: Verifier::default(),
            links: Mutex::default(),
            calls: Arc::default(),
        }
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub fn name(&self, server: ServerId) -> String {
        self.directory
            .servers
            .get(&server)
            .map_or_else(|| format!("server {server}"), |server| server.name.clone())
    }

    pub fn names(&self, servers: impl IntoIterator<Item = ServerId>) -> String {
        servers.into_iter().map(|server| self.name(server)).collect::<Vec<_>>().join(", ")
    }

    pub(crate) fn mandate(&self, authority: &dyn Authority, command: Command) -> Result<Mandate, Error> {
        let order = authority.sign(Order::new(self.directory.cluster, command))?;
        let mandate =
            Mandate { charter: self.directory.founding.charter(), rotations: authority.rotations(), order };
        self.verifier
            .mandate(self.directory.cluster, &mandate)
            .map_err(|why| Error::Signing(why.to_string()))?;
        Ok(mandate)
    }

    /// The reports of those that obeyed. It is an error only if some refused and none obeyed.
    pub(crate) async fn instruct(
        &self,
        servers: &[ServerId],
        instruction: &Instruction,
    ) -> Result<BTreeMap<ServerId, Report>, Error> {
        let (reports, refusals) =
            self.call(servers, |tag| ToRing::Obey(tag, Box::new(instruction.clone()))).await;
        match refusals.into_iter().next() {
            Some((server, why)) if reports.is_empty() => {
                Err(Error::Refused { server: self.name(server), why: why.to_string() })
            }
            _ => Ok(reports),
        }
    }

    /// Asks all at once, and leaves out those that do not answer.
    pub(crate) async fn call(
        &self,
        servers: &[ServerId],
        message: impl FnOnce(Tag) -> ToRing,
    ) -> (BTreeMap<ServerId, Report>, BTreeMap<ServerId, Declined>) {
        let (sender, mut heard) = mpsc::unbounded_channel();
        let tag = {
            let mut calls = self.calls.lock().expect("no holder panics");
            calls.last += 1;
            let tag = Tag(calls.last);
            calls.open.insert(tag, sender);
            tag
        };
        let message = Message::Ring(message(tag));
        let mut waiting: Vec<_> =
            servers.iter().copied().filter(|server| self.send(*server, &message)).collect();
        let (mut reports, mut refusals) = (BTreeMap::new(), BTreeMap::new());
        let deadline = tokio::time::Instant::now() + PATIENCE;
        while !waiting.is_empty()
            && let Ok(Some((server, reply))) = tokio::time::timeout_at(deadline, heard.recv()).await
        {
            waiting.retain(|other| *other != server);
            match reply {
                Some(Reply::Report(report)) if servers.contains(&server) => {
                    _ = reports.insert(server, *report)
                }
                Some(Reply::Declined(why)) => _ = refusals.insert(server, why),
                _ => {}
            }
        }
        self.calls.lock().expect("no holder panics").open.remove(&tag);
        (reports, refusals)
    }

    fn send(&self, to: ServerId, message: &Message) -> bool {
        let Some(server) = self.directory.servers.get(&to) else { return false };
        let calls = Arc::clone(&self.calls);
        let on_event = move |event| {
            let calls = calls.lock().expect("no holder panics");
            match event {
                LinkEvent::Message(Message::Reply(tag, reply)) => {
                    _ = calls.open.get(&tag).map(|call| call.send((to, Some(reply))))
                }
                LinkEvent::Down(_) => calls.open.values().for_each(|call| _ = call.send((to, None))),
                _ => {}
            }
        };
        let mut links = self.links.lock().expect("no holder panics");
        links.entry(to).or_insert_with(|| self.endpoint.link(server, Lane::Batches, on_event)).send(message)
    }
}
