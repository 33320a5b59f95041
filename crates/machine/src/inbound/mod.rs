//! A message's way from its socket to its part. The server and the simulator both run this code.
//!
//! Connections take [`turns`] to be read. A message then joins its account's line in the part's [`queue`]. If that line has
//! no room, the connection is left [`waiting`], and is not read. The [`pace`] says how much of a pass clients get.
//! Updates' [`stamps`] show how long all that took.

pub mod pace;
pub mod queue;
pub mod stamps;
pub mod turns;
pub mod waiting;
