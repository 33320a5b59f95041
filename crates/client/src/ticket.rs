//! The name by which a person can later ask what became of an update.

use std::fmt;
use std::str::FromStr;

use keel_proof::{Hash, Key, RequestKey};

use crate::Error;

/// A request's key, tied to the file that the request was for. A ring indexes outcomes by request alone. Without
/// the tie, asking about the wrong file could return another file's outcome, or a false "never applied" from
/// another ring.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub request: RequestKey,
    file_digest: u64,
}

impl Ticket {
    pub fn new(file: &Key, request: RequestKey) -> Self {
        Self::in_domain("keel/ticket/1", file, request)
    }

    /// The ticket of a request whose condition is the client's own, and not the user's.
    pub(crate) fn of_first_try(file: &Key, request: RequestKey) -> Self {
        Self::in_domain("keel/first-try-ticket/1", file, request)
    }

    fn in_domain(domain: &'static str, file: &Key, request: RequestKey) -> Self {
        let digest = Hash::of(domain, &(file, request)).0;
        Self { request, file_digest: u64::from_be_bytes(std::array::from_fn(|index| digest[index])) }
    }

    /// Whether the ticket is for this file. It is also false if any part of the ticket was mistyped.
    pub fn is_for(&self, file: &Key) -> bool {
        [Self::new(file, self.request), Self::of_first_try(file, self.request)].contains(self)
    }
}

impl Error {
    /// For a request that only prepares a change. That it took effect would not mean that the change has, so nobody is
    /// given its ticket.
    pub fn without_ticket(self) -> Self {
        if let Self::Unknown { report, .. } = self { Self::Unavailable(report) } else { self }
    }

    /// See [`Ticket::of_first_try`].
    pub(crate) fn of_first_try(mut self, file: &Key) -> Self {
        if let Self::Unknown { request, .. } = &mut self {
            *request = Ticket::of_first_try(file, request.request);
        }
        self
    }
}

/// The form that people see: `ID@EXPIRY@FILE`.
impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{:016x}", self.request, self.file_digest)
    }
}

impl FromStr for Ticket {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(request, digest): (&str, &str)| {
            Some(Self { request: request.parse().ok()?, file_digest: u64::from_str_radix(digest, 16).ok()? })
        };
        text.rsplit_once('@')
            .and_then(parse)
            .ok_or("a request has three parts, joined by @; copy it from the error")
    }
}
