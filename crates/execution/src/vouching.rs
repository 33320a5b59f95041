//! Vouching: how a ring learns what its members have verified, and its execution cannot. It takes the word of f+1
//! members, since one of those is honest.

use std::collections::BTreeMap;

use keel_proof::state::Note;
use keel_proof::{Hash, Refusal, Request, ServerId, Time};

use crate::execution::{Execution, Step};

impl Execution {
    /// The member whose identity key signed the request.
    pub(crate) fn member_who_signed(&self, request: &Request) -> Step<ServerId> {
        let member = self.rules.committee.members.iter().find(|member| member.identity == request.author);
        Ok(member.ok_or(Refusal::Denied)?.server)
    }

    /// Rule N5. Only the members' epoch chains have the recoveries that earlier rules did not note.
    pub(crate) fn vouch_for_loss(&mut self, request: &Request, start: Time, end: Time) -> Step {
        let server = self.member_who_signed(request)?;
        let mut vouchers = self.state.note(Note::LossVouchers)?.unwrap_or_default();
        if !self.timeline.has_noted(start, end)
            && self.count_word(&mut vouchers, server, Hash::of("keel/loss/1", &(start, end)))
        {
            self.timeline.lose(start, end);
            self.state.set_note(Note::Timeline, &self.timeline)?;
        }
        Ok(self.state.set_note(Note::LossVouchers, &vouchers)?)
    }

    /// Adds a member's word, in place of its last. Returns whether f+1 members now say the same, and if so, forgets
    /// them all.
    pub(crate) fn count_word(
        &self,
        vouchers: &mut BTreeMap<ServerId, Hash>,
        member: ServerId,
        digest: Hash,
    ) -> bool {
        let committee = &self.rules.committee;
        vouchers.retain(|server, _| committee.member(*server).is_ok());
        vouchers.insert(member, digest);
        let is_enough = vouchers.values().filter(|vouched| **vouched == digest).count() > committee.faults();
        if is_enough {
            vouchers.clear();
        }
        is_enough
    }
}
