# CM13: one pipe made `sync` exit with 1, also when real files were refused

**State:** fixed

## How it showed

A model, testing the commands, found it. A refusal for the quota hid behind a named pipe.

## Cause

The last error that was no conflict set the exit code.

## Fix

The gravest does, in every command on many files: 7, 5, 6, 3, 2, 1, and then 4.

## Cost

None.

## Tests

`sync::three_way::the_gravest_error_sets_the_exit_code`. Planted: `a-local-fault-hides-a-refusal`.
