//! Execution that only [`Ruleset::FIRST`](keel_proof::Ruleset::FIRST) needs, so that its blocks replay (rule E5).

mod administrators;
mod cuts;
mod room;
