//! Reads one accepted connection into the inbox, no faster than the inbox and the peer take things.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use keel_machine::Peer;
use keel_wire::{FRAME_BYTES, Message};
use tokio::io::AsyncRead;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::frame::{self, TRUSTED_BYTES};
use crate::outbox::Outbox;
use crate::wan::Path;
use crate::{Inbox, LinkError, Meter};

/// How long a client's large frame may hold its share of memory.
const LARGE_FRAME: Duration = Duration::from_secs(60);

pub(super) struct Reader<'a, S> {
    pub stream: S,
    /// A peer that does not read our replies is not read either.
    pub outbox: &'a Outbox,
    /// For a client: the memory that all clients share for large frames.
    pub arriving: Option<&'a Semaphore>,
    pub meter: &'a Meter,
    pub used: &'a AtomicBool,
}

/// A frame, which holds its share of memory until the inbox has taken it.
struct Received<'a> {
    body: Vec<u8>,
    _share: Option<SemaphorePermit<'a>>,
}

impl<'a, S: AsyncRead + Unpin> Reader<'a, S> {
    pub async fn deliver_all(
        mut self,
        from: Peer,
        inbox: &impl Inbox,
        path: Option<&Path>,
    ) -> Result<Infallible, LinkError> {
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
                    Ok(frame) => {
                        let bytes = frame.body.len();
                        departures.send(frame, bytes).await;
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

    async fn next(&mut self) -> Result<Received<'a>, LinkError> {
        self.outbox.room().await;
        let length = frame::read_length(&mut self.stream, FRAME_BYTES).await?;
        let (_share, body) = match self.arriving {
            Some(arriving) if length > TRUSTED_BYTES => {
                let share = arriving.acquire_many(length as u32).await.ok();
                (share, timeout(LARGE_FRAME, frame::read_body(&mut self.stream, length)).await??)
            }
            _ => (None, frame::read_body(&mut self.stream, length).await?),
        };
        self.meter.count_received(&body);
        self.used.store(true, Relaxed);
        Ok(Received { body, _share })
    }
}

async fn deliver(
    from: Peer,
    received: Received<'_>,
    replies: Option<&Outbox>,
    inbox: &impl Inbox,
) -> Result<(), LinkError> {
    let Received { body, _share } = received;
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
