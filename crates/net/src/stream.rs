//! A [`Session`] on one of tokio's sockets. Every handshake runs on one, and so does all of a client's connection.

use std::convert::Infallible;
use std::io::{self, ErrorKind, Write};
use std::time::Instant;

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::task::yield_now;
use tokio::time::timeout_at;

use crate::deframer::Deframer;
use crate::outbox::Outbox;
use crate::session::{AHEAD_BYTES, Sent, Session};
use crate::socket::Tuning;
use crate::{Frame, LinkError, Meter};

pub(crate) struct Stream {
    pub socket: TcpStream,
    /// One task reads and writes, so nobody waits for these locks.
    pub session: Mutex<Box<Session>>,
    pub tuning: Mutex<Tuning>,
}

impl Stream {
    pub async fn handshake(socket: TcpStream, session: Box<Session>) -> Result<Self, LinkError> {
        let stream = Self { socket, session: session.into(), tuning: Mutex::default() };
        while stream.session.lock().tls.is_handshaking() {
            stream.flush().await?;
            if let Err(error) = stream.receive(AHEAD_BYTES).await {
                // The alert tells the peer what was wrong.
                _ = stream.session.lock().flush(&mut &*SockRef::from(&stream.socket));
                return Err(error);
            }
        }
        Ok(stream)
    }

    /// Sends a greeting, which has no stamp.
    pub async fn greet(&self, greeting: &Frame) -> Result<(), LinkError> {
        greeting.parts().try_for_each(|part| self.session.lock().tls.writer().write_all(part))?;
        self.flush().await
    }

    async fn flush(&self) -> Result<(), LinkError> {
        let flush = || self.session.lock().flush(&mut &*SockRef::from(&self.socket));
        while !self.when_ready(Interest::WRITABLE, flush, |is_done| !is_done).await? {}
        Ok(())
    }

    /// Waits for bytes, and reads at most so many into the session's frames.
    pub async fn receive(&self, most: usize) -> Result<(), LinkError> {
        let receive = || self.session.lock().receive(&*SockRef::from(&self.socket), most);
        self.when_ready(Interest::READABLE, receive, |has_more| !has_more).await.map(drop)
    }

    /// Reads until `take` finds what it wants among the frames.
    pub async fn receive_until<T>(
        &self,
        take: impl Fn(&mut Deframer) -> Result<Option<T>, LinkError>,
    ) -> Result<T, LinkError> {
        loop {
            if let Some(found) = take(&mut self.session.lock().frames)? {
                return Ok(found);
            }
            self.receive(AHEAD_BYTES).await?;
        }
    }

    /// Writes the outbox's frames, until the connection fails.
    pub async fn pump(&self, outbox: &Outbox, meter: &Meter) -> Result<Infallible, LinkError> {
        let transmit = || {
            let mut tuning = self.tuning.lock();
            self.session.lock().transmit(Instant::now(), outbox, &mut tuning.writer(&self.socket), meter)
        };
        let step =
            || self.when_ready(Interest::WRITABLE, transmit, |sent| matches!(sent, Sent::Blocked { .. }));
        let mut sent = step().await?;
        loop {
            sent = match sent {
                Sent::All { .. } => {
                    outbox.filled().await;
                    transmit()
                }
                Sent::Step => {
                    yield_now().await;
                    transmit()
                }
                Sent::Blocked { until } => {
                    timeout_at(until.into(), step()).await.unwrap_or_else(|_| transmit())
                }
            }?;
        }
    }

    /// Waits until the socket seems ready, and uses it once. `is_spent` tells whether it has ceased to be ready.
    async fn when_ready<T>(
        &self,
        interest: Interest,
        io: impl Fn() -> Result<T, LinkError>,
        is_spent: impl Fn(&T) -> bool,
    ) -> Result<T, LinkError> {
        loop {
            // A socket that is always ready must not keep the thread's other tasks waiting.
            tokio::task::coop::cooperative(self.socket.ready(interest)).await?;
            let mut result = None;
            let _: io::Result<()> = self.socket.try_io(interest, || match result.insert(io()) {
                Ok(outcome) if is_spent(outcome) => Err(ErrorKind::WouldBlock.into()),
                _ => Ok(()),
            });
            if let Some(result) = result {
                return result;
            }
        }
    }
}
