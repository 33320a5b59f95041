//! All the links of one server, by peer.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::Arc;

use keel_machine::{Peer, TcpFeedback};
use keel_proof::{Directory, Server, ServerId};
use keel_wire::{Lane, Message};
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;

use crate::accept::{Acceptor, Clients, Servers};
use crate::sockets::Threads;
use crate::unlisted::{Showings, pause, to_call};
use crate::{Buffers, Dialled, Endpoint, Frame, Inbox, LinkError, LinkEvent, Meter, Refusal, Sockets, Wan};

/// The servers that have said that they do not list us, and have had no answer yet.
type Refusers = Arc<Mutex<BTreeSet<ServerId>>>;

pub struct Network {
    endpoint: Endpoint,
    runtime: Handle,
    directory: Arc<RwLock<Arc<Directory>>>,
    dialled: RwLock<HashMap<(ServerId, Lane), Dialled>>,
    refusers: Refusers,
    accepted: Arc<Servers>,
    clients: Arc<Clients>,
    threads: Arc<Threads>,
    buffers: Buffers,
    wan: Option<Arc<dyn Wan>>,
}

impl Network {
    /// Must be called within a tokio runtime, which then dials and makes the handshakes.
    pub fn new(mut endpoint: Endpoint, directory: Arc<Directory>, wan: Option<Arc<dyn Wan>>) -> Self {
        let (directory, runtime) = (Arc::new(RwLock::new(directory)), Handle::current());
        let (dialled, refusers, accepted, clients, buffers) = Default::default();
        let threads = Arc::new(Threads::new(Arc::clone(endpoint.meter())));
        endpoint.threads = Some(Arc::clone(&threads));
        Self { endpoint, runtime, directory, dialled, refusers, accepted, clients, threads, buffers, wan }
    }

    /// The connections for votes and batches, for the caller's own loop to read and write. Call it once, before the
    /// network is used. Otherwise they get a thread of their own.
    pub fn take_sockets(&self) -> io::Result<Sockets> {
        self.threads.take_loop()
    }

    pub fn with_buffers(mut self, buffers: Buffers) -> Self {
        self.endpoint.unsent_bytes = Some(buffers.unsent);
        Self { buffers, ..self }
    }

    /// Accepts connections in the background, for as long as the runtime lives.
    pub fn serve(&self, listener: crate::Listener, inbox: Arc<impl Inbox>) {
        let (directory, peers) = (
            Arc::clone(&self.directory),
            (Arc::clone(&self.accepted), Arc::clone(&self.clients), Arc::clone(&self.threads)),
        );
        let _entered = self.runtime.enter();
        let acceptor = Acceptor::new(&self.endpoint, directory, peers, self.buffers, self.wan.clone(), inbox);
        self.runtime.spawn(Arc::new(acceptor).run(listener));
    }

    /// Shows the layout to each primary that does not list us (rule R5), in the background, for as long as the network
    /// lives.
    pub fn make_known(self: &Arc<Self>) {
        let network = Arc::downgrade(self);
        self.runtime.spawn(async move {
            let mut showings = Showings::default();
            while let Some(network) = network.upgrade() {
                let directory = Arc::clone(&network.directory.read());
                // This lane has no padding, so an open link costs no traffic.
                to_call(&directory, &network.endpoint)
                    .into_iter()
                    .for_each(|to| network.warm(to, Lane::Votes));
                let refusers = std::mem::take(&mut *network.refusers.lock());
                showings.answer(refusers, &directory, &network.endpoint);
                let pause = pause(&directory, &network.endpoint);
                drop(network);
                tokio::time::sleep(pause).await;
            }
        });
    }

    /// Queues a message. False if it was dropped at once, because the peer is unknown, gone or too far behind.
    pub fn send(&self, to: Peer, message: &Message) -> bool {
        Frame::new(message).is_some_and(|frame| self.send_frame(to, message.lane(), frame))
    }

    pub fn send_frame(&self, to: Peer, lane: Lane, frame: Frame) -> bool {
        match to {
            Peer::Server(server) => self.with_link(server, lane, |link| link.send_frame(frame)) == Some(true),
            Peer::Client(link) => self.clients.send(link, frame),
        }
    }

    /// Opens a link ahead of need, or keeps it open.
    pub fn warm(&self, server: ServerId, lane: Lane) {
        self.with_link(server, lane, Dialled::warm);
    }

    /// Closes the links to and from the servers whose key or address is no longer listed.
    pub fn set_directory(&self, new: Arc<Directory>) {
        let old = std::mem::replace(&mut *self.directory.write(), Arc::clone(&new));
        self.dialled.write().retain(|(server, _), _| old.servers.get(server) == new.servers.get(server));
        self.accepted.lock().retain(|(server, ..), _| old.servers.get(server) == new.servers.get(server));
    }

    /// Above `most` connections of clients, each new one displaces another. Above `reply_bytes` of replies that
    /// clients have not read, new replies are dropped.
    pub fn limit_clients(&self, most: usize, reply_bytes: usize) {
        self.clients.limit(most, reply_bytes);
    }

    /// Whether this client's build is of an earlier level than ours.
    pub fn is_behind(&self, link: keel_machine::Link) -> bool {
        self.clients.is_behind(link)
    }

    pub fn directory(&self) -> Arc<Directory> {
        Arc::clone(&self.directory.read())
    }

    pub fn clients(&self) -> usize {
        self.clients.count()
    }

    pub fn tcp_feedback(&self) -> TcpFeedback {
        self.endpoint.tcp_feedback.clone()
    }

    pub fn meter(&self) -> &Meter {
        self.endpoint.meter()
    }

    fn with_link<T>(&self, server: ServerId, lane: Lane, act: impl FnOnce(&Dialled) -> T) -> Option<T> {
        if let Some(link) = self.dialled.read().get(&(server, lane)) {
            return Some(act(link));
        }
        let mut dialled = self.dialled.write();
        let directory = self.directory.read();
        let to = directory.servers.get(&server)?;
        let _entered = self.runtime.enter();
        let (refusers, mut log) = (Arc::clone(&self.refusers), logger(to, lane));
        let on_event = move |event| {
            if matches!(event, LinkEvent::Down(LinkError::Refused(Refusal::Stranger(_)))) {
                refusers.lock().insert(server);
            }
            log(event);
        };
        Some(act(dialled.entry((server, lane)).or_insert_with(|| self.endpoint.link(to, lane, on_event))))
    }
}

/// Logs only changes of a link's state, so that a dead peer causes one line, and not two a second.
fn logger(to: &Server, lane: Lane) -> impl FnMut(LinkEvent) + use<> {
    let (name, mut last) = (to.name.clone(), None);
    move |event| match event {
        LinkEvent::Up if last.take().is_some() => tracing::info!(?lane, "{name} is reachable again"),
        LinkEvent::Down(error) if error != LinkError::Idle && last.as_ref() != Some(&error) => {
            tracing::warn!(?lane, "{name} {error}");
            last = Some(error);
        }
        _ => {}
    }
}
