//! Exit codes, which scripts rely on.

use std::fmt;
use std::io::{self, Write};
use std::process::ExitCode;

use keel_client::{Class, Error, printable};
use keel_sync::{Conflict, Crowded, Waits, keel_cause};

pub const CODES: &str = "\
Exit codes:
  1  a fault on this machine    4  conflict                                 7  verification failed
  2  usage                      5  unavailable, or the outcome is unknown   8  the cluster needs attention
  3  not found                  6  denied";

/// What a shell reports for a program that SIGPIPE ended, as in `keel cat ... | head`.
const READER_LEFT: u8 = 141;

/// Arguments that parse, but make no sense together.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Usage(pub String);

pub fn usage<T>(why: impl Into<String>) -> anyhow::Result<T> {
    Err(Usage(why.into()).into())
}

/// Evidence that does not prove what it was meant to prove.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Mismatch(pub String);

pub fn mismatch<T>(why: impl Into<String>) -> anyhow::Result<T> {
    Err(Mismatch(why.into()).into())
}

/// An error of the client library, reworded to suit the command.
#[derive(Debug, thiserror::Error)]
#[error("{why}")]
pub struct Reworded {
    pub why: String,
    pub class: Class,
}

pub fn absent<T>(why: impl Into<String>) -> anyhow::Result<T> {
    Err(Reworded { why: why.into(), class: Class::NotFound }.into())
}

/// Fails a job that some rings or servers were not there for.
pub fn unavailable<T>(why: impl Into<String>) -> anyhow::Result<T> {
    Err(Reworded { why: why.into(), class: Class::Unavailable }.into())
}

pub fn is_unavailable(error: &anyhow::Error) -> bool {
    class(error) == Some(Class::Unavailable)
}

/// See [`keel::Error::without_ticket`].
pub fn without_ticket(error: anyhow::Error) -> anyhow::Error {
    if !matches!(keel_cause(&error), Some(Error::Unknown { .. })) {
        return error;
    }
    let unknown = error.downcast::<Error>().map(keel::Error::from).or_else(anyhow::Error::downcast);
    unknown.map_or_else(|other| other, |unknown| unknown.without_ticket().into())
}

pub fn is_not_found(error: &anyhow::Error) -> bool {
    class(error) == Some(Class::NotFound)
}

/// Whether the library has met a fault on this machine.
pub fn is_of_the_library_here(error: &anyhow::Error) -> bool {
    error.downcast_ref().map(keel::Error::kind) == Some(keel::ErrorKind::Local)
}

pub fn is_unverified(error: &anyhow::Error) -> bool {
    class(error) == Some(Class::Unverified)
}

/// Orders errors from the mildest to the gravest, which sets a command's exit code.
pub fn gravity(error: &anyhow::Error) -> u8 {
    match class(error) {
        Some(Class::Conflict) => 0,
        None | Some(Class::Local) => 1,
        Some(Class::Usage) => 2,
        Some(Class::NotFound) => 3,
        Some(Class::Denied) => 4,
        Some(Class::Unavailable) => 5,
        Some(Class::Unverified) => 6,
    }
}

pub fn has_reader_left(error: &anyhow::Error) -> bool {
    io_kind(error) == Some(io::ErrorKind::BrokenPipe)
}

pub fn report(result: anyhow::Result<()>, json: bool) -> ExitCode {
    let Err(error) = result else { return ExitCode::SUCCESS };
    if has_reader_left(&error) {
        return ExitCode::from(READER_LEFT);
    }
    warn(&error, json);
    ExitCode::from(code(&error))
}

pub fn warn(error: &anyhow::Error, json: bool) {
    let unknown =
        if let Some(Error::Unknown { request, .. }) = keel_cause(error) { Some(request) } else { None };
    if json {
        let (message, request) = (format!("{error:#}"), unknown.map(ToString::to_string));
        let line = serde_json::json!({ "error": message, "code": code(error), "request": request });
        _ = writeln!(io::stderr(), "{line}");
    } else {
        note!("keel: {error:#}{}", unknown.map_or("", |_| "; `keel outcome ADDRESS REQUEST` asks again"));
    }
}

/// Prints a message on standard error, with [`write_note`].
macro_rules! note {
    ($($message:tt)+) => {
        $crate::commands::user::exit::write_note(format_args!($($message)+))
    };
}
pub(crate) use note;

/// Escapes the message, which may hold a name that someone else chose. A failure to write it, as on a full disk, must
/// not stop the work or change the exit code.
pub fn write_note(message: fmt::Arguments) {
    let lines: Vec<_> = message.to_string().split('\n').map(|line| printable(line) + "\n").collect();
    _ = io::stderr().write_all(lines.concat().as_bytes());
}

fn class(error: &anyhow::Error) -> Option<Class> {
    keel_cause(error)
        .map(Error::class)
        .or(error.downcast_ref().map(keel_admin::Error::class))
        .or(error.downcast_ref::<Reworded>().map(|reworded| reworded.class))
        .or(error.is::<Usage>().then_some(Class::Usage))
        .or(error.is::<Mismatch>().then_some(Class::Unverified))
        .or(error.is::<Crowded>().then_some(Class::Unavailable))
        .or((error.is::<Conflict>() || error.is::<Waits>()).then_some(Class::Conflict))
}

fn code(error: &anyhow::Error) -> u8 {
    match class(error) {
        None | Some(Class::Local) => 1,
        Some(Class::Usage) => 2,
        Some(Class::NotFound) => 3,
        Some(Class::Conflict) => 4,
        Some(Class::Unavailable) => 5,
        Some(Class::Denied) => 6,
        Some(Class::Unverified) => 7,
    }
}

fn io_kind(error: &anyhow::Error) -> Option<io::ErrorKind> {
    match keel_cause(error) {
        Some(Error::Io { cause, .. }) => Some(cause.kind()),
        _ => error.downcast_ref().map(io::Error::kind),
    }
}
