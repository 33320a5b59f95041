//! The formats of the files that the lab reads and writes. Other tools use them too, so add keys but rename none.

pub mod history;
pub mod hosts;
pub mod probe;
pub mod run_info;
pub mod topology;
pub mod trace;
pub mod workload;

mod document;
