//! What all accepted connections have: a handle that closes them, and the reply to their greeting.

use std::convert::Infallible;
use std::time::Instant;

use tokio::sync::oneshot;

use crate::Frame;
use crate::hello::Welcome;
use crate::outbox::Outbox;
use crate::wan::Path;

/// A handle on a connection. Dropping it closes the connection.
pub(crate) type Lease = oneshot::Sender<Infallible>;

pub(crate) fn answer(welcome: Welcome) -> Frame {
    Frame::of(&welcome).expect("a greeting is small")
}

/// Puts the welcome first in a new connection's outbox.
pub(crate) fn welcoming(outbox: Outbox, path: Option<&Path>) -> Outbox {
    outbox.push(answer(Ok(())), path.and_then(Path::arrival).unwrap_or_else(Instant::now));
    outbox
}
