//! A member that lost its vote log ends the epoch, to come back under a new voting key.
//!
//! Each time doubles that server's wait for the next, or a liar would force epochs at will. In the long run
//! it gets one a week, so that a ring's epoch chain fits in one message for many years.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::state::Note;
use keel_proof::{Epoch, OfferedKey, PublicKey, Refusal, Request, Time};

use crate::execution::{Execution, Step, require};

const FIRST_WAIT: Duration = Duration::from_secs(2);
/// Caps the wait at six days.
const DOUBLINGS: u32 = 18;
/// Each quiet spell of this length takes back one doubling. It outlasts the longest wait, so a server that
/// asks as often as it may earns nothing back.
const FORGIVEN_AFTER: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Backoff {
    last: Time,
    doublings: u32,
}

impl Backoff {
    /// What follows a new key at `now`, unless it is too soon.
    fn after(previous: Option<Self>, now: Time) -> Option<Self> {
        let Some(Self { last, doublings }) = previous else { return Some(Self { last: now, doublings: 0 }) };
        let quiet = now.since(last);
        let forgiven = u32::try_from(quiet.as_secs() / FORGIVEN_AFTER.as_secs()).unwrap_or(u32::MAX);
        let next = Self { last: now, doublings: (doublings + 1).saturating_sub(forgiven).min(DOUBLINGS) };
        (quiet >= FIRST_WAIT * (1 << doublings)).then_some(next)
    }
}

impl Execution {
    pub(crate) fn rekey(&mut self, request: &Request, epoch: Epoch, offer: &OfferedKey) -> Step {
        let current = &*self.rules.committee;
        require(epoch == current.epoch, Refusal::Outdated)?;
        let seat = current.members.iter().position(|member| member.identity == request.author);
        let seat = seat.ok_or(Refusal::Denied)?;
        let mut next = current.successor(self.view);
        next.members[seat].voting = self.possessed_key(request, offer)?;
        require(next.members != current.members && next.check_shape().is_ok(), Refusal::Invalid)?;
        let note = Note::Rekeys(current.members[seat].server);
        let backoff = Backoff::after(self.state.note(note)?, self.time).ok_or(Refusal::Outdated)?;
        self.state.set_note(note, &backoff)?;
        self.successors.push(next);
        Ok(())
    }

    /// The offered key, if the request's author has proved that it holds that key.
    pub(crate) fn possessed_key(&self, request: &Request, offer: &OfferedKey) -> Step<PublicKey> {
        let key = self.rules.verifier.offered_key(request.author, offer);
        Ok(key.map_err(|_| Refusal::Invalid)?.into_inner())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A handover of seven members takes under 2 kB as a rule, and under 8 kB with the longest seals that decode.
    #[test]
    fn two_liars_cannot_fill_a_message_with_handovers_in_eight_years() {
        const YEARS: Duration = Duration::from_secs(8 * 365 * 24 * 3600);
        // One asks as soon as it may, and one waits to be forgiven.
        for pause in [Duration::from_secs(600), FORGIVEN_AFTER] {
            let (mut now, mut backoff, mut epochs) = (Time(0), None, 0);
            while now < Time(0) + YEARS {
                if let Some(next) = Backoff::after(backoff, now) {
                    (backoff, epochs) = (Some(next), epochs + 1);
                }
                now = now + pause;
            }
            assert!(2 * epochs * 8_000 < 8 << 20, "{epochs}");
        }
    }

    /// It is in the Merkle map: if this fails, members of two versions would find different roots.
    #[test]
    fn the_bytes_of_a_backoff() {
        assert_eq!(
            keel_proof::encode(&Backoff { last: Time(1), doublings: 2 }),
            [1, 0, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0]
        );
    }
}
