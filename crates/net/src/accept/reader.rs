//! Reads one accepted connection into the inbox. Reading pauses while the inbox is busy, or while the peer is not
//! reading our replies.
//!
//! After each sync, a server sends the votes of all its rings in one write. Those votes are delivered together.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use keel_machine::Peer;
use keel_wire::Lane;
use tokio::io::{AsyncBufReadExt, AsyncRead, BufReader};
use tokio::time::timeout;

use super::arriving::{Arriving, FREE_BYTES, Reservation, Source};
use crate::outbox::Outbox;
use crate::wan::{Departures, Path, Reading, Stamp};
use crate::{Inbox, LinkError, Meter, frame, padding};

/// How long a large frame of a client or a secondary may take to arrive, since it holds memory that others share.
const LARGE_FRAME: Duration = Duration::from_secs(60);

/// Large enough for the votes of about a dozen rings.
const VOTES_BUFFER_BYTES: usize = 8 * 1024;

pub(super) struct Reader<'a, S, I> {
    /// See [`buffered`].
    pub stream: BufReader<S>,
    pub from: Peer,
    pub source: Source,
    pub most_frame_bytes: usize,
    pub padding: padding::Allowance,
    pub inbox: &'a I,
    /// The connection's replies. While too many of them are queued, the peer is not read.
    pub outbox: &'a Outbox,
    pub arriving: &'a Arriving,
    pub meter: &'a Meter,
    pub used: &'a AtomicBool,
    pub is_stamped: bool,
    /// In the lab: the way from the dialer, and its line.
    pub delayed: Option<(&'a Path, &'a Reading)>,
}

/// A frame, which keeps its memory reserved until the inbox has taken it.
pub(super) struct Received {
    body: Vec<u8>,
    /// The whole frames that were buffered behind this one, with their length prefixes.
    following: Vec<u8>,
    reservation: Reservation,
    stamp: Option<Stamp>,
}

/// Gives a buffer only to a server's connection for votes. The others get one byte, which every read bypasses.
pub(super) fn buffered<S: AsyncRead>(stream: S, from: Peer, lane: Lane) -> BufReader<S> {
    let carries_votes = matches!(from, Peer::Server(_)) && lane == Lane::Votes;
    BufReader::with_capacity(if carries_votes { VOTES_BUFFER_BYTES } else { 1 }, stream)
}

impl<S: AsyncRead + Unpin, I: Inbox> Reader<'_, S, I> {
    pub async fn deliver_all(mut self) -> Result<Infallible, LinkError> {
        let Self { from, source, inbox, arriving, .. } = self;
        let outbox = matches!(from, Peer::Client(_)).then_some(self.outbox);
        let deliver = |received| deliver((from, source), received, arriving, outbox, inbox);
        let Some((path, reading)) = self.delayed else {
            loop {
                deliver(self.next_message().await?).await?;
            }
        };
        Err(reading.line.run(self, |due| path.timer.sleep_until(due), deliver).await)
    }

    async fn next_message(&mut self) -> Result<Received, LinkError> {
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
        self.set_within_frame(true);
        let read = self.arriving.read_body(&mut self.stream, length, self.source, || inbox.account(from));
        let is_timed = length > FREE_BYTES && (matches!(from, Peer::Client(_)) || self.source.is_secondary);
        let (body, reservation) = if is_timed { timeout(LARGE_FRAME, read).await?? } else { read.await? };
        let stamp = if self.is_stamped { Some(Stamp::read(&mut self.stream).await?) } else { None };
        self.set_within_frame(false);
        self.meter.count_received(&body);
        self.used.store(true, Relaxed);
        Ok(Received { body, following: self.take_buffered_frames(stamp), reservation, stamp })
    }

    fn set_within_frame(&self, is_within: bool) {
        if let Some((_, reading)) = self.delayed {
            reading.is_within_frame.store(is_within, Relaxed);
        }
    }

    /// On a stamped connection, takes only the frames that have this stamp too. The others arrive later.
    fn take_buffered_frames(&mut self, stamp: Option<Stamp>) -> Vec<u8> {
        let (stamp, mut frames) = (stamp.as_ref().map_or(&[][..], |stamp| &stamp.0), Vec::new());
        loop {
            let Some(body) = frame::bodies(self.stream.buffer()).next() else { return frames };
            let (frame, rest) = self.stream.buffer().split_at(frame::HEADER_BYTES + body.len());
            if !rest.starts_with(stamp) {
                return frames;
            }
            self.meter.count_received(body);
            frames.extend_from_slice(frame);
            self.stream.consume(frame.len() + stamp.len());
        }
    }
}

impl<S: AsyncRead + Unpin, I: Inbox> Departures for Reader<'_, S, I> {
    type Frame = Received;

    async fn next(&mut self) -> Result<(Received, usize, Instant), LinkError> {
        // A frame in the lab's simulated wide area counts as being on the wire, and not in our memory.
        let received = Received { reservation: Reservation::default(), ..self.next_message().await? };
        let bytes = received.body.len() + received.following.len();
        let sent = received.stamp.map_or_else(Instant::now, Stamp::instant);
        Ok((received, bytes, sent))
    }

    async fn arrival(&mut self, bytes: usize, sent: Instant) -> Option<Instant> {
        self.delayed?.0.carry(bytes, sent).await
    }
}

async fn deliver(
    (from, source): (Peer, Source),
    received: Received,
    arriving: &Arriving,
    replies: Option<&Outbox>,
    inbox: &impl Inbox,
) -> Result<(), LinkError> {
    let Received { body, following, mut reservation, .. } = received;
    let message = arriving.decode(&body, &mut reservation, source, || inbox.account(from)).await?;
    let bytes = body.len();
    drop(body);
    if let Some((outbox, (tag, content_bytes))) = replies.zip(message.chunk_asked_for()) {
        outbox.reserve(tag, content_bytes).await;
    }
    if following.is_empty() {
        inbox.deliver(from, message, bytes).await;
    } else {
        let following = frame::bodies(&following).map(|body| Ok((frame::decode(body)?, body.len())));
        let messages = std::iter::once(Ok((message, bytes))).chain(following);
        inbox.deliver_together(from, messages.collect::<Result<_, LinkError>>()?).await;
    }
    // Reading frames that are already decrypted never yields, so a flood of them would keep other links waiting.
    tokio::task::coop::consume_budget().await;
    Ok(())
}
