//! One connection of a server, once its handshake is over.

use std::convert::Infallible;
use std::net::TcpStream;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Instant;

use keel_machine::admission::Account;
use keel_wire::Lane;
use tokio::sync::oneshot;

use crate::accept::{Next, Reader};
use crate::outbox::Outbox;
use crate::session::{AHEAD_BYTES, Sent, Session};
use crate::socket::Tuning;
use crate::stream::Stream;
use crate::wan::Hush;
use crate::{Arrival, LinkError, Meter, hello};

pub(crate) struct Connection {
    pub(super) socket: TcpStream,
    session: Box<Session>,
    tuning: Tuning,
    pub(super) terms: Terms,
    /// Whether the socket may have bytes. It says so only when that changes.
    pub(super) is_readable: bool,
    /// Set once the peer has closed its side. The socket is then read to its end.
    pub(super) is_closing: bool,
    /// Why reading failed. The frames before that are still delivered.
    ended: Option<LinkError>,
}

/// What a connection is for.
pub(crate) struct Terms {
    pub side: Side,
    pub account: Account,
    pub lane: Lane,
    pub outbox: Arc<Outbox>,
    /// The connection is closed when the other end of this is dropped.
    pub lease: oneshot::Receiver<Infallible>,
    pub on_end: Box<dyn FnOnce(LinkError) + Send>,
}

pub(crate) enum Side {
    /// Nothing comes back on it but the welcome, whose time of arrival is sent here.
    Dialled(Option<oneshot::Sender<Instant>>),
    Accepted(Box<Reader>, Option<Hush>),
}

/// What a connection has for its thread.
pub(super) enum Reading {
    Message(Arrival),
    /// It has read once in this step, and the socket may have more.
    Step,
    /// Nothing, until the socket is ready or this time has come.
    Nothing(Option<Instant>),
}

impl Connection {
    /// Takes a stream from its runtime. If that fails, the connection has ended.
    pub fn new(stream: Stream, terms: Terms) -> Option<Self> {
        let (session, tuning) = (stream.session.into_inner(), stream.tuning.into_inner());
        match stream.socket.into_std() {
            Ok(socket) => Some(Self {
                socket,
                session,
                tuning,
                terms,
                is_readable: true,
                is_closing: false,
                ended: None,
            }),
            Err(error) => {
                (terms.on_end)(error.into());
                None
            }
        }
    }

    pub(super) fn end(mut self, why: LinkError) {
        self.terms.lease.close();
        (self.terms.on_end)(why);
    }

    /// Whether the connection is still wanted. If that changes, or a frame is queued, this waker is woken.
    pub(super) fn is_leased(&mut self, waker: &Waker) -> bool {
        Pin::new(&mut self.terms.lease).poll(&mut Context::from_waker(waker)).is_pending()
    }

    pub(super) fn reader(&mut self) -> Option<&mut Reader> {
        if let Side::Accepted(reader, _) = &mut self.terms.side { Some(reader) } else { None }
    }

    /// Asks again whose the connection is, since a client may be recognised, or caught misbehaving, at any time.
    pub(super) fn update_account(&mut self) {
        if !matches!(self.terms.account, Account::Server(_))
            && let Some(account) = self.reader().map(|reader| reader.account())
            && account != self.terms.account
        {
            self.terms.account = account;
            self.terms.outbox.charge_to(account);
        }
    }

    pub(super) fn write(&mut self, now: Instant, meter: &Meter) -> Result<Sent, LinkError> {
        self.session.transmit(now, &self.terms.outbox, &mut self.tuning.writer(&self.socket), meter)
    }

    /// The next message. This reads the socket if need be, unless it `has_read` in this step.
    pub(super) fn read(&mut self, now: Instant, has_read: &mut bool) -> Result<Reading, LinkError> {
        let Self { socket, session, terms, is_readable, is_closing, ended, .. } = self;
        let Side::Accepted(reader, hush) = &mut terms.side else { return self.read_welcome(now) };
        loop {
            let wanted = match reader.next(now, &mut session.frames, &terms.outbox)? {
                Next::Message(arrival) => return Ok(Reading::Message(arrival)),
                Next::Wait(until) => return Ok(Reading::Nothing(Some(until))),
                Next::Bytes(wanted) => wanted,
            };
            if let Some(why) = ended.take_if(|_| !reader.has_frames_in_flight()) {
                return Err(why);
            }
            // A frame that is partly read holds memory that others share, so its rest is read at once.
            let may_hush = reader.has_frames_in_flight() && session.frames.is_empty();
            *is_readable |= !*has_read && !may_hush && hush.as_ref().is_some_and(Hush::is_on);
            if ended.is_some() || !*is_readable {
                hush.iter_mut().try_for_each(|hush| hush.set(socket, may_hush))?;
                return Ok(Reading::Nothing(reader.deadline()));
            }
            if std::mem::replace(has_read, true) {
                return Ok(Reading::Step);
            }
            match session.receive(&*socket, wanted) {
                Ok(has_more) => *is_readable = has_more || *is_closing,
                Err(why) => *ended = Some(why),
            }
        }
    }

    fn read_welcome(&mut self, now: Instant) -> Result<Reading, LinkError> {
        let Self { socket, session, terms, .. } = self;
        let has_more = session.receive(&*socket, AHEAD_BYTES)? || self.is_closing;
        if let Side::Dialled(welcomed @ Some(_)) = &mut terms.side
            && let Some(arrival) =
                hello::take_welcome(now, &mut session.frames, session.stamp_ahead.is_some())?
        {
            welcomed.take().map(|welcomed| welcomed.send(arrival));
        }
        if matches!(terms.side, Side::Dialled(None)) && !session.frames.is_empty() {
            return Err(LinkError::Garbage);
        }
        Ok(if has_more { Reading::Step } else { Reading::Nothing(None) })
    }
}
