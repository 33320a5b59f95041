//! Runs a primary or a secondary. It gives each of the server's machines a thread or a task, a disk, links and a
//! clock.
//!
//! A message's path: a network thread admits it and checks its signatures (`intake`), and queues it (`mailbox`).
//! The part's thread hands it to the machine (`driver`), and carries out the machine's actions (`world`).

mod balancing;
mod claims;
mod clock;
mod config;
mod driver;
mod error;
mod folder;
mod intake;
mod mailbox;
mod memory;
mod metrics;
mod monitor;
mod process;
mod propagation;
mod server;
mod signer;
mod workers;
mod world;

pub use config::Config;
pub use error::Error;
pub use folder::Folder;
pub use keel_store::{FOLDER_FORMAT, space_under};
pub use metrics::Metrics;
pub use process::{exit_with_parent, log_to_stderr, raise_file_limit, refuse_huge_pages};
pub use server::{Hooks, Server, Wrap};
pub use world::Observe;
