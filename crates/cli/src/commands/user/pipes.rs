//! Standard input and output, for large files.

use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use tokio::io::{Stdin, Stdout};

static WAS_INPUT_CLOSED: AtomicBool = AtomicBool::new(false);
static WAS_OUTPUT_CLOSED: AtomicBool = AtomicBool::new(false);

/// Rust opens `/dev/null` in place of a closed stream before `main`, so this must run earlier still.
#[used]
#[expect(unsafe_code, reason = "nothing else runs before Rust's runtime")]
#[unsafe(link_section = ".init_array")]
static NOTE_CLOSED_STREAMS: extern "C" fn() = note_closed_streams;

extern "C" fn note_closed_streams() {
    WAS_INPUT_CLOSED.store(rustix::io::fcntl_getfd(rustix::stdio::stdin()).is_err(), Ordering::Relaxed);
    WAS_OUTPUT_CLOSED.store(rustix::io::fcntl_getfd(rustix::stdio::stdout()).is_err(), Ordering::Relaxed);
    // The first of these takes descriptor 0. It reads as empty too, but `/dev/stdin` cannot open a socket.
    if WAS_INPUT_CLOSED.load(Ordering::Relaxed)
        && let Ok((input, _)) = UnixStream::pair()
    {
        std::mem::forget(input);
    }
}

/// Fails if the command began with its input closed, which would otherwise pass for an empty file.
pub fn require_input() -> Result<()> {
    ensure!(
        !WAS_INPUT_CLOSED.load(Ordering::Relaxed),
        "standard input is closed, so there is nothing to save"
    );
    Ok(())
}

pub fn input() -> Stdin {
    widened(tokio::io::stdin())
}

pub fn output() -> Result<Stdout> {
    ensure!(!WAS_OUTPUT_CLOSED.load(Ordering::Relaxed), "standard output is closed");
    Ok(widened(tokio::io::stdout()))
}

/// Enlarges a pipe to 1 MiB. At the default size, two threads would wake for every 64 KiB. A stream that is not a
/// pipe is unchanged.
fn widened<T: AsFd>(stream: T) -> T {
    #[cfg(target_os = "linux")]
    rustix::pipe::fcntl_setpipe_size(&stream, 1 << 20).ok();
    stream
}
