//! The promises, and what the checker found.

use std::fmt::Write;

use crate::formats::history::{History, Operation};

/// How many violations of one promise are printed in full. One fault usually causes many.
const SHOWN: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    OneOrder,
    NoConflictingVersions,
    NeverBackward,
    NothingForged,
    AtMostOnce,
    HonestOutcomes,
    FreshReads,
    BoundedStaleness,
    NothingLost,
    /// A read of the audit that got no answer shows no loss, but it fails the run too, since it could hide one.
    AuditAnswered,
}

const PROMISES: [(Promise, &str); 10] = [
    (Promise::OneOrder, "one order for each file"),
    (Promise::NoConflictingVersions, "no conflicting versions"),
    (Promise::NeverBackward, "never backward"),
    (Promise::NothingForged, "nothing forged"),
    (Promise::AtMostOnce, "at most once"),
    (Promise::HonestOutcomes, "honest conflicts and refusals"),
    (Promise::FreshReads, "fresh reads are linearizable"),
    (Promise::BoundedStaleness, "plain reads lag within bounds"),
    (Promise::NothingLost, "nothing saved is lost"),
    (Promise::AuditAnswered, "the audit is answered"),
];

#[derive(Debug)]
pub struct Violation<'a> {
    pub promise: Promise,
    pub what: String,
    /// The operation at fault, and then any that contradict it.
    pub operations: Vec<&'a Operation>,
}

pub struct Verdict<'a> {
    pub operations: usize,
    /// Sorted by promise, and then by time.
    pub violations: Vec<Violation<'a>>,
    /// The promises that cannot be checked on this history.
    pub unjudged: Vec<Promise>,
}

impl Promise {
    pub(super) fn broken<'a>(
        self,
        what: impl Into<String>,
        by: impl Into<Vec<&'a Operation>>,
    ) -> Violation<'a> {
        Violation { promise: self, what: what.into(), operations: by.into() }
    }
}

impl Verdict<'_> {
    /// Each promise in words, with whether it was kept.
    pub fn summary(&self) -> Vec<(&'static str, String)> {
        let result = |promise| match self.violations_of(promise).count() {
            0 if !self.unjudged.contains(&promise) => "kept".into(),
            0 if promise == Promise::NothingLost && !self.unjudged.contains(&Promise::AuditAnswered) => {
                "not judged: the audit has gaps".into()
            }
            0 if matches!(promise, Promise::NothingLost | Promise::AuditAnswered) => {
                "not judged: the history has no audit".into()
            }
            0 => "not judged: give --max-stale-s".into(),
            1 => "BROKEN once".into(),
            count => format!("BROKEN {count} times"),
        };
        PROMISES.iter().map(|(promise, words)| (*words, result(*promise))).collect()
    }

    pub fn explain(&self, history: &History) -> String {
        let mut text = format!("Promises, over {} operations\n", self.operations);
        for ((promise, _), (words, result)) in PROMISES.iter().zip(self.summary()) {
            let _ = writeln!(text, "  {words:31}{result}");
            for violation in self.violations_of(*promise).take(SHOWN) {
                let _ = writeln!(text, "    {}", violation.what);
                for operation in &violation.operations {
                    let _ = writeln!(text, "      {}", history.describe(operation));
                }
            }
        }
        text
    }

    fn violations_of(&self, promise: Promise) -> impl Iterator<Item = &Violation<'_>> {
        self.violations.iter().filter(move |violation| violation.promise == promise)
    }
}
