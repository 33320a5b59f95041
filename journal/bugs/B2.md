# B2: a recovery from a handover dropped what the next epoch had saved

**State:** fixed

## How it showed

Two members voted for a handover and never saw its certificate, while the next committee saved. With the joiner silent, `keel admin recover` said that nothing saved was lost,
skipped that epoch, and gave its version numbers out again. In a partition both epochs saved side by side.

## Cause

The plan counted survivors only in the old committee. It fenced those joiners that answered, and then gave the handover's epoch to members who did not exist, without knowing whether it had run.

## Fix

No epoch is skipped any more. The order completes the handover, as it already did for a split, and the next committee is then recovered like any other, with its own fence and count (rules F2 and F5).
The plan applies that count beforehand, so it waits for a silent joiner, or says that saves may be lost. If a handover turns up only after the fence and makes the risk greater, the command stops and asks again.
An epoch that the catalog knows to have ended is not given another successor. This also closes the gap that the protocol admitted for a ring that grows (K8).

## Cost

A recovery in the middle of a move takes twice as many rounds of signatures as another. A recovery order may now complete any handover, which those who check certificates must know.

## Tests

In `sim/tests/seats/successors.rs`: `a_recovery_from_a_handover_waits_for_the_joiner_and_keeps_what_the_next_epoch_saved` and `a_recovery_during_a_partition_does_not_fork_the_ring`.
Planted bugs: `recovery-overlooks-a-running-epoch`, `recovery-beside-a-handover`, `fence-misses-the-joiners`, `recovery-completes-another-handover`. `python3 spec/model.py F5-complete` finds the bug under the old rule.

## Attacked

Nothing was found by reading rules F2 and F5 against the code, or in 28 new storms with `--faults disasters`.
