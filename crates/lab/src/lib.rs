//! The lab runs real server processes under load and attack, and checks what their clients saw.
//!
//! `lab/README.md` specifies it, and [`formats`] has its files. Start reading at [`commands::run`]. The `plan`
//! says what will happen, the [`cluster`] runs the servers and their faults, `wan` emulates the network between
//! the sites, and the `load` writes the history that [`check`] and [`report`] read.

pub mod aged;
pub mod check;
pub mod cluster;
pub mod commands;
pub mod formats;
pub mod report;

mod clock;
mod cores;
mod folder;
mod load;
mod plan;
mod wan;
