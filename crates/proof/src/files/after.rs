//! Rule X6: a change that applies only after another has.

use std::io;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Op, RequestKey};

/// The first bytes of an encoded [`Op::Save`], [`Op::Delete`], [`Op::Move`] and [`Op::Extending`].
const CHANGES: [u8; 4] = [0, 1, 22, 47];

/// A save, a delete or a move that is refused unless the ring has applied an earlier request. So a client can send many in their
/// order without waiting for each.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct After {
    pub earlier: RequestKey,
    pub op: Op,
}

/// Does not take itself, since decoding must not nest without bound.
impl BorshDeserialize for After {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (earlier, variant) = BorshDeserialize::deserialize_reader(reader)?;
        if !CHANGES.contains(&variant) {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "only a save, a delete or a move follows another",
            ));
        }
        Ok(Self { earlier, op: Op::deserialize_variant(reader, variant)? })
    }
}

impl Op {
    /// This change, on the condition that the earlier request has applied, if there is one.
    pub fn after(self, earlier: Option<RequestKey>) -> Self {
        match earlier {
            Some(earlier) => Self::After(Box::new(After { earlier, op: self })),
            None => self,
        }
    }

    /// The operation, without its guards, and without the request that it follows or the bundle that it joins.
    pub fn unordered(&self) -> &Self {
        match self.unprovided() {
            Self::After(after) => &after.op,
            Self::Bundled(bundled) => &bundled.op,
            op => op,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::content::{CommonStart, Content};
    use crate::{Condition, Hash, RequestId, Time};

    #[test]
    fn only_a_save_a_delete_or_a_move_is_decoded_inside() {
        let content = Content::of_chunk(b"");
        let earlier = Some(RequestKey { expires: Time(1), id: RequestId(Hash::default()) });
        let save = Op::Save { condition: Condition::Always, content, metadata: Default::default() };
        let extending = save.clone().extending(CommonStart { old: content, indexes: Vec::new() });
        let delete = Op::Delete { condition: Condition::Always };
        let ops = [
            save.clone(),
            delete,
            Op::Move(Vec::new()),
            extending,
            save.after(earlier),
            Op::BeginPublication,
        ];
        let decodes = |op: Op| borsh::from_slice::<Op>(&crate::encode(&op.after(earlier))).is_ok();
        assert_eq!(ops.map(decodes), [true, true, true, true, false, false]);
    }
}
