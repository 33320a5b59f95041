//! Separate threads for work that would hold up votes: incoming handshakes, and the extra stripes of bulk links,
//! which carry the chunks of large files.
//!
//! A stripe keeps a thread busy for milliseconds at a time, and eight stripes can use several cores. The threads
//! that carry votes and small reads are few on purpose, so the stripes get their own. A process that moves no large
//! file never starts the bulk threads.

use std::num::NonZero;
use std::os::fd::AsFd;
use std::sync::LazyLock;
use std::{io, thread};

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

use crate::LinkError;
use crate::socket::Stream;

/// The most bulk threads. Each encrypts and sends about a gigabyte a second.
pub(crate) const MOST_THREADS: usize = 4;

/// The name of the bulk threads. A panic there ends one connection, and nothing else.
pub const BULK_THREAD: &str = "net-bulk";

/// The name of the handshake thread. A panic there also ends only one connection.
pub const HANDSHAKE_THREAD: &str = "net-handshake";

pub(crate) static HANDSHAKE_RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(1).thread_name(HANDSHAKE_THREAD).enable_all().build()
});

pub(crate) static BULK_RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let threads = cores.div_ceil(2).min(MOST_THREADS);
    Builder::new_multi_thread().worker_threads(threads).thread_name(BULK_THREAD).enable_all().build()
});

/// Runs a connection on these threads, until it ends or this future is dropped. The connection must [`adopt`] its
/// socket.
pub(crate) async fn run<T: Send + 'static>(
    threads: &io::Result<Runtime>,
    connection: impl Future<Output = Result<T, LinkError>> + Send + 'static,
) -> Result<T, LinkError> {
    let threads = threads.as_ref().map_err(|error| io::Error::from(error.kind()))?;
    let mut task = JoinSet::new();
    task.spawn_on(connection, threads.handle());
    task.join_next().await.and_then(Result::ok).unwrap_or(Err(LinkError::Closed))
}

/// Moves a socket to the current runtime, from the runtime that opened it.
pub(crate) fn adopt(stream: &mut Stream) -> io::Result<()> {
    let socket = &mut stream.socket;
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}
