//! What a server arranges for its whole process.

use std::io::{self, IsTerminal};
use std::sync::mpsc::Sender;
use std::{panic, process, thread};

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::Error;

/// The threads of the network. A panic there ends one connection, and nothing else.
pub(crate) const NETWORK_THREAD: &str = "net";

/// `KEEL_LOG` chooses what is logged, as in `KEEL_LOG=debug`. `KEEL_LOG_FORMAT=json` makes each line an object.
pub fn log_to_stderr() {
    let filter = EnvFilter::try_from_env("KEEL_LOG").unwrap_or_else(|_| EnvFilter::new("warn,keel=info"));
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_target(false).with_writer(io::stderr);
    let logger = logger.log_internal_errors(false);
    let _ = match std::env::var("KEEL_LOG_FORMAT").as_deref() {
        Ok("json") => logger.json().flatten_event(true).try_init(),
        _ => logger.with_ansi(io::stderr().is_terminal()).try_init(),
    };
}

/// Exits when standard input closes. A parent that holds the other end of that pipe then leaves no
/// server behind, however it dies.
pub fn exit_with_parent() {
    thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        process::exit(0);
    });
}

/// A server that has lost a thread would look alive and do nothing, so it stops instead.
pub(crate) fn report_panics(fatal: Sender<Error>) {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        print(panic);
        let name = thread::current().name().unwrap_or("unnamed").to_owned();
        if ![NETWORK_THREAD, keel_net::BULK_THREAD, keel_net::HANDSHAKE_THREAD].contains(&name.as_str()) {
            let _ = fatal.send(Error::Panicked(name));
        }
    }));
}

/// A write past the limit on a file's size then fails as on a full disk, rather than killing the server
/// without a word. Must be called within a tokio runtime.
pub(crate) fn survive_file_size_limit() {
    let _ = signal(SignalKind::from_raw(Signal::XFSZ.as_raw()));
}

/// Takes all the open files that the process is allowed, and says how many that is.
pub fn raise_file_limit() -> u64 {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// The allocator asks for them, and each is then resident whole, however little of it is used.
pub(crate) fn refuse_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!("cannot do without huge pages, so memory may exceed its limit: {error}");
    }
}
