//! The commands, by who runs them: a user, an administrator, a server, or someone trying Keel out.

pub mod admin;
pub mod demo;
mod files;
mod gateway;
mod invitees;
mod job_signals;
pub mod mount;
pub mod run;
pub mod s3;
pub mod serve;
mod stop;
pub mod typed;
pub mod user;
pub mod web;
