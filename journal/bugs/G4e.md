# G4e: after a moment's overload, a missed answer held up a client's saves for many seconds

**State:** fixed

## How it showed

Storms 3200667, 3201116, 3201497, 4000512, 4000591 and 4001368 failed "saves resume" or "saves keep a rate", some with no liar in them. The ring was saving all along. One client's saves waited 6 to 15 s, or failed as unknown.

## Cause

The fix of [G4](G4.md). A few slow syncs count as an overload, so a client retries only every 4 to 8 s, and a silent leader narrows its window down to one save. A save whose message or answer was lost then held that place, and the next saves waited behind it.

- The first retry went only to a witness, which said nothing of a save that was already decided.
- If the leader was the client's own member, nobody else was asked for the outcome.
- Nothing cut a pause short, although later saves had been answered.

The answers were lost to cuts, to a leader that had just left the ring, and to two calls for one request on one connection, of which a member answers only the later. Outside an overload, the first retry mends those.

## Fix

A witness answers a copy that comes after the outcome. The first retry asks one witness for the outcome if only a silent leader was asked. When a save's outcome ends the overload, or finds the window throttled, each save that was
tried before it is offered to the leader, in the first case in other rings too, once in each pause.

## Cost

In a real overload, a late save may cost one more answer, and one more offer in each pause. The simulator's trials pass unchanged. The scripts of [G4](G4.md) and G5 passed three times each with real processes. G4b's long overload was not run again.
A lost save that nothing overtakes still waits for its retry, for up to 8 s. [G4f](G4f.md) is open.

## Tests

`a_witness_answers_a_save_whose_outcome_the_client_has_missed`, `a_client_whose_own_member_leads_and_ignores_it_asks_a_witness_for_the_outcome` and `a_lost_save_does_not_sit_out_an_overloads_pause_once_a_later_save_is_prompt` in `sim/tests/views.rs`,
and `a_throttled_client_offers_an_overtaken_save_to_the_leader_once` in `client/tests/core/updates.rs`. Each catches a planted bug under `overload-`. The six storms end clean, which shows little, since the fix changes their course.
