//! Every block here is drafted as by a leader, then checked as by a member and replayed as by a secondary.

mod balance_model;
mod balancing;
mod batches;
mod calls;
mod caps;
mod catalog;
mod files;
mod groups;
mod imports;
mod keyrings;
mod moves;
mod receipts;
mod rekeys;
mod removal;
mod retention;
mod ring;
mod settings;
mod splits;
mod takeovers;
