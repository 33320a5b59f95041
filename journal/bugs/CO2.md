# CO2: after its link flapped, a site that was cut off could read nothing

**State:** fixed

## How it showed

A model, testing the core, cut a site off, let its primary begin a state transfer, and cut it off again. Even `--newest` was refused.

## Cause

A member stopped serving when it began a transfer. Rule R4 let it serve an old state only after a start.

## Fix

R4 covers a member that waits for a transfer too. The reader still judges the age, and her floor.

## Cost

A reader who allows an old answer may now get one from a member that is copying, where another member used to answer.

## Tests

The simulator's `a_member_that_is_cut_off_during_its_copy_answers_plain_reads`.
