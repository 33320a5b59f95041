//! The [`Transport`] to a real cluster.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use keel_client::User;
use keel_client::core::introduction;
use keel_net::{Dialled, LinkError, LinkEvent};
use keel_proof::catalog::Record;
use keel_proof::{Delegation, Height, Key, Op, ProjectId, RingId, Role, Server, ServerId, Time};
use keel_wire::reply::Reply;
use keel_wire::{Lane, Message, Tag};
use tokio::sync::{mpsc, oneshot};

use crate::{Heard, Operator, Question, RingSurvey, STOPPED_AFTER, Transport};

/// How long to wait for an answer: enough for a new connection to the farthest site, and a round trip.
const PATIENCE: Duration = Duration::from_secs(3);

/// How often a server that is being asked is told again who asks. It may have been too far behind to tell.
const INTRODUCE_AGAIN: Duration = Duration::from_secs(2);

pub struct Remote {
    user: User,
    links: Mutex<BTreeMap<ServerId, Dialled>>,
    calls: Arc<Mutex<Calls>>,
}

#[derive(Default)]
struct Calls {
    last: u64,
    open: BTreeMap<(ServerId, Tag), oneshot::Sender<Reply>>,
    /// Why each server's link last went down. An entry is removed when the link is up again.
    link_errors: BTreeMap<ServerId, LinkError>,
    /// When each server was last told who is on its link.
    introduced: BTreeMap<ServerId, Instant>,
}

impl Operator<Remote> {
    /// An operator with the directory that the user's client has now. The user need not be enrolled.
    pub fn remote(user: User) -> Self {
        Self::new(user.client().directory(), Remote { user, links: Mutex::default(), calls: Arc::default() })
    }

    /// Switches to the directory that the user's client has now.
    pub(crate) fn take_directory_of_client(&mut self) {
        let new = self.transport.user.client().directory();
        let links = self.transport.links.get_mut().expect("no holder panics");
        links.retain(|server, _| new.servers.get(server) == self.directory.servers.get(server));
        self.directory = new;
    }

    pub fn user(&self) -> &User {
        &self.transport.user
    }

    /// Whether this server answers at the address in this record, with the record's key.
    pub async fn answers_at(&self, server: &Server) -> bool {
        self.user().client().endpoint().look_up(server).await;
        let (sender, mut events) = mpsc::unbounded_channel();
        let link =
            self.user().client().endpoint().link(server, Lane::Batches, move |event| _ = sender.send(event));
        link.warm();
        matches!(tokio::time::timeout(PATIENCE, events.recv()).await, Ok(Some(LinkEvent::Up)))
    }

    /// Asks a server that the directory does not list, at the address in this record.
    pub(crate) async fn ask_unlisted(&self, server: &Server, question: Question) -> Option<Heard> {
        let (began, question) = (Instant::now(), question.into_message(Tag(1)));
        let asked = self.user().client().ask_unlisted(server, &question);
        let reply = tokio::time::timeout(PATIENCE, asked).await.ok()??;
        Some(Heard { reply, took: began.elapsed() })
    }

    /// The removed primaries that answer, and whose removals the catalog has lost or is about to lose. It finds none unless
    /// some ring has no state on any listed server that answers.
    pub async fn removed_with_backups(&self, lost: &[ServerId]) -> Vec<ServerId> {
        let mut removed = Vec::from_iter(self.directory.departed.values());
        removed.retain(|it| it.role == Role::Primary && !lost.contains(&it.id));
        if removed.is_empty() {
            return Vec::new();
        }
        let survey = self.survey().await;
        let is_gone = |ring: &RingSurvey| {
            let newest = self.directory.newest_committee(ring.committee().ring).unwrap_or(ring.committee());
            let is_accounted_for = |it| {
                lost.contains(&it)
                    || survey.voting.contains_key(&it)
                    || self.directory.departed.contains_key(&it)
            };
            ring.certificate().is_none() && newest.servers().all(is_accounted_for)
        };
        let (is_catalog_gone, is_any_gone) =
            (is_gone(&survey.rings[&RingId::CATALOG]), survey.rings.values().any(is_gone));
        let is_lost = |it: &Server| self.directory.lost().contains(&Record::Departure(it.clone()).key());
        removed.retain(|it| is_catalog_gone || is_any_gone && is_lost(it));
        let answers = join_all(removed.iter().map(|server| self.answers_at(server))).await;
        removed.iter().zip(answers).filter_map(|(server, answers)| answers.then_some(server.id)).collect()
    }

    /// Why a server could not be reached, if that is known.
    pub fn trouble_with(&self, server: ServerId) -> Option<LinkError> {
        self.transport.calls.lock().expect("no holder panics").link_errors.get(&server).cloned()
    }
}

impl Remote {
    async fn call(&self, to: ServerId, question: Question) -> Option<Heard> {
        let client = self.user.client();
        client.endpoint().look_up(client.directory().servers.get(&to)?).await;
        let (began, (sender, receiver)) = (Instant::now(), oneshot::channel());
        let tag = {
            let mut calls = self.calls.lock().expect("no holder panics");
            calls.last += 1;
            let tag = Tag(calls.last);
            calls.open.insert((to, tag), sender);
            tag
        };
        self.introduce(to);
        let sent = self.send(to, &question.into_message(tag));
        let reply = tokio::time::timeout(if sent { PATIENCE } else { Duration::ZERO }, receiver).await;
        self.calls.lock().expect("no holder panics").open.remove(&(to, tag));
        Some(Heard { reply: reply.ok()?.ok()?, took: began.elapsed() })
    }

    /// Shows the server the user's delegation, in a read of the catalog. Questions carry none, so those of an enrolled
    /// user would otherwise wait among all strangers' messages.
    fn introduce(&self, to: ServerId) {
        let mut calls = self.calls.lock().expect("no holder panics");
        if calls.introduced.get(&to).is_none_or(|last| last.elapsed() >= INTRODUCE_AGAIN) {
            calls.introduced.insert(to, Instant::now());
            drop(calls);
            let epoch = self.user.client().committee(RingId::CATALOG).epoch;
            let delegation = self.user.session().delegation();
            self.send(to, &introduction(delegation, RingId::CATALOG, epoch, ProjectId::CATALOG));
        }
    }

    fn send(&self, to: ServerId, message: &Message) -> bool {
        let (client, calls) = (self.user.client(), Arc::clone(&self.calls));
        let directory = client.directory();
        let Some(server) = directory.servers.get(&to) else { return false };
        let on_event = move |event| {
            let mut calls = calls.lock().expect("no holder panics");
            match event {
                LinkEvent::Message(Message::Reply(tag, reply)) => {
                    _ = calls.open.remove(&(to, tag)).map(|call| call.send(reply).is_ok());
                }
                LinkEvent::Message(_) | LinkEvent::Down(LinkError::Idle) => {}
                LinkEvent::Up => _ = calls.link_errors.remove(&to),
                LinkEvent::Down(why) => {
                    calls.open.retain(|(server, _), _| *server != to);
                    calls.link_errors.insert(to, why);
                }
            }
        };
        let mut links = self.links.lock().expect("no holder panics");
        links
            .entry(to)
            .or_insert_with(|| client.endpoint().link(server, Lane::Batches, on_event))
            .send(message)
    }
}

impl Transport for Remote {
    fn now(&self) -> Time {
        keel_net::now()
    }

    async fn ask(&self, questions: Vec<(ServerId, Question)>) -> Vec<Option<Heard>> {
        join_all(questions.into_iter().map(|(server, question)| self.call(server, question))).await
    }

    async fn submit_to(&self, key: Key, op: Op) -> Result<Height, keel_client::Error> {
        let outcome = self.user.submit(&self.user.prepare(key, op)?).await?;
        outcome.saved().map(|_| outcome.certificate.header.height)
    }

    fn delegation(&self) -> Delegation {
        self.user.session().delegation_in(Some(ProjectId::CATALOG))
    }

    async fn is_decided(&self, key: Key, op: Op) -> bool {
        let Ok(request) = self.user.prepare(key, op) else { return false };
        // The outcome must leave no floor in the profile, whose user would later have to accept its loss.
        let user = self.user.past_losses().with_patience(STOPPED_AFTER);
        matches!(tokio::time::timeout(STOPPED_AFTER, user.submit(&request)).await, Ok(Ok(_)))
    }

    async fn pause(&self, time: Duration) {
        tokio::time::sleep(time).await;
    }
}
