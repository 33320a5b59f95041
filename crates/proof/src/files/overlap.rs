//! Rule W20: the start that a version shares with the next counts once against a quota.

use std::io;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::content::CommonStart;
use crate::{Op, Request, VersionNumber};

/// The first bytes of an encoded [`Op::Save`] and [`Op::Call`].
const SAVES: [u8; 2] = [0, 10];

/// A save, with the proof that it extends the version that it replaces. If it replaces another, it is a plain save.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Extending {
    pub start: CommonStart,
    pub op: Op,
}

/// Takes no operation that holds another, since decoding must not nest without bound.
impl BorshDeserialize for Extending {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (start, variant) = BorshDeserialize::deserialize_reader(reader)?;
        if !SAVES.contains(&variant) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "only a save extends a version"));
        }
        Ok(Self { start, op: Op::deserialize_variant(reader, variant)? })
    }
}

/// The ring's note that an old version begins with the same chunks as the file's next kept version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Overlap {
    pub of: VersionNumber,
    pub with: VersionNumber,
    pub bytes: u64,
}

impl Op {
    pub fn extending(self, start: CommonStart) -> Self {
        Self::Extending(Box::new(Extending { start, op: self }))
    }

    /// The operation, without its guards, the request that it follows, and its proof of a common start.
    pub fn plain(&self) -> &Self {
        match self.unordered() {
            Self::Extending(extending) => &extending.op,
            op => op,
        }
    }
}

impl Request {
    pub fn common_start(&self) -> Option<&CommonStart> {
        if let Op::Extending(extending) = self.op.unordered() { Some(&extending.start) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Condition;
    use crate::call::{Action, Call};
    use crate::content::Content;

    #[test]
    fn only_a_save_or_a_call_is_decoded_inside() {
        let content = Content::of_chunk(b"");
        let wrap = |op: Op| op.extending(CommonStart { old: content, indexes: Vec::new() });
        let save = Op::Save { condition: Condition::Always, content, metadata: Default::default() };
        let call = Op::Call(Call { token: None, alias: None, action: Action::Cancel }.into());
        let ops = [save.clone(), call, wrap(save.clone()), save.guarded(Default::default())];
        let decodes = |op| borsh::from_slice::<Op>(&crate::encode(&wrap(op))).is_ok();
        assert_eq!(ops.map(decodes), [true, true, false, false]);
    }
}
