//! Carries out the machines' actions, on the thread of the machine that asks.

use std::sync::Arc;
use std::time::Duration;
use std::time::SystemTime;

use keel_machine::admission::{Account, Admission};
use keel_machine::{Action, Event, Input, Notice, Part, Peer, RareEvent};
use keel_net::{Frame, Network};
use keel_proof::{Block, Directory, Invalid, Order, PublicKey, RingId, ServerId};
use keel_store::Store;
use keel_wire::consensus::ToConsensus;
use keel_wire::reply::Reply;
use keel_wire::{Lane, Message};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use crate::balancing::Balancing;
use crate::checks::Checks;
use crate::clock::Clock;
use crate::levels::Levels;
use crate::monitor::MONITOR;
use crate::old_clients::OldClients;
use crate::parts::Parts;
use crate::propagation::Propagation;
use crate::signer::Signer;
use crate::workers::Workers;
use crate::{Folder, Metrics};
use keel_machine::inbound::queue::Payer;

pub type Observe = Arc<dyn Fn(&Notice) + Send + Sync>;

/// Everything outside the machines: the network, the disk, the signer, the clock and the parts' queues.
pub(crate) struct World {
    pub me: ServerId,
    pub folder: Folder,
    pub clock: Clock,
    pub admission: Mutex<Admission>,
    pub parts: Arc<Parts>,
    pub network: Arc<Network>,
    pub store: Arc<Store>,
    pub checks: Checks,
    pub signer: Signer,
    pub workers: Workers,
    pub metrics: Arc<Metrics>,
    pub observe: Option<Observe>,
    pub monitor: mpsc::UnboundedSender<Message>,
    pub levels: Levels,
    pub old_clients: OldClients,
    pub stepped_down: Arc<Notify>,
    pub balancing: Balancing,
    pub propagation: Arc<Propagation>,
}

impl World {
    /// Returns the action's answer, if that comes at once. The caller must then [wake](Parts::wake) the other parts.
    pub fn perform(&self, part: Part, action: Action) -> Option<Input> {
        // Avoid this lock where possible: it is taken for each message, and most actions do not
        // concern admission.
        if Admission::is_concerned_by(&action) {
            self.admission.lock().observe(self.clock.instant(), &action);
        }
        self.metrics.on_action(part, &action);
        match action {
            Action::Send(MONITOR, message) => drop(self.monitor.send(message)),
            Action::Send(to, Message::Reply(tag, Reply::Holdings(mut holdings))) => {
                if self.is_administrator(to) {
                    holdings.old_clients = self.old_clients.users(SystemTime::now());
                }
                self.send([to], &Message::Reply(tag, Reply::Holdings(holdings)))
            }
            Action::Send(to, message) => self.send([to], &message),
            Action::Broadcast(to, message) => self.send(to.into_iter().map(Peer::Server), &message),
            Action::Tell(to, event) => {
                if let (Part::Consensus, Event::Directory(directory)) = (to, &event) {
                    self.keep(Arc::clone(directory));
                    self.network.set_directory(Arc::clone(directory));
                    self.balancing.set_directory(Arc::clone(directory));
                }
                if let Event::Certified { snapshot, .. } = &event {
                    self.levels.require(snapshot.epoch_chain.committee().ruleset);
                }
                if to == Part::Chunks {
                    self.propagation.observe(&event);
                }
                if to == Part::Chunks && is_routine(&event) {
                    self.parts.post_quietly(to, Input::Event(event));
                } else {
                    self.parts.post(to, Input::Event(event));
                }
            }
            Action::Write(write) => self.store.write(part, write),
            Action::Sync(ticket) => self.store.sync(part, ticket),
            Action::Checkpoint(ticket, snapshots) => self.store.checkpoint(part, ticket, snapshots),
            Action::Prefetch(ticket, class, lookups) => self.store.prefetch(part, ticket, class, lookups),
            Action::Sign(key, digest) => return self.signer.sign(part, key, digest),
            Action::Compute(job) => self.workers.run(part, job),
            Action::Notice(Notice::SteppedDown) => self.stepped_down.notify_one(),
            Action::Notice(Notice::Catalog { epoch_chain, end_of_news }) => {
                self.levels.require(epoch_chain.committee().ruleset);
                self.propagation.set_catalog(epoch_chain, end_of_news)
            }
            Action::Notice(Notice::Kept(order)) => self.keep_order(order),
            Action::Notice(Notice::Recognised { link, user }) if self.network.is_behind(link) => {
                self.note_old_client(user.key)
            }
            Action::Notice(Notice::Recognised { .. } | Notice::Revoked(_)) => {}
            Action::Notice(notice) => {
                if matches!(notice, Notice::FirstVote(RingId::CATALOG, _)) {
                    self.balancing.start();
                }
                self.observe.iter().for_each(|observe| observe(&notice));
            }
        }
        None
    }

    pub fn blame(&self, part: Part, peer: Peer, why: Invalid) {
        self.perform(part, Action::Notice(Notice::Misbehaved { peer, why }));
    }

    /// Charges the processor time that a message took, if its account has a limit.
    pub fn charge(&self, Payer { peer, account, is_limited }: Payer, cost: Duration) {
        if is_limited {
            self.admission.lock().charge(self.clock.instant(), (peer, account), cost);
        }
    }

    fn is_administrator(&self, peer: Peer) -> bool {
        let account = self.admission.lock().account(self.clock.instant(), peer);
        matches!(account, Account::User(user) if self.network.directory().administrators.keys.contains(&user.key))
    }

    /// No machine waits for this, since the disk may hang. ⚠ It precedes any vote in a new ring, which a start could
    /// not replay without it.
    fn keep(&self, directory: Arc<Directory>) {
        self.write_to_folder(move |folder| {
            if let Err(error) = folder.keep(&directory.directory_file()) {
                tracing::error!("{error}; after a restart, this server may not know its peers");
            }
            if let Err(error) = keel_store::mark_format(&folder.data(), directory.level()) {
                tracing::error!("cannot mark {} with its format: {error}", folder.data().display());
            }
        });
    }

    fn keep_order(&self, order: Box<Order>) {
        self.write_to_folder(move |folder| {
            if let Err(error) = folder.keep_order(&order) {
                tracing::error!("{error}; after a restart, this server cannot show that order to a recovery");
            }
        });
    }

    fn note_old_client(&self, user: PublicKey) {
        let Some(visit) = self.old_clients.note(SystemTime::now(), user) else { return };
        self.write_to_folder(move |_| {
            if let Err(error) = visit.store() {
                tracing::warn!("cannot note that {user} uses an earlier release: {error}");
            }
        });
    }

    fn write_to_folder(&self, write: impl FnOnce(Folder) + Send + 'static) {
        let part = if self.parts.get(Part::Consensus).is_some() { Part::Consensus } else { Part::Reads };
        let folder = self.folder.clone();
        self.store.write_beside(part, move || write(folder));
    }

    fn send(&self, peers: impl IntoIterator<Item = Peer>, message: &Message) {
        let (lane, mut encoded) = (message.lane(), None);
        for to in peers {
            if to == Peer::Server(self.me) {
                if let Some(part) = Part::of(message) {
                    self.parts.post(part, Input::Message(to, message.clone()));
                }
                continue;
            }
            match encoded.get_or_insert_with(|| Frame::new(message)) {
                Some(frame) if self.network.send_frame(to, lane, frame.clone()) => {}
                Some(_) => _ = self.metrics.event(RareEvent::DroppedMessage).inc(),
                None => _ = self.metrics.oversized_messages.inc(),
            }
            // Keep the other links to this member open. It may need a block from us at any moment, with no time for
            // a handshake.
            if let (Peer::Server(member), Message::Consensus(ToConsensus::Heartbeat(..))) = (to, message) {
                self.network.warm(member, Lane::Batches);
                self.network.warm(member, Lane::Bulk);
            }
        }
    }
}

/// Whether the chunks part need only take note of this event, as it does of nearly every certificate.
fn is_routine(event: &Event) -> bool {
    let is_plain = |block: &Arc<Block>| {
        block.header.handover.is_none() && block.batch.entries.iter().all(|entry| entry.receipts.is_empty())
    };
    matches!(event, Event::Certified { blocks, .. } if !blocks.is_empty() && blocks.iter().all(is_plain))
}
