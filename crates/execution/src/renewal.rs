//! ⚠ Each epoch of the catalog has keys of its own, which its members erase when it ends. Clients confirm every
//! other ring with the catalog, and have nobody to ask about the catalog itself.
//!
//! A member names its keys some epochs ahead. So a handover moves it on to the next even if it is down.

use keel_proof::limits::KEYS_AHEAD;
use keel_proof::map::MissingNode;
use keel_proof::state::Note;
use keel_proof::{OfferedKey, PublicKey, Refusal, Request, RingId};

use crate::execution::{Execution, Step, require};

impl Execution {
    pub(crate) fn note_next_keys(&mut self, request: &Request, offers: &[OfferedKey]) -> Step {
        let committee = &self.rules.committee;
        let member = committee.members.iter().find(|member| member.identity == request.author);
        let server = member.ok_or(Refusal::Denied)?.server;
        require(committee.ring == RingId::CATALOG && offers.len() <= 1 + KEYS_AHEAD, Refusal::Invalid)?;
        let keys = offers.iter().map(|offer| self.possessed_key(request, offer)).collect::<Step<Vec<_>>>()?;
        Ok(self.state.set_note(Note::NextKeys(server), &keys)?)
    }

    /// In a handover, each member that stays goes on to the next key that it named.
    pub(crate) fn renew_keys(&mut self) -> Result<(), MissingNode> {
        let Some(next) = self.successors.first_mut().filter(|it| it.ring == RingId::CATALOG) else {
            return Ok(());
        };
        for old in &self.rules.committee.members {
            let Some(seat) = next.members.iter().position(|member| member == old) else { continue };
            let named: Vec<PublicKey> = self.state.note(Note::NextKeys(old.server))?.unwrap_or_default();
            let mut later = named.into_iter().skip_while(|key| *key != old.voting);
            // Two liars may have named the same key.
            if let Some(key) = later.find(|key| next.members.iter().all(|member| member.voting != *key)) {
                next.members[seat].voting = key;
            }
        }
        Ok(())
    }
}
