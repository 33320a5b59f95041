//! Standard input and output, for large files.

use std::os::fd::AsFd;

use tokio::io::{Stdin, Stdout};

pub fn input() -> Stdin {
    widened(tokio::io::stdin())
}

pub fn output() -> Stdout {
    widened(tokio::io::stdout())
}

/// Enlarges a pipe to 1 MiB. At the default size, two threads would wake for every 64 KiB. A stream that is not a
/// pipe is unchanged.
fn widened<T: AsFd>(stream: T) -> T {
    #[cfg(target_os = "linux")]
    rustix::pipe::fcntl_setpipe_size(&stream, 1 << 20).ok();
    stream
}
