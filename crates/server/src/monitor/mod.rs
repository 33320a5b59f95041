//! `/metrics` and `/health`, over plain HTTP.
//!
//! Each HTTP request sends the parts a status request through their queues, as `keel status` would. So a stuck
//! part shows up as a part that does not answer.

mod pages;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use keel_machine::{Input, Link, Part, Peer};
use keel_net::Places;
use keel_proof::RingId;
use keel_proof::{PublicKey, ServerId};
use keel_wire::admin::{Cursor, SeatReport};
use keel_wire::consensus::ToConsensus;
use keel_wire::reads::ToReads;
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};
use tokio::sync::{Mutex, mpsc};
use tokio::time::{sleep, timeout};

use self::pages::Findings;
use crate::Metrics;
use crate::parts::Parts;
use crate::process::Descriptors;

/// The client that the monitor appears as to the machines. Real links are numbered from zero, so none has this
/// number.
pub(crate) const MONITOR: Peer = Peer::Client(Link { number: u64::MAX, key: PublicKey([0; 32]) });

const PATIENCE: Duration = Duration::from_secs(2);
const CONNECTIONS: usize = 128;
/// How long a connection keeps its place while others wait for one. Scrapers send their request at once.
const PROTECTED_FOR: Duration = Duration::from_millis(200);
const CONNECTION_LIFE: Duration = Duration::from_secs(10);

pub(crate) struct Monitor {
    me: ServerId,
    parts: Arc<Parts>,
    metrics: Arc<Metrics>,
    /// The last tag used, and the machines' replies. The lock lets one request ask at a time.
    replies: Mutex<(Tag, mpsc::UnboundedReceiver<Message>)>,
}

impl Monitor {
    /// What the machines send to [`MONITOR`] must arrive in `replies`.
    pub fn new(
        me: ServerId,
        parts: Arc<Parts>,
        metrics: Arc<Metrics>,
        replies: mpsc::UnboundedReceiver<Message>,
    ) -> Self {
        Self { me, parts, metrics, replies: Mutex::new((Tag(0), replies)) }
    }

    pub async fn serve(self, listener: keel_net::Listener, descriptors: Descriptors) {
        let (monitor, mut places) =
            (Arc::new(self), Places::new(descriptors.pool(CONNECTIONS), PROTECTED_FOR));
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                sleep(PATIENCE).await;
                continue;
            };
            let (monitor, place) = (Arc::clone(&monitor), places.take().await);
            tokio::spawn(async move {
                let service = service_fn(|request| monitor.answer(request));
                let connection =
                    http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
                place.hold(timeout(CONNECTION_LIFE, connection)).await;
            });
        }
    }

    async fn answer(&self, request: Request<Incoming>) -> Result<Response<String>, Infallible> {
        let (status, text) = match request.uri().path() {
            "/metrics" => (StatusCode::OK, self.look().await.metrics(&self.metrics)),
            "/health" => match self.look().await.troubles() {
                troubles if troubles.is_empty() => (StatusCode::OK, "ok\n".into()),
                troubles => (StatusCode::SERVICE_UNAVAILABLE, troubles.join("\n") + "\n"),
            },
            _ => (StatusCode::NOT_FOUND, "there are /metrics and /health\n".into()),
        };
        let response = Response::builder().status(status).header("content-type", "text/plain; version=0.0.4");
        Ok(response.body(text).expect("the header is valid"))
    }

    async fn look(&self) -> Findings {
        let seats = match self.parts.get(Part::Consensus) {
            None => Some(Vec::new()),
            Some(_) => self.seats().await,
        };
        let holdings = match self.ask(Part::Reads, |tag| Message::Reads(ToReads::GetStatus(tag))).await {
            Some(Reply::Holdings(holdings)) => Some(holdings),
            _ => None,
        };
        Findings { me: self.me, seats, holdings }
    }

    async fn seats(&self) -> Option<Vec<SeatReport>> {
        let (mut seats, mut next) = (Vec::new(), Some(Cursor::Seat(RingId::CATALOG)));
        while let Some(cursor) = next {
            let question = |tag| Message::Consensus(ToConsensus::GetMoreStatus(tag, cursor));
            let Reply::Report(page) = self.ask(Part::Consensus, question).await? else { return None };
            seats.extend(page.seats);
            next = page.next;
        }
        Some(seats)
    }

    async fn ask(&self, part: Part, question: impl FnOnce(Tag) -> Message) -> Option<Reply> {
        let (last, replies) = &mut *self.replies.lock().await;
        last.0 += 1;
        self.parts.tell(part, Input::Message(MONITOR, question(*last)));
        loop {
            match timeout(PATIENCE, replies.recv()).await.ok()?? {
                Message::Reply(tag, reply) if tag == *last => return Some(reply),
                _ => {}
            }
        }
    }
}
