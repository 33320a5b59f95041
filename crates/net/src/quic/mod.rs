//! Votes and batches between servers, over one QUIC connection each way, with the same pinned keys as TCP.
//!
//! Each message of the votes' lane has a stream to itself, which goes ahead of all content. Batches have a
//! lasting stream for each ring. So a lost packet holds up one vote, or one ring's batches. A stream's first
//! byte names its lane, and frames follow. The dialer's first stream, which goes both ways, holds the greetings.

mod delay;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keel_proof::Server;
use keel_wire::{Lane, VERSION};
use quinn::congestion::BbrConfig;
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{ClientConfig, Connection, SendStream, ServerConfig, TransportConfig};
use socket2::SockRef;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::dial::{FIRST_PAUSE, HANDSHAKE, KEEP_UNSENT, LONGEST_PAUSE};
use crate::hello::{GREETING_BYTES, Hello, Welcome};
use crate::outbox::{Outbox, Pool};
use crate::trial::TRIAL;
use crate::{Endpoint, Frame, LinkError, Meter, frame};

/// Rings share these by their number. One more is for what belongs to no ring's agreement.
const RING_STREAMS: usize = 16;

/// With the windows below, this bounds what one server can make another hold.
const OPEN_STREAMS: u32 = 1024;
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;

/// QUIC lets us choose this, so a quiet connection need not go through slow start.
const FIRST_WINDOW_BYTES: u64 = 1 << 20;

const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const UNANSWERED: Duration = Duration::from_secs(4);

/// Dropping it closes it.
pub(crate) struct Link {
    outboxes: Arc<Outboxes>,
    task: AbortHandle,
}

struct Outboxes {
    votes: Outbox,
    batches: [Outbox; RING_STREAMS + 1],
    meter: Arc<Meter>,
}

/// One socket both accepts and dials.
pub(crate) fn bind(address: SocketAddr, me: &Endpoint) -> io::Result<quinn::Endpoint> {
    let socket = std::net::UdpSocket::bind(address)?;
    SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    let tls = QuicServerConfig::try_from(Arc::clone(me.credentials.acceptor().config()));
    let mut config = ServerConfig::with_crypto(Arc::new(tls.map_err(io::Error::other)?));
    config.transport_config(transport()).migration(false);
    quinn::Endpoint::new(Default::default(), Some(config), socket, Arc::new(quinn::TokioRuntime))
}

fn transport() -> Arc<TransportConfig> {
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(1u32.into())
        .max_concurrent_uni_streams(OPEN_STREAMS.into())
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        .receive_window(CONNECTION_WINDOW_BYTES.into())
        .send_window(CONNECTION_WINDOW_BYTES.into())
        .datagram_receive_buffer_size(None)
        .keep_alive_interval(Some(UNANSWERED / 4))
        .max_idle_timeout(UNANSWERED.try_into().ok());
    if TRIAL.delay {
        config.congestion_controller_factory(Arc::new(delay::Factory));
    } else {
        let mut bbr = BbrConfig::default();
        bbr.initial_window(FIRST_WINDOW_BYTES);
        config.congestion_controller_factory(Arc::new(bbr));
    }
    Arc::new(config)
}

pub(crate) fn failed(error: impl std::fmt::Display) -> LinkError {
    LinkError::Io(error.to_string())
}

impl Link {
    pub fn spawn(udp: &quinn::Endpoint, from: &Endpoint, to: &Server) -> Self {
        let pool = Arc::<Pool>::default();
        from.unsent_bytes.inspect(|most| pool.limit(*most));
        let batches = std::array::from_fn(|_| Outbox::sharing(&pool));
        let outboxes =
            Arc::new(Outboxes { votes: Outbox::default(), batches, meter: Arc::clone(from.meter()) });
        let dial = Arc::clone(&outboxes).keep_dialling(udp.clone(), from.clone(), to.clone());
        Self { outboxes, task: tokio::spawn(dial).abort_handle() }
    }

    pub fn send(&self, lane: Lane, frame: Frame) -> bool {
        let stream = frame.ring.map_or(RING_STREAMS, |ring| ring.0 as usize % RING_STREAMS);
        let outbox = if lane == Lane::Votes { &self.outboxes.votes } else { &self.outboxes.batches[stream] };
        outbox.push(frame, Instant::now())
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Outboxes {
    async fn keep_dialling(self: Arc<Self>, udp: quinn::Endpoint, from: Endpoint, to: Server) {
        let mut pause = FIRST_PAUSE;
        loop {
            let error = match timeout(HANDSHAKE / 5, connect(&udp, &from, &to)).await {
                Ok(Ok(connection)) => {
                    pause = FIRST_PAUSE;
                    let Err(error) = self.pump(connection).await;
                    error
                }
                Ok(Err(error)) => error,
                Err(_) => LinkError::TimedOut,
            };
            tracing::debug!("{} {error}", to.name);
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
            self.batches
                .iter()
                .chain([&self.votes])
                .for_each(|outbox| outbox.discard_older_than(KEEP_UNSENT));
        }
    }

    async fn pump(self: &Arc<Self>, connection: Connection) -> Result<Infallible, LinkError> {
        let mut pumps = JoinSet::new();
        for index in 0..self.batches.len() {
            let (this, stream) = (Arc::clone(self), open(&connection, Lane::Batches).await?);
            stream.set_priority(if index < RING_STREAMS { 1 } else { 0 }).map_err(failed)?;
            pumps.spawn(async move { this.batches[index].pump(stream, &this.meter, false).await });
        }
        tokio::select! {
            ended = self.pump_votes(&connection) => ended,
            _ = pumps.join_next() => Err(LinkError::Closed),
            error = connection.closed() => Err(failed(error)),
        }
    }

    async fn pump_votes(&self, connection: &Connection) -> Result<Infallible, LinkError> {
        loop {
            let run = self.votes.next_run().await;
            for frame in &run.frames {
                let mut stream = open(connection, Lane::Votes).await?;
                stream.set_priority(2).map_err(failed)?;
                frame.write_to(&mut stream).await?;
            }
            self.meter.count_sent(&run.frames);
        }
    }
}

async fn connect(udp: &quinn::Endpoint, from: &Endpoint, to: &Server) -> Result<Connection, LinkError> {
    let address = tokio::net::lookup_host(&to.address).await?.next().ok_or(LinkError::NotListening)?;
    let tls = QuicClientConfig::try_from(Arc::clone(from.credentials.connector(to.identity).config()));
    let mut config = ClientConfig::new(Arc::new(tls.map_err(failed)?));
    config.transport_config(transport());
    let connection = udp.connect_with(config, address, "0.0.0.0").map_err(failed)?.await.map_err(failed)?;
    let (mut ours, mut theirs) = connection.open_bi().await.map_err(failed)?;
    let hello =
        Hello { version: VERSION, cluster: from.cluster, lane: Lane::Votes, strand: 0, dialer: from.dialer };
    Frame::of(&hello).expect("a greeting is small").write_to(&mut ours).await?;
    frame::decode::<Welcome>(&frame::read(&mut theirs, GREETING_BYTES).await?)??;
    Ok(connection)
}

async fn open(connection: &Connection, lane: Lane) -> Result<SendStream, LinkError> {
    let mut stream = connection.open_uni().await.map_err(failed)?;
    stream.write_all(&[lane as u8]).await.map_err(failed)?;
    Ok(stream)
}
