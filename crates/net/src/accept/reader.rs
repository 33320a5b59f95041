//! Turns the frames of one accepted connection into messages, and says when it may be read. It does no IO.
//!
//! Reading pauses while a frame lacks memory, or while the peer is not reading our replies.

use std::sync::Arc;
use std::time::{Duration, Instant};

use keel_machine::Peer;
use keel_machine::admission::Account;
use keel_machine::inbound::waiting::next_try;

use super::arriving::{Arriving, FREE_BYTES, Reservation, Source};
use crate::deframer::{Deframer, Front};
use crate::dial::IDLE;
use crate::outbox::Outbox;
use crate::session::{AHEAD_BYTES, STEP_BYTES};
use crate::wan::Line;
use crate::{Arrival, Inbox, LinkError, Meter, padding};

/// How long a large frame of a client or a secondary may take to arrive, since it holds memory that others share.
const LARGE_FRAME: Duration = Duration::from_secs(60);

/// A client that sends nothing for this long is disconnected. A server may be keeping a silent link warm.
const SILENT_CLIENT: Duration = IDLE.saturating_mul(5);

/// How long a message that was [put back](Reader::put_back) rests, since each try decodes it again.
const PUT_BACK_FOR: Duration = Duration::from_millis(500);

/// What all the readers of a server share.
pub(crate) struct Reception {
    pub inbox: Arc<dyn Inbox>,
    pub(super) arriving: Arc<Arriving>,
    pub meter: Arc<Meter>,
    pub client_frame_bytes: usize,
}

pub(crate) struct Reader {
    reception: Arc<Reception>,
    from: Peer,
    source: Source,
    padding: padding::Allowance,
    /// The memory of the frame that is arriving.
    arriving: Reservation,
    /// The memory of the last message, which is kept until the inbox has taken it.
    delivering: Reservation,
    /// The bytes of the last message, if it was put back, and when to decode them again.
    put_back: Option<(Vec<u8>, Instant)>,
    /// A request for a chunk that waits for room for its reply.
    download: Option<Box<Arrival>>,
    /// When the last frame was complete, or the large one that is arriving began.
    heard: Instant,
    is_within_large_frame: bool,
    lacks_room_since: Option<Instant>,
    /// In the lab: whether frames bear stamps, and the line that delays them.
    is_stamped: bool,
    line: Option<Line>,
}

/// What a [`Reader`] has, or needs.
pub(crate) enum Next {
    Message(Arrival),
    /// At most this many more bytes from the socket.
    Bytes(usize),
    /// Nothing may be read before this time.
    Wait(Instant),
}

impl Reader {
    pub(super) fn new(now: Instant, reception: Arc<Reception>, from: Peer, source: Source) -> Self {
        Self {
            from,
            source,
            padding: padding::Allowance::new(from, source.lane),
            arriving: Reservation::new(&reception.arriving, source),
            delivering: Reservation::new(&reception.arriving, source),
            reception,
            put_back: None,
            download: None,
            heard: now,
            is_within_large_frame: false,
            lacks_room_since: None,
            is_stamped: false,
            line: None,
        }
    }

    pub(super) fn in_the_lab(self, is_stamped: bool, line: Option<Line>) -> Self {
        Self { is_stamped, line, ..self }
    }

    pub fn inbox(&self) -> Arc<dyn Inbox> {
        Arc::clone(&self.reception.inbox)
    }

    pub fn account(&self) -> Account {
        self.reception.inbox.account(self.from)
    }

    pub fn has_frames_in_flight(&self) -> bool {
        self.line.as_ref().is_some_and(|line| !line.is_empty())
    }

    /// When to call [`Self::next`] even if no bytes come.
    pub fn deadline(&self) -> Option<Instant> {
        self.line.as_ref().and_then(Line::due).or(self.time_limit().map(|(limit, _)| limit))
    }

    fn time_limit(&self) -> Option<(Instant, LinkError)> {
        let is_client = matches!(self.from, Peer::Client(_));
        if self.is_within_large_frame && (is_client || self.source.is_secondary) {
            return Some((self.heard + LARGE_FRAME, LinkError::TimedOut));
        }
        is_client.then(|| (self.heard + SILENT_CLIENT, LinkError::Idle))
    }

    /// Takes back a message that the inbox cannot take yet, if it holds memory that all primaries share. Any other is returned.
    pub fn put_back(&mut self, now: Instant, arrival: Arrival) -> Option<Arrival> {
        if !self.delivering.give_way(arrival.memory_bytes) {
            return Some(arrival);
        }
        self.put_back = Some((keel_proof::encode(&*arrival.message), now + PUT_BACK_FOR));
        None
    }

    /// Call this only once the last message is taken or put back. `replies` is the connection's outbox.
    pub fn next(&mut self, now: Instant, frames: &mut Deframer, replies: &Outbox) -> Result<Next, LinkError> {
        let next = match self.download.take() {
            Some(download) => Some(Next::Message(*download)),
            None if replies.is_roomy() => self.next_message(now, frames)?,
            None => None,
        };
        let reserve = |(tag, content_bytes)| replies.try_reserve(now, tag, content_bytes);
        match next {
            Some(Next::Message(arrival))
                if matches!(self.from, Peer::Client(_))
                    && !arrival.message.chunk_asked_for().is_none_or(reserve) =>
            {
                self.download = Some(Box::new(arrival));
            }
            Some(next) => {
                self.lacks_room_since = None;
                return Ok(next);
            }
            None => {}
        }
        Ok(Next::Wait(next_try(*self.lacks_room_since.get_or_insert(now), now)))
    }

    /// `None` if memory is lacking.
    fn next_message(&mut self, now: Instant, frames: &mut Deframer) -> Result<Option<Next>, LinkError> {
        let (from, Reception { inbox, meter, client_frame_bytes, .. }) = (self.from, &*self.reception);
        let is_client = matches!(from, Peer::Client(_));
        let limit = if is_client { *client_frame_bytes } else { keel_wire::FRAME_BYTES };
        let account = || inbox.account(from);
        let arrival =
            |(message, memory_bytes), wire_bytes| Arrival { from, message, wire_bytes, memory_bytes };
        if let Some((body, due)) = &self.put_back {
            if now < *due {
                return Ok(Some(Next::Wait(*due)));
            }
            let next =
                self.delivering.decode(body, account)?.map(|it| Next::Message(arrival(it, body.len())));
            self.put_back.take_if(|_| next.is_some());
            return Ok(next);
        }
        self.delivering.release();
        let part = loop {
            if let Some(line) = &mut self.line {
                if let Some(body) = line.arrived(now) {
                    let Some(decoded) = self.delivering.decode(body, account)? else { return Ok(None) };
                    let arrival = arrival(decoded, body.len());
                    line.pop(now);
                    return Ok(Some(Next::Message(arrival)));
                }
                if !line.has_room() {
                    return Ok(line.due().map(Next::Wait));
                }
            }
            let (body, stamp, size) = match frames.front(limit, self.is_stamped)? {
                Front::Whole { body, stamp, size } => (body, stamp, size),
                Front::Part { length, arrived } => break Some((length, arrived)),
                Front::Nothing => break None,
            };
            let mut next = None;
            if self.padding.covers(body) {
                // It has done its work by arriving.
            } else if let Some(line) = &mut self.line {
                // A frame in the lab's simulated wide area counts as being on the wire, and not in our memory.
                line.enter(now, body.to_vec(), stamp.map_or(now, |stamp| stamp.instant()));
            } else {
                let Some(decoded) = self.arriving.decode(body, account)? else { return Ok(None) };
                std::mem::swap(&mut self.arriving, &mut self.delivering);
                next = Some(Next::Message(arrival(decoded, body.len())));
            }
            meter.count_received(body);
            frames.pop(size);
            self.arriving.release();
            (self.heard, self.is_within_large_frame) = (now, false);
            if next.is_some() {
                return Ok(next);
            }
        };
        let (length, arrived) = part.unwrap_or_default();
        if length > FREE_BYTES && !self.is_within_large_frame {
            (self.heard, self.is_within_large_frame) = (now, true);
        }
        if let Some((_, why)) = self.time_limit().filter(|(limit, _)| *limit <= now) {
            return Err(why);
        }
        let Some(room) = self.arriving.room(length, arrived, account) else { return Ok(None) };
        frames.make_room(if room > AHEAD_BYTES { room + AHEAD_BYTES } else { 0 });
        // Few primaries may lie, so theirs can be a larger fixed cost.
        let least = if is_client || self.source.is_secondary { AHEAD_BYTES } else { STEP_BYTES / 2 };
        Ok(Some(Next::Bytes(room.clamp(least, STEP_BYTES))))
    }
}
