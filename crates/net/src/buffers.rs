//! How much memory a server allows for frames.

use keel_wire::FRAME_BYTES;

/// Limits on the memory of frames, in bytes.
#[derive(Clone, Copy)]
pub struct Buffers {
    /// For the frames that users are sending us, and as much again for secondaries. One user, or one primary, may have
    /// a quarter of this.
    pub arriving: usize,
    /// The largest frame that a client may send.
    pub client_frame: usize,
    /// For the frames that wait to be written to one lane of one server.
    pub unsent: usize,
    /// How many connections may be in each of the two stages of a handshake.
    pub handshakes: usize,
}

impl Default for Buffers {
    fn default() -> Self {
        Self {
            arriving: 128 << 20,
            client_frame: FRAME_BYTES,
            unsent: 128 << 20,
            handshakes: crate::accept::PLACES,
        }
    }
}
