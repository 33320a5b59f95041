# K116-injector: a test of failed reads took a fault for none

**State:** fixed

## How it showed

`reads_that_fail_until_a_restart_lose_nothing` failed once on a busy machine, and not in 150 more runs.

## Cause

This comes from reading. Only the first failed call printed the word that the test looks for. Another thread's call could fail and end the process before that.

## Fix

No failed call returns before the word is printed. No assertion changed, and a failure now shows what the process said.

## Cost

None.

## Tests

That test.
