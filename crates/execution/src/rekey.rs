//! Rule R3: a member that has lost its vote log ends the epoch, to come back with a new voting key.
//!
//! Each such request doubles that server's wait for the next. Otherwise a liar could force new epochs at will. Quiet
//! weeks shorten the wait again, but only for a server's first 256 keys. So no liar can fill a ring's epoch chain.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::state::Note;
use keel_proof::{Epoch, OfferedKey, PublicKey, Refusal, Request, Time};

use crate::execution::{Execution, Step, require};

const FIRST_WAIT: Duration = Duration::from_secs(2);
/// Caps the wait at six days.
const DOUBLINGS: u32 = 18;
/// Each period of this length without a request undoes one doubling. It is longer than the longest wait, so a
/// server that asks as often as it may earns nothing back.
const FORGIVEN_AFTER: Duration = Duration::from_secs(7 * 24 * 3600);
/// Once a server has had this many keys in a ring and its forebears, each further wait is twice the last, from the cap
/// on. A server that has honestly lost so many disks is replaced, as a liar is.
const FORGIVEN_KEYS: u32 = 256;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Backoff {
    last: Time,
    doublings: u32,
    /// How many new keys the server has had.
    keys: u32,
}

impl Backoff {
    /// The backoff after a new key at `now`, or `None` if it is too soon for a new key.
    fn after(previous: Option<Self>, now: Time) -> Option<Self> {
        let Some(Self { last, doublings, keys }) = previous else {
            return Some(Self { last: now, doublings: 0, keys: 1 });
        };
        let quiet = now.since(last);
        let forgiven = u32::try_from(quiet.as_secs() / FORGIVEN_AFTER.as_secs()).unwrap_or(u32::MAX);
        let next = Self {
            last: now,
            doublings: (doublings + 1).saturating_sub(forgiven).min(DOUBLINGS),
            keys: keys + 1,
        };
        let doublings =
            keys.checked_sub(FORGIVEN_KEYS).map_or(doublings, |beyond| (DOUBLINGS + beyond).min(31));
        (quiet >= FIRST_WAIT * (1 << doublings)).then_some(next)
    }
}

impl Execution {
    pub(crate) fn rekey(&mut self, request: &Request, epoch: Epoch, offer: &OfferedKey) -> Step {
        let current = &*self.rules.committee;
        require(epoch == current.epoch, Refusal::Outdated)?;
        let mut next = current.successor(self.view);
        let seat = next.members.iter_mut().find(|member| member.identity == request.author);
        let seat = seat.ok_or(Refusal::Denied)?;
        seat.voting = self.possessed_key(request, offer)?;
        let note = Note::Rekeys(seat.server);
        require(next.members != current.members && next.check_shape().is_ok(), Refusal::Invalid)?;
        let backoff = Backoff::after(self.state.note(note)?, self.steady_time()).ok_or(Refusal::Outdated)?;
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

    /// A handover of seven members normally takes under 2 kB, and under 8 kB with the longest batch signatures that
    /// decode.
    #[test]
    fn two_liars_cannot_fill_a_message_with_handovers_in_a_century() {
        const YEARS: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
        // One liar asks as soon as it may, and the other waits until a doubling is undone.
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

    #[test]
    fn a_server_that_asks_as_often_as_it_may_earns_nothing_back() {
        let backoff = Backoff { last: Time(0), doublings: DOUBLINGS, keys: 1 };
        let next = Backoff::after(Some(backoff), Time(0) + FIRST_WAIT * (1 << DOUBLINGS));
        assert_eq!(next.unwrap().doublings, DOUBLINGS);
    }

    /// These bytes are in the Merkle map. If they change, two versions of Keel compute different roots.
    #[test]
    fn the_bytes_of_a_backoff() {
        assert_eq!(
            keel_proof::encode(&Backoff { last: Time(1), doublings: 2, keys: 3 }),
            [1, 0, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 3, 0, 0, 0]
        );
    }
}
