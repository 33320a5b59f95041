//! Runs a primary or a secondary. It gives the server's machines a loop, a disk, links and a clock.
//!
//! A message's path, in one pass of the loop (`main_loop`): it is read, admitted (`intake`) and queued (`parts`), and its
//! signatures are checked (`checks`). It is then handed to the machine (`driver`), whose actions are carried out (`world`).

mod allocator;
mod balancing;
mod checks;
mod claims;
mod clock;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod code_pages;
mod config;
mod cores;
mod driver;
mod error;
mod folder;
mod governor;
mod heap;
mod intake;
mod levels;
mod main_loop;
mod memory;
mod metrics;
mod monitor;
mod old_clients;
mod parts;
mod process;
mod propagation;
mod salvage;
mod server;
mod signer;
mod workers;
mod world;

pub use allocator::Recycling;
pub use config::{Config, settings_text};
pub use error::Error;
pub use folder::Folder;
pub use heap::Heap;
pub use keel_store::salvage::{Counts, Export, Wanted};
pub use keel_store::{FOLDER_FORMAT, space_under};
pub use metrics::Metrics;
pub use process::{exit_with_parent, log_to_stderr, raise_file_limit, refuse_huge_pages};
pub use salvage::{Salvage, SalvagedState};
pub use server::{Hooks, Server, Wrap};
pub use world::Observe;
