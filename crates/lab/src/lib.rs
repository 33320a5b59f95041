//! The lab: real processes under load and attack, and the judge of what their clients saw.
//!
//! `lab/README.md` is the contract, and [`formats`] holds its files. A run reads forward from
//! [`commands::run`]: the `plan` says what will happen, the [`cluster`] runs the servers and their faults,
//! the `wan` lies between the sites, and the `load` writes the history that [`check`] and [`report`] read.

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
