//! A link to one server: one connection, or for [`Lane::Bulk`] several while large frames flow.
//!
//! With stock TCP settings one connection carries a few megabytes in a round trip, which is far from
//! filling a long path. Frames take turns on the further stripes, and so do the replies to them. The first
//! stripe is left for a server's small frames, such as those of a copy.

use std::sync::Arc;
use std::time::{Duration, Instant};

use keel_proof::Server;
use keel_wire::{Lane, Message};
use parking_lot::Mutex;

use crate::dial::Stripe;
use crate::hello::Hello;
use crate::outbox::Pool;
use crate::{Endpoint, Frame, LinkEvent};

pub(crate) const STRIPES: u8 = 1 + 8;

/// A link widens when this much has passed, either way and in large frames, within one period.
const WIDEN_BYTES: usize = 4 * 1024 * 1024;
const LARGE_BYTES: usize = 128 * 1024;
const PERIOD: Duration = Duration::from_secs(1);
const WIDE_FOR: Duration = Duration::from_secs(5);

/// Dropping it closes it.
pub struct Dialled {
    /// Only the first tells of going up and down.
    stripes: Vec<Stripe>,
    traffic: Arc<Traffic>,
    /// As for a client, whose small frames may have large replies.
    has_replies: bool,
}

#[derive(Default)]
pub(crate) struct Traffic(Mutex<Recent>);

#[derive(Default)]
struct Recent {
    since: Option<Instant>,
    bytes: usize,
    wide_until: Option<Instant>,
    turn: usize,
    quickest_dial: Option<Duration>,
}

impl Dialled {
    pub(crate) fn spawn(
        from: &Endpoint,
        to: &Server,
        hello: Hello,
        on_event: impl FnMut(LinkEvent) + Send + 'static,
    ) -> Self {
        let (on_event, traffic) = (Arc::new(Mutex::new(on_event)), Arc::default());
        let pool = Arc::<Pool>::default();
        from.unsent_bytes.inspect(|most| pool.limit(*most));
        let spawn = |stripe| {
            let on_event = Arc::clone(&on_event);
            let tell = move |event| {
                if stripe == 0 || matches!(event, LinkEvent::Message(_)) {
                    on_event.lock()(event);
                }
            };
            Stripe::spawn(from, to, Hello { stripe, ..hello }, Arc::clone(&traffic), &pool, Box::new(tell))
        };
        let stripes = (0..if hello.lane == Lane::Bulk { STRIPES } else { 1 }).map(spawn).collect();
        Self { stripes, traffic, has_replies: hello.dialer.server.is_none() }
    }

    /// Queues a message. False if it is too large, or if the link is too far behind.
    pub fn send(&self, message: &Message) -> bool {
        Frame::new(message).is_some_and(|frame| self.send_frame(frame))
    }

    pub fn send_frame(&self, frame: Frame) -> bool {
        self.traffic.count(frame.size());
        let may_be_large = self.has_replies || frame.size() >= LARGE_BYTES;
        may_be_large.then(|| self.further()).flatten().unwrap_or(&self.stripes[0]).send(frame)
    }

    /// Counts as a use: the link is dialled if need be, and stays open for a while.
    pub fn warm(&self) {
        self.stripes[0].warm();
    }

    /// Whether the latest dial or connection failed, and none has succeeded since.
    pub fn is_down(&self) -> bool {
        self.stripes[0].is_down()
    }

    /// The bytes that have not yet been written.
    pub fn backlog(&self) -> usize {
        self.stripes.iter().map(Stripe::backlog).sum()
    }

    /// Waits until the queue is short, so that a sender of much content does not overflow it.
    pub async fn room(&self) {
        self.stripes[0].room().await;
    }

    /// No frame waits for a further stripe to be dialled, nor behind a long queue on one.
    fn further(&self) -> Option<&Stripe> {
        let further = &self.stripes[1..];
        let turn = (!further.is_empty() && !self.is_down()).then(|| self.traffic.next_turn()).flatten()?;
        self.stripes.iter().for_each(Stripe::warm);
        let in_turn = further.iter().cycle().skip(turn % further.len()).take(further.len());
        in_turn.filter(|stripe| stripe.is_up()).min_by_key(|stripe| stripe.backlog())
    }
}

impl Traffic {
    pub fn count(&self, bytes: usize) {
        if bytes < LARGE_BYTES {
            return;
        }
        let (mut recent, now) = (self.0.lock(), Instant::now());
        if recent.since.is_none_or(|since| now > since + PERIOD) {
            (recent.since, recent.bytes) = (Some(now), 0);
        }
        recent.bytes += bytes;
        if recent.bytes >= WIDEN_BYTES {
            recent.wide_until = Some(now + WIDE_FOR);
        }
    }

    /// Of all the link's stripes, since the further ones are dialled while the path is busy.
    pub fn quickest_dial(&self, took: Duration) -> Duration {
        let quickest = &mut self.0.lock().quickest_dial;
        *quickest.insert(quickest.unwrap_or(took).min(took))
    }

    /// `None` while one stripe will do.
    fn next_turn(&self) -> Option<usize> {
        let mut recent = self.0.lock();
        recent.turn = recent.turn.wrapping_add(1);
        recent.wide_until.is_some_and(|until| Instant::now() < until).then_some(recent.turn)
    }
}
