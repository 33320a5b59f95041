# KH13d: `admin sign` accepts a recovery that f+1 to 2f members confirm, with nobody named as lost

**State:** fixed

## How it showed

By reading [KH13a](KH13a.md), and then in the simulator: two testimonies of four were enough, whatever the signer knew of the other two members.

## Cause

The check asked for f+1 testimonies, which include a signer of every save. But that signer may lie for the file's author, and two sets of f+1 need share no member. `sign` only printed the missing names, and `--yes` goes past that.

## Fix

Unless 2f+1 members confirm, the signer must name each of the others with `--lost`, as the operator had to. A server that was removed from the cluster counts as named (rule O3).

## Cost

After f faults and a site, every signer passes `--lost` for the last two files. The error says whom it lacks.

## Tests

`a_signer_must_name_the_members_that_do_not_confirm_unless_a_quorum_does` in `sim/tests/seats/successors.rs`. The planted bug is `f-plus-one-testimonies-are-enough`. The signers in the tests with real servers now pass `--lost`.
