//! A seeded, deterministic simulator of the code that ships.
//!
//! It runs the real consensus, reads and chunks parts of a server, the client's core, and the vote log's writer
//! and recovery, with real signatures. Time, the network, the processors and the disk are simulated, so a seed
//! replays exactly.
//!
//! - `world` is a cluster, and every fault that can be injected into it. Scenario tests script a [`Sim`].
//! - `check` has a checker for each promise.
//! - `storm` runs a random cluster under a random load and random faults, all drawn from a seed.
//! - `trial` measures how much one fault slows a steady load.
//!
//! ```
//! use keel_proof::{Condition, Outcome, RingId, VersionNumber};
//! use keel_sim::{Ask, Detail, Shape, Sim};
//!
//! let mut sim = Sim::new(1, Shape::tolerating(1), Detail::Nothing);
//! sim.cut_power(sim.leader(RingId(1)));
//! let save = Ask::Save(sim.file("notes"), b"hello".to_vec().into(), Condition::Absent);
//! assert_eq!(sim.call(0, save).outcome(), Some(Outcome::Saved(VersionNumber(1))));
//! assert_eq!(sim.check(), Ok(()));
//! ```

mod batch;
mod check;
mod disk;
mod history;
mod node;
mod rng;
mod shape;
mod storm;
pub mod trial;
mod world;

pub use batch::{Summary, batch};
pub use check::{Verdict, Violation};
pub use disk::{Damage, Misses};
pub use history::{Ask, Call, CallId, History, Moment, Told};
pub use node::Node;
pub use rng::SeededRng;
pub use shape::{START_TIME, Shape, key};
pub use storm::{Faults, Report, finish_backfill, recover, storm, storm_with_a_last_power_cut};
pub use world::{
    Backup, Capacity, Detail, Identity, Job, NetworkFaults, Processors, Sim, SimTransport, SiteLink,
};
