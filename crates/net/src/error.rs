//! Why a link is down.

use std::io;

use crate::Refusal;

/// Each message is worded to follow the peer's name, as in "tokyo timed out".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("is not listening")]
    NotListening,
    #[error("timed out")]
    TimedOut,
    #[error("closed the connection")]
    Closed,
    /// Not a fault: the link is dialled again when it is next used.
    #[error("was not in use")]
    Idle,
    #[error("does not hold the key that the cluster lists for it; another server may be at its address")]
    WrongKey,
    #[error("refused the connection: {0}")]
    Refused(#[from] Refusal),
    #[error("sent a frame of {0} bytes, which is over the limit")]
    Oversized(usize),
    #[error("sent bytes that are not a Keel message")]
    Garbage,
    #[error("cannot be reached: {0}")]
    Io(String),
}

impl From<io::Error> for LinkError {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, TimedOut, UnexpectedEof};

        match (error.get_ref().and_then(|inner| inner.downcast_ref()), error.kind()) {
            (Some(rustls::Error::InvalidCertificate(_)), _) => Self::WrongKey,
            (Some(rustls::Error::InvalidMessage(_)), _) => Self::Garbage,
            (_, ConnectionRefused) => Self::NotListening,
            (_, TimedOut) => Self::TimedOut,
            (_, UnexpectedEof | ConnectionReset | BrokenPipe) => Self::Closed,
            _ => Self::Io(error.to_string()),
        }
    }
}

impl From<tokio::time::error::Elapsed> for LinkError {
    fn from(_: tokio::time::error::Elapsed) -> Self {
        Self::TimedOut
    }
}
