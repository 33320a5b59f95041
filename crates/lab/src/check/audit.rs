//! Checks that the audit read back every version that was reported saved.
//!
//! The other checks judge what the audit read, like any other answer. A run may be audited more than once, and
//! then the last attempt at each version must have found it.

use std::collections::HashMap;

use super::file::{File, made_a_version};
use super::{Promise, Violation};
use crate::formats::history::{Operation, Outcome, Phase};

pub(super) fn check<'a>(file: &File<'a, '_>, violations: &mut Vec<Violation<'a>>) {
    let audit =
        || file.operations.iter().copied().filter(|each| each.phase == Phase::Audit && !each.op.is_update());
    let last_attempts: HashMap<_, &Operation> =
        audit().map(|read| (read.details().asked.or(read.version).unwrap_or_default(), read)).collect();
    for update in file.updates().filter(|update| made_a_version(update)) {
        let number = update.version.unwrap_or_default();
        let found = |read: &Operation| read.outcome.is_answer() && read.version == update.version;
        violations.push(match last_attempts.get(&number) {
            Some(read) if found(read) => continue,
            Some(read) if read.outcome == Outcome::Failed && is_silence(read) => Promise::AuditAnswered
                .broken(format!("the audit got no answer about version {number}"), [*read, update]),
            Some(read) => Promise::NothingLost
                .broken(format!("the audit did not get version {number}"), [*read, update]),
            None => {
                Promise::NothingLost.broken(format!("the audit has no line for version {number}"), [update])
            }
        });
    }
    // A failed read that names no version is cleared only by a later attempt.
    if let Some(read) =
        last_attempts.get(&0).filter(|read| audit().all(|other| other.start_us <= read.end_us))
    {
        violations.push(Promise::NothingLost.broken("the audit found nothing", [*read]));
    }
}

/// Whether a failed read got no answer at all. Any other error, such as that the bytes are lost, counts as a loss.
fn is_silence(read: &Operation) -> bool {
    let error = read.details().error.as_deref().unwrap_or_default();
    ["no server gave an answer in time", "not tried"].iter().any(|words| error.starts_with(words))
}
