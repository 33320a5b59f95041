//! Renewing the catalog's voting keys (rule E4).
//!
//! ⚠ Each epoch of the catalog has its own keys, which the members erase when the epoch ends. Clients confirm every
//! other ring's epoch with the catalog, but have nobody to ask about the catalog itself.
//!
//! A member names its keys some epochs ahead, so a handover can move it to its next key even while it is down.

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

    /// If this batch ends an epoch of the catalog, gives each staying member the next key that it named.
    pub(crate) fn renew_keys(&mut self) -> Result<(), MissingNode> {
        let Some(next) = self.successors.first_mut().filter(|committee| committee.ring == RingId::CATALOG)
        else {
            return Ok(());
        };
        for old in &self.rules.committee.members {
            let Some(seat) = next.members.iter().position(|member| member == old) else { continue };
            let named: Vec<PublicKey> = self.state.note(Note::NextKeys(old.server))?.unwrap_or_default();
            let mut later = named.into_iter().skip_while(|key| *key != old.voting);
            // Skip a key that is taken, since two liars may have named the same one.
            if let Some(key) = later.find(|key| next.members.iter().all(|member| member.voting != *key))
                && let Some(member) = next.members.get_mut(seat)
            {
                member.voting = key;
            }
        }
        Ok(())
    }
}
