//! A client's threads for the extra stripes of bulk links, which carry the chunks of large files.
//!
//! A stripe keeps a thread busy for milliseconds at a time, and eight stripes can use several cores. So they are kept
//! off the threads that carry small saves and reads. A process that moves no large file never starts these threads.

use std::num::NonZero;
use std::sync::LazyLock;
use std::{io, thread};

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

use crate::LinkError;
use crate::stream::Stream;

/// The most bulk threads. Each encrypts and sends about a gigabyte a second.
pub(crate) const MOST_THREADS: usize = 4;

/// The name of the bulk threads. A panic there ends one connection, and nothing else.
pub const BULK_THREAD: &str = "net-bulk";

static BULK_RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let threads = cores.div_ceil(2).min(MOST_THREADS);
    Builder::new_multi_thread().worker_threads(threads).thread_name(BULK_THREAD).enable_all().build()
});

/// Moves a connection to these threads, and runs it until it ends or this future is dropped.
pub(crate) async fn run<T: Send + 'static, F: Future<Output = Result<T, LinkError>> + Send>(
    Stream { socket, session, tuning }: Stream,
    converse: impl FnOnce(Stream) -> F + Send + 'static,
) -> Result<T, LinkError> {
    let threads = BULK_RUNTIME.as_ref().map_err(|error| io::Error::from(error.kind()))?;
    let (socket, mut task) = (socket.into_std()?, JoinSet::new());
    let connection =
        async move { converse(Stream { socket: TcpStream::from_std(socket)?, session, tuning }).await };
    task.spawn_on(connection, threads.handle());
    task.join_next().await.and_then(Result::ok).unwrap_or(Err(LinkError::Closed))
}
