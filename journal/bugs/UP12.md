# UP12: a watch sent a marker without outputs that had got a `chmod`

**State:** fixed

**Found by:** a model, trying the fixes since 0.3.0.

## How it showed

A watch began on a finished job, and someone ran `chmod g+w` or `cp -al` on its 400 outputs meanwhile. `done` was saved without most of them.

## Cause

Since [US5](US5.md) a small, closed file goes only with its listed stamp. Any other counted as being rewritten, which holds nothing back. But a new mode, time or hard link moves a stamp too.

## Fix

A file is being rewritten only if it was written. When a stamp has moved, the job reads the file into memory, and then asks the kernel's notices. It goes if they tell only of attributes, or if they tell nothing and only its change time has moved. A database cannot be held, so it is read again, as [VP3](VP3.md) says. The listing has the same rule, since `touch` also closes the file.

| option | why not |
|---|---|
| Ignore the change time | It misses `touch`, which workflow engines run on each output. |
| Repeat the round for any file that has kept its size | An instrument that overwrites a ring of frames would keep a long backlog from ever being saved. |

## Cost

A job whose file has changed waits up to 0.1 s for the notices. A `touch` from another machine, over NFS, still counts as a rewrite.

## Tests

`a_file_that_gets_a_new_mode_time_or_link_during_a_round_goes_with_its_marker`, in `cli/tests/cluster/sync/live.rs`. `a_file_that_is_only_touched_while_a_round_lists_it_stays_in_the_round`, in `sync/src/pair/watch/schedule.rs`.
