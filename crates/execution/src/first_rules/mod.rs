//! Execution that only [`Ruleset::V0`](keel_proof::Ruleset::V0) needs, so that its blocks replay (rule E5).

mod administrators;
mod cuts;
mod room;
