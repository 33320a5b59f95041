//! Keeps a socket from waking a server for frames that have only entered the lab's delay line.
//!
//! On a real link a frame wakes its reader once, when it arrives. Stamped frames lose nothing by being read late, and
//! none arrives before those that are in the line already. So while the line holds a frame, its socket is *hushed*, and
//! is read when the last one has arrived. Only a frame that finds the line empty wakes the server twice.

use std::io;
use std::net::TcpStream;

/// A hushed socket still wakes its reader for this many bytes, so that no sender waits for room.
const LOUD_BYTES: i32 = 64 * 1024;

#[derive(Default)]
pub(crate) struct Hush {
    is_on: bool,
}

impl Hush {
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    pub fn set(&mut self, socket: &TcpStream, is_on: bool) -> io::Result<()> {
        let has_changed = std::mem::replace(&mut self.is_on, is_on) != is_on;
        if has_changed { wake_for(socket, if is_on { LOUD_BYTES } else { 1 }) } else { Ok(()) }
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
