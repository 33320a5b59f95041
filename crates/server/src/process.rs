//! Settings of the server's whole process: logging, panics, limits and signals.

use std::io::{self, IsTerminal};
use std::sync::mpsc::Sender;
use std::{panic, process, thread};

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::Error;
use crate::main_loop::LOOP_THREAD;

/// The name of the thread that dials, makes handshakes and serves the monitor. A panic there ends one connection, and
/// nothing else.
pub(crate) const HANDSHAKE_THREAD: &str = "net-handshake";

/// Logs to standard error. `KEEL_LOG` chooses what is logged, as in `KEEL_LOG=debug`. `KEEL_LOG_FORMAT=json` makes
/// each line a JSON object.
pub fn log_to_stderr() {
    let filter = EnvFilter::try_from_env("KEEL_LOG").unwrap_or_else(|_| EnvFilter::new("warn,keel=info"));
    // The S3 gateway's parser logs every refusal as an error, and signatures at lower levels.
    let filter = filter.add_directive("s3s=off".parse().expect("it is a directive"));
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_target(false).with_writer(io::stderr);
    let logger = logger.log_internal_errors(false);
    let _ = match std::env::var("KEEL_LOG_FORMAT").as_deref() {
        Ok("json") => logger.json().flatten_event(true).try_init(),
        _ => logger.with_ansi(io::stderr().is_terminal()).try_init(),
    };
}

/// Exits when standard input closes. If the parent process holds the other end of that pipe, no server outlives it,
/// however it dies.
pub fn exit_with_parent() {
    thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        process::exit(0);
    });
}

/// Makes a panic fatal, except on the network's threads. A server that has lost a thread would look alive and do
/// nothing.
pub(crate) fn report_panics(fatal: Sender<Error>) {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        print(panic);
        let name = thread::current().name().unwrap_or("unnamed").to_owned();
        if ![LOOP_THREAD, keel_net::BULK_THREAD, keel_net::HELPER_THREAD, HANDSHAKE_THREAD]
            .contains(&name.as_str())
        {
            let _ = fatal.send(Error::Panicked(name));
        }
    }));
}

/// Catches SIGXFSZ, so that a write past the limit on file size fails as on a full disk, and does not silently kill
/// the server. Must be called within a tokio runtime.
pub(crate) fn survive_file_size_limit() {
    let _ = signal(SignalKind::from_raw(Signal::XFSZ.as_raw()));
}

/// Raises the limit on open files as far as the process may, and returns the new limit.
pub fn raise_file_limit() -> u64 {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// The process's limit of open files, and how it is shared. A quarter is kept for other servers, and for the files that are
/// being written.
#[derive(Clone, Copy)]
pub(crate) struct Descriptors(pub usize);

impl Descriptors {
    /// Two for handshakes, the monitor's, and the store's three.
    const POOLS: usize = 6;
    const LARGEST_POOL: usize = 1024;

    pub fn pool(self, most: usize) -> usize {
        most.min(self.0 / 16)
    }

    pub fn clients(self) -> usize {
        self.0 / 4 * 3 - Self::POOLS * self.pool(Self::LARGEST_POOL)
    }
}

/// Turns transparent huge pages off. The allocator asks for them, and each is then wholly resident, however little
/// of it is used.
pub fn refuse_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!("cannot do without huge pages, so memory may exceed its limit: {error}");
    }
}
