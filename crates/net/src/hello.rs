//! The first frame each way: the dialer's [`Hello`], and the [`Welcome`] that answers it.
//!
//! The dialer does not wait for the answer before it sends messages, which saves a round trip. The
//! place of `version` and the encoding of [`Refusal::Version`] never change, so that any two versions
//! can tell each other what is wrong.

use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{ClusterId, Directory, PublicKey, ServerId, SiteId};
use keel_wire::{Lane, version_at};

use crate::deframer::{Deframer, Front};
use crate::level::{build_level, versions_taken};
use crate::{Frame, LinkError, frame};

/// The size limit of both frames.
const GREETING_BYTES: usize = 1024;

/// Follows the greeting of a dialer that stamps its frames for the lab.
const STAMPED: &[u8; 7] = b"stamped";

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    pub version: u16,
    pub cluster: ClusterId,
    pub lane: Lane,
    /// Which of the link's connections this is.
    pub stripe: u8,
    pub dialer: Dialer,
    /// Whether [`STAMPED`] follows.
    #[borsh(skip)]
    pub is_stamped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dialer {
    /// The site that the dialer claims. It is not verified.
    pub site: SiteId,
    /// The server's id, which is checked against its key. `None` for a client.
    pub server: Option<ServerId>,
}

pub(crate) type Welcome = Result<(), Refusal>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the server speaks wire version {server} and the caller version {dialer}; upgrade the older one")]
    Version { server: u16, dialer: u16 },
    #[error("the server belongs to another cluster, {:.16}; check the founding document", .0.0)]
    Cluster(ClusterId),
    #[error("the server's directory does not list server {0} with the caller's key")]
    Stranger(ServerId),
    #[error("the server has no room for another client")]
    Full,
    #[error("the greeting is malformed")]
    Malformed,
}

impl Hello {
    pub fn frame(&self) -> Frame {
        let frame = if self.is_stamped { Frame::of(&(self, STAMPED)) } else { Frame::of(self) };
        frame.expect("a greeting is small")
    }

    /// Checks the first frame from a dialer that has proved that it holds `key`. Only a server in the lab
    /// `takes_stamps`.
    pub fn check(
        mut body: &[u8],
        key: &PublicKey,
        directory: &Directory,
        takes_stamps: bool,
    ) -> Result<Self, Refusal> {
        let version = u16::from_le_bytes(*body.first_chunk().ok_or(Refusal::Malformed)?);
        let check_version = |is_server| {
            if versions_taken(build_level(), &directory.founding, directory.level(), is_server)
                .contains(&version)
            {
                Ok(())
            } else {
                Err(Refusal::Version { server: version_at(build_level()), dialer: version })
            }
        };
        check_version(false)?;
        let mut hello = Self::deserialize(&mut body).map_err(|_| Refusal::Malformed)?;
        hello.is_stamped = takes_stamps && body == STAMPED;
        if !body.is_empty() && !hello.is_stamped {
            return Err(Refusal::Malformed);
        }
        if hello.cluster != directory.cluster {
            return Err(Refusal::Cluster(directory.cluster));
        }
        check_version(hello.dialer.server.is_some())?;
        match hello.dialer.server {
            Some(id) if directory.servers.get(&id).is_none_or(|server| server.identity != *key) => {
                Err(Refusal::Stranger(id))
            }
            _ => Ok(hello),
        }
    }
}

/// Takes the dialer's first frame, if it is whole.
pub(crate) fn take_hello(frames: &mut Deframer) -> Result<Option<Vec<u8>>, LinkError> {
    let Front::Whole { body, size, .. } = frames.front(GREETING_BYTES, false)? else { return Ok(None) };
    let body = body.to_vec();
    frames.pop(size);
    Ok(Some(body))
}

/// Takes the server's first frame, if it is whole, and returns when it arrives. That is later than now only in the
/// lab. A refusal is an error, and never has a stamp.
pub(crate) fn take_welcome(
    now: Instant,
    frames: &mut Deframer,
    is_stamped: bool,
) -> Result<Option<Instant>, LinkError> {
    if let Front::Whole { body, .. } = frames.front(GREETING_BYTES, false)? {
        frame::decode::<Welcome>(body)??;
    }
    let Front::Whole { stamp, size, .. } = frames.front(GREETING_BYTES, is_stamped)? else { return Ok(None) };
    frames.pop(size);
    Ok(Some(stamp.map_or(now, |stamp| stamp.instant())))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Builds of two levels greet each other, so these bytes never change.
    #[test]
    fn the_bytes_of_both_greetings() {
        use keel_proof::{Hash, encode};
        let (cluster, dialer) =
            (ClusterId(Hash([2; 32])), Dialer { site: SiteId(4), server: Some(ServerId(5)) });
        let hello = Hello { version: 1, cluster, lane: Lane::Bulk, stripe: 3, dialer, is_stamped: false };
        assert_eq!(encode(&hello), [&[1, 0][..], &[2; 32], &[2, 3, 4, 0, 1, 5, 0, 0, 0]].concat());
        assert_eq!(encode(&Welcome::Ok(())), [1]);
        use Refusal::*;
        for refusal in
            [Version { server: 1, dialer: 2 }, Cluster(cluster), Stranger(ServerId(5)), Full, Malformed]
        {
            let pinned = match refusal {
                Version { .. } => vec![0, 0, 1, 0, 2, 0],
                Cluster(_) => [&[0, 1][..], &[2; 32]].concat(),
                Stranger(_) => vec![0, 2, 5, 0, 0, 0],
                Full => vec![0, 3],
                Malformed => vec![0, 4],
            };
            assert_eq!(encode(&Welcome::Err(refusal)), pinned);
        }
    }
}
