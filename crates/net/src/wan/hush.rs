//! Keeps a socket from waking a server for frames that have only entered the lab's delay line.
//!
//! On a real link a frame wakes its reader once, when it arrives. Stamped frames lose nothing by being read late, and
//! none arrives before those that are in the line already. So while the line holds a frame, its socket is *hushed*, and
//! is read when the last one has arrived. Only a frame that finds the line empty wakes the server twice.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use tokio::net::TcpStream;

use super::Line;

/// A hushed socket still wakes its reader for this many bytes, so that no sender waits for room.
const LOUD_BYTES: i32 = 64 * 1024;

/// What a connection's reader shares with its socket.
#[derive(Default)]
pub(crate) struct Reading {
    pub line: Line,
    /// Set while a frame is partly read. It holds memory that others share, so its rest is read at once.
    pub is_within_frame: AtomicBool,
}

pub(crate) struct Hush {
    reading: Arc<Reading>,
    is_hushed: bool,
}

impl Hush {
    pub fn new(reading: Arc<Reading>) -> Self {
        Self { reading, is_hushed: false }
    }

    /// Call this whenever the runtime has found the socket not ready. Returns the size of a read, if there was one of
    /// bytes that came while the socket was hushed.
    pub fn before_waiting(&mut self, socket: &TcpStream, buffer: &mut Vec<u8>) -> io::Result<Option<usize>> {
        let may_hush = !self.reading.line.is_empty() && !self.reading.is_within_frame.load(Relaxed);
        if may_hush == self.is_hushed {
            return Ok(None);
        }
        if self.is_hushed {
            buffer.reserve_exact(LOUD_BYTES as usize);
            match rustix::io::read(socket, spare_capacity(buffer)) {
                Err(Errno::WOULDBLOCK) => {}
                read => return Ok(Some(read?)),
            }
        }
        self.is_hushed = may_hush;
        wake_for(socket, if may_hush { LOUD_BYTES } else { 1 }).map(|()| None)
    }
}

/// Linux reports the socket as ready at once if it holds that much already.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither socket2 nor rustix sets SO_RCVLOWAT")]
fn wake_for(socket: &TcpStream, bytes: i32) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    let (value, length) = ((&raw const bytes).cast(), size_of::<i32>() as libc::socklen_t);
    // SAFETY: the descriptor is open while `socket` is borrowed, and the kernel reads `length` bytes of `value`.
    let status =
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(not(target_os = "linux"))]
fn wake_for(_: &TcpStream, _: i32) -> io::Result<()> {
    Ok(())
}
