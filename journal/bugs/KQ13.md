# KQ13: in an outage beside one liar, a read said that every answer had failed verification

**State:** fixed

## How it showed

`audit/promise-check/run.py disaster 620 OUT --rough --big`, at 46444f34. A site and one more primary were destroyed during a split, while another member lied.
Two plain reads of one user then ended with exit code 7. Seven or eight honest servers had "answered for members that have since been replaced", and only the liar had sent a false answer.
A fault of servers should give 5, so that breaks promise P69. No wrong bytes were returned, and that user's next reads gave 5. An earlier run of the same seed did not show it.

## Cause

The user had apparently seen the split's handover, which the survivors had not gone on from. `FailureReport::into_failed_read` calls a read unverified if some server lied and none gave an honest reason.
It did not count `ServerError::Retired` as such a reason, nor `UnknownAdministrators`.

## Fix

Both now count. The run passed with the fix, but that says little, since its seed does not bring the same moment back.
A further run with the fix held too. Servers that are silent do not count: see [KQ13a](KQ13a.md).

## Cost

Liars who replay an ended epoch's answer beside a false one get exit code 5 in place of 7, as they already could by declining.

## Tests

`a_read_that_honest_servers_answer_for_an_ended_epoch_is_an_outage_beside_a_liar_too` in `client/src/error.rs` failed before the fix, and catches the planted bug `outage-is-a-failed-verification`.
