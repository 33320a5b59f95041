//! The accepting side of links: who may connect, and how many.
//!
//! Strangers cannot crowd servers out. Addresses share the places for handshakes fairly, each server has a place of
//! its own for each lane, and only clients count against a limit. Handshakes have their own thread, so a flood of
//! them delays no established link.

mod arriving;
mod clients;
mod connection;
mod handshakes;
mod reader;
mod turns;

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use keel_machine::{Link, Peer, TcpFeedback};
use keel_proof::{Directory, PublicKey, ServerId};
use keel_wire::{FRAME_BYTES, Lane};
use parking_lot::{Mutex, RwLock};
use tokio::net::{TcpListener, TcpStream, lookup_host};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

use self::arriving::{Arriving, Source};
pub(crate) use self::clients::Clients;
use self::connection::{Lease, answer, welcoming};
use self::handshakes::Handshakes;
use self::reader::Reader;
use self::turns::{Turns, in_turn};
use crate::dial::{HANDSHAKE, IDLE, unused_for};
use crate::hello::{GREETING_BYTES, Hello};
use crate::outbox::Outbox;
use crate::probe_rtt::BbrRestarts;
use crate::stripes::STRIPES;
use crate::tcp_info::{Payload, TcpSampler};
use crate::wan::{Hush, Path, Reading, Timer};
use crate::{
    Buffers, Endpoint, Inbox, LinkError, Meter, Refusal, Wan, bulk_runtime, frame, padding, socket, tls,
};

/// After this many new connections, accepting waits until the handshake thread has done the work that it has.
pub(crate) const ACCEPTS_IN_A_ROW: u64 = 32;

const BETWEEN_LOOKUPS: Duration = Duration::from_secs(60);
const BETWEEN_WARNINGS: Duration = Duration::from_secs(10);

type Connection = TlsStream<socket::Stream>;

/// The connections that other servers have dialled, by lane and stripe.
pub(crate) type Servers = Mutex<HashMap<(ServerId, Lane, u8), Lease>>;

pub(crate) struct Acceptor<I> {
    tls: TlsAcceptor,
    meter: Arc<Meter>,
    /// `None` on a secondary.
    tcp_feedback: Option<TcpFeedback>,
    directory: Arc<RwLock<Arc<Directory>>>,
    wan: Option<(Arc<dyn Wan>, Arc<Timer>)>,
    inbox: Arc<I>,
    /// The connections that have sent nothing yet, and the connections that are in their handshakes.
    silent: Mutex<Handshakes>,
    handshakes: Mutex<Handshakes>,
    servers: Arc<Servers>,
    clients: Arc<Clients>,
    arriving: Arriving,
    client_frame_bytes: usize,
    turns: Turns,
    warned: Mutex<Option<Instant>>,
}

impl<I: Inbox> Acceptor<I> {
    pub fn new(
        endpoint: &Endpoint,
        directory: Arc<RwLock<Arc<Directory>>>,
        (servers, clients): (Arc<Servers>, Arc<Clients>),
        buffers: Buffers,
        wan: Option<Arc<dyn Wan>>,
        inbox: Arc<I>,
    ) -> Self {
        let (tls, meter) = (endpoint.credentials.acceptor(), Arc::clone(endpoint.meter()));
        let (turns, warned) = Default::default();
        let (arriving, client_frame_bytes) = (Arriving::new(buffers.arriving), buffers.client_frame);
        Self {
            tls,
            meter,
            tcp_feedback: endpoint.is_primary.then(|| endpoint.tcp_feedback.clone()),
            directory,
            wan: wan.map(|wan| (wan, Timer::start().expect("the lab's server can open a timer"))),
            inbox,
            silent: Mutex::new(Handshakes::silent()),
            handshakes: Mutex::new(Handshakes::begun()),
            servers,
            clients,
            arriving,
            client_frame_bytes,
            turns,
            warned,
        }
    }

    pub async fn run(self: Arc<Self>, listener: TcpListener) {
        tokio::spawn(Arc::clone(&self).keep_places_for_servers());
        for number in 0_u64.. {
            if number.is_multiple_of(ACCEPTS_IN_A_ROW) {
                wait_for_handshake_thread().await;
            }
            match listener.accept().await {
                Ok((stream, address)) => {
                    let acceptor = Arc::clone(&self);
                    tokio::spawn(async move {
                        let Err(error) = acceptor.attend(number, stream, address.ip()).await;
                        acceptor.log(address, &error);
                    });
                }
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    /// Looks up the listed servers' addresses from time to time, so that their handshakes find places. A name that
    /// cannot be looked up keeps the addresses that it had.
    async fn keep_places_for_servers(self: Arc<Self>) {
        let mut found = HashMap::<ServerId, Vec<IpAddr>>::new();
        loop {
            let directory = Arc::clone(&self.directory.read());
            found.retain(|server, _| directory.servers.contains_key(server));
            for server in directory.servers.values() {
                if let Ok(addresses) = lookup_host(&server.address).await {
                    found.insert(server.id, addresses.map(|address| address.ip()).collect());
                }
            }
            self.silent.lock().keep_places_for(found.values());
            self.handshakes.lock().keep_places_for(found.values());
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

    /// Serves one accepted connection, from its handshake to its end.
    async fn attend(
        self: &Arc<Self>,
        number: u64,
        stream: TcpStream,
        from: IpAddr,
    ) -> Result<Infallible, LinkError> {
        let _counted = self.meter.count_connection();
        in_stage(&self.silent, from, number, async { Ok(stream.peek(&mut [0]).await?) }).await?;
        let (mut connection, key, greeting) =
            in_stage(&self.handshakes, from, number, self.handshake(stream)).await?;
        let hello = Hello::check(&greeting, &key, &self.directory.read(), self.wan.is_some());
        let hello = match hello {
            Ok(hello) => hello,
            Err(refusal) => return Err(refuse(connection, refusal).await),
        };
        let stream = connection.get_mut().0;
        stream.bbr_restarts = BbrRestarts::for_lane(hello.lane);
        let crosses_link = stream.socket.local_addr()?.ip() != from && !from.to_canonical().is_loopback();
        if hello.lane == Lane::Bulk && hello.dialer.server.is_none() && crosses_link {
            stream.tcp_feedback =
                self.tcp_feedback.clone().map(|feedback| TcpSampler::new(Payload::Downloads, feedback));
        }
        let link = Link { number, key };
        if hello.stripe == 0 {
            bulk_runtime::adopt(connection.get_mut().0)?;
            return self.admit(connection, link, hello).await;
        }
        let acceptor = Arc::clone(self);
        bulk_runtime::run(&bulk_runtime::BULK_RUNTIME, async move {
            bulk_runtime::adopt(connection.get_mut().0)?;
            acceptor.admit(connection, link, hello).await
        })
        .await
    }

    /// Registers the connection as a server's or a client's, and serves it until it ends.
    async fn admit(&self, connection: Connection, link: Link, hello: Hello) -> Result<Infallible, LinkError> {
        let path = self.wan.clone().map(|(wan, timer)| Path { wan, dialer: hello.dialer, timer });
        let path = path.filter(|path| path.steady_delay() != Some(Duration::ZERO));
        if let Some(path) = &path {
            path.handshake().await.ok_or(LinkError::Closed)?;
        }
        let path_back = path.clone().filter(|path| delay_left_to_dialer(hello, path).is_none());
        match hello.dialer.server {
            Some(server) => {
                let (lease, replaced) = oneshot::channel();
                self.servers.lock().insert((server, hello.lane, hello.stripe % STRIPES), lease);
                // The server may have been removed since its greeting was checked.
                if !self.directory.read().servers.contains_key(&server) {
                    return Err(refuse(connection, Refusal::Stranger(server)).await);
                }
                let outbox = welcoming(Outbox::default(), path_back.as_ref());
                tokio::select! {
                    ended = self.converse(connection, Peer::Server(server), hello, &outbox, path.as_ref()) => ended,
                    _ = replaced => Err(LinkError::Closed),
                }
            }
            None => {
                let (lease, displaced) = oneshot::channel();
                let account = |link| self.inbox.account(Peer::Client(link));
                let Some(outbox) = self.clients.admit(link, path_back, lease, account) else {
                    return Err(refuse(connection, Refusal::Full).await);
                };
                self.inbox.opened(link);
                let (from, is_extra_stripe) = (Peer::Client(link), hello.stripe > 0);
                let turns = || {
                    let account = self.inbox.account(from);
                    outbox.charge_to(account);
                    self.turns.of(account, is_extra_stripe)
                };
                let mut conversation = pin!(self.converse(connection, from, hello, &outbox, path.as_ref()));
                let flushing = poll_fn(|context| {
                    let ended = conversation.as_mut().poll(context);
                    self.inbox.flush(link);
                    ended
                });
                let ended = tokio::select! {
                    ended = in_turn(flushing, turns) => ended,
                    _ = displaced => Err(LinkError::Closed),
                };
                self.clients.remove(link);
                self.inbox.gone(link);
                ended
            }
        }
    }

    /// Runs the TLS handshake on the handshake thread. Returns the connection, the dialer's key and its first
    /// frame.
    async fn handshake(&self, stream: TcpStream) -> Result<(Connection, PublicKey, Vec<u8>), LinkError> {
        let (tls, stream) = (self.tls.clone(), stream.into_std()?);
        bulk_runtime::run(&bulk_runtime::HANDSHAKE_RUNTIME, async move {
            let mut connection = tls.accept(socket::prepare(TcpStream::from_std(stream)?)?).await?;
            let key = tls::peer_key(connection.get_ref().1).ok_or(LinkError::Garbage)?;
            let greeting = frame::read(&mut connection, GREETING_BYTES).await?;
            Ok((connection, key, greeting))
        })
        .await
    }

    async fn converse(
        &self,
        mut connection: Connection,
        from: Peer,
        hello: Hello,
        outbox: &Outbox,
        path: Option<&Path>,
    ) -> Result<Infallible, LinkError> {
        let Hello { lane, is_stamped, .. } = hello;
        let steady_delay = path.and_then(|path| delay_left_to_dialer(hello, path));
        let stamp_ahead = is_stamped.then(|| steady_delay.unwrap_or_default());
        let reading = path.map(|_| Arc::<Reading>::default());
        connection.get_mut().0.hush = steady_delay.and(reading.clone()).map(Hush::new);
        let (stream, writer) = tokio::io::split(connection);
        let used = AtomicBool::new(true);
        let most_frame_bytes =
            if matches!(from, Peer::Client(_)) { self.client_frame_bytes } else { FRAME_BYTES };
        let (inbox, arriving, meter) = (&*self.inbox, &self.arriving, &*self.meter);
        let padding = padding::Allowance::new(from, lane);
        let is_primary = |id| self.directory.read().primaries().any(|primary| primary.id == id);
        let is_secondary = matches!(from, Peer::Server(id) if !is_primary(id));
        let reader = Reader {
            stream: reader::buffered(stream, from, lane),
            from,
            source: Source { lane, is_secondary },
            most_frame_bytes,
            padding,
            inbox,
            outbox,
            arriving,
            meter,
            used: &used,
            is_stamped,
            delayed: path.zip(reading.as_deref()),
        };
        // Only clients' idle connections are closed. A server may be keeping a silent link warm.
        let idle = async {
            match from {
                Peer::Client(_) => unused_for(5 * IDLE, &used).await,
                Peer::Server(_) => std::future::pending().await,
            }
        };
        tokio::select! {
            ended = reader.deliver_all() => ended,
            ended = outbox.pump(writer, &self.meter, stamp_ahead) => ended,
            () = idle => Err(LinkError::Idle),
        }
    }
}

/// A dialer that stamps holds its replies for a steady delay itself, so that the server need not wake to write them.
fn delay_left_to_dialer(hello: Hello, path: &Path) -> Option<Duration> {
    path.steady_delay().filter(|_| hello.is_stamped)
}

/// Returns when the handshakes' thread has run the tasks that were ready, since an empty task queues behind them.
async fn wait_for_handshake_thread() {
    _ = bulk_runtime::run(&bulk_runtime::HANDSHAKE_RUNTIME, async { Ok(()) }).await;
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

async fn refuse(mut connection: Connection, refusal: Refusal) -> LinkError {
    let tell = async {
        answer(Err(refusal.clone())).write_to(&mut connection).await?;
        // Closing with unread bytes would reset the connection, and the dialer might never see the refusal.
        tokio::io::copy(&mut connection, &mut tokio::io::sink()).await
    };
    let _ = timeout(Duration::from_secs(1), tell).await;
    refusal.into()
}
