//! Where a listing goes on: after which name, and at which of its ring's states.
//!
//! With the name alone, a file that was moved between two pages would be seen under both names, or under neither. A
//! tool that mirrors the bucket would then delete its copy.

use std::borrow::Cow;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use keel_proof::state::Moment;
use keel_proof::{Hash, Height, Key, KeyRange, ProjectId, Time, encode};
use percent_encoding::percent_decode_str;

use super::render::{self, Names};
use crate::failure::{Result, fail};

/// In a token or a marker, this comes between the name and the state.
const SEPARATOR: &str = "[keel:";
const CHECK_BYTES: usize = 8;

pub struct Resume {
    pub after: String,
    /// The moment at which that name was listed, and the range of its ring.
    pub fixed: Option<(Moment, KeyRange)>,
}

impl Resume {
    /// A continuation token of `ListObjectsV2`.
    pub fn token(&self, project: ProjectId) -> String {
        hex::encode(self.marker(project))
    }

    pub fn of_token(project: ProjectId, token: &str) -> Result<Self> {
        match hex::decode(token).map(String::from_utf8) {
            Ok(Ok(marker)) => Ok(Self::of_marker(project, &marker)),
            _ => fail!(InvalidArgument, "that is not a continuation token"),
        }
    }

    /// The `NextMarker` of `ListObjects`, which tools send back as it is. Whatever follows its name, it sorts before
    /// `next`. So a marker means the same place as a key with its text would, and nobody need tell the two apart.
    pub fn marker_before(mut self, project: ProjectId, next: &str, names: Names) -> String {
        if let Some(parting) = next.strip_prefix(&self.after).and_then(|rest| rest.chars().next()) {
            let Some(lower) =
                ['!', '\t', names.lowest_character()].into_iter().find(|lower| *lower < parting)
            else {
                return self.after;
            };
            self.after.push(lower);
        }
        self.marker(project)
    }

    /// The name, and the state if it needs one.
    pub fn marker(&self, project: ProjectId) -> String {
        let fixed = self.fixed.as_ref().filter(|(_, range)| range.contains(&Key::new(project, &self.after)));
        let state = match fixed {
            Some((moment, range)) => encode(&(moment, &range.end, project)),
            // Such a name may come back still encoded, or its own ending may be read as a state. So it gets one that is
            // of no bucket.
            None if render::escaped(&self.after) != self.after => {
                let never = Moment { time: Time(0), height: Height(0), serial: 0 };
                encode(&(never, Key::new(ProjectId::CATALOG, ""), ProjectId::CATALOG))
            }
            None => return self.after.clone(),
        };
        let checked = [&check(&self.after, &state)[..], &state].concat();
        format!("{}{SEPARATOR}{}]", self.after, BASE64_URL_SAFE_NO_PAD.encode(checked))
    }

    /// Whether a marker is more than a plain name.
    pub fn has_a_moment(marker: &str) -> bool {
        Self::of_marker(ProjectId::CATALOG, marker).after != marker
    }

    /// Any marker that the gateway did not make is a plain name.
    pub fn of_marker(project: ProjectId, marker: &str) -> Self {
        let parse = || {
            let (after, checked) = marker.strip_suffix(']')?.rsplit_once(SEPARATOR)?;
            let checked = BASE64_URL_SAFE_NO_PAD.decode(checked).ok()?;
            let state = checked.strip_prefix(&check(after, checked.get(CHECK_BYTES..)?))?;
            let (moment, end, listed): (Moment, Key, ProjectId) = borsh::from_slice(state).ok()?;
            // The bucket may have been deleted and made again, in another ring.
            let fixed =
                (listed == project).then(|| (moment, KeyRange { start: Key::new(project, after), end }));
            Some(Self { after: after.to_owned(), fixed })
        };
        parse().unwrap_or_else(|| Self { after: marker.to_owned(), fixed: None })
    }
}

/// Some SDKs ask for `encoding-type=url`, and send `NextMarker` back without decoding it. Taken for a name, it would
/// sort elsewhere. So it is decoded here, if `is_ours` then knows it.
pub fn decoded(marker: &str, is_ours: impl Fn(&str) -> bool) -> Cow<'_, str> {
    percent_decode_str(marker)
        .decode_utf8()
        .ok()
        .filter(|it| !is_ours(marker) && is_ours(it))
        .unwrap_or(marker.into())
}

/// Tells a marker from an object's name that looks like one. It is no secret: a reader may ask for any moment.
fn check(after: &str, state: &[u8]) -> [u8; CHECK_BYTES] {
    let hash = Hash::of("keel/s3/marker/1", &(after, state));
    std::array::from_fn(|at| hash.0[at])
}
