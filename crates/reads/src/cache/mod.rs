//! A secondary holds only some nodes of a project ring's map, and gets the others from its parent (rule Q10).
//!
//! ```text
//!  a read, a replay or a fill ── Fetches ──▶ the parent's Lender ──▶ its own parent, if it lacks them too
//! ```

pub mod fetches;
pub mod fill;
pub mod lender;
