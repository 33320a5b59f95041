//! A socket that reads more than it was asked for, since rustls asks for only 4 KiB at a time.
//!
//! The buffer is freed whenever the socket has nothing to read. Nearly all of a server's thousands of clients are
//! silent at any moment, and their buffers would otherwise be most of their memory.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::probe_rtt::BbrRestarts;
use crate::tcp_info::TcpSampler;
use crate::wan::Hush;

const AHEAD_BYTES: usize = 32 * 1024;

pub(crate) struct ReadAhead {
    pub socket: TcpStream,
    /// Set once the connection's lane is known.
    pub bbr_restarts: Option<BbrRestarts>,
    /// Set on the connections of a primary that its pacers learn from.
    pub tcp_feedback: Option<TcpSampler>,
    /// Set in the lab, on a stamped connection with a steady delay.
    pub hush: Option<Hush>,
    buffer: Vec<u8>,
    /// How much of the buffer has been returned to the caller.
    taken: usize,
}

impl ReadAhead {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, bbr_restarts: None, tcp_feedback: None, hush: None, buffer: Vec::new(), taken: 0 }
    }

    fn socket_for_writing(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if let Some(restarts) = &mut self.bbr_restarts {
            restarts.before_write(&self.socket)?;
        }
        if let Some(tcp_feedback) = &mut self.tcp_feedback {
            tcp_feedback.before_write(&self.socket);
        }
        Ok(Pin::new(&mut self.socket))
    }

    fn poll_fill(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        let filled = self.poll_socket(context);
        if filled.is_pending()
            && let Some(hush) = &mut self.hush
            && let Some(bytes) = hush.before_waiting(&self.socket, &mut self.buffer)?
        {
            return Poll::Ready(Ok(bytes));
        }
        filled
    }

    fn poll_socket(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        std::task::ready!(self.socket.poll_read_ready(context))?;
        self.buffer.reserve_exact(AHEAD_BYTES);
        pin!(self.socket.read_buf(&mut self.buffer)).poll(context)
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.taken == this.buffer.len() {
            this.buffer.clear();
            this.taken = 0;
            if this.poll_fill(context)?.is_pending() {
                this.buffer = Vec::new();
                return Poll::Pending;
            }
        }
        let end = this.buffer.len().min(this.taken + out.remaining());
        out.put_slice(&this.buffer[this.taken..end]);
        this.taken = end;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ReadAhead {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.socket_for_writing()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.socket_for_writing()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_silent_socket_holds_no_buffer_and_loses_no_byte() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut reader = ReadAhead::new(listener.accept().await.unwrap().0);
        for size in [1, 5000, 3 * AHEAD_BYTES + 1] {
            let (sent, mut got) = (Vec::from_iter((0..size).map(|at| (at % 251) as u8)), vec![0; size]);
            let read = async {
                for piece in got.chunks_mut(4096) {
                    reader.read_exact(piece).await?;
                }
                Ok(())
            };
            tokio::try_join!(sender.write_all(&sent), read).unwrap();
            assert_eq!(got, sent);
            assert!(timeout(Duration::from_millis(1), reader.read_u8()).await.is_err());
            assert_eq!(reader.buffer.capacity(), 0);
        }
        drop(sender);
        assert_eq!(reader.read(&mut [0]).await.unwrap(), 0);
    }
}
