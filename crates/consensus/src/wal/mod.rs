//! The vote log, which is this server's write-ahead log: the records that it holds, and the checkpoints that bound
//! its size.

pub(crate) mod checkpoint;
pub(crate) mod record;
pub(crate) mod unreplayed;
