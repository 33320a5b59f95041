//! What a project keeps of a file that is deleted or replaced.

use keel_proof::Settings;

/// The least time in which a person would notice what a nightly job has done.
const DAY_SECONDS: u64 = 24 * 3600;

/// A project's limits on old versions. A snapshot keeps its versions whatever these are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Retention {
    /// How many old versions of each file are kept. `None` is all.
    pub versions: Option<u64>,
    /// How long each is kept after it was replaced. `None` is for ever.
    pub seconds: Option<u64>,
}

impl Retention {
    pub(crate) fn of(settings: &Settings) -> Self {
        Self { versions: settings.keep_versions, seconds: settings.keep_seconds }
    }

    /// Whether a version is gone as soon as it is replaced.
    pub fn keeps_nothing(self) -> bool {
        self.versions == Some(0) || self.seconds == Some(0)
    }

    /// Whether a delete can be undone for at least a day.
    pub fn is_a_way_back(self) -> bool {
        !self.keeps_nothing() && self.seconds.is_none_or(|seconds| seconds >= DAY_SECONDS)
    }
}
