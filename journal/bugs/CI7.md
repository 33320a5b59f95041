# CI7: on a starved machine, a test waited in vain for its survivor

**State:** open

## How it showed

`whoever_may_only_add_saves_again_what_a_recovery_has_dropped` gave up once, in `stop_the_survivor`, on 32 cores with a load average of about 700. It passed in its other runs.

## Cause

It was not reproduced. That step waits until one member is past the heights that the three others had, in every ring. By reading, either that member was starved for the whole wait, or one of the others' pages lacked a ring when it was read, which no later page can then match.

## Fix

None. The failure now prints the others' heights.

## Tests

That one.
