//! Changes of rights, settings and groups that cannot overtake a later one (rule W8).
//!
//! A request that ended as unknown may still be held by a server. Had it no condition, it could apply after its author,
//! or another owner, has been told that the opposite change is done.

use std::io;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::call::Action;
use crate::catalog::Record;
use crate::{Epoch, Hash, Header, Height, Op, PublicKey};

/// The first byte of an encoded [`Op::Guarded`].
const GUARDED: u8 = 30;

/// An operation that is refused if any of its subjects was decided after `seen`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Guarded {
    /// A certified header of the ring that its author had seen, or the default.
    pub seen: Moment,
    pub op: Op,
}

/// A place in a ring's history. The epoch comes first, since a recovery may use a height again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Moment {
    pub epoch: Epoch,
    pub height: Height,
}

/// What a change is about. Changes of different subjects never refuse each other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub enum Subject {
    Right(PublicKey),
    Settings,
    /// The catalog's record at this path.
    Record(String),
}

/// Refuses a guard inside a guard, since decoding must not nest without bound.
impl BorshDeserialize for Guarded {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match BorshDeserialize::deserialize_reader(reader)? {
            (_, GUARDED) => Err(io::Error::new(io::ErrorKind::InvalidData, "a guard holds another")),
            (seen, variant) => Ok(Self { seen, op: Op::deserialize_variant(reader, variant)? }),
        }
    }
}

impl Moment {
    pub fn of(header: &Header) -> Self {
        Self { epoch: header.epoch, height: header.height }
    }
}

impl Subject {
    pub fn of(record: &Record) -> Self {
        Self::Record(record.key().path)
    }

    pub(crate) fn digest(&self) -> Hash {
        Hash::of("keel/subject/1", self)
    }
}

impl Op {
    pub fn guarded(self, seen: Moment) -> Self {
        Self::Guarded(Box::new(Guarded { seen, op: self }))
    }

    pub fn unguarded(&self) -> &Self {
        if let Self::Guarded(guarded) = self { &guarded.op } else { self }
    }

    /// What the operation decides. `None` if it cannot be guarded.
    pub fn subjects(&self) -> Option<Vec<Subject>> {
        Some(match self {
            Self::Share { grants } => grants.iter().map(|(user, _)| Subject::Right(*user)).collect(),
            Self::Grant(change) => vec![Subject::Right(change.who)],
            Self::Configure(_) | Self::ConfigureRings(..) => vec![Subject::Settings],
            Self::Call(call) if matches!(call.action, Action::Configure(_)) => vec![Subject::Settings],
            Self::SetMember(membership) => vec![Subject::of(&Record::Membership(*membership))],
            Self::Invite(invitation) => vec![Subject::of(&Record::Invitation(invitation.clone()))],
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guard_inside_a_guard_is_not_decoded() {
        let once = Op::Configure(Vec::new()).guarded(Moment::default());
        let decode = |op: Op| borsh::from_slice::<Op>(&crate::encode(&op)).ok();
        assert_eq!([once.clone(), once.clone().guarded(Moment::default())].map(decode), [Some(once), None]);
    }
}
