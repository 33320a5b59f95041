//! One end of a connection: TLS and frames, with no socket and no clock of its own.
//!
//! A client's tasks and a server's [`Sockets`](crate::Sockets) both drive it, with sockets that never block.

use std::cell::RefCell;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::time::{Duration, Instant};

use crate::deframer::Deframer;
use crate::outbox::Outbox;
use crate::wan::Stamp;
use crate::{LinkError, Meter};

/// What any connection may read at once. It counts as part of the connection's fixed cost.
pub(crate) const AHEAD_BYTES: usize = 32 * 1024;

/// The most that one step reads or writes. That takes about a quarter of a millisecond.
pub(crate) const STEP_BYTES: usize = 256 * 1024;

/// The most that is encrypted for one system call. A connection whose peer does not read holds this much beside its
/// outbox.
const WRITE_BYTES: usize = 64 * 1024;

/// A peer that accepts no byte for this long is disconnected.
pub(crate) const STALL: Duration = Duration::from_secs(10);

thread_local! {
    /// All of a thread's connections read into this, since rustls would ask the socket for only 4 KiB at a time.
    static CIPHERTEXT: RefCell<Box<[u8]>> = RefCell::new(vec![0; STEP_BYTES].into());
}

pub(crate) struct Session {
    pub tls: rustls::Connection,
    pub frames: Deframer,
    /// In the lab: each frame is followed by a stamp, which is this far ahead of its writing.
    pub stamp_ahead: Option<Duration>,
    /// How much of the outbox's first frame has been encrypted.
    encrypted: usize,
    /// Since when the socket has taken nothing.
    blocked: Option<Instant>,
}

/// Why [`Session::transmit`] stopped.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Sent {
    /// All that is due has been written. In the lab, a frame may be due later.
    All { next_due: Option<Instant> },
    /// A whole step has been written, and there may be more.
    Step,
    /// The socket is full. Try again when it has room, and at this time in any case.
    Blocked { until: Instant },
}

impl Session {
    pub fn new(tls: impl Into<rustls::Connection>) -> Box<Self> {
        let mut tls = tls.into();
        tls.set_buffer_limit(None);
        Box::new(Self { tls, frames: Deframer::default(), stamp_ahead: None, encrypted: 0, blocked: None })
    }

    /// Reads the socket once, for at most `most` bytes, into [`Self::frames`]. Returns whether it may have more.
    pub fn receive(&mut self, mut socket: impl Read, most: usize) -> Result<bool, LinkError> {
        CIPHERTEXT.with_borrow_mut(|buffer| match socket.read(&mut buffer[..most]) {
            Ok(0) => Err(LinkError::Closed),
            Ok(read) => self.decrypt(&buffer[..read]).map(|()| read == most),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            Err(error) => Err(error.into()),
        })
    }

    fn decrypt(&mut self, mut bytes: &[u8]) -> Result<(), LinkError> {
        if !self.tls.is_handshaking() {
            self.frames.make_room(bytes.len());
        }
        while !bytes.is_empty() {
            // After the peer's closing alert, rustls takes no more.
            if self.tls.read_tls(&mut bytes)? == 0 {
                return Err(LinkError::Closed);
            }
            self.tls.process_new_packets().map_err(io::Error::other)?;
            let mut plaintext = self.tls.reader();
            while let Ok(record @ [_, ..]) = plaintext.fill_buf() {
                self.frames.push(record);
                let length = record.len();
                plaintext.consume(length);
            }
        }
        Ok(())
    }

    /// Writes the outbox's frames that are due, for at most one step. Many small frames take one system call.
    pub fn transmit(
        &mut self,
        now: Instant,
        outbox: &Outbox,
        socket: &mut impl Write,
        meter: &Meter,
    ) -> Result<Sent, LinkError> {
        let mut writes = 0..STEP_BYTES / WRITE_BYTES;
        while self.flush(socket)? {
            if writes.next().is_none() {
                return Ok(Sent::Step);
            }
            let mut frames = match outbox.take(now, self.encrypted + WRITE_BYTES) {
                Ok(frames) => frames,
                Err(next_due) => return Ok(Sent::All { next_due }),
            };
            let encrypted = self.encrypt(&frames);
            let unfinished = frames.pop_if(|_| self.encrypted > 0);
            meter.count_sent(&frames);
            outbox.finish(&frames, unfinished.map(|frame| (now, frame)));
            encrypted?;
        }
        let until = *self.blocked.get_or_insert(now) + STALL;
        if now < until { Ok(Sent::Blocked { until }) } else { Err(LinkError::TimedOut) }
    }

    /// Encrypts one write's worth of these frames. Only the last may be left unfinished.
    fn encrypt(&mut self, frames: &[crate::Frame]) -> io::Result<()> {
        // Each write has a new stamp, so that the time which a slow sender takes is not hidden in the delay.
        let stamp = self.stamp_ahead.map(Stamp::after);
        let (mut slices, mut room) = (Vec::with_capacity(2 * frames.len() + 1), WRITE_BYTES);
        for frame in frames {
            let span = self.encrypted..frame.size().min(self.encrypted + room);
            room -= span.len();
            self.encrypted = if span.end == frame.size() { 0 } else { span.end };
            slices.extend(frame.slice(span).map(IoSlice::new));
            slices.extend(stamp.iter().filter(|_| self.encrypted == 0).map(|stamp| IoSlice::new(&stamp.0)));
        }
        self.tls.writer().write_vectored(&slices).map(drop)
    }

    /// Writes what has been encrypted. False if the socket has no room for all of it.
    pub fn flush(&mut self, socket: &mut impl Write) -> Result<bool, LinkError> {
        while self.tls.wants_write() {
            match self.tls.write_tls(socket) {
                Ok(0) => return Err(LinkError::Closed),
                Ok(_) => self.blocked = None,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use keel_wire::FRAME_BYTES;

    use super::*;
    use crate::deframer::Front;
    use crate::tls::{self, Credentials};
    use crate::{Frame, random_key};

    /// A socket with room for this many more bytes.
    struct Narrow(Vec<u8>, usize);

    impl Write for Narrow {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            let taken = bytes.len().min(self.1);
            self.0.extend(&bytes[..taken]);
            self.1 -= taken;
            if taken == 0 { Err(ErrorKind::WouldBlock.into()) } else { Ok(taken) }
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    /// A dialer's session and an acceptor's, after their handshake.
    fn pair() -> [Box<Session>; 2] {
        let (key, dialer) = (random_key(), Credentials::new(&random_key()));
        let mut ends = [
            tls::dial(&dialer.connector(key.public())).unwrap(),
            tls::accept(&Credentials::new(&key).acceptor()).unwrap(),
        ];
        for from in [0, 1, 0] {
            let mut bytes = Vec::new();
            ends[from].flush(&mut bytes).unwrap();
            ends[1 - from].decrypt(&bytes).unwrap();
        }
        ends
    }

    #[test]
    fn a_peer_that_never_reads_is_dropped_and_one_that_reads_slowly_is_not() {
        let ([mut session, _], outbox, began) = (pair(), Outbox::default(), Instant::now());
        while outbox.push(Frame::of(&vec![0u8; 100_000]).unwrap(), began) {}
        let mut transmit = |after, room| {
            session.transmit(began + after, &outbox, &mut Narrow(Vec::new(), room), &Meter::default())
        };
        assert_eq!(transmit(Duration::ZERO, 1024), Ok(Sent::Blocked { until: began + STALL }));
        assert_eq!(transmit(STALL, 1), Ok(Sent::Blocked { until: began + 2 * STALL }));
        assert_eq!(transmit(2 * STALL, 0), Err(LinkError::TimedOut));
        outbox.discard_due_by(began + 2 * STALL);
        assert_eq!(outbox.backlog(), 0);
    }

    #[test]
    fn a_frame_that_one_connection_left_unfinished_is_sent_whole_by_the_next() {
        let (outbox, now, value) = (Outbox::default(), Instant::now(), vec![7u8; 3 * WRITE_BYTES]);
        outbox.push(Frame::of(&value).unwrap(), now);
        for (room, is_whole) in [(WRITE_BYTES, false), (usize::MAX, true)] {
            let ([mut sender, mut receiver], mut socket) = (pair(), Narrow(Vec::new(), room));
            sender.transmit(now, &outbox, &mut socket, &Meter::default()).unwrap();
            receiver.decrypt(&socket.0).unwrap();
            let front = receiver.frames.front(FRAME_BYTES, false).unwrap();
            assert_eq!(matches!(front, Front::Whole { body, .. } if body[4..] == value), is_whole);
        }
        assert_eq!(outbox.backlog(), 0);
    }
}
