//! The lab: real processes under load and attack, and the judge of what their clients saw.
//!
//! `lab/README.md` is the contract. [`formats`] holds its files, and each command has a module.

pub mod check;
pub mod formats;
pub mod report;
