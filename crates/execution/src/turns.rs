//! Rule E12: the catalog gives one turn at a time to stop servers.

use keel_proof::catalog::{Record, turn_key, user_key};
use keel_proof::content::Content;
use keel_proof::{Op, Refusal, Request, Ruleset};

use crate::execution::{Execution, Step, require};

impl Execution {
    /// Any enrolled user may save the record of her own turn. She ends it by saving it with a time that has passed.
    pub(crate) fn authorize_turn(&self, request: &Request) -> Step {
        require(self.follows(Ruleset::V3), Refusal::Denied)?;
        let Op::Save { content, metadata, .. } = &request.op else { return Err(Refusal::Denied.into()) };
        let Some(Record::Turn(turn)) = Record::from_metadata(metadata) else {
            return Err(Refusal::Denied.into());
        };
        require(turn.holder == self.person_behind(request)?, Refusal::Denied)?;
        let is_plain =
            *content == Content::of_chunk(&[]) && *metadata == Record::Turn(turn.clone()).to_metadata();
        require(is_plain && !turn.is_too_long_at(self.time), Refusal::Invalid)?;
        let Some(Record::Turn(held)) = self.record(&turn_key())? else { return Ok(()) };
        let lasts = held.lasts_at(self.time, self.record(&user_key(&held.holder))?.as_ref());
        require(!lasts || held.is_renewed_by(&turn), Refusal::Overtaken)
    }
}
