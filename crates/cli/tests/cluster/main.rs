//! The `keel` binary, end to end: every server is a real process with its own sockets and folder.

mod bad_input;
mod balancing;
mod command_model;
mod commands;
mod demo;
mod everyday;
mod faults;
mod folders;
mod groups;
mod harness;
mod hostile_clients;
mod large_files;
mod links;
mod lost_keys;
mod moves;
mod operations;
mod private_projects;
mod projects;
mod removal;
mod seats;
mod settings;
mod site_by_site;
mod splits;
mod sync;
mod sync_model;
mod writers;
