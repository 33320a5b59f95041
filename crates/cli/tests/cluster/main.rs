//! The `keel` binary, end to end: every server is a real process with its own sockets and folder.

mod bad_input;
mod commands;
mod demo;
mod faults;
mod harness;
mod large_files;
mod projects;
mod writers;
