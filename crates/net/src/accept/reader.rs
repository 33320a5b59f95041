//! Reads one accepted connection into the inbox, no faster than the inbox and the peer take things.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use keel_machine::Peer;
use keel_wire::{Lane, Message};
use tokio::io::AsyncRead;
use tokio::time::timeout;

use super::arriving::{Arriving, FREE_BYTES, Reservation};
use crate::outbox::Outbox;
use crate::wan::Path;
use crate::{Inbox, LinkError, Meter, frame, padding};

/// How long a client's large frame may take to arrive.
const LARGE_FRAME: Duration = Duration::from_secs(60);

pub(super) struct Reader<'a, S, I> {
    pub stream: S,
    pub from: Peer,
    pub lane: Lane,
    pub most_frame_bytes: usize,
    pub padding: padding::Allowance,
    pub inbox: &'a I,
    /// A peer that does not read our replies is not read either.
    pub outbox: &'a Outbox,
    pub arriving: &'a Arriving,
    pub meter: &'a Meter,
    pub used: &'a AtomicBool,
}

/// A frame, which keeps its memory reserved until the inbox has taken it.
struct Received {
    body: Vec<u8>,
    reservation: Reservation,
}

impl<S: AsyncRead + Unpin, I: Inbox> Reader<'_, S, I> {
    pub async fn deliver_all(mut self, path: Option<&Path>) -> Result<Infallible, LinkError> {
        let Self { from, inbox, .. } = self;
        let outbox = matches!(from, Peer::Client(_)).then_some(self.outbox);
        let Some(path) = path else {
            loop {
                deliver(from, self.next().await?, outbox, inbox).await?;
            }
        };
        let (departures, mut arrivals) = path.line();
        let depart = async move {
            loop {
                match self.next().await {
                    // What is on the lab's wide area counts as being on the wire, and not in our memory.
                    Ok(Received { body, .. }) => {
                        let bytes = body.len();
                        departures.send(Received { body, reservation: Reservation::default() }, bytes).await;
                    }
                    // What is in flight still arrives.
                    Err(ended) => return Ok(ended),
                }
            }
        };
        let arrive = async {
            while let Some(frame) = arrivals.next().await {
                deliver(from, frame, outbox, inbox).await?;
            }
            Ok::<_, LinkError>(())
        };
        Err(tokio::try_join!(depart, arrive)?.0)
    }

    async fn next(&mut self) -> Result<Received, LinkError> {
        loop {
            let received = self.next_frame().await?;
            if !self.padding.covers(&received.body) {
                return Ok(received);
            }
        }
    }

    async fn next_frame(&mut self) -> Result<Received, LinkError> {
        let Self { from, inbox, .. } = *self;
        self.outbox.room().await;
        let length = frame::read_length(&mut self.stream, self.most_frame_bytes).await?;
        let read = self.arriving.read_body(&mut self.stream, length, self.lane, || inbox.account(from));
        let (body, reservation) = match from {
            Peer::Client(_) if length > FREE_BYTES => timeout(LARGE_FRAME, read).await??,
            _ => read.await?,
        };
        self.meter.count_received(&body);
        self.used.store(true, Relaxed);
        Ok(Received { body, reservation })
    }
}

async fn deliver(
    from: Peer,
    received: Received,
    replies: Option<&Outbox>,
    inbox: &impl Inbox,
) -> Result<(), LinkError> {
    let Received { body, reservation: _reservation } = received;
    let (message, bytes) = (frame::decode::<Message>(&body)?, body.len());
    drop(body);
    if let Some((outbox, (tag, content_bytes))) = replies.zip(message.chunk_asked_for()) {
        outbox.reserve(tag, content_bytes).await;
    }
    inbox.deliver(from, message, bytes).await;
    // Frames that are already decrypted never wait, so a flood of them would keep other links waiting.
    tokio::task::coop::consume_budget().await;
    Ok(())
}
