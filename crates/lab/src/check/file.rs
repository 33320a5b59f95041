//! One file's history, reduced to observations: what each answer says about the file's versions.

use crate::formats::history::{Op, Operation, Outcome, Phase, ShortHash};

pub(super) struct File<'a, 'b> {
    /// All operations on the file except listings, in order of their start.
    pub operations: &'b [&'a Operation],
    pub observations: Vec<Observation<'a>>,
}

/// What the answer to the operation `by` says about the file's versions.
#[derive(Clone, Copy)]
pub(super) struct Observation<'a> {
    pub by: &'a Operation,
    /// This version existed by the operation's end. It is 0 if the answer names no version.
    pub version: u64,
    pub contents: Contents,
    /// The answer came from a state with no version above this.
    pub ceiling: u64,
}

/// What a version contains, as far as one answer shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Contents {
    Anything,
    Delete,
    SomeContent,
    Content(Bytes),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Bytes {
    pub hash: ShortHash,
    pub size: Option<u64>,
}

impl<'a, 'b> File<'a, 'b> {
    pub fn new(operations: &'b [&'a Operation]) -> Self {
        Self {
            operations,
            observations: operations.iter().filter_map(|operation| Observation::of(operation)).collect(),
        }
    }

    pub fn updates(&self) -> impl Iterator<Item = &'a Operation> {
        self.operations.iter().copied().filter(|operation| operation.op.is_update())
    }
}

impl<'a> Observation<'a> {
    fn of(by: &'a Operation) -> Option<Self> {
        let version = by.version.unwrap_or_default();
        let contents = match by.outcome {
            Outcome::Ok => Contents::of_operation(by),
            Outcome::Absent => Contents::Delete,
            Outcome::Conflict if by.version.is_some() => Contents::Anything,
            _ => return None,
        };
        let ceiling = match (by.op, by.details().asked) {
            _ if made_a_version(by) => version.saturating_sub(1),
            (Op::ReadVersion, Some(asked @ 1..)) if version == 0 => asked - 1,
            (Op::ReadVersion, _) => u64::MAX,
            _ => version,
        };
        Some(Self { by, version, contents, ceiling })
    }

    /// Whether the answer must reflect every operation that ended before this one began.
    pub fn is_fresh(&self) -> bool {
        self.by.op.is_update() || self.by.op == Op::FreshRead || self.by.phase == Phase::Audit
    }
}

impl Contents {
    /// What an update sent, or what a read returned.
    pub fn of_operation(operation: &Operation) -> Self {
        match (operation.op, operation.hash) {
            (Op::Delete, _) => Self::Delete,
            (Op::ReadRange, _) | (_, None) => Self::SomeContent,
            (_, Some(hash)) => Self::Content(Bytes { hash, size: operation.size }),
        }
    }

    /// Combines what two answers say of one version. `None` if they contradict each other.
    pub fn merge(self, other: Self) -> Option<Self> {
        match (self, other) {
            (Self::Anything, more) | (more, Self::Anything) => Some(more),
            (Self::SomeContent, more @ Self::Content(_)) | (more @ Self::Content(_), Self::SomeContent) => {
                Some(more)
            }
            _ => (self == other).then_some(self),
        }
    }
}

pub(super) fn made_a_version(operation: &Operation) -> bool {
    operation.op.is_update() && operation.outcome == Outcome::Ok
}
