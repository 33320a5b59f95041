//! Results and errors, as the tuples and exceptions of `../keel/_values.py` and `../keel/_errors.py`.

use std::collections::BTreeMap;

use keel::{Condition, Entry, Error, Version, VersionNumber};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

pub const NANOS_A_SECOND: i128 = 1_000_000_000;

/// The number, author, time, size and hash, and labels.
type VersionFields = (u64, String, i128, Option<(u64, String)>, BTreeMap<String, Vec<u8>>);

/// The path, kind, size, mode, modification time and version.
type OwnFields = (String, &'static str, u64, Option<u32>, Option<i128>, Option<VersionFields>);

/// An entry's own fields, and those of a link's target with the time since which it has led there.
pub type EntryFields = (OwnFields, Option<(OwnFields, i128)>);

pub fn version(Version { number, author, time, content, metadata, .. }: Version) -> VersionFields {
    let content = content.map(|content| (content.size, content.root.to_string()));
    let labels = metadata.into_iter().map(|(label, value)| (label, value.to_vec()));
    (number.0, author.to_string(), nanos(time.into()), content, labels.collect())
}

pub fn entry(mut entry: Entry) -> EntryFields {
    let target = entry.target.take().map(|target| (own_fields(target.entry), nanos(target.since.into())));
    (own_fields(entry), target)
}

fn own_fields(entry: Entry) -> OwnFields {
    let keel::Attributes { kind, mode, modified } = entry.attributes;
    (entry.path, kind.name(), entry.size, mode, modified.map(nanos), entry.version.map(version))
}

fn nanos(time: keel::Timestamp) -> i128 {
    i128::from(time.seconds) * NANOS_A_SECOND + i128::from(time.nanos)
}

/// The condition that `if_version` and `if_absent` stand for.
pub fn condition(guard: (Option<u64>, bool)) -> PyResult<Condition> {
    match guard {
        (None, false) => Ok(Condition::Always),
        (None, true) => Ok(Condition::Absent),
        (Some(number), false) => Ok(Condition::Version(VersionNumber(number))),
        (Some(_), true) => Err(PyValueError::new_err("give if_version or if_absent, and not both")),
    }
}

/// The exception that is named as the error's kind is.
pub fn exception(py: Python<'_>, error: &Error) -> PyErr {
    let make = || {
        let class = py.import("keel._errors")?.getattr(format!("{:?}", error.kind()))?;
        let exception = class.call1((error.to_string(),))?;
        error.ticket().map(|ticket| exception.setattr("ticket", ticket.to_string())).transpose()?;
        Ok(PyErr::from_value(exception))
    };
    make().unwrap_or_else(|failure| failure)
}
