//! The dialling side of a link. It connects on first use, and reconnects for as long as it is in use.
//!
//! A client's task also reads and writes the connection. A server's only dials it, and hands it to the server's
//! [`Threads`].

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use keel_machine::TcpFeedback;
use keel_machine::admission::Account;
use keel_proof::{Role, Server, ServerId};
use keel_wire::{FRAME_BYTES, Lane, Message};
use rustls::ClientConfig;
use tokio::sync::{Notify, oneshot};
use tokio::task::AbortHandle;
use tokio::task::coop::consume_budget;
use tokio::time::{sleep, timeout};

use crate::deframer::Front;
use crate::hello::{Hello, take_welcome};
use crate::names::Names;
use crate::outbox::{Outbox, Pool};
use crate::probe_rtt::BbrRestarts;
use crate::session::STEP_BYTES;
use crate::socket::Tuning;
use crate::sockets::{Connection, Side, Terms, Threads};
use crate::stream::Stream;
use crate::tcp_info::{Payload, TcpSampler};
use crate::traffic::Traffic;
use crate::wan::Line;
use crate::{
    Endpoint, Frame, LinkError, Meter, Refusal, bulk_runtime, entropy, frame, padding, sleep_until, socket,
    tls,
};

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
    outbox: Arc<Outbox>,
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
    names: Arc<Names>,
    to: ServerId,
    threads: Option<Arc<Threads>>,
    connector: Arc<ClientConfig>,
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

impl Stripe {
    pub fn spawn(
        from: &Endpoint,
        to: &Server,
        hello: Hello,
        traffic: Arc<Traffic>,
        pool: &Arc<Pool>,
        on_event: OnEvent,
    ) -> Self {
        let shared = Arc::new(Shared { outbox: Outbox::sharing(pool).into(), ..Shared::default() });
        let is_between_primaries = from.is_primary && to.role == Role::Primary;
        let payload = match hello.lane {
            Lane::Votes => is_between_primaries.then_some(Payload::Votes(to.id)),
            Lane::Batches => is_between_primaries.then_some(Payload::Proposals(to.id)),
            Lane::Bulk => from.is_primary.then_some(Payload::Bulk),
        };
        let task = Task {
            shared: Arc::clone(&shared),
            address: to.address.clone(),
            names: Arc::clone(&from.names),
            to: to.id,
            threads: from.threads.clone(),
            connector: from.credentials.connector(to.identity),
            is_bulk_within_site: hello.lane == Lane::Bulk && hello.dialer.site == to.site,
            is_padded: is_between_primaries && hello.stripe == 0 && hello.dialer.site != to.site,
            tcp_feedback: payload.map(|payload| (payload, from.tcp_feedback.clone())),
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
            Instant::now().checked_sub(KEEP_UNSENT).inspect(|moment| shared.outbox.discard_due_by(*moment));
        }
    }

    async fn connect(self: &Arc<Self>) -> Result<Infallible, LinkError> {
        let (socket, took) = self.names.connect(&self.address).await?;
        let mut tuning = Tuning {
            bbr_restarts: BbrRestarts::for_lane(self.lane),
            tcp_feedback: self
                .tcp_feedback
                .clone()
                .map(|(payload, feedback)| TcpSampler::new(payload, feedback)),
        };
        if self.is_bulk_within_site && self.traffic.quickest_dial(took) < socket::NEARBY {
            socket::keep_queue_short(&socket)?;
        }
        if self.is_stamped && !self.is_within_site {
            socket::ignore_late_acknowledgements(&socket, &mut tuning)?;
        }
        let _counted = self.meter.count_connection();
        let mut stream = timeout(HANDSHAKE, Stream::handshake(socket, tls::dial(&self.connector)?)).await??;
        stream.greet(&self.hello).await?;
        stream.session.get_mut().stamp_ahead = self.is_stamped.then_some(Duration::ZERO);
        stream.tuning = tuning.into();
        let (task, (end, mut ended)) = (Arc::clone(self), oneshot::channel());
        let conversation = async {
            match &self.threads {
                Some(threads) => {
                    let _lease = self.hand_over(stream, threads, end).await?;
                    Err((&mut ended).await.unwrap_or(LinkError::Closed))
                }
                None if self.is_extra_stripe => {
                    let converse = async move |stream| (task.converse(&stream).await, end).0;
                    bulk_runtime::run(stream, converse).await
                }
                None => self.converse(&stream).await,
            }
        };
        let failure = tokio::select! {
            failure = conversation => failure,
            never = padding::send(&self.shared.outbox, self.lane), if self.is_padded => match never {},
            () = unused_for(IDLE, &self.shared.used) => Err(LinkError::Idle),
        };
        // Another thread may still have the connection, and two must never write from one outbox.
        if !ended.is_terminated() {
            _ = ended.await;
        }
        failure
    }

    /// Gives a server's connection to one of its threads, and waits for the welcome. The connection lasts until the result
    /// is dropped, or `end` is told why it failed.
    async fn hand_over(
        &self,
        stream: Stream,
        threads: &Arc<Threads>,
        end: oneshot::Sender<LinkError>,
    ) -> Result<oneshot::Sender<Infallible>, LinkError> {
        let (leased, lease) = oneshot::channel();
        let (welcomed, welcome) = oneshot::channel();
        let terms = Terms {
            side: Side::Dialled(Some(welcomed)),
            account: Account::Server(self.to),
            lane: self.lane,
            outbox: Arc::clone(&self.shared.outbox),
            lease,
            on_end: Box::new(|why| _ = end.send(why)),
        };
        Connection::new(stream, terms).into_iter().for_each(|new| threads.adopt(new, self.is_extra_stripe));
        if let Ok(arrival) = timeout(HANDSHAKE, welcome).await? {
            tokio::time::sleep_until(arrival.into()).await;
            self.go_up();
        }
        Ok(leased)
    }

    fn go_up(&self) {
        self.shared.down.store(false, SeqCst);
        self.shared.up.store(true, SeqCst);
        (self.on_event)(LinkEvent::Up);
    }

    async fn converse(&self, stream: &Stream) -> Result<Infallible, LinkError> {
        tokio::select! {
            ended = self.receive(stream) => ended,
            ended = stream.pump(&self.shared.outbox, &self.meter) => ended,
        }
    }

    async fn receive(&self, stream: &Stream) -> Result<Infallible, LinkError> {
        let welcome = stream.receive_until(|frames| take_welcome(Instant::now(), frames, self.is_stamped));
        sleep_until(timeout(HANDSHAKE, welcome).await??).await;
        self.go_up();
        let (mut line, mut ended) = (Line::default(), None);
        loop {
            while let Some((message, bytes)) = self.next_reply(stream, &mut line)? {
                self.traffic.count(bytes);
                self.shared.used.store(true, SeqCst);
                (self.on_event)(LinkEvent::Message(message));
                // Thousands of small frames may be waiting, and the timers and the other links must run too.
                consume_budget().await;
            }
            let Some(due) = line.due() else {
                ended.take().map_or(Ok(()), Err)?;
                stream.receive(STEP_BYTES).await?;
                continue;
            };
            // In the lab, the frames that are in flight still arrive after reading has failed.
            tokio::select! {
                read = stream.receive(STEP_BYTES), if ended.is_none() && line.has_room() => ended = read.err(),
                () = sleep_until(due) => {}
            }
        }
    }

    /// The next message that has arrived, with its size. In the lab, a stamped frame first goes through the line.
    fn next_reply(&self, stream: &Stream, line: &mut Line) -> Result<Option<(Message, usize)>, LinkError> {
        let frames = &mut stream.session.lock().frames;
        while line.has_room()
            && let Front::Whole { body, stamp, size } = frames.front(FRAME_BYTES, self.is_stamped)?
        {
            self.meter.count_received(body);
            let delay = stamp.map(|stamp| (Instant::now(), stamp.instant()));
            let Some((now, arrival)) = delay.filter(|(now, arrival)| now < arrival || !line.is_empty())
            else {
                let reply = (frame::decode(body)?, body.len());
                frames.pop(size);
                return Ok(Some(reply));
            };
            line.enter(now, body.to_vec(), arrival);
            frames.pop(size);
        }
        let now = Instant::now();
        let Some(body) = line.arrived(now) else { return Ok(None) };
        let reply = (frame::decode(body)?, body.len());
        line.pop(now);
        Ok(Some(reply))
    }
}

/// Returns once nobody has set `used` for one whole period.
async fn unused_for(period: Duration, used: &AtomicBool) {
    loop {
        sleep(period).await;
        if !used.swap(false, SeqCst) {
            return;
        }
    }
}
