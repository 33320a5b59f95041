//! Our own end of every link: our identity, and counters of our traffic.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use keel_machine::TcpFeedback;
use keel_proof::{ClusterId, Hash, PublicKey, Role, SecretKey, Server, SiteId};
use keel_wire::{Lane, version_at};

use crate::frame::HEADER_BYTES;
use crate::hello::Hello;
use crate::names::Names;
use crate::sockets::Threads;
use crate::tls::Credentials;
use crate::{Dialer, Dialled, Frame, LinkEvent, wan};

#[derive(Clone)]
pub struct Endpoint {
    cluster: ClusterId,
    dialer: Dialer,
    pub(crate) is_primary: bool,
    key: PublicKey,
    pub(crate) credentials: Arc<Credentials>,
    pub(crate) names: Arc<Names>,
    meter: Arc<Meter>,
    pub(crate) tcp_feedback: TcpFeedback,
    /// The most bytes that may wait to be written to one link. `None` means the default.
    pub(crate) unsent_bytes: Option<usize>,
    /// The threads that take over a server's connections once they are dialled. `None` on a client.
    pub(crate) threads: Option<Arc<Threads>>,
    /// See [`stamp_frames`](crate::stamp_frames).
    pub(crate) is_stamping: bool,
}

/// Counts the open connections, and the bytes of frames without what TLS and TCP add.
#[derive(Debug, Default)]
pub struct Meter {
    sent: AtomicU64,
    save_content_sent: AtomicU64,
    received: AtomicU64,
    connections: AtomicU64,
}

/// A connection is counted for as long as this lives.
pub(crate) struct Counted(Arc<Meter>);

impl Endpoint {
    /// A client's endpoint. Any key will do, since servers recognise a user by a delegation. Only an administrator or
    /// a primary is also recognised by the link's key.
    pub fn client(cluster: ClusterId, key: &SecretKey, site: SiteId) -> Self {
        Self::new(cluster, key, Dialer { site, server: None })
    }

    pub fn server(cluster: ClusterId, identity: &SecretKey, me: &Server) -> Self {
        let dialer = Dialer { site: me.site, server: Some(me.id) };
        Self { is_primary: me.role == Role::Primary, ..Self::new(cluster, identity, dialer) }
    }

    fn new(cluster: ClusterId, key: &SecretKey, dialer: Dialer) -> Self {
        let credentials = Arc::new(Credentials::new(key));
        Self {
            cluster,
            dialer,
            is_primary: false,
            key: key.public(),
            credentials,
            names: Arc::default(),
            meter: Arc::default(),
            tcp_feedback: TcpFeedback::default(),
            unsent_bytes: None,
            threads: None,
            is_stamping: wan::is_stamping(),
        }
    }

    /// This server as a client, with the same key.
    pub(crate) fn as_client(&self) -> Self {
        let dialer = Dialer { server: None, ..self.dialer };
        Self { dialer, is_primary: false, threads: None, ..self.clone() }
    }

    /// For a sender of [raw](Frame::raw) bytes in the lab, which need not be whole frames.
    pub fn without_stamps(self) -> Self {
        Self { is_stamping: false, ..self }
    }

    /// A link that is dialled when it is first used. Must be called within a tokio runtime.
    /// `on_event` runs on the link's task, and nothing more is read until it returns.
    pub fn link(&self, to: &Server, lane: Lane, on_event: impl FnMut(LinkEvent) + Send + 'static) -> Dialled {
        let Self { cluster, dialer, is_stamping: is_stamped, .. } = *self;
        let version = version_at(crate::build_level());
        let hello = Hello { version, cluster, lane, stripe: 0, dialer, is_stamped };
        Dialled::spawn(self, to, hello, on_event)
    }

    /// Waits until this server's name has been looked up, so that a slow name server does not count against the
    /// time that the server has to answer. If the look-up fails, so will the link, with the reason.
    pub async fn look_up(&self, server: &Server) {
        if !self.names.was_looked_up(&server.address) {
            let _ = self.names.resolve(&server.address).await;
        }
    }

    pub fn key(&self) -> PublicKey {
        self.key
    }

    pub fn meter(&self) -> &Arc<Meter> {
        &self.meter
    }
}

impl Meter {
    pub fn sent(&self) -> u64 {
        self.sent.load(Relaxed)
    }

    /// The part of [`Self::sent`] that was the content of saves. A frame counts once it is written.
    pub fn save_content_sent(&self) -> u64 {
        self.save_content_sent.load(Relaxed)
    }

    pub fn received(&self) -> u64 {
        self.received.load(Relaxed)
    }

    /// The open connections, both dialled and accepted.
    pub fn connections(&self) -> u64 {
        self.connections.load(Relaxed)
    }

    pub(crate) fn count_connection(self: &Arc<Self>) -> Counted {
        self.connections.fetch_add(1, Relaxed);
        Counted(Arc::clone(self))
    }

    pub(crate) fn count_sent(&self, frames: &[Frame]) {
        let sum = |bytes: fn(&Frame) -> usize| frames.iter().map(bytes).sum::<usize>() as u64;
        self.sent.fetch_add(sum(Frame::size), Relaxed);
        self.save_content_sent.fetch_add(sum(|frame| frame.save_content_bytes), Relaxed);
    }

    pub(crate) fn count_received(&self, body: &[u8]) {
        self.received.fetch_add((HEADER_BYTES + body.len()) as u64, Relaxed);
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.connections.fetch_sub(1, Relaxed);
    }
}

/// 32 secret bytes from the operating system.
pub fn entropy() -> Hash {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).expect("the operating system has randomness");
    Hash(bytes)
}

pub fn random_key() -> SecretKey {
    SecretKey::from_seed(entropy().0)
}
