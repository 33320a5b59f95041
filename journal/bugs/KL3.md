# KL3: `drain`, run again, and `remove` let a server go that had a needed copy

**State:** fixed

## How it showed

A joiner took its seat with a nearly full disk, so the leaver kept its copy. `drain` failed, succeeded when run again, and `remove` said to wipe the server. That left 40 files on 2f disks.

## Cause

Each had a rule of its own: `drain` watched the joiners of the moves that it made, and `remove` counted seats.

## Fix

There is one rule, `EpochChain::needs_copy_of`. The leaver applies it to heartbeats, and the commands to a survey of every ring that the server has left, and every ring that has split off from those. `drain` and `replace` wait for it, whether or not
a seat had to move. `remove` waits 20 s, and then refuses and says which member is short. The catalog cannot check this, since it rests on the members' word.

A version that is lost everywhere would keep a dead or stolen server in the cluster for ever, so `remove --lost` skips the rule, and does not say to wipe anything.
A joiner whose disk is full still takes its seat after three searches. That costs no copy now.

## Cost

`drain` takes longer, by the members' reading of their rings. `remove` needs 2f+1 members of each of the server's former rings to answer.

## Tests

`a_drained_server_is_not_let_go_while_a_ring_needs_its_copy` in `cli/tests/cluster/operations.rs`, and `an_operator_is_not_told_that_a_leaver_can_go_while_any_ring_needs_its_copy` in `sim/tests/seats/leavers.rs`. The planted bug is `leaver-is-let-go-by-the-operator`.

## Attacked

`remove --lost` removed a running server whose copy was needed, and the refusal of a plain `remove` suggested that flag. The members could then never fetch from it. `--lost` now skips the rule only for servers that do not answer.
A stolen server may answer, so `--stolen` skips it for all. The cluster's test covers this, and the planted bug is `live-leaver-is-removed-as-lost`.
`--stolen` has `a_stolen_server_is_removed_though_it_answers_and_its_copy_is_needed`, and the planted bug `stolen-leaver-cannot-be-removed`.

By reading, a nearly full joiner that takes its seat reports what it lacks, and so is not among the 2f+1 on whose word a leaver goes.
