//! Where a pass is cut into steps, each of which appears in Keel by itself.

use std::fmt;

use keel_proof::limits::PUBLISHED_RECORD_BYTES;

use super::Job;

/// The most jobs in one bundle. Every project of the ring waits while it is published.
pub const BUNDLED: usize = 10_000;

/// The least that a ring counts for a staged change, besides three times its path.
const LEAST_RECORD_BYTES: u64 = 128;

/// Why an upload does not appear in Keel at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum InSteps {
    Many,
    LongRecords,
    Slow,
    SpansRings,
    NoRoom,
}

impl fmt::Display for InSteps {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let why = match self {
            Self::Many => "it has over 10,000 changes",
            Self::LongRecords => "its names and labels are too long for one",
            Self::Slow => "it takes over a day",
            Self::SpansRings => "it spans several rings",
            Self::NoRoom => "the quota has no room for both the old files and the new",
        };
        write!(f, "this appears in Keel in several steps, oldest files first, because {why}")
    }
}

/// How many of these jobs make the next step, and why, if that is a new reason to leave some. ⚠ The ring may still find the
/// step too large, since it also counts labels, and the versions that are replaced.
pub fn next<'a, T: 'a>(
    jobs: impl ExactSizeIterator<Item = &'a Job<T>>,
    most: usize,
) -> (usize, Option<InSteps>) {
    let all = jobs.len();
    let paths = jobs.take(most).map(|job| job.to.as_ref().map_or(0, |to| to.address.path.len() as u64));
    let bytes: u64 = paths.map(|path| 3 * path + LEAST_RECORD_BYTES).sum();
    let count = all.min(most);
    if bytes > PUBLISHED_RECORD_BYTES {
        // A quarter of the limit is left for what is not counted here.
        let steps = bytes.div_ceil(PUBLISHED_RECORD_BYTES / 4 * 3);
        return (count.div_ceil(steps as usize), Some(InSteps::LongRecords));
    }
    (count, (all > BUNDLED).then_some(InSteps::Many))
}

#[cfg(test)]
mod tests {
    use keel_proof::ProjectId;

    use super::*;
    use crate::Remote;
    use crate::order::Place;
    use crate::pass::Replaces;
    use crate::turns::Need;

    fn first_step(files: usize, path_bytes: usize) -> (usize, Option<InSteps>) {
        let address = format!("keel://demo/{}", "x".repeat(path_bytes)).parse().unwrap();
        let job = Job {
            place: Place::InLine(0),
            size: 0,
            to: Some(Remote { address, project: ProjectId(1) }),
            replaces: Replaces::NoBytes,
            is_one_request: true,
            need: Need::Always,
            task: (),
        };
        next(std::iter::repeat_n(&job, files), BUNDLED)
    }

    /// BG3.
    #[test]
    fn a_pass_that_cannot_be_one_step_is_cut_and_told_beforehand() {
        assert_eq!(first_step(BUNDLED, 400), (BUNDLED, None));
        assert_eq!(first_step(BUNDLED + 1, 400), (BUNDLED, Some(InSteps::Many)));
        assert_eq!(first_step(7000, 900), (3500, Some(InSteps::LongRecords)));
    }
}
