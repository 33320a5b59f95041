//! The result of a check.

use std::fmt;

pub type Verdict = Result<(), Violation>;

/// A broken promise, with a description of what broke it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: &'static str,
    pub evidence: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.promise, self.evidence)
    }
}

/// Fails with a violation of `promise` unless `holds` is true.
pub fn require(holds: bool, promise: &'static str, evidence: impl FnOnce() -> String) -> Verdict {
    if holds { Ok(()) } else { Err(Violation { promise, evidence: evidence() }) }
}
