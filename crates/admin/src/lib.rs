//! What operators do to a running cluster: inspect it, publish its records, and move, split and recover its rings.
//!
//! Every job starts from a [`Survey`] of the primaries, makes a plan that a person can read, and only then acts. A
//! job keeps no state of its own. The servers know how far it got, so an interrupted job is resumed by running it
//! again.
//!
//! The jobs reach the cluster through a [`Transport`], so the simulator runs the same code as `keel admin`.

pub mod monitor;
pub mod status;
pub mod words;

pub mod balance;
mod cap;
pub mod confirm_members;
mod error;
mod evidence_file;
mod grounds;
mod kept_file;
mod kept_orders;
mod level;
mod liveness;
mod moves;
mod operator;
mod pages;
mod plan;
mod propagation;
mod publish;
mod reconcile;
mod recover;
mod release;
mod remote;
mod rotation;
mod searches;
mod split;
mod survey;
mod takeover;
mod transport;
mod turns;
mod waiting;
mod withdraw;

pub use error::Error;
pub use evidence_file::EvidenceFile;
pub use grounds::{Grounds, Objection};
pub use kept_file::KeptFile;
pub use level::Builds;
pub use liveness::{STOPPED_AFTER, Stoppage, Watched};
pub use moves::{Progress, Stage};
pub use operator::{Authority, Operator};
pub use plan::Move;
pub use publish::{Amendment, Invite};
pub use reconcile::{Outstanding, Restored};
pub use recover::{Bytes, Joiners, Recovered, Recovery};
pub use release::LastCopies;
pub use remote::Remote;
pub use split::{Halves, Limits};
pub use survey::{RingSurvey, Seat, Survey};
pub use transport::{Heard, Question, Transport};
pub use withdraw::Withdrawal;
