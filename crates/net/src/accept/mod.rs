//! The accepting side of links: who may connect, and how many.
//!
//! Strangers cannot crowd servers out. Addresses share the places for handshakes fairly, each server has a place of
//! its own for each lane, and only clients count against a limit. Handshakes are tasks on a runtime, and the
//! server's [`Threads`] take over afterwards. So a flood of handshakes delays no established link.

mod arriving;
mod clients;
mod connection;
mod handshakes;
mod reader;

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use keel_machine::{Link, Peer, TcpFeedback};
use keel_proof::{Directory, PublicKey, ServerId};
use keel_wire::Lane;
use parking_lot::{Mutex, RwLock};
use rustls::ServerConfig;
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use self::arriving::{Arriving, Source};
pub(crate) use self::clients::Clients;
use self::connection::{Lease, answer, welcoming};
use self::handshakes::Handshakes;
pub(crate) use self::handshakes::PLACES;
use self::reader::Reception;
pub(crate) use self::reader::{Next, Reader};
use crate::dial::HANDSHAKE;
use crate::endpoint::Counted;
use crate::hello::{Hello, take_hello};
use crate::listener::Listener;
use crate::names::Names;
use crate::outbox::Outbox;
use crate::probe_rtt::BbrRestarts;
use crate::sockets::{Connection, Side, Terms, Threads};
use crate::stream::Stream;
use crate::stripes::STRIPES;
use crate::tcp_info::{Payload, TcpSampler};
use crate::wan::{Hush, Line, Path};
use crate::{Buffers, Endpoint, Inbox, LinkError, Refusal, Wan, socket, tls};

/// After this many new connections, accepting waits until the runtime has done the work that it has.
pub(crate) const ACCEPTS_IN_A_ROW: u64 = 32;

const BETWEEN_LOOKUPS: Duration = Duration::from_secs(60);
const BETWEEN_WARNINGS: Duration = Duration::from_secs(10);

/// The connections that other servers have dialled, by lane and stripe.
pub(crate) type Servers = Mutex<HashMap<(ServerId, Lane, u8), Lease>>;

pub(crate) struct Acceptor {
    tls: Arc<ServerConfig>,
    names: Arc<Names>,
    /// `None` on a secondary.
    tcp_feedback: Option<TcpFeedback>,
    directory: Arc<RwLock<Arc<Directory>>>,
    wan: Option<Arc<dyn Wan>>,
    reception: Arc<Reception>,
    /// The connections that have sent nothing yet, and the connections that are in their handshakes.
    silent: Mutex<Handshakes>,
    handshakes: Mutex<Handshakes>,
    servers: Arc<Servers>,
    clients: Arc<Clients>,
    threads: Arc<Threads>,
    warned: Mutex<Option<Instant>>,
}

impl Acceptor {
    pub fn new(
        endpoint: &Endpoint,
        directory: Arc<RwLock<Arc<Directory>>>,
        (servers, clients, threads): (Arc<Servers>, Arc<Clients>, Arc<Threads>),
        buffers: Buffers,
        wan: Option<Arc<dyn Wan>>,
        inbox: Arc<dyn Inbox>,
    ) -> Self {
        let (arriving, meter) = (Arc::new(Arriving::of(&buffers)), Arc::clone(endpoint.meter()));
        Self {
            tls: endpoint.credentials.acceptor(),
            names: Arc::clone(&endpoint.names),
            tcp_feedback: endpoint.is_primary.then(|| endpoint.tcp_feedback.clone()),
            directory,
            wan,
            reception: Arc::new(Reception {
                inbox,
                arriving,
                meter,
                client_frame_bytes: buffers.client_frame,
            }),
            silent: Mutex::new(Handshakes::silent().within(buffers.handshakes)),
            handshakes: Mutex::new(Handshakes::begun().within(buffers.handshakes)),
            servers,
            clients,
            threads,
            warned: Mutex::default(),
        }
    }

    pub async fn run(self: Arc<Self>, listener: Listener) {
        tokio::spawn(Arc::clone(&self).keep_places_for_servers());
        for number in 0_u64.. {
            if number.is_multiple_of(ACCEPTS_IN_A_ROW) {
                wait_for_ready_tasks().await;
            }
            match listener.accept().await {
                Ok((stream, address)) => {
                    let (acceptor, counted) = (Arc::clone(&self), self.reception.meter.count_connection());
                    tokio::spawn(async move {
                        if let Err(error) = acceptor.attend(number, stream, address, counted).await {
                            acceptor.log(address, &error);
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    /// Looks up the listed servers' addresses from time to time, so that their handshakes find places.
    async fn keep_places_for_servers(self: Arc<Self>) {
        loop {
            let directory = Arc::clone(&self.directory.read());
            let mut found = Vec::<Vec<IpAddr>>::new();
            for server in directory.servers.values() {
                let addresses = self.names.resolve(&server.address).await;
                found.extend(addresses.map(|addresses| addresses.iter().map(SocketAddr::ip).collect()));
            }
            self.silent.lock().keep_places_for(found.iter());
            self.handshakes.lock().keep_places_for(found.iter());
            sleep(BETWEEN_LOOKUPS).await;
        }
    }

    /// Logs why a connection ended. Warnings are rate-limited, since anyone can connect.
    fn log(&self, address: SocketAddr, error: &LinkError) {
        let mut warned = self.warned.lock();
        let everyday = matches!(error, LinkError::Closed | LinkError::Idle | LinkError::TimedOut);
        if everyday || warned.is_some_and(|warned| warned.elapsed() < BETWEEN_WARNINGS) {
            return tracing::debug!("{address} {error}");
        }
        *warned = Some(Instant::now());
        match error {
            LinkError::Refused(why) => tracing::warn!("refused {address}: {why}"),
            _ => tracing::warn!("{address} {error}"),
        }
    }

    /// Takes one accepted connection through its handshake, and hands it over.
    async fn attend(
        self: &Arc<Self>,
        number: u64,
        socket: TcpStream,
        address: SocketAddr,
        counted: Counted,
    ) -> Result<(), LinkError> {
        let ip = address.ip();
        in_stage(&self.silent, ip, number, async { Ok(socket.peek(&mut [0]).await?) }).await?;
        let (mut stream, key, greeting) =
            in_stage(&self.handshakes, ip, number, self.handshake(socket)).await?;
        let hello = Hello::check(&greeting, &key, &self.directory.read(), self.wan.is_some());
        let hello = match hello {
            Ok(hello) => hello,
            Err(refusal) => return Err(refuse(stream, refusal).await),
        };
        self.tune(&mut stream, hello, ip)?;
        let path = self.wan.clone().map(|wan| Path { wan, dialer: hello.dialer });
        let path = path.filter(|path| path.steady_delay() != Some(Duration::ZERO));
        if let Some(path) = &path {
            path.handshake().await.ok_or(LinkError::Closed)?;
        }
        // A dialer that stamps holds its replies for a steady delay itself, so that we need not wake to write them.
        let left_to_dialer = path.as_ref().and_then(Path::steady_delay).filter(|_| hello.is_stamped);
        stream.session.get_mut().stamp_ahead = hello.is_stamped.then(|| left_to_dialer.unwrap_or_default());

        let from = hello.dialer.server.map_or(Peer::Client(Link { number, key }), Peer::Server);
        let (leased, lease) = oneshot::channel();
        let outbox =
            match self.register(from, hello, path.clone().filter(|_| left_to_dialer.is_none()), leased) {
                Ok(outbox) => outbox,
                Err(refusal) => return Err(refuse(stream, refusal).await),
            };
        let is_primary = |id| self.directory.read().primaries().any(|primary| primary.id == id);
        let source =
            Source { lane: hello.lane, is_secondary: matches!(from, Peer::Server(id) if !is_primary(id)) };
        let reader = Reader::new(Instant::now(), Arc::clone(&self.reception), from, source)
            .in_the_lab(hello.is_stamped, path.map(Line::along));
        let (account, acceptor) = (reader.account(), Arc::clone(self));
        outbox.charge_to(account);
        let on_end = Box::new(move |why| {
            match from {
                Peer::Client(link) => {
                    acceptor.clients.remove(link);
                    acceptor.reception.inbox.gone(link);
                }
                Peer::Server(server) if hello.lane == Lane::Votes && !acceptor.has_votes_from(server) => {
                    acceptor.reception.inbox.closed(server);
                }
                Peer::Server(_) => {}
            }
            acceptor.log(address, &why);
            drop(counted);
        });
        let side = Side::Accepted(Box::new(reader), left_to_dialer.map(|_| Hush::default()));
        let terms = Terms { side, account, lane: hello.lane, outbox, lease, on_end };
        Connection::new(stream, terms).into_iter().for_each(|new| self.threads.adopt(new, hello.stripe > 0));
        Ok(())
    }

    fn has_votes_from(&self, server: ServerId) -> bool {
        self.servers.lock().get(&(server, Lane::Votes, 0)).is_some_and(|lease| !lease.is_closed())
    }

    /// Runs the TLS handshake. Returns the connection, the dialer's key and its first frame.
    async fn handshake(&self, socket: TcpStream) -> Result<(Stream, PublicKey, Vec<u8>), LinkError> {
        let mut stream = Stream::handshake(socket::prepare(socket)?, tls::accept(&self.tls)?).await?;
        let key = tls::peer_key(&stream.session.get_mut().tls).ok_or(LinkError::Garbage)?;
        let greeting = stream.receive_until(take_hello).await?;
        Ok((stream, key, greeting))
    }

    fn tune(&self, stream: &mut Stream, hello: Hello, from: IpAddr) -> Result<(), LinkError> {
        let tuning = stream.tuning.get_mut();
        tuning.bbr_restarts = BbrRestarts::for_lane(hello.lane);
        let crosses_link = stream.socket.local_addr()?.ip() != from && !from.to_canonical().is_loopback();
        if hello.lane == Lane::Bulk && hello.dialer.server.is_none() && crosses_link {
            tuning.tcp_feedback =
                self.tcp_feedback.clone().map(|feedback| TcpSampler::new(Payload::Downloads, feedback));
        }
        Ok(())
    }

    /// Gives the connection its place as a server's or a client's, and returns its outbox.
    fn register(
        &self,
        from: Peer,
        hello: Hello,
        path_back: Option<Path>,
        lease: Lease,
    ) -> Result<Arc<Outbox>, Refusal> {
        let inbox = &self.reception.inbox;
        match from {
            Peer::Server(server) => {
                self.servers.lock().insert((server, hello.lane, hello.stripe % STRIPES), lease);
                // The server may have been removed since its greeting was checked.
                if !self.directory.read().servers.contains_key(&server) {
                    return Err(Refusal::Stranger(server));
                }
                Ok(Arc::new(welcoming(Outbox::default(), path_back.as_ref())))
            }
            Peer::Client(link) => {
                let outbox =
                    self.clients.admit(link, path_back, lease, |link| inbox.account(Peer::Client(link)));
                if hello.version < keel_wire::version_at(crate::build_level()) {
                    self.clients.mark_behind(link);
                }
                outbox.inspect(|_| inbox.opened(link)).ok_or(Refusal::Full)
            }
        }
    }
}

/// Returns when the runtime has run the tasks that were ready. A task that another has just spawned may be run out of
/// turn, but only the last such, so the first of these two queues behind all others.
async fn wait_for_ready_tasks() {
    let [first, _] = [(); 2].map(|()| tokio::spawn(async {}));
    _ = first.await;
}

/// Runs one stage of a new connection. It fails if the connection finds no place, is displaced, or takes too long.
async fn in_stage<T>(
    stage: &Mutex<Handshakes>,
    from: IpAddr,
    connection: u64,
    steps: impl Future<Output = Result<T, LinkError>>,
) -> Result<T, LinkError> {
    let displaced = stage.lock().enter(Instant::now(), from, connection).ok_or(LinkError::Closed)?;
    let result = tokio::select! {
        result = timeout(HANDSHAKE, steps) => result.unwrap_or(Err(LinkError::TimedOut)),
        _ = displaced => Err(LinkError::TimedOut),
    };
    stage.lock().leave(from, connection);
    result
}

async fn refuse(mut stream: Stream, refusal: Refusal) -> LinkError {
    let tell = async {
        stream.greet(&answer(Err(refusal.clone()))).await?;
        // Closing with unread bytes would reset the connection, and the dialer might never see the refusal.
        Ok::<_, LinkError>(tokio::io::copy(&mut stream.socket, &mut tokio::io::sink()).await?)
    };
    let _ = timeout(Duration::from_secs(1), tell).await;
    refusal.into()
}
