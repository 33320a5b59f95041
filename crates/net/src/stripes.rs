//! A link to one server. It is one connection, or for [`Lane::Bulk`] several *stripes* while large frames flow.
//!
//! With default TCP settings, one connection carries a few megabytes in a round trip, which is far from filling a
//! long path. So large frames are spread over the extra stripes, and their replies return the same way. The first
//! stripe is left for a server's small frames, such as those of a state transfer.

use std::sync::Arc;

use keel_proof::Server;
use keel_wire::{Lane, Message};
use parking_lot::Mutex;

use crate::dial::Stripe;
use crate::hello::Hello;
use crate::outbox::Pool;
use crate::traffic::{LARGE_BYTES, Traffic};
use crate::{Endpoint, Frame, LinkEvent};

pub(crate) const STRIPES: u8 = 1 + 8;

/// A link that this process dials. Dropping it closes its connections.
pub struct Dialled {
    /// Only the first stripe reports going up and down.
    stripes: Vec<Stripe>,
    traffic: Arc<Traffic>,
    /// Set on a client's link, where a small request may have a large reply.
    has_replies: bool,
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
        if let Some(most) = from.unsent_bytes {
            pool.limit(most);
        }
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
        let extra = if may_be_large { self.extra() } else { None };
        extra.unwrap_or(&self.stripes[0]).send(frame)
    }

    /// Counts as a use: the link is dialled if necessary, and stays open for a while.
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

    /// The extra stripe for the next frame: the connected one with the shortest queue. `None` if the link is not
    /// wide, or no extra stripe is connected yet.
    fn extra(&self) -> Option<&Stripe> {
        let extra = &self.stripes[1..];
        if extra.is_empty() || self.is_down() {
            return None;
        }
        let turn = self.traffic.next_turn()?;
        self.stripes.iter().for_each(Stripe::warm);
        let in_turn = extra.iter().cycle().skip(turn % extra.len()).take(extra.len());
        in_turn.filter(|stripe| stripe.is_up()).min_by_key(|stripe| stripe.backlog())
    }
}
