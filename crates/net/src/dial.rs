//! The dialling side of a link. It connects on first use, and reconnects for as long as it is in use.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use keel_machine::TcpFeedback;
use keel_proof::{Role, Server};
use keel_wire::{FRAME_BYTES, Lane, Message};
use tokio::io::AsyncRead;
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::task::coop::consume_budget;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::hello::{GREETING_BYTES, Hello, Welcome};
use crate::outbox::{Outbox, Pool};
use crate::probe_rtt::BbrRestarts;
use crate::tcp_info::{Payload, TcpSampler};
use crate::traffic::Traffic;
use crate::wan::{Departures, Line, Stamp};
use crate::{
    Endpoint, Frame, LinkError, Meter, Refusal, bulk_runtime, entropy, frame, padding, sleep_until, socket,
    tls,
};

/// The timeout for connecting. It covers the kernel's first retransmission of a SYN. Later ones are slower than
/// dialling again.
const CONNECT: Duration = Duration::from_millis(1800);

/// The timeout for the TLS handshake, and again for the greeting.
pub(crate) const HANDSHAKE: Duration = Duration::from_secs(5);

const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// The pause after a server says that it is full. Each refusal costs it a whole handshake, and it may be refusing
/// thousands.
const FULL_PAUSE: Duration = Duration::from_secs(5);

/// How long a queued frame survives failed dials. By then its sender has sent something newer.
const KEEP_UNSENT: Duration = Duration::from_secs(1);

/// A link that is not used for one whole such period is closed.
pub(crate) const IDLE: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub enum LinkEvent {
    /// The server accepted us.
    Up,
    Message(Message),
    /// A dial failed or the connection ended. Frames written to it may be lost, and will get no reply.
    Down(LinkError),
}

/// One connection of a link. Dropping it closes the connection.
pub(crate) struct Stripe {
    shared: Arc<Shared>,
    task: AbortHandle,
}

#[derive(Default)]
struct Shared {
    outbox: Outbox,
    /// Set by any use, and cleared by the task when it dials or checks for idleness.
    used: AtomicBool,
    wake: Notify,
    /// Neither `up` nor `down` is set while the connection is idle, or on its first dial.
    up: AtomicBool,
    down: AtomicBool,
}

type OnEvent = Box<dyn Fn(LinkEvent) + Send + Sync>;

struct Task {
    shared: Arc<Shared>,
    address: String,
    connector: TlsConnector,
    hello: Frame,
    lane: Lane,
    is_extra_stripe: bool,
    is_bulk_within_site: bool,
    is_stamped: bool,
    is_within_site: bool,
    /// Whether to send [`padding`], because the connection may have to carry proposals to another site at any
    /// moment.
    is_padded: bool,
    /// Where to report the queueing delay, if the connection carries proposals or votes.
    tcp_feedback: Option<(Payload, TcpFeedback)>,
    meter: Arc<Meter>,
    traffic: Arc<Traffic>,
    on_event: OnEvent,
}

/// The replies on a stamped connection, each of which bears its time of arrival.
struct StampedReplies<R>(R);

impl Stripe {
    pub fn spawn(
        from: &Endpoint,
        to: &Server,
        hello: Hello,
        traffic: Arc<Traffic>,
        pool: &Arc<Pool>,
        on_event: OnEvent,
    ) -> Self {
        let shared = Arc::new(Shared { outbox: Outbox::sharing(pool), ..Shared::default() });
        let is_between_primaries = from.is_primary && to.role == Role::Primary;
        let payload = match hello.lane {
            Lane::Votes => Some(Payload::Votes(to.id)),
            Lane::Batches => Some(Payload::Proposals(to.id)),
            Lane::Bulk => None,
        };
        let task = Task {
            shared: Arc::clone(&shared),
            address: to.address.clone(),
            connector: from.credentials.connector(to.identity),
            is_bulk_within_site: hello.lane == Lane::Bulk && hello.dialer.site == to.site,
            is_padded: is_between_primaries && hello.lane == Lane::Batches && hello.dialer.site != to.site,
            tcp_feedback: payload
                .filter(|_| is_between_primaries)
                .map(|payload| (payload, from.tcp_feedback.clone())),
            lane: hello.lane,
            is_extra_stripe: hello.stripe > 0,
            is_stamped: hello.is_stamped,
            is_within_site: hello.dialer.site == to.site,
            hello: hello.frame(),
            meter: Arc::clone(from.meter()),
            traffic,
            on_event,
        };
        Self { shared, task: tokio::spawn(Arc::new(task).run()).abort_handle() }
    }

    pub fn send(&self, frame: Frame) -> bool {
        let queued = self.shared.outbox.push(frame, Instant::now());
        self.warm();
        queued
    }

    pub fn warm(&self) {
        if !self.shared.used.swap(true, SeqCst) {
            self.shared.wake.notify_one();
        }
    }

    pub fn is_down(&self) -> bool {
        self.shared.down.load(SeqCst)
    }

    pub fn is_up(&self) -> bool {
        self.shared.up.load(SeqCst)
    }

    pub fn backlog(&self) -> usize {
        self.shared.outbox.backlog()
    }

    pub async fn room(&self) {
        self.shared.outbox.room().await;
    }
}

impl Drop for Stripe {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Task {
    async fn run(self: Arc<Self>) {
        let shared = &self.shared;
        let mut pause = FIRST_PAUSE;
        loop {
            while !shared.used.swap(false, SeqCst) && shared.outbox.is_empty() {
                shared.wake.notified().await;
            }
            // Boxed, so that an unconnected link does not hold the memory of a connection.
            let Err(error) = Box::pin(self.connect()).await;
            shared.up.store(false, SeqCst);
            let was_down = shared.down.swap(error != LinkError::Idle, SeqCst);
            pause = match error {
                LinkError::Refused(Refusal::Full) => FULL_PAUSE,
                _ if was_down => LONGEST_PAUSE.min(2 * pause),
                _ => FIRST_PAUSE,
            };
            (self.on_event)(LinkEvent::Down(error));

            // Jitter keeps a site's servers from all dialling a restarted peer in the same instant.
            sleep(pause.mul_f64(0.5 + f64::from(entropy().0[0]) / 512.0)).await;
            shared.outbox.discard_older_than(KEEP_UNSENT);
        }
    }

    async fn connect(self: &Arc<Self>) -> Result<Infallible, LinkError> {
        let began = Instant::now();
        let mut stream = timeout(CONNECT, socket::connect(&self.address)).await??;
        stream.bbr_restarts = BbrRestarts::for_lane(self.lane);
        stream.tcp_feedback =
            self.tcp_feedback.clone().map(|(payload, feedback)| TcpSampler::new(payload, feedback));
        if self.is_bulk_within_site && self.traffic.quickest_dial(began.elapsed()) < socket::NEARBY {
            socket::keep_queue_short(&stream)?;
        }
        if self.is_stamped && !self.is_within_site {
            socket::ignore_late_acknowledgements(&mut stream)?;
        }
        let _counted = self.meter.count_connection();
        let mut stream = timeout(HANDSHAKE, self.connector.connect(tls::any_name(), stream)).await??;
        self.hello.write_to(&mut stream).await?;
        if !self.is_extra_stripe {
            return self.converse(stream).await;
        }
        let task = Arc::clone(self);
        bulk_runtime::run(&bulk_runtime::BULK_RUNTIME, async move {
            bulk_runtime::adopt(stream.get_mut().0)?;
            task.converse(stream).await
        })
        .await
    }

    async fn converse(&self, stream: TlsStream<socket::Stream>) -> Result<Infallible, LinkError> {
        let (reader, writer) = tokio::io::split(stream);
        let stamp_ahead = self.is_stamped.then_some(Duration::ZERO);
        tokio::select! {
            ended = self.receive(reader) => ended,
            ended = self.shared.outbox.pump(writer, &self.meter, stamp_ahead) => ended,
            never = padding::send(&self.shared.outbox), if self.is_padded => match never {},
            () = unused_for(IDLE, &self.shared.used) => Err(LinkError::Idle),
        }
    }

    async fn receive(&self, mut reader: impl AsyncRead + Unpin) -> Result<Infallible, LinkError> {
        let welcome = timeout(HANDSHAKE, frame::read(&mut reader, GREETING_BYTES)).await??;
        frame::decode::<Welcome>(&welcome)??;
        if self.is_stamped {
            sleep_until(timeout(HANDSHAKE, Stamp::read(&mut reader)).await??.instant()).await;
        }
        self.shared.down.store(false, SeqCst);
        self.shared.up.store(true, SeqCst);
        (self.on_event)(LinkEvent::Up);
        if self.is_stamped {
            let line = Line::default();
            return Err(
                Box::pin(line.run(StampedReplies(reader), sleep_until, |body| self.deliver(body))).await
            );
        }
        loop {
            self.deliver(frame::read(&mut reader, FRAME_BYTES).await?).await?;
        }
    }

    async fn deliver(&self, body: Vec<u8>) -> Result<(), LinkError> {
        self.meter.count_received(&body);
        self.traffic.count(body.len());
        self.shared.used.store(true, SeqCst);
        (self.on_event)(LinkEvent::Message(frame::decode(&body)?));
        // Thousands of small frames may be waiting, and the timers and the other links must run too.
        consume_budget().await;
        Ok(())
    }
}

impl<R: AsyncRead + Unpin> Departures for StampedReplies<R> {
    type Frame = Vec<u8>;

    async fn next(&mut self) -> Result<(Vec<u8>, usize, Instant), LinkError> {
        let body = frame::read(&mut self.0, FRAME_BYTES).await?;
        let bytes = body.len();
        Ok((body, bytes, Stamp::read(&mut self.0).await?.instant()))
    }

    async fn arrival(&mut self, _: usize, stamped: Instant) -> Option<Instant> {
        Some(stamped)
    }
}

/// Returns once nobody has set `used` for one whole period.
pub(crate) async fn unused_for(period: Duration, used: &AtomicBool) {
    loop {
        sleep(period).await;
        if !used.swap(false, SeqCst) {
            return;
        }
    }
}
